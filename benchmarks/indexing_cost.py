"""CPU time, memory and size of a first build, beside the time that zstd alone needs.

Run: python -m benchmarks.indexing_cost [--python INTERPRETER ...] [CORPUS[:GIGABYTES] ...]

Each interpreter builds with its own installed version, alternately, and also with `key_columns` if
it has them. A corpus has 128 files of real text, with 0.2% bad rows in JSON Lines:

    long, short   single-frame zstd with rows of 16 KB and 500 B
    chat          gzip with four messages of 500 B a row
    spans         zstd with 4 KB of text and 300 unselected lists of three numbers a row
    wide          Parquet with 500 B of text and 300 unselected numbers a row
"""

import argparse
import gzip
import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from itertools import pairwise
from multiprocessing import get_context
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import zstandard
from isal import igzip

from benchmarks.harness.checks import check_answer
from benchmarks.harness.report import format_range, print_table
from benchmarks.harness.text import generate_lengths
from benchmarks.reference_job.corpus import DocumentPool
from exactstream.index import open_index
from exactstream.index.shuffled.blocks import create_compressor

FILE_COUNT, CHECKED_ROW_COUNT, BAD_ROW_STRIDE = 128, 200, 500
# The mean length of a text, the approximate size of a row, and the selected columns.
CORPORA = {
    "long": (16_000, 16_700, None),
    "short": (500, 545, None),
    "chat": (500, 2250, None),
    "spans": (4000, 10_000, ["text"]),
    "wide": (500, 2900, ["text"]),
}
BUILD_PROGRAM = """
import inspect, json, os, pathlib, re, resource, sys, time
from exactstream import build_index

options = json.loads(sys.argv[3])
if not options.keys() <= inspect.signature(build_index).parameters.keys():
    sys.exit(print("null"))
cpu_seconds, start_time, phases = sum(os.times()[:4]), time.perf_counter(), []

def record_progress(byte_count, total):
    if not byte_count and total > 1 << 20 and not (phases and len(phases[-1]) == 1):
        phases.append({0: time.perf_counter() - start_time})
    for percent in (50, 90, 100):
        if phases and byte_count >= 0.00999 * percent * total > 1 << 20:
            phases[-1].setdefault(percent, time.perf_counter() - start_time)

build_index(*sys.argv[1:3], report_progress=record_progress, **options)
seconds = [sum(os.times()[:4]) - cpu_seconds, time.perf_counter() - start_time]
own_kib = int(re.search(r"VmHWM:\\s*(\\d+)", pathlib.Path("/proc/self/status").read_text())[1])
peak_kib = max(own_kib, resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)
times = "; ".join(" ".join(f"{value:.1f}" for value in phase.values()) for phase in phases)
kernel_seconds = os.times().system + os.times().children_system
print(f"Phases at 0, 50, 90 and 100%: {times}. Kernel: {kernel_seconds:.0f} s", file=sys.stderr)
print(json.dumps([*seconds, peak_kib / 1024]))
"""


