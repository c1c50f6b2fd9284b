"""Check the logs of all runs of one job against the data files and the loader's guarantees.

The exit code is 1 if there is a violation.
"""

import argparse
import os
from contextlib import closing
from pathlib import Path

from exactstream.cli.arguments import (
    add_list_option,
    add_storage_options,
    create_storage_options,
    parse_count,
)
from exactstream.cli.format_arguments import (
    add_format_options,
    create_csv_options,
    create_token_options,
)
from exactstream.cli.loader_arguments import add_bad_row_error_option, list_bad_row_errors
from exactstream.cli.output import add_json_option, print_line, print_result, print_table
from exactstream.index import open_index
from exactstream.index.file_table import read_file_table
from exactstream.index.history.matched_rows import load_inherited_values
from exactstream.index.reading.reader import read_root
from exactstream.order.settings import DEFAULT_SOURCE_NAME
from exactstream.storage import open_store
from exactstream.verification.expected_rows import DataFiles
from exactstream.verification.report import (
    Distribution,
    EpochSummary,
    RunSummary,
    VerificationReport,
)
from exactstream.verification.verifier import VerificationOptions, verify_logs

_MAX_PRINTED_VIOLATION_COUNT = 50


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add(
        "log_directories",
        type=Path,
        nargs="+",
        metavar="log_directory",
        help="searched recursively",
    )
    add("--data", metavar="LOCATION", help="the data files of a job with one source")
    add_list_option(parser, "--source", "NAME LOCATION", "the data files of a mixture's source")
    add("--pattern", action="append", metavar="GLOB", help="as given to `index`")
    for option, metavar, help_text in [
        ("--exclude", "GLOB", "as given to `index`"),
        ("--allow-damaged", "INDEX_LOCATION", "expect only the rows that it kept of damaged files"),
        ("--transform", "MODULE:FUNCTION", "once for each transform that any run or source had"),
        ("--filter", "MODULE:FUNCTION", "once for each filter"),
        ("--original-location", "LOCATION", "that of a fork's original, then of that one's"),
        ("--index", "INDEX_LOCATION", "gives its --columns, and the row counts of deleted files"),
    ]:
        add_list_option(parser, option, metavar, help_text)
    add_bad_row_error_option(parser)
    add("--checkpoint-location", metavar="LOCATION", help="also check its commit log and bad rows")
    add("--reference", type=Path, metavar="LOG_DIRECTORY", help="a job that must have equal steps")
    add("--allow-incomplete", action="store_true", help="accept a job that has not finished")
    add("--timing", action="store_true", help="print resume time, stall and checkpoint latency")
    add(
        "--processes",
        type=parse_count,
        default=min(8, os.cpu_count() or 1),
        metavar="COUNT",
        help="the most processes that read files (default: %(default)s)",
    )
    add_format_options(parser)
    add_json_option(parser)
    add_storage_options(parser)


def run_command(arguments: argparse.Namespace) -> int:
    storage_options = create_storage_options(arguments)
    locations = dict(arguments.source)
    if arguments.data is not None:
        locations[DEFAULT_SOURCE_NAME] = arguments.data
    data = {name: _describe_data(location, arguments) for name, location in locations.items()}
    options = VerificationOptions(
        transform=arguments.transform[-1] if arguments.transform else None,
        other_functions=arguments.transform[:-1] + arguments.filter,
        bad_row_errors=list_bad_row_errors(arguments),
        checkpoint_location=arguments.checkpoint_location,
        original_locations=arguments.original_location,
        storage_options=storage_options,
        reference_directory=arguments.reference,
        allow_incomplete=arguments.allow_incomplete,
        process_count=arguments.processes,
    )
    report = verify_logs(arguments.log_directories, data, options)
    print_result(arguments, report, lambda _: print_report(report, with_timing=arguments.timing))
    return int(not report.is_exact)


def _describe_data(location: str, arguments: argparse.Namespace) -> DataFiles:
    options, row_limits, files = create_storage_options(arguments), {}, []
    copied_columns, has_partition_columns = None, True
    for index_location in arguments.index + arguments.allow_damaged:
        with (
            open_index(index_location, storage_options=options) as index,
            closing(open_store(location, options)) as store,
        ):
            if not arguments.source or index.data_location == store.location:
                table = read_file_table(index.index_store, index.fingerprint)
                files = load_inherited_values(table, index.index_store).files
                copy = read_root(index.index_store).copy
                copied_columns = copy.columns if copy else None
                has_partition_columns = table.options.has_partition_columns
                if index_location in arguments.allow_damaged:
                    row_limits = {file.path: file.row_count for file in files if file.damage}
    return DataFiles(
        location,
        arguments.pattern,
        row_limits,
        options,
        arguments.exclude,
        create_token_options(arguments),
        copied_columns=copied_columns,
        csv=create_csv_options(arguments),
        has_partition_columns=has_partition_columns,
    ).add_indexed_files(files)


