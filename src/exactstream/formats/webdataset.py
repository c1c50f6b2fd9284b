"""WebDataset shards: tar archives in which consecutive members with one key form a sample.

A row maps each member's extension to its bytes, `__key__` to the key and `__url__` to the shard's
relative path. A gzip-compressed shard gets a seekable copy.
"""

from __future__ import annotations

import dataclasses
import io
import re
import tarfile
from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import lru_cache, partial
from itertools import islice
from typing import Any, cast

import numpy as np

from exactstream.formats.base import (
    Block,
    BlockRecord,
    DamagedFileError,
    FileRecord,
    FileScan,
    Payload,
)
from exactstream.formats.compressed import CorruptStreamError, SeekPoint
from exactstream.formats.decompression import DECOMPRESSION_ERRORS, open_decompressed
from exactstream.formats.json_scan import LineStatistics, iterate_lines
from exactstream.formats.jsonl_gzip import read_gzip_chunks
from exactstream.formats.registry import find_format_by_extension, has_adjacent_file
from exactstream.formats.row_table import ByteRowCodec
from exactstream.formats.sized_rows import SampleDecoder, check_row_size, create_sample_block
from exactstream.formats.value_encoding import decode_value, encode_value

_METADATA_NAME = re.compile(r"__[^/]*__($|/)")
# The PAX keywords that change how the following header is interpreted.
_PAX_OVERRIDE = re.compile(rb" (?:path=|size=|GNU\.)")
_CHECKSUM_NAME = re.compile(r"\.(crc|md5|sha\d+)(sum)?\Z", re.IGNORECASE)
_CHUNK_BYTES = 256 << 10
_END_MARKER_BYTES = 2 * tarfile.BLOCKSIZE
_MAX_RECORD_BYTES = 4 << 20
_INSPECTED_LINE_COUNT = 16


def scan_file(scan: FileScan) -> Iterator[BlockRecord]:
    """Yield the shard's blocks, except those that overlap a corrupt gzip member."""
    content = _ShardContent(scan)
    chunks = content.iterate_chunks()
    buffer, offsets = _TarBuffer(chunks), [0]
    blocks: list[tuple[int, BlockRecord]] = []  # Each with the offset at which it ends.

    def add_block() -> None:
        data = buffer.take_bytes(offsets[-1])
        record = create_sample_block(scan, data, np.array(offsets), content.is_compressed)
        blocks.append((offsets[-1], record))

    damage = None
    try:
        for stop in _iterate_sample_stops(scan, buffer):
            offsets.append(stop)
            if stop - offsets[0] >= scan.block_bytes:
                add_block()
                offsets = [stop]
    except (tarfile.TarError, DamagedFileError) as error:
        damage = error
    if content.is_compressed:
        with suppress(DamagedFileError):  # A checksum after the damage also covers earlier samples.
            for _ in chunks:
                pass
    if content.is_corrupt:
        del offsets[bisect_right(offsets, content.verified_size) :]
        blocks = [(stop, record) for stop, record in blocks if stop <= content.verified_size]
    if len(offsets) > 1:
        add_block()
    yield from (record for _, record in blocks)
    if damage:
        raise DamagedFileError(f"not a valid WebDataset shard: {damage}") from damage


class _ShardContent:
    """The decompressed bytes of a shard.

    Attributes:
        verified_size: How many of them come from gzip members that have passed their checksum.
        is_corrupt: Whether the member after those is invalid.
    """

    def __init__(self, scan: FileScan) -> None:
        self._scan = scan
        self.is_compressed = scan.stream.read(3) == b"\x1f\x8b\x08"
        scan.stream.seek(0)
        self.verified_size = 0
        self.is_corrupt = False

    def iterate_chunks(self) -> Iterator[bytes]:
        if not self.is_compressed:
            yield from iter(partial(self._scan.stream.read, _CHUNK_BYTES), b"")
            return
        try:  # With this `copy_mode`, only the end of a member is a seek point.
            for item in read_gzip_chunks(dataclasses.replace(self._scan, copy_mode="always")):
                if isinstance(item, SeekPoint):
                    self.verified_size = item.text_offset
                else:
                    yield item.text
        except CorruptStreamError:
            self.is_corrupt = True
            raise


