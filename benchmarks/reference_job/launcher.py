"""Starts one machine's workers for each launch of the job. All machines start theirs at once."""

import argparse
import json
import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil

from benchmarks.reference_job.corpus import DocumentPool
from benchmarks.reference_job.job import Job
from benchmarks.reference_job.proxy import StoreProxy
from benchmarks.reference_job.worker import Barrier

_WORKERS_PER_MACHINE = 8
_MEMORY_SAMPLE_SECONDS = 10


def list_ranks(world_size: int, host_index: int, host_count: int) -> range:
    rank_count = max(_WORKERS_PER_MACHINE, -(-world_size // host_count))
    return range(world_size)[host_index * rank_count : (host_index + 1) * rank_count]


def run_launches(job: Job, arguments: argparse.Namespace, proxy: StoreProxy) -> None:
    address, host_count = (arguments.hosts[0], arguments.port), len(arguments.hosts)
    timeout_seconds = arguments.timeout_seconds + 60
    with Barrier(address, arguments.host_index, host_count, timeout_seconds) as barrier:
        for number, launch in enumerate(arguments.launches, arguments.first_launch_number):
            barrier.wait()
            run_launch(job, arguments, proxy, number, *launch.split(":"))


def run_launch(
    job: Job,
    arguments: argparse.Namespace,
    proxy: StoreProxy,
    number: int,
    world_size: str,
    step_count: str = "",
    step_seconds: str = "0.5",
) -> None:
    directory = arguments.directory / "logs" / job.name / f"{number:03d}"
    directory.mkdir(parents=True)
    ranks = list_ranks(int(world_size), arguments.host_index, len(arguments.hosts))
    settings = {
        "job": job,
        "tokenizer_path": str(DocumentPool(arguments.directory).tokenizer_path),
        "barrier_address": (arguments.hosts[0], arguments.port + 20 + number),
        "step_count": int(step_count or -1),
        "step_seconds": float(step_seconds),
        "has_row_cache": not arguments.no_row_cache,
        "is_killed_after_commit": arguments.kill_after_commit,
    }
    environment = os.environ | {
        "WORLD_SIZE": world_size,
        "LOCAL_WORLD_SIZE": str(len(ranks)),
        "EXACTSTREAM_HOST": arguments.hosts[arguments.host_index],
        "EXACTSTREAM_PORT": str(arguments.port + 1),
        "OMP_NUM_THREADS": "1",  # As torchrun sets it.
    }

    def start_worker(rank: int) -> psutil.Popen:
        time.sleep(max(0, -delay_seconds if rank else delay_seconds))
        text = json.dumps(settings | {"log_path": str(directory / f"rank-{rank}")})
        return psutil.Popen(
            [sys.executable, "-m", "benchmarks.reference_job.worker", text],
            env=environment | {"RANK": str(rank), "LOCAL_RANK": str(rank - ranks.start)},
        )

    full_rate = proxy.bytes_per_second
    slowdown = threading.Timer(
        arguments.slowdown_seconds, setattr, (proxy, "bytes_per_second", full_rate / 5)
    )
    proxy.transfers.clear()
    delay_seconds = arguments.rank_0_delay_seconds
    start_time = time.time() + abs(delay_seconds)  # Of the last process.
    with ThreadPoolExecutor(max(1, len(ranks))) as executor:
        workers = list(executor.map(start_worker, ranks))
    summary_path = directory / f"machine-{arguments.host_index}"
    write_summary(summary_path, int(world_size), start_time if ranks else 0, 0, [])
    slowdown.start()
    try:
        memory_bytes = wait_for_workers(workers, start_time + arguments.timeout_seconds)
    finally:
        slowdown.cancel()
        proxy.bytes_per_second = full_rate
        for worker in workers:
            if worker.poll() is None:
                worker.kill()
    if ranks:
        write_summary(summary_path, int(world_size), start_time, memory_bytes, proxy.transfers)
        exit_codes = sorted({str(worker.returncode) for worker in workers})
        print(f"launch {number}: {time.time() - start_time:.0f} s, exit {exit_codes}", flush=True)


def wait_for_workers(workers: list[psutil.Popen], deadline: float) -> int:
    """Return the largest sampled resident memory of the last worker with its child processes."""
    memory_bytes = 0
    for worker in workers:
        while worker.poll() is None and time.time() < deadline:
            with suppress(psutil.TimeoutExpired, subprocess.TimeoutExpired):
                worker.wait(min(_MEMORY_SAMPLE_SECONDS, max(0, deadline - time.time())))
            with suppress(psutil.NoSuchProcess):
                processes = [workers[-1], *workers[-1].children(recursive=True)]
                memory_bytes = max(memory_bytes, sum(p.memory_info().rss for p in processes))
    return memory_bytes


def write_summary(
    path: Path, world_size: int, start_time: float, memory_bytes: int, transfers: list[tuple]
) -> None:
    """Write a float64 matrix: one row about the launch, then `StoreProxy.transfers`."""
    np.array([(world_size, start_time, memory_bytes, 0), *transfers], float).tofile(path)
