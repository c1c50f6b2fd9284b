"""Plain sequential readers of every data format. They do not use the index."""

import io
import json
import re
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain, islice
from typing import IO, Any, TypeAlias

from exactstream.errors import DataError, StorageError
from exactstream.formats.json_rows import check_value_counts
from exactstream.formats.registry import (
    find_format_by_extension,
    find_format_by_name,
    get_companion_path,
    list_adjacent_paths,
)
from exactstream.formats.token_options import TokenFileOptions
from exactstream.index.selection import SelectionRequest, select_files
from exactstream.index.selection.companions import look_up_companions
from exactstream.storage import ObjectInfo, Store, open_object
from exactstream.testing.verification import token_files

Row: TypeAlias = dict[str, Any]

_ZSTD_FRAME_MAGIC = re.compile(rb"\x28\xb5\x2f\xfd|[\x50-\x5f]\x2a\x4d\x18")
_JSON_DECODER = json.JSONDecoder()
_MAX_NESTING_DEPTH = 200
_MAX_ZSTD_WINDOW_BYTES = 1 << 31
_COMPRESSED_CHUNK_BYTES = 64 << 10
_COLUMNAR_BATCH_ROW_COUNT = 1024


def list_data_files(
    store: Store,
    pattern: str | Sequence[str] | None,
    exclusions: Sequence[str] = (),
    token_options: TokenFileOptions | None = None,
    columns: Sequence[str] | None = None,
) -> list[ObjectInfo]:
    """Return the files that `build_index` selects with these globs, sorted by path."""
    patterns = [pattern] if isinstance(pattern, str) else pattern or []
    request = SelectionRequest(patterns, exclusions, token_files=token_options, columns=columns)
    files = select_files(store, request).files
    return [ObjectInfo(file.name, file.size) for file in files]


def find_named_format(
    store: Store, path: str, token_options: TokenFileOptions | None
) -> str | None:
    """Return the format of a token file, MDS shard or WebDataset shard, and None for others."""
    return find_format_by_name(path, bool(look_up_companions(store, [path])), bool(token_options))


def iterate_file_rows(
    store: Store,
    file: ObjectInfo,
    columns: Sequence[str] | None,
    token_options: TokenFileOptions | None = None,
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
        rows = _iterate_json_rows(_open_decompressed(stream, magic), columns)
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
    for next_path in list_adjacent_paths(path, 1):
        with suppress(FileNotFoundError):
            store.get_object_size(next_path)
            return False
    return True


class _DecompressedFile(io.RawIOBase):
    """The text of consecutive gzip members or zstd frames, which zeros or whitespace may follow."""

    def __init__(self, stream: IO[bytes], create_decompressor: Callable[[], Any]) -> None:
        self._stream = stream
        self._create_decompressor = create_decompressor
        self._decompressor: Any = None  # None between members.
        self._unused_data = b""
        self._text = io.BytesIO()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        while not (byte_count := self._text.readinto(buffer)):
            if not (data := self._unused_data or self._stream.read(_COMPRESSED_CHUNK_BYTES)):
                if self._decompressor:
                    raise EOFError("the file ends inside a gzip member or zstd frame")
                break
            self._text = io.BytesIO(self._decompress_chunk(data))
        return byte_count

    def _decompress_chunk(self, data: bytes) -> bytes:
        self._unused_data = b""
        if self._decompressor is None:
            if not (data := data.lstrip(b"\0 \t\r\n")):
                return b""
            self._decompressor = self._create_decompressor()
        text: bytes = self._decompressor.decompress(data)
        if self._decompressor.eof:
            self._unused_data, self._decompressor = self._decompressor.unused_data, None
        return text


def _open_decompressed(stream: IO[bytes], magic: bytes) -> IO[bytes]:
    if magic.startswith(b"\x1f\x8b"):
        return io.BufferedReader(_DecompressedFile(stream, lambda: zlib.decompressobj(wbits=31)))
    if _ZSTD_FRAME_MAGIC.match(magic):
        import zstandard

        decompressor = zstandard.ZstdDecompressor(max_window_size=_MAX_ZSTD_WINDOW_BYTES)
        return io.BufferedReader(_DecompressedFile(stream, decompressor.decompressobj))
    return stream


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

    from exactstream.formats.columnar.arrays import cast_array, normalize_schema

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
