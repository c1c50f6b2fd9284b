"""Runs one machine's workers of a launch. All workers of all machines start at once."""

import json
import os
import signal
import socket
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
import psutil

from benchmarks.harness.processes import REPOSITORY_DIRECTORY
from benchmarks.reference_job import operations
from benchmarks.reference_job.corpus import list_shards
from benchmarks.reference_job.job import MAIN_SOURCE_NAME, Job
from benchmarks.reference_job.logs import LaunchSettings, MachineSample, get_log_directory
from benchmarks.reference_job.machine import Machine
from benchmarks.reference_job.proxy import StoreLimits, StoreProxy
from benchmarks.reference_job.schedule import (
    OUTAGE_INTERVAL_SECONDS,
    SKIPPED_STEP_OFFSETS,
    SLOWDOWN_START_SECONDS,
    Launch,
)
from benchmarks.reference_job.zephon_corpus import prepare_zephon_launch

SAMPLE_INTERVAL_SECONDS = 0.1
_EXECUTE_AT_END_OF_INPUT = ["/bin/sh", "-c", 'read _; exec "$@"', "sh"]


def run_launch(machine: Machine, checkout: Path, job: Job, number: int, launch: Launch) -> Job:
    """Return `job` with the changes of `launch.events`, which later launches keep."""
    settings = _apply_changes(machine, checkout, job, launch)
    log_directory = get_log_directory(machine.directory, job) / f"{number:03d}"
    log_directory.mkdir(parents=True)
    if job.setup.loader_name == "zephon":
        prepare_zephon_launch(machine.directory, job)
    if machine.host_index == 0:
        (log_directory / "settings").write_bytes(msgspec.json.encode(settings))
    try:
        with _start_workers(machine, checkout, settings, log_directory) as workers:
            _monitor_workers(machine, workers, launch, log_directory / f"machine-{machine.host}")
    finally:
        machine.proxy.limits = StoreLimits()
    machine.proxy.wait_until_idle()
    print_traceback(log_directory / f"stderr-{machine.host}")
    return settings.job


def print_traceback(error_path: Path) -> None:
    if text := error_path.read_text(errors="replace").partition("Traceback")[2]:
        print(f"{error_path}: Traceback{text[:3000]}", file=sys.stderr)


def take_sample(
    proxy: StoreProxy, now: float, failed_worker_count: int, resident_bytes: int
) -> MachineSample:
    requests = [proxy.requests.popleft() for _ in range(len(proxy.requests))]
    byte_counts = (proxy.downloaded_bytes, proxy.uploaded_bytes)
    return MachineSample(
        now, *byte_counts, requests, failed_worker_count, resident_bytes, _measure_cpu_seconds()
    )


def _apply_changes(machine: Machine, checkout: Path, job: Job, launch: Launch) -> LaunchSettings:
    def run_once(function, **arguments):
        if machine.host_index == 0:
            return operations.run_operation(checkout, function, job, **arguments)
        return None

    if "fork" in launch.events:
        job = job._replace(fork_count=job.fork_count + 1)
        run_once(operations.fork_job)
    if "new-transform" in launch.events:
        job = job._replace(transform_number=job.transform_number + 1)
    if "exclude-file" in launch.events:
        paths = tuple(list_shards(job, MAIN_SOURCE_NAME))[: len(job.excluded_paths) + 1]
        job = job._replace(excluded_paths=paths)
    if "exclude-rows" in launch.events:
        job = job._replace(has_exclusion_list=True)
        run_once(operations.compile_exclusion_list)
    rollback_step, skips_steps = None, "skip-steps" in launch.events
    if skips_steps or "rollback" in launch.events:
        rollback_step = run_once(operations.roll_back_job, skips_steps=skips_steps)
    if skips_steps and rollback_step is not None:
        steps = (rollback_step + offset for offset in SKIPPED_STEP_OFFSETS)
        job = job._replace(skipped_steps=(*job.skipped_steps, *steps))
    return LaunchSettings(job, launch, rollback_step)


