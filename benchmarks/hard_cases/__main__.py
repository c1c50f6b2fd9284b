"""Measure named hard cases, and check each job against its corpus and an uninterrupted worker.

Unless a case says otherwise, 12 workers take 2,048 rows every 0.5 s in lock-step from MinIO, which
is limited to 700 requests/s and has a median latency of 30 ms. "Lost s" is the time to the first
step plus the slowest rank's later waits. "Early" requests precede the first step.
"""

import argparse
import sys
import tempfile
from collections import defaultdict
from itertools import product
from pathlib import Path

from benchmarks.hard_cases import launch_cases, steady_cases
from benchmarks.hard_cases.job import Runner
from benchmarks.harness.report import format_range, print_table
from benchmarks.reference_job.store import connect_to_store
from tests.support.minio import run_minio_server

CASES = launch_cases.CASES | steady_cases.CASES


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.hard_cases", description=__doc__)
    add = parser.add_argument
    add("cases", nargs="+", choices=CASES, metavar="CASE", help=", ".join(CASES))
    add("--directory", type=Path, help="keeps the store and the logs; default: a temporary one")
    add("--modes", nargs="*", choices=["static", "elastic"], default=["static"])
    add("--versions", type=Path, nargs="+", default=[], help="other checkouts, run as static jobs")
    add("--repeats", type=int, default=3)
    return parser.parse_args()


def run_cases(arguments: argparse.Namespace, directory: Path) -> None:
    (log_directory := directory / "logs").mkdir(parents=True, exist_ok=True)
    with run_minio_server(directory / "store") as server:
        proxy = connect_to_store([f"127.0.0.1:{server.port}"])
        runners = {
            path.name: Runner(log_directory, proxy, path.name, path.resolve() / "src", False)
            for path in arguments.versions
        }
        for mode in arguments.modes:
            runners[mode] = Runner(log_directory, proxy, "installed", None, mode == "elastic")
        for case_name in arguments.cases:
            results = defaultdict(list)
            for _, (name, runner) in product(range(arguments.repeats), runners.items()):
                for label, figures in CASES[case_name](runner).items():
                    results[label, name].append(figures)
                    values = (f"{key} {value:.5g}" for key, value in figures.items())
                    print(f"{case_name}, {label}, {name}:", ", ".join(values), file=sys.stderr)
            keys = list(next(iter(results.values()))[0])
            rows = [
                [*names, *(format_range(trial[key] for trial in trials) for key in keys)]
                for names, trials in sorted(results.items())
            ]
            print_table(case_name, ["Launch", "Job", *keys], rows)


if __name__ == "__main__":
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory() as name:
        run_cases(arguments, (arguments.directory or Path(name)).resolve())
