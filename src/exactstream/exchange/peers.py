"""Authenticated requests between workers, over a bounded number of connections.

Connections open on demand, so a worker needs about 300 descriptors at any world size. Each side
proves the run's key for the other's nonce before any item is sent or accepted. The key itself is
never sent, because another process may have taken the port.
"""

import asyncio
import hmac
import logging
import secrets
import socket
from collections import defaultdict
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from typing import cast

from exactstream.exchange.frames import MAX_BODY_BYTES, encode_frame, read_frame
from exactstream.exchange.messages import PeerAddress
from exactstream.ipc.descriptors import close_in_forks

MAX_ACCEPTED_COUNT = 192
MAX_ACTIVE_COUNT = 32  # Outgoing connections with a request in progress.
MAX_IDLE_COUNT = 64
CONNECT_SECONDS = 3.0  # Allows for one lost SYN packet.
SILENCE_SECONDS = 10.0
_ACCEPT_RETRY_SECONDS = 0.005
_NONCE_BYTES = 16
_MAX_HANDSHAKE_BYTES = 64
_READ_BUFFER_BYTES = 1 << 20
_HANDSHAKE = b"handshake"  # As the `request` of a frame, it keeps a repeated proof from being one.

logger = logging.getLogger(__name__)


def _compute_proof(key: bytes, role: bytes, owner: int, nonce: bytes) -> bytes:
    return hmac.digest(key, b"%s %d %s" % (role, owner, nonce), "sha256")


def _check_proof(proof: bytes, key: bytes, role: bytes, owner: int, nonce: bytes) -> None:
    if not hmac.compare_digest(proof, _compute_proof(key, role, owner, nonce)):
        raise PermissionError(f"the peer is not the expected {role.decode()} of this run")


class _Connection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer
        self._socket = writer.get_extra_info("socket")
        close_in_forks(self)
        writer.transport.set_write_buffer_limits(0)
        with suppress(OSError):
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def fileno(self) -> int:
        return int(self._socket.fileno())

    def send_body(self, body: bytes, request: bytes = b"") -> None:
        self._writer.write(encode_frame(body, request))

    async def receive_body(
        self, max_bytes: int, timeout_seconds: float | None, request: bytes = b""
    ) -> bytes:
        return await read_frame(self._reader, max_bytes, timeout_seconds, request)

    async def flush(self) -> None:
        """Raise `TimeoutError` if the peer accepts no data for `SILENCE_SECONDS`."""
        transport = self._writer.transport
        while size := transport.get_write_buffer_size():
            try:
                async with asyncio.timeout(SILENCE_SECONDS):
                    await self._writer.drain()
            except TimeoutError:
                if transport.get_write_buffer_size() == size:
                    raise

    def close(self) -> None:
        self._writer.transport.abort()


