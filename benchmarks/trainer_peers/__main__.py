"""One shuffled epoch of token rows through JAX or Ray Train, beside Grain and Ray Data.

It needs the `dev` extra and `pip install grain`. Ray runs in a network namespace of its own.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

from benchmarks.harness.report import format_range, print_table
from benchmarks.trainer_peers import ray_trials
from benchmarks.trainer_peers.corpus import create_corpus
from tests.support.ray_cluster import run_with_cluster

JAX_LOADER_NAMES = ("exactstream", "Grain, memory map", "Grain, ArrayRecord")


def run_jax_trials(directory, repeat_count):
    environment = os.environ | {"JAX_PLATFORMS": "cpu", "JAX_NUM_CPU_DEVICES": "4"}
    for name in JAX_LOADER_NAMES * repeat_count:
        command = [sys.executable, "-m", "benchmarks.trainer_peers.jax_trial", name, directory]
        yield name, json.loads(subprocess.check_output(command, env=environment))


def print_trials(title, trials):
    values = defaultdict(lambda: defaultdict(list))
    for name, figures in trials:
        for label, value in figures.items():
            values[name][label].append(value)
    rows = [(name, *map(format_range, columns.values())) for name, columns in values.items()]
    print_table(title, ["", *next(iter(values.values()))], rows)


def main():
    parser = argparse.ArgumentParser(prog="python -m benchmarks.trainer_peers", description=__doc__)
    parser.add_argument("parts", nargs="+", choices=["jax", "ray", "notice"])
    parser.add_argument("--row-counts", type=int, nargs="+", default=[8192, 1 << 19])
    parser.add_argument("--worker-counts", type=int, nargs="+", default=[4, 24], help="for notice")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for row_count in arguments.row_counts:
        with tempfile.TemporaryDirectory() as directory:
            create_corpus(Path(directory), row_count)
            if "jax" in arguments.parts:
                print_trials(f"JAX, {row_count} rows", run_jax_trials(directory, arguments.repeats))
            if "ray" in arguments.parts:
                trials = run_with_cluster(
                    ray_trials.time_epochs, directory, arguments.repeats, timeout_seconds=3600
                )
                print_trials(f"Ray Train, {row_count} rows", trials)
            if "notice" in arguments.parts and row_count == arguments.row_counts[0]:
                counts = (arguments.repeats, *arguments.worker_counts)
                trials = run_with_cluster(ray_trials.time_notice_checks, directory, *counts)
                print_trials("A check for a preemption notice", trials)


if __name__ == "__main__":
    main()
