"""Recognizes, during its scan, a file that may have erased rows.

Its sidecar is *withheld*: the scan does not upload it, so that neither a kill nor a bucket's
versioning keeps those rows. See journal/bugs/withheld-sidecars.md.
"""

from collections.abc import Iterable, Sequence
from contextlib import suppress

from exactstream.errors import DataError
from exactstream.formats.registry import remove_extension
from exactstream.index.deletion.tombstone_list import is_file_erased, read_tombstones
from exactstream.index.file_table import IndexedFile
from exactstream.index.history.recovery import iterate_intact_files
from exactstream.index.index_log import read_index_log
from exactstream.index.keys.row_digests import ErasedContent
from exactstream.index.keys.row_keys import (
    CONTENT_KEY,
    FIRST_VALUE_KEY,
    OWN_KEY,
    iterate_file_keys,
    list_keyed_digests,
)
from exactstream.index.keys.row_search import select_file_rows, select_longest_versions
from exactstream.storage import Store

_MAX_KEY_COUNT = 1 << 20  # Each scanning process holds them.


def read_erased_content(stores: Iterable[Store], files: Sequence[IndexedFile]) -> ErasedContent:
    """Describe the takedowns of `stores`. `files` are those of their published builds."""
    digests, paths, keys = set[int](), set[str](), set[int]()
    for store in stores:
        state = read_index_log(store).state
        paths.update(state.erased_paths)
        if not (tombstones := read_tombstones(store, state)):
            continue
        erased_files = [file for file in files if file.file_id in tombstones]
        if len(erased_files) < len(tombstones):
            erased_files += (f for f in iterate_intact_files(store) if f.file_id in tombstones)
        digests.update(file.digest for file in erased_files)
        paths.update(file.path for file in erased_files)
        keyed_digests = list_keyed_digests(store)
        keyed_files = select_longest_versions(f for f in erased_files if f.digest in keyed_digests)
        keyed_files.sort(key=lambda file: is_file_erased(file, tombstones))  # Single rows first.
        for file, rows in select_file_rows(keyed_files, tombstones):
            with suppress(FileNotFoundError, DataError):  # The digest and the path still apply.
                for _, chunk in iterate_file_keys(store, file.digest, rows):
                    part = chunk[: max(0, _MAX_KEY_COUNT - len(keys))]
                    keys.update(part[:, [OWN_KEY, FIRST_VALUE_KEY]].ravel().tolist())
                    keys.update(part[part[:, FIRST_VALUE_KEY] == 0, CONTENT_KEY].tolist())
            if len(keys) >= _MAX_KEY_COUNT:
                break
    return ErasedContent(
        frozenset(digests - {0}), frozenset(map(remove_extension, paths)), frozenset(keys - {0})
    )
