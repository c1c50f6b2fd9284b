"""Reads, opens and decodes the blocks of a shuffled copy."""

from bisect import bisect_right
from collections.abc import Iterable, Sequence
from functools import cached_property, partial
from itertools import chain, pairwise
from typing import Any

import numpy as np
import zstandard

from exactstream.errors import ConfigurationError, DataError
from exactstream.formats.base import (
    Block,
    BlockRows,
    DecodeCopiedRow,
    Extent,
    FileRecord,
    IntArray,
    Payload,
    ReadOptions,
)
from exactstream.formats.compressed import thread_state
from exactstream.formats.registry import Decoders
from exactstream.formats.row_table import (
    DecodedRows,
    FetchedBlocks,
    RowTable,
    StoreBuffer,
    open_table_rows,
    select_store,
)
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
    create_damage_error,
    extract_frame,
)
from exactstream.index.shuffled.row_map import ShuffledRowMap
from exactstream.order.shuffle import compute_offsets
from exactstream.storage import ObjectChangedError, Store

# A row's record has its start, its stop, its file's index (inverted for a tombstone) and its ID.
ROW_ID_COLUMN = 3
_READ_ATTEMPT_COUNT = 2


def create_tombstone_error(path: str) -> DataError:
    return DataError(
        f"a takedown has erased this row of {path!r} from the index. A job needs "
        f"Source(excluded_paths={[path]})"
    )


class CopiedFiles(dict[int, DecodeCopiedRow]):
    """The files of a copy. As a mapping, it gives the row decoder for a file's index."""

    def __init__(self, layout: CopyLayout, options: ReadOptions) -> None:
        self._layout = layout
        self._column_names = options.columns or layout.columns
        self._decoders = Decoders(ReadOptions(self._column_names, options.lists_as_numpy))

    def __missing__(self, file_index: int) -> DecodeCopiedRow:
        if file_index < 0:
            raise create_tombstone_error(self.get_record(~file_index).path)
        copied_columns = self._layout.columns
        if copied_columns and (missing := set(self._column_names or ()).difference(copied_columns)):
            raise ConfigurationError(
                f"columns includes {min(missing)!r}, but the index was built with "
                f"columns={list(copied_columns)}"
            )
        file = self.get_record(file_index)
        decode_row = self._decoders[file.format_name].create_row_decoder(file)
        return self.setdefault(file_index, decode_row)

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
    """Fetches a copy's blocks, and is their `RowCodec`. Every method is thread-safe."""

    def __init__(self, layout: CopyLayout, store: Store, options: ReadOptions) -> None:
        self.row_map = row_map = ShuffledRowMap(layout)
        self.files = CopiedFiles(layout, options)
        self._store = store
        self._groups = layout.groups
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
            key = self._groups[self._find_group(position)].key
            file = describe_copy_object(get_copy_name(key, number))
            extent = Extent(start, start + size, 0, True)
            blocks[block_id] = Block(file, position, 0, row_count, decoded_size, (extent,), b"")
        return blocks

    def fetch_blocks(self, blocks: Sequence[Block]) -> list[Payload]:
        """Read consecutive blocks of one object with one request."""
        name, starts = blocks[0].path, [block.extents[0].start for block in blocks]
        group_position = self._group_positions[self._find_group(blocks[0].stored_position)]
        seeds = [
            compute_block_seed(name, block.stored_position - group_position, block.row_count)
            for block in blocks
        ]
        read_range = partial(self._store.read_range, name)
        stop = blocks[-1].extents[0].stop
        parts = [slice(a - starts[0], b - starts[0]) for a, b in pairwise([*starts, stop])]
        for _ in range(_READ_ATTEMPT_COUNT):
            try:
                data = memoryview(read_range(starts[0], stop))
                pairs = zip(parts, seeds, strict=True)
                frames = [extract_frame(data[part], seed, read_range) for part, seed in pairs]
            except (FileNotFoundError, ObjectChangedError) as error:
                raise create_damage_error(self._store, name) from error
            if None not in frames:
                return [[frame] for frame in frames]
        raise create_damage_error(self._store, name, starts[frames.index(None)])

    def open_block(self, block: Block, payload: Payload, row_order: IntArray) -> BlockRows:
        return open_table_rows(self.open_tables, block, payload, row_order)

    def open_tables(self, blocks: FetchedBlocks, store_buffer: StoreBuffer) -> list[RowTable]:
        decompress, opened = thread_state.zstd_decompressor.decompress, []
        for key, block, payload in blocks:
            body, row_count = decompress(payload[0]), block.row_count
            table_size = TABLE_BYTES_PER_ROW * row_count
            table = np.frombuffer(body[:table_size], "<u4").reshape(3, row_count)
            content, offset = select_store(block, store_buffer)(key, memoryview(body)[table_size:])
            group = self._find_group(block.stored_position)
            opened.append((key, content, row_count, len(body), table, offset, group))
        keys, contents, row_counts, byte_counts, tables, offsets, groups = zip(*opened, strict=True)
        counts = np.array(row_counts)
        file_numbers, row_indices, sizes = np.concatenate(tables, axis=1, dtype=np.int64)
        sizes[is_tombstone := sizes == TOMBSTONE_SIZE] = 0
        starts = compute_offsets(sizes)[:-1]
        starts += (offsets - starts[counts.cumsum() - counts]).repeat(counts)
        file_offsets = self._group_file_offsets[list(groups)].repeat(counts)
        files = self._grouped_files[file_offsets + file_numbers]
        row_ids = self.row_map.file_row_offsets[files] + row_indices
        np.invert(files, out=files, where=is_tombstone)
        records = np.stack([starts, starts + sizes, files, row_ids], axis=1)
        return [RowTable(self, keys, contents, row_counts, byte_counts, records)]

    def decode_rows(self, contents: Sequence[Any], records: IntArray) -> DecodedRows:
        decoders, rows = self.files, []
        errors: dict[int, Exception] = {}
        for content, start, stop, file in zip(contents, *records.T[:3].tolist(), strict=True):
            try:
                rows.append(decoders[file](content[start:stop]))
            except ConfigurationError:
                raise
            except (ValueError, ArithmeticError) as error:
                error.__context__ = None  # Frames would keep the block alive in a cycle.
                errors[len(rows)] = error.with_traceback(None)
                rows.append(None)
        return rows, errors

    def _find_group(self, stored_position: int) -> int:
        return bisect_right(self._group_positions, stored_position) - 1
