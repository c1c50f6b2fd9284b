"""Writes small corpora in the working directory, and rebuilds and reads their indexes."""

import gzip
import json
import random
from itertools import islice
from pathlib import Path

from exactstream import Loader, Source, build_index


def build_and_confirm(*locations, build=build_index, **options):
    """Build an index, and confirm that no row has moved except where the build found it."""
    summary = build(*locations, **options)
    if key := summary.confirmation_key:
        summary = build(*locations, confirm_deletions=key, **options)
    assert not summary.confirmation_key
    return summary


def list_keys(name, row_count=200):
    return [f"{name}{index}" for index in range(row_count)]


def write_keys(name, keys, directory="data", **columns):
    """Write a row for each key, which `find_markers` finds. None is a bad line."""
    rows = (
        key and {"text": f"<<{key}>> {random.Random(key).randbytes(20).hex()}", **columns}
        for key in keys
    )
    data = "".join(f"{json.dumps(row)}\n" for row in rows).encode()
    (path := Path(directory, name)).parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(gzip.compress(data, mtime=0) if path.suffix == ".gz" else data)


def rebuild_index(index_location="index", data_location="data", **options):
    return build_index(data_location, index_location, **{"process_count": 1} | options)


def read_keys(sources="index", checkpoint_location=None, step_count=None, **source_options):
    """Return the delivered keys, and save a checkpoint after them."""
    if not isinstance(sources, dict):
        sources = Source(sources, **source_options)
    options = {"checkpoint_location": checkpoint_location, "max_bad_row_fraction": 0.5}
    with Loader(sources, global_batch_size=64, **options) as loader:
        texts = [row["text"] for batch in islice(loader, step_count) for row in batch.rows]
        if checkpoint_location:
            loader.save_checkpoint().result()
    return {text[2 : text.index(">>")] for text in texts}
