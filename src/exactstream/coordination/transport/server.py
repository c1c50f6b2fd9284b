"""Runs the coordinator's state machine in an event loop, with a listening socket and storage."""

import asyncio
import logging
import socket
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import closing
from functools import partial
from typing import Any

from exactstream.checkpoint.run_log import RunLog
from exactstream.coordination.channel import Connection, get_idle_timeout_seconds
from exactstream.coordination.coordinator.coordinator import Coordinator
from exactstream.coordination.coordinator.membership import Member
from exactstream.coordination.messages import RunSettings
from exactstream.coordination.transport.address import get_backlog, reserve_worker_descriptors
from exactstream.coordination.transport.clock import RunningClock
from exactstream.coordination.transport.event_loop import submit_blocking_task
from exactstream.coordination.transport.framing import (
    MAX_JOIN_BYTES,
    LocalConnection,
    SocketConnection,
)
from exactstream.coordination.transport.relay_process import RelayedConnection, RelayProcess
from exactstream.errors import CoordinationError
from exactstream.options import TimeoutOptions
from exactstream.threads import DaemonThreadPool

_LINGER_SECONDS = 5.0
# A closing rank 0 does not block on a worker that takes longer than this to answer.
_ANSWER_SECONDS = 0.4
_POLL_SECONDS = 0.005
_MAX_RELAY_START_COUNT = 3  # In a row, of relays that each fail within `_STABLE_RELAY_SECONDS`.
_STABLE_RELAY_SECONDS = 60.0

logger = logging.getLogger(__name__)


