"""Run the reference job through kills and resizes, verify it and print its figures.

Without --servers, one machine runs the job at 1/32 scale, with its own MinIO server behind a limit
of 18 MB/s and 30 ms. Otherwise run the same command on every machine of --hosts, with any launcher.
"""

import argparse
import compileall
import math
import os
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import exactstream
from benchmarks.reference_job.corpus import DocumentPool, upload_shards
from benchmarks.reference_job.job import BUCKET_NAME, Job
from benchmarks.reference_job.launcher import run_launches
from benchmarks.reference_job.logs import download_logs, upload_logs
from benchmarks.reference_job.proxy import StoreProxy
from benchmarks.reference_job.report import print_report, print_traffic
from benchmarks.reference_job.verification import verify_job
from tests.support.minio import Bucket, MinioServer, run_minio_server

LOCAL_LIMITS = (18e6, 0.03)  # Bytes per second, and the latency in seconds.
_STAGES = ["upload", "index", "launch", "collect", "report"]
_LOCAL_LAUNCHES = ["32:70", "12:63", "32:61", "12:77", "32:70", "12:65", "32:73", "31:50"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("directory", type=Path, help="holds the documents, the logs and a local server's data")
    add("--variant", choices=["rows", "packed"], default="rows")
    add("--format", choices=["jsonl.zst", "jsonl.gz", "parquet"], default="jsonl.zst")
    add("--stages", nargs="*", choices=_STAGES, default=_STAGES)
    add("--name", default=f"job-{time.time_ns()}", help="the same name continues a job")
    add("--index-name", default="index", help="tells apart the indexes of several releases")
    add("--block-bytes", type=int, default=64 << 10, help="as for 40 TB; 262144 in release 0.1")
    add(
        "--launches",
        nargs="+",
        default=_LOCAL_LAUNCHES,
        metavar="WORKERS[:STEPS[:STEP_SECONDS]]",
        help="all workers get SIGKILL after STEPS steps; without STEPS they finish the job",
    )
    add("--first-launch-number", type=int, default=0)
    add("--rank-0-delay-seconds", type=float, default=0, help="if negative, rank 0 starts first")
    add("--timeout-seconds", type=float, default=900, help="for each launch")
    add("--slowdown-seconds", type=float, default=1e6, help="when the limit falls to a fifth")
    add("--requests-per-second", type=float, default=math.inf, help="a further local limit")
    add("--no-row-cache", action="store_true", help="resume from the data files alone")
    add("--kill-after-commit", action="store_true", help="and not in the middle of a step")
    add("--scale-divisor", type=int, default=32)
    add("--servers", nargs="+", metavar="HOST:PORT", help="MinIO, with the tests' credentials")
    add("--hosts", nargs="+", default=["127.0.0.1"], help="the workers' machines")
    add("--host-index", type=int, default=0, help="this machine's index in --hosts")
    add("--port", type=int, default=7000, help="the first of 100 ports on the first host")
    return parser.parse_args()


def connect_to_store(servers: list[str], *limits: float) -> StoreProxy:
    """Send the requests of later stores and workers through a new proxy."""
    proxy = StoreProxy(servers, *limits)
    os.environ.update(Bucket(BUCKET_NAME, proxy.port).environment)
    return proxy


def build_indexes(job: Job, arguments: argparse.Namespace) -> None:
    for name in job.source_names:
        summary = exactstream.build_index(
            job.get_data_location(name),
            job.get_index_location(name),
            block_bytes=arguments.block_bytes,
            rank=arguments.host_index,
            world_size=len(arguments.hosts),
        )
        if arguments.host_index == 0:
            sizes = (summary.decoded_byte_count, summary.data_byte_count)
            print(f"{name}: decoded, stored and copied bytes", *sizes, summary.sidecar_byte_count)


def run_stages(arguments: argparse.Namespace, stack: ExitStack) -> None:
    names = (arguments.format, arguments.index_name, arguments.variant, arguments.name)
    job, pool = Job(arguments.scale_divisor, *names), DocumentPool(arguments.directory)
    pool.create_files()
    servers, limits = arguments.servers, ()
    if not servers:
        server = stack.enter_context(run_minio_server(arguments.directory / "minio"))
        servers, limits = (
            [f"127.0.0.1:{server.port}"],
            (*LOCAL_LIMITS, arguments.requests_per_second),
        )
    port = connect_to_store(servers).port
    if "upload" in arguments.stages:
        with suppress(RuntimeError):  # The bucket exists.
            MinioServer(port).create_bucket(BUCKET_NAME)
        upload_shards(job, pool, arguments.host_index, len(arguments.hosts))
    if "index" in arguments.stages:
        build_indexes(job, arguments)
    if "launch" in arguments.stages:
        compileall.compile_dir(Path(exactstream.__file__).parent, quiet=2)  # As pip does.
        run_launches(job, arguments, connect_to_store(servers, *limits))
        connect_to_store(servers)
    if "collect" in arguments.stages:
        upload_logs(job, arguments.directory, arguments.host_index)
    if "report" in arguments.stages:
        launches = download_logs(job)
        print_report(job, launches)
        print_traffic(launches)
        print(f"The longest document has {max(map(len, pool.texts))} characters.")
        print(verify_job(job, launches, pool))


if __name__ == "__main__":
    with ExitStack() as exit_stack:
        run_stages(parse_arguments(), exit_stack)
