"""An owner's items of one step: what it reports about them, and how it answers requests."""

import math
from collections.abc import Callable
from contextlib import suppress
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from exactstream.assignment.records import ITEM_RECORD, compute_cost, create_packed_records
from exactstream.assignment.settings import BalanceSettings
from exactstream.errors import ConfigurationError, TransformError, redact_secrets
from exactstream.exchange.encoding import UnencodableError, encode_item
from exactstream.exchange.frames import MAX_BODY_BYTES
from exactstream.order.packing.sequences import PackedSequences, split_sequence
from exactstream.order.shuffle import IntArray
from exactstream.order.steps import ROW_ID, Step, StepSummary
from exactstream.packed_collator import count_targets

REPLY_BYTES = 16 << 20  # A reply ends with the item that reaches this size.
_MAX_ITEM_BYTES = MAX_BODY_BYTES - 2 * REPLY_BYTES
_MAX_COST = 1e15


class ReceivedItems(NamedTuple):
    """A rank's batch. `ids` has the rows of `Step.ids`."""

    values: list[Any]
    ids: IntArray
    keys: IntArray  # A row of slot and fragment index for each item.
    microbatch_offsets: list[int]
    summary: StepSummary
    byte_count: int = 0  # An estimate from the items of other workers.


class ItemReply(msgspec.Struct, frozen=True, array_like=True):
    """The first requested items. A string says why an item has no encoding."""

    ids: bytes  # Their int64 columns of `Step.ids`.
    values: list[bytes | tuple[str]]


class OwnedItems(NamedTuple):
    """In slot order. `ids` has the rows of `Step.ids`."""

    step: int
    values: list[Any]
    ids: IntArray
    records: NDArray[Any]

    def find_indices(self, keys: IntArray) -> IntArray:
        """Return the index of the item for each row of slot and fragment index."""
        indices: IntArray = self.records["slot"].searchsorted(keys[:, 0]) + keys[:, 1]
        return indices


def create_reply(items: list[Any], ids: IntArray) -> ItemReply:
    """Encode the first of `items`, up to `REPLY_BYTES`."""
    values: list[bytes | tuple[str]] = []
    byte_count = 0
    for item in items:
        try:
            if len(data := encode_item(item)) > _MAX_ITEM_BYTES:
                raise UnencodableError(f"it has over {_MAX_ITEM_BYTES} bytes")
            values.append(data)
            byte_count += len(data)
        except UnencodableError as error:
            values.append((str(error),))
        if byte_count >= REPLY_BYTES:
            break
    return ItemReply(ids[:, : len(values)].astype("<i8").tobytes(), values)


def describe_items(
    step: Step, balance: BalanceSettings | None, row_cost: Callable[[Any], float] | None
) -> OwnedItems:
    """Return the items of a rank's own splits, in the unit of `balance` and with their costs.

    Raises:
        TransformError: `row_cost` raised, or returned no valid cost.
        ConfigurationError: An item exceeds `max_microbatch_tokens`.
    """
    values, ids, slots = step.items, step.ids, np.frombuffer(step.slots, np.int64)
    if balance and isinstance(step.rows, PackedSequences):
        values, ids, records = _describe_sequences(step, step.rows, slots, balance)
    else:
        records = np.zeros(len(values), ITEM_RECORD)
        records["slot"], records["cost"] = slots, 1
    if balance and row_cost and values:
        row_ids = ids[ROW_ID].tolist()
        costs = np.array([_call_row_cost(row_cost, *p) for p in zip(values, row_ids, strict=True)])
        records["cost"] = compute_cost(costs, balance.attention_cost)
        if isinstance(step.rows, list):
            records["token_count"] = np.ceil(costs)
            if costs.max() > (balance.max_microbatch_tokens or math.inf):
                raise ConfigurationError(
                    f"row_cost is {costs.max():g} for row ID {row_ids[costs.argmax()]}, which "
                    f"exceeds max_microbatch_tokens={balance.max_microbatch_tokens}. Raise that "
                    "limit, or truncate rows in the transform"
                )
    return OwnedItems(step.step, values, ids, records)


def _describe_sequences(
    step: Step, sequences: PackedSequences, slots: IntArray, balance: BalanceSettings
) -> tuple[list[Any], IntArray, NDArray[Any]]:
    starts, counts = sequences.fragment_offsets[:-1], np.diff(sequences.fragment_offsets)
    row_ids, _, ends = sequences.fragments[:, :3].T
    lengths = np.diff(ends, prepend=0)
    lengths[starts] = ends[starts]
    indices = np.arange(len(ends)) - starts.repeat(counts)
    sequence_length = sequences.token_ids.shape[1] - 1
    records = create_packed_records(
        slots.repeat(counts), indices, lengths, sequence_length, balance
    )
    values, ids = step.items, step.ids
    if balance.unit == "fragment":
        values = [fragment for sequence in values for fragment in split_sequence(sequence)]
        ids = ids.repeat(counts, axis=1)
        ids[ROW_ID] = row_ids
    target_counts = np.array(list(map(count_targets, values)), np.int64).reshape(-1, 2)
    records["target_count"], records["next_target_count"] = target_counts.T
    return values, ids, records


def _call_row_cost(row_cost: Callable[[Any], float], item: Any, row_id: int) -> float:
    try:
        cost = row_cost(item)
    except Exception as error:
        raise TransformError(
            f"row_cost raised {redact_secrets(repr(error))} for row ID {row_id}"
        ) from error
    number = math.nan
    with suppress(TypeError, ValueError, OverflowError, RuntimeError):  # A tensor may be one too.
        number = math.nan if isinstance(cost, str | bytes) else float(cost)
    if not 0 <= number <= _MAX_COST:
        raise TransformError(
            f"row_cost must return a number from 0 to {_MAX_COST:g}, "
            f"got {cost!r:.100} for row ID {row_id}"
        )
    return number
