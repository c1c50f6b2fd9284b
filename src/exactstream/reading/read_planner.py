"""The blocks and rows at the next positions of all of a rank's queues."""

import math
from collections import defaultdict
from collections.abc import Mapping
from typing import Any, cast

import numpy as np

from exactstream.order.layout import create_layout
from exactstream.order.layout_base import Layout
from exactstream.order.ragged import (
    EMPTY_INTEGERS,
    RaggedQueues,
    encode_runs,
    expand_ranges,
    extend_array,
)
from exactstream.order.row_ranges import RowRanges
from exactstream.order.sequencer import Sequencer
from exactstream.order.settings import JobSettings
from exactstream.order.shuffle import IntArray, group_indices
from exactstream.order.state import BlockRecords
from exactstream.reading.block_cache import BlockCache
from exactstream.reading.block_table import BlockSource, BlockTable, LocatedRows
from exactstream.reading.memory import PAGE_SHARE, RESERVE_SHARE, subtract_index_bytes
from exactstream.reading.read_queue import ReadQueue

ENTRY_ID, ROW_INDEX, STORED_POSITION = range(3)  # The fields of a planned row.
EXCLUDED_ROW_INDEX = -1  # Such a row's entry has no block, so nothing is read for it.
TOKEN_BYTES = 4  # The memory of a token ID, and about the text of a token.
_TABLE_BYTES_PER_LANE = 128 << 10  # They cost a store less than a request for the lane's page.
_MAX_LOCATED_ROW_COUNT = 1 << 15  # At once, which limits the temporary arrays.


