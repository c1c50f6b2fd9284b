"""The row cache's objects in a checkpoint location, and the coordinator's part in storing them.

The cache holds each split's next rows, so that a resume need not open its blocks at once. A row is
identified by its position in a layout, so a cache of any step gives correct rows or none. No log
record refers to it. journal/row-cache.md has the alternatives.
"""

import logging
import re
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import NamedTuple, TypeVar

import msgspec
import xxhash
from msgspec.structs import replace

from exactstream.checkpoint.records import CheckpointEntry
from exactstream.order.events import Message
from exactstream.order.state import JobSettings, JobState
from exactstream.storage import Store
from exactstream.storage.timeout import read_with_timeout
from exactstream.threads import map_requests

CACHE_PREFIX = "row-cache"
MAX_ROUND_COUNT = 128  # The most items that the cache holds per split.
KEPT_CACHE_COUNT = 3  # Per run. The newest may belong to a checkpoint or model that is never saved.
_PART_PREFIX = f"{CACHE_PREFIX}/heads"
_PART_NAME = re.compile(rf"{_PART_PREFIX}/([0-9]+)-([0-9a-f]{{16}})-([0-9]+)-[0-9]+")
_OBJECT_NAME = re.compile(rf"{CACHE_PREFIX}/(?:heads|rows)/([0-9]+)-[0-9a-f-]+")
_CACHE_VERSION = 1
_CHECKSUM_BYTES = 16
_MAX_PART_BYTES = 4 << 20  # Parts are written and read concurrently.
_READ_TIMEOUT_SECONDS = 3.0  # About the cost of a resume without the cache.

T = TypeVar("T")

logger = logging.getLogger(__name__)


