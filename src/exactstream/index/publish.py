"""Merges the results of all scan tasks into pages, and publishes the root."""

from __future__ import annotations

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
import zstandard

from exactstream.errors import DataError
from exactstream.formats.base import FileRecord, IntArray
from exactstream.formats.registry import TOKEN_FORMATS
from exactstream.index import layout
from exactstream.index.file_identity import PreviousFiles, identify_files
from exactstream.index.file_table import FileTable, IndexedFile, ScanOptions, encode_file_table
from exactstream.index.listing import DataFile
from exactstream.index.pages import RECORD_SIZE, ROW_COUNT, pack_columns
from exactstream.index.previous_build import DigestTask, PreviousBuild
from exactstream.index.scan import ScannedFile, ScanTask, compute_key, iterate_task_results
from exactstream.storage import Store

MAX_SEGMENT_COUNT = 1 << 18
# A lane reads a page per segment, and merges only one segment's blocks into a request. Segments
# therefore have this many blocks, if that leaves one for each of 16 lanes of 2,048 splits.
_PREFERRED_SEGMENT_BLOCKS = 8
_MIN_SEGMENT_COUNT = 1 << 15
_MIN_BLOCKS_PER_PAGE = 256
_MAX_INLINE_TABLE_BYTES = 512 << 10
_TABLE_OBJECT_BYTES = 32 << 20
_MAX_LISTED_DAMAGED_FILES = 20


class BuildPlan(NamedTuple):
    """The work of one build. `key` is the same on all ranks that see the same files and options."""

    key: str
    data_location: str
    files: Sequence[DataFile]
    tasks: Sequence[ScanTask]
    options: ScanOptions
    allow_damaged: bool
    previous_build: PreviousBuild | None
    digest_tasks: Sequence[DigestTask]  # They finish before any of `tasks` starts.


