"""Withholds a task's results until another worker has evaluated its failed rows."""

from collections import deque
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from itertools import count
from typing import Generic, Protocol, TypeVar

from exactstream.order.events import (
    FailedRow,
    FailureNotice,
    FailureReply,
    FailureReport,
    PhaseChange,
    PlannerEvent,
)

# Withheld tasks keep their blocks in memory. An ownership's tasks last 30 ms, and a reply can
# take 0.5 s on busy machines.
_MAX_TASK_COUNT = 32

T = TypeVar("T")
T_contra = TypeVar("T_contra", contravariant=True)
FailureGroup = tuple[str, int, list[FailedRow]]  # The source name, epoch and rows of one report.


class GateListener(Protocol[T_contra]):
    def finish_tasks(self, *, should_wait: bool) -> None:
        """Call `add_task` for the oldest started tasks; with `should_wait`, for all."""

    def retry_rows(self, task: T_contra, source: str, reply: FailureReply) -> None:
        """Give `task` results for the rows that the other worker has accepted, or raise."""

    def release_task(self, task: T_contra) -> None:
        """Pass the results to the scheduler."""

    def can_change_phase(self, change: PhaseChange) -> bool: ...

    def list_changed_sources(self, change: PhaseChange) -> Collection[int]:
        """Return the sources whose positions or results `change` can replace."""

    def apply_event(self, event: PlannerEvent) -> None: ...


@dataclass(slots=True, eq=False)
class _WithheldTask(Generic[T]):
    task: T
    source_indices: set[int]
    report_count: int = 0  # Those without a reply.


class ConfirmationGate(Generic[T]):
    """Releases each source's tasks in order, once their failures are confirmed. It does no I/O.

    No step, cursor or summary can therefore skip a row that only one worker has seen fail.
    """

    def __init__(
        self,
        listener: GateListener[T],
        send_event: Callable[[FailureReport], None],
        recurring_sources: Collection[str] = (),
    ) -> None:
        """See `FailureReport.is_recurring` for the last argument."""
        self._recurring_sources = recurring_sources
        self._confirmed_rows: set[tuple[str, int]] = set()
        self._listener = listener
        self._send_event = send_event
        self._tasks: list[_WithheldTask[T]] = []
        self._report_ids = count()
        self._reports: dict[int, tuple[_WithheldTask[T], str]] = {}  # With the source name.
        self._deferred_events: deque[PlannerEvent] = deque()  # From a `PhaseChange` on.
        self._is_draining = False  # Whether the first of them waits only for replies.

    @property
    def has_capacity(self) -> bool:
        return not self._is_draining and len(self._tasks) < _MAX_TASK_COUNT

    @property
    def is_waiting_for_reply(self) -> bool:
        return bool(self._reports)

    @property
    def has_deferred_events(self) -> bool:
        return bool(self._deferred_events)

    def add_task(
        self, task: T, source_indices: set[int], failure_groups: Iterable[FailureGroup]
    ) -> None:
        self._tasks.append(withheld := _WithheldTask(task, source_indices))
        for source, epoch, failed_rows in failure_groups:
            if rows := [r for r in failed_rows if (source, r.row_id) not in self._confirmed_rows]:
                self._reports[report_id := next(self._report_ids)] = (withheld, source)
                withheld.report_count += 1
                is_recurring = source in self._recurring_sources
                self._send_event(FailureReport(report_id, source, epoch, rows, is_recurring))
        self._release_tasks()

    def handle_event(self, event: PlannerEvent) -> None:
        """Apply events in order. A `PhaseChange` waits for the tasks whose positions it moves."""
        if isinstance(event, FailureReply):
            self._apply_reply(event)
        elif isinstance(event, FailureNotice):
            self._confirmed_rows.update((event.source, row_id) for row_id in event.row_ids)
        else:
            self._deferred_events.append(event)
        self.apply_events()

    def apply_events(self) -> bool:
        """Apply the deferred events that have become due. Return whether there was one."""
        events, event_count = self._deferred_events, len(self._deferred_events)
        while events:
            if isinstance(change := events[0], PhaseChange):
                if not self._listener.can_change_phase(change):
                    break
                self._listener.finish_tasks(should_wait=True)
                indices = self._listener.list_changed_sources(change)
                self._is_draining = not all(
                    t.source_indices.isdisjoint(indices) for t in self._tasks
                )
                if self._is_draining:
                    break
            self._listener.apply_event(events.popleft())
        return len(events) < event_count

    def _apply_reply(self, reply: FailureReply) -> None:
        if reply.report_id not in self._reports:  # Each replica that shares the pipeline gets one.
            return
        withheld, source = self._reports.pop(reply.report_id)
        if reply.accepted_row_ids:
            self._listener.retry_rows(withheld.task, source, reply)
        withheld.report_count -= 1
        self._release_tasks()

    def _release_tasks(self) -> None:
        blocked_indices: set[int] = set()
        for task in list(self._tasks):
            if task.report_count or not blocked_indices.isdisjoint(task.source_indices):
                blocked_indices |= task.source_indices
            else:
                self._tasks.remove(task)
                self._listener.release_task(task.task)
