"""Measure what it costs to confirm every failure on a second worker.

`coordinator` routes reports of 1,024 workers in one process, with the real encoding of frames.
`workers` runs an epoch on four processes that take batches as fast as they can.
"""

import argparse
import json
import os
import random
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import count
from multiprocessing import get_context
from pathlib import Path

from benchmarks.harness.bad_rows import is_bad_row
from benchmarks.harness.checks import check_answer
from exactstream import Loader, build_index

_WORKER_COUNT, _WORKERS_PER_HOST, _ROW_BYTES = 1024, 8, 16_700
_REPORT_COUNT = 20_000
_RANK_COUNT, _ROW_COUNT = 4, 100_000


def measure_coordinator():
    from exactstream.coordination.channel import Envelope, decode_frame, encode_frame
    from exactstream.coordination.coordinator.failure_router import FailureRouter
    from exactstream.order.events import FailedRow, FailureReport, ProbeReport
    from exactstream.order.state import ProbeResult

    def send_event(worker, event):
        sent.append((worker, event, encode_frame(Envelope(0, 0, event))))

    def receive_event(event):
        return decode_frame(encode_frame(Envelope(0, 0, event))).message

    def get_host_name(worker):
        return f"host-{worker // _WORKERS_PER_HOST}"

    sent, generator = [], random.Random(0)
    router = FailureRouter(_WORKER_COUNT, int, get_host_name, str, count(), send_event)
    for worker in range(_WORKER_COUNT):
        router.add_worker(worker)
    rows, start_time = [FailedRow(7, generator.randbytes(_ROW_BYTES))], time.process_time()
    for report_id in range(_REPORT_COUNT):
        reporter = generator.randrange(_WORKER_COUNT)
        router.add_report(reporter, receive_event(FailureReport(report_id, "web", 0, rows)))
        verifier, request, _ = sent.pop()
        answer = ProbeReport(request.request_id, [ProbeResult(7, "ValueError", 0)])
        router.add_answer(receive_event(answer))
        check_answer(get_host_name(verifier) != get_host_name(reporter), "another host")
        check_answer(sent.pop()[0] == reporter, "a reply for the reporter")
    microseconds = 1e6 * (time.process_time() - start_time) / _REPORT_COUNT
    print(f"{microseconds:.0f} CPU microseconds per failed row, without system calls")


def is_rejected(uid, is_dense):
    return uid % 20 == 7 if is_dense else is_bad_row(uid)


def transform_row(is_dense, row):
    if is_rejected(row["uid"], is_dense):
        raise ValueError("the row is rejected")
    return sum(range(10_000))  # About 0.2 ms.


def run_rank(directory, is_dense, rank):
    """Return the row IDs, and the seconds from the run's start to the first and the last batch."""
    with Loader(
        directory / "index",
        global_batch_size=2048,
        transform=partial(transform_row, is_dense),
        checkpoint_location=directory / f"checkpoints-{is_dense}",
        rank=rank,
        world_size=_RANK_COUNT,
    ) as loader:
        start_time = time.monotonic()
        batches = [(batch.row_ids, time.monotonic() - start_time) for batch in loader]
    return [row_id for row_ids, _ in batches for row_id in row_ids], batches[0][1], batches[-1][1]


def measure_workers(directory):
    (directory / "data").mkdir()
    lines = (json.dumps({"uid": uid, "text": "x" * 2000}) + "\n" for uid in range(_ROW_COUNT))
    (directory / "data" / "rows.jsonl").write_text("".join(lines))
    build_index(directory / "data", directory / "index")
    for is_dense in (False, True):
        start_seconds = sum(os.times()[2:4])
        with ProcessPoolExecutor(_RANK_COUNT, get_context("spawn")) as executor:
            results = executor.map(partial(run_rank, directory, is_dense), range(_RANK_COUNT))
            row_ids, first_seconds, last_seconds = zip(*results, strict=True)
        expected = [uid for uid in range(_ROW_COUNT) if not is_rejected(uid, is_dense)]
        check_answer(sorted(i for ids in row_ids for i in ids) == expected, "each good row once")
        print(
            f"{1 - len(expected) / _ROW_COUNT:.1%} bad: first batch {max(first_seconds):.2f} s, "
            f"epoch {max(last_seconds):.2f} s, {sum(os.times()[2:4]) - start_seconds:.1f} CPU s"
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=["coordinator", "workers"])
    if parser.parse_args().part == "coordinator":
        measure_coordinator()
    else:
        with tempfile.TemporaryDirectory() as name:
            measure_workers(Path(name))
