"""Decides which workers own splits, and when splits move between them.

A lost owner's splits restart at the last step that a member has taken, or at an earlier one that a
member lacks. Those of a departing owner restart at the end of its offers, and those of a slow or
overloaded one at the head of the log. If a second worker's pipeline fails on a split too, the
launch ends with that error.
"""

import itertools
import logging
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator

from exactstream.elastic.coordinator.capacities import CapacityEstimator
from exactstream.elastic.coordinator.ownerships import Ownership, OwnershipTable, SplitAssignment
from exactstream.elastic.coordinator.workers import Worker
from exactstream.elastic.messages import OwnerFailure
from exactstream.step_log.log import StepLog

# The workers of a machine disconnect at nearly the same time, and should get none of its splits.
_LOSS_DELAY_SECONDS = 0.03
# With fewer workers left, it is more likely that the coordinator is cut off. A new group decides.
_MIN_REMAINING_SHARE = 1 / 8
_SAMPLE_SECONDS = 0.2
_REBALANCE_SECONDS = 1.0
_REBALANCED_SHARE = 1 / 32  # Of the splits, each time. Each costs a request per source.

logger = logging.getLogger(__name__)


class SplitAssigner:
    """Limits ownerships, and assigns the gaps that this leaves."""

    def __init__(self, table: OwnershipTable, log: StepLog) -> None:
        self.servers: dict[Worker, None] = {}  # They outlast groups.
        self._has_new_server = False
        self._table = table
        self._log = log
        self._members: list[Worker] = []  # Those of the last group.
        self._capacities = CapacityEstimator()
        self._failed_workers: set[Worker] = set()  # They get splits only if no other can.
        self._excluded_workers: set[Worker] = set()
        self._absent_workers: set[Worker] = set()  # Members that a starting group lacks.
        self._failure_counts: Counter[int] = Counter()  # By split ID.
        self._final_failures: dict[int, OwnerFailure] = {}  # By ownership number.
        self._assign_time = self._sample_time = self._rebalance_time = 0.0

    def start_group(self, members: list[Worker], now: float) -> None:
        """Revoke the ownerships of other workers, and of those that have missed a `GroupStart`."""
        following = {w for w in members if w.join and w.join.last_run_number == w.run_number}
        for worker in self._table.list_owners():
            if worker not in following and worker not in self.servers:
                self._table.revoke_worker(worker)
        self._members = members
        self._assign_time, self._rebalance_time = now, now + _REBALANCE_SECONDS
        self._failed_workers.clear()
        self._excluded_workers.clear()
        self._failure_counts.clear()

    def expect_group(self, workers: Collection[Worker], now: float) -> None:
        """Move the splits of the members that a starting group lacks, until `end_expectation`.

        Without a member among `workers`, the present group may be healthy.
        """
        absent = set(self._members).difference(workers)
        self._absent_workers = absent if len(absent) < len(self._members) else set()
        for worker in self._members:
            if worker in self._absent_workers:
                self._table.revoke_worker(worker)
                self._assign_time = now

    def end_expectation(self) -> None:
        self._absent_workers = set()

    def readmit_worker(self, worker: Worker) -> None:
        self._members = [worker if w.worker_id == worker.worker_id else w for w in self._members]

    def add_server(self, worker: Worker) -> None:
        self.servers[worker], self._has_new_server = None, True

    def remove_worker(self, worker: Worker, now: float) -> None:
        self.servers.pop(worker, None)
        if self._table.list_ownerships(worker):
            self._table.revoke_worker(worker)
            self._assign_time = now + _LOSS_DELAY_SECONDS

    def exclude_worker(self, worker: Worker) -> None:
        """It gets no splits for the rest of the group."""
        self._excluded_workers.add(worker)
        self._table.revoke_worker(worker)

    def move_splits(self, worker: Worker, stop_item: int) -> None:
        """Have others supply the items of a departing worker from `stop_item` on."""
        ownerships, others = self._table.list_ownerships(worker), self._iterate_usable_workers()
        if ownerships and any(not (w.hello.is_departing or w.is_closing) for w in others):
            for ownership in ownerships:
                self._table.limit_ownership(ownership, min(stop_item, self._log.head_item))

    def add_failure(self, ownership: Ownership, failure: OwnerFailure) -> None:
        """The cause may be that worker's machine, so one other worker tries the splits."""
        split_ids, worker = ownership.split_ids.tolist(), ownership.worker
        if failure.stop_item >= ownership.stop_bound:
            return
        self._failure_counts.update(split_ids)
        has_other = any(other is not worker for other in self._iterate_usable_workers())
        if has_other and all(self._failure_counts[split_id] < 2 for split_id in split_ids):
            host_name = worker.hello.host_name
            logger.warning("Splits move away from a worker on %s: %s", host_name, failure.error)
            self._failed_workers.add(worker)
            self._table.limit_ownership(ownership, min(failure.stop_item, self._log.head_item))
        else:
            self._final_failures[ownership.number] = failure

    def find_failure(self, stop_item: int) -> OwnerFailure | None:
        """Return one that keeps an item before `stop_item` from ever being offered."""
        for number, failure in list(self._final_failures.items()):
            ownership = self._table.by_number.get(number)
            if not ownership or ownership.stop_bound <= failure.stop_item:
                del self._final_failures[number]
            elif failure.stop_item < stop_item:
                return failure
        return None

    def rebalance_splits(self, now: float, *, has_lead: bool, is_awaited: bool) -> None:
        """Move splits at the log's head, where no item has been built twice.

        Args:
            has_lead: Whether the log reaches beyond the offers, so that no move delays a step.
            is_awaited: Whether a consumer has asked for a step that cannot be planned yet.
        """
        table, head_item = self._table, self._log.head_item
        if now < self._sample_time or table.unchecked_splits or self._log.end_item is not None:
            return
        self._sample_time = now + _SAMPLE_SECONDS
        is_awaited &= not has_lead
        slowed = self._capacities.add_sample(table.open.values(), now, is_awaited=is_awaited)
        # A job that lacks CPUs never gets a lead, and a new server is there to end that.
        is_forced = (
            self._has_new_server
            and is_awaited
            and all(o.reported_item for o in table.open.values())
        )
        if not (slowed or ((has_lead or is_forced) and now >= self._rebalance_time)):
            return
        self._rebalance_time = now + _REBALANCE_SECONDS
        is_stable = all(w.is_connected and not (w.join or w.is_closing) for w in self._members)
        if is_stable and (capacities := self._list_capacities()):
            max_count = (
                math.inf if slowed or is_forced else _REBALANCED_SHARE * self._log.split_count
            )
            workers = table.list_owners() if is_forced or not slowed else slowed
            self._has_new_server &= not is_forced
            table.limit_surplus(workers, capacities, head_item, max_count)

    def assign_gaps(
        self, needed_item: int, now: float, *, is_awaited: bool
    ) -> list[SplitAssignment]:
        if now < self._assign_time or not self._table.unchecked_splits:
            return []
        members, capacities = self._members, self._list_capacities()
        is_cut_off = sum(w.is_connected for w in members) < _MIN_REMAINING_SHARE * len(members)
        is_ending = any(w.is_closing and not w.hello.is_departing for w in members)
        if is_cut_off or not capacities or (is_ending and not is_awaited):
            self._assign_time = now + _LOSS_DELAY_SECONDS
            return []
        return list(self._table.assign_gaps(needed_item, capacities))

    def _iterate_usable_workers(self) -> Iterator[Worker]:
        failed = []
        has_healthy = False
        for w in itertools.chain(self._members, self.servers):
            if not w.is_connected or w in self._excluded_workers or w in self._absent_workers:
                continue
            if w in self._failed_workers:
                failed.append(w)
            else:
                has_healthy = True
                yield w
        yield from () if has_healthy else failed

    def _list_capacities(self) -> dict[Worker, float]:
        """Return the workers that may get splits, in the order in which they do."""
        usable = list(self._iterate_usable_workers())
        workers = [w for w in usable if not (w.hello.is_departing or w.is_closing)] or usable
        if len(workers) > self._log.split_count:  # Then the first of each machine get the splits.
            counts: defaultdict[str, Iterator[int]] = defaultdict(itertools.count)
            workers.sort(key=lambda worker: next(counts[worker.hello.host_name]))
        capacities = {w: c * w.weight for w in workers if (c := self._capacities.get_capacity(w))}
        return capacities or dict.fromkeys(workers, 1.0)
