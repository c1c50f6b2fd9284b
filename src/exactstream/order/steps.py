"""Divides the assembled rounds into steps of `global_batch_size` items."""

from collections import deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import lru_cache
from itertools import chain
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct

from exactstream.order.ownership import get_owner
from exactstream.order.packing.sequences import PackedSequences, concatenate_sequences
from exactstream.order.queues import CursorSnapshot
from exactstream.order.settings import JobSettings
from exactstream.order.shuffle import IntArray, derive_keys
from exactstream.order.state import BadRow, JobState, OmittedSteps, get_next_step

ROW_ID, SPLIT_ID, SOURCE_INDEX, SOURCE_EPOCH = range(4)  # The rows of `Step.ids`.
_NO_IDS: IntArray = np.empty((4, 0), np.int64)
_StepPart = tuple[Any, IntArray, bytes]  # Some of `Step.rows`, `Step.ids` and `Step.slots`.


class StepBoundary(NamedTuple):
    """What a checkpoint records for one rank once `step` steps are consumed."""

    step: int
    epoch: int
    slot: int
    cursors: CursorSnapshot
    phase_index: int | None  # None: the phase that includes `slot - 1`.
    filtered_row_counts: dict[str, int] = {}  # noqa: RUF012  # By source name, in this run.
    sequence_checksum: int = 0  # The sum of `Step.compute_checksum` in this run.
    item_number: int = 0  # Its position in the step log, if the pipeline reports to one.


class StepSummary(Struct, frozen=True, array_like=True):
    """An assigned step, over all ranks.

    Attributes:
        target_count: With packing, the labels that count if the model shifts them.
        next_target_count: Those that count in addition if the collator shifts them.
        mean_cost: That of all items, divided by the world size.
        max_cost: The sum, over the microbatches, of the costliest rank's.
        field_types: The dtype of each field of the run's packed items so far, for padding.
    """

    item_count: int
    max_rank_item_count: int
    microbatch_count: int
    target_count: int
    next_target_count: int
    mean_cost: float
    max_cost: float
    field_types: dict[str, str] = {}


@dataclass(slots=True, eq=False)
class Step:
    """The items of a step that one rank's splits have. It refers to no state, so it pickles fast.

    Attributes:
        all_source_names: The job's sources, which `ids[SOURCE_INDEX]` refers to.
        rows: The items, in slot order.
        ids: A column per item.
        slots: The int64 slot of each item.
        is_even: Whether the ranks' item counts differ by at most one.
        item_numbers, item_checksums: Their int64 values, in a pipeline of an elastic job.
        summary, microbatch_offsets, fragment_indices: Set by `replace_items`.
    """

    step: int
    epoch: int
    global_item_count: int
    boundary: StepBoundary
    all_source_names: tuple[str, ...]
    rows: list[Any] | PackedSequences
    ids: IntArray
    max_rank_item_count: int = 0
    is_last_in_epoch: bool = False
    bad_rows: list[BadRow] = field(default_factory=list)
    dropped_row_ids: list[int] = field(default_factory=list)
    slots: bytes = b""
    item_numbers: bytes = b""
    item_checksums: bytes = b""
    is_even: bool = True
    summary: StepSummary | None = None
    microbatch_offsets: Sequence[int] = ()
    fragment_indices: Sequence[int] = ()
    _sequences: list[Any] | None = None

    @property
    def items(self) -> list[Any]:
        """The rows, or a `PackedSequence` per sequence, which the first access creates."""
        if isinstance(self.rows, list):
            return self.rows
        if self._sequences is None:
            self._sequences = self.rows.list_sequences()
        return self._sequences

    @property
    def row_ids(self) -> list[int]:
        return self._list_ids(ROW_ID)

    @property
    def split_ids(self) -> list[int]:
        return self._list_ids(SPLIT_ID)

    @property
    def source_names(self) -> list[str]:
        return [self.all_source_names[index] for index in self._list_ids(SOURCE_INDEX)]

    @property
    def source_epochs(self) -> list[int]:
        return self._list_ids(SOURCE_EPOCH)

    def replace_items(
        self,
        items: list[Any],
        ids: IntArray,
        keys: IntArray,
        microbatch_offsets: list[int],
        summary: StepSummary,
    ) -> None:
        """Take the items that the exchange has assigned to this rank, instead of its own.

        `keys` has a row of slot and fragment index for each.
        """
        self.rows, self.ids, self._sequences = items, ids, None
        self.slots, self.fragment_indices = keys[:, 0].tobytes(), keys[:, 1].tolist()
        self.summary, self.microbatch_offsets = summary, microbatch_offsets
        self.max_rank_item_count = summary.max_rank_item_count

    def compute_checksum(self) -> int:
        """Hash the packed rows' positions. The sum over all ranks is equal at any world size."""
        if isinstance(self.rows, list):
            return 0
        row_ids, token_offsets, ends = self.rows.fragments[:, :3].T
        return int(derive_keys(self.step, (row_ids << 24) + (token_offsets << 12) + ends).sum())

    def _list_ids(self, field_index: int) -> list[int]:
        values: list[int] = self.ids[field_index].tolist()
        return values


