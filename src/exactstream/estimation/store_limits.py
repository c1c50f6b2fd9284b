"""Measures a store's latency, request rate and bandwidth with ranged reads of a job's objects."""

import random
import time
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from multiprocessing import get_context
from typing import NamedTuple

import numpy as np

from exactstream.errors import StorageError
from exactstream.formats.base import Block
from exactstream.index import Index
from exactstream.storage import ReadPriority, StorageOptions, Store, open_store
from exactstream.threads import map_requests
from exactstream.validation import check_number

_SAMPLED_BLOCK_COUNT = 64
_SMALL_READ_BYTES = 16 << 10
_LARGE_READ_BYTES = 2 << 20
_PROCESS_COUNT = 8  # One process sends only about 1,000 requests per second.
_SMALL_READ_THREAD_COUNT = 64
_LARGE_READ_THREAD_COUNT = 8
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
    location: str
    name: str
    size: int


def sample_blocks(index: Index) -> list[Block]:
    """Sample by row, not by block, because a cursor is equally likely to be at any row."""
    positions = np.random.default_rng(0).integers(index.row_count, size=_SAMPLED_BLOCK_COUNT)
    return map_requests(
        index.find_stored_block, positions.tolist(), is_concurrent=index.has_high_latency
    )


def measure_store_limits(
    indexes: Sequence[Index], options: StorageOptions | None, phase_seconds: float
) -> StoreLimits:
    """Read in three phases. This machine can be the bottleneck, so the rates are lower bounds."""
    objects = [item for index in indexes for item in _sample_objects(index)]

    def run_phase(read_bytes: int, thread_count: int, start_time: float | None) -> list[float]:
        arguments = (objects, options, read_bytes, thread_count, start_time, phase_seconds)
        futures = [pool.submit(_measure_reads, *arguments) for _ in range(_PROCESS_COUNT)]
        rates: list[float] = np.sum([future.result() for future in futures], axis=0).tolist()
        if not all(rates):
            raise StorageError(
                f"{indexes[0].location} completed no read of {read_bytes} bytes in "
                f"{phase_seconds:g} s; pass more seconds to --measure-store"
            )
        return rates

    with ProcessPoolExecutor(_PROCESS_COUNT, get_context("spawn")) as pool:
        # The processes start during the first phase, which needs no common window.
        idle_rate, _ = run_phase(_SMALL_READ_BYTES, 1, None)
        request_rate, _ = run_phase(_SMALL_READ_BYTES, _SMALL_READ_THREAD_COUNT, time.monotonic())
        _, byte_rate = run_phase(_LARGE_READ_BYTES, _LARGE_READ_THREAD_COUNT, time.monotonic())
    return StoreLimits(max(request_rate, idle_rate), byte_rate, _PROCESS_COUNT / idle_rate)


def _sample_objects(index: Index) -> list[_StoredObject]:
    def describe_object(location: tuple[Store, str]) -> _StoredObject:
        store, name = location
        return _StoredObject(store.unredacted_location, name, store.get_object_size(name))

    locations = {
        (index.index_store, block.file.sidecar_name or block.path)
        if block.extents[-1].is_in_sidecar
        else (index.data_store, block.path)
        for block in sample_blocks(index)
    }
    return map_requests(describe_object, list(locations), is_concurrent=index.has_high_latency)


def _measure_reads(
    objects: Sequence[_StoredObject],
    options: StorageOptions | None,
    read_bytes: int,
    thread_count: int,
    start_time: float | None,
    seconds: float,
) -> tuple[float, float]:
    """Return the requests and the bytes per second of threads that read without pauses."""
    stores = {name: open_store(name, options) for name in {item.location for item in objects}}
    stop_time = (start_time or time.monotonic()) + seconds
    start_time = stop_time - (1 - _WARM_UP_SHARE) * seconds
    completions: list[tuple[float, int]] = []

    def read_until_deadline(_thread_index: int) -> None:
        while time.monotonic() < stop_time:
            location, name, size = random.choice(objects)
            store, start = stores[location], random.randint(0, max(0, size - read_bytes))
            with ReadPriority().apply_to_reads():  # Read-ahead is not hedged.
                byte_count = len(store.read_range(name, start, min(size, start + read_bytes)))
            completions.append((time.monotonic(), byte_count))

    map_requests(
        read_until_deadline, range(thread_count), is_concurrent=True, max_thread_count=thread_count
    )
    sizes = [size for end_time, size in completions if start_time <= end_time <= stop_time]
    return len(sizes) / (stop_time - start_time), sum(sizes) / (stop_time - start_time)
