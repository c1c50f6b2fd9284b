"""Writes one object of a shuffled copy, from the blocks that the scan found or staged."""

import tempfile
from collections.abc import Iterator, Sequence
from itertools import chain, pairwise
from typing import NamedTuple

import numpy as np
import zstandard

from exactstream.errors import DataError
from exactstream.formats.base import Block, IntArray, Payload, ReadOptions
from exactstream.formats.registry import Decoders
from exactstream.index import pages
from exactstream.index.fetch import ExtentFetcher
from exactstream.index.file_table import IndexedFile
from exactstream.index.layout import CopyGroup, IndexPage, get_copy_name
from exactstream.index.scan import ScannedFile, TaskContext, read_task_results
from exactstream.index.segment import LoadedPage
from exactstream.index.shuffled.blocks import TABLE_BYTES_PER_ROW, compute_block_seed, encode_block
from exactstream.index.shuffled.objects import BLOCK_TABLE_SUFFIX
from exactstream.index.shuffled.tombstones import GroupObjects
from exactstream.order.ragged import expand_ranges
from exactstream.order.row_ranges import RowRanges
from exactstream.order.shuffle import compute_offsets
from exactstream.threads import map_requests

MAX_BATCH_BYTES = 64 << 20  # The expected memory of the rows that are shuffled at once.
ROW_OVERHEAD_BYTES = 200  # The memory of a `bytes` object and of a row's entries in the arrays.
_COMPRESSION_LEVEL = 3


class GroupInput(NamedTuple):
    """A group to copy.

    Attributes:
        scan_results: For each file, the name of its scan task and its index in the results.
        byte_count: The expected memory of all rows.
        block_bytes: The decoded size at which a block ends.
    """

    group: CopyGroup
    files: list[IndexedFile]
    scan_results: list[tuple[str, int]]
    byte_count: int
    block_bytes: int
    columns: tuple[str, ...] | None


