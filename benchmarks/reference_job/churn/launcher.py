"""Runs one host's share of the machines, and on the first host the quorum service."""

import json
import math
import os
import selectors
import signal
import socket
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import msgspec
import psutil

from benchmarks.harness.processes import REPOSITORY_DIRECTORY
from benchmarks.reference_job.churn.messages import (
    ChurnSettings,
    ClockRequest,
    Connection,
    HostReady,
)
from benchmarks.reference_job.churn.schedule import MACHINE_WORKER_COUNT, OUTAGE_SECONDS
from benchmarks.reference_job.launcher import SAMPLE_INTERVAL_SECONDS, print_traceback, take_sample
from benchmarks.reference_job.logs import get_log_directory
from benchmarks.reference_job.machine import Machine
from benchmarks.reference_job.operations import get_checkout_environment
from benchmarks.reference_job.proxy import StoreLimits

_CLOCK_REQUEST_COUNT = 30


def run_churn(host: Machine, checkout: Path, settings: ChurnSettings) -> None:
    directory = get_log_directory(host.directory, settings.job) / "churn"
    directory.mkdir(parents=True)
    address, error_path = (host.hosts[0], host.first_port + 2), directory / f"stderr-{host.host}"
    with ExitStack() as stack:
        error_file = stack.enter_context(error_path.open("ab"))
        if host.host_index == 0:
            (directory / "settings").write_bytes(msgspec.json.encode(settings))
            # Leaving the process's block waits for its exit, since the next job needs its port.
            stack.callback(stack.enter_context(_start_quorum_service(address, directory)).kill)
        host.barrier.wait()
        quorum = Connection(stack.enter_context(socket.create_connection(address)))
        arguments = {
            "job_fields": settings.job,
            "pool_directory": str(host.directory),
            "quorum_address": address,
            "clock_offset": _measure_clock_offset(quorum),
        }
        workers = _Workers(host, checkout, arguments, directory, error_file)
        stack.callback(workers.kill_all)
        stack.callback(setattr, host.proxy, "limits", StoreLimits())
        quorum.send_message(HostReady(host.host_index))
        _follow_orders(host, quorum, workers, arguments["clock_offset"], directory)
    print_traceback(error_path)


def _start_quorum_service(address: tuple, directory: Path) -> psutil.Popen:
    with socket.create_server(address, backlog=4096) as listener:
        module = f"{__package__}.quorum"
        return psutil.Popen(
            [sys.executable, "-m", module, str(listener.fileno()), str(directory)],
            cwd=REPOSITORY_DIRECTORY,
            pass_fds=[listener.fileno()],
        )


def _measure_clock_offset(quorum: Connection) -> float:
    """Return what to add to this host's time, from the fastest round trip."""
    samples = []
    for _ in range(_CLOCK_REQUEST_COUNT):
        send_time = time.time()
        quorum.send_message(ClockRequest())
        service_time, seconds = quorum.receive_message().time, time.time() - send_time
        samples.append((seconds, service_time - send_time - seconds / 2))
    return min(samples)[1]


class _Workers:
    def __init__(self, host: Machine, checkout: Path, arguments: dict, directory: Path, error_file):
        self._arguments, self._directory, self._error_file = arguments, directory, error_file
        self._environment = os.environ | get_checkout_environment(checkout)
        self._environment |= {"EXACTSTREAM_HOST": host.host, "OMP_NUM_THREADS": "1"}
        self._by_machine: dict[int, list[psutil.Popen]] = {}
        self._running: list[psutil.Popen] = []
        self._failure_count = 0

    def start_machine(self, machine: int) -> None:
        # Workers share their store lookups only with those that have the same storage variables.
        environment = self._environment | {"AWS_EXECUTION_ENV": f"machine-{machine}"}
        workers = self._by_machine[machine] = []
        for local_rank in range(MACHINE_WORKER_COUNT):
            log_path = str(self._directory / f"worker-{machine}-{local_rank}-{time.time_ns()}")
            fields = {"log_path": log_path, "machine": machine, "local_rank": local_rank}
            worker = psutil.Popen(
                [
                    sys.executable,
                    "-m",
                    f"{__package__}.worker",
                    json.dumps(self._arguments | fields),
                ],
                cwd=REPOSITORY_DIRECTORY,
                env=environment,
                stderr=self._error_file,
            )
            workers.append(worker)
        self._running += workers

    def continue_machine(self, machine: int) -> None:
        for worker in self._by_machine[machine]:
            for process in (*worker.children(recursive=True), worker):
                with suppress(psutil.NoSuchProcess):
                    process.resume()

    def count_failures(self) -> int:
        """Count the exits with an error so far. The quorum service detects an unplanned SIGKILL."""
        codes = {worker: worker.poll() for worker in self._running}
        self._running = [worker for worker, code in codes.items() if code is None]
        self._failure_count += sum(c not in (None, 0, -signal.SIGKILL) for c in codes.values())
        return self._failure_count

    def kill_all(self) -> None:
        for worker in self._running:
            with suppress(psutil.NoSuchProcess):
                worker.kill()
        for worker in self._running:
            worker.wait()


def _follow_orders(
    host: Machine, quorum: Connection, workers: _Workers, clock_offset: float, directory: Path
) -> None:
    outage_end_time, action = -math.inf, ""
    host.proxy.requests.clear()
    with (
        (directory / f"machine-{host.host}").open("wb", buffering=0) as log_file,
        selectors.DefaultSelector() as selector,
    ):
        selector.register(quorum.socket, selectors.EVENT_READ)
        while action != "end":
            is_down = time.time() < outage_end_time
            host.proxy.limits = host.store_limits._replace(closes_connections=is_down)
            if selector.select(SAMPLE_INTERVAL_SECONDS):
                action, machine = msgspec.structs.astuple(quorum.receive_message())
                if action == "start":
                    workers.start_machine(machine)
                elif action == "continue":
                    workers.continue_machine(machine)
                elif action == "outage":
                    outage_end_time = time.time() + OUTAGE_SECONDS
            sample = take_sample(
                host.proxy, time.time() + clock_offset, workers.count_failures(), 0
            )
            sample.requests = [(t + clock_offset, *request) for t, *request in sample.requests]
            log_file.write(msgspec.json.encode(sample) + b"\n")
