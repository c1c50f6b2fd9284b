"""Threads that never delay interpreter exit.

`ThreadPoolExecutor` joins its threads at exit, so one hung read or transform would keep a failed
job alive. It also refuses tasks in `atexit` handlers, where an unclosed loader commits checkpoints.
"""

import math
import os
import sys
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import closing, suppress
from contextvars import Context, copy_context
from functools import partial
from queue import Empty, SimpleQueue
from typing import Any, TypeVar

T = TypeVar("T")
Argument = TypeVar("Argument")
_Task = tuple[Callable[[], Any], Future[Any]]
_Inbox = SimpleQueue[_Task | None]  # One thread's next task. None ends the thread.

IDLE_TIMEOUT_SECONDS = 10.0
WAIT_SLICE_SECONDS = 0.05  # An exception that another thread injects interrupts no blocking call.


def start_daemon_thread(
    name: str, function: Callable[..., object], *arguments: object
) -> threading.Thread:
    thread = threading.Thread(None, function, f"exactstream-{name}", arguments, daemon=True)
    thread.start()
    return thread


def disable_wakeup_preemption() -> None:
    """Keep the calling thread from preempting the thread that wakes it, where Linux permits that.

    A thread that preempts the holder of the GIL blocks at once. The core can then go to another
    process for a time slice of several milliseconds. The thread's share of the CPU is unchanged.
    """
    if sys.platform == "linux":
        with suppress(OSError):
            if os.sched_getscheduler(0) == os.SCHED_OTHER:
                os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))


def wait_for_result(future: Future[T]) -> T:
    """Return `future.result()`. An asynchronous exception can interrupt the wait."""
    wakeups: SimpleQueue[Future[T]] = SimpleQueue()
    if not future.done():
        future.add_done_callback(wakeups.put)
    while not future.done():
        with suppress(Empty):
            wakeups.get(timeout=WAIT_SLICE_SECONDS)
    return future.result()


def map_requests(
    request: Callable[[Argument], T],
    arguments: Sequence[Argument],
    *,
    is_concurrent: bool,
    max_thread_count: int = 32,
) -> list[T]:
    """Return `request(argument)` for each argument. After a failure, no further request starts."""
    if not is_concurrent:
        return [request(argument) for argument in arguments]
    pending = deque(enumerate(arguments))
    results: dict[int, T] = {}
    errors: dict[int, BaseException] = {}

    def run_requests() -> None:
        with suppress(IndexError):  # `pending` is empty.
            while not errors:
                index, argument = pending.popleft()
                try:
                    results[index] = request(argument)
                except BaseException as error:
                    errors[index] = error
                    if not isinstance(error, Exception):  # Ctrl-C does not wait for the threads.
                        raise

    threads = []
    with suppress(RuntimeError):  # Python 3.12 starts no thread in an `atexit` handler.
        for _ in range(min(len(arguments), max_thread_count) - 1):
            thread = threading.Thread(
                target=copy_context().run, args=[run_requests], name="exactstream-map", daemon=True
            )
            thread.start()
            threads.append(thread)
    run_requests()
    for thread in threads:
        thread.join()
    if errors:
        raise errors[min(errors)]
    return [results[index] for index in range(len(arguments))]


def set_context_variables(context: Context) -> None:
    """Give this thread the values of `context`, such as NumPy's print options and error mode."""
    for variable, value in context.items():
        variable.set(value)


def iterate_requests(
    request: Callable[[Argument], T], arguments: Iterable[Argument], *, read_ahead_count: int = 32
) -> Iterator[T]:
    """Yield `request(argument)` in order, with at most `read_ahead_count` results outstanding."""
    futures: deque[Future[T]] = deque()
    with closing(DaemonThreadPool(read_ahead_count, "read-ahead")) as pool:
        for argument in arguments:
            futures.append(pool.submit_task(partial(request, argument)))
            if len(futures) == read_ahead_count:
                yield futures.popleft().result()
        while futures:
            yield futures.popleft().result()


