"""Inject seeded faults into jobs with real worker processes, and verify every job.

    python -m tests.faults.campaign [--seed 0] [--job-count 104]

The jobs alternate between a file system and MinIO, and between plain rows and a packed mixture.
The seed fixes each job's data, options and faults, but not the scheduling of its processes.
"""

import argparse
import logging
import os
import random
import shutil
import sys
import tempfile
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from contextlib import ExitStack
from dataclasses import dataclass, field
from itertools import islice
from multiprocessing import get_context
from pathlib import Path
from typing import NamedTuple

from exactstream.testing.verification.report import ViolationKind
from tests.faults.job import FaultJob
from tests.faults.launch import HangError
from tests.faults.scenarios import Fault, inject_fault, list_faults
from tests.support.fault_proxy import run_fault_proxy
from tests.support.minio import run_minio_server

FAULTS_PER_JOB = 10
ALWAYS_REPORTED_PROBLEMS = [
    ViolationKind.GAP,
    ViolationKind.DUPLICATE,
    ViolationKind.PARTIAL_CHECKPOINT,
    ViolationKind.LOST_CHECKPOINT,
    "hang",
    "failed_check",
]


class JobPlan(NamedTuple):
    index: int
    seed: str
    is_remote: bool
    is_packed_mixture: bool
    faults: list[Fault]


@dataclass
class JobResult:
    plan: JobPlan
    effective_faults: list[Fault] = field(default_factory=list)
    problems: list[tuple[str, str]] = field(default_factory=list)  # Kind and description.
    totals: Counter[str] = field(default_factory=Counter)


def plan_jobs(seed, job_count, fault_substring):
    """No fault is repeated on a store before all others have been drawn."""
    generator = random.Random(seed)

    def iterate_faults(is_remote):
        faults = [f for f in list_faults(is_remote=is_remote) if fault_substring in str(f)]
        while faults:
            yield from generator.sample(faults, len(faults))

    iterators = [iterate_faults(False), iterate_faults(True)]
    for index in range(job_count):
        faults = list(islice(iterators[index % 2], FAULTS_PER_JOB))
        yield JobPlan(index, f"{seed}/{index}", index % 2 == 1, index % 4 >= 2, faults)


def run_job(plan, directory, minio_server):
    logging.disable(logging.WARNING)
    result = JobResult(plan)
    with ExitStack() as stack:
        proxy = None
        if plan.is_remote:
            bucket = minio_server.create_bucket(f"job-{plan.index}")
            os.environ.update(bucket.environment)
            proxy = stack.enter_context(run_fault_proxy(bucket))
        try:
            inject_and_verify(result, directory, proxy)
        except Exception as error:
            kind = "hang" if isinstance(error, HangError) else "failed_check"
            result.problems.append((kind, traceback.format_exc()))
    if not result.problems:
        shutil.rmtree(directory)
    return result


def inject_and_verify(result, directory, proxy):
    plan = result.plan
    launch_count = sum(fault.launch_count for fault in plan.faults)
    job = FaultJob(
        directory, plan.seed, launch_count, is_packed_mixture=plan.is_packed_mixture, proxy=proxy
    )
    result.effective_faults += (fault for fault in plan.faults if inject_fault(job, fault))
    report = job.finish_and_verify()
    result.problems += [(violation.kind, violation.message) for violation in report.violations]
    result.totals.update(
        runs=len(report.runs),
        acknowledged_checkpoints=sum(len(run.saved_checkpoint_steps) for run in report.runs),
        refused_checkpoints=sum(len(run.checkpoint_refusals) for run in report.runs),
        epochs=len(report.epochs),
        delivered_rows=sum(epoch.delivered_row_count for epoch in report.epochs),
        listed_bad_rows=report.listed_bad_row_count,
        steps_compared_with_reference=report.reference_step_count,
    )


def print_summary(results, elapsed_seconds):
    def print_counts(label, counts):
        print(f"{label}: {', '.join(f'{name} {count:,}' for name, count in counts.items())}")

    pairs = [(result.plan, fault) for result in results for fault in result.effective_faults]
    planned_count = sum(len(result.plan.faults) for result in results)
    distinct_count = len({(plan.is_remote, fault) for plan, fault in pairs})
    possible_count = len(list_faults(is_remote=False) + list_faults(is_remote=True))
    print(f"{len(results)} jobs in {elapsed_seconds:.0f} s")
    print(f"{len(pairs):,} of {planned_count:,} planned faults took effect")
    print(f"{distinct_count} of {possible_count} combinations of fault, stage and store")
    print_counts("By action", Counter(sorted(fault.action for _, fault in pairs)))
    print_counts("By job", Counter(sorted(describe_job_kind(plan) for plan, _ in pairs)))
    print_counts("Verified", sum((result.totals for result in results), Counter()))
    problem_counts = Counter(dict.fromkeys(ALWAYS_REPORTED_PROBLEMS, 0))
    problem_counts.update(kind for result in results for kind, _ in result.problems)
    print_counts("Problems", problem_counts)


def describe_job_kind(plan):
    store = "MinIO" if plan.is_remote else "file system"
    return f"{'packed mixture' if plan.is_packed_mixture else 'plain'} on {store}"


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--job-count", type=int, default=104, help=f"{FAULTS_PER_JOB} faults each")
    parser.add_argument("--job-index", type=int, help="run only this job")
    parser.add_argument("--fault", default="", help="only faults with this text, such as kill:")
    parser.add_argument(
        "--concurrent-job-count",
        type=int,
        default=min(35, 3 * len(os.sched_getaffinity(0))),
        help="a job needs about a third of a core",
    )
    return parser.parse_args()


def main():
    arguments, start_time, results = parse_arguments(), time.monotonic(), []
    directory = Path(tempfile.mkdtemp(prefix="exactstream-faults-"))
    os.environ["OMP_NUM_THREADS"] = "1"
    with (
        run_minio_server(directory / "minio") as server,
        ProcessPoolExecutor(arguments.concurrent_job_count, get_context("spawn")) as executor,
    ):
        futures = [
            executor.submit(run_job, plan, directory / f"job-{plan.index}", server)
            for plan in plan_jobs(arguments.seed, arguments.job_count, arguments.fault)
            if arguments.job_index in (None, plan.index)
        ]
        for future in as_completed(futures):
            results.append(result := future.result())
            for kind, description in result.problems:
                print(f"PROBLEM in job {result.plan.index}: {kind}: {description}", flush=True)
    print_summary(results, time.monotonic() - start_time)
    if any(result.problems for result in results):
        print(f"FAIL. The logs are in {directory}; --job-index repeats one job.")
        return 1
    shutil.rmtree(directory)
    print("PASS")
    return 0


if __name__ == "__main__":
    sys.exit(main())
