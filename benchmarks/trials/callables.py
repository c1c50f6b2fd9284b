"""Resumes a packed job in a process that has imported PyTorch, and reads with a cheap transform."""

import time
from importlib import import_module
from itertools import islice
from pathlib import Path

import numpy as np
import psutil

from benchmarks.harness.checks import check_answer
from benchmarks.harness.transforms import create_transform
from benchmarks.reference_job.job import SEPARATOR_TOKEN_ID, SEQUENCE_LENGTH
from exactstream import Loader, LoaderOptions, PackingOptions, TransformFactory, TransformOptions

_EXPECTED_NAME = "expected.npy"


def _open_loader(
    tokenizer_path: str, is_factory: bool = False, process_count: int | None = None, **arguments
) -> Loader:
    factory = TransformFactory(create_transform, "tokenizers 0.23", tokenizer_path)
    return Loader(
        arguments["index_location"],
        checkpoint_location=Path(arguments["checkpoint_location"], "job"),
        global_batch_size=2,
        transform=factory if is_factory else factory.create_transform(),
        packing=PackingOptions(SEQUENCE_LENGTH, SEPARATOR_TOKEN_ID),
        options=LoaderOptions(transform=TransformOptions(process_count=process_count)),
    )


def save_checkpoint(**arguments) -> None:
    with _open_loader(**arguments) as loader:
        *_, batch, next_batch = islice(loader, 4)
        loader.save_checkpoint(after_batch=batch).result()
    token_ids = [sequence.token_ids for sequence in next_batch.rows]
    np.save(Path(arguments["checkpoint_location"], _EXPECTED_NAME), token_ids)


def create_cheap_transform():
    return lambda row: {"length": len(row["text"]), "ids": np.arange(128, dtype=np.int32)}


def measure_rows(
    index_location: str, is_factory: bool = False, process_count: int | None = None
) -> dict:
    factory = TransformFactory(create_cheap_transform)
    with Loader(
        index_location,
        global_batch_size=256,
        transform=factory if is_factory else factory.create_transform(),
        options=LoaderOptions(transform=TransformOptions(process_count=process_count)),
    ) as loader:
        next(loader)
        start_seconds, start_trainer_seconds = _sum_cpu_seconds(), time.process_time()
        row_count = sum(row["ids"][-1] == 127 for batch in loader for row in batch.rows)
        seconds = _sum_cpu_seconds() - start_seconds, time.process_time() - start_trainer_seconds
        check_answer(row_count + 256 == loader.get_metrics().row_count, "each row's result")
    return {"all": seconds[0] / row_count * 1e6, "trainer": seconds[1] / row_count * 1e6}


def _sum_cpu_seconds() -> float:
    processes = [psutil.Process(), *psutil.Process().children(recursive=True)]
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def measure_resume(trainer_bytes: int, **arguments) -> dict:
    import_module("torch")
    weights = [np.ones(1 << 20, np.uint8) for _ in range(trainer_bytes >> 20)]  # No huge pages.
    start_cpu_seconds, start_time = _sum_cpu_seconds(), time.perf_counter()
    loader = _open_loader(**arguments)
    constructor_seconds = time.perf_counter() - start_time
    with loader:
        batch = next(loader)
        seconds = time.perf_counter() - start_time
        cpu_seconds = _sum_cpu_seconds() - start_cpu_seconds
    del weights
    expected = np.load(Path(arguments["checkpoint_location"], _EXPECTED_NAME))
    check_answer(np.array_equal([s.token_ids for s in batch.rows], expected), "the next batch")
    return {"constructor": constructor_seconds, "first_batch": seconds, "cpu": cpu_seconds}
