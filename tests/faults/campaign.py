"""Inject seeded faults into jobs with real worker processes, and verify every job.

    python -m tests.faults.campaign [--seed 0] [--job-count 104] [--host-fault-job-count 20]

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
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, as_completed
from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import partial
from itertools import islice
from multiprocessing import get_context
from pathlib import Path
from typing import NamedTuple

from exactstream.verification.report import ViolationKind
from tests.faults.host_scenarios import (
    FIRST_LAUNCH_FAULTS,
    HostFaultJob,
    inject_host_fault,
    list_child_faults,
    list_host_faults,
    list_large_job_faults,
)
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
    create_job: Callable = FaultJob
    inject_fault: Callable = inject_fault


@dataclass
class JobResult:
    plan: JobPlan
    effective_faults: list[Fault] = field(default_factory=list)
    problems: list[tuple[str, str]] = field(default_factory=list)  # Kind and description.
    totals: Counter[str] = field(default_factory=Counter)
    exit_delays: list[tuple[Fault, float]] = field(default_factory=list)


def iterate_faults(generator, faults, fault_substring):
    """No fault is repeated before all others have been drawn."""
    faults = [fault for fault in faults if fault_substring in str(fault)]
    while faults:
        yield from generator.sample(faults, len(faults))


def plan_jobs(seed, job_count, fault_substring, list_candidates=list_faults):
    generator = random.Random(seed)
    iterators = [
        iterate_faults(generator, list_candidates(is_remote=is_remote), fault_substring)
        for is_remote in (False, True)
    ]
    for index in range(job_count):
        faults = list(islice(iterators[index % 2], FAULTS_PER_JOB))
        yield JobPlan(index, f"{seed}/{index}", index % 2 == 1, index % 4 >= 2, faults)


def plan_host_fault_jobs(seed, job_count, fault_substring, first_index):
    """These jobs have their own generators, so their count affects no other job's draws."""
    generator = random.Random(f"{seed}/first-launch")
    first_faults = iterate_faults(generator, FIRST_LAUNCH_FAULTS, fault_substring)
    plans = [
        *plan_jobs(f"{seed}/host", job_count, fault_substring, list_host_faults),
        *plan_jobs(f"{seed}/large", job_count // 5, fault_substring, list_large_job_faults),
        *plan_jobs(f"{seed}/child", job_count // 5, fault_substring, list_child_faults),
    ]
    for index, plan in enumerate(plans):
        yield plan._replace(
            index=first_index + index,
            faults=[*islice(first_faults, 1), *plan.faults],
            create_job=partial(HostFaultJob, is_large=index >= job_count),
            inject_fault=inject_host_fault,
        )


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
    job = plan.create_job(
        directory, plan.seed, launch_count, is_packed_mixture=plan.is_packed_mixture, proxy=proxy
    )
    result.exit_delays = job.exit_delays
    result.effective_faults += (fault for fault in plan.faults if plan.inject_fault(job, fault))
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
    possible_count = sum(
        len(
            list_faults(is_remote=is_remote)
            + list_host_faults(is_remote=is_remote)
            + list_child_faults(is_remote=is_remote)
            + FIRST_LAUNCH_FAULTS
        )
        for is_remote in (False, True)
    )
    print(f"{len(results)} jobs in {elapsed_seconds:.0f} s")
    print(f"{len(pairs):,} of {planned_count:,} planned faults took effect")
    print(f"{distinct_count} of {possible_count} combinations of fault, stage and store")
    print_counts("By action", Counter(sorted(fault.action for _, fault in pairs)))
    print_counts("By job", Counter(sorted(describe_job_kind(plan) for plan, _ in pairs)))
    print_counts("Verified", sum((result.totals for result in results), Counter()))
    delays = sorted((f.action, seconds) for result in results for f, seconds in result.exit_delays)
    print_counts("Most seconds until the last exit", {action: round(s, 1) for action, s in delays})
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
    parser.add_argument(
        "--host-fault-job-count",
        type=int,
        default=20,
        help="further jobs with default timeouts, plus two of 9 to 12 workers for every 5",
    )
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
    seed, job_count = arguments.seed, arguments.job_count
    plans = [
        *plan_host_fault_jobs(seed, arguments.host_fault_job_count, arguments.fault, job_count),
        *plan_jobs(seed, job_count, arguments.fault),
    ]
    with (
        run_minio_server(directory / "minio") as server,
        ProcessPoolExecutor(arguments.concurrent_job_count, get_context("spawn")) as executor,
    ):
        futures = [
            executor.submit(run_job, plan, directory / f"job-{plan.index}", server)
            for plan in plans
            if plan.faults and arguments.job_index in (None, plan.index)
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
