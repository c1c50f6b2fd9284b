"""The coordinator's choice among the stalls that workers report."""

import logging

import pytest

from exactstream.coordination.coordinator.membership import Member, Membership
from exactstream.coordination.coordinator.stalls import StallCollector
from exactstream.coordination.messages import Heartbeat, Leave, RunSettings
from exactstream.metrics import Stall
from exactstream.options import TimeoutOptions
from exactstream.order.events import Progress
from exactstream.order.phase_planner import Planner
from exactstream.order.resume import create_initial_state
from tests.coordination.commit_log import JOB

IN_COLLECTIVE = Heartbeat(8, stall=Stall("training", 9, "all_reduce"))
AWAITING_PEERS = Heartbeat(8, stall=Stall("rank", 9))
IN_OTHER_CODE = Heartbeat(8, stall=Stall("training", 8, "write_log"))
READING = Heartbeat(8, stall=Stall("store", 2, "s3://bucket/file", 2))


def collect_stall(heartbeats, exited_worker=None, seconds=4, healthy_times=()):
    """Every worker but the last has reported its progress to the planner."""
    settings = RunSettings(JOB, len(heartbeats))
    membership = Membership(settings, "token", TimeoutOptions())
    planner = Planner(JOB, create_initial_state(JOB), len(heartbeats), lambda *_: None)
    for worker in range(len(heartbeats)):
        member = membership.members[worker] = Member(worker, "", f"gpu-{worker}", -1)
        if worker == exited_worker:
            member.has_exited, member.leave = True, Leave(0)
        if worker < len(heartbeats) - 1:
            planner.handle_event(worker, Progress(0, 1))
    collector = StallCollector(settings, membership)
    for now in range(seconds):
        for member, heartbeat in zip(membership.members.values(), heartbeats, strict=True):
            member.heartbeat = Heartbeat(8) if now in healthy_times else heartbeat
        collector.update_stall(planner.list_awaited_workers, now, overdue_seconds=6)
        for worker in membership.members.keys() - {exited_worker}:
            membership.members[worker].receive_time = now
    return collector.stall


@pytest.mark.parametrize(
    ("heartbeats", "cause", "rank"),
    [
        ([IN_COLLECTIVE, READING, AWAITING_PEERS], "store", 1),
        ([IN_COLLECTIVE, IN_OTHER_CODE, IN_COLLECTIVE], "training", 1),
        ([IN_COLLECTIVE, IN_OTHER_CODE, Heartbeat(7, stall=IN_COLLECTIVE.stall)], "training", 2),
        ([AWAITING_PEERS, Heartbeat(7, stall=IN_OTHER_CODE.stall), AWAITING_PEERS], "training", 1),
        ([AWAITING_PEERS, IN_COLLECTIVE, Heartbeat(8)], "rank", 2),
    ],
)
def test_cause_is_preferred_to_its_effects(heartbeats, cause, rank, caplog):
    stall = collect_stall(heartbeats)
    assert (stall.cause, stall.rank, stall.rank_count) == (cause, rank, 1)
    assert stall.host == f"gpu-{rank}"
    assert [record.levelname for record in caplog.records] == ["WARNING"]


def test_exited_rank_is_the_cause_whatever_it_last_reported():
    stall = collect_stall([IN_COLLECTIVE, READING, IN_COLLECTIVE], exited_worker=1)
    assert (stall.cause, stall.rank) == ("rank", 1)


def test_short_stall_is_not_reported():
    assert collect_stall([IN_COLLECTIVE, READING], seconds=2) is None


def test_bursts_of_a_slow_store_are_one_stall(caplog):
    heartbeats, gap = [IN_COLLECTIVE, READING], range(5, 8)
    assert collect_stall(heartbeats, seconds=14, healthy_times=gap).seconds == 13
    assert len(caplog.records) == 1
    assert collect_stall(heartbeats, seconds=8, healthy_times=gap).cause == "store"
    assert collect_stall(heartbeats, seconds=14, healthy_times=range(5, 14)) is None


def test_pause_of_all_ranks_is_no_warning(caplog):
    caplog.set_level(logging.INFO, "exactstream")
    assert collect_stall([IN_OTHER_CODE] * 3).rank_count == 3
    assert [record.levelname for record in caplog.records] == ["INFO"]