class _TarBuffer:
    """A file object for `tarfile` that reads `chunks` once, and keeps the bytes until taken."""

    def __init__(self, chunks: Iterator[bytes]) -> None:
        self._chunks = filter(None, chunks)
        self._data = bytearray()
        self._data_offset = self._position = 0

    def tell(self) -> int:
        return self._position

    def seek(self, position: int) -> None:
        self._position = position

    def read(self, size: int) -> bytes:
        check_row_size(size)
        start = self._position - self._data_offset
        while len(self._data) < start + size and (chunk := next(self._chunks, b"")):
            self._data += chunk
        data = bytes(self._data[start : start + size])
        self._position += len(data)
        return data

    def take_bytes(self, stop: int) -> bytes:
        """Return and forget all bytes before offset `stop`."""
        data = bytes(self._data[: stop - self._data_offset])
        del self._data[: len(data)]
        self._data_offset = stop
        return data


def _iterate_sample_stops(scan: FileScan, buffer: _TarBuffer) -> Iterator[int]:
    """Yield the offset at which each sample ends, once it is known to be complete."""
    sample_key, start, stop = "", 0, 0
    members: list[tarfile.TarInfo] = []
    with tarfile.open(fileobj=cast(Any, buffer), mode="r:", encoding="utf-8") as archive:
        while member := archive.next():
            cast(Any, archive).members.clear()
            key, _ = _split_name(member.name) if member.isreg() else ("", "")
            if key and key != sample_key and members:
                _check_members(buffer, members, is_only_sample=False)
                yield stop
                start, members = stop, []
            check_row_size(max(archive.offset - start, member.size))
            if key:
                sample_key, stop = key, archive.offset
                members.append(member)
        _check_trailer(buffer, archive.offset)
    if members:
        is_only_sample = not start and not has_adjacent_file(scan, -1)
        _check_members(buffer, members, is_only_sample)
        yield stop


def _check_members(
    buffer: _TarBuffer, members: list[tarfile.TarInfo], is_only_sample: bool
) -> None:
    """Refuse a sample of shards. Those with a dot before their number all have the same key."""
    members = [member for member in members if not _CHECKSUM_NAME.search(member.name)]
    if not all(find_format_by_extension(m.name) or m.name.endswith(".json") for m in members):
        return
    series = {re.sub(r"(?<=[-_.])\d+", "0", member.name) for member in members}
    if (len(series) == 1 or is_only_sample) and any(_is_shard(buffer, m) for m in members):
        raise DamagedFileError(
            f"it is a tar archive of data files, as {members[0].name!r}; unpack it"
        )


def _is_shard(buffer: _TarBuffer, member: tarfile.TarInfo) -> bool:
    if ".json." not in f"{member.name.lower()}.":
        return find_format_by_extension(member.name) != "token_array"
    buffer.seek(member.offset_data)
    stream, statistics = open_decompressed(io.BytesIO(buffer.read(member.size))), LineStatistics()
    with suppress(*DECOMPRESSION_ERRORS):  # A sample's members need not be valid.
        statistics.add_lines(islice(iterate_lines(stream), _INSPECTED_LINE_COUNT))
    return statistics.has_adjacent_rows


def _check_trailer(buffer: _TarBuffer, offset: int) -> None:
    """`tarfile` stops silently at zeros, at an invalid header, and after a first archive."""
    buffer.seek(offset)
    trailer = buffer.read(_END_MARKER_BYTES + _MAX_RECORD_BYTES + 1)
    if trailer.strip(b"\0"):
        raise DamagedFileError(
            f"byte {offset} starts no valid header, but data follows. It is damaged, or a "
            "concatenation of archives"
        )
    if len(trailer) < tarfile.BLOCKSIZE:
        raise DamagedFileError(f"truncated: it has no end-of-archive marker at byte {offset}")
    # Writers pad to a multiple of their record size, which is the default or a power of two.
    size = buffer.tell()
    record_size = max(tarfile.RECORDSIZE, min(size & -size, _MAX_RECORD_BYTES))
    if len(trailer) > _END_MARKER_BYTES + record_size:
        raise DamagedFileError(
            f"zero bytes replace its samples from byte {offset} on; download it again. If they are "
            f"only padding, truncate the archive to {offset + _END_MARKER_BYTES} bytes"
        )


