"""Describes an index's erased rows by content, and finds them in an index without its history.

A job keeps these records in its checkpoint location. See journal/takedown-records.md.
"""

import logging
from collections.abc import Hashable, Iterable, Sequence
from contextlib import suppress
from itertools import chain

import msgspec
import numpy as np
from xxhash import xxh3_128_hexdigest

from exactstream.errors import DataError
from exactstream.formats.base import IntArray
from exactstream.index.deletion.tombstone_list import Tombstones, select_missing_tombstones
from exactstream.index.file_table import IndexedFile, compute_file_offsets, read_file_table
from exactstream.index.history.key_samples import has_sampled_keys, sample_keys
from exactstream.index.keys.row_keys import (
    CONTENT_KEY,
    EMPTY_CONTENT_KEY,
    KEY_COUNT,
    iterate_file_keys,
)
from exactstream.index.keys.row_search import (
    FileRows,
    KeyTable,
    create_range,
    select_file_rows,
    select_longest_versions,
)
from exactstream.index.layout import ROOT_NAME, decode_object, encode_object
from exactstream.index.optional_objects import allow_optional_objects
from exactstream.index.reading.reader import Index
from exactstream.order.row_ranges import RowRanges
from exactstream.threads import map_requests

logger = logging.getLogger(__name__)

_MAX_KEYED_ROW_COUNT = 1 << 17  # Of wholly erased files. Single rows always have keys.
# Rank 0 searches before the first step, and keys have up to 90 bytes per row.
_MAX_UNRELATED_ROW_COUNT = 1 << 24


class TakedownRecord(msgspec.Struct, frozen=True):
    """All takedowns of one index location. It holds no text of a row.

    Attributes:
        files: Each file with erased rows, and their encoded indices.
        digests: The content digests of all files that the index has had.
        signatures: The `_list_signatures` of those files.
        keys: The erased rows' keys, as little-endian int64.
        has_all_keys: False if `keys` is a sample, or if the index lacks some.
        key_columns: `keys` are comparable only with those of an index that has the same ones.
        sampled_keys: Those of `sample_keys`, as little-endian int64.
    """

    index_location: str
    data_location: str
    files: list[tuple[IndexedFile, bytes]]
    digests: list[int]
    signatures: list[int]
    keys: bytes
    has_all_keys: bool
    key_columns: tuple[str, ...] | None = None
    sampled_keys: bytes = b""

    def get_tombstones(self) -> Tombstones:
        return {file.file_id: RowRanges.decode(rows) for file, rows in self.files}


def compute_record_key(tombstones: Tombstones) -> str:
    """Return the name of the record of `tombstones`, or "" if there are none."""
    items = [(file_id, tombstones[file_id].encode()) for file_id in sorted(tombstones)]
    return xxh3_128_hexdigest(msgspec.msgpack.encode(items)) if items else ""


