"""An owner's items of one step: what it reports about them, and how it answers requests."""

import math
from itertools import pairwise
from numbers import Real
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from exactstream.assignment.steps import ITEM_RECORD
from exactstream.errors import ConfigurationError, TransformError, redact_secrets
from exactstream.exchange.encoding import UnencodableError, encode_item
from exactstream.exchange.frames import MAX_BODY_BYTES
from exactstream.options import BalanceOptions
from exactstream.order.packing import PackedSequence, split_sequence
from exactstream.order.shuffle import IntArray
from exactstream.order.steps import ROW_ID, Step
from exactstream.packed_collator import count_targets

REPLY_BYTES = 16 << 20  # A reply ends with the item that reaches this size.
_MAX_ITEM_BYTES = MAX_BODY_BYTES - 2 * REPLY_BYTES
_MAX_COST = 1e15


class ItemRequest(msgspec.Struct, frozen=True, array_like=True):
    step: int
    keys: bytes  # An int64 row of slot and fragment index for each item.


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

    def create_reply(self, keys: IntArray) -> ItemReply:
        indices, byte_count = self.find_indices(keys), 0
        values: list[bytes | tuple[str]] = []
        for index in indices.tolist():
            try:
                if len(data := encode_item(self.values[index])) > _MAX_ITEM_BYTES:
                    raise UnencodableError(f"it has over {_MAX_ITEM_BYTES} bytes")
                values.append(data)
                byte_count += len(data)
            except UnencodableError as error:
                values.append((str(error),))
            if byte_count >= REPLY_BYTES:
                break
        return ItemReply(self.ids[:, indices[: len(values)]].astype("<i8").tobytes(), values)


def describe_items(step: Step, balance: BalanceOptions | None) -> OwnedItems:
    """Return the items of a rank's own splits, in the unit of `balance` and with their costs.

    Raises:
        TransformError: `row_cost` raised, or returned no valid cost.
        ConfigurationError: An item exceeds `max_microbatch_tokens`.
    """
    values, ids, slots = step.items, step.ids, np.frombuffer(step.slots, np.int64)
    fragment_indices: Any = 0
    is_packed = not isinstance(step.rows, list)
    if balance and balance.unit == "fragment" and is_packed:
        counts = [len(sequence.row_ids) for sequence in values]
        values = [fragment for sequence in values for fragment in split_sequence(sequence)]
        ids, slots = ids.repeat(counts, axis=1), slots.repeat(counts)
        ids[ROW_ID] = [fragment.row_ids[0] for fragment in values]
        fragment_indices = [index for count in counts for index in range(count)]
    records = np.zeros(len(values), ITEM_RECORD)
    records["slot"], records["fragment"], records["cost"] = slots, fragment_indices, 1
    if balance and values:
        row_ids = ids[ROW_ID].tolist()
        measures = [
            _measure_item(value, row_id, balance, is_packed)
            for value, row_id in zip(values, row_ids, strict=True)
        ]
        names = ("cost", "token_count", "target_count", "next_target_count")
        for name, column in zip(names, zip(*measures, strict=True), strict=True):
            records[name] = column
    return OwnedItems(step.step, values, ids, records)


def _measure_item(
    item: Any, row_id: int, balance: BalanceOptions, is_packed: bool
) -> tuple[float, int, int, int]:
    """Return the cost, the token count and the two target counts."""
    if is_packed:
        if balance.row_cost:
            cost = _call_row_cost(item, row_id, balance)
        else:
            cost = _compute_sequence_cost(item, balance.attention_cost)
        return cost, len(item.token_ids), *count_targets(item)
    length = _call_row_cost(item, row_id, balance) if balance.row_cost else 1.0
    if balance.max_microbatch_tokens and length > balance.max_microbatch_tokens:
        raise ConfigurationError(
            f"row_cost is {length:g} for row ID {row_id}, which exceeds max_microbatch_tokens="
            f"{balance.max_microbatch_tokens}. Raise that limit, or truncate rows in the transform"
        )
    return length + balance.attention_cost * length * length, math.ceil(length), 0, 0


def _compute_sequence_cost(sequence: PackedSequence, attention_cost: float) -> float:
    """The padding counts as one more fragment."""
    square_sum = sum((stop - start) ** 2 for start, stop in pairwise(sequence.document_boundaries))
    return len(sequence.token_ids) + attention_cost * (square_sum + sequence.padding_token_count**2)


def _call_row_cost(item: Any, row_id: int, balance: BalanceOptions) -> float:
    assert balance.row_cost
    try:
        cost = balance.row_cost(item)
    except Exception as error:
        raise TransformError(
            f"row_cost raised {redact_secrets(repr(error))} for row ID {row_id}"
        ) from error
    if not isinstance(cost, Real) or not 0 <= float(cost) <= _MAX_COST:
        raise TransformError(
            f"row_cost must return a number from 0 to {_MAX_COST:g}, "
            f"got {cost!r:.100} for row ID {row_id}"
        )
    return float(cost)
