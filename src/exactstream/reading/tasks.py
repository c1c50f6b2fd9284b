"""Takes the next planned rows out of the block cache."""

from typing import Any, NamedTuple

import numpy as np

from exactstream.formats.row_table import ROW_ID, RowTable
from exactstream.order.ragged import EMPTY_INTEGERS, expand_ranges
from exactstream.order.shuffle import IntArray
from exactstream.reading.block_cache import OPEN, STORED
from exactstream.reading.memory import MemoryLimits
from exactstream.reading.read_planner import ENTRY_ID, EXCLUDED_ROW_INDEX, ROW_INDEX, RowPlan


class RowTask(NamedTuple):
    """Rows to decode and transform: the next `counts[i]` of each queue, concatenated."""

    queue_ids: IntArray
    counts: IntArray
    # These four have an element per row.
    source_indices: IntArray
    row_ids: IntArray
    blocks: Any
    rows: RowTable
    excluded_offsets: IntArray  # These rows cannot be decoded.
    divided_offsets: IntArray  # These rows can occur more than once in this phase.

    def list_sources(self) -> set[int]:
        return set(self.source_indices[self.counts.cumsum() - 1].tolist())

    def list_delivery_order(self) -> IntArray:
        """Return the rows' offsets by source, and then by round.

        Results that are allocated in this order are also read and freed sequentially, which the
        CPU can prefetch. See journal/row-path.md.
        """
        sources = self.source_indices[self.counts.cumsum() - 1]
        keys = expand_ranges(sources * self.counts.max(), self.counts)
        return keys.astype(np.min_scalar_type(keys.max())).argsort(kind="stable")  # A radix sort.


def take_task(
    plan: RowPlan, demands: IntArray, max_row_count: int, limits: MemoryLimits
) -> RowTask | None:
    """Return the demanded rows whose blocks have arrived or are local, and open those blocks."""
    counts = np.minimum(demands, plan.table.counts) - plan.pending_counts
    if not len(queue_ids := (counts > 0).nonzero()[0]):
        return None
    counts, offsets = counts[queue_ids], plan.pending_counts[queue_ids]
    records = _select_arrived_rows(plan, queue_ids, offsets, counts)[:max_row_count]
    if not len(records):
        return None
    row_count, unopened_ids = _limit_unopened_blocks(plan, records[:, ENTRY_ID], limits)
    counts = np.minimum(counts, row_count - counts.cumsum() + counts)
    queue_ids, offsets, counts = (values[counts > 0] for values in (queue_ids, offsets, counts))
    entry_ids, row_indices, stored_positions = records[:row_count].T.copy()
    plan.cache.open_blocks(unopened_ids, plan.sources, limits.separates_rows)
    blocks = plan.cache.blocks.take(entry_ids)
    rows = plan.cache.take_rows(entry_ids, row_indices)
    plan.pending_counts[queue_ids] += counts
    _close_excess_blocks(plan, unopened_ids, queue_ids, limits)

    queue_sources, buffer = plan.sequencer.queues.source_indices[queue_ids], plan.sequencer.buffer
    sources, is_excluded = queue_sources.repeat(counts), row_indices == EXCLUDED_ROW_INDEX
    row_ids = np.where(is_excluded, stored_positions, rows[ROW_ID])
    for source in np.bincount(queue_sources).nonzero()[0].tolist():
        selection = plan.sources[source].selection
        if selection.excluded and not selection.in_place_exclusions:
            part = np.flatnonzero(sources == source)
            is_excluded[part] = selection.excluded.contains_rows(
                row_ids[part], stored_positions[part]
            )
    divided_offsets, indices = EMPTY_INTEGERS, buffer.get_stop_indices()[queue_ids] + offsets
    is_excluded[plan.sequencer.queues.find_delivered_rows(queue_ids, indices, counts)] = True
    if buffer.token_ranges:
        indices = expand_ranges(indices, counts)
        divided_offsets = buffer.token_ranges.find_ranges(queue_ids.repeat(counts), indices)[0]
    return RowTask(
        queue_ids, counts, sources, row_ids, blocks, rows, is_excluded.nonzero()[0], divided_offsets
    )


