"""Reads the extents of a block and verifies their checksums."""

from __future__ import annotations

from collections.abc import Sequence
from contextlib import closing
from functools import partial
from itertools import chain
from operator import attrgetter

from xxhash import xxh3_64_intdigest

from exactstream.errors import DataError
from exactstream.formats.base import (
    Block,
    BlockDecoder,
    Buffer,
    Extent,
    FetchedBlocks,
    FileRecord,
    Payload,
    PendingBlocks,
)
from exactstream.index.pages import SHORT_CHECKSUM_MASK
from exactstream.storage import ObjectChangedError, Store
from exactstream.storage.posix.store import SequentialReader
from exactstream.threads import map_requests

_READ_ATTEMPT_COUNT = 2
_MAX_CONCURRENT_READS = 16


class ExtentFetcher:
    """Fetches extents from the data files and from their sidecars in the index."""

    def __init__(self, data_store: Store, index_store: Store) -> None:
        self._data_store = data_store
        self._index_store = index_store

    @property
    def has_high_latency(self) -> bool:
        return self._data_store.has_high_latency or self._index_store.has_high_latency

    def fetch_blocks(self, blocks: Sequence[Block], decoder: BlockDecoder) -> list[Payload]:
        """Read blocks of one file, with one request for adjacent bytes."""
        file, selections = blocks[0].file, list(map(decoder.select_extents, blocks))
        extents = sorted({*chain(*selections)}, key=attrgetter("is_in_sidecar", "start", "stop"))
        payloads = map_requests(
            partial(self._fetch_adjacent_extents, file),
            _group_adjacent_extents(extents),
            is_concurrent=self.has_high_latency,
            max_thread_count=_MAX_CONCURRENT_READS,
        )
        buffers = dict(zip(extents, chain(*payloads), strict=True))
        return [[buffers[extent] for extent in selection] for selection in selections]

    def read_missing_payloads(self, blocks: PendingBlocks, decoder: BlockDecoder) -> FetchedBlocks:
        """Read each payload that is None just before its use, so that it is in the CPU cache."""
        is_local = not self.has_high_latency
        with (
            closing(SequentialReader(self._data_store)) as data_reader,
            closing(SequentialReader(self._index_store)) as index_reader,
        ):
            for block, payload in blocks:
                if payload is None and is_local:
                    extents = decoder.select_extents(block)
                    payload = _read_extents(block.file, extents, data_reader, index_reader)
                yield block, payload or self.fetch_blocks([block], decoder)[0]

    def _read_range(self, file: FileRecord, start: int, stop: int, is_in_sidecar: bool) -> bytes:
        try:
            if is_in_sidecar:
                return self._index_store.read_range(file.sidecar_name, start, stop)
            return self._data_store.read_range(file.path, start, stop, object_size=file.size)
        except FileNotFoundError as error:
            remedy = "build the index again" if is_in_sidecar else "pass data_location if it moved"
            raise DataError(
                f"{self._describe_object(file, is_in_sidecar)} does not exist; {remedy}. "
                f"{describe_exclusion(self._index_store, file.path)}"
            ) from error
        except ObjectChangedError as error:
            remedy = describe_exclusion(self._index_store, file.path)
            raise ObjectChangedError(f"{error}. {remedy}") from None

    def _describe_object(self, file: FileRecord, is_in_sidecar: bool) -> str:
        if is_in_sidecar:
            return f"{self._index_store.location}/{file.sidecar_name} (sidecar of {file.path})"
        return f"{self._data_store.location}/{file.path}"

    def _fetch_adjacent_extents(self, file: FileRecord, extents: Sequence[Extent]) -> Payload:
        first_extent = extents[0]
        start, stop = first_extent.start, extents[-1].stop
        for _ in range(_READ_ATTEMPT_COUNT):
            data = self._read_range(file, start, stop, first_extent.is_in_sidecar)
            # Copies let each block release its memory alone. A slice of all bytes makes none.
            payload = [data[extent.start - start : extent.stop - start] for extent in extents]
            if all(map(_matches_checksum, payload, extents)):
                return payload
        remedy = "; delete it and build the index again" * first_extent.is_in_sidecar
        raise DataError(
            f"{self._describe_object(file, first_extent.is_in_sidecar)} has changed since it was "
            f"indexed: the checksum of bytes {start} to {stop} does not match{remedy}. "
            f"{describe_exclusion(self._index_store, file.path)}"
        )


def describe_exclusion(index_store: Store, path: str) -> str:
    """Return the remedy for a data file that is missing or has changed."""
    return (
        "To continue without this file, resume with "
        f"Source({index_store.location!r}, excluded_paths=[{path!r}])"
    )


def _read_extents(
    file: FileRecord,
    extents: Sequence[Extent],
    data_reader: SequentialReader,
    index_reader: SequentialReader,
) -> Payload | None:
    """Read each extent alone. Return None if one has changed; `fetch_blocks` names the cause."""
    payload = []
    for extent in extents:
        try:
            if extent.is_in_sidecar:
                data = index_reader.read_range(file.sidecar_name, extent.start, extent.stop)
            else:
                data = data_reader.read_range(file.path, extent.start, extent.stop, file.size)
        except (FileNotFoundError, ObjectChangedError):
            return None
        if not _matches_checksum(data, extent):
            return None
        payload.append(data)
    return payload


def _matches_checksum(data: Buffer, extent: Extent) -> bool:
    checksum = xxh3_64_intdigest(data)
    return extent.checksum in (checksum, checksum & SHORT_CHECKSUM_MASK)


def _group_adjacent_extents(extents: Sequence[Extent]) -> list[list[Extent]]:
    groups: list[list[Extent]] = []
    group_end = None
    for extent in extents:
        if (extent.is_in_sidecar, extent.start) != group_end:
            groups.append([])
        groups[-1].append(extent)
        group_end = (extent.is_in_sidecar, extent.stop)
    return groups
