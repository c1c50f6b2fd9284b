"""What the exchange costs a trainer and the coordinator. Run `python -m benchmarks.exchange`.

The first table has real workers on this machine, whose transform costs nothing. Each run checks
that the ranks together have received every token of each step. The second table has the
coordinator's CPU time for the reports, plans and acks of one step, without sockets.
"""

import argparse
import multiprocessing
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import islice
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.harness.report import format_number, print_table
from exactstream import BalanceOptions, Loader, PackedCollator, PackingOptions, build_index
from exactstream.assignment.records import create_packed_records
from exactstream.coordination.channel import Envelope, decode_frame, encode_frame
from exactstream.exchange.messages import ItemAck, ItemReport, StepReport
from exactstream.exchange.planner import ExchangePlanner
from exactstream.options import create_balance_settings
from exactstream.order.ragged import number_occurrences

SEQUENCE_LENGTH = 4096
ATTENTION_COST = 1 / 61_035
FRAGMENTS = BalanceOptions(unit="fragment", attention_cost=ATTENTION_COST)
CASES = {
    "nothing moves": {},
    "a quarter of the ranks own all splits": {"split_fraction": 0.25},
    "sequences by cost": {"balance": BalanceOptions(attention_cost=ATTENTION_COST)},
    "fragments": {"balance": FRAGMENTS},
}
WARMUP_STEP_COUNT = 20
STEPS_PER_MESSAGE = 5


def draw_lengths(mean_length: int, count: int) -> np.ndarray:
    sigma = 1.2
    lengths = np.random.default_rng(0).lognormal(np.log(mean_length) - sigma**2 / 2, sigma, count)
    return lengths.astype(np.int64) + 1


def create_tokens(row: dict) -> np.ndarray:
    return np.full(row["length"], 2, np.int32)


def run_rank(arguments: dict, step_count: int, step_seconds: float, rank: int) -> tuple:
    with Loader(**arguments, rank=rank) as loader:
        batches, token_counts = iter(loader), []
        for _ in islice(batches, WARMUP_STEP_COUNT):
            time.sleep(step_seconds)
        before, start_time = loader.get_metrics(), time.monotonic()
        for batch in islice(batches, step_count):
            token_counts.append(batch.collated["input_ids"].size)
            time.sleep(step_seconds)
        after, seconds = loader.get_metrics(), time.monotonic() - start_time
    names = ("background_cpu_seconds", "stall_seconds", "received_byte_count")
    return token_counts, seconds, *(getattr(after, n) - getattr(before, n) for n in names)


def measure_workers(directory: Path, case: dict, options: argparse.Namespace) -> list[str]:
    world_size, batch_size = options.workers, 2 * options.workers
    split_count = int(world_size * case["split_fraction"]) if "split_fraction" in case else None
    arguments = {
        "index_location": directory / "index",
        "checkpoint_location": tempfile.mkdtemp(dir=directory),
        "global_batch_size": batch_size,
        "world_size": world_size,
        "split_count": split_count or batch_size,
        "transform": create_tokens,
        "packing": PackingOptions(SEQUENCE_LENGTH, 1),
        "collate": PackedCollator(shift_labels=True, return_tensors="np"),
        "balance": case.get("balance"),
    }
    with ProcessPoolExecutor(world_size, multiprocessing.get_context("spawn")) as executor:
        run = partial(run_rank, arguments, options.steps, options.step_seconds)
        token_counts, *totals = zip(*executor.map(run, range(world_size)), strict=True)
    assert (np.sum(token_counts, axis=0) == batch_size * SEQUENCE_LENGTH).all()
    seconds, cpu_seconds, wait_seconds, byte_count = np.mean(totals, axis=1) / options.steps
    values = (1e3 * seconds, 1e3 * cpu_seconds, 1e3 * wait_seconds, byte_count / 1e3)
    return list(map(format_number, values))


def measure_coordinator(world_size: int, mean_length: int) -> str:
    slot_count = 2 * world_size
    token_count = slot_count * SEQUENCE_LENGTH
    ends = draw_lengths(mean_length, 2 * token_count // mean_length).cumsum()
    ends = np.union1d(ends[ends < token_count], np.arange(slot_count + 1) * SEQUENCE_LENGTH)
    slots, balance = (ends[1:] - 1) // SEQUENCE_LENGTH, create_balance_settings(FRAGMENTS)
    records = create_packed_records(
        slots, number_occurrences(slots), np.diff(ends), SEQUENCE_LENGTH, balance
    )
    records = records[np.argsort(slots % world_size, kind="stable")]
    parts = np.split(records, np.bincount(slots % world_size).cumsum()[:-1])
    planner = ExchangePlanner(
        balance, slot_count, world_size, 1, lambda _, m: encode_frame(Envelope(0, 0, m))
    )
    for start in range(0, 3 * STEPS_PER_MESSAGE, STEPS_PER_MESSAGE):  # The last one counts.
        steps = range(start, start + STEPS_PER_MESSAGE)
        reports = [
            ItemReport(("10.0.0.1", 1), [StepReport(s, p.tobytes()) for s in steps]) for p in parts
        ]
        messages = [*reports, *[ItemAck(steps.stop)] * world_size]
        frames = [encode_frame(Envelope(0, 0, message)) for message in messages]
        start_time = time.process_time()
        for index, frame in enumerate(frames):
            planner.handle_message(index % world_size, decode_frame(frame).message)
    return format_number(1e3 * (time.process_time() - start_time) / STEPS_PER_MESSAGE)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--step-seconds", type=float, default=0.05)
    parser.add_argument("--mean-lengths", type=int, nargs="+", default=[4175, 200])
    options = parser.parse_args()
    os.environ["EXACTSTREAM_HOST"] = "127.0.0.1"
    token_count = (options.steps + 200) * 2 * options.workers * SEQUENCE_LENGTH
    rows = []
    for mean_length in options.mean_lengths:
        with tempfile.TemporaryDirectory() as name:
            (data_directory := Path(name, "data")).mkdir()
            lengths = draw_lengths(mean_length, 2 * token_count // mean_length).tolist()
            data = msgspec.json.Encoder().encode_lines({"length": length} for length in lengths)
            (data_directory / "rows.jsonl").write_bytes(data)
            build_index(data_directory, Path(name, "index"))
            for case_name, case in CASES.items():
                rows.append([case_name, mean_length, *measure_workers(Path(name), case, options)])
    header = ["Case", "Mean tokens", "Step, ms", "Trainer's CPU, ms", "Wait, ms", "Received, kB"]
    print_table(f"One step of one of {options.workers} workers", header, rows)
    rows = [
        [world_size, *(measure_coordinator(world_size, n) for n in options.mean_lengths)]
        for world_size in (64, 1024, 16_384)
    ]
    header = ["Workers", *(f"{length} tokens, ms" for length in options.mean_lengths)]
    print_table("The coordinator's CPU time for a step of fragments", header, rows)


if __name__ == "__main__":
    main()
