"""The stored form of a compiled list of row IDs. See docs/stored-formats.md."""

import re
import threading
from collections import OrderedDict
from contextlib import suppress
from itertools import pairwise, takewhile

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray
from xxhash import xxh3_64_digest, xxh3_128

from exactstream.errors import ConfigurationError, DataError
from exactstream.index.layout import decode_object, encode_object, get_page_seed
from exactstream.index.optional_objects import allow_optional_objects
from exactstream.index.record_log import RecordLog
from exactstream.order.row_ranges import decode_ascending, encode_ascending
from exactstream.order.shuffle import IntArray, compute_offsets
from exactstream.order.state import CompiledRowIds
from exactstream.storage import ObjectChangedError, Store

HEADER_NAME = "exactstream-row-ids"
# Every worker receives the page sizes, and each lane reads a page. See journal/changing-a-job.md.
_MAX_PAGE_COUNT = 1 << 14
_MIN_PAGE_ID_COUNT = 4096
_CHECKSUM_BYTES = 8
# Enough for the 4,096 lanes of a worker: 48 MiB of pages, and 16 MiB of bitmaps.
_MAX_CACHED_BYTES = 48 << 20
_MAX_BITMAP_COUNT = 1 << 15
_BITMAP_ROW_COUNT = 4096
_LOCK_COUNT = 256
_LOG_DIRECTORY = f"{HEADER_NAME}-log"
_HEADER_NAME_PATTERN = re.compile(rf"{HEADER_NAME}-([0-9a-f]{{32}})")


class _LatestLists(Struct, frozen=True):
    """The index fingerprint and the checksum of every list, in the order of compilation."""

    checksums: tuple[tuple[str, str], ...] = ()

    def add_list(self, fingerprint: str, checksum: str) -> "_LatestLists":
        others = (pair for pair in self.checksums if pair[1] != checksum)
        return _LatestLists((*others, (fingerprint, checksum)))


def _get_pages_name(checksum: str) -> str:
    return f"{HEADER_NAME}-{checksum}-pages"


def _get_row_ids_name(checksum: str) -> str:
    return f"{HEADER_NAME}-{checksum}-ids"


def _get_header_name(checksum: str | None) -> str:
    return f"{HEADER_NAME}-{checksum}" if checksum else HEADER_NAME


