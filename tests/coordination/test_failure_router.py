"""Which worker confirms a failure, while workers join and leave."""

from itertools import count

from msgspec.structs import replace

from exactstream.coordination.coordinator.failure_router import FailureRouter
from exactstream.order.events import FailedRow, FailureReply, FailureReport, ProbeReport
from exactstream.order.state import ProbeResult

REPORT = FailureReport(5, "web", 0, [FailedRow(7), FailedRow(9)])


def create_router(hosts, joined_workers=None, world_size=None):
    events = []
    router = FailureRouter(
        len(hosts),
        lambda worker: worker % (world_size or len(hosts)),
        hosts.__getitem__,
        str,
        count(),
        lambda *event: events.append(event),
    )
    for worker in joined_workers or range(len(hosts)):
        router.add_worker(worker)
    return router, events


def test_requests_are_spread_over_the_workers_of_other_hosts():
    router, events = create_router("aabbcc")
    for report_id in range(8):
        router.add_report(1, replace(REPORT, report_id=report_id))
    assert sorted(worker for worker, _ in events) == [2, 2, 3, 3, 4, 4, 5, 5]


def test_a_report_waits_while_an_absent_worker_may_be_on_another_host():
    router, events = create_router("aaab", [0, 1])
    router.add_report(0, REPORT)
    router.add_worker(2)
    assert (events, router.resolve_awaited_workers([0])) == ([], [3])
    router.add_worker(3)
    assert [worker for worker, _ in events] == [3]


def test_one_host_prefers_another_rank_to_a_replica():
    router, events = create_router("aaaa", world_size=2)
    for report_id in range(4):
        router.add_report(0, replace(REPORT, report_id=report_id))
    assert {worker for worker, _ in events} == {1, 3}
    router, events = create_router("aa", world_size=1)
    router.add_report(0, REPORT)
    assert [worker for worker, _ in events] == [1]


def test_a_departed_verifier_is_replaced_and_its_late_answer_is_ignored():
    router, events = create_router("abc")
    router.add_report(0, REPORT)
    router.remove_worker(events[0][0])
    assert {worker for worker, _ in events} == {1, 2}
    assert router.resolve_awaited_workers([0]) == [events[1][0]]
    outcomes = [ProbeResult(7, "KeyError", 0), ProbeResult(9, None, 0)]
    for _, request in events.copy():
        router.add_answer(ProbeReport(request.request_id, outcomes))
    assert events[2:] == [(0, FailureReply(5, [9], "0", str(events[1][0])))]


def test_a_row_without_an_outcome_is_not_confirmed():
    router, events = create_router("ab")
    router.add_report(0, REPORT)
    router.add_answer(ProbeReport(events[0][1].request_id, []))
    assert events[1][1].accepted_row_ids == [7, 9]


def test_an_unanswered_request_is_repeated_only_on_other_hosts():
    router, events = create_router("aabb")
    router.add_report(0, REPORT)
    for now in range(100):
        router.check_timers(now)
    assert sorted(worker for worker, _ in events) == [2, 3]
    for _, request in events[::-1]:
        router.add_answer(ProbeReport(request.request_id, [ProbeResult(7, "KeyError", 0)]))
    assert events[2:] == [(0, FailureReply(5, [9], "0", str(events[1][0])))]


def test_replicas_that_share_a_pipeline_share_one_request():
    router, events = create_router("abab", world_size=2)
    router.add_report(0, REPORT)
    router.add_report(2, REPORT)
    ((_, request),) = events
    router.add_answer(ProbeReport(request.request_id, []))
    assert [worker for worker, _ in events[1:]] == [0, 2]
