"""Rank 0's side of a coordinator that runs in a process of its own, away from the trainer's GIL."""

import asyncio
import socket
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from multiprocessing.reduction import send_handle
from types import FunctionType, MethodType
from typing import Any

from exactstream.checkpoint.run_log import ResumePoint, RunLog
from exactstream.coordination.messages import ErrorDescription
from exactstream.coordination.transport.coordinator_child import (
    STORE_REFERENCE,
    ChildSettings,
)
from exactstream.coordination.transport.early_start import take_coordinator_process
from exactstream.coordination.transport.event_loop import SupervisedLoop
from exactstream.coordination.transport.remote_calls import RemoteCalls, pickle_with_references
from exactstream.coordination.transport.server import ServerSettings
from exactstream.errors import CoordinationError
from exactstream.ipc.child_process import handle_log_record
from exactstream.storage import StorageOptions
from exactstream.threads import DaemonThreadPool

_PING_SECONDS = 15.0
_HANG_SECONDS = 30.0


class _RunLogService:
    """The calls of the child's `_TransferredRunLog`."""

    def __init__(self, run_log: RunLog, thread_pool: DaemonThreadPool) -> None:
        self._run_log = run_log
        self._resume_point = thread_pool.submit_task(run_log.read_resume_point)
        self._functions: list[Callable[..., object]] = []

    def read_resume_point(self) -> ResumePoint:
        return self._resume_point.result()

    def start_run(self) -> tuple[bytes, ResumePoint | None]:
        """Return the pickled log, and the resume point if it has changed."""
        point = self._run_log.start_run(self.read_resume_point())
        pickled_log = pickle_with_references(self._run_log, self._get_reference)
        return pickled_log, None if point is self.read_resume_point() else point

    def call_function(self, function_index: int, *arguments: object) -> object:
        return self._functions[function_index](*arguments)

    def _get_reference(self, part: object) -> object:
        if isinstance(part, partial | MethodType) or (
            isinstance(part, FunctionType) and part.__module__.startswith("exactstream.")
        ):
            self._functions.append(part)
            return len(self._functions) - 1
        return STORE_REFERENCE if part is self._run_log.store else None


class CoordinatorProcess:
    """Starts the process, and forwards the methods of `CoordinatorServer` to it.

    The process holds the run's state, so `accept_workers` raises if it exits or hangs.

    Raises:
        OSError: The process could not be started.
    """

    def __init__(
        self,
        settings: ServerSettings,
        run_log: RunLog | None,
        storage_options: StorageOptions | None,
        listening_socket: socket.socket,
        loop: SupervisedLoop,
    ) -> None:
        self._process, link = take_coordinator_process()
        send_handle(link, listening_socket.fileno(), self._process.pid)
        self._loop = loop
        self._problem: asyncio.Future[str] = asyncio.Future()
        self._thread_pool = DaemonThreadPool(None, "coordinator")
        self._log_service = _RunLogService(run_log, self._thread_pool) if run_log else None
        self._calls = RemoteCalls(link, self._start_call, self._handle_close)
        location = run_log.store.location if run_log else None
        self._calls.call_peer("configure", ChildSettings(settings, location, storage_options))
        self._calls.start_receiving()
        self._ping: Future[Any] | None = None
        self._ping_time = loop.clock.get_time()

    async def accept_workers(self, listening_socket: socket.socket) -> None:
        problem = await asyncio.shield(self._problem)
        self._process.kill()
        raise CoordinationError(f"the coordinator process of rank 0 {problem}")

    def set_start_blocker(self, description: str | None) -> None:
        self._calls.call_peer("set_start_blocker", description)

    def disconnect_waiting_workers(self) -> None:
        self._calls.call_peer("disconnect_waiting_workers")

    def abort_run(self, error: BaseException) -> None:
        self._calls.call_peer("abort_run", ErrorDescription.from_error(error).to_error())

    def check_timers(self, now: float) -> None:
        if self._ping and not self._ping.done():
            if now - self._ping_time > _HANG_SECONDS:
                self._set_problem(f"did not answer for {_HANG_SECONDS:g} s")
        elif now - self._ping_time > _PING_SECONDS:
            self._ping, self._ping_time = self._calls.call_peer("has_unfinished_workers"), now

    async def end_run(self, release_seconds: float, late_worker_seconds: float) -> bool:
        return bool(await self._await_call("end_run", release_seconds, late_worker_seconds))

    async def finish_serving(self) -> None:
        await self._await_call("finish_serving")

    def close(self) -> None:
        self._process.kill()
        self._process.wait()
        self._thread_pool.close()

    async def _await_call(self, name: str, *arguments: object) -> object:
        """Return the result, or None if the process fails first."""
        call = asyncio.wrap_future(self._calls.call_peer(name, *arguments))
        await asyncio.wait([call, self._problem], return_when=asyncio.FIRST_COMPLETED)
        return call.result() if call.done() else None

    def _set_problem(self, problem: str) -> None:
        if not self._problem.done():
            self._problem.set_result(problem)

    # Other threads call the remaining methods.

    def _handle_close(self, error: BaseException) -> None:
        has_exited = isinstance(error, EOFError | ConnectionError)
        self._loop.call_soon(self._set_problem, "exited" if has_exited else f"failed: {error!r}")

    def _start_call(self, name: str, arguments: tuple[Any, ...]) -> Future[Any]:
        functions = {"fail_run": self._fail_run, "handle_log_record": handle_log_record}
        function: Any = functions.get(name) or getattr(self._log_service, name)
        return self._thread_pool.submit_task(partial(function, *arguments))

    def _fail_run(self, cause: str) -> None:
        self._loop.call_soon(self._set_problem, f"failed: {cause}")