def _split_name(name: str) -> tuple[str, str]:
    """Return a member's key and extension. The key is empty if it belongs to no sample."""
    index = name.find(".", name.rfind("/") + 1)
    if index < 0 or (name[0] == "_" and _METADATA_NAME.match(name)):
        return "", ""
    key = name[:index]
    if key[-1:] == "/" and "." in key[:-1].rpartition("/")[2]:  # Such as `./.hidden`.
        return "", ""
    return key, name[index + 1 :].lower()


class _WebDatasetDecoder(SampleDecoder):
    def encode_rows(self, block: Block, payload: Payload) -> list[bytes]:
        """Return each sample's member names and contents. An unselected member is empty."""
        return list(map(self._encode_sample, self.split_block(block, payload)))

    def get_codec(self, file: FileRecord) -> ByteRowCodec:
        return _get_codec(self, file.path, _list_members)

    def get_copy_codec(self, file: FileRecord) -> ByteRowCodec:
        return _get_codec(self, file.path, _list_copied_members)

    def _encode_sample(self, data: bytes) -> bytes:
        members = []
        try:
            for name, value in _list_members(data):
                is_selected = not self._columns or _split_name(name)[1] in self._columns
                members.append(
                    [name.encode("utf-8", "surrogatepass"), value if is_selected else b""]
                )
        except ValueError as error:
            return encode_value(error)
        return encode_value(members)

    def create_row(self, path: str, members: Iterable[tuple[str, bytes]]) -> dict[str, Any]:
        row: dict[str, Any] = {"__key__": "", "__url__": path}
        for name, value in members:
            key, extension = _split_name(name)
            if key:
                if extension in row:
                    raise ValueError(f"the sample has more than one member {name!r}")
                row["__key__"], row[extension] = key, value
        try:
            return {name: row[name] for name in self._columns} if self._columns else row
        except KeyError as error:
            raise ValueError(f"the row has no column {error}") from None


create_decoder = _WebDatasetDecoder


@lru_cache(maxsize=4096)
def _get_codec(
    decoder: _WebDatasetDecoder, path: str, list_members: Callable[[bytes], list[tuple[str, bytes]]]
) -> ByteRowCodec:
    return ByteRowCodec(lambda data: decoder.create_row(path, list_members(data)))


def _list_copied_members(data: bytes) -> list[tuple[str, bytes]]:
    return [(name.decode("utf-8", "surrogatepass"), value) for name, value in decode_value(data)]


def _list_plain_members(data: bytes) -> list[tuple[str, bytes]]:
    """Return regular members with short names, or nothing if the sample needs `tarfile`.

    Indexing has validated the headers, so this reads only the name, size and type of each.
    """
    members, offset = [], 0
    while offset < len(data):
        kind, start = data[offset + 156], offset + 512
        if kind not in b"0x" or data[offset + 345] or data[offset + 135] not in b"\0 ":
            return []
        size = int(data[offset + 124 : offset + 135], 8)
        if kind == 48:  # "0" is a regular file, and "x" holds its PAX records.
            name = data[offset : offset + 100].partition(b"\0")[0]
            members.append((name.decode("utf-8", "surrogateescape"), data[start : start + size]))
        elif _PAX_OVERRIDE.search(data, start, start + size):
            return []
        offset = start + (size + 511 & -512)
    return members


def _list_members(data: bytes) -> list[tuple[str, bytes]]:
    if members := _list_plain_members(data):
        return members
    with tarfile.open(fileobj=io.BytesIO(data), mode="r:", encoding="utf-8") as archive:
        files = ((item.name, archive.extractfile(item)) for item in archive if item.isreg())
        return [(name, file.read()) for name, file in files if file]
