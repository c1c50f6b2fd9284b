"""What the step log costs: stored bytes, CPU time, and its effect on a resume and on steps.

python -m benchmarks.step_log format [CASE ...]    The real order and log, on synthetic row lengths
python -m benchmarks.step_log rows                 A real loader, on the shortest rows
python -m benchmarks.step_log store                A real loader, on MinIO with 30 ms of latency
"""

import argparse
import itertools
import tempfile
import time
from collections import Counter, deque
from contextlib import contextmanager, nullcontext
from pathlib import Path
from unittest.mock import patch

import msgspec
import numpy as np

from benchmarks.harness.report import format_number, format_range, print_table
from exactstream import Loader, LoaderOptions, Source, TransformOptions
from exactstream.checkpoint.encoding import encode_object
from exactstream.coordination.coordinator.step_log_writer import SEGMENT_SECONDS, StepLogWriter
from exactstream.order.buffers import QueueUpdate
from exactstream.order.events import SlotReport
from exactstream.order.item_changes import MATRIX_WIDTHS, ItemRecorder
from exactstream.order.packing.token_rows import TokenRows
from exactstream.order.phase_planner import Planner
from exactstream.order.resume import create_initial_state
from exactstream.order.sequencer import Sequencer
from exactstream.order.settings import JobSettings, PackingSettings, SourceSettings
from exactstream.order.shuffle import derive_keys
from exactstream.order.state import BadRow
from exactstream.step_log.builder import SegmentBuilder
from exactstream.step_log.log import StepLog
from exactstream.step_log.segments import SNAPSHOT_INTERVAL
from tests.support.fault_proxy import run_fault_proxy
from tests.support.loader_jobs import create_corpus
from tests.support.minio import run_minio_server

_STEP_SECONDS = 0.5
_SEGMENT_STEP_COUNT = int(SEGMENT_SECONDS / _STEP_SECONDS)
_WEEK_STEP_COUNT = 7 * 86_400 / _STEP_SECONDS
_MIXTURE = (60, 20, 10, 5, 3, 2)
_TOKENS = np.arange(1 << 20, dtype=np.int32)
# The batch size, split count, owner count, weights, mean tokens of a row, and bad fraction.
_CASES = {
    "rows": (2048, 2048, 1024, (1,), 0, 0.002),
    "packed": (2048, 2048, 1024, _MIXTURE, 4000, 0.002),
    "packed-16384-owners": (2048, 16_384, 16_384, _MIXTURE, 4000, 0.002),
    "packed-short-rows": (2048, 2048, 1024, _MIXTURE, 300, 0.002),
    "short-rows": (250_000, 2000, 1000, (1,), 0, 0),
    "short-rows-mixed": (250_000, 2000, 1000, _MIXTURE, 0, 0),
    "short-rows-with-bad-rows": (250_000, 2000, 1000, (1,), 0, 0.002),
}


@contextmanager
def _add_cpu_time(seconds: Counter, name: str):
    start = time.process_time()
    yield
    seconds[name] += time.process_time() - start


def _create_results(sequencer, demands, mean_length, bad_fraction, generator):
    queue_ids, counts, positions = sequencer.list_next_positions(demands)
    row_ids = (derive_keys(0, positions) % np.uint64(2_400_000_000)).astype(np.int64)
    bad_rows = {}
    for offset in (generator.random(len(row_ids)) < bad_fraction).nonzero()[0].tolist():
        path, index = divmod(row_id := row_ids.item(offset), 40_000)
        message = f"Expecting ',' delimiter: line 1 column {row_id % 16_000}"
        fields = (index, row_id, 0, "decode", "JSONDecodeError", message)
        bad_rows[offset] = BadRow(f"shard-{path:05d}.jsonl.zst", *fields, "0")
    values = np.empty(len(row_ids), object)
    if mean_length:
        lengths = generator.lognormal(np.log(mean_length) - 0.5, 1, len(row_ids)).astype(int)
        values = TokenRows.from_arrays([_TOKENS[: 1 + length] for length in lengths])
    return QueueUpdate(queue_ids, counts, row_ids, values, bad_rows)


