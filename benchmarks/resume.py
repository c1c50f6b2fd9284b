"""Process launch to first batch for one of 384 ranks that resume a checkpoint of 1,024."""

import shutil
import subprocess
import tempfile
import time
from bisect import bisect_right
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from benchmarks.harness.checks import check_answer
from benchmarks.harness.linked_corpus import GLOBAL_BATCH_SIZE, SPLIT_COUNT, LinkedCorpus
from benchmarks.harness.object_store import LATENCY_SECONDS, upload_files
from benchmarks.harness.processes import run_alternately, run_trial, start_trial
from benchmarks.harness.report import divide_medians, format_range, print_table
from benchmarks.harness.workspace import Workspace
from benchmarks.readers.common import LINKED_SHARD_ROW_COUNT
from tests.support.fault_proxy import RequestRecord, run_fault_proxy
from tests.support.minio import MinioServer, run_minio_server

_WORLD_SIZE = 384
_RANK = _WORLD_SIZE - 1
_HOST_PROCESS_COUNT = 16
# For the hosted ranks to connect and finish their first reads, which a large job delays by 1-2 s.
_JOIN_SECONDS = 4.0
_UPLOADED_STEP_COUNT = 3  # A rank prepares two steps, and a step can need a row of the next.
_PEER_NAMES = ("litdata", "grain", "zephon")


@contextmanager
def host_other_ranks(arguments: dict, coordinator_variables: dict, variables: dict) -> Iterator:
    """Run all ranks but the measured one, which is thus the slowest to start and starts the run."""
    groups = [range(1 + i, _RANK, _HOST_PROCESS_COUNT) for i in range(_HOST_PROCESS_COUNT)]
    with ExitStack() as stack:
        for rank_groups, environment in (([[0]], coordinator_variables), (groups, variables)):
            hosts = [
                start_trial(
                    "trials.resume:host_ranks",
                    arguments | {"ranks": list(ranks)},
                    environment=environment,
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                )
                for ranks in rank_groups
            ]
            for host in hosts:
                stack.callback(stack.enter_context(host).kill)
            check_answer(all(host.stdout.readline() for host in hosts), "the other ranks to start")
        time.sleep(_JOIN_SECONDS)
        yield


def count_sequential_requests(requests: list[RequestRecord]) -> int:
    """Return the length of the longest chain of requests that do not overlap in time."""
    end_times = []
    for request in sorted(requests, key=lambda request: request.end_time):
        if bisect_right(end_times, request.start_time) == len(end_times):
            end_times.append(request.end_time)
    return len(end_times)


class ResumeCase:
    def __init__(self, corpus: LinkedCorpus, directory: Path, position: float, core: int) -> None:
        self._corpus, self._core = corpus, core
        self._saved_directory = Path(tempfile.mkdtemp(dir=directory))
        step = max(10, int(position * corpus.row_count / GLOBAL_BATCH_SIZE))
        corpus.write_checkpoint(self._saved_directory, step)
        split_ids = range(_RANK, SPLIT_COUNT, _WORLD_SIZE)
        steps = [corpus.list_row_ids(step + i, split_ids) for i in range(_UPLOADED_STEP_COUNT)]
        row_ids = steps[0]
        self._shard_paths = {corpus.get_shard_path(row_id) for ids in steps for row_id in ids}
        uids = [row_id % LINKED_SHARD_ROW_COUNT for row_id in row_ids]
        self._expected = {"step": step, "row_ids": row_ids, "uids": uids}
        self._arguments = corpus.loader_arguments | {"world_size": _WORLD_SIZE}

    def resume_from_files(self) -> dict:
        with tempfile.TemporaryDirectory(dir=self._saved_directory.parent) as location:
            shutil.copytree(self._saved_directory, location, dirs_exist_ok=True)
            arguments = self._arguments | {"checkpoint_location": location}
            with host_other_ranks(arguments, {}, {}):
                return self._resume_rank(arguments, {})

    def resume_from_minio(self, server: MinioServer) -> dict:
        """The measured rank and rank 0 have the latency; the other ranks read local data."""
        bucket, corpus = server.create_bucket(), self._corpus
        locations = {
            "index_location": upload_files(bucket, "index", corpus.index_directory),
            "data_location": upload_files(bucket, "data", corpus.data_directory, self._shard_paths),
        }
        checkpoint_location = upload_files(bucket, "checkpoints", self._saved_directory)
        arguments = self._arguments | {"checkpoint_location": checkpoint_location}
        with run_fault_proxy(bucket) as proxy:
            proxy.set_faults(latency_seconds=LATENCY_SECONDS)
            with host_other_ranks(arguments, proxy.bucket.environment, bucket.environment):
                result = self._resume_rank(arguments | locations, proxy.bucket.environment)
            start, end = result["launch_time"], result["launch_time"] + result["seconds"]
            requests = [r for r in proxy.get_requests() if r.end_time and start <= r.start_time]
            requests = [request for request in requests if request.end_time <= end]
        server.delete_bucket(bucket)
        return result | {"round_trips": count_sequential_requests(requests)}

    def _resume_rank(self, arguments: dict, environment: dict) -> dict:
        arguments = arguments | {"rank": _RANK, "launch_time": time.time()}
        target = "trials.resume:resume_rank"
        result = run_trial(target, arguments, cores=[self._core], environment=environment)
        check_answer(result | self._expected == result, f"the first batch {self._expected}")
        return result