@contextmanager
def _start_workers(
    machine: Machine, checkout: Path, settings: LaunchSettings, log_directory: Path
) -> Iterator[list[psutil.Popen]]:
    """Start the workers and their barrier in a process group. Leaving the block kills it."""
    ranks, workers = machine.get_share(settings.launch.world_size), []
    environment = os.environ | operations.get_checkout_environment(checkout)
    environment |= {
        "WORLD_SIZE": str(settings.launch.world_size),
        "LOCAL_WORLD_SIZE": str(len(ranks)),
        "LAUNCH_NUMBER": log_directory.name,
        "EXACTSTREAM_HOST": machine.host,
        "EXACTSTREAM_PORT": str(machine.first_port + 1),
        "OMP_NUM_THREADS": "1",  # As torchrun sets it.
    }
    arguments = {
        "job_fields": settings.job,
        "pool_directory": str(machine.directory),
        "barrier_address": (machine.hosts[0], machine.first_port + 2),
    }
    command = [*_EXECUTE_AT_END_OF_INPUT, sys.executable, "-m", "benchmarks.reference_job.worker"]
    read_descriptor, write_descriptor = os.pipe()
    error_file = (log_directory / f"stderr-{machine.host}").open("ab")
    try:
        for rank in ranks:
            log_path = str(log_directory / f"rank-{rank}")
            worker = psutil.Popen(
                [*command, json.dumps(arguments | {"log_path": log_path})],
                cwd=REPOSITORY_DIRECTORY,
                env=environment | {"RANK": str(rank), "LOCAL_RANK": str(rank - ranks.start)},
                stdin=read_descriptor,
                stderr=error_file,
                process_group=workers[0].pid if workers else 0,
            )
            workers.append(worker)
        if machine.host_index == 0:
            address, world_size = arguments["barrier_address"], settings.launch.world_size
            workers.insert(1, _start_barrier(address, world_size, workers[0].pid, error_file))
        machine.barrier.wait()
        os.close(write_descriptor)
        yield workers
    finally:
        os.close(read_descriptor)
        error_file.close()
        if workers:
            with suppress(ProcessLookupError):
                os.killpg(workers[0].pid, signal.SIGKILL)
        for worker in workers:
            worker.wait()


def _start_barrier(address: tuple, world_size: int, process_group: int, error_file) -> psutil.Popen:
    command = [sys.executable, "-m", "benchmarks.reference_job.step_barrier"]
    with socket.create_server(address, backlog=world_size) as listener:
        return psutil.Popen(
            [*command, str(listener.fileno()), str(world_size)],
            cwd=REPOSITORY_DIRECTORY,
            stderr=error_file,
            pass_fds=[listener.fileno()],
            process_group=process_group,
        )


def _monitor_workers(
    machine: Machine, workers: list[psutil.Popen], launch: Launch, log_path: Path
) -> None:
    """Apply the store's faults and log samples, until `launch.seconds` or all workers' exit."""
    proxy, start_time = machine.proxy, time.time()
    proxy.requests.clear()
    proxy.downloaded_bytes = proxy.uploaded_bytes = 0
    with log_path.open("wb", buffering=0) as log_file:
        while True:
            now, exit_codes = time.time(), [worker.poll() for worker in workers]
            proxy.limits = _get_limits(machine.store_limits, launch.events, now - start_time)
            is_last = now >= start_time + launch.seconds or None not in exit_codes
            resident_bytes = _measure_resident_bytes(workers[-1]) if is_last else 0
            sample = take_sample(proxy, now, sum(map(bool, exit_codes)), resident_bytes)
            log_file.write(msgspec.json.encode(sample) + b"\n")
            if is_last:
                return
            time.sleep(min(SAMPLE_INTERVAL_SECONDS, start_time + launch.seconds - now))


def _get_limits(limits: StoreLimits, events: list[str], elapsed_seconds: float) -> StoreLimits:
    if "slowdown" in events and elapsed_seconds >= SLOWDOWN_START_SECONDS:
        limits = limits._replace(bytes_per_second=limits.bytes_per_second / 5)
    if OUTAGE_INTERVAL_SECONDS[0] <= elapsed_seconds < OUTAGE_INTERVAL_SECONDS[1]:
        limits = limits._replace(closes_connections="outage" in events, is_hanging="hang" in events)
    return limits


def _measure_cpu_seconds() -> list[float]:
    times = psutil.cpu_times()
    kernel_seconds = times.system + times.irq + times.softirq
    return [times.user + times.nice, kernel_seconds, times.iowait, times.steal, times.idle]


def _measure_resident_bytes(worker: psutil.Popen) -> int:
    with suppress(psutil.NoSuchProcess):
        return sum(p.memory_info().rss for p in [worker, *worker.children(recursive=True)])
    return 0
