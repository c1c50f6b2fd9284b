"""Argument types and options that several commands share."""

import argparse
import math
from collections.abc import Callable
from typing import TypeVar

from exactstream.storage import StorageOptions

# An operator at a terminal needs an error sooner than a training job does.
_INTERACTIVE_RETRY_SECONDS = 15.0

T = TypeVar("T")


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


def parse_batch_size(text: str) -> int | dict[int, int]:
    """Parse a count, or a schedule such as `0:512,1000:2048`."""
    return _parse_schedule(text, parse_count)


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


def add_storage_options(
    parser: argparse.ArgumentParser, retry_timeout_seconds: float = _INTERACTIVE_RETRY_SECONDS
) -> None:
    """Add the options that `create_storage_options` reads."""
    group = parser.add_argument_group("storage")
    for option, default, meaning in [
        ("--retry-timeout", retry_timeout_seconds, "how long a storage operation is retried"),
        ("--request-timeout", StorageOptions.request_timeout_seconds, "the limit for one request"),
    ]:
        help_text = f"{meaning} (default: {default:g})"
        group.add_argument(
            option, type=parse_number, default=default, metavar="SECONDS", help=help_text
        )


def create_storage_options(arguments: argparse.Namespace) -> StorageOptions:
    """Credentials and endpoints come from the environment, never from the command line."""
    return StorageOptions(
        retry_timeout_seconds=arguments.retry_timeout,
        request_timeout_seconds=arguments.request_timeout,
    )
