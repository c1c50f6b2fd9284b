"""Keeps a worker's session connected to its coordinator."""

import asyncio
import itertools
import logging
from collections.abc import Callable
from contextlib import closing
from functools import partial

from exactstream.coordination.transport.address import Address
from exactstream.coordination.transport.event_loop import SupervisedLoop
from exactstream.coordination.transport.framing import SocketConnection
from exactstream.coordination.transport.lookup import AddressLookup, Backoff, SharedAddressLookup
from exactstream.coordination.transport.rendezvous import Rendezvous
from exactstream.coordination.worker.channel import NO_ANSWER_PROBLEM
from exactstream.coordination.worker.session import WorkerSession
from exactstream.storage import Store
from exactstream.threads import DaemonThreadPool

_CONNECT_SECONDS = 4.0
# How long a coordinator that accepted the connection may take to answer before polling resumes.
_ADMISSION_SECONDS = 1.0
# The store is polled too after this time, since rank 0 may be outside the process group.
_PROCESS_GROUP_SECONDS = 3.0
_CHECK_SECONDS = 0.02

logger = logging.getLogger(__name__)


class Connector:
    """Follows the published address until the run starts, and then reconnects only to that one.

    Use it in the event loop's thread, and call `handle_session_change` after each call into the
    session. A task of `loop` raises the session's `find_connection_error`.

    A copy of a checkpoint location has the original's addresses. A worker that found its address
    there therefore joins only once it, or its local leader, has also found the coordinator's
    `LocationMarker`.
    """

    def __init__(
        self,
        session: WorkerSession,
        worker_count: int,
        loop: SupervisedLoop,
        create_connection: Callable[[], SocketConnection],
    ) -> None:
        self.local_host = ""  # This side's address in the last connection.
        self._session = session
        self._worker_count = worker_count
        self._clock = loop.clock
        self._create_connection = create_connection
        self._start_task = loop.start_task
        self._address: Address | None = None
        self._attached_host = ""  # Of the last connection, which may answer after later attempts.
        self._found_addresses: dict[AddressLookup, Address] = {}
        self._marker_store: Store | None = None
        self._store_lookup: SharedAddressLookup | None = None
        self._verified_tokens: set[str] = set()
        self._lookup_tasks: list[asyncio.Task[None]] = []
        self._connect_task: asyncio.Task[None] | None = None
        self._disconnected = asyncio.Event()
        self._admission_deadline = 0.0

    @property
    def is_waiting_for_leader(self) -> bool:
        """Whether this worker has no address, and another one of its machine looks for it."""
        return not self._address and bool(self._store_lookup and self._store_lookup.is_follower)

    def start_lookups(self, rendezvous: Rendezvous) -> None:
        in_store, in_group = rendezvous.in_store, rendezvous.in_process_group
        if in_store and in_store == rendezvous.in_checkpoints:
            self._marker_store = in_store.store
        if in_group:
            lookup = AddressLookup(in_group.find_address, self._worker_count)
            coroutine = self._follow_address(lookup, 0, is_optional=in_store is not None)
            self._lookup_tasks.append(self._start_task(coroutine))
        if in_store:
            self._store_lookup = lookup = SharedAddressLookup(
                in_store,
                self._worker_count,
                rendezvous.storage_key,
                needs_marker=self._marker_store is not None,
            )
            coroutine = self._follow_address(lookup, _PROCESS_GROUP_SECONDS if in_group else 0)
            self._lookup_tasks.append(self._start_task(coroutine))

    def handle_session_change(self) -> None:
        if self._session.needs_connection:
            self._disconnected.set()
        else:
            self._disconnected.clear()
        if self._session.marker_name and (store := self._marker_store):
            name, self._session.marker_name = self._session.marker_name, ""
            coroutine = self._verify_marker(store, name, self._session.token)
            self._lookup_tasks.append(self._start_task(coroutine))
        while self._lookup_tasks and (self._session.is_started or self._session.is_finished):
            self._lookup_tasks.pop().cancel()

    async def _follow_address(
        self, lookup: AddressLookup, delay_seconds: float, *, is_optional: bool = False
    ) -> None:
        """Poll while not admitted. A coordinator that a newer one replaces disconnects us."""
        with closing(lookup):
            await asyncio.sleep(delay_seconds)
            while not (self._session.is_started or self._session.is_finished):
                await self._wait_until_unanswered()
                known_address = self._found_addresses.get(lookup)
                try:
                    address = await lookup.find_address(
                        known_address.token if known_address else ""
                    )
                except Exception as error:
                    if not is_optional:
                        raise
                    logger.debug("The process group's store failed: %r", error)
                    return
                if address and not self._session.is_started:
                    self._found_addresses[lookup] = address
                    if isinstance(lookup, SharedAddressLookup):
                        self._verified_tokens |= lookup.verified_tokens
                    else:  # The process group is no copy.
                        self._verified_tokens.add(address.token)
                    self.connect_to(max(self._found_addresses.values(), key=lambda a: a.number))

    async def _verify_marker(self, store: Store, name: str, token: str) -> None:
        try:
            with closing(DaemonThreadPool(1, "rendezvous")) as thread:
                await asyncio.wrap_future(thread.submit_task(partial(store.get_object_size, name)))
        except FileNotFoundError:  # The next connection repeats the check.
            if token == self._session.token:
                self._set_pending_token("")
                self._session.channel.problem = (
                    "the only address is that of a launch on another checkpoint location, of which "
                    "this one may be a copy"
                )
        else:
            self._verified_tokens.add(token)
            self._session.confirm_marker(token)
            if self._store_lookup:
                self._store_lookup.add_verified_token(token)

    async def _wait_until_unanswered(self) -> None:
        while self._address:
            await asyncio.sleep(_CHECK_SECONDS)
            if self._session.channel.is_admitted:
                await self._disconnected.wait()
                return
            if self._clock.get_time() >= self._admission_deadline:
                return

    def connect_to(self, address: Address) -> None:
        if self._address is None or address.token != self._address.token:
            if self._connect_task:
                self._connect_task.cancel()
            self._address = address
            self._session.channel.detach_connections(NO_ANSWER_PROBLEM)
            # A machine that lost power never answers, so polling resumes during the attempt.
            connect_seconds = Backoff(self._worker_count).take_interval()
            self._admission_deadline = self._clock.get_time() + connect_seconds
            self._connect_task = self._start_task(self._maintain_connection(address))

    async def _maintain_connection(self, address: Address) -> None:
        channel, hosts = self._session.channel, itertools.cycle(address.hosts)
        backoff, initial_admission_count = Backoff(self._worker_count), channel.admission_count
        while True:
            await self._wait_until_disconnected()
            admission_count = channel.admission_count
            host = self._attached_host if admission_count > initial_admission_count else next(hosts)
            await self._open_connection(host, address)
            await self._wait_until_disconnected()
            self._set_pending_token("")
            self._admission_deadline = self._clock.get_time()
            if error := self._session.find_connection_error():
                raise error
            if channel.admission_count > admission_count:
                backoff = Backoff(self._worker_count)
                await asyncio.sleep(_CHECK_SECONDS)
            else:
                await asyncio.sleep(backoff.take_interval())

    async def _wait_until_disconnected(self) -> None:
        self.handle_session_change()
        await self._disconnected.wait()

    async def _open_connection(self, host: str, address: Address) -> None:
        session, loop = self._session, asyncio.get_running_loop()
        try:
            async with asyncio.timeout(_CONNECT_SECONDS):
                _, connection = await loop.create_connection(
                    self._create_connection, host, address.port
                )
        except (OSError, UnicodeError) as error:
            session.channel.problem = f"{host}:{address.port}: {error!r}"
            is_refused = isinstance(error, ConnectionRefusedError) and session.needs_connection
            if is_refused and not session.channel.has_admitted_connection:  # A firewall can refuse.
                session.channel.record_refusal(session.channel.problem)
            return
        if connection.is_closed or not session.needs_connection:  # The silent one has answered.
            connection.close()
            return
        self._attached_host, self.local_host = host, connection.local_host
        needs_marker = self._marker_store is not None and address.token not in self._verified_tokens
        now = self._clock.get_time()
        session.attach_connection(connection, address.token, now, needs_marker=needs_marker)
        self._set_pending_token(address.token if needs_marker else "")
        self._admission_deadline = now + _ADMISSION_SECONDS

    def _set_pending_token(self, token: str) -> None:
        if self._store_lookup:
            self._store_lookup.pending_token = token
