"""Decides what a rank reads and transforms next. It has no threads and no clock.

Distances are numbers of the job's items, counted from the start of the run.
"""

import math
import sys
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np

from exactstream.order.buffers import NO_SKIPPED_ROWS, QueueUpdate, RowBatch, SkippedRows
from exactstream.order.events import PhaseChange, PlannerEvent, SequencerEvent
from exactstream.order.item_changes import ItemRecorder
from exactstream.order.queues import CURSOR
from exactstream.order.sequencer import Sequencer
from exactstream.order.shuffle import IntArray
from exactstream.order.state import BadRow, JobState
from exactstream.order.steps import StepBoundary
from exactstream.pipeline.progress import ProgressFilter
from exactstream.pipeline.settings import OwnerWindow, PipelineSettings
from exactstream.pipeline.step_queue import REQUIRED_STEP_COUNT, ResumeBlocks
from exactstream.reading.block_cache import EXTRACTED, OPEN
from exactstream.reading.limits import PrefetchLimits
from exactstream.reading.memory import compute_stored_limit
from exactstream.reading.read_planner import RowPlan
from exactstream.reading.read_policy import FIRST_STEP_COUNT, ReadDemand, ReadPolicy
from exactstream.reading.read_queue import ReadRequest
from exactstream.reading.tasks import RowTask, take_task

POLL_SECONDS = 0.05  # While the sequencer waits for a partition.
_PLANNED_ROW_COUNT = 16_384  # Planned ahead of the demand, to amortize the cost of planning.
_MIN_PLANNED_QUEUE_ROWS = 16
# A queue with fewer than the first number of rounds beyond a phase's end is filled to the second.
_NEXT_PHASE_ROUND_COUNTS = np.array([2, 4])
# The step log then outlasts a store outage of 60 s, although phases and refills hold it back.
_OWNER_RESULT_SECONDS = 110.0
_OWNER_TASK_SECONDS = 0.03  # A new ownership's first rows wait for the tasks of the others.
_MAX_WHOLE_ROUND_SECONDS = 1.0
_RESUME_BLOCK_SECONDS = 5.0  # The training time that a checkpoint's resume blocks cover.
_RESUME_BLOCK_UPDATE_COUNT = 5  # How often they are recomputed within that time.


class TaskResult(NamedTuple):
    values: RowBatch
    bad_rows: Mapping[int, BadRow]  # By offset in the task.
    row_bytes: float  # The estimated memory of one result.
    seconds: float
    skipped: SkippedRows = NO_SKIPPED_ROWS


