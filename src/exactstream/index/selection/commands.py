"""Formats the commands that refusals recommend."""

import shlex
from collections.abc import Iterable


def format_index_command(data_location: str, index_location: str, **options: Iterable[str]) -> str:
    """Return an `exactstream index` command for a shell, with one flag per value of `options`."""
    arguments = ["exactstream", "index", data_location, index_location]
    for name, values in options.items():
        arguments += [item for value in values for item in (f"--{name.replace('_', '-')}", value)]
    return shlex.join(arguments)
