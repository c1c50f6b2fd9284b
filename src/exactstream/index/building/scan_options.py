"""Chooses a build's block sizes and columns, and checks them against those of earlier builds."""

from __future__ import annotations

import logging
from collections.abc import Sequence

import msgspec

from exactstream.errors import ConfigurationError
from exactstream.formats.base import ReadOptions, check_names
from exactstream.formats.csv_options import CsvOptions
from exactstream.formats.registry import find_format_by_extension
from exactstream.formats.token_options import TokenFileOptions
from exactstream.index.building.listing import DataFile
from exactstream.index.file_table import ScanOptions
from exactstream.index.history.previous_build import PreviousBuild
from exactstream.validation import check_optional_count

logger = logging.getLogger(__name__)

# A small corpus gets small blocks, so that it still has enough of them to shuffle well.
_TARGET_BLOCK_COUNT = 2048
_MIN_BLOCK_BYTES = 1 << 10
_DEFAULT_BLOCK_BYTES = 64 << 10
_MAX_COPY_BLOCK_BYTES = 256 << 10
_SMALL_BLOCK_FACTOR = 4
_IN_PLACE_BLOCK_FACTOR = 8
_MAX_IN_PLACE_BLOCK_BYTES = 12 << 20
_BLOCK_BYTES_LIMIT = 256 << 20
_TYPICAL_COMPRESSION_RATIOS = {"jsonl_gzip": 3, "jsonl_zstd": 3, "parquet": 2}


def choose_scan_options(
    files: Sequence[DataFile],
    block_bytes: int | None,
    always_copy: bool,
    prefer_in_place: bool,
    token_files: TokenFileOptions | None,
    columns: Sequence[str] | None,
    key_columns: Sequence[str] | None = None,
    csv: CsvOptions | None = None,
) -> ScanOptions:
    """Check those arguments of `build_index`, and choose the block sizes for `files`."""
    block_bytes = check_optional_count("block_bytes", block_bytes, _BLOCK_BYTES_LIMIT)
    columns = ReadOptions(columns).columns
    if prefer_in_place and (always_copy or columns):
        other = "always_copy=True" if always_copy else "columns"
        raise ConfigurationError(f"set only one of prefer_in_place=True and {other}")
    decoded_size = sum(
        file.size * _TYPICAL_COMPRESSION_RATIOS.get(find_format_by_extension(file.path) or "", 1)
        for file in files
    )
    # A power of two usually stays the same when a few files are added or repaired.
    scale_bytes = 1 << max(decoded_size // _TARGET_BLOCK_COUNT, _MIN_BLOCK_BYTES).bit_length() - 1
    default_bytes = _DEFAULT_BLOCK_BYTES * (_SMALL_BLOCK_FACTOR if prefer_in_place else 1)
    max_copy_block_bytes = block_bytes or min(scale_bytes, _MAX_COPY_BLOCK_BYTES)
    block_bytes = block_bytes or min(scale_bytes, default_bytes)
    max_block_bytes = _SMALL_BLOCK_FACTOR * block_bytes
    if prefer_in_place:
        max_block_bytes = max(scale_bytes, block_bytes) * _IN_PLACE_BLOCK_FACTOR
        max_block_bytes = max(min(max_block_bytes, _MAX_IN_PLACE_BLOCK_BYTES), 2 * block_bytes)
    return ScanOptions(
        block_bytes,
        max_block_bytes,
        always_copy or bool(columns),
        token_files,
        prefer_in_place,
        max_copy_block_bytes,
        tuple(columns) if columns else None,
        None if key_columns is None else tuple(sorted(check_names("key_columns", key_columns))),
        csv=None if csv in (None, CsvOptions()) else csv,
        has_partition_columns=any(file.table_entry.partition_values for file in files),
    )


def adapt_scan_options(
    options: ScanOptions, files: Sequence[DataFile], previous: PreviousBuild | None
) -> ScanOptions:
    """Check `options` against those of `previous`, and keep the columns of its rows."""
    builds = list(filter(None, [previous, previous and previous.other_build]))
    if stored_options := [b.table.options for b in builds if b.table.options.block_bytes]:
        has_columns = any(stored.has_partition_columns for stored in stored_options)
        if options.has_partition_columns and not has_columns:
            logger.warning(
                "the rows lack the table's partition columns, as in the previous build; to add "
                "them, build into an empty location without previous_index"
            )
        options = msgspec.structs.replace(options, has_partition_columns=has_columns)
    for build in builds:
        stored = build.table.options
        is_keyed = any(file.content_digest for file in build.table.files)
        # `allow_damaged_index` recovers the files, but no options.
        if stored.key_columns != options.key_columns and (
            stored.block_bytes or (build.table.files and is_keyed != bool(options.key_columns))
        ):
            expected = stored.key_columns or ("..." if is_keyed else None)
            raise ConfigurationError(
                f"key_columns is {options.key_columns}, but the index at {build.location} was "
                f"built with key_columns={expected}, and rows with different keys cannot be "
                "compared. Pass the same key_columns (--key-columns), or build into an empty "
                "location without previous_index"
            )
    if any(build.table.options == options for build in builds):
        return options  # Its groups stay, and can be repaired.
    is_columnar = any(find_format_by_extension(f.path) in ("parquet", "arrow") for f in files)
    return msgspec.structs.replace(options, has_wide_blocks=is_columnar and options.always_copy)
