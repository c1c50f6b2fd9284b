"""The coordinator's checks of the transform. See journal/bad-row-verdicts.md."""

from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from itertools import count
from typing import NamedTuple

from msgspec.structs import replace

from exactstream import errors
from exactstream.coordination.coordinator.failure_router import FailureRouter
from exactstream.errors import TooManyBadRowsError, TransformError
from exactstream.order.events import (
    AcceptedRow,
    BadRowRateExceeded,
    FailureReport,
    ListedErrorType,
    ProbeFailure,
    ProbeReport,
    ProbeRequest,
    RangeEvent,
    ValidationReport,
    ValidatorEvent,
)
from exactstream.order.phase_planner import check_bad_row_count
from exactstream.order.settings import JobSettings
from exactstream.order.state import (
    CHANGED_TRANSFORM_REMEDY,
    JobState,
    Phase,
    ProbeResult,
    list_required_sources,
)
from exactstream.transform.failure_rate import RateTest

_MAX_RATE_WORKER_COUNT = 32
_EXCEEDING_WORKER_FRACTION = 0.25
# Up to this many sources have full samples, which one worker reads. Any more share the same total.
_FULL_SAMPLE_COUNT = 8
_MIN_SAMPLE_ROW_COUNT = 4
_TOKEN_RESULT_NAME = "token IDs"
_WORKER_REMEDY = "Give all workers the same transform, environment, files and lists_as_numpy"


class _SampleResult(NamedTuple):
    origin: str  # For example, "on rank 3".
    outcomes: list[ProbeResult]


class Probe(NamedTuple):
    """`handle_report` also receives the worker that has answered."""

    request: ProbeRequest
    handle_report: Callable[[int, ProbeReport], None]


