"""What rank 0 does besides being a worker: it listens, announces and runs the coordinator."""

import asyncio
import logging
import secrets
import socket
from functools import partial

from exactstream.checkpoint.run_log import RunLog
from exactstream.coordination.channel import Connection
from exactstream.coordination.messages import RunSettings
from exactstream.coordination.transport.address import open_listening_socket
from exactstream.coordination.transport.announcer import Announcer
from exactstream.coordination.transport.event_loop import SupervisedLoop
from exactstream.coordination.transport.framing import CloseHandler, FrameHandler, LocalConnection
from exactstream.coordination.transport.rendezvous import Rendezvous
from exactstream.coordination.transport.server import CoordinatorServer
from exactstream.errors import ConfigurationError
from exactstream.options import TimeoutOptions

_WITHDRAWAL_SECONDS = 0.3

logger = logging.getLogger(__name__)


class CoordinatorHost:
    """Call the methods in the thread of `loop`, which receives all background failures."""

    def __init__(
        self,
        settings: RunSettings,
        timeouts: TimeoutOptions,
        rendezvous: Rendezvous,
        run_log: RunLog | None,
        loop: SupervisedLoop,
    ) -> None:
        self.token = secrets.token_hex(16)
        self._worker_count = settings.worker_count
        self._timeouts = timeouts
        self._rendezvous = rendezvous
        self._loop = loop
        self._create_server = partial(
            CoordinatorServer, settings, self.token, timeouts, run_log, loop.clock
        )
        self._server: CoordinatorServer | None = None
        self._announcer: Announcer | None = None

    def start_coordinator(self) -> None:
        self._server = server = self._create_server()
        if self._worker_count == 1 and not self._rendezvous.in_checkpoints:
            return
        listening_socket = self._open_socket()
        self._announcer = Announcer(
            self._rendezvous,
            self._timeouts,
            partial(self._loop.call_soon, server.coordinator.set_start_blocker),
            partial(self._loop.call_soon, server.coordinator.disconnect_waiting_workers),
        )
        self._loop.start_task(self._serve_workers(server, self._announcer, listening_socket))

    def open_connection(self, handle_frame: FrameHandler, handle_close: CloseHandler) -> Connection:
        """Return a connection for rank 0's own session."""
        connection = LocalConnection(handle_frame, handle_close)
        assert self._server
        self._server.connect_locally(connection)
        return connection

    def handle_start(self) -> None:
        if self._announcer:
            self._announcer.handle_start()

    def check_timers(self, now: float) -> None:
        if self._server:
            self._server.check_timers(now)

    def abort_run(self, error: BaseException) -> None:
        if self._server:
            self._server.coordinator.abort_run(error)

    async def end_run(self, error: BaseException | None, release_seconds: float) -> None:
        if self._server:
            await self._server.end_run(error, release_seconds)
        if self._announcer:
            withdrawal = asyncio.wrap_future(self._announcer.withdraw_address())
            await asyncio.wait([withdrawal], timeout=_WITHDRAWAL_SECONDS)

    def has_unfinished_workers(self) -> bool:
        return self._server is not None and self._server.has_unfinished_workers()

    async def finish_serving(self) -> None:
        if self._server:
            await self._server.finish_serving()

    def close(self) -> None:
        if self._server:
            self._server.close()

    def _open_socket(self) -> socket.socket | None:
        try:
            return open_listening_socket(self._worker_count)
        except (OSError, ConfigurationError) as error:
            if self._worker_count > 1:
                raise
            logger.warning("A later launch will end this run, which cannot listen: %s", error)
            return None

    async def _serve_workers(
        self,
        server: CoordinatorServer,
        announcer: Announcer,
        listening_socket: socket.socket | None,
    ) -> None:
        port = listening_socket.getsockname()[1] if listening_socket else None
        announcement = asyncio.wrap_future(announcer.start_announcing(port, self.token))
        if listening_socket:
            task = self._loop.start_task(server.accept_workers(listening_socket))
            task.add_done_callback(lambda _: listening_socket.close())
        await announcement
