"""The objects that an index consists of, and their encoding. See docs/stored-formats.md.

Log records and roots have version 4 or 5, and all other objects keep version 3. The *fingerprint*
is the XXH3-128 of that version, `blocks_per_segment`, each file's path, size, row count, checksum,
ID and subset values, and each copy object's name and page columns. With `publish_early`, jobs use
`final_fingerprint`, which hashes the first partition and the listing.
"""

from __future__ import annotations

import re
import struct
from collections.abc import Sequence
from typing import TypeVar

import msgspec
import numpy as np
import zstandard
from xxhash import xxh3_64_intdigest

from exactstream.errors import DataError
from exactstream.formats.base import Buffer, FileRecord, IntArray

FORMAT_VERSION = 3  # Fingerprints and group keys hash it.
LOG_VERSION = 4  # Of log records and roots, so that an earlier release cannot build past the log.
KEYED_VERSION = 5  # Of the roots of builds with options that release 0.2 would ignore.
CONTROL_PREFIX = "exactstream-"  # Of the root, the log and the lists of erased rows.
ROOT_NAME = "exactstream-index"
BACKUP_NAME = "exactstream-backup"
COPY_DIRECTORY = "copies"
SIDECAR_DIRECTORY = "sidecars"
KEY_DIRECTORY = "keys"
LEASE_DIRECTORY = "leases"
LOOKUP_DIRECTORY = "lookups"
MATCH_DIRECTORY = "matches"
TOMBSTONES_NAME = "exactstream-tombstones"
LOG_DIRECTORY = "exactstream-log"
INDEX_OBJECT_PATH = re.compile(
    rf"(^|/)({ROOT_NAME}|(tables|sidecars|scans)/[0-9a-f]{{32}}(/files|/root|/blocks-\d+)?"
    rf"|{COPY_DIRECTORY}/[0-9a-f]{{32}}/(\d+(\.blocks)?|files)"
    rf"|({KEY_DIRECTORY}|{LOOKUP_DIRECTORY}|samples)/[0-9a-f]{{16}}"
    rf"|{MATCH_DIRECTORY}/[0-9a-f]{{16}}(-backup)?"
    rf"|{LOG_DIRECTORY}/[\w-]+|tables/[0-9a-f]{{32}}/backup-[0-9a-f]{{16}}"
    rf"|{LEASE_DIRECTORY}/[0-9a-f]{{32}}"
    rf"|{BACKUP_NAME}|{TOMBSTONES_NAME}(-backup)?|exactstream-takedown-lock)\Z"
)

_MAGIC = b"XSIX"
_HEADER = struct.Struct("<4sIQQ")  # Magic, version, body size, body checksum.

Value = TypeVar("Value")


