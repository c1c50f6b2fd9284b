"""The list of an index's files, and the comparison of two such lists."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from typing import Protocol

import msgspec
import numpy as np
import zstandard
from msgspec.structs import force_setattr, replace
from xxhash import xxh3_64_intdigest

from exactstream.formats.base import CopyMode
from exactstream.formats.csv_options import CsvOptions
from exactstream.formats.token_options import TokenFileOptions
from exactstream.index.layout import (
    create_damage_error,
    decode_object,
    encode_object,
    get_file_table_name,
)
from exactstream.order.shuffle import IntArray, compute_offsets
from exactstream.storage import Store

_MAX_LISTED_DIFFERENCES = 5

SubsetParts = tuple[tuple[int, int], ...]
"""The key and the row count of each part of a file. See `index/subsets.py`."""


class IndexedFile(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """A data file.

    Attributes:
        checksum: Covers the checksums and boundaries of its blocks.
        file_id: Unique in an index, and kept by later builds through renames and appends. With a
            row's index in the file, it identifies the row.
        digest: Of all rows, or of their `key_columns`, as in `index/keys/row_digests.py`. 0 in
            index versions 1 and 2.
        head_digests: See `RowHasher`.
        subset_parts: Empty unless an earlier build's subset values differ from the path's.
        version_key: See `DataFile.compute_version_key`.
        is_edited: Whether it may hold rows that had other subset values in an earlier build. For
            an absent file without a digest, whether the search for it was incomplete.
        sample_digest: Of the row count and the sampled rows' values. A conversion keeps it.
        sample_key: Names the object with the file's sample, which only index version 3 wrote.
        may_be_edited: Like `is_edited`, but only by an assumed move, so a confirmation clears it.
        earlier_versions: The row count and the digest before each append, from version 4 on.
        inherited_values: The subset values of rows that match earlier ones. See `index/subsets.py`.
        content_digest: Only with `key_columns`: what `digest` would be without them.
    """

    path: str
    size: int
    row_count: int
    checksum: int
    damage: str | None = None
    file_id: int = 0
    digest: int = 0
    head_digests: tuple[int, ...] = ()
    subset_parts: SubsetParts = ()
    version_key: int = 0
    is_edited: bool = False
    sample_digest: int = 0
    sample_key: int = 0
    may_be_edited: bool = False
    earlier_versions: tuple[tuple[int, int], ...] = ()
    inherited_values: bytes = b""
    content_digest: int = 0

    def get_content_digest(self) -> int:
        """Unlike `digest`, it differs between unrelated files that number their rows alike."""
        return self.content_digest or self.digest


class RowMove(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Each file of `target_ids` may hold rows of each file of `origin_ids`.

    Without `has_evidence`, the build could only not rule that out. If the move `is_assumed`, its
    only sign is that the origins are lost. See `index/history/lost_files.py`. If it `is_tracked`,
    the objects of `FileTable.match_hashes` list its rows.
    """

    origin_ids: tuple[int, ...]
    target_ids: tuple[int, ...]
    has_evidence: bool = True
    is_assumed: bool = False
    is_tracked: bool = False


def reverse_moves(moves: Sequence[RowMove]) -> list[RowMove]:
    """Return the series that undoes `moves`."""
    return [replace(m, origin_ids=m.target_ids, target_ids=m.origin_ids) for m in moves[::-1]]


def subtract_moves(moves: Iterable[RowMove], others: Iterable[RowMove]) -> list[RowMove]:
    """Return `moves` without one occurrence of each of `others`. A reverted move can recur."""
    counts, remaining = Counter(others), []
    for move in moves:
        counts[move] -= 1
        if counts[move] < 0:
            remaining.append(move)
    return remaining


def follow_moves(
    file_ids: Iterable[int],
    moves: Iterable[RowMove],
    is_required: Callable[[RowMove], bool] = lambda _: True,
) -> set[int]:
    """Return the IDs of the files to which a series of `moves` may take rows of `file_ids`.

    `is_required` must hold for at least one move on the way.
    """
    reached_ids, target_ids = set(file_ids), set[int]()
    for move in moves:
        if not reached_ids.isdisjoint(move.origin_ids):
            reached_ids.update(move.target_ids)
            if is_required(move) or not target_ids.isdisjoint(move.origin_ids):
                target_ids.update(move.target_ids)
    return target_ids


