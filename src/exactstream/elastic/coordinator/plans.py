"""Assigns a group's steps to its members, as far ahead as they ask."""

from collections import defaultdict
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from exactstream.assignment.settings import BalanceSettings
from exactstream.assignment.steps import assign_step
from exactstream.elastic.coordinator.ownerships import Ownership
from exactstream.elastic.coordinator.production import LogProducer
from exactstream.elastic.coordinator.steps import StepExtent
from exactstream.elastic.messages import MemberPlan
from exactstream.order.ownership import get_owner
from exactstream.order.state import BadRow
from exactstream.order.steps import StepSummary

_ITEM_BYTES = 32  # A row of `MemberPlan.items`.


class PlannedStep(NamedTuple):
    """Rank r has the items from `offsets[r]` to `offsets[r + 1]`."""

    extent: StepExtent
    summary: StepSummary
    items: bytes
    owner_ids: list[int]
    offsets: list[int]
    bad_rows: dict[int, list[BadRow]]  # By rank, as in a static run.
    dropped_row_ids: dict[int, list[int]]
    filtered_row_count: int  # Rank 0 counts them.

    def list_owner_ids(self, rank: int) -> list[int]:
        return self.owner_ids[self.offsets[rank] : self.offsets[rank + 1]]

    def create_plan(self, rank: int) -> MemberPlan:
        extent, offsets = self.extent, self.offsets
        return MemberPlan(
            extent.step,
            extent.epoch,
            extent.stop_item - extent.start_item,
            extent.is_last_in_epoch,
            extent.next_position.step,
            extent.next_position.item_number,
            self.summary,
            self.items[_ITEM_BYTES * offsets[rank] : _ITEM_BYTES * offsets[rank + 1]],
            self.bad_rows.get(rank, []),
            self.dropped_row_ids.get(rank, []),
            0 if rank else self.filtered_row_count,
        )


class StepPlanner:
    """The assignment depends only on the items, the world size and `balance`, not on their owners.

    Attributes:
        awaited_ownerships: Those whose offers the last `plan_step` lacked. The last one still does.
    """

    def __init__(
        self, production: LogProducer, world_size: int, balance: BalanceSettings | None
    ) -> None:
        self.awaited_ownerships: list[Ownership] = []
        self._production = production
        self._world_size = world_size
        self._balance = balance
        self._awaited_key: object = None
        self._last_step: tuple[object, PlannedStep] | None = None  # A preview's is planned again.

    def plan_step(self, extent: StepExtent) -> PlannedStep | None:
        """Return None until all items are offered."""
        if not self._has_offers(extent):
            return None
        key = (extent, self._production.table.version)
        if not (self._last_step and self._last_step[0] == key):
            self._last_step = key, self._assign_items(extent)
        return self._last_step[1]

    def _assign_items(self, extent: StepExtent) -> PlannedStep:
        production, world_size, log = self._production, self._world_size, self._production.log
        records, worker_ids = production.offers.select_records(extent.start_item, extent.stop_item)
        indices, microbatches, offsets, summary = assign_step(
            records, log.split_count, world_size, self._balance
        )
        owner_ids = worker_ids[indices]
        columns = (owner_ids, records["slot"][indices], records["fragment"][indices], microbatches)
        bad_rows: defaultdict[int, list[BadRow]] = defaultdict(list)
        changes = log.get_changes(extent.start_item, extent.next_position.item_number)
        for passed in changes.bad_rows:
            bad_rows[get_owner(passed.split_id, world_size)].append(passed.row)
        dropped: defaultdict[int, dict[int, None]] = defaultdict(dict)
        if items := extent.dropped_items:
            production.offers.select_records(items.start, items.stop)  # They must match the log.
            for slot, row_id in production.offers.list_row_ids(items.start, items.stop):
                dropped[get_owner(slot % log.split_count, world_size)][row_id] = None
        return PlannedStep(
            extent,
            replace(summary, field_types=dict(production.offers.field_types)),
            np.stack(columns, axis=1, dtype="<i8").tobytes(),
            owner_ids.tolist(),
            offsets.tolist(),
            bad_rows,
            {rank: list(row_ids) for rank, row_ids in dropped.items()},
            int(changes.filtered_counts[:, -1].sum()),
        )

    def _has_offers(self, extent: StepExtent) -> bool:
        """Takes constant time per call on average, so that it can follow every offer."""
        table = self._production.table
        bounds = extent.start_item, extent.dropped_items.stop or extent.stop_item
        if table.unchecked_splits or not self._production.has_owners(extent.start_item):
            return False
        if self._awaited_key != (key := (bounds, table.version)):
            self._awaited_key, self.awaited_ownerships = key, list(table.by_number.values())
        while self.awaited_ownerships and not self.awaited_ownerships[-1].lacks_offer(*bounds):
            self.awaited_ownerships.pop()
        return not self.awaited_ownerships
