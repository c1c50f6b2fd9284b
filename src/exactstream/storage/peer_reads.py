"""Has another worker read a range while this one's link is slow. See journal/slow-links.md."""

import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextvars import ContextVar
from typing import NamedTuple

from exactstream.storage.retry import Result
from exactstream.storage.throttle import get_worker_count

MAX_PEER_READ_BYTES = 4 << 20  # The bytes pass through the coordinator.
PEER_TIMEOUT_SECONDS = 2.0
_MIN_OVERDUE_SECONDS = 1.0
# At a launch, the first reads of all workers queue in the store, and no peer is faster.
_WORKERS_PER_SECOND = 250
_MAX_BACKOFF_SECONDS = 60.0
_MAX_DECLINE_COUNT = 4
_CONGESTED_REQUEST_COUNT = 2  # One overdue request can be an outlier of the store.


class ObjectRange(NamedTuple):
    """The arguments of `Store.read_range`."""

    name: str
    start: int
    stop: int
    object_size: int | None
    object_version: str


PeerResult = Future[bytes | None]  # None if the peer declines. It may never complete.
peer_reader = ContextVar[Callable[[object, ObjectRange], PeerResult | None] | None](
    "peer_reader", default=None
)
"""If set, it takes a store and a range, and asks a peer, unless none has that store."""


class LinkMonitor:
    """Decides when one client asks its peers, and when it answers them."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._start_times: dict[object, float] = {}  # Also of requests whose copy has answered.
        self._slow_time = -math.inf  # When the last request ended, if it was slow.
        self._decline_count = _MAX_DECLINE_COUNT  # In a row.
        self._probe_time, self._backoff_seconds = -math.inf, _MIN_OVERDUE_SECONDS

    def run_request(self, request: Callable[[], Result]) -> Result:
        """Call `request`, which uses this worker's own link."""
        self._start_times[key := object()] = time.monotonic()
        try:
            return request()
        finally:
            is_slow = (now := time.monotonic()) - self._start_times.pop(key) > _MIN_OVERDUE_SECONDS
            self._slow_time = now if is_slow else -math.inf

    @property
    def _has_peers(self) -> bool:
        return self._decline_count < _MAX_DECLINE_COUNT

    def can_serve_peers(self) -> bool:
        """In an overloaded store all workers are slow, and a further request only adds load."""
        is_fast = time.monotonic() > self._slow_time + _get_overdue_seconds()
        return is_fast and self._count_overdue(_MIN_OVERDUE_SECONDS) < _CONGESTED_REQUEST_COUNT

    def prefers_peers(self) -> bool:
        """Return whether a new request should not wait behind those on the own link."""
        return self._has_peers and (
            self._count_overdue(_get_overdue_seconds()) >= _CONGESTED_REQUEST_COUNT
        )

    def reserve_peer_request(self, start_time: float, now: float) -> bool:
        """Return whether to ask a peer for a blocking read that has run since `start_time`."""
        if now < start_time + _get_overdue_seconds():
            return False
        with self._lock:
            if not self._has_peers and now >= self._probe_time:
                self._probe_time = now + self._backoff_seconds
                self._backoff_seconds = min(2 * self._backoff_seconds, _MAX_BACKOFF_SECONDS)
                return True
            return self._has_peers

    def record_peer_result(self, *, has_data: bool) -> None:
        with self._lock:
            self._decline_count = 0 if has_data else self._decline_count + 1
            if has_data:
                self._probe_time, self._backoff_seconds = -math.inf, _MIN_OVERDUE_SECONDS

    def _count_overdue(self, seconds: float) -> int:
        max_time = time.monotonic() - seconds
        return sum(start_time <= max_time for start_time in self._start_times.copy().values())


class PeerRead:
    """The requests to peers for one range, of which one at a time is awaited."""

    def __init__(self, monitor: LinkMonitor, request: Callable[[], PeerResult | None]) -> None:
        self._monitor = monitor
        self._request = request
        self._result: PeerResult | None = None
        self._deadline = -math.inf

    def read_if_congested(self) -> bytes | None:
        while self._monitor.prefers_peers() and (result := self._start_request()):
            try:
                if data := result.result(PEER_TIMEOUT_SECONDS):
                    return data
            except TimeoutError:
                self._result = None
                self._monitor.record_peer_result(has_data=False)
        return None

    def poll(self, start_time: float, add_answer: Callable[[PeerResult], None]) -> None:
        """Ask a peer if that is due for the own request, which has run since `start_time`."""
        now = time.monotonic()
        if self._result and not self._result.done():
            if now < self._deadline:
                return
            self._result = None
            self._monitor.record_peer_result(has_data=False)
        if self._monitor.reserve_peer_request(start_time, now) and (
            result := self._start_request()
        ):
            result.add_done_callback(lambda done: add_answer(done) if done.result() else None)

    def _start_request(self) -> PeerResult | None:
        if result := self._request():
            self._result = result
            self._deadline = time.monotonic() + PEER_TIMEOUT_SECONDS
            record_result = self._monitor.record_peer_result
            result.add_done_callback(lambda done: record_result(has_data=bool(done.result())))
        return result


def _get_overdue_seconds() -> float:
    return _MIN_OVERDUE_SECONDS + get_worker_count() / _WORKERS_PER_SECOND