def start_peer_rank(workspace: Workspace, peer_name: str, location: Path) -> dict:
    """A peer starts at step 0, which saves it the cost of loading and applying a checkpoint."""
    batch_size = GLOBAL_BATCH_SIZE // _WORLD_SIZE
    arguments = {"reader": peer_name, "location": location, "world_size": _WORLD_SIZE}
    arguments |= {"batch_size": batch_size, "split_count": SPLIT_COUNT, "launch_time": time.time()}
    target = "trials.resume:start_peer_rank"
    result = workspace.run_peer_trial(target, arguments, workspace.cores[:1])
    check_answer(len(result["uids"]) == batch_size, f"{batch_size} rows from {peer_name}")
    return result


def list_candidates(workspace: Workspace, directory: Path, server: MinioServer) -> dict:
    candidates = {}
    for shard_count, positions in ((60_000, (0, 0.5, 0.9)), (600_000, (0.9,))):
        shard_count = int(shard_count * workspace.scale)
        size = f"{shard_count * LINKED_SHARD_ROW_COUNT / 1e9:g}B rows"
        if not workspace.is_selected(size):
            continue
        corpus = LinkedCorpus(workspace, shard_count)
        for position in positions:
            case = ResumeCase(corpus, directory, position, workspace.cores[0])
            candidates[f"{size}, at {position:.0%}"] = case.resume_from_files
        candidates[f"{size}, MinIO at 30 ms"] = partial(case.resume_from_minio, server)
        for name in _PEER_NAMES if workspace.includes_peers and len(positions) > 1 else ():
            location = corpus.write_peer_files(name)
            candidates[f"{size}, {name}"] = partial(start_peer_rank, workspace, name, location)
    return candidates


def format_results(results: list[dict], reference: list[dict]) -> list[str]:
    cells = []
    for key, unit in (("seconds", 1), ("bytes", 1e6)):
        values = [result[key] for result in results]
        ratio = divide_medians(values, [result[key] for result in reference])
        cells += [format_range(values, unit), f"{ratio:.1f}x"]
    cells.append(format_range(result["cpu_seconds"] for result in results))
    return [*cells, max(result.get("round_trips", "") for result in results)]


def run_benchmark(workspace: Workspace) -> None:
    with tempfile.TemporaryDirectory(dir=workspace.directory) as path, run_minio_server() as server:
        candidates = list_candidates(workspace, Path(path), server)
        results = run_alternately(candidates, workspace.repeat_count)
    if reference := next(iter(results.values()), None):
        print_table(
            "Launch to first batch of one of 384 ranks on one core. Ratios are to the first line",
            ["Case", "Seconds", "Ratio", "Peak MB", "Ratio", "CPU seconds", "Round trips"],
            [[name, *format_results(values, reference)] for name, values in results.items()],
        )
