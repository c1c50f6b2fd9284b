"""Change the weights of a running mixture, from one step on, on all ranks."""

import argparse

from exactstream.checkpoint.weight_requests import set_weights
from exactstream.cli.arguments import create_storage_options, parse_count
from exactstream.cli.checkpoint_location import add_location_arguments
from exactstream.cli.output import print_json, print_line


def _parse_weight(text: str) -> tuple[str, float]:
    name, separator, weight = text.rpartition("=")
    try:
        if separator:
            return name, float(weight)
    except ValueError:
        pass
    raise argparse.ArgumentTypeError(f"expected NAME=WEIGHT, got {text!r}")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_location_arguments(parser)
    add = parser.add_argument
    add("weights", type=_parse_weight, nargs="+", metavar="NAME=WEIGHT", help="others keep theirs")
    add("--step", type=parse_count, help="default: the first that the job has not planned yet")
    add("--timeout-seconds", type=float, default=60.0, help="for the job's answer (default: 60)")


def run_command(arguments: argparse.Namespace) -> int:
    step = set_weights(
        arguments.checkpoint_location,
        dict(arguments.weights),
        step=arguments.step,
        timeout_seconds=arguments.timeout_seconds,
        storage_options=create_storage_options(arguments),
    )
    if arguments.json:
        print_json({"step": step})
    else:
        print_line(f"The weights apply from step {step} on.")
    return 0
