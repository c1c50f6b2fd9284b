"""Writes one object of a shuffled copy, from the spool or from the blocks of the scan."""

import os
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import ExitStack
from itertools import chain, pairwise, starmap
from pathlib import Path
from typing import IO, NamedTuple, cast

import numpy as np

from exactstream.errors import DataError
from exactstream.formats.base import Block, IntArray, Payload, ReadOptions
from exactstream.formats.registry import Decoders
from exactstream.index import pages
from exactstream.index.building.listing import DataFile
from exactstream.index.building.scan import ScannedFile, scan_file
from exactstream.index.building.spool import SpooledFile, SpoolReader
from exactstream.index.building.tasks import TaskContext, read_task_results
from exactstream.index.file_table import IndexedFile, ScanOptions
from exactstream.index.keys.row_digests import RowHasher
from exactstream.index.layout import CopyGroup, IndexPage, encode_object, get_copy_name
from exactstream.index.pages import LoadedPage
from exactstream.index.reading.fetch import ExtentFetcher
from exactstream.index.retired_names import remove_counter
from exactstream.index.shuffled.blocks import (
    TABLE_BYTES_PER_ROW,
    compute_block_seed,
    create_compressor,
    encode_content,
)
from exactstream.index.shuffled.objects import BLOCK_TABLE_SUFFIX
from exactstream.index.shuffled.partitions import PackedRows, RowGatherer, RowPartitions
from exactstream.index.shuffled.tombstones import GroupObjects
from exactstream.order.ragged import expand_ranges
from exactstream.order.row_ranges import RowRanges
from exactstream.order.shuffle import compute_offsets, group_indices
from exactstream.storage import Store
from exactstream.storage.temporary_file import open_temporary_file
from exactstream.threads import map_requests

MAX_BATCH_BYTES = 64 << 20  # The expected memory of the rows that are shuffled at once.
# The decoded size of the scanned blocks that are fetched at once. The allocator keeps about one
# response for each of a store's threads, so larger reads multiply the resident memory.
_FETCH_BYTES = 8 << 20


class GroupInput(NamedTuple):
    """A group to copy.

    Attributes:
        scan_results: For each file, the name of its scan task and its index in the results.
        byte_count: The expected memory of all rows.
        block_bytes: The decoded size at which a block ends.
        withheld_files: By sidecar name, the files that each task scans again, with `options`.
        is_staged: Whether the scan results have the blocks of all files. If not, they are spooled.
    """

    group: CopyGroup
    files: list[IndexedFile]
    scan_results: list[tuple[str, int]]
    byte_count: int
    block_bytes: int
    options: ScanOptions
    withheld_files: dict[str, DataFile]
    is_staged: bool

    def list_tasks(self) -> list["CopyTask"]:
        return [CopyTask(self, number) for number in range(self.group.object_count)]


