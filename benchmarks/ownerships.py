"""Measure the time from a grant to its first offer, and an elastic worker's CPU time per step.

The benchmark is the leader of one worker, on MinIO with 30 ms of latency. Each row takes 8 ms.
"""

import argparse
import os
import statistics
import tempfile
import time
from functools import partial
from itertools import count
from pathlib import Path
from queue import SimpleQueue

import numpy as np

from benchmarks.harness.checks import check_answer
from benchmarks.harness.corpus import Corpus
from benchmarks.harness.object_store import LATENCY_SECONDS, upload_files
from exactstream import Loader, LoaderOptions, TransformFactory, build_index
from exactstream.assignment.records import ITEM_RECORD
from exactstream.elastic.messages import (
    Grant,
    ItemOffer,
    Limit,
    OwnerCommand,
    PhaseProgress,
    Window,
)
from exactstream.order.resume import create_initial_state
from tests.support.fault_proxy import run_fault_proxy
from tests.support.minio import run_minio_server

_SPLIT_COUNT, _ROW_SECONDS, _OFFERED_STEP_COUNT = 16, 0.008, 4


def transform_row(seconds, row):
    stop_time = time.thread_time() + seconds
    while time.thread_time() < stop_time:
        pass
    return row["uid"]


class Leader:
    """Every ownership starts at the first rows of its splits, and all rounds are confirmed."""

    def __init__(self, loader):
        run, self._numbers, self._step = loader._backend.run, count(1), 0
        self._state = create_initial_state(loader._backend.resources.pipeline.job)
        self._send = partial(run._network.call_soon, run.owners.handle_message)
        self._offers = {}
        run.owners._send_message = self._receive_report
        self._send(PhaseProgress(0, 1 << 40))
        self.consume_steps(0, 0)

    def consume_steps(self, step_count, step_seconds):
        for index in range(step_count + 1):
            self._step += index > 0
            item = self._step * _SPLIT_COUNT
            self._send(Window(item, item, item + _OFFERED_STEP_COUNT * _SPLIT_COUNT))
            time.sleep(step_seconds * (index < step_count))

    def grant_splits(self, split_ids):
        """Return the ownership's number, and the seconds until its first offer."""
        number, state = next(self._numbers), self._state.select_splits(split_ids)
        self._offers[number], start_time = SimpleQueue(), time.monotonic()
        self._send(
            OwnerCommand(number, Grant(split_ids, state, self._step * _SPLIT_COUNT, None, 0))
        )
        slots = np.frombuffer(self._offers[number].get(timeout=60).records, ITEM_RECORD)["slot"]
        check_answer(slots[: len(split_ids)].tolist() == split_ids, "the first round's slots")
        return number, time.monotonic() - start_time

    def revoke_ownership(self, number):
        self._send(OwnerCommand(number, Limit(0)))

    def _receive_report(self, report):
        for message in report.messages:
            if isinstance(message, ItemOffer):
                self._offers[report.ownership_number].put(message)


def measure_grants(leader):
    """Before every second grant, 25 steps pass at once, so that the first ownership refills."""
    leader.grant_splits([0, 1, 2, 3])
    leader.consume_steps(60, 0.05)
    times = {"idle": [], "refilling": []}
    for index in range(20):
        time.sleep(3)
        if is_refilling := index % 2:
            leader.consume_steps(25, 0.002)
        number, seconds = leader.grant_splits([4 + index % 12])
        times["refilling" if is_refilling else "idle"].append(1000 * seconds)
        leader.revoke_ownership(number)
    for name, values in times.items():
        print(
            f"first offer, {name}: median {statistics.median(values):.0f} ms, max {max(values):.0f}"
        )


def measure_cpu(loader, leader, pipeline_count):
    for index in range(pipeline_count):
        leader.grant_splits(list(range(index, 6, pipeline_count)))
    leader.consume_steps(40, 0.25)
    before, start_seconds = loader.get_metrics(), time.process_time()
    leader.consume_steps(120, 0.25)
    seconds = loader.get_metrics().pipeline_cpu_seconds - before.pipeline_cpu_seconds
    print(
        f"6 splits in {pipeline_count} ownerships, per step: {seconds / 0.12:.2f} ms in the "
        f"pipeline process, {(time.process_time() - start_seconds) / 0.12:.2f} ms in the trainer"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=["grants", "cpu"])
    part = parser.parse_args().part
    os.environ["EXACTSTREAM_HOST"] = "127.0.0.1"
    with tempfile.TemporaryDirectory() as name, run_minio_server() as server:
        bucket, corpus = server.create_bucket(), Corpus(Path(name), 24_000, 4, 8000)
        data_location = upload_files(bucket, "data", corpus.write_files("jsonl"))
        build_index(
            data_location,
            f"{bucket.url}/index",
            always_copy=True,
            storage_options=bucket.get_options(),
        )
        with run_fault_proxy(bucket) as proxy:
            proxy.set_faults(latency_seconds=LATENCY_SECONDS)
            for pipeline_count in [1] if part == "grants" else [1, 3]:
                with Loader(
                    f"{bucket.url}/index",
                    global_batch_size=_SPLIT_COUNT,
                    split_count=_SPLIT_COUNT,
                    transform=TransformFactory(
                        partial, transform_row, _ROW_SECONDS * (part == "grants")
                    ),
                    checkpoint_location=f"{name}/checkpoints",
                    options=LoaderOptions(storage=proxy.bucket.get_options()),
                    elastic=True,
                ) as loader:
                    if part == "grants":
                        measure_grants(Leader(loader))
                    else:
                        measure_cpu(loader, Leader(loader), pipeline_count)


if __name__ == "__main__":
    main()
