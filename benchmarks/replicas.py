"""Reads and CPU time of 8 replicas of a rank on one machine, against those of a single one."""

import tempfile
from functools import partial
from itertools import chain

from benchmarks.harness.checks import check_answer
from benchmarks.harness.corpus import Corpus
from benchmarks.harness.processes import run_alternately
from benchmarks.harness.report import divide_medians, format_range, print_table
from benchmarks.harness.transforms import download_tokenizer, prepare_environment
from benchmarks.harness.versions import Version
from benchmarks.harness.workspace import Workspace

_REPLICA_COUNT = 8
_ROW_COUNTS = {"tokenizers 0.23": 2000, "tokenizers 1.0": 48_000, "no transform": 48_000}


def run_replicas(
    workspace: Workspace, version: Version, arguments: dict, replica_count: int
) -> dict:
    environment = prepare_environment(arguments["transform_name"], workspace.directory)
    with tempfile.TemporaryDirectory(dir=workspace.directory) as location:
        arguments = arguments | {"checkpoint_location": location, "replica_count": replica_count}

        def run_replica(replica_index: int, cores: list[int]) -> dict:
            replica_arguments = arguments | {"replica_index": replica_index}
            target = "trials.replicas:read_epoch"
            return version.run_trial(
                target, replica_arguments, cores=cores, environment=environment
            )

        core_count = len(workspace.cores)
        results = workspace.map_concurrently(run_replica, range(replica_count), core_count)
    totals = {key: sum(result[key] for result in results) for key in ("bytes_read", "cpu_seconds")}
    return totals | {"checksums": {result["checksum"] for result in results}}


def run_case(workspace: Workspace, name: str) -> list[list[str]]:
    corpus = Corpus(workspace.directory, int(_ROW_COUNTS[name] * workspace.scale), 8, 16_000)
    arguments = {
        "tokenizer_path": download_tokenizer(),
        "transform_name": None if name == "no transform" else name,
    }
    candidates = {}
    for version in workspace.versions:
        index = {"index_location": version.index_corpus(corpus, "jsonl")}
        run = partial(run_replicas, workspace, version, arguments | index)
        candidates |= {(version, count): partial(run, count) for count in (1, _REPLICA_COUNT)}
    results = run_alternately(candidates, workspace.repeat_count)
    return [
        format_results(v.label_case(name), results[v, 1], results[v, _REPLICA_COUNT])
        for v in workspace.versions
    ]


def format_results(name: str, single: list[dict], shared: list[dict]) -> list[str]:
    checksums = {checksum for result in single + shared for checksum in result["checksums"]}
    check_answer(len(checksums) <= 1, "the same batches on every replica")
    cells = [name]
    for key, unit in (("bytes_read", 1e6), ("cpu_seconds", 1)) if single else ():
        one, all_replicas = ([result[key] for result in results] for results in (single, shared))
        cells += [format_range(one, unit), format_range(all_replicas, unit)]
        cells.append(f"{divide_medians(all_replicas, one):.2f}x")
    return cells


def run_benchmark(workspace: Workspace) -> None:
    print_table(
        "An epoch on 1 and on 8 replicas, summed over all processes",
        ["Transform", "MB read by 1", "By 8", "Ratio", "CPU seconds of 1", "Of 8", "Ratio"],
        chain(*(run_case(workspace, name) for name in _ROW_COUNTS if workspace.is_selected(name))),
    )
