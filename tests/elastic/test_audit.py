"""The checks of the transform while ownerships come and go."""

from unittest.mock import patch

import pytest

from exactstream.elastic.audit import GroupAuditor
from exactstream.errors import TooManyBadRowsError, TransformError
from exactstream.order.events import (
    BadRowSurge,
    FailedRow,
    FailureReport,
    FailureVerdict,
    ProbeReport,
    TransformNotice,
)
from exactstream.order.resume import create_initial_state
from exactstream.order.state import JobSettings, RowOutcome, SourceSettings

JOB = JobSettings((SourceSettings("web", "", 100_000),), 8, 8)
REPORT = FailureReport(7, "web", 0, [FailedRow(5)])


class Audit:
    """Ownership `n` belongs to worker `n // 10` on host `n // 100`."""

    def __init__(self, *numbers):
        self.events = []
        self.auditor = GroupAuditor(JOB, create_initial_state(JOB), self._add_event)
        self.add_owners(*numbers)
        self.auditor.check_timers(0)

    def _add_event(self, number, event):
        self.events.append((number, event))

    def add_owners(self, *numbers):
        for number in numbers:
            self.auditor.add_owner(number, number // 10, f"host-{number // 100}")

    def take_events(self):
        events, self.events = self.events, []
        return events

    def answer_probes(self, events=None, failing_numbers=()):
        """Return the ownerships that have answered."""
        events = events or self.take_events()
        for number, request in events:
            error_type = "ValueError" if number in failing_numbers else None
            outcomes = [RowOutcome(row_id, error_type, 0) for row_id in request.row_ids or [1]]
            self.auditor.handle_event(number, ProbeReport(request.request_id, outcomes))
        return sorted(number for number, _ in events)


def test_failure_is_confirmed_on_another_host_while_its_owners_are_replaced():
    audit = Audit(10, 20, 110)
    audit.auditor.handle_event(10, REPORT)
    lost_events = audit.take_events()
    assert [number for number, _ in lost_events] == [110]
    audit.auditor.remove_owner(110)
    audit.answer_probes(lost_events)
    assert not audit.events
    audit.add_owners(210)
    audit.auditor.check_timers(0)
    assert audit.answer_probes(failing_numbers=[210]) == [210]
    assert audit.events == [(10, FailureVerdict(7, []))]


@pytest.mark.parametrize(("numbers", "verifier"), [((10, 11, 20), 20), ((10,), 10)])
def test_failure_on_the_only_host_is_confirmed_there(numbers, verifier):
    audit = Audit(*numbers, 110)
    audit.auditor.remove_owner(110)
    audit.auditor.handle_event(10, REPORT)
    audit.auditor.check_timers(0)
    assert audit.answer_probes() == [verifier]
    ((number, verdict),) = audit.events
    assert (number, verdict.accepted_row_ids) == (10, [5])


def test_unanswered_confirmation_goes_to_a_second_owner():
    audit = Audit(10, 110, 210)
    audit.auditor.handle_event(10, REPORT)
    for now in (0, 10):
        audit.auditor.check_timers(now)
    assert audit.answer_probes() == [110, 210]
    assert len(audit.events) == 1


def test_report_of_a_removed_owner_gets_no_verdict():
    audit = Audit(10, 110)
    audit.auditor.handle_event(10, REPORT)
    audit.auditor.remove_owner(10)
    audit.answer_probes()
    audit.auditor.check_timers(100)
    assert not audit.events


def test_each_worker_passes_the_sample_once():
    audit = Audit(10)
    audit.auditor.handle_event(10, TransformNotice())
    audit.auditor.remove_owner(10)
    audit.take_events()
    assert not audit.auditor.are_samples_checked
    audit.add_owners(20, 21, 30, 31, 40)
    assert audit.answer_probes() == [20]
    assert [number for number, _ in audit.take_events()] == [31, 40]
    audit.auditor.remove_owner(31)
    assert audit.answer_probes() == [30]
    assert not audit.auditor.are_samples_checked
    audit.auditor.remove_owner(40)
    assert audit.auditor.are_samples_checked
    audit.add_owners(22, 32, 41, 50)
    assert not audit.auditor.is_idle
    assert audit.answer_probes() == [41, 50]
    assert audit.auditor.is_idle
    audit.add_owners(110)
    with pytest.raises(TransformError, match=r"fails with ValueError on worker b \(host 'host-1'"):
        audit.answer_probes(failing_numbers=[110])


def test_takeover_checks_only_the_workers_that_have_not_passed():
    audit = Audit(10, 20, 30)
    audit.auditor.checked_worker_ids = {2, 3}
    audit.auditor.handle_event(10, TransformNotice())
    assert not audit.auditor.allows_commit
    assert audit.answer_probes() == [20]
    assert audit.auditor.allows_commit
    assert not audit.auditor.are_samples_checked
    assert audit.answer_probes() == [10]
    assert audit.auditor.is_idle


def test_rate_test_survives_the_loss_of_all_owners():
    audit = Audit(*range(10, 90, 10), 11)
    for number in (10, 11, 20):
        assert audit.auditor.is_idle
        audit.auditor.handle_event(number, BadRowSurge("web", 0, 100))
    assert audit.auditor.are_samples_checked
    for number in (*range(10, 90, 10), 11):
        audit.auditor.remove_owner(number)
    audit.take_events()
    audit.add_owners(110)
    with pytest.raises(TooManyBadRowsError, match="drawn at random"):
        while audit.answer_probes(failing_numbers=[110]):
            pass


def test_checkpoints_apply_the_limits_also_after_a_rewind():
    auditor = Audit(10).auditor
    for position_count, bad_row_count in [(1000, 10), (500, 5), (1000, 10)]:
        auditor.check_checkpoint("web", 0, position_count, bad_row_count)
        assert auditor.is_idle
    auditor.check_checkpoint("web", 0, 1100, 40)
    assert not auditor.is_idle
    with pytest.raises(TooManyBadRowsError, match="allows 25000"):
        auditor.check_checkpoint("web", 0, 90_000, 25_001)


def test_new_worker_is_unverified_only_until_its_own_answer():
    audit = Audit(10)
    audit.auditor.handle_event(10, TransformNotice())
    audit.answer_probes()
    audit.auditor.check_timers(0)
    audit.add_owners(20, 30)
    audit.answer_probes(audit.take_events()[:1])
    audit.auditor.check_timers(0)
    assert [audit.auditor.can_fail_alone(worker_id) for worker_id in (1, 2, 3)] == [
        False,
        False,
        True,
    ]


def test_new_worker_is_verified_if_the_launch_has_read_no_source_to_sample():
    """After a takeover, a group can rewind from a checkpoint at the job's end."""
    with patch(
        "exactstream.coordination.coordinator.auditor.list_required_sources", return_value=[]
    ):
        auditor = Audit().auditor
    auditor.checked_worker_ids.add(1)
    auditor.add_owner(20, 2, "host")
    auditor.handle_event(20, TransformNotice())
    auditor.check_timers(0)
    assert not auditor.has_unverified_owner