class PrefetchScheduler:
    """Drives a rank's `Sequencer` within one memory budget.

    The caller repeats: `advance_rounds`, take `sequencer.builder.steps`, `take_task`, and
    `take_reads`. It finishes reads in any order, and each source's tasks in order.
    """

    def __init__(
        self,
        settings: PipelineSettings,
        state: JobState,
        send_event: Callable[[SequencerEvent], None],
    ) -> None:
        self._settings = settings
        first_item = settings.first_item_number
        is_ownership, recorder = settings.split_ids is not None, None
        if first_item is not None:
            recorder = ItemRecorder(first_item, needs_checksums=is_ownership)
        self._progress = ProgressFilter(send_event, recorder)
        self.flush_progress = self._progress.flush_progress
        split_ids = settings.list_split_ids(state.split_count)
        self._pipeline_count = count = settings.estimate_pipeline_count(state.split_count)
        self.sequencer = Sequencer(
            settings.job,
            state,
            split_ids,
            self._progress.add_event,
            settings.world_size,
            recorder,
            has_fixed_rounds=settings.split_ids is None,
            poll_partition=lambda index, number: sources[index].poll_partition(number),
        )
        names = self.sequencer.source_names
        sources = {i: settings.indexes[n] for i, n in enumerate(names) if n in settings.indexes}
        self._plan = RowPlan(
            settings.job, self.sequencer, sources, settings.prefetch.max_bytes, state.resume_blocks
        )
        self.cache = self._plan.cache
        self._limits = PrefetchLimits(self._plan, settings.prefetch_rows, settings.has_transform)
        self._depth = self._limits.depth
        if settings.split_ids is not None:
            self._depth.min_result_seconds = _OWNER_RESULT_SECONDS
            self._limits.max_task_seconds = _OWNER_TASK_SECONDS
        self._rank_share = len(self.sequencer.split_ids) / self.sequencer.split_count
        rank = split_ids[0] % count if split_ids else 0
        self.read_policy = ReadPolicy(
            self._plan.reads, settings.prefetch.request_count, rank, count
        )
        self.next_resume_step_count = 0.0
        self._window: OwnerWindow | None = None
        self._window_step_count = self._start_time = 0.0
        self._offered_item_count = 0.0  # The steps up to here are built whatever the limits.
        self._max_item_count = math.inf
        self._consumed_item_count = 0
        self._stop_slot = 0  # Rows are demanded for the slots before this one.
        self._is_idle = False  # Whether `take_task` would find nothing again.
        self._has_demands = False
        # From a phase change that may move its positions until it has regained its depth. The next
        # phase waits for its reads, so paced ones would add up. See journal/epoch-ends.md.
        self._has_new_positions = False
        self._queue_item = 0.0
        self._start_phase()

    @property
    def is_waiting_for_planner(self) -> bool:
        return not self._has_demands and self.sequencer.is_waiting_for_planner

    def count_spare_steps(self) -> int:
        """Count the steps, beyond the required ones, that need no further row of this rank."""
        unconfirmed_count = self.sequencer.count_unconfirmed_slots() // self._get_batch_size()
        return self._count_queued_steps() + unconfirmed_count - REQUIRED_STEP_COUNT

    def measure_prefetch(self) -> tuple[int, float]:
        """Return the rank's items that are in memory but in no step, and their bytes."""
        buffer, plan = self.sequencer.buffer, self._plan
        item_count = int(np.maximum(buffer.count_units(), 0).sum()) // buffer.item_length
        item_count += self.sequencer.builder.count_rank_items()
        job_item_count = self.cache.count_arrived_rows() / max(plan.row_rates.sum(), 1e-9)
        if self._settings.prefetch_rows is not None and not self._queue_item:
            job_item_count = 0  # Nothing is read ahead. The planned rows only amortize planning.
        byte_count = item_count * self.item_bytes + job_item_count * self._limits.stored_item_bytes
        return item_count + round(job_item_count * self._rank_share), byte_count

    def handle_event(self, event: PlannerEvent) -> None:
        """See `Sequencer.handle_event`. A `PhaseChange` needs its sources' tasks finished."""
        replaced_ids = self.sequencer.handle_event(event)
        self._is_idle = False
        if isinstance(event, PhaseChange):
            self._has_new_positions |= any(map(any, event.ranges.values()))
            self._plan.change_phase(replaced_ids)
            self._start_phase()
            self._progress.send_report(sys.maxsize)  # The job may have ended.

    def demand_steps(self, step_count: int) -> None:
        """Build this many steps of the run if memory allows, however few have been consumed."""
        self._depth.demanded_step_count = step_count

    def set_limit_share(self, share: float) -> None:
        """Use only this share of the worker's memory, `prefetch_rows` and read-ahead requests."""
        self._plan.max_bytes = share * self._settings.prefetch.max_bytes
        self._limits.row_share = self.read_policy.request_share = share

    def follow_window(self, window: OwnerWindow, now: float) -> None:
        """Take the role of `advance_rounds` in an ownership, which may lie ahead of `window`."""
        first_item, batch_size = self.sequencer.start.item_number, self._get_batch_size()
        consumed_count, last = window.consumed_item - first_item, self._window
        if last and last.offer_stop_item > last.consumed_item:  # A longer jump is no consumption.
            item_count = window.consumed_item - last.consumed_item
            max_count = max(last.offer_stop_item, self._get_built_item()) - last.consumed_item
            self._window_step_count += max(0, min(item_count, max_count)) / batch_size
        else:  # The other ownerships work at least as far ahead as this one starts.
            self._window_step_count = max(self._window_step_count, -consumed_count / batch_size)
            self._start_time = now
        split_count, starting_count = (
            self.sequencer.split_count,
            self._settings.starting_split_count,
        )
        is_starting = starting_count and now < self._start_time + _OWNER_RESULT_SECONDS
        self.read_policy.fill_factor = split_count / starting_count if is_starting else 1
        # The others' steps end elsewhere, and are built once the round after them is confirmed.
        max_batch_size = max(self._settings.job.batch_sizes)
        stop_item = min(window.offer_stop_item + max_batch_size, window.stop_item)
        self._window, self._offered_item_count = window, stop_item - first_item
        self._max_item_count = window.stop_item - first_item + max_batch_size
        step_count = int(self._window_step_count)
        consumed_count = min(consumed_count, self._get_built_item() - first_item)
        self.demand_steps(
            step_count + 2 + int(stop_item - first_item - consumed_count) // batch_size
        )
        self.advance_rounds(step_count, consumed_count, now)

    def advance_rounds(self, step_count: int, item_count: int, now: float) -> None:
        """Build the steps that are final, and choose how far to work ahead.

        The consumer has taken `step_count` steps of this run, with `item_count` items on all ranks.
        """
        sequencer = self.sequencer
        self._consumed_item_count = item_count
        self._limits.record_steps(step_count, now)
        if not self._is_idle or sequencer.is_waiting_for_partition:
            sequencer.advance_rounds(self._stop_slot)
            if self._limits.round_seconds and self._divides_round:
                sequencer.assemble_partial_round()
        self._choose_limits()
        ahead_count = sequencer.builder.assembled_item_count - item_count
        required_round = sequencer.assembled_round - ahead_count // sequencer.split_count + 2
        if self._count_queued_steps() <= REQUIRED_STEP_COUNT or self._lacks_offers:
            required_round = sequencer.ready_round
        self._progress.send_progress(required_round, sequencer.schedule.stop_round)
        required_count = item_count + REQUIRED_STEP_COUNT * self._get_batch_size()
        required_count = max(required_count, int(self._offered_item_count))
        self._progress.send_report(sequencer.start.item_number + required_count)

    @property
    def can_advance(self) -> bool:
        """Whether `advance_rounds` has work that needs no further result or event."""
        sequencer = self.sequencer
        return not (self._has_demands or sequencer.is_phase_complete or sequencer.is_finished) and (
            sequencer.ready_round < self._stop_slot // sequencer.split_count
            or self._choose_stop_slot() > self._stop_slot
        )

    def take_task(self) -> RowTask | None:
        """Return the next rows whose blocks have arrived or are local, if any are needed."""
        if self._is_idle:
            return None
        while True:
            demands = self.sequencer.get_demands(self._stop_slot)
            self._has_demands = bool(demands.any())
            self._has_untaken_demands = bool((demands > self._plan.pending_counts).any())
            if not self._has_demands or (stop_slot := self._choose_stop_slot()) == self._stop_slot:
                break
            self._stop_slot = stop_slot
        self._extend_plan(demands)
        task = None
        if self._has_untaken_demands:
            task_demands, max_count = demands, 2 * self._limits.task_row_count
            if self._divides_round:
                stop_slot = min(self._stop_slot, self.sequencer.get_required_slot(is_rounded=False))
                required = self.sequencer.get_demands(stop_slot)
                if (required > self._plan.pending_counts).any():
                    task_demands = required
                elif not self._limits.round_seconds:
                    max_count = 1
            task = take_task(self._plan, task_demands, max_count, self._limits.memory)
            self._has_untaken_demands = bool((demands > self._plan.pending_counts).any())
        elif not self._has_demands and self.sequencer.is_phase_complete:
            task = self._take_next_phase_task()
        self._is_idle = task is None and not self.can_advance
        if self._is_idle and not self._has_demands:
            self._progress.send_report(sys.maxsize)
            self._has_new_positions &= self.sequencer.is_phase_complete
        return task

    def finish_task(self, task: RowTask, result: TaskResult) -> None:
        """Pass the oldest task's results to the sequencer."""
        queue_ids, counts, row_count = task.queue_ids, task.counts, len(task.row_ids)
        results = QueueUpdate(
            queue_ids, counts, task.row_ids, result.values, result.bad_rows, result.skipped
        )
        self.sequencer.buffer.add_rows(results)
        self._plan.table.remove_first_records(queue_ids, counts)
        self._plan.pending_counts[queue_ids] -= counts
        self._is_idle = False
        self._limits.record_task(row_count, result.seconds, result.row_bytes)

    def take_reads(self, now: float) -> Iterator[ReadRequest]:
        """Yield the reads to start now, the most urgent first."""
        plan, depth, sequencer = self._plan, self._depth, self.sequencer
        demanded_deadline = plan.demand_deadline if self._has_untaken_demands else -1
        result_count = (self._result_item - self._consumed_item_count) * self._rank_share
        memory, batch_size = self._limits.memory, self._get_batch_size()
        open_bytes = min(self._limits.lane_bytes, memory.block_bytes)
        stored_bytes = compute_stored_limit(
            plan.budget_bytes, open_bytes + plan.page_byte_count + result_count * self.item_bytes
        )
        # Steps that wait only for other ranks make none of this rank's reads urgent.
        ready_step_count = self.count_spare_steps() + REQUIRED_STEP_COUNT
        is_required = ready_step_count <= REQUIRED_STEP_COUNT or self._lacks_offers
        is_required |= self._has_new_positions
        is_offer_blocked = self._lacks_offers and not sequencer.count_unconfirmed_slots()
        demand = ReadDemand(
            consumed_item_count=self._consumed_item_count,
            demanded_deadline=demanded_deadline,
            required_deadline=demanded_deadline if is_required else -1,
            batch_size=batch_size,
            items_per_second=depth.steps_per_second * batch_size,
            item_bytes=self._limits.stored_item_bytes,
            free_bytes=open_bytes + stored_bytes,
            reserve_bytes=memory.reserve_bytes,
            unopened_bytes=max(0, open_bytes - self.cache.byte_counts[[OPEN, EXTRACTED]].sum()),
            stored_bytes_per_lane=stored_bytes / max(1, plan.lane_counts.sum()),
            is_read_ahead_allowed=self._limits.is_read_ahead_allowed,
            is_starved=self._has_untaken_demands and (not ready_step_count or is_offer_blocked),
            has_high_latency=self._limits.has_high_latency,
        )
        return self.read_policy.take_requests(demand, now)

    def take_resume_blocks(self, boundary: StepBoundary, taken_count: int) -> ResumeBlocks | None:
        """Return the blocks that a resume needs at `boundary`, after `taken_count` steps."""
        depth, is_due = self._depth, taken_count >= self.next_resume_step_count
        if not (self._limits.has_high_latency and is_due):
            return None
        step_count = max(FIRST_STEP_COUNT, _RESUME_BLOCK_SECONDS * depth.steps_per_second)
        step_count = min(step_count, self._limits.count_read_ahead_steps())
        self.next_resume_step_count = taken_count + step_count / _RESUME_BLOCK_UPDATE_COUNT
        cursors = boundary.cursors.values[:, CURSOR]
        blocks = self._plan.describe_next_blocks(cursors, step_count * self._get_batch_size())
        return ResumeBlocks(boundary.step, blocks, boundary.item_number) if blocks else None

    def finish_read(self, request: ReadRequest, result: Any) -> None:
        """Store a page, or a list with the content of each block, or handle a read's exception."""
        if isinstance(result, Exception):
            self.read_policy.fail_request(request, result)
            return
        self.read_policy.finish_request(request)
        if request.page_id is not None:
            self._plan.add_page(request.source_index, request.page_id, result)
            self._is_idle = False
        else:
            self.cache.store_blocks(request.entry_ids, result)
            self._is_idle &= not self._has_untaken_demands

    @property
    def item_bytes(self) -> float:
        return self._limits.item_bytes

    @property
    def _lacks_offers(self) -> bool:
        return self._get_built_item() - self.sequencer.start.item_number < self._offered_item_count

    @property
    def _divides_round(self) -> bool:
        """Whether a small step must not wait for the rest of its round, which may take long."""
        return (
            self._settings.has_transform
            and self._get_batch_size() < self.sequencer.split_count
            and (self._limits.round_seconds or math.inf) > _MAX_WHOLE_ROUND_SECONDS
            and self.sequencer.is_round_independent
        )

    def _get_built_item(self) -> int:
        return self.sequencer.builder.boundary.item_number

    def _count_queued_steps(self) -> int:
        if window := self._window:
            return max(0, self._get_built_item() - window.consumed_item) // self._get_batch_size()
        return self.sequencer.builder.step_count - self._depth.step_count

    def _get_batch_size(self) -> int:
        return self._settings.job.get_batch_size(self.sequencer.builder.boundary.step)

    def _take_next_phase_task(self) -> RowTask | None:
        """Return rows of the large sources for the next rounds, while the planner ends the phase.

        A short phase then waits neither for their transform nor for replies on their failures.
        """
        sequencer, plan, phase = self.sequencer, self._plan, self.sequencer.schedule.phase
        split_count, assembled_slot = sequencer.split_count, sequencer.assembled_slot
        if len(sequencer.schedule.shares) < 2:
            return None
        unit_count = max(split_count, self._get_batch_size())
        ready_count = sequencer.ready_round * split_count - assembled_slot
        max_count = self._result_item - sequencer.builder.assembled_item_count
        if phase.stop_item is not None:  # A source may get the weight 0 there.
            used_count = assembled_slot - phase.first_round * split_count
            max_count = min(max_count, phase.stop_item - phase.first_item - used_count - unit_count)
        is_large = [not s.is_in_tail and s.settings.row_count > split_count for s in phase.sources]
        rates = plan.row_rates * np.array(is_large)[sequencer.queues.source_indices]
        item_counts = np.minimum(ready_count + unit_count * _NEXT_PHASE_ROUND_COUNTS, max_count)
        row_counts = (item_counts[:, None] * rates).astype(np.int64) - sequencer.buffer.row_counts
        max_counts = sequencer.queues.lengths - sequencer.buffer.get_stop_indices()
        min_demands, demands = np.minimum(row_counts, max_counts).clip(0)
        if (min_demands <= plan.pending_counts).all():
            return None
        plan.extend_queues(demands, demands, demands)
        return take_task(plan, demands, self._limits.count_short_task_rows(), self._limits.memory)

    def _start_phase(self) -> None:
        self._has_untaken_demands = False
        self._stop_slot = self.sequencer.assembled_slot

    def _choose_limits(self) -> None:
        """Set the items up to which rows are transformed and read."""
        batch_size, world_size = self._get_batch_size(), self._pipeline_count
        result_count, queue_count = self._limits.choose_distances(batch_size, world_size)
        max_item = self._max_item_count + self.sequencer.split_count
        self._result_item = min(self._consumed_item_count + result_count, max_item)
        queue_item = min(self._consumed_item_count + queue_count, max_item) if queue_count else 0.0
        stop_slot = self._choose_stop_slot()
        self._is_idle &= (stop_slot, queue_item) == (self._stop_slot, self._queue_item)
        # While a pool is full, no `take_task` follows to find the new demands.
        self._has_untaken_demands |= stop_slot > self._stop_slot
        self._stop_slot, self._queue_item = stop_slot, queue_item

    def _choose_stop_slot(self) -> int:
        """Advance `_stop_slot` by up to one task once all its rows are in tasks."""
        sequencer, stop_slot = self.sequencer, self._stop_slot
        builder, split_count = sequencer.builder, sequencer.split_count
        if not (self._has_untaken_demands or sequencer.is_phase_complete):
            max_slot = (
                sequencer.assembled_slot + int(self._result_item) - builder.assembled_item_count
            )
            task_count = max(1, int(self._limits.task_row_count / self._limits.row_rate))
            min_count = min(task_count, (self._result_item - self._consumed_item_count) / 16)
            if max_slot - stop_slot >= min(min_count, split_count - stop_slot % split_count):
                next_slot = stop_slot + task_count
                stop_slot = min(next_slot + -next_slot % split_count, max_slot)
        if self._count_queued_steps() < REQUIRED_STEP_COUNT or self._lacks_offers:
            stop_slot = max(stop_slot, sequencer.get_required_slot())
        return stop_slot

    def _extend_plan(self, demands: IntArray) -> None:
        plan, sequencer = self._plan, self.sequencer
        assembled_item = sequencer.builder.assembled_item_count
        plan.demand_deadline = assembled_item + max(0, self._stop_slot - sequencer.assembled_slot)
        if not self._queue_item and (plan.table.counts >= demands).all():
            return
        counts = min_counts = demands
        if self._queue_item:
            depth_count = self._queue_item - self._consumed_item_count
            shares = (7 / 8, 1) if self._settings.prefetch_rows is None else (63 / 64, 1)
            item_counts = (
                np.array((1, 1.1) if self._limits.memory.extracted_bytes else shares) * depth_count
            )
            item_counts += self._consumed_item_count - assembled_item
            row_counts = (item_counts[:, None] * plan.row_rates + 0.5).astype(np.int64)
            min_counts, counts = np.maximum(row_counts - sequencer.buffer.row_counts, demands)
        elif step_count := self._depth.step_count * (not self._limits.has_high_latency):
            extra_counts = plan.row_rates * (_PLANNED_ROW_COUNT / self._limits.row_rate)
            extra_counts = np.minimum(extra_counts + _MIN_PLANNED_QUEUE_ROWS, 16 * step_count)
            counts = demands + extra_counts.astype(np.int64) * (plan.row_rates > 0)
        elif self._limits.has_high_latency and self._settings.prefetch_rows is None:
            # A segment can end in the next steps. Its successor is read with the first requests.
            extra_counts = plan.row_rates * (2 * REQUIRED_STEP_COUNT * self._get_batch_size())
            counts = demands + extra_counts.astype(np.int64) * (plan.reads.lane_counts == 1)
        plan.extend_queues(min_counts, counts, demands)
