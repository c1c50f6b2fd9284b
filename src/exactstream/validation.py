"""Checks of arguments, with errors that name the parameter."""

import math
from collections.abc import Callable, Mapping
from itertools import pairwise
from numbers import Integral, Real
from typing import TypeVar

from exactstream.errors import ConfigurationError

T = TypeVar("T")


def check_integer(name: str, value: object, minimum: int, maximum: int = 2**63 - 1) -> int:
    """Return `value` as an `int`, or raise if it is not an integer within the bounds."""
    if isinstance(value, bool) or not isinstance(value, Integral):
        raise ConfigurationError(f"{name} must be an integer, got {value!r}")
    if int(value) < minimum:
        raise ConfigurationError(f"{name} must be at least {minimum}, got {value}")
    if int(value) > maximum:
        raise ConfigurationError(f"{name} must be at most {maximum}, got {value}")
    return int(value)


def check_optional_count(name: str, value: object, maximum: int = 2**63 - 1) -> int | None:
    return None if value is None else check_integer(name, value, 1, maximum)


def check_number(name: str, value: object, minimum: float, maximum: float = math.inf) -> float:
    """Return `value` as a `float`, or raise if it is not a finite number within the bounds."""
    if not isinstance(value, Real) or not minimum <= float(value) <= maximum or math.isinf(value):
        bounds = f"of at least {minimum}" if math.isinf(maximum) else f"from {minimum} to {maximum}"
        raise ConfigurationError(f"{name} must be a finite number {bounds}, got {value!r}")
    return float(value)


def check_epoch_count(value: object) -> int | float | None:
    """Return a positive number of epochs, as an `int` if it is whole, or None for no limit."""
    if value is None or isinstance(value, Integral):
        return check_optional_count("epoch_count", value)
    if not (count := check_number("epoch_count", value, 0, 2**53)):
        raise ConfigurationError(f"epoch_count must be above 0, got {value}")
    return int(count) if count.is_integer() else count


def check_schedule(
    name: str, value: object, check_value: Callable[[str, object], T]
) -> tuple[T, tuple[tuple[int, T], ...]]:
    """Check one value, or a mapping of steps to values.

    Return the value at step 0, and each later step that changes it with the new value.
    """
    if not isinstance(value, Mapping):
        return check_value(name, value), ()
    values = {
        check_integer(f"a step of {name}", step, 0, 2**40): check_value(f"{name}[{step}]", entry)
        for step, entry in value.items()
    }
    if 0 not in values:
        raise ConfigurationError(f"{name} needs a value for step 0, got the steps {sorted(values)}")
    steps = pairwise(sorted(values))
    return values[0], tuple(
        (s, values[s]) for previous, s in steps if values[s] != values[previous]
    )


def check_weight(value: object) -> tuple[float, tuple[tuple[int, float], ...]]:
    return check_schedule("weight", value, lambda name, weight: check_number(name, weight, 0))


def check_subset(value: object) -> tuple[float, float]:
    """Return the start and the stop of a non-empty range within 0 to 1."""
    if isinstance(value, tuple | list) and len(value) == 2:
        start, stop = (check_number(f"subset[{i}]", bound, 0, 1) for i, bound in enumerate(value))
        if start < stop:
            return start, stop
    raise ConfigurationError(
        f"subset must be a pair (start, stop) with start < stop, such as (0.99, 1.0), got {value!r}"
    )


def check_rank(rank: object, world_size: int) -> int:
    if (value := check_integer("rank", rank, 0)) >= world_size:
        raise ConfigurationError(
            f"with world_size={world_size}, rank must be at most {world_size - 1}, got {value}"
        )
    return value


def check_type(name: str, value: object, expected_type: type) -> None:
    if not isinstance(value, expected_type):
        raise ConfigurationError(f"{name} must be a {expected_type.__name__}, got {type(value)}")
