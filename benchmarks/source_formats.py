"""Time a shuffled epoch of CSV, Lance, Delta Lake, Iceberg and hf:// data, beside their readers.

The peers need an environment with `datasets`, `pylance`, `deltalake` and `pyiceberg`. The Hub is
the tests' loopback server. Each trial is a new process, which checks that it gets every row once.
"""

import argparse
import os
import subprocess
import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory

import lance
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
from deltalake import write_deltalake
from pyiceberg.catalog.memory import InMemoryCatalog

from benchmarks.harness.report import format_range, print_table
from tests.support.hub_server import REPOSITORY_URL, run_hub_server

_SHARD_COUNT = 4
_CHECK = "assert sorted(int(row['id']) for row in rows if row['text']) == list(range(row_count))"
_INDEX = "import exactstream; exactstream.build_index(data, 'index', process_count=4); rows = []"
_EPOCH = """
from exactstream import Loader
rows = (row for batch in Loader("index", global_batch_size=256) for row in batch.rows)
"""
# By format: the peer's name, and code that sets `rows`.
_PEERS = {
    "csv": (
        "datasets, converted and shuffled",
        """
import datasets
table = datasets.load_dataset("csv", data_dir=data, split="train", cache_dir="cache", num_proc=4)
batches = table.shuffle(seed=0).iter(256)
rows = (dict(zip(batch, values)) for batch in batches for values in zip(*batch.values()))
""",
    ),
    "lance": (
        "pylance, take of a permutation",
        """
import lance, numpy
table, order = lance.dataset(data), numpy.random.default_rng(0).permutation(row_count)
rows = (r for i in range(0, row_count, 4096) for r in table.take(order[i : i + 4096]).to_pylist())
""",
    ),
    "delta": (
        "deltalake, unshuffled",
        """
import deltalake
batches = deltalake.DeltaTable(data).to_pyarrow_dataset().to_batches(batch_size=1024)
rows = (row for batch in batches for row in batch.to_pylist())
""",
    ),
    "iceberg": (
        "pyiceberg, unshuffled",
        """
import glob, pyiceberg.table
table = pyiceberg.table.StaticTable.from_metadata(max(glob.glob(f"{data}/metadata/*.json")))
rows = (row for batch in table.scan().to_arrow_batch_reader() for row in batch.to_pylist())
""",
    ),
    "hub": (
        "HfFileSystem and pyarrow, unshuffled",
        """
import huggingface_hub, pyarrow.parquet as pq
system = huggingface_hub.HfFileSystem()
files = (pq.ParquetFile(system.open(path)) for path in system.find(data))
rows = (row for file in files for batch in file.iter_batches(1024) for row in batch.to_pylist())
""",
    ),
}


def create_table(row_count: int) -> pa.Table:
    """Return long-tailed rows of about 4 KB, with commas, quotes and line feeds."""
    generator = np.random.default_rng(0)
    words = [generator.bytes(n).hex() for n in generator.integers(1, 5, 20_000)]
    words[:3] = [",", '"', "\n"]
    text = " ".join(words[i % len(words)] for i in generator.zipf(1.15, 4_000_000))
    sizes = generator.lognormal(7.8, 1, row_count).clip(20, 500_000).astype(int)
    starts = generator.integers(0, len(text) - 500_000, row_count)
    texts = [f"a{text[start : start + size]}" for start, size in zip(starts, sizes, strict=True)]
    languages = [f"l{i % _SHARD_COUNT}" for i in range(row_count)]
    return pa.table({"id": range(row_count), "text": texts, "lang": languages})


def write_formats(table: pa.Table, directory: Path) -> dict[str, bytes]:
    """Return the files for the Hub."""
    shard_length, files = len(table) // _SHARD_COUNT, {}
    (directory / "csv").mkdir()
    for number in range(_SHARD_COUNT):
        shard, sink = table.slice(number * shard_length, shard_length), pa.BufferOutputStream()
        pyarrow.csv.write_csv(shard, directory / f"csv/{number}.csv")
        pq.write_table(shard, sink, row_group_size=1000)
        files[f"{number}.parquet"] = sink.getvalue().to_pybytes()
    lance.write_dataset(table, directory / "lance", max_rows_per_file=shard_length)
    write_deltalake(directory / "delta", table, partition_by=["lang"])
    with InMemoryCatalog("benchmark", warehouse=str(directory)) as catalog:
        catalog.create_namespace("data")
        iceberg = catalog.create_table("data.rows", table.schema, f"file://{directory}/iceberg")
        iceberg.update_spec().add_identity("lang").commit()
        iceberg.append(table)
    return files


def time_program(python: str, code: str, directory: str, variables: dict[str, str]) -> list[float]:
    """Return the wall time, and the CPU time of the process and the children that it waited for."""
    start_time, start_cpu = time.monotonic(), sum(os.times()[2:4])
    subprocess.run([python, "-c", code], cwd=directory, env=os.environ | variables, check=True)
    return [time.monotonic() - start_time, sum(os.times()[2:4]) - start_cpu]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peer-python", required=True)
    parser.add_argument("--row-counts", type=int, nargs="+", default=[2000, 125_000])
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for row_count in arguments.row_counts:
        with TemporaryDirectory() as root, run_hub_server() as (hub, variables):
            hub.create_commit(write_formats(table := create_table(row_count), Path(root)))
            rows = []
            variables |= {"HF_HOME": root, "HF_DATASETS_DISABLE_PROGRESS_BARS": "1"}
            variables |= {"HF_HUB_ETAG_TIMEOUT": "10", "HF_HUB_DOWNLOAD_TIMEOUT": "10"}  # Defaults.
            for name, (peer_name, peer_code) in _PEERS.items():
                data = REPOSITORY_URL if name == "hub" else f"{root}/{name}"
                variables["HF_HUB_OFFLINE"] = str(int(name != "hub"))
                prefix = f"data, row_count = {data!r}, {row_count}\n"
                programs = [
                    (sys.executable, prefix + _INDEX),
                    (sys.executable, prefix + _EPOCH + _CHECK),
                    (arguments.peer_python, prefix + peer_code + _CHECK),
                ]
                trials = []
                for _ in range(arguments.repeats):
                    with TemporaryDirectory() as directory:
                        trials.append([time_program(*p, directory, variables) for p in programs])
                for unit, columns in zip(("wall", "CPU"), np.transpose(trials), strict=True):
                    rows.append([name, unit, *map(format_range, columns), peer_name])
            title = f"{row_count:,} rows, {table.nbytes / 1e6:.0f} MB, in seconds"
            print_table(title, ["Source", "Time", "Build", "Epoch", "Peer", "The peer"], rows)


if __name__ == "__main__":
    main()
