"""Measure the lost time and the mixing of LitData, Mosaic Streaming, Zephon and exactstream.

Each runs the reference job's rows variant. 32 workers save a checkpoint after 20 steps and are
killed. Then 24 resume on the slow store, with an empty local cache that they share. A peer reads
zstd shards of its own format, without the bad rows. Each trial prints one line of JSON.
"""

import argparse
import json
import os
import resource
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import islice
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import psutil

from benchmarks.harness.bad_rows import is_bad_row
from benchmarks.harness.checks import check_answer
from benchmarks.harness.processes import REPOSITORY_DIRECTORY
from benchmarks.peer_resume.analysis import count_row_faults, measure_mixing, sum_waits
from benchmarks.peer_resume.launcher import Step, start_launch
from benchmarks.peer_resume.settings import SETTINGS, Setting
from benchmarks.reference_job import corpus, store
from benchmarks.reference_job.job import (
    CHECKPOINT_INTERVAL,
    MAIN_SOURCE_NAME,
    STEP_SECONDS,
    Job,
    get_url,
)
from benchmarks.reference_job.operations import build_source_index, run_operation
from benchmarks.reference_job.proxy import STORE_LIMITS, StoreLimits, StoreProxy
from tests.support.minio import run_minio_server

_FIRST_WORLD_SIZE, _RESUMED_WORLD_SIZE = 32, 24
_FIRST_STEP_COUNT = CHECKPOINT_INTERVAL + 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("directory", type=Path, help="holds the documents, the server's data and the local cache")
    add("environments", type=Path, help="holds the virtual environments litdata, mosaic and zephon")
    add("--settings", nargs="+", choices=SETTINGS, default=list(SETTINGS))
    add("--repeat-count", type=int, default=1, help="the settings alternate (default: 1)")
    add("--gigabytes", type=float, default=10, help="of text; a trial reads 8.5 (default: 10)")
    add("--window-seconds", type=float, default=120, help="after the first step (default: 120)")
    add("--timeout-seconds", type=float, default=120, help="for one step (default: 120)")
    add("--keep-copies", action="store_true", help="keep the peers' shards for later commands")
    return parser.parse_args()


