"""Which tasks and phase changes wait for a reply."""

from itertools import count

import pytest

from exactstream.coordination.coordinator.failure_router import FailureRouter
from exactstream.order.events import (
    FailedRow,
    FailureNotice,
    FailureReply,
    FailureReport,
    PhaseChange,
    ProbeReport,
)
from exactstream.order.state import ProbeResult
from exactstream.pipeline.confirmation_gate import ConfirmationGate


class Listener:
    def __init__(self):
        self.log, self.is_ready = [], True
        self.release_task = self.apply_event = self.log.append

    def finish_tasks(self, *, should_wait):
        pass

    def can_change_phase(self, change):
        return self.is_ready

    def list_changed_sources(self, change):
        return change.ranges


def create_change(source_index):
    return PhaseChange(None, {}, {source_index: []}, {})


def test_a_failure_delays_only_the_tasks_and_changes_of_its_sources():
    gate = ConfirmationGate(listener := Listener(), (reports := []).append)
    gate.add_task("failed", {0}, [("a", 0, [FailedRow(7)])])
    gate.add_task("both", {0, 1}, [])
    gate.add_task("behind both", {1}, [])
    gate.add_task("other", {2}, [])
    gate.handle_event(create_change(2))
    gate.handle_event(create_change(1))
    assert listener.log == ["other", create_change(2)]
    assert not gate.has_capacity
    gate.handle_event(FailureReply(reports[0].report_id, []))
    assert listener.log[2:] == ["failed", "both", "behind both", create_change(1)]


def test_an_early_change_waits_for_its_rounds_while_tasks_start():
    gate = ConfirmationGate(listener := Listener(), [].append)
    listener.is_ready = False
    gate.handle_event(create_change(0))
    assert (gate.apply_events(), gate.has_capacity, listener.log) == (False, True, [])
    listener.is_ready = True
    assert (gate.apply_events(), listener.log) == (True, [create_change(0)])


def test_only_the_rows_of_a_notice_need_no_report():
    gate = ConfirmationGate(listener := Listener(), (reports := []).append, {"a"})
    gate.handle_event(FailureNotice("a", [7]))
    gate.add_task("known", {0}, [("a", 1, [FailedRow(7)])])
    gate.add_task("new", {0, 1}, [("a", 1, [FailedRow(7), FailedRow(8)]), ("b", 0, [FailedRow(7)])])
    assert listener.log == ["known"]
    assert reports == [
        FailureReport(0, "a", 1, [FailedRow(8)], is_recurring=True),
        FailureReport(1, "b", 0, [FailedRow(7)]),
    ]


@pytest.mark.parametrize("is_recurring", [False, True])
def test_a_notice_has_only_the_rows_that_the_verifier_rejects(is_recurring):
    events = []
    router = FailureRouter(3, int, str, str, count(), lambda *pair: events.append(pair))
    for worker in range(3):
        router.add_worker(worker)
    router.add_report(0, FailureReport(0, "a", 0, [FailedRow(7), FailedRow(8)], is_recurring))
    outcomes = [
        ProbeResult(7, error_type="ValueError", digest=0),
        ProbeResult(8, error_type="", digest=0),
    ]
    router.add_answer(ProbeReport(events[0][1].request_id, outcomes))
    notices = {worker: event for worker, event in events if isinstance(event, FailureNotice)}
    assert notices == dict.fromkeys(range(3 * is_recurring), FailureNotice("a", [7]))
