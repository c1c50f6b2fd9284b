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
from contextlib import suppress
from functools import partial
from typing import Any, cast

from exactstream.exchange.connection import FrameConnection
from exactstream.exchange.frames import MAX_BODY_BYTES, encode_frame
from exactstream.exchange.messages import PeerAddress

MAX_ACCEPTED_COUNT = 192
MAX_ACTIVE_COUNT = 32  # Outgoing connections with a request in progress.
MAX_IDLE_COUNT = 64
CONNECT_SECONDS = 3.0  # Allows for one lost SYN packet.
SILENCE_SECONDS = 10.0
_ACCEPT_RETRY_SECONDS = 0.005
_NONCE_BYTES = 16
_MAX_HANDSHAKE_BYTES = 64
_HANDSHAKE = b"handshake"  # As the `request` of a frame, it keeps a repeated proof from being one.

logger = logging.getLogger(__name__)


def _compute_proof(key: bytes, role: bytes, owner: int, nonce: bytes) -> bytes:
    return hmac.digest(key, b"%s %d %s" % (role, owner, nonce), "sha256")


def _check_proof(proof: bytes, key: bytes, role: bytes, owner: int, nonce: bytes) -> None:
    if not hmac.compare_digest(proof, _compute_proof(key, role, owner, nonce)):
        raise PermissionError(f"the peer is not the expected {role.decode()} of this run")


