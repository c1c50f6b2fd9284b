"""Index a corpus. An interrupted run continues where it stopped."""

import argparse
import os
import sys
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from exactstream.cli.arguments import (
    add_storage_options,
    create_storage_options,
    parse_columns,
    parse_count,
    parse_number,
)
from exactstream.cli.format_arguments import (
    add_format_options,
    create_csv_options,
    create_token_options,
)
from exactstream.cli.output import (
    add_json_option,
    format_bytes,
    print_json,
    print_line,
    print_table,
)
from exactstream.estimation.index_cost import BuildResources, IndexEstimate, estimate_index
from exactstream.index.building.build import IndexSummary, build_index
from exactstream.index.building.listing import list_data_files
from exactstream.index.building.scan_options import choose_scan_options
from exactstream.index.building.task_runner import ReportProgress
from exactstream.index.selection import SelectionRequest
from exactstream.runtime.launch.environment import detect_rank
from exactstream.storage import StorageOptions, open_store

_MAX_LISTED_IGNORED_PATHS = 10
_LOG_INTERVAL_SECONDS = 30.0


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("data_location", help="directory or URL of the data files")
    parser.add_argument("index_location", help="directory or URL that receives the index")
    selection = parser.add_mutually_exclusive_group()
    selection.add_argument(
        "--pattern",
        action="append",
        metavar="GLOB",
        help="files to index, such as '**/*.jsonl.zst'; repeatable (default: all known formats)",
    )
    selection.add_argument(
        "--paths-from",
        type=Path,
        metavar="FILE",
        help="file with one path per line, instead of a listing (required for HTTP)",
    )
    parser.add_argument(
        "--exclude",
        action="append",
        metavar="GLOB",
        help="files or directories to leave out, such as '**/test*'; repeatable",
    )
    parser.add_argument(
        "--columns",
        type=parse_columns,
        metavar="NAME,...",
        help="make a shuffled copy of only these columns (default: all)",
    )
    parser.add_argument(
        "--key-columns",
        type=parse_columns,
        metavar="NAME,...",
        help="columns whose unique values identify a row in this and all later builds",
    )
    parser.add_argument(
        "--allow-damaged", action="store_true", help="keep the complete rows of damaged files"
    )
    parser.add_argument(
        "--cleaned-path",
        action="append",
        metavar="GLOB",
        help="confirm that files edited after a takedown hold no erased row; repeatable",
    )
    parser.add_argument(
        "--confirm-deletions",
        metavar="KEY",
        help="confirm that the rows of deleted files have not moved; a build prints the key",
    )
    parser.add_argument(
        "--previous-index",
        metavar="LOCATION",
        help="index whose file IDs and subset values to keep (default: the one in index_location)",
    )
    parser.add_argument(
        "--allow-damaged-index",
        action="store_true",
        help="build although the previous build's file IDs and subset values are lost",
    )
    parser.add_argument(
        "--prefer-in-place",
        action="store_true",
        help="accept large blocks instead of a shuffled copy, which is as large as the data",
    )
    parser.add_argument(
        "--always-copy",
        action="store_true",
        help="make a shuffled copy even of files that can be read in small blocks",
    )
    parser.add_argument(
        "--detach",
        action="store_true",
        help="make and verify a shuffled copy, after which the data files may be deleted",
    )
    parser.add_argument(
        "--publish-early",
        action="store_true",
        help="publish a first build in growing partitions, so that a job can start within minutes",
    )
    parser.add_argument(
        "--block-bytes",
        type=parse_count,
        metavar="COUNT",
        help="target decoded size of a block (default: 64 to 256 KiB, less for a small corpus)",
    )
    parser.add_argument(
        "--processes",
        type=parse_count,
        metavar="COUNT",
        help="scanning processes (default: one per available core)",
    )
    parser.add_argument(
        "--max-temporary-bytes",
        type=int,
        metavar="COUNT",
        help="space in TMPDIR for rows that await their shuffle (default: half of the free space)",
    )
    parser.add_argument(
        "--distributed",
        action="store_true",
        help="share the work among the ranks of a launcher (RANK and WORLD_SIZE, or Slurm)",
    )
    parser.add_argument(
        "--timeout",
        type=parse_number,
        default=3600.0,
        metavar="SECONDS",
        help="time without a finished task until ranks repeat slow ones (default: %(default)g)",
    )
    parser.add_argument(
        "--dry-run",
        action="store_true",
        help="estimate a first build's time and storage from a sample; writes only to TMPDIR",
    )
    add_format_options(parser)
    add_storage_options(parser, StorageOptions().retry_timeout_seconds)
    add_json_option(parser)


def run_command(arguments: argparse.Namespace) -> int:
    rank, world_size = detect_rank() if arguments.distributed else (0, 1)
    paths = None
    if arguments.paths_from:
        paths = _read_paths(arguments.paths_from, arguments.data_location)
    if arguments.dry_run:
        if rank == 0:
            estimate = _estimate_index(arguments, paths, world_size)
            (print_json if arguments.json else _print_estimate)(estimate)
        return 0
    with _show_progress() as report_progress:
        summary = build_index(
            arguments.data_location,
            arguments.index_location,
            pattern=arguments.pattern,
            exclude=arguments.exclude,
            paths=paths,
            columns=arguments.columns,
            key_columns=arguments.key_columns,
            token_files=create_token_options(arguments),
            csv=create_csv_options(arguments),
            allow_damaged=arguments.allow_damaged,
            cleaned_paths=arguments.cleaned_path,
            confirm_deletions=arguments.confirm_deletions,
            previous_index=arguments.previous_index,
            allow_damaged_index=arguments.allow_damaged_index,
            block_bytes=arguments.block_bytes,
            prefer_in_place=arguments.prefer_in_place,
            always_copy=arguments.always_copy,
            detach=arguments.detach,
            publish_early=arguments.publish_early,
            process_count=arguments.processes,
            max_temporary_bytes=arguments.max_temporary_bytes,
            rank=rank,
            world_size=world_size,
            timeout_seconds=arguments.timeout,
            storage_options=create_storage_options(arguments),
            report_progress=report_progress,
        )
    if rank == 0:
        (print_json if arguments.json else _print_summary)(summary)
    return 0


