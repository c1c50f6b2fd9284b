"""The balance options on which the workers and the coordinator agree."""

from typing import Literal

from msgspec import Struct


class BalanceSettings(Struct, frozen=True):
    """`BalanceOptions` without its function."""

    unit: Literal["row", "fragment"] | None = None
    has_row_cost: bool = False
    attention_cost: float = 0.0
    max_microbatch_tokens: int | None = None
