"""Rank 0's side of the rendezvous: publishes the address, and waits for a live run to end."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial

from msgspec.structs import replace

from exactstream.coordination.channel import get_heartbeat_seconds
from exactstream.coordination.messages import Liveness
from exactstream.coordination.transport.address import Address, create_address
from exactstream.coordination.transport.live_runs import LiveRunMonitor, probe_coordinator
from exactstream.coordination.transport.rendezvous import (
    WRITER_KEY_PREFIX,
    AddressEntry,
    Rendezvous,
    StoreRendezvous,
)
from exactstream.errors import LaunchError
from exactstream.options import TimeoutOptions
from exactstream.threads import DaemonThreadPool, map_requests

_PROBE_INTERVAL_SECONDS = 0.1
# The address of a killed run that committed elsewhere, or nowhere, is deleted at this age.
_EXPIRY_MILLISECONDS = 24 * 3600 * 1000


class RunAddressPublisher:
    """Publishes the address of rank 0's coordinator.

    Works in a thread of its own, from which it calls both callbacks.

    Args:
        set_start_blocker: Receives what the start record must wait for, or None to allow it.
        disconnect_workers: Called while a newer launch has the same key, so that workers find it.
    """

    def __init__(
        self,
        rendezvous: Rendezvous,
        timeouts: TimeoutOptions,
        set_start_blocker: Callable[[str | None], None],
        disconnect_workers: Callable[[], None],
    ) -> None:
        self._rendezvous = rendezvous
        self._addresses: list[Address] = []  # This launch's, with each published number.
        self._timeouts = timeouts
        self._set_start_blocker = set_start_blocker
        self._disconnect_workers = disconnect_workers
        self._earlier_entries: dict[StoreRendezvous, list[AddressEntry]] = {
            store: [] for store in (rendezvous.in_store, rendezvous.in_checkpoints) if store
        }
        self._is_started = False
        self._join_ended = threading.Event()
        self._thread = DaemonThreadPool(1, "rendezvous")
        self._group_thread = DaemonThreadPool(1, "process-group")

    def start_publishing(self, port: int | None, token: str) -> Future[None]:
        """Return a future that fails if publishing fails, or if a live run does not end in time.

        `port` is None for a single worker that cannot listen, and so publishes nothing.
        """
        return self._thread.submit_task(partial(self._run_publisher, port, token))

    def handle_start(self) -> None:
        """Stop watching other launches, and delete the addresses that the start made obsolete."""
        if not self._is_started:
            self._is_started = True
            self._join_ended.set()

    def withdraw_address(self) -> Future[None]:
        """Delete this launch's address, and then end the threads."""
        self._join_ended.set()
        self._group_thread.close()
        future = self._thread.submit_task(self._delete_own_entries)
        self._thread.submit_task(self._thread.close)
        return future

    def _run_publisher(self, port: int | None, token: str) -> None:
        reader_store = None if self._rendezvous.in_checkpoints else self._rendezvous.in_store
        if reader_store:
            self._refuse_concurrent_reader(reader_store)
        if port is not None:
            self._addresses.append(create_address(port, token))
            # A concurrent listing can be empty, and confirming that would import botocore.
            self._publish_address()
        map_requests(self._list_earlier_entries, list(self._earlier_entries), is_concurrent=True)
        if reader_store:  # The other launch may have published its address meanwhile.
            self._refuse_concurrent_reader(reader_store)
        if store := self._rendezvous.in_store:
            earlier_address = store.select_address(self._earlier_entries[store])
            if earlier_address and earlier_address.number >= self._addresses[-1].number:
                self._publish_above(earlier_address)
        starting_addresses = self._watch_other_launches()
        if self._is_started:
            for store, entries in self._earlier_entries.items():
                obsolete = (entry for entry in entries if self._is_obsolete(store, entry))
                entries = [e for e in obsolete if e.address not in starting_addresses]
                store.delete_entries(entries)
                if entries and store == self._rendezvous.in_checkpoints:
                    store.delete_markers(entries)

    def _list_earlier_entries(self, store: StoreRendezvous) -> None:
        entries = store.list_entries()
        self._earlier_entries[store] = [e for e in entries if e.address not in self._addresses]

    def _refuse_concurrent_reader(self, store: StoreRendezvous) -> None:
        """Workers cannot tell two launches with one key apart, whose checkpoints may differ."""
        entries = store.list_entries()
        others = [a for key, a in entries if key == store.key and a not in self._addresses]
        if Liveness.STARTING in map_requests(probe_coordinator, others, is_concurrent=True):
            raise LaunchError(
                f"another read_only launch on {store.store.location} is waiting for its workers, "
                "and could get those of this one. Give each launch its own EXACTSTREAM_RUN_ID"
            )

    def _publish_address(self) -> None:
        if group := self._rendezvous.in_process_group:
            publish_address = partial(group.publish_address, self._addresses[-1])
            future = self._group_thread.submit_task(publish_address)
            if self._rendezvous.in_store is None:  # Otherwise workers can do without it.
                future.result()
        for store in self._earlier_entries:
            store.publish_address(self._addresses[-1])

    def _publish_above(self, other_address: Address) -> None:
        number = max(other_address.number, self._addresses[-1].number) + 1
        self._addresses.append(replace(self._addresses[-1], number=number))
        self._publish_address()

    def _watch_other_launches(self) -> list[Address]:
        """Return, once the run has started or closed, the launches that are still starting."""
        store = self._rendezvous.in_checkpoints
        if store is None:
            self._join_ended.wait()
            return []
        entries = self._earlier_entries[store]
        addresses = [entry.address for entry in entries if entry.key.startswith(WRITER_KEY_PREFIX)]
        monitor = LiveRunMonitor(
            [] if self._rendezvous.supersede else addresses,
            store,
            self._addresses[-1] if self._addresses else None,
            self._timeouts.live_run_seconds,
        )
        check_seconds, check_time = get_heartbeat_seconds(self._timeouts), time.monotonic()
        while True:
            self._set_start_blocker(monitor.find_blocking_run())
            seconds = _PROBE_INTERVAL_SECONDS if monitor.has_launches else check_seconds
            if self._join_ended.wait(seconds):
                return monitor.list_starting_addresses()
            if self._rendezvous.in_store and time.monotonic() - check_time >= check_seconds:
                self._check_newest_address(self._rendezvous.in_store)
                check_time = time.monotonic()

    def _check_newest_address(self, store: StoreRendezvous) -> None:
        """Leave the workers to a newer launch that is starting, and take them from a dead one."""
        own_address, address = self._addresses[-1], store.find_address()
        if address == own_address:
            return
        is_newer = address is not None and address.number >= own_address.number
        state = probe_coordinator(address) if address and is_newer else None
        if state is Liveness.STARTING:
            self._disconnect_workers()
        elif state in (None, Liveness.ENDED):
            self._publish_above(address or own_address)

    def _is_obsolete(self, store: StoreRendezvous, entry: AddressEntry) -> bool:
        if entry.key.startswith(WRITER_KEY_PREFIX):
            return store == self._rendezvous.in_checkpoints  # The start record has fenced it.
        age_milliseconds = 1000 * time.time() - entry.address.number
        return entry.key == store.key or age_milliseconds > _EXPIRY_MILLISECONDS

    def _delete_own_entries(self) -> None:
        for store in self._earlier_entries:
            store.delete_entries([AddressEntry(store.key, a) for a in self._addresses])