class CoordinatorServer:
    """Connects a `Coordinator` to the workers' sockets and to its storage threads.

    Create and use it in the event loop's thread, which must call `check_timers` regularly.

    The run starts only after `set_start_blocker(None)`, unless it saves no checkpoints.
    """

    def __init__(
        self,
        settings: RunSettings,
        token: str,
        timeouts: TimeoutOptions,
        relay_count: int,
        run_log: RunLog | None,
        clock: RunningClock,
    ) -> None:
        self._relay_count = relay_count
        self._settings = settings
        self._timeouts = timeouts
        self._clock = clock
        self._backlog = get_backlog(settings.worker_count)
        self._is_direct = asyncio.Event()  # Whether this process accepts connections itself.
        # For each connection from which a `Join` is due, the start of that wait, oldest first.
        self._new_connections: dict[Connection, float] = {}
        self._release_seconds = 0.0
        self._commit_thread = DaemonThreadPool(1, "commit")
        self._maintenance_thread = DaemonThreadPool(1, "maintenance")
        self._last_tasks: dict[DaemonThreadPool, asyncio.Future[Any]] = {}
        self.coordinator = Coordinator(
            settings,
            token,
            timeouts,
            run_log,
            partial(self._submit_task, self._commit_thread),
            partial(self._submit_task, self._maintenance_thread),
        )
        self.abort_run = self.coordinator.abort_run
        self.set_start_blocker = self.coordinator.set_start_blocker
        self.set_start_blocker("the checkpoint location")

    async def accept_workers(self, listening_socket: socket.socket) -> None:
        """Serve `listening_socket` until cancelled."""
        reserve_worker_descriptors(self._settings.worker_count)
        if not self._relay_count:
            self._is_direct.set()
        await asyncio.gather(
            self._accept_directly(listening_socket),
            *(self._run_relay(listening_socket) for _ in range(self._relay_count)),
        )

    def connect_locally(self, connection: LocalConnection) -> None:
        connection.peer = LocalConnection(self._receive_frame, self._handle_close)
        connection.peer.peer = connection

    def disconnect_waiting_workers(self) -> None:
        self.coordinator.disconnect_waiting_workers(self._clock.get_time())

    def check_timers(self, now: float) -> None:
        self.coordinator.check_timers(now)
        for connection, accept_time in list(self._new_connections.items()):
            if now - accept_time > get_idle_timeout_seconds(self._timeouts):
                self._handle_close(connection, "no Join message arrived")

    async def end_run(self, release_seconds: float, late_worker_seconds: float) -> bool:
        """Serve until rank 0 may return from `close`. Return whether to call `finish_serving`.

        Args:
            release_seconds: The timeout for the others to join, to confirm the rounds that rank 0
                consumed, and to receive their last messages.
            late_worker_seconds: The timeout for absent workers to join and receive an error.
        """
        coordinator, membership = self.coordinator, self.coordinator.membership
        self._release_seconds = release_seconds
        await self._wait_until(
            lambda: bool(coordinator.error) or membership.is_complete, release_seconds
        )
        if not coordinator.error:
            await self._shut_down_run(release_seconds)
        await self._wait_until(
            lambda: not (coordinator.awaits_late_workers or self._has_starting_workers()),
            late_worker_seconds if coordinator.error else release_seconds,
        )
        coordinator.delete_markers()
        coordinator.publish_status(self._clock.get_time())
        if coordinator.error:
            await self._wait_until(lambda: not membership.connection_count, _ANSWER_SECONDS)
            coordinator.publish_status(self._clock.get_time())  # With the workers' final steps.
        if self._last_tasks:
            await asyncio.wait(self._last_tasks.values(), timeout=_LINGER_SECONDS)
        return self.has_unfinished_workers()

    async def list_absent_workers(self) -> list[int]:
        return self.coordinator.membership.list_absent_workers()

    def has_unfinished_workers(self) -> bool:
        """Return whether a paused or disconnected worker may still ask for its last messages."""
        return not self.coordinator.error and bool(self._list_unfinished_members())

    async def finish_serving(self) -> None:
        await self._wait_until(
            lambda: not self.has_unfinished_workers(), self._timeouts.peer_seconds
        )

    def close(self) -> None:
        for member in self.coordinator.membership.members.values():
            member.channel.close_connection()
        for connection in self._new_connections:
            connection.close()
        self._commit_thread.close()
        self._maintenance_thread.close()

    async def _shut_down_run(self, release_seconds: float) -> None:
        coordinator, membership = self.coordinator, self.coordinator.membership
        members = membership.members

        def list_open_members() -> list[Member]:
            return [] if coordinator.error else [m for m in members.values() if not m.leave]

        def is_rank_0_unneeded() -> bool:
            open_members = list_open_members()
            return members[0].is_released or not any(map(self._is_recently_active, open_members))

        if absent := self._settings.describe_workers(membership.list_absent_workers()):
            logger.warning("The coordinator stops although %s did not join", absent)
            coordinator.abort_run(CoordinationError(f"rank 0 stopped waiting for {absent}"))
            return
        membership.request_heartbeats()
        await self._wait_until(lambda: not list_open_members(), _ANSWER_SECONDS)
        await self._wait_until(is_rank_0_unneeded, release_seconds)
        await self._wait_until(
            lambda: all(m.worker in membership.unanswered_workers for m in list_open_members()),
            _LINGER_SECONDS,
        )
        await self._wait_until(
            lambda: not (coordinator.is_writing_segment and list_open_members()), _LINGER_SECONDS
        )
        coordinator.shut_down_run()
        await self._wait_until(lambda: not self.has_unfinished_workers(), 10 * _POLL_SECONDS)

    def _is_recently_active(self, member: Member) -> bool:
        """A worker that was cut off reconnects within two idle timeouts. A pause can be longer."""
        seconds = 2 * get_idle_timeout_seconds(self._timeouts)
        if not member.leave:
            seconds = max(seconds, self._release_seconds)
        return self._clock.get_time() - member.receive_time <= seconds

    def _list_unfinished_members(self) -> list[Member]:
        membership, now = self.coordinator.membership, self._clock.get_time()
        others = (member for member in membership.members.values() if member.worker)
        members = (member for member in others if membership.may_need_messages(member, now))
        return list(filter(self._is_recently_active, members))

    def _has_starting_workers(self) -> bool:
        """A worker that has missed this run's start or refusal would join rank 0's next run."""
        return not all(m.channel.has_delivered_message for m in self._list_unfinished_members())

    async def _wait_until(self, predicate: Callable[[], bool], timeout_seconds: float) -> None:
        start_time = self._clock.get_time()
        while (
            not predicate() and (seconds := self._clock.get_time() - start_time) < timeout_seconds
        ):
            await asyncio.sleep(min(_POLL_SECONDS + seconds / 20, 20 * _POLL_SECONDS))

    async def _accept_directly(self, listening_socket: socket.socket) -> None:
        await self._is_direct.wait()
        loop = asyncio.get_running_loop()
        listener = await loop.create_server(
            lambda: SocketConnection(
                self._receive_frame, self._handle_close, MAX_JOIN_BYTES, self._add_connection
            ),
            sock=listening_socket,
            backlog=self._backlog,
        )
        # asyncio accepts `backlog` connections at a time. The kernel's queue costs no descriptors.
        listening_socket.listen(max(self._backlog, socket.SOMAXCONN))
        with closing(listener):
            await loop.create_future()

    async def _run_relay(self, listening_socket: socket.socket) -> None:
        """Keep one relay running, and accept connections in this process if that keeps failing."""
        start_count = 0
        while start_count < _MAX_RELAY_START_COUNT:
            relay = RelayProcess(self._add_connection, self._receive_frame, self._handle_close)
            start_time = self._clock.get_time()
            try:
                problem = await relay.serve_workers(listening_socket, self._backlog)
            except OSError as error:
                problem = f"did not start ({error})"
            logger.warning("A relay process %s; its workers will reconnect", problem)
            was_stable = self._clock.get_time() - start_time > _STABLE_RELAY_SECONDS
            start_count = 0 if was_stable else start_count + 1
        self._is_direct.set()

    def _add_connection(self, connection: SocketConnection | RelayedConnection) -> None:
        """Idle connections, as from a port scanner, must not use up the file descriptors."""
        self._new_connections[connection] = self._clock.get_time()
        if len(self._new_connections) > 2 * self._backlog:
            self._handle_close(next(iter(self._new_connections)), "no Join message arrived")

    def _receive_frame(self, connection: Connection, frame: bytes) -> None:
        self._new_connections.pop(connection, None)
        if self.coordinator.receive_frame(connection, frame, now := self._clock.get_time()):
            self._new_connections[connection] = now

    def _handle_close(self, connection: Connection, reason: str) -> None:
        self._new_connections.pop(connection, None)
        self.coordinator.reject_connection(connection, reason, self._clock.get_time())

    def _submit_task(
        self,
        thread: DaemonThreadPool,
        function: Callable[[], Any],
        callback: Callable[[Future[Any]], None],
    ) -> None:
        self._last_tasks[thread] = submit_blocking_task(thread, function, callback)
