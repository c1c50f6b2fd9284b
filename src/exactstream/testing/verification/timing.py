"""Resume time, stall and checkpoint latency from one run's logs.

`resume_seconds` and `checkpoint_commit_seconds` compare timestamps of different workers, so on
several machines they include the clock offsets. The other figures use durations only.
"""

from collections import defaultdict

import numpy as np
from numpy.typing import ArrayLike

from exactstream.testing.events import (
    CheckpointFinished,
    CheckpointReleased,
    CheckpointRequested,
    ProcessStarted,
)
from exactstream.testing.verification.report import Distribution, RunTiming
from exactstream.testing.verification.runs import LoggedRun


def compute_timing(run: LoggedRun) -> RunTiming:
    """Summarize the steps that every rank received, and all checkpoints."""
    step_count = run.complete_step_count
    step_times, waits = np.zeros((2, step_count))
    start_times, first_batch_seconds = [], []
    for log in run.logs.values():
        np.maximum(step_times, log.batches.time[:step_count], out=step_times)
        np.maximum(waits, log.batches.wait_seconds[:step_count], out=waits)
        start_times.append(log.get_events(ProcessStarted)[0].process_start_time)
        first_batch_seconds += (log.batches.time[:1] - start_times[-1]).tolist()
    elapsed_seconds = float(step_times[-1] - step_times[0]) if step_count else 0.0
    row_count = int(run.longest_log.batches.global_row_count[1:step_count].sum())
    outcomes = [event for log in run.logs.values() for event in log.get_events(CheckpointFinished)]
    return RunTiming(
        resume_seconds=float(step_times[0]) - max(start_times) if step_count else None,
        first_batch_seconds=_compute_distribution(first_batch_seconds),
        wait_seconds=_compute_distribution(waits[1:]),
        stall_fraction=float(waits[1:].sum()) / elapsed_seconds if elapsed_seconds else None,
        rows_per_second=row_count / elapsed_seconds if elapsed_seconds else None,
        checkpoint_call_seconds=_compute_distribution([event.call_seconds for event in outcomes]),
        checkpoint_commit_seconds=_compute_distribution(_compute_commit_seconds(run)),
    )


def _compute_commit_seconds(run: LoggedRun) -> list[float]:
    request_times: defaultdict[int, list[float]] = defaultdict(list)
    saved_times: defaultdict[int, list[float]] = defaultdict(list)
    for log in run.logs.values():
        for event in log.events:
            match event:
                case CheckpointRequested() | CheckpointReleased():
                    request_times[event.step].append(event.time)
                case CheckpointFinished(outcome="saved"):
                    saved_times[event.step].append(event.time)
    steps = saved_times.keys() & request_times.keys()
    return [min(saved_times[step]) - max(request_times[step]) for step in steps]


def _compute_distribution(seconds: ArrayLike) -> Distribution | None:
    samples = np.asarray(seconds)
    if not samples.size:
        return None
    return Distribution(samples.size, *np.percentile(samples, [50, 99, 100]).tolist())
