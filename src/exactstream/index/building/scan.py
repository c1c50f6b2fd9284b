"""Scans data files into blocks."""

from __future__ import annotations

import os
from array import array
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from typing import IO, TypeVar

import msgspec
import numpy as np
import xxhash

from exactstream.errors import DataError
from exactstream.formats.base import (
    Block,
    BlockRecord,
    Buffer,
    CompanionFile,
    DamagedFileError,
    Extent,
    FileRecord,
    FileScan,
    IntArray,
)
from exactstream.formats.failed_downloads import MAX_ERROR_BODY_BYTES, describe_failed_download
from exactstream.formats.json_scan import detect_format
from exactstream.formats.registry import find_format_by_name, load_format
from exactstream.index.building.listing import DataFile
from exactstream.index.building.scan_reads import DataReader, ProgressReader
from exactstream.index.building.scan_reads import ReportBytes as ReportBytes
from exactstream.index.building.tasks import TaskContext
from exactstream.index.file_table import IndexedFile, ScanOptions
from exactstream.index.keys.key_columns import InvalidKeyError
from exactstream.index.keys.row_digests import RowHasher
from exactstream.index.layout import FORMAT_VERSION, get_sidecar_prefix
from exactstream.index.pages import COLUMN_COUNT, DECODED_SIZE, ROW_COUNT, SIZE, describe_block
from exactstream.storage import ObjectChangedError, Store
from exactstream.storage.temporary_file import open_temporary_file

SCAN_DIRECTORY = "scans"

# Small files share a task, because each task costs one durable write.
_MAX_TASK_BYTES = 16 << 20
_MAX_TASK_FILE_COUNT = 256

File = TypeVar("File", DataFile, IndexedFile)


@dataclass(frozen=True)
class ScanTask:
    """Files to scan, and the name of the result, which identifies the files and the options."""

    name: str
    files: Sequence[DataFile]
    options: ScanOptions

    @property
    def byte_count(self) -> int:
        return sum(file.size for file in self.files)

    def compute_results(self, context: TaskContext) -> list[ScannedFile]:
        """Scan the files, and store their sidecars and keys."""
        inputs, data_store, index_store, report_bytes = context
        results = []
        for file in self.files:
            hasher = RowHasher(inputs.previous_row_counts, index_store, inputs.erased_content)
            arguments = (self.options, hasher, data_store, index_store, report_bytes)
            results.append(scan_file(file, *arguments, inputs.retired_names.select_name))
            hasher.write_keys()
        return results


class ScannedFile(msgspec.Struct, array_like=True, gc=False):
    """The encoded block records of one file, and the attributes of its `RowHasher`."""

    format_name: str = ""
    sidecar_name: str = ""
    context: bytes = b""
    block_values: bytes = b""  # The matrix that `get_blocks` returns.
    records: bytes = b""
    row_count: int = 0
    block_count: int = 0
    stored_byte_count: int = 0
    decoded_byte_count: int = 0
    sidecar_byte_count: int = 0
    checksum: int = 0
    damage: str | None = None
    digest: int = 0
    head_digests: tuple[int, ...] = ()
    prefix_digests: list[int] = []
    sample_digest: int = 0
    sample_key: int = 0
    content_digest: int = 0
    is_sidecar_withheld: bool = False  # See `index/deletion/erased_content.py`.
    is_spooled: bool = False  # If so, it has no blocks. See `index/building/spooled_scan.py`.

    @classmethod
    def from_indexed_file(cls, file: IndexedFile, format_name: str, context: bytes) -> ScannedFile:
        """Return the result of an unchanged file of the previous build, without its blocks."""
        return cls(
            format_name,
            context=context,
            row_count=file.row_count,
            checksum=file.checksum,
            damage=file.damage,
            digest=file.digest,
            head_digests=file.head_digests,
            prefix_digests=[file.digest] * (file.row_count > 0),
            sample_digest=file.sample_digest,
            sample_key=file.sample_key,
            content_digest=file.content_digest,
        )

    def get_blocks(self) -> IntArray:
        """Return a matrix with the values of `describe_block` for each block."""
        return np.frombuffer(self.block_values, "<i8").reshape(-1, COLUMN_COUNT)

    def set_blocks(self, records: Iterable[BlockRecord]) -> bytearray:
        """Set the blocks and their totals. Return the input of the file's checksum."""
        self.row_count, encoded_records, values = 0, bytearray(), array("q")
        hashed = bytearray()  # Whole records, so that the checksum is the same in every version.
        for record in records:
            block_values, encoded_record = describe_block(record)
            encoded_records += encoded_record
            values.extend(block_values)
            hashed += encoded_record or msgspec.msgpack.encode(record)
            self.stored_byte_count += sum(extent.stop - extent.start for extent in record.extents)
            self.row_count += record.row_count
            self.block_count += 1
            self.decoded_byte_count += record.decoded_byte_count
        self.records, self.block_values = bytes(encoded_records), np.array(values, "<i8").tobytes()
        return hashed

    def set_block_values(self, blocks: IntArray) -> None:
        """Like `set_blocks`, for a result of `get_blocks` in which no block has a record."""
        self.block_values, self.block_count = blocks.astype("<i8").tobytes(), len(blocks)
        totals = blocks[:, [ROW_COUNT, SIZE, DECODED_SIZE]].sum(0).tolist()
        self.row_count, self.stored_byte_count, self.decoded_byte_count = totals

    def get_summary(self) -> ScannedFile:
        """Return this result without its blocks."""
        return msgspec.structs.replace(self, block_values=b"", records=b"")

    def describe_file(self, path: str, size: int) -> FileRecord:
        return FileRecord(path, size, self.format_name, self.sidecar_name, self.context)


