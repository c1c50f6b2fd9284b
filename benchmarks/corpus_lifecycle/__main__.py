"""Build a corpus while builders are killed, deliver one epoch through resizes, append 1% more
files, take rows down, and verify the result. Print where the time went.

A hundredth on one machine: python -m benchmarks.corpus_lifecycle DIRECTORY --scale 0.01
At full size, run this on every machine, with the store's settings in the environment:

    python -m benchmarks.corpus_lifecycle DIRECTORY --location s3://BUCKET/PREFIX \\
        --hosts HOST... --host-index INDEX --port 7100 --world-sizes 1024 384 1024 384

The hosts need 60 bytes of disk for each row, half of them in TMPDIR. The location needs 50.
After a failure, the same commands continue with the phase that failed.
`--text-bytes 16650` gives the rows of a 40 TB corpus, and so extrapolates to that size.
"""

import argparse
import json
import secrets
import shutil
import subprocess
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from multiprocessing import get_context
from os import environ
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.corpus_lifecycle import builder, report, verifier
from benchmarks.corpus_lifecycle.corpus import FIRST_FILE_PATTERN, Corpus
from benchmarks.corpus_lifecycle.phases import PhaseRunner, PhaseUsage
from benchmarks.harness.checks import check_answer
from exactstream.errors import DataError
from exactstream.index import open_index
from exactstream.index.building.task_runner import count_available_cores
from exactstream.storage import open_store
from exactstream.testing.barrier import Barrier
from exactstream.threads import map_requests
from tests.support.minio import find_free_port, run_minio_server

_BARRIER_TIMEOUT_SECONDS = 6 * 3600
_BLOCK_BYTES = 64 << 10
_CHECKED_ROW_COUNT = 1000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("directory", type=Path, help="a local directory, which is deleted after a success")
    add("--location", help="a location that all hosts share (default: in the directory)")
    add("--minio", action="store_true", help="start a MinIO server for the location")
    add("--scale", type=float, default=1, help="of 2.4 billion rows in 60,000 files")
    add("--files", type=int, help="instead of the count that follows from --scale")
    add("--text-bytes", type=int, default=12, help="of each row, beside its ID")
    add("--no-key-columns", action="store_true")
    add("--cores", type=int, default=count_available_cores(), help="of each host")
    add("--builders", type=int, help="of all hosts (default: one for two cores)")
    add("--killed-share", type=float, default=0.25, help="of the builders; one never returns")
    add("--build-timeout", type=float, default=3600, help="the --timeout of `index`")
    add("--world-sizes", type=int, nargs="+", help="(default: all cores and 3/8 of them, twice)")
    add("--global-batch-size", type=int, default=245_760)
    add("--split-count", type=int, help="a multiple of all world sizes avoids the exchange")
    add("--checkpoint-interval", type=int, default=20)
    add("--erased-rows", type=int, default=10_000)
    add("--hosts", nargs="+", default=["127.0.0.1"])
    add("--host-index", type=int, default=0)
    add("--port", type=int, help="a free one of the first host")
    arguments = parser.parse_args()
    if len(arguments.hosts) > 1 and not (arguments.location and arguments.port):
        parser.error("several --hosts require --location and --port")
    return arguments


class Progress(msgspec.Struct):
    """The results of the finished stages, which the location keeps for a restart."""

    stage_count: int = 0
    rows: list[list] = []
    cpu_seconds: dict[str, float] = {}
    task_bytes: dict[str, dict[str, int]] = {}
    build_seconds: float = 0
    fingerprint: str = ""


