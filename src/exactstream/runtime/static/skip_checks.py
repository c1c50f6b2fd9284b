"""Detects that skipped steps have other rows, because an earlier row has become good or bad."""

import sys

import numpy as np

from exactstream.checkpoint.records import Skip
from exactstream.checkpoint.skips.replay import RESTORE_REMEDY, create_replay_error
from exactstream.checkpoint.skips.skipped_rows import ListedBadRows, SkipStore
from exactstream.errors import TransformError
from exactstream.order.row_ranges import decode_ascending
from exactstream.order.shuffle import IntArray
from exactstream.order.state import DROPPED_STAGE, PendingSkipRows
from exactstream.order.step_rows import (
    CHECKSUM,
    EPOCH,
    ROW_ID,
    START,
    STEP,
    STOP,
    decode_fragments,
    describe_step,
)
from exactstream.order.steps import Step
from exactstream.storage import Store

_COLUMNS = [EPOCH, ROW_ID, START, STOP]
_NO_FRAGMENTS = np.empty((0, CHECKSUM + 1), np.int64)


class ReplayedBadRowCheck:
    """Compares a replay with the bad rows that its steps had when they were delivered."""

    def __init__(self, listed: ListedBadRows) -> None:
        self._stop_step = listed.stop_step
        self._row_ids = {
            (name, epoch): set(decode_ascending(data).tolist())
            for name, epoch, data in listed.row_ids
        }

    def check_step(self, step: Step) -> None:
        if step.step < self._stop_step and step.global_item_count:
            for row in step.bad_rows:
                is_listed = row.row_id in self._row_ids.get((row.source, row.epoch), ())
                if not is_listed and row.stage != DROPPED_STAGE:
                    change = f"now fails with {row.error_type}, but was not listed as bad"
                    raise _create_replay_error(row.source, row.row_id, change)
        for name, matrix in describe_step(step) if self._row_ids else ():
            for epoch, row_id in matrix[matrix[:, START] == 0][:, [EPOCH, ROW_ID]].tolist():
                if row_id in self._row_ids.get((name, epoch), ()):
                    raise _create_replay_error(name, row_id, "is now good, but was listed as bad")


def _create_replay_error(source_name: str, row_id: int, change: str) -> TransformError:
    return create_replay_error(
        f"row {row_id} of source {source_name!r} {change} when those steps were delivered"
    )


class _FragmentTable:
    """The fragments of one `PendingSkipRows`, by row ID, and the rank's own also by step."""

    def __init__(self, rows: PendingSkipRows, other_parts: list[IntArray]) -> None:
        self.source = rows.source
        own_parts = list(map(decode_fragments, rows.fragments.values()))
        self._matrix = matrix = np.concatenate([_NO_FRAGMENTS, *own_parts, *other_parts])
        self._orders = {
            STEP: matrix[: sum(map(len, own_parts)), STEP].argsort(),
            ROW_ID: matrix[:, ROW_ID].argsort(),
        }
        self._keys = {column: matrix[order, column] for column, order in self._orders.items()}
        self._stop_step = rows.withheld_step or sys.maxsize

    def find_moved_row_id(self, step: int, matrix: IntArray) -> int | None:
        """`matrix` has the fragments of this source in `step`."""
        if step < self._stop_step and (expected := self._select_fragments(STEP, step)):
            fragments = set(map(tuple, matrix[:, _COLUMNS].tolist()))
            for _, *fragment in expected:
                if tuple(fragment) not in fragments:
                    return fragment[1]
        row_ids, find = matrix[:, ROW_ID], self._keys[ROW_ID].searchsorted
        for epoch, row_id, start, stop in matrix[find(row_ids) < find(row_ids + 1)][
            :, _COLUMNS
        ].tolist():
            for own_step, own_epoch, _, own_start, own_stop in self._select_fragments(
                ROW_ID, row_id
            ):
                if (
                    own_step != step
                    and own_epoch == epoch
                    and own_start < stop
                    and start < own_stop
                ):
                    return int(row_id)
        return None

    def find_missed_row_id(self, last_step: int, epoch: int) -> int | None:
        """Return an own row of `epoch` whose step follows that epoch's `last_step`."""
        start, stop = self._keys[STEP].searchsorted([last_step + 1, self._stop_step])
        matrix = self._matrix[self._orders[STEP][start:stop]]
        return next(iter(matrix[matrix[:, EPOCH] == epoch, ROW_ID].tolist()), None)

    def _select_fragments(self, column: int, value: int) -> list[list[int]]:
        start, stop = self._keys[column].searchsorted([value, value + 1])
        indices = self._orders[column][start:stop]
        return self._matrix[indices][:, [STEP, *_COLUMNS]].tolist() if start < stop else []


class PendingSkipCheck:
    """Verifies that the stored rows of pending skips appear in their steps, and in no other.

    Any thread may use it.

    Attributes:
        has_phase_change: Set before the pipeline gets one, which can give it other ranks' rows.
    """

    def __init__(
        self, entries: tuple[PendingSkipRows, ...] = (), store: Store | None = None
    ) -> None:
        self.has_phase_change = False
        self._entries, self._store = entries, store
        self._tables: dict[tuple[int, bool], _FragmentTable] = {}

    def check_step(self, step: Step) -> None:
        if not (self._entries and step.global_item_count):
            return
        matrices = dict(describe_step(step))
        for table in map(self._load_table, range(len(self._entries))):
            row_id = table.find_moved_row_id(step.step, matrices.get(table.source, _NO_FRAGMENTS))
            if row_id is None and step.is_last_in_epoch:
                row_id = table.find_missed_row_id(step.step, step.epoch)
            if row_id is not None:
                raise TransformError(
                    f"row {row_id} of source {table.source!r} belongs to skip_steps, but step "
                    f"{step.step} shows that it has moved, so a row has another result "
                    f"than when its rows were stored. {RESTORE_REMEDY}. Or pass a new "
                    "transform_version, with the previous one in accepted_transform_versions, "
                    "which withholds the skipped rows by their IDs"
                )

    def _load_table(self, index: int) -> _FragmentTable:
        rows = self._entries[index]
        stored_skip = rows.stored_skip if self.has_phase_change else None
        if (key := (index, bool(stored_skip))) not in self._tables:
            parts = list(map(decode_fragments, rows.other_fragments))
            if stored_skip and self._store:
                found = SkipStore(self._store).iterate_fragments(Skip(*stored_skip), [rows.source])
                parts = [matrix for _, matrix in found]
            self._tables[key] = _FragmentTable(rows, parts)
        return self._tables[key]
