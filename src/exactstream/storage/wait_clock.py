"""A clock for timeouts that omits the time for which the process was paused."""

import threading
import time
from concurrent.futures import CancelledError, Future
from contextlib import suppress
from typing import Any

MAX_TICK_SECONDS = 1.0
_POLL_SECONDS = 0.2


class _ThreadClock(threading.local):
    seconds = last_read_time = 0.0


_clock = _ThreadClock()


def read_wait_clock(max_tick_seconds: float = MAX_TICK_SECONDS) -> float:
    """Return this thread's clock, which advances by at most `max_tick_seconds` per call.

    A waiting thread must therefore call this at each poll.
    """
    now = time.monotonic()
    _clock.seconds += min(now - _clock.last_read_time, max_tick_seconds)
    _clock.last_read_time = now
    return _clock.seconds


def poll_future(future: Future[Any]) -> bool:
    """Wait briefly for `future`, advance the clock, and return whether `future` is done."""
    with suppress(TimeoutError, CancelledError):
        future.exception(_POLL_SECONDS)
    read_wait_clock()
    return future.done()
