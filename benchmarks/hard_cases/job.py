"""Launches a job's workers, measures them, and checks every delivered token range."""

import json
import os
import pickle
import secrets
import subprocess
import time
from collections import Counter
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.hard_cases.corpus import describe_rows
from benchmarks.hard_cases.settings import TOKEN_BYTES, JobSettings, Launch
from benchmarks.harness.checks import check_answer
from benchmarks.harness.processes import start_trial
from benchmarks.reference_job.job import BUCKET_NAME
from benchmarks.reference_job.proxy import STORE_LIMITS, StoreProxy

_UNLIMITED = STORE_LIMITS["unlimited"]


def _sort_fragments(arrays: list[np.ndarray]) -> np.ndarray:
    fragments = np.concatenate(arrays)
    return fragments[np.lexsort(fragments.T[::-1])]


def _read_records(path: str) -> list[tuple]:
    records = []
    with Path(path).open("rb") as file, suppress(EOFError):
        while True:
            records.append(pickle.load(file))
    return records


def _classify_request(request: str) -> str:
    if "checkpoints" in request:
        return "checkpoint"
    return "data" if "/copies/" in request else "index" if "index" in request else "original"


@dataclass
class Runner:
    """Runs the jobs of one version in one mode. `source_directory` None is the installed one."""

    directory: Path
    proxy: StoreProxy
    version_name: str
    source_directory: Path | None
    is_elastic: bool

    def start_process(self, target: str, arguments: dict, variables: dict) -> subprocess.Popen:
        if self.source_directory:
            variables = {"PYTHONPATH": str(self.source_directory), **variables}
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        variables = {"OPENBLAS_NUM_THREADS": "1", **variables}
        return start_trial(f"hard_cases.{target}", arguments, environment=variables, **pipes)

    def create_job(self, settings: JobSettings) -> "Job":
        self.proxy.limits = _UNLIMITED
        arguments = {"version_name": self.version_name}
        with self.start_process("corpus:create_indexes", arguments, {}) as process:
            process.communicate(json.dumps([corpus for corpus, _ in settings.sources]).encode())
        check_answer(not process.returncode, "the index builds to succeed")
        location = f"s3://{BUCKET_NAME}/checkpoints/{secrets.token_hex(4)}"
        arguments |= {"is_elastic": self.is_elastic, "checkpoint_location": location}
        return Job(self, replace(settings, **arguments))


@dataclass
class Job:
    """One checkpoint location. `step_times` has when each step of the last launch ended."""

    runner: Runner
    settings: JobSettings
    step_times: list[float] = field(default_factory=list)
    _steps: dict[int, np.ndarray] = field(default_factory=dict)
    _saved_step: int = 0

    def create_checkpoint(self, step: int = 20, megabyte_seconds: float = 0) -> None:
        launch = Launch(step, 4, step_seconds=0, checkpoint_interval=step, store=_UNLIMITED)
        self.run_launch(replace(launch, megabyte_seconds=megabyte_seconds))

    def run_launch(self, launch: Launch) -> dict[str, float]:
        """Return the launch's figures. Its times count from the end of the workers' imports."""
        proxy, path = self.runner.proxy, f"{self.runner.directory}/{secrets.token_hex(4)}"
        Path(path).write_bytes(pickle.dumps((self.settings, launch)))
        proxy.wait_until_idle()
        proxy.limits = launch.store
        proxy.requests.clear()
        start_time, *self.step_times = self._run_workers(launch, path)
        logs = [_read_records(f"{path}-{rank}") for rank in range(launch.world_size)]
        for step, records in enumerate(zip(*logs, strict=True), self._saved_step):
            numbers, counts, arrays, _, are_last = zip(*records, strict=True)
            check_answer(set(numbers) == {step}, f"step {step} on every rank, got {numbers}")
            is_full = sum(counts) == self.settings.batch_size or all(are_last)
            check_answer(is_full, f"a full batch in step {step}")
            fragments = _sort_fragments(arrays)
            is_equal = np.array_equal(self._steps.setdefault(step, fragments), fragments)
            check_answer(is_equal, f"the same rows in each delivery of step {step}")
        if interval := launch.checkpoint_interval:
            self._saved_step += launch.step_count // interval * interval
        times = np.array([[record[3] for record in log] for log in logs]).max(axis=0)
        (join_time, first_time, _), stop_time = times[0], self.step_times[-1]
        requests = [(arrival, request) for arrival, request, _ in list(proxy.requests)]
        lines = (f"{arrival - start_time:.3f} {name}\n" for arrival, name in requests)
        Path(f"{path}-requests").write_text("".join(lines))
        kinds = Counter(_classify_request(name) for at, name in requests if at < first_time)
        return {
            "Join s": join_time - start_time,
            "First step s": first_time - start_time,
            "Lost s": first_time - start_time + times[1:, 2].sum(),
            "Step ms": 1000 * (stop_time - first_time) / launch.step_count,
            "Last third's step ms": 1000
            * np.diff(self.step_times[-launch.step_count // 3 - 1 :]).mean(),
            **{f"Early {kind} requests": kinds[kind] for kind in ("data", "index", "checkpoint")},
            "All requests": len(requests),
        }

    def _run_workers(self, launch: Launch, path: str) -> list[float]:
        """Return when all workers had imported, and when they had ended each step."""
        with ExitStack() as stack:
            workers, times = [], []
            for rank in range(launch.world_size):
                # Workers with different storage variables share no reads, as on several machines.
                variables = {"AZURE_MACHINE": str(rank % launch.machine_count)}
                variables |= launch.rank_overrides.get(rank, {}).get("environment", {})
                arguments = {"path": path, "rank": rank}
                process = self.runner.start_process(
                    "worker:run_worker", arguments, launch.environment | variables
                )
                workers.append(stack.enter_context(process))
            for worker in workers:
                stack.callback(worker.kill)
            for is_last in [False] * (launch.step_count + 1) + [True]:
                check_answer(all(w.stdout.readline() for w in workers), "no worker to exit")
                times.append(time.time())
                for worker in () if is_last else workers:
                    os.write(worker.stdin.fileno(), b"\n")
        return times[:-1]

    def check_exactness(self) -> None:
        """Compare the steps with the corpora, and with those of one uninterrupted worker."""
        settings = replace(self.settings, is_elastic=False, checkpoint_location=None)
        launch = Launch(len(self._steps), 1, step_seconds=0, checkpoint_interval=0)
        launch.store, launch.prefetch_options = _UNLIMITED, {"max_bytes": 3 << 30}
        Job(self.runner, settings, _steps=self._steps).run_launch(launch)
        fragments = _sort_fragments(list(self._steps.values()))
        groups = np.split(fragments, np.flatnonzero(np.diff(fragments[:, :2], axis=0).any(1)) + 1)
        last_epochs = {group[0, 0]: group[0, 1] for group in groups}
        for group in groups:
            (source, epoch), (row_ids, offsets, counts, tokens) = group[0, :2], group.T[2:]
            sizes, is_bad = describe_rows(settings.sources[source][0])
            lengths, stops = sizes // TOKEN_BYTES * ~is_bad, offsets + counts
            is_right = (tokens == row_ids + offsets) & (stops <= lengths[row_ids])
            check_answer(is_right.all(), "only the tokens of good rows")
            is_repeated = (row_ids[1:] == row_ids[:-1]) & (offsets[1:] < stops[:-1])
            check_answer(not is_repeated.any(), "no repeated token")
            is_complete = (np.bincount(row_ids, counts, len(sizes)) == lengths).all()
            check_answer(is_complete or epoch == last_epochs[source], "no gap in an epoch")
