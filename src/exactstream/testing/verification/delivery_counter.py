"""Counts what one epoch of one source delivered, and compares it with the expected rows."""

import sys
from collections.abc import Iterator

import numpy as np

from exactstream.testing.verification.expected_rows import GOOD_ROW, ExpectedRows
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

    def __init__(self, source_name: str, epoch: int, expected: ExpectedRows) -> None:
        self.expected = expected
        bad_row_count = int(np.count_nonzero(expected.stage_codes))
        good_row_count = len(expected.stage_codes) - bad_row_count
        self.summary = EpochSummary(source_name, epoch, False, good_row_count, bad_row_count)
        self.first_step, self.last_step = sys.maxsize, -1
        self._unit_counts = np.zeros(len(expected.stage_codes), np.uint32)
        self._unknown_row_ids: list[int] = []
        self._altered_row_ids: list[Column] = [np.empty(0, np.int64)]
        self._row_parts: list[Column] = []  # Row IDs, token offsets, token counts and digests.
        self._has_token_digests = True

    def __str__(self) -> str:
        return f"source {self.summary.source!r}, epoch {self.summary.epoch}"

    def add_entries(self, log_slice: LogSlice, selection: Column | slice) -> int:
        """Count the selected entries of `log_slice`, and return how many start a row."""
        entries, settings = log_slice.log.entries, log_slice.run.settings
        steps = log_slice.get_steps()[selection]
        self.first_step = min(self.first_step, int(steps[0]))
        self.last_step = max(self.last_step, int(steps[-1]))
        is_known = self._find_known_rows(log_slice.get_entries(entries.row_ids)[selection])

        def select_entries(column: Column) -> Column:
            return log_slice.get_entries(column)[selection][is_known].astype(np.int64)

        row_ids, digests = select_entries(entries.row_ids), select_entries(entries.digests)
        # The expected digests of a random transform are those of epoch 0.
        is_reseeded = settings.transform_takes_context and self.summary.epoch > 0
        has_digests = len(entries.digests) > 0 and not is_reseeded
        if settings.sequence_length is None:
            np.add.at(self._unit_counts, row_ids, np.uint32(1))
            if has_digests:
                self._altered_row_ids.append(row_ids[self.expected.digests[row_ids] != digests])
            return len(row_ids)
        offsets, counts = (
            select_entries(entries.token_offsets),
            select_entries(entries.token_counts),
        )
        np.add.at(self._unit_counts, row_ids, counts.astype(np.uint32))
        self._row_parts.append(np.stack([row_ids, offsets, counts, digests]))
        self._has_token_digests &= has_digests
        return int(np.count_nonzero(offsets == 0))

    def find_missing_rows(self) -> Column:
        """Return the rows that lack at least one unit."""
        return np.flatnonzero(self._unit_counts < self.expected.unit_counts)

    def count_missing_units(self, row_ids: Column) -> int:
        """Return the total of undelivered units in `row_ids`, a subset of the missing rows."""
        return int((self.expected.unit_counts[row_ids] - self._unit_counts[row_ids]).sum())

    def check_delivered_rows(self) -> Iterator[Violation]:
        """Yield the violations other than gaps."""
        is_bad = self.expected.stage_codes != GOOD_ROW
        repeated = np.flatnonzero(self._unit_counts > self.expected.unit_counts)
        altered = np.concatenate(self._altered_row_ids)
        if self._row_parts:
            overlapping, altered = self._check_row_parts()
            repeated = np.union1d(repeated, overlapping)
        duplicates = repeated[~is_bad[repeated]]
        self.summary.duplicate_row_count = len(duplicates)
        for kind, description, row_ids in [
            (ViolationKind.DUPLICATE, "rows delivered more than once", duplicates),
            (ViolationKind.BAD_ROW_DELIVERED, "bad rows delivered", repeated[is_bad[repeated]]),
            (ViolationKind.UNKNOWN_ROW, "row IDs out of range", np.array(self._unknown_row_ids)),
            (ViolationKind.WRONG_CONTENT, "rows with wrong content", altered[~is_bad[altered]]),
        ]:
            yield from create_violations(kind, f"{self}: {description}", row_ids)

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
            is_whole = self._unit_counts == self.expected.unit_counts
            altered = np.union1d(
                altered, np.flatnonzero(is_whole & (sums != self.expected.digests))
            )
        return row_ids[1:][is_overlapping], altered
