"""Performs the scheduler's reads, opens its blocks and decodes their rows."""

import logging
import pickle
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import partial
from itertools import groupby
from typing import Any

import numpy as np

from exactstream.formats.arena import Arena
from exactstream.formats.base import Payload
from exactstream.formats.row_table import DecodedRows, RowCodec, RowTable
from exactstream.index import Block, Index
from exactstream.index.shuffled.reader import ROW_ID_COLUMN
from exactstream.order.ragged import EMPTY_INTEGERS, expand_ranges, extend_array
from exactstream.order.shuffle import IntArray, compute_offsets, group_indices
from exactstream.reading.block_cache import EXTRACTED, OPEN, BlockCache
from exactstream.reading.read_queue import ReadRequest
from exactstream.reading.row_batch import create_object_array
from exactstream.storage.posix import keep_files_open

_EXTRACTED_ROW_BYTES = 100  # A `bytes` header and a dict entry.

logger = logging.getLogger(__name__)


class _ExtractedRows(dict[int, Any]):
    """By row index, a pickled row, its error, or a function that reads it again."""

    row_ids: dict[int, int]  # By row index.

    def __getitem__(self, row_index: int) -> Any:
        """Return the row's error, or a function that returns a new copy of the row."""
        value = super().__getitem__(row_index)
        return partial(pickle.loads, value) if type(value) is bytes else value


@dataclass(slots=True)
class _CodecRecords:
    """The row records of all open blocks with one codec, and of some that were closed since."""

    codec: RowCodec
    records: IntArray
    count: int = 0


