"""The thread that runs a worker's session, and on rank 0 the coordinator, over TCP."""

import asyncio
import logging
import math
import secrets
import socket
import threading
import time
from collections.abc import Callable, Coroutine
from contextlib import closing, suppress
from functools import partial
from typing import TYPE_CHECKING, Any

from exactstream.coordination.channel import Connection
from exactstream.coordination.coordinator.membership import REPLACEMENT_REMEDY
from exactstream.coordination.messages import ErrorDescription, Leave, RunSettings
from exactstream.coordination.transport.address import open_exchange_socket
from exactstream.coordination.transport.connector import Connector
from exactstream.coordination.transport.event_loop import SupervisedLoop
from exactstream.coordination.transport.failure_record import FailureRecord, start_writing_failure
from exactstream.coordination.transport.framing import MAX_FRAME_BYTES, SocketConnection
from exactstream.coordination.transport.rendezvous import Rendezvous
from exactstream.coordination.worker.session import WorkerListener, WorkerSession
from exactstream.errors import ConfigurationError, CoordinationError, LaunchError
from exactstream.ipc.broken_pipes import block_pipe_signal
from exactstream.ipc.child_process import ChildProcess
from exactstream.options import LoaderOptions
from exactstream.threads import DaemonThreadPool

if TYPE_CHECKING:
    from exactstream.checkpoint.run_log import RunLog
    from exactstream.coordination.transport.host import CoordinatorHost

# Larger jobs get a coordinator process. journal/coordinator-process.md has the measurements.
MAX_IN_PROCESS_WORKER_COUNT = 8
# The timeout for the coordinator's answer to a worker that leaves after an error.
_ERROR_LEAVE_SECONDS = 0.5
_CLOSING_HEARTBEAT_DELAYS_SECONDS = (0.05, 0.6)
_TEARDOWN_SECONDS = 5.0  # Closing the event loop waits for every task and name lookup.
_WARNING_SECONDS = 30.0
_CONTINUED_STEP_COUNT = 3  # Rank 0 of a lock-step job can take one more step after a loss.

logger = logging.getLogger(__name__)


class RestartRequest(BaseException):
    """The reason to close a refused run that all workers replace, once each has been refused."""


def start_coordinator_process(worker: int, worker_count: int) -> ChildProcess | None:
    """Return the process for a `NetworkThread`, if it needs one. Call this before slow work."""
    if worker == 0 and worker_count > MAX_IN_PROCESS_WORKER_COUNT:
        try:
            return ChildProcess(f"{__package__}.coordinator_child:run_coordinator")
        except OSError as error:
            logger.warning("No coordinator process started, so rank 0 does its work: %s", error)
    return None


