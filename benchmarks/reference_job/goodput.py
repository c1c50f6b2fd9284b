"""Divides the workers' time into useful compute and the causes of its loss.

Goodput is the compute of the steps that the model keeps, over the workers' total time. That time
omits the compute of steps that a kill aborts or a resume discards, but not the waits for them.
"""

from typing import NamedTuple

import numpy as np

from benchmarks.harness.report import print_table
from benchmarks.reference_job import records
from benchmarks.reference_job.logs import LaunchLog
from benchmarks.reference_job.report import compute_waits
from benchmarks.reference_job.step_model import ROW_SECONDS, TOKEN_SECONDS, compute_fragment_seconds


class TimeBudget(NamedTuple):
    """Seconds of one worker, on average.

    Attributes:
        useful: The compute of rows or tokens.
        padding: The compute of padding.
        idle: Waits for a rank with a costlier batch or microbatch.
        loader: What `next` adds to the steps after the first, unless they follow a checkpoint.
        checkpoint: What `save_checkpoint` and `next` add to the steps that follow one.
        harness: What late wake-ups add, up to those of the median machine's latest rank. A loader
            increases them by using the cores or the GIL, which it does on all machines.
        outliers: What later wake-ups add. They occur where a hypervisor withholds a core.
        restart: From the start of the processes to the start of the first step's compute.
        least: The least time in which any assignment of the same items could be computed.
    """

    useful: float
    padding: float
    idle: float
    loader: float
    checkpoint: float
    harness: float
    outliers: float
    restart: float
    least: float

    @property
    def total(self) -> float:
        return sum(self[:-1])


