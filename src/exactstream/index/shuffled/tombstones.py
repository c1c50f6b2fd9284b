"""Erases rows from the objects of shuffled copies. See journal/copy-takedown.md.

A *tombstone* replaces a row's content. Its block keeps its offset and length, so the pages, the
fingerprint and all checkpoints stay valid, and a job can read either version of the object.
"""

import shutil
from collections.abc import Iterator, Sequence
from typing import IO, NamedTuple

import numpy as np

from exactstream.errors import DataError
from exactstream.index import layout, pages
from exactstream.index.file_table import IndexedFile, compute_file_offsets
from exactstream.index.shuffled import blocks
from exactstream.index.shuffled.buckets import GroupBuckets
from exactstream.index.shuffled.objects import BLOCK_TABLE_SUFFIX, unpack_block_table
from exactstream.index.subsets import compute_subset_chunks
from exactstream.index.tombstone_list import Tombstones, read_tombstones
from exactstream.order.row_ranges import RowRanges
from exactstream.order.shuffle import IntArray
from exactstream.storage import Store, open_object
from exactstream.storage.temporary_file import open_temporary_file

_DOWNLOAD_CHUNK_BYTES = 8 << 20


class StoredRow(NamedTuple):
    file_id: int
    row_index: int
    content: bytes


class _DecodedBlock(NamedTuple):
    start: int
    data: bytes
    seed: int
    contents: list[bytes | None]
    row_table: IntArray
    selected: list[int]  # Indices into `contents`.


def locate_file_rows(files: Sequence[IndexedFile], rows: Tombstones) -> RowRanges:
    """Convert `rows` to row IDs that count from the first of `files`."""
    offsets = compute_file_offsets(files)
    parts = [
        rows[file.file_id].bounds.clip(max=file.row_count) + offsets[index]
        for index, file in enumerate(files)
        if file.file_id in rows
    ]
    return RowRanges(*np.concatenate(parts).reshape(-1, 2).T) if parts else RowRanges()


class BlockTableError(DataError):
    """An object exists, but its block table is missing or damaged."""


class GroupObjects:
    """The objects of one group, whether or not a build uses it. Row IDs count from the group."""

    def __init__(self, group: layout.CopyGroup, files: Sequence[IndexedFile]) -> None:
        self.group, self.files = group, files
        self.buckets = GroupBuckets(group.key, compute_subset_chunks(files), group.bucket_count)
        self.file_offsets = compute_file_offsets(files)

    def locate_tombstones(self, tombstones: Tombstones, object_number: int) -> RowRanges:
        """Return the IDs of the erased rows in one object."""
        if not (rows := locate_file_rows(self.files, tombstones)).row_count:
            return rows
        object_rows = self.buckets.select_rows(self.group.list_buckets(object_number))
        return rows.subtract_rows(rows.subtract_rows(object_rows))

    def erase_stored_rows(self, store: Store, object_number: int) -> bool:
        """Atomically replace an object that lacks a recorded tombstone. Return whether it did."""
        with open_temporary_file() as file:
            if (table := self._download_object(store, object_number, file)) is None:
                return False
            return self.upload_object(store, object_number, file, table, is_stored=True)

    def iterate_stored_rows(
        self, store: Store, object_number: int, rows: Tombstones
    ) -> Iterator[StoredRow]:
        """Download an object, and yield those of `rows` whose content it holds."""
        with open_temporary_file() as file:
            if (table := self._download_object(store, object_number, file)) is None:
                return
            for block in self._select_blocks(store, object_number, file, table, rows):
                for i in block.selected:
                    number, row_index, _ = block.row_table[:, i].tolist()
                    yield StoredRow(self.files[number].file_id, row_index, block.contents[i] or b"")

    def _download_object(
        self, store: Store, object_number: int, file: IO[bytes]
    ) -> IntArray | None:
        """Copy an object to `file`. Return its block table, or None if the object is absent."""
        name = layout.get_copy_name(self.group.key, object_number)
        try:
            size = store.get_object_size(name)
        except FileNotFoundError:
            return None
        try:
            data = store.read_object(name + BLOCK_TABLE_SUFFIX)
            table = unpack_block_table(layout.decode_object(data, list[bytes], name))
        except (FileNotFoundError, DataError) as error:
            raise BlockTableError(f"{store.location}/{name} has no intact block table") from error
        with open_object(store, name, size) as stream:
            shutil.copyfileobj(stream, file, _DOWNLOAD_CHUNK_BYTES)
        return table

    def upload_object(
        self, store: Store, object_number: int, file: IO[bytes], table: IntArray, is_stored: bool
    ) -> bool:
        """Store `file` with the recorded tombstones. If it `is_stored`, only a change is uploaded.

        An upload overwrites the work of a takedown that began during it, so the list is read again.
        Returns whether anything was uploaded.
        """
        is_uploaded = False
        while self._erase_local_rows(store, object_number, file, table) or not is_stored:
            file.flush()
            store.upload_file(layout.get_copy_name(self.group.key, object_number), file.name)
            is_stored = is_uploaded = True
        return is_uploaded

    def _erase_local_rows(
        self, store: Store, object_number: int, file: IO[bytes], table: IntArray
    ) -> bool:
        """Apply the recorded tombstones to an object in `file`. Return whether it has changed."""
        compressor, is_changed = blocks.create_compressor(), False
        for block in self._select_blocks(store, object_number, file, table, read_tombstones(store)):
            for index in block.selected:
                block.contents[index], block.row_table[2, index] = None, blocks.TOMBSTONE_SIZE
            data = blocks.encode_block(block.contents, block.row_table, block.seed, compressor)
            blocks.replace_block(file, block.start, block.data, data)
            is_changed = True
        return is_changed

    def _select_blocks(
        self, store: Store, object_number: int, file: IO[bytes], table: IntArray, rows: Tombstones
    ) -> Iterator[_DecodedBlock]:
        """Yield the blocks of the object in `file` that hold the content of any of `rows`."""
        if not (row_ids := self.locate_tombstones(rows, object_number)).row_count:
            return

        def read_range(start: int, stop: int) -> bytes:
            file.seek(start)
            return file.read(stop - start)

        name = layout.get_copy_name(self.group.key, object_number)
        first_bucket = self.group.list_buckets(object_number).start
        offset = self.buckets.compute_bucket_offsets(np.array([first_bucket])).item()
        extents = table[:, [pages.ROW_COUNT, pages.START, pages.SIZE]]
        for row_count, start, size in extents.tolist():
            seed = blocks.compute_block_seed(name, offset, row_count)
            offset += row_count
            block = read_range(start, start + size)
            if (frame := blocks.extract_frame(block, seed, read_range)) is None:
                raise blocks.create_copy_damage_error(store, name, start)
            contents, row_table = blocks.decode_block(frame, row_count)
            is_selected = row_ids.contains_rows(self.file_offsets[row_table[0]] + row_table[1])
            selected = [i for i in is_selected.nonzero()[0].tolist() if contents[i] is not None]
            if selected:
                yield _DecodedBlock(start, block, seed, contents, row_table, selected)
