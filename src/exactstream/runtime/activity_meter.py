"""Measures how this worker spends its time, for the coordinator's timeline."""

import asyncio
import gc
import os
import re
import sys
import time
from functools import lru_cache
from types import CodeType, FrameType

from exactstream.coordination.messages import Activity
from exactstream.runtime.delivery_counters import DeliveryCounters

_REPORT_SECONDS = 1.0
# Each sample takes the GIL, so only the first ones are frequent.
_EARLY_SAMPLE_SECONDS, _SAMPLE_SECONDS, _EARLY_SAMPLE_COUNT = 0.25, 1.0, 120
_INSPECTED_FRAME_COUNT = 5
_COLLECTIVE_NAME = re.compile(r"(?i)barrier|all_?(reduce|gather)|reduce_scatter|should_commit")
_COLLECTIVE_PATH = re.compile(r"/(distributed_c10d|multihost_utils|testing/(barrier|quorum))\.py\Z")


def get_thread_frame(thread_id: int) -> FrameType | None:
    """Before Python 3.11.9, a garbage collection inside `sys._current_frames` can deadlock."""
    if is_guarded := sys.version_info < (3, 11, 9) and gc.isenabled():
        gc.disable()
    try:
        return sys._current_frames().get(thread_id)
    finally:
        if is_guarded:
            gc.enable()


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
        frame = get_thread_frame(self._counters.consumer_thread_id)
        for _ in range(_INSPECTED_FRAME_COUNT):
            if frame and _is_collective(frame.f_code):
                return True
            frame = frame and frame.f_back
        return False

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
