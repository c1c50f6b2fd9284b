"""Recomputes which rows were in given steps, from the checkpoints around them.

One `Sequencer` owns all splits. By default it is fed row IDs from the index and the listed bad
rows, so no data file is read. The result is accepted only if continuing to the next checkpoint
reproduces that checkpoint's manifest.
"""

import time
from abc import ABC, abstractmethod
from bisect import bisect_right
from collections import defaultdict, deque
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import pairwise
from operator import attrgetter, call
from typing import NamedTuple

import msgspec
import numpy as np

from exactstream.checkpoint.bad_rows import iterate_segments
from exactstream.checkpoint.history import CheckpointHistory
from exactstream.checkpoint.log import read_records
from exactstream.checkpoint.manifest import read_manifest
from exactstream.checkpoint.records import CheckpointEntry, Skip
from exactstream.checkpoint.skips import RunOrder, SkipStore, list_saved_skips, list_withheld_skips
from exactstream.errors import CheckpointError, ConfigurationError, DataError, TransformError
from exactstream.index import Index
from exactstream.index.exclusions import ExclusionRequest
from exactstream.index.shuffled.tombstones import locate_file_rows, read_tombstones
from exactstream.options import PrefetchOptions
from exactstream.order import step_rows
from exactstream.order.buffers import RowResults, SkippedRows
from exactstream.order.events import PlannerEvent, SequencerEvent
from exactstream.order.layout import LayoutCache
from exactstream.order.layout_base import Layout
from exactstream.order.packing import PackedSequence
from exactstream.order.planner import Planner
from exactstream.order.queues import CURSOR
from exactstream.order.resume import create_initial_state
from exactstream.order.row_ranges import RowRanges
from exactstream.order.sequencer import Sequencer
from exactstream.order.shuffle import IntArray, compute_offsets
from exactstream.order.state import BadRow, JobSettings, JobState
from exactstream.order.steps import Step, StepBoundary
from exactstream.order.transitions import PhaseTables
from exactstream.pipeline.row_processor import RowProcessor
from exactstream.pipeline.scheduler import Scheduler
from exactstream.pipeline.settings import PipelineSettings
from exactstream.storage import Store
from exactstream.threads import map_requests
from exactstream.transform.bad_rows import BadRowRecorder
from exactstream.transform.executor import TransformPool

_MAX_LISTED_ITEM_COUNT = 1 << 19  # Per call of `Sequencer.get_demands`.
_LISTED_BAD_ROW = BadRow("", 0, 0, 0, "", "", "")  # A buffer needs a value, and replay no details.


class StepItem(msgspec.Struct, omit_defaults=True):
    """A row. For a packed sequence, `row_id` is the first of `packed_row_ids`.

    If the item depends on a row that a takedown has erased, its rows are among `candidate_row_ids`,
    of which `row_id` is the first, and the packed rows and the token offsets are unknown.
    """

    source: str
    source_epoch: int
    split_id: int
    row_id: int
    path: str = ""
    row_index: int | None = None
    packed_row_ids: list[int] | None = None
    first_token_offset: int | None = None
    token_offsets: list[int] | None = None
    candidate_row_ids: list[int] | None = None


class ReplayedStep(msgspec.Struct):
    """One global step. A skipped step has rows, but they were not delivered."""

    step: int
    epoch: int
    is_skipped: bool
    items: list[StepItem]


class _Interval(NamedTuple):
    """The part of a job between two checkpoints, or after the latest."""

    settings: JobSettings
    start: JobState
    stop: JobState | None
    withheld_skips: tuple[Skip, ...]

    def select_steps(self, steps: range) -> range:
        return range(steps.start, min(steps.stop, self.stop.step)) if self.stop else steps


class _InexactQueue(NamedTuple):
    """A queue's rows from the start of an interval, and the index of the first erased one."""

    row_ids: list[int]
    erased_index: int


