"""Counts the delivered units of each row in one range of row IDs, for one epoch of one source."""

from collections import Counter
from dataclasses import dataclass, field
from enum import Enum
from functools import cache
from typing import NamedTuple

import numpy as np

from exactstream.verification.entry_buckets import EntryGroup
from exactstream.verification.expected_rows import (
    EXCLUDED_ROW,
    FILTERED_ROW,
    GOOD_ROW,
    OUTSIDE_SUBSET,
    UNREAD_ROW,
    ExpectedRows,
    RowColumns,
)
from exactstream.verification.missing_rows import MISSING_ROWS, merge_groups
from exactstream.verification.report import Examples, ViolationKind
from exactstream.verification.stored_table import Column

_ENTRY_COLUMNS = ("row_ids", "token_offsets", "token_counts", "digests", "has_digest")


class RowProblem(Enum):
    """The violations that a range of rows shows by itself, with their descriptions."""

    DUPLICATE = ViolationKind.DUPLICATE, "rows delivered more than once"
    BAD = ViolationKind.BAD_ROW_DELIVERED, "bad rows delivered"
    UNKNOWN = ViolationKind.UNKNOWN_ROW, "row IDs out of range"
    ALTERED = ViolationKind.WRONG_CONTENT, "rows with wrong content"
    FORBIDDEN = ViolationKind.EXCLUDED_ROW_DELIVERED, "rows that the run omits delivered"


class CountedEntries(NamedTuple):
    """A group of entries, and how to count it.

    Attributes:
        expected: The rows of the run that logged it.
        is_reseeded: Whether a random transform makes the digests differ from those of epoch 0.
        is_foreign: Whether it was skipped with another `epoch_count`, and so may not be selected.
    """

    group: EntryGroup
    expected: ExpectedRows
    is_packed: bool
    is_reseeded: bool
    is_skipped: bool
    is_foreign: bool


class EpochInputs(NamedTuple):
    """What `count_rows` needs of one epoch of one source.

    Attributes:
        entries: In the order of the lineage.
        default_rows: What to expect of a row that no entry has.
        variants: The rows as each run of this epoch had them. Any of those may have passed a row.
        dropped_row_ids: Those that `drop_last` may have omitted from this epoch.
        listed_row_ids: This epoch's part of the bad-row list, ascending.
    """

    entries: list[CountedEntries]
    default_rows: ExpectedRows
    variants: list[ExpectedRows]
    bucket_size: int
    dropped_row_ids: Column
    listed_row_ids: Column


@dataclass
class RowTotals:
    """The result for some rows of an epoch.

    Attributes:
        counts: The rows in each category. `_RangeCounter.compute_totals` has the definitions.
        unlisted_bad_rows: They fail in every run of the epoch, and are not in the bad-row list.
        missing_rows: The required rows that are absent, and the constant ones that lack units.
    """

    counts: Counter[str] = field(default_factory=Counter)
    problems: dict[RowProblem, Examples] = field(default_factory=dict)
    unlisted_bad_rows: Examples = field(default_factory=Examples)
    missing_rows: Column = field(default_factory=lambda: np.empty(0, MISSING_ROWS))

    def add_problem(self, problem: RowProblem, row_ids: Examples) -> None:
        self.problems[problem] = self.problems.get(problem, Examples()).add_examples(row_ids)

    def add_totals(self, other: "RowTotals", dropped_row_ids: Column) -> None:
        """`other` must have higher row IDs."""
        self.counts.update(other.counts)
        for problem, row_ids in other.problems.items():
            self.add_problem(problem, row_ids)
        self.unlisted_bad_rows = self.unlisted_bad_rows.add_examples(other.unlisted_bad_rows)
        missing_rows = np.concatenate([self.missing_rows, other.missing_rows])
        self.missing_rows = merge_groups(missing_rows, dropped_row_ids)


def count_rows(inputs: EpochInputs, buckets: range) -> RowTotals:
    """Compare the entries of `buckets` with their expected rows."""
    stop = min(buckets.stop * inputs.bucket_size, len(inputs.default_rows.results))
    counter = _RangeCounter(inputs, range(buckets.start * inputs.bucket_size, stop))
    for entries in inputs.entries:
        counter.add_entries(entries, entries.group.read_columns(buckets, _ENTRY_COLUMNS))
    return counter.compute_totals()


