"""Reads the first rows of files, for the decisions that their names leave open."""

import re
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import partial
from itertools import islice
from typing import BinaryIO, NamedTuple

from jiter import from_json
from xxhash import xxh3_64_intdigest

from exactstream.errors import DataError
from exactstream.formats.csv_reader import open_csv
from exactstream.formats.decompression import DECOMPRESSION_ERRORS, open_decompressed
from exactstream.formats.json_rows import Row, decode_line
from exactstream.formats.json_scan import detect_format, is_valid_row, iterate_first_lines
from exactstream.formats.registry import find_format_by_extension, holds_columns
from exactstream.storage import ObjectVersion, Store, open_object
from exactstream.threads import map_requests

_READ_BYTES = 512 << 10
ARRAY_START = re.compile(rb"\s*\[\s*\{")
_ROW_COUNT = 16


class FirstRows(NamedTuple):
    """The column names of some rows, and a hash of each row that no format conversion changes."""

    columns: frozenset[str]
    digests: frozenset[int]


class FirstRowReader:
    """Reads each file at most once. Only the formats of `holds_columns` have rows here."""

    def __init__(self, store: Store, entries: Mapping[str, ObjectVersion]) -> None:
        self._store = store
        self._entries = entries
        self._results: dict[str, FirstRows] = {}

    def read_files(self, paths: Iterable[str]) -> dict[str, FirstRows]:
        paths = list(dict.fromkeys(paths))
        unread = [path for path in paths if path not in self._results]
        results = map_requests(self._read_file, unread, is_concurrent=self._store.has_high_latency)
        self._results.update(zip(unread, results, strict=True))
        return {path: self._results[path] for path in paths}

    def _read_file(self, path: str) -> FirstRows:
        rows: list[Row] = []
        if holds_columns(path):
            with suppress(DataError, *DECOMPRESSION_ERRORS):  # The scan reports damage.
                rows.extend(islice(self._iterate_rows(path, self._entries[path].size), _ROW_COUNT))
        contents = (ascii(sorted(i for i in row.items() if i[1] is not None)) for row in rows)
        digests = (xxh3_64_intdigest(content.encode()) for content in contents)
        return FirstRows(frozenset[str]().union(*rows), frozenset(digests))

    def _iterate_rows(self, path: str, size: int) -> Iterator[Row]:
        if find_format_by_extension(path) == "csv":
            file = open_object(self._store, path, size, buffer_size=_READ_BYTES)
            with file, open_csv(file, path, None) as reader:
                records = (r for r in reader.iterate_records() if isinstance(r, list))
                yield from (dict(zip(reader.names, fields, strict=True)) for fields in records)
            return
        with open_content(self._store, path, size) as (format_name, stream):
            if format_name in ("parquet", "arrow"):
                from exactstream.formats.columnar.head import read_first_rows

                read_range = partial(self._store.read_range, path)
                yield from read_first_rows(format_name, size, read_range, _ROW_COUNT)
            else:
                yield from _iterate_json_rows(stream)


@contextmanager
def open_content(store: Store, path: str, size: int) -> Iterator[tuple[str, BinaryIO]]:
    """Yield the format in which a scan would read the file, and its decompressed content."""
    with open_object(store, path, size, buffer_size=_READ_BYTES) as stream:
        format_name = detect_format(path, size, stream, partial(store.read_range, path))
        yield format_name, stream if format_name == "jsonl" else open_decompressed(stream)


def _iterate_json_rows(stream: BinaryIO) -> Iterator[Row]:
    """Yield the valid lines, or else the first element of an array of objects."""
    head, has_rows = bytearray(), False
    for line in iterate_first_lines(stream):
        head += line[: _READ_BYTES - len(head)]
        if is_valid_row(line):
            has_rows = True
            yield decode_line(line)
    if not has_rows and ARRAY_START.match(head):
        with suppress(ValueError):
            yield from from_json(bytes(head), partial_mode="trailing-strings")[:1]