class RowChunk(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The rows at consecutive positions, as `data` or as a byte range of a worker's object.

    Attributes:
        layout_key: Hashes everything that determines the row, and its value, at a position.
        tier: A resume needs the chunks of a lower tier sooner.
    """

    layout_key: int
    first_position: int
    row_count: int
    tier: int
    decoded_byte_count: int
    checksum: int
    data: bytes = b""
    object_name: str = ""
    start: int = 0
    stop: int = 0

    @property
    def positions(self) -> range:
        return range(self.first_position, self.first_position + self.row_count)


class CheckRow(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An encoded row and the digest of its tokens, with which a resume tests its transform."""

    source: str
    epoch: int
    row_id: int
    digest: int
    data: bytes


class SplitCache(msgspec.Struct, frozen=True, array_like=True, gc=False):
    chunks: list[RowChunk]
    check_rows: list[CheckRow]


SplitCaches = dict[int, SplitCache]  # By split ID.


class CacheReport(Message, frozen=True):
    """A worker's share of the cache for the checkpoint at `step`."""

    step: int
    splits: SplitCaches


class CachePart(NamedTuple):
    """An object that holds the `SplitCaches` of some workers."""

    name: str
    run_number: int
    content_key: int
    step: int


class ResumedCache(NamedTuple):
    """What a run finds at its start.

    Attributes:
        is_outdated: Whether an earlier cache may hold rows that this run's settings exclude.
    """

    splits: SplitCaches = {}  # noqa: RUF012
    has_earlier_caches: bool = False
    is_outdated: bool = False


def compute_content_key(settings: JobSettings, state: JobState) -> int:
    """Hash all settings, except those that are known to change no row at any position."""
    sources = tuple(
        replace(
            source,
            weight=0.0,
            weight_changes=(),
            epoch_count=None,
            ends_job=False,
            exclusion_key="",
        )
        for source in settings.sources
    )
    relevant = replace(
        settings,
        sources=sources,
        global_batch_size=0,
        batch_size_changes=(),
        default_split_count=0,
        split_count=state.split_count,
        drop_last=False,
        accepted_transform_versions=(),
        max_bad_row_fraction=0.0,
        packing=settings.packing and replace(settings.packing, sequence_length=0),
    )
    # Only `state` has the indexes and the exclusions that the job inherits from earlier runs.
    fingerprints = [(s.settings.fingerprint, s.settings.exclusion_key) for s in state.phase.sources]
    return xxhash.xxh3_64_intdigest(msgspec.json.encode((_CACHE_VERSION, relevant, fingerprints)))


def get_row_object_name(run_number: int, rank: int, object_number: int) -> str:
    return f"{CACHE_PREFIX}/rows/{run_number}-{rank}-{object_number}"


def list_parts(store: Store) -> list[CachePart]:
    """List the parts of all caches. The result is empty if the store fails or is slow."""
    infos = _try_reading(store, partial(store.list_objects, _PART_PREFIX)) or []
    matches = filter(None, (_PART_NAME.fullmatch(info.name) for info in infos))
    return [CachePart(m[0], int(m[1]), int(m[2], 16), int(m[3])) for m in matches]


def read_cache(
    store: Store,
    parts: Sequence[CachePart],
    entry: CheckpointEntry | None,
    settings: JobSettings,
    state: JobState,
) -> ResumedCache:
    """Return the cache for a run that resumes `entry` as `state`. Errors are only logged."""
    content_key = compute_content_key(settings, state)
    usable_parts = [part for part in parts if part.content_key == content_key]
    splits = _read_splits(store, usable_parts, entry, state.split_count) if entry else {}
    return ResumedCache(splits, bool(parts), len(usable_parts) < len(parts))


def _read_splits(
    store: Store, parts: Sequence[CachePart], entry: CheckpointEntry, split_count: int
) -> SplitCaches:
    """Read what the run that saved `entry` cached for it. Any split can be absent.

    A split without a cache for that step gets the preceding one, if it may reach that far.
    """
    min_step = entry.step - MAX_ROUND_COUNT * split_count // entry.global_batch_size
    parts = [
        part
        for part in parts
        if part.run_number == entry.run_number and min_step <= part.step <= entry.step
    ]
    splits: SplitCaches = {}
    for step in sorted({part.step for part in parts}, reverse=True)[:2]:
        if len(splits) < split_count:
            reads = [partial(_read_part, store, part.name) for part in parts if part.step == step]
            read = partial(_try_reading, store)
            for found in map_requests(read, reads, is_concurrent=store.has_high_latency):
                splits = (found or {}) | splits
    return splits


def write_parts(
    store: Store, run_number: int, content_key: int, step: int, splits: SplitCaches
) -> list[str]:
    """Write `splits` as one or more parts, and return their names."""
    groups: dict[str, SplitCaches] = {}
    name, free_bytes = "", 0
    for split_id, split in splits.items():
        if free_bytes <= 0:
            name = f"{_PART_PREFIX}/{run_number}-{content_key:016x}-{step}-{split_id}"
            groups[name], free_bytes = {}, _MAX_PART_BYTES
        groups[name][split_id] = split
        free_bytes -= sum(len(chunk.data) for chunk in split.chunks)

    def write_part(name: str) -> None:
        body = msgspec.msgpack.encode(groups[name])
        store.write_object(name, xxhash.xxh3_128_digest(body) + body)

    map_requests(write_part, list(groups), is_concurrent=store.has_high_latency)
    return list(groups)


def delete_earlier_caches(store: Store, run_number: int, kept_numbers: Iterable[int] = ()) -> None:
    """Delete the caches of the runs before `run_number`, except those of `kept_numbers`."""
    matches = filter(
        None, (_OBJECT_NAME.fullmatch(i.name) for i in store.list_objects(CACHE_PREFIX))
    )
    kept = set(kept_numbers)
    store.delete_objects(
        [m[0] for m in matches if int(m[1]) < run_number and int(m[1]) not in kept]
    )


def _read_part(store: Store, name: str) -> SplitCaches:
    data = memoryview(store.read_object(name))
    if xxhash.xxh3_128_digest(data[_CHECKSUM_BYTES:]) != data[:_CHECKSUM_BYTES]:
        raise ValueError(f"{name} fails its checksum")
    return msgspec.msgpack.decode(data[_CHECKSUM_BYTES:], type=SplitCaches)


def _try_reading(store: Store, read: Callable[[], T]) -> T | None:
    """Return `read()`, or None after an error or a timeout."""
    try:
        return read_with_timeout(store, read, _READ_TIMEOUT_SECONDS)
    except Exception as error:
        logger.warning("Part of the row cache in %s is ignored: %r", store.location, error)
        return None