class PeerServer:
    """Answers the requests that other workers send to `worker`."""

    def __init__(self, key: bytes, worker: int, answer_request: Callable[[bytes], bytes]) -> None:
        self._key = key
        self._worker = worker
        self._answer_request = answer_request
        self._tasks: set[asyncio.Task[None]] = set()  # One for each accepted connection.
        # Those that have had an answer and await a request. The least recently used is first.
        self._idle_tasks: dict[asyncio.Task[None], None] = {}

    async def serve_peers(self, listening_socket: socket.socket) -> None:
        """Run until cancelled, and then close all connections."""
        loop, has_warned = asyncio.get_running_loop(), False
        listening_socket.setblocking(False)
        try:
            while True:
                try:
                    accepted_socket, _ = await loop.sock_accept(listening_socket)
                except OSError as error:  # Such as a lack of descriptors.
                    if not (has_warned or isinstance(error, ConnectionError)):
                        logger.warning("Cannot accept another worker's connection: %s", error)
                        has_warned = True
                    await asyncio.sleep(_ACCEPT_RETRY_SECONDS)
                    continue
                self._tasks.add(task := loop.create_task(self._serve_peer(accepted_socket)))
                task.add_done_callback(partial(self._remove_peer, accepted_socket))
                await self._enforce_connection_limit()
        finally:
            for task in self._tasks:
                task.cancel()

    def _remove_peer(self, accepted_socket: socket.socket, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        self._idle_tasks.pop(task, None)
        accepted_socket.close()  # A task that is cancelled before its start has no transport.

    async def _enforce_connection_limit(self) -> None:
        """Close an idle connection. Until there is one, new ones wait in the kernel's queue."""
        while len(self._tasks) > MAX_ACCEPTED_COUNT:
            if task := next(iter(self._idle_tasks), None):
                task.cancel()
                await asyncio.wait([task])
            else:
                await asyncio.sleep(_ACCEPT_RETRY_SECONDS)

    async def _serve_peer(self, accepted_socket: socket.socket) -> None:
        task = cast("asyncio.Task[None]", asyncio.current_task())
        with suppress(OSError):
            streams = await asyncio.open_connection(sock=accepted_socket)
            with closing(_Connection(*streams)) as connection:
                await self._authenticate_peer(connection)
                request = await connection.receive_body(MAX_BODY_BYTES, SILENCE_SECONDS)
                while True:
                    connection.send_body(self._answer_request(request), request)
                    await connection.flush()
                    self._idle_tasks[task] = None
                    request = await connection.receive_body(MAX_BODY_BYTES, None)
                    del self._idle_tasks[task]

    async def _authenticate_peer(self, connection: _Connection) -> None:
        connection.send_body(nonce := secrets.token_bytes(_NONCE_BYTES))
        answer = await connection.receive_body(_MAX_HANDSHAKE_BYTES, SILENCE_SECONDS, _HANDSHAKE)
        peer_nonce, proof = answer[:_NONCE_BYTES], answer[_NONCE_BYTES:]
        _check_proof(proof, self._key, b"consumer", self._worker, nonce)
        connection.send_body(_compute_proof(self._key, b"owner", self._worker, peer_nonce))


class PeerClient:
    """Sends requests in the order of the calls, one at a time to each owner."""

    def __init__(self, key: bytes) -> None:
        self._key = key
        self._idle_connections: dict[int, _Connection] = {}  # By owner, the oldest first.
        self._owner_locks: defaultdict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._active_limit = asyncio.Semaphore(MAX_ACTIVE_COUNT)
        self._failures: dict[int, tuple[float, OSError]] = {}  # By owner, with their expiry time.

    async def send_request(
        self, owner: int, address: PeerAddress, request: bytes, retry_seconds: float
    ) -> bytes:
        """Return the reply of the worker `owner`.

        Raises:
            OSError: A new connection failed, now or less than `retry_seconds` ago.
        """
        loop = asyncio.get_running_loop()
        async with self._owner_locks[owner], self._active_limit:
            if (failure := self._failures.get(owner)) and loop.time() < failure[0]:
                raise failure[1].with_traceback(None)
            if connection := self._idle_connections.pop(owner, None):
                with suppress(ConnectionError):  # The owner closes idle connections at its limit.
                    return await self._use_connection(owner, connection, request)
            try:
                return await self._use_connection(
                    owner, await self._connect(address), request, True
                )
            except OSError as error:
                self._failures[owner] = (loop.time() + retry_seconds, error)
                raise

    def close(self) -> None:
        while self._idle_connections:
            self._idle_connections.popitem()[1].close()

    async def _connect(self, address: PeerAddress) -> _Connection:
        async with asyncio.timeout(CONNECT_SECONDS):
            return _Connection(*await asyncio.open_connection(*address, limit=_READ_BUFFER_BYTES))

    async def _use_connection(
        self, owner: int, connection: _Connection, request: bytes, is_new: bool = False
    ) -> bytes:
        try:
            if is_new:
                peer_nonce = await connection.receive_body(_MAX_HANDSHAKE_BYTES, SILENCE_SECONDS)
                nonce = secrets.token_bytes(_NONCE_BYTES)
                proof = _compute_proof(self._key, b"consumer", owner, peer_nonce)
                connection.send_body(nonce + proof, _HANDSHAKE)
            connection.send_body(request)  # It has only slot numbers, so it precedes the proof.
            if is_new:
                proof = await connection.receive_body(_MAX_HANDSHAKE_BYTES, SILENCE_SECONDS)
                _check_proof(proof, self._key, b"owner", owner, nonce)
            reply = await connection.receive_body(MAX_BODY_BYTES, SILENCE_SECONDS, request)
        except BaseException:
            connection.close()
            raise
        self._idle_connections[owner] = connection
        if len(self._idle_connections) > MAX_IDLE_COUNT:
            self._idle_connections.pop(next(iter(self._idle_connections))).close()
        return reply
