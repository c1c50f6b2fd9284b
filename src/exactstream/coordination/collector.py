"""Gathers every worker's cursors for each checkpoint, and merges them by owner."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from exactstream.checkpoint.bad_rows import BadRowChunk
from exactstream.checkpoint.records import CheckpointEntry
from exactstream.checkpoint.status import PendingCheckpointStatus
from exactstream.coordination.audited_planner import AuditedPlanner
from exactstream.coordination.messages import (
    CheckpointKey,
    CheckpointOutcome,
    CursorReport,
    DependencyResult,
    ErrorDescription,
    RunSettings,
)
from exactstream.errors import CheckpointError, CheckpointOutcomeUnknownError, format_message
from exactstream.order.ownership import merge_by_owner
from exactstream.order.schedule_base import compute_shares
from exactstream.order.state import BlockRecords, JobState, SourceCursors


class MergedCheckpoint(NamedTuple):
    key: CheckpointKey
    state: JobState
    metadata_json: str
    bad_row_chunks: list[BadRowChunk]


@dataclass
class _PendingCheckpoint:
    start_time: float
    deadline: float
    dependent_workers: set[int] = field(default_factory=set)  # Their `commit_after` is unfinished.
    reports: dict[int, CursorReport] = field(default_factory=dict)
    are_reports_checked: bool = False


class CheckpointCollector:
    """Collects the workers' cursor reports in the coordinator.

    Each checkpoint is either merged from all workers' reports or refused.
    """

    def __init__(
        self,
        settings: RunSettings,
        planner: AuditedPlanner,
        timeout_seconds: float,
        send_outcome: Callable[[int, CheckpointOutcome], None],
    ) -> None:
        self._settings = settings
        self._planner = planner
        self._timeout_seconds = timeout_seconds
        self._send_outcome = send_outcome
        self._pending: dict[CheckpointKey, _PendingCheckpoint] = {}
        self._refusals: dict[CheckpointKey, CheckpointOutcome] = {}
        self._last_keys: dict[int, CheckpointKey] = {}
        self._closed_workers: set[int] = set()
        # A refused checkpoint's bad rows stay here until a later one is merged.
        self._chunks: list[tuple[CheckpointKey, int, list[BadRowChunk]]] = []
        start = planner.start
        self._bad_row_counts = Counter(
            {
                (source.settings.name, source.epoch): count
                for source, count in zip(start.phase.sources, start.bad_row_counts, strict=True)
            }
        )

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
        if report.bad_row_chunks and worker < self._settings.world_size:
            self._chunks.append((key, worker, report.bad_row_chunks))
        for earlier_key, pending in list(self._pending.items()):
            if earlier_key < key and worker not in pending.reports:
                self._refuse_checkpoint(
                    earlier_key, f"{describe_worker()} did not call save_checkpoint at that step"
                )
        if key in self._refusals:
            self._send_outcome(worker, self._refusals[key])
            return
        is_first_report = key not in self._pending
        pending = self._pending.setdefault(
            key, _PendingCheckpoint(now, now + self._timeout_seconds)
        )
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
                names = self._settings.describe_workers(
                    silent or self._list_missing_workers(pending)
                )
                self._refuse_checkpoint(key, f"{names} did not report within {seconds:g} s")

    def take_merged(self) -> Iterator[MergedCheckpoint]:
        """Yield, in step order, each checkpoint that has all reports and whose rounds are final."""
        for key in sorted(self._pending):
            reports = self._pending[key].reports
            if len(reports) < self._settings.worker_count:
                return
            if self._pending[key].dependent_workers:
                return
            phase_index = self._planner.find_phase_index(reports[0].slot, reports[0].phase_index)
            if phase_index is None:
                return
            if self._audit_checkpoint(key, phase_index):
                del self._pending[key]
                yield self._merge_reports(reports, phase_index)
            elif key in self._pending:
                return

    def release_phases(self, step: int, slot: int, reported_index: int | None) -> None:
        """Free the phases before worker 0's `Heartbeat.oldest_boundary`, unless a report has."""
        if self._pending or step <= self._last_keys.get(0, (0, 0))[0]:
            return
        if (phase_index := self._planner.find_phase_index(slot, reported_index)) is not None:
            self._planner.release_phases(phase_index)

    def report_commit(self, key: CheckpointKey, result: CheckpointEntry | BaseException) -> None:
        """Tell all workers how the commit of a merged checkpoint ended."""
        if isinstance(result, CheckpointEntry):
            outcome = CheckpointOutcome(key, result, None)
        elif isinstance(result, CheckpointOutcomeUnknownError):
            outcome = CheckpointOutcome(key, None, ErrorDescription.from_error(result))
        else:
            outcome = _create_refusal(key, format_message(result))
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

    def _send_outcomes(self, workers: Iterable[int], outcome: CheckpointOutcome) -> None:
        for worker in workers:
            self._send_outcome(worker, outcome)

    def _refuse_checkpoint(self, key: CheckpointKey, reason: str) -> None:
        self._refusals[key] = _create_refusal(key, reason)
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

    def _list_missing_workers(self, pending: _PendingCheckpoint) -> list[int]:
        missing = self._settings.list_missing_workers(pending.reports)
        missing = missing or sorted(pending.dependent_workers)
        planner = self._planner
        return missing or planner.auditor.list_awaited_workers() or planner.list_awaited_workers()

    def _audit_checkpoint(self, key: CheckpointKey, phase_index: int) -> bool:
        """Return whether the transform's checks allow the commit. Raise if they never will."""
        pending, auditor = self._pending[key], self._planner.auditor
        if not pending.are_reports_checked:  # Until the audit ends, every message causes a call.
            pending.are_reports_checked = True
            if deviating := list_deviating_workers(pending.reports, self._settings.world_size):
                names = self._settings.describe_workers(deviating)
                self._refuse_checkpoint(
                    key, f"{names} consumed other rows; is the transform deterministic?"
                )
                return False
            counts, ranks = self._count_bad_rows(key), range(self._settings.world_size)
            for index, source in enumerate(self._planner.release_phases(phase_index).phase.sources):
                name, epoch = source.settings.name, source.epoch
                position_count = sum(sum(pending.reports[r].cursors[index].cursors) for r in ranks)
                auditor.check_checkpoint(name, epoch, position_count, counts[name, epoch])
        if auditor.is_idle:
            return True
        if self._closed_workers and (
            closed := self._closed_workers.intersection(auditor.list_awaited_workers())
        ):
            names = self._settings.describe_workers(closed)
            self._refuse_checkpoint(key, f"{names} closed before its transform was checked")
        return False

    def _count_bad_rows(self, key: CheckpointKey) -> Counter[tuple[str, int]]:
        """Return the bad rows up to checkpoint `key`, by source name and epoch."""
        counts = self._bad_row_counts.copy()
        for chunk in (chunk for entry in self._chunks if entry[0] <= key for chunk in entry[2]):
            counts[chunk.source, chunk.epoch] += chunk.row_count
        return counts

    def _merge_reports(
        self, reports: dict[int, CursorReport], phase_index: int
    ) -> MergedCheckpoint:
        key, ranks = reports[0].key, range(self._settings.world_size)
        state = merge_state(self._planner, phase_index, [reports[rank] for rank in ranks])
        self._bad_row_counts = self._count_bad_rows(key)
        counts = [self._bad_row_counts[s.settings.name, s.epoch] for s in state.phase.sources]
        state = replace(state, bad_row_counts=counts)
        return MergedCheckpoint(key, state, reports[0].metadata_json, self._take_chunks(key))

    def _take_chunks(self, key: CheckpointKey) -> list[BadRowChunk]:
        entries = sorted((e for e in self._chunks if e[0] <= key), key=lambda entry: entry[:2])
        self._chunks = [entry for entry in self._chunks if entry[0] > key]
        return [chunk for entry in entries for chunk in entry[2]]


