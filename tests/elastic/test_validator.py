"""The checks of the transform while ownerships come and go."""

from unittest.mock import patch

import pytest

from exactstream.elastic.validator import GroupValidator
from exactstream.errors import TooManyBadRowsError, TransformError
from exactstream.order.events import (
    BadRowRateExceeded,
    FailedRow,
    FailureReply,
    FailureReport,
    ProbeReport,
    TransformNotice,
)
from exactstream.order.resume import create_initial_state
from exactstream.order.settings import JobSettings, SourceSettings
from exactstream.order.state import ProbeResult

JOB = JobSettings((SourceSettings("web", "", 100_000),), 8, 8)
REPORT = FailureReport(7, "web", 0, [FailedRow(5)])


class Harness:
    """Ownership `n` belongs to worker `n // 10` on host `n // 100`."""

    def __init__(self, *numbers):
        self.events = []
        self.validator = GroupValidator(JOB, create_initial_state(JOB), self._add_event)
        self.add_owners(*numbers)
        self.validator.check_timers(0)

    def _add_event(self, number, event):
        self.events.append((number, event))

    def add_owners(self, *numbers):
        for number in numbers:
            self.validator.add_owner(number, number // 10, f"host-{number // 100}")

    def take_events(self):
        events, self.events = self.events, []
        return events

    def answer_probes(self, events=None, failing_numbers=()):
        """Return the ownerships that have answered."""
        events = events or self.take_events()
        for number, request in events:
            error_type = "ValueError" if number in failing_numbers else None
            outcomes = [ProbeResult(row_id, error_type, 0) for row_id in request.row_ids or [1]]
            self.validator.handle_event(number, ProbeReport(request.request_id, outcomes))
        return sorted(number for number, _ in events)


def test_failure_is_confirmed_on_another_host_while_its_owners_are_replaced():
    harness = Harness(10, 20, 110)
    harness.validator.handle_event(10, REPORT)
    lost_events = harness.take_events()
    assert [number for number, _ in lost_events] == [110]
    harness.validator.remove_owner(110)
    harness.answer_probes(lost_events)
    assert not harness.events
    harness.add_owners(210)
    harness.validator.check_timers(0)
    assert harness.answer_probes(failing_numbers=[210]) == [210]
    assert harness.events == [(10, FailureReply(7, []))]


@pytest.mark.parametrize(("numbers", "verifier"), [((10, 11, 20), 20), ((10,), 10)])
def test_failure_on_the_only_host_is_confirmed_there(numbers, verifier):
    harness = Harness(*numbers, 110)
    harness.validator.remove_owner(110)
    harness.validator.handle_event(10, REPORT)
    harness.validator.check_timers(0)
    assert harness.answer_probes() == [verifier]
    ((number, reply),) = harness.events
    assert (number, reply.accepted_row_ids) == (10, [5])


def test_unanswered_confirmation_goes_to_a_second_owner():
    harness = Harness(10, 110, 210)
    harness.validator.handle_event(10, REPORT)
    for now in (0, 10):
        harness.validator.check_timers(now)
    assert harness.answer_probes() == [110, 210]
    assert len(harness.events) == 1


def test_report_of_a_removed_owner_gets_no_reply():
    harness = Harness(10, 110)
    harness.validator.handle_event(10, REPORT)
    harness.validator.remove_owner(10)
    harness.answer_probes()
    harness.validator.check_timers(100)
    assert not harness.events


def test_each_worker_passes_the_sample_once():
    harness = Harness(10)
    harness.validator.handle_event(10, TransformNotice())
    harness.validator.remove_owner(10)
    harness.take_events()
    assert not harness.validator.are_samples_checked
    harness.add_owners(20, 21, 30, 31, 40)
    assert harness.answer_probes() == [20]
    assert [number for number, _ in harness.take_events()] == [31, 40]
    harness.validator.remove_owner(31)
    assert harness.answer_probes() == [30]
    assert not harness.validator.are_samples_checked
    harness.validator.remove_owner(40)
    assert harness.validator.are_samples_checked
    harness.add_owners(22, 32, 41, 50)
    assert not harness.validator.is_idle
    assert harness.answer_probes() == [41, 50]
    assert harness.validator.is_idle
    harness.add_owners(110)
    with pytest.raises(TransformError, match=r"fails with ValueError on worker b \(host 'host-1'"):
        harness.answer_probes(failing_numbers=[110])


def test_takeover_checks_only_the_workers_that_have_not_passed():
    harness = Harness(10, 20, 30)
    harness.validator.checked_worker_ids = {2, 3}
    harness.validator.handle_event(10, TransformNotice())
    assert not harness.validator.allows_commit
    assert harness.answer_probes() == [20]
    assert harness.validator.allows_commit
    assert not harness.validator.are_samples_checked
    assert harness.answer_probes() == [10]
    assert harness.validator.is_idle


def test_rate_test_survives_the_loss_of_all_owners():
    harness = Harness(*range(10, 90, 10), 11)
    for number in (10, 11, 20):
        assert harness.validator.is_idle
        harness.validator.handle_event(number, BadRowRateExceeded("web", 0, 100))
    assert harness.validator.are_samples_checked
    for number in (*range(10, 90, 10), 11):
        harness.validator.remove_owner(number)
    harness.take_events()
    harness.add_owners(110)
    with pytest.raises(TooManyBadRowsError, match="drawn at random"):
        while harness.answer_probes(failing_numbers=[110]):
            pass


def test_checkpoints_apply_the_limits_also_after_a_rewind():
    validator = Harness(10).validator
    for position_count, bad_row_count in [(1000, 10), (500, 5), (1000, 10)]:
        validator.check_checkpoint("web", 0, position_count, bad_row_count)
        assert validator.is_idle
    validator.check_checkpoint("web", 0, 1100, 40)
    assert not validator.is_idle
    with pytest.raises(TooManyBadRowsError, match="allows 25000"):
        validator.check_checkpoint("web", 0, 90_000, 25_001)


def test_new_worker_is_unverified_only_until_its_own_answer():
    harness = Harness(10)
    harness.validator.handle_event(10, TransformNotice())
    harness.answer_probes()
    harness.validator.check_timers(0)
    harness.add_owners(20, 30)
    harness.answer_probes(harness.take_events()[:1])
    harness.validator.check_timers(0)
    assert [harness.validator.can_fail_alone(worker_id) for worker_id in (1, 2, 3)] == [
        False,
        False,
        True,
    ]


def test_new_worker_is_verified_if_the_launch_has_read_no_source_to_sample():
    """After a takeover, a group can rewind from a checkpoint at the job's end."""
    with patch(
        "exactstream.coordination.coordinator.validator.list_required_sources", return_value=[]
    ):
        validator = Harness().validator
    validator.checked_worker_ids.add(1)
    validator.add_owner(20, 2, "host")
    validator.handle_event(20, TransformNotice())
    validator.check_timers(0)
    assert not validator.has_unverified_owner
