"""The requests and bytes of a first build in a bucket, and what its index costs a job.

Run: python -m benchmarks.indexing_traffic [--python INTERPRETER ...] [CORPUS[:GIGABYTES] ...]

The corpora are those of `benchmarks.indexing_cost`. Each interpreter builds with its own installed
version, and this one reads. The resume has 256 splits, and is counted until its first batch.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from itertools import islice
from pathlib import Path
from unittest.mock import patch

from benchmarks.harness.report import print_table
from benchmarks.indexing_cost import Corpus, count_bytes
from benchmarks.reference_job.corpus import DocumentPool
from exactstream import Loader
from exactstream.storage import open_store
from tests.support.fault_proxy import FaultProxy, run_fault_proxy
from tests.support.minio import run_minio_server


def pop_traffic(proxy: FaultProxy) -> tuple[int, int, int]:
    """Return the request count, and the downloaded and uploaded bytes."""
    records = proxy.get_requests()
    proxy.clear_requests()
    sizes = ((record.response_bytes, record.request_bytes) for record in records)
    return len(records), *map(sum, zip(*sizes, strict=True))


def measure_job(index_url: str, proxy: FaultProxy) -> list[str]:
    with tempfile.TemporaryDirectory() as directory:
        options = {"global_batch_size": 256, "split_count": 256, "checkpoint_location": directory}
        with Loader(index_url, **options) as loader:
            *_, batch = islice(loader, 10)
            loader.save_checkpoint(after_batch=batch).result()
        pop_traffic(proxy)
        with Loader(index_url, **options) as loader:
            next(loader)
            request_count, byte_count, _ = pop_traffic(proxy)
            start_seconds = time.process_time()
            row_count = sum(len(batch.rows) for batch in loader)
            row_seconds = (time.process_time() - start_seconds) / row_count
    return [f"{request_count}", f"{byte_count / 1e6:.1f}", f"{row_seconds * 1e6:.1f}"]


def measure_corpus(corpus: Corpus, interpreters: list[str]) -> list[list[str]]:
    corpus.write_files(4)
    rows, data_bytes = [], count_bytes(corpus.data_directory)
    with run_minio_server() as server, run_fault_proxy(bucket := server.create_bucket()) as proxy:
        with closing(open_store(f"{bucket.url}/data", bucket.get_options())) as store:
            for path in corpus.data_directory.iterdir():
                store.upload_file(path.name, path)
        with patch.dict(os.environ, proxy.bucket.environment):
            for number, interpreter in enumerate(interpreters):
                urls = [f"{bucket.url}/data", f"{bucket.url}/index-{number}"]
                proxy.clear_requests()
                command = [interpreter, "-m", "exactstream", "index", *urls, "--processes=4"]
                subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
                request_count, down, up = pop_traffic(proxy)
                ratios = (f"{value / data_bytes:.2f}" for value in (down, up, down + up))
                job_costs = measure_job(urls[1], proxy)
                rows.append([corpus.name, interpreter, request_count, *ratios, *job_costs])
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpora", nargs="*", default=["long:1", "short:1"])
    parser.add_argument("--python", action="append", help="default: this interpreter")
    parser.add_argument("--directory", type=Path, help="keeps the corpora for further calls")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        DocumentPool(directory := arguments.directory or Path(temporary_directory)).create_files()
        corpora = (Corpus(directory, *name.split(":")) for name in arguments.corpora)
        rows = [r for c in corpora for r in measure_corpus(c, arguments.python or [sys.executable])]
    header = ["Corpus", "Python", "Requests", "Down", "Up", "Both"]
    header += ["Resume: requests", "Resume: MB", "CPU µs/row"]
    print_table("Traffic, in multiples of the files' size", header, rows)


if __name__ == "__main__":
    main()
