"""The planner of a live run, whose phase changes wait for the checks of the transform."""

import logging
from collections.abc import Callable

from exactstream.coordination.coordinator.validator import RunValidator
from exactstream.order.events import (
    PlannerEvent,
    PrefetchFailure,
    SequencerEvent,
    SummaryRequest,
    ValidationReport,
)
from exactstream.order.phase_planner import Planner
from exactstream.order.settings import JobSettings
from exactstream.order.state import JobState
from exactstream.order.transitions import Transition
from exactstream.step_log.reports import LoggedPhase

logger = logging.getLogger(__name__)


class ValidatingPlanner(Planner):
    """Passes each `ValidationReport` to `validator`, and starts no phase during a probe."""

    def __init__(
        self,
        settings: JobSettings,
        state: JobState,
        world_size: int,
        send_event: Callable[[int, PlannerEvent], None],
        replica_count: int = 1,
        get_host_name: Callable[[int], str] = lambda _: "",
    ) -> None:
        super().__init__(settings, state, world_size, send_event, replica_count)
        self.validator = RunValidator(
            settings, state, world_size, self._worker_count, send_event, get_host_name
        )
        self.prefetch_failures: dict[int, PrefetchFailure] = {}  # By worker.
        self.record_phase: Callable[[LoggedPhase], None] = lambda _: None
        self._requests: list[SummaryRequest] = []  # Of the current phase.

    def handle_event(self, worker: int, event: SequencerEvent) -> None:
        self.validator.add_worker(worker)
        if isinstance(event, ValidationReport):
            self.validator.handle_event(worker, event)
        elif isinstance(event, PrefetchFailure):
            self.prefetch_failures[worker] = event
        super().handle_event(worker, event)

    def list_awaited_workers(self) -> list[int]:
        if super()._can_rebalance():
            return self.validator.list_awaited_workers()
        return self.validator.router.resolve_awaited_workers(super().list_awaited_workers())

    def _broadcast_event(self, event: PlannerEvent) -> None:
        if isinstance(event, SummaryRequest):
            self._requests.append(event)
        super()._broadcast_event(event)

    def _change_phase(self, transition: Transition) -> None:
        self.record_phase(LoggedPhase(self.phase_index + 1, tuple(self._requests), *transition))
        active_indices, self._requests = self._schedule.shares, []
        super()._change_phase(transition)
        self.validator.follow_phase(transition.phase)
        sources = transition.phase.sources
        for index in (index for index in active_indices if sources[index].is_finished):
            logger.log(
                logging.INFO if self.is_finished else logging.WARNING,
                "Source %r runs out (epoch_count=%s). After the prefetched steps, the job %s",
                sources[index].settings.name,
                sources[index].settings.epoch_count,
                "ends" if self.is_finished else "continues without it",
            )

    def _can_rebalance(self) -> bool:
        return super()._can_rebalance() and self.validator.is_idle