class CopyTask(NamedTuple):
    """Copies consecutive buckets. Its result is the packed page columns of the object's blocks."""

    source: GroupInput
    object_number: int
    spooled_files: Sequence[SpooledFile] = ()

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
        batch_length = -(-MAX_BATCH_BYTES * group.bucket_count // self.source.byte_count)
        values, reported_byte_count = [], 0
        bounds = np.array([*buckets[::batch_length], buckets.stop])
        batches = list(starmap(range, pairwise(bounds.tolist())))
        with (
            open_temporary_file() as spill_file,
            open_temporary_file() as file,
            ExitStack() as stack,
        ):
            batch_rows = self._iterate_batches(objects, batches, spill_file, context, stack)
            for index, batch in enumerate(batches):
                for data, row_count, size in self._encode_blocks(objects, batch, *next(batch_rows)):
                    values.append((row_count, 0, size, file.tell(), len(data), 0, True))
                    file.write(data)
                byte_count = self.byte_count * (index + 1) // len(batches)
                context.report_bytes(byte_count - reported_byte_count)
                reported_byte_count = byte_count
            table = np.array(values, np.int64).reshape(-1, pages.COLUMN_COUNT)
            # A takedown needs the table. The task counts as finished only with the object too.
            context.index_store.write_object(self.name, encode_object(pages.pack_columns(table)))
            # Erasing after encoding keeps the block lengths a function of the group's key.
            objects.upload_object(context.index_store, number, file, table)
        return pages.pack_columns(table)

    def _iterate_batches(
        self,
        objects: GroupObjects,
        batches: Sequence[range],
        spill_file: IO[bytes],
        context: TaskContext,
        resources: ExitStack,
    ) -> Iterator[tuple[PackedRows, RowRanges]]:
        """For each range of buckets, yield rows that include all of its own, and their IDs."""
        select_rows = objects.buckets.select_rows
        object_rows = select_rows(range(batches[0].start, batches[-1].stop))
        reader: SpoolReader | _ScannedRowReader
        if self.spooled_files:
            reader = SpoolReader(self.spooled_files, object_rows, resources)
            parts = list(map(select_rows, batches))
            max_byte_count = max(1.5 * reader.count_bytes(object_rows), MAX_BATCH_BYTES)
            sizes = list(map(reader.count_bytes, parts))
            if sum(sizes) <= max_byte_count and max(sizes) <= 2 * MAX_BATCH_BYTES:
                yield from map(reader.read_rows, parts)
                return
        else:
            reader = _ScannedRowReader(self.source, objects.file_offsets, context, resources)
        # A batch can need only a few rows of a scanned block. Spilling decodes each block once.
        partitions = RowPartitions(len(batches), spill_file)
        bounds = np.array([batches[0].start, *(batch.stop for batch in batches)])
        for rows, row_ids in reader.iterate_rows(object_rows):
            row_buckets = objects.buckets.find_row_buckets(row_ids)
            partitions.append_rows(rows, bounds.searchsorted(row_buckets, "right") - 1)
        yield from ((partitions.pop_rows(), select_rows(batch)) for batch in batches)

    def _encode_blocks(
        self, objects: GroupObjects, buckets: range, rows: PackedRows, packed_ids: RowRanges
    ) -> Iterator[tuple[bytes, int, int]]:
        """Yield the data, the row count and the decoded size of each block of `buckets`."""
        bounds = objects.buckets.compute_bucket_offsets(np.arange(buckets.start, buckets.stop + 1))
        row_buckets = np.array(buckets).repeat(np.diff(bounds))
        row_ids = objects.buckets.find_row_ids(np.arange(bounds[0], bounds[-1]), row_buckets)
        numbers = packed_ids.count_rows_before(row_ids)
        gatherer, sizes = RowGatherer(rows), rows.sizes[numbers]
        file_numbers = objects.file_offsets.searchsorted(row_ids, "right") - 1
        table = np.stack([file_numbers, row_ids - objects.file_offsets[file_numbers], sizes])
        offsets = compute_offsets(sizes + TABLE_BYTES_PER_ROW)
        name = get_copy_name(objects.group.key, self.object_number)
        start, compressor = 0, create_compressor()
        while start < len(row_ids):
            stop = int(offsets[:-1].searchsorted(offsets[start] + self.source.block_bytes))
            seed = compute_block_seed(name, bounds.item(0) + start, stop - start)
            content = gatherer.gather_rows(numbers[start:stop])
            data = encode_content(content, table[:, start:stop], seed, compressor)
            yield data, stop - start, offsets.item(stop) - offsets.item(start)
            start = stop


class _LocalSidecars:
    """Stands in for the index location, with temporary files that stay open with `resources`."""

    has_high_latency = False

    def __init__(self, location: str, resources: ExitStack) -> None:
        self.location, self._resources = location, resources
        self._files: dict[str, IO[bytes]] = {}

    def upload_file(self, name: str, source_path: str) -> None:
        file = self._resources.enter_context(Path(source_path).open("rb"))  # noqa: SIM115
        self._files[remove_counter(name)] = file

    def read_range(self, name: str, start: int, stop: int) -> bytes:
        if remove_counter(name) not in self._files:  # The file has changed since its first scan.
            raise FileNotFoundError(name)
        return os.pread(self._files[remove_counter(name)].fileno(), stop - start, start)


class _ScannedRowReader:
    """Reads a group's rows through the results of its scan. Row IDs count from the group."""

    def __init__(
        self, source: GroupInput, file_offsets: IntArray, context: TaskContext, resources: ExitStack
    ) -> None:
        self._source = source
        self._file_offsets = file_offsets
        self._index_store = context.index_store
        self._fetcher = ExtentFetcher(context.data_store, context.index_store)
        self._decoders = Decoders(ReadOptions(source.options.columns))
        sidecars = cast(Store, _LocalSidecars(context.index_store.location, resources))
        for file in source.withheld_files.values():
            scan_file(file, source.options, RowHasher({}), context.data_store, sidecars)
        self._local_fetcher = ExtentFetcher(context.data_store, sidecars)

    def iterate_rows(self, row_ids: RowRanges) -> Iterator[tuple[PackedRows, IntArray]]:
        """Yield the encoded rows of the blocks that hold any of `row_ids`, with ascending IDs."""
        blocks = list(self._iterate_blocks(row_ids))
        values = [(b.stored_position, b.row_count, b.decoded_byte_count) for b in blocks]
        starts, row_counts, sizes = np.array(values, np.int64).reshape(-1, 3).T
        is_run_start = ~np.isin(starts, starts + row_counts) | np.isin(starts, self._file_offsets)
        for indices in group_indices(sizes.cumsum() // _FETCH_BYTES):
            parts = np.split(indices, is_run_start[indices[1:]].nonzero()[0] + 1)
            runs = [[blocks[index] for index in part.tolist()] for part in parts]
            is_concurrent = self._fetcher.has_high_latency
            payloads = deque(
                chain(*map_requests(self._fetch_run, runs, is_concurrent=is_concurrent))
            )
            rows: list[bytes] = []
            for block in chain(*runs):
                decoder = self._decoders[block.file.format_name]
                rows += decoder.encode_rows(block, payloads.popleft())
            yield PackedRows.from_rows(rows), expand_ranges(starts[indices], row_counts[indices])

    def _iterate_blocks(self, row_ids: RowRanges) -> Iterator[Block]:
        """Yield the blocks that hold any of `row_ids`, with one task's results in memory."""
        source, loaded_name = self._source, ""
        results: list[ScannedFile] = []
        for file, (name, index), first_row_id in zip(
            source.files, source.scan_results, self._file_offsets.tolist(), strict=False
        ):
            if not file.row_count:
                continue
            if name != loaded_name:
                results = read_task_results(name, self._index_store, list[ScannedFile])
            loaded_name, scanned = name, results[index]
            blocks = scanned.get_blocks()
            page = IndexPage([scanned.describe_file(file.path, file.size)], [0], [first_row_id])
            page.records = scanned.records
            offsets = first_row_id + compute_offsets(blocks[:, pages.ROW_COUNT])
            indices = np.diff(row_ids.count_rows_before(offsets)).nonzero()[0]
            yield from map(LoadedPage(page, first_row_id, blocks).get_block, indices.tolist())

    def _fetch_run(self, blocks: list[Block]) -> list[Payload]:
        file = blocks[0].file
        is_local = file.sidecar_name in self._source.withheld_files
        fetcher = self._local_fetcher if is_local else self._fetcher
        try:
            return fetcher.fetch_blocks(blocks, self._decoders[file.format_name])
        except DataError as error:
            index = self._file_offsets.searchsorted(blocks[0].stored_position, "right") - 1
            self._index_store.delete_objects([self._source.scan_results[index][0]])
            raise DataError(
                f"{file.path!r} or its staged copy has changed since its scan; run this build again"
            ) from error
