"""The thread that runs a worker's session, and on rank 0 the coordinator, over TCP."""

import asyncio
import logging
import random
import secrets
import threading
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any

from exactstream.checkpoint.run_log import RunLog
from exactstream.coordination.channel import Connection, get_heartbeat_seconds
from exactstream.coordination.messages import ErrorDescription, Leave, RunSettings
from exactstream.coordination.transport.clock import RunningClock
from exactstream.coordination.transport.framing import (
    MAX_FRAME_BYTES,
    LocalConnection,
    SocketConnection,
)
from exactstream.coordination.transport.rendezvous import Address, Rendezvous
from exactstream.coordination.transport.server import CoordinatorServer
from exactstream.coordination.worker import WorkerListener, WorkerSession
from exactstream.errors import CoordinationError
from exactstream.options import TimeoutOptions
from exactstream.threads import DaemonThreadPool

_CONNECT_SECONDS = 4.0
# A coordinator listens for as long as it lives, so refusals for this long mean that it has exited.
_REFUSAL_SECONDS = 10.0
_ERROR_LEAVE_SECONDS = 1.0
_WARNING_SECONDS = 30.0

logger = logging.getLogger(__name__)


class NetworkThread:
    """Other threads use `session` only through `call_soon`."""

    def __init__(
        self,
        settings: RunSettings,
        worker: int,
        timeouts: TimeoutOptions,
        listener: WorkerListener,
        rendezvous: Rendezvous | None,
        run_log: RunLog | None,
    ) -> None:
        """`rendezvous` is None for a single worker. Only worker 0 uses `run_log`."""
        self._timer_seconds = min(1.0, get_heartbeat_seconds(timeouts))
        self._clock = RunningClock(2 * self._timer_seconds)
        self.session = WorkerSession(settings, worker, secrets.token_hex(16), timeouts, listener, 0)
        self._listener = listener
        self._settings = settings
        self._worker = worker
        self._timeouts = timeouts
        self._rendezvous = rendezvous
        self._run_log = run_log
        self._server: CoordinatorServer | None = None
        self._address: Address | None = None
        self._tasks: set[asyncio.Task[None]] = set()
        self._random = random.Random()  # The global generator belongs to the training code.
        self._rendezvous_thread = DaemonThreadPool(1, "rendezvous")
        self._loop = asyncio.SelectorEventLoop()
        self._close_request: asyncio.Future[tuple[int, BaseException | None]] = (
            self._loop.create_future()
        )
        self._finished = asyncio.Event()
        self._thread = threading.Thread(target=self._run, name="exactstream-network", daemon=True)

    def start(self) -> None:
        self._thread.start()

    def call_soon(self, function: Callable[..., object], *arguments: object) -> None:
        with suppress(RuntimeError):  # The loop is closed.
            self._loop.call_soon_threadsafe(function, *arguments)

    def close(self, required_round: int, error: BaseException | None) -> None:
        """Leave the run. Without `error`, wait until the other ranks no longer need this one."""
        self.call_soon(self._close_request.set_result, (required_round, error))
        if threading.current_thread() is not self._thread:
            self._thread.join()

    def _run(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._serve())

    async def _serve(self) -> None:
        self._loop.set_exception_handler(self._handle_loop_error)
        if self._worker == 0:
            self._server = CoordinatorServer(
                self._settings, self._timeouts, self._run_log, self._clock
            )
            self._connect_locally(self._server)
            if self._rendezvous:
                thread = self._rendezvous_thread
                self._start_task(self._server.start_listening(self._rendezvous, thread))
        elif self._rendezvous:
            self._start_task(self._follow_address(self._rendezvous))
        self._start_task(self._run_timers())
        try:
            await self._leave_run(*await self._close_request)
        finally:
            self._finish_session(None)
            self._rendezvous_thread.close()
            if self._server:
                self._server.close()

    async def _leave_run(self, required_round: int, error: BaseException | None) -> None:
        leave = Leave(0, ErrorDescription.from_error(error)) if error else Leave(required_round)
        self.session.leave_run(leave, self._clock.get_time())
        if self._server:
            if not self.session.is_started:
                error = error or CoordinationError("the run had not started")
            await self._server.shut_down(error)
        elif not self.session.is_finished:
            with suppress(TimeoutError):
                timeout_seconds = _ERROR_LEAVE_SECONDS if error else None
                await asyncio.wait_for(self._finished.wait(), timeout_seconds)

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = self._loop.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.remove(task)
        if not task.cancelled() and isinstance(error := task.exception(), Exception):
            self._fail_run(error)

    def _handle_loop_error(self, loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        error = context.get("exception")
        if isinstance(error, Exception) and not isinstance(error, OSError):
            self._fail_run(error)
        else:
            loop.default_exception_handler(context)

    def _fail_run(self, error: Exception) -> None:
        if self._server:
            self._server.coordinator.abort_run(error)
        self._finish_session(error)

    def _finish_session(self, error: Exception | None) -> None:
        self.session.finish_session(error)
        self._finished.set()

    async def _run_timers(self) -> None:
        has_warned = False
        while True:
            await asyncio.sleep(self._timer_seconds)
            now = self._clock.get_time()
            self.session.check_timers(now)
            if self._server:
                self._server.check_timers(now)
                self._connect_locally(self._server)
            if self.session.is_finished:
                self._finished.set()
            elif self._get_wait_seconds(now) <= _WARNING_SECONDS:
                has_warned = False
            elif not has_warned:
                has_warned = True
                logger.warning("The run is waiting for %s", self.session.describe_awaited())

    def _get_wait_seconds(self, now: float) -> float:
        """Return how long this worker has been waiting for others, to start or in `next()`."""
        if not self.session.is_started:
            return now
        heartbeat = self._listener.get_heartbeat()
        return heartbeat.wait_seconds if heartbeat.is_waiting_for_peers else 0

    def _receive_frame(self, connection: Connection, frame: bytes) -> None:
        if connection is self.session.channel.connection:
            self.session.receive_frame(frame, self._clock.get_time())
            if self.session.is_finished:
                self._finished.set()

    def _handle_close(self, connection: Connection, reason: str) -> None:
        if connection is self.session.channel.connection:
            self.session.detach_connection(reason)

    def _connect_locally(self, server: CoordinatorServer) -> None:
        if not self.session.channel.connection and not self.session.is_finished:
            connection = LocalConnection(self._receive_frame, self._handle_close)
            server.connect_locally(connection)
            self.session.attach_connection(connection, server.token, self._clock.get_time())

    async def _wait_for_retry(self, start_time: float) -> None:
        """Retry quickly at first, and less often the more workers share the store or port."""
        shortest = min(0.25, 0.01 + self._settings.worker_count / 10_000)
        seconds = min(0.4, shortest + (self._clock.get_time() - start_time) / 10)
        await asyncio.sleep(seconds * self._random.uniform(0.5, 1.5))

    async def _follow_address(self, rendezvous: Rendezvous) -> None:
        """Until the run starts, stay connected to the coordinator that published last."""
        connector: asyncio.Task[None] | None = None
        read_time = 0.0
        while not (self.session.is_started or self.session.is_finished):
            now = self._clock.get_time()
            interval_seconds = get_heartbeat_seconds(self._timeouts)
            if not self.session.is_admitted or now - read_time > interval_seconds:
                read_time = now
                future = self._rendezvous_thread.submit_task(rendezvous.find_address)
                address = await asyncio.wrap_future(future)
                if address and address != self._address and not self.session.is_started:
                    if connector:
                        connector.cancel()
                    self._address = address
                    self.session.detach_connection("it does not answer")
                    connector = self._start_task(self._stay_connected(address))
            await self._wait_for_retry(0)

    async def _stay_connected(self, address: Address) -> None:
        admitted_time = unrefused_time = self._clock.get_time()
        while not self.session.is_finished:
            if self.session.is_admitted:
                await asyncio.sleep(self._timer_seconds)
                admitted_time = unrefused_time = self._clock.get_time()
                continue
            if self.session.channel.connection or await self._connect_socket(address):
                unrefused_time = self._clock.get_time()
            elif self.session.is_started and (
                self._clock.get_time() - unrefused_time > _REFUSAL_SECONDS
                or self._close_request.done()
            ):
                awaited = self.session.describe_awaited()
                self._finish_session(CoordinationError(f"{awaited} has exited"))
            await self._wait_for_retry(admitted_time)

    async def _connect_socket(self, address: Address) -> bool:
        """Try to attach a new connection. Return False if nothing listens at `address`."""
        host = address.get_connect_host()
        try:
            async with asyncio.timeout(_CONNECT_SECONDS):
                _, connection = await self._loop.create_connection(
                    lambda: SocketConnection(
                        self._receive_frame, self._handle_close, MAX_FRAME_BYTES
                    ),
                    host,
                    address.port,
                )
        except OSError as error:
            self.session.detach_connection(f"{host}:{address.port}: {error!r}")
            return not isinstance(error, ConnectionRefusedError)
        if self.session.is_finished:
            connection.close()
        else:
            self.session.attach_connection(connection, address.token, self._clock.get_time())
        return True
