"""Compares ways to get a group's rows from the scan to the shuffle, as bare loops without storage.

Run: python -m experiments.copy_without_staging DIRECTORY

DIRECTORY holds single-frame zstd JSON Lines files, such as those of `benchmarks.indexing_cost`.
Each design splits the files into lines once, and then parses, shuffles and compresses them in 64
parts. "none" stages nothing: it decompresses all files again side by side, so one process must copy
the whole group, with a zstd window per file. See journal/indexing-cost.md.
"""

import sys
import time
from collections import defaultdict
from io import BufferedReader, BytesIO
from itertools import islice, pairwise
from pathlib import Path

import cramjam
import msgspec
import numpy as np
import zstandard
from jiter import from_json

from benchmarks.harness.report import format_range, print_table
from exactstream.index.shuffled.blocks import create_compressor

PART_COUNT = 64
BLOCK_ROW_COUNT = 512
CODECS = {
    "zstd level 1": (zstandard.ZstdCompressor(1).compress, zstandard.ZstdDecompressor().decompress),
    "LZ4": (cramjam.lz4.compress_block, cramjam.lz4.decompress_block),
    "none": None,
}


def iterate_blocks(path):
    with BufferedReader(zstandard.open(path)) as file:
        while text := file.read(64 << 10) + file.readline():
            yield text


def copy_files(paths, codec):
    """Return the CPU seconds per decoded GB, and the staged bytes."""
    start_seconds, readers = time.process_time(), []
    row_count = byte_count = staged_byte_count = 0
    for path in paths:
        staged = []
        for text in iterate_blocks(path):
            row_count += len(BytesIO(text).readlines())
            byte_count += len(text)
            staged.append(bytes(memoryview(codec[0](text))) if codec else b"")
        staged_byte_count += sum(map(len, staged))
        readers.append((map(codec[1], staged) if codec else iterate_blocks(path), len(staged)))
    compressor, encode_row = create_compressor(), msgspec.msgpack.Encoder().encode
    for part in range(PART_COUNT):
        rows = []
        for blocks, block_count in readers:
            for text in islice(blocks, -(-block_count // PART_COUNT)):
                rows += map(encode_row, map(from_json, BytesIO(text).readlines()))
        order = np.random.default_rng(part).permutation(len(rows)).tolist()
        for start, stop in pairwise([*range(0, len(rows), BLOCK_ROW_COUNT), len(rows)]):
            compressor.compress(b"".join(map(rows.__getitem__, order[start:stop])))
        row_count -= len(rows)
    assert row_count == 0
    return (time.process_time() - start_seconds) / byte_count * 1e9, staged_byte_count


def main():
    paths, results = sorted(Path(sys.argv[1]).glob("*.zst")), defaultdict(list)
    for name in [*CODECS] * 3:
        results[name].append(copy_files(paths, CODECS[name]))
    size = sum(path.stat().st_size for path in paths)
    rows = [
        [name, format_range([run[0] for run in runs]), f"{runs[0][1] / size:.2f}"]
        for name, runs in results.items()
    ]
    print_table("Staging", ["Codec", "CPU s/GB", "Staged / files"], rows)


if __name__ == "__main__":
    main()
