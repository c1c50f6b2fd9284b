"""Predicts a job's requests and lost time from the read policy. See journal/store-sizing.md."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from exactstream.estimation.store_limits import StoreLimits
from exactstream.options import PrefetchOptions
from exactstream.reading.read_policy import FIRST_STEP_COUNT
from exactstream.reading.read_queue import limit_request_bytes
from exactstream.storage.hedging import HEDGE_DELAY_SECONDS

# The requests that precede a resume's first read, one after another: the index root, the write of
# the coordinator's address, the log's hint, its last record, the absent next one, the manifest, the
# listing of earlier runs, and a worker's read of the address.
_STARTUP_REQUEST_COUNT = 8


@dataclass(frozen=True, kw_only=True)
class SourceReads:
    """How all workers together read one source.

    Attributes:
        queue_count: The splits that have positions of the source.
        lane_count: Per queue.
        step_row_count: The rows in a step.
        first_row_count: The rows that a queue must read before the first step.
        block_bytes: The mean stored size.
        max_request_bytes: What the memory budget allows.
        max_page_read_count: Finite if workers keep all pages that they have read.
        has_cursor_blocks: Whether a checkpoint names its blocks, so that a resume needs no page.
    """

    queue_count: float
    lane_count: int
    step_row_count: float
    first_row_count: float
    read_ahead_step_count: float
    block_row_count: float
    block_bytes: float
    segment_block_count: int
    max_request_bytes: float
    root_bytes: int
    page_count: int
    page_bytes: float
    max_page_read_count: float
    has_cursor_blocks: bool

    @property
    def step_block_count(self) -> float:
        return self.step_row_count / self.block_row_count

    def count_request_blocks(self, remaining_step_count: float) -> int:
        """Count the blocks of a request that starts this many steps before its deadline."""
        step_bytes = self.step_block_count * self.block_bytes
        max_bytes = (FIRST_STEP_COUNT + remaining_step_count) * step_bytes / self.queue_count
        max_bytes = limit_request_bytes(min(max_bytes, self.max_request_bytes), self.lane_count)
        return min(self.segment_block_count, 1 + math.ceil(max_bytes / self.block_bytes))


@dataclass(frozen=True)
class StoreLoad:
    """The reads of all workers together, without retries and hedges.

    Attributes:
        resume_request_count, resume_bytes: Before the first step.
        resume_lost_seconds: From the workers' start to the first step. None without store limits.
    """

    requests_per_second: float
    bytes_per_second: float
    epoch_request_count: int
    resume_request_count: int
    resume_bytes: int
    resume_lost_seconds: float | None


def predict_store_load(
    sources: Sequence[SourceReads],
    *,
    world_size: int,
    read_amplification: float,
    epoch_step_count: int,
    step_seconds: float,
    startup_seconds: float,
    limits: StoreLimits | None,
) -> StoreLoad:
    step_reads = [_count_step_reads(s, read_amplification, epoch_step_count) for s in sources]
    request_count, byte_count = map(sum, zip(*step_reads, strict=True))
    resume_reads = [_count_resume_reads(source, world_size) for source in sources]
    resume_count, resume_bytes = map(sum, zip(*resume_reads, strict=True))
    # Each worker also reads the coordinator's address.
    resume_count += _STARTUP_REQUEST_COUNT + world_size
    lost_seconds = None
    if limits:
        concurrency = world_size * PrefetchOptions.request_count
        queue_seconds = max(
            resume_count / limits.requests_per_second,
            resume_bytes / limits.bytes_per_second,
            resume_count / concurrency * limits.latency_seconds,
        )
        # The step waits for the slowest of the last requests, which a hedge bounds.
        hedged_seconds = HEDGE_DELAY_SECONDS + limits.latency_seconds
        serial_seconds = _STARTUP_REQUEST_COUNT * limits.latency_seconds
        lost_seconds = startup_seconds + serial_seconds + queue_seconds + hedged_seconds
    return StoreLoad(
        requests_per_second=request_count / step_seconds,
        bytes_per_second=byte_count / step_seconds,
        epoch_request_count=round(request_count * epoch_step_count),
        resume_request_count=round(resume_count),
        resume_bytes=round(resume_bytes),
        resume_lost_seconds=lost_seconds,
    )


def _count_step_reads(
    source: SourceReads, read_amplification: float, epoch_step_count: int
) -> tuple[float, float]:
    """Return the mean requests and bytes of a step. A request ends with its lane's segment."""
    block_count = source.step_block_count
    segment_count = block_count / source.segment_block_count
    request_count = segment_count * math.ceil(
        source.segment_block_count / source.count_request_blocks(source.read_ahead_step_count)
    )
    page_count = min(segment_count, source.max_page_read_count / max(1, epoch_step_count))
    return (
        read_amplification * request_count + page_count,
        read_amplification * block_count * source.block_bytes + page_count * source.page_bytes,
    )


def _count_resume_reads(source: SourceReads, world_size: int) -> tuple[float, float]:
    """Return the requests and bytes before the first step, with each cursor at a random row."""
    lane_count = min(math.ceil(source.first_row_count), source.lane_count)
    further_block_count = max(0, source.first_row_count / lane_count - 1) / source.block_row_count
    length: float = source.count_request_blocks(0)
    if source.has_cursor_blocks:  # A checkpoint names only those of the first steps.
        length = min(length, 1 + FIRST_STEP_COUNT * source.step_block_count / source.queue_count)
    # The end of the segment shortens the requests that start in its last blocks.
    mean_length = length - length * (length - 1) / (2 * source.segment_block_count)
    cursor_count = source.queue_count * lane_count
    request_count = cursor_count * (1 + further_block_count / mean_length)
    page_count = cursor_count * (
        (not source.has_cursor_blocks) + further_block_count / source.segment_block_count
    )
    page_count = min(page_count, world_size * source.page_count, source.max_page_read_count)
    index_bytes = world_size * source.root_bytes + page_count * source.page_bytes
    return (
        request_count + page_count,
        request_count * mean_length * source.block_bytes + index_bytes,
    )
