"""Measures a takedown from one group of 64 files, at several zstd levels for the rewritten blocks.

Usage: python -m experiments.copy_takedown POOL_DIRECTORY CORPUS BLOCK_KIB

The arguments are those of `copy_encodings.py`. Every remaining row is checked.
"""

import shutil
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import zstandard

from benchmarks.reference_job.corpus import DocumentPool
from exactstream import Loader, Source, build_index, remove_file_copies
from exactstream.index.shuffled import blocks, tombstones
from experiments.copy_encodings import FILE_COUNT, create_rows

ERASED_PATH = "00.jsonl.zst"


def main(directory, pool_directory, corpus_name, block_kib):
    rows = create_rows(DocumentPool(Path(pool_directory)), corpus_name)
    (data_location := directory / "data").mkdir()
    file_row_count = -(-len(rows) // FILE_COUNT)
    for number in range(FILE_COUNT):
        text = msgspec.json.Encoder().encode_lines(rows[number * file_row_count :][:file_row_count])
        (data_location / f"{number:02}.jsonl.zst").write_bytes(zstandard.compress(text))
    summary = build_index(
        data_location, directory / "index", always_copy=True, block_bytes=int(block_kib) << 10
    )
    replace_block, overflows = blocks.replace_block, []

    def count_overflow(file, start, old_block, new_block):
        overflows.append(len(new_block) > len(old_block))
        replace_block(file, start, old_block, new_block)

    blocks.replace_block = count_overflow
    for level in [3, 5, 9] * 3:
        location = shutil.copytree(directory / "index", directory / "erased")
        tombstones._COMPRESSION_LEVEL, start_time = level, time.process_time()
        remove_file_copies(location, [ERASED_PATH])
        seconds_per_gb = (time.process_time() - start_time) / summary.decoded_byte_count * 1e9
        print(
            f"level {level}: {seconds_per_gb:.1f} CPU s/GB, {len(overflows)} of "
            f"{summary.block_count} blocks rewritten, {sum(overflows)} too large"
        )
        with Loader(Source(location, excluded_paths=[ERASED_PATH]), global_batch_size=64) as loader:
            delivered_rows = [row for batch in loader for row in batch.rows]
        assert sorted(delivered_rows, key=lambda row: row["uid"]) == rows[file_row_count:]
        shutil.rmtree(location)
        overflows.clear()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        main(Path(temporary_directory), *sys.argv[1:])
