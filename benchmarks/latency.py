"""Time in `next()` with the queue filled, and in `save_checkpoint()`."""

import tempfile
from functools import partial

import numpy as np

from benchmarks.harness.checks import check_answer
from benchmarks.harness.processes import run_alternately, run_trial
from benchmarks.harness.report import format_range, print_table
from benchmarks.harness.workspace import Workspace

_WORLD_SIZE = 4
_GLOBAL_BATCH_SIZE = 4 * _WORLD_SIZE
_STEP_COUNT = 2000
_PERCENTILES = {"Median": 50, "p99": 99, "Maximum": 100}


def run_job(
    workspace: Workspace, index_location: str, holds_gil: bool, has_transform: bool
) -> list[dict]:
    with tempfile.TemporaryDirectory(dir=workspace.directory) as checkpoint_location:
        arguments = {
            "index_location": index_location,
            "checkpoint_location": checkpoint_location,
            "global_batch_size": _GLOBAL_BATCH_SIZE,
            "split_count": _GLOBAL_BATCH_SIZE,
            "world_size": _WORLD_SIZE,
            "step_count": _STEP_COUNT,
            "step_seconds": 0.008,
            "holds_gil": holds_gil,
            "has_transform": has_transform,
        }

        def run_rank(rank: int, cores: list[int]) -> dict:
            target = "trials.consumer:measure_call_latency"
            return run_trial(target, arguments | {"rank": rank}, cores=cores)

        results = workspace.map_concurrently(run_rank, range(_WORLD_SIZE), cores_per_case=2)
    row_ids = {row_id for result in results for row_id in result["row_ids"]}
    check_answer(len(row_ids) == (_STEP_COUNT + 1) * _GLOBAL_BATCH_SIZE, "distinct rows")
    return [result["seconds"] for result in results]


def format_percentile(jobs: list[list[dict]], call_name: str, percentile: int) -> str:
    values = [max(np.percentile(rank[call_name], percentile) for rank in job) for job in jobs]
    return format_range(values, 1e-3)


def run_benchmark(workspace: Workspace) -> None:
    location = workspace.get_text_corpus("16KB").build_index("jsonl", workspace.index_directory)
    run = partial(run_job, workspace, location)
    candidates = {
        name + ", with a transform" * has_transform: partial(run, holds_gil, has_transform)
        for name, holds_gil in (("waits for a device", False), ("pure Python", True))
        for has_transform in (False, True)
    }
    print_table(
        "Milliseconds per call on the worst of 4 ranks",
        ["Training step", "Call", *_PERCENTILES],
        [
            [name, call, *(format_percentile(jobs, call, p) for p in _PERCENTILES.values())]
            for name, jobs in run_alternately(candidates, workspace.repeat_count).items()
            for call in (jobs[0][0] if jobs else ())
        ],
    )
