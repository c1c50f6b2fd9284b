"""Measures the store without the loader, with ranged reads of the corpus from all machines."""

import asyncio
import random
import time

import msgspec
import numpy as np

from benchmarks.harness.checks import check_answer
from benchmarks.harness.processes import run_trial
from benchmarks.reference_job.job import MAIN_SOURCE_NAME, Job
from benchmarks.reference_job.machine import Machine
from benchmarks.reference_job.proxy import StoreLimits
from benchmarks.reference_job.store import list_object_sizes, open_prefix
from exactstream.testing.barrier import Barrier

_RATE_READ_BYTES = (16 << 10, 256 << 10, 1 << 20)
_RATE_CONCURRENCY = 256
_RATE_SECONDS = 5
_BURST_READ_BYTES = 128 << 10  # About one or two compressed blocks.
_BURST_COUNT = 3


def measure_store(machine: Machine, job: Job) -> None:
    """Print the request rate by size, and the time for a burst of one read per split."""
    cases = [(size, _RATE_CONCURRENCY, _RATE_SECONDS) for size in _RATE_READ_BYTES]
    cases += [(_BURST_READ_BYTES, job.global_batch_size, 0)] * _BURST_COUNT
    address = (machine.hosts[0], machine.first_port + 19)
    arguments = {
        "prefix": job.get_data_prefix(MAIN_SOURCE_NAME),
        "cases": [(size, len(machine.get_share(count)), seconds) for size, count, seconds in cases],
        "barrier_arguments": (address, machine.host_index, len(machine.hosts)),
    }
    machine.proxy.limits = machine.store_limits
    result = run_trial("reference_job.store_benchmark:run_cases", arguments)
    machine.proxy.limits = StoreLimits()
    store = open_prefix(f"{job.prefix}/store-benchmark")
    store.put(machine.host, msgspec.json.encode(result))
    machine.barrier.wait()
    if machine.host_index:
        return
    results = [msgspec.json.decode(store.get(host).bytes()) for host in machine.hosts]
    for (size, count, seconds), *machine_times in zip(cases, *results, strict=True):
        times = np.concatenate(machine_times)
        if seconds:
            rate = (times <= seconds).sum() / seconds
            figures = f"{rate:.0f} requests/s, {rate * size / 1e6:.0f} MB/s"
            print(f"{count} concurrent reads of {size >> 10} KiB: {figures}")
        else:
            figures = "half in {:.2f} s, 99% in {:.2f} s, all in {:.2f} s"
            percentiles = np.percentile(times, [50, 99, 100])
            print(f"A burst of {count} reads of {size >> 10} KiB: {figures.format(*percentiles)}")


def run_cases(prefix: str, cases: list[list], barrier_arguments: list) -> list[list[float]]:
    """Return the seconds from the start of each case to the completion of each of its reads."""
    sizes, results = list_object_sizes(prefix), []
    objects = [(name, size) for name, size in sizes.items() if size > max(_RATE_READ_BYTES)]
    address, host_index, host_count = barrier_arguments
    with Barrier(tuple(address), host_index, host_count, 300) as barrier:
        for case in cases:
            store = open_prefix(prefix)  # A new launch has no open connections either.
            barrier.wait()
            results.append(asyncio.run(_read_ranges(store, objects, *case)))
    return results


async def _read_ranges(
    store, objects, read_bytes: int, concurrency: int, seconds: float
) -> list[float]:
    async def repeat_reads() -> None:
        while True:
            name, size = random.choice(objects)
            start = random.randrange(size - read_bytes)
            data = await store.get_range_async(name, start=start, length=read_bytes)
            check_answer(len(data) == read_bytes, f"{read_bytes} bytes of {name}")
            completion_times.append(time.monotonic() - start_time)
            if completion_times[-1] >= seconds:
                return

    start_time, completion_times = time.monotonic(), []
    await asyncio.gather(*(repeat_reads() for _ in range(concurrency)))
    return completion_times