class Benchmark:
    def __init__(self, arguments: argparse.Namespace, proxy: StoreProxy) -> None:
        self._arguments, self._proxy = arguments, proxy
        self._directory = arguments.directory.resolve()
        self._pool = corpus.DocumentPool(self._directory)
        index_name = REPOSITORY_DIRECTORY.name
        self._job = Job("peers", "rows", arguments.gigabytes, "jsonl.zst", index_name, 0, None)
        row_ids = np.arange(self._job.get_row_count(MAIN_SOURCE_NAME))
        self._good_row_ids = row_ids[~is_bad_row(row_ids)]

    def get_prefix(self, setting: Setting) -> str:
        if setting.loader_name == "exactstream":
            return self._job.get_index_prefix(MAIN_SOURCE_NAME)
        return f"{setting.copy_prefix}/{self._job.gigabytes:g}"

    def _get_command(self, setting: Setting, action: str) -> list[str]:
        name, environments = setting.loader_name, self._arguments.environments.resolve()
        python = sys.executable if name == "exactstream" else f"{environments}/{name}/bin/python"
        return [python, "-m", "benchmarks.peer_resume.worker", name, action]

    def create_copy(self, setting: Setting) -> None:
        """Build the index or convert the corpus, unless a summary marks that as complete."""
        summary_prefix = f"summaries/{self.get_prefix(setting)}"
        if store.list_object_sizes(summary_prefix):
            return
        self._pool.create_files()
        if setting.loader_name == "exactstream":
            corpus.upload_shards(self._job, self._pool, 0, 1)
            summary = run_operation(
                REPOSITORY_DIRECTORY, build_source_index, self._job, source_name=MAIN_SOURCE_NAME
            )
        else:
            with TemporaryDirectory(dir=self._directory) as directory:
                summary = self._convert_corpus(setting, Path(directory))
        store.open_prefix(summary_prefix).put("summary", summary.encode())
        print(f"{self.get_prefix(setting)}: {summary}", file=sys.stderr)

    def _convert_corpus(self, setting: Setting, directory: Path) -> str:
        row_ids, output_directory = self._good_row_ids, directory / "output"
        if setting.row_order == "permuted":
            row_ids = np.random.default_rng(0).permutation(row_ids)
        entries = np.transpose([row_ids, corpus.get_document_index(0, row_ids)])
        (directory / "entries").write_text(json.dumps(entries.tolist()))
        (directory / "texts").write_text(json.dumps(self._pool.texts))
        output_directory.mkdir()
        arguments = {
            "entry_path": f"{directory}/entries",
            "text_path": f"{directory}/texts",
            "cache_directory": f"{directory}/cache",
            "output_directory": str(output_directory),
            "shard_rows": setting.shard_rows,
        }
        command = [*self._get_command(setting, "convert"), json.dumps(arguments)]
        subprocess.run(command, cwd=REPOSITORY_DIRECTORY, stdout=sys.stderr, check=True)
        paths = [path for path in output_directory.rglob("*") if path.is_file()]
        names = [str(path.relative_to(output_directory)) for path in paths]
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(store.open_prefix(self.get_prefix(setting)).put, names, paths))
        return (
            f"{len(paths):,} objects, {sum(path.stat().st_size for path in paths) / 1e9:.2f} GB, "
            f"index.json of {(output_directory / 'index.json').stat().st_size:,} bytes"
        )

    def run_trial(self, setting: Setting) -> dict:
        """The first launch is not timed, so it has neither store limits nor step durations."""
        command, timeout = self._get_command(setting, "train"), self._arguments.timeout_seconds
        job = self._job._replace(name=f"peers-{time.time_ns()}")
        with ExitStack() as stack:
            directory = stack.enter_context(TemporaryDirectory(dir=self._directory))
            stack.callback(store.delete_prefix, job.prefix)
            arguments = {
                "url": get_url(self.get_prefix(setting)),
                "checkpoint_location": job.checkpoint_location,
                "cache_directory": f"{directory}/cache",
                "state_path": f"{directory}/state",
                "global_batch_size": setting.global_batch_size,
                "options": setting.options,
                "step_seconds": 0,
            }
            (cache_directory := Path(arguments["cache_directory"])).mkdir()
            with start_launch(command, arguments, _FIRST_WORLD_SIZE, timeout) as launch:
                first_steps = list(islice(launch.iterate_steps(0), _FIRST_STEP_COUNT))
            cache_directory.rename(f"{directory}/old")  # LitData's state names the path.
            cache_directory.mkdir()
            shutil.rmtree(f"{directory}/old", ignore_errors=True)
            steps, figures = self._measure_resume(command, arguments)
        row_ids = [step.row_ids for step in steps]
        check_answer(set(map(len, row_ids)) == {setting.global_batch_size}, "full steps")
        file_starts = [ids.start for ids in corpus.list_shards(job, MAIN_SOURCE_NAME).values()]
        figures |= measure_mixing(row_ids, self._good_row_ids, file_starts)
        return figures | count_row_faults(first_steps, steps, self._pool)

    def _measure_resume(self, command: list[str], arguments: dict) -> tuple[list[Step], dict]:
        proxy, arguments = self._proxy, arguments | {"step_seconds": STEP_SECONDS}
        window_seconds, timeout = self._arguments.window_seconds, self._arguments.timeout_seconds
        background_cores = psutil.cpu_percent(1) / 100 * psutil.cpu_count()
        proxy.requests.clear()
        proxy.limits, proxy.downloaded_bytes = STORE_LIMITS["slow"], 0
        try:
            with start_launch(command, arguments, _RESUMED_WORLD_SIZE, timeout) as launch:
                iterator = launch.iterate_steps(STEP_SECONDS)
                steps = [next(iterator)]
                first_byte_count, first_time = proxy.downloaded_bytes, steps[0].arrival_time
                load_average = os.getloadavg()[0]
                while steps[-1].arrival_time < first_time + window_seconds:
                    steps.append(next(iterator))
        finally:
            proxy.limits = StoreLimits()
            proxy.wait_until_idle()
        waits = sum_waits(steps, window_seconds)
        return steps, {
            "lost_seconds": first_time - launch.start_time + waits["wait_seconds"],
            "import_seconds": launch.import_time - launch.start_time,
            "first_step_seconds": first_time - launch.start_time,
            **waits,
            "step_count": len(steps),
            "first_step_requests": sum(entry[0] <= first_time for entry in list(proxy.requests)),
            "first_step_megabytes": first_byte_count / 1e6,  # Until the middle of that step.
            "megabytes": proxy.downloaded_bytes / 1e6,
            "background_cores": background_cores,
            "load_average": load_average,
        }


def run_trials(benchmark: Benchmark, arguments: argparse.Namespace) -> None:
    names = arguments.settings * arguments.repeat_count
    for index, name in enumerate(names):
        benchmark.create_copy(setting := SETTINGS[name])
        try:
            result = {key: round(value, 2) for key, value in benchmark.run_trial(setting).items()}
        except (TimeoutError, EOFError, ConnectionError) as error:  # A worker hung or exited.
            result = {"error": repr(error)}
        print(json.dumps({"setting": name, **result}), flush=True)
        later_prefixes = {benchmark.get_prefix(SETTINGS[later]) for later in names[index + 1 :]}
        prefix = benchmark.get_prefix(setting)
        if not (arguments.keep_copies or name == "exactstream" or prefix in later_prefixes):
            store.delete_prefix(f"summaries/{prefix}")
            store.delete_prefix(prefix)


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The cleanup kills the workers.
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    with run_minio_server(arguments.directory.resolve() / "minio") as server:
        proxy = store.connect_to_store([f"127.0.0.1:{server.port}"])
        os.environ["S3_ENDPOINT_URL"] = os.environ["AWS_ENDPOINT_URL"]  # For Mosaic and Zephon.
        run_trials(Benchmark(arguments, proxy), arguments)


if __name__ == "__main__":
    main()