class TransformValidator(ABC):
    """Has workers evaluate chosen rows, and raises if the outcomes show that rows would be lost.

    It performs no I/O and reclassifies no row. Checkpoints and the ends of epochs wait until it
    `is_idle`. A subclass knows the workers.

    Attributes:
        samples: By source name, the outcomes that checkpoints store and later runs must reproduce.
        sampled_names: The sources whose entry in `samples` a worker has produced or reproduced.
        listed_error_types: The next checkpoint's `JobState.listed_error_types`.
    """

    router: FailureRouter

    def __init__(self, settings: JobSettings, state: JobState) -> None:
        self.samples = state.samples
        self.sampled_names: set[str] = set()
        self._earlier_samples = state.earlier_samples
        self.listed_error_types = set(state.listed_error_types or ())
        self._settings = settings
        self._sources = {source.settings.name: source for source in state.phase.sources}
        self._split_count = state.split_count
        self._sample_request = ProbeRequest(
            "", 0, [], is_sample=True, needs_digests=bool(settings.packing), needs_content=True
        )
        self._request_ids = count()
        self._pending: dict[int, tuple[int, Probe]] = {}  # By request ID, with the worker.
        self._unrequested_samples = names = list_required_sources(settings, state)
        self._reader_numbers = {name: i // _FULL_SAMPLE_COUNT for i, name in enumerate(names)}
        # A sample without an accepted row compares no results, so it gets one from `AcceptedRow`.
        self._incomplete_samples: set[str] = set()
        self._accepted_row_ids: dict[str, int] = {}
        # By source, the epochs whose rate test waits for the comparison with a checkpoint's sample,
        # which names a changed transform as the cause.
        self._deferred_rate_tests: dict[str, list[int]] = {}
        self._exceeding_workers: defaultdict[str, set[int]] = defaultdict(set)
        self._rate_request_counts: dict[str, int] = {}
        # By source name: the epoch, position count and bad-row count at the last checkpoint.
        self._checked_counts = {
            name: (source.epoch, sum(state.cursors[index].cursors), state.bad_row_counts[index])
            for index, (name, source) in enumerate(self._sources.items())
        }

    @property
    def is_idle(self) -> bool:
        return not self._pending

    def follow_phase(self, phase: Phase) -> None:
        """A partition that `phase` has added raises the source's limit of bad rows."""
        self._sources |= {s.settings.name: s for s in phase.sources if s.settings.partitions}

    def list_awaited_workers(self) -> list[int]:
        return sorted({worker for worker, _ in self._pending.values()})

    def handle_event(self, worker: int, event: ValidationReport) -> None:
        """Process one event. An exception ends the run on every rank."""
        if isinstance(event, ProbeReport) and event.request_id in self._pending:
            self._take_probe(event.request_id).handle_report(worker, event)
        elif isinstance(event, ProbeReport):
            self.router.add_answer(event)
        elif isinstance(event, ProbeFailure):
            error_type = errors.find_error_type(event.error_type) or TransformError
            raise error_type(f"on {self._describe_worker(worker)}, {event.message}")
        elif isinstance(event, FailureReport):
            self.router.add_report(worker, event)
        elif isinstance(event, RangeEvent):
            self.router.forward_range_event(worker, event)
        elif isinstance(event, ListedErrorType):
            self.listed_error_types.add(event.qualified_name)
        elif isinstance(event, BadRowRateExceeded):
            source = self._sources[event.source].settings
            check_bad_row_count(self._settings, source, event.epoch, event.min_bad_row_count)
            self._exceeding_workers[event.source].add(self._get_rank(worker))
            min_count = _EXCEEDING_WORKER_FRACTION * min(self._count_ranks(), self._split_count)
            if len(self._exceeding_workers[event.source]) >= min_count:
                self._start_rate_test(event.source, event.epoch)
        elif isinstance(event, AcceptedRow):
            self._accepted_row_ids.setdefault(event.source, event.row_id)
            self._complete_sample(event.source)
        else:
            self._request_samples()

    def check_checkpoint(
        self, source: str, epoch: int, position_count: int, bad_row_count: int
    ) -> None:
        """Check the rows of `epoch` that a checkpoint would pass. This can start a rate test."""
        check_bad_row_count(self._settings, self._sources[source].settings, epoch, bad_row_count)
        previous = self._checked_counts[source]
        self._checked_counts[source] = (epoch, position_count, bad_row_count)
        if previous[0] == epoch and previous[1] <= position_count:  # A group can rewind.
            position_count -= previous[1]
            bad_row_count -= previous[2]
        if bad_row_count > self._settings.max_bad_row_fraction * position_count:
            self._start_rate_test(source, epoch)

    @abstractmethod
    def _get_rank(self, worker: int) -> int: ...

    @abstractmethod
    def _count_ranks(self) -> int: ...

    @abstractmethod
    def _describe_worker(self, worker: int) -> str: ...

    @abstractmethod
    def _list_workers(self) -> list[int]:
        """Return those that can take part in a rate test. There is at least one."""

    @abstractmethod
    def _send_request(self, worker: int, request: ProbeRequest) -> None: ...

    @abstractmethod
    def _probe_first_worker(self, probe: Probe) -> None: ...

    @abstractmethod
    def _probe_other_workers(self, first_worker: int, probe: Probe) -> None: ...

    def _request_probe(self, worker: int, probe: Probe) -> None:
        request = replace(probe.request, request_id=next(self._request_ids))
        self._pending[request.request_id] = (worker, probe)
        self._send_request(worker, request)

    def _take_probe(self, request_id: int) -> Probe:
        return self._pending.pop(request_id)[1]

    def _request_samples(self) -> None:
        names, self._unrequested_samples = self._unrequested_samples, []
        for name in names:
            row_ids = [outcome.row_id for outcome in self.samples.get(name, ())]
            if row_ids:
                self._deferred_rate_tests[name] = []
            self._request_sample(name, row_ids)

    def _complete_sample(self, source: str) -> None:
        if source in self._incomplete_samples and source in self._accepted_row_ids:
            self._incomplete_samples.remove(source)
            self._request_sample(source, [self._accepted_row_ids.pop(source)])

    def _request_sample(self, source: str, row_ids: list[int]) -> None:
        request = replace(self._sample_request, source=source, row_ids=row_ids)
        if (source_count := len(self._reader_numbers)) > _FULL_SAMPLE_COUNT:
            row_count = request.max_row_count * _FULL_SAMPLE_COUNT // source_count
            request = replace(request, max_row_count=max(_MIN_SAMPLE_ROW_COUNT, row_count))
        self._probe_first_worker(Probe(request, partial(self._distribute_sample, request)))

    def _distribute_sample(self, request: ProbeRequest, worker: int, report: ProbeReport) -> None:
        """Pass the rows that the first worker has read to all others, which then need no read."""
        if report.has_only_long_rows:
            self.samples = {request.source: [], **self.samples}
            self._finish_sample(request.source)
            return
        if request.row_ids and not report.outcomes:  # All rows of the stored sample are excluded.
            self._request_sample(request.source, [])
            return
        stored = {o.row_id: o for o in self.samples[request.source]} if request.row_ids else {}
        has_tokens = self._settings.packing is not None
        outcomes = {
            o.row_id: o if has_tokens else replace(o, digest=0, token_digest=0)
            for o in report.outcomes
        }
        first_origin = f"on {self._describe_worker(worker)}"
        if has_tokens:
            self._check_earlier_tokens(request.source, first_origin, report)
        is_stored = bool(outcomes.keys() & stored.keys())
        outcomes |= stored
        self.samples = {**self.samples, request.source: [outcomes[i] for i in sorted(outcomes)]}
        origin = "in the run that saved the checkpoint" if is_stored else first_origin
        check_sample = partial(self._check_sample, request.source, origin)
        check_sample(CHANGED_TRANSFORM_REMEDY, worker, report)
        self._finish_sample(request.source)
        row_ids = [outcome.row_id for outcome in report.outcomes]
        request = replace(request, row_ids=row_ids, content=report.content, needs_content=False)
        self._probe_other_workers(worker, Probe(request, partial(check_sample, _WORKER_REMEDY)))
        if all(outcome.error_type or outcome.is_filtered for outcome in report.outcomes):
            self._incomplete_samples.add(request.source)
            self._complete_sample(request.source)

    def _finish_sample(self, source: str) -> None:
        self.sampled_names.add(source)
        for epoch in self._deferred_rate_tests.pop(source, [])[-1:]:
            self._start_rate_test(source, epoch)

    def _check_earlier_tokens(self, source: str, first_origin: str, report: ProbeReport) -> None:
        """A filter can reject a row or make it bad, but gives no other tokens for a good row."""
        expected, actual = (
            _SampleResult(origin, [o for o in outcomes if not (o.error_type or o.is_filtered)])
            for origin, outcomes in (
                ("in the run that saved the checkpoint", self._earlier_samples.get(source, [])),
                (first_origin, report.outcomes),
            )
        )
        if difference := _describe_difference(source, expected, actual, _TOKEN_RESULT_NAME):
            raise TransformError(f"{difference}. {CHANGED_TRANSFORM_REMEDY}.")

    def _check_sample(
        self, source: str, origin: str, remedy: str, worker: int, report: ProbeReport
    ) -> None:
        actual = _SampleResult(f"on {self._describe_worker(worker)}", report.outcomes)
        expected = _SampleResult(origin, self.samples[source])
        result_name = _TOKEN_RESULT_NAME if self._settings.packing else None
        if difference := _describe_difference(source, expected, actual, result_name):
            raise TransformError(f"{difference}. {remedy}.\n{report.example}".rstrip())

    def _start_rate_test(self, source: str, epoch: int) -> None:
        self._exceeding_workers[source].clear()
        if source in self._deferred_rate_tests:
            self._deferred_rate_tests[source].append(epoch)
        elif not self._rate_request_counts.get(source):
            test = RateTest(self._settings, self._sources[source].settings)
            self._continue_rate_test(source, epoch, test)

    def _continue_rate_test(self, source: str, epoch: int, test: RateTest) -> None:
        if test.is_limit_exceeded:
            count_text = (
                str(test.bad_row_count) if test.bad_row_count < test.row_count else "every row"
            )
            raise TooManyBadRowsError(
                f"{count_text} of {test.row_count} drawn at random from source {source!r} failed, "
                f"which exceeds max_bad_row_fraction={self._settings.max_bad_row_fraction}. Fix "
                f"the transform or the data, or raise that limit. For example:\n{test.example}"
            )
        row_ids = test.take_row_ids()
        workers = self._list_workers()
        workers = workers[:: -(-len(workers) // _MAX_RATE_WORKER_COUNT) or 1][: len(row_ids)]
        self._rate_request_counts[source] = len(workers)
        for offset, worker in enumerate(workers):
            request = ProbeRequest(
                source, epoch, row_ids[offset :: len(workers)], has_row_numbers=True
            )
            add_outcomes = partial(self._add_outcomes, source, epoch, test)
            self._request_probe(worker, Probe(request, add_outcomes))

    def _add_outcomes(
        self, source: str, epoch: int, test: RateTest, _worker: int, report: ProbeReport
    ) -> None:
        test.bad_row_count += sum(outcome.error_type is not None for outcome in report.outcomes)
        test.example = test.example or report.example
        self._rate_request_counts[source] -= 1
        if not self._rate_request_counts[source]:
            self._continue_rate_test(source, epoch, test)


class RunValidator(TransformValidator):
    """Checks the fixed workers of a static run. `ValidatingPlanner` passes it their events."""

    def __init__(
        self,
        settings: JobSettings,
        state: JobState,
        world_size: int,
        worker_count: int,
        send_event: Callable[[int, ValidatorEvent], None],
        get_host_name: Callable[[int], str],
    ) -> None:
        super().__init__(settings, state)
        self._world_size = world_size
        self._worker_count = worker_count
        self._send_event = send_event
        self._sample_request = replace(
            self._sample_request,
            needs_digests=bool(settings.packing) or worker_count > world_size,
            needs_content=worker_count > 1,
        )
        self.router = FailureRouter(
            worker_count,
            self._get_rank,
            get_host_name,
            lambda worker: f"{self._describe_worker(worker)} (host {get_host_name(worker)!r})",
            self._request_ids,
            send_event,
        )
        self._joined_workers: set[int] = set()
        self._unsent_requests: defaultdict[int, list[ProbeRequest]] = defaultdict(list)
        self._replica_results: dict[tuple[str, int], _SampleResult] = {}

    def add_worker(self, worker: int) -> None:
        """Note that `worker` can receive requests. A read-only run starts before all can."""
        if worker not in self._joined_workers:
            self._joined_workers.add(worker)
            for request in self._unsent_requests.pop(worker, ()):
                self._send_event(worker, request)
            self.router.add_worker(worker)

    def _get_rank(self, worker: int) -> int:
        return worker % self._world_size

    def _count_ranks(self) -> int:
        return self._world_size

    def _describe_worker(self, worker: int) -> str:
        replica_index, rank = divmod(worker, self._world_size)
        has_replicas = self._worker_count > self._world_size
        return f"rank {rank}" + f" (replica {replica_index})" * has_replicas

    def _list_workers(self) -> list[int]:
        return sorted(self._joined_workers)

    def _send_request(self, worker: int, request: ProbeRequest) -> None:
        if worker in self._joined_workers:
            self._send_event(worker, request)
        else:
            self._unsent_requests[worker].append(request)

    def _probe_first_worker(self, probe: Probe) -> None:
        self._request_probe(self._reader_numbers[probe.request.source] % self._world_size, probe)

    def _probe_other_workers(self, first_worker: int, probe: Probe) -> None:
        for worker in range(self._worker_count):
            if worker != first_worker:
                self._request_probe(worker, probe)

    def _check_sample(
        self, source: str, origin: str, remedy: str, worker: int, report: ProbeReport
    ) -> None:
        super()._check_sample(source, origin, remedy, worker, report)
        if self._worker_count > self._world_size:
            actual = _SampleResult(f"on {self._describe_worker(worker)}", report.outcomes)
            expected = self._replica_results.setdefault((source, self._get_rank(worker)), actual)
            if difference := _describe_difference(source, expected, actual, "results"):
                raise TransformError(
                    f"{difference}. Replicas need identical batches: run the same transform, and "
                    "draw random numbers from RowContext.seed (TransformOptions.with_context)"
                )


def _describe_difference(
    source: str, expected: _SampleResult, actual: _SampleResult, result_name: str | None
) -> str | None:
    """Describe the first row that differs. Digests are compared only if `result_name` is set."""
    expected_by_id = {outcome.row_id: outcome for outcome in expected.outcomes}
    for outcome in actual.outcomes:
        other = expected_by_id.get(outcome.row_id, outcome)
        if outcome.error_type and not other.error_type:
            difference = f"fails with {outcome.error_type} {actual.origin}, but is good"
        elif other.error_type and not outcome.error_type:
            difference = f"is good {actual.origin}, but fails with {other.error_type}"
        elif outcome.is_filtered != other.is_filtered:
            rejecting, keeping = (actual, expected) if outcome.is_filtered else (expected, actual)
            return (
                f"the filter differs: it rejects sample row ID {outcome.row_id} of source "
                f"{source!r} {rejecting.origin}, but keeps it {keeping.origin}"
            )
        elif result_name and not _have_same_result(outcome, other, result_name):
            difference = f"gives other {result_name} {actual.origin} than"
        else:
            continue
        return (
            f"the transform differs: sample row ID {outcome.row_id} of source {source!r} "
            f"{difference} {expected.origin}"
        )
    return None


def _have_same_result(first: ProbeResult, second: ProbeResult, result_name: str) -> bool:
    if result_name == _TOKEN_RESULT_NAME:
        return first.has_same_tokens(second)
    return first.digest == second.digest
