"""Stores the tokens of long rows that are partly delivered. See journal/long-rows.md.

The objects only save time. A reader accepts one only if a cursor has the checksum of its tokens.
"""

import io
from collections.abc import Container
from typing import NamedTuple

import numpy as np
import xxhash

from exactstream.checkpoint.log import read_last_record
from exactstream.checkpoint.manifest import read_manifest
from exactstream.checkpoint.names import LONG_ROW_DIRECTORY, is_own_name
from exactstream.checkpoint.takedowns import is_approved
from exactstream.order.packing.token_rows import TokenArray, compute_token_checksum
from exactstream.order.settings import SourceSettings
from exactstream.order.state import JobState
from exactstream.storage import Store

_DIGEST_BYTES = 8


class LongRow(NamedTuple):
    source: SourceSettings
    transform_version: str | None
    row_id: int

    @property
    def directory(self) -> str:
        source = self.source
        key = (source.name, source.fingerprint, source.columns, self.transform_version, self.row_id)
        return f"{LONG_ROW_DIRECTORY}/{xxhash.xxh3_128_hexdigest(repr(key).encode())}"


def write_long_row(
    store: Store, row: LongRow, tokens: TokenArray, checksum: int, step: int
) -> None:
    """`step` is the first whose checkpoint refers to `checksum`.

    A takedown writes its record before it deletes the rows. It therefore either deletes this
    object, or the second check finds its record.
    """
    if not is_approved(store, row.source):
        return
    if not tokens.dtype.names and not (tokens >> 16).any():
        tokens = tokens.astype(np.uint16)
    np.lib.format.write_array(file := io.BytesIO(), tokens, allow_pickle=False)
    file.write(xxhash.xxh3_64_digest(file.getbuffer()))
    name, is_kept = f"{row.directory}/{step}-{checksum}", False
    try:
        store.write_object(name, file.getvalue())
        is_kept = is_approved(store, row.source)
    finally:
        if not is_kept:
            store.delete_objects([name])


def read_long_row(store: Store, row: LongRow, checksums: Container[int]) -> TokenArray | None:
    """Return the row's tokens, if an intact object has one of `checksums`."""
    for name, size, _ in store.poll_objects(row.directory):
        if is_own_name(name) and (checksum := _parse_name(name)[1]) in checksums:
            data = store.read_range(name, 0, size)
            if xxhash.xxh3_64_digest(memoryview(data)[:-_DIGEST_BYTES]) == data[-_DIGEST_BYTES:]:
                tokens = np.lib.format.read_array(io.BytesIO(data), allow_pickle=False)
                tokens = tokens if tokens.dtype.names else tokens.astype(np.int32, copy=False)
                if compute_token_checksum(row.row_id, tokens) == checksum:
                    return tokens
    return None


def list_token_checksums(state: JobState) -> set[int]:
    """Return those of the partly delivered and the divided rows, unless their tokens may change."""
    tables = (ranges for table in state.token_ranges.values() for ranges in table.values())
    checksums = {bounds.checksum for ranges in tables for bounds in ranges}
    checksums.update(*(cursors.token_checksums for cursors in state.cursors))
    return {checksum for checksum in checksums if checksum > 0}


def list_long_rows(store: Store) -> list[str]:
    return [info.name for info in store.list_objects(LONG_ROW_DIRECTORY) if is_own_name(info.name)]


def delete_delivered_rows(store: Store) -> None:
    """Delete the rows that the latest checkpoint has passed."""
    names = {name: _parse_name(name) for name in list_long_rows(store)}
    entry = record.latest if (record := read_last_record(store)) else None
    if entry and (started := {n: c for n, (step, c) in names.items() if step <= entry.step}):
        checksums = list_token_checksums(read_manifest(store, entry).state)
        store.delete_objects(name for name in started if started[name] not in checksums)


def _parse_name(name: str) -> tuple[int, int]:
    step, _, checksum = name.rpartition("/")[2].partition("-")
    return int(step), int(checksum)
