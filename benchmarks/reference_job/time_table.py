"""Prints when the ranks finished each phase of a launch, and what their machines did meanwhile."""

from collections import Counter

import numpy as np

from benchmarks.harness.report import print_table
from benchmarks.reference_job.logs import LaunchLog
from benchmarks.reference_job.records import ARRIVAL_RECORD, START_RECORD

_HEADER = [
    *("Workers", "Phase", "Finished by 50%, 90%, all ranks, s"),
    *("CPU %: user, kernel, disk, stolen, idle", "Busiest machine, %", "Machines of the last 10%"),
]


def _measure_cpu_shares(log: LaunchLog, start_time: float, stop_time: float) -> np.ndarray:
    """Return the percentages of `MachineSample.cpu_seconds` by machine."""
    shares = []
    for samples in log.machines:
        times, columns = [s.time for s in samples], np.transpose([s.cpu_seconds for s in samples])
        seconds = np.ravel([np.diff(np.interp([start_time, stop_time], times, c)) for c in columns])
        if seconds.sum():  # Otherwise the machine has failed.
            shares.append(100 * seconds / seconds.sum())
    return np.array(shares or [[0, 0, 0, 0, 100]])


def describe_cpu(log: LaunchLog, start_time: float, stop_time: float) -> list[str]:
    shares = _measure_cpu_shares(log, start_time, stop_time)
    means = ", ".join(f"{value:.0f}" for value in shares.mean(axis=0))
    return [means, f"{100 - shares[:, -1].min():.0f}"]


def _describe_machines(log: LaunchLog, ranks: np.ndarray) -> str:
    """Name the machines that have most of `ranks`, with their shares."""
    counts = Counter(log.machine_indices[ranks].tolist())
    shares = (f"{index}: {count / len(ranks):.0%}" for index, count in counts.most_common(3))
    return f"{len(counts)} ({', '.join(shares)})"


def _describe_phases(log: LaunchLog) -> list[list]:
    starts, arrivals = log.select_records(START_RECORD), log.stack_step_values(ARRIVAL_RECORD)
    phases = {"Import": starts[:, 1], "Join": starts[:, 2], "First batch": arrivals[:, 0, 0]}
    rows, start_time = [], log.start_time
    for name, times in phases.items():
        percentiles = np.percentile(times, [50, 90, 100])
        seconds = ", ".join(f"{value - log.start_time:.1f}" for value in percentiles)
        last_ranks = np.flatnonzero(times >= percentiles[1])
        cpu_cells = describe_cpu(log, start_time, percentiles[1])
        rows.append([name, seconds, *cpu_cells, _describe_machines(log, last_ranks)])
        start_time = percentiles[1]
    if (waits := arrivals[:, 1:, 1]).size:
        milliseconds = ", ".join(f"{v * 1e3:.2f}" for v in np.percentile(waits, [50, 99, 100]))
        last_ranks = (arrivals[:, 1:, 0]).argmax(axis=0)
        rows.append(
            [
                "Steps",
                f"Waits: {milliseconds} ms",
                *describe_cpu(log, start_time, log.end_time),
                _describe_machines(log, last_ranks),
            ]
        )
    return [[log.launch.world_size, *row] for row in rows]


def print_time_table(logs: list[LaunchLog]) -> None:
    title = (
        "Where the time goes. CPU shares run from the previous phase's 90% to this one's. "
        "For steps: the p50, p99 and longest wait, and the machines of each step's last rank."
    )
    print_table(title, _HEADER, [row for log in logs if log.steps for row in _describe_phases(log)])
