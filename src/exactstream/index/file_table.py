"""The list of an index's files, and the comparison of two such lists."""

from __future__ import annotations

from typing import Protocol

import msgspec
import zstandard

from exactstream.formats.base import CopyMode
from exactstream.formats.token_options import TokenFileOptions
from exactstream.index.layout import decode_object, encode_object

_MAX_LISTED_DIFFERENCES = 5


class IndexedFile(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """A data file. `checksum` covers the checksums and boundaries of its blocks."""

    path: str
    size: int
    row_count: int
    checksum: int
    damage: str | None = None


class ScanOptions(msgspec.Struct, frozen=True, omit_defaults=True):
    """The arguments of `build_index` that determine how a file is cut into blocks."""

    block_bytes: int
    max_block_bytes: int
    always_copy: bool
    token_files: TokenFileOptions | None = None
    prefer_in_place: bool = False

    @property
    def copy_mode(self) -> CopyMode:
        return "always" if self.always_copy else "minimal" if self.prefer_in_place else "auto"


class FileTable(msgspec.Struct):
    """All files in row ID order, including those without rows."""

    options: ScanOptions
    files: list[IndexedFile]


class _HasFileTable(Protocol):
    def encode_file_table(self) -> bytes: ...


def encode_file_table(table: FileTable) -> bytes:
    return encode_object(zstandard.compress(msgspec.msgpack.encode(table)))


def decode_file_table(data: bytes, path: str) -> FileTable:
    body = zstandard.decompress(decode_object(data, bytes, path))
    return msgspec.msgpack.decode(body, type=FileTable)


def describe_corpus_difference(stored_file_table: bytes, index: _HasFileTable) -> str:
    """Name the files in which `index` differs from an earlier `Index.encode_file_table()`."""
    old_table = decode_file_table(stored_file_table, "of the checkpoint's file list")
    new_table = decode_file_table(index.encode_file_table(), "of the file list")
    has_same_options = old_table.options == new_table.options
    old_files = {file.path: file for file in old_table.files}
    differences = []
    for new in new_table.files:
        if (old := old_files.pop(new.path, None)) is None:
            differences.append(f"{new.path} was added")
        elif (old.size, old.row_count) != (new.size, new.row_count):
            differences.append(
                f"{new.path} changed from {old.row_count} rows in {old.size} bytes "
                f"to {new.row_count} rows in {new.size} bytes"
            )
        elif has_same_options and old != new:
            differences.append(f"{new.path} has different content")
    differences += [f"{path} was removed" for path in old_files]
    if not differences and not has_same_options:
        return f"the index was built with {new_table.options}, expected {old_table.options}"
    if (omitted_count := len(differences) - _MAX_LISTED_DIFFERENCES) > 0:
        differences[_MAX_LISTED_DIFFERENCES:] = [f"{omitted_count} more files differ"]
    return "; ".join(differences) or "no file differs"
