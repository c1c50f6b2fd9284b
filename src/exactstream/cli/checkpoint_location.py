"""What the commands that read a checkpoint location share."""

import argparse
import json
from collections.abc import Iterator
from contextlib import closing, contextmanager
from datetime import UTC, datetime

from exactstream.checkpoint.log import require_last_record
from exactstream.checkpoint.records import Checkpoint, LogRecord
from exactstream.cli.arguments import add_storage_options, create_storage_options
from exactstream.cli.output import add_json_option, print_json, print_line
from exactstream.storage import Store, open_store

_MAX_METADATA_LENGTH = 100


def add_location_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("checkpoint_location", help="path or URL")
    add_json_option(parser)
    add_storage_options(parser)


@contextmanager
def open_location(arguments: argparse.Namespace) -> Iterator[tuple[Store, LogRecord]]:
    """Yield the store and its last log record, so that a mistyped location is an error."""
    options = create_storage_options(arguments)
    with closing(open_store(arguments.checkpoint_location, options)) as store:
        yield store, require_last_record(store)


def convert_checkpoint(checkpoint: Checkpoint) -> dict[str, object]:
    """Return the JSON form of `checkpoint`."""
    skipped_steps = [[steps.start, steps.stop] for steps in checkpoint.skipped_steps]
    return {**vars(checkpoint), "skipped_steps": skipped_steps}


def print_resume_point(checkpoint: Checkpoint, run_description: str, *, as_json: bool) -> None:
    if as_json:
        print_json(convert_checkpoint(checkpoint))
        return
    position = f"checkpoint {checkpoint.checkpoint_id} at step {checkpoint.step}"
    print_line(f"{run_description} resumes {position}.")
    print_line(f"Skipped steps: {format_skipped_steps(checkpoint)}")
    print_line(f"Metadata: {format_metadata(checkpoint)}")


def format_skipped_steps(checkpoint: Checkpoint) -> str:
    return ",".join(f"{steps.start}:{steps.stop}" for steps in checkpoint.skipped_steps) or "none"


def format_metadata(checkpoint: Checkpoint) -> str:
    text = json.dumps(checkpoint.metadata, ensure_ascii=False)
    return text if len(text) <= _MAX_METADATA_LENGTH else f"{text[:_MAX_METADATA_LENGTH]}..."


def format_time(timestamp: float) -> str:
    return datetime.fromtimestamp(timestamp, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