def print_report(report: VerificationReport, *, with_timing: bool = False) -> None:
    """Print the runs, the epochs, the violations and the result."""
    _print_runs(report.runs)
    if with_timing:
        _print_timings(report.runs)
    for epoch in report.epochs:
        print_line(_describe_epoch(epoch))
    for label, count in [
        ("Bad rows listed", report.listed_bad_row_count),
        ("Replayed steps compared", report.replayed_step_count),
        ("Steps compared with the reference", report.reference_step_count),
    ]:
        if count is not None:
            print_line(f"{label}: {count:,}")
    for start, stop in report.skipped_steps:
        print_line(f"Skipped as intended: steps {start}:{stop}")
    for check in report.omitted_checks:
        print_line(f"Not checked: {check}")
    for violation in report.violations[:_MAX_PRINTED_VIOLATION_COUNT]:
        print_line(f"VIOLATION {violation.kind}: {violation.message}")
    print_line("PASS" if report.is_exact else f"FAIL: {len(report.violations)} violation(s)")


def _describe_epoch(epoch: EpochSummary) -> str:
    parts = [f"{epoch.delivered_row_count:,} of {epoch.good_row_count:,} good rows delivered"]
    if epoch.partial_row_count is not None:
        parts.append(f"ends after {epoch.partial_row_count:,} rows")
    if epoch.omitted_row_count:
        parts.append(f"{epoch.omitted_row_count:,} filtered or excluded")
    if epoch.changed_row_count:
        parts.append(f"{epoch.changed_row_count:,} cut short by a changed transform")
    if epoch.dropped_row_count:
        parts.append(f"{epoch.dropped_row_count:,} dropped by drop_last")
    if epoch.skipped_row_count:
        parts.append(f"{epoch.skipped_row_count:,} in skipped steps")
    parts.append(f"{epoch.missing_row_count:,} gaps" if epoch.is_finished else "unfinished")
    parts.append(f"{epoch.duplicate_row_count:,} duplicates")
    parts.append(f"{epoch.bad_row_count:,} bad rows in the data")
    return f"Epoch {epoch.epoch} of {epoch.source!r}: {', '.join(parts)}"


def _print_runs(runs: list[RunSummary]) -> None:
    rows = [
        (
            run.run_number,
            run.world_size,
            run.global_batch_size,
            f"{run.start_step}:{run.stop_step}",
            len(run.saved_checkpoint_steps),
            run.outcome,
        )
        for run in runs
    ]
    print_table(["run", "workers", "batch size", "steps", "checkpoints", "outcome"], rows)
    for run in runs:
        for message in run.checkpoint_refusals:
            print_line(f"Run {run.run_number}: {message}")
    print_line()


def _print_timings(runs: list[RunSummary]) -> None:
    for run in runs:
        timing = run.timing
        print_line(f"Run {run.run_number}")
        rows = [
            ("last process start to first step", _format_value(timing.resume_seconds, "{:.3f} s")),
            ("own process start to first batch", _format_durations(timing.first_batch_seconds)),
            ("slowest wait in next(), per step", _format_durations(timing.wait_seconds)),
            ("stall share", _format_value(timing.stall_fraction, "{:.4%}")),
            ("rows per second", _format_value(timing.rows_per_second, "{:,.0f}")),
            ("save_checkpoint call", _format_durations(timing.checkpoint_call_seconds)),
            ("last call to commit", _format_durations(timing.checkpoint_commit_seconds)),
        ]
        print_table([], [("", *row) for row in rows])
        print_line()


def _format_value(value: float | None, template: str) -> str:
    return "-" if value is None else template.format(value)


def _format_durations(durations: Distribution | None) -> str:
    if durations is None:
        return "-"
    percentiles = {"p50": durations.p50, "p99": durations.p99, "max": durations.max}
    return ", ".join(f"{name} {1000 * seconds:,.2f} ms" for name, seconds in percentiles.items())
