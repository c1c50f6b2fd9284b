"""The durable items and phases of a lineage, in memory."""

from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from operator import attrgetter, itemgetter

import numpy as np
from msgspec.structs import astuple, replace

from exactstream.errors import DamagedCheckpointError
from exactstream.order.batch_sizes import apply_targets
from exactstream.order.changes import count_built_items
from exactstream.order.item_changes import ItemChanges, compute_item_checksums, concatenate_changes
from exactstream.order.queues import restart_cursors
from exactstream.order.ragged import EMPTY_INTEGERS
from exactstream.order.schedule_base import compute_shares
from exactstream.order.settings import JobSettings
from exactstream.order.shuffle import IntArray
from exactstream.order.state import (
    DROPPED_STAGE,
    BadRow,
    JobState,
    Phase,
    SourceCursors,
    get_job_epoch,
)
from exactstream.order.transitions import PhaseTables, Transition
from exactstream.step_log.reports import LoggedPhase
from exactstream.step_log.segments import SNAPSHOT_INTERVAL, LogSnapshot, Segment
from exactstream.step_log.spans import LoggedItems, PhaseSpan

# The least distance between two states in memory, which bounds the work of `create_state`.
_STATE_INTERVAL = 1 << 15
_get_first_item, _get_item_number = attrgetter("first_item"), attrgetter("item_number")


@dataclass(slots=True)
class _State:
    """The variable part of the `JobState` at a position."""

    item_number: int
    phase_index: int
    slot: int
    tables: PhaseTables
    cursors: IntArray  # By source and split: the fields of `SourceCursors`.
    bad_row_counts: list[int]
    filtered_row_counts: Counter[str]
    checksums: IntArray | None = None  # Of the next items, once they were requested.


