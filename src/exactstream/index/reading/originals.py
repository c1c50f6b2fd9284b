"""Checks that the data files of an index still exist. Reading their copies would not show it."""

from collections.abc import Sequence
from posixpath import dirname

import numpy as np

from exactstream.errors import ConfigurationError, DataError, StorageError
from exactstream.index.file_table import compute_file_offsets
from exactstream.index.reading.data_location import find_file_size
from exactstream.index.reading.fetch import describe_exclusion
from exactstream.index.reading.reader import Index
from exactstream.index.selection.globs import iterate_directories
from exactstream.storage import MissingLocationError, Store
from exactstream.threads import map_requests

_MAX_LISTING_COUNT = 32


def check_original_files(index: Index) -> None:
    """Raise `DataError` if a file with rows in `index.selection` is missing or has another size.

    An object store lists their directories once. An index without copies causes no request.
    """
    if not index.has_copies or index.is_detached:
        return
    files, selection = index.list_files(), index.selection
    offsets = compute_file_offsets(files)
    file_indices = np.flatnonzero(np.diff(selection.list_candidates().count_rows_before(offsets)))
    sizes = _read_sizes(index.data_store, [files[i].path for i in file_indices])
    for file_index, size in zip(file_indices, sizes, strict=True):
        file, row_bounds = files[file_index], offsets[file_index : file_index + 2]
        if size == file.size or not selection.filter_row_ids(np.arange(*row_bounds)):
            continue
        problem = f"has changed: its size is {size} bytes, expected {file.size}"
        if size is None:
            problem = "does not exist; pass data_location if it moved"
        remedy = describe_exclusion(index.index_store, file.path)
        raise DataError(f"{index.data_location}/{file.path} {problem}. {remedy}")


def _select_directories(paths: Sequence[str]) -> list[str]:
    """Return few directories that contain `paths`. The data location may have many other files."""
    directories = set(map(dirname, paths))
    while len(directories) > _MAX_LISTING_COUNT:
        max_depth = max(directory.count("/") for directory in directories)
        directories = {dirname(d) if d.count("/") == max_depth else d for d in directories}
    prefixes = {directory and f"{directory}/" for directory in directories}
    return [d for d in sorted(directories) if not d or prefixes.isdisjoint(iterate_directories(d))]


def _read_sizes(store: Store, paths: Sequence[str]) -> list[int | None]:
    """Return the size of each file, or None if it does not exist."""
    listed_sizes: dict[str, int] = {}
    if store.is_remote:
        try:
            listings = map_requests(
                store.list_objects, _select_directories(paths), is_concurrent=True
            )
            listed_sizes = {name: size for listing in listings for name, size in listing}
        except MissingLocationError:
            return [None] * len(paths)
        except (ConfigurationError, StorageError):
            pass  # HTTP has no listing, and a reader of a bucket may lack the permission.

    def read_size(path: str) -> int | None:
        return listed_sizes.get(path) or find_file_size(store, path)

    return map_requests(read_size, paths, is_concurrent=store.has_high_latency and not listed_sizes)
