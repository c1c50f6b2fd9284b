"""Describes the rows of logged items."""

from collections.abc import Iterator

import numpy as np

from exactstream.order.item_changes import decode_fragments, find_previous_cursors
from exactstream.order.queues import CURSOR, QueueTable
from exactstream.order.shuffle import IntArray
from exactstream.order.splits import Ranges
from exactstream.order.state import Phase
from exactstream.order.step_rows import ROW_ID, SPLIT_ID, describe_rows
from exactstream.step_log.log import StepLog
from exactstream.step_log.positions import StepExtent


def describe_items(
    log: StepLog, extent: StepExtent
) -> Iterator[tuple[Phase, int, IntArray, IntArray]]:
    """Yield a phase and a source index, with item numbers and a matrix of `order.step_rows`.

    Without packing, the column `ROW_ID` holds positions in the source's pass.
    """
    for tables, items in log.list_items(extent.start_item, extent.stop_item):
        epochs = np.array([source.epoch for source in tables.phase.sources])[items.source_indices]
        split_ids, numbers = items.slots % log.split_count, np.array(items.item_numbers)
        ids = np.stack([items.cursors[:, CURSOR] - 1, split_ids, items.source_indices, epochs])
        packed = None
        if log.settings.packing:
            stored = log.get_changes(items.item_numbers.start, items.item_numbers.stop).fragments
            offsets = stored[:, 0].searchsorted(np.append(numbers, items.item_numbers.stop))
            previous = find_previous_cursors(items.queue_ids, items.cursors, items.start_cursors)
            packed = offsets, decode_fragments(stored, offsets, previous, items.cursors)
            numbers = stored[:, 0]
        sources, matrix = describe_rows(extent.step, ids, packed)
        for index in np.unique(sources).tolist():
            part = matrix[sources == index]
            if packed is None:
                table = tables.split_tables[index]
                part[:, ROW_ID] = _find_positions(table, part[:, SPLIT_ID], part[:, ROW_ID])
            yield tables.phase, index, numbers[sources == index], part


def _find_positions(table: list[Ranges], split_ids: IntArray, indices: IntArray) -> IntArray:
    distinct_ids, queue_ids = np.unique(split_ids, return_inverse=True)
    queues = QueueTable(1, len(distinct_ids))
    queues.add_queues(0, all_ids := np.arange(len(distinct_ids)))
    queues.set_ranges(all_ids, [table[split_id] for split_id in distinct_ids.tolist()])
    return queues.list_positions(queue_ids, indices, np.ones_like(indices))
