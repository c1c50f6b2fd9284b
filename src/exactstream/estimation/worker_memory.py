"""Predicts a worker's resident memory once its queues are full. See journal/index-memory.md."""

import math
import sys
from collections.abc import Sequence
from typing import NamedTuple

from exactstream.estimation.request import PlanRequest
from exactstream.estimation.source_sizes import SourceSizes
from exactstream.reading.block_table import MAX_SLICES_PER_LANE
from exactstream.reading.depth import DepthController
from exactstream.reading.memory import (
    HELD_SHARE,
    PAGE_SHARE,
    RESERVE_SHARE,
    STORED_MEMORY_FACTOR,
    compute_stored_limit,
    divide_budget,
    subtract_index_bytes,
)
from exactstream.reading.read_queue import limit_request_bytes

_LAYOUT_SEGMENT_BYTES = 12  # For each of the worker's own segments.
_UNPACKED_SEGMENT_BYTES = 20  # For each segment of the source whose layout is being created.
_UNPACKED_PAGE_BYTES = 16  # For each page of a source that the worker reads.
_FIXED_BYTES = 2 << 20  # The decompressor and the scheduler's own arrays.
_MAX_WORKING_BYTES = 32 << 20  # The decoded rows of a task, its plan and their copies.
_ALLOCATOR_FACTOR = 1.1  # Resident memory over allocated memory, except for stored blocks.


class MemoryPrediction(NamedTuple):
    byte_count: float
    read_amplification: float  # 1 if no block is read again.
    stored_bytes_per_lane: float  # What the budget allows.


def predict_memory(
    sources: Sequence[SourceSizes], request: PlanRequest, split_count: int, world_size: int
) -> MemoryPrediction:
    """Predict the memory of the rank with most splits."""
    own_split_count = math.ceil(split_count / world_size)
    rank_share = own_split_count / split_count
    # In a mixture, a source shares its first and last split with others.
    queue_counts = {s: (s.share * split_count + (len(sources) > 1)) * rank_share for s in sources}
    lane_counts = {s: count * s.lane_count for s, count in queue_counts.items()}
    block_counts = {s: min(count, s.index.block_count) for s, count in lane_counts.items()}
    lane_bytes = sum(count * s.open_block_bytes for s, count in block_counts.items())
    lane_row_count = sum(count * s.block_row_count for s, count in block_counts.items())
    index_bytes = rank_share * _LAYOUT_SEGMENT_BYTES * sum(s.segment_count for s in sources)
    index_bytes += sum(s.index.root_byte_count for s in sources)
    budget_bytes = subtract_index_bytes(request.prefetch_max_bytes, index_bytes)
    limits = divide_budget(budget_bytes, lane_bytes, lane_row_count)

    item_bytes = _estimate_result_bytes(sources, request)
    result_count, stored_count = _count_queued_items(
        sources, request, rank_share, own_split_count, limits.result_bytes / item_bytes
    )
    result_bytes = result_count * item_bytes
    page_bytes = _predict_page_bytes(lane_counts, request, rank_share, PAGE_SHARE * budget_bytes)
    max_stored_bytes = compute_stored_limit(
        budget_bytes, min(lane_bytes, limits.block_bytes) + page_bytes + result_bytes
    )
    stored_bytes = 0 if limits.extracted_bytes else _predict_stored_bytes(lane_counts, stored_count)
    # A lane starts inside a block, which may stay after the lane has left it.
    open_bytes = lane_bytes * (HELD_SHARE if limits.separates_rows else 1)
    open_bytes += min(lane_bytes, RESERVE_SHARE / 2 * budget_bytes)

    byte_count = index_bytes + page_bytes + min(open_bytes, limits.block_bytes) + result_bytes
    byte_count += min(_MAX_WORKING_BYTES, result_bytes * (1 if request.has_transform else 0.5))
    byte_count += _FIXED_BYTES + _UNPACKED_SEGMENT_BYTES * max(s.segment_count for s in sources)
    byte_count += _UNPACKED_PAGE_BYTES * sum(
        min(1, queue_counts[s]) * s.page_count for s in sources
    )
    byte_count *= _ALLOCATOR_FACTOR
    free_bytes = max(0, request.prefetch_max_bytes - byte_count)
    return MemoryPrediction(
        byte_count + min(STORED_MEMORY_FACTOR * stored_bytes, free_bytes),
        limits.read_amplification,
        max_stored_bytes / sum(lane_counts.values()),
    )


def _estimate_result_bytes(sources: Sequence[SourceSizes], request: PlanRequest) -> float:
    """Return the memory of one transformed item."""
    if request.result_bytes and not request.sequence_length:
        return request.result_bytes
    return sum(
        s.share * s.item_row_count * s.index.decoded_byte_count / s.index.row_count for s in sources
    )


def _count_queued_items(
    sources: Sequence[SourceSizes],
    request: PlanRequest,
    rank_share: float,
    round_item_count: int,
    max_result_count: float,
) -> tuple[float, float]:
    """Return how many items a rank keeps transformed, and how many more it reads ahead."""
    has_high_latency = any(source.index.has_high_latency for source in sources)
    step_item_count = request.max_batch_size * rank_share
    depth = DepthController(request.has_transform)
    depth.step_count, depth.steps_per_second = sys.maxsize, 1 / request.step_seconds
    result_count = depth.count_result_steps(has_high_latency) * step_item_count
    result_count = max(min(result_count, max_result_count), round_item_count + 2 * step_item_count)
    queue_count = request.read_ahead_step_count * step_item_count * has_high_latency
    if request.prefetch_rows is not None:
        queue_count = max(request.prefetch_rows, round_item_count, 2 * step_item_count)
        result_count = min(result_count, queue_count)
    epoch_item_count = sum(source.item_count for source in sources) * rank_share
    result_count = min(result_count, epoch_item_count)
    return result_count, max(0, min(queue_count, epoch_item_count) - result_count)


def _predict_page_bytes(
    lane_counts: dict[SourceSizes, float], request: PlanRequest, rank_share: float, max_bytes: float
) -> float:
    """A lane adds a page slice for each segment, until `BlockTable.evict_slices` drops some."""
    item_count = (request.stop_step or math.inf) * request.max_batch_size * rank_share
    max_lane_bytes, byte_count = max_bytes / sum(lane_counts.values()), 0.0
    for source, lane_count in lane_counts.items():
        page_bytes = source.loaded_table_bytes / source.page_count
        slice_bytes = min(page_bytes, max_lane_bytes / MAX_SLICES_PER_LANE)
        block_count = item_count * source.share * source.item_block_count
        byte_count += min(
            (lane_count + block_count / source.index.blocks_per_segment) * slice_bytes,
            lane_count * max(MAX_SLICES_PER_LANE * slice_bytes, max_lane_bytes / 4),
            source.loaded_table_bytes,
        )
    return byte_count


def _predict_stored_bytes(lane_counts: dict[SourceSizes, float], item_count: float) -> float:
    """Return the blocks of `item_count` items. Each lane also holds half a request beyond them."""
    byte_count = 0.0
    for source, lane_count in lane_counts.items():
        queue_bytes = item_count * source.share * source.item_block_count * source.block_bytes
        request_bytes = limit_request_bytes(queue_bytes / lane_count, source.lane_count)
        byte_count += min(
            queue_bytes + lane_count * request_bytes / 2, source.index.stored_byte_count
        )
    return byte_count
