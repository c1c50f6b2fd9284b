"""Erase files or rows from an index and from checkpoints. Jobs must then exclude them."""

import argparse
from pathlib import Path

from exactstream.cli.arguments import add_storage_options, create_storage_options, parse_index
from exactstream.cli.compile_exclusions import read_row_ids
from exactstream.cli.output import add_json_option, print_json, print_line
from exactstream.errors import ConfigurationError
from exactstream.takedown import IncompleteTakedownError, TakedownReport, remove_copies


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("index_location", help="path or URL")
    add("paths", nargs="*", metavar="path", help="a whole file, relative to the data location")
    add("--row-ids", type=parse_index, nargs="+", action="extend", default=[], metavar="ROW_ID")
    add("--row-id-file", type=Path, metavar="FILE", help="as for compile-exclusions")
    add(
        "--checkpoint-location",
        action="append",
        default=[],
        metavar="LOCATION",
        help="also erase this job's quotations of the rows; repeatable",
    )
    add("--fingerprint", help="the build of the row IDs, and the only one for paths (default: all)")
    add(
        "--checked-path",
        action="append",
        default=[],
        metavar="GLOB",
        help="confirm that these files keep no other version of the rows; repeatable",
    )
    add(
        "--allow-unchecked-versions",
        action="store_true",
        help="succeed although earlier object versions cannot be listed, as on GCS and Azure",
    )
    add("--supersede", action="store_true", help="proceed after another takedown was killed")
    add_json_option(parser)
    add_storage_options(parser)


def run_command(arguments: argparse.Namespace) -> int:
    row_ids = arguments.row_ids
    if arguments.row_id_file:
        row_ids = [*row_ids, *read_row_ids(arguments.row_id_file).tolist()]
    if not (arguments.paths or row_ids):
        raise ConfigurationError("pass a path, --row-ids or a non-empty --row-id-file")
    print_report = print_json if arguments.json else _print_report
    try:
        report = remove_copies(
            arguments.index_location,
            paths=arguments.paths,
            row_ids=row_ids,
            checkpoint_locations=arguments.checkpoint_location,
            fingerprint=arguments.fingerprint,
            checked_paths=arguments.checked_path,
            allow_unchecked_versions=arguments.allow_unchecked_versions,
            supersede=arguments.supersede,
            storage_options=create_storage_options(arguments),
        )
    except IncompleteTakedownError as error:
        print_report(error.report)
        raise
    print_report(report)
    return 0


def _print_report(report: TakedownReport) -> None:
    exclusions = [f"excluded_paths={report.excluded_paths}"] * bool(report.excluded_paths)
    for fingerprint, row_ids in report.excluded_row_ids.items():
        exclusions.append(f"excluded_row_ids={row_ids} on the build {fingerprint}")
    originals = [
        f"{file.location}: {f'row indices {file.row_indices}' if file.row_indices else 'all rows'}"
        for file in report.original_files
    ]
    sections = {
        "Removed {} index object(s) or erased the rows in them; verified": report.removed_objects,
        "Redacted or deleted {} checkpoint object(s); verified": report.redacted_objects,
        "Jobs need {} exclusion(s)": exclusions,
        "{} original file(s) still hold the rows": originals,
        "{} earlier object version(s) can hold the rows": report.remaining_versions,
    }
    for heading, lines in sections.items():
        if lines or lines is report.removed_objects:
            print_line(heading.format(len(lines)))
        for line in lines:
            print_line(f"  {line}")
