"""Decides whether every worker has reported a checkpoint, or refuses it."""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import partial

from exactstream.checkpoint.records import CheckpointEntry
from exactstream.checkpoint.status import PendingCheckpointStatus
from exactstream.coordination.messages import (
    CheckpointKey,
    CheckpointOutcome,
    CursorReport,
    DependencyResult,
    ErrorDescription,
    RunSettings,
)
from exactstream.errors import CheckpointError, CheckpointOutcomeUnknownError, format_message


@dataclass
class PendingCheckpoint:
    start_time: float
    deadline: float
    dependent_workers: set[int] = field(default_factory=set)  # Their `commit_after` is unfinished.
    reports: dict[int, CursorReport] = field(default_factory=dict)
    are_reports_checked: bool = False


class CheckpointQuorum:
    """Collects the workers' reports. A subclass turns the complete checkpoints into states."""

    def __init__(
        self,
        settings: RunSettings,
        timeout_seconds: float,
        send_outcome: Callable[[int, CheckpointOutcome], None],
    ) -> None:
        self._settings = settings
        self._timeout_seconds = timeout_seconds
        self._send_outcome = send_outcome
        self._pending: dict[CheckpointKey, PendingCheckpoint] = {}
        self._refusals: dict[CheckpointKey, CheckpointOutcome] = {}
        self._last_keys: dict[int, CheckpointKey] = {}
        self._closed_workers: set[int] = set()

    @property
    def awaits_dependency(self) -> bool:
        return any(pending.dependent_workers for pending in self._pending.values())

    def add_report(self, worker: int, report: CursorReport, now: float) -> None:
        key, describe_worker = report.key, partial(self._settings.describe_workers, [worker])
        if key <= self._last_keys.get(worker, (-1, 0)):
            raise ValueError(
                f"{describe_worker()} reported the checkpoint at step {key[0]} out of order"
            )
        self._last_keys[worker] = key
        for earlier_key, pending in list(self._pending.items()):
            if earlier_key < key and worker not in pending.reports:
                self._refuse_checkpoint(
                    earlier_key, f"{describe_worker()} did not call save_checkpoint at that step"
                )
        if key in self._refusals:
            self._send_outcome(worker, self._refusals[key])
            return
        is_first_report = key not in self._pending
        pending = self._pending.setdefault(key, PendingCheckpoint(now, now + self._timeout_seconds))
        pending.reports[worker] = report
        if report.has_dependency:
            pending.dependent_workers.add(worker)
        if is_first_report:
            self._check_missing_reports(key)

    def add_dependency_result(self, worker: int, result: DependencyResult) -> None:
        if (pending := self._pending.get(result.key)) and result.refusal is None:
            pending.dependent_workers.discard(worker)
        elif pending:
            name = self._settings.describe_workers([worker])
            self._refuse_checkpoint(result.key, f"{name}: {result.refusal}")

    def close_worker(self, worker: int) -> None:
        self._closed_workers.add(worker)
        for key, pending in list(self._pending.items()):
            if worker in pending.dependent_workers:
                name = self._settings.describe_workers([worker])
                self._refuse_checkpoint(key, f"{name} closed before its commit_after finished")
            elif worker not in pending.reports:
                self._check_missing_reports(key)

    def refuse_unconfirmed(self, reason: str) -> None:
        """Refuse the checkpoints that lack only a confirmation, which will never come."""
        for key, pending in sorted(self._pending.items()):
            if pending.dependent_workers:
                return
            if len(pending.reports) == self._settings.worker_count:
                self._refuse_checkpoint(key, reason)

    def check_timeouts(self, now: float, get_receive_time: Callable[[int], float]) -> None:
        """A worker that still answers limits the wait for its `commit_after` future itself."""
        seconds, follows_dependency = self._timeout_seconds, False
        for key, pending in sorted(self._pending.items()):
            follows_dependency |= bool(pending.dependent_workers)
            if follows_dependency and len(pending.reports) == self._settings.worker_count:
                pending.deadline = now + seconds
            silent = [w for w in pending.dependent_workers if now - get_receive_time(w) > seconds]
            if silent or now > pending.deadline:
                workers = silent or self._list_missing_workers(pending)
                names = self._settings.describe_workers(workers) or "the check of the transform"
                self._refuse_checkpoint(key, f"{names} did not report within {seconds:g} s")

    def report_commit(self, key: CheckpointKey, result: CheckpointEntry | BaseException) -> None:
        """Tell all workers how the commit of a merged checkpoint ended."""
        if isinstance(result, CheckpointEntry):
            outcome = CheckpointOutcome(key, result, None)
        elif isinstance(result, CheckpointOutcomeUnknownError):
            outcome = CheckpointOutcome(key, None, ErrorDescription.from_error(result))
        else:
            outcome = create_refusal(key, format_message(result))
        self._send_outcomes(range(self._settings.worker_count), outcome)

    def list_pending(self, now: float) -> list[PendingCheckpointStatus]:
        return [
            PendingCheckpointStatus(
                key[0],
                now - pending.start_time,
                self._settings.get_ranks(self._list_missing_workers(pending)),
            )
            for key, pending in self._pending.items()
        ]

    def _iterate_complete(self) -> Iterator[tuple[CheckpointKey, PendingCheckpoint]]:
        """Yield the checkpoints in step order, up to the first that lacks a report or a result."""
        for key, pending in sorted(self._pending.items()):
            if len(pending.reports) < self._settings.worker_count:
                return
            if pending.dependent_workers:
                return
            yield key, pending

    def _refuse_deviating(self, key: CheckpointKey) -> bool:
        """Refuse the checkpoint and return True if its reports contradict each other."""
        if deviating := list_deviating_workers(
            self._pending[key].reports, self._settings.world_size
        ):
            names = self._settings.describe_workers(deviating)
            self._refuse_checkpoint(
                key, f"{names} consumed other rows; is the transform deterministic?"
            )
        return bool(deviating)

    def _send_outcomes(self, workers: Iterable[int], outcome: CheckpointOutcome) -> None:
        for worker in workers:
            self._send_outcome(worker, outcome)

    def _refuse_checkpoint(self, key: CheckpointKey, reason: str) -> None:
        self._refusals[key] = create_refusal(key, reason)
        self._send_outcomes(self._pending.pop(key).reports, self._refusals[key])

    def _check_missing_reports(self, key: CheckpointKey) -> None:
        """Refuse a checkpoint at once if some worker can no longer report it."""
        reports, describe_workers = self._pending[key].reports, self._settings.describe_workers
        if closed := self._closed_workers - reports.keys():
            self._refuse_checkpoint(key, f"{describe_workers(closed)} closed without reporting")
        elif ahead := [w for w, last in self._last_keys.items() if last > key and w not in reports]:
            self._refuse_checkpoint(
                key, f"{describe_workers(ahead)} did not call save_checkpoint at that step"
            )

    def _list_missing_workers(self, pending: PendingCheckpoint) -> list[int]:
        missing = self._settings.list_missing_workers(pending.reports)
        return missing or sorted(pending.dependent_workers)


def list_deviating_workers(reports: dict[int, CursorReport], world_size: int) -> list[int]:
    return [
        worker
        for worker, report in reports.items()
        if (report.slot, report.phase_index) != (reports[0].slot, reports[0].phase_index)
        or report.cursors != reports[worker % world_size].cursors
    ]


def create_refusal(key: CheckpointKey, reason: str) -> CheckpointOutcome:
    error = CheckpointError(f"the checkpoint at step {key[0]} was refused: {reason}")
    return CheckpointOutcome(key, None, ErrorDescription.from_error(error))
