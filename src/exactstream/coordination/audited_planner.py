"""The planner of a live run, whose phase changes wait for the checks of the transform."""

from collections.abc import Callable

from exactstream.coordination.auditor import TransformAuditor
from exactstream.order.events import AuditEvent, PlannerEvent, SequencerEvent
from exactstream.order.planner import Planner
from exactstream.order.state import JobSettings, JobState


class AuditedPlanner(Planner):
    """Passes each `AuditEvent` to `auditor`, and starts no phase while a probe is unanswered."""

    def __init__(
        self,
        settings: JobSettings,
        state: JobState,
        world_size: int,
        send_event: Callable[[int, PlannerEvent], None],
        replica_count: int = 1,
    ) -> None:
        super().__init__(settings, state, world_size, send_event, replica_count)
        self.auditor = TransformAuditor(settings, state, world_size, self._worker_count, send_event)

    def handle_event(self, worker: int, event: SequencerEvent) -> None:
        self.auditor.add_worker(worker)
        if isinstance(event, AuditEvent):
            self.auditor.handle_event(worker, event)
        super().handle_event(worker, event)

    def list_awaited_workers(self) -> list[int]:
        if super()._can_rebalance():
            return self.auditor.list_awaited_workers()
        return super().list_awaited_workers()

    def _can_rebalance(self) -> bool:
        return super()._can_rebalance() and self.auditor.is_idle
