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
from exactstream.formats.json_rows import JsonLinesDecoder
from exactstream.formats.json_scan import (
    MAX_ROW_BYTES,
    TRUNCATED_ROW_MESSAGE,
    ScannedBlock,
    check_container_signature,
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
    offset = 0
    while text := scan.stream.read(scan.block_bytes - 1) + scan.stream.readline(MAX_ROW_BYTES + 1):
        find_block_stop(text, scan.block_bytes)  # Enforces MAX_ROW_BYTES.
        if not offset:
            check_container_signature(text)  # A tar archive has runs of zeros too.
        damage = None
        if b"\0" in text and (hole_offset := text.find(_ZERO_SECTOR)) >= 0:
            damage = (
                f"zero bytes replace its rows at byte {offset + hole_offset}; download it again"
            )
            text = text[:hole_offset]
        terminated_size = text.rfind(b"\n") + 1
        if damage or is_truncated_row(text[terminated_size:]):
            damage, text = damage or TRUNCATED_ROW_MESSAGE, text[:terminated_size]
        if text:
            row_count, layout = inspect_lines(text, scan)
            extents = (create_extent(offset, text),)
            yield BlockRecord(row_count, len(text), extents, layout.encode_context()), text
        offset += len(text)
        if damage:
            raise DamagedFileError(damage)
