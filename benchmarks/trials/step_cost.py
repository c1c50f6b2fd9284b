"""Runs a training loop, and measures how long its thread does anything but train.

The added time of a step is its wall time minus the CPU time of its PyTorch calls. It thus includes
the loader's calls, freeing the batch, and every wait for the GIL or for a core. Unlike a comparison
of step times, it does not depend on the speed of the core, which varies by far more than 0.1%.
"""

import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import cycle, repeat
from pathlib import Path

import msgspec
import numpy as np
import torch

from benchmarks.harness.checks import check_answer
from benchmarks.harness.transforms import create_transform
from benchmarks.reference_job.job import CHECKPOINT_INTERVAL, SEPARATOR_TOKEN_ID, SEQUENCE_LENGTH
from exactstream import Loader, LoaderOptions, PackingOptions, TransformFactory, TransformOptions

STEP_SECONDS = 0.5
SEQUENCES_PER_STEP = 2
_EARLY_STEP_COUNT = 32
_MIN_WAIT_SECONDS = 0.05  # A longer `next()` has waited for data.


class _PackedDataset(torch.utils.data.IterableDataset):
    """Reads rows in a random order, and packs them."""

    def __init__(self, data_path: str, transform: Callable, seed: int) -> None:
        self._lines = Path(data_path).read_bytes().splitlines()
        self._row_ids = np.random.default_rng(seed).permutation(len(self._lines))
        self._transform = transform

    def __iter__(self) -> Iterator[tuple[np.ndarray, int]]:
        worker, token_ids = torch.utils.data.get_worker_info(), np.empty(0, np.int32)
        token_count = SEQUENCES_PER_STEP * SEQUENCE_LENGTH
        for row_id in cycle(self._row_ids[worker.id :: worker.num_workers].tolist()):
            row_tokens = self._transform(msgspec.json.decode(self._lines[row_id]))
            token_ids = np.concatenate([token_ids, row_tokens, [SEPARATOR_TOKEN_ID]], dtype="i4")
            while len(token_ids) >= token_count:
                # An array costs the trainer less than a tensor, whose memory arrives by a socket.
                yield token_ids[:token_count].reshape(SEQUENCES_PER_STEP, -1), row_id
                token_ids = token_ids[token_count:]


def _create_training_step(step_seconds: float) -> Callable[[], None]:
    """Each of its many small operations releases the GIL, as a kernel launch does."""
    torch.set_num_threads(1)
    model = torch.nn.Sequential(*(torch.nn.Linear(32, 32) for _ in range(8)))
    inputs = torch.randn(8, 32)

    def run_step() -> None:
        deadline = time.thread_time() + step_seconds
        while time.thread_time() < deadline:
            model(inputs).sum().backward()

    run_step()
    return run_step


def _run_loop(
    batches: Iterator,
    run_step: Callable,
    step_count: int,
    step_seconds: float,
    loader: Loader | None,
):
    """Return lists of durations in seconds, and a summary of each batch."""
    seconds, summaries, futures = defaultdict(list, save=[]), [], []
    checkpoint_interval = round(CHECKPOINT_INTERVAL * STEP_SECONDS / step_seconds)
    batch = next(batches)
    other_threads_seconds = time.process_time() - time.thread_time()
    for step in range(1, step_count + 1):
        start_time, start_cpu_time = time.perf_counter(), time.thread_time()
        start_process_time = time.process_time()
        run_step()
        summaries.append(_summarize_batch(batch) if loader else batch)
        training_seconds = time.thread_time() - start_cpu_time
        if loader and step % checkpoint_interval == 0:
            call_time = time.perf_counter()
            futures.append(loader.save_checkpoint({"step": step}, after_batch=batch))
            seconds["save"].append(time.perf_counter() - call_time)
        call_time = time.perf_counter()
        batch = next(batches)
        stop_time = time.perf_counter()
        seconds["cpu"].append(time.process_time() - start_process_time - training_seconds)
        seconds["next"].append(stop_time - call_time)
        seconds["added"].append(stop_time - start_time - training_seconds)
    background_seconds = time.process_time() - time.thread_time() - other_threads_seconds
    waits = [duration * (duration > _MIN_WAIT_SECONDS) for duration in seconds["next"]]
    for index, wait_seconds in enumerate(waits[:_EARLY_STEP_COUNT]):
        seconds["added"][index] -= wait_seconds
    seconds |= {
        "step": step_seconds,
        "background": background_seconds / step_count,
        "early_waits": sum(waits[:_EARLY_STEP_COUNT]),
        "later_waits": sum(waits[_EARLY_STEP_COUNT:]),
    }
    saved_steps = [future.result().step for future in futures]
    expected_steps = range(checkpoint_interval, step_count + 1, checkpoint_interval)
    check_answer(not loader or saved_steps == list(expected_steps), "all checkpoints")
    return seconds, summaries


