"""Interleaves the items of a rank's splits into consecutive rounds."""

from array import array
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np

from exactstream.order.buffers import SplitBuffer
from exactstream.order.shuffle import IntArray
from exactstream.order.state import BadRow, SourceCursors


@dataclass(frozen=True, slots=True)
class CursorTable:
    """A rank's cursors before each of some consecutive rounds, and after the last."""

    first_round: int
    split_count: int
    split_ids: IntArray
    # Axes: round, source, (cursor, token offset, and token checksum when packing), split.
    values: IntArray

    @property
    def stop_round(self) -> int:
        return self.first_round + len(self.values) - 1

    def get_cursors(self, slot: int) -> list[SourceCursors]:
        """Return the cursors once every slot before `slot` is consumed."""
        round_offsets = -((self.split_ids - slot) // self.split_count) - self.first_round
        round_offsets = round_offsets.clip(0, len(self.values) - 1)
        values = np.take_along_axis(self.values, round_offsets[None, None, None, :], axis=0)[0]
        return [SourceCursors(*(v if v[2:].any() else v[:2]).tolist()) for v in values]


@dataclass(slots=True)
class Window:
    """A rank's items of some consecutive rounds. All sequences are in slot order."""

    items: list[Any]
    row_ids: IntArray
    split_ids: IntArray
    source_indices: IntArray
    slots: IntArray
    bad_rows: list[tuple[int, BadRow]]  # Each with the slot whose item passes it.
    cursor_table: CursorTable


def assemble_window(
    previous: CursorTable, sources: IntArray, buffers: Mapping[int, Mapping[int, SplitBuffer]]
) -> Window:
    """Take an item from `buffers` for each entry of `sources`, the rounds after `previous`."""
    first_round, split_count = previous.stop_round, previous.split_count
    values = np.zeros((len(sources) + 1, *previous.values.shape[1:]), np.int64)
    values[0] = previous.values[-1]
    items: list[Any] = []
    row_ids = array("q")
    slot_parts, bad_rows = [], []
    for source_index, source_buffers in buffers.items():
        is_selected = sources == source_index
        values[1:, source_index, 0] = is_selected
        columns, round_offsets = np.nonzero(is_selected.T)
        slots = (round_offsets + first_round) * split_count + previous.split_ids[columns]
        slot_parts.append(slots)
        start = 0
        item_counts = is_selected.sum(axis=0).tolist()
        for column, buffer in source_buffers.items():
            if item_count := item_counts[column]:
                taken = buffer.take_items(item_count)
                items += taken.items
                row_ids += taken.row_ids
                if taken.increments is not None:
                    targets = round_offsets[start : start + item_count] + 1
                    values[:, source_index, :, column].T[:, targets] = taken.increments
                    bad_rows += [(int(slots[start + i]), row) for i, row in taken.bad_rows]
                start += item_count
    slots = np.concatenate(slot_parts)
    order = slots.argsort()
    slots = slots[order]
    bad_rows.sort(key=lambda entry: entry[0])
    return Window(
        np.fromiter(items, object, len(items))[order].tolist(),
        np.frombuffer(row_ids, np.int64)[order],
        slots % split_count,
        sources[sources >= 0],
        slots,
        bad_rows,
        CursorTable(first_round, split_count, previous.split_ids, values.cumsum(axis=0)),
    )
