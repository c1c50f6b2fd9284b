"""Runs the coordinator's state machine in an event loop, with a listening socket and storage."""

import asyncio
import errno
import logging
import os
import resource
import secrets
import socket
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import closing, suppress
from functools import partial
from typing import Any

from exactstream.checkpoint.run_log import RunLog
from exactstream.coordination.channel import Connection, get_heartbeat_seconds, get_silence_seconds
from exactstream.coordination.coordinator import Coordinator
from exactstream.coordination.messages import RunSettings
from exactstream.coordination.transport.clock import RunningClock
from exactstream.coordination.transport.framing import (
    MAX_JOIN_BYTES,
    LocalConnection,
    SocketConnection,
)
from exactstream.coordination.transport.relay_process import (
    RelayedConnection,
    RelayProcess,
    choose_relay_count,
)
from exactstream.coordination.transport.rendezvous import Address, Rendezvous, get_configured_host
from exactstream.errors import ConfigurationError, CoordinationError
from exactstream.options import TimeoutOptions
from exactstream.threads import DaemonThreadPool

_PORT_COUNT = 16  # From EXACTSTREAM_PORT on, since each open loader has a coordinator.
_LINGER_SECONDS = 5.0
_PROBE_SECONDS = 4.0
_POLL_SECONDS = 0.005

logger = logging.getLogger(__name__)


class CoordinatorServer:
    """Create and use it in the event loop's thread."""

    def __init__(
        self,
        settings: RunSettings,
        timeouts: TimeoutOptions,
        run_log: RunLog | None,
        clock: RunningClock,
    ) -> None:
        self.token = secrets.token_hex(16)
        self._settings = settings
        self._timeouts = timeouts
        self._clock = clock
        self._listening_task: asyncio.Task[None] | None = None
        self._is_direct = asyncio.Event()  # Whether this process accepts connections itself.
        self._new_connections: dict[SocketConnection | RelayedConnection, float] = {}
        self._storage_thread = DaemonThreadPool(1, "commit")
        self._last_task: asyncio.Future[Any] | None = None
        self.coordinator = Coordinator(settings, self.token, timeouts, run_log, self._submit_task)

    async def start_listening(self, rendezvous: Rendezvous, thread: DaemonThreadPool) -> None:
        _raise_descriptor_limit(self._settings.worker_count)
        listening_socket = _bind_socket()
        self._listening_task = asyncio.create_task(self._accept_workers(listening_socket))
        port = listening_socket.getsockname()[1]
        publish_address = partial(rendezvous.publish_address, port, self.token)
        await asyncio.wrap_future(thread.submit_task(publish_address))
        # The write of an earlier launch's address can take effect after this one.
        while True:
            await asyncio.sleep(get_heartbeat_seconds(self._timeouts))
            membership = self.coordinator.membership
            if self.coordinator.error or (membership.is_complete and membership.is_fixed):
                return
            address = await asyncio.wrap_future(thread.submit_task(rendezvous.find_address))
            if not (address and (address.token == self.token or await _is_listening(address))):
                await asyncio.wrap_future(thread.submit_task(publish_address))

    def connect_locally(self, connection: LocalConnection) -> None:
        connection.peer = LocalConnection(self._receive_frame, self.coordinator.reject_connection)
        connection.peer.peer = connection

    def check_timers(self, now: float) -> None:
        self.coordinator.check_timers(now)
        for connection, accept_time in list(self._new_connections.items()):
            if now - accept_time > get_silence_seconds(self._timeouts):
                del self._new_connections[connection]
                if not connection.has_received_frame:
                    self.coordinator.reject_connection(connection, "no Join message arrived")

    async def shut_down(self, error: BaseException | None) -> None:
        """Serve until all workers have closed or, after an error, until they have been told."""
        if error:
            message = f"rank 0 closed after {type(error).__name__}: {error}"
            self.coordinator.abort_run(CoordinationError(message))
        await self._wait_until(self._is_unneeded, self._timeouts.peer_seconds)
        membership = self.coordinator.membership
        open_workers = [w for w, member in membership.members.items() if not member.leave]
        if missing := self._settings.describe_workers(
            open_workers + membership.list_absent_workers()
        ):
            if not self.coordinator.error:
                logger.warning("The coordinator stops although %s did not close", missing)
            self.coordinator.abort_run(CoordinationError(f"rank 0 stopped waiting for {missing}"))
        # A run that saves checkpoints cannot start without all ranks, so late ones need the error.
        needs_all = self._settings.saves_checkpoints and not isinstance(error, KeyboardInterrupt)
        await self._wait_until(
            lambda: not membership.connection_count and (membership.is_complete or not needs_all),
            _LINGER_SECONDS,
        )
        self.coordinator.publish_status(self._clock.get_time())
        if self._last_task:
            await asyncio.wait([self._last_task], timeout=_LINGER_SECONDS)

    def close(self) -> None:
        if self._listening_task:
            self._listening_task.cancel()
        for member in self.coordinator.membership.members.values():
            member.channel.close_connection()
        self._storage_thread.close()

    def _is_unneeded(self) -> bool:
        if self.coordinator.error:
            return True
        membership = self.coordinator.membership
        # A worker that was cut off reconnects within this time, if it can.
        cutoff_time = self._clock.get_time() - 2 * get_silence_seconds(self._timeouts)
        return membership.is_complete and all(
            member.leave or member.receive_time < cutoff_time
            for member in membership.members.values()
        )

    async def _wait_until(self, predicate: Callable[[], bool], timeout_seconds: float) -> None:
        deadline = self._clock.get_time() + timeout_seconds
        while not predicate() and self._clock.get_time() < deadline:
            await asyncio.sleep(_POLL_SECONDS)

    async def _accept_workers(self, listening_socket: socket.socket) -> None:
        if not (relay_count := choose_relay_count(self._settings.worker_count)):
            self._is_direct.set()
        with listening_socket:
            listening_socket.listen(backlog := self._settings.worker_count + 64)
            await asyncio.gather(
                self._accept_directly(listening_socket, backlog),
                *(self._run_relay(listening_socket, backlog) for _ in range(relay_count)),
            )

    async def _accept_directly(self, listening_socket: socket.socket, backlog: int) -> None:
        await self._is_direct.wait()
        loop = asyncio.get_running_loop()
        listener = await loop.create_server(
            self._accept_connection, sock=listening_socket, backlog=backlog
        )
        with closing(listener):
            await loop.create_future()

    async def _run_relay(self, listening_socket: socket.socket, backlog: int) -> None:
        reject_connection = self.coordinator.reject_connection
        relay = RelayProcess(self._add_connection, self._receive_frame, reject_connection)
        try:
            problem = f"exited with code {await relay.serve_workers(listening_socket, backlog)}"
        except OSError as error:
            problem = f"did not start ({error})"
        logger.warning("A relay process %s; rank 0 accepts connections itself", problem)
        self._is_direct.set()

    def _accept_connection(self) -> SocketConnection:
        reject_connection = self.coordinator.reject_connection
        connection = SocketConnection(self._receive_frame, reject_connection, MAX_JOIN_BYTES)
        self._add_connection(connection)
        return connection

    def _add_connection(self, connection: SocketConnection | RelayedConnection) -> None:
        self._new_connections[connection] = self._clock.get_time()

    def _receive_frame(self, connection: Connection, frame: bytes) -> None:
        self.coordinator.receive_frame(connection, frame, self._clock.get_time())

    def _submit_task(
        self, function: Callable[[], Any], callback: Callable[[Future[Any]], None]
    ) -> None:
        future = self._storage_thread.submit_task(function)

        def finish_task(task: asyncio.Future[Any]) -> None:
            if not task.cancelled():
                task.exception()  # Marks it as retrieved; `callback` handles it.
                callback(future)

        self._last_task = asyncio.wrap_future(future)
        self._last_task.add_done_callback(finish_task)