class CopyGroup(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """A group of a shuffled copy. `key` hashes its files and the options, and names its objects."""

    key: str
    bucket_count: int
    object_count: int

    def list_buckets(self, object_number: int) -> range:
        """Return the buckets that one object holds."""
        numbers = (object_number, object_number + 1)
        return range(*(number * self.bucket_count // self.object_count for number in numbers))


class CopyLayout(msgspec.Struct):
    """What a reader needs to name, locate and decode any row of a shuffled copy without a read.

    `paths` is a zstd frame of all paths. The other bytes are results of `pack_integers`, with an
    entry per file or per subset chunk.
    """

    groups: list[CopyGroup]
    formats: list[tuple[str, bytes]]  # The distinct format names and file contexts.
    file_row_counts: bytes
    file_groups: bytes
    file_formats: bytes
    path_sizes: bytes
    paths: bytes
    chunk_lengths: bytes
    chunk_rotations: bytes
    columns: tuple[str, ...] | None = None  # Those that the copy holds, if not all.


class StoredPartition(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Describes the build that added a partition. `fingerprint` is that of its content."""

    row_count: int
    block_count: int
    decoded_byte_count: int
    fingerprint: str


class Root(msgspec.Struct):
    """The one object that `open_index` reads."""

    plan_key: str
    data_location: str
    index_location: str
    first_path: str
    fingerprint: str = ""
    row_count: int = 0
    file_count: int = 0
    block_count: int = 0
    stored_byte_count: int = 0
    decoded_byte_count: int = 0
    sidecar_byte_count: int = 0
    table_byte_count: int = 0
    blocks_per_segment: int = 0
    segments_per_page: int = 0
    segment_row_counts: bytes = b""
    page_alignment: int = 0
    page_sizes: bytes = b""  # In units of page_alignment.
    table_first_pages: list[int] = []
    inline_table: bytes = b""  # The compressed pages of a small index, which has no table objects.
    token_row_count: int = 0  # The rows in Megatron files and flat token arrays.
    copy: CopyLayout | None = None  # If set, the pages describe the copy instead of the data files.
    generation: int = 0  # Counts the location's publications, from version 4 on.
    has_key_columns: bool = False
    is_detached: bool = False  # See `index/building/detached.py`.
    lookup_hash: int = 0  # Names the list of the tables of `index/history/lookup_tables.py`.
    partitions: list[StoredPartition] = []  # See `index/building/early_publication.py`.
    final_fingerprint: str = ""  # That of the build with the last partition.
    final_file_count: int = 0  # Expected.

    @property
    def is_unfinished(self) -> bool:
        return self.final_fingerprint not in ("", self.fingerprint)


class IndexPage(msgspec.Struct, array_like=True, gc=False):
    """The block records of consecutive segments.

    Version 1 has `row_counts`, `record_sizes` and a record for every block. Version 2 replaces both
    lists with `columns`, which `index/pages.py` describes.
    """

    files: list[FileRecord] = []
    file_first_blocks: list[int] = []  # Indices into this page.
    file_first_row_ids: list[int] = []
    row_counts: list[int] = []
    record_sizes: list[int] = []
    records: bytes = b""  # Concatenated, so that only the records in use are decoded.
    columns: list[bytes] = []


def get_table_name(fingerprint: str, table_number: int) -> str:
    return f"tables/{fingerprint}/blocks-{table_number:06d}"


def get_file_table_name(fingerprint: str) -> str:
    return f"tables/{fingerprint}/files"


def get_replaced_root_name(fingerprint: str) -> str:
    return f"tables/{fingerprint}/root"


def get_build_backup_prefix(fingerprint: str) -> str:
    return f"tables/{fingerprint}/backup-"


def get_copy_name(group_key: str, object_number: int) -> str:
    return f"{COPY_DIRECTORY}/{group_key}/{object_number}"


def get_key_name(object_hash: int) -> str:
    return f"{KEY_DIRECTORY}/{object_hash:016x}"


def get_lookup_name(object_hash: int) -> str:
    return f"{LOOKUP_DIRECTORY}/{object_hash:016x}"


def get_sample_name(sample_key: int) -> str:
    return f"samples/{sample_key:016x}"


def get_sidecar_prefix(path: str) -> str:
    """Return how the names of a file's sidecars start, from version 3 on. A takedown lists them."""
    return f"{SIDECAR_DIRECTORY}/{xxh3_64_intdigest(path.encode()):016x}"


def describe_copy_object(name: str) -> FileRecord:
    """Return the `Block.file` of the blocks in an object of a shuffled copy."""
    return FileRecord(name, 0, "", "", b"")


def get_page_seed(fingerprint: str, page_number: int) -> int:
    """Return the checksum seed that ties a page to its index and position."""
    return int(fingerprint[:15], 16) + page_number


def encode_object(value: object, seed: int = 0, version: int = FORMAT_VERSION) -> bytes:
    """Return `value` as MessagePack behind a versioned header with a checksum."""
    body = msgspec.msgpack.encode(value)
    checksum = _compute_checksum(body, version, seed)
    return _HEADER.pack(_MAGIC, version, len(body), checksum) + body


def _compute_checksum(body: Buffer, version: int, seed: int) -> int:
    """From version 3 on, the checksum also covers the version."""
    return xxh3_64_intdigest(body, seed + version if version >= 3 else seed)


def decode_object(data: Buffer, value_type: type[Value], path: str, seed: int = 0) -> Value:
    """Invert `encode_object`, ignoring padding. Raises `DataError` that names `path`."""
    if len(data) < _HEADER.size or data[: len(_MAGIC)] != _MAGIC:
        raise create_damage_error(path, "it has no valid header")
    _, version, body_size, checksum = _HEADER.unpack_from(data)
    if not 1 <= version <= KEYED_VERSION:
        raise DataError(
            f"the index object {path} has format version {version}, expected at most "
            f"{KEYED_VERSION}; upgrade exactstream or build the index again"
        )
    body = memoryview(data)[_HEADER.size : _HEADER.size + body_size]
    if len(body) != body_size or _compute_checksum(body, version, seed) != checksum:
        raise create_damage_error(path, "its checksum does not match")
    try:
        return msgspec.msgpack.decode(body, type=value_type)
    except msgspec.DecodeError as error:
        raise create_damage_error(path, str(error)) from error


def create_damage_error(path: str, reason: str) -> DataError:
    return DataError(f"the index object {path} is damaged: {reason}; build the index again")


def pack_integers(values: Sequence[int] | IntArray) -> bytes:
    """Compress non-negative integers, with the bytes of equal significance grouped."""
    item_size = np.min_scalar_type(int(np.max(values, initial=0))).itemsize
    planes = np.array(values, f"<u{item_size}").view(np.uint8).reshape(-1, item_size).T
    return bytes([item_size]) + zstandard.compress(planes.tobytes(), 1)


def unpack_integers(data: bytes) -> IntArray:
    """Invert `pack_integers`."""
    planes = np.frombuffer(zstandard.decompress(data[1:]), np.uint8).reshape(data[0], -1)
    return np.stack(list(planes), axis=1).view(f"<u{data[0]}").ravel().astype(np.int64)
