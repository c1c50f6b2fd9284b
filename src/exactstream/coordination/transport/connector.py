"""Keeps a worker's session connected to its coordinator."""

import asyncio
import itertools
import logging
import math
from collections.abc import Callable
from contextlib import closing

from exactstream.coordination.membership import WRONG_TOKEN_REASON
from exactstream.coordination.transport.address import Address
from exactstream.coordination.transport.event_loop import SupervisedLoop
from exactstream.coordination.transport.framing import (
    UNREACHABLE_ERROR_NUMBERS,
    UNREACHABLE_SECONDS,
    SocketConnection,
)
from exactstream.coordination.transport.lookup import AddressLookup, Backoff, SharedAddressLookup
from exactstream.coordination.transport.rendezvous import Rendezvous
from exactstream.coordination.worker import WorkerSession
from exactstream.errors import CoordinationError

_CONNECT_SECONDS = 4.0
# A coordinator listens for as long as it lives, so refusals for this long mean that it has exited.
_REFUSAL_SECONDS = 10.0
# How long a coordinator that accepted the connection may take to answer before polling resumes.
_ADMISSION_SECONDS = 1.0
# The store is polled too after this time, since rank 0 may be outside the process group.
_PROCESS_GROUP_SECONDS = 3.0
_CHECK_SECONDS = 0.02

logger = logging.getLogger(__name__)


class Connector:
    """Follows the published address until the run starts, and then reconnects only to that one.

    Use it in the event loop's thread, and call `handle_session_change` after each call into the
    session. A task of `loop` raises `CoordinationError` if the coordinator has exited, or if its
    machine has been unreachable for `UNREACHABLE_SECONDS + reconnect_seconds`.
    """

    def __init__(
        self,
        session: WorkerSession,
        worker_count: int,
        loop: SupervisedLoop,
        create_connection: Callable[[], SocketConnection],
        reconnect_seconds: float,
    ) -> None:
        self._unreachable_seconds = UNREACHABLE_SECONDS + reconnect_seconds
        self._unreachable_deadline = math.inf
        self._session = session
        self._worker_count = worker_count
        self._clock = loop.clock
        self._create_connection = create_connection
        self._start_task = loop.start_task
        self._address: Address | None = None
        self._found_addresses: dict[AddressLookup, Address] = {}
        self._lookup_tasks: list[asyncio.Task[None]] = []
        self._connect_task: asyncio.Task[None] | None = None
        self._disconnected = asyncio.Event()
        self._admission_deadline = 0.0

    def start_lookups(self, rendezvous: Rendezvous) -> None:
        in_store, in_group = rendezvous.in_store, rendezvous.in_process_group
        if in_group:
            lookup = AddressLookup(in_group.find_address, self._worker_count)
            coroutine = self._follow_address(lookup, 0, is_optional=in_store is not None)
            self._lookup_tasks.append(self._start_task(coroutine))
        if in_store:
            lookup = SharedAddressLookup(in_store, self._worker_count)
            coroutine = self._follow_address(lookup, _PROCESS_GROUP_SECONDS if in_group else 0)
            self._lookup_tasks.append(self._start_task(coroutine))

    def handle_session_change(self) -> None:
        if not self._session.channel.connection:
            self._disconnected.set()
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
                    self.connect_to(max(self._found_addresses.values(), key=lambda a: a.number))

    async def _wait_until_unanswered(self) -> None:
        while self._address:
            await asyncio.sleep(_CHECK_SECONDS)
            if self._session.is_admitted:
                await self._disconnected.wait()
                return
            if self._clock.get_time() >= self._admission_deadline:
                return

    def connect_to(self, address: Address) -> None:
        if self._address is None or address.token != self._address.token:
            if self._connect_task:
                self._connect_task.cancel()
            self._address = address
            self._session.detach_connection("it does not answer")
            # A machine that lost power never answers, so polling resumes during the attempt.
            connect_seconds = Backoff(self._worker_count).take_interval()
            self._admission_deadline = self._clock.get_time() + connect_seconds
            self._connect_task = self._start_task(self._stay_connected(address))

    async def _stay_connected(self, address: Address) -> None:
        session, hosts = self._session, itertools.cycle(address.hosts)
        backoff, refusal_deadline = Backoff(self._worker_count), 0.0
        while session.needs_connection:
            host, admission_count = next(hosts), session.admission_count
            is_refused = await self._use_connection(host, address)
            self._admission_deadline = now = self._clock.get_time()
            if session.admission_count > admission_count:
                hosts, backoff = itertools.cycle([host]), Backoff(self._worker_count)
                refusal_deadline = now + _REFUSAL_SECONDS
                self._unreachable_deadline = now + self._unreachable_seconds
                await asyncio.sleep(_CHECK_SECONDS)
                continue
            if session.is_started and now > self._unreachable_deadline:
                raise CoordinationError(
                    f"{session.describe_awaited()} has been unreachable for "
                    f"{self._unreachable_seconds:g} s; a larger reconnect_seconds waits longer"
                )
            if not (is_refused and session.is_started):
                refusal_deadline = now + _REFUSAL_SECONDS
            elif session.is_closing or now > refusal_deadline:
                raise CoordinationError(f"{session.describe_awaited()} has exited")
            await asyncio.sleep(backoff.take_interval())

    async def _use_connection(self, host: str, address: Address) -> bool:
        """Connect, and wait until the connection ends. Return whether the coordinator is absent."""
        session, loop = self._session, asyncio.get_running_loop()
        try:
            async with asyncio.timeout(_CONNECT_SECONDS):
                _, connection = await loop.create_connection(
                    self._create_connection, host, address.port
                )
        except (OSError, UnicodeError) as error:
            session.detach_connection(f"{host}:{address.port}: {error!r}")
            is_unreachable = getattr(error, "errno", None) in UNREACHABLE_ERROR_NUMBERS
            if not (is_unreachable or isinstance(error, TimeoutError)):
                self._unreachable_deadline = math.inf
            return isinstance(error, ConnectionRefusedError)
        # The machine is up. If rank 0 is paused, later attempts time out once its backlog is full.
        self._unreachable_deadline = math.inf
        if connection.is_closed or not session.needs_connection:
            connection.close()
            return False
        self._disconnected.clear()
        session.attach_connection(connection, address.token, self._clock.get_time())
        self._admission_deadline = self._clock.get_time() + _ADMISSION_SECONDS
        await self._disconnected.wait()
        return session.connection_problem == WRONG_TOKEN_REASON  # Another one has the port now.
