"""One backoff for all requests to a server that answers only HTTP 429.

obstore hides `Retry-After`. Separate backoffs would multiply the requests by their concurrency, and
a rate limiter counts the rejected ones too.
"""

import threading
import time

from exactstream.storage.retry import MAX_BACKOFF_SECONDS, TransientError

_MIN_REJECTION_COUNT = 8  # In a row. A server that rejects only some requests is not throttled.
_INITIAL_INTERVAL_SECONDS = 0.25


class Throttle:
    """Admits one request per interval, from repeated rejections until any other response."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._rejection_count = 0
        self._interval_seconds = self._next_time = 0.0

    def admit_request(self) -> None:
        """Raise `TransientError` if the caller must retry later instead of sending a request."""
        if not self._interval_seconds:
            return
        with self._lock:
            if (now := time.monotonic()) < self._next_time:
                raise TransientError("HTTP 429 Too Many Requests, for the previous requests")
            self._interval_seconds = min(2 * self._interval_seconds, MAX_BACKOFF_SECONDS)
            self._next_time = now + self._interval_seconds

    def record_response(self, *, is_rejected: bool) -> None:
        if not (is_rejected or self._rejection_count):
            return
        with self._lock:
            self._rejection_count = self._rejection_count + 1 if is_rejected else 0
            if self._rejection_count in (0, _MIN_REJECTION_COUNT):
                self._interval_seconds = _INITIAL_INTERVAL_SECONDS * is_rejected
                self._next_time = time.monotonic() + self._interval_seconds
