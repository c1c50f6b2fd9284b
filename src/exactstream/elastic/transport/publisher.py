"""Keeps a hosted coordinator's address in the store, and deletes those of lost coordinators."""

import logging
import time

from exactstream.coordination.transport.address import Address
from exactstream.coordination.transport.live_runs import LiveRunMonitor, is_answering
from exactstream.coordination.transport.rendezvous import WRITER_KEY_PREFIX, AddressEntry
from exactstream.elastic.launch import Launch
from exactstream.elastic.transport.search import create_rendezvous, has_launch_key
from exactstream.storage import Store
from exactstream.threads import map_requests

_PROBE_INTERVAL_SECONDS = 0.1

logger = logging.getLogger(__name__)


class AddressPublisher:
    """All methods block. Call them one at a time, except for `wait_for_other_launches`."""

    def __init__(self, store: Store, launch: Launch, address: Address) -> None:
        self._store = store
        self._launch = launch
        self._address = address
        self._for_launch = self._rendezvous = create_rendezvous(store, launch)
        self._entry: AddressEntry | None = None
        self._silent_entries: list[AddressEntry] = []

    def publish_address(self, group_id: str | None) -> None:
        """Replace an entry for one group. An entry for the whole launch stays."""
        rendezvous = create_rendezvous(self._store, self._launch, group_id)
        previous = self._entry
        if previous is None or previous.key not in (rendezvous.key, self._for_launch.key):
            self._rendezvous, self._entry = rendezvous, AddressEntry(rendezvous.key, self._address)
            try:
                rendezvous.publish_address(self._address)
            except OSError as error:  # `maintain_entries` repeats it.
                logger.warning("The coordinator's address was not published: %s", error)
            if previous:
                rendezvous.delete_entries([previous])

    def maintain_entries(self) -> None:
        """Delete the entries that were silent in two calls in a row, and restore the own one.

        A coordinator that was only paused or cut off thus returns within one interval.
        """
        if self._entry is None:
            return
        try:
            if self._entry not in (entries := self._rendezvous.list_entries()):
                self._rendezvous.publish_address(self._address)
        except OSError as error:
            logger.warning("The coordinators' addresses were not maintained: %s", error)
            return
        others = [e for e in entries if e.key.startswith(WRITER_KEY_PREFIX) and e != self._entry]
        answers = map_requests(is_answering, [e.address for e in others], is_concurrent=True)
        silent = [entry for entry, answer in zip(others, answers, strict=True) if not answer]
        if stale := [entry for entry in silent if entry in self._silent_entries]:
            self._rendezvous.delete_entries(stale)
            self._rendezvous.delete_markers(stale)
        self._silent_entries = silent

    def withdraw_address(self) -> None:
        if entry := self._entry:
            self._entry = None
            self._rendezvous.delete_entries([entry])
            self._rendezvous.delete_markers([entry])

    def wait_for_other_launches(self, timeout_seconds: float) -> None:
        """Return once no other launch can commit, or raise as `LiveRunMonitor` does."""
        addresses = [
            entry.address
            for entry in self._for_launch.list_entries()
            if entry.key.startswith(WRITER_KEY_PREFIX)
            and not has_launch_key(entry, self._for_launch.key)
        ]
        own_address = self._address if self._entry else None
        monitor = LiveRunMonitor(addresses, self._rendezvous, own_address, timeout_seconds)
        while monitor.find_blocking_run():
            time.sleep(_PROBE_INTERVAL_SECONDS)
