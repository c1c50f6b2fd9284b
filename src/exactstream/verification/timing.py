"""Resume time, stall and checkpoint latency from one run's logs.

`resume_seconds` and `checkpoint_commit_seconds` compare timestamps of different workers, so on
several machines they include the clock offsets. The other figures use durations only.
"""

import math
from array import array

import numpy as np
from numpy.typing import ArrayLike

from exactstream.testing.events import (
    CheckpointFinished,
    CheckpointReleased,
    CheckpointRequested,
    ProcessStarted,
)
from exactstream.verification.report import Distribution, RunTiming
from exactstream.verification.runs import LoggedRun


def compute_timing(run: LoggedRun) -> RunTiming:
    """Summarize the steps that every rank received, and all checkpoints."""
    step_count = run.complete_step_count
    step_times, waits = np.zeros((2, step_count))
    start_times, first_batch_seconds = [], []
    for log in run.logs.values():
        times = log.batches.read_column("time", 0, max(1, step_count), np.float64)
        np.maximum(step_times, times[:step_count], out=step_times)
        own_waits = log.batches.read_column("wait_seconds", 0, step_count, np.float64)
        np.maximum(waits, own_waits, out=waits)
        start_times.append(log.get_events(ProcessStarted)[0].process_start_time)
        first_batch_seconds += (times[:1] - start_times[-1]).tolist()
    elapsed_seconds = float(step_times[-1] - step_times[0]) if step_count else 0.0
    row_count = int(run.read_batch_column("global_row_count")[1:step_count].sum())
    call_seconds, commit_seconds = _list_checkpoint_seconds(run)
    return RunTiming(
        resume_seconds=float(step_times[0]) - max(start_times) if step_count else None,
        first_batch_seconds=_compute_distribution(first_batch_seconds),
        wait_seconds=_compute_distribution(waits[1:]),
        stall_fraction=float(waits[1:].sum()) / elapsed_seconds if elapsed_seconds else None,
        rows_per_second=row_count / elapsed_seconds if elapsed_seconds else None,
        checkpoint_call_seconds=_compute_distribution(call_seconds),
        checkpoint_commit_seconds=_compute_distribution(commit_seconds),
    )


def _list_checkpoint_seconds(run: LoggedRun) -> tuple["array[float]", list[float]]:
    """Return the duration of each `save_checkpoint` call, and of each commit."""
    call_seconds = array("d")
    request_times: dict[int, float] = {}
    saved_times: dict[int, float] = {}
    for log in run.logs.values():
        for event in log.iterate_checkpoint_events():
            match event:
                case CheckpointRequested(step=step) | CheckpointReleased(step=step):
                    request_times[step] = max(event.time, request_times.get(step, -math.inf))
                case CheckpointFinished(step=step):
                    call_seconds.append(event.call_seconds)
                    if event.outcome == "saved":
                        saved_times[step] = min(event.time, saved_times.get(step, math.inf))
    steps = saved_times.keys() & request_times.keys()
    return call_seconds, [saved_times[step] - request_times[step] for step in steps]


def _compute_distribution(seconds: ArrayLike) -> Distribution | None:
    samples = np.asarray(seconds)
    if not samples.size:
        return None
    return Distribution(samples.size, *np.percentile(samples, [50, 99, 100]).tolist())