def write_row_id_list(
    store: Store,
    row_ids: IntArray,
    fingerprint: str,
    index_row_count: int,
    stored_positions: IntArray | None,
) -> CompiledRowIds:
    """Store ascending, distinct `row_ids`. The pages of earlier lists stay, for jobs with them.

    For a shuffled copy, the pages hold the rows' `stored_positions` instead.
    """
    page_count = min(_MAX_PAGE_COUNT, max(1, len(row_ids) // _MIN_PAGE_ID_COUNT))
    rows_per_page = -(-index_row_count // page_count)
    digest = xxh3_128(fingerprint.encode())
    digest.update(row_ids.data)
    checksum, pages = digest.hexdigest(), []
    values = row_ids if stored_positions is None else np.sort(stored_positions)
    bounds = values.searchsorted(np.arange(page_count + 1) * rows_per_page).tolist()
    for number, (start, stop) in enumerate(pairwise(bounds)):
        data = encode_ascending(values[start:stop] - number * rows_per_page)
        pages.append(data and xxh3_64_digest(data, get_page_seed(checksum, number)) + data)
    page_offsets = encode_ascending(compute_offsets(np.array(list(map(len, pages)))))
    header = CompiledRowIds("", fingerprint, checksum, len(row_ids), rows_per_page, page_offsets)
    if stored_positions is not None:
        header = replace(header, has_stored_positions=True)
        store.write_object(_get_row_ids_name(checksum), encode_object(encode_ascending(row_ids)))
    store.write_object(_get_pages_name(checksum), b"".join(pages))
    store.write_object(_get_header_name(checksum), encode_object(header))
    log = RecordLog(store, _LOG_DIRECTORY, _LatestLists())
    log.update_state(lambda lists: _add_unlogged_list(store, lists).add_list(fingerprint, checksum))
    store.write_object(HEADER_NAME, encode_object(header))
    return replace(header, location=store.location)


def read_list_header(store: Store, checksum: str | None = None) -> CompiledRowIds:
    """Describe a list in `store`, by default the latest. Raises `ConfigurationError` if absent."""
    if checksum is None and (checksums := _read_latest_checksums(store)):
        checksum = checksums[-1][1]
    try:
        data = store.read_object(name := _get_header_name(checksum))
    except FileNotFoundError:
        raise ConfigurationError(
            f"excluded_row_ids: no compiled list is at {store.location}; create it with "
            "`exactstream compile-exclusions INDEX_LOCATION ROW_ID_FILE OUTPUT_LOCATION`"
        ) from None
    header = decode_object(data, CompiledRowIds, f"{store.location}/{name}")
    return replace(header, location=store.location)


def _read_latest_checksums(store: Store) -> tuple[tuple[str, str], ...]:
    log = RecordLog(allow_optional_objects(store, HEADER_NAME), _LOG_DIRECTORY, _LatestLists())
    return _add_unlogged_list(store, log.state).checksums


def _add_unlogged_list(store: Store, lists: _LatestLists) -> _LatestLists:
    """A late write has a list that the log knows. A copy or an earlier release has a newer one."""
    with suppress(FileNotFoundError, DataError):
        header = decode_object(store.read_object(HEADER_NAME), CompiledRowIds, HEADER_NAME)
        if (header.fingerprint, header.checksum) not in lists.checksums:
            return lists.add_list(header.fingerprint, header.checksum)
    return lists


def list_later_lists(store: Store, fingerprint: str) -> dict[str, str]:
    """Return the latest checksum by fingerprint, of the lists after the last for `fingerprint`."""
    pairs = takewhile(lambda pair: pair[0] != fingerprint, reversed(_read_latest_checksums(store)))
    return dict(reversed(list(pairs)))


def find_list_header(store: Store, fingerprint: str) -> CompiledRowIds | None:
    """Describe the latest list for the index with `fingerprint`, or return None if it has none.

    Raises:
        ConfigurationError: It has several from before version 4, whose order is not recorded.
    """
    if checksum := dict(_read_latest_checksums(store)).get(fingerprint):
        return read_list_header(store, checksum)
    matches = (_HEADER_NAME_PATTERN.fullmatch(info.name) for info in store.list_objects())
    headers = [read_list_header(store, match[1]) for match in matches if match]
    headers = [header for header in headers if header.fingerprint == fingerprint]
    if len(headers) > 1:
        raise ConfigurationError(
            f"excluded_row_ids: {store.location} has {len(headers)} lists of unknown order for the "
            f"index with fingerprint {fingerprint}; compile the latest one again"
        )
    return headers[0] if headers else None


def find_listed_rows(store: Store, checksum: str | None, row_ids: IntArray) -> NDArray[np.bool_]:
    """Return whether a list has each of `row_ids`. Unlike a job's lookup, this needs no index."""
    if not (header := read_list_header(store, checksum)).has_stored_positions:
        return RowIdListReader(store, header).contains_rows(row_ids)
    name = _get_row_ids_name(header.checksum)
    data = decode_object(store.read_object(name), bytes, f"{store.location}/{name}")
    return np.isin(row_ids, decode_ascending(data))


class RowIdListReader:
    """Reads the pages of one list on demand. It is thread-safe.

    Recent pages stay compressed. Only the rows around each lane are expanded, into the bitmaps of
    one matrix, so that a lookup needs no Python work for each page.
    """

    def __init__(self, store: Store, header: CompiledRowIds) -> None:
        self._store = store
        self._header = header
        self._page_offsets = decode_ascending(header.page_offsets)
        self._pages: OrderedDict[int, bytes] = OrderedDict()
        self._bitmaps = np.empty((_MAX_BITMAP_COUNT, _BITMAP_ROW_COUNT // 8), np.uint8)
        self._bitmap_indices: dict[int, int] = {}
        self._bitmap_lock = threading.Lock()
        self._byte_count = 0
        self._lock = threading.Lock()
        self._read_locks = [threading.Lock() for _ in range(_LOCK_COUNT)]

    def load_pages(self, start_row_id: int, stop_row_id: int) -> None:
        """Read the pages of these rows, so that `contains_rows` does not wait for the store."""
        rows_per_page = self._header.rows_per_page
        for number in range(start_row_id // rows_per_page, -(-stop_row_id // rows_per_page)):
            self._get_page(number)

    def contains_rows(self, row_ids: IntArray) -> NDArray[np.bool_]:
        """Return whether each row is listed. Raises `DataError` if the list is damaged."""
        is_listed = np.empty(len(row_ids), bool)
        for start in range(0, len(row_ids), _MAX_BITMAP_COUNT):
            part = slice(start, start + _MAX_BITMAP_COUNT)
            offsets = row_ids[part] % self._header.rows_per_page % _BITMAP_ROW_COUNT
            start_row_ids = (row_ids[part] - offsets).tolist()
            with self._bitmap_lock:
                values = self._bitmaps[self._load_bitmaps(start_row_ids), offsets >> 3]
            is_listed[part] = values >> (offsets & 7) & 1
        return is_listed

    def _load_bitmaps(self, start_row_ids: list[int]) -> list[int]:
        """Return the row of `_bitmaps` for each of `start_row_ids`. A full matrix is reused."""
        indices = self._bitmap_indices
        missing = set(start_row_ids).difference(indices)
        if len(missing) + len(indices) > _MAX_BITMAP_COUNT:
            indices.clear()
            missing = set(start_row_ids)
        for start_row_id in missing:
            self._bitmaps[len(indices)] = self._create_bitmap(start_row_id)
            indices[start_row_id] = len(indices)
        return list(map(indices.__getitem__, start_row_ids))

    def _create_bitmap(self, start_row_id: int) -> NDArray[np.uint8]:
        """A bitmap ends with its page, so it needs no page that `load_pages` has not read."""
        number, shift = divmod(start_row_id, self._header.rows_per_page)
        is_listed = np.zeros(_BITMAP_ROW_COUNT, bool)
        if 0 <= number < len(self._page_offsets) - 1:
            offsets = decode_ascending(self._get_page(number))
            start, stop = offsets.searchsorted([shift, shift + _BITMAP_ROW_COUNT])
            is_listed[offsets[start:stop] - shift] = True
        return np.packbits(is_listed, bitorder="little")

    def _get_page(self, number: int) -> bytes:
        with self._lock:
            if (page := self._pages.get(number)) is not None:
                self._pages.move_to_end(number)
                return page
        with self._read_locks[number % _LOCK_COUNT]:
            if (page := self._pages.get(number)) is None:
                page = self._read_page(number)
                with self._lock:
                    self._pages[number] = page
                    self._byte_count += len(page)
                    while self._byte_count > _MAX_CACHED_BYTES:
                        self._byte_count -= len(self._pages.popitem(last=False)[1])
            return page

    def _read_page(self, number: int) -> bytes:
        start, stop = self._page_offsets[number : number + 2].tolist()
        if start == stop:
            return b""
        name, problem = _get_pages_name(self._header.checksum), "fails its checksum"
        try:
            data = self._store.read_range(name, start, stop)
        except (FileNotFoundError, ObjectChangedError):
            problem = "is missing or truncated"
        else:
            checksum, body = data[:_CHECKSUM_BYTES], data[_CHECKSUM_BYTES:]
            if checksum == xxh3_64_digest(body, get_page_seed(self._header.checksum, number)):
                return body
        raise DataError(
            f"excluded_row_ids: the compiled list {self._store.location}/{name} {problem}. A job "
            "needs every list that it ever had; compile the same row IDs again, and pass that "
            "location"
        )
