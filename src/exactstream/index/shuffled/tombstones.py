"""Erases rows from the objects of shuffled copies. See journal/copy-takedown.md.

A *tombstone* replaces a row's content. Its block keeps its offset and length, so the pages, the
fingerprint and all checkpoints stay valid, and a job can read either version of the object.
"""

import threading
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import IO, NamedTuple

import numpy as np

from exactstream.errors import DataError
from exactstream.index import layout, pages
from exactstream.index.deletion.tombstone_list import Tombstones, read_tombstones
from exactstream.index.file_table import IndexedFile, compute_file_offsets
from exactstream.index.shuffled import blocks
from exactstream.index.shuffled.buckets import GroupBuckets
from exactstream.index.shuffled.objects import read_block_table
from exactstream.index.subsets import compute_subset_chunks
from exactstream.order.row_ranges import RowRanges
from exactstream.order.shuffle import IntArray, compute_offsets
from exactstream.storage import Store
from exactstream.storage.base import BYTES_PER_LATENCY, ObjectChangedError
from exactstream.storage.object_editor import ObjectEditor

_ReadRange = Callable[[int, int], bytes]
_MAX_ATTEMPT_COUNT = 4  # Of an edit, while other writers replace the object.


class StoredRow(NamedTuple):
    file_id: int
    row_index: int
    content: bytes