class StepReplayer:
    """Replays the history that leads to the latest checkpoint in `store`."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._skip_store = SkipStore(store)
        history = CheckpointHistory(read_records(store))
        self._lineage = history.list_lineage()
        self._retained = [e for e in self._lineage if e.checkpoint_id not in history.expired_ids]
        if not self._retained:
            raise CheckpointError(f"{store.location} has no saved checkpoint")
        self._get_interval = lru_cache(maxsize=1)(self._find_interval)

    def divide_steps(self, steps: range) -> Iterator[tuple[range, JobSettings]]:
        """Yield consecutive parts of `steps`, each with the settings that it ran with.

        `replay_steps` needs indexes with the columns and subsets of those settings.
        """
        while steps:
            interval = self._get_interval(steps.start)
            yield (part := interval.select_steps(steps)), interval.settings
            steps = steps[len(part) :]

    def replay_steps(
        self,
        steps: range,
        indexes: Mapping[str, Index],
        *,
        reads_data: bool = False,
        transform_pool: TransformPool | None = None,
    ) -> Iterator[ReplayedStep]:
        """Yield `steps`. Packing, and steps after the latest checkpoint, need `reads_data`."""
        skipped = [range(*bounds) for bounds in self._lineage[-1].skipped_steps]
        while steps:
            interval = self._get_interval(steps.start)
            builds = _select_builds(indexes, interval.start)
            skips = sorted(
                (s for s in interval.withheld_skips if s.stop > steps.start),
                key=attrgetter("start"),
            )
            if skips and skips[0].start <= steps.start:
                omitted_steps = range(steps.start, min(steps.stop, skips[0].stop))
                skips = [skip for skip in skips if skip.start <= steps.start]
                yield from self._read_omitted_steps(skips, omitted_steps, interval, builds)
                steps = steps[len(omitted_steps) :]
                continue
            stop_step = min([steps.stop, *(skip.start for skip in skips)])
            replay = _IntervalReplay(interval, builds, range(steps.start, stop_step))
            if reads_data:
                found = replay.replay_from_data(transform_pool)
            else:
                found = list(map(_describe_step, self._replay_from_list(replay)))
            if not found:
                raise ConfigurationError(f"the job ends before step {steps.start}")
            for step in found:
                step.is_skipped = any(step.step in skipped_steps for skipped_steps in skipped)
                _locate_items(step.items, builds)
                yield step
            steps = steps[len(found) :]

    def _read_omitted_steps(
        self, skips: list[Skip], steps: range, interval: _Interval, indexes: Mapping[str, Index]
    ) -> Iterator[ReplayedStep]:
        """Yield `steps` with the rows that are withheld for them, sorted by split."""
        fragments = [pair for s in skips for pair in self._skip_store.iterate_fragments(s, indexes)]
        for step in steps:
            items: list[StepItem] = []
            for name, matrix in fragments:
                matrix = matrix[matrix[:, step_rows.STEP] == step]
                items += _group_fragments(name, matrix, interval.settings.packing is not None)
            if not items:
                raise ConfigurationError(f"the skipped step {step} had no rows of these sources")
            epoch = 0 if interval.settings.is_mixture else items[0].source_epoch
            items.sort(key=attrgetter("split_id"))
            yield ReplayedStep(step, epoch, True, _locate_items(items, indexes))

    def _find_interval(self, step: int) -> _Interval:
        index = bisect_right(self._retained, step, key=lambda entry: entry.step)
        entry = self._retained[min(index, len(self._retained) - 1)]
        following = read_manifest(self._store, entry)
        previous = read_manifest(self._store, self._retained[index - 1]) if index else None
        change = following.settings_changes[-1]
        if change.step > (previous.state.step if previous else 0):
            raise CheckpointError(
                f"step {step} cannot be replayed: the settings changed at step {change.step}, and "
                "that checkpoint was deleted because of retained_checkpoint_count"
            )
        stop, exclusions = following.state, following.state.exclusions
        skips = list_saved_skips(entry, stop)
        if step >= stop.step and all(map(self._skip_store.find_resolution, entry.skips)):
            skips = list_withheld_skips(self._skip_store.select_skips(entry, change.settings))
        if previous is None:
            start = create_initial_state(change.settings, stop.phase.order_version)
            start = msgspec.structs.replace(start, exclusions=exclusions)
        else:
            run = RunOrder(previous.state.step, change.settings, exclusions, skips)
            saved_settings = previous.settings_changes[-1].settings
            start = self._skip_store.resume_state(run, saved_settings, previous.state)
        return _Interval(change.settings, start, stop if step < stop.step else None, skips)

    def _replay_from_list(self, replay: "_IntervalReplay") -> list[Step]:
        settings, start, stop, _ = replay.interval
        if settings.packing:
            reason = "checkpoints do not store the token counts of packed rows"
        elif any(source.has_filter for source in settings.sources):
            reason = "checkpoints count the rows that a filter rejects, but do not list them"
        elif stop is None:
            reason = f"the latest checkpoint has consumed only {start.step} steps"
        else:
            reason = "it depends on bad rows that no checkpoint lists yet"
            later = [entry for entry in self._lineage if entry.step > start.step]
            # A rebalance can depend on a bad row that only a later checkpoint passes.
            for entries in ([entry for entry in later if entry.step <= stop.step], later):
                if (found := replay.replay_from_list(self._read_bad_row_ids(entries))) is not None:
                    return found
        raise ConfigurationError(
            f"replaying step {replay.steps.start} needs the data files and the job's transform "
            f"(--read-data), because {reason}"
        )

    def _read_bad_row_ids(
        self, entries: Sequence[CheckpointEntry]
    ) -> dict[tuple[str, int], set[int]]:
        row_ids: defaultdict[tuple[str, int], set[int]] = defaultdict(set)
        for bad_row in iterate_segments(self._store, entries):
            row_ids[bad_row.source, bad_row.epoch].add(bad_row.row_id)
        return row_ids


@dataclass
class _IntervalReplay:
    interval: _Interval
    indexes: Mapping[str, Index]
    steps: range

    def replay_from_list(self, bad_row_ids: dict[tuple[str, int], set[int]]) -> list[Step] | None:
        try:
            return self._replay_interval(_ListedJob(self.interval, self.indexes, bad_row_ids))
        except TransformError:
            return None  # The interval starts in a tail that has a bad row outside the list.

    def replay_from_data(self, pool: TransformPool | None) -> list[ReplayedStep]:
        if erased := _find_unexcluded_tombstones(self.indexes):
            found = self._replay_without_rows(erased, pool)
        else:
            steps = self._replay_interval(_DecodedJob(self.interval, self.indexes, pool))
            found = None if steps is None else list(map(_describe_step, steps))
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
        job, found = _DecodedJob(self.interval, indexes, pool), []
        listed_job, boundary = _ListedJob(self.interval, self.indexes, {}), job.sequencer.start
        for step in job.iterate_steps(stop.step if stop else self.steps.stop):
            if not job.is_in_first_phase(step.boundary):
                break
            boundary = step.boundary
            if step.step in self.steps:
                found.append(_describe_step(step))
                _mark_unknown_items(
                    found[-1].items, listed_job.find_inexact_queues(boundary, erased)
                )
        if not found:
            raise DataError(
                f"step {self.steps.start} cannot be replayed: since the checkpoint at step "
                f"{start.step}, rows have moved between splits or the job has ended, and that "
                "depends on rows that a takedown has erased"
            )
        if stop and (boundary.step, start.phase) == (stop.step, stop.phase):
            inexact_queues = listed_job.find_inexact_queues(boundary, erased)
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

    def _replay_interval(self, job: "_SingleRankJob") -> list[Step] | None:
        """Return the requested steps of the interval, or None if it ends in another state."""
        stop = self.interval.stop
        found, boundary = [], job.sequencer.start
        for step in job.iterate_steps(stop.step if stop else self.steps.stop):
            boundary = step.boundary
            if step.step in self.steps:
                found.append(step)
        return found if stop is None or job.matches_state(boundary, stop) else None


class _SingleRankJob(ABC):
    """A planner and one rank that owns all splits."""

    sequencer: Sequencer

    def __init__(self, interval: _Interval, indexes: Mapping[str, Index]) -> None:
        self._settings, self._start = interval.settings, interval.start
        self._indexes = indexes
        for source in self._start.phase.sources:
            name, fingerprint = source.settings.name, source.settings.fingerprint
            is_enabled = any(
                s.name == name and (s.weight or s.weight_changes) for s in self._settings.sources
            )
            found = indexes[name].fingerprint if name in indexes else "no index"
            if is_enabled and not source.is_finished and found != fingerprint:
                raise ConfigurationError(
                    f"source {name!r} needs the index with fingerprint {fingerprint}, got {found}"
                )
        self._events: deque[PlannerEvent] = deque()
        self._planner = Planner(self._settings, self._start, 1, lambda _, e: self._events.append(e))

    def iterate_steps(self, stop_step: int) -> Iterator[Step]:
        sequencer, next_step = self.sequencer, self._start.step
        while next_step < stop_step:
            if sequencer.builder.steps:
                step = sequencer.builder.steps.popleft()
                next_step = step.boundary.step
                if step.global_item_count:
                    yield step
            elif self._events:
                self._handle_event(self._events.popleft())
            elif sequencer.is_finished:
                return
            else:
                self._advance_rounds(stop_step - next_step)

    def is_in_first_phase(self, boundary: StepBoundary) -> bool:
        phase_index = self._planner.find_phase_index(boundary.slot, boundary.phase_index)
        return phase_index in (None, 0)

    def matches_state(self, boundary: StepBoundary, state: JobState) -> bool:
        phase_index = self._planner.find_phase_index(boundary.slot, boundary.phase_index)
        if phase_index is None or (boundary.step, boundary.slot) != (state.step, state.slot):
            return False
        # Checkpoints of format 1 have no token checksums.
        pairs = zip(boundary.cursors.list_cursors(), state.cursors, strict=True)
        tables = PhaseTables(state.phase, state.split_tables, state.token_ranges)
        return self._planner.release_phases(phase_index) == tables and all(
            (found.cursors, found.token_offsets) == (saved.cursors, saved.token_offsets)
            for found, saved in pairs
        )

    def _send_event(self, event: SequencerEvent) -> None:
        self._planner.handle_event(0, event)

    @abstractmethod
    def _handle_event(self, event: PlannerEvent) -> None: ...

    @abstractmethod
    def _advance_rounds(self, step_count: int) -> None:
        """Do some of the work for the next `step_count` steps."""


class _DecodedJob(_SingleRankJob):
    """Reads, decodes and transforms the rows, as a worker does."""

    def __init__(
        self, interval: _Interval, indexes: Mapping[str, Index], pool: TransformPool | None
    ) -> None:
        super().__init__(interval, indexes)
        job, start, indexes = self._settings, self._start, self._indexes
        settings = PipelineSettings(job, 0, 1, indexes, 0, PrefetchOptions(), pool is not None)
        self._scheduler = Scheduler(settings, start, self._send_event)
        recorder = BadRowRecorder(job, lambda _: None, False)
        self._processor = RowProcessor(self._scheduler, pool, job, start, indexes, recorder)
        self.sequencer = self._scheduler.sequencer

    def _handle_event(self, event: PlannerEvent) -> None:
        self._processor.handle_event(event)

    def _advance_rounds(self, step_count: int) -> None:
        scheduler, processor, builder = self._scheduler, self._processor, self.sequencer.builder
        item_count = builder.assembled_item_count - builder.pending_item_count
        scheduler.advance_rounds(builder.step_count, item_count, time.monotonic())
        if builder.steps or self._events:
            return
        if task := scheduler.take_task():
            processor.start_task(task)
            processor.finish_tasks(should_wait=True)
        requests = list(scheduler.take_reads(time.monotonic()))
        reads = [request.read_source for request in requests]
        is_remote = any(index.has_high_latency for index in self._indexes.values())
        results = map_requests(call, reads, is_concurrent=is_remote)
        for request, result in zip(requests, results, strict=True):
            scheduler.finish_read(request, result)


class _ListedJob(_SingleRankJob):
    """Maps positions to row IDs, and takes a row to be good unless it is listed."""

    def __init__(
        self,
        interval: _Interval,
        indexes: Mapping[str, Index],
        bad_row_ids: dict[tuple[str, int], set[int]],
    ) -> None:
        super().__init__(interval, indexes)
        self._bad_row_ids = bad_row_ids
        self._layouts = LayoutCache(self._settings)
        self.sequencer = Sequencer(self._settings, self._start, 0, 1, self._send_event)

    def find_inexact_queues(
        self, boundary: StepBoundary, erased: Mapping[str, RowRanges]
    ) -> dict[tuple[str, int], _InexactQueue]:
        """Return the queues that reach an `erased` row by `boundary`, by source name and split ID.

        This job must be at its start, and `boundary` in the same phase.
        """
        sequencer, queues = self.sequencer, {}
        snapshot, stop_cursors = sequencer.start.cursors, boundary.cursors.list_cursors()
        stops = [np.add(c.cursors, np.sign(c.token_offsets)) for c in stop_cursors]
        demands = np.concatenate(stops)[snapshot.cells] - snapshot.values[:, CURSOR]
        for name, _, queue_ids, counts, row_ids in self._list_demanded_rows(demands):
            is_erased = erased.get(name, RowRanges()).contains_rows(row_ids)
            if excluded := self._indexes[name].selection.excluded:
                is_erased &= ~excluded.contains_rows(row_ids)
            for queue_id, (i, j) in zip(queue_ids, pairwise(compute_offsets(counts)), strict=True):
                if is_erased[i:j].any():
                    queue = _InexactQueue(row_ids[i:j].tolist(), int(is_erased[i:j].argmax()))
                    queues[name, snapshot.cells.item(queue_id) % sequencer.split_count] = queue
        return queues

    def _list_demanded_rows(
        self, demands: IntArray
    ) -> Iterator[tuple[str, int, IntArray, IntArray, IntArray]]:
        """Yield each source's name and epoch, its queues' IDs and demands, and the row IDs."""
        sequencer, queue_sources = self.sequencer, self.sequencer.queues.source_indices
        for source in np.unique(queue_sources[demands > 0]).tolist():
            name, epoch = sequencer.source_names[source], sequencer.source_epochs.item(source)
            source_demands, index = demands * (queue_sources == source), self._indexes[name]
            queue_ids, counts, positions = sequencer.list_next_positions(source_demands)
            layout = self._layouts.get_layout(sequencer.schedule.phase, source, index)
            yield name, epoch, queue_ids, counts, _locate_row_ids(index, layout, positions)

    def _handle_event(self, event: PlannerEvent) -> None:
        self.sequencer.handle_event(event)

    def _advance_rounds(self, step_count: int) -> None:
        sequencer = self.sequencer
        item_count = (step_count - 1) * min(self._settings.batch_sizes)
        stop_slot = sequencer.get_required_slot() + min(item_count, _MAX_LISTED_ITEM_COUNT)
        demands = sequencer.get_demands(stop_slot)
        for name, epoch, queue_ids, counts, row_ids in self._list_demanded_rows(demands):
            is_bad = np.isin(row_ids, list(self._bad_row_ids.get((name, epoch), ())))
            bad_rows = dict.fromkeys(is_bad.nonzero()[0].tolist(), _LISTED_BAD_ROW)
            values = np.empty(len(row_ids), object)
            results = RowResults(queue_ids, counts, row_ids, values, bad_rows)
            if excluded := self._indexes[name].selection.excluded:
                offsets = excluded.contains_rows(row_ids).nonzero()[0]
                results = results._replace(skipped=SkippedRows(offsets))
            sequencer.buffer.add_rows(results)
        sequencer.advance_rounds(stop_slot)


def _select_builds(indexes: Mapping[str, Index], state: JobState) -> dict[str, Index]:
    """Return the builds that `state` names, where the locations have them, with its exclusions."""
    fingerprints = {s.settings.name: s.settings.fingerprint for s in state.phase.sources}
    return {
        name: (index.find_build(fingerprints.get(name, index.fingerprint)) or index).exclude_rows(
            state.exclusions.get(name)
        )
        for name, index in indexes.items()
    }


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
    items: Sequence[StepItem], queues: Mapping[tuple[str, int], _InexactQueue]
) -> None:
    for item in items:
        if queue := queues.get((item.source, item.split_id)):
            row_ids = item.packed_row_ids or [item.row_id]
            first, last = map(queue.row_ids.index, (row_ids[0], row_ids[-1]))
            if last > queue.erased_index:
                item.candidate_row_ids = queue.row_ids[min(first, queue.erased_index) : last + 1]
                item.row_id = item.candidate_row_ids[0]
                item.packed_row_ids = item.first_token_offset = item.token_offsets = None


def _locate_row_ids(index: Index, layout: Layout, positions: IntArray) -> IntArray:
    segment_ids, offsets = layout.locate_positions(positions)
    distinct_ids = np.unique(segment_ids).tolist()
    tables = map_requests(
        index.read_block_row_counts, distinct_ids, is_concurrent=index.has_high_latency
    )
    row_counts = dict(zip(distinct_ids, tables, strict=True))
    locations = layout.locate_rows(segment_ids, offsets, row_counts.__getitem__)
    return index.row_map.find_row_ids(locations.stored_positions)


def _group_fragments(source_name: str, matrix: IntArray, is_packed: bool) -> Iterator[StepItem]:
    columns = [step_rows.EPOCH, step_rows.SPLIT_ID, step_rows.ROW_ID, step_rows.START]
    for part in np.split(matrix, np.flatnonzero(matrix[:, step_rows.SEQUENCE_OFFSET] == 0))[1:]:
        epochs, split_ids, row_ids, token_offsets = part[:, columns].T.tolist()
        item = StepItem(source_name, epochs[0], split_ids[0], row_ids[0])
        if is_packed:
            item.packed_row_ids, item.first_token_offset = row_ids, token_offsets[0]
            item.token_offsets = token_offsets
        yield item


def _describe_step(step: Step) -> ReplayedStep:
    items = list(map(StepItem, step.source_names, step.source_epochs, step.split_ids, step.row_ids))
    for item, value in zip(items, step.items, strict=True):
        if isinstance(value, PackedSequence):
            item.packed_row_ids, item.first_token_offset = value.row_ids, value.first_token_offset
            item.token_offsets = value.token_offsets
    return ReplayedStep(step.step, step.epoch, False, items)


def _locate_items(items: list[StepItem], indexes: Mapping[str, Index]) -> list[StepItem]:
    for name, index in indexes.items():
        source_items = [item for item in items if item.source == name]
        paths, row_indices = index.locate_rows([item.row_id for item in source_items])
        for item, path, row_index in zip(source_items, paths, row_indices.tolist(), strict=True):
            item.path, item.row_index = path, row_index
    return items
