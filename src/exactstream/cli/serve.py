"""Read and transform rows for a job with elastic=True, on a machine that trains nothing.

It ends with the job's data. At SIGTERM or SIGINT, it first passes its splits to other workers.
"""

import argparse
import signal

from exactstream.cli.arguments import parse_number
from exactstream.errors import ConfigurationError
from exactstream.importing import import_callable
from exactstream.loader import Loader


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("function", metavar="MODULE:FUNCTION", help="returns a Loader with the job's arguments")
    add("--weight", type=parse_number, help="its share of the splits, where a trainer has 1")


def run_command(arguments: argparse.Namespace) -> int:
    loader = import_callable(arguments.function, "the function")()
    if not isinstance(loader, Loader):
        raise ConfigurationError(f"{arguments.function} must return a Loader, got {loader!r:.200}")
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, lambda *_: loader.announce_departure())
    loader.serve_splits(weight=arguments.weight)
    return 0
