"""Erase an index's copies of data files. Jobs on the index then need those files excluded."""

import argparse

from exactstream.cli.arguments import add_storage_options, create_storage_options
from exactstream.cli.output import add_json_option, print_json, print_line
from exactstream.index.takedown import remove_file_copies


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("index_location", help="path or URL")
    parser.add_argument("paths", nargs="+", metavar="path", help="relative to the data location")
    parser.add_argument("--fingerprint", help="only this build (default: all in the location)")
    add_json_option(parser)
    add_storage_options(parser)


def run_command(arguments: argparse.Namespace) -> int:
    names = remove_file_copies(
        arguments.index_location,
        arguments.paths,
        fingerprint=arguments.fingerprint,
        storage_options=create_storage_options(arguments),
    )
    if arguments.json:
        print_json({"removed_objects": names})
    else:
        print_line(
            f"Removed {len(names):,} object(s) or replaced them without those rows. Jobs need "
            f"excluded_paths={arguments.paths}."
        )
    return 0
