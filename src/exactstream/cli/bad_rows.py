"""List, summarize or export the bad rows consumed up to the latest checkpoint.

The stage "dropped" marks a partly delivered row whose rest was dropped because its tokens changed.
Filtered and excluded rows are not bad; `status` counts them.
"""

import argparse
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import groupby, islice, starmap
from operator import attrgetter

import msgspec
from msgspec.structs import astuple

from exactstream.checkpoint.history import iterate_bad_rows
from exactstream.cli.arguments import create_storage_options, parse_count, parse_index
from exactstream.cli.checkpoint_location import add_location_arguments, open_location
from exactstream.cli.output import (
    escape_json,
    escape_texts,
    print_json,
    print_line,
    print_table,
    quote_csv_cells,
    write_text,
)
from exactstream.errors import ConfigurationError
from exactstream.order.settings import DEFAULT_SOURCE_NAME
from exactstream.order.state import DROPPED_STAGE, BadRow

_FILTER_NAMES = ("source", "epoch", "path", "stage", "error_type")
_DEFAULT_GROUP_COUNT = 10
_CHUNK_ROW_COUNT = 256  # A summary takes twice as long with chunks of 4,096.
_STAGE_TEXTS = {
    "decode": "decode failed",
    "transform": "transform failed",
    DROPPED_STAGE: "rest dropped",
}
_TEXT_FIELDS = ("source", "path", "error_type", "message")
_ExportedBadRow = msgspec.defstruct("_ExportedBadRow", BadRow.__struct_fields__, gc=False)


@dataclass(frozen=True)
class CauseCount:
    stage: str
    error_type: str
    bad_row_count: int
    example_source: str
    example_row_id: int
    example_message: str


@dataclass(frozen=True)
class FileCount:
    source: str
    path: str
    bad_row_count: int


@dataclass(frozen=True)
class BadRowSummary:
    """`causes` and `files` are sorted by descending count."""

    bad_row_count: int
    causes: list[CauseCount]
    files: list[FileCount]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_location_arguments(parser)
    parser.add_argument("--csv", action="store_true", help="print CSV instead of text")
    parser.add_argument("--summary", action="store_true", help="count by cause and by file")
    parser.add_argument(
        "--limit",
        type=parse_count,
        metavar="COUNT",
        help=f"the most rows (default: all) or summary groups ({_DEFAULT_GROUP_COUNT})",
    )
    group = parser.add_argument_group("filters", "Keep the bad rows that have these values.")
    for name in _FILTER_NAMES:
        group.add_argument(
            f"--{name.replace('_', '-')}", type=parse_index if name == "epoch" else str
        )


def run_command(arguments: argparse.Namespace) -> int:
    if arguments.csv and (arguments.json or arguments.summary):
        raise ConfigurationError("--csv cannot be combined with --json or --summary")
    with open_location(arguments):
        options = create_storage_options(arguments)
        bad_rows = iterate_bad_rows(arguments.checkpoint_location, storage_options=options)
    if names := [name for name in _FILTER_NAMES if getattr(arguments, name) is not None]:
        get_values = attrgetter(*names)
        expected_values = get_values(arguments)
        bad_rows = (row for row in bad_rows if get_values(row) == expected_values)
    if not arguments.summary:
        write_rows = _write_json if arguments.json else _write_csv if arguments.csv else _write_text
        write_rows(islice(bad_rows, arguments.limit))
    elif arguments.json:
        print_json(summarize_bad_rows(bad_rows))
    else:
        _print_summary(summarize_bad_rows(bad_rows), arguments.limit or _DEFAULT_GROUP_COUNT)
    return 0


def summarize_bad_rows(bad_rows: Iterator[BadRow]) -> BadRowSummary:
    """Count `bad_rows` by cause and by file."""
    cause_counts: Counter[tuple[str, str]] = Counter()
    path_counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
    examples: dict[tuple[str, str], BadRow] = {}
    for source, source_rows in groupby(bad_rows, attrgetter("source")):
        for chunk in _iterate_chunks(source_rows):
            causes = [(row.stage, row.error_type) for row in chunk]
            cause_counts.update(causes)
            path_counts[source].update([row.path for row in chunk])
            if len(examples) < len(cause_counts):
                examples.update(zip(causes, chunk, strict=True))
    files = [
        FileCount(source, *item)
        for source, counts in path_counts.items()
        for item in counts.items()
    ]
    get_example = attrgetter("source", "row_id", "message")
    return BadRowSummary(
        cause_counts.total(),
        [
            CauseCount(*cause, count, *get_example(examples[cause]))
            for cause, count in cause_counts.most_common()
        ],
        sorted(files, key=attrgetter("bad_row_count"), reverse=True),
    )


def _iterate_chunks(bad_rows: Iterator[BadRow]) -> Iterator[list[BadRow]]:
    while chunk := list(islice(bad_rows, _CHUNK_ROW_COUNT)):
        yield chunk


def format_path(source: str, path: str) -> str:
    return path if source == DEFAULT_SOURCE_NAME else f"{source}:{path}"


def _print_summary(summary: BadRowSummary, group_count: int) -> None:
    print_line(
        f"{summary.bad_row_count:,} bad rows in {len(summary.files):,} files, "
        f"with {len(summary.causes):,} causes"
    )
    if not summary.bad_row_count:
        return
    print_line()
    get_cells = attrgetter(
        "bad_row_count", "stage", "error_type", "example_row_id", "example_message"
    )
    print_table(
        ["bad rows", "stage", "error type", "example row ID", "its message"],
        map(get_cells, summary.causes[:group_count]),
    )
    print_line()
    print_table(
        ["bad rows", "file"],
        [(f.bad_row_count, format_path(f.source, f.path)) for f in summary.files[:group_count]],
    )


def _write_text(bad_rows: Iterator[BadRow]) -> None:
    for chunk in _iterate_chunks(bad_rows):
        lines = [
            f"{format_path(row.source, row.path)} row {row.row_index} (ID {row.row_id}, epoch "
            f"{row.epoch}): {_STAGE_TEXTS.get(row.stage)}: {row.error_type}: {row.message}"
            for row in chunk
        ]
        write_text("\n".join(escape_texts(lines)) + "\n")


def _write_csv(bad_rows: Iterator[BadRow]) -> None:
    """Quote a column at a time, which is faster than `csv.writer`."""
    write_text("path,row_index,row_id,epoch,stage,error_type,message,source\r\n")
    for chunk in _iterate_chunks(bad_rows):
        cells = (quote_csv_cells(list(map(attrgetter(name), chunk))) for name in _TEXT_FIELDS)
        lines = [
            f"{path},{row.row_index},{row.row_id},{row.epoch},{row.stage},{error_type},"
            f"{message},{source}\r\n"
            for row, source, path, error_type, message in zip(chunk, *cells, strict=True)
        ]
        write_text("".join(lines))


def _write_json(bad_rows: Iterator[BadRow]) -> None:
    """Stream one JSON array, with one element on each line."""
    encoder, separator = msgspec.json.Encoder(), "\n"
    write_text("[")
    for chunk in _iterate_chunks(bad_rows):
        lines = encoder.encode_lines(starmap(_ExportedBadRow, map(astuple, chunk)))
        write_text(separator + escape_json(lines[:-1].replace(b"\n", b",\n").decode()))
        separator = ",\n"
    write_text("\n]\n")
