"""Estimates what a job will need from its index, without running it or reading data files."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from statistics import fmean

import numpy as np

from exactstream.index import Index
from exactstream.index.layout import ROOT_NAME
from exactstream.index.reader import read_root
from exactstream.options import PrefetchOptions, Source
from exactstream.order.balance import MIN_UTILIZATION, compute_balance
from exactstream.order.defaults import choose_split_count
from exactstream.order.state import DEFAULT_SOURCE_NAME
from exactstream.runtime.configuration import describe_source
from exactstream.threads import map_requests

_SAMPLED_BLOCK_COUNT = 64
_BYTES_PER_SEGMENT = 32  # The index and the shuffle each hold two 64-bit arrays.
_BYTES_PER_BLOCK_ROW = 48  # An open block's row order and line objects.


@dataclass(frozen=True, kw_only=True)
class PlanRequest:
    """The arguments of `Loader` that a plan depends on, and the expected share of bad rows."""

    global_batch_size: int
    world_sizes: Sequence[int]
    split_count: int | None = None
    bad_row_fraction: float = 0.0
    drop_last: bool = False
    prefetch_rows: int = 20_000
    prefetch_max_bytes: int = PrefetchOptions.max_bytes


@dataclass(frozen=True)
class WorldPlan:
    """One worker count. Row counts are exact for full steps, and byte counts are estimates.

    Attributes:
        utilization: The mean rows per rank, over the mean rows of each step's largest batch.
        memory_bytes: The index, open blocks and full prefetch queue of the rank with most splits.
        resume_bytes: What all workers read before the first step.
    """

    world_size: int
    idle_rank_count: int
    min_rank_row_count: int
    max_rank_row_count: int
    utilization: float
    memory_bytes: int
    resume_bytes: int


@dataclass(frozen=True)
class JobPlan:
    """The result of `compute_plan`."""

    row_count: int
    file_count: int
    stored_bytes: int
    mean_row_bytes: int
    split_count: int
    steps_per_epoch: int
    worlds: list[WorldPlan]
    warnings: list[str]


@dataclass(frozen=True)
class _ReadSizes:
    root_bytes: int
    block_table_bytes: float
    stored_block_bytes: float
    open_block_bytes: float


def compute_plan(index: Index, request: PlanRequest) -> JobPlan:
    """Plan a job with one source and no packing."""
    batch_size = request.global_batch_size
    source = describe_source(DEFAULT_SOURCE_NAME, Source(index.location), index)
    split_count = request.split_count or choose_split_count(batch_size, [source])
    good_row_count = round(index.row_count * (1 - request.bad_row_fraction))
    step_count, remainder = divmod(good_row_count, batch_size)
    step_count += bool(remainder and not request.drop_last)
    sizes = _sample_read_sizes(index)
    worlds = [_plan_world(index, request, sizes, split_count, w) for w in request.world_sizes]
    warnings = [] if step_count else ["an epoch yields no step, so the loader raises"]
    for world in worlds:
        if world.idle_rank_count:
            warnings.append(
                f"{world.idle_rank_count} of {world.world_size} ranks never get a row, because "
                f"split_count={split_count}; only the first run can choose split_count"
            )
        elif world.utilization < MIN_UTILIZATION:
            warnings.append(
                f"batches are uneven with {world.world_size} workers; they are even if "
                "global_batch_size and split_count are multiples of the worker count"
            )
    return JobPlan(
        row_count=index.row_count,
        file_count=index.file_count,
        stored_bytes=index.stored_byte_count,
        mean_row_bytes=index.decoded_byte_count // index.row_count,
        split_count=split_count,
        steps_per_epoch=step_count,
        worlds=worlds,
        warnings=warnings,
    )


def _plan_world(
    index: Index, request: PlanRequest, sizes: _ReadSizes, split_count: int, world_size: int
) -> WorldPlan:
    batch_size, row_bytes = request.global_batch_size, index.decoded_byte_count / index.row_count
    min_row_count, max_row_count, utilization = compute_balance(batch_size, split_count, world_size)
    owned_split_count = math.ceil(split_count / world_size)
    prefetch_bytes = min(
        request.prefetch_rows * row_bytes,
        request.prefetch_max_bytes,
        index.decoded_byte_count * owned_split_count / split_count,
    )
    memory_bytes = (
        _BYTES_PER_SEGMENT * len(index.segment_row_counts)
        + owned_split_count * sizes.open_block_bytes
        + max(prefetch_bytes, 2 * max_row_count * row_bytes)
    )
    # A step is final once the row after it is known, and every split takes part in a round.
    round_count = math.ceil((batch_size + 1) / split_count)
    blocks_per_split = 1 + (round_count - 1) * index.block_count / index.row_count
    split_bytes = sizes.block_table_bytes + blocks_per_split * sizes.stored_block_bytes
    return WorldPlan(
        world_size=world_size,
        idle_rank_count=max(0, world_size - split_count),
        min_rank_row_count=min_row_count,
        max_rank_row_count=max_row_count,
        utilization=utilization,
        memory_bytes=round(memory_bytes),
        resume_bytes=round(world_size * sizes.root_bytes + split_count * split_bytes),
    )


def _sample_read_sizes(index: Index) -> _ReadSizes:
    """Sample by row, not by block, because a cursor is equally likely to be at any row."""
    row_ids = np.random.default_rng(0).integers(index.row_count, size=_SAMPLED_BLOCK_COUNT)
    blocks = map_requests(index.find_block, row_ids.tolist(), is_concurrent=index.has_high_latency)
    root = read_root(index.stores[0])
    page_count = math.ceil(len(index.segment_row_counts) / root.segments_per_page)
    return _ReadSizes(
        root_bytes=index.stores[0].get_object_size(ROOT_NAME),
        block_table_bytes=0 if root.inline_table else root.table_byte_count / page_count,
        stored_block_bytes=fmean(block.stored_byte_count for block in blocks),
        open_block_bytes=fmean(
            block.decoded_byte_count + _BYTES_PER_BLOCK_ROW * block.row_count for block in blocks
        ),
    )
