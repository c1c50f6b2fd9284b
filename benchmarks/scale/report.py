"""Print the timing and resource use of each run of a job, from the output of `launch`."""

import argparse
from collections import Counter, defaultdict
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.harness.report import format_number, print_table
from benchmarks.scale.worker import Sample
from exactstream.testing.events import (
    CheckpointFinished,
    CheckpointRequested,
    ErrorRaised,
    ProcessStarted,
    RunJoined,
)
from exactstream.testing.verification.log_reader import read_logs
from exactstream.testing.verification.runs import LoggedRun, group_runs
from exactstream.testing.verification.timing import compute_timing


def format_numbers(values) -> str:
    return " / ".join(map(format_number, values))


def format_percentiles(values, unit: float = 1) -> str:
    return format_numbers(np.percentile(values, [50, 99, 100]) / unit)


class RunReport:
    """Arrays are indexed by rank, then by step. Ranks whose logs are lost are left out."""

    def __init__(self, run: LoggedRun) -> None:
        self.run, self.timing = run, compute_timing(run)
        ranks = sorted(run.logs)
        self.logs = [run.logs[rank] for rank in ranks]
        steps = slice(run.complete_step_count)
        self.batch_times = np.array([log.batches.time[steps] for log in self.logs])
        self.waits = np.array([log.batches.wait_seconds[steps][1:] for log in self.logs])
        paths = (run.logs[rank].path.with_name(f"samples-{rank}") for rank in ranks)
        decoder = msgspec.json.Decoder(Sample)
        self.samples = [decoder.decode_lines(path.read_bytes()) for path in paths]

    def select_samples(self, time: float) -> list[Sample]:
        """Return each rank's first sample after `time`, so its counters are upper bounds."""
        return [
            next((s for s in samples if s.time >= time), samples[-1]) for samples in self.samples
        ]

    def compute_rates(self, field: str) -> np.ndarray:
        """Return each rank's increase of `field` per second, from the second step to the last."""
        first, last = map(self.select_samples, self.batch_times.max(axis=0)[[1, -1]])
        return np.array(
            [
                (getattr(stop, field) - getattr(start, field)) / max(stop.time - start.time, 1e-9)
                for start, stop in zip(first, last, strict=True)
            ]
        )

    def compute_commit_seconds(self) -> list[float]:
        """Return the longest time on any rank from call to result, for undeferred checkpoints.

        Unlike a difference between two ranks' timestamps, this includes no clock offset.
        """
        seconds, deferred_steps = defaultdict(list), set()
        for log in self.logs:
            requests = {event.step: event for event in log.get_events(CheckpointRequested)}
            deferred_steps |= {step for step, event in requests.items() if event.is_deferred}
            for event in log.get_events(CheckpointFinished):
                if event.outcome == "saved":
                    seconds[event.step].append(event.time - requests[event.step].time)
        return [max(values) for step, values in seconds.items() if step not in deferred_steps]

    def describe_resume(self) -> dict[str, str]:
        starts = [log.get_events(ProcessStarted)[0] for log in self.logs]
        start_times = np.array([event.process_start_time for event in starts])
        milestones = {
            "imports done": [event.time for event in starts],
            "index open": [samples[0].time for samples in self.samples],
            "run started": [log.get_events(RunJoined)[0].time for log in self.logs],
            "first batch": self.batch_times[:, 0],
        }
        samples = self.select_samples(self.batch_times[:, 0].max())
        totals = np.sum([(s.bytes_read / 1e9, s.request_count, s.hedge_count) for s in samples], 0)
        return {
            "First to last process start, s": format_number(np.ptp(start_times)),
            **{
                f"Last start to {name}, s": format_percentiles(times - start_times.max())
                for name, times in milestones.items()
            },
            "GB / requests / hedges before the first step": format_numbers(totals),
        }

    def describe_steps(self) -> dict[str, str]:
        slowest_waits = self.waits.max(axis=0)
        commits = self.compute_commit_seconds()
        return {
            "Step period, s": format_percentiles(np.diff(self.batch_times.max(axis=0))),
            "Slowest rank's wait, ms": format_percentiles(slowest_waits, 1e-3),
            "Longest waits, step: ms": ", ".join(
                f"{self.run.steps[index + 1]}: {format_number(1e3 * slowest_waits[index])}"
                for index in np.argsort(-slowest_waits)[:3]
            ),
            "Stall": f"{self.timing.stall_fraction:.3%}",
            "Wait of rank 0, ms": format_percentiles(self.waits[0], 1e-3),
            "Wait of other ranks, ms": format_percentiles(self.waits[1:], 1e-3),
            "Commit, s": format_percentiles(commits) if commits else "",
        }

    def describe_resources(self) -> dict[str, str]:
        rank_values = {
            "Peak RSS, MB": [samples[-1].max_rss_bytes / 1e6 for samples in self.samples],
            "Process CPU, %": 100 * self.compute_rates("cpu_seconds"),
            "Coordination CPU, %": 100 * self.compute_rates("coordination_cpu_seconds"),
        }
        rates = [
            self.compute_rates(f).sum() for f in ("bytes_read", "request_count", "hedge_count")
        ]
        errors = Counter(e.error_type for log in self.logs for e in log.get_events(ErrorRaised))
        return {
            "MB / requests / hedges per second": format_numbers(np.divide(rates, [1e6, 1, 1])),
            **{
                f"{name}: rank 0 / median": format_numbers([values[0], np.median(values)])
                for name, values in rank_values.items()
            },
            "Relay RSS, MB": format_number(max(s.relay_rss_bytes for s in self.samples[0]) / 1e6),
            "Errors": ", ".join(f"{count} {name}" for name, count in errors.items()),
        }


def describe_run(run: LoggedRun) -> dict[str, str]:
    run.complete_step_count = min(len(log.batches.step) for log in run.logs.values())
    if run.complete_step_count < 2:
        return {}
    report = RunReport(run)
    header = {
        "Workers / logs": format_numbers([run.world_size, len(run.logs)]),
        "Steps": f"{run.start_step}-{run.steps[run.complete_step_count - 1]}",
    }
    return header | report.describe_resume() | report.describe_steps() | report.describe_resources()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job_directories", type=Path, nargs="+", help="with all machines' files")
    for directory in parser.parse_args().job_directories:
        runs = group_runs(read_logs([directory], process_count=4))
        columns = list(map(describe_run, runs))
        print_table(
            f"{directory.name}: unlabelled triples are p50 / p99 / maximum",
            ["", *runs],
            ([name, *(c.get(name, "") for c in columns)] for name in max(columns, key=len)),
        )


if __name__ == "__main__":
    main()
