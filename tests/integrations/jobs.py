"""Runs the examples as processes on loopback, and reads their step logs."""

import fcntl
import json
import os
import select
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import psutil

from exactstream import Loader, build_index
from exactstream.testing.corpus import generate_corpus
from tests.support.minio import find_free_port

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"
STARTUP_DIRECTORY = str(Path(__file__).with_name("startup"))
WORKER_ENVIRONMENT = {
    "EXACTSTREAM_HOST": "127.0.0.1",
    "GLOO_SOCKET_IFNAME": "lo",
    "MASTER_ADDR": "127.0.0.1",
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "PYTHONPATH": os.pathsep.join(filter(None, [STARTUP_DIRECTORY, os.getenv("PYTHONPATH")])),
}
TIMEOUT_SECONDS = 300
LOSS_TOLERANCE = 1e-5  # Ranks sum float32 gradients in an order that depends on their count.


@dataclass(frozen=True)
class Corpus:
    data_directory: Path
    index_location: Path
    good_row_ids: list[int]


def create_corpus(directory, row_count, seed=0):
    bad_row_ids = generate_corpus(
        directory / "data", row_count=row_count, shard_count=4, bad_row_fraction=0.02, seed=seed
    )
    build_index(directory / "data", directory / "index", pattern="*.jsonl")
    good_row_ids = sorted(set(range(row_count)) - bad_row_ids)
    return Corpus(directory / "data", directory / "index", good_row_ids)


class Job:
    """Processes that log steps to one small pipe.

    They block once it is full, so they are never more than 4 KiB of records ahead of the test.
    """

    def __init__(self, script, *arguments):
        self.records = []
        self.processes = []
        self._command = [str(EXAMPLES_DIRECTORY / script), *map(str, arguments)]

    def __enter__(self):
        read_descriptor, write_descriptor = os.pipe()
        fcntl.fcntl(write_descriptor, fcntl.F_SETPIPE_SZ, 4096)
        self._reader = os.fdopen(read_descriptor, "rb", buffering=0)
        self._writer = os.fdopen(write_descriptor, "wb")
        self._error_file = tempfile.NamedTemporaryFile("a")
        return self

    def __exit__(self, error_type, error, traceback):
        self.kill_processes(self.processes)
        if error:
            print(self.read_errors(), file=sys.stderr)
        for file in (self._reader, self._writer, self._error_file):
            file.close()

    def start_process(self, *python_arguments, **environment):
        process = subprocess.Popen(
            [sys.executable, *python_arguments, *self._command],
            stdin=subprocess.DEVNULL,
            stdout=self._writer,
            stderr=self._error_file,
            env=os.environ | WORKER_ENVIRONMENT | {k: str(v) for k, v in environment.items()},
        )
        self.processes.append(process)
        return process

    def start_workers(self, world_size, module="fork_workers", **environment):
        """Start workers with torchrun's variables, without the import time of its agent."""
        shared = {"MASTER_PORT": find_free_port(), "GROUP_WORLD_SIZE": 1, "GROUP_RANK": 0}
        shared |= {"WORLD_SIZE": world_size, "LOCAL_WORLD_SIZE": world_size}
        self.start_process("-m", module, TORCHELASTIC_RUN_ID="test", **shared, **environment)

    def kill_processes(self, processes):
        """Send SIGKILL to these processes and their descendants."""
        parents = [psutil.Process(p.pid) for p in processes if p.poll() is None]
        for process in [p for parent in parents for p in (parent, *parent.children(True))]:
            with suppress(psutil.NoSuchProcess):
                process.kill()
        for process in processes:
            process.wait()

    def read_errors(self):
        return Path(self._error_file.name).read_text(errors="replace")

    def read_through_step(self, step):
        while not self.records or self.records[-1]["step"] < step:
            self.wait_until(lambda: select.select([self._reader], [], [], 0.5)[0])
            self._read_record()

    def read_remaining_records(self):
        self._writer.close()
        while self._read_record():
            pass
        return self.records

    def wait_for_success(self):
        self.read_remaining_records()
        running = [process for process in self.processes if process.returncode != -signal.SIGKILL]
        assert {process.wait(TIMEOUT_SECONDS) for process in running} == {0}
        return self.records

    def wait_until(self, condition):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            assert any(process.poll() is None for process in self.processes), "the job has exited"
            assert time.monotonic() < deadline, f"no progress within {TIMEOUT_SECONDS} seconds"
            time.sleep(0.05)

    def _read_record(self):
        line = self._reader.readline()
        if line.startswith(b'{"step"'):
            self.records.append(json.loads(line))
        return bool(line)


def run_ranks(corpus, checkpoint_location, world_size, consume, replica_count=1, **arguments):
    """Return `consume(loader, worker)` of each worker. The workers are threads."""

    def run_worker(worker):
        with Loader(
            corpus.index_location,
            global_batch_size=16,
            checkpoint_location=checkpoint_location,
            rank=worker % world_size,
            world_size=world_size,
            replica_index=worker // world_size,
            replica_count=replica_count,
            **arguments,
        ) as loader:
            return consume(loader, worker)

    with ThreadPoolExecutor(world_size * replica_count) as executor:
        return list(executor.map(run_worker, range(world_size * replica_count)))


def run_workers(world_size, script, *arguments):
    with Job(script, *arguments) as job:
        job.start_workers(world_size)
        return job.wait_for_success()


def run_workers_until_killed(world_size, kill_step, script, *arguments):
    with Job(script, *arguments) as job:
        job.start_workers(world_size)
        job.read_through_step(kill_step)
        job.kill_processes(job.processes)
        return job.read_remaining_records()


@dataclass(frozen=True)
class GlobalStep:
    step: int
    world_size: int
    row_ids: list[int]
    loss: float


def merge_ranks(records):
    """Return the steps that all ranks completed. Each run must have its own world size."""
    groups = defaultdict(list)
    for record in records:
        groups[record["step"], record["world_size"]].append(record)
    assert all(len({r["rank"] for r in group}) == len(group) for group in groups.values())
    return [
        GlobalStep(
            step,
            world_size,
            sorted(row_id for record in group for row_id in record["row_ids"]),
            sum(record.get("loss", 0) for record in group),
        )
        for (step, world_size), group in groups.items()
        if len(group) == world_size
    ]


def list_step_numbers(steps, world_size):
    return sorted(step.step for step in steps if step.world_size == world_size)


def assert_same_rows(steps, expected_steps):
    assert {step.step for step in steps} == set(range(len(expected_steps)))
    assert [step.row_ids for step in steps] == [expected_steps[step.step].row_ids for step in steps]


def get_max_loss_difference(steps, expected_steps):
    return np.max([abs(step.loss - expected_steps[step.step].loss) for step in steps])


def assert_same_training(steps, expected_steps):
    assert_same_rows(steps, expected_steps)
    assert get_max_loss_difference(steps, expected_steps) < LOSS_TOLERANCE
