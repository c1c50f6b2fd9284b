"""The checks of the transform while ownerships come and go. A "worker" is an ownership number."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from exactstream.coordination.coordinator.failure_router import FailureRouter
from exactstream.coordination.coordinator.validator import Probe, TransformValidator
from exactstream.order.events import ProbeRequest, ValidationReport, ValidatorEvent
from exactstream.order.settings import JobSettings
from exactstream.order.state import JobState

_NO_OWNER = -1  # Its probes wait for the next ownership.


class _Owner(NamedTuple):
    worker_id: int
    host_name: str

    def __str__(self) -> str:
        return f"worker {self.worker_id:x} (host {self.host_name!r})"


def _is_repeated_sample(request: ProbeRequest) -> bool:
    """Only the first worker's request asks for the rows' content."""
    return request.is_sample and not request.needs_content


class _OwnerRouter(FailureRouter):
    """A change removes and adds owners one by one, so only `check_timers` accepts a single host."""

    def __init__(
        self,
        owners: dict[int, _Owner],
        request_ids: Iterator[int],
        send_event: Callable[[int, ValidatorEvent], None],
    ) -> None:
        super().__init__(
            0,
            lambda number: owners[number].worker_id,
            lambda number: owners[number].host_name,
            lambda number: str(owners[number]),
            request_ids,
            send_event,
        )
        self._is_changing = False

    def add_worker(self, worker: int) -> None:
        self._is_changing = True
        self._add_to_rotation(worker)

    def remove_worker(self, worker: int) -> None:
        self._is_changing = True
        self._remove_from_rotation(worker)
        for key, pending in list(self._reports.items()):
            pending.reporters = [other for other in pending.reporters if other != worker]
            if not pending.reporters:
                self._take_report(key)

    def check_timers(self, now: float) -> None:
        if self._is_changing:
            self._is_changing = False
            self._route_reports()
        super().check_timers(now)

    @property
    def _awaits_workers(self) -> bool:
        return self._is_changing

    def _choose_verifier(self, reporter: int) -> int | None:
        """The only owner answers its own reports, where a static run of one worker sends none."""
        verifier = super()._choose_verifier(reporter)
        return reporter if verifier is None and not self._is_changing else verifier


class GroupValidator(TransformValidator):
    """Each worker process passes the samples once, through any of its ownerships.

    An exception of any method ends the launch, unless it concerns a worker that `can_fail_alone`.

    Attributes:
        checked_worker_ids: Those that have passed the samples under an earlier leader.
    """

    def __init__(
        self, job: JobSettings, state: JobState, send_event: Callable[[int, ValidatorEvent], None]
    ) -> None:
        super().__init__(job, state)
        self.checked_worker_ids: set[int] = set()
        self._send_event = send_event
        self._owners: dict[int, _Owner] = {}
        self.router = _OwnerRouter(self._owners, self._request_ids, send_event)
        self._numbers: dict[int, list[int]] = {}  # By worker ID, for the workers that have any.
        self._samples: list[Probe] = []  # Those that every worker must pass.
        # By worker ID, how many of them it has passed or been sent.
        self._sample_counts: dict[int, int] = {}
        self._sample_request_count = 0  # In `_pending`.
        self._repeated_request_count = 0  # Those of them that repeat one of `_samples`.
        self._passed_worker_ids: set[int] = set()  # Under this leader.
        self._new_worker_ids: set[int] = set()  # The owners that are in neither of the two sets.

    @property
    def are_samples_checked(self) -> bool:
        """Whether every current owner has passed the samples, so that its reports may be logged."""
        return not self._sample_request_count

    @property
    def allows_commit(self) -> bool:
        """A commit needs no further worker's samples, since it has only logged items."""
        return len(self._pending) == self._repeated_request_count

    @property
    def has_owners(self) -> bool:
        return bool(self._owners)

    @property
    def has_unverified_owner(self) -> bool:
        return bool(self._new_worker_ids and (self._passed_worker_ids or self.checked_worker_ids))

    def is_unverified(self, worker_id: int) -> bool:
        """Return whether the worker has yet to pass the samples, and others have passed them."""
        return worker_id in self._new_worker_ids and self.has_unverified_owner

    def can_fail_alone(self, worker_id: int) -> bool:
        """The first answer for a sample defines it, so no single worker can be blamed for that."""
        has_first_request = self._sample_request_count > self._repeated_request_count
        return self.is_unverified(worker_id) and not has_first_request

    def reject_worker(self, worker_id: int) -> None:
        """Call this after removing its ownerships. A further one would get the samples again."""
        self._sample_counts[worker_id] = 0

    def add_owner(self, number: int, worker_id: int, host_name: str) -> None:
        """Call this after sending the `Grant`, since it can send a probe."""
        self._owners[number] = _Owner(worker_id, host_name)
        self._numbers.setdefault(worker_id, []).append(number)
        if worker_id not in self._passed_worker_ids and worker_id not in self.checked_worker_ids:
            self._new_worker_ids.add(worker_id)
        self.router.add_worker(number)
        if len(self._owners) == 1:
            for probe in self._take_probes(_NO_OWNER):
                self._request_probe(number, probe)
        self._send_samples(worker_id)

    def remove_owner(self, number: int) -> None:
        """Give its unanswered probes to others. Its later events are ignored."""
        if number not in self._owners:
            return
        self.router.remove_worker(number)
        worker_id = self._owners.pop(number).worker_id
        (numbers := self._numbers[worker_id]).remove(number)
        if not numbers:
            del self._numbers[worker_id]
            self._new_worker_ids.discard(worker_id)
        for probe in self._take_probes(number):
            if numbers:
                self._request_probe(numbers[-1], probe)
            elif _is_repeated_sample(probe.request):
                self._sample_counts[worker_id] = 0
            else:
                self._probe_first_worker(probe)

    def handle_event(self, worker: int, event: ValidationReport) -> None:
        if worker in self._owners:
            super().handle_event(worker, event)

    def check_timers(self, now: float) -> None:
        self.router.check_timers(now)
        if self._new_worker_ids and not self._unrequested_samples:
            self._record_passed_workers()

    def _record_passed_workers(self) -> None:
        if self._sample_request_count > self._repeated_request_count * self.has_unverified_owner:
            return
        numbers = (number for number, probe in self._pending.values() if probe.request.is_sample)
        awaited_ids = {self._get_rank(number) for number in numbers if number != _NO_OWNER}
        self._passed_worker_ids |= self._new_worker_ids - awaited_ids
        self._new_worker_ids &= awaited_ids

    def _get_rank(self, worker: int) -> int:
        return self._owners[worker].worker_id

    def _count_ranks(self) -> int:
        return len(self._numbers)

    def _describe_worker(self, worker: int) -> str:
        return str(self._owners[worker])

    def _list_workers(self) -> list[int]:
        return [numbers[-1] for numbers in self._numbers.values()] or [_NO_OWNER]

    def _send_request(self, worker: int, request: ProbeRequest) -> None:
        self._sample_request_count += request.is_sample
        self._repeated_request_count += _is_repeated_sample(request)
        if worker != _NO_OWNER:
            self._send_event(worker, request)

    def _take_probe(self, request_id: int) -> Probe:
        probe = super()._take_probe(request_id)
        self._sample_request_count -= probe.request.is_sample
        self._repeated_request_count -= _is_repeated_sample(probe.request)
        return probe

    def _take_probes(self, number: int) -> list[Probe]:
        request_ids = [i for i, (worker, _) in self._pending.items() if worker == number]
        return [self._take_probe(request_id) for request_id in request_ids]

    def _probe_first_worker(self, probe: Probe) -> None:
        checked = [n for n, o in self._owners.items() if o.worker_id in self.checked_worker_ids]
        numbers = checked or list(self._owners) or [_NO_OWNER]
        reader_number = self._reader_numbers.get(probe.request.source, 0)
        self._request_probe(numbers[reader_number % len(numbers)], probe)

    def _probe_other_workers(self, first_worker: int, probe: Probe) -> None:
        self._samples.append(probe)
        self._sample_counts[self._get_rank(first_worker)] = len(self._samples)
        for worker_id in self._numbers:
            self._send_samples(worker_id)

    def _send_samples(self, worker_id: int) -> None:
        if worker_id in self.checked_worker_ids:
            return
        for probe in self._samples[self._sample_counts.get(worker_id, 0) :]:
            self._request_probe(self._numbers[worker_id][-1], probe)
        self._sample_counts[worker_id] = len(self._samples)