def compute_file_offsets(files: Sequence[IndexedFile]) -> IntArray:
    """Return the first row ID of each of `files`, followed by their total row count."""
    return compute_offsets(np.array([file.row_count for file in files], np.int64))


def compute_file_id(path: str, content_hash: int) -> int:
    """Return the ID of a file that inherits none."""
    return xxh3_64_intdigest(path.encode(), content_hash)


class ScanOptions(msgspec.Struct, frozen=True, omit_defaults=True):
    """The arguments of `build_index` that determine how a file is cut into blocks."""

    block_bytes: int
    max_block_bytes: int
    always_copy: bool
    token_files: TokenFileOptions | None = None
    prefer_in_place: bool = False
    max_copy_block_bytes: int = 0  # Long rows enlarge the blocks of a shuffled copy up to this.
    columns: tuple[str, ...] | None = None  # Of a shuffled copy.
    key_columns: tuple[str, ...] | None = None  # Sorted.
    # With `always_copy`, Parquet and Arrow are scanned in blocks that grow with the column count.
    has_wide_blocks: bool = False
    csv: CsvOptions | None = None
    has_partition_columns: bool = False  # Whether rows have the partition values of their table.

    @property
    def copy_mode(self) -> CopyMode:
        return "always" if self.always_copy else "minimal" if self.prefer_in_place else "auto"


class FileTable(msgspec.Struct):
    """All files in row ID order, including those without rows."""

    options: ScanOptions
    files: list[IndexedFile]
    imported_fingerprint: str = ""  # Identifies the last table that a `previous_index` supplied.
    # The files of earlier builds that this one lacks, latest first. They may return.
    absent_files: list[IndexedFile] = []
    moves: list[RowMove] = []  # Of this build and its ancestors, earliest first.
    deleted_ids: list[int] = []  # The confirmed deletions. See `index/history/lost_files.py`.
    successor_ids: dict[int, int] = {}  # By an absent file's ID, that of a file with all its rows.
    confirmation_count: int = 0
    # Of this build and its ancestors. See `index/history/matched_rows.py`.
    match_hashes: list[int] = []
    value_hash: int = 0  # If set, the files' `inherited_values` need `load_inherited_values`.
    unkeyed_ids: list[int] = []  # With `key_columns`, the absent files whose keys are lost.
    data_location: str = ""  # Only in the copy that a checkpoint location has.


class _HasFileTable(Protocol):
    def encode_file_table(self) -> bytes: ...


def encode_file_table(table: FileTable) -> bytes:
    return encode_object(zstandard.compress(msgspec.msgpack.encode(table)))


def decode_file_table(data: bytes, path: str) -> FileTable:
    body = zstandard.decompress(decode_object(data, bytes, path))
    table = msgspec.msgpack.decode(body, type=FileTable)
    for file in table.files:
        if not file.file_id:  # Index versions 1 and 2 store none.
            force_setattr(file, "file_id", compute_file_id(file.path, file.checksum))
    return table


def read_encoded_file_table(index_store: Store, fingerprint: str) -> bytes:
    """Return a build's stored file table. Raises `DataError` if it is missing or damaged."""
    name = get_file_table_name(fingerprint)
    try:
        data = index_store.read_object(name)
    except FileNotFoundError as error:
        raise create_damage_error(f"{index_store.location}/{name}", "it is missing") from error
    decode_object(data, bytes, f"{index_store.location}/{name}")
    return data


def read_file_table(index_store: Store, fingerprint: str) -> FileTable:
    return decode_file_table(
        read_encoded_file_table(index_store, fingerprint), index_store.location
    )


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
        elif (
            old.get_content_digest() != new.get_content_digest()
            if old.digest and new.digest
            else has_same_options and old.checksum != new.checksum
        ):
            differences.append(f"{new.path} has different content")
    differences += [f"{path} was removed" for path in old_files]
    if not differences and not has_same_options:
        return f"the index was built with {new_table.options}, expected {old_table.options}"
    if (omitted_count := len(differences) - _MAX_LISTED_DIFFERENCES) > 0:
        differences[_MAX_LISTED_DIFFERENCES:] = [f"{omitted_count} more files differ"]
    return "; ".join(differences) or "no file differs"
