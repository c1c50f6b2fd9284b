"""The settings, keys and encoding that the row cache's writer and reader share."""

import dataclasses
from collections.abc import Sequence

import msgspec
import xxhash
import zstandard

from exactstream.checkpoint.row_cache import RowChunk, SplitCache
from exactstream.order.state import SourcePhase
from exactstream.storage import StorageOptions, Store, open_store

MEMORY_SHARE = 1 / 8  # Of `PrefetchOptions.max_bytes`, for the copies of prefetched rows.
_COMPRESSION_LEVEL = 1

# A row's ID and the result of `encode_value`. None stands for a row that is not cached.
EncodedRow = tuple[int, bytes] | None


@dataclasses.dataclass(frozen=True)
class RowCacheSettings:
    """Where a worker's row cache is.

    Attributes:
        is_saved: Whether the worker saves rows. None saves those of sources with high latency.
        splits: What the coordinator found for the worker's splits. The reader empties the list.
        transform_fingerprint: 0 unless the cache holds a transform's results.
    """

    checkpoint_location: str
    storage: StorageOptions | None
    is_saved: bool | None
    splits: list[SplitCache] = dataclasses.field(default_factory=list)
    transform_fingerprint: int = 0

    def open_store(self) -> Store:
        return open_store(self.checkpoint_location, self.storage)


class LayoutKeys:
    """Computes `RowChunk.layout_key` for a source's current pass."""

    def __init__(self, content_key: int, lists_as_numpy: bool, transform_fingerprint: int) -> None:
        self._job_fields = (content_key, lists_as_numpy)
        self._transform_fingerprint = transform_fingerprint
        self._keys: dict[str, tuple[tuple[int, int], int]] = {}

    def get_key(self, source: SourcePhase) -> int:
        name, entry = source.settings.name, self._keys.get(source.settings.name)
        if entry is None or entry[0] != source.pass_key:
            fields = (*self._job_fields, name, source.pass_key, source.stripes, source.lane_count)
            # A source with a filter is cached before the transform.
            fingerprint = 0 if source.settings.has_filter else self._transform_fingerprint
            key = xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(fields), fingerprint)
            entry = self._keys[name] = (source.pass_key, key)
        return entry[1]


def encode_chunk(
    layout_key: int, first_position: int, tier: int, rows: Sequence[EncodedRow]
) -> RowChunk:
    body = msgspec.msgpack.encode(rows)
    data = zstandard.compress(body, _COMPRESSION_LEVEL)
    checksum = xxhash.xxh3_64_intdigest(data, layout_key ^ first_position)
    return RowChunk(layout_key, first_position, len(rows), tier, len(body), checksum, data)


def decode_chunk(chunk: RowChunk, data: bytes) -> list[EncodedRow]:
    """Return the rows in `data`. Raise `ValueError` if it fails the checksum of `chunk`."""
    if xxhash.xxh3_64_intdigest(data, chunk.layout_key ^ chunk.first_position) != chunk.checksum:
        raise ValueError(f"the chunk at byte {chunk.start} fails its checksum")
    return msgspec.msgpack.decode(zstandard.decompress(data), type=list[EncodedRow])
