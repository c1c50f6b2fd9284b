"""A worker's counters."""

import sys
import threading
import time
from contextlib import suppress
from dataclasses import dataclass


@dataclass(frozen=True)
class LoaderMetrics:
    """A snapshot of one worker. Totals count from the start of its run.

    The loader costs a training step at most the increase of `stall_seconds` plus that of
    `background_cpu_seconds`, and the switches between threads.

    Attributes:
        step: The count of steps consumed, including those before the resume.
        row_count: The rows (or sequences) delivered.
        bad_row_count: The bad rows that consumed steps have passed.
        filtered_row_count: The rows that they have passed because a `Source.filter` rejected them.
        startup_seconds: From construction to the first batch; None until then.
        stall_seconds: The time spent in `next()` after the first batch.
        queued_batch_count: The batches that `next()` can return without waiting.
        prefetched_row_count: The undelivered rows (or sequences) in memory, transformed or not.
        prefetched_byte_count: Their estimated memory.
        bytes_read: From the data and index locations.
        request_count: To those locations, including retries and hedged requests.
        retry_count, hedge_count: The retried and the hedged requests.
        saved_checkpoint_count: The committed checkpoints.
        failed_checkpoint_count: The checkpoints that were refused or have an unknown outcome.
        last_checkpoint_seconds: From the last successful `save_checkpoint` call to its commit.
        background_cpu_seconds: The CPU time of this package's threads in the trainer's process,
            where they compete for its GIL: unpickling, `collate`, checkpoints, and without a
            pipeline process all reading and transforming. It includes other open loaders.
        pipeline_cpu_seconds: The CPU time of the pipeline process, without that of a process pool.
        transform_seconds: The duration of all finished transform calls, wherever they ran.
        slow_transform_count: The transform calls that were seen running for over a second.
        reread_byte_count: The part of `bytes_read` that a larger `max_bytes` would have saved.
    """

    step: int = 0
    row_count: int = 0
    bad_row_count: int = 0
    filtered_row_count: int = 0
    startup_seconds: float | None = None
    stall_seconds: float = 0.0
    queued_batch_count: int = 0
    prefetched_row_count: int = 0
    prefetched_byte_count: int = 0
    bytes_read: int = 0
    request_count: int = 0
    retry_count: int = 0
    hedge_count: int = 0
    saved_checkpoint_count: int = 0
    failed_checkpoint_count: int = 0
    last_checkpoint_seconds: float | None = None
    background_cpu_seconds: float = 0.0
    pipeline_cpu_seconds: float = 0.0
    transform_seconds: float = 0.0
    slow_transform_count: int = 0
    reread_byte_count: int = 0


class ThreadTimer:
    """Adds up the CPU time that threads named `exactstream-*` use from now on. Linux only."""

    def __init__(self) -> None:
        self._seconds_by_thread: dict[int, float] = {}  # A thread that ends keeps its last value.
        self._start_seconds = 0.0
        self._start_seconds = self.measure_seconds()

    def measure_seconds(self) -> float:
        for thread in threading.enumerate() if sys.platform == "linux" else ():
            if thread.name.startswith("exactstream-") and (thread_id := thread.native_id):
                # The kernel's ID of that thread's clock. `pthread_getcpuclockid` can crash if the
                # thread has just ended.
                with suppress(OSError):
                    self._seconds_by_thread[thread_id] = time.clock_gettime(~thread_id << 3 | 6)
        return sum(self._seconds_by_thread.values()) - self._start_seconds
