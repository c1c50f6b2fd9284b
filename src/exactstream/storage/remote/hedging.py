"""Hedged requests: a blocking request is sent a second time, and the first answer is used.

In an overloaded store all requests are slow, and a hedge would only add load. A request is
therefore hedged once it is much slower than later ones. See journal/hedged-requests.md.
"""

import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from queue import Empty, SimpleQueue
from typing import Any

from exactstream.storage.base import BYTES_PER_LATENCY
from exactstream.storage.priority import current_priority
from exactstream.storage.remote.client_errors import is_transient_error
from exactstream.storage.retry import Result, TransientError
from exactstream.storage.wait_clock import read_wait_clock
from exactstream.threads import DaemonThreadPool

# A request is hedged when it has outlasted all later ones by this many mean intervals between their
# answers, within these bounds. A store that answers in random order then gets few hedges.
_ANSWER_INTERVAL_COUNT = 8
HEDGE_DELAY_SECONDS, _MAX_HEDGE_DELAY_SECONDS = 0.3, 1.5
# Requests that start within this time count as later than each other. Otherwise the last of a
# step's concurrent requests would have no later one.
SIMULTANEOUS_START_SECONDS = 0.05
# While a store answers nothing, a client hedges one request in each such interval. After a quick
# answer, the interval is `_ANSWER_INTERVAL_COUNT` times its latency, and at least a fifth of this.
NO_ANSWER_INTERVAL_SECONDS = 5.0
WAIT_AFTER_FAILURE_SECONDS = 1.0
# Below HEDGE_DELAY_SECONDS, so that a waiting thread sees its hedge time before that has passed.
POLL_INTERVAL_SECONDS = 0.2


@dataclass(eq=False)
class PendingRequest:
    """When a request was sent, and the count and the latencies of the answers to later ones."""

    start_time: float
    answer_count: int = 0
    min_seconds: float = math.inf
    max_seconds: float = 0.0


