"""Hedged requests: a request that is unusually slow is sent again, and the first answer is used.

The constants were chosen from the measurements in journal/hedged-requests.md.
"""

import math
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import suppress
from functools import partial

from exactstream.storage.base import BYTES_PER_LATENCY
from exactstream.storage.client_errors import is_transient_error
from exactstream.storage.retry import Result, TransientError
from exactstream.threads import DaemonThreadPool

MAX_HEDGE_COUNT = 3
# Before the first answer, a slow request and an overloaded server look alike, and all workers
# start at once. Those hedges are therefore later and further apart.
INITIAL_DELAYS_SECONDS = (0.3, 1.5, 6.0)
MIN_DELAY_SECONDS = 0.05
MEDIAN_LATENCY_MULTIPLIER = 3
LATENCY_SAMPLE_COUNT = 32
MAX_BACKOFF_SECONDS = 3.0
MAX_BUDGET = 8.0
BUDGET_PER_REQUEST = 0.05
WAIT_AFTER_FAILURE_SECONDS = 1.0
CLOSE_POLL_SECONDS = 0.2


class HedgePolicy:
    """Decides when to hedge, from the recent latencies of one endpoint.

    An overloaded server is slow for all requests, which raises the median and so the delay. The
    budget limits the hedges of n operations to `MAX_BUDGET + n * BUDGET_PER_REQUEST` regardless.
    The median lags when a burst of requests overloads the server, so until an answer is fast again,
    each further operation waits twice as long for its first hedge.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._latencies: deque[float] = deque(maxlen=LATENCY_SAMPLE_COUNT)
        self._delays_seconds = INITIAL_DELAYS_SECONDS
        self._budget = MAX_BUDGET
        self._backoff_seconds = 0.0
        self.next_operation_time = 0.0  # No operation sends its first hedge before this time.

    def get_delay(self, byte_count: int, hedge_count: int) -> float:
        """Return the seconds from the first request to the hedge that follows `hedge_count`."""
        if hedge_count >= MAX_HEDGE_COUNT:
            return math.inf
        return self._delays_seconds[hedge_count] * (1 + byte_count / BYTES_PER_LATENCY)

    def record_latency(self, seconds: float, byte_count: int) -> None:
        """Record the duration of a completed operation, and add its share of the budget."""
        with self._lock:
            self._latencies.append(seconds / (1 + byte_count / BYTES_PER_LATENCY))
            if self._latencies[-1] < self._delays_seconds[0]:
                self._backoff_seconds = self.next_operation_time = 0.0
            median = sorted(self._latencies)[(len(self._latencies) - 1) // 2]
            delay = max(MIN_DELAY_SECONDS, MEDIAN_LATENCY_MULTIPLIER * median)
            self._delays_seconds = (delay, 2 * delay, 4 * delay)
            self._budget = min(MAX_BUDGET, self._budget + BUDGET_PER_REQUEST)

    def defer_other_operations(self, now: float) -> None:
        """Record that an operation sends its first hedge."""
        with self._lock:
            seconds = 2 * max(self._backoff_seconds, self._delays_seconds[0])
            self._backoff_seconds = min(seconds, MAX_BACKOFF_SECONDS)
            self.next_operation_time = now + self._backoff_seconds

    def reserve_hedge(self) -> bool:
        """Take one hedge from the budget, and return whether there was one."""
        with self._lock:
            is_available = self._budget >= 1
            self._budget -= is_available
            return is_available


class RequestRunner:
    """Runs blocking requests in pool threads, so that the caller can hedge or abandon them."""

    def __init__(
        self,
        thread_pool: DaemonThreadPool,
        policy: HedgePolicy,
        closed: threading.Event,
        count_hedge: Callable[[], None],
    ) -> None:
        self._thread_pool = thread_pool
        self._policy = policy
        self._closed = closed
        self._count_hedge = count_hedge

    def run_once(self, request: Callable[[], Result]) -> Result:
        """Return or raise the answer. Raises `TransientError` if the store is closed first."""
        pending = {self._start_request(request)}
        while (future := self._wait_for_request(pending, math.inf)) is None:
            pass
        return future.result()

    def run_hedged(self, request: Callable[[], Result], byte_count: int) -> Result:
        """Return or raise the first answer. `request` must be safe to apply twice, or late."""
        start_time = time.monotonic()
        start_times = {self._start_request(request): start_time}
        pending = set(start_times)
        hedge_count = 0
        can_hedge = True

        def get_remaining_delay() -> float:
            delay = self._policy.get_delay(byte_count, hedge_count) if can_hedge else math.inf
            earliest_time = 0.0 if hedge_count else self._policy.next_operation_time
            return max(start_time + delay, earliest_time) - time.monotonic()

        while True:
            future = self._wait_for_request(pending, get_remaining_delay())
            if future is None:
                if get_remaining_delay() <= 0 and (can_hedge := self._policy.reserve_hedge()):
                    if not hedge_count:
                        self._policy.defer_other_operations(time.monotonic())
                    hedge_count += 1
                    self._count_hedge()
                    with suppress(RuntimeError):  # No thread can start; the first request goes on.
                        pending.add(hedge := self._start_request(request))
                        start_times[hedge] = time.monotonic()
            elif _has_answer(future):
                self._policy.record_latency(time.monotonic() - start_times[future], byte_count)
                return future.result()
            else:
                return self._wait_for_answer(pending, future).result()

    def _start_request(self, request: Callable[[], Result]) -> Future[Result]:
        return self._thread_pool.submit_task(partial(_convert_panic, request))

    def _wait_for_answer(
        self, pending: set[Future[Result]], failure: Future[Result]
    ) -> Future[Result]:
        """Return an answer that follows `failure` promptly, or else `failure`.

        The pending requests may be on connections to a host that lost power, which never close.
        """
        deadline = time.monotonic() + WAIT_AFTER_FAILURE_SECONDS
        while pending and time.monotonic() < deadline:
            future = self._wait_for_request(pending, deadline - time.monotonic())
            if future and _has_answer(future):
                return future
        return failure

    def _wait_for_request(
        self, pending: set[Future[Result]], timeout_seconds: float
    ) -> Future[Result] | None:
        """Remove and return a completed request. Returns None at or before the timeout."""
        if self._closed.is_set():
            raise TransientError("the store is closed")
        timeout_seconds = max(0.001, min(timeout_seconds, CLOSE_POLL_SECONDS))
        if len(pending) > 1:
            completed, _ = wait(pending, timeout_seconds, FIRST_COMPLETED)
            if future := next(iter(completed), None):
                pending.remove(future)
            return future
        try:  # The usual case, which this handles in less CPU time than `wait`.
            next(iter(pending)).exception(timeout_seconds)
        except TimeoutError:
            return None
        return pending.pop()


def _has_answer(future: Future[Result]) -> bool:
    """Return whether a completed request has a result, or an error that a hedge would repeat."""
    error = future.exception()
    return not (isinstance(error, Exception) and is_transient_error(error))


def _convert_panic(request: Callable[[], Result]) -> Result:
    """Call `request`, and raise a Rust panic, which is not an `Exception`, as `RuntimeError`."""
    try:
        return request()
    except Exception:
        raise
    except BaseException as panic:
        raise RuntimeError(f"{type(panic).__name__}: {panic}") from None
