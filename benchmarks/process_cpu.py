"""Run a command, and print the cores that its workers and their child processes use over time.

Example: python -m benchmarks.process_cpu python -m benchmarks.reference_job DIRECTORY
"""

import argparse
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil

_GROUPS = ("Consumer threads", "Workers' other threads", "Child processes")


def read_process_clock(process: psutil.Process) -> float:
    return time.clock_gettime(~process.pid << 3 | 2)  # As `clock_getcpuclockid` computes it.


def read_cpu_seconds(root: psutil.Process, worker_module: str) -> dict[tuple[str, int], float]:
    """Return the CPU time so far, by one of `_GROUPS` and process ID."""
    seconds = {}
    for process in root.children(recursive=True):
        with suppress(psutil.Error, OSError):
            if worker_module in process.cmdline():
                main_seconds = (
                    int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[0]) / 1e9
                )
                seconds[_GROUPS[0], process.pid] = main_seconds
                seconds[_GROUPS[1], process.pid] = read_process_clock(process) - main_seconds
                for child in process.children(recursive=True):
                    seconds[_GROUPS[2], child.pid] = read_process_clock(child)
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--worker-module", default="benchmarks.reference_job.worker")
    parser.add_argument("--interval-seconds", type=float, default=20)
    parser.add_argument("command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    previous_seconds, previous_time, lines = {}, time.monotonic(), []
    with subprocess.Popen(arguments.command) as command:
        root = psutil.Process(command.pid)
        while True:
            with suppress(subprocess.TimeoutExpired):
                command.wait(arguments.interval_seconds)
                break
            seconds, now = read_cpu_seconds(root, arguments.worker_module), time.monotonic()
            cores = Counter()
            for key, value in seconds.items():
                cores[key[0]] += (value - previous_seconds.get(key, 0)) / (now - previous_time)
            if worker_count := sum(group == _GROUPS[0] for group, _ in seconds):
                parts = " + ".join(f"{cores[group]:.2f}" for group in _GROUPS)
                lines.append(f"{worker_count} workers: {parts} = {cores.total():.2f}")
            previous_seconds, previous_time = seconds, now
    print(f"Cores in each {arguments.interval_seconds:g} s:", " + ".join(_GROUPS).lower())
    print(*lines, sep="\n")
    sys.exit(command.returncode)


if __name__ == "__main__":
    main()
