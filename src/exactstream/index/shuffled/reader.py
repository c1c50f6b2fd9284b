"""Reads and opens the blocks of a shuffled copy."""

from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing
from functools import cached_property, partial
from itertools import chain, pairwise
from typing import NoReturn

import numpy as np
import zstandard

from exactstream.errors import ConfigurationError, DataError
from exactstream.formats.base import (
    Block,
    Extent,
    FetchedBlocks,
    FileRecord,
    IntArray,
    Payload,
    PendingBlocks,
    ReadOptions,
)
from exactstream.formats.compressed import thread_state
from exactstream.formats.registry import Decoders
from exactstream.formats.row_table import CODEC, ROW_ID, ByteRowCodec, OpenBlocks, create_column
from exactstream.index.layout import (
    CopyLayout,
    describe_copy_object,
    get_copy_name,
    unpack_integers,
)
from exactstream.index.shuffled.blocks import (
    TABLE_BYTES_PER_ROW,
    TOMBSTONE_SIZE,
    compute_block_seed,
    create_copy_damage_error,
    extract_frame,
)
from exactstream.index.shuffled.row_map import ShuffledRowMap
from exactstream.order.shuffle import compute_offsets
from exactstream.storage import ObjectChangedError, Store
from exactstream.storage.posix.store import SequentialReader

_READ_ATTEMPT_COUNT = 2


def create_tombstone_error(path: str) -> DataError:
    return DataError(
        f"a takedown has erased this row of {path!r} from the index. A job needs "
        f"Source(excluded_paths={[path]}), or the excluded_row_ids that remove-copies printed"
    )


def _raise_error(error: Exception, _data: bytes) -> NoReturn:
    raise error


class CopiedFiles(dict[int, ByteRowCodec]):
    """The files of a copy. It maps a file's index, inverted for a tombstone, to its codec."""

    def __init__(self, layout: CopyLayout, options: ReadOptions) -> None:
        self._layout = layout
        self._column_names = options.columns or layout.columns
        self._decoders = Decoders(ReadOptions(self._column_names, options.lists_as_numpy))

    def __missing__(self, file_index: int) -> ByteRowCodec:
        try:
            codec = self._create_codec(file_index)
        except (ConfigurationError, DataError) as error:  # A job may exclude the file.
            codec = ByteRowCodec(partial(_raise_error, error.with_traceback(None)))
        return self.setdefault(file_index, codec)

    def _create_codec(self, file_index: int) -> ByteRowCodec:
        if file_index < 0:
            raise create_tombstone_error(self.get_record(~file_index).path)
        copied_columns = self._layout.columns
        if copied_columns and (missing := set(self._column_names or ()).difference(copied_columns)):
            raise ConfigurationError(
                f"columns includes {min(missing)!r}, but the index was built with "
                f"columns={list(copied_columns)}"
            )
        file = self.get_record(file_index)
        return self._decoders[file.format_name].get_copy_codec(file)

    def get_record(self, file_index: int) -> FileRecord:
        text, offsets, format_ids = self._columns
        path = text[offsets[file_index] : offsets[file_index + 1]].decode()
        format_name, context = self._layout.formats[format_ids[file_index]]
        return FileRecord(path, 0, format_name, "", context)

    @cached_property
    def _columns(self) -> tuple[bytes, IntArray, IntArray]:
        layout = self._layout
        offsets = compute_offsets(unpack_integers(layout.path_sizes))
        return zstandard.decompress(layout.paths), offsets, unpack_integers(layout.file_formats)


