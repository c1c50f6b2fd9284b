"""Passes one group's steps from the network thread to the consumer."""

import logging
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from queue import Empty, SimpleQueue
from typing import Any, NamedTuple, TypeVar

import numpy as np

from exactstream.checkpoint.records import CheckpointEntry
from exactstream.coordination.messages import CheckpointKey, CursorReport, DependencyResult
from exactstream.coordination.stopping import StopParticipant
from exactstream.elastic.member.group import JoinRequest
from exactstream.elastic.member.member import MemberSession
from exactstream.elastic.messages import GroupStart, MemberPlan, Position
from exactstream.errors import GroupError, TransformError
from exactstream.exchange.items import ReceivedItems
from exactstream.order.queues import CursorSnapshot
from exactstream.order.steps import Step, StepBoundary
from exactstream.pipeline.collation import Collator, FailedCollation
from exactstream.runtime.lifecycle import RunLifecycle
from exactstream.runtime.saver import CheckpointSaver
from exactstream.threads import WAIT_SLICE_SECONDS, DaemonThreadPool

T = TypeVar("T")
_WARNING_SECONDS = 30.0
_MIN_QUEUED_SECONDS = 1.0  # Four times the interval of the network thread's timer.
# The coordinator takes a checkpoint's cursors from the step log.
_NO_CURSORS = CursorSnapshot((0, 0), np.zeros(0, np.int64), np.zeros((0, 4), np.int64))

logger = logging.getLogger(__name__)


class GroupContext(NamedTuple):
    """What the groups of a loader share.

    Attributes:
        call_with_time: Calls a function in the network thread, with its time as a last argument.
    """

    session: MemberSession
    call_with_time: Callable[..., None]
    lifecycle: RunLifecycle
    saver: CheckpointSaver
    collator: Collator | None
    collate_thread: DaemonThreadPool
    peer_seconds: float
    is_packed: bool


class GroupStep(NamedTuple):
    step: Step
    collated: Any
    byte_count: int
    filtered_row_count: int
    token_counts: Counter[str]


def _create_boundary(step: int, item_number: int) -> StepBoundary:
    """An elastic job names a position by its item number, not by its slot."""
    return StepBoundary(step, 0, item_number, _NO_CURSORS, None)


