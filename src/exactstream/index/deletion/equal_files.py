"""Refuses an exclusion that an equal file of an independent index would bypass."""

from collections.abc import Sequence

import numpy as np

from exactstream.errors import ConfigurationError
from exactstream.index.file_table import IndexedFile, compute_file_offsets
from exactstream.index.reading.reader import Index

_MAX_LISTED_ROW_COUNT = 1000


def check_equal_files(
    index: Index,
    files: Sequence[IndexedFile],
    other: Index,
    other_files: Sequence[IndexedFile],
    earlier: Index,
    other_name: str,
) -> None:
    """Raise `ConfigurationError` if `index` selects a row that `other` excludes in an equal file.

    The exclusion may be a blocklist or a deduplication, which need opposite results.

    Args:
        index: A source's build with its exclusions.
        files: Those of `index`.
        other: That of the source `other_name`.
        other_files: Those of `other`.
        earlier: The same build with the exclusions that need no check.
    """
    offsets, other_offsets = compute_file_offsets(files), compute_file_offsets(other_files)
    numbers_by_digest: dict[int, list[int]] = {}
    for number, file in enumerate(files):
        if file.digest and file.row_count:
            numbers_by_digest.setdefault(file.digest, []).append(number)
    row_ids: list[int] = []
    pairs = []
    for other_file, other_offset in zip(other_files, other_offsets, strict=False):
        if (
            not (numbers := numbers_by_digest.get(other_file.digest))
            or not other.selection.excluded
        ):
            continue
        other_ids = np.arange(other_offset, other_offset + other_file.row_count)
        other_ids = other_ids[other.selection.excluded.contains_rows(other_ids)]
        if earlier.selection.excluded and len(other_ids):
            other_ids = other_ids[~earlier.selection.excluded.contains_rows(other_ids)]
        for number in numbers if len(other_ids) else ():
            if ids := index.selection.filter_row_ids(other_ids - other_offset + offsets[number]):
                row_ids += ids[: max(0, _MAX_LISTED_ROW_COUNT - len(row_ids))]
                pairs.append((files[number].path, other_file.path))
    if pairs:
        raise ConfigurationError(
            f"its file {pairs[0][0]!r} equals {pairs[0][1]!r} of source {other_name!r}, whose "
            "excluded rows it would deliver. To keep the file in this source only, index the other "
            "without it. To divide its rows, use filter. "
            f"Otherwise add {sorted(dict(pairs))[:10]} to excluded_paths, or these IDs "
            "to excluded_row_ids: " + ", ".join(map(str, row_ids))
        )
