"""Which worker supplies which items of each split."""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from exactstream.elastic.coordinator.workers import Worker
from exactstream.elastic.messages import Limit, OwnerCommand, PhaseSummary
from exactstream.order.events import Progress
from exactstream.order.shuffle import IntArray

_MAX_OPEN_COUNT = 3  # A worker with more open ownerships gets one that replaces them all.


@dataclass(eq=False, slots=True)
class Ownership:
    """One pipeline of `worker`. Without a `stop_item` it is *open*, and extends the log.

    Attributes:
        start_item: Its first item that is not released.
        phase_index: The last phase that it has been sent.
        is_confirmed: False from a takeover until its `OwnershipUpdate`.
    """

    number: int
    worker: Worker
    split_ids: IntArray
    start_item: int
    stop_item: int | None
    phase_index: int
    is_confirmed: bool = True
    reported_item: int = 0
    offered_item: int = 0
    progress: Progress = Progress(-1, 0)  # noqa: RUF009
    summary: PhaseSummary | None = None

    @property
    def stop_bound(self) -> float:
        return math.inf if self.stop_item is None else self.stop_item

    def lacks_offer(self, start_item: int, stop_item: int) -> bool:
        first_item = max(start_item, self.start_item, self.offered_item)
        return first_item < min(stop_item, self.stop_bound)

    def send_order(self, message: Any) -> None:
        self.worker.link.send_message(OwnerCommand(self.number, message))


@dataclass(frozen=True, slots=True)
class SplitAssignment:
    """Splits whose items from `start_item` to `stop_item` go to `worker`."""

    worker: Worker
    split_ids: list[int]
    start_item: int
    stop_item: int | None