class Lifecycle:
    """Every host calls the same methods. Rank r of a phase runs on host r modulo the host count."""

    def __init__(self, arguments: argparse.Namespace, location: str, barrier: Barrier) -> None:
        self._arguments, self._location, self._barrier = arguments, location, barrier
        self._host_count, self._is_first = len(arguments.hosts), arguments.host_index == 0
        self._cores = arguments.cores * self._host_count
        self._store, self._index = open_store(location), f"{location}/index"
        self._logs = arguments.directory / "logs"
        self._corpus = Corpus(
            f"{location}/data",
            round(arguments.scale * report.FULL_ROW_COUNT),
            arguments.files or round(arguments.scale * 60_000),
            arguments.text_bytes,
        )
        self._decode_seconds, self._encode_seconds = self._corpus.measure_codec_seconds()
        self._progress = Progress()
        with suppress(FileNotFoundError):
            self._progress = msgspec.json.decode(self._store.read_object("progress"), type=Progress)
        self._rows, self._cpu_seconds = self._progress.rows, self._progress.cpu_seconds
        self._world_sizes = arguments.world_sizes or [self._cores, max(1, self._cores * 3 // 8)] * 2
        self._erased_ids = np.random.default_rng(1).choice(
            self._corpus.file_offsets[-1], arguments.erased_rows, False
        )

    def run_stages(self) -> None:
        corpus, show = self._corpus, ["show", self._index]
        stages = [
            partial(self._write_files, range(corpus.file_count)),
            self._build_undisturbed,
            self._build_with_kills,
            *(partial(self._run_launch, number + 1) for number in range(len(self._world_sizes))),
            partial(self._write_files, range(corpus.file_count, len(corpus.file_offsets) - 1)),
            partial(self._build_index, "Append 1%", self._index, corpus.row_count // 100),
            self._take_rows_down,
            partial(self._run_alone, "show --row", [*show, "--row", corpus.row_count]),
            partial(self._run_alone, "show --file", [*show, "--file", "a-000003.jsonl.zst"]),
            self._verify_epoch,
        ]
        for run_stage in stages[self._progress.stage_count :]:
            run_stage()
            self._barrier.wait()
            self._progress.stage_count += 1
            if self._is_first:
                self._store.write_object("progress", msgspec.json.encode(self._progress))
        if self._is_first:
            self._print_report()
            self._check_index(self._erased_ids)
            print("PASSED")

    def _print_report(self) -> None:
        corpus, seconds = self._corpus, dict(self._cpu_seconds)
        report.print_time_table(self._rows, self._cores)
        seconds["Epoch"] = sum(seconds[name] for name in seconds if name.startswith("Launch"))
        scaled = {name: seconds[name] for name in ("Build", "Epoch", "Append 1%", "verify")}
        report.print_extrapolation(scaled, corpus.row_count, len(corpus.encode_rows(np.array([0]))))
        task_bytes = map(self._progress.task_bytes.get, ("Build", "Build with kills"))
        report.print_repeated_work(*map(Counter, task_bytes))

    def _build_undisturbed(self) -> None:
        location = f"{self._location}/undisturbed"
        self._progress.build_seconds = self._build_index("Build", location, self._corpus.row_count)
        with open_index(location) as index:
            self._progress.fingerprint = index.fingerprint

    def _build_with_kills(self) -> None:
        if self._is_first:
            self._store.delete_directory("undisturbed")
        seconds = self._progress.build_seconds
        self._build_index("Build with kills", self._index, self._corpus.row_count, seconds)
        with open_index(self._index) as index:
            check_answer(index.fingerprint == self._progress.fingerprint, "an equal fingerprint")

    def _list_own_ranks(self, count: int) -> range:
        return range(self._arguments.host_index, count, self._host_count)

    def _start_phase(self, world_size: int = 1) -> PhaseRunner:
        run_id = self._exchange_values("run", secrets.token_hex(4), str)[0]
        self._barrier.wait()
        host = self._arguments.hosts[self._arguments.host_index]
        variables = {"EXACTSTREAM_HOST": host, "EXACTSTREAM_RUN_ID": run_id, "PYTHONHASHSEED": "0"}
        return PhaseRunner({"WORLD_SIZE": str(world_size), "OPENBLAS_NUM_THREADS": "1"} | variables)

    def _exchange_values(self, kind: str, value: object, value_type: type) -> list:
        """Return every host's `value`."""
        names = [f"{kind}/{len(self._rows)}-{index}" for index in range(self._host_count)]
        self._store.write_object(names[self._arguments.host_index], msgspec.json.encode(value))
        self._barrier.wait()
        return [msgspec.json.decode(self._store.read_object(n), type=value_type) for n in names]

    def _finish_phase(self, name: str, runner: PhaseRunner, min_cpu_seconds: float) -> float:
        """Add a row to the table, and return the phase's duration."""
        machines = self._exchange_values("usage", runner.get_usage(), PhaseUsage)
        self._cpu_seconds[name] = report.count_cpu_seconds(machines)
        self._rows.append(report.describe_phase(name, machines, min_cpu_seconds, self._cores))
        if self._is_first:
            print(*self._rows[-1], sep=" | ", flush=True)
        return max(machine.seconds for machine in machines)

    def _write_files(self, indices: range) -> None:
        own_indices, cores = (
            indices[self._arguments.host_index :: self._host_count],
            self._arguments.cores,
        )
        with ProcessPoolExecutor(cores, get_context("spawn")) as pool:
            list(pool.map(self._corpus.write_files, [own_indices[i::cores] for i in range(cores)]))

    def _build_index(self, name: str, location: str, row_count: int, kill_seconds=0.0) -> float:
        """Kills are spread evenly over `kill_seconds`. The first hits rank 0."""
        arguments = self._arguments
        count = arguments.builders or max(2, self._cores // 2)
        command = ["index", self._corpus.location, location, "--distributed", "--always-copy"]
        command += [
            "--processes",
            max(1, self._cores // count),
            "--timeout",
            arguments.build_timeout,
        ]
        command += ["--key-columns", "uid"] * (not arguments.no_key_columns)
        kill_count = max(1, round(count * arguments.killed_share)) if kill_seconds else 0
        (task_log := arguments.directory / "tasks").write_bytes(b"")
        options = {"module": builder.__name__, "stdout": subprocess.DEVNULL}
        with self._start_phase(count) as runner:
            start_rank = partial(runner.start_rank, arguments=[task_log, *command], **options)
            for rank in self._list_own_ranks(count):
                start_rank(rank)
            for number in range(kill_count):
                runner.wait_for_exit(kill_seconds * (number + 0.5) / kill_count)
                if (rank := number * count // kill_count) in self._list_own_ranks(count):
                    runner.kill_rank(rank)
                    if number != kill_count // 2:
                        start_rank(rank)
            runner.wait_for_exit()
            counts = self._exchange_values("tasks", builder.count_task_bytes(task_log), dict)
            self._progress.task_bytes[name] = dict(sum(map(Counter, counts), Counter()))
            codec_seconds = self._decode_seconds + self._encode_seconds
            return self._finish_phase(name, runner, row_count * codec_seconds)

    def _run_launch(self, number: int) -> None:
        """Each launch of the epoch but the last ends with SIGKILL in a step."""
        arguments, launch_count = self._arguments, len(self._world_sizes)
        world_size = self._world_sizes[number - 1]
        step_count = self._corpus.row_count // arguments.global_batch_size
        port = self._exchange_values("port", find_free_port(), int)[0]
        command = ["consume", self._index, "--log-directory", self._logs, "--log-level=error"]
        command += ["--checkpoint-location", f"{self._location}/checkpoints"]
        command += ["--checkpoint-interval", arguments.checkpoint_interval]
        command += ["--global-batch-size", arguments.global_batch_size]
        command += ["--split-count", arguments.split_count] * bool(arguments.split_count)
        command += ["--barrier", f"{arguments.hosts[0]}:{port}"]
        if is_killed := number < launch_count:
            command += [f"--inject-fault=kill:mid-step:{step_count * number // launch_count}"]
        with self._start_phase(world_size) as runner:
            for rank in self._list_own_ranks(world_size):
                runner.start_rank(rank, command)
            runner.wait_for_exit(allows_kill=is_killed)
            seconds = self._corpus.row_count / launch_count * self._decode_seconds
            self._finish_phase(f"Launch {number}, {world_size} workers", runner, seconds)

    def _take_rows_down(self) -> None:
        """Every host runs the command."""
        row_ids, path = self._erased_ids, self._arguments.directory / "erased.npy"
        np.save(path, row_ids)
        command = ["remove-copies", self._index, "--row-id-file", path]
        command += ["--checkpoint-location", f"{self._location}/checkpoints"]
        with self._start_phase() as runner:
            runner.start_rank(self._arguments.host_index, command, stdout=subprocess.DEVNULL)
            runner.wait_for_exit()
            block_length = max(1, _BLOCK_BYTES // (self._corpus.text_bytes + 32))
            seconds = len(row_ids) * block_length * (self._decode_seconds + self._encode_seconds)
            self._finish_phase(f"Take down {len(row_ids):,} rows", runner, seconds)

    def _run_alone(self, name: str, command: list) -> None:
        with self._start_phase() as runner:
            if self._is_first:
                runner.start_rank(0, command, stdout=subprocess.DEVNULL)
                runner.wait_for_exit()
            self._finish_phase(name, runner, 0)

    def _verify_epoch(self) -> None:
        arguments, corpus, module = self._arguments, self._corpus, "exactstream"
        command = ["verify", self._logs, "--data", corpus.location, "--pattern", FIRST_FILE_PATTERN]
        command += ["--checkpoint-location", f"{self._location}/checkpoints", "--json"]
        command += ["--processes", arguments.cores]
        if self._host_count > 1:
            host = arguments.hosts[arguments.host_index]
            own_addresses = [f"{host}:{find_free_port()}" for _ in range(2)]
            pairs = self._exchange_values("addresses", own_addresses, list[str])
            command = [pairs[0][0], *(pair[1] for pair in pairs), "--", *command]
            module = verifier.__name__
        path = arguments.directory / "verify.json"
        with self._start_phase() as runner, path.open("w") as output:
            runner.start_rank(arguments.host_index, command, module, stdout=output)
            runner.wait_for_exit()
            self._finish_phase("verify", runner, corpus.row_count * self._decode_seconds)
        result, bad_count = json.loads(path.read_text()), corpus.count_bad_rows()
        counts = result["epochs"][0]["delivered_row_count"], result["listed_bad_row_count"]
        expected_counts = corpus.row_count - bad_count, bad_count
        check_answer(counts == expected_counts, f"{expected_counts} rows, got {counts}")
        if self._is_first:
            print(
                f"{counts[0]:,} rows delivered once, {bad_count:,} bad rows listed, "
                f"{result['replayed_step_count']} replayed steps compared. The runs ended so: "
                + "; ".join(f"{run['outcome']} at {run['stop_step']}" for run in result["runs"]),
                flush=True,
            )

    def _check_index(self, erased_ids: np.ndarray) -> None:
        """Read every erased row, their neighbors in the copy, and appended rows."""
        corpus, generator = self._corpus, np.random.default_rng(2)
        with open_index(self._index) as index:
            check_answer(index.row_count == corpus.file_offsets[-1], "all appended rows")

            def is_erased(row_id: int) -> bool:
                try:
                    index.read_row(row_id)
                except DataError as error:
                    return "erased" in str(error)
                return False

            results = map_requests(is_erased, erased_ids.tolist(), is_concurrent=True)
            check_answer(all(results), "every named row to be erased")
            row_map = index.copy_reader.row_map
            positions = row_map.find_stored_positions(erased_ids[:_CHECKED_ROW_COUNT])
            appended_ids = generator.integers(corpus.row_count, index.row_count, _CHECKED_ROW_COUNT)
            row_ids = np.append(
                row_map.find_row_ids((positions + 1) % index.row_count), appended_ids
            )
            for row_id in np.setdiff1d(
                row_ids[~corpus.find_bad_rows(row_ids)], erased_ids
            ).tolist():
                check_answer(
                    index.read_row(row_id) == corpus.create_row(row_id), f"row {row_id} unchanged"
                )


def main() -> None:
    arguments = parse_arguments()
    arguments.directory = arguments.directory.resolve()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        location = arguments.location or str(arguments.directory / "store")
        if arguments.minio:
            bucket = stack.enter_context(
                run_minio_server(arguments.directory / "minio")
            ).create_bucket()
            environ.update(bucket.environment)
            location = bucket.url
        address = arguments.hosts[0], arguments.port
        ranks = arguments.host_index, len(arguments.hosts)
        barrier = stack.enter_context(Barrier(address, *ranks, _BARRIER_TIMEOUT_SECONDS))
        Lifecycle(arguments, location, barrier).run_stages()
        barrier.wait()
    shutil.rmtree(arguments.directory)


if __name__ == "__main__":
    main()
