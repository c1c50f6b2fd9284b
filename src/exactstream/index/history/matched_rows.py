"""Stores what a build's search has found, so that a loader follows rows without their keys.

The objects grow with the number of duplicates. An ordinary start reads none of them.
"""

from collections.abc import Iterable, Mapping
from contextlib import suppress
from typing import Any

import numpy as np
import zstandard
from msgspec import msgpack
from msgspec.structs import replace
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from exactstream.errors import DataError
from exactstream.index.file_table import FileTable, IndexedFile
from exactstream.index.layout import MATCH_DIRECTORY, decode_object, encode_object
from exactstream.storage import Store

MATCHED_ROW = np.dtype([("label", "<i8"), ("file_id", "<u8"), ("index", "<i8")])
"""A new row or one of its origins. The rows with one label match each other."""

_MAX_INLINE_VALUE_BYTES = 1 << 20  # Every start reads the file table.


def _list_object_names(object_hash: int) -> list[str]:
    return [f"{MATCH_DIRECTORY}/{object_hash:016x}{suffix}" for suffix in ("", "-backup")]


def write_match_object(store: Store, content: bytes) -> int:
    """Store `content` twice, because no later build can compute it again. Return its hash."""
    data = encode_object(zstandard.compress(content, 1))
    for name in _list_object_names(object_hash := xxh3_64_intdigest(content)):
        store.write_object(name, data)
    return object_hash


def read_match_object(store: Store, object_hash: int) -> bytes:
    """Invert `write_match_object`. Raises `DataError` if both objects are missing or damaged."""
    for name in (names := _list_object_names(object_hash)):
        with suppress(FileNotFoundError, DataError):
            return zstandard.decompress(decode_object(store.read_object(name), bytes, name))
    raise DataError(
        f"{store.location}/{names[0]} and its backup are missing or damaged; restore one of them"
    )


def copy_match_objects(source: Store, target: Store, object_hashes: Iterable[int]) -> None:
    """A lost object stays missing in `target`, where an exclusion transfer then fails closed."""
    for object_hash in set(object_hashes):
        with suppress(DataError):
            write_match_object(target, read_match_object(source, object_hash))


def decode_matched_rows(parts: Iterable[bytes]) -> NDArray[Any]:
    """Return the distinct rows of all `parts`, sorted by label."""
    rows = np.frombuffer(b"".join(parts), MATCHED_ROW)
    rows = rows[np.lexsort([rows["index"], rows["file_id"], rows["label"]])]
    return np.append(rows[:1], rows[1:][rows[1:] != rows[:-1]])


def store_inherited_values(table: FileTable, store: Store) -> FileTable:
    """Return the table to publish. Many inherited values move to an object of their own."""
    files = table.files + table.absent_files
    values = {file.file_id: file.inherited_values for file in files if file.inherited_values}
    if sum(map(len, values.values())) <= _MAX_INLINE_VALUE_BYTES:
        return table
    return _replace_values(table, {}, write_match_object(store, msgpack.encode(values)))


def load_inherited_values(table: FileTable, store: Store) -> FileTable:
    """Invert `store_inherited_values`."""
    if not table.value_hash:
        return table
    values = msgpack.decode(read_match_object(store, table.value_hash), type=dict[int, bytes])
    return _replace_values(table, values, 0)


def _replace_values(table: FileTable, values: Mapping[int, bytes], value_hash: int) -> FileTable:
    def replace_files(files: list[IndexedFile]) -> list[IndexedFile]:
        return [replace(file, inherited_values=values.get(file.file_id, b"")) for file in files]

    files, absent_files = replace_files(table.files), replace_files(table.absent_files)
    return replace(table, files=files, absent_files=absent_files, value_hash=value_hash)