class PeerServer:
    """Answers the requests that other workers send to `worker`."""

    def __init__(self, key: bytes, worker: int, answer_request: Callable[[bytes], bytes]) -> None:
        self._key = key
        self._worker = worker
        self._answer_request = answer_request
        self._tasks: set[asyncio.Task[None]] = set()  # One for each accepted connection.
        # Those that have had an answer and await a request. The least recently used is first.
        self._idle_tasks: dict[asyncio.Task[None], None] = {}
        self._accept_timer: asyncio.TimerHandle | None = None
        self._has_warned = False

    async def serve_peers(self, listening_socket: socket.socket) -> None:
        """Run until cancelled, and then close all connections."""
        loop, self._listening_socket = asyncio.get_running_loop(), listening_socket
        self._descriptor = listening_socket.fileno()
        listening_socket.setblocking(False)
        self._resume_accepting()
        try:
            await loop.create_future()
        finally:
            loop.remove_reader(self._descriptor)
            if self._accept_timer:
                self._accept_timer.cancel()
            for task in self._tasks:
                task.cancel()

    def _resume_accepting(self) -> None:
        """At the limit, close an idle connection. Until there is one, new ones stay queued."""
        if len(self._tasks) <= MAX_ACCEPTED_COUNT:
            asyncio.get_running_loop().add_reader(self._descriptor, self._accept_peer)
        else:
            self._pause_accepting()

    def _pause_accepting(self) -> None:
        loop = asyncio.get_running_loop()
        if len(self._tasks) > MAX_ACCEPTED_COUNT and (task := next(iter(self._idle_tasks), None)):
            del self._idle_tasks[task]
            self._tasks.remove(task)
            task.cancel()
            self._resume_accepting()
        else:
            loop.remove_reader(self._descriptor)
            self._accept_timer = loop.call_later(_ACCEPT_RETRY_SECONDS, self._resume_accepting)

    def _accept_peer(self) -> None:
        try:
            connection = FrameConnection(self._listening_socket.accept()[0])
        except (BlockingIOError, ConnectionError):
            return
        except OSError as error:  # Such as a lack of descriptors.
            if not self._has_warned:
                logger.warning("Cannot accept another worker's connection: %s", error)
                self._has_warned = True
            self._pause_accepting()
            return
        self._tasks.add(task := asyncio.create_task(self._serve_peer(connection)))
        task.add_done_callback(partial(self._remove_peer, connection))
        if len(self._tasks) > MAX_ACCEPTED_COUNT:
            self._pause_accepting()

    def _remove_peer(self, connection: FrameConnection, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        self._idle_tasks.pop(task, None)
        connection.close()

    async def _serve_peer(self, connection: FrameConnection) -> None:
        task = cast("asyncio.Task[None]", asyncio.current_task())
        with suppress(OSError):
            proof_frame = await self._authenticate_peer(connection)
            request = await connection.receive_body(MAX_BODY_BYTES, SILENCE_SECONDS)
            while True:
                frame = encode_frame(self._answer_request(request), request)
                await connection.send_data(proof_frame + frame, SILENCE_SECONDS)
                self._idle_tasks[task], proof_frame, frame = None, b"", b""
                request = await connection.receive_body(MAX_BODY_BYTES, None)
                del self._idle_tasks[task]

    async def _authenticate_peer(self, connection: FrameConnection) -> bytes:
        """Return the frame with this side's proof, which shares a packet with the first reply."""
        nonce = secrets.token_bytes(_NONCE_BYTES)
        await connection.send_data(encode_frame(nonce), SILENCE_SECONDS)
        answer = await connection.receive_body(_MAX_HANDSHAKE_BYTES, SILENCE_SECONDS, _HANDSHAKE)
        peer_nonce, proof = answer[:_NONCE_BYTES], answer[_NONCE_BYTES:]
        _check_proof(proof, self._key, b"consumer", self._worker, nonce)
        return encode_frame(_compute_proof(self._key, b"owner", self._worker, peer_nonce))


class PeerClient:
    """Sends requests in the order of the calls, one at a time to each owner."""

    def __init__(self, key: bytes) -> None:
        self._key = key
        self._idle_connections: dict[int, FrameConnection] = {}  # By owner, the oldest first.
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
                *others, last = await _resolve_address(address)
                for entry in others:
                    with suppress(OSError):
                        return await self._use_connection(owner, _connect(*entry), request, True)
                return await self._use_connection(owner, _connect(*last), request, True)
            except OSError as error:
                self._failures[owner] = (loop.time() + retry_seconds, error)
                raise

    def close(self) -> None:
        while self._idle_connections:
            self._idle_connections.popitem()[1].close()

    async def _use_connection(
        self, owner: int, connection: FrameConnection, request: bytes, is_new: bool = False
    ) -> bytes:
        try:
            data = encode_frame(request)  # It has only slot numbers, so it precedes the proof.
            if is_new:
                peer_nonce, nonce = (
                    await _receive_nonce(connection),
                    secrets.token_bytes(_NONCE_BYTES),
                )
                proof = _compute_proof(self._key, b"consumer", owner, peer_nonce)
                data = encode_frame(nonce + proof, _HANDSHAKE) + data
            await connection.send_data(data, SILENCE_SECONDS)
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


async def _resolve_address(address: PeerAddress) -> list[tuple[int, Any]]:
    """Return the families and socket addresses. Only a name needs another thread."""
    family = socket.AF_INET6 if ":" in address[0] else socket.AF_INET
    with suppress(OSError):
        socket.inet_pton(family, address[0])
        return [(family, address)]
    async with asyncio.timeout(CONNECT_SECONDS):
        entries = await asyncio.get_running_loop().getaddrinfo(*address, type=socket.SOCK_STREAM)
    return [(entry[0], entry[4]) for entry in entries]


def _connect(family: int, socket_address: Any) -> FrameConnection:
    """The owner sends first, so a failure shows in the first read."""
    connection = FrameConnection(socket.socket(family))
    try:
        with suppress(BlockingIOError):
            connection.socket.connect(socket_address)
    except OSError:
        connection.close()
        raise
    return connection


async def _receive_nonce(connection: FrameConnection) -> bytes:
    try:
        return await connection.receive_body(
            _MAX_HANDSHAKE_BYTES, min(CONNECT_SECONDS, SILENCE_SECONDS)
        )
    except TimeoutError:
        try:
            connection.socket.getpeername()
        except OSError:
            raise TimeoutError(f"no connection within {CONNECT_SECONDS:g} s") from None
    return await connection.receive_body(_MAX_HANDSHAKE_BYTES, SILENCE_SECONDS)
