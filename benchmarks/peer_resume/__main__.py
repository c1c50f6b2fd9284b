"""Time the resume of LitData, Mosaic Streaming and Zephon on the reference job at 1/32 scale.

Each gets the rows variant without its bad rows, as zstd shards of its own format, behind the same
limit of 18 MB/s and 30 ms. It saves its state after 20 steps, is killed, and resumes at the same
worker count with an empty local cache, which all workers share.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from contextlib import ExitStack, closing, suppress
from itertools import product
from pathlib import Path

import msgspec
import zstandard

from benchmarks.harness.checks import check_answer
from benchmarks.harness.report import format_number, print_table
from benchmarks.peer_resume import loaders
from benchmarks.reference_job.corpus import DocumentPool, get_document_index
from benchmarks.reference_job.job import BUCKET_NAME
from benchmarks.reference_job.proxy import StoreLimits
from benchmarks.reference_job.store import connect_to_store
from exactstream.storage import open_store
from exactstream.threads import map_requests
from tests.support.minio import run_minio_server

_GLOBAL_BATCH_SIZE = 64
_ROW_COUNT = 1400 * _GLOBAL_BATCH_SIZE
_STORE_LIMITS = StoreLimits(bytes_per_second=18e6, median_latency_seconds=0.03)
_TIMEOUT_SECONDS = 150


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("directory", type=Path, help="holds the reference job's documents")
    add("peer_python", help="an interpreter with litdata, mosaicml-streaming, zephon and zstandard")
    add("--peers", nargs="+", choices=loaders.PEERS, default=list(loaders.PEERS))
    add("--shard-mib", nargs="+", type=int, default=[1, 8, 64], help="decoded sizes to try")
    add("--open-shard-count", type=int, default=_GLOBAL_BATCH_SIZE, help="for Mosaic")
    add("--workers", type=int, default=32)
    add("--repeat-count", type=int, default=3)
    add("--port", type=int, default=7000)
    return parser.parse_args()


def write_corpus(pool: DocumentPool, path: Path) -> None:
    pool.create_files()
    with zstandard.open(path, "wb", zstandard.ZstdCompressor(1, threads=4)) as file:
        for row_id in range(_ROW_COUNT):
            text = pool.texts[get_document_index(0, row_id)]
            file.write(msgspec.json.encode({"uid": row_id, "text": text}) + b"\n")


def upload_corpus(command: list[str], settings: dict, directory: Path) -> None:
    output = directory / "output"
    paths = {"output_directory": str(output), "cache_directory": str(directory / "conversion")}
    subprocess.run([*command, "convert", json.dumps(settings | paths)], check=True)
    with closing(open_store(settings["url"])) as store:
        files = [path for path in output.iterdir() if path.is_file()]
        map_requests(lambda path: store.upload_file(path.name, path), files, is_concurrent=True)
    shutil.rmtree(output)


def kill_worker(worker: subprocess.Popen) -> None:
    with suppress(ProcessLookupError):
        os.killpg(worker.pid, signal.SIGKILL)


def run_workers(
    command: list[str], settings: dict, arguments: argparse.Namespace, directory: Path
) -> tuple[float, float, float, list[int]]:
    """Return when the last worker had started, imported and got a batch, and that step's rows."""
    launch_directory, size = directory / "launch", str(arguments.workers)
    launch_directory.mkdir()  # LitData's state names its cache directory.
    environment = os.environ | {
        "WORLD_SIZE": size,
        "LOCAL_WORLD_SIZE": size,
        "OMP_NUM_THREADS": "1",
    }
    environment |= {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(arguments.port)}
    environment["AWS_ALLOW_HTTP"] = "true"
    result_paths = [launch_directory / f"result-{rank}" for rank in range(arguments.workers)]
    with ExitStack() as stack:
        start_time, workers = time.time(), []
        for rank, result_path in enumerate(result_paths):
            paths = {
                "cache_directory": str(launch_directory / "cache"),
                "state_path": str(directory / f"state-{rank}"),
                "result_path": str(result_path),
            }
            worker = subprocess.Popen(
                [*command, json.dumps(settings | paths)],
                env=environment | {"RANK": str(rank), "LOCAL_RANK": str(rank)},
                stdin=subprocess.PIPE,
                process_group=0,
            )
            workers.append(stack.enter_context(worker))
            stack.callback(kill_worker, worker)
        while not all(path.exists() for path in result_paths):
            check_answer(all(worker.poll() is None for worker in workers), "no failed worker")
            check_answer(time.time() < start_time + _TIMEOUT_SECONDS, "a step before the timeout")
            time.sleep(0.05)
    results = [json.loads(path.read_text()) for path in result_paths]
    import_times, batch_times, batches = zip(*results, strict=True)
    shutil.rmtree(launch_directory)
    row_ids = sorted(row_id for batch in batches for row_id in batch)
    return start_time, max(import_times), max(batch_times), row_ids


def measure_peers(arguments: argparse.Namespace, directory: Path, servers: list[str]) -> list[list]:
    rows, corpus_path = [], directory / "corpus.jsonl.zst"
    write_corpus(DocumentPool(arguments.directory), corpus_path)
    for peer, shard_mib in product(arguments.peers, arguments.shard_mib):
        command = [arguments.peer_python, loaders.__file__, peer]
        settings = {
            "corpus_path": str(corpus_path),
            "url": f"s3://{BUCKET_NAME}/{peer}-{shard_mib}",
            "shard_bytes": shard_mib << 20,
            "batch_size": _GLOBAL_BATCH_SIZE // arguments.workers,
            "open_shard_count": arguments.open_shard_count,
        }
        connect_to_store(servers)
        upload_corpus(command, settings, directory)
        *_, expected_ids = run_workers([*command, "save"], settings, arguments, directory)
        for _ in range(arguments.repeat_count):
            proxy = connect_to_store(servers)
            proxy.limits = _STORE_LIMITS
            start, imported, end, ids = run_workers(
                [*command, "resume"], settings, arguments, directory
            )
            byte_count = proxy.downloaded_bytes
            figures = map(format_number, (end - start, imported - start, byte_count / 1e6))
            rows.append([peer, str(shard_mib), *figures, "yes" if ids == expected_ids else "NO"])
    return rows


def main() -> None:
    arguments = parse_arguments()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
        run_minio_server(Path(directory, "minio")) as server,
    ):
        rows = measure_peers(arguments, Path(directory), [f"127.0.0.1:{server.port}"])
    header = ["Loader", "Shard MiB", "First step, s", "Imported, s", "MB before it", "Same step"]
    print_table(f"Resume of {arguments.workers} workers", header, rows)


if __name__ == "__main__":
    main()
