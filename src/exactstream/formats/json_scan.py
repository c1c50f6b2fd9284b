"""Index-time inspection of JSON Lines: block boundaries, row counts and signs of damage."""

import re
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import islice
from operator import itemgetter
from typing import BinaryIO

from exactstream.formats.base import BlockRecord, DamagedFileError, FileScan
from exactstream.formats.decompression import starts_compressed_stream
from exactstream.formats.json_rows import (
    BYTE_ORDER_MARK,
    WHITESPACE,
    LineLayout,
    decode_line,
    split_lines,
)
from exactstream.formats.registry import find_format_by_extension, find_format_by_magic

MAX_ROW_BYTES = 256 << 20
TRUNCATED_ROW_MESSAGE = "truncated: the last line is an incomplete JSON object without a line feed"

ScannedBlock = tuple[BlockRecord, bytes]
"""A block's record and its decompressed text."""

_STRIPPED_BYTES = frozenset(WHITESPACE + BYTE_ORDER_MARK[:1])

_MAX_FIRST_LINE_COUNT = 1 << 16
_COMPRESSED_HEAD_BYTES = 256 << 10  # It holds a whole zstd block.
# Containers can hold lines verbatim, and a bad line can start with any signature. Unlike text, tar,
# zip, Parquet and Arrow have a zero byte in this many last bytes.
_TRAILER_BYTES = 16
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


class ZeroFilledError(DamagedFileError):
    """Zero bytes stand where rows belong, as in an unfinished download of a preallocated file."""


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


def is_valid_row(line: bytes) -> bool:
    if not line.lstrip(WHITESPACE).startswith(b"{"):
        return False
    try:
        decode_line(line)
    except ValueError:
        return False
    return True


class LineStatistics:
    """Compares the valid lines of a file with its bad ones.

    Attributes:
        has_adjacent_rows: Whether two consecutive lines are valid, as in no single JSON document.
    """

    def __init__(self) -> None:
        self.line_count = self.valid_line_count = 0
        self.has_adjacent_rows = self._is_last_line_valid = False
        self._byte_count = self._valid_byte_count = 0

    def add_lines(self, lines: Iterable[bytes]) -> None:
        for line in lines:
            is_valid = is_valid_row(line)
            self.line_count += 1
            self.valid_line_count += is_valid
            self._byte_count += len(line)
            self._valid_byte_count += is_valid * len(line)
            self.has_adjacent_rows |= is_valid and self._is_last_line_valid
            self._is_last_line_valid = is_valid

    @property
    def is_mostly_valid(self) -> bool:
        return 2 * self.valid_line_count > self.line_count or (
            self.has_adjacent_rows and 2 * self._valid_byte_count > self._byte_count
        )


def _has_container_trailer(text: bytes) -> bool:
    return b"\0" in text[-_TRAILER_BYTES:].rpartition(b"\n")[2]


def detect_format(
    path: str, size: int, stream: BinaryIO, read_range: Callable[[int, int], bytes]
) -> str:
    """Return the format of the file `stream`, which is at offset 0 before and after the call.

    Magic bytes override the extension, unless they only start a bad line of JSON Lines.
    """
    head = stream.read(_COMPRESSED_HEAD_BYTES)
    stream.seek(0)
    magic_format, named_format = find_format_by_magic(head), find_format_by_extension(path)
    name = magic_format or named_format or "jsonl"
    if (
        name == "jsonl"
        or magic_format == named_format
        or starts_compressed_stream(head)
        or _has_container_trailer(read_range(max(size - _TRAILER_BYTES, 0), size))
    ):
        return name
    statistics = LineStatistics()
    statistics.add_lines(iterate_lines(stream))
    stream.seek(0)
    return "jsonl" if statistics.is_mostly_valid else name


def iterate_lines(stream: BinaryIO) -> Iterator[bytes]:
    """Yield the lines that are rows. One above `MAX_ROW_BYTES` arrives in parts."""
    for line in iter(partial(stream.readline, MAX_ROW_BYTES), b""):
        yield from split_lines(line)


def iterate_first_lines(stream: BinaryIO) -> Iterator[bytes]:
    """Yield as many lines as a cluster of bad ones at the start of a file is expected to have."""
    byte_count = 0
    for line in islice(iterate_lines(stream), _MAX_FIRST_LINE_COUNT):
        yield line
        if (byte_count := byte_count + len(line)) > MAX_ROW_BYTES:
            return


def _check_signatures(signatures: Iterable[tuple[bytes, str]], text: bytes) -> None:
    for pattern, description in signatures:
        if re.match(pattern, text):
            raise DamagedFileError(f"unsupported content: {description}")


def check_json_lines(blocks: Iterable[ScannedBlock]) -> Iterator[BlockRecord]:
    """Yield the records that have rows, unless the file is in another format.

    If the first row is bad, the records are withheld until the whole file has been checked.
    """
    withheld_records: list[BlockRecord] = []
    head = text = first_line = last_line = b""
    statistics, damage = LineStatistics(), None
    blocks = (block for block in blocks if block[0].row_count)
    try:
        for record, text in blocks:
            lines = split_lines(text)
            if not withheld_records and is_valid_row(lines[0]):
                lines, text = [], b""
                yield record
                yield from (record for record, _ in blocks)
                return
            head += text[: _COMPRESSED_HEAD_BYTES - len(head)]
            first_line = first_line or lines[0].strip(WHITESPACE)
            last_line = lines[-1].strip(WHITESPACE)
            statistics.add_lines(lines)
            withheld_records.append(record)
    except DamagedFileError as error:
        damage = error
    has_trailer = isinstance(damage, ZeroFilledError) or _has_container_trailer(text)
    if has_trailer or not statistics.is_mostly_valid or starts_compressed_stream(head):
        _check_signatures(_CONTAINER_SIGNATURES, head)
    if damage:
        if statistics.valid_line_count:
            yield from withheld_records
        raise damage
    is_document = _is_one_document(first_line, last_line) and not statistics.is_mostly_valid
    if is_document or not statistics.valid_line_count:
        _check_signatures(_OTHER_FORMATS, first_line)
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