class RowPlan:
    """Has a record for each planned position that has no result in the sequencer's buffer.

    Attributes:
        pending_counts: How many of each queue's first records belong to unfinished tasks.
        lane_counts: The rank's lanes in each source.
        row_rates: The expected rows of each queue per item of the job.
        reads_ahead: For each source, whether its blocks are read before a task needs them.
        demand_deadline: The latest deadline of a read that the sequencer's demands need.
    """

    def __init__(
        self,
        settings: JobSettings,
        sequencer: Sequencer,
        sources: Mapping[int, BlockSource],
        max_bytes: int,
        resume_blocks: BlockRecords,
    ) -> None:
        """`max_bytes` is that of `PrefetchOptions`."""
        self.table = RaggedQueues(3)
        self.cache = BlockCache()
        self.row_rates: Any = np.empty(0)
        self.reads_ahead = np.zeros(len(sequencer.source_names), bool)
        self.demand_deadline = self.page_byte_count = 0
        self.sequencer = sequencer
        self.sources = sources
        self.max_bytes: float = max_bytes
        self._index_byte_count = sum(source.root_byte_count for source in sources.values())
        self._resume_blocks = resume_blocks
        self._settings = settings
        # By source: its pass, its layout, and the positions that this covers, if not all.
        self._layouts: dict[int, tuple[tuple[int, int], Layout, RowRanges | None]] = {}
        self.packing = settings.packing
        self._block_tables: dict[int, BlockTable] = {}
        self.reads = ReadQueue(self.cache, self._block_tables)
        self.pending_counts = EMPTY_INTEGERS
        self._awaited_pages = EMPTY_INTEGERS  # By queue, 1 + the page that it lacks, or 0.
        self._awaited_addresses = EMPTY_INTEGERS  # The address of the row that needs that page.
        self._waiting_queues: defaultdict[tuple[int, int], list[int]] = defaultdict(list)
        self._item_rates: Any = np.empty(0)
        self.change_phase(EMPTY_INTEGERS)

    @property
    def budget_bytes(self) -> float:
        """What the sources' roots and layouts leave of `max_bytes`."""
        return subtract_index_bytes(self.max_bytes, self._index_byte_count)

    @property
    def _max_idle_bytes(self) -> float:
        """The memory for blocks that no lane is in."""
        return RESERVE_SHARE / 2 * self.budget_bytes

    def change_phase(self, replaced_ids: IntArray) -> None:
        """Discard the plans of `replaced_ids`, and the positions that a rebalance has removed."""
        queues, schedule = self.sequencer.queues, self.sequencer.schedule
        self.table.set_queue_count(len(queues))
        self._awaited_pages = extend_array(self._awaited_pages, len(queues))
        self._awaited_pages[replaced_ids] = 0
        self._awaited_addresses = extend_array(self._awaited_addresses, len(queues))
        self.pending_counts = extend_array(self.pending_counts, len(queues))
        max_counts = queues.lengths - self.sequencer.buffer.get_stop_indices()
        max_counts[replaced_ids] = 0
        if len(removed := self.table.truncate_queues(max_counts)):
            self.cache.cancel_rows(self.table.records[removed, ENTRY_ID])
        if len(replaced_ids):
            self.cache.expire_queues(max_counts == 0)
        # A source's positions are divided among its queues in proportion to their rates.
        shares = np.zeros(len(self.reads_ahead))
        shares[list(schedule.shares)] = list(schedule.shares.values())
        lengths = np.bincount(queues.source_indices, queues.lengths, len(shares))
        shares /= max(1, shares.sum()) * np.maximum(lengths, 1)
        rates = shares[queues.source_indices] * queues.lengths
        self._item_rates = np.minimum(rates, 1 / self.sequencer.split_count)
        if len(schedule.shares) == 1:
            self._item_rates = (rates > 0) / self.sequencer.split_count
        sources = enumerate(schedule.phase.sources)
        self.reads.repeating_sources = {index for index, source in sources if source.repeats}
        self.update_rates()

    def update_rates(self) -> None:
        rows_per_item = self.sequencer.buffer.estimate_rows_per_item()
        sources = self.sequencer.queues.source_indices
        self.row_rates = self._item_rates * rows_per_item[sources]
        item_bytes = np.zeros(len(rows_per_item))
        for index, source in self.sources.items():
            row_count = rows_per_item[index]
            if self.packing and row_count == 1:  # No row has been tokenized yet.
                sequence_bytes = TOKEN_BYTES * self.packing.sequence_length
                row_count = sequence_bytes * source.row_count / source.decoded_byte_count
            item_bytes[index] = row_count * source.stored_byte_count / source.row_count
        lane_counts = [source.lane_count for source in self.sequencer.schedule.phase.sources]
        self.reads.lane_counts = np.array(lane_counts)[sources]
        used_counts = self.reads.lane_counts * (self.row_rates > 0)
        self.lane_counts = np.bincount(sources, used_counts, len(lane_counts)).astype(np.int64)
        self.reads.byte_rates = self._item_rates * item_bytes[sources]

    def describe_next_blocks(self, cursors: IntArray, item_count: float) -> BlockRecords:
        """Return the records of the remote copies' blocks that hold the next `item_count` items.

        `cursors` has an entry per queue. A block is left out if its page is no longer held.
        """
        sequencer, queues, records = self.sequencer, self.sequencer.queues, {}
        cursors = np.minimum(extend_array(cursors, len(queues)), queues.lengths)
        counts = np.minimum((item_count * self.row_rates + 1).astype(int), queues.lengths - cursors)
        for index, source in self.sources.items():
            queue_ids, columns = queues.list_queues(index)
            if not (source.copy_reader and source.has_high_latency and counts[queue_ids].any()):
                continue
            positions = queues.list_positions(queue_ids, cursors[queue_ids], counts[queue_ids])
            if (layout := self._get_layout(index, positions)).permutes_blocks:
                continue
            table, located = self._get_block_table(index), layout.locate_positions(positions)
            split_ids = sequencer.split_ids[columns].repeat(counts[queue_ids])
            known = np.delete([split_ids, *located], table.find_missing_pages(*located)[0], axis=1)
            block_count = source.block_count  # It can grow.
            pairs = known[0] * block_count + table.find_blocks(*known[1:])[0]
            split_ids, block_ids = np.divmod(encode_runs(pairs)[0], block_count)
            values = records[sequencer.source_names[index]] = dict[int, list[int]]()
            blocks = zip(block_ids.tolist(), table.list_blocks(block_ids), strict=True)
            for split_id, pair in zip(split_ids.tolist(), blocks, strict=True):
                values.setdefault(split_id, []).extend(source.copy_reader.encode_record(*pair))
        return records

    def extend_queues(self, min_counts: IntArray, counts: IntArray, demands: IntArray) -> None:
        """Plan `counts` rows in each queue of the sources that have a queue below `min_counts`.

        A queue stops at a page that is not in memory, whose read is then queued.
        """
        queues, table = self.sequencer.queues, self.table
        stop_indices = self.sequencer.buffer.get_stop_indices()
        missing_counts = np.minimum(counts, queues.lengths - stop_indices) - table.counts
        is_extendable = (missing_counts > 0) & (self._awaited_pages == 0)
        is_selected = np.zeros(len(self.reads_ahead), bool)
        is_selected[queues.source_indices[is_extendable & (table.counts < min_counts)]] = True
        if len(queue_ids := (is_extendable & is_selected[queues.source_indices]).nonzero()[0]):
            indices = stop_indices + table.counts
            for group in group_indices(queues.source_indices[queue_ids]):
                part_count = missing_counts[queue_ids[group]].sum() // _MAX_LOCATED_ROW_COUNT + 1
                for ids in np.array_split(queue_ids[group], min(part_count, len(group))):
                    self._plan_positions(ids, indices[ids], missing_counts[ids])
            table.merge_records()
            indices = stop_indices + table.counts
            indices[indices == queues.lengths] = 1 << 62
            self.cache.free_abandoned_entries(indices, self._max_idle_bytes)
        if self._waiting_queues:
            self._queue_pages(((self._awaited_pages > 0) & (table.counts < demands)).nonzero()[0])

    def add_page(self, source_index: int, page_id: int, page: Any) -> None:
        """Store a page of the source's index."""
        block_table = self._block_tables[source_index]
        queue_ids = np.array(self._waiting_queues.pop((source_index, page_id)))
        queue_ids = queue_ids[self._awaited_pages[queue_ids] == page_id + 1]
        lane_count, max_bytes = self._get_page_limits(source_index)
        if self.sequencer.schedule.phase.sources[source_index].stripes is None:
            max_bytes = math.inf  # Order version 1 permutes all blocks of a segment.
        self.page_byte_count -= block_table.byte_count
        block_table.add_page(
            page_id, page, self._awaited_addresses[queue_ids], lane_count, max_bytes
        )
        self.page_byte_count += block_table.byte_count
        self.reads.finish_page(source_index, page_id)
        self._awaited_pages[queue_ids] = 0

    def estimate_deadlines(self, queue_ids: IntArray, offsets: IntArray) -> IntArray:
        """Return after how many of the run's items the rows at `offsets` of the plan are needed."""
        offsets = offsets + self.sequencer.buffer.row_counts[queue_ids]
        delays: IntArray = (offsets / np.maximum(self.row_rates[queue_ids], 1e-9)).astype(np.int64)
        return delays + self.sequencer.builder.assembled_item_count

    def _get_layout(self, index: int, positions: IntArray) -> Layout:
        """Return a source's layout. It covers only this rank's positions, until they change."""
        phase = self.sequencer.schedule.phase
        pass_key, entry = phase.sources[index].pass_key, self._layouts.get(index)
        is_current = entry and entry[0] == pass_key
        if entry and is_current and (entry[2] is None or entry[2].contains_rows(positions).all()):
            return entry[1]
        layout = create_layout(self._settings, phase, index, self.sources[index])
        ranges = RowRanges(*(bounds := self.sequencer.queues.list_ranges(index)))
        if is_partial := not is_current and ranges.contains_rows(positions).all():
            layout.discard_other_positions(*bounds)
        self._index_byte_count += layout.byte_count - (entry[1].byte_count if entry else 0)
        self._layouts[index] = (pass_key, layout, ranges if is_partial else None)
        return layout

    def _get_page_limits(self, index: int) -> tuple[int, float]:
        """Return a source's lanes, and their share of the memory for block records."""
        lane_count = max(1, self.lane_counts.item(index))
        share = PAGE_SHARE * lane_count / max(1, self.lane_counts.sum())
        return lane_count, share * self.budget_bytes

    def _get_block_table(self, index: int) -> BlockTable:
        """Create a source's table on first use. A rank reads few sources of a large mixture."""
        if index not in self._block_tables:
            source = self.sources[index]
            records = self._resume_blocks.get(self.sequencer.source_names[index], {}).values()
            blocks = source.copy_reader.decode_records(records) if source.copy_reader else {}
            self._block_tables[index] = BlockTable(source, blocks)
            if source.has_high_latency:
                lane_count, max_bytes = self._get_page_limits(index)
                max_bytes = min(max_bytes / 2, lane_count * _TABLE_BYTES_PER_LANE)
                self.page_byte_count += source.merge_page_reads(max_bytes)
        return self._block_tables[index]

    def _queue_pages(self, queue_ids: IntArray, is_demanded: bool = True) -> None:
        deadlines = self.estimate_deadlines(queue_ids, self.table.counts[queue_ids])
        if is_demanded:
            deadlines = np.minimum(deadlines, self.demand_deadline)
        sources = self.sequencer.queues.source_indices[queue_ids].tolist()
        page_ids = (self._awaited_pages[queue_ids] - 1).tolist()
        for entry in zip(sources, page_ids, deadlines.tolist(), strict=True):
            self.reads.add_page(*entry)

    def _plan_positions(self, queue_ids: IntArray, indices: IntArray, counts: IntArray) -> None:
        """Append `counts` records to queues of one source, or as many as its pages allow."""
        queues = self.sequencer.queues
        source_index = queues.source_indices.item(queue_ids[0])
        positions = queues.list_positions(queue_ids, indices, counts)
        layout = self._get_layout(source_index, positions)
        block_table = self._get_block_table(source_index)
        segment_ids, offsets = layout.locate_positions(positions)
        missing, page_ids, addresses = block_table.find_missing_pages(segment_ids, offsets)
        waiting_ids = EMPTY_INTEGERS
        if len(missing):
            starts = counts.cumsum() - counts
            groups, run_lengths = encode_runs(starts.searchsorted(missing, "right") - 1)
            firsts, waiting_ids = run_lengths.cumsum() - run_lengths, queue_ids[groups]
            counts[groups] = missing[firsts] - starts[groups]
            self._awaited_pages[waiting_ids] = page_ids[firsts] + 1
            self._awaited_addresses[waiting_ids] = addresses[firsts]
            for pair in zip(page_ids[firsts].tolist(), waiting_ids.tolist(), strict=True):
                self._waiting_queues[source_index, pair[0]].append(pair[1])
            kept, groups = expand_ranges(starts, counts), counts.nonzero()[0]
            positions, segment_ids, offsets = positions[kept], segment_ids[kept], offsets[kept]
            queue_ids, indices, counts = queue_ids[groups], indices[groups], counts[groups]
        if len(offsets):
            located = block_table.locate_rows(layout, segment_ids, offsets)
            self._plan_rows(queue_ids, indices, counts, layout, positions, located)
            self.page_byte_count -= block_table.byte_count
            block_table.evict_slices(*self._get_page_limits(source_index))
            self.page_byte_count += block_table.byte_count
        if len(waiting_ids):
            self._queue_pages(waiting_ids, is_demanded=False)

    def _plan_rows(
        self,
        queue_ids: IntArray,
        indices: IntArray,
        counts: IntArray,
        layout: Layout,
        positions: IntArray,
        located: LocatedRows,
    ) -> None:
        queues, cache = self.sequencer.queues, self.cache
        source = self.sources[source_index := queues.source_indices.item(queue_ids[0])]
        records, is_read = np.stack(located, axis=1), cast(Any, slice(None))
        if excluded := source.selection.in_place_exclusions:
            is_read = ~excluded.contains_rows(located.stored_positions)
            if excluded_count := len(records) - np.count_nonzero(is_read):
                records[~is_read, ENTRY_ID] = cache.plan_excluded_rows(int(excluded_count))
                records[~is_read, ROW_INDEX] = EXCLUDED_ROW_INDEX
        is_small = source.decoded_byte_count * len(self.sources) <= self._max_idle_bytes
        block_ids, table = located.block_ids[is_read], self._block_tables[source_index]
        entry_ids = cache.plan_rows(source_index, block_ids, table, is_small)
        records[is_read, ENTRY_ID] = entry_ids
        row_queue_ids = queue_ids.repeat(counts)[is_read]
        indices = expand_ranges(indices, counts)[is_read]
        cache.set_expiry(entry_ids, row_queue_ids, indices + 2 * layout.lane_count)
        if self.reads_ahead[source_index]:
            offsets = expand_ranges(self.table.counts[queue_ids], counts)[is_read]
            self.reads.add_blocks(entry_ids, self.estimate_deadlines(row_queue_ids, offsets))
            row_counts = (queues.lengths[row_queue_ids] - indices) // layout.lane_count
            cache.set_lane_row_counts(
                entry_ids, row_counts * layout.get_directions(positions[is_read])
            )
        self.table.append_records(queue_ids, counts, records)
