"""Writes small corpora in the working directory, and rebuilds and reads their indexes."""

import gzip
import json
import random
import re
import signal
import subprocess
import sys
from itertools import islice
from pathlib import Path

from exactstream import Loader, Source, build_index
from exactstream.storage.posix.store import PosixStore
from tests.support.progress import save_progress


def build_and_confirm(*locations, build=build_index, **options):
    """Build an index, and confirm that no row has moved except where the build found it."""
    summary = build(*locations, **options)
    if key := summary.confirmation_key:
        summary = build(*locations, confirm_deletions=key, **options)
    assert not summary.confirmation_key
    return summary


def inject_call(monkeypatch, method_name, pattern, action, is_after=False):
    """Run `action` once, at the next call of that `PosixStore` method on a matching name."""
    method, pending = getattr(PosixStore, method_name), [action]

    def call_method(store, name, *arguments):
        actions = [pending.pop()] if pending and re.search(pattern, str(name)) else []
        if actions and not is_after:
            action()
        result = method(store, name, *arguments)
        if actions and is_after:
            action()
        return result

    monkeypatch.setattr(PosixStore, method_name, call_method)


def run_killed_command(method_name, pattern, *arguments):
    """Run the command line, which gets SIGKILL after the call that `inject_call` selects."""
    program = f"""
import os, sys, types
from exactstream.cli import main
from tests.support.rebuilds import inject_call
patcher = types.SimpleNamespace(setattr=setattr)
inject_call(patcher, {method_name!r}, {pattern!r}, lambda: os.kill(os.getpid(), 9), True)
os.chdir({str(Path.cwd())!r})
main(sys.argv[1:])"""
    command = [sys.executable, "-c", program, *arguments]
    result = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True)
    if result.returncode != -signal.SIGKILL:
        raise RuntimeError(f"the command was not killed: {result}")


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
            save_progress(loader).result()
    return {text[2 : text.index(">>")] for text in texts}
