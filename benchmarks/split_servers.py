"""The step time of a job that lacks CPUs, as split servers come and go.

Run `python -m benchmarks.split_servers`. The trainers' transform sleeps longer than a step. Two
servers with a pool each start at 20 s, and one of them gets a signal at 50 s. All runs must deliver
the same rows.
"""

import argparse
import multiprocessing
import os
import signal
import tempfile
import threading
import time
from functools import partial
from itertools import pairwise
from pathlib import Path

from benchmarks.harness.report import print_table
from benchmarks.slow_worker import (
    ROWS_PER_WORKER,
    STEP_SECONDS,
    create_job,
    describe_windows,
    run_job,
    transform_slowly,
)
from exactstream import Loader, LoaderOptions, TransformOptions

START_SECONDS, SIGNAL_SECONDS = 20, 50


def run_server(arguments: dict, settings: argparse.Namespace) -> None:
    transform = partial(transform_slowly, settings.transform_seconds / ROWS_PER_WORKER)
    options = LoaderOptions(transform=TransformOptions(process_count=settings.pool_size))
    loader = Loader(**arguments, transform=transform, options=options)
    signal.signal(signal.SIGTERM, lambda *_: loader.announce_departure())
    loader.serve_splits()


def run_with_servers(arguments: dict, settings: argparse.Namespace, signal_name: str) -> tuple:
    context, start_time = multiprocessing.get_context("spawn"), time.monotonic()
    servers = [context.Process(target=run_server, args=(arguments, settings)) for _ in range(2)]
    timers = [threading.Timer(START_SECONDS, server.start) for server in servers]
    number = getattr(signal, signal_name)
    timers.append(threading.Timer(SIGNAL_SECONDS, lambda: os.kill(servers[0].pid, number)))
    for timer in timers:
        timer.start()
    try:
        end_times, row_ids = run_job(arguments, settings)
    finally:
        for timer in timers:
            timer.cancel()
        for server in filter(lambda server: server.pid, servers):
            server.kill()
            server.join()
    later = [(a, b) for a, b in pairwise(end_times) if b > start_time + SIGNAL_SECONDS]
    return end_times, row_ids, f"{sum(b - a - STEP_SECONDS for a, b in later):.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--pool-size", type=int, default=4)
    parser.add_argument("--transform-seconds", type=float, default=0.73, help="per step and rank")
    parser.add_argument("--steps", type=int, default=100)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cases", nargs="+", default=["none", "SIGTERM", "SIGKILL", "SIGSTOP"])
    parser.set_defaults(factor=1)
    settings, rows, delivered = parser.parse_args(), [], set()
    with tempfile.TemporaryDirectory() as name:
        arguments = create_job(Path(name), settings) | {"elastic": True}
        for number, case in enumerate(settings.cases * settings.repeats):
            job = arguments | {"checkpoint_location": Path(name, str(number))}
            if case == "none":
                end_times, row_ids, lost = (*run_job(job, settings), "")
            else:
                end_times, row_ids, lost = run_with_servers(job, settings, case)
            delivered.add(tuple(row_ids))
            rows.append([case, *describe_windows(end_times, 4), lost])
    if len(delivered) > 1:
        raise SystemExit("the jobs have delivered different rows")
    header = ["Signal", "0-10 s", "10-20 s", "20-30 s", "Later", "Lost after the signal, s"]
    print_table("Seconds per step", header, rows)


if __name__ == "__main__":
    main()