class CursorChanges(NamedTuple):
    """How a rank's items of some consecutive rounds advance its cursors, in slot order."""

    start: CursorSnapshot
    slots: IntArray
    queue_ids: IntArray
    values: IntArray  # The cursor matrix row of each item's queue after that item.

    def compute_cursors(self, stop_slot: int) -> IntArray:
        """Return the cursor matrix once every slot before `stop_slot` is consumed."""
        count = self.slots.searchsorted(stop_slot)
        return self.start.advance_cursors(self.queue_ids[:count], self.values[:count]).values

    def append_changes(self, later: "CursorChanges") -> "CursorChanges":
        pairs = zip(self[1:], later[1:], strict=True)
        return CursorChanges(self.start, *map(np.concatenate, pairs))


@dataclass(slots=True)
class AssembledRounds:
    """A rank's items of some consecutive rounds, in slot order."""

    rows: list[Any] | PackedSequences  # Those that are not yet in a step.
    ids: IntArray
    changes: CursorChanges
    occupied_slots: range | IntArray  # Of all ranks, and not yet in a step.


def get_min_item_count(settings: JobSettings, step: int) -> int:
    """Return the fewest items with which `step` is delivered."""
    return settings.get_batch_size(step) if settings.drop_last else 1


def compute_release_round(
    settings: JobSettings,
    split_count: int,
    omitted_steps: tuple[OmittedSteps, ...],
    boundary: StepBoundary,
) -> int:
    """Return the most rounds that a rank needs confirmed to take the steps before `boundary`."""
    next_step = get_next_step(omitted_steps, boundary.step)
    return -(-(boundary.slot + get_min_item_count(settings, next_step)) // split_count)


def _count_max_rank_items(slots: IntArray, split_count: int, world_size: int) -> tuple[int, bool]:
    """Also return `Step.is_even`."""
    counts = np.bincount(get_owner(slots % split_count, world_size), minlength=world_size)
    return int(counts.max()), bool(counts.max() - counts.min() <= 1)


@lru_cache(maxsize=4096)
def _count_max_rank_items_in_range(
    start: int, count: int, split_count: int, world_size: int
) -> tuple[int, bool]:
    return _count_max_rank_items(np.arange(start, start + count), split_count, world_size)


class StepBuilder:
    """Appends a step to `steps` once it is known whether it is the last of its epoch.

    A step with `global_item_count == 0` is not delivered. It only moves the boundary to the end of
    an epoch in which a resumed run found no further step.

    Attributes:
        boundary: That of the last step built.
        step_count: The steps built in this run.
        assembled_item_count: The items of all ranks in the rounds that this run has assembled.
        pending_item_count: Those of them that are not yet in a step.
    """

    def __init__(
        self,
        settings: JobSettings,
        source_names: tuple[str, ...],
        state: JobState,
        world_size: int,
        start: StepBoundary,
        finish_step: Callable[[Step, int], None] | None = None,
    ) -> None:
        """`finish_step` is `ItemRecorder.finish_step`."""
        self._finish_step = finish_step
        self.steps: deque[Step] = deque()
        self.boundary = start
        self.step_count = self.assembled_item_count = self.pending_item_count = 0
        self._settings = settings
        self._source_names = source_names
        self._split_count = state.split_count
        self._omitted_steps = state.omitted_steps
        self._next_step = get_next_step(state.omitted_steps, start.step)
        self._world_size = world_size
        self._cursors = start.cursors
        self._rounds: deque[AssembledRounds] = deque()
        self._bad_rows: deque[tuple[int, BadRow]] = deque()
        self._filtered_rows: deque[tuple[IntArray, IntArray]] = deque()  # Slots and source indices.
        self._filtered_row_counts: dict[str, int] = {}  # Boundaries share it, so it is replaced.

    def count_missing_items(self, min_remaining_count: int) -> int:
        """Count the items to assemble before the next step can be built.

        `min_remaining_count` items of the epoch are known to follow the assembled ones.
        """
        step = self._next_step
        missing_count = self._settings.get_batch_size(step) - self.pending_item_count
        following_step = get_next_step(self._omitted_steps, step + 1)
        lookahead_count = missing_count + get_min_item_count(self._settings, following_step)
        return missing_count if lookahead_count <= min_remaining_count else lookahead_count

    def count_rank_items(self) -> int:
        """Count the rank's assembled items that are not yet in a step."""
        return sum(len(rounds.rows) for rounds in self._rounds)

    def add_bad_rows(self, bad_rows: Iterable[tuple[int, BadRow]]) -> None:
        """Add bad rows by ascending slot, each with the slot whose item passes it."""
        self._bad_rows += bad_rows

    def add_filtered_rows(self, slots: IntArray, source_indices: IntArray) -> None:
        """Add rows that a filter rejected, by the ascending slots whose items pass them."""
        if len(slots):
            self._filtered_rows.append((slots, source_indices))

    def add_rounds(self, rounds: AssembledRounds) -> None:
        if len(rounds.occupied_slots):
            self._rounds.append(rounds)
            self.assembled_item_count += len(rounds.occupied_slots)
            self.pending_item_count += len(rounds.occupied_slots)

    def build_steps(self, min_remaining_count: int) -> None:
        while self.count_missing_items(min_remaining_count) <= 0:
            self._append_step(self._build_step(self._settings.get_batch_size(self._next_step)))

    def end_epoch(
        self, next_epoch: int, slot: int, cursors: CursorSnapshot, phase_index: int
    ) -> None:
        """Build the epoch's last step, whose boundary is the start of phase `phase_index`."""
        has_step = self.pending_item_count >= get_min_item_count(self._settings, self._next_step)
        batch_size = self._settings.get_batch_size(self._next_step)
        step = self._build_step(min(batch_size, self.pending_item_count) if has_step else 0)
        dropped = self._build_step(self.pending_item_count)
        step.is_last_in_epoch = True
        step.dropped_row_ids = dropped.row_ids
        if isinstance(dropped.rows, PackedSequences):
            step.dropped_row_ids = list(dict.fromkeys(dropped.rows.fragments[:, 0].tolist()))
        step.bad_rows += dropped.bad_rows + [bad_row for _, bad_row in self._bad_rows]
        self._bad_rows.clear()
        counts = self._count_filtered_rows(slot + 1)
        step.boundary = StepBoundary(
            step.step + 1 if has_step else self.boundary.step,
            next_epoch,
            slot,
            cursors,
            phase_index,
            counts,
        )
        self._append_step(step)

    def _count_filtered_rows(self, stop_slot: int) -> dict[str, int]:
        """Return the filtered rows that this run's slots before `stop_slot` have passed."""
        while self._filtered_rows and self._filtered_rows[0][0][0] < stop_slot:
            slots, sources = self._filtered_rows.popleft()
            if (stop := slots.searchsorted(stop_slot)) < len(slots):
                self._filtered_rows.appendleft((slots[stop:], sources[stop:]))
            added_counts = np.bincount(sources[:stop])
            self._filtered_row_counts = counts = dict(self._filtered_row_counts)
            for index in added_counts.nonzero()[0].tolist():
                name = self._source_names[index]
                counts[name] = counts.get(name, 0) + added_counts.item(index)
        return self._filtered_row_counts

    def _append_step(self, step: Step) -> None:
        if self._settings.packing is not None:
            checksum = (self.boundary.sequence_checksum + step.compute_checksum()) % (1 << 63)
            step.boundary = step.boundary._replace(sequence_checksum=checksum)
        if self._finish_step:
            self._finish_step(step, self.pending_item_count)
        self.boundary = step.boundary
        self._next_step = get_next_step(self._omitted_steps, step.boundary.step)
        self.step_count += 1
        self.steps.append(step)

    def _build_step(self, item_count: int) -> Step:
        start, split_count = self.boundary, self._split_count
        step = Step(
            self._next_step, start.epoch, item_count, start, self._source_names, [], _NO_IDS
        )
        if not item_count:
            return step
        self.pending_item_count -= item_count
        parts: list[_StepPart] = []
        slot_parts, missing_count = [], item_count
        while missing_count:
            slot_parts.append(self._take_items(missing_count, parts))
            missing_count -= len(slot_parts[-1])
        if len(parts) == 1:
            step.rows, step.ids, step.slots = parts[0]
        elif parts:
            rows, ids, own_slots = zip(*parts, strict=True)
            step.slots = b"".join(own_slots)
            is_packed = self._settings.packing is not None
            step.rows = concatenate_sequences(rows) if is_packed else list(chain(*rows))
            step.ids = np.concatenate(ids, axis=1)
        start_slot, stop_slot = int(slot_parts[0][0]), int(slot_parts[-1][-1]) + 1
        while self._bad_rows and self._bad_rows[0][0] < stop_slot:
            step.bad_rows.append(self._bad_rows.popleft()[1])
        if stop_slot - start_slot == item_count:
            step.max_rank_item_count, step.is_even = _count_max_rank_items_in_range(
                start_slot % split_count, item_count, split_count, self._world_size
            )
        else:
            step.max_rank_item_count, step.is_even = _count_max_rank_items(
                np.concatenate(slot_parts), split_count, self._world_size
            )
        counts = self._count_filtered_rows(stop_slot)
        step.boundary = StepBoundary(
            step.step + 1, step.epoch, stop_slot, self._cursors, None, counts
        )
        return step

    def _take_items(self, max_slot_count: int, parts: list[_StepPart]) -> range | IntArray:
        """Return the next slots of the oldest rounds, and add their rows and IDs to `parts`."""
        rounds = self._rounds[0]
        changes, slots = rounds.changes, rounds.occupied_slots[:max_slot_count]
        rounds.occupied_slots = rounds.occupied_slots[max_slot_count:]
        if not len(rounds.occupied_slots):
            self._rounds.popleft()
        start = len(changes.slots) - len(rounds.rows)
        stop = int(changes.slots.searchsorted(slots[-1], "right"))
        if not start:
            self._cursors = changes.start
        if stop > start:
            own_slots = changes.slots[start:stop].tobytes()
            parts.append((rounds.rows[: stop - start], rounds.ids[:, start:stop], own_slots))
            if isinstance(rounds.rows, list):
                del rounds.rows[: stop - start]
            else:
                rounds.rows = rounds.rows[stop - start :]
            self._cursors = self._cursors.advance_cursors(
                changes.queue_ids[start:stop], changes.values[start:stop]
            )
        return slots
