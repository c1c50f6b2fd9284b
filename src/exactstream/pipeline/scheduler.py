"""Decides what a rank reads and transforms next. It has no threads, no clock and no I/O.

Distances are numbers of the job's items, counted from the start of the run.
"""

import math
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from exactstream.options import PrefetchOptions
from exactstream.order.buffers import NO_SKIPPED_ROWS, RowBatch, RowResults, SkippedRows
from exactstream.order.events import PhaseChange, PlannerEvent, SequencerEvent
from exactstream.order.queues import CURSOR
from exactstream.order.ragged import EMPTY_INTEGERS, expand_ranges
from exactstream.order.sequencer import Sequencer
from exactstream.order.shuffle import IntArray, group_indices
from exactstream.order.state import BadRow, JobSettings, JobState, ResumeBlocks
from exactstream.order.steps import StepBoundary
from exactstream.pipeline.progress import ProgressFilter
from exactstream.reading.block_cache import OPEN, STORED
from exactstream.reading.block_table import SourceShape
from exactstream.reading.depth import DepthController
from exactstream.reading.memory import RESERVE_SHARE, divide_budget
from exactstream.reading.planner import ENTRY_ID, ROW_INDEX, TOKEN_BYTES, RowPlan
from exactstream.reading.read_policy import (
    FIRST_STEP_COUNT,
    ReadDemand,
    ReadPolicy,
    count_read_ahead_steps,
)
from exactstream.reading.read_queue import ReadRequest
from exactstream.reading.row_batch import create_object_array

REQUIRED_STEP_COUNT = 2  # Built whatever the limits, so that no rank can block another.
# A larger task spreads the scheduler's fixed cost over more rows. A smaller one stays in the CPU
# cache, and delays planner events less. See journal/array-data-path.md.
_MAX_TASK_ROW_COUNT = 2048
_MAX_TASK_BYTES = 8 << 20
_MAX_TASK_SECONDS = 0.25
_PLANNED_ROW_COUNT = 16_384  # Beyond the demands, for the same reason.
_MIN_PLANNED_QUEUE_ROWS = 16
_RESUME_BLOCK_SECONDS = 5.0  # The least that the blocks in a checkpoint last.
_RESUME_BLOCK_UPDATE_COUNT = 5  # In the steps that they last.


@dataclass(frozen=True)
class SchedulerSettings:
    job: JobSettings
    rank: int
    world_size: int
    indexes: Mapping[str, SourceShape]
    prefetch_rows: int | None
    prefetch: PrefetchOptions
    has_transform: bool


class RowTask(NamedTuple):
    """Rows to decode and transform: the next `counts[i]` of each queue, concatenated."""

    queue_ids: IntArray
    counts: IntArray
    source_indices: IntArray  # By queue.
    entry_ids: IntArray  # Of each row's block in the `BlockCache`.
    row_indices: IntArray
    stored_positions: IntArray
    row_ids: IntArray  # For a shuffled copy, the caller sets them once the blocks are open.
    unopened_ids: IntArray  # Distinct. The reader reads those that are absent, and opens all.
    divided_offsets: IntArray  # The rows that can occur more than once in this phase.


class TaskResult(NamedTuple):
    values: RowBatch
    bad_rows: Mapping[int, BadRow]  # By offset in the task.
    row_bytes: float  # The estimated memory of one result.
    seconds: float
    skipped: SkippedRows = NO_SKIPPED_ROWS