class HedgePolicy:
    """Decides when to hedge, from the order of the answers to one client's requests."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._requests: set[PendingRequest] = set()
        self._interval_start_time = 0.0  # The last answer, or the last hedge for lack of one.
        self._last_latency_seconds = math.inf  # Until such a hedge.

    def add_request(self, now: float, *, is_write: bool = False) -> PendingRequest:
        """A write needs no later answer: only one process of a job writes, so it adds no burst."""
        if is_write:
            return PendingRequest(now, answer_count=1)
        with self._lock:
            self._requests.add(request := PendingRequest(now))
        return request

    def remove_request(self, request: PendingRequest) -> None:
        with self._lock:
            self._requests.discard(request)

    def record_answer(self, start_time: float, now: float) -> None:
        """Record the answer to a request that was sent at `start_time`."""
        max_start_time = start_time + SIMULTANEOUS_START_SECONDS
        with self._lock:
            self._interval_start_time, self._last_latency_seconds = now, now - start_time
            for request in self._requests:
                if request.start_time < max_start_time:
                    request.answer_count += 1
                    request.min_seconds = min(request.min_seconds, now - start_time)
                    request.max_seconds = max(request.max_seconds, now - start_time)

    def reserve_hedge(self, request: PendingRequest, byte_count: int, now: float) -> float:
        """Return 0 if the caller must hedge `request` now, or else the seconds until it may."""
        if request.answer_count:
            seconds = request.max_seconds
            if request.answer_count > 1:
                seconds = (seconds - request.min_seconds) / (request.answer_count - 1)
            seconds = min(_ANSWER_INTERVAL_COUNT * seconds, _MAX_HEDGE_DELAY_SECONDS)
            seconds = max(seconds, HEDGE_DELAY_SECONDS * max(1, byte_count / BYTES_PER_LATENCY))
            return max(0.0, request.start_time + request.max_seconds + seconds - now)
        with self._lock:
            elapsed_seconds = now - max(request.start_time, self._interval_start_time)
            seconds = _ANSWER_INTERVAL_COUNT * self._last_latency_seconds
            seconds = min(max(seconds, NO_ANSWER_INTERVAL_SECONDS / 5), NO_ANSWER_INTERVAL_SECONDS)
            if elapsed_seconds < seconds:
                return seconds - elapsed_seconds
            self._interval_start_time, self._last_latency_seconds = now, math.inf
            return 0.0


class RequestRunner:
    """Runs requests in pool threads, so that the caller can hedge or abandon them."""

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

    def run_request(
        self,
        request: Callable[[], Result],
        hedge_bytes: int | None = None,
        *,
        is_write: bool = False,
        ask_peer: Callable[[float, Callable[[Future[Any]], None]], None] | None = None,
    ) -> Result:
        """Return or raise the first answer. Raises `TransientError` if the store is closed first.

        `hedge_bytes` is the transfer size, or None unless `request` is safe to apply twice or late.
        While the request blocks, `ask_peer` is polled with its start time and a callback that
        takes another answer.
        """
        completed: SimpleQueue[Future[Result] | None] = SimpleQueue()
        priority, wake_caller = current_priority.get(), partial(completed.put, None)
        pending = self._policy.add_request(time.monotonic(), is_write=is_write)
        priority.listeners.add(wake_caller)
        try:
            self._start_request(request, completed)
            is_hedged, future = False, None
            while future is None:
                if ask_peer and priority.is_blocking:
                    ask_peer(pending.start_time, completed.put)
                delay_seconds = math.inf
                if hedge_bytes is not None and priority.is_blocking:
                    now = time.monotonic()
                    delay_seconds = self._policy.reserve_hedge(pending, hedge_bytes, now)
                if delay_seconds == 0:
                    hedge_bytes = None
                    with suppress(RuntimeError):  # No thread can start; the first request goes on.
                        self._start_request(request, completed)
                        self._count_hedge()
                        is_hedged = True
                future = self._wait_for_request(completed, delay_seconds)
            if is_hedged and not _has_answer(future):
                future = self._wait_for_answer(completed) or future
            return future.result()
        finally:
            priority.listeners.remove(wake_caller)
            self._policy.remove_request(pending)

    def _start_request(
        self, request: Callable[[], Result], completed: SimpleQueue[Future[Result] | None]
    ) -> None:
        def send_request() -> None:
            start_time = time.monotonic()
            future: Future[Result] = Future()
            try:
                future.set_result(request())
            except Exception as error:
                future.set_exception(error)
            except BaseException as panic:  # A Rust panic is not an `Exception`.
                future.set_exception(RuntimeError(f"{type(panic).__name__}: {panic}"))
            if _has_answer(future):
                self._policy.record_answer(start_time, time.monotonic())
            completed.put(future)

        self._thread_pool.submit_task(send_request)

    def _wait_for_answer(
        self, completed: SimpleQueue[Future[Result] | None]
    ) -> Future[Result] | None:
        """After one copy of a request has failed, return the other if it is answered promptly.

        It may be on a connection to a host that lost power, which never closes.
        """
        deadline = time.monotonic() + WAIT_AFTER_FAILURE_SECONDS
        while (timeout_seconds := deadline - time.monotonic()) > 0:
            if future := self._wait_for_request(completed, timeout_seconds):
                return future if _has_answer(future) else None
        return None

    def _wait_for_request(
        self, completed: SimpleQueue[Future[Result] | None], timeout_seconds: float
    ) -> Future[Result] | None:
        """Return the next completed request, or None at or before the timeout."""
        if self._closed.is_set():
            raise TransientError("the store is closed")
        try:
            return completed.get(timeout=min(timeout_seconds, POLL_INTERVAL_SECONDS))
        except Empty:
            return None
        finally:
            read_wait_clock()


def _has_answer(future: Future[Result]) -> bool:
    """Return whether a completed request has a result, or an error that a hedge would repeat."""
    error = future.exception()
    return not (isinstance(error, Exception) and is_transient_error(error))
