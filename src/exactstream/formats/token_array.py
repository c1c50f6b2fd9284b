"""Flat token arrays: files of NumPy, llm.c and lit-gpt, and token IDs without a header."""

from __future__ import annotations

import math
import re
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from exactstream.errors import DataError
from exactstream.formats.base import BlockRecord, DamagedFileError, FileScan, create_extent
from exactstream.formats.json_scan import MAX_ROW_BYTES
from exactstream.formats.registry import (
    describe_missing_token_options,
    has_adjacent_file,
    list_adjacent_paths,
)
from exactstream.formats.sized_rows import group_rows
from exactstream.formats.token_blocks import TokenDecoder, set_token_layout
from exactstream.formats.token_headers import (
    HEAD_BYTES,
    LIT_GPT_MAGIC,
    ArrayHeader,
    read_array_header,
)
from exactstream.formats.token_options import TokenFileOptions

create_decoder = TokenDecoder

_FAILED_DOWNLOAD = re.compile(rb"[\s -\xff]*|\0*")  # Text in any 8-bit encoding, or zeros.
_CHUNK_BYTES = 1 << 20
_MIN_SAMPLE_TOKEN_COUNT = 64
_MIN_PADDING_TOKEN_COUNT = 256  # A shorter run of a token other than `eos_token_id` may be text.
_MAX_DOCUMENT_TOKEN_COUNT = 1 << 24  # More without `eos_token_id` are of another tokenizer.
_MAX_DOCUMENT_FILE_COUNT = 64
_MAX_VOCABULARY_SIZE = 1 << 21  # Published tokenizers have at most about half as many tokens.


def scan_file(scan: FileScan) -> Iterator[BlockRecord]:
    options = scan.token_files or TokenFileOptions()
    head = scan.stream.read(HEAD_BYTES)
    scan.stream.seek(0)
    dtype, shape = _read_header(scan, head, options)
    eos_token_id, row_length = options.eos_token_id, options.row_length
    if eos_token_id is None and not row_length:
        if len(shape) != 2:
            raise DataError(
                "token_files needs eos_token_id (--eos-token-id) or row_length (--row-length) to "
                "cut a one-dimensional array into rows"
            )
        row_length = shape[1] or 1
    set_token_layout(scan, dtype, eos_token_id=eos_token_id, row_length=row_length)
    if (eos_token_id or 0) > np.iinfo(dtype).max:
        raise DataError(f"eos_token_id={eos_token_id} does not fit in dtype {dtype}")
    expected_size = scan.stream.tell() + math.prod(shape) * dtype.itemsize
    stop_offset = expected_size
    if scan.size == expected_size and head.startswith(LIT_GPT_MAGIC):
        stop_offset -= _count_padding_tokens(scan, dtype, eos_token_id) * dtype.itemsize
    yield from _cut_blocks(scan, dtype, stop_offset, eos_token_id, row_length)
    if scan.size != expected_size:
        raise DamagedFileError(
            f"{'truncated: ' * (scan.size < expected_size)}it has {scan.size} bytes, but an array "
            f"with dtype {dtype} and shape {shape} ends at byte {expected_size}"
        )


def _count_padding_tokens(scan: FileScan, dtype: np.dtype[Any], eos_token_id: int | None) -> int:
    """Count the separators with which lit-gpt has filled its last file, except for the first."""
    stop, run_length = scan.size, 0
    (last_token,) = np.frombuffer(scan.read_range(stop - dtype.itemsize, stop), dtype)
    while (start := max(scan.stream.tell(), stop - _CHUNK_BYTES)) < stop:
        is_different = np.frombuffer(scan.read_range(start, stop), dtype)[::-1] != last_token
        if is_different.any():
            run_length += int(is_different.argmax())
            break
        stop, run_length = start, run_length + len(is_different)
    is_separator, is_long = last_token == eos_token_id, run_length >= _MIN_PADDING_TOKEN_COUNT
    if run_length < 2 or not (is_separator or is_long):
        return 0
    # Many separators are padding even before another file, which an earlier run may have left.
    is_padding = (is_separator and is_long) or not has_adjacent_file(scan, 1)
    return run_length - 1 if is_padding else 0


