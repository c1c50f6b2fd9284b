"""Which workers get which splits, and when a slow one loses its share."""

import itertools
import random
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from exactstream import TimeoutOptions
from exactstream.elastic.coordinator.assigner import SplitAssigner
from exactstream.elastic.coordinator.coordinator import GroupCoordinator
from exactstream.elastic.coordinator.ownerships import Ownership, OwnershipTable
from exactstream.elastic.coordinator.workers import Worker
from exactstream.elastic.messages import (
    CoordinatorAddress,
    GroupJoin,
    Hello,
    JoinCancel,
    OwnerFailure,
    Ping,
)
from exactstream.order.events import Progress


class Job:
    """An assigner whose owners report as the test says."""

    def __init__(self, split_count, worker_count):
        self.log = SimpleNamespace(split_count=split_count, head_item=1, end_item=None)
        self.table = OwnershipTable(split_count, lambda *_: None)
        self.assigner = SplitAssigner(self.table, self.log)
        self.now = 0.0
        self.grant_count = 0
        self._worker_ids = itertools.count()
        self.start_group(self.create_workers(worker_count))

    def create_workers(self, count):
        link = SimpleNamespace(send_message=lambda _: None)
        join = GroupJoin(1, "group", 0, 1, 0, 0, None, 1.0, 0, [])
        worker_ids = itertools.islice(self._worker_ids, count)
        hellos = (Hello(i, f"host{i // 8}", "", ("", 0)) for i in worker_ids)
        workers = [Worker(link, hello, 0.0) for hello in hellos]
        self._join = join
        return workers

    def start_group(self, workers):
        self.workers = workers
        for worker in workers:
            worker.join = self._join
        self.assigner.start_group(workers, self.now)
        for worker in workers:
            worker.join = None
        self.assign_gaps()

    def assign_gaps(self):
        for deal in self.assigner.assign_gaps(0, self.now, is_awaited=False):
            self.grant_count += 1
            split_ids = np.array(deal.split_ids)
            ownership = Ownership(
                self.grant_count, deal.worker, split_ids, deal.start_item, deal.stop_item, 0
            )
            assert not self.table.has_overlap(ownership)
            self.table.add_ownership(ownership)

    def run(self, seconds, get_round=None):
        """Without `get_round`, the log is far ahead."""
        for _ in range(round(seconds * 10)):
            self.now += 0.1
            self.log.head_item += 1
            for ownership in self.table.open.values() if get_round else ():
                ownership.progress = Progress(0, get_round(ownership.worker))
                ownership.reported_item = self.log.head_item
            is_awaited = get_round is not None
            self.assigner.rebalance_splits(self.now, has_lead=not is_awaited, is_awaited=is_awaited)
            self.assign_gaps()

    def list_splits(self, worker):
        owned = (o for o in self.table.list_ownerships(worker) if o.stop_item is None)
        return sorted(split_id for o in owned for split_id in o.split_ids.tolist())

    def count_splits(self):
        splits = [self.list_splits(worker) for worker in self.workers]
        assert sorted(itertools.chain(*splits)) == list(range(self.log.split_count))
        return [len(split_ids) for split_ids in splits]


def test_first_group_takes_the_splits_in_round_robin():
    job = Job(10, 4)
    assert [job.list_splits(w) for w in job.workers] == [[0, 4, 8], [1, 5, 9], [2, 6], [3, 7]]


def test_few_splits_go_to_different_machines():
    job = Job(4, 32)
    assert len({worker.hello.host_name for worker in job.table.list_owners()}) == 4


def test_loss_moves_only_the_lost_splits():
    job = Job(64, 32)
    kept = {o.number for worker in job.workers[8:] for o in job.table.list_ownerships(worker)}
    job.start_group(job.workers[8:])
    job.run(60)
    assert kept <= job.table.open.keys()
    assert job.grant_count == 32 + 16
    assert max(job.count_splits()) == 3


@pytest.mark.parametrize("seed", range(10))
def test_loads_become_even_and_then_no_split_moves(seed):
    generator = random.Random(seed)
    job = Job(generator.choice([7, 64, 100]), generator.randint(1, 24))
    for _ in range(6):
        survivors = generator.sample(job.workers, generator.randint(1, len(job.workers)))
        job.start_group(survivors + job.create_workers(generator.randint(0, 12)))
        job.run(generator.choice([0, 3]))
    job.run(60)
    grant_count = job.grant_count
    job.run(30)
    assert job.grant_count == grant_count
    assert max(job.count_splits()) == -(-job.log.split_count // len(job.workers))


def test_slow_worker_loses_its_splits_and_gets_them_back_later():
    job = Job(64, 8)
    slow = job.workers[3]
    job.run(15, lambda worker: int(job.now * (0.5 if worker is slow else 10)))
    assert job.count_splits()[3] == 0
    job.run(1300)
    assert job.count_splits() == [8] * 8


def test_workers_at_their_common_limit_keep_their_splits():
    job = Job(61, 5)
    job.run(120, lambda worker: int(job.now * 12 / len(job.list_splits(worker))))
    assert job.grant_count == 5


def test_long_row_moves_no_split():
    job = Job(64, 8)
    job.run(120, lambda worker: 9 * (worker is not job.workers[3]))
    assert job.grant_count == 8


def test_equally_slow_workers_keep_their_splits():
    job = Job(64, 8)
    job.run(120, lambda _: int(job.now))
    assert job.grant_count == 8


def test_a_worker_whose_pool_grows_late_keeps_its_splits():
    job = Job(64, 8)

    def get_round(worker):
        growth_time = 14 if worker is job.workers[3] else 6
        return int(2 * job.now + 2 * max(0, job.now - growth_time))

    job.run(40, get_round)
    assert job.grant_count == 8


def test_failed_worker_gets_its_splits_back_if_the_only_other_is_lost():
    job = Job(8, 1)
    (member,), (server,) = job.workers, job.create_workers(1)
    job.assigner.add_server(server)
    job.assigner.add_failure(job.table.list_ownerships(member)[0], OwnerFailure(0, Mock()))
    job.assign_gaps()
    assert job.list_splits(server) == list(range(8))
    server.is_connected = False
    job.assigner.remove_worker(server, job.now)
    job.run(1)
    assert job.list_splits(member) == list(range(8))
    job.assigner.add_failure(
        job.table.list_ownerships(member)[0], failure := OwnerFailure(0, Mock())
    )
    assert job.assigner.find_failure(1) is failure


def test_leader_checks_its_fence_once_another_coordinator_has_answered_a_join():
    """Until then, the members of the newer group await the outcomes of its checkpoints."""
    address, group_log, tasks = CoordinatorAddress(("host",), 1, "old"), Mock(), []
    arguments = (
        Mock(replica_count=1),
        TimeoutOptions(),
        group_log,
        lambda *a: tasks.append(a),
        Mock(),
    )
    coordinator, link = GroupCoordinator(address, *arguments), Mock()
    coordinator.leadership._launch = Mock(), Mock(error=None)
    coordinator.leadership.production = Mock()
    coordinator.receive_message(link, Hello(1, "host", "", ("", 0)), 0)
    join, check_counts = GroupJoin(1, "group", 0, 2, 0, 0, None, 1.0, 1, []), []
    for now, message in enumerate([Ping(0, None), join, JoinCancel(1)]):
        coordinator.receive_message(link, message, now)
        tasks.clear()
        coordinator.advance(now)
        check_counts.append([task for task, _ in tasks].count(group_log.check_fence))
        for _, finish in tasks:
            finish(Mock(exception=lambda: None))
    assert check_counts == [1, 0, 1]
