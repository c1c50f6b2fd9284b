"""Time `exactstream report` on generated histories, beside a chart of TensorBoard event files.

A case is `RUN_COUNT:CHECKPOINTS_A_RUN`. Each run has a full timeline, and each checkpoint 480 bad
rows. The event files have the same points, without stalls and bad rows.
"""

import argparse
import os
import tempfile
import time
from functools import partial
from itertools import count
from pathlib import Path

from msgspec.structs import replace

from benchmarks.commands import CHECKPOINT_BAD_ROW_COUNT, Case, create_bad_row, run_case
from benchmarks.harness.checks import check_answer
from benchmarks.harness.processes import run_alternately, run_trial
from benchmarks.harness.report import format_range, print_table
from exactstream.checkpoint.bad_rows import encode_bad_rows
from exactstream.checkpoint.run_log import RunLog, RunLogSettings
from exactstream.checkpoint.status import RunStatus, write_run_status
from exactstream.checkpoint.timeline import Delay, Interval, Timeline
from exactstream.order.settings import JobSettings, SourceSettings
from exactstream.storage import open_store

_INTERVAL_COUNT, _DELAY_COUNT = 192, 32  # The limits of a run's timeline.


def write_history(directory: Path, run_count: int, checkpoint_count: int, row_count: int) -> None:
    settings = JobSettings((SourceSettings("default", "fingerprint", 2_400_000_000),), 64, 64)
    store, step, numbers = open_store(directory), 0, count()
    for index in range(run_count):
        log = RunLog(store, RunLogSettings(settings, 1, f"{index}", start_time := time.time()))
        state, first_step = log.start_run(log.read_resume_point()).state, step
        for _ in range(checkpoint_count):
            bad_rows = encode_bad_rows(create_bad_row(next(numbers)) for _ in range(row_count))
            log.commit_checkpoint(replace(state, step=(step := step + 100)), "null", bad_rows)
        seconds = (time.time() - start_time) / _INTERVAL_COUNT
        intervals = [
            Interval(
                i * seconds, first_step + (step - first_step) * i // _INTERVAL_COUNT, 5, 5, 1, 0
            )
            for i in range(1, _INTERVAL_COUNT + 1)
        ]
        delays = [
            Delay(i * seconds, (i + 1) * seconds, "store", 0, "", "") for i in range(_DELAY_COUNT)
        ]
        timeline = Timeline(start_time, intervals, delays, {"store": _DELAY_COUNT * seconds}, [])
        status = RunStatus(
            log.run_number, time.time(), 1, step, step, [], [], [], [], [0], [], None
        )
        write_run_status(store, status.add_timeline(timeline))


def measure_report(directory: Path, expected_values: dict[str, str]) -> list[float]:
    wall_seconds, cpu_seconds, _ = run_case(Case("", "", directory, "report .", "Wrote"))
    page = (directory / "report.html").read_text()
    for name, value in expected_values.items():
        check_answer(f"<dt>{name}</dt><dd>{value}</dd>" in page, name)
    return [wall_seconds, cpu_seconds, len(page) / 1e3]


def measure_tensorboard(python: Path, arguments: dict) -> list[float]:
    start_time, start_cpu = time.monotonic(), sum(os.times()[2:4])
    byte_count = run_trial("trials.event_files:draw_chart", arguments, python=python)
    return [time.monotonic() - start_time, sum(os.times()[2:4]) - start_cpu, byte_count / 1e3]


def list_candidates(directory: Path, run_count: int, checkpoint_count: int, python: Path | None):
    for row_count in (0, CHECKPOINT_BAD_ROW_COUNT):
        write_history(
            location := directory / f"{row_count}", run_count, checkpoint_count, row_count
        )
        bad_row_count = f"{run_count * checkpoint_count * row_count:,}"
        values = {"Launches, resizes": f"{run_count:,}, 0", "Bad rows": bad_row_count}
        values["Goodput of the runs"] = "80.0%"
        yield f"`report`, {bad_row_count} bad rows", partial(measure_report, location, values)
    watch = Case("", "", location, "status . --watch", "80.0%")
    yield "A frame of `status --watch`", lambda: run_case(watch)[:2]
    if python:
        point_counts = dict.fromkeys(("step", "goodput"), _INTERVAL_COUNT)
        point_counts |= {"workers": 1, "checkpoint": checkpoint_count}
        arguments = {"directory": directory / "events", "point_counts": point_counts}
        arguments["run_count"] = run_count
        run_trial("trials.event_files:write_events", arguments, python=python)
        yield "TensorBoard and Matplotlib", partial(measure_tensorboard, python, arguments)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=["3:10", "500:20"])
    parser.add_argument("--peer-python", type=Path, help="it needs tensorboard and matplotlib")
    arguments = parser.parse_args()
    for case in arguments.cases:
        with tempfile.TemporaryDirectory() as name:
            counts = map(int, case.split(":"))
            candidates = dict(list_candidates(Path(name), *counts, arguments.peer_python))
            results = run_alternately(candidates, 3)
        rows = [[label, *map(format_range, zip(*r, strict=True))] for label, r in results.items()]
        print_table(case, ["Process start to exit", "Wall, s", "CPU, s", "Output, kB"], rows)


if __name__ == "__main__":
    main()
