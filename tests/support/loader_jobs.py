"""Small JSONL corpora, and jobs whose ranks are threads that talk over real sockets."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from exactstream import Loader, build_index
from exactstream.index import open_index
from exactstream.order.layout import read_row_ids
from exactstream.order.layout_v2 import LayoutV2
from exactstream.order.shuffle import derive_key


def create_corpus(
    directory, row_count, bad_ids=(), file_count=3, create_row=lambda row_id: {}, **index_options
):
    """Write and index rows whose "id" is their row ID. Return the index location."""
    (directory / "data").mkdir(parents=True)
    for file_index in range(file_count):
        start, stop = (i * row_count // file_count for i in (file_index, file_index + 1))
        lines = [
            '{"id": ' if row_id in bad_ids else json.dumps({"id": row_id, **create_row(row_id)})
            for row_id in range(start, stop)
        ]
        path = directory / "data" / f"shard-{file_index:03d}.jsonl"
        path.write_text("".join(f"{line}\n" for line in lines))
    build_index(directory / "data", directory / "index", pattern="*.jsonl", **index_options)
    return directory / "index"


def list_shuffled_row_ids(index_location, seed, epoch, split_lengths, source_name="default"):
    """Return the row ID at each position of a small corpus, given the splits' initial lengths."""
    key = derive_key(2, seed, epoch, *source_name.encode())
    offsets = np.cumsum([0, *sorted(filter(None, split_lengths), reverse=True)])
    with open_index(index_location) as index:
        lane_count = 1 if index.copy_reader else 16
        layout = LayoutV2(index.segment_row_counts, index.block_count, key, offsets, lane_count)
        return read_row_ids(layout, index, np.arange(index.row_count)).tolist()


def start_ranks(world_size, consume, index_location, **arguments):
    """Call `consume(loader)` on every rank. Return the finished futures."""

    def run_rank(rank):
        with Loader(index_location, rank=rank, world_size=world_size, **arguments) as loader:
            return consume(loader)

    with ThreadPoolExecutor(world_size) as executor:
        return [executor.submit(run_rank, rank) for rank in range(world_size)]


def run_ranks(world_size, consume, index_location, **arguments):
    return [f.result() for f in start_ranks(world_size, consume, index_location, **arguments)]


def wait_until(predicate, timeout_seconds=120):
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        assert time.monotonic() < deadline, "the condition stayed false until the timeout"
        time.sleep(0.01)
