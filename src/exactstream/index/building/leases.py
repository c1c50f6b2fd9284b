"""Lets the waiting ranks of a build take over the work of those that are gone or stalled.

Each rank renews a *lease* in the index location. Each *unit* of work has an owner, and after it a
series of conditionally created *claims*. A rank compares only what it has seen with its own clock.
Tasks are deterministic, so a wrong suspicion costs only time. See journal/build-leases.md.
"""

import random
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from functools import partial
from itertools import count

from exactstream.errors import StorageError
from exactstream.index.building.scan import compute_key
from exactstream.index.layout import INDEX_OBJECT_PATH, LEASE_DIRECTORY
from exactstream.storage import Store

_MAX_LEASE_SECONDS = 30.0
_MOUNT_LEASE_SECONDS = 120.0  # NFS can cache a listing for half of it.
_MIN_RENEWAL_SECONDS = 0.05
_RENEWAL_COUNT = 5  # Per lease time.
_COUNTER_DIGIT_COUNT = 8  # A lease's name ends with them, so one listing shows all renewals.


def list_leases(store: Store) -> list[str]:
    """Return the names of the leases and claims of all builds."""
    return [
        name for name, _ in store.list_objects(LEASE_DIRECTORY) if INDEX_OBJECT_PATH.match(name)
    ]


class Leases:
    """One rank's lease, and its view of the others'."""

    def __init__(self, store: Store, plan_key: str, rank: int, timeout_seconds: float) -> None:
        self._store, self._plan_key, self._rank = store, plan_key, rank
        self._timeout_seconds = timeout_seconds
        is_network_mount = store.has_high_latency and not store.is_remote
        max_seconds = _MOUNT_LEASE_SECONDS if is_network_mount else _MAX_LEASE_SECONDS
        self._lease_seconds = min(timeout_seconds / 2, max_seconds)
        self._listing_lock = threading.Lock()
        self._is_closed = threading.Event()
        self._thread = threading.Thread(target=self._renew_lease, name="index-lease", daemon=True)
        self._names: set[str] = set()
        self._holders: dict[str, tuple[int, float]] = {}  # By claim, also when it was first read.
        self._renewal_times: dict[str, float] = {}  # By a lease's prefix.
        self._prefixes: dict[int, str] = {}
        self._first_time = self._listing_time = 0.0

    def start_renewals(self) -> None:
        if not self._thread.ident:
            self._thread.start()

    def close(self) -> None:
        self._is_closed.set()
        if self._thread.ident:
            self._thread.join()

    def _renew_lease(self) -> None:
        names: list[str] = []
        lease_seconds = min(self._lease_seconds, _MAX_LEASE_SECONDS)  # Another rank's may be less.
        seconds = max(lease_seconds / _RENEWAL_COUNT, _MIN_RENEWAL_SECONDS)
        while not self._is_closed.is_set():
            name = self._get_prefix(self._rank) + random.SystemRandom().randbytes(4).hex()
            with suppress(StorageError):  # The build's own requests report a lasting fault.
                self._store.write_object(name, b"")
                self._store.delete_objects(names)
                names.clear()
            names.append(name)
            with suppress(StorageError):  # Others' leases thus expire while this rank works.
                self.read_leases(self._lease_seconds / 2)
            self._is_closed.wait(seconds)
        with suppress(StorageError):
            self._store.delete_objects(names)

    def _get_prefix(self, rank: int) -> str:
        if rank not in self._prefixes:
            key = compute_key(self._plan_key, rank)[:-_COUNTER_DIGIT_COUNT]
            self._prefixes[rank] = f"{LEASE_DIRECTORY}/{key}"
        return self._prefixes[rank]

    def read_leases(self, max_age_seconds: float | None = None) -> None:
        """Update what the other methods know, unless that is recent: by default, within a tenth of
        the lease time."""
        if max_age_seconds is None:
            max_age_seconds = self._lease_seconds / 10
        with self._listing_lock:
            if (start_time := time.monotonic()) - self._listing_time < max_age_seconds:
                return
            names, now = set(list_leases(self._store)), time.monotonic()
            self._renewal_times |= {n[:-_COUNTER_DIGIT_COUNT]: now for n in names - self._names}
            self._first_time = self._first_time or now
            self._names, self._listing_time = names, start_time

    def is_working(self, rank: int, progress_time: float) -> bool:
        renewal_time = self._renewal_times.get(self._get_prefix(rank), self._first_time)
        return (
            self._listing_time - renewal_time <= self._lease_seconds
            and self._listing_time - progress_time <= self._timeout_seconds
        )

    def iterate_orphaned_tasks(
        self, owners: Mapping[str, int | None], progress_time: float
    ) -> Iterator[tuple[str, Callable[[], bool]]]:
        """Yield each unit that no other rank works on, with a function that tries to claim it.

        Args:
            owners: The rank of each unit that may be unfinished, by its name. A unit without one
                is free until it is claimed.
            progress_time: The `time.monotonic` since which no task is known to have finished.
        """
        working_ranks = {
            r for r in set(owners.values()) if r is not None and self.is_working(r, progress_time)
        }
        for unit, owner in owners.items():
            if owner == self._rank:  # Its result was deleted since this rank ran it.
                yield unit, lambda: True
            if owner in working_ranks or owner == self._rank:
                continue
            names = map(partial(self.get_name, unit), count())
            last_name = ""
            while (name := next(names)) in self._names:
                last_name = name
            holder, claim_time = self._read_claim(last_name) if last_name else (-1, 0.0)
            if holder == self._rank:  # An earlier run has left it.
                yield unit, lambda: True
            elif holder < 0 or not self.is_working(holder, max(progress_time, claim_time)):
                yield unit, partial(self._create_claim, name)

    def get_name(self, unit: str, number: int) -> str:
        """Return the name of a unit's claim. Negative numbers are free for other uses."""
        return f"{LEASE_DIRECTORY}/{compute_key(self._plan_key, unit, number)}"

    def is_listed(self, name: str) -> bool:
        return name in self._names

    def _read_claim(self, name: str) -> tuple[int, float]:
        if name not in self._holders:
            try:
                self._holders[name] = int(self._store.read_object(name)), time.monotonic()
            except (FileNotFoundError, ValueError):
                return -1, 0.0
        return self._holders[name]

    def _create_claim(self, name: str) -> bool:
        with self._listing_lock:
            self._names.add(name)
        return self._store.create_object(name, b"%d" % self._rank)
