"""Merges the history of an index location with that of a `previous_index` that has changed."""

from collections import Counter
from collections.abc import Iterable
from operator import attrgetter

from msgspec.structs import replace

from exactstream.errors import DataError
from exactstream.index.file_table import IndexedFile, subtract_moves
from exactstream.index.history.file_identity import PreviousFiles
from exactstream.index.subsets import have_equal_subset_parts, have_equal_subset_values


def check_common_files(first: Iterable[IndexedFile], second: Iterable[IndexedFile]) -> None:
    """Raise `DataError` if two histories give one file ID other rows or other subset values."""
    files_by_id = {file.file_id: file for file in first}
    for file in second:
        if (other := files_by_id.get(file.file_id)) is None:
            continue
        shorter, longer = sorted((file, other), key=attrgetter("row_count"))
        digests = {**dict(longer.earlier_versions), longer.row_count: longer.digest}
        known_digests = {shorter.digest, digests.get(shorter.row_count, 0)} - {0}
        if len(known_digests) > 1 or not have_equal_subset_parts(file, other):
            raise DataError(
                f"{other.path!r} has grown differently in the builds of index_location and of "
                "previous_index, so they disagree on its rows or their subset values. Omit "
                "previous_index (--previous-index) to continue this location's builds, or build "
                "into an empty location to continue the other's"
            )


def merge_histories(first: PreviousFiles, second: PreviousFiles) -> PreviousFiles:
    """Return the files of both, each in its longest version. Raises like `check_common_files`."""
    check_common_files(first.files, second.files)
    files = dict(first.files_by_id)
    for file in second.files:
        if other := files.get(file.file_id):
            files[file.file_id] = replace(
                max(other, file, key=lambda entry: (entry.row_count, bool(entry.digest))),
                is_edited=file.is_edited
                or other.is_edited
                or not have_equal_subset_values(file, other),
                may_be_edited=file.may_be_edited or other.may_be_edited,
            )
            continue
        files[file.file_id] = file
        other = first.files_by_digest.get(file.digest)
        is_separate = other and other.file_id not in second.files_by_id
        if other and is_separate and not have_equal_subset_values(file, other):
            files.update((f.file_id, replace(f, is_edited=True)) for f in (file, other))
    # A file can have returned in one history after the other confirmed its deletion.
    kept_ids = (history.files_by_id.keys() - history.deleted_ids for history in (first, second))
    return PreviousFiles(
        first.data_location,
        list(files.values()),
        {
            file_id: min(row_count, second.latest_row_counts[file_id])
            for file_id, row_count in first.latest_row_counts.items()
            if file_id in second.latest_row_counts
        },
        [*first.moves, *subtract_moves(second.moves, first.moves)],
        (first.deleted_ids | second.deleted_ids).difference(*kept_ids),
        {**second.successor_ids, **first.successor_ids},
        max(first.confirmation_count, second.confirmation_count),
        list((Counter(first.match_hashes) | Counter(second.match_hashes)).elements()),
        (first, second),
    )
