"""The interface between the index and the file formats.

A format is a module with the two functions of `Format`. Whatever a format needs besides the data
file (decompression windows, or a seekable copy of rows) goes into the file's sidecar: one object
that is stored beside the index.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any, BinaryIO, Literal, NamedTuple, Protocol, TypeAlias

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest

from exactstream.errors import ConfigurationError, DataError
from exactstream.formats.csv_options import CsvOptions
from exactstream.formats.row_table import ByteRowCodec, OpenBlocks
from exactstream.formats.token_options import TokenFileOptions
from exactstream.storage import Store

Buffer: TypeAlias = bytes | bytearray | memoryview
IntArray: TypeAlias = "np.ndarray[Any, np.dtype[np.int64]]"
Payload: TypeAlias = list[Any]
"""The verified bytes of each extent that `BlockDecoder.select_extents` returned, in that order."""

FetchedBlocks: TypeAlias = "Iterable[tuple[Block, Payload]]"
PendingBlocks: TypeAlias = "Iterable[tuple[Block, Payload | None]]"

CopyMode: TypeAlias = Literal["minimal", "auto", "always"]
"""Which rows get a seekable copy: those without any affordable block in the file, those without a
small one, or all."""


@dataclass(frozen=True)
class ReadOptions:
    """Which parts of a row are decoded, and into which types.

    Attributes:
        columns: The keys of each row, or None for all. A JSONL row that lacks one is a bad row.
        lists_as_numpy: Whether a column that holds a list of numbers becomes a NumPy array.
    """

    columns: Sequence[str] | None = None
    lists_as_numpy: bool = False

    def __post_init__(self) -> None:
        if self.columns is not None:
            object.__setattr__(self, "columns", check_names("columns", self.columns))


def check_names(parameter: str, value: Sequence[str]) -> tuple[str, ...]:
    names = () if isinstance(value, str) else tuple(value)
    if not all(isinstance(name, str) for name in names) or not 0 < len(names) == len(set(names)):
        raise ConfigurationError(
            f"{parameter} must be a non-empty list of distinct names, got {value!r}"
        )
    return names


class DamagedFileError(DataError):
    """A file is truncated or not in its format. The index builder adds the file's name."""