def _divide_report(report, first_slot, split_count, owner_count):
    """Return the encoded report of each owner. Slots and items are consecutive here."""
    matrices = [
        np.frombuffer(data, np.int64).reshape(-1, width)
        for data, width in zip(report.matrices, MATRIX_WIDTHS, strict=True)
    ]
    parts, rows = [], [[] for _ in range(owner_count)]
    for matrix in matrices:
        owners = (matrix[:, 0] + first_slot) % split_count % owner_count
        bounds = np.bincount(owners, minlength=owner_count).cumsum()[:-1]
        parts.append([m.tobytes() for m in np.split(matrix[owners.argsort(kind="stable")], bounds)])
    for passed in report.bad_rows:
        rows[passed.split_id % owner_count].append(passed)
    return [
        msgspec.msgpack.encode(SlotReport(report.start_item, report.stop_item, data, own_rows))
        for *data, own_rows in zip(*parts, rows, strict=True)
    ]


def measure_format(name: str) -> list:
    batch_size, split_count, owner_count, weights, mean_length, bad_fraction = _CASES[name]
    sources = tuple(SourceSettings(str(i), "", 40_000_000 * w, w) for i, w in enumerate(weights))
    packing = PackingSettings(4096, 0) if mean_length else None
    job = JobSettings(
        sources, batch_size, split_count, is_mixture=len(weights) > 1, packing=packing
    )
    if not job.is_mixture:
        job = msgspec.structs.replace(job, sources=(SourceSettings("0", "", 2_400_000_000),))
    state, events, recorder = create_initial_state(job), deque(), ItemRecorder(0)
    planner = Planner(job, state, 1, lambda _, event: events.append(event))
    sequencer = Sequencer(
        job, state, range(split_count), lambda e: planner.handle_event(0, e), recorder=recorder
    )
    seconds, sizes, generator, checksums = Counter(), Counter(), np.random.default_rng(0), b""
    recorder.add_items = _add_cpu_time(seconds, "owners")(recorder.add_items)
    builder = SegmentBuilder(log := StepLog("0-0", job, state))
    segment_count = SNAPSHOT_INTERVAL if batch_size < 10_000 else 2
    for _ in range(segment_count):
        stop_step_count = sequencer.builder.step_count + _SEGMENT_STEP_COUNT
        while sequencer.builder.step_count < stop_step_count:
            stop_slot = sequencer.get_required_slot()
            if (demands := sequencer.get_demands(stop_slot)).any():
                results = _create_results(sequencer, demands, mean_length, bad_fraction, generator)
                sequencer.buffer.add_rows(results)
            while events:
                sequencer.handle_event(events.popleft())
            sequencer.advance_rounds(stop_slot)
            while sequencer.builder.steps:
                checksums = sequencer.builder.steps.popleft().item_checksums
        report = recorder.take_report()
        messages = _divide_report(report, state.slot, split_count, owner_count)
        sizes["reports"] += sum(map(len, messages))
        decoder = msgspec.msgpack.Decoder(SlotReport)
        with _add_cpu_time(seconds, "coordinator"):
            for owner, message in enumerate(messages):
                builder.add_report(owner, decoder.decode(message))
            segment = builder.create_segment(report.stop_item, planner.confirmed_round, [])
            sizes["segments"] += len(encode_object(msgspec.structs.replace(segment, snapshot=None)))
            log.add_segment(segment)
    with _add_cpu_time(seconds, "checksums"):
        assert log.get_checksums(0, log.head_item)[-batch_size:].tobytes() == checksums
    for item_number in generator.integers(0, log.head_item, 10).tolist():
        with _add_cpu_time(seconds, "states"):
            log.create_state(item_number, 0)
    cursors = sequencer.builder.boundary.cursors.list_cursors()
    assert log.create_state(log.head_item, 0).cursors == cursors
    snapshot_bytes = len(encode_object(log.create_snapshot()))
    segment_bytes = sizes["segments"] / segment_count + snapshot_bytes / SNAPSHOT_INTERVAL
    step_count = sequencer.builder.step_count
    values = (
        segment_bytes / (log.head_item / segment_count),
        snapshot_bytes / 1e3,
        segment_bytes * segment_count / step_count * _WEEK_STEP_COUNT / 1e9,
        sizes["reports"] / step_count / 1e3,
        *(1e3 * seconds[key] / step_count for key in ("owners", "coordinator", "checksums")),
        1e3 * seconds["states"] / 10,
    )
    return [name, *map(format_number, values)]


