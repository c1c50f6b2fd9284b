"""Recomputes which rows were in given steps, from the checkpoints around them.

One `Sequencer` owns all splits. By default it is fed row IDs from the index and the listed bad
rows, so no data file is read. The result is accepted only if continuing to the next checkpoint
reproduces that checkpoint's manifest.
"""

from bisect import bisect_right
from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np

from exactstream.checkpoint.bad_rows import iterate_segments
from exactstream.checkpoint.history import History
from exactstream.checkpoint.log import read_records
from exactstream.checkpoint.manifest import read_manifest
from exactstream.checkpoint.records import CheckpointEntry
from exactstream.errors import CheckpointError, ConfigurationError, TransformError
from exactstream.index import Index
from exactstream.options import PackingOptions
from exactstream.order.buffers import SplitBuffer
from exactstream.order.events import PlannerEvent
from exactstream.order.layout import LayoutCache
from exactstream.order.layout_base import Layout
from exactstream.order.packing import PackedSequence
from exactstream.order.planner import Planner
from exactstream.order.resume import create_initial_state, create_resumed_state
from exactstream.order.sequencer import Sequencer
from exactstream.order.splits import list_positions, slice_ranges
from exactstream.order.state import BadRow, JobSettings, JobState, SourcePhase
from exactstream.order.steps import Step, StepBoundary
from exactstream.order.transitions import PhaseTables
from exactstream.pipeline.evaluator import Evaluator
from exactstream.pipeline.reader import SplitReader
from exactstream.pipeline.transform_pool import TransformPool
from exactstream.storage import Store
from exactstream.threads import map_requests

_LISTED_WINDOW_ITEM_COUNT = 1 << 19
_DECODED_WINDOW_ITEM_COUNT = 1 << 13
_LISTED_BAD_ROW = BadRow("", 0, 0, 0, "", "", "")  # A buffer needs a value, and replay no details.


class StepItem(msgspec.Struct, omit_defaults=True):
    """A row. For a packed sequence, `row_id` is the first of `packed_row_ids`."""

    source: str
    source_epoch: int
    split_id: int
    row_id: int
    path: str = ""
    row_index: int | None = None
    packed_row_ids: list[int] | None = None
    first_token_offset: int | None = None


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


class _SourceDemands(NamedTuple):
    """How many positions to add to each of some splits of one source."""

    demands: list[tuple[SplitBuffer, int]]
    source: SourcePhase
    corpus_index: Index
    layout: Layout


