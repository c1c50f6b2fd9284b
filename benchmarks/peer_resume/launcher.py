"""Runs the workers of one launch in lock-step, and ends them with SIGKILL."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from multiprocessing.connection import Connection, Pipe
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil

from benchmarks.harness.processes import REPOSITORY_DIRECTORY
from tests.support.minio import find_free_port

_EXECUTE_AT_END_OF_INPUT = ["/bin/sh", "-c", 'read _; exec "$@"', "sh"]


class Step(NamedTuple):
    arrival_time: float  # On the last rank.
    wait_seconds: float  # Of the slowest rank, with the checkpoint before the step.
    row_ids: np.ndarray
    checksums: np.ndarray


class Launch:
    """The running workers. `TimeoutError` means that one sent nothing for `timeout_seconds`."""

    def __init__(self, connections: list[Connection], timeout_seconds: float) -> None:
        self._connections, self._timeout_seconds = connections, timeout_seconds
        self.start_time = time.time()
        self.import_time = max(self._receive_messages())

    def _receive_messages(self) -> list:
        deadline = time.time() + self._timeout_seconds
        for rank, connection in enumerate(self._connections):
            if not connection.poll(max(0, deadline - time.time())):
                raise TimeoutError(f"rank {rank} sent nothing for {self._timeout_seconds:g} s")
        return [connection.recv() for connection in self._connections]

    def iterate_steps(self, step_seconds: float) -> Iterator[Step]:
        while True:
            arrival_times, waits, rows = zip(*self._receive_messages(), strict=True)
            yield Step(max(arrival_times), max(waits), *np.concatenate(rows).T)
            time.sleep(max(0, max(arrival_times) + step_seconds - time.time()))
            for connection in self._connections:
                connection.send(None)


def _kill_worker(worker: psutil.Popen) -> None:
    """Also unlink the shared memory that it has mapped, which Mosaic leaks on SIGKILL."""
    paths = []
    with suppress(psutil.Error):
        paths = [Path(mapping.path) for mapping in worker.memory_maps()]
    with suppress(ProcessLookupError):
        os.killpg(worker.pid, signal.SIGKILL)
    worker.wait()
    for path in paths:
        if path.parent == Path("/dev/shm"):
            path.unlink(missing_ok=True)


@contextmanager
def start_launch(
    command: list[str], arguments: dict, world_size: int, timeout_seconds: float
) -> Iterator[Launch]:
    """Start all workers at once, with the variables that torchrun sets on one node."""
    environment = os.environ | {
        "WORLD_SIZE": str(world_size),
        "LOCAL_WORLD_SIZE": str(world_size),
        "MASTER_ADDR": "127.0.0.1",
        "MASTER_PORT": str(find_free_port()),
        "GLOO_SOCKET_IFNAME": "lo",
        "EXACTSTREAM_HOST": "127.0.0.1",
        "EXACTSTREAM_PORT": str(find_free_port()),
        "OMP_NUM_THREADS": "1",
    }
    arguments = arguments | {"batch_size": arguments["global_batch_size"] // world_size}
    with ExitStack() as stack:
        connections, workers = [], []
        for rank in range(world_size):
            connection, worker_connection = Pipe()
            connections.append(stack.enter_context(connection))
            rank_arguments = arguments | {"rank": rank, "descriptor": worker_connection.fileno()}
            with worker_connection:
                worker = psutil.Popen(
                    [*_EXECUTE_AT_END_OF_INPUT, *command, json.dumps(rank_arguments)],
                    cwd=REPOSITORY_DIRECTORY,
                    env=environment | {"RANK": str(rank), "LOCAL_RANK": str(rank)},
                    stdin=subprocess.PIPE,
                    pass_fds=[worker_connection.fileno()],
                    process_group=0,
                )
            stack.callback(_kill_worker, worker)
            workers.append(worker)
        for worker in workers:
            worker.stdin.close()
        yield Launch(connections, timeout_seconds)
