"""Finds the published coordinators of a launch, with one poller for all workers of a machine."""

import asyncio
import logging
import math
import os
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import msgspec
import xxhash

from exactstream.coordination.transport.address import Address
from exactstream.coordination.transport.event_loop import SupervisedLoop
from exactstream.coordination.transport.live_runs import request_marker
from exactstream.coordination.transport.local_service import LocalService, send_local_request
from exactstream.coordination.transport.lookup import Backoff
from exactstream.coordination.transport.rendezvous import (
    SUBKEY_SEPARATOR,
    WRITER_KEY_PREFIX,
    AddressEntry,
    StoreRendezvous,
)
from exactstream.elastic.launch import Launch
from exactstream.elastic.messages import CoordinatorAddress
from exactstream.storage import StorageOptions, Store
from exactstream.storage.locations import compute_storage_key
from exactstream.threads import DaemonThreadPool

_BACKOFF_WORKER_COUNT = 300  # A search precedes the group. Its intervals grow from 70 to 400 ms.
_IDLE_SECONDS = 2.0  # After this time without a listing, the intervals start again.
_RESULT_SECONDS = 0.5  # A leader then answers with its last result, however slow the store is.
_REPLY_SECONDS = 1.5
_OWN_POLL_SECONDS = 10.0  # After a leader's timeout.
_MAX_IDLE_POLL_SECONDS = 10.0  # Before the first join, nothing waits for the search.
_MARKER_RETRY_SECONDS = 2.0

logger = logging.getLogger(__name__)


def create_rendezvous(store: Store, launch: Launch, group_id: str | None = None) -> StoreRendezvous:
    """Return where the launch's coordinators publish, or with `group_id` that group's fallback."""
    key = WRITER_KEY_PREFIX + launch.launch_id
    if group_id is not None:
        key += SUBKEY_SEPARATOR + xxhash.xxh3_64_hexdigest(group_id.encode(errors="surrogatepass"))
    return StoreRendezvous(store, key)


def has_launch_key(entry: AddressEntry, launch_key: str) -> bool:
    return entry.key.partition(SUBKEY_SEPARATOR)[0] == launch_key


def convert_address(address: Address) -> CoordinatorAddress:
    return CoordinatorAddress(address.hosts, address.port, address.token)


