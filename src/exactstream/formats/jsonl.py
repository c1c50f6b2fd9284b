"""Uncompressed JSON Lines."""

from __future__ import annotations

from collections.abc import Iterator

from exactstream.formats.base import (
    BlockDecoder,
    BlockRecord,
    DamagedFileError,
    FileScan,
    ReadOptions,
    create_extent,
)
from exactstream.formats.json_rows import WHITESPACE, JsonLinesDecoder, split_lines
from exactstream.formats.json_scan import (
    MAX_ROW_BYTES,
    TRUNCATED_ROW_MESSAGE,
    ScannedBlock,
    ZeroFilledError,
    check_json_lines,
    find_block_stop,
    inspect_lines,
    is_truncated_row,
)

# A preallocated download leaves whole disk sectors of zeros where rows belong.
_ZERO_SECTOR = bytes(512)


def scan_file(scan: FileScan) -> Iterator[BlockRecord]:
    return check_json_lines(_cut_blocks(scan))


def create_decoder(options: ReadOptions) -> BlockDecoder:
    return JsonLinesDecoder(options)


def _cut_blocks(scan: FileScan) -> Iterator[ScannedBlock]:
    """Yield all complete lines, also those after damage, and then raise the first damage."""
    offset = 0
    damage: DamagedFileError | None = None
    while text := scan.stream.read(scan.block_bytes - 1) + scan.stream.readline(MAX_ROW_BYTES + 1):
        find_block_stop(text, scan.block_bytes)  # Enforces MAX_ROW_BYTES.
        if not damage and b"\0" in text and any(map(_has_hole, split_lines(text))):
            damage = ZeroFilledError(
                f"zero bytes replace its rows at byte {offset + text.find(_ZERO_SECTOR)}; "
                "download it again"
            )
        unterminated_line = text[text.rfind(b"\n") + 1 :]
        if _has_hole(unterminated_line) or is_truncated_row(unterminated_line):
            damage = damage or DamagedFileError(TRUNCATED_ROW_MESSAGE)
            text = text.removesuffix(unterminated_line)
        if text:
            row_count, layout = inspect_lines(text, scan)
            extents = (create_extent(offset, text),)
            yield BlockRecord(row_count, len(text), extents, layout.encode_context()), text
        offset += len(text)
    if damage:
        raise damage


def _has_hole(line: bytes) -> bool:
    """Return whether zeros interrupt a row or end the file. Other zeros are only a bad line."""
    if _ZERO_SECTOR not in line:
        return False
    content = line.strip(WHITESPACE)
    return content.startswith(b"{") or content.endswith(b"}") or not line.endswith(b"\n")
