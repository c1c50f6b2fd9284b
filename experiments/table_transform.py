"""Compare a `TableTransform` with a batched `TransformFactory`, both with the GPT-2 tokenizer."""

import sys
import time
from itertools import islice

import numpy as np
import pyarrow as pa

from benchmarks.harness.transforms import download_tokenizer, load_tokenizer
from benchmarks.trials.throughput import CpuClock
from exactstream import Loader, LoaderOptions, TableTransform, TransformFactory, TransformOptions

ROW_LENGTH = 128
SCHEMA = pa.schema({"text": pa.string()})
RESULT_SCHEMA = pa.schema({"ids": pa.list_(pa.int32(), ROW_LENGTH)})


def create_tokenizer(path: str, uses_tables: bool):
    tokenizer = load_tokenizer(path)
    tokenizer.enable_padding(length=ROW_LENGTH)
    tokenizer.enable_truncation(ROW_LENGTH)

    def tokenize_texts(texts: list[str]) -> np.ndarray:
        return np.array([encoding.ids for encoding in tokenizer.encode_batch_fast(texts)], np.int32)

    def tokenize_table(table: pa.Table) -> dict:
        ids = tokenize_texts(table["text"].to_pylist())
        return {"ids": pa.FixedSizeListArray.from_arrays(ids.ravel(), ROW_LENGTH)}

    if uses_tables:
        return tokenize_table
    return lambda rows: tokenize_texts([row["text"] for row in rows])


def measure_rows(index_location: str, uses_tables: bool) -> str:
    from experiments.table_transform import create_tokenizer  # A factory must be importable.

    transform = TransformFactory(create_tokenizer, download_tokenizer(), uses_tables)
    if uses_tables:
        transform = TableTransform(SCHEMA, transform, RESULT_SCHEMA)
    options = TransformOptions(process_count=1, batch_size=None if uses_tables else 256)
    with Loader(
        index_location,
        global_batch_size=256,
        transform=transform,
        options=LoaderOptions(transform=options),
    ) as loader:
        clock, checksum = CpuClock(), 0
        next(loader)
        start_seconds, trainer_seconds = clock.read_seconds(), time.process_time()
        for batch in islice(loader, 300):
            if uses_tables:
                ids = batch.table["ids"].combine_chunks().flatten().to_numpy()
            else:
                ids = np.stack(batch.rows)
            checksum += int(ids.sum())
        seconds = clock.read_seconds() - start_seconds, time.process_time() - trainer_seconds
    total, trainer = (value / (300 * 256) * 1e6 for value in seconds)
    return f"{uses_tables=}: {total:.0f} CPU us a row, {trainer:.1f} in the trainer, {checksum=}"


if __name__ == "__main__":
    for _ in range(3):
        for uses_tables in (False, True):
            print(measure_rows(sys.argv[1], uses_tables), flush=True)
