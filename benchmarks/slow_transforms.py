"""Measure resumes whose transform is too slow for one core, or meets very long rows.

Four lock-step workers read local files, and a step takes 0.5 s. Transform costs are sleeps.
"""

import argparse
import json
import logging
import multiprocessing
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.harness.checks import check_answer
from benchmarks.harness.transforms import create_sleeping_tokenizer
from exactstream import (
    Loader,
    LoaderOptions,
    PackingOptions,
    Source,
    TransformFactory,
    TransformOptions,
    build_index,
)

_WORLD_SIZE, _STEP_SECONDS, _SAVED_STEP_COUNT = 4, 0.5, 4
_BOOK_BYTES = 5_000_000
# The batch size, the steps, the seconds per row and per MB, the books' weight, and the pool.
CASES = {
    "shrink": (680, 50, 0.0039, 0, 0, None),  # The transform needs 1.33 cores.
    "shrink-pool": (680, 50, 0.0039, 0, 0, 2),
    "expensive-rows": (8, 10, 0.2, 0, 0, None),
    "book-source": (64, 30, 0, 1, 1, None),  # No step of the resume has a book's token.
    "book-cursor": (64, 30, 0, 1, 400, None),
}


def open_loader(directory, name, is_timed, **arguments):
    batch_size, _, *costs, book_weight, process_count = CASES[name]
    sources = {"web": Source(directory / "web-index", 10_000)}
    if book_weight:
        sources["books"] = Source(directory / "books-index", book_weight)
    return Loader(
        sources,
        global_batch_size=batch_size,
        transform=TransformFactory(create_sleeping_tokenizer, *(is_timed * cost for cost in costs)),
        packing=PackingOptions(1024, None) if book_weight else None,
        checkpoint_location=directory / name,
        options=LoaderOptions(transform=TransformOptions(process_count=process_count)),
        **arguments,
    )


def run_rank(directory, name, barrier, rank):
    """Return each step's row IDs, and the time from the start to its barrier."""
    logging.disable(logging.WARNING)
    barrier.wait()
    start_time, steps = time.monotonic(), []
    with open_loader(directory, name, True, rank=rank, world_size=_WORLD_SIZE) as loader:
        for _, batch in zip(range(CASES[name][1]), loader, strict=False):
            barrier.wait()
            steps.append((batch.row_ids, time.monotonic() - start_time))
            time.sleep(_STEP_SECONDS)
    return steps


def measure_case(directory, name):
    with open_loader(directory, name, False, rank=0, world_size=1) as loader:
        batches = [next(loader) for _ in range(_SAVED_STEP_COUNT + CASES[name][1])]
        loader.save_checkpoint(after_batch=batches[_SAVED_STEP_COUNT - 1]).result()
    context = multiprocessing.get_context("spawn")
    with context.Manager() as manager, ProcessPoolExecutor(_WORLD_SIZE, context) as executor:
        arguments = (directory, name, manager.Barrier(_WORLD_SIZE))
        futures = [executor.submit(run_rank, *arguments, rank) for rank in range(_WORLD_SIZE)]
        steps = list(zip(*(future.result() for future in futures), strict=True))
    for batch, ranks in zip(batches[_SAVED_STEP_COUNT:], steps, strict=True):
        row_ids = sorted(row_id for rank_ids, _ in ranks for row_id in rank_ids)
        check_answer(row_ids == sorted(batch.row_ids), "the rows of an uninterrupted run")
    times = np.array([ranks[0][1] for ranks in steps])
    durations = np.diff(times)
    print(
        f"{name}: first step {times[0]:.2f} s, later steps {durations.mean():.3f} s, "
        f"slowest {durations.max():.2f} s, last 20 {durations[-20:].mean():.3f} s"
    )


def create_source(directory, name, sizes):
    (directory / name).mkdir()
    lines = (json.dumps({"uid": uid, "text": "x" * size}) + "\n" for uid, size in enumerate(sizes))
    (directory / name / "rows.jsonl").write_text("".join(lines))
    build_index(directory / name, directory / f"{name}-index")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    os.environ["EXACTSTREAM_HOST"] = "127.0.0.1"
    with tempfile.TemporaryDirectory() as path:
        sizes = np.random.default_rng(0).lognormal(-0.5, 1, 60_000) * 1000 + 8
        create_source(Path(path), "web", sizes.astype(int).tolist())
        create_source(Path(path), "books", [_BOOK_BYTES] * 12)
        for case in parser.parse_args().cases:
            measure_case(Path(path), case)
