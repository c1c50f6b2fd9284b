"""Blocks of token IDs, which Megatron files and flat token arrays have in common."""

from __future__ import annotations

from functools import lru_cache
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from exactstream.errors import DataError
from exactstream.formats.base import Block, FileRecord, FileScan, IntArray, Payload
from exactstream.formats.row_table import DATA, ByteRowCodec, RowTable, create_object_array
from exactstream.formats.sized_rows import SampleDecoder, check_columns, decode_offsets
from exactstream.formats.token_options import MAX_TOKEN_ID, TokenFileOptions
from exactstream.order.packing.token_rows import (
    BUFFER_INDEX,
    BYTE_OFFSET,
    ITEM_SIZES,
    TOKEN_COUNT,
    TYPE_CODE,
    TokenArray,
    TokenRows,
    convert_token_ids,
)
from exactstream.order.ragged import encode_runs
from exactstream.order.shuffle import compute_offsets

TOKEN_COLUMN = "token_ids"
# A key of a `RowTable`: the type code of `TokenRows`, and the row's last token. The code is
# `ARRAY_TYPE` for a row that must be decoded, because it may be bad or has another format.
_TOKEN_INFO = "token info"


def set_token_layout(scan: FileScan, dtype: np.dtype[Any], **row_options: int | None) -> None:
    """Store what `TokenLayout` needs in the file's context, or refuse the file's `dtype`."""
    options = scan.token_files or TokenFileOptions()
    if dtype.kind not in "iu":
        raise DataError(f"its header says dtype {dtype}, but token IDs must be integers")
    if options.dtype not in (None, str(dtype), dtype.name):
        raise DataError(f"its header says dtype {dtype}, but token_files has {options.dtype!r}")
    layout = TokenFileOptions(dtype, vocabulary_size=options.vocabulary_size, **row_options)
    scan.file_context = msgspec.msgpack.encode(layout)


class TokenLayout(ByteRowCodec):
    """Finds, checks and decodes the rows of all files with one context."""

    def __init__(self, context: bytes) -> None:
        super().__init__(self._decode_tokens)
        options = self._options = msgspec.msgpack.decode(context, type=TokenFileOptions)
        self.dtype = np.dtype(options.dtype)
        self._valid_ids = range(-MAX_TOKEN_ID - 1, MAX_TOKEN_ID + 1)
        if options.vocabulary_size:
            self._valid_ids = range(options.vocabulary_size)
        self._checks_minimum = np.iinfo(self.dtype).min not in self._valid_ids
        self._checks_maximum = np.iinfo(self.dtype).max not in self._valid_ids

    def locate_rows(self, block: Block, data: bytes) -> IntArray:
        """Return the byte offset of each row of a block, followed by its size."""
        token_count = len(data) // self.dtype.itemsize
        if block.context:
            offsets = decode_offsets(block.context, block.row_count)
        elif row_length := self._options.row_length:
            offsets = np.append(np.arange(0, token_count, row_length), token_count)
        else:
            is_bound = np.empty(token_count + 1, bool)
            np.equal(np.frombuffer(data, self.dtype), self._options.eos_token_id or 0, is_bound[1:])
            is_bound[0] = is_bound[-1] = True
            offsets = is_bound.nonzero()[0]
        offsets *= self.dtype.itemsize
        return offsets

    def inspect_rows(self, rows: RowTable) -> NDArray[np.int32]:
        """Return each row's `_TOKEN_INFO`. The last token of an empty row is arbitrary.

        This also replaces each block with a `memoryview`, whose slices need no copy.
        """
        info, size = np.zeros((rows.row_count, 2), np.int32), self.dtype.itemsize
        offsets = np.maximum(rows.get_ranges()[:, 1].astype(np.int64) - size, 0)
        _, counts = encode_runs(np.frombuffer(rows[DATA].tobytes(), np.intp))  # By identity.
        bounds = compute_offsets(counts).tolist()
        views = [memoryview(data) for data in rows[DATA][bounds[:-1]]]
        rows[DATA] = create_object_array(views).repeat(counts)
        if not self.dtype.isnative:
            return info
        if self._checks_minimum or self._checks_maximum:
            tokens = np.frombuffer(b"".join(rows.iterate_bytes()), self.dtype)
            if self._find_invalid_token(tokens) is not None:
                return info
        info[:, 0], last_tokens = ord(self.dtype.char), info[:, 1]
        for view, part in zip(views, map(slice, bounds, bounds[1:]), strict=True):
            if view:  # A copy does not align its rows, so this array has a token at every byte.
                tokens = np.ndarray(len(view) - size + 1, self.dtype, view, 0, 1)
                last_tokens[part] = tokens[offsets[part]]
        return info

    def _decode_tokens(self, data: bytes) -> dict[str, Any]:
        tokens = np.frombuffer(data, self.dtype).astype(self.dtype.type)
        if (token_id := self._find_invalid_token(tokens)) is not None:
            raise ValueError(f"the token ID {token_id} is not in {self._valid_ids}")
        return {TOKEN_COLUMN: tokens}

    def _find_invalid_token(self, tokens: NDArray[Any]) -> int | None:
        if self._checks_maximum and (token_id := int(tokens.max(initial=0))) not in self._valid_ids:
            return token_id
        if self._checks_minimum and (token_id := int(tokens.min(initial=0))) not in self._valid_ids:
            return token_id
        return None