class BlockReader:
    """Owns the contents of a `BlockCache`. Only the prefetch thread calls it."""

    def __init__(self, indexes: Mapping[int, Index], cache: BlockCache) -> None:
        """The keys of `indexes` are source indices."""
        self._indexes = indexes
        self._cache = cache
        self._has_warned = False
        self._arena = Arena()  # Its owners are the entries that have a codec ID.
        self._codec_ids: dict[RowCodec, int] = {}
        self._codecs: list[_CodecRecords] = []
        # By entry ID, for open blocks. The codec ID is -1 if the format has no `RowTable`.
        self._entry_codec_ids = self._first_records = self._row_counts = EMPTY_INTEGERS

    def prepare_read(self, request: ReadRequest) -> Callable[[], Any]:
        """Return a function that any thread may call for the result or the error of `request`."""
        index, blocks = self._indexes[request.source_index], self._cache.blocks[request.entry_ids]

        def read_request() -> Any:
            try:
                with request.priority.apply_to_reads():
                    if request.page_id is not None:
                        return index.read_page(request.page_id)
                    return index.fetch_blocks(blocks.tolist())
            except Exception as error:
                return error

        return read_request

    def get_block(self, entry_id: int) -> Block:
        block: Block = self._cache.blocks[entry_id]
        return block

    def open_blocks(self, entry_ids: IntArray) -> None:
        """Open stored blocks, and read and open absent ones."""
        cache = self._cache
        self._entry_codec_ids = extend_array(self._entry_codec_ids, len(cache.states))
        self._first_records = extend_array(self._first_records, len(cache.states))
        self._row_counts = extend_array(self._row_counts, len(cache.states))
        closed_ids = ((cache.states != OPEN) & (self._entry_codec_ids >= 0)).nonzero()[0]
        self._entry_codec_ids[closed_ids] = -1
        for entry_id in closed_ids.tolist():
            self._arena.release_buffers(entry_id)
        entry_ids = entry_ids[cache.keys[entry_ids].argsort()]  # Each file is then opened once.
        byte_counts = cache.decoded_sizes.copy()
        with keep_files_open():
            for (source, format_name), group in groupby(entry_ids.tolist(), self._get_format):
                index = self._indexes[source]
                blocks = self._iterate_payloads(index, group)
                if open_tables := index.get_table_opener(format_name):
                    for table in open_tables(blocks, self._arena.store_buffer):
                        byte_counts[list(table.keys)] = self._add_table(table)
                else:
                    for entry_id, _, payload in blocks:
                        cache.contents[entry_id] = payload
        cache.set_state(entry_ids, OPEN, byte_counts[entry_ids])

    def decode_rows(self, entry_ids: IntArray, row_indices: IntArray) -> DecodedRows:
        """Return new objects for rows of open blocks, and for planned rows of extracted ones."""
        states = self._cache.states
        self._entry_codec_ids = extend_array(self._entry_codec_ids, len(states))
        codec_ids = self._entry_codec_ids[entry_ids]
        groups = np.where((states[entry_ids] == OPEN) & (codec_ids >= 0), codec_ids, ~entry_ids)
        if len(groups) and (groups == groups[0]).all():
            return self._decode_group(groups.item(0), entry_ids, row_indices)
        rows, errors = np.empty(len(groups), object), {}
        for offsets in group_indices(groups):
            group = groups.item(offsets[0])
            values, failed = self._decode_group(group, entry_ids[offsets], row_indices[offsets])
            rows[offsets] = create_object_array(values)
            errors.update({offsets.item(i): error for i, error in failed.items()})
        return rows.tolist(), errors

    def find_row_ids(self, source: int, entry_ids: IntArray, row_indices: IntArray) -> IntArray:
        """Return the IDs of one source's rows. The other arguments are as for `decode_rows`."""
        cache = self._cache
        if (codec := self._indexes[source].copy_reader) is None:
            positions = [block.stored_position for block in cache.blocks[entry_ids]]
            return row_indices + np.array(positions, np.int64)
        row_ids, is_open = np.empty_like(row_indices), cache.states[entry_ids] == OPEN
        record_indices = self._first_records[entry_ids[is_open]] + row_indices[is_open]
        records = self._codecs[self._codec_ids[codec]].records
        row_ids[is_open] = records[record_indices, ROW_ID_COLUMN]
        for i in (~is_open).nonzero()[0].tolist():
            row_ids[i] = cache.contents[entry_ids[i]].row_ids[row_indices.item(i)]
        return row_ids

    def extract_block(self, entry_id: int, row_indices: IntArray) -> None:
        """Close a block, and keep the rows at `row_indices` in pickled form."""
        if not self._has_warned:
            self._has_warned = True
            logger.warning(
                "This worker's open blocks exceed PrefetchOptions.max_bytes, so some are read more "
                "than once. Raise it, use more workers, or index with a smaller block_bytes"
            )
        row_indices, source = np.unique(row_indices), self._cache.get_source_index(entry_id)
        entry_ids, index = np.full(len(row_indices), entry_id), self._indexes[source]
        row_ids = self.find_row_ids(source, entry_ids, row_indices)
        extracted, byte_count = _ExtractedRows(), _EXTRACTED_ROW_BYTES * len(row_ids)
        extracted.row_ids = dict(zip(row_indices.tolist(), row_ids.tolist(), strict=True))
        if excluded := index.selection.excluded:  # They can be tombstones, which do not decode.
            positions = self.get_block(entry_id).stored_position + row_indices
            row_indices = row_indices[~excluded.contains_rows(row_ids, positions)]
        rows, errors = self.decode_rows(entry_ids[: len(row_indices)], row_indices)
        for row_index, row in zip(row_indices.tolist(), rows, strict=True):
            try:
                extracted[row_index] = data = pickle.dumps(row, protocol=5)
                byte_count += len(data)
            except RecursionError:
                extracted[row_index] = partial(index.read_row, extracted.row_ids[row_index])
        extracted.update({row_indices.item(offset): error for offset, error in errors.items()})
        self._cache.extract_block(entry_id, extracted, byte_count)

    def _decode_group(self, group: int, entry_ids: IntArray, row_indices: IntArray) -> DecodedRows:
        """Decode rows of the codec with ID `group`, or, if that is negative, of entry `~group`."""
        cache = self._cache
        if group >= 0:
            table = self._codecs[group]
            records = table.records.take(self._first_records[entry_ids] + row_indices, axis=0)
            return table.codec.decode_rows(cache.contents.take(entry_ids).tolist(), records)
        block, content = cache.blocks[~group], cache.contents[~group]
        if cache.states[~group] != EXTRACTED:
            index = self._indexes[cache.get_source_index(~group)]
            return index.open_block(block, content, row_indices).decode_rows(0, len(row_indices))
        values = [content[row_index] for row_index in row_indices.tolist()]
        errors = {i: value for i, value in enumerate(values) if isinstance(value, Exception)}
        return [None if i in errors else load_row() for i, load_row in enumerate(values)], errors

    def _get_format(self, entry_id: int) -> tuple[int, str]:
        return self._cache.get_source_index(entry_id), self._cache.blocks[entry_id].file.format_name

    def _iterate_payloads(
        self, index: Index, entry_ids: Iterable[int]
    ) -> Iterator[tuple[int, Block, Payload]]:
        """Take or read each payload on demand, so that it is opened while in the CPU cache."""
        blocks, contents = self._cache.blocks, self._cache.contents
        for entry_id in entry_ids:
            block, payload = blocks[entry_id], contents[entry_id]
            contents[entry_id] = None
            yield entry_id, block, index.fetch_block(block) if payload is None else payload

    def _add_table(self, added: RowTable) -> IntArray:
        """Keep the contents and records of open blocks. Return the memory of each block."""
        codec, entry_ids, row_counts = added.codec, np.array(added.keys), np.array(added.row_counts)
        if (codec_id := self._codec_ids.setdefault(codec, len(self._codecs))) == len(self._codecs):
            self._codecs.append(_CodecRecords(codec, added.records[:0].copy()))
        table, offsets = self._codecs[codec_id], compute_offsets(row_counts)
        if table.count + offsets[-1] > len(table.records):
            self._compact_records(codec_id, offsets.item(-1))
        offsets += table.count
        table.records[table.count : offsets[-1]] = added.records
        table.count, self._entry_codec_ids[entry_ids] = offsets.item(-1), codec_id
        self._first_records[entry_ids], self._row_counts[entry_ids] = offsets[:-1], row_counts
        self._cache.contents[entry_ids] = create_object_array(added.contents)
        byte_counts: IntArray = row_counts * (3 * added.records[0].nbytes // 2) + added.byte_counts
        return byte_counts

    def _compact_records(self, codec_id: int, added_count: int) -> None:
        """Drop the records of closed blocks, and make room for at least `added_count` more."""
        table = self._codecs[codec_id]
        entry_ids = (self._entry_codec_ids == codec_id).nonzero()[0]
        row_counts = self._row_counts[entry_ids]
        kept = table.records.take(expand_ranges(self._first_records[entry_ids], row_counts), axis=0)
        table.records, table.count = (
            extend_array(kept, 3 * (len(kept) + added_count) // 2),
            len(kept),
        )
        self._first_records[entry_ids] = compute_offsets(row_counts)[:-1]
