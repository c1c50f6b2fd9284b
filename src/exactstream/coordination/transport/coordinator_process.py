"""Rank 0's side of a coordinator that runs in a process of its own, away from the trainer's GIL."""

import asyncio
import socket
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any

from exactstream.checkpoint.run_log import RunLog
from exactstream.coordination.messages import ErrorDescription
from exactstream.coordination.transport.event_loop import SupervisedLoop
from exactstream.coordination.transport.log_transfer import LogSender
from exactstream.coordination.transport.server import CoordinatorServer
from exactstream.errors import CoordinationError
from exactstream.ipc.child_process import ChildProcess
from exactstream.ipc.rpc import LinkClosedError
from exactstream.options import TimeoutOptions
from exactstream.storage import StorageOptions

_PING_SECONDS = 15.0
_HANG_SECONDS = 30.0


class _RankZeroService(LogSender):
    """Has a public method for each message of the child. Storage requests run in `thread_pool`."""

    def __init__(self, run_log: RunLog | None, fail_run: Callable[[str], None]) -> None:
        super().__init__(run_log.store if run_log else None)
        self.fail_run = fail_run
        if run_log:
            self._run_log = run_log
            self._resume_point = self.thread_pool.submit_task(run_log.read_resume_point)

    def read_resume_point(self) -> Future[bytes]:
        return self.thread_pool.submit_task(lambda: self.pickle_value(self._resume_point.result()))

    def start_run(self) -> Future[bytes]:
        """Return the pickled log, and the resume point if it has changed."""
        return self.thread_pool.submit_task(self._append_start_record)

    def _append_start_record(self) -> bytes:
        point = self._run_log.start_run(self._resume_point.result())
        newer_point = None if point is self._resume_point.result() else point
        return self.pickle_value((self._run_log, newer_point))


class CoordinatorProcess:
    """Runs a `CoordinatorServer` in `process`, and forwards its methods.

    The process holds the run's state, so `accept_workers` raises if it exits or hangs.
    """

    def __init__(
        self,
        process: ChildProcess,
        create_server: Callable[..., CoordinatorServer],
        timeouts: TimeoutOptions,
        run_log: RunLog | None,
        storage_options: StorageOptions | None,
        listening_socket: socket.socket,
        loop: SupervisedLoop,
    ) -> None:
        self._process = process
        self._loop = loop
        self._problem: asyncio.Future[str] = asyncio.Future()
        self._service = _RankZeroService(run_log, self._fail_run)
        self._call_server = partial(process.link.start_call, "call_server")
        location = run_log.store.location if run_log else None
        process.link.send_message(
            "run_server",
            create_server,
            timeouts,
            location,
            storage_options,
            files=[listening_socket],
        )
        process.link.start_receiving(self._service, self._handle_link_error)
        self._ping: Future[Any] | None = None
        self._ping_time = loop.clock.get_time()

    async def accept_workers(self, listening_socket: socket.socket) -> None:
        problem = await asyncio.shield(self._problem)
        self._process.close()
        raise CoordinationError(f"the coordinator process of rank 0 {problem}")

    def set_start_blocker(self, description: str | None) -> None:
        self._call_server("set_start_blocker", description)

    def disconnect_waiting_workers(self) -> None:
        self._call_server("disconnect_waiting_workers")

    def abort_run(self, error: BaseException) -> None:
        self._call_server("abort_run", ErrorDescription.from_error(error).to_error())

    def check_timers(self, now: float) -> None:
        if self._ping and not self._ping.done():
            if now - self._ping_time > _HANG_SECONDS:
                self._set_problem(f"did not answer for {_HANG_SECONDS:g} s")
        elif now - self._ping_time > _PING_SECONDS:
            self._ping, self._ping_time = self._call_server("has_unfinished_workers"), now

    async def end_run(self, release_seconds: float, late_worker_seconds: float) -> bool:
        return bool(await self._await_call("end_run", release_seconds, late_worker_seconds))

    async def list_absent_workers(self) -> list[int]:
        return list(await self._await_call("list_absent_workers") or ())

    async def finish_serving(self) -> None:
        await self._await_call("finish_serving")

    def close(self) -> None:
        self._process.close()
        self._service.thread_pool.close()

    async def _await_call(self, name: str, *arguments: object) -> Any:
        """Return the result, or None if the process fails first."""
        call = asyncio.wrap_future(self._call_server(name, *arguments))
        await asyncio.wait([call, self._problem], return_when=asyncio.FIRST_COMPLETED)
        return call.result() if call.done() else None

    def _set_problem(self, problem: str) -> None:
        if not self._problem.done():
            self._problem.set_result(problem)

    # Other threads call the remaining methods.

    def _handle_link_error(self, error: Exception) -> None:
        has_exited = isinstance(error, LinkClosedError)
        self._loop.call_soon(self._set_problem, "exited" if has_exited else f"failed: {error!r}")

    def _fail_run(self, cause: str) -> None:
        self._loop.call_soon(self._set_problem, f"failed: {cause}")
