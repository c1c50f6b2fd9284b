"""Estimates a rank's row sizes and rates, and from them how far it works ahead."""

import math

import numpy as np

from exactstream.reading.depth import DepthController
from exactstream.reading.memory import PLANNED_ROW_BYTES, divide_budget
from exactstream.reading.read_planner import TOKEN_BYTES, RowPlan
from exactstream.reading.read_policy import count_read_ahead_steps
from exactstream.reading.row_store import OPEN_ROW_OVERHEAD_BYTES

# A larger task spreads the scheduler's fixed cost over more rows. A smaller one needs less memory,
# and delays planner events less. See journal/row-path.md.
_MAX_TASK_ROW_COUNT = 16_384
_MAX_TASK_BYTES = 16 << 20
_MAX_PLAIN_TASK_BYTES = 32 << 20  # If the decoded rows are the results, the budget covers them.
_MAX_TASK_SECONDS = 0.25
# Until all ranks have their first step, whose failures wait for the task of another worker.
_MAX_FIRST_TASK_SECONDS = 0.02


class PrefetchLimits:
    """The limits of one rank. Distances and rates are in items of the whole job.

    Attributes:
        row_rate: This rank's rows per item.
        stored_item_bytes: The stored bytes that this rank reads per item.
        lane_bytes: The memory of a newly opened block for each of its lanes.
        row_share: The part of `prefetch_rows` that this pipeline may use.
    """

    def __init__(self, plan: RowPlan, prefetch_rows: int | None, has_transform: bool) -> None:
        self.depth = DepthController(has_transform)
        self.task_row_count = 2 * max(1, len(plan.sequencer.split_ids))
        self.has_high_latency = False
        self.row_share = 1.0
        self.max_task_seconds = _MAX_TASK_SECONDS
        self._plan = plan
        self._prefetch_rows = prefetch_rows
        is_plain = not (has_transform or plan.packing)
        self._max_task_bytes = _MAX_PLAIN_TASK_BYTES if is_plain else _MAX_TASK_BYTES
        self._row_seconds = self._result_bytes = 0.0
        self._estimate_time = -math.inf
        # By source: its rows, blocks, stored bytes and decoded bytes.
        self._source_sizes = np.ones((4, len(plan.reads_ahead)))
        for index, source in plan.sources.items():
            byte_counts = (source.stored_byte_count, source.decoded_byte_count)
            self._source_sizes[:, index] = (source.row_count, source.block_count, *byte_counts)

    @property
    def item_bytes(self) -> float:
        """The estimated memory of one transformed item."""
        if packing := self._plan.packing:
            return TOKEN_BYTES * packing.sequence_length
        return max(1.0, self._result_bytes or self._open_row_bytes)

    @property
    def round_seconds(self) -> float | None:
        """The time to decode and transform a row of each split. None until a task has ended."""
        return self._row_seconds * len(self._plan.sequencer.split_ids) or None

    @property
    def is_read_ahead_allowed(self) -> bool:
        """In lock-step, a consumer takes its second step once all ranks have had their first."""
        return self.depth.step_count >= (1 if self._prefetch_rows else 2)

    def count_read_ahead_steps(self) -> float:
        depth = self.depth
        return count_read_ahead_steps(
            depth.step_count, depth.steps_per_second, depth.min_result_seconds
        )

    def record_steps(self, step_count: int, now: float) -> None:
        """Update the estimates if they are due. Call this before any other method."""
        self.depth.record_steps(step_count, now)
        if now < self._estimate_time:
            return
        self._estimate_time, plan = now + (1.0 if step_count > 1 else 0.05), self._plan
        latencies = [source.has_high_latency for source in plan.sources.values()]
        self.has_high_latency = any(latencies)
        plan.reads_ahead[list(plan.sources)] |= np.array(latencies) | bool(self._prefetch_rows)
        plan.update_rates()
        row_counts, block_counts, stored_sizes, decoded_sizes = self._source_sizes
        rates = np.bincount(plan.sequencer.queues.source_indices, plan.row_rates, len(row_counts))
        row_sizes = decoded_sizes / row_counts + OPEN_ROW_OVERHEAD_BYTES
        self.row_rate = max(float(rates.sum()), 1e-9)
        self.stored_item_bytes = float((rates * stored_sizes / row_counts).sum())
        self._open_row_bytes: float = max(1.0, float((rates * row_sizes).sum()) / self.row_rate)
        lane_row_counts = np.minimum(plan.lane_counts / block_counts, 1) * row_counts
        self.lane_bytes = float((lane_row_counts * row_sizes).sum())
        self.memory = divide_budget(plan.budget_bytes, self.lane_bytes, lane_row_counts.sum())

    def record_task(self, row_count: int, seconds: float, result_bytes: float) -> None:
        """Adapt `task_row_count` to a finished task, whose mean result has `result_bytes`."""
        self.depth.record_task(seconds)
        weight = min(0.25, row_count / self.task_row_count) if self._result_bytes else 1.0
        self._row_seconds += weight * (seconds / row_count - self._row_seconds)
        self._result_bytes += weight * (result_bytes - self._result_bytes)
        max_seconds = (
            self.max_task_seconds if self.depth.step_count >= 2 else _MAX_FIRST_TASK_SECONDS
        )
        limit = min(
            self.task_row_count + row_count,
            _MAX_TASK_ROW_COUNT,
            self._max_task_bytes / max(self._open_row_bytes, self._result_bytes),
            max_seconds / max(self._row_seconds, 1e-9),
        )
        self.task_row_count = max(1, int(limit))

    def count_short_task_rows(self) -> int:
        """Count the rows of a task that barely delays an answer to the planner."""
        row_count = int(_MAX_FIRST_TASK_SECONDS / max(self._row_seconds, 1e-9))
        return max(1, min(row_count, self.task_row_count))

    def choose_distances(self, batch_size: int, world_size: int) -> tuple[float, float]:
        """Return how far ahead of the consumer to transform rows, and to plan their reads."""
        split_count, depth = self._plan.sequencer.split_count, self.depth
        # All ranks use the largest share, since the shallowest queue limits the confirmations.
        share = -(-split_count // world_size) / split_count
        read_count = (
            math.inf
            if self._prefetch_rows is None
            else self._prefetch_rows * self.row_share / share
        )
        result_count = min(
            depth.count_result_steps(self.has_high_latency) * batch_size,
            self.memory.result_bytes / self.item_bytes / share,
            read_count,
        )
        if depth.step_count:  # A round is needed at once, so the next is prepared meanwhile.
            result_count = min(max(result_count, split_count + 2 * batch_size), read_count)
        if self.memory.extracted_bytes:
            row_count = self.memory.extracted_bytes / (self._open_row_bytes + PLANNED_ROW_BYTES)
            return result_count, row_count / self.row_rate
        if self._prefetch_rows is None:
            read_count = self.count_read_ahead_steps() * batch_size * self.has_high_latency
        planned_bytes = self.stored_item_bytes + PLANNED_ROW_BYTES * self.row_rate
        read_count = min(read_count, self._plan.budget_bytes / planned_bytes)
        return result_count, read_count if self.is_read_ahead_allowed else 0.0
