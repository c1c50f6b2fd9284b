"""Replays steps of one interval, and checks the result against the checkpoint that ends it."""

from collections import Counter, deque
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from itertools import takewhile

import numpy as np

from exactstream.errors import ConfigurationError, DataError, TransformError
from exactstream.index import Index
from exactstream.index.deletion.exclusions import ExclusionRequest
from exactstream.index.deletion.tombstone_list import read_tombstones
from exactstream.index.shuffled.tombstones import locate_file_rows
from exactstream.order.packing.best_fit_buffer import BestFitBuffer
from exactstream.order.packing.row_selection import WINDOW_SIZE
from exactstream.order.row_ranges import RowRanges
from exactstream.order.state import DROPPED_STAGE, NONDETERMINISM_MESSAGE, BadRow, JobState
from exactstream.order.steps import Step
from exactstream.replay.items import RankAssignment, ReplayedStep, StepItem, describe_step
from exactstream.replay.jobs import DecodingJob, InexactQueue, Interval, RowIdJob, SingleRankJob
from exactstream.transform.executor import TransformPool

_PADDING_LOOKAHEAD_COUNT = 256  # Rows per queue.


@dataclass
class IntervalReplay:
    interval: Interval
    indexes: Mapping[str, Index]
    steps: range
    assignment: RankAssignment | None = None

    def describe_step(self, step: Step) -> ReplayedStep:
        return describe_step(step, self.interval.start.split_count, self.assignment)

    def replay_from_list(self, bad_row_ids: dict[tuple[str, int], set[int]]) -> list[Step] | None:
        try:
            return self._replay_interval(RowIdJob(self.interval, self.indexes, bad_row_ids))
        except TransformError:
            return None  # The interval starts in a tail that has a bad row outside the list.

    def replay_from_data(
        self, pool: TransformPool | None, bad_rows: Iterable[BadRow], lost_row_count: int
    ) -> list[ReplayedStep]:
        """The interval's checkpoints list `bad_rows`, and have lost `lost_row_count` others."""
        found, stop = None, self.interval.stop
        if erased := _find_unexcluded_tombstones(self.indexes):
            try:
                found = self._replay_without_rows(erased, pool)
                needs_erased_rows = found is None and self._starts_in_tail(erased)
            except TransformError as error:
                if not (needs_erased_rows := NONDETERMINISM_MESSAGE in str(error)):
                    raise
            if needs_erased_rows:
                raise DataError(
                    f"step {self.steps.start} cannot be replayed: the checkpoint at step "
                    f"{self.interval.start.step} has counted the items of rows that a takedown "
                    "has erased"
                )
        else:
            job = self._create_decoding_job(self.indexes, pool)
            steps = self._replay_interval(job)
            if steps is not None and (
                stop is None or self._has_same_totals(job, stop, bad_rows, lost_row_count)
            ):
                found = list(map(self.describe_step, steps))
        if found is None:
            raise ConfigurationError(
                f"replaying step {self.steps.start} does not reproduce the next checkpoint: the "
                "filter or the transform differs from the job's"
            )
        return found

    def _create_decoding_job(
        self, indexes: Mapping[str, Index], pool: TransformPool | None
    ) -> DecodingJob:
        job = DecodingJob(self.interval, indexes, pool)
        if not job.matches_samples((self.interval.stop or self.interval.start).samples):
            raise ConfigurationError(
                f"replaying step {self.steps.start} gives other results for the checkpoint's "
                "sample rows: the filter or the transform differs from the job's"
            )
        return job

    def _starts_in_tail(self, source_names: Collection[str]) -> bool:
        sources = (s for s in self.interval.start.phase.sources if s.settings.name in source_names)
        return any(source.is_in_tail or source.tail_counts for source in sources)

    def _has_same_totals(
        self, job: SingleRankJob, stop: JobState, bad_rows: Iterable[BadRow], lost_row_count: int
    ) -> bool:
        """Compare bad rows, filtered rows and sequences: the end of an epoch resets all cursors."""
        replayed = self.interval.start.extend_sequence_checksum(job.sequence_checksum)
        if (saved := stop.sequence_checksum) and saved[0] == replayed[0] and saved != replayed:
            return False
        found, listed = (
            {(row.source, row.epoch, row.row_id) for row in rows if row.stage != DROPPED_STAGE}
            for rows in (job.bad_rows, bad_rows)
        )
        counts = Counter(self.interval.start.filtered_row_counts) + Counter(job.filtered_row_counts)
        has_same_rows = listed <= found and len(found - listed) <= lost_row_count
        return has_same_rows and counts == Counter(stop.filtered_row_counts)

    def _replay_without_rows(
        self, erased: Mapping[str, RowRanges], pool: TransformPool | None
    ) -> list[ReplayedStep] | None:
        """Like `_replay_interval`, as if the `erased` rows had given no items.

        Within a phase, queues are independent. Each is exact up to its first erased row, and from
        there on at least as far as in the job. Only the exact ones are compared with `stop`.
        """
        start, stop, indexes = self.interval.start, self.interval.stop, dict(self.indexes)
        for name, rows in erased.items():
            request, recorded = ExclusionRequest(row_ranges=rows), start.exclusions.get(name)
            indexes[name] = indexes[name].exclude_rows(
                request.extend_exclusions(indexes[name], recorded, ())
            )
        job, found = self._create_decoding_job(indexes, pool), []
        row_id_job, boundary = RowIdJob(self.interval, self.indexes, {}), job.sequencer.start
        padded_items: list[StepItem] = []
        delivered_rows: set[tuple[str, int]] = set()
        item_ranges: deque[range] = deque()
        selected_items: list[tuple[StepItem, range]] = []
        if selects_rows := isinstance(buffer := job.sequencer.buffer, BestFitBuffer):
            buffer.item_ranges = item_ranges
        for step in job.iterate_steps(stop.step if stop else self.steps.stop):
            if not job.is_in_first_phase(step.boundary):
                break
            boundary = step.boundary
            described = describe_step(step, start.split_count, None)  # Its costs are unknown.
            for item, value in zip(described.items, step.items, strict=True):
                delivered_rows.update((item.source, i) for i in item.packed_row_ids or ())
                if selects_rows:
                    selected_items.append((item, item_ranges.popleft()))
                elif item.packed_row_ids and value.padding_token_count:
                    padded_items.append(item)
            if step.step in self.steps:
                found.append(described)
            if step.step in self.steps and not selects_rows:
                queues = row_id_job.find_inexact_queues(boundary, erased)
                _mark_unknown_items(described.items, queues)
        queues = row_id_job.find_inexact_queues(boundary, erased, _PADDING_LOOKAHEAD_COUNT)
        _mark_padded_items(padded_items, queues, delivered_rows)
        _mark_selected_items(selected_items, queues)
        if not found:
            raise DataError(
                f"step {self.steps.start} cannot be replayed: since the checkpoint at step "
                f"{start.step}, rows have moved between splits or the job has ended, and that "
                "depends on rows that a takedown has erased"
            )
        if stop and (boundary.step, start.phase) == (stop.step, stop.phase):
            items = [*padded_items, *(item for item, _ in selected_items)]
            inexact_queues = {(i.source, i.split_id) for i in items if i.candidate_row_ids}
            inexact_queues.update(row_id_job.find_inexact_queues(boundary, erased))
            sources = zip(
                start.phase.sources, boundary.cursors.list_cursors(), stop.cursors, strict=True
            )
            for source, replayed, saved in sources:
                is_equal = np.equal(
                    [replayed.cursors, replayed.token_offsets], [saved.cursors, saved.token_offsets]
                )
                split_ids = np.flatnonzero(~is_equal.all(axis=0)).tolist()
                if any((source.settings.name, i) not in inexact_queues for i in split_ids):
                    return None
        return found

    def _replay_interval(self, job: SingleRankJob) -> list[Step] | None:
        """Return the requested steps of the interval, or None if it ends in another state."""
        stop = self.interval.stop
        found, boundary = [], job.sequencer.start
        for step in job.iterate_steps(stop.step if stop else self.steps.stop):
            boundary = step.boundary
            if step.step in self.steps:
                found.append(step)
        if stop is None or job.matches_state(boundary, stop):
            return found
        for step in takewhile(lambda step: not step.global_item_count, job.iterate_all_steps()):
            if job.matches_state(step.boundary, stop):
                return found
        return None


