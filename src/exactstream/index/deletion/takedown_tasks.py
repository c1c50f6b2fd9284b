"""Shares a takedown's objects among the calls that name the same rows.

The calls use the leases of a build, but have no ranks: every unit of work is free until one claims
it. Claims are hints, since each call finally reads all objects back itself.
"""

import threading
import time
from collections.abc import Callable, Sequence
from itertools import count, takewhile

from msgspec.structs import replace

from exactstream.index.building.leases import Leases
from exactstream.index.building.scan import compute_key
from exactstream.index.index_log import Takedown, read_index_log
from exactstream.storage import Store
from exactstream.threads import map_requests

# Without a finished unit for this long, claimed ones are repeated. A lease lasts half as long.
_TIMEOUT_SECONDS = 60.0
_POLL_COUNT = 300  # Per timeout.
_MIN_SHARED_OBJECT_COUNT = 16  # Repeating fewer takes less time than waiting for a lease.
_MAX_UNIT_COUNT = 1024
_FINISHED_NUMBER = -1  # In place of a claim's number, it names the mark of a finished unit.


def _get_rank(takedown: Takedown) -> int:
    return int(compute_key(takedown.call_id)[:15], 16)


class TakedownTasks:
    """One call's part of a takedown."""

    def __init__(self, store: Store, takedown: Takedown) -> None:
        self._store, self._takedown = store, takedown
        self._leases = Leases(store, takedown.key, _get_rank(takedown), _TIMEOUT_SECONDS)
        self._lock = threading.Lock()
        self._units: dict[str, Sequence[str]] = {}
        self._pending_units: set[str] = set()
        self._progress_time = 0.0

    def close(self) -> None:
        self._leases.close()

    def run_tasks(
        self, erase_object: Callable[[str], object], names: Sequence[str], thread_count: int
    ) -> None:
        """Return once some call has run `erase_object` for each of `names`, unless they are few."""
        if len(names) < _MIN_SHARED_OBJECT_COUNT:
            return
        length = -(-len(names) // _MAX_UNIT_COUNT)
        parts = [names[start : start + length] for start in range(0, len(names), length)]
        start = _get_rank(self._takedown) % len(parts)  # Different orders avoid conflicts.
        self._units = {compute_key(part): part for part in parts[start:] + parts[:start]}
        self._pending_units, self._progress_time = set(self._units), time.monotonic()
        self._leases.start_renewals()

        def run_unit(unit: str) -> bool:
            if not self._claim_unit(unit):
                return False
            for name in self._units[unit]:
                erase_object(name)
            self._store.write_object(self._leases.get_name(unit, _FINISHED_NUMBER), b"")
            with self._lock:
                self._finish_unit(unit)
            return True

        while units := [unit for unit in self._units if unit in self._pending_units]:
            results = map_requests(
                run_unit, units, is_concurrent=True, max_thread_count=thread_count
            )
            if self._pending_units and not any(results):
                time.sleep(_TIMEOUT_SECONDS / _POLL_COUNT)

    def _claim_unit(self, unit: str) -> bool:
        with self._lock:
            self._leases.read_leases()
            if self._leases.is_listed(self._leases.get_name(unit, _FINISHED_NUMBER)):
                self._finish_unit(unit)
                return False
            orphans = self._leases.iterate_orphaned_tasks({unit: None}, self._progress_time)
            return any(claim() for _, claim in orphans)

    def _finish_unit(self, unit: str) -> None:
        self._pending_units.discard(unit)
        self._progress_time = time.monotonic()

    def end_abandoned_calls(self, stores: Sequence[Store]) -> None:
        """After this call has succeeded, record the end of those that joined it and were killed.

        The log of each of `stores` names only the last call that has started there. A call that
        is still alive after the timeout records its own end.
        """
        if not self._units:
            return
        deadline = time.monotonic() + _TIMEOUT_SECONDS
        for log in map(read_index_log, stores):
            while (other := log.read_state().takedown) and other.key == self._takedown.key:
                self._leases.read_leases()
                if not self._leases.is_working(_get_rank(other), time.monotonic()):
                    log.append_state(replace(log.state, takedown=None))
                elif time.monotonic() > deadline:
                    return
                else:
                    time.sleep(_TIMEOUT_SECONDS / _POLL_COUNT)
        self._delete_claims()

    def _delete_claims(self) -> None:
        leases, names = self._leases, list[str]()
        leases.read_leases(max_age_seconds=0)
        for unit in self._units:
            names += takewhile(leases.is_listed, (leases.get_name(unit, n) for n in count()))
            names.append(leases.get_name(unit, _FINISHED_NUMBER))
        self._store.delete_objects(filter(leases.is_listed, names))