class NetworkThread:
    """Runs a worker's `WorkerSession` and its connection in an event loop.

    Other threads use `session` only through `call_soon`.

    Any failure in this thread finishes the session, and so reaches `listener.finish_session`.
    Only worker 0 uses `run_log` and `coordinator_process`, which this thread closes. Another thread
    calls `check_launch` with the workers that are still absent after `launch_error_seconds`. It
    raises, or returns the session's `start_hint`. With `has_launch_id`, any coordinator that this
    worker finds belongs to its own launch.
    """

    def __init__(
        self,
        settings: RunSettings,
        worker: int,
        options: LoaderOptions,
        listener: WorkerListener,
        rendezvous: Rendezvous,
        run_log: "RunLog | None",
        coordinator_process: ChildProcess | None = None,
        check_launch: Callable[[list[int]], str] | None = None,
        *,
        has_launch_id: bool = False,
    ) -> None:
        timeouts = options.timeouts
        nonce, host_name = secrets.token_hex(16), socket.gethostname()
        self.session = WorkerSession(settings, worker, nonce, timeouts, listener, 0, host_name)
        self._listener = listener
        self._settings = settings
        self._worker = worker
        self._options = options
        self._run_log = run_log
        self._coordinator_process = coordinator_process
        self._rendezvous = rendezvous
        self._check_launch, self._has_launch_id = check_launch, has_launch_id
        self._create_time = time.time()
        self._loop = SupervisedLoop(timeouts, self._check_timers, self._fail_run)
        self._connector = Connector(
            self.session, settings.worker_count, self._loop, self._create_connection
        )
        self._host: CoordinatorHost | None = None
        self._has_warned = False
        self._replacement_time, self._late_problems = math.inf, set[str]()
        self._finished = asyncio.Event()
        self._close_requests: asyncio.Queue[tuple[Leave, BaseException | None, float]] = (
            asyncio.Queue()
        )
        self._closed = threading.Event()
        self._is_lingering = False
        self._thread = threading.Thread(target=self._run, name="exactstream-network", daemon=True)

    def start(self) -> None:
        self._thread.start()

    def call_soon(self, function: Callable[..., object], *arguments: object) -> None:
        self._loop.call_soon(function, *arguments)

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Call this only in the network thread."""
        return self._loop.start_task(coroutine)

    def open_exchange_socket(self) -> tuple[socket.socket, tuple[str, int]]:
        return open_exchange_socket(self._connector.local_host if self._worker else None)

    def notify_closing(self, *, is_failing: bool) -> None:
        """Stop waiting for peers that have exited. With `is_failing`, a hangup proves that."""
        self.call_soon(self._notify_closing, is_failing)

    def close(
        self, leave: Leave, error: BaseException | None, release_seconds: float | None = None
    ) -> None:
        """Leave the run.

        Without `error`, wait up to `release_seconds` (by default `peer_seconds`) until the other
        ranks have what `leave` requires. If some do not answer, rank 0 goes on serving them in
        the background for two idle timeouts, which delays the exit of its process.
        """
        seconds = min(self._options.timeouts.peer_seconds, release_seconds or math.inf)
        self.call_soon(self._close_requests.put_nowait, (leave, error, seconds))
        if threading.current_thread() is self._thread:
            return
        self._closed.wait()
        if self._is_lingering and threading.main_thread().is_alive():
            name = "exactstream-linger"
            threading.Thread(target=self._thread.join, name=name, daemon=False).start()
        else:
            self._thread.join(None if self._is_lingering else _TEARDOWN_SECONDS)

    def _run(self) -> None:
        block_pipe_signal()
        try:
            self._loop.run_until_complete(self._serve())
        except BaseException as error:
            self.session.finish_session(_convert_error(error))
        finally:
            if self._coordinator_process:
                self._coordinator_process.close()
            self._closed.set()

    async def _serve(self) -> None:
        # A close request can be queued already, and `_leave_run` must find `_host` to stop it.
        await asyncio.wait([self._loop.start_task(self._join_run())])
        if self._check_launch:
            self._loop.start_task(self._check_absent_workers(self._check_launch))
        try:
            close_request = await self._close_requests.get()
            failure_time = self._create_time if self._settings.constructor_error else time.time()
            is_lingering = await self._leave_run(*close_request)
            if not isinstance(close_request[1], KeyboardInterrupt):
                await self._store_launch_error(failure_time)
            self._finish_session(None)
            if self._host and is_lingering:
                self._is_lingering = True
                self._closed.set()
                await self._host.server.finish_serving()
        finally:
            if self._host:
                self._host.server.close()
        self._closed.set()

    async def _join_run(self) -> None:
        if self._worker:
            self._connector.start_lookups(self._rendezvous)
            return
        # The other workers start sooner without the coordinator's modules.
        from exactstream.coordination.transport.host import CoordinatorHost

        self._host = CoordinatorHost(
            self._settings,
            self._options,
            self._rendezvous,
            self._run_log,
            self._loop,
            self._coordinator_process,
        )
        if self._host.process_address:
            self._connector.connect_to(self._host.process_address)
        self._connect_locally(self._host)

    async def _list_absent_workers(self) -> list[int]:
        if self._host:
            return await self._host.server.list_absent_workers()
        return [] if self.session.channel.admission_count else [0]

    async def _check_absent_workers(self, check_launch: Callable[[list[int]], str]) -> None:
        await asyncio.sleep(self._options.timeouts.launch_error_seconds)
        if not self.session.is_finished and (workers := await self._list_absent_workers()):
            with closing(DaemonThreadPool(1, "rendezvous")) as thread:
                future = thread.submit_task(partial(check_launch, workers))
                self.session.start_hint = await asyncio.wrap_future(future)

    async def _store_launch_error(self, failure_time: float) -> None:
        session, rendezvous = self.session, self._rendezvous.in_store
        error = self._settings.constructor_error
        is_refusal = isinstance(session.error, ConfigurationError | LaunchError)
        if self._host and session.error and (is_refusal or not session.is_started):
            error = error or ErrorDescription.from_error(session.error)
        if error and rendezvous and (workers := await self._list_absent_workers()):
            digest = self._settings.compute_digest()
            record = FailureRecord(
                rendezvous.key, digest, error, failure_time, self._worker, workers
            )
            write = asyncio.wrap_future(start_writing_failure(rendezvous, record))
            await asyncio.wait([write], timeout=_TEARDOWN_SECONDS)

    def _notify_closing(self, is_failing: bool) -> None:
        self.session.is_closing, self.session.is_failing = True, is_failing
        for delay_seconds in _CLOSING_HEARTBEAT_DELAYS_SECONDS if is_failing else ():
            asyncio.get_running_loop().call_later(delay_seconds, self.session.send_heartbeat)

    async def _leave_run(
        self, leave: Leave, error: BaseException | None, release_seconds: float
    ) -> bool:
        """Return whether the coordinator must go on serving."""
        leave = Leave(0, ErrorDescription.from_error(error)) if error else leave
        if isinstance(error, Exception):
            self._report_start_failure(error)
        self.session.leave_run(leave, self._loop.clock.get_time())
        if self._host:
            if not self.session.is_started:
                error = error or CoordinationError("the run had not started")
            late_worker_seconds = self._choose_late_worker_timeout(error)
            return await self._host.end_run(error, release_seconds, late_worker_seconds)
        if not self.session.is_finished:
            is_needed = leave.required_round > self.session.confirmed_round or leave.required_step
            with suppress(TimeoutError):
                timeout_seconds = release_seconds if is_needed else _ERROR_LEAVE_SECONDS
                await asyncio.wait_for(self._finished.wait(), timeout_seconds)
        return False

    def _choose_late_worker_timeout(self, error: BaseException | None) -> float:
        timeouts = self._options.timeouts
        if isinstance(error, KeyboardInterrupt):
            return 0
        if isinstance(error, RestartRequest):
            return timeouts.join_seconds
        return min(timeouts.launch_error_seconds, timeouts.join_seconds)

    def _report_start_failure(self, error: BaseException) -> None:
        """Abort a run that has not started, which would otherwise wait for this rank to return."""
        if self._worker and self.session.channel.is_admitted and not self.session.is_started:
            self.session.channel.send_message(Leave(0, ErrorDescription.from_error(error)))

    def _fail_run(self, error: BaseException) -> None:
        self._report_start_failure(error)
        self._finish_session(_convert_error(error))
        if self._host:
            self._host.server.abort_run(error)

    def _finish_session(self, error: Exception | None) -> None:
        self.session.finish_session(error)
        self._handle_session_change()

    def _handle_session_change(self) -> None:
        self._connector.handle_session_change()
        if self._host and self.session.is_started:
            self._host.handle_start()
        if self.session.is_finished:
            self._finished.set()

    def _check_timers(self, now: float) -> None:
        self.session.check_timers(now)
        if self._host:
            self._host.server.check_timers(now)
            self._connect_locally(self._host)
        self._handle_session_change()
        problem = self.session.channel.problem
        if problem.endswith(REPLACEMENT_REMEDY) and not self.session.is_started:
            self._handle_replacement(problem, now)
        if self.session.is_finished or self._get_wait_seconds(now) <= _WARNING_SECONDS:
            self._has_warned = False
        elif not (self._has_warned or self._is_wait_logged_elsewhere):
            self._has_warned = True
            logger.warning("The run is waiting for %s", self.session.describe_awaited())

    def _handle_replacement(self, problem: str, now: float) -> None:
        """An early worker of a new launch gets the same answer, while the old run is blocked."""
        if self._has_launch_id:
            remedy = "Give each new launch another EXACTSTREAM_RUN_ID"
            self._finish_session(CoordinationError(f"{problem}. {remedy}"))
        elif self._replacement_time == math.inf:
            timeouts = self._options.timeouts
            self._replacement_time = now + min(
                timeouts.launch_error_seconds, timeouts.join_seconds / 4
            )
            logger.warning("%s. This worker waits for the rank 0 of a new launch", problem)
        elif now >= self._replacement_time:
            self._late_problems.add(problem)  # Each names another step.
            if len(self._late_problems) >= _CONTINUED_STEP_COUNT:
                self._finish_session(
                    CoordinationError(f"the run continues without this rank: {problem}")
                )

    @property
    def _is_wait_logged_elsewhere(self) -> bool:
        """Rank 0 logs who is missing from a launch, and each local leader a missing rank 0.

        The coordinator logs the stalls of a started run.
        """
        if self.session.is_started:
            return self.session.stall is not None and self.session.channel.is_admitted
        is_answered = self.session.channel.is_admitted or self._connector.is_waiting_for_leader
        return is_answered and self._worker > 0

    def _get_wait_seconds(self, now: float) -> float:
        """Return how long this worker has been waiting for others, to start or in `next()`."""
        if not self.session.is_started:
            return now
        heartbeat = self._listener.get_heartbeat()
        return heartbeat.wait_seconds if heartbeat.is_waiting_for_peers else 0

    def _create_connection(self) -> SocketConnection:
        return SocketConnection(
            self._receive_frame,
            self._handle_close,
            MAX_FRAME_BYTES,
            handle_partial_frame=self._handle_partial_frame,
        )

    def _handle_partial_frame(self, connection: Connection) -> None:
        """On a slow link, a new connection would only restart the transfer of a large frame."""
        if connection is self.session.channel.connection:
            self.session.channel.extend_answer_deadline(self._loop.clock.get_time())

    def _receive_frame(self, connection: Connection, frame: bytes) -> None:
        if connection is self.session.channel.connection:
            try:
                self.session.receive_frame(frame, self._loop.clock.get_time())
            except OSError as error:  # asyncio would take it for a failure of the socket.
                self._fail_run(error)
            self._handle_session_change()

    def _handle_close(self, connection: Connection, reason: str) -> None:
        self.session.channel.detach_connection(connection, reason)
        self._handle_session_change()

    def _connect_locally(self, host: "CoordinatorHost") -> None:
        if self.session.needs_connection and (
            connection := host.connect_locally(self._receive_frame, self._handle_close)
        ):
            self.session.attach_connection(connection, host.token, self._loop.clock.get_time())


def _convert_error(error: BaseException) -> Exception:
    if isinstance(error, Exception):
        return error
    return CoordinationError(f"the network thread failed: {error!r}")
