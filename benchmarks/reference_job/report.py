"""Prints the timing and the storage traffic of each launch."""

import numpy as np

from benchmarks.harness.report import format_number, print_table
from benchmarks.reference_job.job import Job
from benchmarks.reference_job.logs import LaunchLog
from benchmarks.reference_job.worker import COMMIT_RECORD, SAVE_RECORD, START_RECORD

_COLD_START_STEP_COUNT = 32  # A job's first launch opens all its blocks during these steps.


def describe_launch(job: Job, launch: LaunchLog) -> dict[str, str]:
    """Stall is the sum of each step's longest wait in `next` and `save_checkpoint`."""
    if len(launch.steps) < 2:
        return {"Workers": str(launch.world_size), "Steps": f"{len(launch.steps)} completed"}
    times, waits, max_counts, global_counts = launch.step_values[:, :, :4].max(axis=0).T.copy()
    for step, seconds in launch.find_slowest_values(SAVE_RECORD).items():
        if step in launch.steps:
            waits[step - launch.steps.start] += seconds
    is_cold = launch.steps.start == 0 and len(launch.steps) > _COLD_START_STEP_COUNT
    first_index = _COLD_START_STEP_COUNT if is_cold else 1
    stall_share = waits[first_index:].sum() / (times[-1] - times[first_index - 1])
    longest_index = first_index + waits[first_index:].argmax()
    _, request_count, byte_count, _ = launch.transfers[launch.transfers[:, 0] <= times[0]].sum(0)
    commits = list(launch.find_slowest_values(COMMIT_RECORD).values()) or [np.nan]
    start_times = launch.records[launch.records[:, 0] == START_RECORD, 2:5].max(axis=0)
    even_count = -(-job.global_batch_size // launch.world_size)
    is_uneven = (global_counts == job.global_batch_size) & (max_counts > even_count)
    return {
        "Workers": str(launch.world_size),
        "Steps": f"{launch.steps.start}-{launch.steps[-1]}",
        "First step, s": format_number(times[0] - launch.start_time),
        "Imported, created, joined, s": ", ".join(
            map(format_number, start_times - launch.start_time)
        ),
        "MB before it": format_number(byte_count / 1e6),
        "Requests a worker": format_number(request_count / launch.world_size),
        "Stall": f"{stall_share:.3%}",
        "Median wait, ms": format_number(np.median(waits[first_index:]) * 1e3),
        "Longest wait, ms (step)": (
            f"{format_number(waits[longest_index] * 1e3)} ({launch.steps[longest_index]})"
        ),
        "Uncounted waits, s": format_number(waits[1:first_index].sum()),
        "Step, s": format_number(np.median(np.diff(times))),
        "Commit p50, max, s": ", ".join(map(format_number, np.percentile(commits, [50, 100]))),
        "Uneven steps": str(is_uneven.sum()),
        "MB read, written": ", ".join(map(format_number, launch.transfers[:, 2:].sum(0) / 1e6)),
        "Worker MiB": format_number(launch.memory_bytes / 2**20),
    }


def print_report(job: Job, launches: list[LaunchLog]) -> None:
    rows = [describe_launch(job, launch) for launch in launches]
    header = list(max(rows, key=len))
    title = f"{job.name}: {job.variant}, {job.format_name}, scale 1/{job.scale_divisor}"
    print_table(title, header, ([row.get(name, "") for name in header] for row in rows))


def print_traffic(launches: list[LaunchLog]) -> None:
    """Print the downloaded megabytes and the requests in each of a launch's first 40 seconds."""
    for launch in launches:
        seconds = (launch.transfers[:, 0] - launch.start_time).clip(0).astype(int)
        rates = np.bincount(seconds, launch.transfers[:, 2] / 1e6)[:40]
        print(f"MB/s at {launch.world_size} workers:", *rates.round().astype(int))
        rates = np.bincount(seconds, launch.transfers[:, 1])[:40]
        print(f"Requests/s at {launch.world_size} workers:", *rates.astype(int))
