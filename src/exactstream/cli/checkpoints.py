"""List the saved checkpoints in commit order. `*` marks the one that a new run resumes."""

import argparse

from exactstream.checkpoint.history import read_retained
from exactstream.cli.checkpoint_location import (
    add_location_arguments,
    convert_checkpoint,
    format_metadata,
    format_skipped_steps,
    format_time,
    open_location,
)
from exactstream.cli.output import print_json, print_table

_HEADERS = (
    "",
    "id",
    "step",
    "epoch",
    "workers",
    "batch size",
    "bad rows",
    "skipped",
    "committed",
    "metadata",
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_location_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    with open_location(arguments) as (store, last_record):
        entries = read_retained(store, last_record).list_retained()
    latest_id = last_record.latest.checkpoint_id if last_record.latest else None
    checkpoints = [entry.to_checkpoint() for entry in entries]
    if arguments.json:
        print_json(
            [
                {**convert_checkpoint(c), "is_latest": c.checkpoint_id == latest_id}
                for c in checkpoints
            ]
        )
        return 0
    rows = [
        (
            "*" if checkpoint.checkpoint_id == latest_id else "",
            checkpoint.checkpoint_id,
            checkpoint.step,
            checkpoint.epoch,
            checkpoint.world_size,
            checkpoint.global_batch_size,
            checkpoint.bad_row_count,
            format_skipped_steps(checkpoint),
            format_time(checkpoint.commit_time),
            format_metadata(checkpoint),
        )
        for checkpoint in checkpoints
    ]
    print_table(_HEADERS, rows)
    return 0
