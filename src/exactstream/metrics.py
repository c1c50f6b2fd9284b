"""A worker's counters, and the cause of its job's stall."""

import sys
import threading
import time
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Literal

StallCause = Literal["store", "transform", "pipeline", "rank", "training", "build"]
SERVER_RANK = -1


@dataclass(frozen=True)
class Stall:
    """What a job is waiting for. `str()` gives one line.

    Attributes:
        cause: A read from the `store`; the `transform`; other work of the `pipeline`, such as
            decoding or `collate`; another `rank`; the `training` code between `next()` calls; or
            the unfinished `build` of the index at `subject`.
        seconds: How long the stall has lasted. Steps can still advance, with waits between them.
        subject: The object that is read, the row that is transformed, what the other rank fails to
            do, or the innermost stack frames of the training code.
        read_seconds: With cause `store`, how long the read of `subject` had been running.
        rank, host: Where the cause is. Of several ranks, the one that has been stalled longest.
            A worker that only serves splits has the rank -1.
        rank_count: The number of ranks with this cause.
    """

    cause: StallCause
    seconds: float
    subject: str = ""
    read_seconds: float | None = None
    rank: int = 0
    host: str = ""
    rank_count: int = 1

    @property
    def is_in_pipeline(self) -> bool:
        """Whether `rank` waits for its own data."""
        return self.cause not in ("rank", "training")

    def __str__(self) -> str:
        rank = "a split server" if self.rank == SERVER_RANK else f"rank {self.rank}"
        rank += f" on {self.host}" if self.host else ""
        location, latency = f", at {self.subject}" if self.subject else "", self.read_seconds or 0
        description = {
            "store": f"the store: {rank} has been reading {self.subject} for {latency:.2f} s",
            "build": f"the build of {self.subject}, whose next partition is not published",
            "transform": f"the transform of {rank}{location}",
            "pipeline": f"decoding, packing or collate of {rank}",
            "rank": f"{rank}, which {self.subject}",
            "training": f"the training code of {rank}{location}",
        }[self.cause]
        suffix = f" (one of {self.rank_count} such ranks)" if self.rank_count > 1 else ""
        return f"the job has been delayed for {self.seconds:.0f} s by {description}{suffix}"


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
        stall_seconds: The time spent in `next()` after the first batch, including a running call.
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
        token_counts: With packing, the tokens of the consumed steps by source, without padding.
        idle_fraction: The share of all ranks' time, in this run's delivered steps, that they wait
            for the rank with the costliest batch. The costs are those of `balance`, or else 1 for
            each row. None before the first step.
        received_byte_count: The items that other workers have sent to this one.
        relayed_byte_count: The part of that which passed through the coordinator.
        stall: What the whole job is waiting for, or None. It can be a few seconds old.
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
    token_counts: dict[str, int] = field(default_factory=dict, hash=False)
    idle_fraction: float | None = None
    received_byte_count: int = 0
    relayed_byte_count: int = 0
    stall: Stall | None = None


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
