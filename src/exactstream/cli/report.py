"""Write one self-contained HTML page with a job's timeline. It quotes no row or error message."""

import argparse
import time
from collections import Counter
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from exactstream.checkpoint.history import iterate_bad_rows
from exactstream.checkpoint.log import read_records
from exactstream.checkpoint.records import CommitRecord, LogRecord, StartRecord
from exactstream.checkpoint.skips.past_runs import find_status
from exactstream.checkpoint.status import RunStatus
from exactstream.checkpoint.timeline import SLOW_RANK_CAUSE, Delay, Interval, merge_intervals
from exactstream.cli.arguments import add_storage_options, create_storage_options
from exactstream.cli.bad_rows import BadRowSummary, format_path, summarize_bad_rows
from exactstream.cli.checkpoint_location import format_time, open_location
from exactstream.cli.html_page import Html, TimeChart, create_element, create_page, create_table
from exactstream.cli.job_history import JobChange, describe_change, format_count, format_duration
from exactstream.cli.output import print_line
from exactstream.cli.status import get_job_state
from exactstream.metrics import SERVER_RANK
from exactstream.storage import Store
from exactstream.threads import map_requests

_MAX_TABLE_ROW_COUNT = 20
_CAUSE_LABELS = {
    "store": "Store",
    "transform": "Transform",
    "pipeline": "Decoding, collate",
    "rank": "Missing rank",
    "training": "Training code",
    "build": "Index build",
    SLOW_RANK_CAUSE: "Slow rank",
}


@dataclass
class _Run:
    """`stop_time` is that of its last sign of life, or of the resize that ended it."""

    change: JobChange
    status: RunStatus | None
    stop_time: float

    @property
    def intervals(self) -> list[Interval]:
        return self.status.timeline.intervals if self.status and self.status.timeline else []

    @property
    def timeline_time(self) -> float:
        timeline = self.status and self.status.timeline
        return timeline.start_time if timeline else self.change.time


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("checkpoint_location", help="path or URL")
    parser.add_argument(
        "--output", type=Path, default="report.html", metavar="PATH", help="default: %(default)s"
    )
    add_storage_options(parser)


def run_command(arguments: argparse.Namespace) -> int:
    with open_location(arguments) as (store, last_record):
        records = read_records(store, range(1, last_record.number + 1))
        runs = _read_runs(store, records)
    options = create_storage_options(arguments)
    bad_rows = iterate_bad_rows(arguments.checkpoint_location, storage_options=options)
    sections = [
        _create_summary(records, runs),
        _create_chart(records, runs),
        create_element(
            "div",
            _create_change_table(runs),
            *_create_delay_tables(runs),
            *_create_bad_row_tables(summarize_bad_rows(bad_rows)),
            class_="tables",
        ),
    ]
    arguments.output.write_text(create_page(store.location, sections), "utf-8")
    print_line(f"Wrote {arguments.output}")
    return 0


def _read_runs(store: Store, records: list[LogRecord]) -> list[_Run]:
    """Return one item for each change. Those without a run end at once."""
    numbers = [record.number for record in records if isinstance(record, StartRecord)]
    results = map_requests(
        partial(find_status, store), numbers, is_concurrent=store.has_high_latency
    )
    statuses, runs = dict(zip(numbers, results, strict=True)), list[_Run]()
    for record in records:
        status = statuses.get(record.number)
        if change := describe_change(record, status):
            if runs and change.kind == "resize":
                runs[-1].stop_time = change.time
            runs.append(_Run(change, status, max(change.time, status.time if status else 0)))
        elif runs:
            runs[-1].stop_time = max(runs[-1].stop_time, record.time)
    return runs


def _create_summary(records: list[LogRecord], runs: list[_Run]) -> Html:
    last, status = records[-1], runs[-1].status
    total = merge_intervals([interval for run in runs for interval in run.intervals])
    kinds = Counter(run.change.kind for run in runs)
    seconds = max(run.stop_time for run in runs) - runs[0].change.time
    running_seconds = sum(run.stop_time - run.change.time for run in runs)
    step = status.min_step if status else runs[-1].change.step
    if last.latest and last.latest.run_number == runs[-1].change.number:
        step = max(step, last.latest.step)
    values = {
        "State": get_job_state(last, status, time.time()).replace("_", " "),
        "Step": f"{step:,}",
        "Duration": format_duration(seconds),
        "Without a run": format_duration(max(0.0, seconds - running_seconds)),
        "Goodput of the runs": f"{total.goodput:.1%}" if total else "unknown",
        "Launches, resizes": f"{kinds['launch']:,}, {kinds['resize']:,}",
        "Bad rows": f"{last.latest.bad_row_count if last.latest else 0:,}",
    }
    tiles = (
        create_element("div", create_element("dt", name), create_element("dd", value))
        for name, value in values.items()
    )
    return create_element("dl", *tiles)


