"""An event loop in which no failure of a task or callback goes unnoticed."""

import asyncio
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path
from typing import Any

from exactstream.coordination.channel import get_heartbeat_seconds
from exactstream.coordination.transport.clock import RunningClock
from exactstream.options import TimeoutOptions
from exactstream.threads import DaemonThreadPool

_OWN_DIRECTORIES = (Path(__file__).parents[2], Path(asyncio.__file__).parent)


def _is_foreign_task(future: object) -> bool:
    """A library's finalizer, as in s3fs, can start a task in any thread that collects garbage."""
    coroutine = future.get_coro() if isinstance(future, asyncio.Task) else None
    code = getattr(coroutine, "cr_code", None)
    return code is not None and not any(
        map(Path(code.co_filename).is_relative_to, _OWN_DIRECTORIES)
    )


def submit_blocking_task(
    thread: DaemonThreadPool, function: Callable[[], Any], callback: Callable[[Future[Any]], None]
) -> asyncio.Future[Any]:
    """Run `function` in `thread`, and then `callback` in the running event loop."""
    future = thread.submit_task(function)

    def finish_task(task: asyncio.Future[Any]) -> None:
        if not task.cancelled():
            task.exception()  # Marks it as retrieved; `callback` handles it.
            callback(future)

    task = asyncio.wrap_future(future)
    task.add_done_callback(finish_task)
    return task


class SupervisedLoop:
    """Only `call_soon` and `submit_coroutine` are thread-safe.

    Args:
        check_timers: Called with the time of `clock`, at least once per heartbeat interval.
        handle_failure: Receives the exception of any task or callback. The loop keeps running.
        max_timer_seconds: The longest interval between two calls of `check_timers`.
    """

    def __init__(
        self,
        timeouts: TimeoutOptions,
        check_timers: Callable[[float], None],
        handle_failure: Callable[[BaseException], object],
        max_timer_seconds: float = 1.0,
    ) -> None:
        self._timer_seconds = min(max_timer_seconds, get_heartbeat_seconds(timeouts))
        # A busy iteration is no pause, however short the interval is.
        self.clock = RunningClock(
            2 * min(max(0.25, max_timer_seconds), get_heartbeat_seconds(timeouts))
        )
        self._check_timers = check_timers
        self._handle_failure = handle_failure
        self._tasks: set[asyncio.Task[None]] = set()
        self._loop = asyncio.SelectorEventLoop()
        self._loop.set_exception_handler(self._handle_loop_error)

    def run_until_complete(self, coroutine: Coroutine[Any, Any, None]) -> None:
        """Run `coroutine` in this thread, then cancel all tasks and close the loop."""
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            self._loop.call_later(self._timer_seconds, self._run_timers)
            runner.run(coroutine)

    def call_soon(self, function: Callable[..., object], *arguments: object) -> None:
        with suppress(RuntimeError):  # The loop is closed.
            self._loop.call_soon_threadsafe(function, *arguments)

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = self._loop.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    def watch_future(self, future: Future[None]) -> None:
        """Treat the exception of another thread's work like that of a task."""

        async def await_future() -> None:
            await asyncio.wrap_future(future)

        self.start_task(await_future())

    def submit_coroutine(self, coroutine: Coroutine[Any, Any, object]) -> Future[object]:
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop)

    def _run_timers(self) -> None:
        self._loop.call_later(self._timer_seconds, self._run_timers)
        self._check_timers(self.clock.get_time())

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.remove(task)
        if not task.cancelled() and (error := task.exception()):
            self._handle_failure(error)

    def _handle_loop_error(self, loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        # With "socket", `accept` failed for lack of resources, and asyncio tries it again.
        is_fatal = "socket" not in context and not _is_foreign_task(context.get("future"))
        if is_fatal and (error := context.get("exception")):
            self._handle_failure(error)
        else:
            loop.default_exception_handler(context)
