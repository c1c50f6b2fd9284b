"""CPU time, memory and size of indexing real text in single-frame zstd files.

Run: python -m benchmarks.indexing_cost [--python INTERPRETER ...] [corpus] [large]

Each interpreter builds with its own installed version, alternately. `large` needs 16 GB of disk.
"""

import argparse
import json
import random
import shutil
import subprocess
import sys
import tempfile
from collections import defaultdict
from itertools import pairwise
from pathlib import Path

import msgspec
import numpy as np
import zstandard

from benchmarks.harness.checks import check_answer
from benchmarks.harness.report import format_range, print_table
from benchmarks.harness.text import generate_lengths
from benchmarks.reference_job.corpus import DocumentPool
from exactstream.index import open_index

FILE_COUNT, FILE_BYTES = 100, 20_000_000
LARGE_FILE_COUNT, LARGE_FILE_BYTES = 30, 11_000_000_000
CHECKED_ROW_COUNT = 300

# With one process, it stops after the first object of a copy. Each phase restarts the byte count.
BUILD_PROGRAM = """
import contextlib, json, os, pathlib, re, resource, sys
from exactstream import build_index

data_directory, index_directory, process_count = *map(pathlib.Path, sys.argv[1:3]), int(sys.argv[3])
cpu_times, import_seconds = [], sum(os.times()[:4])

def record_phase(byte_count, _):
    if process_count == 1 and any(index_directory.glob("copies/*/*.blocks")):
        raise KeyboardInterrupt
    if not byte_count:
        cpu_times.append(0)
    cpu_times[-1] = sum(os.times()[:4]) - import_seconds

with contextlib.suppress(KeyboardInterrupt):
    options = {"process_count": process_count, "always_copy": process_count == 1}
    build_index(data_directory, index_directory, report_progress=record_phase, **options)
    cpu_times[-1:] = [sum(os.times()[:4]) - import_seconds]
own_kib = int(re.search(r"VmHWM:\\s*(\\d+)", pathlib.Path("/proc/self/status").read_text())[1])
peak_kib = max(own_kib, resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)
print(json.dumps([cpu_times, peak_kib / 1024]))
"""


class TextFiles:
    """Files of `file_bytes` decoded bytes. The rows are consecutive parts of `text`."""

    def __init__(self, directory: Path, text: str, mean_length: int, file_bytes: int) -> None:
        lengths = generate_lengths(np.random.default_rng(0), len(text) // mean_length, mean_length)
        self._texts = [text[start:stop] for start, stop in pairwise(np.cumsum([0, *lengths]))]
        self._strings = list(map(msgspec.json.encode, self._texts))
        row_bytes = sum(map(len, map(self._encode_row, range(len(lengths))))) / len(lengths)
        self._file_row_count = round(file_bytes / row_bytes)
        self.data_directory, self.index_directory = directory / "data", directory / "index"
        shutil.rmtree(self.data_directory, ignore_errors=True)
        self.data_directory.mkdir()

    def write_file(self, number: int) -> Path:
        path, count = self.data_directory / f"{number:03d}.jsonl.zst", self._file_row_count
        with zstandard.open(path, "wb") as file:
            for row_id in range(number * count, (number + 1) * count):
                file.write(self._encode_row(row_id))
        return path

    def run_build(self, interpreter: str, process_count: int) -> tuple[list[float], float]:
        """Return the CPU seconds up to the end of each phase, and the peak MiB of any process."""
        arguments = [self.data_directory, self.index_directory, str(process_count)]
        return json.loads(subprocess.check_output([interpreter, "-c", BUILD_PROGRAM, *arguments]))

    def check_rows(self, file_count: int) -> None:
        with open_index(self.index_directory) as index:
            check_answer(index.row_count == file_count * self._file_row_count, "the row count")
            for row_id in random.Random(0).sample(range(index.row_count), CHECKED_ROW_COUNT):
                expected_row = json.loads(self._encode_row(row_id))
                check_answer(index.read_row(row_id) == expected_row, "the row")

    def _encode_row(self, row_id: int) -> bytes:
        return b'{"uid":%d,"text":%s}\n' % (row_id, self._strings[row_id % len(self._strings)])


def count_bytes(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


def measure_corpus(files: TextFiles, interpreter: str) -> dict[str, float]:
    cpu_times, peak_mib = files.run_build(interpreter, 4)
    size_ratio = count_bytes(files.index_directory) / count_bytes(files.data_directory)
    added_path = files.write_file(FILE_COUNT)
    rebuild_times, _ = files.run_build(interpreter, 4)
    files.check_rows(FILE_COUNT + 1)
    added_path.unlink()
    return {
        "CPU s/GB": cpu_times[-1] / (FILE_COUNT * FILE_BYTES) * 1e9,
        "Peak MiB": peak_mib,
        "Index / files": size_ratio,
        "1% more files, % of CPU": 100 * rebuild_times[-1] / cpu_times[-1],
    }


def measure_large_files(files: TextFiles, interpreter: str) -> dict[str, float]:
    """The files are links, so one is scanned. One of the copy's 64 objects is written."""
    (scan_seconds, *copy_times), peak_mib = files.run_build(interpreter, 1)
    copy_seconds = sum(seconds - scan_seconds for seconds in copy_times)
    return {
        "Scan, CPU s/GB": scan_seconds / LARGE_FILE_BYTES * 1e9,
        "Copy, CPU s/GB": copy_seconds / (LARGE_FILE_COUNT * LARGE_FILE_BYTES / 64) * 1e9,
        "Peak MiB": peak_mib,
    }


def write_corpus(directory: Path, text: str, mean_length: int, is_large: bool) -> TextFiles:
    files = TextFiles(directory, text, mean_length, LARGE_FILE_BYTES if is_large else FILE_BYTES)
    paths = [files.write_file(number) for number in range(1 if is_large else FILE_COUNT)]
    for number in range(len(paths), LARGE_FILE_COUNT):
        paths[0].with_name(f"{number:03d}.jsonl.zst").hardlink_to(paths[0])
    return files


def main() -> None:
    parts = {"corpus": measure_corpus, "large": measure_large_files}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="*", default=["corpus"])
    parser.add_argument("--python", action="append", help="default: this interpreter")
    parser.add_argument("--row-bytes", type=int, action="append", help="default: 16000 and 500")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--directory", help="parent of the scratch directory")
    parser.add_argument("--documents", type=Path, help="a directory of the reference job's text")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        (pool := DocumentPool(arguments.documents or Path(directory))).create_files()
        text = "".join(pool.texts)
        for name in arguments.parts:
            for mean_length in arguments.row_bytes or [16_000, 500]:
                files = write_corpus(Path(directory), text, mean_length, name == "large")
                results = defaultdict(list)
                for interpreter in (arguments.python or [sys.executable]) * arguments.repeats:
                    results[interpreter].append(result := parts[name](files, interpreter))
                    shutil.rmtree(files.index_directory)
                rows = [
                    [interpreter, *(format_range([t[key] for t in trials]) for key in result)]
                    for interpreter, trials in results.items()
                ]
                print_table(f"{name}: rows of {mean_length:,} B", ["Python", *result], rows)


if __name__ == "__main__":
    main()