class CopyTask(NamedTuple):
    """Copies consecutive buckets. Its result is the packed page columns of the object's blocks."""

    source: GroupInput
    object_number: int

    @property
    def name(self) -> str:
        return get_copy_name(self.source.group.key, self.object_number) + BLOCK_TABLE_SUFFIX

    @property
    def files(self) -> Sequence[IndexedFile]:
        return self.source.files

    @property
    def byte_count(self) -> int:
        return sum(file.size for file in self.files) // self.source.group.object_count

    def compute_results(self, context: TaskContext) -> list[bytes]:
        group, number = self.source.group, self.object_number
        buckets, objects = group.list_buckets(number), GroupObjects(group, self.files)
        start, stop, store = buckets.start, buckets.stop, context.index_store
        batch_length = max(1, MAX_BATCH_BYTES * group.bucket_count // self.source.byte_count)
        name, values, reported_byte_count = get_copy_name(group.key, number), [], 0
        copier = _BucketCopier(self.source, objects, name, buckets, context)
        with tempfile.NamedTemporaryFile(prefix="exactstream-copy-") as file:
            for bounds in pairwise([*range(start, stop, batch_length), stop]):
                for data, row_count, decoded_size in copier.encode_blocks(range(*bounds)):
                    values.append((row_count, 0, decoded_size, file.tell(), len(data), 0, True))
                    file.write(data)
                byte_count = self.byte_count * (bounds[1] - start) // (stop - start)
                context.report_bytes(byte_count - reported_byte_count)
                reported_byte_count = byte_count
            table = np.array(values, np.int64).reshape(-1, pages.COLUMN_COUNT)
            # Erasing after encoding keeps the block lengths a function of the group's key.
            objects.upload_object(store, number, file, table, is_stored=False)
        return pages.pack_columns(table)


class _BucketCopier:
    """Holds the records of the scanned blocks that `buckets` need. Row IDs count from the group."""

    def __init__(
        self,
        source: GroupInput,
        objects: GroupObjects,
        object_name: str,
        buckets: range,
        context: TaskContext,
    ) -> None:
        self._source = source
        self._index_store = context.index_store
        self._object_name = object_name
        self._fetcher = ExtentFetcher(context.data_store, context.index_store)
        self._decoders = Decoders(ReadOptions(source.columns))
        self._group, self._file_offsets = objects.buckets, objects.file_offsets
        self._blocks = list(self._iterate_scanned_blocks(self._group.select_rows(buckets), context))
        self._block_starts = np.array([block.stored_position for block in self._blocks], np.int64)
        self._block_row_counts = np.array([block.row_count for block in self._blocks], np.int64)

    def encode_blocks(self, buckets: range) -> Iterator[tuple[bytes, int, int]]:
        """Yield the data, the row count and the decoded size of each block of `buckets`."""
        bounds = self._group.compute_bucket_offsets(np.arange(buckets.start, buckets.stop + 1))
        row_buckets = np.array(buckets).repeat(np.diff(bounds))
        row_ids = self._group.find_row_ids(np.arange(bounds[0], bounds[-1]), row_buckets)
        rows = self._read_rows(row_ids) if len(row_ids) else []
        file_numbers = self._file_offsets.searchsorted(row_ids, "right") - 1
        row_indices = row_ids - self._file_offsets[file_numbers]
        offsets = compute_offsets(np.fromiter(map(len, rows), np.int64) + TABLE_BYTES_PER_ROW)
        start, compressor = 0, zstandard.ZstdCompressor(_COMPRESSION_LEVEL)
        while start < len(rows):
            stop = int(offsets[:-1].searchsorted(offsets[start] + self._source.block_bytes))
            seed = compute_block_seed(self._object_name, bounds.item(0) + start, stop - start)
            part = slice(start, stop)
            data = encode_block(rows[part], file_numbers[part], row_indices[part], seed, compressor)
            yield data, stop - start, offsets.item(stop) - offsets.item(start)
            start = stop

    def _iterate_scanned_blocks(self, rows: RowRanges, context: TaskContext) -> Iterator[Block]:
        """Yield the blocks that hold any of `rows`. One task's results are in memory at a time."""
        source, loaded_name = self._source, ""
        results: list[ScannedFile] = []
        for file, (name, index), first_row_id in zip(
            source.files, source.scan_results, self._file_offsets.tolist(), strict=False
        ):
            if not file.row_count:
                continue
            if name != loaded_name:
                results = read_task_results(name, context.index_store, list[ScannedFile])
            loaded_name, scanned = name, results[index]
            blocks = scanned.get_blocks()
            page = IndexPage([scanned.describe_file(file.path, file.size)], [0], [first_row_id])
            page.records, page.columns = scanned.records, pages.pack_columns(blocks)
            offsets = first_row_id + compute_offsets(blocks[:, pages.ROW_COUNT])
            indices = np.diff(rows.count_rows_before(offsets)).nonzero()[0]
            yield from map(LoadedPage(page, first_row_id).get_block, indices.tolist())

    def _read_rows(self, row_ids: IntArray) -> list[bytes]:
        indices = np.unique(self._block_starts.searchsorted(row_ids, "right") - 1)
        starts, row_counts = self._block_starts[indices], self._block_row_counts[indices]
        is_adjacent = starts[1:] == (starts + row_counts)[:-1]
        is_adjacent &= ~np.isin(starts[1:], self._file_offsets)
        parts = np.split(indices, (~is_adjacent).nonzero()[0] + 1)
        runs = [[self._blocks[index] for index in part.tolist()] for part in parts]
        fetched = map_requests(self._fetch_run, runs, is_concurrent=self._fetcher.has_high_latency)
        rows: list[bytes] = []
        payloads = list(chain.from_iterable(fetched))[::-1]
        del fetched  # Each payload is then released as soon as its rows exist.
        for block in chain.from_iterable(runs):
            rows += self._decoders[block.file.format_name].encode_rows(block, payloads.pop())
        offsets = expand_ranges(starts, row_counts).searchsorted(row_ids)
        return [rows[offset] for offset in offsets.tolist()]

    def _fetch_run(self, blocks: list[Block]) -> list[Payload]:
        file = blocks[0].file
        try:
            return self._fetcher.fetch_blocks(blocks, self._decoders[file.format_name])
        except DataError as error:
            index = self._file_offsets.searchsorted(blocks[0].stored_position, "right") - 1
            self._index_store.delete_objects([self._source.scan_results[index][0]])
            raise DataError(
                f"{file.path!r} or its staged copy has changed since its scan; run this build again"
            ) from error
