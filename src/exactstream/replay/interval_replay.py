"""Replays steps of one interval, and checks the result against the checkpoint that ends it."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from exactstream.errors import ConfigurationError, DataError, TransformError
from exactstream.index import Index
from exactstream.index.exclusions import ExclusionRequest
from exactstream.index.shuffled.tombstones import locate_file_rows
from exactstream.index.tombstone_list import read_tombstones
from exactstream.order.row_ranges import RowRanges
from exactstream.order.steps import Step
from exactstream.replay.items import ReplayedStep, StepItem, describe_step
from exactstream.replay.jobs import DecodingJob, InexactQueue, Interval, RowIdJob, SingleRankJob
from exactstream.transform.executor import TransformPool


@dataclass
class IntervalReplay:
    interval: Interval
    indexes: Mapping[str, Index]
    steps: range

    def replay_from_list(self, bad_row_ids: dict[tuple[str, int], set[int]]) -> list[Step] | None:
        try:
            return self._replay_interval(RowIdJob(self.interval, self.indexes, bad_row_ids))
        except TransformError:
            return None  # The interval starts in a tail that has a bad row outside the list.

    def replay_from_data(self, pool: TransformPool | None) -> list[ReplayedStep]:
        if erased := _find_unexcluded_tombstones(self.indexes):
            found = self._replay_without_rows(erased, pool)
        else:
            steps = self._replay_interval(DecodingJob(self.interval, self.indexes, pool))
            found = None if steps is None else list(map(describe_step, steps))
        if found is None:
            raise ConfigurationError(
                f"replaying step {self.steps.start} does not reproduce the next checkpoint: the "
                "transform differs from the job's"
            )
        return found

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
        job, found = DecodingJob(self.interval, indexes, pool), []
        row_id_job, boundary = RowIdJob(self.interval, self.indexes, {}), job.sequencer.start
        for step in job.iterate_steps(stop.step if stop else self.steps.stop):
            if not job.is_in_first_phase(step.boundary):
                break
            boundary = step.boundary
            if step.step in self.steps:
                found.append(describe_step(step))
                _mark_unknown_items(
                    found[-1].items, row_id_job.find_inexact_queues(boundary, erased)
                )
        if not found:
            raise DataError(
                f"step {self.steps.start} cannot be replayed: since the checkpoint at step "
                f"{start.step}, rows have moved between splits or the job has ended, and that "
                "depends on rows that a takedown has erased"
            )
        if stop and (boundary.step, start.phase) == (stop.step, stop.phase):
            inexact_queues = row_id_job.find_inexact_queues(boundary, erased)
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
        return found if stop is None or job.matches_state(boundary, stop) else None


def _find_unexcluded_tombstones(indexes: Mapping[str, Index]) -> dict[str, RowRanges]:
    """Return the erased rows of each source that does not exclude all of them."""
    erased = {}
    for name, index in indexes.items():
        if tombstones := read_tombstones(index.index_store):
            rows = locate_file_rows(index.list_files(), tombstones)
            if index.selection.filter_row_ids(rows.find_row_ids(np.arange(rows.row_count))):
                erased[name] = rows
    return erased


def _mark_unknown_items(
    items: Sequence[StepItem], queues: Mapping[tuple[str, int], InexactQueue]
) -> None:
    for item in items:
        if queue := queues.get((item.source, item.split_id)):
            row_ids = item.packed_row_ids or [item.row_id]
            first, last = map(queue.row_ids.index, (row_ids[0], row_ids[-1]))
            if last > queue.erased_index:
                item.candidate_row_ids = queue.row_ids[min(first, queue.erased_index) : last + 1]
                item.row_id = item.candidate_row_ids[0]
                item.packed_row_ids = item.first_token_offset = item.token_offsets = None