class StepReplayer:
    """Replays the history that leads to the latest checkpoint in `store`."""

    def __init__(self, store: Store) -> None:
        self._store = store
        history = History(read_records(store))
        self._lineage = history.list_lineage()
        self._retained = [e for e in self._lineage if e.checkpoint_id not in history.expired_ids]
        if not self._retained:
            raise CheckpointError(f"{store.location} has no saved checkpoint")
        latest = read_manifest(store, self._retained[-1])
        # What a caller needs to open the indexes and the transform as the job did.
        self.columns = {s.settings.name: s.settings.columns for s in latest.state.phase.sources}
        packing = latest.settings_changes[-1].settings.packing
        self.packing = PackingOptions(**msgspec.structs.asdict(packing)) if packing else None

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
            interval = self._find_interval(steps.start)
            builds = _select_builds(indexes, interval.start)
            replay = _IntervalReplay(interval, builds, steps)
            if reads_data:
                found = replay.replay_from_data(transform_pool)
            else:
                found = self._replay_from_list(replay)
            if not found:
                raise ConfigurationError(f"the job ends before step {steps.start}")
            for step in found:
                is_skipped = any(step.step in skipped_steps for skipped_steps in skipped)
                yield ReplayedStep(step.step, step.epoch, is_skipped, _list_items(step, builds))
            steps = steps[len(found) :]

    def _find_interval(self, step: int) -> _Interval:
        index = bisect_right(self._retained, step, key=lambda entry: entry.step)
        following = read_manifest(self._store, self._retained[min(index, len(self._retained) - 1)])
        previous = read_manifest(self._store, self._retained[index - 1]) if index else None
        change = following.settings_changes[-1]
        if change.step > (previous.state.step if previous else 0):
            raise CheckpointError(
                f"step {step} cannot be replayed: the settings changed at step {change.step}, and "
                "that checkpoint was deleted because of retained_checkpoint_count"
            )
        if previous is None:
            start = create_initial_state(change.settings, following.state.phase.order_version)
        else:
            saved_settings = previous.settings_changes[-1].settings
            start = create_resumed_state(change.settings, saved_settings, previous.state)
        return _Interval(
            change.settings, start, following.state if step < following.state.step else None
        )

    def _replay_from_list(self, replay: "_IntervalReplay") -> list[Step]:
        settings, start, stop = replay.interval
        if settings.packing:
            reason = "checkpoints do not store the token counts of packed rows"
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
        add_rows = partial(_add_listed_rows, bad_row_ids)
        try:
            return self._replay_interval(add_rows, _LISTED_WINDOW_ITEM_COUNT)
        except TransformError:
            return None  # The interval starts in a tail that has a bad row outside the list.

    def replay_from_data(self, transform_pool: TransformPool | None) -> list[Step]:
        settings, start, _ = self.interval
        evaluator = Evaluator(transform_pool, settings, start, self.indexes)
        readers: dict[SplitBuffer, SplitReader] = {}

        def evaluate_demands(request: _SourceDemands) -> None:
            for buffer, count in request.demands:
                if buffer not in readers:
                    readers[buffer] = SplitReader(
                        buffer, request.corpus_index, request.layout, None
                    )
                evaluator.evaluate_scans(readers[buffer].read_rows(count, 1 << 62), count)

        found = self._replay_interval(evaluate_demands, _DECODED_WINDOW_ITEM_COUNT)
        if found is None:
            raise ConfigurationError(
                f"replaying step {self.steps.start} does not reproduce the next checkpoint: the "
                "transform differs from the job's"
            )
        return found

    def _replay_interval(
        self, evaluate_demands: Callable[[_SourceDemands], None], window_item_count: int
    ) -> list[Step] | None:
        """Return the requested steps of the interval, or None if it ends in another state."""
        stop = self.interval.stop
        job = _SingleRankJob(self.interval, self.indexes, evaluate_demands)
        found, boundary = [], job.sequencer.start
        for step in job.iterate_steps(stop.step if stop else self.steps.stop, window_item_count):
            boundary = step.boundary
            if step.step in self.steps:
                found.append(step)
        return found if stop is None or job.matches_state(boundary, stop) else None