def _may_continue_document(
    scan: FileScan, dtype: np.dtype[Any], eos_token_id: int | None, header_size: int
) -> bool:
    """Return whether the file may lie inside a document that a predecessor began.

    That predecessor must have `eos_token_id`, whether or not it is selected.
    """
    path, unread_size = scan.path, _MAX_DOCUMENT_TOKEN_COUNT * dtype.itemsize
    if scan.size - header_size > unread_size:
        return False
    for _ in range(_MAX_DOCUMENT_FILE_COUNT):
        paths = list_adjacent_paths(path, -1)
        if not (path := next((path for path in paths if scan.read_other_head(path, 1)), "")):
            return False
        for size in (HEAD_BYTES, unread_size):
            data = scan.read_other_head(path, header_size + size)[header_size:]
            if (np.frombuffer(data, dtype, len(data) // dtype.itemsize) == eos_token_id).any():
                return True
        if (unread_size := unread_size - len(data)) <= 0:
            return False
    return False


def _read_header(scan: FileScan, head: bytes, options: TokenFileOptions) -> ArrayHeader:
    """Return the array's dtype and shape, and leave the stream at its first token."""
    if header := read_array_header(scan, head):
        return header
    if options.dtype is None:
        raise DataError(describe_missing_token_options(scan.path))
    dtype = np.dtype(options.dtype)
    _check_token_width(np.frombuffer(head, dtype, len(head) // dtype.itemsize), options)
    return dtype, (-(-scan.size // dtype.itemsize),)


def _check_token_width(tokens: NDArray[Any], options: TokenFileOptions) -> None:
    """Raise if the file's first `tokens` are halves or pairs of the real ones."""
    if len(tokens) < _MIN_SAMPLE_TOKEN_COUNT or tokens.itemsize == 1:
        return
    prefix = f"token_files has dtype={str(tokens.dtype)!r}, but"
    values = tokens.view(tokens.dtype.str.replace("i", "u"))
    magnitudes = np.abs(tokens.astype(np.float64))
    limit = max(_MAX_VOCABULARY_SIZE, options.vocabulary_size or 0)
    if np.mean(np.unique(magnitudes) >= limit) > 0.5 and not _has_whole_eos_tokens(tokens, options):
        raise DataError(
            f"{prefix} most token IDs then exceed {limit}. The file has a narrower "
            "dtype or another byte order, or holds no tokens"
        )
    if tokens.itemsize == 2 and len(np.unique(tokens[tokens < 0])) > 2:  # Masks use one or two.
        raise DataError(
            f"{prefix} many token IDs are then negative. The file has an unsigned dtype"
        )
    max_high_half = (_MAX_VOCABULARY_SIZE - 1) >> 8 * tokens.itemsize
    if values[1::2].max() <= max_high_half and len(np.unique(values[::2])) > max_high_half + 8:
        raise DataError(
            f"{prefix} every second token ID is then at most {values[1::2].max()}. The file has "
            "a wider dtype"
        )


def _has_whole_eos_tokens(tokens: NDArray[Any], options: TokenFileOptions) -> bool:
    """Return whether `eos_token_id` is not mostly found in halves of `tokens`, as in pairs."""
    halves = tokens.view(f"<u{tokens.itemsize // 2}")
    return bool(4 * np.sum(tokens == options.eos_token_id) > np.sum(halves == options.eos_token_id))


def _cut_blocks(
    scan: FileScan,
    dtype: np.dtype[Any],
    expected_size: int,
    eos_token_id: int | None,
    row_length: int | None,
) -> Iterator[BlockRecord]:
    """Yield the complete rows. The decoder finds their boundaries again, so none is stored."""
    item_size, data, data_offset = dtype.itemsize, b"", scan.stream.tell()
    header_size = data_offset
    stop_offset, has_row_end = min(scan.size, expected_size), bool(row_length)
    while unread_size := stop_offset - data_offset - len(data):
        data += scan.stream.read(min(unread_size, max(_CHUNK_BYTES, len(data))))
        is_last_chunk = data_offset + len(data) == stop_offset
        tokens = np.frombuffer(data, dtype, len(data) // item_size)
        if row_length:
            offsets = np.arange(0, len(tokens) + 1, row_length) * item_size
        else:
            offsets = np.append(0, (tokens == eos_token_id).nonzero()[0] + 1) * item_size
            has_row_end |= len(offsets) > 1
        if np.diff(offsets, append=len(data)).max() > MAX_ROW_BYTES:
            raise DamagedFileError(
                f"with dtype {dtype}, eos_token_id={eos_token_id} and row_length={row_length}, a "
                f"row after byte {data_offset} exceeds the limit of {MAX_ROW_BYTES} bytes"
            )
        lacks_row_end = is_last_chunk and not has_row_end
        if lacks_row_end and _FAILED_DOWNLOAD.fullmatch(data[:HEAD_BYTES]):
            raise DamagedFileError(
                f"eos_token_id={eos_token_id} does not occur in it with dtype {dtype}, and it "
                "starts with text or zeros; download it again"
            )
        if is_last_chunk and stop_offset == expected_size and offsets[-1] < len(data):
            offsets = np.append(offsets, len(data))
        size = 0
        for block_offsets in group_rows(offsets, scan.block_bytes):
            view = memoryview(data)[size : block_offsets[-1]]
            if len(view) >= scan.block_bytes or is_last_chunk:
                extent = create_extent(data_offset + size, view)
                yield BlockRecord(len(block_offsets) - 1, len(view), (extent,))
                size += len(view)
        data, data_offset = data[size:], data_offset + size
        if lacks_row_end and not _may_continue_document(scan, dtype, eos_token_id, header_size):
            raise DamagedFileError(
                f"eos_token_id={eos_token_id} does not occur in it with dtype {dtype}; check both"
            )
