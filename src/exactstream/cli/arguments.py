"""Argument types and options that several commands share."""

import argparse
import math
from collections.abc import Callable
from functools import partial
from inspect import signature
from typing import Any, TypeAlias, TypeVar

from exactstream.errors import ConfigurationError
from exactstream.options import BatchSizes, ElasticBatchSize
from exactstream.storage import StorageOptions

# An operator at a terminal needs an error sooner than a training job does.
_INTERACTIVE_RETRY_SECONDS = 15.0

T = TypeVar("T")
OptionGroup: TypeAlias = "argparse.ArgumentParser | argparse._ArgumentGroup"


def parse_index(text: str, minimum: int = 0) -> int:
    """Parse an integer of at least `minimum`."""
    if not text.isdecimal() or not minimum <= int(text) < 2**62:
        raise argparse.ArgumentTypeError(
            f"expected an integer from {minimum} to 2**62 - 1, got {text!r}"
        )
    return int(text)


def parse_count(text: str) -> int:
    """Parse an integer of at least 1."""
    return parse_index(text, 1)


def parse_number(text: str) -> float:
    """Parse a finite number of at least 0."""
    try:
        value = float(text)
    except ValueError:
        value = math.nan
    if not 0 <= value < math.inf:
        raise argparse.ArgumentTypeError(f"expected a finite number of at least 0, got {text!r}")
    return value


def parse_step_range(text: str) -> range:
    """Parse `START:STOP`, which excludes `STOP`, or one step."""
    start, separator, stop = text.partition(":")
    steps = range(parse_index(start), parse_index(stop) if separator else int(start) + 1)
    if not steps:
        raise argparse.ArgumentTypeError(f"expected START:STOP with START < STOP, got {text!r}")
    return steps


def parse_epoch_count(text: str) -> float | None:
    """Parse a number above 0, or `endless`."""
    if text == "endless":
        return None
    if not (epoch_count := parse_index(text) if text.isdecimal() else parse_number(text)):
        raise argparse.ArgumentTypeError(f"expected a number above 0 or 'endless', got {text!r}")
    return epoch_count


def parse_subset(text: str) -> tuple[float, float]:
    """Parse `START:STOP` within 0 to 1."""
    start, _, stop = text.partition(":")
    if not parse_number(start) < parse_number(stop or "0") <= 1:
        raise argparse.ArgumentTypeError(f"expected START:STOP within 0 to 1, got {text!r}")
    return float(start), float(stop)


def parse_weight(text: str) -> float | dict[int, float]:
    """Parse a weight, or a schedule such as `0:3,9000:1`."""
    return _parse_schedule(text, parse_number)


def _parse_batch_size(text: str) -> int | dict[int, int]:
    """Parse a count, or a schedule such as `0:512,1000:2048`."""
    return _parse_schedule(text, parse_count)


def add_batch_size_options(group: OptionGroup) -> None:
    """Add the options that `create_batch_sizes` reads."""
    add = group.add_mutually_exclusive_group(required=True).add_argument
    add(
        "--global-batch-size",
        type=_parse_batch_size,
        metavar="COUNT",
        help="or a schedule such as 0:512,1000:2048",
    )
    add(
        "--elastic-batch-size",
        type=_parse_batch_size,
        metavar="TARGET",
        help="use the multiple of the worker count that is nearest to this count or schedule",
    )
    group.add_argument(
        "--multiple-of",
        type=parse_count,
        metavar="COUNT",
        help="with --elastic-batch-size, divides each rank's share of a step (default: 1)",
    )


def create_batch_sizes(arguments: argparse.Namespace) -> BatchSizes:
    """Return the `global_batch_size` argument of `Loader`."""
    if (targets := arguments.elastic_batch_size) is None:
        if arguments.multiple_of is not None:
            raise ConfigurationError("--multiple-of needs --elastic-batch-size")
        sizes: BatchSizes = arguments.global_batch_size
        return sizes
    create_size = partial(ElasticBatchSize, multiple_of=arguments.multiple_of or 1)
    if isinstance(targets, int):
        return create_size(targets)
    return {step: create_size(target) for step, target in targets.items()}


def _parse_schedule(text: str, parse_value: Callable[[str], T]) -> T | dict[int, T]:
    if ":" not in text:
        return parse_value(text)
    entries = [entry.partition(":") for entry in text.split(",")]
    schedule = {parse_index(step): parse_value(value) for step, _, value in entries}
    if len(schedule) < len(entries) or 0 not in schedule:
        raise argparse.ArgumentTypeError(
            f"expected STEP:VALUE,... with distinct steps that include 0, got {text!r}"
        )
    return schedule


def parse_columns(text: str) -> tuple[str, ...]:
    """Parse comma-separated column names."""
    return tuple(text.split(","))


def add_list_option(group: OptionGroup, option: str, metavar: str, help_text: str) -> None:
    """Add a repeatable option. It takes a value for each word of `metavar`."""
    names = tuple(metavar.split())
    group.add_argument(
        option,
        action="append",
        default=[],
        nargs=len(names) if names[1:] else None,
        metavar=names,
        help=f"{help_text}; repeatable",
    )


def add_seconds_option(
    group: OptionGroup, option: str, default: float, help_text: str = "", dest: str | None = None
) -> None:
    help_text = f"{help_text} (default: {default:g})"
    group.add_argument(
        option, dest=dest, type=parse_number, default=default, metavar="SECONDS", help=help_text
    )


def call_with_arguments(
    function: Callable[..., T], arguments: argparse.Namespace, prefix: str = "", **values: Any
) -> T:
    """Give each parameter of `function` its value in `values`, or else the option of its name."""
    for name in signature(function).parameters:
        if prefix + name in arguments:
            values.setdefault(name, getattr(arguments, prefix + name))
    return function(**values)


def add_storage_options(
    parser: argparse.ArgumentParser, retry_timeout_seconds: float = _INTERACTIVE_RETRY_SECONDS
) -> None:
    """Add the options that `create_storage_options` reads."""
    group = parser.add_argument_group("storage")
    add_seconds_option(
        group, "--retry-timeout", retry_timeout_seconds, "how long a storage operation is retried"
    )
    group.add_argument(
        "--request-timeout",
        type=parse_number,
        metavar="SECONDS",
        help=f"the limit for one request (default: {StorageOptions.request_timeout_seconds:g}, or "
        "a shorter --retry-timeout other than 0)",
    )


def create_storage_options(arguments: argparse.Namespace) -> StorageOptions:
    """Credentials and endpoints come from the environment, never from the command line."""
    if (request_timeout := arguments.request_timeout) is None:
        default = StorageOptions.request_timeout_seconds
        request_timeout = min(default, arguments.retry_timeout or default)
    return StorageOptions(
        retry_timeout_seconds=arguments.retry_timeout,
        request_timeout_seconds=request_timeout,
    )
