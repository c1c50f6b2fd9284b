"""Compile a list of row IDs for Source(excluded_row_ids=OUTPUT_LOCATION), before the launch."""

import argparse
import re
import warnings
from pathlib import Path
from typing import Any

import numpy as np

from exactstream.cli.arguments import add_storage_options, create_storage_options
from exactstream.cli.output import add_json_option, print_json, print_line
from exactstream.errors import ConfigurationError
from exactstream.index.deletion.exclusions import compile_excluded_row_ids

_COLUMN_NAME = re.compile(r'"?[^\W\d][\w -]*"?')


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("index_location", help="path or URL")
    add(
        "row_id_file",
        help="a .npy array, or text with one row ID on each line, after an optional header",
    )
    add("output_location", help="path or URL that every worker can read")
    add("--fingerprint", help="use the index that a later build has replaced")
    add_json_option(parser)
    add_storage_options(parser)


def run_command(arguments: argparse.Namespace) -> int:
    if "://" in arguments.row_id_file:  # The message omits it, because it may have credentials.
        raise ConfigurationError("row_id_file must be a local path, not a URL; download it first")
    row_count = compile_excluded_row_ids(
        arguments.index_location,
        read_row_ids(Path(arguments.row_id_file)),
        arguments.output_location,
        fingerprint=arguments.fingerprint,
        storage_options=create_storage_options(arguments),
    )
    if arguments.json:
        print_json({"row_count": row_count})
    else:
        print_line(f"Compiled {row_count:,} row IDs. Pass the output location as excluded_row_ids.")
    return 0


def read_row_ids(path: Path) -> Any:
    try:
        if path.suffix.lower() == ".npy":
            return np.load(path, mmap_mode="r")
        with path.open(encoding="utf-8-sig") as file:
            header_count = int(bool(_COLUMN_NAME.fullmatch(file.readline().strip())))
        # `numpy.savetxt` writes floating-point numbers by default. They are exact up to 2**53.
        with warnings.catch_warnings(action="ignore"):  # An empty file is an empty list.
            values = np.loadtxt(
                path, encoding="utf-8-sig", skiprows=header_count, quotechar='"', ndmin=1
            )
            row_ids = values.astype(np.int64)
        if len(invalid_values := values[row_ids != values]):
            raise ValueError(f"{invalid_values[0]} is not a 64-bit integer")
        return row_ids
    except (ValueError, EOFError) as error:
        raise ConfigurationError(f"{path} is not a list of row IDs: {error}") from error
