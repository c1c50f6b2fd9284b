"""The error of `index --dry-run`, against the build that follows it.

Run: python -m benchmarks.indexing_estimates [CORPUS[:GIGABYTES] ...]

The corpora are those of `benchmarks.indexing_cost`. Each is built once with a spool, and once
staged in the index location. Storage is sampled ten times a second.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import psutil

from benchmarks.harness.checks import check_answer
from benchmarks.harness.report import print_table
from benchmarks.indexing_cost import Corpus, count_bytes
from benchmarks.reference_job.corpus import DocumentPool

FIELDS = ["cpu_seconds", "wall_seconds", "index_byte_count", "peak_byte_count"]
FIELDS += ["temporary_byte_count"]


def count_temporary_bytes(process: psutil.Process, directory: str) -> int:
    """Temporary files can have no directory entry."""
    sizes = {}
    for child in [process, *process.children(recursive=True)]:
        for path in Path(f"/proc/{child.pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                if str(path.readlink()).startswith(directory):
                    sizes[path.stat().st_ino] = path.stat().st_size
    return sum(sizes.values())


def measure_build(command: list, index_directory: Path) -> list[float]:
    """Return the actual values of `FIELDS`."""
    peak_bytes = temporary_bytes = 0
    cpu_seconds, start_time = sum(os.times()[2:4]), time.monotonic()
    with tempfile.TemporaryDirectory() as directory:
        environment = os.environ | {"TMPDIR": directory}
        process = psutil.Popen(command, env=environment, stdout=subprocess.DEVNULL)
        while process.poll() is None:
            with suppress(OSError, psutil.Error):
                peak_bytes = max(peak_bytes, count_bytes(index_directory))
                temporary_bytes = max(temporary_bytes, count_temporary_bytes(process, directory))
            time.sleep(0.1)
    check_answer(process.returncode == 0, "the exit code")
    seconds = [sum(os.times()[2:4]) - cpu_seconds, time.monotonic() - start_time]
    byte_count = count_bytes(index_directory)
    return [*seconds, byte_count, max(peak_bytes, byte_count), temporary_bytes]


def measure_errors(corpus: Corpus, options: list[str]) -> list[str]:
    command = [sys.executable, "-m", "exactstream", "index", corpus.data_directory]
    command += [corpus.index_directory, *options, *(f"--columns={c}" for c in corpus.columns or ())]
    estimate = json.loads(subprocess.check_output([*command, "--dry-run", "--json"]))
    shutil.rmtree(corpus.index_directory, ignore_errors=True)
    values = measure_build(command, corpus.index_directory)
    errors = (f"{estimate[name] / v - 1:+.0%}" for name, v in zip(FIELDS, values, strict=True))
    return [f"{estimate['sampled_file_count']}", f"{values[1]:.0f}", *errors]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpora", nargs="*", default=["long:10", "short:10", "chat:5"])
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--directory", type=Path, help="keeps the corpora for further calls")
    arguments, rows = parser.parse_args(), []
    with tempfile.TemporaryDirectory() as temporary_directory:
        DocumentPool(directory := arguments.directory or Path(temporary_directory)).create_files()
        for name in arguments.corpora:
            (corpus := Corpus(directory, *name.split(":"))).write_files(arguments.processes)
            for mode, options in {"Spool": [], "Staged": ["--max-temporary-bytes=0"]}.items():
                errors = measure_errors(corpus, [*options, f"--processes={arguments.processes}"])
                rows.append([name, mode, *errors])
    header = ["Corpus", "Rows", "Sampled files", "Wall s", "CPU", "Wall", "Index", "Peak", "TMPDIR"]
    print_table("Errors of the estimates", header, rows)


if __name__ == "__main__":
    main()
