"""Lets one worker of a machine answer the others' requests, so that only it polls the store."""

import asyncio
import socket
import sys
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from functools import partial

from exactstream.ipc.descriptors import reserve_descriptors
from exactstream.ipc.local_leader import check_peer_user, elect_leader

# The other connections wait in the backlog. Those that followers abandon can outnumber the workers.
_MAX_FOLLOWER_CONNECTION_COUNT = 128
_MAX_REQUEST_BYTES = 1024


async def send_local_request(
    leader: socket.socket, request: bytes, timeout_seconds: float
) -> bytes:
    """Return the reply, which is empty or truncated if the leader failed. Close `leader`."""
    reader, writer = await asyncio.open_unix_connection(sock=leader)
    with closing(writer):
        writer.write(request)
        async with asyncio.timeout(timeout_seconds):
            return await reader.readline()


class LocalService:
    """Use it in an event loop. A reply of `answer_request` must have no newline."""

    def __init__(self, key: bytes, answer_request: Callable[[bytes], Awaitable[bytes]]) -> None:
        self._key = key
        self._answer_request = answer_request
        self._listener: socket.socket | None = None
        self._answer_tasks: set[asyncio.Task[None]] = set()

    @property
    def is_leader(self) -> bool:
        return self._listener is not None

    def connect_to_leader(self) -> socket.socket | None:
        """Return None if this process leads, perhaps from now on. Raise as `elect_leader` does."""
        if sys.platform == "linux" and not self._listener:
            if not (election := elect_leader(self._key)).is_leader:
                return election.socket
            reserve_descriptors(_MAX_FOLLOWER_CONNECTION_COUNT)
            self._listener = election.socket
            self._listener.setblocking(False)
            self._update_listener()
        return None

    def close(self) -> None:
        if listener := self._listener:
            self._listener = None
            asyncio.get_running_loop().remove_reader(listener)
            listener.close()

    def _update_listener(self) -> None:
        if self._listener and len(self._answer_tasks) < _MAX_FOLLOWER_CONNECTION_COUNT:
            asyncio.get_running_loop().add_reader(self._listener, self._accept_followers)
        elif self._listener:
            asyncio.get_running_loop().remove_reader(self._listener)

    def _accept_followers(self) -> None:
        with suppress(OSError):  # The backlog is empty. After any other error, followers time out.
            while self._listener and len(self._answer_tasks) < _MAX_FOLLOWER_CONNECTION_COUNT:
                follower, _ = self._listener.accept()
                self._answer_tasks.add(task := asyncio.create_task(self._answer_follower(follower)))
                task.add_done_callback(partial(self._finish_answer, follower))
        self._update_listener()

    def _finish_answer(self, follower: socket.socket, task: asyncio.Task[None]) -> None:
        follower.close()
        self._answer_tasks.remove(task)
        self._update_listener()

    async def _answer_follower(self, follower: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        # After any failure the follower polls itself, and so raises a storage error itself.
        with suppress(Exception):
            check_peer_user(follower)
            follower.setblocking(False)
            reply = await self._answer_request(await loop.sock_recv(follower, _MAX_REQUEST_BYTES))
            await loop.sock_sendall(follower, reply + b"\n")
