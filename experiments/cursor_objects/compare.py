"""Time checkpoints with cursors in the manifest alone, and with an object per worker too.

Run: python -m experiments.cursor_objects.compare
"""

import argparse
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain

from exactstream.coordination.coordinator.audited_planner import AuditedPlanner

from benchmarks.harness.report import format_range, print_table
from benchmarks.scale.hosts import HostPool
from exactstream.checkpoint.bad_rows import encode_bad_rows
from exactstream.checkpoint.encoding import read_referenced_object
from exactstream.checkpoint.manifest import read_manifest
from exactstream.checkpoint.run_log import RunLog, RunLogSettings
from exactstream.coordination.coordinator.collector import CheckpointCollector
from exactstream.coordination.messages import CursorReport, RunSettings
from exactstream.order.state import BadRow, JobSettings, SourceCursors, SourceSettings
from exactstream.storage import open_store
from experiments.cursor_objects.per_worker import (
    commit_cursor_objects,
    list_cursor_objects,
    write_cursor_object,
)
from tests.support.minio import run_minio_server

DESIGNS = ("aggregated", "per worker")


class WorkerHost:
    """Each split's cursor is its ID plus the step."""

    def __init__(self, settings, location, options, thread_count, host_index, host_count):
        self._settings = settings
        self._store = open_store(location, options)
        self._ranks = range(host_index, settings.world_size, host_count)
        self._threads = ThreadPoolExecutor(thread_count)

    def create_reports(self, design, run_number, step):
        """Return each rank's report, with the reference of its cursor object if it has one."""
        reports = [self._create_report(rank, step) for rank in self._ranks]
        references = [None] * len(reports)
        if design == "per worker":
            write_cursors = partial(write_cursor_object, self._store, run_number)
            references = self._threads.map(write_cursors, self._ranks, reports)
        return list(zip(self._ranks, reports, references, strict=True))

    def check_cursor_objects(self, references, step):
        for rank in self._ranks:
            cursors = read_referenced_object(self._store, references[rank], list[SourceCursors])
            assert cursors == self._create_report(rank, step).cursors

    def get_request_count(self):
        return self._store.statistics.request_count

    def _create_report(self, rank, step):
        split_count = self._settings.job.default_split_count
        values = list(range(rank + step, split_count + step, self._settings.world_size))
        chunks = encode_bad_rows([BadRow("shard", rank, rank, 0, "decode", "ValueError", "")])
        cursors = [SourceCursors(values, [0] * len(values))]
        return CursorReport((step, 0), step * split_count, 0, cursors, chunks)


def save_checkpoint(design, hosts, collector, run_log, step):
    results = hosts.call_all("create_reports", design, run_log.run_number, step)
    results = sorted(chain.from_iterable(results))
    for rank, report, _ in results:
        collector.add_report(rank, report, 0)
    (merged,) = collector.take_merged()
    if design == "aggregated":
        return run_log.commit_checkpoint(*merged[1:])
    return commit_cursor_objects(run_log, merged, [reference for _, _, reference in results])


def compare_designs(location, options, worker_count, arguments):
    """Return the cells of a table row: each design's milliseconds, and then its requests."""
    source = SourceSettings("default", "corpus", 2_400_000_000)
    job = JobSettings((source,), 2 * worker_count, max(4096, 2 * worker_count))
    settings, store = RunSettings(job, worker_count), open_store(location, options)
    run_log = RunLog(store, RunLogSettings(job, worker_count, "writer", time.time()))
    state = run_log.start_run(run_log.read_resume_point()).state
    collector = CheckpointCollector(
        settings, AuditedPlanner(job, state, worker_count, None), 1, None
    )
    create_host = partial(WorkerHost, settings, location, options, arguments.threads)
    durations, request_counts = defaultdict(list), defaultdict(list)
    with HostPool(create_host, arguments.processes) as hosts:

        def count_requests():
            return sum(hosts.call_all("get_request_count")) + store.statistics.request_count

        for step, design in enumerate(DESIGNS * (1 + arguments.repeats), 1):
            request_count, start_time = count_requests(), time.monotonic()
            entry = save_checkpoint(design, hosts, collector, run_log, step)
            durations[design].append(1000 * (time.monotonic() - start_time))
            request_counts[design].append(count_requests() - request_count)
            cursors = read_manifest(store, entry).state.cursors[0].cursors
            assert cursors == list(range(step, state.split_count + step))
            if design == "per worker":
                hosts.call_all("check_cursor_objects", list_cursor_objects(store, entry), step)
    # Each design's first checkpoint opens the connections, and is not counted.
    return [format_range(v[design][1:]) for v in (durations, request_counts) for design in DESIGNS]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, nargs="+", default=[1024, 4096, 16384])
    parser.add_argument("--processes", type=int, default=16)
    parser.add_argument("--threads", type=int, default=16, help="concurrent writes per process")
    parser.add_argument("--repeats", type=int, default=3)
    arguments, rows = parser.parse_args(), []
    with run_minio_server() as server, tempfile.TemporaryDirectory() as directory:
        bucket = server.create_bucket()
        stores = {
            "MinIO": (bucket.url, bucket.get_options(hedge_requests=False)),
            "File system": (directory, None),
        }
        for name, (root, options) in stores.items():
            for count in arguments.workers:
                cells = compare_designs(f"{root}/{count}", options, count, arguments)
                rows.append([name, count, *cells])
    columns = [f"{design}, {unit}" for unit in ("ms", "requests") for design in DESIGNS]
    print_table("One checkpoint: median (minimum-maximum)", ["Store", "Workers", *columns], rows)


if __name__ == "__main__":
    main()
