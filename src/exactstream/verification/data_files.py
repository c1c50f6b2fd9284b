"""Plain sequential readers of every data format. They do not use the index."""

import io
import json
from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from itertools import chain, islice
from typing import IO, Any, TypeAlias

from exactstream.errors import DataError, StorageError
from exactstream.formats.base import NO_TABLE_ENTRY, TableEntry
from exactstream.formats.csv_options import CsvOptions
from exactstream.formats.csv_reader import open_csv
from exactstream.formats.decompression import open_checked
from exactstream.formats.json_rows import check_value_counts
from exactstream.formats.lance import iterate_batches
from exactstream.formats.registry import (
    find_format_by_extension,
    find_format_by_name,
    get_companion_path,
    list_adjacent_paths,
)
from exactstream.formats.token_options import TokenFileOptions
from exactstream.formats.value_encoding import decode_value
from exactstream.index.selection import SelectionRequest, select_files
from exactstream.index.selection.metadata_files import look_up_companions
from exactstream.storage import ObjectInfo, Store, open_object
from exactstream.storage.base import has_object
from exactstream.verification import token_files

Row: TypeAlias = dict[str, Any]

_JSON_DECODER = json.JSONDecoder()
_MAX_NESTING_DEPTH = 200
_COLUMNAR_BATCH_ROW_COUNT = 1024


def list_data_files(
    store: Store,
    pattern: str | Sequence[str] | None,
    exclusions: Sequence[str] = (),
    token_options: TokenFileOptions | None = None,
    columns: Sequence[str] | None = None,
) -> list[ObjectInfo]:
    """Return the files that `build_index` selects with these globs, sorted by path."""
    return select_data_files(store, pattern, exclusions, token_options, columns)[0]


def select_data_files(
    store: Store,
    pattern: str | Sequence[str] | None,
    exclusions: Sequence[str],
    token_options: TokenFileOptions | None,
    columns: Sequence[str] | None,
) -> tuple[list[ObjectInfo], dict[str, TableEntry]]:
    """Like `list_data_files`, with what the manifests of tables add to the files."""
    patterns = [pattern] if isinstance(pattern, str) else pattern or []
    request = SelectionRequest(patterns, exclusions, token_files=token_options, columns=columns)
    selection = select_files(store, request)
    return [ObjectInfo(file.name, file.size) for file in selection.files], selection.table_entries


def find_named_format(
    store: Store, path: str, token_options: TokenFileOptions | None
) -> str | None:
    """Return the format of a file, or None for JSON Lines, Parquet and Arrow."""
    return find_format_by_name(path, bool(look_up_companions(store, [path])), bool(token_options))


def iterate_file_rows(
    store: Store,
    file: ObjectInfo,
    columns: Sequence[str] | None,
    token_options: TokenFileOptions | None = None,
    csv_options: CsvOptions | None = None,
    entry: TableEntry = NO_TABLE_ENTRY,
) -> Iterator[Row | None]:
    """Yield each row of `file`, or None for a row that cannot be decoded."""
    format_name = find_named_format(store, file.name, token_options)
    token_options = token_options or TokenFileOptions()
    try:
        with open_object(store, file.name, file.size) as stream:
            if format_name == "megatron":
                table = store.read_object(get_companion_path(file.name))
                yield from token_files.iterate_megatron_rows(stream, table, token_options)
            elif format_name == "token_array":
                is_last_file = partial(_is_last_file, store, file.name)
                yield from token_files.iterate_array_rows(stream, token_options, is_last_file)
            elif format_name == "mds":
                yield from token_files.iterate_mds_rows(stream, file.name, columns)
            elif format_name == "webdataset":
                yield from token_files.iterate_webdataset_rows(stream, file.name, columns)
            elif format_name == "csv":
                with open_csv(stream, file.name, csv_options) as reader:
                    indices = {n: reader.names.index(n) for n in columns or reader.names}
                    for record in reader.iterate_records():
                        is_row = isinstance(record, list)
                        yield {n: record[i] for n, i in indices.items()} if is_row else None
            elif format_name == "lance":
                yield from _convert_batches(iterate_batches(store, file.name, entry), columns)
            elif values := {name: decode_value(data) for name, data in entry.partition_values}:
                names = columns and [name for name in columns if name not in values]
                for row in _open_rows(store, file, stream, names or None):
                    row = row and row | {n: v for n, v in values.items() if n not in row}
                    yield row and {name: row[name] for name in columns or row}
            else:
                yield from _open_rows(store, file, stream, columns)
    except StorageError:
        raise
    except Exception as error:  # Each decompressor and pyarrow have their own exception types.
        raise DataError(f"cannot read {store.location}/{file.name}: {error}") from error


