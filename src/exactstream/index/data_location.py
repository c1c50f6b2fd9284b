"""Finds the data files of an index that was moved or copied."""

from collections.abc import Iterator, Sequence
from contextlib import closing, suppress

from exactstream.index.file_table import read_file_table
from exactstream.index.layout import Root
from exactstream.storage import StorageOptions, Store, open_store

_MAX_SAMPLED_PATH_COUNT = 16


def locate_data(root: Root, index_store: Store, options: StorageOptions | None) -> str:
    """Return the recorded data location, or its new one if it was moved with the index."""
    if (index_location := index_store.location) == root.index_location:
        return root.data_location
    old_parent = root.index_location
    while old_parent and not f"{root.data_location}/".startswith(f"{old_parent}/"):
        old_parent = old_parent.rpartition("/")[0]
    index_suffix = root.index_location.removeprefix(old_parent)
    if not old_parent or old_parent.endswith(":/") or not index_location.endswith(index_suffix):
        return root.data_location
    new_parent = index_location.removesuffix(index_suffix)
    moved_location = new_parent + root.data_location.removeprefix(old_parent) or "/"
    with (
        closing(open_store(moved_location, options)) as moved_store,
        closing(open_store(root.data_location, options)) as recorded_store,
    ):
        return select_data_store([moved_store, recorded_store], root, index_store).location


def select_data_store(stores: Sequence[Store], root: Root, index_store: Store) -> Store:
    """Return the first of `stores` that has a file of the index, or the last if none has one."""
    for path in _sample_paths(root, index_store):
        for store in stores:
            with suppress(FileNotFoundError):
                store.get_object_size(path)
                return store
    return stores[-1]


def _sample_paths(root: Root, index_store: Store) -> Iterator[str]:
    """Yield the first path without I/O. That file may have been deleted, so others follow."""
    yield root.first_path
    files = read_file_table(index_store, root.fingerprint).files
    stride = 1 + len(files) // _MAX_SAMPLED_PATH_COUNT
    yield from (file.path for file in files[:0:-stride])