def compute_least_microbatch_seconds(token_counts, world_size: int, max_tokens: int) -> float:
    """Return a lower bound for a step whose microbatches have at most `max_tokens` on each rank.

    Of the longest fragments that do not fit in j microbatches of all ranks, one is in a further
    microbatch, which lasts at least as long as the shortest of them.
    """
    counts = np.sort(token_counts)[::-1]
    indices = np.arange(-(-counts.sum() // (world_size * max_tokens)) + 1) * world_size
    overflows = counts.cumsum().searchsorted(indices * max_tokens, "right")
    is_exclusive = indices < (2 * counts > max_tokens).sum()  # No two of these share a rank's.
    overflows = np.where(is_exclusive, np.minimum(indices, overflows), overflows)
    return compute_fragment_seconds(counts[overflows[overflows < len(counts)]]).sum()


def _divide_wait(log: LaunchLog, step: int, seconds: float) -> tuple[float, float]:
    """Return the parts of `TimeBudget.loader` and `TimeBudget.checkpoint`."""
    return (seconds, 0) if step % log.job.checkpoint_interval else (0, seconds)


def _compute_step_seconds(log: LaunchLog) -> np.ndarray:
    """Return the fields of `TimeBudget` for each delivered step, as rows."""
    step_count, world_size, job = len(log.delivered_steps), log.launch.world_size, log.job
    releases = log.stack_step_values(records.RELEASE_RECORD)[:, :step_count]
    arrivals = log.stack_step_values(records.ARRIVAL_RECORD)[:, :step_count]
    start_times = np.append(log.start_time, releases[0, :-1, 0])
    first_ranks, rows = np.unique(log.machine_indices, return_index=True)[1], []
    for index, (microbatches, counts) in enumerate(
        zip(log.list_microbatches(), log.list_token_counts(), strict=True)
    ):
        durations = microbatches[:, :, 0]
        costs = (
            compute_fragment_seconds(counts) if job.variant == "packed" else counts * ROW_SECONDS
        )
        useful, mean = costs.sum() / world_size, durations.sum() / world_size
        compute = durations.max(axis=0).sum()
        delay = releases[0, index, 0] - start_times[index] - compute
        call_seconds, slacks = arrivals[:, index, 1], durations[:, 0].max() - durations[:, 0]
        call_delays = arrivals[:, index, 0] - call_seconds - start_times[index]
        typical_delay = np.median(np.maximum.reduceat(call_delays, first_ranks))
        call_delays = call_delays.clip(max=typical_delay)
        harness, expected_delay = (
            (call_delays.clip(0) - slacks).max(),
            ((call_delays + call_seconds).clip(0) - slacks).max(),
        )
        most_items = np.ceil(log.batches[:, index, 0].mean())
        least = max(mean, most_items * releases[:, index, 1].min(), releases[:, index, 2].max())
        if job.setup.loader_name == "zephon":  # Its log has the fragments of whole sequences.
            item_count = (counts.sum() + log.batches[:, index, 4].sum()) / job.sequence_length
            least = max(
                mean, np.ceil(item_count / world_size) * job.sequence_length * TOKEN_SECONDS
            )
        if max_tokens := job.max_microbatch_tokens:
            least = max(least, compute_least_microbatch_seconds(counts, world_size, max_tokens))
        waits = _divide_wait(log, log.delivered_steps[index], expected_delay - harness)
        delays = (
            (*waits, harness, max(0, delay - expected_delay), 0) if index else (0, 0, 0, 0, delay)
        )
        rows.append((useful, max(0, mean - useful), max(0, compute - mean), *delays, least))
    return np.reshape(rows, (-1, len(TimeBudget._fields)))


def compute_time_budget(log: LaunchLog, discarded_step: float = np.inf) -> TimeBudget:
    """Omit the compute from `discarded_step` on. A wait that SIGKILL interrupts counts."""
    if not log.steps:
        return TimeBudget(0, 0, 0, 0, 0, 0, 0, log.end_time - log.start_time, 0)
    seconds = _compute_step_seconds(log)
    kept = TimeBudget(*seconds[log.delivered_steps < discarded_step].sum(axis=0))
    total = TimeBudget(*seconds.sum(axis=0))
    last_seconds = compute_waits(log)[1][len(seconds) :].sum() - log.job.overlap_seconds
    last_waits = _divide_wait(log, log.steps.stop, max(0, last_seconds))
    loader, checkpoint = np.add((total.loader, total.checkpoint), last_waits)
    return kept._replace(
        loader=loader,
        checkpoint=checkpoint,
        harness=total.harness,
        outliers=total.outliers,
        restart=total.restart,
    )


def compute_job_budget(logs: list[LaunchLog]) -> TimeBudget:
    """Return the seconds of all workers together. The last launch keeps all its steps."""
    total, discarded_step = np.zeros(len(TimeBudget._fields)), np.inf
    for log in reversed(logs):
        total += log.launch.world_size * np.array(compute_time_budget(log, discarded_step))
        if log.steps and log.job.setup.loader_name != "null":
            discarded_step = min(discarded_step, log.steps.start)
    return TimeBudget(*total)


def _format_shares(budget: TimeBudget, total: float) -> list[str]:
    values = (budget.idle, budget.padding, budget.loader, budget.checkpoint, budget.harness)
    shares = np.divide([budget.useful, *values, budget.outliers], total)
    return [f"{share:.4f}" for share in (*shares, budget.useful / (total - budget.outliers))]


def print_goodput(logs: list[LaunchLog]) -> None:
    rows = []
    for log in filter(lambda log: log.steps, logs):
        budget = compute_time_budget(log)
        counts = (log.launch.world_size, len(log.delivered_steps))
        shares = _format_shares(budget, budget.total - budget.restart)
        bound, with_restart = budget.useful / budget.least, budget.useful / budget.total
        rows.append(
            [*counts, f"{bound:.4f}", *shares, f"{budget.restart:.2f}", f"{with_restart:.4f}"]
        )
    header = ["Workers", "Steps", "Bound", "Goodput", "Idle ranks", "Padding"]
    header += ["Loader", "Checkpoints", "Harness", "Outliers", "Goodput without them"]
    title = "Shares of each launch's time after its restart"
    print_table(title, [*header, "Restart, s", "Goodput with it"], rows)
    if (budget := compute_job_budget(logs)).least:
        shares = [*_format_shares(budget, budget.total), f"{budget.restart / budget.total:.4f}"]
        print_table(
            "Shares of the whole job's time, without the compute of discarded steps",
            ["Worker hours", *header[2:], "Restarts"],
            [[f"{budget.total / 3600:.2f}", f"{budget.useful / budget.least:.4f}", *shares]],
        )
