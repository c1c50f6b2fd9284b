"""The command-line form of `Loader`'s arguments."""

import argparse
from dataclasses import fields

from exactstream.cli.arguments import (
    add_batch_size_options,
    add_seconds_option,
    add_storage_options,
    call_with_arguments,
    create_storage_options,
    parse_count,
    parse_index,
    parse_number,
)
from exactstream.cli.balance_arguments import add_balance_arguments
from exactstream.cli.source_arguments import add_source_arguments
from exactstream.importing import import_error_types
from exactstream.options import (
    OVERLONG_ROW_POLICIES,
    LoaderOptions,
    PrefetchOptions,
    TimeoutOptions,
    TransformOptions,
)
from exactstream.storage import StorageOptions
from exactstream.transform.failures import describe_error_types


def add_loader_arguments(parser: argparse.ArgumentParser) -> None:
    """Add one option for each argument of `Loader` that a command line can express."""
    parser.add_argument("index_location", nargs="?", help="path or URL; omit it with --source")
    group = parser.add_argument_group("loader", "These are the arguments of Loader.")
    add = group.add_argument
    add_batch_size_options(group)
    add("--checkpoint-location", metavar="LOCATION")
    add("--rendezvous-location", metavar="LOCATION")
    add("--data-location", metavar="LOCATION")
    add("--seed", type=int, default=0)
    add("--split-count", type=parse_count, metavar="COUNT")
    add("--no-shuffle", dest="shuffle", action="store_false")
    add("--drop-last", action="store_true")
    add("--read-only", action="store_true")
    add("--supersede", action="store_true", help="end a live run instead of waiting for it")
    add("--max-bad-row-fraction", type=parse_number, default=0.25, metavar="FRACTION")
    add("--retained-checkpoint-count", type=parse_count, metavar="COUNT")
    add("--prefetch-rows", type=parse_index, metavar="COUNT")
    for field in fields(PrefetchOptions):
        option = f"--prefetch-{field.name.replace('_', '-')}"
        add(option, type=parse_index, default=field.default, metavar="COUNT")
    for field in fields(TimeoutOptions):
        option = f"--{field.name.removesuffix('_seconds').replace('_', '-')}-timeout"
        add_seconds_option(group, option, getattr(TimeoutOptions, field.name), dest=field.name)
    _add_transform_pool_arguments(add_transform_arguments(parser))
    _add_packing_arguments(parser)
    add_balance_arguments(parser)
    add_source_arguments(parser)
    add_storage_options(parser, StorageOptions.retry_timeout_seconds)


def add_transform_arguments(parser: argparse.ArgumentParser) -> "argparse._ArgumentGroup":
    """Add the options that name the transform and its calling convention."""
    group = parser.add_argument_group("transform")
    add = group.add_argument
    add("--transform", metavar="MODULE:FUNCTION", help="a data error makes the row bad")
    add_bad_row_error_option(group)
    add("--transform-batch-size", type=parse_count, metavar="COUNT", help="it takes a list of rows")
    add("--transform-with-context", action="store_true", help="it also takes a RowContext")
    return group


def add_bad_row_error_option(group: "argparse._ActionsContainer") -> None:
    group.add_argument(
        "--bad-row-error",
        dest="bad_row_errors",
        action="append",
        default=[],
        metavar="MODULE:CLASS",
        help="a further exception that makes a row bad, or a built-in one's name; repeatable",
    )


def list_bad_row_errors(arguments: argparse.Namespace) -> tuple[str, ...]:
    """Return the qualified names of the classes of `--bad-row-error`."""
    return describe_error_types(import_error_types(arguments.bad_row_errors))


def _add_transform_pool_arguments(group: "argparse._ArgumentGroup") -> None:
    add, defaults = group.add_argument, TransformOptions()
    add("--transform-version", metavar="TEXT")
    add(
        "--accepted-transform-version",
        dest="accepted_transform_versions",
        action="append",
        default=[],
        nargs="?",
        metavar="TEXT",
        help="resume from this version, or without TEXT from none; repeatable",
    )
    add("--transform-threads", type=parse_index, default=0, metavar="COUNT")
    add("--transform-processes", type=parse_index, metavar="COUNT", help="0: no child process")
    add("--transform-retries", type=parse_index, default=defaults.retry_count, metavar="COUNT")
    add_seconds_option(group, "--transform-timeout", defaults.timeout_seconds, "for one call")


def _add_packing_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("packing").add_argument
    add("--sequence-length", type=parse_count, metavar="COUNT", help="pack tokens into sequences")
    add("--separator-token-id", type=int, metavar="ID", help="the token after each row")
    add(
        "--whole-documents",
        nargs="?",
        const="split",
        choices=OVERLONG_ROW_POLICIES,
        help="pass split_documents=False, with this value of overlong_rows (default: split)",
    )


def create_loader_options(arguments: argparse.Namespace) -> LoaderOptions:
    """Return the `options` argument of `Loader`."""
    return LoaderOptions(
        prefetch=call_with_arguments(PrefetchOptions, arguments, "prefetch_"),
        timeouts=call_with_arguments(TimeoutOptions, arguments),
        transform=TransformOptions(
            thread_count=arguments.transform_threads,
            process_count=arguments.transform_processes,
            batch_size=arguments.transform_batch_size,
            with_context=arguments.transform_with_context,
            timeout_seconds=arguments.transform_timeout,
            retry_count=arguments.transform_retries,
        ),
        storage=create_storage_options(arguments),
        retained_checkpoint_count=arguments.retained_checkpoint_count,
        rendezvous_location=arguments.rendezvous_location,
    )
