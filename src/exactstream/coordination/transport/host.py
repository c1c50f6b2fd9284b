"""What rank 0 does besides being a worker: it listens, publishes and runs the coordinator."""

import asyncio
import logging
import secrets
import socket
from functools import partial

from exactstream.checkpoint.run_log import RunLog
from exactstream.coordination.messages import RunSettings
from exactstream.coordination.transport.address import Address, open_listening_socket
from exactstream.coordination.transport.coordinator_process import CoordinatorProcess
from exactstream.coordination.transport.event_loop import SupervisedLoop
from exactstream.coordination.transport.framing import CloseHandler, FrameHandler, LocalConnection
from exactstream.coordination.transport.relay_process import choose_relay_count
from exactstream.coordination.transport.rendezvous import Rendezvous
from exactstream.coordination.transport.run_publisher import RunAddressPublisher
from exactstream.coordination.transport.server import CoordinatorServer
from exactstream.errors import (
    ConfigurationError,
    CoordinationError,
    TooManyBadRowsError,
    describe_error,
)
from exactstream.ipc.child_process import ChildProcess
from exactstream.options import LoaderOptions

_WITHDRAWAL_SECONDS = 0.3

logger = logging.getLogger(__name__)


class CoordinatorHost:
    """Starts the coordinator. Create and use it in the thread of `loop`, which gets its failures.

    Args:
        child: The process for the coordinator. With None, the coordinator runs in `loop`.

    Attributes:
        process_address: Where rank 0's own session connects, if the coordinator is a process.
    """

    def __init__(
        self,
        settings: RunSettings,
        options: LoaderOptions,
        rendezvous: Rendezvous,
        run_log: RunLog | None,
        loop: SupervisedLoop,
        child: ChildProcess | None,
    ) -> None:
        self.token = secrets.token_hex(16)
        self.process_address: Address | None = None
        relay_count = choose_relay_count(settings.worker_count)
        create_server = partial(
            CoordinatorServer, settings, self.token, options.timeouts, relay_count
        )
        listening_socket, process = _open_socket(settings), None
        host, port = listening_socket.getsockname()[:2] if listening_socket else ("", 0)
        if listening_socket and child:
            process = CoordinatorProcess(
                child,
                create_server,
                options.timeouts,
                run_log,
                options.storage,
                listening_socket,
                loop,
            )
            host = "127.0.0.1" if host in ("0.0.0.0", "::") else host
            self.process_address = Address((host,), port, self.token, 0)
        self.server = process or create_server(run_log, loop.clock)
        self._publisher = RunAddressPublisher(
            rendezvous,
            options.timeouts,
            partial(loop.call_soon, self.server.set_start_blocker),
            partial(loop.call_soon, self.server.disconnect_waiting_workers),
        )
        loop.watch_future(self._publisher.start_publishing(port or None, self.token))
        if listening_socket:
            task = loop.start_task(self.server.accept_workers(listening_socket))
            task.add_done_callback(lambda _: listening_socket.close())

    def connect_locally(
        self, handle_frame: FrameHandler, handle_close: CloseHandler
    ) -> LocalConnection | None:
        """Return a connection for rank 0's own session, unless it must use `process_address`."""
        if isinstance(self.server, CoordinatorProcess):
            return None
        self.server.connect_locally(connection := LocalConnection(handle_frame, handle_close))
        return connection

    def handle_start(self) -> None:
        self._publisher.handle_start()

    async def end_run(
        self, error: BaseException | None, release_seconds: float, late_worker_seconds: float
    ) -> bool:
        """See `CoordinatorServer.end_run`. If rank 0 closes because of `error`, all ranks raise."""
        if error:
            message = f"rank 0 closed after {describe_error(error)}"
            is_data_error = isinstance(error, TooManyBadRowsError)  # It concerns every rank alike.
            self.server.abort_run(error if is_data_error else CoordinationError(message))
        try:
            return await self.server.end_run(release_seconds, late_worker_seconds)
        finally:
            withdrawal = asyncio.wrap_future(self._publisher.withdraw_address())
            await asyncio.wait([withdrawal], timeout=_WITHDRAWAL_SECONDS)


def _open_socket(settings: RunSettings) -> socket.socket | None:
    """A single worker listens only for later launches, and can do without."""
    if settings.worker_count > 1:
        return open_listening_socket(settings.worker_count)
    try:
        return open_listening_socket(1) if settings.saves_checkpoints else None
    except (OSError, ConfigurationError) as error:
        logger.warning("A later launch will end this run, which cannot listen: %s", error)
        return None
