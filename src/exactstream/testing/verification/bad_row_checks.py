"""Checks the checkpoint location's list of bad rows against the data files."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Mapping

import numpy as np

from exactstream.order.state import BadRow
from exactstream.testing.verification.expected_rows import FAILED_STAGE_CODES, ExpectedRows
from exactstream.testing.verification.report import (
    EpochSummary,
    Violation,
    ViolationKind,
    create_violations,
)


def check_bad_row_list(
    bad_rows: Iterable[BadRow],
    expected_rows: Mapping[str, ExpectedRows],
    epochs: Iterable[EpochSummary],
) -> tuple[list[Violation], int]:
    """Return the violations and the length of the list.

    Every entry must be right and unique. The list must be complete for those of `epochs` that are
    finished; in other epochs, only the loader's order determines which bad rows were passed.
    """
    file_offsets = {name: rows.file_offsets.tolist() for name, rows in expected_rows.items()}
    listed: defaultdict[tuple[str, int], list[int]] = defaultdict(list)
    wrong_row_ids = []
    for bad_row in bad_rows:
        listed[bad_row.source, bad_row.epoch].append(bad_row.row_id)
        expected = expected_rows.get(bad_row.source)
        if expected is None or not _is_correct(bad_row, expected, file_offsets[bad_row.source]):
            wrong_row_ids.append(bad_row.row_id)
    kind = ViolationKind.BAD_ROW_LIST
    description = "listed rows that are good, or have a wrong path, row_index or stage"
    violations = create_violations(kind, description, wrong_row_ids)
    finished = {(summary.source, summary.epoch) for summary in epochs if summary.is_finished}
    for source, epoch in sorted(finished | listed.keys()):
        subject = f"source {source!r}, epoch {epoch}: bad rows"
        row_ids = np.sort(np.array(listed[source, epoch], np.int64))
        repeated = row_ids[1:][row_ids[1:] == row_ids[:-1]]
        violations += create_violations(kind, f"{subject} listed more than once", repeated)
        if (source, epoch) in finished:
            bad_row_ids = np.flatnonzero(expected_rows[source].stage_codes)
            unlisted = bad_row_ids[~np.isin(bad_row_ids, row_ids)]
            violations += create_violations(kind, f"{subject} not listed", unlisted)
    return violations, sum(map(len, listed.values()))


def _is_correct(bad_row: BadRow, expected: ExpectedRows, file_offsets: list[int]) -> bool:
    if not 0 <= bad_row.row_id < file_offsets[-1]:
        return False
    file_index = bisect_right(file_offsets, bad_row.row_id) - 1
    return (
        bad_row.path == expected.paths[file_index]
        and bad_row.row_index == bad_row.row_id - file_offsets[file_index]
        and FAILED_STAGE_CODES.get(bad_row.stage) == int(expected.stage_codes[bad_row.row_id])
    )
