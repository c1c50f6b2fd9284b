"""CPU time and threads of workers that each take 2 rows every 0.5 s, once their queues are full."""

import statistics
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path

from benchmarks.harness.checks import check_answer
from benchmarks.harness.corpus import Corpus
from benchmarks.harness.object_store import upload_files
from benchmarks.harness.report import format_range, print_table
from benchmarks.harness.versions import Version
from benchmarks.harness.workspace import Workspace
from tests.support.minio import Bucket, run_minio_server

_WORLD_SIZE = 4
_STEP_COUNT = 240  # The first half fills the queues.
_COLUMNS = {
    "total": "CPU ms/s",
    "calls": "In calls",
    "background": "In the trainer's other threads",
    "network": "Of that, network and link",
    "children": "In child processes",
}


def run_job(bucket: Bucket, version: Version, index_location: str, has_transform: bool) -> list:
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(_WORLD_SIZE) as pool:
        is_remote = index_location.startswith(bucket.url)
        arguments = {
            "index_location": index_location,
            "checkpoint_location": f"{bucket.url}/{Path(directory).name}"
            if is_remote
            else directory,
            "global_batch_size": 2 * _WORLD_SIZE,
            "split_count": 2 * _WORLD_SIZE,
            "world_size": _WORLD_SIZE,
            "step_count": _STEP_COUNT,
            "has_transform": has_transform,
        }
        # NumPy would add an idle thread for each core to the trainer.
        environment = {**bucket.environment, "OPENBLAS_NUM_THREADS": "1"}
        target = "trials.consumer:measure_idle_cost"
        run_rank = partial(version.run_trial, target, environment=environment)
        results = list(pool.map(run_rank, [arguments | {"rank": r} for r in range(_WORLD_SIZE)]))
    row_ids = {row_id for result in results for row_id in result["row_ids"]}
    check_answer(len(row_ids) == 2 * _WORLD_SIZE * _STEP_COUNT, "distinct rows")
    return results


def format_jobs(jobs: list[list[dict]]) -> list[str]:
    means = ([statistics.mean(rank[key] for rank in job) for job in jobs] for key in _COLUMNS)
    return [
        *(format_range(values, 1e-3) for values in means),
        format_range(count for job in jobs for count in job[0]["thread_counts"]),
        format_range(count for job in jobs for rank in job[1:] for count in rank["thread_counts"]),
    ]


def run_benchmark(workspace: Workspace) -> None:
    """All jobs run at the same time, since each needs a few percent of a core."""
    corpus, cases = Corpus(workspace.directory, 20_000, 8, 16_000), {}
    with run_minio_server() as server:
        bucket = server.create_bucket()
        data_url = upload_files(bucket, "data", corpus.write_files("jsonl.zst"))
        for version in workspace.versions:
            url = f"{bucket.url}/index-{version.name}"
            arguments = {"data_directory": data_url, "location": url, "pattern": "*.zst"}
            target = "harness.versions:write_index"
            version.run_trial(target, arguments, environment=bucket.environment)
            locations = {"local": version.index_corpus(corpus, "jsonl.zst"), "S3": url}
            for store, has_transform in product(locations, (False, True)):
                name = version.label_case(store + ", with a transform" * has_transform)
                if workspace.is_selected(name):
                    cases[name] = partial(run_job, bucket, version, locations[store], has_transform)
        with ThreadPoolExecutor(1 + len(cases) * workspace.repeat_count) as pool:
            repeats = range(workspace.repeat_count)
            futures = {name: [pool.submit(cases[name]) for _ in repeats] for name in sorted(cases)}
    print_table(
        "A worker that takes 2 rows every 0.5 s, and saves a checkpoint every 10 s",
        ["Case", *_COLUMNS.values(), "Threads, rank 0", "Other ranks"],
        [
            [name, *format_jobs([f.result() for f in jobs])]
            for name, jobs in futures.items()
            if jobs
        ],
    )
