"""Merges the block records of all files, or of a copy, into pages, and publishes the root."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial

import numpy as np
import zstandard
from msgspec.structs import replace
from xxhash import xxh3_64_hexdigest

from exactstream.errors import ConfigurationError, DataError
from exactstream.formats.base import FileRecord, IntArray
from exactstream.formats.registry import TOKEN_FORMATS
from exactstream.index import layout
from exactstream.index.building.build_plan import BuildPlan, iterate_scanned_files
from exactstream.index.building.distributed import check_published_key, create_conflict_error
from exactstream.index.building.early_publication import Partitioning
from exactstream.index.building.scan import ScannedFile, compute_key
from exactstream.index.deletion.tombstone_list import add_tombstones
from exactstream.index.file_table import FileTable, encode_file_table
from exactstream.index.history.matched_rows import store_inherited_values
from exactstream.index.history.recovery import encode_backup, restore_tables, write_latest_build
from exactstream.index.index_log import read_index_log
from exactstream.index.pages import RECORD_SIZE, ROW_COUNT, pack_columns
from exactstream.index.reading.reader import read_root
from exactstream.index.shuffled.objects import iterate_copy_objects
from exactstream.storage import Store

MAX_SEGMENT_COUNT = 1 << 18
# A lane reads a page per segment, and merges only one segment's blocks into a request. Segments
# therefore have this many blocks, if that leaves one for each of 16 lanes of 2,048 splits.
_PREFERRED_SEGMENT_BLOCKS = 8
_MIN_SEGMENT_COUNT = 1 << 15
# The one lane of a copy then makes about four full requests for each page.
_PREFERRED_COPY_SEGMENT_BYTES = 4 << 20
_MIN_COPY_SEGMENT_COUNT = 1 << 10
_MIN_BLOCKS_PER_PAGE = 256
_MAX_INLINE_TABLE_BYTES = 512 << 10
_TABLE_OBJECT_BYTES = 32 << 20

ScannedObjects = Iterable[tuple[FileRecord, ScannedFile]]


def publish_index(
    plan: BuildPlan,
    table: FileTable,
    summaries: Sequence[ScannedFile],
    copy: layout.CopyLayout | None,
    lookup_hash: int,
    store: Store,
    check_build: Callable[[], None],
) -> None:
    """Write the pages, the log record and the root. `summaries` come from `collect_files`.

    `check_build` runs after the last record that precedes this build's has been read.
    """
    check_published_key(plan, store)
    files = table.files
    root = layout.Root(plan.key, plan.data_location, store.location, files[0].path, copy=copy)
    root.file_count, root.row_count = len(files), sum(file.row_count for file in files)
    root.has_key_columns, root.lookup_hash = bool(plan.options.key_columns), lookup_hash
    root.is_detached = plan.is_detached
    root.token_row_count = sum(s.row_count for s in summaries if s.format_name in TOKEN_FORMATS)
    objects: ScannedObjects = (
        (scanned.describe_file(file.path, file.size), scanned)
        for file, scanned in iterate_scanned_files(plan, store)
    )
    if copy:
        build = plan.previous_build if plan.kept_files else None
        iterate_objects = partial(iterate_copy_objects, copy, store, build and build.root)
        summaries = [scanned.get_summary() for _, scanned in iterate_objects()]
        objects = iterate_objects()
    root.block_count = sum(summary.block_count for summary in summaries)
    root.stored_byte_count = sum(summary.stored_byte_count for summary in summaries)
    root.decoded_byte_count = sum(summary.decoded_byte_count for summary in summaries)
    sidecar_sizes = {summary.sidecar_name: summary.sidecar_byte_count for summary in summaries}
    root.sidecar_byte_count = sum(sidecar_sizes.values())
    root.blocks_per_segment = _choose_segment_length(root, plan.partitioning)
    root.segments_per_page = -(-_MIN_BLOCKS_PER_PAGE // root.blocks_per_segment)
    # Padding of about 5% leaves few distinct page sizes, which keeps the root small.
    root.page_alignment = root.blocks_per_segment
    contents = [(f.path, f.size, f.row_count, f.checksum, f.file_id, f.subset_parts) for f in files]
    copy_contents = [(summary.sidecar_name, summary.checksum) for summary in summaries if copy]
    inherited = [(file.file_id, file.inherited_values) for file in files if file.inherited_values]
    root.fingerprint = compute_key(root.blocks_per_segment, contents, copy_contents, *inherited)
    if plan.partitioning:
        plan.partitioning.add_partition(root)

    blocks_per_page = root.blocks_per_segment * root.segments_per_page
    _write_pages(_iterate_pages(objects, blocks_per_page), root, store)
    table_data = encode_file_table(store_inherited_values(table, store))
    _append_publication(plan, root, table_data, store, check_build)
    write_latest_build(store, root, table_data)
    restore_tables(store)  # A later build may have been published during those writes.


def _append_publication(
    plan: BuildPlan,
    root: layout.Root,
    table_data: bytes,
    store: Store,
    check_build: Callable[[], None],
) -> None:
    """Set `root.generation` and append the record, unless the latest build equals this one."""

    def create_backup(generation: int) -> tuple[str, bytes]:
        root.generation = generation
        data = encode_backup(root, table_data)
        return layout.get_build_backup_prefix(root.fingerprint) + xxh3_64_hexdigest(data), data

    log, generation = read_index_log(store), plan.log_state.generation
    fingerprints = {root.fingerprint, *plan.log_state.fingerprints}
    with suppress(ConfigurationError, DataError):  # The first build, or a damaged root.
        fingerprints.add((stored_root := read_root(store)).fingerprint)
        generation = max(generation, stored_root.generation)  # A copy may lack records.
    while True:
        state = log.state
        if state.generation != plan.log_state.generation:
            raise create_conflict_error(store)
        check_build()
        if create_backup(generation)[0] == state.backup_name:
            if log.read_state() == state:
                return
            continue
        name, data = create_backup(generation + 1)
        store.write_object(name, data)
        state = add_tombstones(store, state, {})  # Those of an earlier release.
        state = replace(
            state, fingerprints=tuple(sorted(fingerprints)), is_detached=root.is_detached
        )
        if log.append_state(
            replace(state, generation=root.generation, backup_name=name, plan_key=plan.key)
        ):
            return


def _choose_segment_length(root: layout.Root, partitioning: Partitioning | None) -> int:
    length, min_count, block_count = _PREFERRED_SEGMENT_BLOCKS, _MIN_SEGMENT_COUNT, root.block_count
    if partitioning:
        if partitioning.previous_root:
            return partitioning.previous_root.blocks_per_segment
        block_count = block_count * partitioning.final_file_count // root.file_count
    if root.copy:
        length = -(-_PREFERRED_COPY_SEGMENT_BYTES * root.block_count // root.stored_byte_count)
        min_count = _MIN_COPY_SEGMENT_COUNT
    return max(-(-block_count // MAX_SEGMENT_COUNT), min(length, block_count // min_count))


def _iterate_pages(
    objects: ScannedObjects, blocks_per_page: int
) -> Iterator[tuple[layout.IndexPage, IntArray]]:
    """Yield each page without its columns, and the matrix of its blocks."""
    page, block_count, first_row_id = layout.IndexPage(), 0, 0
    parts: list[IntArray] = []
    for file_record, scanned in objects:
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