def _estimate_index(
    arguments: argparse.Namespace, paths: list[str] | None, world_size: int
) -> IndexEstimate:
    storage, token_files = create_storage_options(arguments), create_token_options(arguments)
    with (
        closing(open_store(arguments.data_location, storage)) as data_store,
        closing(open_store(arguments.index_location, storage)) as index_store,
    ):
        globs = arguments.pattern or [], arguments.exclude or []
        request = SelectionRequest(
            *globs, index_store.location, storage, token_files, arguments.columns
        )
        files, _ = list_data_files(data_store, request, paths)
        options = choose_scan_options(
            files,
            arguments.block_bytes,
            arguments.always_copy or arguments.detach or arguments.publish_early,
            arguments.prefer_in_place,
            token_files,
            arguments.columns,
            arguments.key_columns,
            create_csv_options(arguments),
        )
        resources = BuildResources(world_size, arguments.processes, arguments.max_temporary_bytes)
        return estimate_index(
            data_store, index_store, files, options, arguments.allow_damaged, storage, resources
        )


def _print_estimate(estimate: IndexEstimate) -> None:
    print_line(
        f"Sampled {estimate.sampled_file_count:,} of {estimate.file_count:,} files "
        f"({format_bytes(estimate.sampled_byte_count)} of "
        f"{format_bytes(estimate.data_byte_count)}). A first build would have about:"
    )
    copy_label = "Shuffled copy" if estimate.has_shuffled_copy else "Seekable copies"
    rows = [
        ("Rows", f"{estimate.row_count:,}"),
        (copy_label, format_bytes(estimate.sidecar_byte_count)),
        ("Whole index", format_bytes(estimate.index_byte_count)),
        ("Peak in the index location", format_bytes(estimate.peak_byte_count)),
        ("Peak in TMPDIR, per rank", format_bytes(estimate.temporary_byte_count)),
        ("CPU time", f"{estimate.cpu_seconds:,.0f} s ({estimate.cpu_seconds / 3600:,.2f} hours)"),
        ("Duration", f"{estimate.wall_seconds:,.0f} s, if the stores keep up"),
    ]
    print_table([], rows)


def _read_paths(list_path: Path, data_location: str) -> list[str]:
    """Return the paths relative to `data_location`. A line may be an absolute path or URL."""
    if "://" not in data_location:
        data_location = os.path.abspath(data_location)  # noqa: PTH100 (it keeps symbolic links)
    lines = map(str.strip, list_path.read_text("utf-8-sig", "surrogateescape").split("\n"))
    prefix = f"{data_location.rstrip('/')}/"
    return [line.removeprefix(prefix).removeprefix("./") for line in lines if line]


@contextmanager
def _show_progress() -> Iterator[ReportProgress]:
    """Draw a progress bar on a terminal, and print an occasional line to any other stderr."""
    if not sys.stderr.isatty():
        yield _create_progress_logger()
        return
    from rich import progress
    from rich.console import Console

    columns = (
        *progress.Progress.get_default_columns(),
        progress.DownloadColumn(),
        progress.TransferSpeedColumn(),
    )
    with progress.Progress(*columns, console=Console(stderr=True), transient=True) as display:
        task_id = display.add_task("Indexing", total=None)
        yield lambda completed, total: display.update(task_id, completed=completed, total=total)


def _create_progress_logger() -> ReportProgress:
    last_time = time.monotonic()

    def log_progress(scanned_byte_count: int, total_byte_count: int) -> None:
        nonlocal last_time
        if time.monotonic() >= last_time + _LOG_INTERVAL_SECONDS:
            last_time = time.monotonic()
            scanned, total = format_bytes(scanned_byte_count), format_bytes(total_byte_count)
            print_line(f"Scanned {scanned} of {total}", sys.stderr)

    return log_progress


def _print_summary(summary: IndexSummary) -> None:
    print_line(
        f"Indexed {summary.row_count:,} rows in {summary.file_count:,} files "
        f"({format_bytes(summary.data_byte_count)}) as {summary.block_count:,} blocks"
    )
    print_line(f"Index: {summary.index_location} ({format_bytes(summary.table_byte_count)})")
    if summary.sidecar_byte_count:
        print_line(
            f"Copies and seek points in the index: "
            f"{format_bytes(summary.sidecar_byte_count)} "
            f"({summary.sidecar_byte_count / summary.data_byte_count:.1%} of the data)"
        )
    print_line(f"Fingerprint: {summary.fingerprint}")
    if summary.is_detached:
        print_line("The copy is verified and detached: this build needs none of its data files")
    if ignored_files := summary.ignored_files:
        total_size = format_bytes(sum(ignored.size for ignored in ignored_files))
        print_line(f"Ignored files: {len(ignored_files):,} ({total_size}), largest first")
        for ignored in ignored_files[:_MAX_LISTED_IGNORED_PATHS]:
            print_line(f"  {ignored.path} ({format_bytes(ignored.size)}): {ignored.reason}")
        if len(ignored_files) > _MAX_LISTED_IGNORED_PATHS:
            print_line("  ... (--json lists all)")
    if summary.damaged_files:
        print_line(f"Damaged files: {len(summary.damaged_files):,}")
        for file in summary.damaged_files:
            print_line(f"  {file.path}: {file.damage} (kept {file.row_count:,} rows)")
