"""The items that owners have offered, and the check that they are those of the log."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from exactstream.assignment.records import ITEM_RECORD
from exactstream.elastic.coordinator.ownerships import Ownership
from exactstream.elastic.messages import ItemOffer
from exactstream.errors import TransformError
from exactstream.order.shuffle import IntArray
from exactstream.order.state import NONDETERMINISM_MESSAGE
from exactstream.step_log.log import StepLog

_ROW_RECORD = np.dtype([("slot", "<i8"), ("row_id", "<i8")])


class _OfferTable:
    """Unsorted columns of all ownerships. The first has a `slot` field."""

    def __init__(self, *dtypes: np.dtype[Any]) -> None:
        self._columns = [np.empty(0, dtype) for dtype in dtypes]
        self._numbers: IntArray = np.empty(0, np.int64)
        self._added: list[tuple[Any, ...]] = []

    def add_rows(self, ownership_number: int, *columns: bytes) -> None:
        if columns[0]:
            self._added.append((ownership_number, *columns))

    def release_slots(self, stop_slot: int) -> None:
        self._merge_rows()
        kept = (self._columns[0]["slot"] >= stop_slot).nonzero()[0]
        self._columns = [column.take(kept) for column in self._columns]
        self._numbers = self._numbers.take(kept)

    def select_rows(
        self, start_item: int, slots: IntArray, ownerships: Mapping[int, Ownership]
    ) -> list[NDArray[Any]]:
        """Return the rows of `slots` whose ownerships still have their items.

        The columns are preceded by each row's worker ID and its index in `slots`.
        """
        self._merge_rows()
        offered = self._columns[0]["slot"]
        rows = ((offered >= slots[0]) & (offered <= slots[-1])).nonzero()[0]
        indices = slots.searchsorted(offered[rows])
        numbers, inverse = np.unique(self._numbers[rows], return_inverse=True)
        stop_item = start_item + len(slots)
        fields = [
            (o.worker.worker_id, o.start_item, o.stop_item or stop_item) if o else (0, 0, 0)
            for o in map(ownerships.get, numbers.tolist())
        ]
        worker_ids, starts, stops = np.array(fields, np.int64).reshape(-1, 3)[inverse].T
        is_owned = (starts <= start_item + indices) & (start_item + indices < stops)
        columns = (column.take(rows[is_owned]) for column in self._columns)
        return [worker_ids[is_owned], indices[is_owned], *columns]

    def _merge_rows(self) -> None:
        if self._added:
            numbers, *parts = zip(*self._added, strict=True)
            counts = np.fromiter(map(len, parts[0]), np.int64) // self._columns[0].itemsize
            self._numbers = np.concatenate([self._numbers, np.repeat(numbers, counts)])
            self._columns = [
                np.frombuffer(b"".join((column.data, *data)), column.dtype)
                for column, data in zip(self._columns, parts, strict=True)
            ]
            self._added.clear()


class OfferPool:
    """Offers stay until their items are released, so a new group needs no new ones.

    Attributes:
        field_types: Those of all offers so far.
    """

    def __init__(self, log: StepLog, ownerships: Mapping[int, Ownership]) -> None:
        self.field_types: dict[str, str] = {}
        self._log = log
        self._ownerships = ownerships
        self._items = _OfferTable(ITEM_RECORD, np.dtype("<i8"))
        self._rows = _OfferTable(_ROW_RECORD)

    def add_offer(self, ownership: Ownership, offer: ItemOffer) -> None:
        ownership.offered_item = offer.stop_item
        self._items.add_rows(ownership.number, offer.records, offer.checksums)
        self._rows.add_rows(ownership.number, offer.row_ids)
        self.field_types |= offer.field_types

    def release_items(self, item_number: int) -> None:
        if self._log.start_item < item_number <= self._log.head_item:
            stop_slot = self._log.find_stop_slot(item_number)
            self._items.release_slots(stop_slot)
            self._rows.release_slots(stop_slot)

    def select_records(self, start_item: int, stop_item: int) -> tuple[NDArray[Any], IntArray]:
        """Return the records of offered items, and the worker ID of each one's owner.

        Raises:
            TransformError: They differ from the log.
        """
        slots = self._log.get_slots(start_item, stop_item)
        worker_ids, indices, records, checksums = self._items.select_rows(
            start_item, slots, self._ownerships
        )
        is_wrong = np.bincount(indices[records["fragment"] == 0], minlength=len(slots)) != 1
        expected_checksums = self._log.get_checksums(start_item, stop_item)[indices]
        is_wrong[
            indices[(records["slot"] != slots[indices]) | (checksums != expected_checksums)]
        ] = True
        if is_wrong.any():
            split_id = slots.item(is_wrong.argmax()) % self._log.split_count
            raise TransformError(
                f"split {split_id} differs from the step log: {NONDETERMINISM_MESSAGE}"
            )
        return records, worker_ids

    def list_row_ids(self, start_item: int, stop_item: int) -> list[tuple[int, int]]:
        """Return the slot and ID of each row of offered items, in a job with `drop_last`."""
        slots = self._log.get_slots(start_item, stop_item)
        _, indices, rows = self._rows.select_rows(start_item, slots, self._ownerships)
        pairs: list[tuple[int, int]] = rows[indices.argsort(kind="stable")].tolist()
        return pairs
