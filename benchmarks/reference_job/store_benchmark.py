"""Measures the store without the loader, with ranged reads of the corpus from all machines."""

import asyncio
import itertools
import random
import time
from typing import NamedTuple

import msgspec
import numpy as np

from benchmarks.harness.checks import check_answer
from benchmarks.harness.processes import run_trial
from benchmarks.reference_job.job import MAIN_SOURCE_NAME, Job
from benchmarks.reference_job.machine import Machine
from benchmarks.reference_job.proxy import StoreLimits
from benchmarks.reference_job.store import list_object_sizes, open_prefix
from exactstream.testing.barrier import Barrier


class ReadCase(NamedTuple):
    """Each of `concurrency` readers makes `read_count` reads, or with 0 reads for a fixed time."""

    read_bytes: int
    concurrency: int
    read_count: int


_RATE_CASES = [ReadCase(size, 256, 0) for size in (16 << 10, 256 << 10, 1 << 20)]
_RATE_SECONDS = 5
_BURST_READ_BYTES = 128 << 10  # One or two compressed blocks.
_BURST_READ_COUNTS = (1, 2, 8, 1, 2, 8)


def measure_store(machine: Machine, job: Job) -> None:
    """Print the request rate by size, and the time for a burst of one read per split."""
    cases = _RATE_CASES + [
        ReadCase(_BURST_READ_BYTES, job.global_batch_size // read_count, read_count)
        for read_count in _BURST_READ_COUNTS
    ]
    address = (machine.hosts[0], machine.first_port + 19)
    arguments = {
        "prefix": job.get_data_prefix(MAIN_SOURCE_NAME),
        "cases": [c._replace(concurrency=len(machine.get_share(c.concurrency))) for c in cases],
        "barrier_arguments": (address, machine.host_index, len(machine.hosts)),
    }
    machine.proxy.limits = machine.store_limits
    result = run_trial("reference_job.store_benchmark:run_cases", arguments)
    machine.proxy.limits = StoreLimits()
    store = open_prefix(f"{job.prefix}/store-benchmark")
    store.put(machine.host, msgspec.json.encode(result))
    machine.barrier.wait()
    if machine.host_index == 0:
        results = [msgspec.json.decode(store.get(host).bytes()) for host in machine.hosts]
        for case, *machine_times in zip(cases, *results, strict=True):
            print(_describe_case(case, np.concatenate(machine_times)))


def _describe_case(case: ReadCase, times: np.ndarray) -> str:
    reads = f"reads of {case.read_bytes >> 10} KiB, {case.concurrency} at a time"
    if case.read_count:
        figures = "half in {:.2f} s, 99% in {:.2f} s, all in {:.2f} s"
        return f"{len(times)} {reads}: {figures.format(*np.percentile(times, [50, 99, 100]))}"
    rate = (times <= _RATE_SECONDS).sum() / _RATE_SECONDS
    return f"Continuous {reads}: {rate:.0f} requests/s, {rate * case.read_bytes / 1e6:.0f} MB/s"


def run_cases(prefix: str, cases: list[list], barrier_arguments: list) -> list[list[float]]:
    """Return the seconds from the start of each case to the completion of each of its reads."""
    sizes, results = list_object_sizes(prefix), []
    address, host_index, host_count = barrier_arguments
    with Barrier(tuple(address), host_index, host_count, 300) as barrier:
        for case in cases:
            store = open_prefix(prefix)  # A new launch has no open connections either.
            barrier.wait()
            results.append(asyncio.run(_run_case(store, sizes, ReadCase(*case))))
    return results


async def _run_case(store, sizes: dict[str, int], case: ReadCase) -> list[float]:
    async def read_ranges() -> None:
        for count in itertools.count(1):
            name = random.choice(names)
            start = random.randrange(sizes[name] - case.read_bytes)
            data = await store.get_range_async(name, start=start, length=case.read_bytes)
            check_answer(len(data) == case.read_bytes, f"{case.read_bytes} bytes of {name}")
            times.append(time.monotonic() - start_time)
            if count == case.read_count or (not case.read_count and times[-1] >= _RATE_SECONDS):
                return

    names = [name for name, size in sizes.items() if size > case.read_bytes]
    start_time, times = time.monotonic(), []
    await asyncio.gather(*(read_ranges() for _ in range(case.concurrency)))
    return times
