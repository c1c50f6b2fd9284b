"""Make a saved checkpoint the one that the next run resumes. A live run is superseded."""

import argparse

from exactstream.checkpoint.history import append_rollback
from exactstream.cli.arguments import parse_step_range
from exactstream.cli.checkpoint_location import (
    add_location_arguments,
    open_location,
    print_resume_point,
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_location_arguments(parser)
    parser.add_argument("checkpoint_id", help="as `checkpoints` lists it")
    group = parser.add_mutually_exclusive_group()
    group.add_argument(
        "--skip-steps",
        type=parse_step_range,
        metavar="START:STOP",
        help="never deliver these steps; STOP is excluded",
    )
    group.add_argument(
        "--cancel-skips",
        dest="skip_steps",
        action="store_const",
        const=range(0),
        help="cancel the skips that lie ahead of the checkpoint",
    )
    parser.add_argument(
        "--run-number",
        type=int,
        metavar="NUMBER",
        help="the run whose rows --skip-steps means (default: the last that reached those steps)",
    )


def run_command(arguments: argparse.Namespace) -> int:
    with open_location(arguments) as (store, _):
        entry = append_rollback(
            store, arguments.checkpoint_id, arguments.skip_steps, arguments.run_number
        )
    print_resume_point(entry.to_checkpoint(), "The next run", as_json=arguments.json)
    return 0
