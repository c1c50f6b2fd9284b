"""Blocks of token IDs, which Megatron files and flat token arrays have in common."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from functools import lru_cache
from itertools import pairwise
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from exactstream.errors import DataError
from exactstream.formats.base import (
    Block,
    Buffer,
    Extent,
    FileRecord,
    FileScan,
    IntArray,
    Payload,
    ReadOptions,
)
from exactstream.formats.sized_rows import OpenBlock, SizedRows, check_columns, decode_sizes
from exactstream.formats.token_options import MAX_TOKEN_ID, TokenFileOptions

TOKEN_COLUMN = "token_ids"


def set_token_layout(scan: FileScan, dtype: np.dtype[Any], **row_options: int | None) -> None:
    """Store what `TokenLayout` needs in the file's context, or refuse the file's `dtype`."""
    options = scan.token_files or TokenFileOptions()
    if dtype.kind not in "iu":
        raise DataError(f"its header says dtype {dtype}, but token IDs must be integers")
    if options.dtype not in (None, str(dtype), dtype.name):
        raise DataError(f"its header says dtype {dtype}, but token_files has {options.dtype!r}")
    layout = TokenFileOptions(dtype, vocabulary_size=options.vocabulary_size, **row_options)
    scan.file_context = msgspec.msgpack.encode(layout)


class TokenBlock(NamedTuple):
    """A block's tokens, the index of each row's last token, and whether any row is bad."""

    tokens: NDArray[Any]
    row_ends: IntArray
    has_bad_rows: bool


class TokenLayout:
    """Finds and checks the rows in the blocks of all files with one context."""

    def __init__(self, context: bytes) -> None:
        options = self._options = msgspec.msgpack.decode(context, type=TokenFileOptions)
        self._dtype = np.dtype(options.dtype)
        self._valid_ids = range(-MAX_TOKEN_ID - 1, MAX_TOKEN_ID + 1)
        if options.vocabulary_size:
            self._valid_ids = range(options.vocabulary_size)
        self._checks_minimum = np.iinfo(self._dtype).min not in self._valid_ids
        self._checks_maximum = np.iinfo(self._dtype).max not in self._valid_ids

    def parse_block(self, block: Block, data: Buffer) -> TokenBlock:
        tokens = np.frombuffer(data, self._dtype)
        if not self._dtype.isnative:
            tokens = tokens.astype(self._dtype.name)
        if block.context:
            ends = decode_sizes(block.context, block.row_count).astype(np.int64).cumsum() - 1
        elif row_length := self._options.row_length:
            ends = np.arange(row_length - 1, len(tokens) + row_length - 1, row_length)
            ends[-1] = len(tokens) - 1
        else:
            is_last = tokens == self._options.eos_token_id
            is_last[-1] = True
            ends = is_last.nonzero()[0]
        return TokenBlock(tokens, ends, self._find_invalid_token(tokens) is not None)

    def encode_rows(self, block: TokenBlock) -> list[bytes]:
        """Return the tokens of each row as the file stores them."""
        tokens = block.tokens.astype(self._dtype, copy=False)
        offsets = [0, *(block.row_ends + 1).tolist()]
        return [tokens[start:stop].tobytes() for start, stop in pairwise(offsets)]

    def decode_stored_row(self, data: Buffer) -> dict[str, Any]:
        """Invert `encode_rows` for one row."""
        tokens = np.frombuffer(data, self._dtype).astype(self._dtype.type)
        return {TOKEN_COLUMN: self._check_tokens(tokens)}

    def decode_row(self, tokens: NDArray[Any], start: int, stop: int) -> dict[str, Any]:
        return {TOKEN_COLUMN: tokens[start:stop].copy()}  # A transform may modify it.

    def decode_checked_row(self, tokens: NDArray[Any], start: int, stop: int) -> dict[str, Any]:
        return {TOKEN_COLUMN: self._check_tokens(tokens[start:stop].copy())}

    def _check_tokens(self, tokens: NDArray[Any]) -> NDArray[Any]:
        if (token_id := self._find_invalid_token(tokens)) is not None:
            raise ValueError(f"the token ID {token_id} is not in {self._valid_ids}")
        return tokens

    def _find_invalid_token(self, tokens: NDArray[Any]) -> int | None:
        if self._checks_maximum and (token_id := int(tokens.max(initial=0))) not in self._valid_ids:
            return token_id
        if self._checks_minimum and (token_id := int(tokens.min(initial=0))) not in self._valid_ids:
            return token_id
        return None


load_token_layout = lru_cache(maxsize=256)(TokenLayout)


class TokenDecoder:
    """The `BlockDecoder` of token files. A row is `{"token_ids": array}`, in the file's dtype."""

    def __init__(self, options: ReadOptions) -> None:
        self._columns = options.columns

    def select_extents(self, block: Block) -> Sequence[Extent]:
        if self._columns:
            check_columns(self._columns, [TOKEN_COLUMN], block.path)
        return block.extents

    def open_block(self, block: Block, payload: Payload, row_order: IntArray) -> SizedRows:
        tokens, row_ends, has_bad_rows = load_token_block(block, payload)
        layout = load_token_layout(block.file.context)
        decode_row = layout.decode_checked_row if has_bad_rows else layout.decode_row
        offsets = memoryview(bytes(8) + (row_ends + 1).tobytes()).cast("q")
        return SizedRows(OpenBlock(tokens, offsets, decode_row), row_order)

    def encode_rows(self, block: Block, payload: Payload) -> list[bytes]:
        return load_token_layout(block.file.context).encode_rows(load_token_block(block, payload))

    def create_row_decoder(self, file: FileRecord) -> Callable[[Buffer], Any]:
        check_columns(self._columns, [TOKEN_COLUMN], file.path)
        return load_token_layout(file.context).decode_stored_row


def load_token_block(block: Block, payload: Payload) -> TokenBlock:
    """Parse a fetched block. The result replaces the bytes in `payload`, for the next call."""
    if not isinstance(content := payload[0], TokenBlock):
        content = payload[0] = load_token_layout(block.file.context).parse_block(block, content)
    return content
