"""The CPU time, requests and bytes of adding files to an index in a bucket, beside its first build.

Run: python -m benchmarks.indexing_appends [--python INTERPRETER ...] [FILES:ROWS:BYTES ...]

A corpus has FILES zstd files of ROWS distinct rows, with texts of BYTES on average. Every file has
the same bad line in 0.2% of its rows. Each interpreter indexes them with its own installed version,
alternately, then 1% more files, and then one more. CPU times include the starts of the processes.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from unittest.mock import patch

import msgspec
import numpy as np
import zstandard

from benchmarks.harness.checks import check_answer
from benchmarks.harness.report import format_range, print_table
from benchmarks.indexing_cost import BAD_ROW_STRIDE, BUILD_PROGRAM, CHECKED_ROW_COUNT, cut_texts
from benchmarks.reference_job.corpus import DocumentPool
from exactstream.index import open_index
from exactstream.storage import open_store
from tests.support.fault_proxy import FaultProxy, run_fault_proxy
from tests.support.minio import run_minio_server

STEP_NAMES = ["First build", "1% more", "One more"]


@dataclass
class Corpus:
    """`duplicate_share` of the added files' rows have the text of a random row of a first file."""

    document_directory: Path
    duplicate_share: float
    file_count: int
    file_row_count: int
    text_bytes: int

    def create_row(self, row_id: int) -> dict | None:
        if row_id % BAD_ROW_STRIDE == 7:
            return None
        text_id, first_row_count = row_id, self.file_count * self.file_row_count
        if row_id >= first_row_count and random.Random(row_id).random() < self.duplicate_share:
            text_id = random.Random(-row_id).randrange(first_row_count)
        texts = cut_texts(self.document_directory, self.text_bytes)
        return {"uid": row_id, "text": f"{texts[text_id % len(texts)]} {text_id:020}"}

    def upload_file(self, url: str, options, number: int) -> None:
        row_ids = range(number * self.file_row_count, (number + 1) * self.file_row_count)
        rows = map(self.create_row, row_ids)
        text = b"\n".join(msgspec.json.encode(row) if row else b'{"uid": nu}' for row in rows)
        with closing(open_store(url, options)) as store:
            store.write_object(f"{number:06}.jsonl.zst", zstandard.compress(text))

    def check_rows(self, index_url: str, file_count: int) -> None:
        with open_index(index_url) as index:
            check_answer(index.row_count == file_count * self.file_row_count, "the row count")
            row_ids = random.Random(0).sample(range(index.row_count), CHECKED_ROW_COUNT)
            for row_id in [*row_ids, index.row_count - 1]:
                if row := self.create_row(row_id):
                    check_answer(index.read_row(row_id) == row, "the row")


def run_build(interpreter: str, urls: list[str], options: dict, proxy: FaultProxy) -> list[float]:
    """Return the CPU seconds, requests and megabytes, or nothing for an unknown option."""
    proxy.clear_requests()
    command = [interpreter, "-c", BUILD_PROGRAM, *urls, json.dumps(options)]
    if not (results := json.loads(subprocess.check_output(command))):
        return []
    records = proxy.get_requests()
    kinds = Counter(
        "LIST" if "list-type" in record.path else f"{record.method} {record.path.split('/')[3:4]}"
        for record in records
    )
    print(f"Requests: {dict(kinds.most_common(8))}", file=sys.stderr)
    byte_count = sum(record.request_bytes + record.response_bytes for record in records)
    return [results[0], len(records), byte_count / 1e6]


def measure_corpus(corpus: Corpus, arguments: argparse.Namespace) -> dict[tuple, list]:
    """Return the trials by interpreter and keys. Each has a result of `run_build` for each step."""
    count, trials = corpus.file_count, defaultdict(list)
    file_counts = [count, count + count // 100, count + count // 100 + 1]
    with (
        run_minio_server() as server,
        run_fault_proxy(bucket := server.create_bucket(), process_count=4) as proxy,
        patch.dict(os.environ, proxy.bucket.environment),
        closing(open_store(bucket.url, bucket.get_options())) as store,
    ):
        urls = [f"{bucket.url}/data", f"{bucket.url}/index"]
        upload_file = partial(corpus.upload_file, urls[0], bucket.get_options())
        with ProcessPoolExecutor(arguments.processes, get_context("spawn")) as executor:
            list(executor.map(upload_file, range(count)))
        for interpreter in (arguments.python or [sys.executable]) * arguments.repeats:
            for keys in ({}, {"key_columns": ["uid"]}):
                options, steps = keys | {"process_count": arguments.processes}, []
                for start, stop in zip([count, *file_counts], file_counts, strict=False):
                    list(map(upload_file, range(start, stop)))
                    if not (result := run_build(interpreter, urls, options, proxy)):
                        break
                    steps.append(result)
                    corpus.check_rows(urls[1], stop)
                else:
                    trials[interpreter, "yes" if keys else "no"].append(steps)
                store.delete_directory("index")
                store.delete_objects(f"data/{n:06}.jsonl.zst" for n in range(count, stop))
    return trials


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpora", nargs="*", default=["1600:2000:500", "1600:20000:500"])
    parser.add_argument("--python", action="append", help="default: this interpreter")
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--duplicate-share", type=float, default=0.0)
    parser.add_argument("--directory", type=Path, help="keeps the documents for further calls")
    arguments, rows = parser.parse_args(), []
    with tempfile.TemporaryDirectory() as temporary_directory:
        DocumentPool(directory := arguments.directory or Path(temporary_directory)).create_files()
        for name in arguments.corpora:
            corpus = Corpus(directory, arguments.duplicate_share, *map(int, name.split(":")))
            for key, trials in measure_corpus(corpus, arguments).items():
                values = np.array(trials)
                values[:, 1:] *= 100 / values[:, :1]
                for step, columns in zip(STEP_NAMES, values.transpose(1, 2, 0), strict=True):
                    rows.append([name, *key, step, *map(format_range, columns.tolist())])
    header = ["Corpus", "Python", "Keys", "Step", "CPU s", "Requests", "MB"]
    print_table("First builds, and appends in percent of those", header, rows)


if __name__ == "__main__":
    main()
