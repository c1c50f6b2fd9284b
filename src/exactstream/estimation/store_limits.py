"""Measures a store's latency, request rate and bandwidth with ranged reads of a job's objects."""

import random
import time
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from exactstream.errors import StorageError
from exactstream.formats.base import Block
from exactstream.index import Index
from exactstream.storage import ReadPriority, Store
from exactstream.threads import map_requests
from exactstream.validation import check_number

_SAMPLED_BLOCK_COUNT = 64
_SMALL_READ_BYTES = 16 << 10
_LARGE_READ_BYTES = 2 << 20
_IDLE_THREAD_COUNT = 4
_SMALL_READ_THREAD_COUNT = 256
_LARGE_READ_THREAD_COUNT = 64
_WARM_UP_SHARE = 0.25  # Of a phase. It opens the connections and fills the store's queue.


@dataclass(frozen=True)
class StoreLimits:
    """What a store serves to all clients together, and the mean latency of a small read."""

    requests_per_second: float
    bytes_per_second: float
    latency_seconds: float

    def __post_init__(self) -> None:
        check_number("requests_per_second", self.requests_per_second, 1e-6)
        check_number("bytes_per_second", self.bytes_per_second, 1e-6)
        check_number("latency_seconds", self.latency_seconds, 0)


class _StoredObject(NamedTuple):
    store: Store
    name: str
    size: int


def sample_blocks(index: Index) -> list[Block]:
    """Sample by row, not by block, because a cursor is equally likely to be at any row."""
    positions = np.random.default_rng(0).integers(index.row_count, size=_SAMPLED_BLOCK_COUNT)
    return map_requests(
        index.find_stored_block, positions.tolist(), is_concurrent=index.has_high_latency
    )


def measure_store_limits(indexes: Sequence[Index], phase_seconds: float) -> StoreLimits:
    """Read in three phases. This process can be the bottleneck, so the rates are lower bounds."""
    objects = [item for index in indexes for item in _sample_objects(index)]
    idle_rate, _ = _measure_reads(objects, _SMALL_READ_BYTES, _IDLE_THREAD_COUNT, phase_seconds)
    request_rate, _ = _measure_reads(
        objects, _SMALL_READ_BYTES, _SMALL_READ_THREAD_COUNT, phase_seconds
    )
    _, byte_rate = _measure_reads(
        objects, _LARGE_READ_BYTES, _LARGE_READ_THREAD_COUNT, phase_seconds
    )
    return StoreLimits(max(request_rate, idle_rate), byte_rate, _IDLE_THREAD_COUNT / idle_rate)


def _sample_objects(index: Index) -> list[_StoredObject]:
    def describe_object(location: tuple[Store, str]) -> _StoredObject:
        store, name = location
        return _StoredObject(store, name, store.get_object_size(name))

    locations = {
        (index.stores[0], block.file.sidecar_name or block.path)
        if block.extents[-1].is_in_sidecar
        else (index.data_store, block.path)
        for block in sample_blocks(index)
    }
    return map_requests(describe_object, list(locations), is_concurrent=index.has_high_latency)


def _measure_reads(
    objects: Sequence[_StoredObject], read_bytes: int, thread_count: int, seconds: float
) -> tuple[float, float]:
    """Return the requests and the bytes per second of threads that read without pauses."""
    start_time = time.monotonic() + _WARM_UP_SHARE * seconds
    stop_time = time.monotonic() + seconds
    completions: list[tuple[float, int]] = []

    def read_until_deadline(_thread_index: int) -> None:
        while time.monotonic() < stop_time:
            store, name, size = random.choice(objects)
            start = random.randint(0, max(0, size - read_bytes))
            with ReadPriority().apply_to_reads():  # Read-ahead is not hedged.
                byte_count = len(store.read_range(name, start, min(size, start + read_bytes)))
            completions.append((time.monotonic(), byte_count))

    map_requests(
        read_until_deadline, range(thread_count), is_concurrent=True, max_thread_count=thread_count
    )
    sizes = [size for end_time, size in completions if start_time <= end_time <= stop_time]
    if not sizes:
        raise StorageError(
            f"{objects[0].store.location} completed no read of {read_bytes} bytes in {seconds:g} "
            "s; pass more seconds to --measure-store"
        )
    return len(sizes) / (stop_time - start_time), sum(sizes) / (stop_time - start_time)
