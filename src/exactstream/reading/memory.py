"""Divides a worker's memory budget, predicts its use and measures rows."""

import math
import sys
from itertools import islice
from typing import Any, NamedTuple

from exactstream.reading.depth import DepthController
from exactstream.reading.read_policy import count_read_ahead_steps

PLANNED_ROW_BYTES = 128  # The plan's record, its temporary copies, and an extracted row's object.
PAGE_SHARE = 1 / 8  # Of the budget, for the block records of all lanes.
RESERVE_SHARE = 1 / 16  # Of the budget, for the blocks of the next task.
_BLOCK_SHARE = 0.75  # Of the budget, for open blocks and the rows extracted from closed ones.
_RESULT_SHARE = 0.125
_MIN_SEPARATED_ROW_BYTES = 4096  # An object per shorter row costs more than a local read.
_HELD_SHARE = 0.6  # Of an open block with separated rows, on average.
_EXTRACTION_MARGIN = 1.15  # Extracted rows are planned in increments, and have overhead.
_ALLOCATOR_FACTOR = 1.1  # Resident memory over allocated memory, from `benchmarks/memory.py`.
_MAX_WORKING_BYTES = 32 << 20  # The decoded rows of a task, its plan and their copies.
_SAMPLE_LENGTH = 4
_MAX_NESTING_DEPTH = 4


class MemoryLimits(NamedTuple):
    """One worker's division of `PrefetchOptions.max_bytes`. Stored blocks take what is left.

    Attributes:
        reserve_bytes: What the blocks of the next task may take beyond the other limits.
        block_bytes: Above this, a block is closed after use, and its planned rows are extracted.
        result_bytes: For decoded and transformed rows, except those of the next two steps.
        extracted_bytes: How far to plan, in decoded bytes, if not all blocks can stay open.
        read_amplification: The expected reads per block.
        separates_rows: Whether each row of an open block is copied, so that it is freed alone.
    """

    reserve_bytes: float
    block_bytes: float
    result_bytes: float
    extracted_bytes: float = 0.0
    read_amplification: float = 1.0
    separates_rows: bool = False


def divide_budget(max_bytes: int, lane_bytes: float, lane_row_count: float) -> MemoryLimits:
    """Return the limits of a worker whose lanes need `lane_bytes` to keep a block open each.

    If that is too much, as many blocks as possible stay open, and each of the others is read in
    the fewest equal parts that fit.
    """
    block_bytes = max(1.0, _BLOCK_SHARE * max_bytes)
    limits = MemoryLimits(RESERVE_SHARE * max_bytes, block_bytes, _RESULT_SHARE * max_bytes)
    if lane_bytes <= block_bytes:
        return limits
    planned_bytes = lane_bytes + PLANNED_ROW_BYTES * lane_row_count
    part_count = math.ceil(_EXTRACTION_MARGIN * planned_bytes / block_bytes)
    part_bytes = planned_bytes / part_count
    limits = limits._replace(separates_rows=lane_bytes >= _MIN_SEPARATED_ROW_BYTES * lane_row_count)
    held_bytes = max(block_bytes, lane_bytes * (_HELD_SHARE if limits.separates_rows else 1))
    open_share = (block_bytes - part_bytes) / (held_bytes - part_bytes)
    amplification = open_share + (1 - open_share) * part_count
    return limits._replace(extracted_bytes=part_bytes, read_amplification=amplification)


class WorkerLoad(NamedTuple):
    """What one worker's memory depends on. Item counts are that worker's."""

    lane_bytes: float  # Of one open block for each lane.
    lane_row_count: float  # In `lane_bytes`.
    page_bytes: float  # Of the index pages that those lanes are in.
    step_item_count: float
    round_item_count: float
    max_item_count: float  # Of an epoch.
    stored_item_bytes: float
    result_item_bytes: float
    steps_per_second: float
    has_transform: bool
    has_high_latency: bool


class MemoryPrediction(NamedTuple):
    byte_count: float
    read_amplification: float  # 1 if no block is read again.


def predict_memory(load: WorkerLoad, max_bytes: int, prefetch_rows: int | None) -> MemoryPrediction:
    """Predict the memory of blocks, index pages and rows once the scheduler's queues are full."""
    limits = divide_budget(max_bytes, load.lane_bytes, load.lane_row_count)
    depth = DepthController(load.has_transform)
    depth.step_count, depth.steps_per_second = sys.maxsize, load.steps_per_second
    result_count = depth.count_result_steps(load.has_high_latency) * load.step_item_count
    result_count = min(result_count, limits.result_bytes / load.result_item_bytes)
    result_count = max(result_count, load.round_item_count + 2 * load.step_item_count)
    queue_count = count_read_ahead_steps(depth.step_count, load.steps_per_second)
    queue_count *= load.step_item_count * load.has_high_latency
    if prefetch_rows is not None:
        queue_count = max(prefetch_rows, load.round_item_count, 2 * load.step_item_count)
        result_count = min(result_count, queue_count)
    result_count = min(result_count, load.max_item_count)
    byte_count = load.page_bytes + result_count * load.result_item_bytes
    # A lane starts inside a block, which may stay after the lane has left it.
    held_bytes = load.lane_bytes * (_HELD_SHARE if limits.separates_rows else 1)
    held_bytes += min(load.lane_bytes, RESERVE_SHARE / 2 * max_bytes)
    byte_count += min(held_bytes, _BLOCK_SHARE * max_bytes)
    if not limits.extracted_bytes:
        stored_count = min(queue_count, load.max_item_count) - result_count
        queue_bytes = stored_count * load.stored_item_bytes
        byte_count += max(0, min(queue_bytes, (1 - RESERVE_SHARE) * max_bytes - byte_count))
    byte_count += min(_MAX_WORKING_BYTES, 2 * result_count * load.result_item_bytes)
    return MemoryPrediction(_ALLOCATOR_FACTOR * byte_count, limits.read_amplification)


def release_free_memory() -> None:
    """Return freed blocks to the operating system. glibc otherwise keeps them for reuse."""
    import ctypes

    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        malloc_trim(0)


def estimate_object_bytes(value: Any, depth: int = _MAX_NESTING_DEPTH) -> float:
    """Estimate the memory of a row of any type from a few elements of each container."""
    if value is None or (type(value) in (int, bool) and -5 <= value <= 256):
        return 0  # CPython shares these objects.
    byte_count = sys.getsizeof(value, 0)
    if not depth or isinstance(value, str | bytes | int | float):
        return byte_count
    if isinstance(value, dict):
        sample = list(islice(value.values(), 8 * _SAMPLE_LENGTH))
    elif isinstance(value, list | tuple):
        sample = list(value[len(value) // 8 :: len(value) // _SAMPLE_LENGTH + 1])
    elif isinstance(value, set | frozenset):
        sample = list(islice(value, _SAMPLE_LENGTH))
    else:
        return max(byte_count, _estimate_instance_bytes(value, depth))
    sample_bytes = sum(estimate_object_bytes(item, depth - 1) for item in sample)
    return byte_count + sample_bytes * len(value) / max(1, len(sample))


def _estimate_instance_bytes(value: Any, depth: int) -> float:
    """Measure an array by its buffer, and another object by the state that pickle would save."""
    try:
        if isinstance(byte_count := getattr(value, "nbytes", None), int):
            return byte_count
        return estimate_object_bytes(value.__reduce_ex__(4)[1:3], depth)
    except Exception:  # A user's class may refuse to be pickled in any way.
        return estimate_object_bytes(getattr(value, "__dict__", None), depth - 1)
