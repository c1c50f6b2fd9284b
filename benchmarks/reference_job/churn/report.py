"""Prints the lost time, the time table and the storage traffic of each change, and the goodput."""

from collections import Counter
from typing import NamedTuple

import numpy as np

from benchmarks.harness.report import print_table
from benchmarks.reference_job.churn.logs import ChurnLog
from benchmarks.reference_job.churn.messages import ChangeEntry, LogEntry, StepEntry
from benchmarks.reference_job.records import COMMIT_RECORD
from benchmarks.reference_job.report import (
    LONG_WAIT_SECONDS,
    LOST_TIME_WINDOW_SECONDS,
    count_downloaded_bytes,
    count_request_kinds,
    join_numbers,
    list_requests,
)
from benchmarks.reference_job.time_table import describe_cpu

_PHASE_NAMES = ["join_group called", "Start record", "Plan", "Items", "First batch"]
_TRAFFIC_SECONDS = 10


class Interval(NamedTuple):
    """An event, and the steps until the next."""

    change: ChangeEntry
    previous_world_size: int
    steps: list[StepEntry]

    @property
    def label(self) -> list:
        return [self.change.name, f"{self.previous_world_size} to {self.steps[0].world_size}"]

    @property
    def call_time(self) -> float:
        """That of the last call of `join_group`."""
        first = self.steps[0]
        return first.phase_times[0][-1] if first.phase_times else first.start_time


def list_intervals(entries: list[LogEntry]) -> list[Interval]:
    intervals, world_size = [], 0
    for entry in entries:
        if isinstance(entry, ChangeEntry):
            intervals.append(Interval(entry, world_size, []))
        elif isinstance(entry, StepEntry):
            intervals[-1].steps.append(entry)
            world_size = intervals[-1].steps[0].world_size  # A failed host misses the last step.
    return [interval for interval in intervals if interval.steps]


def compute_lost_seconds(interval: Interval) -> tuple[float, np.ndarray]:
    """Return the time to the last rank's first batch, and the slowest rank's later waits."""
    first, stop_time = interval.steps[0], interval.call_time + LOST_TIME_WINDOW_SECONDS
    waits = [
        s.max_wait_seconds for s in interval.steps if not s.phase_times and s.start_time < stop_time
    ]
    return first.arrival_time - interval.call_time if first.phase_times else 0, np.array(waits)


def compute_time_shares(steps: list[StepEntry]) -> dict[str, float]:
    """Return worker seconds by cause, without the trainer's pauses and aborted compute."""
    shares = dict.fromkeys(["Goodput", "Idle ranks", "Padding", "Joins", "Waits", "Harness"], 0.0)
    for step in steps:
        delay = step.release_time - step.start_time - step.compute_seconds
        seconds = {"Joins" if step.phase_times else "Waits": step.loader_seconds}
        seconds["Harness"] = delay - step.loader_seconds
        if step.is_kept:
            seconds["Goodput"] = step.useful_seconds
            seconds["Padding"] = step.mean_compute_seconds - step.useful_seconds
            seconds["Idle ranks"] = step.compute_seconds - step.mean_compute_seconds
        for name, value in seconds.items():
            shares[name] += step.world_size * value
    return shares


def _print_lost_times(intervals: list[Interval]) -> None:
    rows = []
    for interval in intervals:
        first_seconds, waits = compute_lost_seconds(interval)
        long_waits = waits[waits > LONG_WAIT_SECONDS]
        figures = (first_seconds + waits.sum(), first_seconds, long_waits.sum())
        extremes = np.percentile(waits, [50, 100]) * 1e3 if len(waits) else []
        cells = [*(f"{value:.3f}" for value in figures), len(waits), join_numbers(extremes)]
        rows.append([*interval.label, *cells])
    header = ["Event", "Workers", "Lost time, s", "Of which to the first batch"]
    header += [f"Of which waits over {LONG_WAIT_SECONDS * 1e3:.0f} ms", "Later steps"]
    print_table("Lost time", [*header, "Slowest rank's wait: median, longest, ms"], rows)


