"""Runs jobs through kills, outages, skips, rebuilds, takedowns and forks, in random combinations.

    python -m tests.promises.lifecycles OUTPUT_DIRECTORY

Each seed writes `OUTPUT_DIRECTORY/SEED.log`, and a failed one keeps its records. Every fourth seed
uses the file system, and the others MinIO behind a fault proxy.
"""

import argparse
import json
import logging
import os
import shutil
import sys
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, redirect_stdout
from functools import partial
from pathlib import Path

from tests.promises.lifecycles.faults import FaultRunner
from tests.promises.lifecycles.job import Job
from tests.support import minio
from tests.support.fault_proxy import run_fault_proxy


def check_seed(server, output_directory, round_count, seed):
    directory, bucket = output_directory / str(seed), server.create_bucket(f"seed-{seed}")
    os.environ.update(bucket.environment, EXACTSTREAM_HOST="127.0.0.1")
    logging.disable(logging.WARNING)
    with ExitStack() as stack:
        log_file = stack.enter_context(directory.with_suffix(".log").open("w"))
        stack.enter_context(redirect_stdout(log_file))
        proxy = stack.enter_context(run_fault_proxy(bucket, seed=seed)) if seed % 4 else None
        try:
            job = Job(seed, bucket.url if proxy else str(directory / "store"))
            FaultRunner(job, directory / "records", proxy).run_job(round_count)
            violations = dict(reversed(job.violations))
        except Exception as error:
            traceback.print_exc(file=log_file)
            violations = {"exception": repr(error)}
    if violations:
        print(f"seed {seed}: {json.dumps(violations)}", flush=True)
        return Counter(failed=1)
    shutil.rmtree(directory)
    server.delete_bucket(bucket)
    return job.counts + Counter(passed=1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=40)
    parser.add_argument("--round-count", type=int, default=7, help="killed launches of each job")
    parser.add_argument("--process-count", type=int, default=4, help="concurrent jobs")
    arguments = parser.parse_args()
    directory = arguments.output_directory.resolve()
    directory.mkdir(parents=True)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    with (
        minio.run_minio_server(directory / "minio") as server,
        ProcessPoolExecutor(arguments.process_count) as pool,
    ):
        check = partial(check_seed, server, directory, arguments.round_count)
        counts = sum(pool.map(check, seeds), Counter())
    print(json.dumps(counts))
    if counts["read_ahead_outages"] and not counts["survived_read_ahead_failures"]:
        return "no launch continued after a failed read-ahead request"
    return bool(counts["failed"])


if __name__ == "__main__":
    sys.exit(main())
