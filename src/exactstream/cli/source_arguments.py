"""The command-line form of `Source`. Each option has a `--source-` form that takes a name."""

import argparse
import re
from collections.abc import Callable
from contextlib import closing
from typing import Any

from msgspec.structs import replace

from exactstream.cli.arguments import (
    add_list_option,
    create_storage_options,
    parse_columns,
    parse_epoch_count,
    parse_subset,
    parse_weight,
)
from exactstream.errors import ConfigurationError
from exactstream.importing import import_optional_transform
from exactstream.options import Source
from exactstream.storage import open_store
from exactstream.testing.events import LoggedSource
from exactstream.validation import check_weight

_ONLY_NAME = LoggedSource().name
_ROW_ID_LIST = re.compile(r"-?[0-9]+(,-?[0-9]+)*")
# By option: the parser of its value, that value's form, and the help text.
_OPTIONS: dict[str, tuple[Callable[[str], Any], str, str]] = {
    "epoch-count": (parse_epoch_count, "COUNT|endless", "may be fractional (default: 1)"),
    "columns": (parse_columns, "NAME,...", "default: all"),
    "subset": (parse_subset, "START:STOP", "a share of the rows, such as 0.99:1"),
    "added-after": (str, "FINGERPRINT", "only the rows that this earlier build lacks"),
    "filter": (str, "MODULE:FUNCTION", "a false result skips the row"),
    "excluded-path": (str, "PATH", "a file that is never opened; repeatable"),
    "excluded-row-ids": (str, "ID,...|LOCATION", "a list, or the output of compile-exclusions"),
}


def add_source_arguments(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("sources", "These are the arguments of Source.")
    text = "one source of a mixture, whose WEIGHT may be a schedule such as 0:3,9000:1"
    add_list_option(group, "--source", "NAME INDEX_LOCATION WEIGHT", text)
    for option, (parse, metavar, text) in _OPTIONS.items():
        group.add_argument(f"--{option}", type=parse, action="append", metavar=metavar, help=text)
        add_list_option(group, f"--source-{option}", f"NAME {metavar}", "the same for a mixture")
    add_list_option(group, "--source-transform", "NAME MODULE:FUNCTION", "replaces --transform")
    add_list_option(group, "--source-ends-job", "NAME", "end the job with this source")
    add_list_option(group, "--source-allow-repeated-rows", "NAME", "see Source")


def get_index_locations(arguments: argparse.Namespace) -> dict[str, str]:
    """Return each source's location by name. Raise `ConfigurationError` for an invalid name."""
    names = [name for name, *_ in arguments.source]
    if bool(names) == (arguments.index_location is not None):
        raise ConfigurationError("pass either index_location or --source")
    if len(set(names)) < len(names):
        raise ConfigurationError(f"--source names must be distinct, got {names}")
    if len(names) > 1 and arguments.data_location is not None:
        raise ConfigurationError(f"--data-location takes one source, got {len(names)}")
    locations = {name: location for name, location, *_ in arguments.source}
    locations = locations or {_ONLY_NAME: arguments.index_location}
    for key, entries in vars(arguments).items():
        for entry in entries if key.startswith("source_") else ():
            if (name := entry if isinstance(entry, str) else entry[0]) not in locations:
                raise ConfigurationError(f"no --source is named {name!r}")
    return locations


def describe_sources(arguments: argparse.Namespace) -> list[LoggedSource]:
    """Return the sources sorted by name, without I/O. Raise `ConfigurationError` if invalid."""
    weights = dict.fromkeys(get_index_locations(arguments), "1")
    weights |= {name: weight for name, _, weight in arguments.source}
    for option in _OPTIONS if arguments.source else ():
        if option != "columns" and getattr(arguments, option.replace("-", "_")):
            raise ConfigurationError(f"with --source, replace --{option} by --source-{option} NAME")
    try:
        return [_describe_source(arguments, *entry) for entry in sorted(weights.items())]
    except argparse.ArgumentTypeError as error:
        raise ConfigurationError(f"invalid weight or option of a source: {error}") from error


def _describe_source(arguments: argparse.Namespace, name: str, weight_text: str) -> LoggedSource:
    values: dict[str, list[Any]] = {}
    for option, (parse_value, _, _) in _OPTIONS.items():
        key = option.replace("-", "_")
        texts = [text for source, text in getattr(arguments, f"source_{key}") if source == name]
        values[key] = [*(getattr(arguments, key) or ()), *map(parse_value, texts)]
    fields = {key: entries[-1] for key, entries in values.items() if entries}
    fields.pop("excluded_path", None)
    lists = [text for text in values["excluded_row_ids"] if _ROW_ID_LIST.fullmatch(text)]
    locations = set(values["excluded_row_ids"]).difference(lists)
    if len(locations) + bool(lists) > 1:
        raise ConfigurationError(f"source {name!r} takes either row IDs or one compiled list")
    fields["excluded_row_ids"] = tuple(int(row_id) for text in lists for row_id in text.split(","))
    fields["weight"], fields["weight_changes"] = check_weight(parse_weight(weight_text))
    return LoggedSource(
        name,
        ends_job=name in arguments.source_ends_job,
        transform=dict(arguments.source_transform).get(name),
        excluded_paths=tuple(values["excluded_path"]),
        list_location=min(locations, default=None),
        **fields,
    )


def identify_compiled_list(source: LoggedSource, arguments: argparse.Namespace) -> LoggedSource:
    """Add the checksum of the list that `list_location` holds now, for `verify`."""
    if source.list_location is None:
        return source
    from exactstream.index.deletion.row_id_lists import (
        read_list_header,  # `run` does not need NumPy.
    )

    with closing(open_store(source.list_location, create_storage_options(arguments))) as store:
        header = read_list_header(store)
    return replace(source, list_location=header.location, list_checksum=header.checksum)


def create_sources(arguments: argparse.Namespace) -> Source | dict[str, Source]:
    """Return the first argument of `Loader`. This imports the sources' functions."""
    locations = get_index_locations(arguments)
    sources = {
        source.name: Source(
            locations[source.name],
            {0: source.weight, **dict(source.weight_changes)},
            epoch_count=source.epoch_count,
            ends_job=source.ends_job,
            data_location=arguments.data_location,
            columns=source.columns,
            allow_repeated_rows=source.name in arguments.source_allow_repeated_rows,
            subset=source.subset,
            added_after=source.added_after,
            filter=import_optional_transform(source.filter),
            transform=import_optional_transform(source.transform),
            excluded_paths=source.excluded_paths,
            excluded_row_ids=source.list_location or source.excluded_row_ids,
        )
        for source in describe_sources(arguments)
    }
    return sources if arguments.source else sources[_ONLY_NAME]