class _Poller:
    """Lists the addresses on demand, at most once per backoff interval.

    A copy of a checkpoint location has the original's secret and addresses. An address in the first
    listing therefore counts only once a new marker of its coordinator is in this location.
    """

    def __init__(self, rendezvous: StoreRendezvous, loop: SupervisedLoop) -> None:
        self._rendezvous = rendezvous
        self._start_task = loop.start_task
        self._threads = DaemonThreadPool(None, "rendezvous")
        self._entries: list[AddressEntry] = []
        self._check_times: dict[str, float] | None = None  # By unverified token, of the next check.
        self._changed = asyncio.Event()
        self._is_listing = self._has_warned = False
        self._backoff = Backoff(_BACKOFF_WORKER_COUNT)
        self._listing_time = self._next_listing_time = -math.inf

    async def poll_entries(self, max_age_seconds: float) -> list[AddressEntry]:
        """Return the verified entries, after the next listing or marker check if they are older."""
        if time.monotonic() >= self._listing_time + max_age_seconds:
            if not self._is_listing:
                self._is_listing = True
                self._start_task(self._list_entries())
            with suppress(TimeoutError):
                async with asyncio.timeout(_RESULT_SECONDS):
                    await self._changed.wait()
        return [e for e in self._entries if e.address.token not in (self._check_times or ())]

    def close(self) -> None:
        self._threads.close()

    async def _list_entries(self) -> None:
        if time.monotonic() > self._next_listing_time + _IDLE_SECONDS:
            self._backoff = Backoff(_BACKOFF_WORKER_COUNT)
        await asyncio.sleep(max(0, self._next_listing_time - time.monotonic()))
        try:
            future = self._threads.submit_task(self._rendezvous.poll_entries)
            entries = await asyncio.wrap_future(future)
        except OSError as error:  # The join times out, and a later one may succeed.
            level, self._has_warned = logging.DEBUG if self._has_warned else logging.WARNING, True
            logger.log(level, "The search for a coordinator failed: %s", error)
        else:
            self._entries = [e for e in entries if has_launch_key(e, self._rendezvous.key)]
            if self._check_times is None:
                self._check_times = {entry.address.token: 0.0 for entry in self._entries}
            for _, address in self._entries:
                if self._check_times.get(address.token, math.inf) <= time.monotonic():
                    self._check_times[address.token] = math.inf
                    self._start_task(self._verify_address(address, self._check_times))
        self._is_listing, self._listing_time = False, time.monotonic()
        self._next_listing_time = self._listing_time + self._backoff.take_interval()
        self._notify_change()

    async def _verify_address(self, address: Address, check_times: dict[str, float]) -> None:
        if await asyncio.wrap_future(self._threads.submit_task(partial(self._has_marker, address))):
            del check_times[address.token]
            self._notify_change()
        else:
            check_times[address.token] = time.monotonic() + _MARKER_RETRY_SECONDS

    def _has_marker(self, address: Address) -> bool:
        with suppress(OSError, ValueError):
            if name := request_marker(address):
                self._rendezvous.store.get_object_size(name)
                return True
        return False

    def _notify_change(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()


class CoordinatorSearch:
    """Passes each published address to `add_address`, once per search. Use it in `loop`."""

    def __init__(
        self,
        store: Store,
        options: StorageOptions | None,
        launch: Launch,
        loop: SupervisedLoop,
        add_address: Callable[[CoordinatorAddress], None],
    ) -> None:
        self.group_id: str | None = None
        self._create_rendezvous = partial(create_rendezvous, store, launch)
        self._start_task = loop.start_task
        self._add_address = add_address
        self._poller = _Poller(self._create_rendezvous(), loop)
        identity = f"elastic {launch.secret} {store.location} {compute_storage_key(options)}"
        self._service = LocalService(os.fsencode(identity), self._answer_follower)
        self._follow_time = 0.0  # Until then, this worker polls the store itself.
        self._task: asyncio.Task[None] | None = None

    def set_group(self, group_id: str | None) -> None:
        if group_id != self.group_id:
            self.group_id = group_id
            if self._task:
                self._task.cancel()
            if group_id is not None:
                self._task = self._start_task(self._search_store(group_id))

    def close(self) -> None:
        self.set_group(None)
        self._service.close()
        self._poller.close()

    async def _search_store(self, group_id: str) -> None:
        keys = {self._create_rendezvous().key, self._create_rendezvous(group_id).key}
        found_entries: set[AddressEntry] = set()
        start_time = time.monotonic()
        while True:
            age_seconds = time.monotonic() - start_time
            idle_seconds = 0 if group_id else min(_MAX_IDLE_POLL_SECONDS, 0.5 + age_seconds)
            for entry in await self._poll_entries(idle_seconds):
                if entry.key in keys and entry not in found_entries:
                    found_entries.add(entry)
                    self._add_address(convert_address(entry.address))
            await asyncio.sleep(idle_seconds / 4)

    async def _poll_entries(self, max_age_seconds: float) -> list[AddressEntry]:
        try:
            if time.monotonic() >= self._follow_time and (
                leader := self._service.connect_to_leader()
            ):
                reply = await send_local_request(leader, b"%f" % max_age_seconds, _REPLY_SECONDS)
                return msgspec.json.decode(reply, type=list[AddressEntry])
        except TimeoutError:  # The leader is paused, or its trainer holds the GIL.
            self._follow_time = 0 if max_age_seconds else time.monotonic() + _OWN_POLL_SECONDS
        except (OSError, ValueError):
            pass
        return await self._poller.poll_entries(max_age_seconds)

    async def _answer_follower(self, request: bytes) -> bytes:
        return msgspec.json.encode(await self._poller.poll_entries(float(request)))