class _SingleRankJob:
    def __init__(
        self,
        interval: _Interval,
        indexes: Mapping[str, Index],
        evaluate_demands: Callable[[_SourceDemands], None],
    ) -> None:
        self._settings, self._start, _ = interval
        self._indexes = indexes
        self._evaluate_source_demands = evaluate_demands
        self._events: deque[PlannerEvent] = deque()
        self._layouts = LayoutCache(self._settings)
        self._planner = Planner(self._settings, self._start, 1, lambda _, e: self._events.append(e))
        self.sequencer = Sequencer(
            self._settings, self._start, 0, 1, lambda event: self._planner.handle_event(0, event)
        )

    def iterate_steps(self, stop_step: int, window_item_count: int) -> Iterator[Step]:
        sequencer, next_step = self.sequencer, self._start.step
        while next_step < stop_step:
            if sequencer.cutter.steps:
                step = sequencer.cutter.steps.popleft()
                next_step = step.boundary.step
                if step.global_item_count:
                    yield step
            elif self._events:
                sequencer.handle_event(self._events.popleft())
            elif sequencer.is_finished:
                return
            else:
                item_count = (stop_step - next_step - 1) * min(self._settings.batch_sizes)
                round_count = min(item_count, window_item_count) // sequencer.split_count
                stop_round = sequencer.get_required_round() + round_count
                self._evaluate_demands(sequencer.get_demands(stop_round))
                sequencer.advance_rounds(stop_round)

    def matches_state(self, boundary: StepBoundary, state: JobState) -> bool:
        phase_index = boundary.phase_index
        if phase_index is None:
            phase_index = self._planner.find_phase_index(boundary.slot)
        if phase_index is None or (boundary.step, boundary.slot) != (state.step, state.slot):
            return False
        # Checkpoints of format 1 have no token checksums.
        pairs = zip(boundary.cursor_table.get_cursors(boundary.slot), state.cursors, strict=True)
        tables = PhaseTables(state.phase, state.split_tables, state.token_ranges)
        return self._planner.release_phases(phase_index) == tables and all(
            (found.cursors, found.token_offsets) == (saved.cursors, saved.token_offsets)
            for found, saved in pairs
        )

    def _evaluate_demands(self, demands: list[tuple[SplitBuffer, int]]) -> None:
        grouped: defaultdict[int, list[tuple[SplitBuffer, int]]] = defaultdict(list)
        for demand in demands:
            grouped[demand[0].source_index].append(demand)
        phase = self.sequencer.schedule.phase
        for source_index, source_demands in grouped.items():
            source, settings = phase.sources[source_index], phase.sources[source_index].settings
            index = self._indexes.get(settings.name)
            if index is None or index.fingerprint != settings.fingerprint:
                raise ConfigurationError(
                    f"source {settings.name!r} needs the index with fingerprint "
                    f"{settings.fingerprint}, got {index.fingerprint if index else 'no index'}"
                )
            layout = self._layouts.get_layout(phase, source_index, index)
            self._evaluate_source_demands(_SourceDemands(source_demands, source, index, layout))


def _select_builds(indexes: Mapping[str, Index], state: JobState) -> dict[str, Index]:
    """Replace each index with the build that `state` names, if its location has that build."""
    fingerprints = {s.settings.name: s.settings.fingerprint for s in state.phase.sources}
    return {
        name: index.find_build(fingerprints.get(name, index.fingerprint)) or index
        for name, index in indexes.items()
    }


def _add_listed_rows(bad_row_ids: dict[tuple[str, int], set[int]], request: _SourceDemands) -> None:
    """Map the positions to row IDs, and take a row to be good unless it is listed."""
    demands, source, index, layout = request
    ranges = [r for b, n in demands for r in slice_ranges(b.ranges, b.scan_index, b.scan_index + n)]
    segment_ids, offsets = layout.locate_positions(list_positions(ranges))
    distinct_ids = np.unique(segment_ids).tolist()
    tables = map_requests(
        lambda i: index.read_segment(i).block_row_counts,
        distinct_ids,
        is_concurrent=index.has_high_latency,
    )
    row_counts = dict(zip(distinct_ids, tables, strict=True))
    row_ids = layout.locate_rows(segment_ids, offsets, row_counts.__getitem__).row_ids
    is_bad = np.isin(row_ids, list(bad_row_ids.get((source.settings.name, source.epoch), ())))
    start = 0
    for buffer, count in demands:
        bad = dict.fromkeys(np.flatnonzero(is_bad[start : start + count]).tolist(), _LISTED_BAD_ROW)
        buffer.add_rows([None] * count, row_ids[start : start + count], bad)
        start += count


def _list_items(step: Step, indexes: Mapping[str, Index]) -> list[StepItem]:
    sources = [phase.sources[index] for phase, indices in step.source_indices for index in indices]
    items = []
    for source, split_id, row_id, value in zip(
        sources, step.split_ids, step.row_ids, step.items, strict=True
    ):
        item = StepItem(source.settings.name, source.epoch, split_id, row_id)
        if isinstance(value, PackedSequence):
            item.packed_row_ids, item.first_token_offset = value.row_ids, value.first_token_offset
        items.append(item)
    for name, index in indexes.items():
        source_items = [item for item in items if item.source == name]
        paths, row_indices = index.locate_rows([item.row_id for item in source_items])
        for item, path, row_index in zip(source_items, paths, row_indices.tolist(), strict=True):
            item.path, item.row_index = path, row_index
    return items
