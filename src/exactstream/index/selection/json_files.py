"""Finds JSON Lines among files whose name leaves it open: `.json`, or a bare `.gz` or `.zst`."""

import enum
import re
from collections.abc import Collection, Iterable, Mapping
from functools import partial
from posixpath import basename

from exactstream.formats.decompression import DECOMPRESSION_ERRORS
from exactstream.formats.json_scan import LineStatistics, iterate_first_lines
from exactstream.formats.registry import find_format_by_extension, holds_columns
from exactstream.index.selection.first_rows import ARRAY_START, FirstRowReader, open_content
from exactstream.index.selection.globs import group_paths
from exactstream.index.selection.names import get_series_name, get_stem, iterate_name_prefixes
from exactstream.storage import ObjectVersion, Store
from exactstream.threads import map_requests

_HEAD_BYTES = 64 << 10
_MAX_EMPTY_FRAME_BYTES = 25  # The largest header, a block header and a checksum of zstd.
_MAX_INSPECTED_FILE_COUNT = 8  # Of a series.
_MAX_COMPARED_SERIES_COUNT = 64
_MIN_DATA_ARRAY_BYTES = 1 << 20  # Smaller arrays of objects are usually statistics.
_SHARD_NAME = re.compile(r"(^|/)part-\d+[^/]*\.json\Z|\d-of-\d+\.json\Z", re.IGNORECASE)
# One JSON document cannot contain this: it needs a comma here, and escapes line feeds in strings.
_ROW_BOUNDARY = re.compile(rb"\}[ \t]*[\r\n]\s*\{")


class JsonContent(enum.IntEnum):
    """What a file with an ambiguous extension holds. A series has the maximum of its files."""

    METADATA = enum.auto()
    # `classify_json_files` resolves these two by comparing their columns with those of the corpus.
    SMALL_ARRAY = enum.auto()
    ONE_ROW = enum.auto()
    DATA_ARRAY = enum.auto()
    UNDECIDED = enum.auto()
    ROWS = enum.auto()


def has_ambiguous_extension(path: str) -> bool:
    """Return whether only the content of `path` tells whether it is JSON Lines."""
    is_candidate = re.search(r"(?<!\.tar)\.(json|gz|gzip|zstd?)\Z", path, re.IGNORECASE)
    return bool(is_candidate) and not find_format_by_extension(path)


def classify_json_files(
    store: Store, files: Mapping[str, ObjectVersion], reader: FirstRowReader
) -> dict[str, JsonContent]:
    """Return the content of each file with an ambiguous extension, by path.

    A series is classified as a whole, so a shard with one row or with damage is selected with the
    rest of it.
    """
    series = list(group_paths(filter(has_ambiguous_extension, files), get_series_name).values())
    for group in series:
        group.sort(key=lambda path: -files[path].size)
    contents = map_requests(
        partial(_classify_series, store, files), series, is_concurrent=store.has_high_latency
    )
    result = {path: kind for group, kind in zip(series, contents, strict=True) for path in group}
    data_paths = [path for path in files if result.get(path, JsonContent.ROWS) is JsonContent.ROWS]
    stems, names = set(map(get_stem, data_paths)), set(map(basename, data_paths))
    compared_contents = (JsonContent.SMALL_ARRAY, JsonContent.ONE_ROW, JsonContent.UNDECIDED)
    rows = reader.read_files(group[0] for group in series if result[group[0]] in compared_contents)
    schemas = read_schemas(reader, files, data_paths) if rows else set()
    for group in series:
        content = result[path := group[0]]
        columns = rows[path].columns if path in rows else frozenset()
        if content is JsonContent.ROWS:
            continue
        is_similar = has_similar_schema(columns, schemas)
        if is_similar and content is JsonContent.SMALL_ARRAY:
            content = JsonContent.DATA_ARRAY
        elif columns in schemas:
            is_shard = (
                content is JsonContent.UNDECIDED
                or _SHARD_NAME.search(path)
                or basename(path) in names
            )
            content = JsonContent.ROWS if is_shard else JsonContent.UNDECIDED
        elif _SHARD_NAME.search(path) and stems.isdisjoint(iterate_name_prefixes(path)):
            # Spark omits null values, so a row may have only some of the columns.
            fits = not columns or not schemas or any(columns <= schema for schema in schemas)
            content = JsonContent.ROWS if fits else JsonContent.UNDECIDED
        elif content <= JsonContent.ONE_ROW:
            content = JsonContent.UNDECIDED if is_similar else JsonContent.METADATA
        result.update(dict.fromkeys(group, content))
    return result


def read_schemas(
    reader: FirstRowReader, files: Mapping[str, ObjectVersion], paths: Iterable[str]
) -> set[frozenset[str]]:
    """Return the column names of the largest file of each series among `paths`."""
    series = group_paths(filter(holds_columns, paths), get_series_name).values()
    largest_paths = [max(group, key=lambda path: files[path].size) for group in series]
    results = reader.read_files(_sample_paths(largest_paths, _MAX_COMPARED_SERIES_COUNT))
    return {rows.columns for rows in results.values() if rows.columns}


def has_similar_schema(columns: frozenset[str], schemas: Iterable[frozenset[str]]) -> bool:
    """Return whether `columns` and a schema share most of their names. Keys may be optional."""
    return any(2 * len(columns & schema) > len(columns | schema) for schema in schemas)


def _sample_paths(paths: Collection[str], max_count: int) -> list[str]:
    return list(paths)[:: -(-len(paths) // max_count) or 1]


def _classify_series(
    store: Store, files: Mapping[str, ObjectVersion], paths: list[str]
) -> JsonContent:
    content = JsonContent.METADATA
    for path in _sample_paths(paths, _MAX_INSPECTED_FILE_COUNT):
        if content is not JsonContent.ROWS:
            content = max(content, _classify_file(store, files[path]))
    return content


def _classify_file(store: Store, file: ObjectVersion) -> JsonContent:
    statistics, head = LineStatistics(), bytearray()
    with open_content(store, file.name, file.size) as (format_name, stream):
        is_damaged = format_name == "jsonl" and not file.name.lower().endswith(".json")
        try:
            for line in iterate_first_lines(stream):
                head += line if statistics.line_count < 2 or len(head) < _HEAD_BYTES else b""
                statistics.add_lines([line])
                if statistics.valid_line_count > 1 and statistics.is_mostly_valid:
                    return JsonContent.ROWS
        except DECOMPRESSION_ERRORS:
            is_damaged = True
    # The reader of zstd stops without an error where a file is truncated.
    is_damaged |= format_name == "jsonl_zstd" and not head and file.size > _MAX_EMPTY_FRAME_BYTES
    if _ROW_BOUNDARY.search(head.replace(b"\0", b"")):  # The scan then reports UTF-16.
        return JsonContent.ROWS
    if ARRAY_START.match(head):
        is_large = file.size >= _MIN_DATA_ARRAY_BYTES
        return JsonContent.DATA_ARRAY if is_large else JsonContent.SMALL_ARRAY
    if is_damaged or statistics.has_adjacent_rows:
        return JsonContent.UNDECIDED
    return JsonContent.ONE_ROW if statistics.valid_line_count else JsonContent.METADATA
