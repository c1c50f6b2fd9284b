"""Start several `consume` workers on this machine, in lock-step, and wait for them.

The workers are killed when this command ends, even by SIGKILL.
"""

import argparse
import signal
from collections import defaultdict
from collections.abc import Sequence

from exactstream.cli.arguments import (
    add_seconds_option,
    create_batch_sizes,
    parse_count,
    parse_index,
)
from exactstream.cli.consume import add_worker_arguments, parse_address
from exactstream.cli.loader_arguments import create_loader_options
from exactstream.cli.output import print_error
from exactstream.cli.source_arguments import describe_sources
from exactstream.coordination.messages import format_ranks
from exactstream.errors import ConfigurationError
from exactstream.testing.launcher import ElasticWorkerGroup, WorkerGroup
from exactstream.testing.quorum import Resize


def add_arguments(parser: argparse.ArgumentParser) -> None:
    _add_launch_arguments(parser)
    add_worker_arguments(parser)


def _add_launch_arguments(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("launch")
    add = group.add_argument
    add("--workers", type=parse_count, required=True, metavar="COUNT", help="the world size")
    add("--no-lock-step", action="store_true", help="do not wait for other ranks after each step")
    add_seconds_option(group, "--grace-period", 10.0, "how long workers outlive a failed one")
    add(
        "--resize",
        type=_parse_resize,
        action="append",
        default=[],
        metavar="STEP:COUNT[:FROM]",
        help="with --elastic, abort that step, kill or start workers, and continue at that step "
        "or at FROM; repeatable",
    )
    add(
        "--listen",
        type=parse_address,
        metavar="HOST:PORT",
        help="with --elastic, also admit the workers of `consume --elastic --barrier HOST:PORT`",
    )


def _parse_resize(text: str) -> Resize:
    if len(parts := text.split(":")) not in (2, 3):
        raise argparse.ArgumentTypeError(f"expected STEP:COUNT[:FROM], got {text!r}")
    step, count, next_step = parse_index(parts[0]), parse_count(parts[1]), parts[2:] or parts[:1]
    if parse_index(next_step[0]) > step:
        raise argparse.ArgumentTypeError(f"FROM must not exceed STEP, got {text!r}")
    return Resize(step, count, parse_index(next_step[0]))


def run_command(arguments: argparse.Namespace) -> int:
    # Report an invalid argument once here, not once per worker.
    describe_sources(arguments)
    create_batch_sizes(arguments)
    create_loader_options(arguments)
    launch_parser = argparse.ArgumentParser(allow_abbrev=False)
    _add_launch_arguments(launch_parser)
    worker_argv = launch_parser.parse_known_args(arguments.argv)[1]
    if arguments.elastic:
        return _run_elastic_workers(arguments, worker_argv)
    if arguments.resize or arguments.listen:
        raise ConfigurationError("--resize and --listen need --elastic")
    if arguments.checkpoint_location is None and arguments.rendezvous_location is None:
        worker_argv.insert(0, f"--rendezvous-location={arguments.log_directory}")
    with WorkerGroup(worker_argv, arguments.workers, lock_step=not arguments.no_lock_step) as group:
        exit_codes = group.wait_for_exit(arguments.grace_period)
    if any(exit_codes):
        print_error(f"exactstream run: {_describe_failures(exit_codes)}")
    return int(any(exit_codes))


def _run_elastic_workers(arguments: argparse.Namespace, worker_argv: list[str]) -> int:
    if arguments.checkpoint_location is None or arguments.read_only or arguments.no_lock_step:
        raise ConfigurationError(
            "--elastic needs --checkpoint-location, and excludes --read-only and --no-lock-step"
        )
    with ElasticWorkerGroup(
        worker_argv,
        arguments.workers,
        arguments.resize,
        arguments.group_timeout_seconds + arguments.step_seconds,
        address=arguments.listen,
    ) as group:
        exit_codes = group.wait_for_exit(arguments.grace_period)
    if has_failed := max(exit_codes) > 0 or not group.quorum.is_finished:
        print_error(f"exactstream run: {_describe_failures(exit_codes, 'workers')}")
    return int(has_failed)


def _describe_failures(exit_codes: Sequence[int], noun: str = "ranks") -> str:
    ranks_by_cause = defaultdict(list)
    for rank, code in enumerate(exit_codes):
        if code:
            cause = (
                f"exit code {code}" if code > 0 else f"signal {-code} ({signal.strsignal(-code)})"
            )
            ranks_by_cause[cause].append(rank)
    return "; ".join(
        f"{noun} {format_ranks(ranks)} ended with {cause}"
        for cause, ranks in ranks_by_cause.items()
    )
