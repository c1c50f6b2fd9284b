"""Indexes and reads randomly damaged files.

Usage: python -m tests.formats.columnar.fuzzing FIRST_SEED COUNT

A case passes if indexing raises `DataError`, or if every block that it accepts can be decoded.
"""

import collections
import faulthandler
import json
import logging
import os
import random
import resource
import sys
import tempfile
from functools import partial
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from exactstream.errors import DataError
from tests.support import columnar_files as files

ADDRESS_SPACE_BYTES = 4 << 30
CASE_TIMEOUT_SECONDS = 60


def create_samples(directory):
    texts, tokens = files.create_text_table(200, 500), files.create_token_table(200, 100)
    nested = pa.table({"rows": [[row, None] for row in texts[:40].to_pylist()]})
    write_plain = partial(pq.write_table, compression="none", data_page_size=500)
    writers = [
        ("a.parquet", pq.write_table),
        ("a.parquet", partial(write_plain, write_batch_size=20, use_dictionary=False)),
        ("a.parquet", partial(write_plain, row_group_size=50, data_page_version="2.0")),
        ("a.arrow", partial(files.write_arrow, batch_rows=10)),
        ("a.arrow", partial(files.write_arrow, new_writer=pa.ipc.new_file)),
        ("a.arrow", partial(files.write_arrow, batch_rows=50, compression="lz4")),
    ]
    for table in (texts, tokens, nested):
        for name, write_table in writers:
            write_table(table, directory / name)
            yield name, (directory / name).read_bytes()


def mutate_bytes(original, generator):
    data = bytearray(original)
    for _ in range(generator.choice([1, 1, 2, 8])):
        # Most metadata is at the start or the end.
        start, stop = generator.choice([(0, len(data)), (0, 1200), (-1200, 0)])
        offset = generator.randrange(start, stop) % len(data)
        flipped = bytes([data[offset] ^ 1 << generator.randrange(8)])
        patch = generator.choice([flipped, flipped, b"\xff" * 5, bytes(4), generator.randbytes(3)])
        data[offset : offset + len(patch)] = patch
    return data


def run_case(path):
    try:
        summary = files.index_file(path, allow_damaged=True, block_bytes=4096)
    except DataError:
        return "refused"
    result = files.read_index(summary.index_location)
    assert [i for i, row in enumerate(result.rows) if row is None] == sorted(result.errors)
    return "damaged" if summary.damaged_files else "accepted"


def main(first_seed, case_count):
    resource.setrlimit(resource.RLIMIT_AS, (ADDRESS_SPACE_BYTES, ADDRESS_SPACE_BYTES))
    os.fsync = lambda descriptor: None  # Durability is irrelevant here, and takes most of the time.
    logging.disable()
    outcomes = collections.Counter()
    with tempfile.TemporaryDirectory() as directory:
        samples = list(create_samples(Path(directory)))
    for seed in range(first_seed, first_seed + case_count):
        print(f"seed {seed}", file=sys.stderr)
        faulthandler.dump_traceback_later(CASE_TIMEOUT_SECONDS, exit=True)
        name, data = samples[seed % len(samples)]
        with tempfile.TemporaryDirectory() as directory:
            Path(directory, name).write_bytes(mutate_bytes(data, random.Random(seed)))
            outcomes[run_case(Path(directory, name))] += 1
    print(json.dumps(outcomes))


if __name__ == "__main__":
    faulthandler.enable()
    main(*map(int, sys.argv[1:]))