def _create_chart(records: list[LogRecord], runs: list[_Run]) -> Html:
    chart = TimeChart(runs[0].change.time, max(run.stop_time for run in runs))
    workers = [
        (run.change.time, run.stop_time, run.change.world_size or 0, str(run.change))
        for run in runs
    ]
    chart.add_bars("Workers", workers, "workers")
    goodputs, steps = [], []
    for run in runs:
        start_time, points = run.change.time, [(run.change.time, run.change.step)]
        for item in run.intervals:
            points.append((stop_time := run.timeline_time + item.stop_seconds, item.step))
            label = f"{item.describe_goodput()}, up to step {item.step:,}"
            goodputs.append((start_time, start_time := stop_time, 100 * item.goodput, label))
        steps.append(points)
    chart.add_bars("Goodput, %", goodputs, "goodput", max_value=100)
    commits = [e for r in records if isinstance(r, CommitRecord) for e in r.list_entries()]
    points_by_run = {run.change.number: points for run, points in zip(runs, steps, strict=True)}
    for entry in commits:  # Runs of earlier releases have no intervals.
        if (points := points_by_run.get(entry.run_number, [])) and entry.step > points[-1][1]:
            points.append((entry.commit_time, entry.step))
    chart.add_lines("Step", steps)
    marks = [(e.commit_time, e.commit_time, f"checkpoint at step {e.step:,}") for e in commits]
    chart.add_spans("Checkpoints", marks, "checkpoint")
    delays = _list_delays(runs)
    for cause, label in _CAUSE_LABELS.items():
        spans = [
            (start, start + d.seconds, f"{format_duration(d.seconds)}, {_describe_delay(d)}")
            for start, d in delays
            if d.cause == cause
        ]
        chart.add_spans(label, spans, "slow" if cause == SLOW_RANK_CAUSE else "stall")
    note = (
        f"Times count from {format_time(runs[0].change.time)}. Goodput is the share of the "
        "workers' time without waits for the loader and uneven batches. A run's last seconds "
        "are not recorded. Marks have tooltips."
    )
    return create_element("section", chart.create_svg(), create_element("p", note))


def _list_delays(runs: list[_Run]) -> list[tuple[float, Delay]]:
    """Return each delay with its start time."""
    timelines = [run.status.timeline for run in runs if run.status and run.status.timeline]
    return [(t.start_time + delay.start_seconds, delay) for t in timelines for delay in t.delays]


def _describe_delay(delay: Delay) -> str:
    rank = "a split server" if delay.rank == SERVER_RANK else f"rank {delay.rank}"
    subject = delay.subject
    if delay.cause == "training":  # The innermost frame, without its directory.
        subject = subject.partition(", called from ")[0].rpartition("/")[2]
    return rank + f" on {delay.host}" * bool(delay.host) + f": {subject}" * bool(subject)


def _create_change_table(runs: list[_Run]) -> Html:
    rows = []
    for run in runs[::-1]:
        change, total = run.change, merge_intervals(run.intervals)
        rows.append(
            [
                format_duration(change.time - runs[0].change.time),
                change.kind + ", failed" * bool(run.status and run.status.error),
                change.step,
                change.world_size or "",
                f"{total.steps_per_second:.2f}" if total else "",
                f"{total.goodput:.1%}" if total else "",
            ]
        )
    headers = ["Time", "Change", "Step", "Workers", "Steps/s", "Goodput"]
    return create_table("Changes, latest first", headers, rows, _MAX_TABLE_ROW_COUNT)


def _create_delay_tables(runs: list[_Run]) -> list[Html]:
    totals = Counter[str]()
    for run in runs:
        if run.status and run.status.timeline:
            totals.update(run.status.timeline.delay_seconds)
    longest: dict[str, Delay] = {}
    for _, delay in sorted(_list_delays(runs), key=lambda pair: pair[1].seconds):
        longest[delay.cause] = delay
    rows = [
        [
            _CAUSE_LABELS.get(cause, cause),
            format_duration(seconds),
            _describe_delay(longest[cause]) if cause in longest else "",
        ]
        for cause, seconds in totals.most_common()
    ]
    return [create_table("Stalls by cause", ["Cause", "Total", "The longest"], rows, len(rows))]


def _create_bad_row_tables(summary: BadRowSummary) -> list[Html]:
    files = [[format_path(f.source, f.path), f.bad_row_count] for f in summary.files]
    causes = [[c.error_type, c.stage, c.bad_row_count] for c in summary.causes]
    title = f"Bad rows by file ({format_count(len(files), 'file')})"
    return [
        create_table(title, ["File", "Bad rows"], files, _MAX_TABLE_ROW_COUNT),
        create_table(
            "Bad rows by cause", ["Error", "Stage", "Bad rows"], causes, _MAX_TABLE_ROW_COUNT
        ),
    ]
