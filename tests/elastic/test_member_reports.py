"""A member's joins and its wait for a checkpoint's outcome, on a simulated clock."""

from unittest.mock import Mock

from exactstream import TimeoutOptions
from exactstream.coordination.messages import CursorReport
from exactstream.elastic.member.group import JoinRequest
from exactstream.elastic.member.member import MemberSession
from exactstream.elastic.member.plans import FetchDepth
from exactstream.elastic.messages import (
    CoordinatorAddress,
    GroupJoin,
    GroupStart,
    Hello,
    Pong,
    Position,
)
from exactstream.errors import CheckpointOutcomeUnknownError


def test_silent_coordinator_of_an_earlier_group_delays_an_outcome_by_under_two_seconds():
    session = MemberSession(
        Hello(1, "host", "", ("host", 1)), Mock(), TimeoutOptions(), FetchDepth(0)
    )
    session.start(Mock(), Mock())
    listener, links = Mock(), {"old": Mock(), "new": Mock()}
    for name, link in links.items():
        session.add_link(CoordinatorAddress(("host",), 1, name), link, 0)
    for number, (name, link) in enumerate(links.items(), 1):
        membership = session.create_membership(JoinRequest(name, 1, 2, 0, 0, None, 60), listener)
        session.join_group(membership, 0)
        start = GroupStart(number, number, name, Position("0-0", 0, 0), 1, (), [])
        session.receive_message(link, start, 0)
        if name == "old":
            membership.report_checkpoint(CursorReport((0, 0), 0, None, [], []), 0)
    session.receive_message(links["old"], Pong(), 0)  # Traffic in both directions replaces a ping.
    for tick in range(8):
        session.check_timers(tick / 4)
    ((_, outcome),) = (call.args for call in listener.finish_checkpoint.call_args_list)
    assert isinstance(outcome, CheckpointOutcomeUnknownError)


def test_group_start_after_a_cancelled_join_makes_no_survivor():
    """A group without a survivor may not start before the latest checkpoint."""
    hello = Hello(1, "host", "", ("host", 1))
    session, link = MemberSession(hello, Mock(), TimeoutOptions(), FetchDepth(0)), Mock()
    session.start(Mock(), Mock())
    session.add_link(CoordinatorAddress(("host",), 1, "leader"), link, 0)
    for number in (1, 2, 3):
        membership = session.create_membership(JoinRequest(number, 0, 1, 0, 0, None, 60), Mock())
        session.join_group(membership, 0)
        if number == 1:
            session.cancel_join(membership)
        start = GroupStart(number, number, "leader", Position("0-0", 0, 0), 1, (), [])
        session.receive_message(link, start, 0)
    joins = (c.args[0] for c in link.send_message.call_args_list if type(c.args[0]) is GroupJoin)
    states = [(join.last_run_number, join.is_survivor) for join in joins]
    assert states == [(0, False), (1, False), (2, True)]
