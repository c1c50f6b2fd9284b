"""Index-time inspection of JSON Lines: block boundaries, row counts and signs of damage."""

import re
from collections.abc import Iterable, Iterator
from operator import itemgetter

from exactstream.formats.base import BlockRecord, DamagedFileError, FileScan
from exactstream.formats.json_rows import (
    BYTE_ORDER_MARK,
    WHITESPACE,
    LineLayout,
    decode_line,
    split_lines,
)

MAX_ROW_BYTES = 256 << 20
TRUNCATED_ROW_MESSAGE = "truncated: the last line is an incomplete JSON object without a line feed"

ScannedBlock = tuple[BlockRecord, bytes]
"""A block's record and its decompressed text."""

_STRIPPED_BYTES = frozenset(WHITESPACE + BYTE_ORDER_MARK[:1])

# Containers can hold lines verbatim, so valid rows do not prove that a file is JSON Lines.
_CONTAINER_SIGNATURES = (
    (rb"(?s).{257}ustar(\x00|  \x00)", "it is a tar archive; unpack it"),
    (
        rb"BZh[1-9]|\xfd7zXZ|\x04\x22\x4d\x18|PK\x03\x04",
        "its compression is neither gzip nor zstd; decompress it",
    ),
    (rb"\x1f\x8b\x08|\x28\xb5\x2f\xfd", "it was compressed twice; decompress it once"),
    (rb"PAR1\x15|ARROW1\x00", "it is a compressed Parquet or Arrow file; decompress it"),
)
# What a file without any valid row is, by the first pattern that matches its first row.
_OTHER_FORMATS = (
    (rb"\xff\xfe|\xfe\xff|\{\x00|\x00\{", "it is encoded as UTF-16 or UTF-32, expected UTF-8"),
    (rb"\[", "it is a JSON array"),
    (rb"<", "it is HTML or XML"),
    (rb"\{\Z", "it is JSON that is indented over several lines"),
    (rb"\{.*\}\s*\{", "its objects are not separated by line feeds"),
    (rb"version https://git-lfs", "it is a Git LFS pointer"),
    (rb"(?s).{0,3}\x00", "it is binary data, such as an Arrow stream from before version 0.15"),
    (rb"[^{]", "no line is a JSON object"),
)


def find_block_stop(text: bytes | bytearray, block_bytes: int) -> int:
    """Return the end of the row that fills a block, or 0 if `text` ends before it."""
    stop = text.find(b"\n", block_bytes - 1) + 1
    if (stop or len(text)) > MAX_ROW_BYTES:
        row_start = text.rfind(b"\n", 0, block_bytes - 1) + 1
        if (stop or len(text)) - row_start > MAX_ROW_BYTES:
            raise DamagedFileError(
                f"a line that starts with {bytes(text[row_start : row_start + 20])!r} is longer "
                f"than the limit of {MAX_ROW_BYTES} bytes per row"
            )
    return stop


def inspect_lines(text: bytes, scan: FileScan) -> tuple[int, LineLayout]:
    """Hash the non-empty `text` of the next block, and return its row count and layout."""
    lines, layout = split_lines(text, needs_stripping=False), LineLayout()
    if not _STRIPPED_BYTES.isdisjoint(map(itemgetter(0), lines)):
        lines, layout = split_lines(text), LineLayout(needs_stripping=True)
    scan.hash_lines(lines)
    return len(lines), layout


def _is_valid_row(line: bytes) -> bool:
    if not line.lstrip(WHITESPACE).startswith(b"{"):
        return False
    try:
        decode_line(line)
    except ValueError:
        return False
    return True


def check_container_signature(text: bytes) -> None:
    """Raise `DamagedFileError` if a file's first `text` starts an archive or compressed data."""
    for pattern, description in _CONTAINER_SIGNATURES:
        if re.match(pattern, text):
            raise DamagedFileError(f"unsupported content: {description}")


def check_json_lines(blocks: Iterable[ScannedBlock]) -> Iterator[BlockRecord]:
    """Yield the records that have rows, unless the file is in another format.

    If the first row is bad, the records are withheld until the whole file has been checked.
    """
    withheld_records: list[BlockRecord] = []
    first_line = last_line = b""
    has_valid_row = False
    blocks = (block for block in blocks if block[0].row_count)
    try:
        for record, text in blocks:
            if not withheld_records:
                check_container_signature(text)
            lines = split_lines(text)
            if not withheld_records and _is_valid_row(lines[0]):
                del lines, text
                yield record
                yield from (record for record, _ in blocks)
                return
            first_line = first_line or lines[0].strip(WHITESPACE)
            last_line = lines[-1].strip(WHITESPACE)
            has_valid_row = has_valid_row or any(map(_is_valid_row, lines))
            withheld_records.append(record)
    except DamagedFileError:
        if has_valid_row:
            yield from withheld_records
        raise
    if not has_valid_row or _is_one_document(first_line, last_line):
        for pattern, description in _OTHER_FORMATS:
            if re.match(pattern, first_line):
                raise DamagedFileError(f"unsupported content: {description}")
    yield from withheld_records


def _is_one_document(first_line: bytes, last_line: bytes) -> bool:
    """Return whether the lines enclose a document, of which other lines may look like rows."""
    if first_line.startswith(b"[") and last_line.endswith(b"]"):
        return not first_line.endswith(b"]") and not last_line.startswith(b"[")
    is_markup = first_line.startswith(b"<") and last_line.endswith(b">")
    return is_markup or (first_line, last_line) == (b"{", b"}")


def is_truncated_row(unterminated_line: bytes) -> bool:
    """Return whether the bytes after a file's last line feed are an incomplete JSON object."""
    line = unterminated_line.removeprefix(BYTE_ORDER_MARK).strip(WHITESPACE)
    try:
        if line.startswith(b"{"):
            # Invalid UTF-8 inside a complete object is an ordinary bad row.
            decode_line(line.decode(errors="replace").encode())
    except ValueError as error:
        return getattr(error, "msg", None) != "Extra data"
    return False
