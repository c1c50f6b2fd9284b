"""Copy a saved checkpoint to a new location, where an independent job continues it."""

import argparse

from exactstream.checkpoint.fork import fork_checkpoint
from exactstream.cli.arguments import create_storage_options
from exactstream.cli.checkpoint_location import add_location_arguments, print_resume_point


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_location_arguments(parser)
    parser.add_argument("checkpoint_id", help="as `checkpoints` lists it")
    parser.add_argument("new_location", help="path or URL that no other job has used")


def run_command(arguments: argparse.Namespace) -> int:
    checkpoint = fork_checkpoint(
        arguments.checkpoint_location,
        arguments.checkpoint_id,
        arguments.new_location,
        storage_options=create_storage_options(arguments),
    )
    print_resume_point(checkpoint, "The first run in the new location", as_json=arguments.json)
    return 0