class StepLog:
    """Answers questions about the positions from `start_item` to `head_item`, without I/O.

    Position 0 is the origin. Any other lies directly after its last item, or after the phase
    change if a job epoch ends with that item.

    Attributes:
        base_state: Supplies the fields of each `JobState` that no item changes.
    """

    def __init__(
        self, lineage_id: str, settings: JobSettings, state: JobState, first: Segment | None = None
    ) -> None:
        """Start at the origin `state`, or else before `first`, whose snapshot has `state`."""
        snapshot = (first and first.snapshot) or LogSnapshot(state, 0, [], (0, state.step))
        item_number, index = first.start_item if first else 0, snapshot.phase_index
        self.lineage_id, self.split_count = lineage_id, state.split_count
        self.next_segment_number = first.number if first else 0
        self.base_state = replace(state, resume_blocks={}, sequence_checksum=None)
        self.settings = apply_targets(settings)
        self._spans = [PhaseSpan(index, state.phase, state.split_count, item_number, state.slot)]
        self._spans[0].epoch_first_item = snapshot.epoch_start[0]
        self._epoch_starts = [snapshot.epoch_start]  # Each has an item number and a step.
        self._changes: list[tuple[int, ItemChanges]] = []  # Each segment's, with its `stop_item`.
        fields = np.zeros((len(state.cursors), state.split_count, 4), np.int64)
        for source_fields, cursors in zip(fields, state.cursors, strict=True):
            for column, values in zip(source_fields.T, astuple(cursors), strict=True):
                if any(values):  # Most sources of a large mixture have no token offset.
                    column[:] = values
        self._head = _State(
            item_number,
            index,
            state.slot,
            PhaseTables(state.phase, state.split_tables, state.token_ranges),
            fields,
            state.bad_row_counts,
            Counter(state.filtered_row_counts),
        )
        self._states, self._last_listed = [self._head], self._head
        self._add_phases(snapshot.later_phases)

    @property
    def start_item(self) -> int:
        return self._states[0].item_number

    @property
    def head_item(self) -> int:
        return self._head.item_number

    @property
    def last_phase_index(self) -> int:
        return self._spans[-1].index

    @property
    def last_span(self) -> PhaseSpan:
        return self._spans[-1]

    @property
    def end_item(self) -> int | None:
        """The position at which the job ends, once `head_item` has reached it."""
        span = self._spans[-1]
        has_ended = span.first_item == self.head_item and not span.schedule.shares
        return span.first_item if has_ended else None

    def add_segment(self, segment: Segment) -> None:
        if (segment.number, segment.start_item) != (self.next_segment_number, self.head_item):
            raise DamagedCheckpointError(
                f"segment {segment.number} of step log {self.lineage_id} starts at item "
                f"{segment.start_item}; expected segment {self.next_segment_number} at item "
                f"{self.head_item}"
            )
        if segment.previous_phase_index not in (None, self.last_phase_index):
            raise DamagedCheckpointError(  # A paused writer has created expired segments again.
                f"segment {segment.number} of step log {self.lineage_id} follows phase "
                f"{segment.previous_phase_index}; expected phase {self.last_phase_index}"
            )
        self.next_segment_number += 1
        self._add_phases(segment.phases)
        self._changes.append((segment.stop_item, segment.decode_changes()))
        interval = max(_STATE_INTERVAL, len(self._head.cursors) * self.split_count)
        while self.head_item < segment.stop_item:
            next_item = self._states[-1].item_number + interval
            self._head = self._advance_state(self._head, min(next_item, segment.stop_item))
            if self.head_item == next_item:
                self._states.append(self._head)
        if not self.next_segment_number % SNAPSHOT_INTERVAL and self._states[-1] is not self._head:
            self._states.append(self._head)

    def release_items(self, item_number: int) -> None:
        if (count := bisect_right(self._states, item_number, key=_get_item_number) - 1) > 0:
            del self._states[:count]
            del self._spans[: self._states[0].phase_index - self._spans[0].index]
            del self._changes[: bisect_right(self._changes, self.start_item, key=itemgetter(0))]
            del self._epoch_starts[: self._find_epoch_start(self.start_item)]

    def create_state(self, item_number: int, step: int) -> JobState:
        """Return what a checkpoint at this position holds, apart from `sequence_checksum`."""
        self._check_range(item_number, item_number)
        state = self._head
        if item_number < self.head_item:
            state = self._advance_state(self._states[self._find_state(item_number)], item_number)
        cursors = state.cursors.transpose(0, 2, 1)
        return replace(
            self.base_state,
            step=step,
            slot=state.slot,
            phase=state.tables.phase,
            split_tables=state.tables.split_tables,
            token_ranges=state.tables.token_ranges,
            cursors=list(map(SourceCursors.from_columns, cursors.tolist())),
            bad_row_counts=state.bad_row_counts,
            filtered_row_counts=dict(state.filtered_row_counts),
            has_ended=not compute_shares(state.tables.phase.sources),
        )

    def create_snapshot(self) -> LogSnapshot:
        """Return the snapshot of the next segment. A reader supplies the fields that it omits."""
        step = self.find_item_step(self.head_item)
        state = self.create_state(
            self.head_item, step + (self.find_step_item(step) != self.head_item)
        )
        state = replace(state, exclusions={}, pending_skip_rows=(), samples={}, earlier_samples={})
        index = self._head.phase_index
        phases = [self.get_phase(i) for i in range(index + 1, self.last_phase_index + 1)]
        epoch_start = self._epoch_starts[self._find_epoch_start(self.head_item)]
        return LogSnapshot(state, index, phases, epoch_start)

    def find_phase_index(self, item_number: int) -> int:
        spans = self._spans
        if (offset := bisect_left(spans, item_number, key=_get_first_item)) == 0:
            return spans[0].index
        for span in spans[offset : bisect_right(spans, item_number, key=_get_first_item)]:
            if span.follows_epoch:
                return span.index
        return spans[offset - 1].index

    def get_phase(self, index: int) -> LoggedPhase:
        offset = index - self._spans[0].index
        if not (0 <= offset < len(self._spans) and (logged := self._spans[offset].logged)):
            raise ValueError(f"the step log in memory does not have phase {index}")
        return logged

    def get_phase_before(self, index: int) -> Phase:
        """Return the phase that `get_phase(index)` follows."""
        if (offset := index - 1 - self._spans[0].index) < 0:
            raise ValueError(f"the step log in memory does not have phase {index - 1}")
        return self._spans[offset].phase

    def find_epoch(self, item_number: int) -> tuple[int, int | None]:
        """Return an item's job epoch, and the position at which that ends, if it is logged."""
        offset = bisect_right(self._spans, item_number, key=_get_first_item) - 1
        epoch = get_job_epoch(self.settings, self._spans[max(0, offset)].phase)
        offset = self._find_epoch_start(item_number) + 1
        stop_items = (item for item, _ in self._epoch_starts[offset : offset + 1])
        return epoch, next((item for item in stop_items if item <= self.head_item), None)

    def get_slots(self, start_item: int, stop_item: int) -> IntArray:
        self._check_range(start_item, stop_item)
        spans = self._iterate_spans(start_item, stop_item)
        parts = [span.get_slots(items.start, items.stop) for span, items in spans if items]
        return np.concatenate([EMPTY_INTEGERS, *parts])

    def find_stop_slot(self, item_number: int) -> int:
        """Return the slot after the item before this position, or 0 if memory has no such item."""
        slots = self.get_slots(max(self.start_item, item_number - 2), item_number)
        return slots.item(-1) + 1 if len(slots) else 0  # One of the two can be the end item.

    def get_checksums(self, start_item: int, stop_item: int) -> IntArray:
        """Return the `compute_item_checksums` of these items."""
        self._check_range(start_item, stop_item)
        parts = [EMPTY_INTEGERS]
        while start_item < stop_item:
            offset = self._find_state(start_item)
            state, following, *_ = (*self._states[offset : offset + 2], self._head)
            count = min(stop_item, following.item_number) - state.item_number
            if state.checksums is None or len(state.checksums) < count:
                found = self.list_items(state.item_number, following.item_number)
                hashed = (self._hash_items(items) for _, items in found)
                state.checksums = np.concatenate([EMPTY_INTEGERS, *hashed])
            parts.append(state.checksums[start_item - state.item_number : count])
            start_item = state.item_number + count
        return np.concatenate(parts)

    def list_items(self, start_item: int, stop_item: int) -> list[tuple[PhaseTables, LoggedItems]]:
        """Return these items, with an entry for each phase that has some."""
        self._check_range(start_item, stop_item)
        state = self._states[self._find_state(start_item)]
        found: list[tuple[PhaseTables, LoggedItems]] = []
        if state.item_number < self._last_listed.item_number <= start_item:
            state = self._last_listed
        self._last_listed = self._advance_state(
            self._advance_state(state, start_item), stop_item, found
        )
        return found

    def get_changes(self, start_item: int, stop_item: int) -> ItemChanges:
        first = bisect_right(self._changes, start_item, key=itemgetter(0))
        last = bisect_left(self._changes, stop_item, key=itemgetter(0))
        parts = (changes for _, changes in self._changes[first : last + 1])
        return concatenate_changes([part.select_items(start_item, stop_item) for part in parts])

    def list_bad_rows(self, start_item: int, stop_item: int) -> list[tuple[int, BadRow]]:
        """Return those that `stop_item` has passed and `start_item` has not, with split IDs."""
        self._check_range(start_item, stop_item)
        return [(p.split_id, p.row) for p in self.get_changes(start_item, stop_item).bad_rows]

    def find_step_item(self, step: int) -> int | None:
        """Return the position at which `step` starts, or None if that is beyond `head_item`.

        The result is -1 if the step precedes the origin, or the job epoch of `start_item`.
        """
        if (offset := bisect_right(self._epoch_starts, step, key=itemgetter(1)) - 1) < 0:
            return -1
        first_item, first_step = self._epoch_starts[offset]
        item_number = first_item + self._count_items(first_step, step)
        return item_number if item_number <= self.head_item else None

    def find_item_step(self, item_number: int) -> int:
        """Return the first step that starts at this position, or else the one that contains it."""
        first_item, first_step = self._epoch_starts[self._find_epoch_start(item_number)]
        return self._skip_items(first_step, item_number - first_item, is_rounded_up=False)

    def _hash_items(self, items: LoggedItems) -> IntArray:
        fragments = self.get_changes(items.item_numbers.start, items.item_numbers.stop).fragments
        return compute_item_checksums(items.slots, items.source_indices, items.cursors, fragments)

    def _count_items(self, start_step: int, stop_step: int) -> int:
        state = replace(self.base_state, step=start_step)
        return count_built_items(self.settings, state, stop_step)

    def _skip_items(self, first_step: int, item_count: int, *, is_rounded_up: bool) -> int:
        """Return the step after those from `first_step` on that `item_count` items fill."""
        last_step = max([first_step, *(steps.stop for steps in self.base_state.omitted_steps)])
        steps = range(first_step, last_step + item_count + 1)

        def count_items(step: int) -> int:
            return self._count_items(first_step, step)

        if not is_rounded_up:
            item_count = count_items(steps[bisect_right(steps, item_count, key=count_items) - 1])
        return steps[bisect_left(steps, item_count, key=count_items)]

    def _add_phases(self, phases: list[LoggedPhase]) -> None:
        for logged in phases:
            self._spans.append(span := self._spans[-1].create_successor(logged, self.settings))
            first_item, step = self._epoch_starts[-1]
            if span.follows_epoch and (
                item_count := span.first_item - span.follows_end_item - first_item
            ):
                step = self._skip_items(step, item_count, is_rounded_up=not self.settings.drop_last)
                self._epoch_starts.append((span.first_item, step))

    def _find_epoch_start(self, item_number: int) -> int:
        return bisect_right(self._epoch_starts, item_number, key=itemgetter(0)) - 1

    def _find_state(self, item_number: int) -> int:
        return bisect_right(self._states, item_number, key=_get_item_number) - 1

    def _check_range(self, start_item: int, stop_item: int) -> None:
        if not self.start_item <= start_item <= stop_item <= self.head_item:
            raise ValueError(
                f"items {start_item} to {stop_item} are outside the step log in memory, which "
                f"has {self.start_item} to {self.head_item}"
            )

    def _iterate_spans(self, start_item: int, stop_item: int) -> Iterator[tuple[PhaseSpan, range]]:
        """Yield the spans from that of one position to that of the other, with their items."""
        start, stop = (
            self.find_phase_index(n) - self._spans[0].index for n in (start_item, stop_item)
        )
        for offset in range(start, stop + 1):
            span, next_item = self._spans[offset], stop_item
            if offset < stop:
                following = self._spans[offset + 1]
                next_item = following.first_item - following.follows_end_item
            yield span, range(max(start_item, span.first_item), next_item)

    def _advance_state(
        self,
        state: _State,
        item_number: int,
        found: list[tuple[PhaseTables, LoggedItems]] | None = None,
    ) -> _State:
        if item_number == state.item_number:
            return state
        index, slot, tables, cursors = (
            state.phase_index,
            state.slot,
            state.tables,
            state.cursors.copy(),
        )
        changes = self.get_changes(state.item_number, item_number)
        for span, items in self._iterate_spans(state.item_number, item_number):
            if span.index > index and span.logged:
                index, slot = span.index, span.first_slot
                tables = _change_phase(tables, span.logged, cursors)
            if items:
                records = changes.select_items(items.start, items.stop).records
                listed = span.advance_cursors(cursors, items, records, found is not None)
                if listed and found is not None:
                    found.append((tables, listed))
                slot = span.get_slots(items.stop - 1, items.stop).item() + 1
        rows = (passed.row for passed in changes.bad_rows)
        counts = Counter((row.source, row.epoch) for row in rows if row.stage != DROPPED_STAGE)
        for source, count in zip(state.tables.phase.sources, state.bad_row_counts, strict=True):
            counts[source.settings.name, source.epoch] += count
        sources, filtered_counts = tables.phase.sources, state.filtered_row_counts.copy()
        for source_index, count in enumerate(np.bincount(*changes.filtered_counts.T[1:]).tolist()):
            if count:
                filtered_counts[sources[source_index].settings.name] += int(count)
        bad_row_counts = [counts[source.settings.name, source.epoch] for source in sources]
        return _State(item_number, index, slot, tables, cursors, bad_row_counts, filtered_counts)


def _change_phase(tables: PhaseTables, logged: LoggedPhase, cursors: IntArray) -> PhaseTables:
    """Reset `cursors` as `Sequencer` does."""
    for index in logged.split_tables:
        if logged.phase.sources[index].pass_key != tables.phase.sources[index].pass_key:
            cursors[index] = 0
        elif index in logged.token_ranges:
            restart_cursors(cursors[index])
    return Transition(logged.phase, logged.split_tables, logged.token_ranges).apply_to(tables)
