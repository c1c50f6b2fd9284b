"""Divides a worker's memory budget, predicts its use and measures rows."""

import math
import sys
from itertools import islice
from typing import Any, NamedTuple

PLANNED_ROW_BYTES = 128  # The plan's record, its temporary copies, and an extracted row's object.
PAGE_SHARE = 1 / 8  # Of the budget, for the block records of all lanes.
RESERVE_SHARE = 1 / 16  # Of the budget, for the blocks of the next task.
# Resident memory over the size of stored blocks. They outlive the buffers around them, which
# fragments the heap. See journal/index-memory.md.
STORED_MEMORY_FACTOR = 1.25
_BLOCK_SHARE = 0.75  # Of the budget, for open blocks and the rows extracted from closed ones.
_RESULT_SHARE = 0.125
_MIN_SEPARATED_ROW_BYTES = 4096  # An object per shorter row costs more than a local read.
HELD_SHARE = 0.6  # Of an open block with separated rows, on average.
_EXTRACTION_MARGIN = 1.15  # Extracted rows are planned in increments, and have overhead.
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


def subtract_index_bytes(max_bytes: float, index_bytes: float) -> float:
    """Return the budget to divide. Indexes reduce it by at most half, which limits the rereads."""
    return max(max_bytes / 2, max_bytes - index_bytes)


def divide_budget(max_bytes: float, lane_bytes: float, lane_row_count: float) -> MemoryLimits:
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
    held_bytes = max(block_bytes, lane_bytes * (HELD_SHARE if limits.separates_rows else 1))
    open_share = (block_bytes - part_bytes) / (held_bytes - part_bytes)
    amplification = open_share + (1 - open_share) * part_count
    return limits._replace(extracted_bytes=part_bytes, read_amplification=amplification)


def compute_stored_limit(budget_bytes: float, other_bytes: float) -> float:
    """Return the bytes of stored blocks that fit beside the pages, open blocks and results."""
    return ((1 - RESERVE_SHARE) * budget_bytes - other_bytes) / STORED_MEMORY_FACTOR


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