@cache
def cut_texts(document_directory: Path, mean_length: int) -> list[str]:
    text = "".join(DocumentPool(document_directory).texts)
    lengths = generate_lengths(np.random.default_rng(0), len(text) // mean_length, mean_length)
    return list(filter(None, (text[a:b] for a, b in pairwise(np.cumsum([0, *lengths])))))


class Corpus:
    """Its rows are consecutive parts of the documents in `directory`."""

    def __init__(self, directory: Path, name: str, gigabytes: str = "2") -> None:
        self.name, self._document_directory = name, directory
        self._mean_length, row_bytes, self.columns = CORPORA[name]
        self._file_row_count = round(float(gigabytes) * 1e9 / FILE_COUNT / row_bytes)
        self.data_directory = directory / f"{name}-{gigabytes}"
        self.index_directory = directory / "index"

    @property
    def good_row_count(self) -> int:
        row_count = FILE_COUNT * self._file_row_count
        return row_count - len(range(7, row_count, BAD_ROW_STRIDE)) * (self.name != "wide")

    def create_row(self, row_id: int) -> dict | None:
        texts = cut_texts(self._document_directory, self._mean_length)
        if self.name != "wide" and row_id % BAD_ROW_STRIDE == 7:
            return None
        if self.name == "chat":
            turns = enumerate(["user", "assistant"] * 2, 4 * row_id)
            messages = [{"role": role, "content": texts[i % len(texts)]} for i, role in turns]
            return {"uid": row_id, "messages": messages}
        row = {"uid": row_id, "text": texts[row_id % len(texts)]}
        if self.name == "spans":
            scores = np.random.default_rng(row_id).random((6, 50)).round(6).tolist()
            spans = [[[80 * i, 80 * i + 80, score] for i, score in enumerate(s)] for s in scores]
            row["signals"] = {f"signal_{number}": value for number, value in enumerate(spans)}
        return row

    def write_file(self, number: int) -> tuple[int, float]:
        """Return the decoded size, and the CPU time to decode the file and compress the copy."""
        count, path = self._file_row_count, self.data_directory / f"{number:03d}"
        rows = list(map(self.create_row, range(number * count, (number + 1) * count)))
        if self.name == "wide":
            table, generator = pa.Table.from_pylist(rows), np.random.default_rng(number)
            for i in range(300):
                values = generator.random(count) if i % 2 else generator.integers(0, 100, count)
                table = table.append_column(f"score_{i}", [values])
            pq.write_table(table, path := path.with_suffix(".parquet"))
            byte_count = table.nbytes
            decode_file = partial(pq.read_table, path, columns=self.columns, use_threads=False)
        else:
            lines = (msgspec.json.encode(row) if row else b'{"uid": nu}' for row in rows)
            codec, suffix = (gzip, "gz") if self.name == "chat" else (zstandard, "zst")
            byte_count = len(text := b"\n".join(lines) + b"\n")
            path.with_suffix(f".jsonl.{suffix}").write_bytes(data := codec.compress(text, 3))
            decode_file = partial((igzip if codec is gzip else codec).decompress, data)
        selected = memoryview(msgspec.msgpack.encode(list(map(self._select_columns, rows))))
        start_seconds, compressor = time.thread_time(), create_compressor()
        decode_file()
        for start in range(0, len(selected), 256 << 10):
            compressor.compress(selected[start : start + (256 << 10)])
        return byte_count, time.thread_time() - start_seconds

    def write_files(self, process_count: int) -> tuple[int, float]:
        """Return the sums of the results of `write_file`. Existing files are kept."""
        if not (path := Path(f"{self.data_directory}.json")).exists():
            self.data_directory.mkdir(exist_ok=True)
            with ProcessPoolExecutor(process_count, get_context("spawn")) as executor:
                results = list(executor.map(self.write_file, range(FILE_COUNT)))
            path.write_text(json.dumps(list(map(sum, zip(*results, strict=True)))))
        return json.loads(path.read_text())

    def run_build(self, interpreter: str, **options) -> list[float] | None:
        """Return the CPU and wall seconds, the peak MiB of a process and the relative size."""
        shutil.rmtree(self.index_directory, ignore_errors=True)
        options = json.dumps(options | {"columns": self.columns})
        arguments = [BUILD_PROGRAM, self.data_directory, self.index_directory, options]
        if results := json.loads(subprocess.check_output([interpreter, "-c", *arguments])):
            self._check_rows()
            return [*results, count_bytes(self.index_directory) / count_bytes(self.data_directory)]
        return None

    def _select_columns(self, row: dict | None) -> dict | None:
        return {name: row[name] for name in self.columns} if row and self.columns else row

    def _check_rows(self) -> None:
        with open_index(self.index_directory) as index:
            check_answer(index.row_count == FILE_COUNT * self._file_row_count, "the row count")
            for row_id in random.Random(0).sample(range(index.row_count), CHECKED_ROW_COUNT):
                if row := self._select_columns(self.create_row(row_id)):
                    check_answer(index.read_row(row_id) == row, "the row")


def count_bytes(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


def measure_corpus(corpus: Corpus, arguments: argparse.Namespace) -> list[list[str]]:
    byte_count, limit_seconds = corpus.write_files(arguments.processes)
    trials, gigabytes = defaultdict(list), byte_count / 1e9
    for interpreter in (arguments.python or [sys.executable]) * arguments.repeats:
        for options in ({}, {"key_columns": ["uid"]}):
            if result := corpus.run_build(
                interpreter, process_count=arguments.processes, **options
            ):
                trials[interpreter, "yes" if options else "no"].append(result)
    labels = [corpus.name, f"{gigabytes:.1f}", f"{limit_seconds / gigabytes:.1f}"]
    return [
        [*labels, *key, *map(format_range, zip(*results, strict=True), [gigabytes, 1, 1, 1])]
        for key, results in trials.items()
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpora", nargs="*", default=["long", "short"], help="default size: 2")
    parser.add_argument("--python", action="append", help="default: this interpreter")
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--directory", type=Path, help="keeps the corpora for further calls")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        DocumentPool(directory := arguments.directory or Path(temporary_directory)).create_files()
        corpora = (Corpus(directory, *name.split(":")) for name in arguments.corpora)
        rows = [row for corpus in corpora for row in measure_corpus(corpus, arguments)]
    header = ["Corpus", "GB", "Limit", "Python", "Keys", "CPU s/GB", "Wall s", "MiB", "Size"]
    print_table("First builds", header, rows)


if __name__ == "__main__":
    main()