class Scheduler:
    """Drives a rank's `Sequencer` within one memory budget.

    The caller repeats: `advance_rounds`, take `sequencer.builder.steps`, `take_task`, and
    `take_reads`. It finishes reads in any order, and tasks in the order in which it took them.
    """

    def __init__(
        self,
        settings: SchedulerSettings,
        state: JobState,
        send_event: Callable[[SequencerEvent], None],
    ) -> None:
        self._settings = settings
        self._progress = ProgressFilter(send_event)
        self.sequencer = Sequencer(
            settings.job, state, settings.rank, settings.world_size, self._progress.add_event
        )
        names = self.sequencer.source_names
        self._sources = {
            i: settings.indexes[n] for i, n in enumerate(names) if n in settings.indexes
        }
        self._reserve_bytes = RESERVE_SHARE * settings.prefetch.max_bytes
        self._plan = RowPlan(
            settings.job,
            self.sequencer,
            self._sources,
            self._reserve_bytes / 2,
            state.resume_blocks,
        )
        self.cache = self._plan.cache
        # By source: the decoded and stored bytes per row, the decoded bytes per block and in all.
        self._source_sizes = np.zeros((4, len(names)))
        for index, source in self._sources.items():
            size, row_count = source.decoded_byte_count, source.row_count
            row_sizes = (size / row_count, source.stored_byte_count / row_count)
            self._source_sizes[:, index] = (*row_sizes, size / source.block_count, size)
        self._depth = DepthController(settings.has_transform)
        self.read_policy = ReadPolicy(
            self._plan.reads, settings.prefetch.request_count, settings.rank, settings.world_size
        )
        self._next_resume_step_count = 0.0
        self._consumed_item_count = 0
        self._stop_slot = 0  # Of the demands.
        self._is_idle = False  # Whether `take_task` would find nothing again.
        self._has_demands = self.has_high_latency = False
        self._queue_item = self._row_seconds = self._result_bytes = 0.0
        self._task_row_count = 2 * max(1, len(self.sequencer.split_ids))
        self._estimate_time = -math.inf
        self._start_phase()

    @property
    def is_waiting_for_planner(self) -> bool:
        return not self._has_demands and self.sequencer.is_waiting_for_planner

    def measure_prefetch(self) -> tuple[int, float]:
        """Return the rank's items that are in memory but in no step, and their bytes."""
        buffer, plan = self.sequencer.buffer, self._plan
        item_count = int(np.maximum(buffer.count_units(), 0).sum()) // buffer.item_length
        item_count += self.sequencer.builder.count_rank_items()
        job_item_count = self.cache.count_arrived_rows() / max(plan.row_rates.sum(), 1e-9)
        byte_count = item_count * self.item_bytes + job_item_count * self._stored_bytes
        return item_count + round(job_item_count * self._rank_share), byte_count

    def handle_event(self, event: PlannerEvent) -> None:
        """See `Sequencer.handle_event`. All tasks must be finished before a `PhaseChange`."""
        replaced_ids = self.sequencer.handle_event(event)
        self._is_idle = False
        if isinstance(event, PhaseChange):
            self._plan.change_phase(replaced_ids)
            self._start_phase()

    def advance_rounds(self, step_count: int, item_count: int, now: float) -> None:
        """Build the steps that are final, and choose how far to work ahead.

        The consumer has taken `step_count` steps of this run, with `item_count` items on all ranks.
        """
        sequencer = self.sequencer
        self._consumed_item_count = item_count
        self._depth.record_steps(step_count, now)
        if now >= self._estimate_time:
            self._estimate_time = now + (1.0 if step_count > 1 else 0.05)
            self._check_latencies()
            self._plan.update_rates()
            self._estimate_sizes()
        if not self._is_idle:
            sequencer.advance_rounds(self._stop_slot)
        self._choose_limits()
        ahead_count = sequencer.builder.assembled_item_count - item_count
        required_round = sequencer.assembled_round - ahead_count // sequencer.split_count + 2
        if sequencer.builder.step_count - step_count <= REQUIRED_STEP_COUNT:
            required_round = sequencer.ready_round
        self._progress.send_progress(required_round, sequencer.schedule.stop_round)

    @property
    def can_advance(self) -> bool:
        """Whether `advance_rounds` has work that needs no further result or event."""
        sequencer = self.sequencer
        return not (self._has_demands or sequencer.is_phase_complete or sequencer.is_finished) and (
            sequencer.ready_round < self._stop_slot // sequencer.split_count
            or self._choose_stop_slot() > self._stop_slot
        )

    def flush_progress(self) -> None:
        """Send any withheld progress, which a checkpoint of a built step may need."""
        self._progress.send_progress(self.sequencer.ready_round, None)

    def take_task(self) -> RowTask | None:
        """Return the next rows whose blocks have arrived or are local, if any are needed."""
        if self._is_idle:
            return None
        while True:
            demands = self.sequencer.get_demands(self._stop_slot)
            self._has_demands = bool(demands.any())
            self._has_untaken_demands = bool((demands > self._pending_counts).any())
            if not self._has_demands or (stop_slot := self._choose_stop_slot()) == self._stop_slot:
                break
            self._stop_slot = stop_slot
        self._extend_plan(demands)
        task = self._select_rows(demands) if self._has_untaken_demands else None
        self._is_idle = task is None and not self.can_advance
        return task

    def finish_task(self, task: RowTask, result: TaskResult) -> None:
        """Pass the oldest task's results to the sequencer."""
        queue_ids, counts, row_count = task.queue_ids, task.counts, len(task.row_ids)
        results = RowResults(
            queue_ids, counts, task.row_ids, result.values, result.bad_rows, result.skipped
        )
        self.sequencer.buffer.add_rows(results)
        self._plan.table.remove_first_records(queue_ids, counts)
        self._pending_counts[queue_ids] -= counts
        self.cache.finish_rows(task.entry_ids)
        self._is_idle = False
        self._depth.record_task(result.seconds)
        weight = min(0.25, row_count / self._task_row_count) if self._result_bytes else 1.0
        self._row_seconds += weight * (result.seconds / row_count - self._row_seconds)
        self._result_bytes += weight * (result.row_bytes - self._result_bytes)
        limit = min(
            self._task_row_count + row_count,
            _MAX_TASK_ROW_COUNT,
            _MAX_TASK_BYTES / max(self._decoded_row_bytes, self._result_bytes, 1),
            _MAX_TASK_SECONDS / max(self._row_seconds, 1e-9),
        )
        self._task_row_count = max(1, int(limit))

    def iterate_evictions(self, task: RowTask) -> Iterator[tuple[int, IntArray]]:
        """After `finish_task`, yield the blocks for `cache.extract_block`, with their rows."""
        cache, table = self.cache, self._plan.table
        excess_bytes = cache.byte_counts.item(OPEN) - self._limits.open_bytes
        if excess_bytes <= 0:
            return
        entry_ids = task.unopened_ids[cache.states[task.unopened_ids] == OPEN]
        entry_ids = entry_ids[
            : cache.decoded_sizes[entry_ids].cumsum().searchsorted(excess_bytes) + 1
        ]
        is_evicted = np.zeros(len(cache.states), bool)
        is_evicted[entry_ids] = True
        rows = expand_ranges(table.starts, table.counts)
        records = table.records[rows[is_evicted[table.records[rows, ENTRY_ID]]]]
        groups = {records.item(g[0], ENTRY_ID): g for g in group_indices(records[:, ENTRY_ID])}
        for entry_id in entry_ids.tolist():
            yield entry_id, records[groups.get(entry_id, EMPTY_INTEGERS), ROW_INDEX]

    def take_reads(self, now: float) -> Iterator[ReadRequest]:
        """Yield the reads to start now, the most urgent first."""
        plan, depth, settings = self._plan, self._depth, self._settings
        queued_step_count = self.sequencer.builder.step_count - depth.step_count
        demanded_deadline = plan.demand_deadline if self._has_untaken_demands else -1
        result_count = (self._result_item - self._consumed_item_count) * self._rank_share
        free_bytes = settings.prefetch.max_bytes - plan.page_byte_count - self._reserve_bytes
        free_bytes -= result_count * self.item_bytes
        open_bytes, batch_size = (
            min(self._lane_bytes, self._limits.open_bytes),
            self._get_batch_size(),
        )
        demand = ReadDemand(
            consumed_item_count=self._consumed_item_count,
            demanded_deadline=demanded_deadline,
            required_deadline=demanded_deadline if queued_step_count <= REQUIRED_STEP_COUNT else -1,
            batch_size=batch_size,
            items_per_second=depth.steps_per_second * batch_size,
            item_bytes=self._stored_bytes,
            free_bytes=free_bytes,
            reserve_bytes=self._reserve_bytes,
            unopened_bytes=max(0, open_bytes - self.cache.byte_counts.item(OPEN)),
            stored_bytes_per_lane=(free_bytes - open_bytes) / max(1, self._lane_count),
            is_read_ahead_allowed=self._is_read_ahead_allowed,
            is_starved=self._has_untaken_demands and not queued_step_count,
            has_high_latency=self.has_high_latency,
        )
        return self.read_policy.take_requests(demand, now)

    def take_resume_blocks(self, boundary: StepBoundary) -> ResumeBlocks | None:
        """Return the blocks that a resume from the consumer's `boundary` needs, if they are due."""
        depth, is_started = self._depth, self.sequencer.builder.step_count > 0
        if (
            not (self.has_high_latency and is_started)
            or depth.step_count < self._next_resume_step_count
        ):
            return None
        step_count = max(FIRST_STEP_COUNT, _RESUME_BLOCK_SECONDS * depth.steps_per_second)
        step_count = min(step_count, self._count_read_ahead_steps())
        self._next_resume_step_count = depth.step_count + step_count / _RESUME_BLOCK_UPDATE_COUNT
        cursors = boundary.cursors.values[:, CURSOR]
        blocks = self._plan.describe_next_blocks(cursors, step_count * self._get_batch_size())
        return ResumeBlocks(blocks) if blocks else None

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
            entry_ids = request.entry_ids
            self.cache.contents[entry_ids] = create_object_array(result)
            self.cache.set_state(entry_ids, STORED, self.cache.stored_sizes[entry_ids])
            self._is_idle &= not self._has_untaken_demands

    @property
    def item_bytes(self) -> float:
        """The estimated memory of one transformed item."""
        if packing := self._settings.job.packing:
            return TOKEN_BYTES * packing.sequence_length
        return max(1.0, self._result_bytes or self._decoded_row_bytes)

    def _get_batch_size(self) -> int:
        return self._settings.job.get_batch_size(self.sequencer.builder.boundary.step)

    @property
    def _is_read_ahead_allowed(self) -> bool:
        """In lock-step, a consumer takes its second step once all ranks have had their first."""
        return self._depth.step_count >= (1 if self._settings.prefetch_rows else 2)

    def _count_read_ahead_steps(self) -> float:
        return count_read_ahead_steps(self._depth.step_count, self._depth.steps_per_second)

    def _start_phase(self) -> None:
        self._pending_counts = np.zeros(len(self.sequencer.queues), np.int64)  # In tasks.
        self._has_untaken_demands = False
        self._stop_slot = self.sequencer.assembled_slot

    def _check_latencies(self) -> None:
        latencies = [source.has_high_latency for source in self._sources.values()]
        self.has_high_latency = any(latencies)
        is_explicit = bool(self._settings.prefetch_rows)
        self._plan.reads_ahead[list(self._sources)] |= np.array(latencies) | is_explicit

    def _estimate_sizes(self) -> None:
        sequencer, rates = self.sequencer, self._plan.row_rates
        sources, source_count = sequencer.queues.source_indices, len(sequencer.source_names)
        self._rank_share = len(sequencer.split_ids) / sequencer.split_count
        # Per item of the job.
        self._row_rate = max(float(rates.sum()), 1e-9)
        source_rates = np.bincount(sources, rates, source_count)
        decoded_bytes, self._stored_bytes = (
            (self._source_sizes[:2] * source_rates).sum(axis=1).tolist()
        )
        self._decoded_row_bytes: float = max(1.0, decoded_bytes / self._row_rate)
        queue_counts = np.bincount(sources, rates > 0, source_count)
        lane_counts = queue_counts * [
            source.lane_count for source in sequencer.schedule.phase.sources
        ]
        self._lane_count = int(lane_counts.sum())
        _, _, block_sizes, total_sizes = self._source_sizes
        self._lane_bytes = float(np.minimum(lane_counts * block_sizes, total_sizes).sum())
        self._limits = divide_budget(self._settings.prefetch.max_bytes, self._lane_bytes)

    def _choose_limits(self) -> None:
        """Set the items up to which rows are transformed and read."""
        sequencer, settings, depth = self.sequencer, self._settings, self._depth
        batch_size, split_count = self._get_batch_size(), sequencer.split_count
        # All ranks use the largest share, since the shallowest queue limits the confirmations.
        share = -(-split_count // settings.world_size) / split_count
        max_count = math.inf if settings.prefetch_rows is None else settings.prefetch_rows / share
        result_count = min(
            depth.count_result_steps(self.has_high_latency) * batch_size,
            self._limits.result_bytes / self.item_bytes / share,
        )
        if depth.step_count:  # A round is needed at once, so the next is prepared meanwhile.
            result_count = min(max(result_count, split_count + 2 * batch_size), max_count)
        queue_count = max_count
        if settings.prefetch_rows is None:
            queue_count = self._count_read_ahead_steps() * batch_size * self.has_high_latency
        queue_count = min(queue_count, settings.prefetch.max_bytes / max(self._stored_bytes, 1e-9))
        if self._limits.extracted_bytes:
            queue_count = self._limits.extracted_bytes / self._decoded_row_bytes / self._row_rate
        elif not self._is_read_ahead_allowed:
            queue_count = 0.0
        self._result_item = self._consumed_item_count + result_count
        queue_item = self._consumed_item_count + queue_count if queue_count else 0.0
        stop_slot = self._choose_stop_slot()
        self._is_idle &= (stop_slot, queue_item) == (self._stop_slot, self._queue_item)
        self._stop_slot, self._queue_item = stop_slot, queue_item

    def _choose_stop_slot(self) -> int:
        """Advance `_stop_slot` by up to one task once all its rows are in tasks."""
        sequencer, stop_slot = self.sequencer, self._stop_slot
        builder, split_count = sequencer.builder, sequencer.split_count
        if not (self._has_untaken_demands or sequencer.is_phase_complete):
            max_slot = (
                sequencer.assembled_slot + int(self._result_item) - builder.assembled_item_count
            )
            task_count = max(1, int(self._task_row_count / self._row_rate))
            min_count = min(task_count, (self._result_item - self._consumed_item_count) / 16)
            if max_slot - stop_slot >= min(min_count, split_count - stop_slot % split_count):
                next_slot = stop_slot + task_count
                stop_slot = min(next_slot + -next_slot % split_count, max_slot)
        if builder.step_count - self._depth.step_count < REQUIRED_STEP_COUNT:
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
                np.array((1, 1.1) if self._limits.extracted_bytes else shares) * depth_count
            )
            item_counts += self._consumed_item_count - assembled_item
            row_counts = (item_counts[:, None] * plan.row_rates + 0.5).astype(np.int64)
            min_counts, counts = np.maximum(row_counts - sequencer.buffer.row_counts, demands)
        elif step_count := self._depth.step_count * (not self.has_high_latency):
            extra_counts = plan.row_rates * (_PLANNED_ROW_COUNT / self._row_rate)
            extra_counts = np.minimum(extra_counts + _MIN_PLANNED_QUEUE_ROWS, 16 * step_count)
            counts = demands + extra_counts.astype(np.int64) * (plan.row_rates > 0)
        plan.extend_queues(min_counts, counts, demands)

    def _select_rows(self, demands: IntArray) -> RowTask | None:
        plan, cache, table = self._plan, self.cache, self._plan.table
        counts = np.minimum(demands, table.counts) - self._pending_counts
        if not len(queue_ids := (counts > 0).nonzero()[0]):
            return None
        counts, offsets = counts[queue_ids], self._pending_counts[queue_ids]
        records = table.records.take(expand_ranges(table.starts[queue_ids] + offsets, counts), 0)
        entry_ids, starts = records[:, ENTRY_ID], counts.cumsum() - counts
        if plan.reads_ahead.any():
            reads_ahead = plan.reads_ahead[self.sequencer.queues.source_indices[queue_ids]]
            awaited = ((cache.states[entry_ids] < STORED) & reads_ahead.repeat(counts)).nonzero()[0]
            if len(awaited):
                groups = starts.searchsorted(awaited, "right") - 1
                delays = awaited - starts[groups]
                deadlines = plan.estimate_deadlines(queue_ids[groups], offsets[groups] + delays)
                plan.reads.add_blocks(
                    entry_ids[awaited], np.minimum(deadlines, plan.demand_deadline)
                )
                counts[groups[::-1]] = delays[::-1]
                records = records.take(expand_ranges(starts, counts), axis=0)
        row_count, unopened_ids = self._limit_task(records[:, ENTRY_ID])
        if not row_count:
            return None
        if row_count < len(entry_ids):
            counts = np.minimum(counts, row_count - counts.cumsum() + counts)
            queue_ids, offsets, counts = (a[counts > 0] for a in (queue_ids, offsets, counts))
        self._pending_counts[queue_ids] += counts
        divided_offsets, buffer = EMPTY_INTEGERS, self.sequencer.buffer
        if buffer.token_ranges:
            indices = expand_ranges(buffer.get_stop_indices()[queue_ids] + offsets, counts)
            divided_offsets = buffer.token_ranges.find_ranges(queue_ids.repeat(counts), indices)[0]
        self._has_untaken_demands = bool((demands > self._pending_counts).any())
        sources = self.sequencer.queues.source_indices[queue_ids]
        entry_ids, row_indices, stored_positions = records[:row_count].T.copy()
        return RowTask(
            queue_ids,
            counts,
            sources,
            entry_ids,
            row_indices,
            stored_positions,
            stored_positions.copy(),
            unopened_ids,
            divided_offsets,
        )

    def _limit_task(self, entry_ids: IntArray) -> tuple[int, IntArray]:
        """Return how many of the rows in `entry_ids` form one task, and its blocks to open."""
        cache = self.cache
        entry_ids = entry_ids[: 2 * self._task_row_count]
        offsets = (cache.states[entry_ids] < OPEN).nonzero()[0]
        first_offsets = np.empty(len(cache.states), np.int64)
        first_offsets[entry_ids[offsets[::-1]]] = offsets[::-1]
        offsets = offsets[first_offsets[entry_ids[offsets]] == offsets]
        free_bytes = max(
            self._limits.open_bytes - cache.byte_counts.item(OPEN), self._reserve_bytes
        )
        count = int(cache.decoded_sizes[entry_ids[offsets]].cumsum().searchsorted(free_bytes)) or 1
        if cache.byte_counts.item(OPEN) > self._limits.open_bytes and self._pending_counts.any():
            count = 0  # Blocks are closed only when their task is finished.
        row_count = offsets.item(count) if count < len(offsets) else len(entry_ids)
        return row_count, entry_ids[offsets[:count]]
