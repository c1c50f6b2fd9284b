"""Checks the checkpoint location's list of bad rows against the data files."""

from array import array
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from functools import cache, partial
from typing import NamedTuple

import numpy as np

from exactstream.order.state import DROPPED_STAGE, BadRow
from exactstream.verification.delivery_counter import DeliveryCounter
from exactstream.verification.expected_rows import FAILED_STAGE_CODES, UNREAD_ROW, ExpectedRows
from exactstream.verification.missing_rows import count_missing_units
from exactstream.verification.parallel import BYTES_PER_VALUE, Workspace
from exactstream.verification.report import Violation, ViolationKind, create_violations
from exactstream.verification.row_variants import RowVariants
from exactstream.verification.stored_table import Column

_DROPPED_CODE, _UNKNOWN_CODE = -1, -2
_STAGE_CODES = {**FAILED_STAGE_CODES, DROPPED_STAGE: _DROPPED_CODE}


class BadRowList(NamedTuple):
    """The bad-row list. Both mappings are keyed by source name and epoch.

    Attributes:
        row_ids: Ascending.
        wrong_row_ids: Those of the entries that contradict the data files.
    """

    row_ids: dict[tuple[str, int], Column]
    dropped_counts: Counter[tuple[str, int]]
    wrong_row_ids: Column


def read_bad_row_list(
    bad_rows: Iterable[BadRow], expected_rows: RowVariants, workspace: Workspace
) -> BadRowList:
    """Check each entry against the data files."""
    list_variants = cache(expected_rows.list_variants)
    list_offsets = cache(lambda source: list_variants(source)[0].file_offsets.tolist())
    listed: defaultdict[tuple[str, int], array[int]] = defaultdict(partial(array, "q"))
    located: defaultdict[tuple[str, int], array[int]] = defaultdict(partial(array, "q"))
    dropped_counts: Counter[tuple[str, int]] = Counter()
    misplaced_ids = array("q")
    for bad_row in bad_rows:
        source, row_id = bad_row.source, bad_row.row_id
        listed[source, bad_row.epoch].append(row_id)
        if bad_row.stage == DROPPED_STAGE:
            dropped_counts[source, bad_row.epoch] += 1
        variants = list_variants(source)
        if variants and _has_right_location(bad_row, variants[0].paths, list_offsets(source)):
            located[source, _STAGE_CODES.get(bad_row.stage, _UNKNOWN_CODE)].append(row_id)
        else:
            misplaced_ids.append(row_id)
    tasks = [
        (source, code, part)
        for (source, code), values in located.items()
        for row_ids in [np.sort(values)]
        for part in np.split(row_ids, np.flatnonzero(np.diff(row_ids // workspace.task_size)) + 1)
    ]
    find_wrong_rows = partial(_find_wrong_stages, {s: list_variants(s) for s, _ in located})
    byte_count = sum(int(ids[-1] - ids[0]) for *_, ids in tasks) * BYTES_PER_VALUE
    wrong_ids = workspace.map_tasks(find_wrong_rows, tasks, byte_count)
    row_ids_by_epoch = {key: np.sort(values) for key, values in listed.items()}
    return BadRowList(row_ids_by_epoch, dropped_counts, np.concatenate([misplaced_ids, *wrong_ids]))


def check_bad_row_list(
    bad_rows: BadRowList,
    epochs: Iterable[DeliveryCounter],
    max_filtered_counts: Mapping[str, int],
    max_skipped_unit_count: int,
) -> list[Violation]:
    """Return the violations.

    Every entry must be right and unique. The list must be complete for those of `epochs` that are
    finished; in other epochs, only the loader's order determines which bad rows were passed.
    Of the absent rows that some run filters, only a source's `max_filtered_counts` may be unlisted.
    The unlisted rows of unlogged skips may lack only `max_skipped_unit_count` units.
    """
    listed, dropped_counts, wrong_row_ids = bad_rows
    kind = ViolationKind.BAD_ROW_LIST
    description = "listed rows that are good, or have a wrong path, row_index or stage"
    violations = create_violations(kind, description, wrong_row_ids)
    finished = {(c.summary.source, c.summary.epoch): c for c in epochs if c.summary.is_finished}
    filtered_counts: Counter[str] = Counter()
    skipped_unit_count = 0
    for source, epoch in sorted(finished.keys() | listed.keys()):
        subject = f"source {source!r}, epoch {epoch}: bad rows"
        row_ids = listed.get((source, epoch), np.empty(0, np.int64))
        repeated = row_ids[1:][row_ids[1:] == row_ids[:-1]]
        violations += create_violations(kind, f"{subject} listed more than once", repeated)
        if (counter := finished.get((source, epoch))) is None:
            continue
        if (summary := counter.summary).partial_row_count is None:
            filtered_counts[source] += counter.totals.counts["filtered"]
            skipped_rows = counter.unlogged_rows
            skipped_unit_count += count_missing_units(skipped_rows[~skipped_rows["is_listed"]])
            unlisted = counter.totals.unlisted_bad_rows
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
    return violations


def _has_right_location(bad_row: BadRow, paths: list[str], file_offsets: list[int]) -> bool:
    if not 0 <= (row_id := bad_row.row_id) < file_offsets[-1]:
        return False
    file_index = bisect_right(file_offsets, row_id) - 1
    location = (paths[file_index], row_id - file_offsets[file_index])
    return (bad_row.path, bad_row.row_index) == location


def _find_wrong_stages(
    variants: dict[str, list[ExpectedRows]], task: tuple[str, int, Column]
) -> Column:
    """Return those of a source's ascending row IDs that no variant gives the listed stage."""
    source, listed_code, row_ids = task
    codes, digests = np.zeros((2, len(variants[source]), len(row_ids)), np.int64)
    for index, rows in enumerate(variants[source]):
        columns = rows.read_rows(range(row_ids[0], row_ids[-1] + 1))
        codes[index], digests[index] = (column[row_ids - row_ids[0]] for column in columns[:2])
    is_right = digests != digests[0] if listed_code == _DROPPED_CODE else codes == listed_code
    wrong_row_ids: Column = row_ids[~(is_right | (codes == UNREAD_ROW)).any(axis=0)]
    return wrong_row_ids