def _print_time_table(log: ChurnLog, intervals: list[Interval], requests: list) -> None:
    rows = []
    record_times = [t for t, line, _ in requests if line.startswith("PUT") and "/log/" in line]
    for interval in filter(lambda interval: interval.steps[0].phase_times, intervals):
        first = interval.steps[0]
        phases = (np.subtract(first.phase_times, interval.call_time) * 1e3).round().astype(int)
        cells = [", ".join(map(str, values)) for values in phases]
        times = [t for t in record_times if interval.call_time <= t <= first.phase_times[1][0]]
        complete = f"{(min(times) - interval.call_time) * 1e3:.0f}" if times else ""
        cpu_cells = describe_cpu(
            log, first.start_time, max(first.start_time + 0.2, first.phase_times[-1][1])
        )
        late = Counter(first.late_machines)
        machines = ", ".join(f"{machine}: {count}" for machine, count in late.most_common(3))
        rows.append(
            [
                *interval.label,
                cells[0],
                complete,
                *cells[1:],
                *cpu_cells,
                f"{len(late)} ({machines})",
            ]
        )
    header = ["Event", "Workers", _PHASE_NAMES[0], "Join complete", *_PHASE_NAMES[1:]]
    header += [
        "CPU %: user, kernel, disk, stolen, idle",
        "Busiest host, %",
        "Machines of the last 10%",
    ]
    title = (
        "Milliseconds from the last call of join_group until 50%, 90% and all ranks finish a phase"
    )
    print_table(title, header, rows)


def _print_traffic(log: ChurnLog, intervals: list[Interval], requests: list) -> None:
    rows, request_times = [], np.sort([time for time, _, _ in requests])
    for interval in intervals:
        start, first = interval.change.time, interval.steps[0].arrival_time
        edges = [start - _TRAFFIC_SECONDS, start, first, first + _TRAFFIC_SECONDS]
        counts = np.diff(request_times.searchsorted(edges))
        megabytes = np.diff(count_downloaded_bytes(log, edges)) / 1e6
        cells = [join_numbers(pair) for pair in zip(counts, megabytes, strict=True)]
        kinds = count_request_kinds([r for r in requests if start <= r[0] <= first]).most_common(3)
        kind_text = "; ".join(f"{count} {kind}" for kind, count in kinds)
        lost_megabytes = f"{interval.change.lost_buffered_bytes / 1e6:.0f}"
        rows.append([*interval.label, *cells, lost_megabytes, kind_text])
    header = ["Event", "Workers", f"{_TRAFFIC_SECONDS} s before", "To the first batch"]
    header += [f"{_TRAFFIC_SECONDS} s after", "Buffered by the lost workers, MB", "Most requests"]
    print_table("Store requests and MB read", header, rows)


def _print_goodput(intervals: list[Interval]) -> None:
    def format_row(label: list, steps: list[StepEntry], extra_seconds: float = 0) -> list:
        shares = compute_time_shares(steps)
        shares["Joins"] += extra_seconds
        total = sum(shares.values()) or np.nan
        values = [*shares.values(), shares["Goodput"] * total / (total - shares["Harness"])]
        return [*label, len(steps), *(f"{value / total:.4f}" for value in values)]

    rows = [format_row(interval.label, interval.steps) for interval in intervals]
    steps, first = [step for i in intervals for step in i.steps], intervals[0].steps[0]
    launch_seconds = first.world_size * (first.start_time - intervals[0].change.time)
    rows.append(format_row(["Whole job", ""], steps))
    rows.append(format_row(["With the first processes' start", ""], steps, launch_seconds))
    header = ["Event", "Workers", "Steps", *compute_time_shares([]), "Goodput without the harness"]
    print_table("Shares of the workers' time until the next event", header, rows)


def print_churn_report(log: ChurnLog) -> None:
    job, intervals, requests = log.job, list_intervals(log.entries), list_requests(log)
    print(f"\n{job.name}: {job.variant}, {job.gigabytes:g} GB, G = {job.global_batch_size}")
    if not intervals:
        return
    _print_lost_times(intervals)
    _print_time_table(log, intervals, requests)
    _print_traffic(log, intervals, requests)
    if job.step_model == "batch":
        _print_goodput(intervals)
    start_time, end_time = log.steps[0].arrival_time, log.steps[-1].release_time
    cpu_shares = describe_cpu(log, start_time, end_time)[0]
    print(
        f"\n{end_time - start_time:.0f} s. CPU % (user, kernel, disk, stolen, idle): {cpu_shares}."
    )
    waits = sorted((s for s in log.steps if not s.phase_times), key=lambda s: -s.max_wait_seconds)
    print("Longest waits, step:s:", *(f"{s.step}:{s.max_wait_seconds:.2f}" for s in waits[:20]))
    if len(commits := log.records[log.records[:, 0] == COMMIT_RECORD, 1:4]):
        saved = commits[commits[:, 2] > 0]
        seconds = [saved[saved[:, 0] == step, 1].max() for step in np.unique(saved[:, 0])]
        percentiles = np.percentile(seconds or [0], [50, 99, 100], method="higher")
        refused_count = len(np.setdiff1d(commits[:, 0], saved[:, 0]))
        print(
            f"{len(seconds)} commits (p50, p99, maximum: {join_numbers(percentiles)} s), "
            f"{refused_count} refused."
        )