class OwnershipTable:
    """No two ownerships have the same item of a split. `assign_gaps` covers the items without one.

    Attributes:
        version: Changes whenever an ownership is added, limited or removed.
        unchecked_splits: Those that may have a gap.
    """

    def __init__(self, split_count: int, handle_limit: Callable[[Ownership, bool], None]) -> None:
        """`handle_limit` receives each ownership that is limited, and whether it has ended."""
        self.by_number: dict[int, Ownership] = {}
        self.open: dict[int, Ownership] = {}
        self.version = 0
        self.unchecked_splits = set(range(split_count))
        self._handle_limit = handle_limit
        self._by_split: list[list[Ownership]] = [[] for _ in range(split_count)]
        self._by_worker: dict[Worker, list[Ownership]] = {}

    def list_owners(self) -> list[Worker]:
        return list(self._by_worker)

    def list_ownerships(self, worker: Worker) -> list[Ownership]:
        return list(self._by_worker.get(worker, ()))

    def has_overlap(self, new: Ownership) -> bool:
        return any(
            max(new.start_item, other.start_item) < min(new.stop_bound, other.stop_bound)
            for split_id in new.split_ids.tolist()
            for other in self._by_split[split_id]
        )

    def add_ownership(self, ownership: Ownership) -> None:
        self.by_number[ownership.number] = ownership
        if ownership.stop_item is None:
            self.open[ownership.number] = ownership
        self._by_worker.setdefault(ownership.worker, []).append(ownership)
        for split_id in ownership.split_ids.tolist():
            self._by_split[split_id].append(ownership)
        self.version += 1

    def limit_ownership(self, ownership: Ownership, stop_item: int) -> None:
        """End it at `stop_item`, which is in the log. With 0, revoke it."""
        if stop_item < ownership.stop_bound:
            ownership.stop_item = stop_item if stop_item > ownership.start_item else 0
            ownership.send_order(Limit(ownership.stop_item))
            self.unchecked_splits.update(ownership.split_ids.tolist())
            self._apply_limit(ownership)

    def revoke_worker(self, worker: Worker) -> None:
        for ownership in self.list_ownerships(worker):
            self.limit_ownership(ownership, 0)

    def release_items(self, item_number: int) -> None:
        for ownership in list(self.by_number.values()):
            ownership.start_item = max(ownership.start_item, item_number)
            if ownership.stop_bound <= item_number:
                self._apply_limit(ownership)

    def assign_gaps(
        self, needed_item: int, capacities: Mapping[Worker, float]
    ) -> Iterator[SplitAssignment]:
        """Assign each uncovered split to the first worker with the least load for its capacity."""
        gaps: defaultdict[tuple[int, int | None], list[int]] = defaultdict(list)
        for split_id in sorted(self.unchecked_splits):
            item: float = needed_item
            for ownership in sorted(self._by_split[split_id], key=lambda o: o.start_item):
                if ownership.start_item > item:
                    gaps[int(item), ownership.start_item].append(split_id)
                item = max(item, ownership.stop_bound)
            if item < math.inf:
                gaps[int(item), None].append(split_id)
        self.unchecked_splits.clear()
        # The open gaps come first, so that temporary ones do not unbalance them.
        workers = list(capacities) if gaps else []
        loads = [((self._count_splits(w) + 1) / capacities[w], i) for i, w in enumerate(workers)]
        heapq.heapify(loads)
        for start_item, stop_item in sorted(gaps, key=lambda gap: gap[1] is not None):
            assigned: defaultdict[int, list[int]] = defaultdict(list)
            for split_id in gaps[start_item, stop_item]:
                load, index = loads[0]
                heapq.heapreplace(loads, (load + 1 / capacities[workers[index]], index))
                assigned[index].append(split_id)
            for index, split_ids in assigned.items():
                yield SplitAssignment(workers[index], split_ids, start_item, stop_item)

    def limit_surplus(
        self,
        workers: Sequence[Worker],
        capacities: Mapping[Worker, float],
        stop_item: int,
        max_count: float,
    ) -> None:
        """Limit open ownerships of `workers`, until about `max_count` splits are free.

        A worker keeps its largest ones, as far as a new assignment would give it as many splits.
        """
        counts = Counter(capacities.values())
        max_load = len(self._by_split) / sum(capacities.values())
        while sum(_count_share(max_load, c) * n for c, n in counts.items()) < len(self._by_split):
            max_load = min((_count_share(max_load, c) + 1) / c for c in counts)
        for worker in workers:
            owned = [o for o in self._by_worker.get(worker, ()) if o.stop_item is None]
            owned.sort(key=lambda ownership: -len(ownership.split_ids))
            capacity = 0 if len(owned) > _MAX_OPEN_COUNT else capacities.get(worker, 0)
            while owned and self._count_splits(worker) > _count_share(max_load, capacity):
                max_count -= len(owned[-1].split_ids)
                self.limit_ownership(owned.pop(), stop_item)
            if max_count <= 0:
                return

    def _count_splits(self, worker: Worker) -> int:
        owned = self._by_worker.get(worker, ())
        return sum(len(ownership.split_ids) for ownership in owned if ownership.stop_item is None)

    def _apply_limit(self, ownership: Ownership) -> None:
        self.version += 1
        self.open.pop(ownership.number, None)
        if has_ended := ownership.stop_bound <= ownership.start_item:
            del self.by_number[ownership.number]
            self._by_worker[ownership.worker].remove(ownership)
            if not self._by_worker[ownership.worker]:
                del self._by_worker[ownership.worker]
            for split_id in ownership.split_ids.tolist():
                self._by_split[split_id].remove(ownership)
        self._handle_limit(ownership, has_ended)


def _count_share(load: float, capacity: float) -> int:
    return math.floor(load * capacity + 1e-6)


class OpenMinimum:
    """Finds the open ownership with the lowest key, for keys that only rise.

    It searches again only once the last result has changed. For reports in a random order, that
    is a logarithmic number of times.
    """

    def __init__(self, table: OwnershipTable, get_key: Callable[[Ownership], Any]) -> None:
        self._table = table
        self._get_key = get_key
        self._cached: tuple[Ownership, int, Any] | None = None

    def find_lowest(self) -> Ownership | None:
        """Return None while some split may have no open ownership."""
        table, cached = self._table, self._cached
        if table.unchecked_splits or not table.open:
            return None
        if not cached or cached[1:] != (table.version, self._get_key(cached[0])):
            lowest = min(reversed(table.open.values()), key=self._get_key)
            cached = self._cached = lowest, table.version, self._get_key(lowest)
        return cached[0]