def _find_unexcluded_tombstones(indexes: Mapping[str, Index]) -> dict[str, RowRanges]:
    """Return the erased rows of each source that does not exclude all of them."""
    erased = {}
    for name, index in indexes.items():
        if tombstones := read_tombstones(index.index_store):
            rows = locate_file_rows(index.list_files(), tombstones)
            if index.selection.filter_row_ids(rows.find_row_ids(np.arange(rows.row_count))):
                erased[name] = rows
    return erased


def _mark_padded_items(
    items: Sequence[StepItem],
    queues: Mapping[tuple[str, int], InexactQueue],
    delivered_rows: set[tuple[str, int]],
) -> None:
    """An erased row that follows a sequence may have been in the place of its padding."""
    for item in items:
        queue = queues.get((item.source, item.split_id))
        if not (queue and (row_ids := item.packed_row_ids or item.candidate_row_ids)):
            continue
        first, last = map(queue.row_ids.index, (row_ids[0], row_ids[-1]))
        for row_id in queue.row_ids[last + 1 :]:
            if (item.source, row_id) in delivered_rows:
                break
            last += 1
        if last >= queue.erased_index:
            _set_candidates(item, queue.row_ids[first : last + 1])


def _mark_selected_items(
    items: Sequence[tuple[StepItem, range]], queues: Mapping[tuple[str, int], InexactQueue]
) -> None:
    """From the first item that depends on an erased row on, a queue can have other selections."""
    starts: dict[tuple[str, int], int] = {}
    for item, indices in items:
        if queue := queues.get(key := (item.source, item.split_id)):
            start, stop = indices.start - queue.first_index, indices.stop - queue.first_index
            if key in starts or stop > queue.erased_index:
                start = starts.setdefault(key, min(start, queue.erased_index))
                _set_candidates(item, queue.row_ids[start : stop + 2 * WINDOW_SIZE])


def _set_candidates(item: StepItem, row_ids: list[int]) -> None:
    item.candidate_row_ids, item.row_id = row_ids, row_ids[0]
    item.packed_row_ids = item.first_token_offset = item.token_offsets = None


def _mark_unknown_items(
    items: Sequence[StepItem], queues: Mapping[tuple[str, int], InexactQueue]
) -> None:
    for item in items:
        if queue := queues.get((item.source, item.split_id)):
            row_ids = item.packed_row_ids or [item.row_id]
            first, last = map(queue.row_ids.index, (row_ids[0], row_ids[-1]))
            if last > queue.erased_index:
                _set_candidates(item, queue.row_ids[min(first, queue.erased_index) : last + 1])