class CopyReader:
    """Fetches and opens a copy's blocks. Every method is thread-safe."""

    def __init__(self, layout: CopyLayout, store: Store, options: ReadOptions) -> None:
        self.row_map = row_map = ShuffledRowMap(layout)
        self.files = CopiedFiles(layout, options)
        self._store = store
        self.groups = layout.groups
        self._group_positions: list[int] = row_map.group_positions.tolist()
        # The indices of the first group's files, then those of the second, and so on.
        self._grouped_files = row_map.file_groups.argsort(kind="stable")
        self._group_file_offsets = compute_offsets(np.bincount(row_map.file_groups))

    def locate_row(self, row_id: int) -> tuple[FileRecord, int]:
        """Return the row's data file, and its index in that file."""
        offsets = self.row_map.file_row_offsets
        file_index = int(offsets.searchsorted(row_id, "right")) - 1
        return self.files.get_record(file_index), row_id - offsets.item(file_index)

    def encode_record(self, block_id: int, block: Block) -> list[int]:
        """Return the integers with which a checkpoint spares a resume the block's index page."""
        number, (extent,) = int(block.path.rpartition("/")[2]), block.extents
        sizes = (block.row_count, block.decoded_byte_count, extent.stop - extent.start)
        return [block_id, block.stored_position, number, extent.start, *sizes]

    def decode_records(self, records: Iterable[list[int]]) -> dict[int, Block]:
        """Return the blocks, by ID, of lists of concatenated results of `encode_record`."""
        blocks, matrix = {}, np.fromiter(chain.from_iterable(records), np.int64).reshape(-1, 7)
        for block_id, position, number, start, row_count, decoded_size, size in matrix.tolist():
            key = self.groups[self._find_group(position)].key
            file = describe_copy_object(get_copy_name(key, number))
            extent = Extent(start, start + size, 0, True)
            blocks[block_id] = Block(file, position, 0, row_count, decoded_size, (extent,), b"")
        return blocks

    def fetch_blocks(self, blocks: Sequence[Block]) -> list[Payload]:
        """Read consecutive blocks of one object with one request."""
        return self._read_frames(blocks, self._store)

    def read_missing_payloads(self, blocks: PendingBlocks) -> FetchedBlocks:
        """See `ExtentFetcher.read_missing_payloads`."""
        with closing(SequentialReader(self._store)) as reader:
            for block, payload in blocks:
                yield block, payload or self._read_frames([block], reader)[0]

    def _read_frames(
        self, blocks: Sequence[Block], reader: Store | SequentialReader
    ) -> list[Payload]:
        name, starts = blocks[0].path, [block.extents[0].start for block in blocks]
        group_position = self._group_positions[self._find_group(blocks[0].stored_position)]
        seeds = [
            compute_block_seed(name, block.stored_position - group_position, block.row_count)
            for block in blocks
        ]
        read_range = partial(reader.read_range, name)
        stop = blocks[-1].extents[0].stop
        parts = [slice(a - starts[0], b - starts[0]) for a, b in pairwise([*starts, stop])]
        for _ in range(_READ_ATTEMPT_COUNT):
            try:
                data = memoryview(read_range(starts[0], stop))
                pairs = zip(parts, seeds, strict=True)
                frames = [extract_frame(data[part], seed, read_range) for part, seed in pairs]
            except (FileNotFoundError, ObjectChangedError) as error:
                raise create_copy_damage_error(self._store, name) from error
            if None not in frames:
                # Copies let each block release its memory alone.
                return [[bytes(f or b"")] for f in frames] if len(frames) > 1 else [frames]
        raise create_copy_damage_error(self._store, name, starts[frames.index(None)])

    def open_blocks(self, blocks: FetchedBlocks) -> Iterator[OpenBlocks]:
        """Like `BlockDecoder.open_blocks`. The rows also have their `ROW_ID`."""
        decompress = thread_state.zstd_decompressor.decompress
        opened = [(decompress(data[0]), b.row_count, b.stored_position) for b, data in blocks]
        bodies, row_counts, positions = zip(*opened, strict=True)
        tables = [np.ndarray((3, row_count), "<u4", body) for body, row_count, _ in opened]
        file_numbers, row_indices, sizes = np.concatenate(tables, axis=1)
        groups, counts = list(map(self._find_group, positions)), np.array(row_counts)
        files = self._grouped_files[self._group_file_offsets[groups].repeat(counts) + file_numbers]
        row_ids = self.row_map.file_row_offsets[files] + row_indices
        is_erased = sizes == TOMBSTONE_SIZE
        files[is_erased], sizes[is_erased] = ~files[is_erased], 0
        offsets = compute_offsets(sizes)
        shifts = TABLE_BYTES_PER_ROW * counts - offsets[counts.cumsum() - counts]
        starts = offsets[:-1] + shifts.repeat(counts)
        result = create_column(bodies, counts, starts, starts + sizes)
        codecs = map(self.files.__getitem__, files.tolist())
        result.rows.update({CODEC: np.fromiter(codecs, object, len(files)), ROW_ID: row_ids})
        yield result

    def _find_group(self, stored_position: int) -> int:
        return bisect_right(self._group_positions, stored_position) - 1