def _select_arrived_rows(
    plan: RowPlan, queue_ids: IntArray, offsets: IntArray, counts: IntArray
) -> IntArray:
    """Reduce `counts` to the rows before each queue's first pending read. Return their records."""
    cache, table = plan.cache, plan.table
    records = table.records.take(expand_ranges(table.starts[queue_ids] + offsets, counts), axis=0)
    entry_ids = records[:, ENTRY_ID]
    cache.require_rows(entry_ids, records[:, ROW_INDEX])
    if not plan.reads_ahead.any():
        return records
    reads_ahead = plan.reads_ahead[plan.sequencer.queues.source_indices[queue_ids]]
    awaited = ((cache.states[entry_ids] < STORED) & reads_ahead.repeat(counts)).nonzero()[0]
    if not len(awaited):
        return records
    starts = counts.cumsum() - counts
    groups = starts.searchsorted(awaited, "right") - 1
    delays = awaited - starts[groups]
    deadlines = plan.estimate_deadlines(queue_ids[groups], offsets[groups] + delays)
    plan.reads.add_blocks(entry_ids[awaited], np.minimum(deadlines, plan.demand_deadline))
    counts[groups[::-1]] = delays[::-1]
    return records.take(expand_ranges(starts, counts), axis=0)


def _limit_unopened_blocks(
    plan: RowPlan, entry_ids: IntArray, limits: MemoryLimits
) -> tuple[int, IntArray]:
    """Return how many of the rows in `entry_ids` fit the memory, and their blocks to open."""
    cache = plan.cache
    offsets = (cache.states[entry_ids] < OPEN).nonzero()[0]
    first_offsets = np.empty(len(cache.states), np.int64)
    first_offsets[entry_ids[offsets[::-1]]] = offsets[::-1]
    offsets = offsets[first_offsets[entry_ids[offsets]] == offsets]
    free_bytes = limits.reserve_bytes  # Separated rows are in memory twice until all are copied.
    if not limits.separates_rows:
        free_bytes = max(free_bytes, _count_free_bytes(plan, limits))
    count = int(cache.open_sizes[entry_ids[offsets]].cumsum().searchsorted(free_bytes)) or 1
    row_count = offsets.item(count) if count < len(offsets) else len(entry_ids)
    return row_count, entry_ids[offsets[:count]]


def _count_free_bytes(plan: RowPlan, limits: MemoryLimits) -> float:
    """Return the memory for more open blocks, if each other lane needs only extracted rows."""
    free_bytes: float = limits.block_bytes - plan.cache.byte_counts.item(OPEN)
    if limits.extracted_bytes:
        open_share = np.count_nonzero(plan.cache.states == OPEN) / max(1, plan.lane_counts.sum())
        free_bytes -= max(0, 1 - open_share) * limits.extracted_bytes
    return free_bytes


def _close_excess_blocks(
    plan: RowPlan, entry_ids: IntArray, queue_ids: IntArray, limits: MemoryLimits
) -> None:
    """Reduce the blocks that `queue_ids` have just opened to their planned rows, until all fit."""
    cache, table = plan.cache, plan.table
    if (free_bytes := _count_free_bytes(plan, limits)) >= 0:
        return
    entry_ids = entry_ids[cache.states[entry_ids] == OPEN]
    # At most half of a block's rows are planned.
    count = cache.open_sizes[entry_ids].cumsum().searchsorted(-2 * free_bytes) + 1
    if not len(entry_ids := np.sort(entry_ids[:count])):
        return
    for ids in (queue_ids, slice(None)):  # Other queues rarely have rows in these blocks.
        pending_counts = plan.pending_counts[ids]
        rows = expand_ranges(table.starts[ids] + pending_counts, table.counts[ids] - pending_counts)
        rows = rows[np.isin(table.records[rows, ENTRY_ID], entry_ids)]
        if len(rows) == cache.planned_counts[entry_ids].sum():
            break
    cache.require_rows(table.records[rows, ENTRY_ID], table.records[rows, ROW_INDEX])
    entry_ids = entry_ids[cache.states[entry_ids] == OPEN]
    rows = rows[cache.states[table.records[rows, ENTRY_ID]] == OPEN]
    rows = rows[table.records[rows, ENTRY_ID].argsort(kind="stable")]
    table.records[rows, ROW_INDEX] = cache.extract_rows(entry_ids, table.records[rows, ROW_INDEX])
