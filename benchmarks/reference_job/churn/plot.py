"""Plot the workers and the goodput over time of a job that resized in place."""

import argparse
from itertools import pairwise
from pathlib import Path

import msgspec
import numpy as np
from matplotlib.figure import Figure

from benchmarks.reference_job.churn.messages import LogEntry, StepEntry
from benchmarks.reference_job.churn.report import compute_time_shares, list_intervals

_WINDOW_SECONDS = 30
# By the action of a change: its entry in the legend, its marker and its color.
_MARKERS = {
    "kill": ("Killed", "X", "tab:red"),
    "pause": ("Paused", "s", "tab:purple"),
    "fail": ("Power loss or partition", "D", "black"),
    "notice": ("Left with notice", "v", "tab:orange"),
    "join": ("Joined", "^", "tab:green"),
    "return": ("Joined", "^", "tab:green"),
}


def compute_goodput(steps: list[StepEntry]) -> float:
    shares = compute_time_shares(steps)
    return shares["Goodput"] / sum(shares.values())


def create_figure(entries: list[LogEntry]) -> Figure:
    intervals = list_intervals(entries)
    steps = [step for interval in intervals for step in interval.steps]
    start_time, stop_time = steps[0].start_time, steps[-1].release_time
    figure = Figure((10, 4.6), layout="constrained")
    worker_axes, goodput_axes = figure.subplots(2, sharex=True)

    minutes = [(i.steps[0].start_time - start_time) / 60 for i in intervals]
    sizes = [interval.steps[0].world_size for interval in intervals]
    edges = [*minutes, (stop_time - start_time) / 60]
    worker_axes.stairs(sizes, edges, fill=True, alpha=0.15)
    worker_axes.stairs(sizes, edges, baseline=None, linewidth=1.5, color="tab:blue")
    styles = [_MARKERS.get(interval.change.name.split(":")[0]) for interval in intervals]
    for style in dict.fromkeys(_MARKERS.values()):
        points = [
            (m, s) for m, s, other in zip(minutes, sizes, styles, strict=True) if other == style
        ]
        if points:
            label, marker, color = style
            worker_axes.plot(*np.transpose(points), marker, color=color, label=label)
    worker_axes.set(ylabel="Workers", ylim=(0, 1.1 * max(sizes)), xlim=(0, edges[-1]))

    window_count = max(1, round((stop_time - start_time) / _WINDOW_SECONDS))
    times = np.linspace(start_time, stop_time, window_count + 1)
    indices = np.searchsorted([step.start_time for step in steps], times)
    values = [compute_goodput(steps[a:b]) for a, b in pairwise(indices)]
    goodput_axes.stairs(
        values,
        (times - start_time) / 60,
        baseline=None,
        linewidth=1.5,
        label=f"Each {_WINDOW_SECONDS} s",
    )
    goodput = compute_goodput(steps)
    goodput_axes.axhline(goodput, color="black", linestyle=":", label=f"Whole job: {goodput:.3f}")
    goodput_axes.set(xlabel="Minutes", ylabel="Goodput", ylim=(min(0.8, *values) - 0.01, 1))
    for axes in (worker_axes, goodput_axes):
        axes.grid(alpha=0.3)
        axes.legend(loc="lower right", ncols=5, frameon=False)
        axes.spines[["top", "right"]].set_visible(False)
    return figure


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log_path", type=Path, help="DIRECTORY/logs/JOB/churn/quorum")
    parser.add_argument("image_path", type=Path)
    arguments = parser.parse_args()
    log_entries = msgspec.json.Decoder(LogEntry).decode_lines(arguments.log_path.read_bytes())
    create_figure(log_entries).savefig(arguments.image_path, dpi=130)
