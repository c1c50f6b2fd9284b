"""Writes the step log of a run that is not elastic, and checks the run against what it has.

No step waits for this log. See journal/step-log.md.
"""

import logging
import math
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any

import numpy as np
from msgspec.structs import replace

from exactstream.checkpoint.step_log.lineage_store import LineageStore
from exactstream.coordination.coordinator.log_writer import SubmitTask
from exactstream.coordination.coordinator.validating_planner import ValidatingPlanner
from exactstream.errors import StorageError, TransformError
from exactstream.order.events import SlotReport
from exactstream.order.state import CHANGED_TRANSFORM_REMEDY
from exactstream.step_log.builder import SegmentBuilder
from exactstream.step_log.comparison import describe_difference
from exactstream.step_log.log import StepLog
from exactstream.step_log.reports import LoggedPhase
from exactstream.step_log.segments import Segment

SEGMENT_SECONDS = 5.0  # The interval of segments that nothing waits for.

logger = logging.getLogger(__name__)


class StepLogWriter:
    """Takes the reports and phases of one planner. An *item count* starts at that planner's state.

    Attributes:
        lineage: Set by `start`, and final once `log` is set.
        is_closing: Whether segments no longer wait for `SEGMENT_SECONDS`.
        is_at_head: Whether no earlier run has logged items that this run has yet to plan.
        error: Why the run no longer extends the log. Its later checkpoints have no position.
    """

    def __init__(
        self,
        planner: ValidatingPlanner,
        world_size: int,
        submit_task: SubmitTask,
        handle_result: Callable[[], None],
    ) -> None:
        """`handle_result` is called after each task."""
        self.lineage: LineageStore | None = None
        self.log: StepLog | None = None
        self.error: BaseException | None = None
        self.is_busy = self.is_closing = self.is_at_head = False
        self._planner = planner
        planner.record_phase = self._add_phase
        self._submit_task = submit_task
        self._handle_result = handle_result
        self._run_number = 0
        self._builder: SegmentBuilder | None = None
        self._early_reports: list[tuple[int, SlotReport]] = []
        self._reported_counts = np.zeros(world_size, np.int64)
        self._first_item = self._first_phase_index = 0
        self._checked_item = 0  # Up to here, the log has what this run has computed.
        # Each holds the phases that the other lacks so far. The first has the planner's indices.
        self._own_phases: deque[LoggedPhase] = deque()
        self._logged_phases: deque[LoggedPhase] = deque()
        self._has_other_phases = False
        self._write_time = self._retry_time = -math.inf
        self._has_lost_number = False

    @property
    def logged_count(self) -> int:
        """The items of this run that are durable."""
        return self._checked_item - self._first_item

    def has_items(self, item_count: int) -> bool:
        return self.log is not None and item_count <= self.logged_count

    def start(self, lineage: LineageStore, run_number: int) -> None:
        """A new lineage belongs to this run alone, so a relaunch may have another transform."""
        self.lineage, self._run_number = lineage, run_number
        if not lineage.branch_id:
            self._open_log(None)

    def add_report(self, rank: int, report: SlotReport) -> None:
        if rank < len(self._reported_counts) and not self.error:  # Replicas repeat the reports.
            self._reported_counts[rank] = report.stop_item
            if self._builder:
                self._builder.add_report(rank, report)
            else:
                self._early_reports.append((rank, report))

    def find_position(self, item_count: int) -> tuple[str | None, int]:
        """Return the lineage ID and item number for a checkpoint, unless the log may differ."""
        item_number, log = self._first_item + item_count, self.log
        if not log or self.error or self._has_other_phases:
            return None, 0
        is_checked = min(item_number, log.head_item) <= self._checked_item
        return (log.lineage_id, item_number) if is_checked else (None, 0)

    def advance(self, now: float, awaited_count: int | None = None) -> None:
        """Start the task that is due, or that makes `awaited_count` items durable.

        Raises:
            TransformError: The run has computed other items than the log has.
        """
        if self.is_busy or self.error or not self.lineage:
            return
        if not (self._builder and (log := self.log)):
            # Before the first step is built, these requests would compete with its reads.
            if awaited_count is not None or self._reported_counts.min():
                self._start_task(self.lineage.find_launch_log, self._open_log)
            return
        if not self._planner.validator.is_idle:  # A worker may yet fail the samples.
            return
        stop_item = self._first_item + int(self._reported_counts.min())
        self._check_items(log, self._builder, min(stop_item, log.head_item))
        self._check_phases()
        is_awaited = (
            self.logged_count < (awaited_count or 0) or self._has_lost_number or self.is_closing
        )
        is_due = now >= self._retry_time and (
            is_awaited or now >= self._write_time + SEGMENT_SECONDS
        )
        if self._has_other_phases:
            if self._checked_item == log.head_item:
                self._stop_logging(TransformError("an earlier run has logged other phases"))
        elif is_due and self._checked_item == log.head_item and not self._logged_phases:
            phases = [replace(p, index=p.index + self._first_phase_index) for p in self._own_phases]
            if segment := self._builder.create_segment(
                stop_item, self._planner.confirmed_round, phases
            ):
                self._write_time = now
                append = partial(_append_segment, self.lineage, segment)
                self._start_task(append, partial(self._add_segments, log, segment))

    def _add_phase(self, phase: LoggedPhase) -> None:
        if not (self.error or self._has_other_phases):
            self._own_phases.append(phase)

    def _start_task(self, task: Callable[[], Any], handle_value: Callable[[Any], None]) -> None:
        def finish_task(future: Future[Any]) -> None:
            self.is_busy = False
            try:
                handle_value(future.result())
            except Exception as error:
                if self.log and isinstance(error, StorageError):
                    logger.warning("The step log could not be extended: %s", error)
                    self._retry_time = self._write_time + SEGMENT_SECONDS
                else:
                    self._stop_logging(error)
            self._handle_result()

        self.is_busy = True
        self._submit_task(task, finish_task)

    def _open_log(self, log: StepLog | None) -> None:
        lineage = self.lineage
        assert lineage
        logged = log and log.create_state(lineage.item_number, 0)
        # A resume can start with an empty phase that the log lacks.
        if not (
            log
            and logged
            and (logged.slot, logged.phase) == (lineage.state.slot, lineage.state.phase)
        ):
            self.lineage = lineage = lineage.start_lineage(self._run_number)
            log = StepLog(lineage.lineage_id, lineage.settings, lineage.state)
            self.is_at_head = True
        self._first_item = self._checked_item = lineage.item_number
        self._first_phase_index = index = log.find_phase_index(lineage.item_number)
        self._logged_phases += map(log.get_phase, range(index + 1, log.last_phase_index + 1))
        self.log, self._builder = log, SegmentBuilder(log, lineage.item_number)
        for rank, report in self._early_reports:
            self._builder.add_report(rank, report)
        self._early_reports.clear()

    def _add_segments(self, log: StepLog, own: Segment, stored: list[Segment]) -> None:
        for segment in stored:
            log.add_segment(segment)
            self._logged_phases += segment.phases
        self._has_lost_number = stored[0] is not own
        if not self._has_lost_number:
            self._checked_item, self.is_at_head = own.stop_item, True

    def _check_items(self, log: StepLog, builder: SegmentBuilder, stop_item: int) -> None:
        if (start_item := self._checked_item) < stop_item:
            changes = builder.merge_reports(start_item, stop_item)
            if difference := describe_difference(log, changes, start_item, stop_item):
                self.error = error = TransformError(
                    f"the transform differs from that of an earlier run: {difference}. "
                    f"{CHANGED_TRANSFORM_REMEDY}"
                )
                raise error
            self._checked_item = stop_item
        log.release_items(self._checked_item)

    def _check_phases(self) -> None:
        while self._own_phases and self._logged_phases:
            own, logged = self._own_phases.popleft(), self._logged_phases.popleft()
            self._has_other_phases |= replace(own, index=logged.index) != logged

    def _stop_logging(self, error: BaseException) -> None:
        logger.warning("This run no longer extends the step log: %s", error)
        self.error, self._builder, self.is_at_head = error, None, True
        self._early_reports.clear()
        self._own_phases.clear()


def _append_segment(lineage: LineageStore, segment: Segment) -> list[Segment]:
    """Return the stored segment, and if it is another writer's, also those that follow it."""
    lineage.index_snapshot(stored := lineage.append_segment(segment))
    if stored is segment:
        return [segment]
    return [stored, *lineage.read_segments(segment.number + 1)]