class Extent(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """A byte range of a data file or of its sidecar, with the XXH3-64 checksum of its bytes."""

    start: int
    stop: int
    checksum: int
    is_in_sidecar: bool = False


def create_extent(start: int, data: Buffer) -> Extent:
    """Return the extent of `data`, which lies at offset `start` of the data file."""
    return Extent(start, start + len(data), xxh3_64_intdigest(data))


class BlockRecord(msgspec.Struct, array_like=True, gc=False):
    """What the index stores about an independently decodable run of at least one row.

    `context` is stored in the block table, so it should be at most a few hundred bytes. Larger
    context belongs in a sidecar extent.
    """

    row_count: int
    decoded_byte_count: int
    extents: tuple[Extent, ...]
    context: bytes = b""


class FileRecord(msgspec.Struct, array_like=True, gc=False):
    """What the index stores about the file of a block. `context` is `FileScan.file_context`."""

    path: str
    size: int
    format_name: str
    sidecar_name: str
    context: bytes


class Block(msgspec.Struct, gc=False):
    """A `BlockRecord` with its file and its position in the corpus.

    In a shuffled copy, `file` describes the copy's object, and the rows come from many data files.
    """

    file: FileRecord
    stored_position: int  # Of the first row. See `RowMap`.
    first_row_index: int
    row_count: int
    decoded_byte_count: int
    extents: tuple[Extent, ...]
    context: bytes

    @property
    def path(self) -> str:
        """The file's path, relative to the data location."""
        return self.file.path

    @property
    def stored_byte_count(self) -> int:
        """The size of all extents."""
        byte_count = 0
        for extent in self.extents:  # This runs for each planned block, and `sum` is slower.
            byte_count += extent.stop - extent.start
        return byte_count


class SidecarWriter(Protocol):
    """The append-only sidecar of the file that is being scanned."""

    def append_extent(self, data: Buffer) -> Extent:
        """Append `data` and return its extent."""


class CompanionFile(NamedTuple):
    """A file that describes the one being scanned: the `.idx` file of a Megatron `.bin` file."""

    path: str
    size: int
    read_range: Callable[[int, int], bytes]


class ShardListing(NamedTuple):
    """What `index.json` states about an uncompressed MDS shard."""

    size: int | None
    sample_count: int | None
    hashes: tuple[tuple[str, str], ...] = ()  # Each algorithm's name and hexadecimal digest.

    @classmethod
    def parse_entry(cls, entry: dict[str, Any]) -> ShardListing:
        file = entry["raw_data"]
        hashes = msgspec.convert(file.get("hashes") or {}, dict[str, str | None])
        pairs = tuple((name, digest.lower()) for name, digest in hashes.items() if digest)
        return cls(file.get("bytes"), entry.get("samples"), pairs)


class TableEntry(NamedTuple):
    """What a table's manifest adds to a data file. The other attributes describe a Lance fragment.

    Attributes:
        partition_values: Each partition column's name, and its value as `encode_value` returns it.
        files: The path and size of each file that the fragment's rows depend on.
        metadata_hash: Covers the fragment's metadata and the table's schema.
    """

    partition_values: tuple[tuple[str, bytes], ...] = ()
    manifest_path: str = ""
    fragment_id: int = 0
    files: tuple[tuple[str, int], ...] = ()
    metadata_hash: int = 0


NO_TABLE_ENTRY = TableEntry()


@dataclass
class FileScan:
    """The inputs of `Format.scan_file`, and `file_context`, which the format may set.

    Attributes:
        stream: The seekable file, at offset 0.
        size: The file's size in bytes, above 0.
        block_bytes: The target for the decoded size of a block.
        file_context: Bytes that all blocks of the file need, such as a schema. They are stored
            once per page of the block table.
        max_block_bytes: The largest decoded block of compressed JSON Lines to read in place.
        read_range: Returns the bytes between two offsets, bypassing the buffer of `stream`.
        path: The file's path, relative to the data location.
        sidecar_level: The zstd level for the sidecar of JSON Lines, or 0 to leave it empty.
        hash_lines: Receives all rows of JSON Lines, so that no block is read again to hash it.
        read_other_head: Takes a path and a size. Returns up to that many first bytes of the file,
            or nothing if it is absent.
        columns: The only ones that Parquet and Arrow need to read. It requires a copy of all rows.
        has_wide_blocks: Whether their blocks grow with the column count. It requires the same.
    """

    stream: BinaryIO
    size: int
    block_bytes: int
    copy_mode: CopyMode
    sidecar: SidecarWriter
    file_context: bytes = b""
    max_block_bytes: int = 8 << 20
    read_range: Callable[[int, int], bytes] = field(kw_only=True)
    path: str = ""
    companion: CompanionFile | None = None
    shard_listing: ShardListing | None = None
    token_files: TokenFileOptions | None = None
    sidecar_level: int = field(kw_only=True)
    hash_lines: Callable[[list[bytes]], None] = field(kw_only=True)
    read_other_head: Callable[[str, int], bytes] = field(kw_only=True)
    columns: Sequence[str] | None = None
    has_wide_blocks: bool = False
    csv: CsvOptions | None = None
    table_entry: TableEntry = NO_TABLE_ENTRY
    store: Store | None = None  # The data location, for the files of `table_entry`.


class BlockDecoder(Protocol):
    """Decodes the blocks of all files of one format. Every method is thread-safe."""

    def select_extents(self, block: Block) -> Sequence[Extent]:
        """Return the extents to read. Adjacent ones are fetched with one request."""

    def open_blocks(self, blocks: FetchedBlocks) -> Iterator[OpenBlocks]:
        """Cut one or more blocks into rows, without I/O. Each result covers consecutive ones."""

    def encode_rows(self, block: Block, payload: Payload) -> list[bytes]:
        """Return each row of a fetched block, bad ones too, as a shuffled copy stores it."""

    def get_copy_codec(self, file: FileRecord) -> ByteRowCodec:
        """Return the inverse of `encode_rows` for the rows of `file`."""


class Format(Protocol):
    """The functions of a format's module."""

    def scan_file(self, scan: FileScan) -> Iterator[BlockRecord]:
        """Yield the file's blocks in row order, as a pure function of `scan`.

        A damaged file raises `DamagedFileError` after its last complete block. Any other
        `DataError` (an unsupported feature, an exceeded limit) fails indexing in every case.
        """

    def create_decoder(self, options: ReadOptions) -> BlockDecoder:
        """Return the decoder that an open index uses for this format."""
