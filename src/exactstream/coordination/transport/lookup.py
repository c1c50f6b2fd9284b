"""Polls for the coordinator's address, with one poller for all workers of a machine."""

import asyncio
import os
import random
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import msgspec

from exactstream.coordination.transport.address import Address
from exactstream.coordination.transport.local_service import LocalService, send_local_request
from exactstream.coordination.transport.rendezvous import StoreRendezvous
from exactstream.threads import DaemonThreadPool

_MAX_INTERVAL_SECONDS = 0.4
# An address that appears between two polls is that of a coordinator that is still starting.
_NEW_ADDRESS_SECONDS = 3.0
# A leader is slow while its machine's workers import, and while their first reads load the store.
_REPLY_SECONDS = 10.0
_FOLLOWER_LISTINGS_PER_SECOND = 50  # Of a whole job, while the leaders find no new address.
_MIN_FOLLOWER_POLL_SECONDS = 10.0
# How long a leader withholds a new address from its followers, while it looks for the marker.
_MARKER_SECONDS = 3.0
# It waits this much longer for a coordinator that has accepted its connection: rank 0 publishes
# the address while the coordinator process still imports.
_PENDING_MARKER_SECONDS = 20.0


class _LeaderReply(msgspec.Struct):
    address: Address | None
    has_same_store: bool
    is_verified: bool  # Whether the leader has found the marker of `address`.


class Backoff:
    """Retry intervals that start short, but longer the more workers share the store or port."""

    def __init__(self, worker_count: int) -> None:
        self._seconds = 0.01 + worker_count / 5000
        self._random = random.Random()  # The global generator belongs to the training code.

    def take_interval(self) -> float:
        seconds = min(self._seconds, _MAX_INTERVAL_SECONDS)
        self._seconds = 1.25 * seconds
        return seconds * self._random.uniform(0.75, 1.25)


class AddressLookup:
    """Calls the blocking `find_address` in a thread, at most once per backoff interval."""

    def __init__(self, find_address: Callable[[], Address | None], worker_count: int) -> None:
        self._find_address = find_address
        self._backoff = Backoff(worker_count)
        self._thread = DaemonThreadPool(1, "rendezvous")
        self._address: Address | None = None
        self._read_task: asyncio.Task[None] | None = None
        # When all workers start at once, this lets rank 0's write precede their first request.
        self._next_read_time = time.monotonic() + min(0.1, worker_count / 5000)

    async def find_address(self, known_token: str) -> Address | None:
        """Return the last result if its token is not `known_token`, and else the next result."""
        if self._address is None or self._address.token == known_token:
            if self._read_task is None or self._read_task.done():
                self._read_task = asyncio.create_task(self._read_address(bool(self._read_task)))
            await asyncio.shield(self._read_task)
        return self._address

    def close(self) -> None:
        self._thread.close()
        if self._read_task:
            self._read_task.cancel()

    async def _read_address(self, is_repeated: bool) -> None:
        await asyncio.sleep(self._next_read_time - time.monotonic())
        previous_address, seconds = self._address, self._backoff.take_interval()
        try:
            self._address = await asyncio.wrap_future(self._thread.submit_task(self._find_address))
            if is_repeated and self._address not in (None, previous_address):
                seconds = _NEW_ADDRESS_SECONDS
        finally:
            self._next_read_time = time.monotonic() + seconds


