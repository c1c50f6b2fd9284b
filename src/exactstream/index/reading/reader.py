"""An open index: segment sizes in memory, everything else read on demand."""

from __future__ import annotations

import re
import threading
from bisect import bisect_right
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from copy import copy
from dataclasses import replace
from functools import cached_property, lru_cache, partial
from itertools import compress, groupby
from typing import Any, NamedTuple, Self

import numpy as np
import zstandard

from exactstream.errors import ConfigurationError, DataError
from exactstream.formats.base import Block, IntArray, Payload, ReadOptions
from exactstream.formats.registry import Decoders
from exactstream.formats.row_table import ROW_ID, OpenBlocks, RowTable
from exactstream.formats.token_blocks import inspect_token_rows
from exactstream.index import layout
from exactstream.index.file_table import (
    IndexedFile,
    compute_file_offsets,
    decode_file_table,
    read_encoded_file_table,
    read_file_table,
)
from exactstream.index.history.matched_rows import load_inherited_values
from exactstream.index.pages import LoadedPage
from exactstream.index.reading.data_location import locate_data, select_data_store
from exactstream.index.reading.fetch import ExtentFetcher
from exactstream.index.reading.row_selection import IDENTITY_MAP, ExcludedRows, RowSelection
from exactstream.index.shuffled.blocks import DecodedBlock
from exactstream.index.shuffled.reader import CopyReader, create_tombstone_error
from exactstream.index.subsets import select_earlier_rows, select_subset
from exactstream.order.ragged import expand_ranges
from exactstream.order.row_ranges import RowRanges
from exactstream.order.settings import WHOLE_SUBSET, Partition
from exactstream.order.shuffle import compute_offsets
from exactstream.order.state import Exclusions
from exactstream.storage import Location, ObjectChangedError, StorageOptions, Store, open_store
from exactstream.storage.urls import copy_credentials

_CACHED_PAGE_BLOCK_COUNT = 1024  # For reads by row ID. A job's `BlockTable` holds its own pages.
_INDEX_OBJECT_BYTES = 12_000  # The Python objects of an index and its stores.
_COPIED_FILE_BYTES = 40  # A file's entries in `CopyLayout` and in the arrays of `CopyReader`.
_REPLACED_ROOT_NAME = re.compile(layout.get_replaced_root_name("([0-9a-f]+)"))


def open_index(
    index_location: Location,
    *,
    data_location: Location | None = None,
    storage_options: StorageOptions | None = None,
    read_options: ReadOptions | None = None,
    root_data: bytes | None = None,
) -> Index:
    """Open an index with one read, or with none if `root_data` is its stored root.

    `data_location` overrides the location that the index records.
    """
    index_store = open_store(index_location, storage_options)
    open_data_store = partial(_open_data_store, index_store, data_location, storage_options)
    try:
        root = read_root(index_store, root_data)
        data_store = open_data_store(root)
    except BaseException:
        index_store.close()
        raise
    return Index(
        root,
        index_store,
        data_store,
        read_options or ReadOptions(),
        open_data_store,
        storage_options,
    )


def _open_data_store(
    index_store: Store,
    data_location: Location | None,
    options: StorageOptions | None,
    root: layout.Root,
) -> Store:
    if data_location is None:
        data_location = locate_data(root, index_store, options)
    return open_store(data_location, options)


def _estimate_root_bytes(root: layout.Root) -> int:
    file_bytes = _COPIED_FILE_BYTES * root.file_count if root.copy else 0
    return _INDEX_OBJECT_BYTES + len(root.segment_row_counts) + len(root.inline_table) + file_bytes


@lru_cache(maxsize=8)
def _unpack_offsets(packed_counts: bytes) -> IntArray:
    return compute_offsets(layout.unpack_integers(packed_counts))


