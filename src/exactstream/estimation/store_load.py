"""Predicts a job's requests and lost time from the read policy. See journal/store-sizing.md.

The counts omit hedges, retries, checkpoints, and about three small requests per split at a resume.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from exactstream.estimation.request import PlanRequest
from exactstream.estimation.source_sizes import SourceSizes
from exactstream.estimation.worker_memory import MemoryPrediction
from exactstream.options import PrefetchOptions
from exactstream.reading.memory import PAGE_SHARE
from exactstream.reading.read_policy import FIRST_STEP_COUNT
from exactstream.reading.read_queue import limit_request_bytes
from exactstream.storage.remote.hedging import HEDGE_DELAY_SECONDS

# The requests that precede a resume's first read, one after another: the index root, the write of
# the coordinator's address, the log's hint, its last record, the absent next one, the manifest, the
# listing of earlier runs, and a worker's read of the address.
_STARTUP_REQUEST_COUNT = 8
# The steps that are read before read-ahead begins, and those that it then plans at once. Both are
# fitted to measured requests.
_DEMANDED_STEP_COUNT = 4
_FIRST_READ_AHEAD_STEP_COUNT = 30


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
    sources: Sequence[SourceSizes],
    request: PlanRequest,
    split_count: int,
    world_size: int,
    epoch_step_count: int,
    memory: MemoryPrediction,
) -> StoreLoad:
    reads = [_SourceReads(source, request, split_count, world_size, memory) for source in sources]
    step_reads = [source.count_step_reads(epoch_step_count) for source in reads]
    request_count, byte_count = map(sum, zip(*step_reads, strict=True))
    resume_reads = [source.count_resume_reads() for source in reads]
    resume_count, resume_bytes = map(sum, zip(*resume_reads, strict=True))
    # Each machine also reads the coordinator's address. It may have only one worker.
    resume_count += _STARTUP_REQUEST_COUNT + world_size
    lost_seconds = None
    if limits := request.store_limits:
        concurrency = world_size * PrefetchOptions.request_count
        queue_seconds = max(
            resume_count / limits.requests_per_second,
            resume_bytes / limits.bytes_per_second,
            resume_count / concurrency * limits.latency_seconds,
        )
        # The step waits for the slowest of the last requests, which a hedge bounds.
        hedged_seconds = HEDGE_DELAY_SECONDS + limits.latency_seconds
        serial_seconds = _STARTUP_REQUEST_COUNT * limits.latency_seconds
        lost_seconds = request.startup_seconds + serial_seconds + queue_seconds + hedged_seconds
    return StoreLoad(
        requests_per_second=request_count / request.step_seconds,
        bytes_per_second=byte_count / request.step_seconds,
        epoch_request_count=round(request_count * epoch_step_count),
        resume_request_count=round(resume_count),
        resume_bytes=round(resume_bytes),
        resume_lost_seconds=lost_seconds,
    )


class _SourceReads:
    """How all workers together read one source."""

    def __init__(
        self,
        source: SourceSizes,
        request: PlanRequest,
        split_count: int,
        world_size: int,
        memory: MemoryPrediction,
    ) -> None:
        batch_size = request.max_batch_size
        self._source = source
        self._world_size = world_size
        self._memory = memory
        self._segment_length = source.index.blocks_per_segment
        self._queue_count = source.share * split_count
        self._step_block_count = source.share * batch_size * source.item_block_count
        # The rows that a queue must read before the first step.
        self._first_row_count = math.ceil(batch_size / split_count) * source.item_row_count
        self._read_ahead_step_count = request.read_ahead_step_count
        self._first_read_ahead_step_count: float = _FIRST_READ_AHEAD_STEP_COUNT
        if request.prefetch_rows is not None:
            self._read_ahead_step_count = request.prefetch_rows * world_size / batch_size
            self._first_read_ahead_step_count = self._read_ahead_step_count
        self._max_page_read_count: float = world_size * source.page_count
        if source.loaded_table_bytes > source.share * request.prefetch_max_bytes * PAGE_SHARE / 4:
            self._max_page_read_count = math.inf  # See `BlockTable.evict_slices`.
        if not source.stored_page_bytes:
            self._max_page_read_count = 0

    def count_step_reads(self, epoch_step_count: int) -> tuple[float, float]:
        """Return the mean requests and bytes of a step."""
        source, amplification = self._source, self._memory.read_amplification
        segment_count = self._step_block_count / self._segment_length
        length = self._count_request_blocks(self._read_ahead_step_count)
        request_count = segment_count * math.ceil(self._segment_length / length)
        lane_start_count = self._queue_count * source.lane_count / max(1, epoch_step_count)
        request_count += lane_start_count * self._count_starting_requests(length, epoch_step_count)
        request_count = min(request_count, self._step_block_count)
        # A request passes its segment's end if its worker plans the next segment at the same time.
        # That is likely only if the first read-ahead covers much of the epoch.
        step_count = min(self._first_read_ahead_step_count, epoch_step_count - _DEMANDED_STEP_COUNT)
        merged_share = (max(0, step_count) / max(1, epoch_step_count)) ** 2 / self._world_size
        merged_count = min(request_count, self._step_block_count / self._count_request_blocks(0))
        request_count -= merged_share * (request_count - merged_count)
        page_count = min(
            segment_count + lane_start_count, self._max_page_read_count / max(1, epoch_step_count)
        )
        byte_count = amplification * self._step_block_count * source.block_bytes
        return (
            amplification * request_count + page_count,
            byte_count + page_count * source.stored_page_bytes,
        )

    def count_resume_reads(self) -> tuple[float, float]:
        """Return the requests and bytes before the first step, with each cursor at a random row."""
        source, is_copied = self._source, self._source.index.copy_reader is not None
        lane_count = min(math.ceil(self._first_row_count), source.lane_count)
        further_block_count = (
            max(0, self._first_row_count / lane_count - 1) / source.block_row_count
        )
        length: float = min(self._segment_length, self._count_request_blocks(0))
        if is_copied:  # A checkpoint names the blocks of the first steps, which need no page.
            length = min(length, 1 + FIRST_STEP_COUNT * self._step_block_count / self._queue_count)
        # The end of the segment shortens the requests that start in its last blocks.
        mean_length = length - length * (length - 1) / (2 * self._segment_length)
        cursor_count = self._queue_count * lane_count
        request_count = cursor_count * (1 + further_block_count / mean_length)
        page_count = min(
            cursor_count * ((not is_copied) + further_block_count / self._segment_length),
            self._world_size * source.page_count,
            self._max_page_read_count,
        )
        byte_count = request_count * mean_length * source.block_bytes
        byte_count += self._world_size * source.stored_root_bytes
        return request_count + page_count, byte_count + page_count * source.stored_page_bytes

    def _count_starting_requests(self, max_length: int, epoch_step_count: int) -> float:
        """Count a lane's extra requests while their length grows to `max_length` blocks."""
        max_length = min(max_length, self._segment_length)
        block_step_count = self._queue_count * self._source.lane_count / self._step_block_count
        step, request_count = 0.0, 1 - 1 / max_length  # The lane starts inside a segment.
        while step < min(epoch_step_count, self._read_ahead_step_count):
            if (length := self._count_request_blocks(step)) >= max_length:
                break
            request_count += 1 - length / max_length
            step += length * block_step_count
        return request_count

    def _count_request_blocks(self, remaining_step_count: float) -> int:
        """Return the most blocks of a request that starts this many steps before its deadline."""
        source = self._source
        step_bytes = self._step_block_count * source.block_bytes / self._queue_count
        max_bytes = min(
            (FIRST_STEP_COUNT + remaining_step_count) * step_bytes,
            max(0, self._memory.stored_bytes_per_lane / 2),
        )
        return 1 + math.ceil(limit_request_bytes(max_bytes, source.lane_count) / source.block_bytes)
