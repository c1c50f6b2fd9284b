"""Rows of 1,024 random tokens in each loader's format. A row starts with its ID."""

import json

import numpy as np
import pyarrow
import pyarrow.parquet

from benchmarks.harness.checks import check_answer
from exactstream import TokenFileOptions, build_index

BATCH_SIZE = 256
ROW_LENGTH = 1024
SHARD_COUNT = 16


def create_corpus(directory, row_count):
    from array_record.python.array_record_module import ArrayRecordWriter

    generator, last_tokens = np.random.default_rng(0), []
    for name in ("npy", "parquet", "array_record"):
        (directory / name).mkdir()
    for shard, row_ids in enumerate(np.split(np.arange(row_count), SHARD_COUNT)):
        tokens = generator.integers(50_000, size=(len(row_ids), ROW_LENGTH), dtype=np.int32)
        tokens[:, 0] = row_ids
        last_tokens += tokens[:, -1].tolist()
        np.save(directory / f"npy/{shard:02d}.npy", tokens)
        column = pyarrow.FixedShapeTensorArray.from_numpy_ndarray(tokens)
        table = pyarrow.table({"token_ids": column})
        path = directory / f"parquet/{shard:02d}.parquet"
        pyarrow.parquet.write_table(table, path, 4096, compression="none", use_dictionary=False)
        path = directory / f"array_record/{shard:02d}.array_record"
        writer = ArrayRecordWriter(str(path), "group_size:1,uncompressed")
        for row in tokens:
            writer.write(row.tobytes())
        writer.close()
    (directory / "last-tokens.json").write_text(json.dumps(last_tokens))
    build_index(directory / "npy", directory / "index", token_files=TokenFileOptions(dtype="int32"))


def check_epoch(directory, row_ends):
    """`row_ends` has the first and the last token of each delivered row."""
    last_tokens = json.loads((directory / "last-tokens.json").read_text())
    check_answer(sorted(map(tuple, row_ends)) == list(enumerate(last_tokens)), "every row once")
