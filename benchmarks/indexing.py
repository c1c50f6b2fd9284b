"""Indexing speed and index size per format, per-file cost, and the cost of opening an index.

Run: python -m benchmarks.indexing [--directory DIRECTORY] [formats] [files] [open]
"""

import argparse
import json
import random
import shutil
import statistics
import tempfile
import time
from collections import defaultdict
from itertools import product
from pathlib import Path

from benchmarks.harness.checks import check_answer
from benchmarks.harness.corpus import Corpus
from benchmarks.harness.report import format_number, format_range, print_table
from benchmarks.readers.common import LINKED_SHARD_ROW_COUNT, link_shards
from exactstream import build_index
from exactstream.index import open_index

REPEAT_COUNT = 3
PROJECTED_BYTES = 40e12
SAMPLED_BLOCK_COUNT = 100
# Links are scanned once, but make the builder choose the in-place block sizes of a large corpus.
LINK_COUNT = 100
FORMAT_CASES = list(product(["jsonl", "jsonl.gz", "jsonl.zst", "parquet", "arrow"], [False, True]))


def measure_file(path: Path, scratch_directory: Path, prefer_in_place: bool) -> dict[str, float]:
    """Index one file, in which each row's `uid` is its index, and read rows of random blocks."""
    data_directory, index_directory = scratch_directory / "data", scratch_directory / "index"
    data_directory.mkdir()
    link_count = LINK_COUNT if prefer_in_place else 1  # A copy would hold the rows of each link.
    for number in range(link_count):
        (data_directory / f"{number}-{path.name}").symlink_to(path.resolve())
    start_time = time.process_time()
    summary = build_index(
        data_directory,
        index_directory,
        prefer_in_place=prefer_in_place,
        always_copy=not prefer_in_place,
        process_count=1,
    )
    byte_rate = summary.decoded_byte_count / link_count / (time.process_time() - start_time)
    with open_index(index_directory) as index:
        row_ids = random.Random(0).sample(range(index.row_count // link_count), SAMPLED_BLOCK_COUNT)
        start_time = time.process_time()
        check_answer([index.read_row(row_id)["uid"] for row_id in row_ids] == row_ids, "row IDs")
        row_seconds = (time.process_time() - start_time) / len(row_ids)
    shutil.rmtree(data_directory)
    shutil.rmtree(index_directory)
    index_size = summary.table_byte_count + summary.sidecar_byte_count * link_count
    return {
        "MB/s per core": byte_rate / 1e6,
        "Index, % of files": 100 * index_size / summary.data_byte_count,
        "Bytes read / files": index.stored_byte_count / summary.data_byte_count,
        "Block, MB": summary.decoded_byte_count / summary.block_count / 1e6,
        "First row, ms": row_seconds * 1e3,
        "40 TB: core-hours": PROJECTED_BYTES / byte_rate / 3600,
        "40 TB: index GB": PROJECTED_BYTES / summary.decoded_byte_count * index_size / 1e9,
    }


def compare_files(title: str, cases: list[tuple[Path, bool]], scratch_directory: Path) -> None:
    results = defaultdict(list)
    for _ in range(REPEAT_COUNT):
        for path, prefer_in_place in cases:
            name = path.name.partition(".")[2] + (", in place" if prefer_in_place else ", copied")
            results[name].append(measure_file(path, scratch_directory, prefer_in_place))
    rows = []
    for name, trials in results.items():
        rates, *columns = zip(*(trial.values() for trial in trials), strict=True)
        rows.append(
            [name, format_range(rates), *map(format_number, map(statistics.median, columns))]
        )
    print_table(title, ["Format", *trials[0]], rows)


def measure_formats(directory: Path) -> None:
    for row_count, mean_length in ((16_000, 16_000), (500_000, 500)):
        corpus = Corpus(directory, row_count, 1, mean_length)
        cases = [(next(corpus.write_files(name).iterdir()), copy) for name, copy in FORMAT_CASES]
        compare_files(f"One file of {row_count:,} rows of {mean_length:,} B", cases, directory)
        shutil.rmtree(corpus.directory)


def measure_small_files(directory: Path, file_count: int = 60_000) -> None:
    (data_directory := directory / "small-files").mkdir()
    for number in range(file_count):
        line = json.dumps({"uid": number, "text": "word " * 20}) + "\n"
        (data_directory / f"{number:05d}.jsonl").write_text(line * 10)
    durations = defaultdict(list)
    for process_count in (1, 4) * REPEAT_COUNT:
        for build_name in ("First", "Repeated"):
            start_time = time.perf_counter()
            summary = build_index(data_directory, directory / "small", process_count=process_count)
            durations[build_name, process_count].append(time.perf_counter() - start_time)
            check_answer(summary.row_count == 10 * file_count, "the row count")
        shutil.rmtree(directory / "small")
    rows = [(*key, format_range(values)) for key, values in durations.items()]
    print_table(f"{file_count:,} files of 1.3 KB", ["Build", "Processes", "Seconds"], rows)


def measure_opening(directory: Path) -> None:
    (template,) = Corpus(directory, LINKED_SHARD_ROW_COUNT, 1, 500).write_files("jsonl").iterdir()
    rows = []
    for file_count in (60_000, 600_000):
        data_directory, index_directory = directory / "links", directory / "links-index"
        data_directory.mkdir()
        link_shards(template, data_directory, [f"{n:06d}.jsonl" for n in range(file_count)])
        start_time = time.perf_counter()
        build_index(data_directory, index_directory)
        build_seconds = time.perf_counter() - start_time
        columns = zip(*(sample_reads(index_directory, seed) for seed in range(9)), strict=True)
        rows.append([f"{file_count:,}", format_number(build_seconds), *map(format_range, columns)])
        shutil.rmtree(data_directory)
        shutil.rmtree(index_directory)
    header = ["Files", "Build, s", "open_index, ms", "Read by it, KB", "Any row, ms"]
    print_table(f"Links to a file of {LINKED_SHARD_ROW_COUNT:,} rows", header, rows)


def sample_reads(index_directory: Path, seed: int) -> tuple[float, float, float]:
    start_time = time.process_time()
    with open_index(index_directory) as index:
        open_time = time.process_time()
        byte_count = sum(store.statistics.bytes_read for store in index.stores)
        row_id = random.Random(seed).randrange(index.row_count)
        check_answer(index.read_row(row_id)["uid"] == row_id % LINKED_SHARD_ROW_COUNT, "the row")
    return (open_time - start_time) * 1e3, byte_count / 1e3, (time.process_time() - open_time) * 1e3


def main() -> None:
    parts = {"formats": measure_formats, "files": measure_small_files, "open": measure_opening}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="*", default=list(parts))
    parser.add_argument("--directory", help="parent of the scratch directory, which needs 3 GB")
    parser.add_argument(
        "--compare",
        type=Path,
        nargs="+",
        help="only compare always_copy with prefer_in_place on these files, whose rows have a uid",
    )
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        if arguments.compare:
            cases = [(path, copy) for path in arguments.compare for copy in (False, True)]
            compare_files("Seek points and shuffled copies", cases, Path(directory))
            return
        for name in arguments.parts:
            parts[name](Path(directory))


if __name__ == "__main__":
    main()
