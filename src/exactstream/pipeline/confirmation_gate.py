"""Withholds a task's results until another worker has evaluated its failed rows."""

from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from itertools import count
from typing import Generic, Protocol, TypeVar

from exactstream.order.events import (
    FailedRow,
    FailureReport,
    FailureVerdict,
    PhaseChange,
    PlannerEvent,
)

_MAX_TASK_COUNT = 8  # Withheld tasks keep their blocks in memory.

T = TypeVar("T")
T_contra = TypeVar("T_contra", contravariant=True)
FailureGroup = tuple[str, int, list[FailedRow]]  # The source name, epoch and rows of one report.


class GateListener(Protocol[T_contra]):
    def finish_tasks(self, *, should_wait: bool) -> None:
        """Call `add_task` for the oldest started tasks; with `should_wait`, for all."""

    def retry_rows(self, task: T_contra, source: str, verdict: FailureVerdict) -> None:
        """Give `task` results for the rows that the other worker has accepted, or raise."""

    def release_task(self, task: T_contra) -> None:
        """Pass the results to the scheduler."""

    def apply_event(self, event: PlannerEvent) -> None: ...


@dataclass(slots=True)
class _WithheldTask(Generic[T]):
    task: T
    report_count: int = 0  # Those without a verdict.


class ConfirmationGate(Generic[T]):
    """Releases tasks in order, each once all its failures are confirmed. It performs no I/O.

    No step, cursor or summary can therefore skip a row that only one worker has seen fail.
    """

    def __init__(
        self, listener: GateListener[T], send_event: Callable[[FailureReport], None]
    ) -> None:
        self._listener = listener
        self._send_event = send_event
        self._tasks: deque[_WithheldTask[T]] = deque()
        self._report_ids = count()
        self._reports: dict[int, tuple[_WithheldTask[T], str]] = {}  # With the source name.
        self._deferred_events: deque[PlannerEvent] = deque()  # From a `PhaseChange` on.

    @property
    def has_capacity(self) -> bool:
        return not self._deferred_events and len(self._tasks) < _MAX_TASK_COUNT

    @property
    def is_waiting_for_verdict(self) -> bool:
        return bool(self._reports)

    @property
    def has_deferred_events(self) -> bool:
        return bool(self._deferred_events)

    def add_task(self, task: T, failure_groups: Iterable[FailureGroup]) -> None:
        self._tasks.append(withheld := _WithheldTask(task))
        for source, epoch, rows in failure_groups:
            self._reports[report_id := next(self._report_ids)] = (withheld, source)
            withheld.report_count += 1
            self._send_event(FailureReport(report_id, source, epoch, rows))
        self._release_tasks()

    def handle_event(self, event: PlannerEvent) -> None:
        """Apply events in order. A `PhaseChange` can move the positions of any unreleased task."""
        if isinstance(event, FailureVerdict):
            self._apply_verdict(event)
        else:
            self._deferred_events.append(event)
        while self._deferred_events:
            if isinstance(self._deferred_events[0], PhaseChange):
                self._listener.finish_tasks(should_wait=True)
                if self._tasks:
                    return
            self._listener.apply_event(self._deferred_events.popleft())

    def _apply_verdict(self, verdict: FailureVerdict) -> None:
        if (
            verdict.report_id not in self._reports
        ):  # Each replica that shares the pipeline gets one.
            return
        withheld, source = self._reports.pop(verdict.report_id)
        if verdict.accepted_row_ids:
            self._listener.retry_rows(withheld.task, source, verdict)
        withheld.report_count -= 1
        self._release_tasks()

    def _release_tasks(self) -> None:
        while self._tasks and not self._tasks[0].report_count:
            self._listener.release_task(self._tasks.popleft().task)
