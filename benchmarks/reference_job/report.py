"""Prints the lost time, the stall, the commit times and the storage traffic of each launch."""

import re
from collections import Counter

import numpy as np

from benchmarks.harness.report import format_number, print_table
from benchmarks.reference_job.logs import LaunchLog
from benchmarks.reference_job.proxy import StoreLimits
from benchmarks.reference_job.records import (
    ARRIVAL_RECORD,
    CALL_RECORD,
    COMMIT_RECORD,
    EXCHANGE_RECORD,
    START_RECORD,
)

LOST_TIME_WINDOW_SECONDS = 120
_STEADY_WINDOW_SECONDS = 30
LONG_WAIT_SECONDS = 0.05
_NEAR_STEP_COUNT = 20  # An epoch's rebalances and its tail are in its last steps.
_PATH_PREFIX = re.compile(r"/\w+/(?:(data)(?:/[^/]+){3}|(indexes)(?:/[^/]+){4}|jobs/[^/]+/)")
_PAGE_PATH = re.compile(r"/tables/\w+/blocks-")
_PATH_VARIABLES = re.compile(r"[0-9a-f]{8,}|\d+|[?%].*")


def compute_waits(log: LaunchLog) -> tuple[np.ndarray, np.ndarray]:
    """Return when each step was complete on all ranks, and the slowest rank's wait for it.

    A wait includes `save_checkpoint`. If SIGKILL interrupted one, it is the last entry.
    """
    arrivals = log.stack_step_values(ARRIVAL_RECORD)
    times, waits = arrivals[:, :, :2].max(axis=0).T
    calls = log.select_records(CALL_RECORD)
    call_times = calls[calls[:, 0] == _get_called_step(log, len(times)), 1]
    if not log.is_finished and call_times.min(initial=np.inf) < log.end_time:
        return np.append(times, log.end_time), np.append(waits, log.end_time - call_times.min())
    return times, waits


def _get_called_step(log: LaunchLog, step_count: int) -> int:
    """Return the step of the `CALL_RECORD`s that follow `step_count` steps. It may be skipped."""
    return log.list_expected_steps(step_count).max(initial=log.steps.start - 1) + 1


def list_commit_seconds(log: LaunchLog) -> list[float]:
    """Return the time until the slowest rank knew each checkpoint's outcome."""
    steps, seconds = log.select_records(COMMIT_RECORD)[:, :2].T
    return [seconds[steps == step].max() for step in np.unique(steps)]


def list_requests(log: LaunchLog) -> list[tuple[float, str, str]]:
    return [entry for samples in log.machines for sample in samples for entry in sample.requests]


def count_request_kinds(requests: list[tuple[float, str, str]]) -> Counter[str]:
    return Counter(_PATH_VARIABLES.sub("*", _PATH_PREFIX.sub(r"\1\2", r[1])) for r in requests)


def count_downloaded_bytes(log: LaunchLog, times) -> np.ndarray:
    return sum(
        np.interp(times, *np.transpose([(s.time, s.downloaded_bytes) for s in samples]))
        for samples in log.machines
    )


def _compute_lost_seconds(log: LaunchLog, times: np.ndarray, waits: np.ndarray) -> float:
    """Return the time to the first step, plus the waits of the next two minutes."""
    excess_seconds = (times - times[0] - LOST_TIME_WINDOW_SECONDS).clip(0)
    return times[0] - log.start_time + (waits - excess_seconds).clip(0)[1:].sum()


