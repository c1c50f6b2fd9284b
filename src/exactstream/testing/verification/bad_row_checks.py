"""Checks the checkpoint location's list of bad rows against the data files."""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from functools import cache

import numpy as np

from exactstream.order.state import DROPPED_STAGE, BadRow
from exactstream.testing.verification.delivery_counter import DeliveryCounter
from exactstream.testing.verification.expected_rows import (
    FAILED_STAGE_CODES,
    UNREAD_ROW,
    ExpectedRows,
)
from exactstream.testing.verification.report import Violation, ViolationKind, create_violations
from exactstream.testing.verification.row_variants import RowVariants


def check_bad_row_list(
    bad_rows: Iterable[BadRow],
    expected_rows: RowVariants,
    epochs: Iterable[DeliveryCounter],
    max_filtered_counts: Mapping[str, int],
    max_skipped_unit_count: int,
) -> tuple[list[Violation], int]:
    """Return the violations and the length of the list.

    Every entry must be right and unique. The list must be complete for those of `epochs` that are
    finished; in other epochs, only the loader's order determines which bad rows were passed.
    Of the absent rows that some run filters, only a source's `max_filtered_counts` may be unlisted.
    The unlisted rows of unlogged skips may lack only `max_skipped_unit_count` units.
    """
    list_variants = cache(expected_rows.list_variants)
    list_offsets = cache(lambda source: list_variants(source)[0].file_offsets.tolist())
    listed: defaultdict[tuple[str, int], list[int]] = defaultdict(list)
    dropped_counts: Counter[tuple[str, int]] = Counter()
    wrong_row_ids = []
    for bad_row in bad_rows:
        listed[bad_row.source, bad_row.epoch].append(bad_row.row_id)
        if bad_row.stage == DROPPED_STAGE:
            dropped_counts[bad_row.source, bad_row.epoch] += 1
        variants = list_variants(bad_row.source)
        if not variants or not _is_correct(bad_row, variants, list_offsets(bad_row.source)):
            wrong_row_ids.append(bad_row.row_id)
    kind = ViolationKind.BAD_ROW_LIST
    description = "listed rows that are good, or have a wrong path, row_index or stage"
    violations = create_violations(kind, description, wrong_row_ids)
    finished = {(c.summary.source, c.summary.epoch): c for c in epochs if c.summary.is_finished}
    filtered_counts: Counter[str] = Counter()
    skipped_unit_count = 0
    for source, epoch in sorted(finished.keys() | listed.keys()):
        subject = f"source {source!r}, epoch {epoch}: bad rows"
        row_ids = np.sort(np.array(listed[source, epoch], np.int64))
        repeated = row_ids[1:][row_ids[1:] == row_ids[:-1]]
        violations += create_violations(kind, f"{subject} listed more than once", repeated)
        if (counter := finished.get((source, epoch))) is None:
            continue
        if (summary := counter.summary).partial_row_count is None:
            filtered_counts[source] += len(np.setdiff1d(counter.filtered_row_ids, row_ids))
            skipped_row_ids = np.setdiff1d(counter.unlogged_row_ids, row_ids)
            skipped_unit_count += counter.count_missing_units(skipped_row_ids)
            unlisted = np.setdiff1d(counter.bad_row_ids, row_ids)
            violations += create_violations(kind, f"{subject} not listed", unlisted)
        elif (count := summary.min_bad_row_count - len(row_ids)) > 0:
            violations.append(Violation(kind, f"{subject} not listed, or good rows lost: {count}"))
        count = summary.changed_row_count - dropped_counts[source, epoch]
        if count > 0 and not (summary.dropped_row_count or summary.skipped_row_count):
            message = f"source {source!r}, epoch {epoch}: {count} changed rows end early, unlisted"
            violations.append(Violation(kind, message))
    for source, max_count in max_filtered_counts.items():
        if (count := filtered_counts[source] - max_count) > 0:
            message = f"source {source!r}: rows neither delivered, listed nor counted as filtered"
            violations.append(Violation(ViolationKind.GAP, f"{message}: {count}"))
    if (count := skipped_unit_count - max_skipped_unit_count) > 0:
        message = f"tokens neither delivered, skipped nor listed as dropped: {count}"
        violations.append(Violation(ViolationKind.GAP, message))
    return violations, sum(map(len, listed.values()))


def _is_correct(bad_row: BadRow, variants: list[ExpectedRows], file_offsets: list[int]) -> bool:
    if not 0 <= (row_id := bad_row.row_id) < file_offsets[-1]:
        return False
    file_index = bisect_right(file_offsets, row_id) - 1
    location = (variants[0].paths[file_index], row_id - file_offsets[file_index])
    if (bad_row.path, bad_row.row_index) != location:
        return False
    if any(rows.stage_codes[row_id] == UNREAD_ROW for rows in variants):
        return True
    if bad_row.stage == DROPPED_STAGE:
        return len({rows.digests[row_id] for rows in variants}) > 1
    return any(
        FAILED_STAGE_CODES.get(bad_row.stage) == int(r.stage_codes[row_id]) for r in variants
    )