def _summarize_batch(batch) -> list[tuple[int, int, object]]:
    """Return the row ID, the offset and the content of each row or fragment."""
    if batch.rows and isinstance(batch.rows[0], dict):
        return [(i, 0, hash(row["text"])) for i, row in zip(batch.row_ids, batch.rows, strict=True)]
    fragments = []
    for sequence in batch.rows:
        parts = np.split(sequence.token_ids.copy(), sequence.document_boundaries[1:])[:-1]
        fragments += zip(sequence.row_ids, sequence.token_offsets, parts, strict=True)
    return fragments


def _check_fragments(fragments: list, rows: dict[int, dict], transform: Callable | None) -> None:
    if transform is None:
        check_answer(all(hash(rows[i]["text"]) == h for i, _, h in fragments), "each row's text")
        return
    tokens = {row_id: np.append(transform(row), SEPARATOR_TOKEN_ID) for row_id, row in rows.items()}
    for row_id, offset, part in fragments:
        expected = tokens[row_id][offset : offset + len(part)]
        check_answer(np.array_equal(expected, part), "each fragment's tokens")


def measure_steps(
    data_path: str,
    tokenizer_path: str,
    step_count: int,
    seed: int,
    source: str = "exactstream",
    transform_name: str | None = None,
    world_size: int = 1,
    step_seconds: float = STEP_SECONDS,
    sleeps: bool = False,
    is_factory: bool = False,
    process_count: int | None = None,
    wrap_transform: Callable = lambda transform: transform,
    **loader_arguments,
) -> dict:
    run_step = (lambda: time.sleep(step_seconds)) if sleeps else _create_training_step(step_seconds)
    transform = create_transform(transform_name, tokenizer_path) if transform_name else None
    if source == "none":
        return _run_loop(repeat(None), run_step, step_count, step_seconds, None)[0] | {
            "max_row_length": 0
        }
    fragments = []
    if source == "DataLoader":
        dataset = _PackedDataset(data_path, transform, seed)
        batches = torch.utils.data.DataLoader(
            dataset, batch_size=None, num_workers=2, prefetch_factor=16, collate_fn=tuple
        )
        seconds, summaries = _run_loop(iter(batches), run_step, step_count, step_seconds, None)
        row_ids = {row_id for _, row_id in summaries}
    else:
        factory = TransformFactory(create_transform, transform_name, tokenizer_path)
        with Loader(
            global_batch_size=SEQUENCES_PER_STEP * world_size,
            seed=seed,
            epoch_count=None,
            world_size=world_size,
            transform=factory if is_factory else wrap_transform(transform),
            options=LoaderOptions(transform=TransformOptions(process_count=process_count)),
            packing=PackingOptions(SEQUENCE_LENGTH, SEPARATOR_TOKEN_ID) if transform else None,
            **loader_arguments,
        ) as loader:
            seconds, summaries = _run_loop(iter(loader), run_step, step_count, step_seconds, loader)
        fragments = [fragment for summary in summaries for fragment in summary]
        row_ids = {row_id for row_id, _, _ in fragments}
    lines = Path(data_path).read_bytes().splitlines()
    rows = {row_id: msgspec.json.decode(lines[row_id]) for row_id in row_ids}
    if fragments:
        _check_fragments(fragments, rows, transform)
    return seconds | {"max_row_length": max(len(row["text"]) for row in rows.values())}