class _SelectedBlock(NamedTuple):
    start: int
    data: bytes
    seed: int
    rows: blocks.DecodedBlock
    indices: IntArray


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
        return self.select_object_rows(locate_file_rows(self.files, tombstones), object_number)

    def select_object_rows(self, rows: RowRanges, object_number: int) -> RowRanges:
        if not rows.row_count:
            return rows
        object_rows = self.buckets.select_rows(self.group.list_buckets(object_number))
        return rows.subtract_rows(rows.subtract_rows(object_rows))

    def erase_stored_rows(
        self, store: Store, object_number: int, rows: RowRanges, limit: threading.Semaphore
    ) -> bool:
        """Atomically replace an object if it holds any of `rows`. Return whether it did.

        Where no takedown can abort an upload, it overwrites the work of one that began during it,
        so the list of tombstones is read again. `limit` is the `download_limit` of `ObjectEditor`.
        """
        is_changed, failure_count = False, 0
        while True:
            try:
                if (applied_rows := self._edit_object(store, object_number, rows, limit)) is None:
                    return is_changed
            except DataError as error:  # A read across a replacement looks like damage.
                failure_count += 1
                if isinstance(error, BlockTableError) or failure_count == _MAX_ATTEMPT_COUNT:
                    raise
                continue
            is_changed, rows = True, self._read_tombstones(store, object_number)
            if rows.is_subset(applied_rows):
                return True

    def _edit_object(
        self, store: Store, object_number: int, rows: RowRanges, limit: threading.Semaphore
    ) -> RowRanges | None:
        """Return the rows that the uploaded object lacks, or None if it needs no change."""
        if (opened := self._open_object(store, object_number, rows, limit)) is None:
            return None
        editor, table = opened
        with editor:
            if not any(self._select_blocks(store, object_number, editor.read_range, table, rows)):
                return None
            editor.start_editing()
            # Two versions differ only in the blocks of this list, whose checksums are now checked.
            rows = RowRanges.from_union([rows, self._read_tombstones(store, object_number)])
            selected = self._select_blocks(store, object_number, editor.read_range, table, rows)
            if _erase_rows(editor.file, selected):
                editor.upload_changes(partial(self._check_tombstones, store, object_number, rows))
        return rows

    def iterate_stored_rows(
        self, store: Store, object_number: int, tombstones: Tombstones
    ) -> Iterator[StoredRow]:
        """Yield those rows of `tombstones` whose content an object holds."""
        rows = self.locate_tombstones(tombstones, object_number)
        if (opened := self._open_object(store, object_number, rows, threading.Semaphore())) is None:
            return
        editor, table = opened
        with editor:
            for block in self._select_blocks(store, object_number, editor.read_range, table, rows):
                for i in block.indices.tolist():
                    number, row_index, _ = block.rows.table[:, i].tolist()
                    content = block.rows.get_row(i) or b""
                    yield StoredRow(self.files[number].file_id, row_index, content)

    def _open_object(
        self, store: Store, object_number: int, rows: RowRanges, limit: threading.Semaphore
    ) -> tuple[ObjectEditor, IntArray] | None:
        """Return an object and its block table, or None if the object is absent."""
        name = layout.get_copy_name(self.group.key, object_number)
        try:
            editor = ObjectEditor(store, name, limit)
        except FileNotFoundError:
            return None
        try:
            table = read_block_table(store, name)
        except (FileNotFoundError, DataError) as error:
            raise BlockTableError(f"{store.location}/{name} has no intact block table") from error
        block_count = min(rows.row_count, len(table))
        editor.is_sequential = (
            store.has_high_latency and block_count * BYTES_PER_LATENCY > editor.size
        )
        return editor, table

    def _read_tombstones(self, store: Store, object_number: int) -> RowRanges:
        tombstones = read_tombstones(store, file_ids=[file.file_id for file in self.files])
        return self.locate_tombstones(tombstones, object_number)

    def _check_tombstones(self, store: Store, object_number: int, erased_rows: RowRanges) -> None:
        """The precondition of an upload. A takedown records its rows before it aborts uploads."""
        if not self._read_tombstones(store, object_number).is_subset(erased_rows):
            name = layout.get_copy_name(self.group.key, object_number)
            raise ObjectChangedError(f"a takedown began during the upload of {name}")

    def upload_object(
        self, store: Store, object_number: int, file: IO[bytes], table: IntArray
    ) -> None:
        """Store a new object with the recorded tombstones, and again if the list has grown."""

        def read_range(start: int, stop: int) -> bytes:
            file.seek(start)
            return file.read(stop - start)

        name, is_stored = layout.get_copy_name(self.group.key, object_number), False
        while True:
            rows = self._read_tombstones(store, object_number)
            selected = self._select_blocks(store, object_number, read_range, table, rows)
            if not _erase_rows(file, selected) and is_stored:
                return
            file.flush()
            precondition = partial(self._check_tombstones, store, object_number, rows)
            try:
                store.upload_file(name, file.name, precondition)
                is_stored = True
            except ObjectChangedError:
                is_stored = False

    def _select_blocks(
        self,
        store: Store,
        object_number: int,
        read_range: _ReadRange,
        table: IntArray,
        rows: RowRanges,
    ) -> Iterator[_SelectedBlock]:
        """Yield the blocks that hold the content of any of `rows`. No other block is read."""
        if not rows.row_count:
            return
        name = layout.get_copy_name(self.group.key, object_number)
        first_bucket = self.group.list_buckets(object_number).start
        block_offsets = compute_offsets(table[:, pages.ROW_COUNT])
        block_offsets += self.buckets.compute_bucket_offsets(np.array([first_bucket]))
        row_offsets = np.sort(
            self.buckets.find_offsets(rows.find_row_ids(np.arange(rows.row_count)))
        )
        expected_counts = np.diff(row_offsets.searchsorted(block_offsets))
        if expected_counts.sum() != rows.row_count:
            raise BlockTableError(f"the block table of {store.location}/{name} lacks rows")
        for index in np.flatnonzero(expected_counts).tolist():
            row_count, start, size = table[
                index, [pages.ROW_COUNT, pages.START, pages.SIZE]
            ].tolist()
            seed = blocks.compute_block_seed(name, block_offsets.item(index), row_count)
            if len(block := read_range(start, start + size)) < size:
                raise blocks.create_copy_damage_error(store, name)
            if (frame := blocks.extract_frame(block, seed, read_range)) is None:
                raise blocks.create_copy_damage_error(store, name, start)
            row_table = (decoded := blocks.DecodedBlock(frame, row_count)).table
            is_selected = rows.contains_rows(self.file_offsets[row_table[0]] + row_table[1])
            if is_selected.sum() != expected_counts[index]:  # The block names its own rows.
                raise DataError(
                    f"the block at byte {start} of {store.location}/{name} has other rows than its "
                    "group's manifest gives it; restore the object. Only if all original files "
                    "still exist, delete it and build the index again"
                )
            if len(indices := np.flatnonzero(is_selected & ~decoded.is_erased)):
                yield _SelectedBlock(start, block, seed, decoded, indices)


def _erase_rows(file: IO[bytes], selected_blocks: Iterator[_SelectedBlock]) -> bool:
    """Rewrite the blocks of the object in `file`. Return whether there were any."""
    compressor, is_changed = blocks.create_compressor(), False
    for block in selected_blocks:
        data = block.rows.encode_without_rows(block.indices, block.seed, compressor)
        blocks.replace_block(file, block.start, block.data, data)
        is_changed = True
    return is_changed