def _describe_waits(log: LaunchLog, times: np.ndarray, waits: np.ndarray) -> dict[str, str]:
    first_seconds = times[0] - log.start_time
    duration = (times[-1] if log.is_finished else max(log.end_time, times[-1])) - times[0]
    lost_time = format_number(_compute_lost_seconds(log, times, waits))
    if duration < LOST_TIME_WINDOW_SECONDS:
        lost_time += f" (in {duration:.0f} s)"
    start_seconds = log.select_records(START_RECORD)[:, 1:3].max(axis=0) - log.start_time
    cells = {
        "Lost time, s": lost_time,
        "Imported, joined, first step, s": join_numbers([*start_seconds, first_seconds]),
    }
    if len(times) > 1:
        index = 1 + waits[1:].argmax()
        cells["Stall"] = f"{waits[1:].sum() / (times[-1] - times[0]):.3%}"
        cells["Median, longest wait, ms (step)"] = (
            f"{join_numbers([np.median(waits[1:]) * 1e3, waits[index] * 1e3])} "
            f"({log.list_expected_steps(len(times))[index]})"
        )
        cells["Median step, ms"] = format_number(np.median(np.diff(times)) * 1e3)
    return cells


def _describe_phase_changes(log: LaunchLog, waits: np.ndarray) -> dict[str, str]:
    """Count the source epochs that start after the first step, and the rebalances if known."""
    steps, sources, epochs = log.fragments[log.fragments[:, 0].argsort(), :3].T
    keys, indices = np.unique(sources << 32 | epochs, return_index=True)
    if not len(first_steps := steps[indices[1:][np.diff(keys >> 32) == 0]]):
        return {}
    distances = abs(log.list_expected_steps(len(waits))[1:, None] - first_steps).min(axis=1)
    figures = [len(first_steps), waits[1:][distances <= _NEAR_STEP_COUNT].max() * 1e3]
    cells = {"New source epochs, longest wait near one, ms": join_numbers(figures)}
    if log.job.variant == "rows":
        phase_count = log.batches[:, :, 3].max()
        cells["Rebalances"] = format_number(phase_count - log.batches[0, :, 2].sum())
    return cells


def _describe_lane_limit(
    log: LaunchLog, times: np.ndarray, waits: np.ndarray, lane_count: int, limits: StoreLimits
) -> dict[str, str]:
    """Compare the lost time with the store's time for one request per lane and distinct page."""
    stop_time = times[0] + LOST_TIME_WINDOW_SECONDS
    pages = [r[1:] for r in list_requests(log) if r[0] <= stop_time and _PAGE_PATH.search(r[1])]
    counts = [lane_count, len(set(pages)), len(pages)]
    seconds = sum(counts[:2]) / limits.requests_per_second
    ratio = _compute_lost_seconds(log, times, waits) / seconds
    return {
        "Lanes, pages, page requests": join_numbers(counts),
        "Store's time for lanes and pages, s; lost time over it": join_numbers([seconds, ratio]),
    }


def _describe_commits(log: LaunchLog) -> str:
    records, calls = log.select_records(COMMIT_RECORD), log.select_records(CALL_RECORD)
    seconds = list_commit_seconds(log)
    text = f"{format_number(max(seconds))} of {len(seconds)}" if seconds else "none"
    if failure_count := len(np.unique(records[records[:, 2] == 0, 0])):
        text += f", {failure_count} failed"
    is_save = calls[:, 0] % log.job.checkpoint_interval == 0
    is_pending = is_save & ~np.isin(calls[:, 0], records[:, 0])
    if (save_time := calls[is_pending, 1].min(initial=np.inf)) < log.end_time:
        text += f", killed {format_number(log.end_time - save_time)} s into one"
    return text


def _describe_traffic(log: LaunchLog, first_step_time: float) -> dict[str, str]:
    request_times = np.array([time for time, _, _ in list_requests(log)])
    split_count = log.select_records(START_RECORD)[0, 3]
    request_count = (request_times <= first_step_time).sum()
    figures = [request_count / split_count, count_downloaded_bytes(log, first_step_time) / 1e6]
    cells = {"Before the first step: requests per split, MB": join_numbers(figures)}
    if log.end_time - first_step_time >= 2 * _STEADY_WINDOW_SECONDS:
        window = [log.end_time - _STEADY_WINDOW_SECONDS, log.end_time]
        (request_count,), _ = np.histogram(request_times, window)
        totals = np.append(request_count, np.diff(count_downloaded_bytes(log, window)) / 1e6)
        name = f"Last {_STEADY_WINDOW_SECONDS} s: requests/s, MB/s"
        cells[name] = join_numbers(totals / _STEADY_WINDOW_SECONDS)
    return cells


