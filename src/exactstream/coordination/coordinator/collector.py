"""Gathers every worker's cursors for each checkpoint, and merges them by owner."""

from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from exactstream.checkpoint.bad_rows import BadRowChunk
from exactstream.coordination.coordinator.quorum import CheckpointQuorum, PendingCheckpoint
from exactstream.coordination.coordinator.validating_planner import ValidatingPlanner
from exactstream.coordination.messages import (
    CheckpointKey,
    CheckpointOutcome,
    CursorReport,
    RunSettings,
)
from exactstream.order.ownership import merge_by_owner
from exactstream.order.schedule_base import compute_shares
from exactstream.order.state import BlockRecords, JobState, SourceCursors


class MergedCheckpoint(NamedTuple):
    key: CheckpointKey
    state: JobState
    metadata_json: str
    bad_row_chunks: list[BadRowChunk]
    item_count: int = 0  # As in `CursorReport`.


class CheckpointCollector(CheckpointQuorum):
    """Collects the workers' cursor reports in the coordinator.

    Each checkpoint is either merged from all workers' reports or refused.
    """

    def __init__(
        self,
        settings: RunSettings,
        planner: ValidatingPlanner,
        timeout_seconds: float,
        send_outcome: Callable[[int, CheckpointOutcome], None],
    ) -> None:
        super().__init__(settings, timeout_seconds, send_outcome)
        self._planner = planner
        # A refused checkpoint's bad rows stay here until a later one is merged.
        self._chunks: list[tuple[CheckpointKey, int, list[BadRowChunk]]] = []
        start = planner.start
        self._bad_row_counts = Counter(
            {
                (source.settings.name, source.epoch): count
                for source, count in zip(start.phase.sources, start.bad_row_counts, strict=True)
            }
        )

    def add_report(self, worker: int, report: CursorReport, now: float) -> None:
        super().add_report(worker, report, now)
        if report.bad_row_chunks and worker < self._settings.world_size:
            self._chunks.append((report.key, worker, report.bad_row_chunks))

    def take_merged(self) -> Iterator[MergedCheckpoint]:
        """Yield, in step order, each checkpoint that has all reports and whose rounds are final."""
        for key, pending in self._iterate_complete():
            reports = pending.reports
            phase_index = self._planner.find_phase_index(reports[0].slot, reports[0].phase_index)
            if phase_index is None:
                return
            if self._validate_checkpoint(key, phase_index):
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

    def _list_missing_workers(self, pending: PendingCheckpoint) -> list[int]:
        missing, planner = super()._list_missing_workers(pending), self._planner
        return missing or planner.validator.list_awaited_workers() or planner.list_awaited_workers()

    def _validate_checkpoint(self, key: CheckpointKey, phase_index: int) -> bool:
        """Return whether the transform's checks allow the commit. Raise if they never will."""
        pending, validator = self._pending[key], self._planner.validator
        if not pending.are_reports_checked:  # Until the checks end, every message causes a call.
            pending.are_reports_checked = True
            if self._refuse_deviating(key):
                return False
            counts, ranks = self._count_bad_rows(key), range(self._settings.world_size)
            for index, source in enumerate(self._planner.release_phases(phase_index).phase.sources):
                name, epoch = source.settings.name, source.epoch
                position_count = sum(sum(pending.reports[r].cursors[index].cursors) for r in ranks)
                validator.check_checkpoint(name, epoch, position_count, counts[name, epoch])
        if validator.is_idle:
            return True
        if self._closed_workers and (
            closed := self._closed_workers.intersection(validator.list_awaited_workers())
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
        first, chunks = reports[0], self._take_chunks(key)
        return MergedCheckpoint(key, state, first.metadata_json, chunks, first.item_count)

    def _take_chunks(self, key: CheckpointKey) -> list[BadRowChunk]:
        entries = sorted((e for e in self._chunks if e[0] <= key), key=lambda entry: entry[:2])
        self._chunks = [entry for entry in self._chunks if entry[0] > key]
        return [chunk for entry in entries for chunk in entry[2]]


def merge_state(
    planner: ValidatingPlanner, phase_index: int, reports: Sequence[CursorReport]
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
        planner.validator.samples,
        token_ranges,
        filtered_row_counts=dict(filtered_counts),
        resume_blocks=resume_blocks,
        omitted_steps=start.omitted_steps,
        has_ended=not compute_shares(phase.sources),
        sequence_checksum=sequence_checksum,
        listed_error_types=tuple(sorted(planner.validator.listed_error_types)),
    )


def _merge_cursors(rank_cursors: Sequence[SourceCursors], split_count: int) -> SourceCursors:
    columns = zip(*(owned.list_columns() for owned in rank_cursors), strict=True)
    return SourceCursors.from_columns([merge_by_owner(ranks, split_count) for ranks in columns])