def compute_key(*values: object) -> str:
    """Return a 128-bit hash of `values` and the format version."""
    return xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode((FORMAT_VERSION, values)))


def group_by_size(files: Iterable[File], max_bytes: int = _MAX_TASK_BYTES) -> list[list[File]]:
    """Group consecutive files into the inputs of tasks."""
    groups: list[list[File]] = []
    byte_count = 0
    for file in files:
        byte_count += file.size
        if not groups or byte_count > max_bytes or len(groups[-1]) == _MAX_TASK_FILE_COUNT:
            groups.append([])
            byte_count = file.size
        groups[-1].append(file)
    return groups


def plan_tasks(
    files: Iterable[DataFile],
    options: ScanOptions,
    previous_key: str,
    max_bytes: int = _MAX_TASK_BYTES,
) -> list[ScanTask]:
    """Return the tasks that scan `files`.

    `previous_key` identifies `TaskInputs.previous_row_counts`, on which the results depend.
    """
    return [
        ScanTask(f"{SCAN_DIRECTORY}/{compute_key(options, group, previous_key)}", group, options)
        for group in group_by_size(files, max_bytes)
    ]


class _Sidecar:
    """Implements `SidecarWriter` with a temporary file, which is created on first use."""

    def __init__(self, resources: ExitStack, path: str) -> None:
        self._resources = resources
        self._file: IO[bytes] | None = None
        self._name_prefix = get_sidecar_prefix(path)
        self._hash = xxhash.xxh3_64()
        self.size = 0

    def append_extent(self, data: Buffer) -> Extent:
        if self._file is None:
            self._file = self._resources.enter_context(open_temporary_file())
        start = self.size
        self.size += self._file.write(data)
        self._hash.update(data)
        return Extent(start, self.size, xxhash.xxh3_64_intdigest(data), is_in_sidecar=True)

    def read_extent(self, extent: Extent) -> bytes:
        assert self._file
        self._file.flush()
        return os.pread(self._file.fileno(), extent.stop - extent.start, extent.start)

    def get_name(self) -> str:
        """Return the hashes of the path and the content, or "" for an unused sidecar."""
        return self._name_prefix + self._hash.hexdigest() if self._file else ""

    def upload_content(self, store: Store, name: str) -> None:
        assert self._file
        self._file.flush()
        store.upload_file(name, self._file.name)


class _DroppedLinesError(Exception):
    """The rows before some damage must be hashed again, but the scan has not kept them."""