def list_deviating_workers(reports: dict[int, CursorReport], world_size: int) -> list[int]:
    return [
        worker
        for worker, report in reports.items()
        if (report.slot, report.phase_index) != (reports[0].slot, reports[0].phase_index)
        or report.cursors != reports[worker % world_size].cursors
    ]


def merge_state(
    planner: AuditedPlanner, phase_index: int, reports: Sequence[CursorReport]
) -> JobState:
    """Return the state that `reports` of all ranks describe, with `bad_row_counts` of 0."""
    start, (phase, split_tables, token_ranges) = planner.start, planner.get_phase(phase_index)
    source_cursors = zip(*(report.cursors for report in reports), strict=True)
    filtered_counts = Counter(start.filtered_row_counts)
    resume_blocks: BlockRecords = {}
    for report in reports:
        for name, blocks in report.resume_blocks.items():
            resume_blocks.setdefault(name, {}).update(blocks)
        if report.filtered_row_counts:
            filtered_counts.update(report.filtered_row_counts)
    sequence_checksum = start.sequence_checksum
    if checksum := sum(report.sequence_checksum for report in reports):
        sequence_checksum = start.extend_sequence_checksum(checksum)
    return JobState(
        start.split_count,
        reports[0].key[0],
        reports[0].slot,
        phase,
        split_tables,
        [_merge_cursors(cursors, start.split_count) for cursors in source_cursors],
        [0] * len(phase.sources),
        planner.auditor.samples,
        token_ranges,
        filtered_row_counts=dict(filtered_counts),
        resume_blocks=resume_blocks,
        omitted_steps=start.omitted_steps,
        has_ended=not compute_shares(phase.sources),
        sequence_checksum=sequence_checksum,
        listed_error_types=tuple(sorted(planner.auditor.listed_error_types)),
    )


def _merge_cursors(rank_cursors: Sequence[SourceCursors], split_count: int) -> SourceCursors:
    checksums = merge_by_owner([c.list_token_checksums() for c in rank_cursors], split_count)
    return SourceCursors(
        merge_by_owner([owned.cursors for owned in rank_cursors], split_count),
        merge_by_owner([owned.token_offsets for owned in rank_cursors], split_count),
        checksums if any(checksums) else [],
    )


def _create_refusal(key: CheckpointKey, reason: str) -> CheckpointOutcome:
    error = CheckpointError(f"the checkpoint at step {key[0]} was refused: {reason}")
    return CheckpointOutcome(key, None, ErrorDescription.from_error(error))
