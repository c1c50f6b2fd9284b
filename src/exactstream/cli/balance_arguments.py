"""The command-line form of `BalanceOptions`."""

import argparse

from exactstream.cli.arguments import parse_count, parse_number
from exactstream.importing import import_optional_transform
from exactstream.options import BalanceOptions


def add_balance_arguments(
    parser: argparse.ArgumentParser, *, has_row_cost: bool = True
) -> "argparse._ArgumentGroup":
    group = parser.add_argument_group("balance", "Any of these selects BalanceOptions.")
    add = group.add_argument
    add(
        "--balance",
        choices=["equal", "row", "fragment"],
        help="the unit; equal, the default, keeps the ranks' item counts within one of each other",
    )
    add("--attention-cost", type=parse_number, metavar="FACTOR")
    add("--max-microbatch-tokens", type=parse_count, metavar="COUNT")
    if has_row_cost:
        add("--row-cost", metavar="MODULE:FUNCTION")
    return group


def create_balance_options(arguments: argparse.Namespace) -> BalanceOptions | None:
    """Return the `balance` argument of `Loader`."""
    unit, row_cost = arguments.balance, getattr(arguments, "row_cost", None)
    attention_cost, max_tokens = arguments.attention_cost, arguments.max_microbatch_tokens
    if all(value is None for value in (unit, row_cost, attention_cost, max_tokens)):
        return None
    return BalanceOptions(
        unit=None if unit == "equal" else unit,
        row_cost=import_optional_transform(row_cost),
        attention_cost=attention_cost or 0.0,
        max_microbatch_tokens=max_tokens,
    )
