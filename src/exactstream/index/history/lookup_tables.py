"""Sorted tables of lookup keys, in which a build finds earlier rows without reading their keys.

A table has an entry for each *lookup key* of some million rows. Its pages are equal ranges of those
keys. A *prefix page* has only their high bits, which reject almost every absent key, and a *detail
page* has the rest of each entry. Tables derive from `row_keys.py`, so a lost one is computed again.
See journal/appends.md.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from exactstream.errors import DataError
from exactstream.formats.base import Buffer, IntArray
from exactstream.index import layout
from exactstream.index.building.scan import SCAN_DIRECTORY, compute_key
from exactstream.index.building.tasks import TaskContext
from exactstream.index.file_table import IndexedFile
from exactstream.index.keys.row_keys import KEY_COUNT, ROW_KEY, SCHEMA_KEY, iterate_file_keys
from exactstream.index.keys.row_search import create_range, derive_lookup_keys
from exactstream.index.keys.value_keys import KEY_MASK
from exactstream.index.reading.reader import read_root
from exactstream.order.row_ranges import decode_ascending, encode_ascending
from exactstream.order.shuffle import compute_offsets, derive_keys
from exactstream.storage import Store

KEY_BITS = 63
_MAX_ENTRY_COUNT = 9 << 20  # A table ends after the span that reaches it, which bounds the memory.
_PAGE_ENTRY_BITS = 14
_MAX_SKIPPED_BYTES = 1 << 20  # Between two detail pages of one request.
_MAX_DUPLICATE_COUNT = 16  # Of one value of `key_columns` in a span. They only name an error.
_KEY_MULTIPLIERS = derive_keys(0, np.arange(KEY_COUNT)).view(np.int64) | 1


class TableSpan(NamedTuple):
    """Consecutive rows of the file whose keys `digest` names."""

    file_id: int
    digest: int
    start: int
    stop: int


class StoredRanges(NamedTuple):
    """Some bytes of one object, by their offsets."""

    parts: dict[int, Buffer]

    def read_range(self, _name: str, start: int, stop: int) -> Buffer:
        offset = max(offset for offset in self.parts if offset <= start)
        return memoryview(self.parts[offset])[start - offset : stop - offset]


class LookupTable(NamedTuple):
    """Describes a stored table, which numbers the rows of `spans` consecutively.

    An *entry* is a lookup key, a tag and a row's number. With `key_columns`, the *tag* has the
    key's further bits. Otherwise it is a hash of all keys of a repeated row, and 0 for another.

    Attributes:
        page_sizes: The packed sizes of the prefix pages, and then of the detail pages.
    """

    object_hash: int
    spans: list[TableSpan]
    entry_count: int
    suffix_bits: int
    page_sizes: bytes
    checksum_seed: int

    @property
    def row_count(self) -> int:
        return sum(span.stop - span.start for span in self.spans)

    def read_key_range(self, store: Store, first_key: int, last_key: int) -> StoredRanges:
        """Return a substitute for `store` that `iterate_entries` can use within that range."""
        offsets = compute_offsets(layout.unpack_integers(self.page_sizes))
        name, page_count = layout.get_lookup_name(self.object_hash), len(offsets) // 2
        shift = KEY_BITS - (page_count - 1).bit_length()
        numbers = np.array([first_key >> shift, (last_key >> shift) + 1])
        bounds = offsets[[numbers, numbers + page_count]].tolist()
        return StoredRanges({start: store.read_range(name, start, stop) for start, stop in bounds})

    def iterate_entries(
        self,
        store: Store | StoredRanges,
        first_key: int,
        last_key: int,
        keys: IntArray | None = None,
    ) -> Iterator[IntArray]:
        """Yield the columns of the entries in that range, or of those with the ascending `keys`.

        Raises:
            FileNotFoundError: The table is missing.
            DataError: The table is damaged.
        """
        offsets = compute_offsets(layout.unpack_integers(self.page_sizes))
        page_count = len(offsets) // 2
        shift = KEY_BITS - (page_count - 1).bit_length()
        numbers, pages = range(first_key >> shift, (last_key >> shift) + 1), {}
        queries = None if keys is None else keys >> self.suffix_bits
        for number, (data,) in self._read_pages(store, offsets, numbers):
            prefixes = decode_ascending(data) + (number << shift >> self.suffix_bits)
            if len(prefixes) and (queries is None or _has_common_value(prefixes, queries)):
                pages[page_count + number] = prefixes
        for number, columns in self._read_pages(store, offsets, list(pages)):
            entries = np.stack(list(map(layout.unpack_integers, columns)))
            entries[0] |= pages.pop(number) << self.suffix_bits
            if keys is None:
                yield entries[:, (first_key <= entries[0]) & (entries[0] <= last_key)]
            else:
                yield entries[:, _mark_members(entries[0], keys)]

    def _read_pages(
        self, store: Store | StoredRanges, offsets: IntArray, numbers: Sequence[int]
    ) -> Iterator[tuple[int, list[bytes]]]:
        name, indices = layout.get_lookup_name(self.object_hash), np.array(numbers, np.int64)
        gaps = offsets[indices[1:]] - offsets[indices[:-1] + 1]
        for part in filter(len, np.split(indices, np.flatnonzero(gaps > _MAX_SKIPPED_BYTES) + 1)):
            start = offsets.item(part[0])
            data = memoryview(store.read_range(name, start, offsets.item(part[-1] + 1)))
            for number in part.tolist():
                page, seed = data[offsets.item(number) - start :], self.checksum_seed + number
                yield number, layout.decode_object(page, list[bytes], name, seed)


def _mark_members(values: IntArray, members: IntArray) -> NDArray[np.bool_]:
    """Like `np.isin` for ascending `members`, which must not be empty."""
    return np.equal(members.take(members.searchsorted(values), mode="clip"), values)


def _has_common_value(page: IntArray, queries: IntArray) -> bool:
    queries = queries[queries.searchsorted(page[0]) : queries.searchsorted(page[-1], "right")]
    return bool(_mark_members(*sorted([queries, page], key=len)).any())


class TableTask(NamedTuple):
    """Stores a table, or several if its rows have many keys. A result is None for damaged keys.

    Attributes:
        precision_bits: A prefix page accepts one in two to this power of the absent keys.
    """

    spans: list[TableSpan]
    has_key_columns: bool
    precision_bits: int
    min_page_bits: int
    files: list[IndexedFile]  # Only for messages.

    @property
    def name(self) -> str:
        return f"{SCAN_DIRECTORY}/{compute_key(*self)}"

    @property
    def byte_count(self) -> int:
        return 8 * sum(span.stop - span.start for span in self.spans)

    def compute_results(self, context: TaskContext) -> list[LookupTable | None]:
        store, spans, tables = context.index_store, deque(self.spans), list[LookupTable | None]()
        while spans:
            try:
                table_spans, entries = self._pop_entries(store, spans)
            except (FileNotFoundError, DataError):
                return [*tables, None]
            tables.append(self._write_table(store, table_spans, *entries))
            del entries
        return tables

    def _write_table(
        self, store: Store, spans: list[TableSpan], keys: IntArray, tags: IntArray, rows: IntArray
    ) -> LookupTable:
        entry_bits = len(keys).bit_length()
        page_bits = max(entry_bits - _PAGE_ENTRY_BITS, self.min_page_bits)
        suffix_bits = max(0, KEY_BITS - max(page_bits, entry_bits + self.precision_bits))
        first_keys = np.arange(1 << page_bits) << KEY_BITS - page_bits
        prefix_pages, detail_pages = [], []
        bounds = pairwise([*keys.searchsorted(first_keys).tolist(), len(keys)])
        for first_key, (start, stop) in zip(first_keys.tolist(), bounds, strict=True):
            prefix_pages.append([encode_ascending(keys[start:stop] - first_key >> suffix_bits)])
            columns = keys[start:stop] & (1 << suffix_bits) - 1, tags[start:stop], rows[start:stop]
            detail_pages.append(list(map(layout.pack_integers, columns)))
        seed = int(compute_key(spans)[:15], 16)
        numbered_pages = enumerate(prefix_pages + detail_pages)
        pages = [layout.encode_object(page, seed + number) for number, page in numbered_pages]
        object_hash = xxh3_64_intdigest(data := b"".join(pages))
        store.write_object(layout.get_lookup_name(object_hash), data)
        sizes = layout.pack_integers(list(map(len, pages)))
        return LookupTable(object_hash, spans, len(keys), suffix_bits, sizes, seed)

    def _pop_entries(
        self, store: Store, pending_spans: deque[TableSpan]
    ) -> tuple[list[TableSpan], list[IntArray]]:
        """Return the spans of one table, and the columns of its sorted entries."""
        key_parts, row_parts, tag_parts = list[IntArray](), [], []
        spans, row_count, entry_count = list[TableSpan](), 0, 0
        while pending_spans and entry_count < _MAX_ENTRY_COUNT:
            spans.append(pending_spans.popleft())
            _, digest, start, stop = spans[-1]
            for _, keys in iterate_file_keys(store, digest, create_range(start, stop)):
                if self.has_key_columns:  # A row that cannot be decoded has no entry.
                    tag_parts.append(keys[:, SCHEMA_KEY].copy())
                    columns = [keys[:, ROW_KEY] * (keys[:, SCHEMA_KEY] != 0)]
                else:
                    tag_parts.append(keys @ _KEY_MULTIPLIERS & KEY_MASK)
                    columns = derive_lookup_keys(keys)
                for column in columns:
                    key_parts.append(column[rows := np.flatnonzero(column)])
                    row_parts.append((rows + row_count).astype(np.int32))
                    entry_count += len(rows)
                row_count += len(keys)
        keys, rows = np.concatenate(key_parts), np.concatenate(row_parts)
        del key_parts, row_parts
        return spans, self._sort_entries(spans, keys, rows, np.concatenate(tag_parts))

    def _sort_entries(
        self, spans: list[TableSpan], keys: IntArray, rows: IntArray, tags: IntArray
    ) -> list[IntArray]:
        """This overwrites `keys` and `rows`. `tags` has one for each row."""
        # Sorting the keys' high bits above their indices is several times as fast as `argsort`.
        index_mask = (1 << len(keys).bit_length()) - 1
        order = keys & ~index_mask
        order |= np.arange(len(keys))
        order.sort()
        is_tied = order[1:] ^ order[:-1] <= index_mask
        repeated = np.flatnonzero(np.append(is_tied, False) | np.append(False, is_tied))
        order &= index_mask
        order[repeated] = (tied := order[repeated])[keys[tied].argsort(kind="stable")]
        keys[:], rows[:] = keys[order], rows[order]
        del order
        values = np.stack([keys[repeated], tags[rows[repeated]]])
        if self.has_key_columns:  # One key in all rows would otherwise fill one join task.
            offsets = np.cumsum([span.stop - span.start for span in spans])
            values = np.vstack([values, offsets.searchsorted(rows[repeated], "right")])
            count = _MAX_DUPLICATE_COUNT
            surplus = repeated[count:][(values[:, count:] == values[:, :-count]).all(axis=0)]
            keys, rows = np.delete(keys, surplus), np.delete(rows, surplus)
            return [keys, tags[rows], rows]
        indices = np.flatnonzero((values[:, 1:] == values[:, :-1]).all(axis=0))
        entry_tags = np.zeros(len(keys), np.int64)
        entry_tags[repeated[indices]] = entry_tags[repeated[indices + 1]] = values[1, indices]
        return [keys, entry_tags, rows]


def write_table_list(store: Store, tables: Sequence[LookupTable]) -> int:
    """Return the value of `Root.lookup_hash`."""
    object_hash = xxh3_64_intdigest(data := layout.encode_object(tables))
    store.write_object(layout.get_lookup_name(object_hash), data)
    return object_hash


def read_table_list(store: Store, object_hash: int) -> list[LookupTable]:
    """Invert `write_table_list`. A list that is missing or damaged is empty."""
    with suppress(FileNotFoundError, DataError):
        if object_hash:
            name = layout.get_lookup_name(object_hash)
            return layout.decode_object(store.read_object(name), list[LookupTable], name)
    return []


def delete_unused_tables(store: Store) -> None:
    """Keep those of the latest build. The next build replaces a missing one."""
    names = {name for name, _ in store.list_objects(layout.LOOKUP_DIRECTORY)}
    list_hash = read_root(store).lookup_hash
    hashes = [list_hash, *(table.object_hash for table in read_table_list(store, list_hash))]
    names.difference_update(map(layout.get_lookup_name, hashes))
    store.delete_objects(filter(layout.INDEX_OBJECT_PATH.match, sorted(names)))