def scan_file(
    file: DataFile,
    options: ScanOptions,
    hasher: RowHasher,
    data_store: Store,
    index_store: Store | None = None,
    report_bytes: ReportBytes = lambda _: None,
    select_sidecar_name: Callable[[str], str] = str,
    *,
    keeps_lines: bool = True,
) -> ScannedFile:
    """Cut `file` into blocks and hash its rows. Without `index_store`, nothing is stored.

    Without `keeps_lines`, JSON Lines are not compressed, so their blocks and checksum are unusable.
    """
    keys, columns = options.key_columns, options.columns
    hasher.set_key_columns(
        keys, read_columns := sorted({*columns, *keys}) if keys and columns else None
    )
    if file.size == 0 and not file.companion:
        return ScannedFile(damage=describe_failed_download(file.path, 0, b""))
    with ExitStack() as resources:
        sidecar = _Sidecar(resources, file.path)
        reader = DataReader(data_store)
        stream = resources.enter_context(ProgressReader(reader, file, report_bytes))
        scan = FileScan(
            stream,
            file.size,
            options.block_bytes,
            options.copy_mode,
            sidecar,
            max_block_bytes=options.max_block_bytes,
            read_range=stream.read_range,
            path=file.path,
            shard_listing=file.shard_listing,
            token_files=options.token_files,
            sidecar_level=_choose_sidecar_level(options) * keeps_lines,
            hash_lines=hasher.add_lines,
            read_other_head=reader.read_head,
            columns=read_columns,
            has_wide_blocks=options.has_wide_blocks,
            csv=options.csv,
            table_entry=file.table_entry,
            store=data_store,
        )
        if not options.has_partition_columns:
            scan.table_entry = file.table_entry._replace(partition_values=())
        if companion := file.companion:
            if not file.version:  # The caller accepts any version of the pair.
                companion = companion._replace(version="")
            read_range = partial(reader.read_range, companion)
            scan.companion = CompanionFile(companion.name, companion.size, read_range)

        def read_extent(extent: Extent) -> bytes:
            return (sidecar if extent.is_in_sidecar else stream.recent_reads).read_extent(extent)

        try:
            result = _collect_blocks(scan, hasher, read_extent)
        except _DroppedLinesError:
            hasher.reset_digests()
            result = scan_file(file, options, hasher, data_store)
        except ObjectChangedError:
            raise
        except DataError as error:
            error_type = InvalidKeyError if isinstance(error, InvalidKeyError) else DataError
            raise error_type(f"cannot index {data_store.location}/{file.path}: {error}") from error
        if index_store and (name := sidecar.get_name()):
            result.sidecar_name = select_sidecar_name(name)
            result.is_sidecar_withheld = hasher.may_have_erased_rows(file.path)
            if not result.is_sidecar_withheld:
                sidecar.upload_content(index_store, result.sidecar_name)
        result.sidecar_byte_count = sidecar.size
    report_bytes(stream.unreported_byte_count)
    return result


def _choose_sidecar_level(options: ScanOptions) -> int:
    """Stage rows at level 1. The options of index versions 1 and 2 must give their checksums."""
    may_be_staged = options.max_copy_block_bytes and not options.prefer_in_place
    return 1 if may_be_staged else 3


def _collect_blocks(
    scan: FileScan, hasher: RowHasher, read_extent: Callable[[Extent], bytes]
) -> ScannedFile:
    path, head = scan.path, scan.stream.read(MAX_ERROR_BODY_BYTES)
    if not scan.companion and (damage := describe_failed_download(path, scan.size, head)):
        return ScannedFile(damage=damage)
    format_name = find_format_by_name(path, bool(scan.companion), bool(scan.token_files))
    scan.stream.seek(0)
    result = ScannedFile(
        format_name or detect_format(path, scan.size, scan.stream, scan.read_range)
    )

    def hash_block(record: BlockRecord) -> None:
        file = FileRecord(path, scan.size, result.format_name, "", scan.file_context)
        block = Block(file, 0, 0, *msgspec.structs.astuple(record))
        hasher.add_block(block, list(map(read_extent, record.extents)))

    def iterate_records() -> Iterator[BlockRecord]:
        prehashed_records = []
        try:
            for record in load_format(result.format_name).scan_file(scan):
                if hasher.row_count > result.row_count:
                    prehashed_records.append(record)
                else:
                    hash_block(record)
                yield record
        except DamagedFileError as error:
            result.damage = str(error)
        if hasher.row_count > result.row_count:  # `hash_lines` got rows that were then dropped.
            if not scan.sidecar_level:
                raise _DroppedLinesError
            hasher.reset_digests()
            for record in prehashed_records:
                hash_block(record)

    hashed = result.set_blocks(iterate_records())
    result.context, result.prefix_digests = scan.file_context, hasher.prefix_digests
    result.checksum = xxhash.xxh3_64_intdigest(hashed, xxhash.xxh3_64_intdigest(result.context))
    return msgspec.structs.replace(result, **hasher.get_digests())
