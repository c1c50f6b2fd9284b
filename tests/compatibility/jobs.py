"""The jobs that saved the stored checkpoints. Their arguments and transform must not change."""

import json
import shutil
import tarfile
from collections import defaultdict
from dataclasses import replace
from itertools import islice
from operator import itemgetter
from pathlib import Path

import numpy as np

from exactstream import (
    ElasticBatchSize,
    LoaderOptions,
    PackedSequence,
    PackingOptions,
    Source,
    iterate_bad_rows,
    list_checkpoints,
)
from tests.support.loader_jobs import run_ranks

VERSION_1_JOB_NAMES = ("mid_round", "rebalanced", "rolled_back", "retention", "packed_mixture_tail")
VERSION_2_JOB_NAMES = (
    *VERSION_1_JOB_NAMES,
    *("schedules", "exclusions", "subset", "token_files", "whole_documents"),
    *("row_cache", "packed_row_cache"),
)
VERSION_3_JOB_NAMES = (*VERSION_2_JOB_NAMES[:-2], "shuffled_copy", "resolved_skips")
JOB_NAMES = (
    *VERSION_3_JOB_NAMES,
    *("truncated_documents", "live_weights", "elastic", "next_position"),
    *("published_early", "earlier_build", "later_files"),
)
EXPECTED_NAME = "expected.json.xz"
FINGERPRINT_PATH = "corpora/keyed/first-fingerprint"
ERASED_PATH = "03.jsonl.zst"
ERASED_ROW_IDS = [17, 150]  # Of the keyed corpus.
BAD_ROW_FIELDS = ("source", "epoch", "row_id", "path", "row_index", "stage", "error_type")
CHECKPOINT_FIELDS = (
    *("checkpoint_id", "step", "epoch", "metadata", "parent_id", "commit_time", "bad_row_count"),
    *("skipped_steps", "run_number", "world_size", "global_batch_size"),
)


def extract_archive(name, output_directory):
    with tarfile.open(Path(__file__).with_name(f"{name}.tar.xz")) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(output_directory)
    return output_directory


def copy_fixtures(name, output_directory):
    """Those of earlier versions are directories, and later ones archives."""
    if (directory := Path(__file__).with_name(name)).is_dir():
        return shutil.copytree(directory, output_directory)
    return extract_archive(name, output_directory)


def tokenize_row(row):
    if row["id"] % 29 == 3:
        raise ValueError(f"id {row['id']} is rejected")
    return list(row["text"].encode())


def has_even_id(row):
    return row["id"] % 2 == 0


def get_arguments(directory, job_name):
    plain, copied, tokens = (
        directory / f"corpora/{name}/index" for name in ("plain", "copied", "tokens")
    )
    shuffled = directory / "corpora/shuffled/index"
    keyed = Source(directory / "corpora/keyed/index", excluded_row_ids=ERASED_ROW_IDS)
    packing = PackingOptions(sequence_length=16, separator_token_id=256)
    mixture = {"plain": Source(plain, 3), "copied": Source(copied, epoch_count=2)}
    shared_arguments = {
        "index_location": plain,
        "checkpoint_location": directory / "checkpoints" / job_name,
        "global_batch_size": 5,
        "split_count": 12,
        "seed": 7,
        "transform": tokenize_row,
        "transform_version": "1",
    }
    job_arguments = {
        "mid_round": {"epoch_count": 2},
        "rebalanced": {"epoch_count": 2},
        "rolled_back": {"epoch_count": 2},
        "retention": {"epoch_count": 2, "options": LoaderOptions(retained_checkpoint_count=2)},
        "packed_mixture_tail": {"index_location": mixture, "packing": packing},
        "schedules": {
            "index_location": {
                "plain": Source(plain, {0: 3, 15: 9, 50: 1}, epoch_count=1.5),
                "copied": Source(copied, {0: 0, 8: 1}, epoch_count=3),
            },
            "global_batch_size": {0: 5, 20: 8, 55: 12},
        },
        "exclusions": {
            "index_location": {
                "plain": Source(plain, 5, excluded_row_ids=directory / "excluded-row-ids"),
                "copied": Source(
                    copied,
                    excluded_paths=["copy.parquet"],
                    excluded_row_ids=[1, 2, 30],
                    epoch_count=2,
                ),
            },
        },
        "subset": {
            "index_location": Source(plain, subset=(0.2, 0.9), filter=has_even_id, epoch_count=3)
        },
        "token_files": {
            "index_location": tokens,
            "transform": None,
            "packing": PackingOptions(16, separator_token_id=50256),
            "epoch_count": 3,
        },
        "whole_documents": {"packing": PackingOptions(32, 256, split_documents=False)},
        "shuffled_copy": {
            "index_location": Source(
                shuffled,
                subset=(0.13, 0.5),
                excluded_paths=[ERASED_PATH],
                excluded_row_ids=directory / "excluded-copy-rows",
            )
        },
        "resolved_skips": {"index_location": copied, "packing": packing, "epoch_count": 3},
        "row_cache": {},
        "packed_row_cache": {"packing": packing},
        "truncated_documents": {
            "packing": PackingOptions(24, 256, split_documents=False, overlong_rows="truncate")
        },
        "live_weights": {"index_location": mixture, "prefetch_rows": 10},
        "elastic": {"packing": packing},
        "elastic_batch_size": {"index_location": mixture, "global_batch_size": ElasticBatchSize(7)},
        "next_position": {"packing": packing},
        "published_early": {"index_location": directory / "corpora/early/index", "epoch_count": 2},
        "earlier_build": {"index_location": replace(keyed, epoch_count=2)},
    }
    if job_name == "later_files":
        added = replace(keyed, added_after=(directory / FINGERPRINT_PATH).read_text())
        return shared_arguments | {"index_location": {"added": added, "plain": Source(plain)}}
    return shared_arguments | job_arguments[job_name]