class IndexSnapshot(NamedTuple):
    """A picklable form of an open index, from which another process opens it without a read."""

    root: layout.Root
    location: str
    data_location: str
    read_options: ReadOptions
    subset_bounds: tuple[float, float]
    subset: RowRanges | None
    added_after: str
    exclusions: Exclusions | None
    list_url: str | None

    def open_index(self, options: StorageOptions | None) -> Index:
        index_store = open_store(self.location, options)
        open_data_store = partial(_open_data_store, index_store, self.data_location, options)
        stores = index_store, open_data_store(self.root)
        index = Index(self.root, *stores, self.read_options, open_data_store, options)
        index.selection = replace(
            index.selection,
            subset_bounds=self.subset_bounds,
            subset=self.subset,
            added_after=self.added_after,
        )
        index.list_url = self.list_url
        return _follow_partitions(index).exclude_rows(self.exclusions)


def _follow_partitions(index: Index) -> Index:
    from exactstream.index.reading.growing import follow_partitions

    return follow_partitions(index)


def read_root(store: Store, data: bytes | None = None) -> layout.Root:
    """Return the root of the index in `store`, which is read unless `data` holds it."""
    try:
        data = data or store.read_object(layout.ROOT_NAME)
    except FileNotFoundError:
        raise ConfigurationError(
            f"no index is at {store.location}: {layout.ROOT_NAME} does not exist; "
            "create it with `exactstream index DATA_LOCATION INDEX_LOCATION`"
        ) from None
    return layout.decode_object(data, layout.Root, f"{store.location}/{layout.ROOT_NAME}")


