"""Runs the order between two checkpoints in one process, with or without the rows' data."""

import time
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import pairwise
from operator import call
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from exactstream.checkpoint.records import CheckpointEntry, Skip
from exactstream.checkpoint.skips.skipped_rows import LoggedRun
from exactstream.errors import ConfigurationError
from exactstream.index import Index
from exactstream.options import PrefetchOptions
from exactstream.order.buffers import QueueUpdate, SkippedRows
from exactstream.order.events import PlannerEvent, ProbeRequest, SequencerEvent
from exactstream.order.layout import LayoutCache
from exactstream.order.live_weights import WeightChange, WeightQueue
from exactstream.order.phase_planner import Planner
from exactstream.order.queues import CURSOR
from exactstream.order.resume import create_resumed_state
from exactstream.order.row_ranges import RowRanges
from exactstream.order.schedule import create_next_phase
from exactstream.order.sequencer import Sequencer
from exactstream.order.settings import JobSettings
from exactstream.order.shuffle import IntArray, compute_offsets
from exactstream.order.splits import count_positions
from exactstream.order.state import (
    BadRow,
    JobState,
    LiveWeights,
    ProbeResult,
    list_required_sources,
)
from exactstream.order.steps import Step, StepBoundary
from exactstream.pipeline.row_processor import RowProcessor
from exactstream.pipeline.scheduler import POLL_SECONDS, PrefetchScheduler
from exactstream.pipeline.settings import PipelineSettings
from exactstream.reading.pass_rows import locate_row_ids
from exactstream.threads import map_requests
from exactstream.transform.bad_rows import BadRowRecorder
from exactstream.transform.digests import compute_value_digest
from exactstream.transform.executor import TransformPool
from exactstream.transform.probes import answer_probe, load_probe_rows

_MAX_LISTED_ITEM_COUNT = 1 << 19  # Per call of `Sequencer.get_demands`.
_LISTED_BAD_ROW = BadRow("", 0, 0, 0, "", "", "")  # A buffer needs a value, and replay no details.


class Interval(NamedTuple):
    """The part of a job between two checkpoints, or after the latest."""

    settings: JobSettings
    start: JobState
    stop: JobState | None
    withheld_skips: tuple[Skip, ...]
    steps: range  # The requested ones that it has.
    entries: Sequence[CheckpointEntry] = ()  # Those that list its bad rows.
    logged_run: LoggedRun | None = None
    weight_changes: Sequence[WeightChange] = ()


class InexactQueue(NamedTuple):
    """A queue's rows from the start of an interval, and the index of the first erased one."""

    row_ids: list[int]
    erased_index: int
    first_index: int  # The cursor at that start.