def convert_to_json(value):
    def convert_item(item):
        return item.tolist() if isinstance(item, np.ndarray) else f"{type(item).__name__}: {item}"

    return json.loads(json.dumps(value, default=convert_item))


def describe_row(row):
    if not isinstance(row, PackedSequence):
        return row
    lists = (row.token_ids, row.row_ids, row.document_boundaries)
    counts = [row.first_token_offset, row.padding_token_count]
    return [list(map(int, values)) for values in (*lists, counts)]


def run_job(arguments, world_size, step_count=None, prepare_loader=None, is_in_slot_order=False):
    """Take up to `step_count` steps and save a checkpoint. Return `[step, items]` pairs."""

    def consume(loader):
        if prepare_loader:
            prepare_loader(loader)
        batches = list(islice(loader, step_count))
        loader.save_checkpoint(
            {"model": f"step-{batches[-1].step}"}, after_batch=batches[-1]
        ).result()
        return batches

    steps = defaultdict(list)
    for batches in run_ranks(world_size, consume, **arguments):
        for batch in batches:
            columns = [batch.split_ids, batch.row_ids, map(describe_row, batch.rows)]
            if isinstance(arguments["index_location"], dict):
                columns += [batch.source_names, batch.source_epochs]
            items = ([*item, batch.epoch] for item in zip(*columns, strict=True))
            steps[batch.step] += zip(batch.split_ids, batch.slots, items, strict=True)
            assert (np.diff(batch.slots) > 0).all(), f"step {batch.step} has slots {batch.slots}"
    for step, entries in steps.items():
        assert len({slot for _, slot, _ in entries}) == len(entries), f"step {step} repeats a slot"
    key = itemgetter(1) if is_in_slot_order else itemgetter(0, 1)
    return [[step, [e[2] for e in sorted(entries, key=key)]] for step, entries in steps.items()]


def list_items(arguments, world_size, step_count=None):
    """Return the job's sequence of items, which an `ElasticBatchSize` keeps at any world size."""
    steps = run_job(arguments, world_size, step_count, is_in_slot_order=True)
    return [item for _, items in steps for item in items]


def describe_bad_rows(checkpoint_location, fields=BAD_ROW_FIELDS):
    """The default `fields` omit the message, whose text depends on the Python version."""
    rows = iterate_bad_rows(checkpoint_location)
    return sorted([getattr(row, name) for name in fields] for row in rows)


def describe_location(checkpoint_location):
    checkpoints = [
        {name: getattr(checkpoint, name) for name in CHECKPOINT_FIELDS}
        for checkpoint in list_checkpoints(checkpoint_location)
    ]
    bad_rows = describe_bad_rows(checkpoint_location, (*BAD_ROW_FIELDS, "message"))
    return convert_to_json({"checkpoints": checkpoints, "bad_rows": bad_rows})