async def _is_listening(address: Address) -> bool:
    try:
        async with asyncio.timeout(_PROBE_SECONDS):
            _, writer = await asyncio.open_connection(address.get_connect_host(), address.port)
    except OSError:
        return False
    writer.close()
    return True


def _raise_descriptor_limit(worker_count: int) -> None:
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if 0 <= hard_limit < worker_count + 64:
        raise ConfigurationError(
            f"rank 0 needs a socket for each of {worker_count} workers, but its limit of open "
            f"files (ulimit -Hn) is {hard_limit}"
        )
    required = 2 * worker_count + 1024
    if 0 <= soft_limit < required:
        with suppress(ValueError, OSError):
            soft_limit = required if hard_limit < 0 else min(required, hard_limit)
            resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))


def _bind_socket() -> socket.socket:
    host, port_text = get_configured_host() or "", os.environ.get("EXACTSTREAM_PORT") or "0"
    if not port_text.isdecimal() or int(port_text) > 65536 - _PORT_COUNT:
        raise ConfigurationError(f"EXACTSTREAM_PORT must be a port number, got {port_text!r}")
    is_loopback = host == "localhost" or host.startswith("127.")
    is_dual_stack = not is_loopback and socket.has_dualstack_ipv6()
    ports = range(int(port_text), int(port_text) + _PORT_COUNT) if int(port_text) else [0]
    for port in ports:
        try:
            return socket.create_server(
                (host if is_loopback else "", port),
                family=socket.AF_INET6 if is_dual_stack else socket.AF_INET,
                dualstack_ipv6=is_dual_stack,
            )
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
    raise ConfigurationError(f"{len(ports)} ports from EXACTSTREAM_PORT={port_text} on are in use")
