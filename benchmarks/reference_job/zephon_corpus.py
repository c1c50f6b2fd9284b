"""Prepares Zephon's best case: one epoch of the packed job, mixed and permuted in advance.

The shards omit the bad rows. Preparing them counts for none of Zephon's figures.
"""

import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
import zstandard

from benchmarks.harness.bad_rows import is_bad_row
from benchmarks.reference_job.corpus import DocumentPool, get_document_index
from benchmarks.reference_job.job import MAIN_SOURCE_NAME, SOURCES, Job
from benchmarks.reference_job.machine import Machine
from benchmarks.reference_job.store import list_object_sizes, open_prefix
from benchmarks.reference_job.zephon_layout import (
    SHARD_ROW_COUNT,
    decode_row_key,
    encode_row_key,
    get_cache_directory,
    get_shard_prefix,
)

_REQUIREMENT = "zephon==0.2.0"


def install_zephon(directory: Path) -> None:
    """Make it importable in this process's later children."""
    if not (target := directory / "zephon-0.2.0").exists():
        command = [sys.executable, "-m", "pip", "install", "--quiet", "--target", target]
        subprocess.run([*command, _REQUIREMENT], check=True)
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [os.getenv("PYTHONPATH"), str(target)]))


def list_row_keys(job: Job) -> np.ndarray:
    """Return the rows in their stored order. The sources repeat until the main one ends."""
    generator, keys, positions = np.random.default_rng(0), [], []
    rows_per_weight = job.get_row_count(MAIN_SOURCE_NAME) / SOURCES[MAIN_SOURCE_NAME].weight
    for source_index, (name, shape) in enumerate(SOURCES.items()):
        row_count, total_count = job.get_row_count(name), round(rows_per_weight * shape.weight)
        epochs = np.arange(total_count) // row_count
        permutations = [generator.permutation(row_count) for _ in range(epochs[-1] + 1)]
        row_ids = np.concatenate(permutations)[:total_count]
        keys.append(encode_row_key(source_index, epochs, row_ids)[~is_bad_row(row_ids)])
        positions.append(np.sort(generator.random(len(keys[-1]))))
    return np.concatenate(keys)[np.concatenate(positions).argsort()]


def upload_zephon_shards(machine: Machine, job: Job, pool: DocumentPool) -> None:
    """Write this machine's share of the shards and of the index, unless the index exists."""
    prefix, keys = get_shard_prefix(job), list_row_keys(job)
    store, summary_prefix = open_prefix(prefix), f"summaries/{prefix}"
    is_complete = bool(list_object_sizes(summary_prefix))
    machine.barrier.wait()
    if is_complete:
        return

    def upload_shard(shard_index: int) -> dict:
        lines = []
        for key in keys[shard_index * SHARD_ROW_COUNT :][:SHARD_ROW_COUNT].tolist():
            source_index, _, row_id = decode_row_key(key)
            text = pool.json_strings[get_document_index(source_index, row_id)]
            lines.append(b'{"key":%d,"text":%b}\n' % (key, text))
        name, data = f"{shard_index:07d}.jsonl.zst", zstandard.compress(b"".join(lines))
        store.put(name, data)
        extra = {"raw_bytes": sum(map(len, lines))}
        return {"basename": name, "bytes": len(data), "num_rows": len(lines), "extra": extra}

    with ThreadPoolExecutor(8) as executor:
        shard_indices = machine.get_share(-(-len(keys) // SHARD_ROW_COUNT))
        entries = list(executor.map(upload_shard, shard_indices))
    parts = open_prefix(f"{prefix}-index-parts")
    parts.put(str(machine.host_index), msgspec.json.encode(entries))
    machine.barrier.wait()
    if machine.host_index == 0:
        names = map(str, range(len(machine.hosts)))
        entries = [e for name in names for e in msgspec.json.decode(parts.get(name).bytes())]
        store.put("index.json", msgspec.json.encode({"format_version": 1, "shards": entries}))
        open_prefix(summary_prefix).put("summary", b"%d shards" % len(entries))
    machine.barrier.wait()


def prepare_zephon_launch(directory: Path, job: Job) -> None:
    """Empty this machine's cache, and download the job's state if it has one."""
    cache_directory = get_cache_directory(directory)
    shutil.rmtree(cache_directory, ignore_errors=True)
    cache_directory.mkdir()
    if list_object_sizes(job.checkpoint_prefix):
        state = open_prefix(job.checkpoint_prefix).get("state").bytes()
        (cache_directory / "state").write_bytes(state)