class SharedAddressLookup(AddressLookup):
    """The local leader polls the store, and its followers ask the leader.

    A follower that gets no answer in time polls the store itself once, and then asks again.

    A follower with the leader's `storage_key` has the same store, and so makes no request. Any
    other leader may belong to another job, whose equal URL names another server. Its follower uses
    only an address that is in its own store, and polls at long intervals itself.

    Attributes:
        verified_tokens: The coordinators whose `LocationMarker` is known to be in this store.
        pending_token: The coordinator whose marker this worker awaits on an open connection.
        is_follower: Whether a leader answered the last call of `find_address`.
    """

    def __init__(
        self,
        rendezvous: StoreRendezvous,
        worker_count: int,
        storage_key: str = "",
        *,
        needs_marker: bool = False,
    ) -> None:
        super().__init__(rendezvous.find_address, worker_count)
        self.verified_tokens: set[str] = set()
        self.pending_token, self.is_follower = "", False
        self._storage_key, self._needs_marker = storage_key, needs_marker
        self._marker_deadlines: dict[str, float] = {}  # By token.
        self._marker_event = asyncio.Event()
        identity = f"address {rendezvous.store.location} {rendezvous.key} {worker_count}"
        identity += f" {os.getppid()}"  # Workers of one launch have one parent.
        self._rendezvous = rendezvous
        self._worker_count = worker_count
        self._poll_time = time.monotonic()
        self._service = LocalService(os.fsencode(identity), self._answer_worker)

    async def find_address(self, known_token: str) -> Address | None:
        seconds = _MIN_FOLLOWER_POLL_SECONDS + self._worker_count / _FOLLOWER_LISTINGS_PER_SECOND
        is_poll_due = time.monotonic() - self._poll_time > seconds
        if not is_poll_due:
            with suppress(OSError, ValueError):
                if leader := self._service.connect_to_leader():
                    address = await self._ask_leader(leader, known_token)
                    self.is_follower = True
                    return address
        self._poll_time, self.is_follower = time.monotonic(), False
        return await super().find_address(known_token)

    def add_verified_token(self, token: str) -> None:
        self.verified_tokens.add(token)
        self._marker_event.set()
        self._marker_event = asyncio.Event()

    def close(self) -> None:
        super().close()
        self._marker_event.set()
        self._service.close()

    async def _ask_leader(self, leader: socket.socket, known_token: str) -> Address | None:
        request = msgspec.json.encode((known_token, self._storage_key))
        answer = await send_local_request(leader, request, _REPLY_SECONDS)
        reply = msgspec.json.decode(answer, type=_LeaderReply)
        if reply.has_same_store:
            self._poll_time = time.monotonic()
        if (address := reply.address) and address.token != known_token:
            has_address = partial(self._rendezvous.has_address, address)
            if not (
                reply.has_same_store
                or await asyncio.wrap_future(self._thread.submit_task(has_address))
            ):
                raise FileNotFoundError("the leader's address is not in this worker's store")
            self._address = None  # This worker's own last result may be older.
        if address and reply.has_same_store and reply.is_verified:
            self.add_verified_token(address.token)
        return address

    async def _answer_worker(self, request: bytes) -> bytes:
        known_token, storage_key = msgspec.json.decode(request, type=tuple[str, str])
        has_same_store = bool(storage_key) and storage_key == self._storage_key
        await super().find_address(known_token)
        is_withheld = has_same_store and self._needs_marker and await self._wait_for_marker()
        address = None if is_withheld else self._address
        is_verified = address is not None and address.token in self.verified_tokens
        return msgspec.json.encode(_LeaderReply(address, has_same_store, is_verified))

    async def _wait_for_marker(self) -> bool:
        """Return whether the follower must ask again, because its request would time out.

        A dead coordinator's address has no marker, and a newer one can replace it meanwhile.
        """
        reply_time = time.monotonic() + _MARKER_SECONDS
        while (
            self._service.is_leader
            and self._address
            and self._address.token not in self.verified_tokens
        ):
            now, token = time.monotonic(), self._address.token
            deadline = self._marker_deadlines.setdefault(token, now + _MARKER_SECONDS)
            deadline += _PENDING_MARKER_SECONDS * (token == self.pending_token)
            if now >= min(deadline, reply_time):
                return now < deadline
            with suppress(TimeoutError):
                async with asyncio.timeout(min(deadline, reply_time) - now):
                    await self._marker_event.wait()
        return False