def publish_index(plan: BuildPlan, previous_files: PreviousFiles, store: Store) -> layout.Root:
    """Write the tables and then the root. Only a few files' block records are in memory at once."""
    root = layout.Root(plan.key, plan.data_location, store.location, plan.files[0].path)
    files, prefix_digests = [], []
    for file, scanned in _iterate_scanned_files(plan, store):
        blocks = scanned.get_blocks()
        row_count = int(blocks[:, ROW_COUNT].sum())
        files.append(
            IndexedFile(
                file.path,
                file.size,
                row_count,
                scanned.checksum,
                scanned.damage,
                digest=scanned.digest,
                head_digests=scanned.head_digests,
            )
        )
        prefix_digests.append(scanned.prefix_digests)
        root.row_count += row_count
        root.token_row_count += row_count * (scanned.format_name in TOKEN_FORMATS)
        root.block_count += len(blocks)
        root.stored_byte_count += scanned.stored_byte_count
        root.decoded_byte_count += scanned.decoded_byte_count
        if file.source_path == file.path:
            root.sidecar_byte_count += scanned.sidecar_byte_count
    _check_files(files, plan, store)
    if 0 < root.token_row_count < root.row_count:
        raise DataError(
            f"the files under {plan.data_location} mix token files with other formats. Index each "
            "kind separately with pattern (--pattern), and mix the indexes as sources"
        )
    files = identify_files(files, prefix_digests, plan.data_location, previous_files)
    root.file_count = len(files)
    root.blocks_per_segment = max(
        -(-root.block_count // MAX_SEGMENT_COUNT),
        min(_PREFERRED_SEGMENT_BLOCKS, root.block_count // _MIN_SEGMENT_COUNT),
    )
    root.segments_per_page = -(-_MIN_BLOCKS_PER_PAGE // root.blocks_per_segment)
    # Padding of about 5% leaves few distinct page sizes, which keeps the root small.
    root.page_alignment = root.blocks_per_segment
    contents = [(f.path, f.size, f.row_count, f.checksum, f.file_id, f.subset_parts) for f in files]
    root.fingerprint = compute_key(root.blocks_per_segment, contents)

    blocks_per_page = root.blocks_per_segment * root.segments_per_page
    _write_pages(_iterate_pages(_iterate_scanned_files(plan, store), blocks_per_page), root, store)
    imported_fingerprint = plan.previous_build.imported_fingerprint if plan.previous_build else ""
    file_table = encode_file_table(FileTable(plan.options, files, imported_fingerprint))
    store.write_object(layout.get_file_table_name(root.fingerprint), file_table)
    _keep_replaced_root(store, root.fingerprint)
    store.write_object(layout.ROOT_NAME, layout.encode_object(root))
    return root


def _keep_replaced_root(store: Store, new_fingerprint: str) -> None:
    """Copy the published root beside its tables, for the jobs whose checkpoints name it."""
    try:
        data = store.read_object(layout.ROOT_NAME)
        fingerprint = layout.decode_object(data, layout.Root, layout.ROOT_NAME).fingerprint
    except (FileNotFoundError, DataError):
        return  # This is the first build, or it repairs a damaged root.
    if fingerprint != new_fingerprint:
        store.write_object(layout.get_replaced_root_name(fingerprint), data)


def _check_files(files: Sequence[IndexedFile], plan: BuildPlan, store: Store) -> None:
    reasons = {file.path: file.damage for file in files if file.damage}
    if reasons and not plan.allow_damaged:
        store.delete_objects(  # A repaired file may have the same size.
            task.name for task in plan.tasks if any(file.path in reasons for file in task.files)
        )
        lines = [f"  {path}: {reason}" for path, reason in reasons.items()]
        if (omitted_count := len(lines) - _MAX_LISTED_DAMAGED_FILES) > 0:
            lines[_MAX_LISTED_DAMAGED_FILES:] = [f"  and {omitted_count} more"]
        raise DataError(
            f"{len(reasons)} of {len(files)} files under {plan.data_location} are damaged. Repair "
            "them, leave them out with exclude (--exclude), or keep their complete rows with "
            "allow_damaged (--allow-damaged):\n" + "\n".join(lines)
        )
    if not any(file.row_count for file in files):
        raise DataError(f"the data files under {plan.data_location} have no rows")


def _iterate_scanned_files(plan: BuildPlan, store: Store) -> Iterator[tuple[DataFile, ScannedFile]]:
    linked_paths = {file.source_path for file in plan.files if file.source_path != file.path}
    linked_results: dict[str, ScannedFile] = {}
    results = iterate_task_results(plan.tasks, store, list[ScannedFile])
    for file in plan.files:
        scanned = linked_results.get(file.source_path) or next(results)
        if file.path in linked_paths:
            linked_results[file.path] = scanned
        yield file, scanned


def _iterate_pages(
    files: Iterable[tuple[DataFile, ScannedFile]], blocks_per_page: int
) -> Iterator[tuple[layout.IndexPage, IntArray]]:
    """Yield each page without its columns, and the matrix of its blocks."""
    page, block_count, first_row_id = layout.IndexPage(), 0, 0
    parts: list[IntArray] = []
    for file, scanned in files:
        file_record = FileRecord(
            file.path, file.size, scanned.format_name, scanned.sidecar_name, scanned.context
        )
        remaining = blocks = scanned.get_blocks()
        record_offset = 0
        while len(remaining):
            if block_count == blocks_per_page:
                yield page, np.concatenate(parts)
                page, block_count, parts = layout.IndexPage(), 0, []
            part = remaining[: blocks_per_page - block_count]
            record_stop = record_offset + int(part[:, RECORD_SIZE].sum())
            page.files.append(file_record)
            page.file_first_blocks.append(block_count)
            page.file_first_row_ids.append(first_row_id)
            page.records += scanned.records[record_offset:record_stop]
            parts.append(part)
            block_count += len(part)
            remaining, record_offset = remaining[len(part) :], record_stop
        first_row_id += int(blocks[:, ROW_COUNT].sum())
    yield page, np.concatenate(parts)


def _write_pages(
    pages: Iterable[tuple[layout.IndexPage, IntArray]], root: layout.Root, store: Store
) -> None:
    """Store the pages, and set the fields of `root` that describe them."""
    segment_row_counts: list[int] = []
    page_sizes: list[int] = []
    table = bytearray()

    def write_table() -> None:
        name = layout.get_table_name(root.fingerprint, len(root.table_first_pages) - 1)
        store.write_object(name, bytes(table))
        table.clear()

    root.table_first_pages.append(0)
    for page_number, (page, blocks) in enumerate(pages):
        page.columns = pack_columns(blocks)
        if len(table) >= _TABLE_OBJECT_BYTES:
            write_table()
            root.table_first_pages.append(page_number)
        data = layout.encode_object(page, layout.get_page_seed(root.fingerprint, page_number))
        data += bytes(-len(data) % root.page_alignment)
        table += data
        root.table_byte_count += len(data)
        page_sizes.append(len(data) // root.page_alignment)
        starts = np.arange(0, len(blocks), root.blocks_per_segment)
        segment_row_counts += np.add.reduceat(blocks[:, ROW_COUNT], starts).tolist()
    if root.table_byte_count <= _MAX_INLINE_TABLE_BYTES:
        root.inline_table = zstandard.compress(table)
    else:
        write_table()
    root.segment_row_counts = layout.pack_integers(segment_row_counts)
    root.page_sizes = layout.pack_integers(page_sizes)
