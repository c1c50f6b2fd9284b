"""The items of an ownership's steps, and the offers that describe them."""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np

from exactstream.assignment.settings import BalanceSettings
from exactstream.elastic.messages import ItemOffer
from exactstream.exchange.items import OwnedItems, describe_items
from exactstream.order.packing.sequences import PackedSequences, get_field_types
from exactstream.order.steps import ROW_ID, Step


class OwnedStep(NamedTuple):
    items: OwnedItems
    item_numbers: dict[int, int]  # By slot.
    offer: ItemOffer


def describe_owned_step(
    step: Step,
    balance: BalanceSettings | None,
    row_cost: Callable[[Any], float] | None,
    *,
    has_row_ids: bool,
) -> OwnedStep:
    """Raises the errors of `describe_items`. A job with `drop_last` needs `has_row_ids`."""
    items, slots = describe_items(step, balance, row_cost), np.frombuffer(step.slots, np.int64)
    checksums = np.frombuffer(step.item_checksums, np.int64)
    row_ids = [slots, step.ids[ROW_ID]]
    if has_row_ids and isinstance(rows := step.rows, PackedSequences):
        row_ids = [slots.repeat(np.diff(rows.fragment_offsets)), rows.fragments[:, 0]]
    offer = ItemOffer(
        step.boundary.item_number - step.global_item_count,
        step.boundary.item_number,
        items.records.tobytes(),
        checksums[slots.searchsorted(items.records["slot"])].tobytes(),
        {} if isinstance(step.rows, list) else get_field_types(items.values),
        np.stack(row_ids, axis=1).tobytes() if has_row_ids else b"",
    )
    item_numbers = np.frombuffer(step.item_numbers, np.int64).tolist()
    return OwnedStep(items, dict(zip(slots.tolist(), item_numbers, strict=True)), offer)


def merge_offers(steps: Sequence[OwnedStep]) -> ItemOffer:
    """Return one offer for some of an ownership's steps, in ascending order."""
    offers = [step.offer for step in steps]
    return ItemOffer(
        offers[0].start_item,
        offers[-1].stop_item,
        b"".join(offer.records for offer in offers),
        b"".join(offer.checksums for offer in offers),
        {name: dtype for offer in offers for name, dtype in offer.field_types.items()},
        b"".join(offer.row_ids for offer in offers),
    )