def describe_launch(log: LaunchLog, lane_count: int, limits: StoreLimits) -> dict[str, str]:
    times, waits = compute_waits(log)
    cells = {
        "Launch": " ".join([str(log.launch.world_size), *log.launch.events]),
        "Steps": f"{log.steps.start}-{log.steps[-1]}" if log.steps else "none",
    }
    if not len(times):
        return cells | {"Lost time, s": f"over {log.end_time - log.start_time:.0f}"}
    cells |= _describe_waits(log, times, waits) | _describe_phase_changes(log, waits)
    if lane_count and limits != StoreLimits():
        cells |= _describe_lane_limit(log, times, waits, lane_count, limits)
    cells["Slowest commit, s"] = _describe_commits(log)
    cells["Worker MiB"] = format_number(max(s[-1].resident_bytes for s in log.machines) / 2**20)
    return cells | _describe_traffic(log, times[0])


def print_report(logs: list[LaunchLog], lane_count: int, limits: StoreLimits) -> None:
    """`lane_count` is the result of `count_lanes`."""
    job, rows = logs[0].job, [describe_launch(log, lane_count, limits) for log in logs]
    header = list(dict.fromkeys(name for row in rows for name in row))
    title = (
        f"{job.name}: {job.variant}, {job.gigabytes:g} GB of {job.format_name}, "
        f"index {job.index_name}, G = {job.global_batch_size}, {job.setup_name}"
    )
    print_table(title, header, ([row.get(name, "") for name in header] for row in rows))
    if seconds := [value for log in logs for value in list_commit_seconds(log)]:
        percentiles = np.percentile(seconds, [50, 99, 100], method="higher")
        print(f"\n{len(seconds)} commits: p50, p99 and maximum {join_numbers(percentiles)} s.")
    if limits != StoreLimits():
        print(
            f"The store serves {limits.requests_per_second:g} requests/s and "
            f"{limits.bytes_per_second / 1e6:g} MB/s, so {job.global_batch_size} requests take "
            f"{job.global_batch_size / limits.requests_per_second:.2f} s."
        )


def print_details(log: LaunchLog) -> None:
    """Print the requests before the first step by kind, the long waits and the traffic rates."""
    (times, waits), requests = compute_waits(log), list_requests(log)
    kinds = count_request_kinds([r for r in requests if not len(times) or r[0] <= times[0]])
    print(f"\nLaunch of {log.launch.world_size} workers at step {log.steps.start}")
    print("  Requests before the first step:", dict(kinds.most_common(12)))
    long_indices = 1 + np.flatnonzero(waits[1:] > LONG_WAIT_SECONDS)[:30]
    steps = log.list_expected_steps(len(waits))
    print("  Long waits, step:s:", *(f"{steps[i]}:{waits[i]:.2f}" for i in long_indices))
    print("  Commits, s:", join_numbers(list_commit_seconds(log)))
    if len(counts := log.select_records(EXCHANGE_RECORD)):
        totals = counts[counts[:, 0] == counts[:, 0].max(), 1:3].sum(axis=0) / 1e6
        print(f"  MB exchanged by step {counts[:, 0].max():.0f}, relayed:", join_numbers(totals))
    edges = log.start_time + np.append(np.arange(20), np.arange(20, log.launch.seconds + 1, 10))
    request_counts, _ = np.histogram([time for time, _, _ in requests], edges)
    megabytes = np.diff(count_downloaded_bytes(log, edges)) / 1e6
    for unit, totals in (("Requests/s", request_counts), ("MB/s", megabytes)):
        rates = (totals / np.diff(edges))[edges[:-1] < log.end_time].round().astype(int)
        print(f"  {unit} by second:", *rates[:20], "| by 10 s:", *rates[20:])


def join_numbers(values) -> str:
    return " / ".join(map(format_number, values))
