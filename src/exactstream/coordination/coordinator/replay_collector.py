"""Gathers the workers' reports for one `ReplayTask`."""

from exactstream.checkpoint.skips.replay import ReplayResult
from exactstream.coordination.coordinator.collector import merge_state
from exactstream.coordination.coordinator.quorum import list_deviating_workers
from exactstream.coordination.coordinator.validating_planner import ValidatingPlanner
from exactstream.coordination.messages import ReplayReport, RunSettings
from exactstream.errors import TransformError
from exactstream.order.state import NONDETERMINISM_MESSAGE


class ReplayCollector:
    """Merges the reports under the same conditions as those of a checkpoint.

    Attributes:
        reports: By worker. The coordinator adds them.
    """

    def __init__(self, settings: RunSettings, planner: ValidatingPlanner) -> None:
        self.reports: dict[int, ReplayReport] = {}
        self._settings = settings
        self._planner = planner
        self._is_taken = False

    def take_result(self) -> ReplayResult | None:
        """Return the result once, when its rounds are final and the transform has been checked."""
        planner, world_size = self._planner, self._settings.world_size
        is_complete = len(self.reports) == self._settings.worker_count and planner.validator.is_idle
        if self._is_taken or not is_complete:
            return None
        first = self.reports[0].cursors
        if (phase_index := planner.find_phase_index(first.slot, first.phase_index)) is None:
            return None
        cursors = {worker: report.cursors for worker, report in self.reports.items()}
        if list_deviating_workers(cursors, world_size):
            raise TransformError(NONDETERMINISM_MESSAGE)
        self._is_taken, ranks = True, range(world_size)
        state = merge_state(planner, phase_index, [cursors[rank] for rank in ranks])
        return ReplayResult(state, [self.reports[rank].fragments for rank in ranks])
