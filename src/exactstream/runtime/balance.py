"""Checks a loader's `balance` against its other arguments."""

import logging

import numpy as np

from exactstream.assignment.settings import BalanceSettings
from exactstream.batch import MicrobatchCollator
from exactstream.errors import ConfigurationError
from exactstream.options import BalanceOptions, create_balance_settings
from exactstream.order.balance import MIN_UTILIZATION, compute_balance
from exactstream.order.packing.sequences import PackedFragment, PackedSequence
from exactstream.order.settings import PackingSettings
from exactstream.validation import check_type

# `pad_to_multiple_of` adds segments of this length, and a CUDA grid holds at most 65,535 of them.
_PADDING_FRAGMENT_LENGTH = 128

logger = logging.getLogger(__name__)


def describe_balance(
    balance: BalanceOptions | None, packing: PackingSettings | None, collate: object = None
) -> BalanceSettings | None:
    """Return what all workers must agree on, or raise `ConfigurationError`."""
    if balance is None:
        return None
    check_type("balance", balance, BalanceOptions)
    max_tokens, attention_cost = balance.max_microbatch_tokens, balance.attention_cost
    if max_tokens and isinstance(collate, MicrobatchCollator):
        raise ConfigurationError(
            f"max_microbatch_tokens={max_tokens} and a MicrobatchCollator both divide the batch. "
            "Pass the collator's own function as collate, which then gets each microbatch"
        )
    if packing is None:
        if balance.unit == "fragment":
            raise ConfigurationError("unit='fragment' needs packing. Use unit='row' for whole rows")
        if (max_tokens or attention_cost) and not balance.row_cost:
            name = "max_microbatch_tokens" if max_tokens else "attention_cost"
            raise ConfigurationError(
                f"without packing, {name} needs a row_cost that returns a row's token count"
            )
    elif max_tokens and max_tokens < packing.sequence_length:
        raise ConfigurationError(
            f"max_microbatch_tokens must be at least sequence_length={packing.sequence_length}, "
            f"got {max_tokens}"
        )
    elif balance.row_cost and attention_cost:
        raise ConfigurationError(
            f"with packing, row_cost replaces the formula with attention_cost={attention_cost}. "
            "Set only one of them"
        )
    return create_balance_settings(balance)


def create_padding_item(
    balance: BalanceOptions | None, packing: PackingSettings | None
) -> PackedSequence | None:
    """Return what a `PackedCollator` gets for an empty microbatch of a balanced job."""
    if not (balance and packing):
        return None
    if balance.unit == "fragment":
        length = min(packing.sequence_length, _PADDING_FRAGMENT_LENGTH)
        token_ids = np.full(length, packing.padding_token_id, np.int32)
        return PackedFragment(token_ids, [0], [], [], length)
    return PackedSequence.create_padding(packing.sequence_length, packing.padding_token_id)


def warn_about_idle_ranks(
    world_size: int, global_batch_size: int, balance: BalanceOptions | None
) -> None:
    """Warn if equal item counts alone make the ranks wait for much of each step."""
    _, max_row_count, utilization = compute_balance(global_batch_size, world_size)
    if not (balance and balance.unit) and utilization < MIN_UTILIZATION:
        logger.warning(
            "Batches are uneven: a rank gets up to %d rows of a step and %.2f on average "
            "(global_batch_size=%d, world_size=%d). ElasticBatchSize, or with packing "
            "BalanceOptions(unit='fragment'), keeps all ranks busy",
            max_row_count,
            global_batch_size / world_size,
            global_batch_size,
            world_size,
        )
