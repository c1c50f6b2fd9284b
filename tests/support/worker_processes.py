"""Starts, signals and waits for the worker processes of the fault and promise campaigns.

It imports nothing from exactstream, so that the promise check stays independent of the product.
"""

import subprocess
import time
from contextlib import suppress
from pathlib import Path

import psutil

REPOSITORY_DIRECTORY = Path(__file__).parents[2]


class HangError(AssertionError):
    """A wait that the loader's timeouts should have ended exceeded the test's timeout."""


def is_running(process):
    """Return whether a `psutil.Process` exists and is not a zombie."""
    with suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


class WorkerProcesses:
    """The processes of one launch, by rank. A `ranks` argument defaults to all of them.

    Args:
        label: Identifies the launch in a `HangError`.
        timeout_seconds: The default limit of each wait.
    """

    def __init__(self, label, world_size, timeout_seconds):
        self.ranks = range(world_size)
        self.processes = []
        self.descendants = set()
        self._label = label
        self._timeout_seconds = timeout_seconds

    def start_worker(self, command, environment, **popen_options):
        """Start the next rank, and return its `Popen`."""
        variables = {"RANK": str(len(self.processes)), "WORLD_SIZE": str(len(self.ranks))}
        environment = environment | variables | {"OMP_NUM_THREADS": "1"}
        self.processes.append(
            subprocess.Popen(command, cwd=REPOSITORY_DIRECTORY, env=environment, **popen_options)
        )
        return self.processes[-1]

    def get_exit_codes(self):
        """Return a code for each rank: None while it runs, and negative for a signal."""
        return [process.poll() for process in self.processes]

    def list_running_workers(self, ranks=None):
        selected = (self.processes[rank] for rank in (self.ranks if ranks is None else ranks))
        return [process for process in selected if process.poll() is None]

    def has_exited_worker(self):
        return len(self.list_running_workers()) < len(self.processes)

    def send_signal(self, signal_number, ranks=None):
        """Return whether any of `ranks` was still running."""
        running = self.list_running_workers(ranks)
        for process in running:
            process.send_signal(signal_number)
        return bool(running)

    def track_descendants(self, ranks=None):
        """Add the relay and transform processes of `ranks` to `descendants`."""
        worker_ids = {process.pid for process in self.list_running_workers(ranks)}
        # One scan of the process table, because a scan per worker would delay the fault.
        for process in psutil.Process().children(recursive=True) if worker_ids else ():
            with suppress(psutil.NoSuchProcess):
                if any(parent.pid in worker_ids for parent in process.parents()):
                    self.descendants.add(process)

    def wait_until(self, predicate, description, timeout_seconds=None, poll_seconds=0.02):
        """Poll `predicate`, and raise `HangError` if it is still false after the timeout."""
        timeout_seconds = timeout_seconds or self._timeout_seconds
        deadline = time.monotonic() + timeout_seconds
        while not predicate():
            if time.monotonic() > deadline:
                raise HangError(f"{self._label}: waited {timeout_seconds} s for {description}")
            time.sleep(poll_seconds)

    def wait_for_workers(self, ranks=None):
        """Kill nothing: each worker must exit by itself."""
        self.wait_until(lambda: not self.list_running_workers(ranks), "the workers to exit")

    def wait_for_descendants(self, timeout_seconds=None):
        self.wait_until(
            lambda: not any(map(is_running, self.descendants)),
            f"the descendants {self.descendants} to exit",
            timeout_seconds,
        )
