"""Decides whether a build makes a shuffled copy: if possible before its scan, and else after it."""

from collections.abc import Sequence
from contextlib import suppress
from typing import NoReturn

import numpy as np

from exactstream.errors import DataError
from exactstream.formats.base import Buffer, FileScan
from exactstream.formats.registry import CONVERTED_FORMATS, find_format_by_extension, load_format
from exactstream.index.building.listing import DataFile
from exactstream.index.building.scan import ScannedFile
from exactstream.index.building.scan_reads import DataReader, ProgressReader
from exactstream.index.file_table import ScanOptions
from exactstream.storage import Store

_PROBED_FILE_COUNT = 8
_PROBED_FORMATS = ("jsonl_gzip", "jsonl_zstd")


def is_copy_certain(
    files: Sequence[DataFile],
    options: ScanOptions,
    has_kept_files: bool,
    data_store: Store,
    index_store: Store,
) -> bool:
    """A copy saves requests on an object store. Elsewhere it replaces the seekable copies."""
    if options.always_copy or options.prefer_in_place:
        return options.always_copy
    if has_kept_files or (data_store.is_remote and index_store.is_remote):
        return True
    if data_store.location.startswith("hf://"):  # The Hub limits each user's request rate.
        return True
    stops = np.cumsum([file.size for file in files])
    offsets = (np.arange(_PROBED_FILE_COUNT) + 0.5) / _PROBED_FILE_COUNT * stops[-1]
    indices = np.unique(stops.searchsorted(offsets)).tolist()
    return all(_starts_with_large_block(files[index], options, data_store) for index in indices)


def needs_copy(options: ScanOptions, summaries: Sequence[ScannedFile]) -> bool:
    """Decide after the scan, for a build whose copy was not certain."""
    sidecar_sizes = {summary.sidecar_name: summary.sidecar_byte_count for summary in summaries}
    is_mostly_copied = 2 * sum(sidecar_sizes.values()) > sum(s.stored_byte_count for s in summaries)
    return is_mostly_copied and not options.prefer_in_place


class _FirstBlockProbe(Exception):
    """A `SidecarWriter` that ends a scan at its first block, by raising itself."""

    is_in_sidecar = False

    def append_extent(self, data: Buffer) -> NoReturn:
        self.is_in_sidecar = True
        raise self

    def hash_lines(self, lines: list[bytes]) -> NoReturn:
        raise self


def _starts_with_large_block(file: DataFile, options: ScanOptions, store: Store) -> bool:
    if (format_name := find_format_by_extension(file.path) or "") not in _PROBED_FORMATS:
        return format_name in CONVERTED_FORMATS
    reader, probe = DataReader(store), _FirstBlockProbe()
    with suppress(_FirstBlockProbe, DataError), ProgressReader(reader, file, bool) as stream:
        scan = FileScan(
            stream,
            file.size,
            options.block_bytes,
            options.copy_mode,
            probe,
            max_block_bytes=options.max_block_bytes,
            read_range=stream.read_range,
            sidecar_level=1,
            hash_lines=probe.hash_lines,
            read_other_head=reader.read_head,
        )
        next(load_format(format_name).scan_file(scan), None)
    return probe.is_in_sidecar
