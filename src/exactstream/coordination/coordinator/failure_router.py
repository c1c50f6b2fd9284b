"""Has a second worker evaluate every row that has failed. See journal/bad-row-contract.md."""

from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import chain

from msgspec.structs import replace

from exactstream.order.events import (
    FailureNotice,
    FailureReply,
    FailureReport,
    ProbeReport,
    ProbeRequest,
    RangeEvent,
    RangeResponse,
    ValidatorEvent,
)

# A verifier can be paused, dead or busy with a slow row. The delay doubles with each further one.
_HEDGE_SECONDS = 2.0
_MAX_NOTICE_COUNT = 256  # Each costs a message to every worker.

_ReportKey = tuple[object, ...]  # Equal for the replicas of a rank that share a pipeline.


@dataclass
class _PendingReport:
    report: FailureReport
    reporters: list[int]
    verifiers: dict[int, int] = field(default_factory=dict)  # By request ID.
    hedge_time: float | None = None  # Set by the first `check_timers` after each request.


class FailureRouter:
    """Passes each `FailureReport` to a verifier, and the first answer back. It performs no I/O.

    The verifier is on another host. It is on the same host only if all workers have joined and none
    of the remaining ones is elsewhere. A report waits while there is no verifier.

    Args:
        worker_count: The workers that are expected to join.
        get_rank: Returns a number that is equal for the workers that can share a process.
        get_host_name: Returns the host of a worker that has joined.
        describe_worker: Returns its name for an error message.
        request_ids: Shared with the other senders of a `ProbeRequest`.
    """

    def __init__(
        self,
        worker_count: int,
        get_rank: Callable[[int], int],
        get_host_name: Callable[[int], str],
        describe_worker: Callable[[int], str],
        request_ids: Iterator[int],
        send_event: Callable[[int, ValidatorEvent], None],
    ) -> None:
        self._get_rank = get_rank
        self._get_host_name = get_host_name
        self._describe_worker = describe_worker
        self._request_ids = request_ids
        self._send_event = send_event
        self._absent_workers = set(range(worker_count))
        self._departed_workers: set[int] = set()
        self._host_workers: dict[str, deque[int]] = {}  # Those that can answer, in rotation.
        self._hosts: deque[str] = deque()  # Its keys, in rotation.
        self._reports: dict[_ReportKey, _PendingReport] = {}
        self._request_keys: dict[int, _ReportKey] = {}
        self._notice_count = 0

    def add_worker(self, worker: int) -> None:
        if worker in self._absent_workers:
            self._absent_workers.remove(worker)
            self._add_to_rotation(worker)
            self._route_reports()

    def remove_worker(self, worker: int) -> None:
        """Give other verifiers the requests of `worker`, which may never answer again."""
        if worker in self._departed_workers:
            return
        self._departed_workers.add(worker)
        if worker in self._absent_workers:
            self._absent_workers.remove(worker)
        else:
            self._remove_from_rotation(worker)
        self._route_reports()

    def add_report(self, worker: int, report: FailureReport) -> None:
        origin = (self._get_rank(worker), self._get_host_name(worker), report.report_id)
        key = (*origin, report.source, report.epoch, *(row.row_id for row in report.rows))
        if key in self._reports:
            self._reports[key].reporters.append(worker)
        else:
            self._reports[key] = _PendingReport(report, [worker])
            self._add_verifier(key)

    def add_answer(self, answer: ProbeReport) -> None:
        """Send the reply, unless another verifier has answered or replaced this one."""
        if (key := self._request_keys.get(answer.request_id)) is None:
            return
        pending = self._take_report(key)
        failed_ids = {outcome.row_id for outcome in answer.outcomes if outcome.error_type}
        row_ids = [row.row_id for row in pending.report.rows if row.row_id not in failed_ids]
        for reporter in pending.reporters:
            workers = (reporter, pending.verifiers[answer.request_id]) if row_ids else ()
            names = map(self._describe_worker, workers)
            self._send_event(reporter, FailureReply(pending.report.report_id, row_ids, *names))
        if pending.report.is_recurring and failed_ids and self._notice_count < _MAX_NOTICE_COUNT:
            self._notice_count += 1
            notice = FailureNotice(pending.report.source, sorted(failed_ids))
            for worker in chain.from_iterable(self._host_workers.values()):
                self._send_event(worker, notice)

    def forward_range_event(self, worker: int, event: RangeEvent) -> None:
        """Pass a request to the next verifier, and a response back. Either may be lost."""
        if isinstance(event, RangeResponse):
            self._send_event(event.requester, event)
        elif (peer := self._choose_verifier(worker)) is None:
            self._send_event(worker, RangeResponse(event.request_id, worker))
        else:
            self._send_event(peer, replace(event, requester=worker))

    def check_timers(self, now: float) -> None:
        for key, pending in self._reports.items():
            if pending.verifiers and pending.hedge_time is None:
                pending.hedge_time = now + _HEDGE_SECONDS * 2 ** (len(pending.verifiers) - 1)
            elif pending.hedge_time is not None and now >= pending.hedge_time:
                self._add_verifier(key)

    def resolve_awaited_workers(self, workers: list[int]) -> list[int]:
        """Replace those of `workers` that wait for a reply by the workers that could give it."""
        awaited, verifiers, reporters = set(workers), set[int](), set[int]()
        for pending in self._reports.values():
            if not awaited.isdisjoint(pending.reporters):
                reporters.update(pending.reporters)
                verifiers.update(
                    pending.verifiers.values() or self._absent_workers or self._departed_workers
                )
        return sorted(awaited - (reporters - self._departed_workers) | verifiers)

    @property
    def _awaits_workers(self) -> bool:
        """Whether a verifier may still join."""
        return bool(self._absent_workers)

    def _add_to_rotation(self, worker: int) -> None:
        if (host := self._get_host_name(worker)) not in self._host_workers:
            self._hosts.append(host)
        self._host_workers.setdefault(host, deque()).appendleft(worker)

    def _remove_from_rotation(self, worker: int) -> None:
        self._host_workers[host := self._get_host_name(worker)].remove(worker)
        if not self._host_workers[host]:
            del self._host_workers[host]
            self._hosts.remove(host)
        for pending in self._reports.values():
            for request_id in [i for i, other in pending.verifiers.items() if other == worker]:
                del pending.verifiers[request_id], self._request_keys[request_id]

    def _take_report(self, key: _ReportKey) -> _PendingReport:
        pending = self._reports.pop(key)
        for request_id in pending.verifiers:
            del self._request_keys[request_id]
        return pending

    def _route_reports(self) -> None:
        if len(self._hosts) > 1 or not self._awaits_workers:
            for key in [key for key, pending in self._reports.items() if not pending.verifiers]:
                self._add_verifier(key)

    def _add_verifier(self, key: _ReportKey) -> None:
        pending = self._reports[key]
        report, pending.hedge_time = pending.report, None
        choices = (self._choose_verifier(pending.reporters[0]) for _ in (0, *pending.verifiers))
        verifier = next((w for w in choices if w not in pending.verifiers.values()), None)
        if verifier is None:
            return
        request_id = next(self._request_ids)
        pending.verifiers[request_id], self._request_keys[request_id] = verifier, key
        row_ids = [row.row_id for row in report.rows]
        request = ProbeRequest(
            report.source, report.epoch, row_ids, request_id=request_id, failed_rows=report.rows
        )
        self._send_event(verifier, request)

    def _choose_verifier(self, reporter: int) -> int | None:
        own_host = self._get_host_name(reporter)
        for _ in range(min(2, len(self._hosts))):
            self._hosts.rotate()
            if self._hosts[0] != own_host:
                (workers := self._host_workers[self._hosts[0]]).rotate()
                return workers[0]
        if self._awaits_workers:
            return None
        # The replicas of a rank can share one process, so another rank is preferred.
        workers, replica = self._host_workers.get(own_host, deque()), None
        for _ in range(len(workers)):
            workers.rotate()
            if self._get_rank(workers[0]) != self._get_rank(reporter):
                return workers[0]
            replica = replica if workers[0] == reporter else workers[0]
        return replica
