"""Change a packed job six times, with a kill and a resize before each change, and check its tokens.

Every change is an argument of `Loader` or `Source`, so each launch repeats all earlier ones.
DIRECTORY must be new. It gets two corpora, the checkpoints and a log for each worker.
"""

import argparse
import json
import multiprocessing
import os
import signal
from collections import defaultdict
from dataclasses import replace
from itertools import pairwise
from multiprocessing.connection import wait
from pathlib import Path

import exactstream
from exactstream import Loader, PackingOptions, Source
from exactstream.testing.corpus import generate_corpus

# Each launch's change, and its worker count.
LAUNCHES = {
    "none": 2,
    "batch size ramp": 3,
    "deleted shard": 1,
    "blocklist": 2,
    "added source": 3,
    "annealing mix": 2,
    "fourfold context": 1,
}
CHECKPOINT_INTERVAL = 4  # Each launch saves once, and is killed two steps later.
DELETED_SHARD = "shard-00002.jsonl"
BLOCKED_ROW_IDS = range(0, 2000, 7)
SEPARATOR_TOKEN_ID = 0


def tokenize_row(row):
    return list(row["text"].encode())


def create_loader(directory, changes, rank, world_size):
    web, batch_size, sequence_length = Source(directory / "web-index", 3), 16, 64
    if "batch size ramp" in changes:
        batch_size = {0: 16, 6: 32, 10: 64}
    if "deleted shard" in changes:
        web = replace(web, excluded_paths=[DELETED_SHARD])
    if "blocklist" in changes:
        web = replace(web, excluded_row_ids=directory / "blocklist")
    if "annealing mix" in changes:
        web = replace(web, weight={0: 3, 22: 1, 26: 0.5})
    if "fourfold context" in changes:
        sequence_length *= 4
    sources = {"web": web}
    if "added source" in changes:
        sources["code"] = Source(directory / "code-index", 1)
    return Loader(
        sources,
        global_batch_size=batch_size,
        transform=tokenize_row,
        packing=PackingOptions(sequence_length, SEPARATOR_TOKEN_ID),
        checkpoint_location=directory / "checkpoints",
        rank=rank,
        world_size=world_size,
    )


def run_worker(directory, changes, rank, world_size):
    """Log the tokens that a model would be trained on. All launches but the last are killed."""
    with (
        create_loader(directory, changes, rank, world_size) as loader,
        (directory / f"launch-{len(changes)}-rank-{rank}.log").open("w", buffering=1) as log,
    ):
        for step_count, batch in enumerate(loader, 1):
            for source, sequence in zip(batch.source_names, batch.rows, strict=True):
                for index, (start, stop) in enumerate(pairwise(sequence.document_boundaries)):
                    row_id, offset = sequence.row_ids[index], sequence.token_offsets[index]
                    token_ids = sequence.token_ids[start:stop].tolist()
                    log.write(json.dumps([batch.step, source, row_id, offset, token_ids]) + "\n")
            if step_count % CHECKPOINT_INTERVAL == 0 or batch.is_last_in_epoch:
                loader.save_checkpoint(after_batch=batch).result()
            if step_count == CHECKPOINT_INTERVAL + 2 and len(changes) < len(LAUNCHES):
                os.kill(os.getpid(), signal.SIGKILL)


def run_launch(directory, changes, world_size):
    """Run the workers until one exits. Return the log entries of the steps that were saved."""
    create_process = multiprocessing.get_context("spawn").Process
    workers = [
        create_process(target=run_worker, args=(directory, changes, rank, world_size))
        for rank in range(world_size)
    ]
    for worker in workers:
        worker.start()
    wait([worker.sentinel for worker in workers])
    for worker in workers:
        if len(changes) < len(LAUNCHES):
            worker.kill()
        worker.join()
    step = exactstream.list_checkpoints(directory / "checkpoints")[-1].step
    exit_codes = [worker.exitcode for worker in workers]
    print(json.dumps({"change": changes[-1], "exit_codes": exit_codes, "saved_step": step}))
    logs = (path.read_text() for path in directory.glob(f"launch-{len(changes)}-*.log"))
    entries = (json.loads(line) for text in logs for line in text.split("\n")[:-1])
    return [entry for entry in entries if entry[0] < step]


def create_corpus(directory, name, seed):
    """Write and index a corpus. Return each good row's file name and tokens, by source and ID."""
    bad_row_ids = generate_corpus(directory / name, row_count=2000, shard_count=8, seed=seed)
    exactstream.build_index(directory / name, directory / f"{name}-index")
    paths = sorted((directory / name).iterdir())
    lines = ((path.name, line) for path in paths for line in path.read_bytes().splitlines())
    return {
        (name, row_id): (file_name, [*tokenize_row(json.loads(line)), SEPARATOR_TOKEN_ID])
        for row_id, (file_name, line) in enumerate(lines)
        if row_id not in bad_row_ids
    }


def run_job(directory):
    rows = create_corpus(directory, "web", 0) | create_corpus(directory, "code", 1)
    delivered, excluded, changes = defaultdict(list), set(), []
    for change, world_size in LAUNCHES.items():
        changes.append(change)
        if change == "deleted shard":
            (directory / "web" / DELETED_SHARD).unlink()
            exactstream.remove_file_copies(directory / "web-index", [DELETED_SHARD])
            excluded |= {key for key in rows if (key[0], rows[key][0]) == ("web", DELETED_SHARD)}
        if change == "blocklist":
            exactstream.compile_excluded_row_ids(
                directory / "web-index", BLOCKED_ROW_IDS, directory / "blocklist"
            )
            excluded |= {("web", row_id) for row_id in BLOCKED_ROW_IDS}
        for _, source, row_id, offset, token_ids in run_launch(directory, changes, world_size):
            assert (source, row_id) not in excluded, f"{source} row {row_id} is excluded"
            delivered[source, row_id] += enumerate(token_ids, offset)
    token_count = sum(map(len, delivered.values()))
    for key, (_, token_ids) in rows.items():
        actual, expected = sorted(delivered.pop(key, [])), list(enumerate(token_ids))
        # An excluded row may have been delivered, wholly or partly, before its exclusion.
        assert actual == (expected[: len(actual)] if key in excluded else expected), key
    assert not delivered, f"bad rows were delivered: {list(delivered)}"
    print(json.dumps({"tokens_delivered_once": token_count, "excluded_rows": len(excluded)}))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    run_job(parser.parse_args().directory)