def encode_record(index: Index, tombstones: Tombstones) -> bytes:
    """`index` is the latest build, whose table also has the files of the earlier ones."""
    table = read_file_table(index.index_store, index.fingerprint)
    files = select_longest_versions(table.files + table.absent_files)
    parts = select_file_rows(files, tombstones)
    whole_row_count = sum(f.row_count for f, rows in parts if rows.row_count == f.row_count)
    stride = max(1, -(-whole_row_count // _MAX_KEYED_ROW_COUNT))
    chunks: dict[int, list[IntArray]] = {part.file.file_id: [] for part in parts}
    store = allow_optional_objects(index.index_store, ROOT_NAME)

    def read_keys(part: FileRows) -> None:
        file, rows = part
        with suppress(FileNotFoundError, DataError):  # Index versions before 4 have no keys.
            for _, chunk in iterate_file_keys(store, file.digest, rows):
                is_whole = rows.row_count == file.row_count
                chunks[file.file_id].append(chunk[::stride].copy() if is_whole else chunk)

    map_requests(read_keys, parts, is_concurrent=True)
    keys = np.concatenate([np.empty((0, KEY_COUNT), np.int64), *chain(*chunks.values())])
    record = TakedownRecord(
        index.location,
        index.data_location,
        [(file, rows.encode()) for file, rows in parts],
        [file.get_content_digest() for file in files if file.digest],
        [signature for file in files for signature in _list_signatures(file)],
        keys[keys[:, CONTENT_KEY] != EMPTY_CONTENT_KEY].astype("<i8").tobytes(),
        len(keys) == sum(rows.row_count for _, rows in parts),
        table.options.key_columns,
        sample_keys(store).astype("<i8").tobytes(),
    )
    return encode_object(record)


def find_recorded_rows(
    index: Index, tombstones: Tombstones, objects: dict[str, bytes]
) -> dict[str, bytes]:
    """Return the encoded row IDs that other indexes have erased, by the location of those.

    Args:
        index: The build to search.
        tombstones: Those of its own location, which `check_erased_rows` enforces.
        objects: The encoded records, by URL.
    """
    records = [decode_object(data, TakedownRecord, url) for url, data in objects.items()]
    records.sort(key=lambda record: -sum(r.row_count for r in record.get_tombstones().values()))
    searched, files = [tombstones], index.list_files()
    results: dict[str, RowRanges] = {}
    for record in records:  # A later record of a location covers its earlier ones.
        if all(select_missing_tombstones(record.get_tombstones(), other) for other in searched):
            searched.append(record.get_tombstones())
            parts = [*_match_files(record, files), *_match_rows(record, index, files)]
            previous = results.get(record.index_location, RowRanges())
            results[record.index_location] = _add_row_ids(previous, files, parts)
    return {location: rows.encode() for location, rows in results.items() if rows.row_count}


def are_nested(first_location: str, second_location: str) -> bool:
    outer, inner = sorted([f"{first_location}/", f"{second_location}/"])
    return inner.startswith(outer)


def _list_signatures(file: IndexedFile) -> list[int]:
    """Return hashes of the file's first 16 rows, and of a sample that a conversion keeps."""
    head = sum(digest << 32 * index for index, digest in enumerate(file.head_digests[:2]))
    return [value for value in (head, file.sample_digest) if value and file.row_count]


def _list_identities(file: IndexedFile) -> list[Hashable]:
    """Files with one of these in common have the same rows at the same indices."""
    digest = file.get_content_digest()
    return [file.file_id, digest or file.file_id, (file.size, file.row_count, file.checksum)]


def _match_files(record: TakedownRecord, files: Sequence[IndexedFile]) -> Iterable[FileRows]:
    rows_by_identity: dict[Hashable, list[RowRanges]] = {}
    for file, rows in record.files:
        for identity in _list_identities(file):
            rows_by_identity.setdefault(identity, []).append(RowRanges.decode(rows))
    for file in files:
        for identity in _list_identities(file):
            yield from (FileRows(file, rows) for rows in rows_by_identity.get(identity, ()))


def _match_rows(
    record: TakedownRecord, index: Index, files: Sequence[IndexedFile]
) -> list[FileRows]:
    """Search the files that the record's index never had, except those of another large corpus."""
    known_digests = set(record.digests)
    new_parts = [
        FileRows(file, create_range(0, file.row_count))
        for file in files
        if file.row_count and file.digest and file.get_content_digest() not in known_digests
    ]
    signatures = (signature for file in files for signature in _list_signatures(file))
    is_same_corpus = are_nested(record.data_location, index.data_location)
    is_same_corpus |= not set(record.signatures).isdisjoint(signatures)
    is_large = sum(part.file.row_count for part in new_parts) > _MAX_UNRELATED_ROW_COUNT
    if not (new_parts and record.keys):
        return []
    store = allow_optional_objects(index.index_store, ROOT_NAME)
    sampled_keys = np.frombuffer(record.sampled_keys, "<i8")
    if is_large and not (is_same_corpus or has_sampled_keys(store, sampled_keys)):
        return []
    if (
        read_file_table(index.index_store, index.fingerprint).options.key_columns
        != record.key_columns
    ):
        return new_parts if is_same_corpus else []
    logger.info(
        "searching %d files of %s for the rows that takedowns have erased from %s",
        len(new_parts),
        index.location,
        record.index_location,
    )
    erased_keys = np.frombuffer(record.keys, "<i8").reshape(-1, KEY_COUNT)
    table = KeyTable(erased_keys)

    def search_file(part: FileRows) -> FileRows:
        matches: list[IntArray] = [np.empty(0, np.int64)]
        try:
            for indices, keys in iterate_file_keys(store, part.file.digest, part.rows):
                matches.append(indices[table.find_labels(keys)[0]])
        except FileNotFoundError:
            return part if is_same_corpus else FileRows(part.file, RowRanges())
        return FileRows(part.file, RowRanges(starts := np.concatenate(matches), starts + 1))

    parts = map_requests(search_file, new_parts, is_concurrent=store.has_high_latency)
    # If a sample of the erased rows is found, the others may be in any new file. Another corpus
    # can have a few of them by chance.
    min_row_count = 1 if is_same_corpus else len(erased_keys) / 2
    is_found = sum(part.rows.row_count for part in parts) >= min_row_count
    return new_parts if is_found and not record.has_all_keys else parts


def _add_row_ids(
    row_ids: RowRanges, files: Sequence[IndexedFile], parts: Iterable[FileRows]
) -> RowRanges:
    offsets = dict(zip((file.path for file in files), compute_file_offsets(files), strict=False))
    bounds = [rows.bounds.clip(max=file.row_count) + offsets[file.path] for file, rows in parts]
    return RowRanges(*np.concatenate([row_ids.bounds, *bounds]).reshape(-1, 2).T)
