"""Splits a block of JSON Lines into rows and decodes each row alone."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from io import BytesIO
from itertools import repeat
from typing import Any

import msgspec
import numpy as np
from jiter import from_json

from exactstream.errors import DataError
from exactstream.formats.base import (
    Block,
    Buffer,
    Extent,
    FetchedBlocks,
    FileRecord,
    Payload,
    ReadOptions,
)
from exactstream.formats.row_table import (
    ByteRowCodec,
    DecodedRows,
    OpenBlocks,
    RowCodec,
    RowTable,
    collect_byte_rows,
    get_byte_row_codec,
    map_values,
)

MAX_NESTING_DEPTH = 200  # jiter's fixed limit, which does not depend on the caller's stack.
# A decoded value takes up to 70 times the memory of its text. These keep a row below about 2 GiB.
MAX_CONTAINER_COUNT = 1 << 22
MAX_VALUE_COUNT = 1 << 25
AT_HEADER = -1
BYTE_ORDER_MARK = b"\xef\xbb\xbf"
WHITESPACE = b" \t\r\n"

Row = dict[str, Any]

_NON_STRUCTURAL_BYTES = bytes(set(range(256)) - set(b'"[]{}'))
_MAX_UNCHECKED_LINE_BYTES = 2 * MAX_CONTAINER_COUNT
_COUNTING_CHUNK_BYTES = 1 << 20
_ROW_TYPES = frozenset([dict])
_LONG_LINE_BYTES = 2000  # Above this, one memchr call per line is faster than a NumPy comparison.


class LineLayout(msgspec.Struct, array_like=True, omit_defaults=True, frozen=True, gc=False):
    """The context of a JSON Lines block.

    Attributes:
        skipped_byte_count: The decompressed bytes between the seek point and the first row.
        seek_parameter: What the codec needs to start at the seek point.
        needs_stripping: Whether a line may be blank or start with a byte order mark.
    """

    skipped_byte_count: int = 0
    seek_parameter: int = AT_HEADER
    needs_stripping: bool = False

    def encode_context(self) -> bytes:
        """Return the layout as `BlockRecord.context`."""
        return b"" if self == _DEFAULT_LAYOUT else msgspec.msgpack.encode(self)


_DEFAULT_LAYOUT = LineLayout()
_encode_message = msgspec.msgpack.Encoder().encode
_decode_message = msgspec.msgpack.Decoder(ext_hook=lambda _, line: decode_line(bytes(line))).decode
_decode_layout = msgspec.msgpack.Decoder(LineLayout).decode

ExtractText = Callable[[Block, LineLayout, Payload], bytes]
"""Returns the decompressed lines of a block."""


def split_lines(text: bytes, needs_stripping: bool = True) -> list[bytes]:
    """Return the lines of `text` that are rows."""
    lines = BytesIO(text).readlines()  # Uses memchr, unlike bytes.split.
    if not needs_stripping:
        return lines
    unmarked_lines = (line.removeprefix(BYTE_ORDER_MARK) for line in lines)
    return [line for line in unmarked_lines if line.strip(WHITESPACE)]


def check_value_counts(line: bytes) -> None:
    """Raise `ValueError` if `line` exceeds `MAX_CONTAINER_COUNT` or `MAX_VALUE_COUNT`."""
    if len(line) <= _MAX_UNCHECKED_LINE_BYTES:
        return
    codes = np.frombuffer(_remove_escapes(line), np.uint8)
    container_count = comma_count = 0
    starts_in_string = False
    for start in range(0, len(codes), _COUNTING_CHUNK_BYTES):
        chunk = codes[start : start + _COUNTING_CHUNK_BYTES]
        is_in_string = np.logical_xor.accumulate(chunk == ord('"')) ^ starts_in_string
        starts_in_string = bool(is_in_string[-1])
        syntax = chunk[~is_in_string].tobytes()
        container_count += syntax.count(b"{") + syntax.count(b"[")
        comma_count += syntax.count(b",")
        if container_count > MAX_CONTAINER_COUNT:
            raise ValueError(f"the row has more than {MAX_CONTAINER_COUNT} objects and arrays")
        if comma_count >= MAX_VALUE_COUNT:
            raise ValueError(f"the row has more than {MAX_VALUE_COUNT} values")


def _remove_escapes(line: bytes) -> bytes:
    """Return `line` such that each remaining quote starts or ends a string."""
    return line.replace(b"\\\\", b"").replace(b'\\"', b"")


def decode_line(line: bytes) -> Row:
    """Return the JSON object in `line`, or raise `ValueError`."""
    check_value_counts(line)
    try:
        value = from_json(line)
    except ValueError:
        value = _decode_rejected_line(line)
    if not isinstance(value, dict):
        raise ValueError(f"expected a JSON object, got {type(value).__name__}")
    return value


def decode_lines(lines: Sequence[bytes]) -> DecodedRows:
    """Apply `decode_line` to each of `lines`."""
    if max(map(len, lines), default=0) > _MAX_UNCHECKED_LINE_BYTES:
        return map_values(decode_line, lines)
    return _decode_short_lines(lines, lambda indices: (lines[index] for index in indices))


def _decode_short_lines(
    lines: Iterable[bytes], select_lines: Callable[[list[int]], Iterable[bytes]]
) -> DecodedRows:
    """Call jiter directly, and `decode_line` only for the lines that it gives no dict for."""
    values, errors = map_values(from_json, lines)
    if not _ROW_TYPES.issuperset(map(type, values)):
        indices = [index for index, value in enumerate(values) if type(value) is not dict]
        retried_values, errors = map_values(decode_line, select_lines(indices))
        for index, value in zip(indices, retried_values, strict=True):
            values[index] = value
        errors = {indices[offset]: error for offset, error in errors.items()}
    return values, errors


def _decode_rejected_line(line: bytes) -> Any:
    """Accept the escaped lone surrogates that `json.dumps` writes and jiter rejects."""
    import json

    if _is_too_deep(line):
        raise ValueError(f"the row is nested more than {MAX_NESTING_DEPTH} levels deep")
    return json.loads(line.rstrip(WHITESPACE).decode(), parse_int=_parse_integer)


def _parse_integer(digits: str) -> Any:
    return from_json(digits.encode())  # int() depends on sys.set_int_max_str_digits.


def _is_too_deep(line: bytes) -> bool:
    structure = _remove_escapes(line).translate(None, _NON_STRUCTURAL_BYTES)
    if len(structure) <= MAX_NESTING_DEPTH:
        return False
    codes = np.frombuffer(structure, np.int8)
    is_quote = codes == ord('"')
    brackets = codes[~(is_quote | np.logical_xor.accumulate(is_quote))]
    # Bit 1 is set in both opening brackets and in neither closing bracket.
    depths = ((brackets & 2) - 1).cumsum(dtype=np.int32)
    return bool(depths.max(initial=0) > MAX_NESTING_DEPTH)


def decode_messages(messages: Iterable[bytes]) -> DecodedRows:
    """Decode the results of `encode_lines`."""
    return map_values(_decode_message, messages)


class _MessageCodec(ByteRowCodec):
    bytes_decoder = staticmethod(decode_messages)


_MESSAGE_CODEC = _MessageCodec(_decode_message)


class JsonLinesDecoder:
    """Implements `BlockDecoder` and `RowCodec` for plain and compressed JSON Lines."""

    bytes_decoder = staticmethod(decode_lines)  # With options, `_checked_codec` is the codec.

    def __init__(self, options: ReadOptions, extract_text: ExtractText | None = None) -> None:
        self._options = options
        self._has_options = options != ReadOptions()
        self._extract_text = extract_text
        self._checked_codec = ByteRowCodec(self.decode_row)

    def decode_row(self, line: bytes) -> Row:
        return self._apply_options(decode_line(line))

    def select_extents(self, block: Block) -> Sequence[Extent]:
        return block.extents

    def open_blocks(self, blocks: FetchedBlocks) -> Iterator[OpenBlocks]:
        yield collect_byte_rows(
            (self._select_codec(block), *self._locate_lines(block, payload))
            for block, payload in blocks
        )

    def _select_codec(self, block: Block) -> RowCodec:
        is_plain = block.decoded_byte_count <= _MAX_UNCHECKED_LINE_BYTES and not self._has_options
        return self if is_plain else self._checked_codec

    def decode_rows(self, rows: RowTable) -> DecodedRows:
        return _decode_short_lines(
            rows.iterate_bytes(), lambda indices: rows.take_rows(np.array(indices)).iterate_bytes()
        )

    def encode_rows(self, block: Block, payload: Payload) -> list[bytes]:
        lines = self.extract_lines(block, payload)
        return encode_lines(lines, decode_lines(lines), self._options.columns)

    def get_copy_codec(self, file: FileRecord) -> ByteRowCodec:
        return get_byte_row_codec(self._decode_copied_row) if self._has_options else _MESSAGE_CODEC

    def _decode_copied_row(self, data: Buffer) -> Row:
        return self._apply_options(_decode_message(data))

    def _apply_options(self, row: Row) -> Row:
        if columns := self._options.columns:
            try:
                row = {name: row[name] for name in columns}
            except KeyError as error:
                raise ValueError(f"the row has no column {error}") from None
        if self._options.lists_as_numpy:
            for name, value in row.items():
                if type(value) is list:
                    row[name] = _convert_list(value)
        return row

    def extract_lines(self, block: Block, payload: Payload) -> list[bytes]:
        """Return the bytes of each row of a payload."""
        lines = split_lines(self._extract_rows(block, payload), needs_stripping=False)
        _check_row_count(block, len(lines))
        return lines

    def _locate_lines(self, block: Block, payload: Payload) -> tuple[bytes, Any]:
        """Return the block's rows as one text, and each row's offset followed by the length."""
        offsets = _find_line_offsets(text := self._extract_rows(block, payload), block.row_count)
        _check_row_count(block, len(offsets) - 1)
        return text, offsets

    def _extract_rows(self, block: Block, payload: Payload) -> bytes:
        layout = _decode_layout(block.context) if block.context else _DEFAULT_LAYOUT
        text = self._extract_text(block, layout, payload) if self._extract_text else payload[0]
        return b"".join(split_lines(text)) if layout.needs_stripping else text


def _check_row_count(block: Block, row_count: int) -> None:
    if row_count != block.row_count:
        raise DataError(
            f"the block at row {block.first_row_index} of {block.path} has {row_count} rows, "
            f"expected {block.row_count}"
        )


def _find_line_offsets(text: bytes, expected_line_count: int) -> Any:
    if 0 < len(text) < _LONG_LINE_BYTES * expected_line_count:
        is_bound = np.empty(len(text) + 1, bool)
        np.equal(np.frombuffer(text, np.uint8), ord("\n"), out=is_bound[1:])
        is_bound[0] = is_bound[-1] = True
        return is_bound.nonzero()[0]
    offsets = [0]
    while stop := text.find(b"\n", offsets[-1], -1) + 1:
        offsets.append(stop)
    return [*offsets, len(text)]


def encode_lines(
    lines: Sequence[bytes], decoded: DecodedRows, columns: Sequence[str] | None
) -> list[bytes]:
    """Return each parsed row as MessagePack, or else a line in an extension value.

    MessagePack cannot hold bad rows, integers beyond 64 bits and lone surrogates. Only the line of
    a bad row keeps content outside `columns`.
    """
    rows, errors = decoded
    if columns:
        rows = [row and {name: row[name] for name in columns if name in row} for row in rows]
    with suppress(ValueError, OverflowError):
        results = list(map(_encode_message, rows))
        for index in errors:
            results[index] = _encode_line(lines[index], None, columns)
        return results
    return list(map(_encode_line, lines, rows, repeat(columns)))


def _encode_line(line: bytes, row: Row | None, columns: Sequence[str] | None) -> bytes:
    if row is None:
        return _encode_message(msgspec.msgpack.Ext(0, line))
    try:
        return _encode_message(row)
    except (ValueError, OverflowError):
        if columns:
            import json

            line = json.dumps(row, separators=(",", ":")).encode()
        return _encode_message(msgspec.msgpack.Ext(0, line))


def extract_copied_line(data: Buffer) -> bytes:
    """Return the line of a result of `encode_rows`. A row that was parsed is formatted again."""
    value = msgspec.msgpack.decode(data)
    return msgspec.json.encode(value) if isinstance(value, dict) else bytes(value.data)


def _convert_list(values: list[Any]) -> Any:
    """Return a list of numbers as an int64 or float64 array, and any other list unchanged."""
    types = set(map(type, values))
    if not types <= {int, float}:
        return values
    try:
        return np.array(values, np.float64 if float in types else np.int64)
    except OverflowError:
        return values
