"""Counts what one epoch of one source delivered, and compares it with the expected rows."""

import sys
from collections.abc import Iterator, Sequence

import numpy as np

from exactstream.testing.verification.expected_rows import (
    EXCLUDED_ROW,
    FILTERED_ROW,
    GOOD_ROW,
    OUTSIDE_SUBSET,
    UNREAD_ROW,
    ExpectedRows,
)
from exactstream.testing.verification.log_reader import Column
from exactstream.testing.verification.report import (
    EpochSummary,
    Violation,
    ViolationKind,
    create_violations,
)
from exactstream.testing.verification.runs import LogSlice


class DeliveryCounter:
    """The units delivered of each row. A unit is a whole row, or a token when packing."""

    def __init__(self, source_name: str, epoch: int, variants: Sequence[ExpectedRows]) -> None:
        """Call `add_entries` for all runs, then `set_variants`, then the other methods."""
        self.expected = expected = variants[-1]  # Of each row, as in the run that delivered it.
        if len(variants) > 1:
            codes, digests = expected.stage_codes.copy(), expected.digests.copy()
            unit_counts = expected.unit_counts.astype(np.uint32)  # Another variant may be packed.
            self.expected = ExpectedRows(*expected[:2], codes, digests, unit_counts)
        self.summary = EpochSummary(source_name, epoch, False, 0, 0)
        self._is_required = self._is_constant = np.empty(0, bool)
        self.bad_row_ids: Column = np.empty(0, np.int64)  # They fail in every run of the epoch.
        # Undelivered rows that some run of the epoch filters, and that none omits otherwise.
        self.filtered_row_ids: Column = np.empty(0, np.int64)
        self.unlogged_row_ids: Column = np.empty(0, np.int64)  # Attributed to unlogged skips.
        # Undelivered rows that one run of the epoch excludes, and that another may have passed.
        self.undecided_row_count = 0
        # Skipped with another `epoch_count`, so maybe not selected.
        self.foreign_row_ids: set[int] = set()
        self.stop_step: int | None = None  # The step after the batch with `is_last_in_epoch`.
        self._forbidden_row_ids: list[Column] = [np.empty(0, np.int64)]
        self.first_step, self.last_step = sys.maxsize, -1
        self._unit_counts = np.zeros(len(expected.stage_codes), np.uint32)
        self._unknown_row_ids: list[int] = []
        self._altered_row_ids: list[Column] = [np.empty(0, np.int64)]
        self._row_parts: list[Column] = []  # Row IDs, token offsets, token counts and digests.
        self._has_token_digests = True
        self._skipped_units: dict[int, Column] = {}  # By row ID, the offsets of its skipped units.
        self._divided_row_ids: list[int] = []  # They have a part whose digest is unknown.

    def __str__(self) -> str:
        return f"source {self.summary.source!r}, epoch {self.summary.epoch}"

    def add_steps(self, steps: Column) -> None:
        self.first_step = min(self.first_step, int(steps[0]))
        self.last_step = max(self.last_step, int(steps[-1]))

    def add_entries(
        self,
        log_slice: LogSlice,
        selection: Column | slice,
        expected: ExpectedRows,
        *,
        is_skipped: bool,
    ) -> int:
        """Count the selected entries of `log_slice`, and return how many start a row."""
        entries, settings = log_slice.log.entries, log_slice.run.settings
        is_known = self._find_known_rows(log_slice.get_entries(entries.row_ids)[selection])

        def select_entries(column: Column) -> Column:
            return log_slice.get_entries(column)[selection][is_known].astype(np.int64)

        row_ids, digests = select_entries(entries.row_ids), select_entries(entries.digests)
        self._forbidden_row_ids.append(row_ids[expected.stage_codes[row_ids] >= FILTERED_ROW])
        if expected is not self.expected:
            started = row_ids[self._unit_counts[row_ids] > 0]
            has_changed = self.expected.digests[started] != expected.digests[started]
            self._altered_row_ids.append(started[has_changed])
            for column, values in zip(self.expected[2:], expected[2:], strict=True):
                column[row_ids] = values[row_ids]
        # The expected digests of a random transform are those of epoch 0.
        is_reseeded = settings.transform_takes_context and self.summary.epoch > 0
        has_digests = len(entries.digests) > 0 and not is_reseeded
        offsets, counts = map(select_entries, (entries.token_offsets, entries.token_counts))
        if settings.sequence_length is None:
            counts += 1
        if is_skipped:
            parts = self._remove_skipped_units(np.stack([row_ids, offsets, counts, digests]))
            row_ids, offsets, counts, digests = parts
        np.add.at(self._unit_counts, row_ids, counts.astype(np.uint32))
        if settings.sequence_length is not None:
            self._row_parts.append(np.stack([row_ids, offsets, counts, digests]))
            self._has_token_digests &= has_digests
        elif has_digests:
            self._altered_row_ids.append(row_ids[self.expected.digests[row_ids] != digests])
        return int(np.count_nonzero(offsets == 0))

    def _remove_skipped_units(self, parts: Column) -> Column:
        """Skipped steps of different orders can share units, which are withheld only once."""
        remaining = []
        for row_id, offset, count, digest in parts.T.tolist():
            units = np.arange(offset, offset + count)
            earlier_units = self._skipped_units.get(row_id, units[:0])
            self._skipped_units[row_id] = np.union1d(earlier_units, units)
            if len(units := np.setdiff1d(units, earlier_units)) == count:
                remaining.append((row_id, offset, count, digest))
            elif len(units):
                self._divided_row_ids.append(row_id)
                pieces = np.split(units, np.flatnonzero(np.diff(units) > 1) + 1)
                remaining += [(row_id, piece[0], len(piece), 0) for piece in pieces]
        return np.array(remaining, np.int64).reshape(-1, 4).T

    def set_variants(self, variants: Sequence[ExpectedRows], epoch_count: float | None) -> None:
        """Take the rows as the runs of this epoch had them. Any of those may have passed a row."""
        summary, codes = self.summary, np.array([rows.stage_codes for rows in variants])
        is_good, worst_codes = (codes == GOOD_ROW).all(axis=0), codes.max(axis=0)
        self._is_required = is_good & np.all([rows.unit_counts for rows in variants], axis=0)
        # A skipped part of a row can come from a run that is not among these.
        self._is_constant = is_good & (self.expected.digests == variants[0].digests)
        for rows in variants[1:]:
            self._is_constant &= rows.digests == variants[0].digests
        row_count = int((worst_codes != OUTSIDE_SUBSET).sum())
        is_started = self._unit_counts > 0
        min_unit_counts = np.min([rows.unit_counts for rows in variants], axis=0)
        self.expected.unit_counts[~is_started] = min_unit_counts[~is_started]
        is_bad = (codes.min(axis=0) > GOOD_ROW) & (worst_codes < UNREAD_ROW)
        is_filtered = (worst_codes == FILTERED_ROW) & ~is_started
        for rows in variants:
            is_filtered &= (rows.stage_codes != GOOD_ROW) | (rows.unit_counts > 0)
        self.bad_row_ids, self.filtered_row_ids = map(np.flatnonzero, (is_bad, is_filtered))
        is_undecided = (worst_codes == EXCLUDED_ROW) & (codes.min(axis=0) == GOOD_ROW)
        self.undecided_row_count = int((is_undecided & ~is_started).sum())
        is_deliverable = np.isin(self.expected.stage_codes, (GOOD_ROW, UNREAD_ROW))
        is_counted = is_good | (is_started & is_deliverable)
        summary.good_row_count = int(is_counted.sum())
        summary.bad_row_count = int((~is_counted & (worst_codes < UNREAD_ROW)).sum())
        summary.omitted_row_count = row_count - summary.good_row_count - summary.bad_row_count
        is_partial = is_started & (self._unit_counts < self.expected.unit_counts)
        summary.changed_row_count = int((is_partial & is_good & ~self._is_constant).sum())
        if epoch_count and epoch_count < summary.epoch + 1:
            count = max(1, round(epoch_count * row_count)) - summary.epoch * row_count
            summary.partial_row_count = count if count >= 0 and epoch_count % 1 else None

    def find_missing_rows(
        self, dropped_row_ids: Sequence[int] = (), *, has_foreign_ids: bool = False
    ) -> Column:
        """Return the rows that lack at least one unit.

        Only the order determines the rows of a partial epoch. There, the result has the partly
        delivered and the dropped rows, and as many others as the counts prove to be missing.
        With `has_foreign_ids`, a dropped row ID may belong to another source or epoch.
        """
        is_started, summary = self._unit_counts > 0, self.summary
        is_short = is_started & self._is_constant & (self._unit_counts < self.expected.unit_counts)
        absent = np.flatnonzero(self._is_required & ~is_started)
        if summary.partial_row_count is not None:
            dropped = np.intersect1d(absent, dropped_row_ids).astype(np.int64)
            other_count = summary.good_row_count + summary.omitted_row_count - len(absent)
            summary.min_bad_row_count = max(
                0, summary.partial_row_count - other_count - len(dropped)
            )
            missing_count = max(0, summary.min_bad_row_count - summary.bad_row_count)
            if has_foreign_ids:
                min_count = summary.partial_row_count - other_count - summary.bad_row_count
                dropped = self._select_shortest_rows(dropped, max(0, min_count))
            others = self._select_shortest_rows(np.setdiff1d(absent, dropped), missing_count)
            absent = np.concatenate([dropped, others])
        return np.union1d(absent, np.flatnonzero(is_short))

    def _select_shortest_rows(self, row_ids: Column, row_count: int) -> Column:
        """Their units are the fewest that any `row_count` of `row_ids` can lack."""
        return row_ids[self.expected.unit_counts[row_ids].argsort(kind="stable")[:row_count]]

    def count_missing_units(self, row_ids: Column) -> int:
        """Return the total of undelivered units in `row_ids`, a subset of the missing rows."""
        return int((self.expected.unit_counts[row_ids] - self._unit_counts[row_ids]).sum())

    def count_droppable_units(self, row_ids: Column, max_row_count: int) -> int:
        """Return the most units that `max_row_count` of these missing rows can lose by a change.

        If a row's tokens change after its first ones were skipped, the loader drops the others.
        """
        changed = row_ids[~self._is_constant[row_ids]]
        return int((np.sort(self.expected.unit_counts[changed])[::-1][:max_row_count] - 1).sum())

    def check_delivered_rows(self) -> Iterator[Violation]:
        """Yield the violations other than gaps."""
        codes = self.expected.stage_codes
        is_bad = (codes > GOOD_ROW) & (codes < UNREAD_ROW)
        repeated = np.flatnonzero(self._unit_counts > self.expected.unit_counts)
        altered = np.concatenate(self._altered_row_ids)
        if self._row_parts:
            overlapping, altered_parts = self._check_row_parts()
            altered = np.union1d(altered, altered_parts)
            repeated = np.union1d(repeated, overlapping)
        duplicates = repeated[np.isin(codes[repeated], (GOOD_ROW, UNREAD_ROW))]
        forbidden = np.unique(np.concatenate(self._forbidden_row_ids))
        self.summary.duplicate_row_count = len(duplicates)
        for kind, description, row_ids in [
            (ViolationKind.DUPLICATE, "rows delivered more than once", duplicates),
            (ViolationKind.BAD_ROW_DELIVERED, "bad rows delivered", repeated[is_bad[repeated]]),
            (ViolationKind.UNKNOWN_ROW, "row IDs out of range", np.array(self._unknown_row_ids)),
            (
                ViolationKind.WRONG_CONTENT,
                "rows with wrong content",
                altered[codes[altered] == GOOD_ROW],
            ),
            (ViolationKind.EXCLUDED_ROW_DELIVERED, "rows that the run omits delivered", forbidden),
        ]:
            yield from create_violations(kind, f"{self}: {description}", row_ids)
        count, limit = np.count_nonzero(self._unit_counts), self.summary.partial_row_count
        if limit is not None and count > limit + len(self.foreign_row_ids):
            message = f"{self}: {count} rows delivered, but epoch_count allows {limit}"
            yield Violation(ViolationKind.EXCLUDED_ROW_DELIVERED, message)

    def _find_known_rows(self, row_ids: Column) -> Column:
        is_known = (row_ids >= 0) & (row_ids < len(self._unit_counts))
        self._unknown_row_ids += row_ids[~is_known].tolist()
        return is_known

    def _check_row_parts(self) -> tuple[Column, Column]:
        """Return the rows whose parts overlap, and the rows with wrong tokens."""
        parts = np.concatenate(self._row_parts, axis=1)
        row_ids, offsets, counts, digests = parts[:, np.lexsort((parts[1], parts[0]))]
        stops = offsets + counts
        is_overlapping = (row_ids[1:] == row_ids[:-1]) & (offsets[1:] < stops[:-1])
        altered = row_ids[(offsets < 0) | (stops > self.expected.unit_counts[row_ids])]
        if self._has_token_digests:
            sums = np.zeros(len(self._unit_counts), np.uint32)
            np.add.at(sums, row_ids, digests.astype(np.uint32))
            is_whole = (self._unit_counts == self.expected.unit_counts) & (self._unit_counts > 0)
            is_whole[self._divided_row_ids] = False
            altered = np.union1d(
                altered, np.flatnonzero(is_whole & (sums != self.expected.digests))
            )
        return row_ids[1:][is_overlapping], altered