class _RangeCounter:
    """A unit is a whole row, or a token when packing. `rows` are offsets within the range."""

    def __init__(self, inputs: EpochInputs, row_ids: range) -> None:
        self._inputs, self._row_ids = inputs, row_ids
        self._read_rows = cache(lambda expected: expected.read_rows(row_ids))
        # Of each row, as in the run that delivered it.
        self._expected = RowColumns(*map(np.copy, self._read_rows(inputs.default_rows)))
        self._has_one_variant = all(e.expected is inputs.default_rows for e in inputs.entries)
        self._counts: Counter[str] = Counter()
        self._unit_counts = np.zeros(len(row_ids), np.uint32)
        flags = np.zeros((4, len(row_ids)), bool)
        self._is_forbidden, self._is_altered, self._is_foreign, self._lacks_digest = flags
        self._row_parts: list[Column] = []  # Rows, token offsets, token counts and digests.
        self._skipped_units: dict[int, Column] = {}  # By row, the offsets of its skipped units.

    def add_entries(self, entries: CountedEntries, columns: Column) -> None:
        rows, _, counts, _, has_digest = columns
        rows -= self._row_ids.start
        expected = self._read_rows(entries.expected)
        self._is_forbidden[rows[expected.stage_codes[rows] >= FILTERED_ROW]] = True
        self._is_foreign[rows] |= entries.is_foreign
        if not self._has_one_variant:
            started = rows[self._unit_counts[rows] > 0]
            self._is_altered[started] |= (
                self._expected.digests[started] != expected.digests[started]
            )
            for column, values in zip(self._expected, expected, strict=True):
                column[rows] = values[rows]
        counts += not entries.is_packed
        has_digest &= not entries.is_reseeded
        if entries.is_skipped:
            columns = self._remove_skipped_units(columns)
        rows, offsets, counts, digests, has_digest = columns
        np.add.at(self._unit_counts, rows, counts.astype(np.uint32))
        if entries.is_packed:
            self._row_parts.append(columns[:4])
            self._lacks_digest[rows[has_digest == 0]] = True
        else:
            is_altered = (has_digest > 0) & (self._expected.digests[rows] != digests)
            self._is_altered[rows[is_altered]] = True
        category = "skipped" if entries.is_skipped else "delivered"
        self._counts[category] += int(np.count_nonzero(offsets == 0))

    def _remove_skipped_units(self, parts: Column) -> Column:
        """Skipped steps of different orders can share units, which are withheld only once."""
        remaining = []
        for part in parts.T.tolist():
            row, offset, count = part[:3]
            units = np.arange(offset, offset + count)
            earlier_units = self._skipped_units.get(row, units[:0])
            self._skipped_units[row] = np.union1d(earlier_units, units)
            if len(units := np.setdiff1d(units, earlier_units)) == count:
                remaining.append(part)
            elif len(units):  # The digests of the pieces are unknown.
                pieces = np.split(units, np.flatnonzero(np.diff(units) > 1) + 1)
                remaining += [(row, piece[0], len(piece), 0, False) for piece in pieces]
        return np.array(remaining, np.int64).reshape(-1, len(parts)).T

    def compute_totals(self) -> RowTotals:
        inputs, expected = self._inputs, self._expected
        variants = list(map(self._read_rows, inputs.variants))
        codes = np.array([rows.stage_codes for rows in variants])
        best_codes, worst_codes = codes.min(axis=0), codes.max(axis=0)
        min_unit_counts = np.min([rows.unit_counts for rows in variants], axis=0)
        is_good, is_started = worst_codes == GOOD_ROW, self._unit_counts > 0
        np.copyto(expected.unit_counts, min_unit_counts, where=~is_started)
        is_constant, is_filtered = is_good.copy(), (worst_codes == FILTERED_ROW) & ~is_started
        for rows in variants:
            # A skipped part of a row can come from a run that is not among these.
            is_constant &= rows.digests == expected.digests
            is_filtered &= (rows.stage_codes != GOOD_ROW) | (rows.unit_counts > 0)
        is_deliverable = (expected.stage_codes == GOOD_ROW) | (expected.stage_codes == UNREAD_ROW)
        is_counted = is_good | (is_started & is_deliverable)
        is_partial = is_started & (self._unit_counts < expected.unit_counts)
        is_listed = self._mark_rows(inputs.listed_row_ids)
        categories = {
            "selected": worst_codes != OUTSIDE_SUBSET,
            "started": is_started,
            "foreign": self._is_foreign,
            "good": is_counted,
            "bad": ~is_counted & (worst_codes < UNREAD_ROW),
            "changed": is_partial & is_good & ~is_constant,
            # One run of the epoch excludes them, and another may have passed them.
            "undecided": (worst_codes == EXCLUDED_ROW) & (best_codes == GOOD_ROW) & ~is_started,
            # Some run filters them, and nothing else accounts for their absence.
            "filtered": is_filtered & ~is_listed & ~self._mark_rows(inputs.dropped_row_ids),
        }
        self._counts.update({name: int(np.count_nonzero(c)) for name, c in categories.items()})
        is_bad = (best_codes > GOOD_ROW) & (worst_codes < UNREAD_ROW)
        is_absent = is_good & (min_unit_counts > 0) & ~is_started
        missing = np.flatnonzero(is_absent | (is_partial & is_constant))
        missing_rows = np.ones(len(missing), MISSING_ROWS)
        missing_rows["row_id"] = missing + self._row_ids.start
        missing_rows["unit_count"] = unit_counts = expected.unit_counts[missing]
        missing_rows["missing_unit_count"] = unit_counts - self._unit_counts[missing]
        missing_rows["is_constant"] = is_constant[missing]
        missing_rows["is_listed"] = is_listed[missing]
        return RowTotals(
            self._counts,
            self._find_problems(is_deliverable),
            self._list_rows(is_bad & ~is_listed),
            merge_groups(missing_rows, inputs.dropped_row_ids),
        )

    def _find_problems(self, is_deliverable: Column) -> dict[RowProblem, Examples]:
        codes = self._expected.stage_codes
        is_repeated = self._unit_counts > self._expected.unit_counts
        if self._row_parts:
            is_repeated[self._check_row_parts()] = True
        return {
            RowProblem.DUPLICATE: self._list_rows(is_repeated & is_deliverable),
            RowProblem.BAD: self._list_rows(is_repeated & ~is_deliverable & (codes < UNREAD_ROW)),
            RowProblem.ALTERED: self._list_rows(self._is_altered & (codes == GOOD_ROW)),
            RowProblem.FORBIDDEN: self._list_rows(self._is_forbidden),
        }

    def _check_row_parts(self) -> Column:
        """Mark the rows with wrong tokens, and return those whose parts overlap."""
        parts, expected = np.concatenate(self._row_parts, axis=1), self._expected
        self._row_parts.clear()
        rows, offsets, counts, digests = parts[:, np.lexsort((parts[1], parts[0]))]
        stops = offsets + counts
        self._is_altered[rows[(offsets < 0) | (stops > expected.unit_counts[rows])]] = True
        sums = np.zeros(len(self._unit_counts), np.uint32)
        np.add.at(sums, rows, digests.astype(np.uint32))
        is_whole = (self._unit_counts == expected.unit_counts) & (self._unit_counts > 0)
        self._is_altered |= is_whole & ~self._lacks_digest & (sums != expected.digests)
        overlapping_rows: Column = rows[1:][(rows[1:] == rows[:-1]) & (offsets[1:] < stops[:-1])]
        return overlapping_rows

    def _mark_rows(self, ascending_row_ids: Column) -> Column:
        start, stop = ascending_row_ids.searchsorted([self._row_ids.start, self._row_ids.stop])
        is_marked = np.zeros(len(self._row_ids), bool)
        is_marked[ascending_row_ids[start:stop] - self._row_ids.start] = True
        return is_marked

    def _list_rows(self, is_selected: Column) -> Examples:
        return Examples.from_values(np.flatnonzero(is_selected) + self._row_ids.start)