class SingleRankJob(ABC):
    """A planner and one rank that owns all splits."""

    sequencer: Sequencer

    def __init__(self, interval: Interval, indexes: Mapping[str, Index]) -> None:
        self._settings, self._start = interval.settings, interval.start
        self._indexes = indexes
        self.bad_rows: list[BadRow] = []  # Those that the steps so far have passed.
        self.filtered_row_counts: dict[str, int] = {}
        self.sequence_checksum = 0
        saved_sources = self._start.phase.settings_by_name
        for name in list_required_sources(self._settings, self._start):
            found = indexes[name].fingerprint if name in indexes else "no index"
            if found != (fingerprint := saved_sources[name].fingerprint):
                raise ConfigurationError(
                    f"source {name!r} needs the index with fingerprint {fingerprint}, got {found}"
                )
        self._events: deque[PlannerEvent] = deque()
        self._planner = Planner(self._settings, self._start, 1, lambda _, e: self._events.append(e))
        self._planner.weight_queue = WeightQueue(list(interval.weight_changes))

    def iterate_steps(self, stop_step: int) -> Iterator[Step]:
        """Yield the steps that have items, until `stop_step` steps are consumed."""
        for step in self.iterate_all_steps(stop_step):
            if step.global_item_count:
                yield step
            if step.boundary.step >= stop_step:
                return

    def iterate_all_steps(self, prefetch_stop_step: int = 0) -> Iterator[Step]:
        """Yield the remaining steps, including an empty one that only ends an epoch."""
        sequencer = self.sequencer
        while True:
            if sequencer.builder.steps:
                step = sequencer.builder.steps.popleft()
                self.bad_rows += step.bad_rows
                self.filtered_row_counts = step.boundary.filtered_row_counts
                self.sequence_checksum = step.boundary.sequence_checksum
                yield step
            elif self._events:
                self._handle_event(self._events.popleft())
            elif sequencer.is_finished:
                return
            else:
                if sequencer.is_waiting_for_partition:
                    time.sleep(POLL_SECONDS)
                self._advance_rounds(max(1, prefetch_stop_step - sequencer.builder.boundary.step))

    def is_in_first_phase(self, boundary: StepBoundary) -> bool:
        phase_index = self._planner.find_phase_index(boundary.slot, boundary.phase_index)
        return phase_index in (None, 0)

    def matches_state(self, boundary: StepBoundary, state: JobState) -> bool:
        phase_index = self._planner.find_phase_index(boundary.slot, boundary.phase_index)
        if phase_index is None or boundary.step != state.step:
            return False
        # Checkpoints of format 1 have no token checksums.
        pairs = zip(boundary.cursors.list_cursors(), state.cursors, strict=True)
        if any(replace(a, token_checksums=b.token_checksums) != b for a, b in pairs):
            return False
        phase, tables, ranges = self._planner.get_phase(phase_index)
        found = replace(
            state, slot=boundary.slot, phase=phase, split_tables=tables, token_ranges=ranges
        )
        if state.phase.live_weights.number:  # The round in which a run took a change varies.
            found, state = map(_start_plain_phase, (found, state))
        if _describe_position(found) != _describe_position(state):
            with suppress(ConfigurationError):  # A run may have saved it before its first step.
                found = create_resumed_state(self._settings, self._settings, found)
        return _describe_position(found) == _describe_position(state)

    def _send_event(self, event: SequencerEvent) -> None:
        self._planner.handle_event(0, event)

    @abstractmethod
    def _handle_event(self, event: PlannerEvent) -> None: ...

    @abstractmethod
    def _advance_rounds(self, step_count: int) -> None:
        """Do some of the work for the next `step_count` steps."""


class DecodingJob(SingleRankJob):
    """Reads, decodes and transforms the rows, as a worker does."""

    def __init__(
        self, interval: Interval, indexes: Mapping[str, Index], pool: TransformPool | None
    ) -> None:
        super().__init__(interval, indexes)
        job, start, indexes = self._settings, self._start, self._indexes
        settings = PipelineSettings(job, 0, 1, indexes, 0, PrefetchOptions(), pool is not None)
        self._scheduler = PrefetchScheduler(settings, start, self._send_event)
        recorder = BadRowRecorder(job, lambda _: None)
        self._processor = RowProcessor(
            self._scheduler, pool, settings, start, recorder, self._send_event
        )
        self.sequencer = self._scheduler.sequencer

    def matches_samples(self, samples: Mapping[str, list[ProbeResult]]) -> bool:
        """Return whether the functions give a checkpoint's sample rows their stored outcomes."""
        required_names = list_required_sources(self._settings, self._start)
        for source in self._settings.sources:
            classifier = self._processor.classifiers.get(source.name)
            expected = {outcome.row_id: outcome for outcome in samples.get(source.name, ())}
            if source.name not in required_names or not classifier:
                continue
            if not (source.has_transform or source.has_filter):
                continue
            index = self._indexes[source.name]
            if not (row_ids := index.selection.filter_row_ids(np.array(list(expected), np.int64))):
                continue
            has_tokens = self._settings.packing is not None and source.has_transform
            request = ProbeRequest(source.name, 0, row_ids, needs_digests=has_tokens)
            rows = load_probe_rows(request, index, False)
            report = answer_probe(request, rows, classifier, False, compute_value_digest)
            for found in report.outcomes:
                saved = expected[found.row_id]
                if (
                    bool(found.error_type) != bool(saved.error_type)
                    or found.is_filtered != saved.is_filtered
                    or (has_tokens and not found.has_same_tokens(saved))
                ):
                    return False
        return True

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