class Index:
    """Maps row IDs to blocks, and reads blocks. Every method is thread-safe.

    Attributes:
        fingerprint: Identifies the files' paths, content and block boundaries, but no location.
        has_token_rows: Whether the files are Megatron files or flat token arrays.
        is_detached: Whether it has a copy, and its location's latest build needs no data files.
        is_unfinished: Whether its build will publish further partitions. See `GrowingIndex`.
        copy_reader: The reader of the shuffled copy, if the index has one.
        root_byte_count: The approximate memory of an open index from which nothing is read.
        selection: The rows that a job's source may read. All others keep their row IDs.
        list_url: Has the credentials for compiled lists, whose stored locations lack them.
        is_awaited: Whether `poll_partition` waits for a publication.
    """

    is_awaited = False

    def __init__(
        self,
        root: layout.Root,
        index_store: Store,
        data_store: Store | Callable[[], Store],
        read_options: ReadOptions,
        open_data_store: Callable[[layout.Root], Store],
        storage_options: StorageOptions | None,
    ) -> None:
        self.location = index_store.location
        self.stores = [index_store] if callable(data_store) else [index_store, data_store]
        self.list_url: str | None = None
        self.fingerprint, self.generation = root.fingerprint, root.generation
        self.final_fingerprint, self.is_unfinished = root.final_fingerprint, root.is_unfinished
        self.final_file_count, self.stored_partitions = root.final_file_count, root.partitions
        self.row_count = root.row_count
        self.has_token_rows = root.token_row_count > 0
        self.has_copies, self.is_detached = root.sidecar_byte_count > 0, root.is_detached
        self.file_count = root.file_count
        self.block_count = root.block_count
        self.stored_byte_count = root.stored_byte_count
        self.decoded_byte_count = root.decoded_byte_count
        self.blocks_per_segment = root.blocks_per_segment
        self.segments_per_page = root.segments_per_page
        self._exclusions: Exclusions | None = None
        self._storage_options = storage_options
        self._root = root
        self.index_store = index_store
        self._data_store = data_store
        self._read_options = read_options
        self._open_data_store = open_data_store
        self._replaced_indexes: dict[str, Index] = {}
        self._replaced_indexes_lock = threading.Lock()
        self._table_byte_count, self._table_lock = 0, threading.Lock()
        page_length = max(1, root.blocks_per_segment * root.segments_per_page)
        self._pages = deque[tuple[int, LoadedPage]]((), _CACHED_PAGE_BLOCK_COUNT // page_length)
        self._decoders = Decoders(read_options)
        self.copy_reader = CopyReader(root.copy, index_store, read_options) if root.copy else None
        self.root_byte_count = _estimate_root_bytes(root)
        self.row_map = self.copy_reader.row_map if self.copy_reader else IDENTITY_MAP
        self.selection = RowSelection(root.row_count, self.row_map)
        self.edited_paths: list[str] = []  # Set with a subset. See `IndexedFile.is_edited`.

    @property
    def data_store(self) -> Store:
        """A replaced build finds its store at the first use, since that may be unreachable."""
        if callable(store := self._data_store):
            self._data_store = store = store()
            if store not in self.stores:  # Views share that list.
                self.stores.append(store)
        return store

    @property
    def data_location(self) -> str:
        return self.data_store.location

    @property
    def storage_options(self) -> StorageOptions:
        return self._storage_options or StorageOptions()

    @property
    def _fetcher(self) -> ExtentFetcher:
        return ExtentFetcher(self.data_store, self.index_store)

    @property
    def segment_row_offsets(self) -> IntArray:
        """The first stored position of each segment, followed by `row_count`.

        An index does not keep this array, because a worker reads few sources of a large mixture.
        """
        return _unpack_offsets(self._root.segment_row_counts)

    @property
    def segment_row_counts(self) -> IntArray:
        """The row count of each segment, all above 0."""
        return np.diff(self.segment_row_offsets)

    @property
    def has_high_latency(self) -> bool:
        """Whether to read concurrently. It can change: see `Store.has_high_latency`."""
        return (self.index_store if self.copy_reader else self._fetcher).has_high_latency

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the stores, which interrupts reads that are being retried."""
        for store in self.stores:
            store.close()

    def create_snapshot(self) -> IndexSnapshot:
        return IndexSnapshot(
            self._root,
            self.index_store.unredacted_location,
            self.data_store.unredacted_location,
            self._read_options,
            self.selection.subset_bounds,
            self.selection.subset,
            self.selection.added_after,
            self._exclusions,
            self.list_url,
        )

    def open_location(self, location: Location) -> Store:
        """Open another store with this index's options. It is closed together with the index."""
        if isinstance(location, str):
            location = copy_credentials(location, self.list_url)
        self.stores.append(store := open_store(location, self._storage_options))
        return store

    def set_subset(
        self,
        subset: tuple[float, float],
        added_after: str = "",
        file_table: bytes | None = None,
        earlier_file_table: bytes | None = None,
    ) -> None:
        """Limit `selection`, also in `find_build`. Call it first. It reads the omitted tables."""
        if (subset, added_after) == (WHOLE_SUBSET, "") or not self.row_count:
            return
        table = decode_file_table(file_table or self.encode_file_table(), self.location)
        files = load_inherited_values(table, self.index_store).files
        rows = select_subset(files, subset)
        if added_after:
            data = earlier_file_table or self._read_table(added_after)
            earlier = decode_file_table(data, f"{self.location}/tables/{added_after}/files")
            rows = rows.subtract_rows(select_earlier_rows(files, earlier.files))
            counts = np.diff(rows.count_rows_before(compute_file_offsets(files)))
            files = list(compress(files, counts)) if subset != WHOLE_SUBSET else []
        self.edited_paths = [f.path for f in files if f.is_edited or f.may_be_edited]
        self.selection = RowSelection(self.row_count, self.row_map, subset, rows, added_after)

    def _read_table(self, fingerprint: str) -> bytes:
        try:
            return self.index_store.read_object(layout.get_file_table_name(fingerprint))
        except FileNotFoundError:
            raise ConfigurationError(
                f"added_after={fingerprint!r} is the fingerprint of no build in {self.location}"
            ) from None

    def exclude_rows(self, exclusions: Exclusions | None) -> Index:
        """Return a view whose `selection` has `exclusions`. It shares this index's stores."""
        if exclusions is None:
            return self
        view, excluded = copy(self), ExcludedRows(exclusions, self.open_location, self.row_map)
        view.selection = replace(self.selection, excluded=excluded)
        view._exclusions = exclusions
        return view

    def find_build(self, fingerprint: str) -> Index | None:
        """Return the index with `fingerprint` that was built in this location, or None.

        For this index's own fingerprint, there is no I/O. An index that a later build replaced is
        read once, and is closed together with this one.
        """
        if fingerprint == self.fingerprint:
            return self
        if fingerprint == self.final_fingerprint:
            return _follow_partitions(self)
        with self._replaced_indexes_lock:
            if fingerprint not in self._replaced_indexes:
                name = layout.get_replaced_root_name(fingerprint)
                try:
                    data = self.index_store.read_object(name)
                except FileNotFoundError:
                    return None
                root = layout.decode_object(data, layout.Root, f"{self.location}/{name}")
                self._replaced_indexes[fingerprint] = self.open_build(root)
            return self._replaced_indexes[fingerprint]

    def list_builds(self) -> list[Index]:
        """Return this index and all that were replaced in its location."""
        infos = self.index_store.list_objects("tables")
        matches = filter(None, (_REPLACED_ROOT_NAME.fullmatch(info.name) for info in infos))
        fingerprints = {self.fingerprint, *(match[1] for match in matches)}
        return list(filter(None, map(self.find_build, sorted(fingerprints))))

    def list_partitions(self) -> tuple[Partition, ...]:
        """Return the published partitions that have rows in `selection`, and the last one."""
        if not (entries := self.stored_partitions):
            return ()
        stops = self.selection.rows.count_rows_before(np.array([e.row_count for e in entries], int))
        partitions = (
            Partition(stop, e.fingerprint, e is entries[-1] and not self.is_unfinished)
            for stop, e in zip(stops.tolist(), entries, strict=True)
        )
        pairs = zip(partitions, [0, *stops], strict=False)
        return tuple(p for p, start in pairs if p.stop > start or p.is_last)

    def poll_partition(self, number: int) -> Partition | None:
        """Return that entry of `list_partitions`, or None until it is read in the background."""
        return next(iter(self.list_partitions()[number:]), None)

    def load_partitions(self, partitions: Sequence[Partition]) -> None:
        """Make the rows of a phase's `partitions` readable. Raises `DataError` if they differ."""
        if self.list_partitions()[: len(partitions)] != tuple(partitions):
            raise DataError(
                f"{self.location} lacks the partitions that this job has read: {list(partitions)}"
            )

    def load_rows(self, row_ids: Sequence[int] | IntArray, *, are_numbers: bool = False) -> None:
        """Make rows of a later partition readable. Numbers count the rows of `selection`."""

    def get_finished_build(self, reason_to_wait: str = "") -> Index:
        """Return the build with all partitions. Without a reason, raise if it is unpublished."""
        return self

    def open_build(self, root: layout.Root) -> Index:
        """Return another build of this location, with the same stores and subset."""

        def find_data_store() -> Store:
            self.stores.append(recorded_store := self._open_data_store(root))
            return select_data_store(recorded_store, self.data_store, root, self.index_store)

        index = Index(
            root,
            self.index_store,
            self.data_store if root.data_location == self._root.data_location else find_data_store,
            self._read_options,
            self._open_data_store,
            self._storage_options,
        )
        index.list_url, index.is_detached = self.list_url, self.is_detached and bool(root.copy)
        index.set_subset(self.selection.subset_bounds, self.selection.added_after)
        return index

    def merge_page_reads(self, max_byte_count: float) -> int:
        """Have one read fetch all pages, if they fit `max_byte_count`. Return their bytes, or 0."""
        root = self._root
        byte_count = self._page_offsets.item(-1) * root.page_alignment
        if root.inline_table or len(root.table_first_pages) > 1 or byte_count > max_byte_count:
            return 0
        self._table_byte_count = byte_count
        return byte_count

    def read_page(self, page_number: int) -> LoadedPage:
        """Return the block records of `segments_per_page` segments, with at most one read.

        This also loads the part of each compiled exclusion list that covers their rows.
        """
        if excluded := self.selection.in_place_exclusions:
            excluded.load_pages(*self._page_positions[page_number : page_number + 2].tolist())
        return dict(self._pages).get(page_number) or self._read_page(page_number)

    def read_block_row_counts(self, segment_id: int) -> Sequence[int]:
        """Return the row count of each block of a segment, with at most one read."""
        page_number, segment_index = divmod(int(segment_id), self.segments_per_page)
        start = segment_index * self.blocks_per_segment
        return self.read_page(page_number).row_counts[start : start + self.blocks_per_segment]

    def fetch_blocks(self, blocks: Sequence[Block]) -> list[Payload]:
        """Read consecutive blocks with one path. Raises `DataError` if that file has changed.

        In a shuffled copy, this loads the parts of the compiled exclusion lists for their rows.
        """
        if not self.copy_reader:
            return self._fetcher.fetch_blocks(blocks, self._decoders[blocks[0].file.format_name])
        if excluded := self.selection.excluded:
            stop_position = blocks[-1].stored_position + blocks[-1].row_count
            excluded.load_pages(blocks[0].stored_position, stop_position)
        return self.copy_reader.fetch_blocks(blocks)

    def open_blocks(
        self, blocks: Sequence[Block], payloads: Sequence[Payload | None]
    ) -> Iterator[OpenBlocks]:
        """Like `BlockDecoder.open_blocks`. The rows also have their `ROW_ID`.

        A payload that is None is read just before its use, so that it is still in the CPU cache.
        """
        start, pairs = 0, zip(blocks, payloads, strict=True)
        for format_name, group in groupby(pairs, lambda pair: pair[0].file.format_name):
            if self.copy_reader:
                fetched = self.copy_reader.read_missing_payloads(group)
            else:
                fetched = self._fetcher.read_missing_payloads(group, self._decoders[format_name])
            for opened in (self.copy_reader or self._decoders[format_name]).open_blocks(fetched):
                if ROW_ID not in opened.rows:
                    part = blocks[start : (start := start + len(opened.byte_counts))]
                    ranges = [[b.stored_position for b in part], [b.row_count for b in part]]
                    opened.rows[ROW_ID] = expand_ranges(*np.array(ranges))
                if self.has_token_rows:
                    inspect_token_rows(opened.rows)
                yield opened

    def read_block(self, block: Block) -> RowTable:
        """Read and open one block."""
        return next(self.open_blocks([block], [None])).rows

    def find_stored_block(self, stored_position: int) -> Block:
        """Return the block that holds `stored_position`."""
        page_number = int(self._page_positions.searchsorted(stored_position, "right")) - 1
        page = self.read_page(page_number)
        row_offset = stored_position - self._page_positions.item(page_number)
        return page.get_block(int(np.cumsum(page.row_counts).searchsorted(row_offset, "right")))

    def find_block(self, row_id: int) -> Block:
        """Return the block that holds the row."""
        return self._find_row(row_id)[0]

    def _find_row(self, row_id: int) -> tuple[Block, IntArray]:
        """Return the row's block, and an array with its index in that block."""
        self._check_row_id(row_id)
        positions = self.row_map.find_stored_positions(np.array([row_id], np.int64))
        block = self.find_stored_block(positions.item())
        return block, positions - block.stored_position

    def read_row(self, row_id: int) -> dict[str, Any]:
        """Return one decoded row. A bad row raises its decoding error."""
        block, row_order = self._find_row(row_id)
        rows, errors = self.read_block(block).take_rows(row_order).decode_rows()
        if errors:
            raise errors[0]
        return dict(rows[0])

    def find_row_decoder(self, row_id: int, format_name: str) -> Callable[[bytes], Any] | None:
        """Return the function that decodes the row's stored bytes, if finding it needs no read.

        `format_name` is that of the row's file, or empty for the bytes of a shuffled copy.
        """
        from exactstream.formats.json_rows import JsonLinesDecoder

        if format_name:
            decoder = None if self.copy_reader else self._decoders[format_name]
            return decoder.decode_row if isinstance(decoder, JsonLinesDecoder) else None
        if not (reader := self.copy_reader):
            return None
        file_index = int(reader.row_map.file_row_offsets.searchsorted(row_id, "right")) - 1
        return reader.files[file_index].decode_row

    def read_row_bytes(self, row_id: int) -> bytes | None:
        """Return the line of a JSON Lines row without its line end, or None for another format."""
        from exactstream.formats.json_rows import JsonLinesDecoder, extract_copied_line

        block, row_order = self._find_row(row_id)
        file = self.copy_reader.locate_row(row_id)[0] if self.copy_reader else block.file
        if not isinstance(decoder := self._decoders[file.format_name], JsonLinesDecoder):
            return None
        (payload,) = self.fetch_blocks([block])
        if self.copy_reader:
            if (data := DecodedBlock(payload[0], block.row_count).get_row(row_order[0])) is None:
                raise create_tombstone_error(file.path)
            line = extract_copied_line(data)
        else:
            line = decoder.extract_lines(block, payload)[row_order[0]]
        return line.rstrip(b"\r\n")

    def locate_row(self, row_id: int, block: Block | None = None) -> tuple[str, int]:
        """Return the path of the row's file and its index there. Its `block` saves a read."""
        if self.copy_reader:
            self._check_row_id(row_id)
            file, row_index = self.copy_reader.locate_row(row_id)
            return file.path, row_index
        block = block or self.find_block(row_id)
        return block.path, block.first_row_index + row_id - block.stored_position

    def locate_rows(self, row_ids: Sequence[int] | IntArray) -> tuple[list[str], IntArray]:
        """Return the path of each row's file, and the row's index in that file."""
        ids = np.asarray(row_ids, np.int64)
        if len(ids):
            self._check_row_id(int(ids.min()))
            self._check_row_id(int(ids.max()))
        paths, offsets = self._file_paths_and_offsets
        file_indices = offsets.searchsorted(ids, "right") - 1
        return paths[file_indices].tolist(), ids - offsets[file_indices]

    def list_files(self) -> list[IndexedFile]:
        """Read the list of all files, in row ID order."""
        return read_file_table(self.index_store, self.fingerprint).files

    def encode_file_table(self) -> bytes:
        """Return the file list in the form that `describe_corpus_difference` takes."""
        return read_encoded_file_table(self.index_store, self.fingerprint)

    @cached_property
    def _file_paths_and_offsets(self) -> tuple[np.ndarray[Any, Any], IntArray]:
        files = self.list_files()
        return np.array([file.path for file in files], object), compute_file_offsets(files)

    @cached_property
    def _page_offsets(self) -> IntArray:
        return compute_offsets(layout.unpack_integers(self._root.page_sizes))

    @cached_property
    def _page_positions(self) -> IntArray:
        return np.append(self.segment_row_offsets[: -1 : self.segments_per_page], self.row_count)

    @cached_property
    def _inline_table(self) -> bytes:
        return self._root.inline_table and zstandard.decompress(self._root.inline_table)

    def _check_row_id(self, row_id: int) -> None:
        if not 0 <= row_id < self.row_count:
            raise ConfigurationError(f"row_id must be from 0 to {self.row_count - 1}, got {row_id}")

    def _read_page(self, page_number: int) -> LoadedPage:
        root = self._root
        table_number = bisect_right(root.table_first_pages, page_number) - 1
        table_offset = self._page_offsets.item(root.table_first_pages[table_number])
        start = (self._page_offsets.item(page_number) - table_offset) * root.page_alignment
        stop = (self._page_offsets.item(page_number + 1) - table_offset) * root.page_alignment
        name = layout.get_table_name(root.fingerprint, table_number)
        path = f"{self.location}/{name}"
        try:
            with self._table_lock:
                if self._table_byte_count and not self._inline_table:
                    table = self.index_store.read_range(name, 0, self._table_byte_count)
                    self._inline_table = table
            data = self._inline_table[start:stop] or self.index_store.read_range(name, start, stop)
        except (FileNotFoundError, ObjectChangedError) as error:
            raise layout.create_damage_error(path, "it is missing or truncated") from error
        seed = layout.get_page_seed(root.fingerprint, page_number)
        first_row_id = self._page_positions.item(page_number)
        try:
            columns = layout.decode_object(data, layout.IndexPage, path, seed)
        except DataError:
            vars(self).pop("_inline_table", None)  # A repeated read then reaches the store.
            raise
        page = LoadedPage(columns, first_row_id)
        self._pages.append((page_number, page))
        return page
