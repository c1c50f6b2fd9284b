"""A first build beside the conversion of the same files by LitData and Mosaic Streaming.

Run: python -m benchmarks.indexing_peers PEER_PYTHON [--python PYTHON ...] [CORPUS[:GIGABYTES] ...]

`PEER_PYTHON` has litdata, mosaicml-streaming, msgspec and zstandard. The corpora are the JSON Lines
of `benchmarks.indexing_cost`. The peers write zstd shards of 64 MB in file order, and drop the bad
lines, so unlike a build they shuffle nothing and hash no row. Their imports are not timed.
"""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

from benchmarks.harness.checks import check_answer
from benchmarks.harness.report import format_range, print_table
from benchmarks.indexing_cost import Corpus, count_bytes
from benchmarks.reference_job.corpus import DocumentPool

CONVERSION_PROGRAM = """
import io, json, multiprocessing, os, pathlib, sys, time, types
import msgspec, zstandard

name, input_directory, output_directory, process_count = *sys.argv[1:4], int(sys.argv[4])
paths = sorted(map(str, pathlib.Path(input_directory).iterdir()))

def iterate_rows(path):
    with zstandard.open(os.fsdecode(path)) as file:
        for line in io.BufferedReader(file, 1 << 20):
            try:
                yield msgspec.json.decode(line)
            except msgspec.DecodeError:
                pass

def write_part(number):
    options = {"columns": {"uid": "int", "text": "str"}, "compression": "zstd:3"}
    with streaming.MDSWriter(out=f"{output_directory}/{number}", **options) as writer:
        for path in paths[number::process_count]:
            for row in iterate_rows(path):
                writer.write(row)

if name == "LitData":
    import litdata
else:
    sys.modules["streaming.vision"] = types.ModuleType("streaming.vision")  # It needs torchvision.
    import streaming
cpu_seconds, start_time = sum(os.times()[:4]), time.perf_counter()
if name == "LitData":  # It would first copy the inputs whose paths are strings.
    litdata.optimize(
        iterate_rows, list(map(os.fsencode, paths)), output_dir=output_directory,
        chunk_bytes="64MB", compression="zstd:3", num_workers=process_count, start_method="fork",
        verbose=False,
    )
else:
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        pool.map(write_part, range(process_count))
        pool.close()
        pool.join()
    streaming.base.util.merge_index(output_directory, keep_local=True)
wall_seconds = time.perf_counter() - start_time
for process in multiprocessing.active_children():  # Only those that have ended are counted.
    process.join(5)
cpu_seconds = sum(os.times()[:4]) - cpu_seconds
index = json.loads(pathlib.Path(output_directory, "index.json").read_text())
row_count = sum(e.get("samples") or e["chunk_size"] for e in index.get("shards") or index["chunks"])
print("\\n" + json.dumps([cpu_seconds, wall_seconds, row_count]))
"""


def run_conversion(corpus: Corpus, name: str, arguments: argparse.Namespace) -> list[float]:
    """Return the CPU and wall seconds, and the size over that of the files."""
    shutil.rmtree(directory := corpus.index_directory, ignore_errors=True)
    command = [arguments.peer_python, "-c", CONVERSION_PROGRAM, name, corpus.data_directory]
    output = subprocess.check_output([*command, directory, f"{arguments.processes}"])
    *seconds, row_count = json.loads(output.splitlines()[-1])
    check_answer(row_count == corpus.good_row_count, f"the row count of {name}")
    return [*seconds, count_bytes(directory) / count_bytes(corpus.data_directory)]


def measure_corpus(corpus: Corpus, arguments: argparse.Namespace) -> list[list[str]]:
    gigabytes, trials = corpus.write_files(arguments.processes)[0] / 1e9, defaultdict(list)
    for _ in range(arguments.repeats):
        for interpreter in arguments.python or [sys.executable]:
            for label, keys in {"": {}, ", with keys": {"key_columns": ["uid"]}}.items():
                if result := corpus.run_build(
                    interpreter, process_count=arguments.processes, **keys
                ):
                    trials[interpreter + label].append([*result[:2], result[3]])
        for name in ("LitData", "Mosaic"):
            trials[name].append(run_conversion(corpus, name, arguments))
    return [
        [
            corpus.name,
            f"{gigabytes:.1f}",
            name,
            *map(format_range, zip(*results, strict=True), [gigabytes, 1, 1]),
        ]
        for name, results in trials.items()
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("peer_python")
    parser.add_argument("corpora", nargs="*", default=["long:1", "long:10", "short:1", "short:10"])
    parser.add_argument("--python", action="append", help="default: this interpreter")
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--directory", type=Path, help="keeps the corpora for further calls")
    arguments = parser.parse_intermixed_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        DocumentPool(directory := arguments.directory or Path(temporary_directory)).create_files()
        corpora = (Corpus(directory, *name.split(":")) for name in arguments.corpora)
        rows = [row for corpus in corpora for row in measure_corpus(corpus, arguments)]
    print_table("Conversions", ["Corpus", "GB", "Program", "CPU s/GB", "Wall s", "Size"], rows)


if __name__ == "__main__":
    main()
