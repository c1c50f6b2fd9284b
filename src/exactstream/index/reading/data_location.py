"""Finds the data files of an index that was moved or copied."""

from contextlib import closing, suppress
from dataclasses import replace
from functools import partial

from exactstream.errors import DataError, StorageError
from exactstream.index.file_table import IndexedFile, read_file_table
from exactstream.index.layout import Root
from exactstream.storage import MissingLocationError, StorageOptions, Store, open_store
from exactstream.storage.urls import copy_credentials
from exactstream.threads import map_requests

_MAX_SAMPLED_PATH_COUNT = 16


def locate_data(root: Root, index_store: Store, options: StorageOptions | None) -> str:
    """Return the recorded data location, or its new one if it was moved with the index.

    The result can hold credentials. A recorded location on another origin is not accessed.
    """
    add_credentials = partial(_add_credentials, root, index_store, options or StorageOptions())
    if moved_location := _compute_moved_location(root, index_store.location):
        moved_location = add_credentials(moved_location)
        with closing(open_store(moved_location, options)) as moved_store:
            if _has_data_files(moved_store, root, index_store):
                return moved_location
    return add_credentials(root.data_location)


def select_data_store(
    recorded_store: Store, current_store: Store, root: Root, index_store: Store
) -> Store:
    """Return the store of a replaced build, whose corpus may have moved to `current_store`."""
    for store in recorded_store, current_store:
        if find_file_size(store, root.first_path) is not None:
            return store
    return recorded_store if _has_data_files(recorded_store, root, index_store) else current_store


def find_file_size(store: Store, path: str) -> int | None:
    """Return None if the file, its bucket or the target of its link does not exist."""
    try:
        return store.get_object_size(path)
    except (FileNotFoundError, MissingLocationError):
        return None


def _add_credentials(root: Root, index_store: Store, options: StorageOptions, location: str) -> str:
    """Add those of the index's URL, unless the server accepts only a request without them.

    A token can be limited to the index's directory, and is then rejected even for public data.
    """
    credential_location = copy_credentials(location, index_store.unredacted_location)
    if credential_location == location:
        return location
    # A job that reads copies must not wait for the end of an outage.
    timeout_seconds = min(options.retry_timeout_seconds, options.request_timeout_seconds)
    options = replace(options, retry_timeout_seconds=timeout_seconds)
    candidates = [location]
    with suppress(StorageError), closing(open_store(credential_location, options)) as store:
        if find_file_size(store, root.first_path) is not None:
            return credential_location
        # Status 404 means a deleted file, or on some servers a rejected token.
        candidates.insert(0, credential_location)
    try:
        files = _sample_files(root, index_store)
    except DataError:  # A build or a takedown opens the index in order to repair it.
        return credential_location
    for candidate in candidates:
        with suppress(StorageError), closing(open_store(candidate, options)) as store:
            if any(map_requests(partial(_is_readable, store), files, is_concurrent=True)):
                return candidate
    return credential_location


def _is_readable(store: Store, file: IndexedFile) -> bool:
    """Compare the size, because a login page also has status 200."""
    with suppress(StorageError):  # Some servers answer 403 for a deleted file.
        return find_file_size(store, file.path) == file.size
    return False


def _sample_files(root: Root, index_store: Store) -> list[IndexedFile]:
    """Return the first file, and others at equal distances from the last."""
    files = read_file_table(index_store, root.fingerprint).files
    return [*files[:1], *files[: 0 : -(1 + len(files) // _MAX_SAMPLED_PATH_COUNT)]]


def _compute_moved_location(root: Root, index_location: str) -> str | None:
    if index_location == root.index_location:
        return None
    old_parent = root.index_location
    while old_parent and not f"{root.data_location}/".startswith(f"{old_parent}/"):
        old_parent = old_parent.rpartition("/")[0]
    index_suffix = root.index_location.removeprefix(old_parent)
    if not old_parent or old_parent.endswith(":/") or not index_location.endswith(index_suffix):
        return None
    new_parent = index_location.removesuffix(index_suffix)
    return new_parent + root.data_location.removeprefix(old_parent) or "/"


def _has_data_files(store: Store, root: Root, index_store: Store) -> bool:
    """Look for the first file. That may have been deleted, so a sample of the others follows."""
    if find_file_size(store, root.first_path) is not None:
        return True
    with suppress(StorageError):  # This only saves each worker the requests below.
        if store.is_empty():
            return False
    files = _sample_files(root, index_store)[1:]
    paths = [file.path for file in files]
    sizes = map_requests(partial(find_file_size, store), paths, is_concurrent=store.is_remote)
    return any(size == file.size for size, file in zip(sizes, files, strict=True))