def _open_rows(
    store: Store, file: ObjectInfo, stream: io.BufferedReader, columns: Sequence[str] | None
) -> Iterator[Row | None]:
    """Follow the magic bytes. If they lead to no row, they may only start a bad line of text."""
    if (magic := stream.peek(4)[:4]) in (b"PAR1", b"ARRO", b"\xff\xff\xff\xff"):
        rows = _iterate_columnar_rows(stream, magic, columns)
    else:
        rows = _iterate_json_rows(open_checked(stream), columns)
    try:
        return chain(list(islice(rows, 1)), rows)
    except StorageError:
        raise
    except Exception:
        may_be_text = find_format_by_extension(file.name) in (None, "jsonl")
        if not may_be_text or not any(_iterate_text_rows(store, file, None)):
            raise
        return _iterate_text_rows(store, file, columns)


def _iterate_text_rows(
    store: Store, file: ObjectInfo, columns: Sequence[str] | None
) -> Iterator[Row | None]:
    with open_object(store, file.name, file.size) as stream:
        yield from _iterate_json_rows(stream, columns)


def _is_last_file(store: Store, path: str) -> bool:
    return not any(has_object(store, next_path) for next_path in list_adjacent_paths(path, 1))


def _iterate_json_rows(stream: IO[bytes], columns: Sequence[str] | None) -> Iterator[Row | None]:
    for line in stream:
        if line := line.removeprefix(b"\xef\xbb\xbf").strip(b" \t\r\n"):
            yield _decode_json_row(line, columns)


def _decode_json_row(line: bytes, columns: Sequence[str] | None) -> Row | None:
    try:
        check_value_counts(line)
        text = line.decode()
        row, stop = _JSON_DECODER.raw_decode(text)
        if stop < len(text) or not isinstance(row, dict) or _is_nested_too_deeply(row, line):
            return None
        return row if columns is None else {name: row[name] for name in columns}
    except (ValueError, KeyError, RecursionError):
        return None


def _is_nested_too_deeply(row: Row, line: bytes) -> bool:
    """Return whether a value is inside more than `_MAX_NESTING_DEPTH` containers."""
    if len(line) <= _MAX_NESTING_DEPTH or line.count(b"[") + line.count(b"{") <= _MAX_NESTING_DEPTH:
        return False
    values: list[Any] = [row]
    for _ in range(_MAX_NESTING_DEPTH + 1):
        containers = (
            v.values() if isinstance(v, dict) else v for v in values if isinstance(v, dict | list)
        )
        values = list(chain.from_iterable(containers))
    return bool(values)


def _iterate_columnar_rows(
    stream: IO[bytes], magic: bytes, columns: Sequence[str] | None
) -> Iterator[Row | None]:
    import pyarrow.ipc
    import pyarrow.parquet

    if magic == b"PAR1":
        parquet_file = pyarrow.parquet.ParquetFile(
            stream, pre_buffer=False, coerce_int96_timestamp_unit="us"
        )
        batches = parquet_file.iter_batches(_COLUMNAR_BATCH_ROW_COUNT, use_threads=False)
    elif magic == b"ARRO":
        reader = pyarrow.ipc.open_file(stream)
        batches = map(reader.get_batch, range(reader.num_record_batches))
    else:
        batches = pyarrow.ipc.open_stream(stream)
    yield from _convert_batches(batches, columns)


def _convert_batches(batches: Iterable[Any], columns: Sequence[str] | None) -> Iterator[Row | None]:
    import pyarrow

    from exactstream.formats.columnar.arrays import cast_array, normalize_schema

    for batch in batches:
        selected = batch if columns is None else batch.select(list(columns))
        schema = normalize_schema(selected.schema)  # The documented Python type of each column.
        arrays = list(map(cast_array, selected.columns, schema.types))
        yield from _convert_batch(pyarrow.record_batch(arrays, schema=schema))


def _convert_batch(batch: Any) -> list[Row | None]:
    try:
        return list(batch.to_pylist())
    except (ValueError, OverflowError):
        if len(batch) == 1:
            return [None]
        return [_convert_batch(batch.slice(index, 1))[0] for index in range(len(batch))]