load_token_layout = lru_cache(maxsize=256)(TokenLayout)


def inspect_token_rows(rows: RowTable) -> None:
    """Add what `locate_tokens` needs to newly opened rows, while they are in the CPU cache."""
    info = np.zeros((rows.row_count, 2), np.int32)
    for codec, indices, group in rows.group_by_codec():
        if isinstance(codec, TokenLayout):
            info[indices] = codec.inspect_rows(group)
    rows[_TOKEN_INFO] = info


def locate_tokens(
    rows: RowTable, is_selected: NDArray[np.bool_], separator: int | None
) -> TokenRows:
    """Return the stored tokens of the selected rows, without a final `separator`.

    The caller fills in the other rows, and those that must be decoded, with `set_arrays`. That
    overwrites their bytes in `rows`.
    """
    spans = np.empty((rows.row_count, TOKEN_COUNT + 1), np.int64)
    (types, last_tokens), (starts, stops) = rows[_TOKEN_INFO].T, rows.get_ranges().T
    spans[:, TYPE_CODE], spans[:, BYTE_OFFSET] = (types := types * is_selected), starts
    spans[:, BUFFER_INDEX] = np.arange(len(spans))
    spans[:, TOKEN_COUNT] = (stops - starts) // ITEM_SIZES[types]
    if separator is not None:
        spans[:, TOKEN_COUNT] -= (last_tokens == separator) & (stops > starts)
    return TokenRows(rows[DATA], spans)


def remove_separator(row: Any, separator: int | None) -> TokenArray:
    """Return a decoded or transformed row without a final `separator`. Packing appends it again."""
    tokens: NDArray[Any] = convert_token_ids(row) if isinstance(row, dict) else row
    token_ids = tokens[TOKEN_COLUMN] if tokens.dtype.names else tokens
    return tokens[:-1] if len(tokens) and token_ids.item(-1) == separator else tokens


class TokenDecoder(SampleDecoder):
    """The `BlockDecoder` of token files. A row is `{"token_ids": array}`, in the file's dtype."""

    def get_codec(self, file: FileRecord) -> TokenLayout:
        check_columns(self._columns, [TOKEN_COLUMN], file.path)
        return load_token_layout(file.context)

    def _locate_rows(self, block: Block, payload: Payload) -> tuple[bytes, IntArray]:
        data = bytes(payload[0])
        return data, load_token_layout(block.file.context).locate_rows(block, data)