class RowIdJob(SingleRankJob):
    """Maps positions to row IDs, and takes a row to be good unless it is listed."""

    def __init__(
        self,
        interval: Interval,
        indexes: Mapping[str, Index],
        bad_row_ids: dict[tuple[str, int], set[int]],
    ) -> None:
        super().__init__(interval, indexes)
        self._bad_row_ids = bad_row_ids
        self._layouts = LayoutCache(self._settings)
        names = list(self._start.phase.settings_by_name)
        self.sequencer = Sequencer(
            self._settings,
            self._start,
            range(self._start.split_count),
            self._send_event,
            poll_partition=lambda index, number: indexes[names[index]].poll_partition(number),
        )

    def find_inexact_queues(
        self, boundary: StepBoundary, erased: Mapping[str, RowRanges], lookahead_count: int = 0
    ) -> dict[tuple[str, int], InexactQueue]:
        """Return the queues that reach an `erased` row by `boundary`, by source name and split ID.

        This job must be at its start, and `boundary` in the same phase. Each queue is followed
        for up to `lookahead_count` further rows.
        """
        sequencer, queues = self.sequencer, {}
        snapshot, stop_cursors = sequencer.start.cursors, boundary.cursors.list_cursors()
        stops = [np.add(c.cursors, np.sign(c.token_offsets)) for c in stop_cursors]
        demands = np.concatenate(stops)[snapshot.cells] - snapshot.values[:, CURSOR]
        demands = np.minimum(demands + lookahead_count, self._count_remaining_rows())
        for name, _, queue_ids, counts, row_ids in self._list_demanded_rows(demands):
            is_erased = erased.get(name, RowRanges()).contains_rows(row_ids)
            if excluded := self._indexes[name].selection.excluded:
                is_erased &= ~excluded.contains_rows(row_ids)
            for queue_id, (i, j) in zip(queue_ids, pairwise(compute_offsets(counts)), strict=True):
                if is_erased[i:j].any():
                    indices = int(is_erased[i:j].argmax()), snapshot.values.item(queue_id, CURSOR)
                    queue = InexactQueue(row_ids[i:j].tolist(), *indices)
                    queues[name, snapshot.cells.item(queue_id) % sequencer.split_count] = queue
        return queues

    def _count_remaining_rows(self) -> IntArray:
        snapshot, tables = self.sequencer.start.cursors, self._start.split_tables
        lengths = [count_positions(split) for table in tables for split in table]
        return np.array(lengths, np.int64)[snapshot.cells] - snapshot.values[:, CURSOR]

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
            yield name, epoch, queue_ids, counts, locate_row_ids(index, layout, positions)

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
            results = QueueUpdate(queue_ids, counts, row_ids, values, bad_rows)
            if excluded := self._indexes[name].selection.excluded:
                offsets = excluded.contains_rows(row_ids).nonzero()[0]
                results = results._replace(skipped=SkippedRows(offsets))
            sequencer.buffer.add_rows(results)
        sequencer.advance_rounds(stop_slot)


def _start_plain_phase(state: JobState) -> JobState:
    phase = replace(create_next_phase(state), stop_item=None, live_weights=LiveWeights())
    return state.start_phase(phase)


def _describe_position(state: JobState) -> object:
    """Omit the numbers of rounds, which a resume or release 0.1 can shift without moving a row."""
    phase = state.phase
    slot = state.slot - phase.first_round * state.split_count
    sources = tuple(replace(source, epoch_first_round=0) for source in phase.sources)
    phase = replace(phase, first_round=0, sources=sources)
    return slot, phase, state.split_tables, state.token_ranges
