"""Finds JSON Lines among files whose name leaves it open: `.json`, or a bare `.gz` or `.zst`."""

import enum
import re
import zlib
from collections.abc import Mapping
from contextlib import suppress
from functools import partial

import zstandard

from exactstream.formats.compressed import create_zstd_decompressor
from exactstream.formats.json_rows import BYTE_ORDER_MARK
from exactstream.formats.json_scan import MAX_ROW_BYTES
from exactstream.formats.registry import find_format_by_extension, find_format_by_magic
from exactstream.index.selection.globs import group_paths
from exactstream.storage import ObjectVersion, Store
from exactstream.threads import map_requests

_FIRST_READ_BYTES = 64 << 10
_MIN_DATA_ARRAY_BYTES = 1 << 20  # Smaller arrays of objects are usually statistics.
_SHARD_NAME = re.compile(r"(^|/)part-\d+[^/]*\.json\Z|\d-of-\d+\.json\Z", re.IGNORECASE)
# One JSON document cannot contain this: it needs a comma here, and escapes line feeds in strings.
_ROW_BOUNDARY = re.compile(rb"\}[ \t]*[\r\n]\s*(\xef\xbb\xbf)?\{")


class JsonContent(enum.Enum):
    """What a file with an ambiguous extension holds."""

    ROWS = enum.auto()
    LARGE_ARRAY = enum.auto()
    METADATA = enum.auto()


def has_ambiguous_extension(path: str) -> bool:
    """Return whether only the content of `path` tells whether it is JSON Lines."""
    is_candidate = path.lower().endswith((".json", ".gz", ".zst", ".zstd"))
    return is_candidate and ".tar." not in path.lower() and not find_format_by_extension(path)


def classify_json_files(store: Store, files: Mapping[str, ObjectVersion]) -> dict[str, JsonContent]:
    """Return the content of each file with an ambiguous extension, by path.

    Paths that differ only in their numbers form a series, whose largest file decides for all. A
    shard with one row or with damage is therefore selected with the rest of its series.
    """
    paths = filter(has_ambiguous_extension, files)
    series = list(group_paths(paths, lambda path: re.sub(r"[0-9a-f]{4,}|\d+", "0", path)).values())
    largest_files = [files[max(group, key=lambda path: files[path].size)] for group in series]
    contents = map_requests(
        partial(_classify_file, store), largest_files, is_concurrent=store.has_high_latency
    )
    return {path: kind for group, kind in zip(series, contents, strict=True) for path in group}


def _classify_file(store: Store, file: ObjectVersion) -> JsonContent:
    if _SHARD_NAME.search(file.name):
        return JsonContent.ROWS
    read_size = _FIRST_READ_BYTES
    while True:
        head = _decompress_head(
            store.read_range(file.name, 0, min(read_size, file.size)), read_size
        )
        is_whole_file = len(head) < read_size and file.size <= read_size
        if _ROW_BOUNDARY.search(head.replace(b"\0", b"")):  # The scan then reports UTF-16.
            return JsonContent.ROWS
        head = head.removeprefix(BYTE_ORDER_MARK).strip()
        if re.match(rb"\[\s*\{", head) and file.size >= _MIN_DATA_ARRAY_BYTES:
            return JsonContent.LARGE_ARRAY
        is_in_first_row = head[:1] in b"{" and b"\n" not in head
        if not is_in_first_row or is_whole_file or read_size >= MAX_ROW_BYTES:
            return JsonContent.METADATA
        read_size *= 8


def _decompress_head(data: bytes, max_size: int) -> bytes:
    """Return up to `max_size` bytes of text, or `data` itself unless it is valid gzip or zstd."""
    format_name = find_format_by_magic(data)
    with suppress(zlib.error, zstandard.ZstdError):
        if format_name == "jsonl_gzip":
            return zlib.decompressobj(wbits=31).decompress(data, max_size)
        if format_name == "jsonl_zstd":
            reader = create_zstd_decompressor().stream_reader(data, read_across_frames=True)
            return reader.read(max_size)
    return data