def _run_loader(arguments: dict, mode: str, step_count: int, start_outage=None) -> tuple:
    """Return the seconds to the first batch, and the later waits. `mode` selects the design."""
    start_time, waits = time.monotonic(), []
    with (
        patch.object(StepLogWriter, "start") if mode == "no log" else nullcontext(),
        Loader(**arguments) as loader,
    ):
        for batch in itertools.islice(loader, step_count):
            if mode == "gate":
                _ = batch.next_position
            waits.append(time.monotonic() - start_time)
            if start_outage and len(waits) == 30:
                start_outage()
            time.sleep(_STEP_SECONDS if start_outage else 0)
            start_time = time.monotonic()
        loader.save_checkpoint(after_batch=batch).result()
    return waits[0], sum(waits[1:])


def measure_store(outage_seconds: float) -> list:
    """The data is local, so that only the checkpoint location has the latency and the outage."""
    results = {mode: [] for mode in ("no log", "log", "gate")}
    with (
        tempfile.TemporaryDirectory() as directory,
        run_minio_server() as server,
        run_fault_proxy(bucket := server.create_bucket()) as proxy,
    ):
        index_location = create_corpus(Path(directory), 200_000, range(0, 200_000, 500))
        for repeat, mode in itertools.product(range(3), results):
            proxy.set_faults(latency_seconds=0.03)
            arguments = {
                "index_location": index_location,
                "global_batch_size": 64,
                "checkpoint_location": f"{bucket.url}/{repeat}-{mode.replace(' ', '-')}",
                "options": LoaderOptions(storage=proxy.bucket.get_options()),
            }
            first_seconds, wait_seconds = _run_loader(arguments, mode, 1000)
            proxy.clear_requests()
            resume_seconds, _ = _run_loader(arguments, mode, 1)
            request_count = sum("/step-log/" in r.path for r in proxy.get_requests())
            fault = {"failure": "unavailable", "failure_seconds": outage_seconds}
            step_count = 32 + int(outage_seconds / _STEP_SECONDS)
            stall_seconds = np.nan
            if not repeat:  # The fast run above has logged 1,000 steps ahead.
                arguments["checkpoint_location"] += "-outage"
                _, stall_seconds = _run_loader(
                    arguments, mode, step_count, lambda fault=fault: proxy.set_faults(**fault)
                )
            results[mode].append(
                (first_seconds, resume_seconds, request_count, wait_seconds, stall_seconds)
            )
    return [
        [mode, *map(format_range, np.array(rows).T[:-1]), format_number(rows[0][-1])]
        for mode, rows in results.items()
    ]


def _has_even_id(row: dict) -> bool:
    return row["id"] % 2 == 0


def measure_rows() -> list:
    """A `read_only` loader sends no reports. One process does all the work of either."""
    rows, options = [], LoaderOptions(transform=TransformOptions(process_count=0))
    with tempfile.TemporaryDirectory() as directory:
        index_location = create_corpus(Path(directory), row_count := 1_500_000)
        for batch_size, row_filter in ((32, None), (250_000, None), (2048, _has_even_id)):
            seconds = {True: [], False: []}
            for repeat, read_only in itertools.product(range(3), seconds):
                start_time = time.process_time()
                with Loader(
                    Source(index_location, filter=row_filter),
                    global_batch_size=batch_size,
                    checkpoint_location=Path(directory, f"job-{batch_size}-{repeat}"),
                    read_only=read_only,
                    options=options,
                ) as loader:
                    count = sum(len(batch.rows) for batch in loader)
                assert count == row_count // (2 if row_filter else 1)
                seconds[read_only].append((time.process_time() - start_time) / row_count * 1e9)
            rows.append([batch_size, bool(row_filter), *map(format_range, seconds.values())])
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("part", choices=["format", "rows", "store"])
    parser.add_argument("cases", nargs="*", default=list(_CASES))
    parser.add_argument("--outage-seconds", type=float, default=60)
    arguments = parser.parse_args()
    if arguments.part == "format":
        header = ["Case", "Bytes an item", "Snapshot, kB", "GB a week", "Reports, kB a step"]
        header += [f"{name}, ms a step" for name in ("Owners", "Coordinator", "Checksums")]
        rows = map(measure_format, arguments.cases)
        print_table("Format, at 0.5 s a step", [*header, "create_state, ms"], rows)
    elif arguments.part == "rows":
        header = ["Batch size", "Filter", "Without the log", "With the log"]
        print_table("CPU ns for a row of 15 bytes", header, measure_rows())
    else:
        header = ["Design", "First batch, s", "After a resume, s", "Log requests of that resume"]
        header += ["Waits in 1,000 steps without compute, s", "Waits during the outage, s"]
        print_table("Store", header, measure_store(arguments.outage_seconds))


if __name__ == "__main__":
    main()
