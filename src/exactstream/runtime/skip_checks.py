"""Detects that skipped steps have other rows, because an earlier row has become good or bad."""

import numpy as np

from exactstream.checkpoint.skip_replay import RESTORE_REMEDY, create_replay_error
from exactstream.checkpoint.skips import ListedBadRows
from exactstream.errors import TransformError
from exactstream.order.row_ranges import decode_ascending
from exactstream.order.state import DROPPED_STAGE, PendingSkipRows
from exactstream.order.step_rows import (
    EPOCH,
    ROW_ID,
    START,
    STEP,
    STOP,
    decode_fragments,
    describe_step,
)
from exactstream.order.steps import Step

_COLUMNS = [EPOCH, ROW_ID, START, STOP]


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

    def __init__(self, rows: PendingSkipRows) -> None:
        self.source = rows.source
        parts = list(map(decode_fragments, (*rows.fragments.values(), *rows.other_fragments)))
        self._matrix = matrix = np.concatenate(parts)
        own_count = sum(map(len, parts[: len(rows.fragments)]))
        self._orders = {
            STEP: matrix[:own_count, STEP].argsort(),
            ROW_ID: matrix[:, ROW_ID].argsort(),
        }
        self._keys = {column: matrix[order, column] for column, order in self._orders.items()}
        self.stop_step = rows.withheld_step or int(matrix[:, STEP].max()) + 1

    def find_moved_row_id(self, step: int, fragments: set[tuple[int, ...]]) -> int | None:
        """`fragments` has the `_COLUMNS` of this source in `step`."""
        for _, *fragment in self._select_fragments(STEP, step):
            if tuple(fragment) not in fragments:
                return fragment[1]
        for epoch, row_id, start, stop in fragments:
            for own_step, own_epoch, _, own_start, own_stop in self._select_fragments(
                ROW_ID, row_id
            ):
                if own_step > step and own_epoch == epoch and own_start < stop and start < own_stop:
                    return row_id
        return None

    def find_missed_row_id(self, last_step: int, epoch: int) -> int | None:
        """Return an own row of `epoch` whose step follows that epoch's `last_step`."""
        start, stop = self._keys[STEP].searchsorted([last_step + 1, self.stop_step])
        matrix = self._matrix[self._orders[STEP][start:stop]]
        return next(iter(matrix[matrix[:, EPOCH] == epoch, ROW_ID].tolist()), None)

    def _select_fragments(self, column: int, value: int) -> list[list[int]]:
        start, stop = self._keys[column].searchsorted([value, value + 1])
        indices = self._orders[column][start:stop]
        return self._matrix[indices][:, [STEP, *_COLUMNS]].tolist() if start < stop else []


class PendingSkipCheck:
    """Verifies that a rank's stored rows of pending skips appear in their steps, and no earlier."""

    def __init__(self, entries: tuple[PendingSkipRows, ...]) -> None:
        self._tables = [
            _FragmentTable(rows) for rows in entries if rows.fragments or rows.other_fragments
        ]

    def check_step(self, step: Step) -> None:
        self._tables = [table for table in self._tables if step.step < table.stop_step]
        if not (self._tables and step.global_item_count):
            return
        fragments = {n: set(map(tuple, m[:, _COLUMNS].tolist())) for n, m in describe_step(step)}
        for table in self._tables:
            row_id = table.find_moved_row_id(step.step, fragments.get(table.source, set()))
            if row_id is None and step.is_last_in_epoch:
                row_id = table.find_missed_row_id(step.step, step.epoch)
            if row_id is not None:
                raise TransformError(
                    f"row {row_id} of source {table.source!r} belongs to skip_steps, but step "
                    f"{step.step} shows that it has moved, so an earlier row has another result "
                    f"than when its rows were stored. {RESTORE_REMEDY}. Or pass a new "
                    "transform_version, with the previous one in accepted_transform_versions, "
                    "which withholds the skipped rows by their IDs"
                )