class DaemonThreadPool:
    """Starts tasks in submission order, in the most recently idle thread or else in a new one.

    Args:
        thread_count: The most threads. With None, every task starts at once.
        name: The suffix of the threads' name.
        shrinks: Whether a thread ends after `IDLE_TIMEOUT_SECONDS` without a task, instead of at
            `close`. Without a `thread_count`, it always does.
    """

    def __init__(self, thread_count: int | None, name: str, *, shrinks: bool = False) -> None:
        self._unstarted_count = math.inf if thread_count is None else thread_count
        self._idle_timeout_seconds = (
            IDLE_TIMEOUT_SECONDS if shrinks or thread_count is None else None
        )
        self._name = f"exactstream-{name}"
        self._is_closed = False
        self._lock = threading.RLock()  # A finalizer or signal handler may call `close`.
        self._waiting_tasks: deque[_Task] = deque()
        self._idle_inboxes: list[_Inbox] = []

    def submit_task(self, function: Callable[[], T]) -> Future[T]:
        """Return the future of `function()`, which is cancelled if the pool is closed.

        Raises:
            RuntimeError: A new thread is needed and cannot be started.
        """
        future: Future[T] = Future()
        task = (function, future)
        with self._lock:
            if self._is_closed:
                future.cancel()
                return future
            if self._idle_inboxes:
                self._idle_inboxes.pop().put(task)
                return future
            if self._unstarted_count <= 0:
                self._waiting_tasks.append(task)
                return future
            self._unstarted_count -= 1
            self._waiting_tasks.append(task)
            task = self._waiting_tasks.popleft()  # After `add_threads`, an earlier one can wait.
        self._create_thread().put(task)
        return future

    def close(self) -> None:
        """Running tasks finish in the background, and their threads then cancel the queued ones."""
        with self._lock:
            self._is_closed = True
            self.end_idle_threads()

    def add_threads(self, count: int) -> None:
        """Raise `thread_count`. The new threads start at the next submissions."""
        with self._lock:
            self._unstarted_count += count

    def end_idle_threads(self) -> None:
        with self._lock:
            self._unstarted_count += len(self._idle_inboxes)
            while self._idle_inboxes:
                self._idle_inboxes.pop().put(None)

    def _create_thread(self) -> _Inbox:
        """Start a thread that the caller has subtracted from `_unstarted_count`."""
        inbox: _Inbox = SimpleQueue()
        run_tasks = partial(self._run_tasks, inbox)
        try:
            threading.Thread(target=run_tasks, name=self._name, daemon=True).start()
        except RuntimeError:
            with self._lock:
                self._unstarted_count += 1
            raise
        return inbox

    def _assign_next_task(self, inbox: _Inbox) -> None:
        with self._lock:
            if self._waiting_tasks:
                inbox.put(self._waiting_tasks.popleft())
            elif self._is_closed:
                inbox.put(None)
            else:
                self._idle_inboxes.append(inbox)

    def _run_tasks(self, inbox: _Inbox) -> None:
        while task := self._wait_for_task(inbox):
            self._run_task(inbox, *task)
            del task  # An idle thread must not keep the last result in memory.

    def _wait_for_task(self, inbox: _Inbox) -> _Task | None:
        """Return the thread's next task, or None if the thread should end."""
        try:
            return inbox.get(timeout=self._idle_timeout_seconds)
        except Empty:
            with self._lock:
                if inbox not in self._idle_inboxes:  # A task arrived just after the timeout.
                    return inbox.get()
                self._idle_inboxes.remove(inbox)
                self._unstarted_count += 1
                return None

    def _run_task(self, inbox: _Inbox, function: Callable[[], T], future: Future[T]) -> None:
        if self._is_closed:
            future.cancel()
        if not future.set_running_or_notify_cancel():
            self._assign_next_task(inbox)
            return
        try:
            try:
                result = function()
            finally:  # Before the caller resumes, so that its next task finds this thread idle.
                self._assign_next_task(inbox)
        except BaseException as error:
            future.set_exception(error)
        else:
            future.set_result(result)
