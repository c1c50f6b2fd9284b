"""Compile a list of row IDs for Source(excluded_row_ids=OUTPUT_LOCATION), before the launch."""

import argparse
import warnings
from pathlib import Path
from typing import Any

import numpy as np

from exactstream.cli.arguments import add_storage_options, create_storage_options
from exactstream.cli.output import add_json_option, print_json, print_line
from exactstream.errors import ConfigurationError
from exactstream.index.exclusions import compile_excluded_row_ids


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("index_location", help="path or URL")
    add("row_id_file", type=Path, help="a .npy array, or text with one row ID on each line")
    add("output_location", help="path or URL that every worker can read")
    add("--fingerprint", help="use the index that a later build has replaced")
    add_json_option(parser)
    add_storage_options(parser)


def run_command(arguments: argparse.Namespace) -> int:
    row_count = compile_excluded_row_ids(
        arguments.index_location,
        _read_row_ids(arguments.row_id_file),
        arguments.output_location,
        fingerprint=arguments.fingerprint,
        storage_options=create_storage_options(arguments),
    )
    if arguments.json:
        print_json({"row_count": row_count})
    else:
        print_line(f"Compiled {row_count:,} row IDs. Pass the output location as excluded_row_ids.")
    return 0


def _read_row_ids(path: Path) -> Any:
    try:
        if path.suffix.lower() == ".npy":
            return np.load(path, mmap_mode="r")
        with warnings.catch_warnings(action="ignore"):  # An empty file is an empty list.
            return np.loadtxt(path, np.int64, encoding="utf-8-sig", ndmin=1)
    except (ValueError, EOFError) as error:
        raise ConfigurationError(f"{path} is not a list of row IDs: {error}") from error
