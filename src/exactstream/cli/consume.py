"""Run one worker that stands in for a training process and logs what it receives.

Any launcher can start it. The rank and the world size come from the environment, as for Loader.
"""

import argparse
import logging
from functools import partial
from pathlib import Path

import exactstream
from exactstream.cli.arguments import (
    add_seconds_option,
    call_with_arguments,
    create_batch_sizes,
    parse_count,
    parse_index,
    parse_number,
)
from exactstream.cli.balance_arguments import create_balance_options
from exactstream.cli.loader_arguments import (
    add_loader_arguments,
    create_loader_options,
    list_bad_row_errors,
)
from exactstream.cli.output import escape_text
from exactstream.cli.source_arguments import (
    create_sources,
    describe_sources,
    identify_compiled_list,
)
from exactstream.errors import ConfigurationError
from exactstream.importing import import_optional_transform
from exactstream.options import PackingOptions, create_balance_settings
from exactstream.testing.events import LoggedSettings, describe_batch_sizes
from exactstream.testing.faults import FAULT_POINTS, FAULT_SIGNALS, Fault


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_worker_arguments(parser)
    add = parser.add_argument_group("launch").add_argument
    add("--rank", type=parse_index)
    add("--world-size", type=parse_count, metavar="COUNT")
    add(
        "--barrier",
        dest="barrier_address",
        type=parse_address,
        metavar="HOST:PORT",
        help="run in lock-step; rank 0 listens at this address, or with --elastic a `run`",
    )


def add_worker_arguments(parser: argparse.ArgumentParser) -> None:
    """Add the arguments that `run` passes on to each worker."""
    group = parser.add_argument_group("worker")
    add = group.add_argument
    add("--log-directory", type=Path, required=True, metavar="PATH", help="gets a file per process")
    add_seconds_option(group, "--step-time", 0.0, "sleep in each step", dest="step_seconds")
    add("--stop-step", type=parse_index, metavar="STEP", help="stop before this step")
    add(
        "--checkpoint-interval",
        type=parse_count,
        metavar="STEPS",
        help="save whenever the count of consumed steps is a multiple of this",
    )
    add("--wait-for-checkpoints", action="store_true", help="block until each one has an outcome")
    add("--no-final-checkpoint", action="store_true", help="do not save after the last step")
    add("--no-digests", action="store_true", help="do not log a checksum of each row")
    add_seconds_option(group, "--barrier-timeout", 300.0, dest="barrier_timeout_seconds")
    add("--elastic", action="store_true", help="resize in place when workers come and go")
    add_seconds_option(
        group, "--group-timeout", 20.0, "for a missing member", dest="group_timeout_seconds"
    )
    add(
        "--inject-fault",
        type=_parse_fault,
        action="append",
        default=[],
        metavar="FAULT",
        help="ACTION:POINT:STEP[:RANK], where ACTION is kill, stop or seconds to sleep, and POINT "
        f"is one of {', '.join(FAULT_POINTS)}; repeatable",
    )
    add("--log-level", choices=["debug", "info", "warning", "error"], default="warning")
    add_loader_arguments(parser)


def parse_address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    if not host or not port.isdecimal() or not 0 < int(port) < 65536:
        raise argparse.ArgumentTypeError(f"expected HOST:PORT, got {text!r}")
    return host, int(port)


def _parse_fault(text: str) -> Fault:
    """Parse `ACTION:POINT:STEP[:RANK]`."""
    parts = text.split(":")
    if len(parts) not in (3, 4) or parts[1] not in FAULT_POINTS:
        raise argparse.ArgumentTypeError(
            f"expected ACTION:POINT:STEP[:RANK] with POINT in {FAULT_POINTS}, got {text!r}"
        )
    if parts[0] not in FAULT_SIGNALS:
        parse_number(parts[0])
    rank = parse_index(parts[3]) if len(parts) == 4 else None
    return Fault(parts[0], parts[1], parse_index(parts[2]), rank)


def run_command(arguments: argparse.Namespace) -> int:
    # `run` shares this module's arguments, and starts its workers without importing the loader.
    from exactstream.testing.consumer import ConsumerOptions, run_consumer
    from exactstream.testing.elastic_consumer import run_elastic_consumer

    if arguments.elastic and not arguments.barrier_address:
        raise ConfigurationError("--elastic needs the --barrier address of a `run --elastic`")
    handler = logging.StreamHandler()
    handler.setFormatter(_EscapingFormatter("%(levelname)s %(name)s[%(process)d]: %(message)s"))
    logging.basicConfig(level=arguments.log_level.upper(), handlers=[handler])
    options = call_with_arguments(
        ConsumerOptions,
        arguments,
        has_checkpoint_location=arguments.checkpoint_location is not None,
        with_final_checkpoint=not arguments.no_final_checkpoint,
        with_digests=not arguments.no_digests,
        faults=arguments.inject_fault,
    )
    run_worker = run_elastic_consumer if arguments.elastic else run_consumer
    run_worker(partial(_create_loader, arguments), _create_logged_settings(arguments), options)
    return 0


class _EscapingFormatter(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        return "\n".join(map(escape_text, super().format(record).split("\n")))


def _create_packing_options(arguments: argparse.Namespace) -> PackingOptions | None:
    if not arguments.sequence_length:
        if arguments.whole_documents:
            raise ConfigurationError("--whole-documents needs --sequence-length")
        return None
    return PackingOptions(
        arguments.sequence_length,
        arguments.separator_token_id,
        split_documents=not arguments.whole_documents,
        overlong_rows=arguments.whole_documents or "split",
    )


def _create_loader(arguments: argparse.Namespace) -> "exactstream.Loader":
    # The package imports Loader on first use, so `run`, which shares this module, never does.
    return exactstream.Loader(
        create_sources(arguments),
        global_batch_size=create_batch_sizes(arguments),
        seed=arguments.seed,
        transform=import_optional_transform(arguments.transform),
        transform_version=arguments.transform_version,
        accepted_transform_versions=arguments.accepted_transform_versions,
        checkpoint_location=arguments.checkpoint_location,
        rank=arguments.rank,
        world_size=arguments.world_size,
        split_count=arguments.split_count,
        shuffle=arguments.shuffle,
        drop_last=arguments.drop_last,
        prefetch_rows=arguments.prefetch_rows,
        max_bad_row_fraction=arguments.max_bad_row_fraction,
        bad_row_errors=list_bad_row_errors(arguments),
        read_only=arguments.read_only,
        supersede=arguments.supersede,
        packing=_create_packing_options(arguments),
        balance=create_balance_options(arguments),
        elastic=arguments.elastic,
        options=create_loader_options(arguments),
    )


def _create_logged_settings(arguments: argparse.Namespace) -> LoggedSettings:
    return LoggedSettings(
        **describe_batch_sizes(create_batch_sizes(arguments)),
        shuffle=arguments.shuffle,
        transform_version=arguments.transform_version,
        seed=arguments.seed,
        sources=tuple(identify_compiled_list(s, arguments) for s in describe_sources(arguments)),
        is_mixture=bool(arguments.source),
        drop_last=arguments.drop_last,
        sequence_length=arguments.sequence_length,
        separator_token_id=arguments.separator_token_id,
        overlong_rows=arguments.whole_documents,
        transform=arguments.transform,
        transform_is_batched=arguments.transform_batch_size is not None,
        balance=create_balance_settings(create_balance_options(arguments)),
        transform_takes_context=arguments.transform_with_context,
        bad_row_errors=list_bad_row_errors(arguments),
    )