class GroupDelivery:
    """The consumer's thread calls the first group of methods, and takes no lock in them.

    Attributes:
        boundary: That after the taken steps, or the final one after the end of the data.
        taken_count: The consumer increments it to take the result of `wait_for_step`.
    """

    boundary: StepBoundary

    def __init__(self, request: JoinRequest, context: GroupContext) -> None:
        self.membership = context.session.create_membership(request, self)
        self.stop_participant = StopParticipant()
        self.start: GroupStart | None = None
        self.error: Exception | None = None
        self.taken_count = 0
        self.entries: dict[int, GroupStep] = {}  # By the count of earlier ones.
        self._context = context
        self._added_count = 0
        self._take_time: float | None = None
        self._end: Position | Exception | None = None
        self._wakeups: SimpleQueue[None] = SimpleQueue()
        self._collating_count = -1  # The `taken_count` of the last `collate` call inside `next()`.

    @property
    def has_next_items(self) -> bool:
        return self._added_count > self.taken_count

    def check_usable(self) -> None:
        self._context.lifecycle.check_running()
        if self.error:
            raise self.error.with_traceback(None)

    def wait_for_start(self) -> GroupStart:
        return self._wait_for(lambda: self.start, "join_group", float("inf"))

    def wait_for_step(self) -> GroupStep | None:
        """Return the next step, collated, or None after the last."""
        index, context = self.taken_count, self._context
        self.entries.pop(index - 1, None)

        def find_entry() -> GroupStep | Position | Exception | None:
            end = self._end  # Once it is set, `_added_count` is final.
            return self.entries.get(index) if index < self._added_count else end

        entry = self._wait_for(find_entry, "next()", context.peer_seconds)
        if isinstance(entry, Exception):
            raise entry
        if isinstance(entry, Position):
            self.boundary = _create_boundary(entry.step, entry.item_number)
            return None
        if (collator := context.collator) and not collator.runs_in_background:
            if self._collating_count == index:  # `collate` may have modified the rows.
                raise GroupError(
                    f"an exception interrupted next() while it was delivering step "
                    f"{entry.step.step}. Call join_group to get that step again"
                )
            self._collating_count = index
            entry = entry._replace(collated=collator.collate_step(entry.step))
        if type(entry.collated) is FailedCollation:
            self.error = entry.collated.error
            raise self.error
        return entry

    def report_consumption(self, position: Position) -> None:
        """Waking the network thread hands it the GIL, so leave this to its timer if possible."""
        now, consumptions = time.monotonic(), self.membership.consumptions
        consumptions.append((position, now))
        queued_count = self._added_count - self.taken_count - 1
        queued_seconds, self._take_time = queued_count * (now - (self._take_time or now)), now
        if queued_seconds < _MIN_QUEUED_SECONDS and 4 * len(consumptions) >= queued_count:
            self._context.call_with_time(lambda _: self.membership.drain_consumptions())

    def _wait_for(self, find_result: Callable[[], T | None], name: str, max_seconds: float) -> T:
        seconds, warning_seconds = 0.0, _WARNING_SECONDS
        while True:
            self.check_usable()
            if (result := find_result()) is not None:
                return result
            if seconds > min(max_seconds, warning_seconds):
                awaited = self._context.session.awaited or "other workers"
                if seconds > max_seconds:
                    raise GroupError(
                        f"{name} waited longer than peer_seconds={max_seconds:g} for {awaited}"
                    )
                if not self._context.session.is_wait_logged:
                    logger.warning("%s has waited %.0f s for %s", name, seconds, awaited)
                warning_seconds *= 4
            start_time = time.monotonic()
            with suppress(Empty):
                self._wakeups.get(timeout=WAIT_SLICE_SECONDS)
            seconds += min(time.monotonic() - start_time, 1.0)  # A pause of this process is longer.

    # The methods of `ReportSender`.

    def send_report(self, report: CursorReport) -> None:
        self._context.call_with_time(self.membership.report_checkpoint, report)

    def send_dependency_result(self, result: DependencyResult) -> None:
        self._context.call_with_time(self.membership.report_dependency, result)

    # The methods of `GroupListener`.

    def start_group(self, start: GroupStart) -> None:
        self.boundary = _create_boundary(start.position.step, start.position.item_number)
        self.start = start
        self._wake_consumer()

    def add_step(self, plan: MemberPlan, items: ReceivedItems) -> None:
        assert self.start
        step = Step(
            plan.step,
            plan.epoch,
            plan.global_item_count,
            _create_boundary(plan.next_step, plan.next_item_number),
            self.start.source_names,
            [],
            items.ids,
            is_last_in_epoch=plan.is_last_in_epoch,
            bad_rows=plan.bad_rows,
            dropped_row_ids=plan.dropped_row_ids,
        )
        step.replace_items(*items[:-1])
        self._added_count += 1
        token_counts = Counter[str]()
        if self._context.is_packed:
            for name, item in zip(step.source_names, step.items, strict=True):
                token_counts[name] += len(item.token_ids) - item.padding_token_count
        entry = GroupStep(step, None, items.byte_count, plan.filtered_row_count, token_counts)
        task = partial(self._queue_step, self._added_count - 1, entry)
        if (collator := self._context.collator) and collator.runs_in_background:
            self._context.collate_thread.submit_task(partial(task, collator))
        else:
            task(None)

    def end_steps(self, result: Position | Exception) -> None:
        self._end = result
        self._wake_consumer()

    def end_group(self, error: Exception) -> None:
        self.error = self.error or error
        self.entries.clear()
        self._wake_consumer()

    def finish_checkpoint(self, key: CheckpointKey, result: CheckpointEntry | Exception) -> None:
        is_counted = not self.membership.is_interrupted
        self._context.saver.finish_checkpoint(self, key, result, is_counted=is_counted)

    def _queue_step(self, index: int, entry: GroupStep, collator: Collator | None) -> None:
        step = entry.step
        try:
            if not self.error:
                collated = collator.collate_step(step) if collator else None
                self.entries[index] = entry._replace(collated=collated)
                self._wake_consumer()
        except BaseException as error:  # `collate` has raised `SystemExit`, for example.
            self.end_group(TransformError(f"collate raised {error!r} at step {step.step}"))

    def _wake_consumer(self) -> None:
        if self._wakeups.empty():
            self._wakeups.put(None)
