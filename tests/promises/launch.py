"""Starts client processes on this machine."""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import psutil

from tests.promises import records
from tests.promises.history import read_history

HANG_TIMEOUT_SECONDS = 180
ORPHAN_TIMEOUT_SECONDS = 30
NO_FAULT_OPTIONS = {"no_faults": [], "timeout": 60}


def is_running(process):
    with suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


class Launch:
    """The worker processes of one launch. `options` are those of the `worker` command."""

    def __init__(self, name, process_count, record_directory, options, environment=None):
        self.name, self.record_directory = name, record_directory
        self.descendants = set()
        command = [sys.executable, "-m", "tests.promises", "worker", "--launch-name", name]
        for option, value in (options | {"record_directory": record_directory}).items():
            values = value if isinstance(value, list) else [value]
            command += [f"--{option.replace('_', '-')}", *map(str, values)]
        record_directory.mkdir(parents=True, exist_ok=True)
        variables = os.environ | (environment or {}) | {"OMP_NUM_THREADS": "1"}
        with (record_directory / f"{name}.stderr").open("ab") as error_file:
            self.processes = [
                subprocess.Popen(
                    command,
                    cwd=Path(__file__).parents[2],
                    env=variables | {"RANK": str(index), "WORLD_SIZE": str(process_count)},
                    stderr=error_file,
                )
                for index in range(process_count)
            ]

    def send_signal(self, signal_number):
        for process in self.processes:
            process.send_signal(signal_number)

    def track_descendants(self):
        """Record the workers' relay and transform processes, which must end with them."""
        worker_ids = {process.pid for process in self.processes}
        for process in psutil.Process().children(recursive=True):
            with suppress(psutil.NoSuchProcess):
                if any(parent.pid in worker_ids for parent in process.parents()):
                    self.descendants.add(process)

    def find_relay(self):
        children = psutil.Process(self.processes[0].pid).children(recursive=True)
        (relay,) = (
            c
            for c in children
            if "exactstream.coordination.transport.relay" in " ".join(c.cmdline())
        )
        return relay

    def wait_for_exit(self):
        """Raise if a worker hangs, or if a tracked descendant outlives the workers."""
        for process in self.processes:
            process.wait(HANG_TIMEOUT_SECONDS)
        deadline = time.monotonic() + ORPHAN_TIMEOUT_SECONDS
        while orphans := list(filter(is_running, self.descendants)):
            if time.monotonic() > deadline:
                raise TimeoutError(f"{self.name} in {self.record_directory} left {orphans}")
            time.sleep(0.1)

    def has_exited_worker(self):
        return any(process.poll() is not None for process in self.processes)

    def count_batches(self):
        logs = records.read_logs(self.record_directory, self.name)
        return len(records.select_records(logs, records.Received))

    def wait_for_steps(self, step_count):
        """Wait until the workers average `step_count` more steps, or one has exited."""
        expected_count = self.count_batches() + step_count * len(self.processes)
        deadline = time.monotonic() + HANG_TIMEOUT_SECONDS
        while self.count_batches() < expected_count:
            if self.has_exited_worker():
                return
            if time.monotonic() > deadline:
                raise TimeoutError(f"{self.name} in {self.record_directory} made no progress")
            time.sleep(0.1)


def record_reference(job_name, corpus_location, record_directory):
    """Repeat the last run's lineage with one worker, without faults, rollbacks or skips."""
    shutil.rmtree(record_directory / "reference", ignore_errors=True)
    history = read_history(record_directory)
    changes = history.last_run.settings_changes
    with tempfile.TemporaryDirectory() as checkpoint_directory:
        for index, (step, global_batch_size, weights) in enumerate(changes):
            options = NO_FAULT_OPTIONS | {
                "job": job_name,
                "epoch_count": history.job.epoch_counts["web"],
                "corpus_location": corpus_location,
                "checkpoint_location": checkpoint_directory,
                "global_batch_size": global_batch_size,
                "weights": list(weights),
                "step_seconds": 0,
                "reference": [],
            }
            if index + 1 < len(changes):
                options["step_count"] = changes[index + 1][0] - step
            launch = Launch(f"reference-{index}", 1, record_directory / "reference", options)
            try:
                launch.wait_for_exit()
            finally:
                launch.processes[0].kill()
