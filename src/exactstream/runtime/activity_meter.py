"""Measures how this worker spends its time, for the coordinator's timeline."""

import asyncio
import gc
import os
import re
import sys
import threading
import time
import traceback
from functools import lru_cache
from itertools import islice
from types import CodeType

from exactstream.coordination.messages import Activity
from exactstream.runtime.delivery_counters import DeliveryCounters

_REPORT_SECONDS = 1.0
# Each sample takes the GIL, so only the first ones are frequent.
_EARLY_SAMPLE_SECONDS, _SAMPLE_SECONDS, _EARLY_SAMPLE_COUNT = 0.25, 1.0, 120
_INSPECTED_FRAME_COUNT = 5
_COLLECTIVE_NAME = re.compile(r"(?i)barrier|all_?(reduce|gather)|reduce_scatter|should_commit")
_COLLECTIVE_PATH = re.compile(r"/(distributed_c10d|multihost_utils|testing/(barrier|quorum))\.py\Z")
_collection_lock = threading.Lock()
_suspended_threshold = 0  # That of the youngest generation, while a stack is read.


def _restore_threshold() -> None:
    global _suspended_threshold
    if _suspended_threshold:
        gc.set_threshold(_suspended_threshold)
    _suspended_threshold = 0


def _reset_fork() -> None:
    """Acquiring the lock before a fork instead would deadlock with that of `ipc.child_process`."""
    global _collection_lock
    _collection_lock = threading.Lock()
    _restore_threshold()


os.register_at_fork(after_in_child=_reset_fork)


def read_thread_stack(thread_id: int, frame_count: int) -> list[tuple[CodeType, int]]:
    """Return the code and line of another thread's innermost frames.

    Python 3.11 can collect garbage while it creates a frame object. If a finalizer then releases
    the GIL, that thread can leave the frame, and the interpreter crashes or deadlocks.
    A threshold of 0 prevents that, whereas `gc.disable` would race with the trainer's own calls.
    """
    global _suspended_threshold
    with _collection_lock:
        if sys.version_info < (3, 12):
            _suspended_threshold = gc.get_threshold()[0]
            gc.set_threshold(0)
        try:
            frame = sys._current_frames().get(thread_id)
            frames = islice(traceback.walk_stack(frame), frame_count) if frame else ()
            return [(frame.f_code, line) for frame, line in frames]
        finally:
            _restore_threshold()


@lru_cache(maxsize=1024)
def _is_collective(code: CodeType) -> bool:
    return bool(_COLLECTIVE_NAME.search(code.co_name) or _COLLECTIVE_PATH.search(code.co_filename))


class ActivityMeter:
    """Reads `counters` from the network thread, so that `next()` does no further work."""

    def __init__(self, counters: DeliveryCounters) -> None:
        self._counters = counters
        self._sample_count = self._collective_count = 0
        # The start and the end of the last `join_group` call, and the totals at its start.
        self._join: tuple[float, float | None, Activity] | None = None
        self._report_time = 0.0

    def start_join(self) -> None:
        """Count from zero again. The call is a wait for the loader until `finish_join`."""
        self._join, self._report_time = (time.monotonic(), None, self._read_totals(0, 0)), 0.0

    def finish_join(self) -> None:
        if self._join:
            self._join = (self._join[0], time.monotonic(), self._join[2])

    def get_activity(self) -> Activity | None:
        now, join = time.monotonic(), self._join
        if not join:
            start_time = self._counters.first_call_time
            return self._read_totals(now - start_time, 0.0) if start_time else None
        start_time, stop_time, baseline = join
        totals = self._read_totals(now - start_time, (stop_time or now) - start_time)
        return totals.subtract(baseline)

    def take_due_activity(self) -> Activity | None:
        """Like `get_activity`, but return None if the last result is recent."""
        if (now := time.monotonic()) < self._report_time + _REPORT_SECONDS:
            return None
        self._report_time = now
        return self.get_activity()

    async def sample_consumer(self) -> None:
        """Count how often the training thread is in a collective call, at random times."""
        while True:
            is_early = self._sample_count < _EARLY_SAMPLE_COUNT
            seconds = _EARLY_SAMPLE_SECONDS if is_early else _SAMPLE_SECONDS
            await asyncio.sleep(seconds * (0.5 + os.urandom(1)[0] / 256))
            if self._counters.has_iterated:
                self._sample_count += 1
                self._collective_count += self.is_in_collective()

    def is_in_collective(self) -> bool:
        if not self._counters.training_start_time:
            return False
        stack = read_thread_stack(self._counters.consumer_thread_id, _INSPECTED_FRAME_COUNT)
        return any(_is_collective(code) for code, _ in stack)

    def _read_totals(self, seconds: float, join_seconds: float) -> Activity:
        counters = self._counters
        return Activity(
            seconds,
            counters.total_wait_seconds + join_seconds,
            counters.call_count,
            self._sample_count,
            self._collective_count,
            *counters.costs,
        )
