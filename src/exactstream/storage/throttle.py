"""Limits a job's requests to a store that answers HTTP 429 or 503. See journal/rate-control.md.

Each process takes an equal share of the job's rates, so the control needs no message, and works
before the workers have connected.
"""

import math
import threading
import time

from exactstream.storage.retry import MAX_BACKOFF_SECONDS, TransientError, draw_fraction

OVERLOAD_STATUSES = (429, 503)
_MAX_JOB_RATE, _MIN_JOB_RATE = 20_000, 2000  # Requests per second, after a rejection.
_MIN_INTERVAL_SECONDS = 0.01
# A rejection doubles the interval. The rate therefore falls only while over 4 in 5 are rejected.
_RECOVERY_FACTOR = 16
_HEADER_REJECTION_COUNT = 2  # In a row, after which a request reads `Retry-After`.
_NO_HEADER_SECONDS = 600.0  # Until a server that has sent no such header is asked again.
_MAX_RETRY_AFTER_SECONDS = 300.0
_POLL_SECONDS = 0.1

_worker_count = 1


def set_worker_count(worker_count: int) -> None:
    """Declare how many processes like this one use the job's stores."""
    global _worker_count
    _worker_count = worker_count


def get_worker_count() -> int:
    return _worker_count


class Throttle:
    """Spaces the requests of one process to one bucket or host."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._interval_seconds = 0.0
        self._rejection_count = 0  # In a row.
        self._start_time = self._slowdown_time = -math.inf  # Of the last request and rejection.
        self._resume_time = self._header_time = -math.inf

    @property
    def is_active(self) -> bool:
        return self._interval_seconds > 0

    def wait_for_admission(self, closed: threading.Event, *, is_blocking: bool) -> None:
        """Return when a request may start. Raise `TransientError` if that takes long."""
        # One interval always fits, so that no read times out without asking a recovered store.
        deadline = time.monotonic() + MAX_BACKOFF_SECONDS + 1.5 * self._interval_seconds
        while seconds := self.admit_request(time.monotonic(), is_blocking=is_blocking):
            # The response to another request can end the interval, but not a `Retry-After`.
            is_late = max(time.monotonic(), self._resume_time) > deadline
            if is_late or closed.wait(min(seconds, _POLL_SECONDS)):
                raise TransientError("HTTP 429 or 503, for the previous requests")

    def admit_request(self, now: float, *, is_blocking: bool = True) -> float:
        """Return 0 if a request may start now, or else the seconds until it may.

        Read-ahead waits half as long again, so that blocking requests precede it.
        """
        if not self._interval_seconds and now >= self._resume_time:
            return 0.0
        with self._lock:
            due_time = self._start_time + self._interval_seconds * (1 if is_blocking else 1.5)
            if (seconds := max(due_time, self._resume_time) - now) > 0:
                return seconds
            self._start_time = now
            return 0.0

    def record_response(self, start_time: float, now: float, *, is_rejected: bool) -> None:
        """Adapt the interval to the response to a request that was admitted at `start_time`."""
        if not (is_rejected or self._interval_seconds):
            return
        min_seconds = max(_MIN_INTERVAL_SECONDS, _worker_count / _MAX_JOB_RATE)
        max_seconds = max(MAX_BACKOFF_SECONDS, _worker_count / _MIN_JOB_RATE)
        with self._lock:
            if not is_rejected:
                seconds, self._rejection_count = self._interval_seconds / _RECOVERY_FACTOR, 0
                self._interval_seconds = seconds if seconds >= min_seconds else 0.0
            elif start_time >= self._slowdown_time:  # Concurrent requests count once.
                self._rejection_count += 1
                self._slowdown_time = now
                seconds = min(max(2 * self._interval_seconds, min_seconds), max_seconds)
                # Workers that are rejected together must not retry together.
                self._start_time = now - seconds * draw_fraction() / 2
                self._interval_seconds = seconds

    def reserve_header_request(self, now: float) -> bool:
        """Return whether the caller must read `Retry-After`, and call `set_retry_after`."""
        if self._rejection_count < _HEADER_REJECTION_COUNT:
            return False
        with self._lock:
            if is_due := now >= self._header_time:
                self._header_time = now + _NO_HEADER_SECONDS
            return is_due

    def set_retry_after(self, seconds: float, now: float) -> None:
        """Admit no request for `seconds`. The job's workers then resume at its maximum rate."""
        seconds = min(seconds, _MAX_RETRY_AFTER_SECONDS)
        with self._lock:
            self._resume_time = now + seconds + draw_fraction() * _worker_count / _MAX_JOB_RATE
            self._header_time, self._rejection_count = now, 0
