"""Starts client processes on this machine."""

import os
import shutil
import sys
import tempfile

from tests.promises import records
from tests.promises.history import read_history
from tests.support.worker_processes import WorkerProcesses, is_running

HANG_TIMEOUT_SECONDS = 180
ORPHAN_TIMEOUT_SECONDS = 30
NO_FAULT_OPTIONS = {"no_faults": [], "timeout": 60}


def start_workers(name, process_count, record_directory, options, environment=None):
    """Return a `Launch` of the `worker` command with `options`."""
    command = [sys.executable, "-m", "tests.promises", "worker", "--launch-name", name]
    for option, value in (options | {"record_directory": record_directory}).items():
        values = value if isinstance(value, list) else [value]
        command += [f"--{option.replace('_', '-')}", *map(str, values)]
    return Launch(name, process_count, record_directory, command, environment)


class Launch(WorkerProcesses):
    """The worker processes of one launch."""

    def __init__(self, name, process_count, record_directory, command, environment=None):
        super().__init__(f"{name} in {record_directory}", process_count, HANG_TIMEOUT_SECONDS)
        self.name, self.record_directory = name, record_directory
        record_directory.mkdir(parents=True, exist_ok=True)
        with (record_directory / f"{name}.stderr").open("ab") as error_file:
            for _ in self.ranks:
                self.start_worker(command, os.environ | (environment or {}), stderr=error_file)

    def find_children(self, command_substring):
        self.track_descendants()
        running = sorted(filter(is_running, self.descendants), key=lambda process: process.pid)
        return [child for child in running if command_substring in " ".join(child.cmdline())]

    def find_relay(self):
        (relay,) = self.find_children("exactstream.coordination.transport.relay")
        return relay

    def wait_for_exit(self):
        """Raise if a worker hangs, or if a tracked descendant outlives the workers."""
        for rank in self.ranks:
            self.wait_for_workers([rank])
        self.wait_for_descendants(ORPHAN_TIMEOUT_SECONDS)

    def count_batches(self):
        logs = records.read_logs(self.record_directory, self.name)
        return len(records.select_records(logs, records.Received))

    def wait_for_steps(self, step_count):
        """Wait until the workers average `step_count` more steps, or one has exited."""
        expected_count = self.count_batches() + step_count * len(self.processes)
        self.wait_until(
            lambda: self.count_batches() >= expected_count or self.has_exited_worker(),
            f"{step_count} more steps",
            poll_seconds=0.1,
        )


def record_reference(job_name, corpus_location, record_directory):
    """Repeat the last run's lineage with one worker, without faults, rollbacks or skips."""
    shutil.rmtree(record_directory / "reference", ignore_errors=True)
    history = read_history(record_directory)
    changes = history.last_run.settings_changes

    def run_launch(name, options):
        options |= NO_FAULT_OPTIONS | {
            "job": job_name,
            "epoch_count": history.job.epoch_counts["web"],
            "corpus_location": corpus_location,
            "checkpoint_location": checkpoint_directory,
            "step_seconds": 0,
            "reference": [],
        }
        launch = start_workers(name, 1, record_directory / "reference", options)
        try:
            launch.wait_for_exit()
        finally:
            launch.processes[0].kill()

    with tempfile.TemporaryDirectory() as checkpoint_directory:
        if history.job.batch_size_target:  # All of its steps have the target size.
            run_launch("reference-sequence", {"read_only": []})
        for index, (step, size, weights) in enumerate(changes):
            options = {"global_batch_size": size, "multiple_of": size, "weights": list(weights)}
            if index + 1 < len(changes):
                options["step_count"] = changes[index + 1][0] - step
            run_launch(f"reference-{index}", options)
