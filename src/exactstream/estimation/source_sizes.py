"""Measures the blocks, pages and items of a job's sources."""

import math
from statistics import fmean

from msgspec.structs import replace

from exactstream.estimation.request import PlanRequest
from exactstream.estimation.store_limits import sample_blocks
from exactstream.formats.token_blocks import load_token_layout
from exactstream.index import Index
from exactstream.index.layout import ROOT_NAME
from exactstream.index.reading.growing import follow_partitions
from exactstream.index.reading.reader import read_root
from exactstream.index.shuffled.blocks import TABLE_BYTES_PER_ROW
from exactstream.order.batch_sizes import apply_targets
from exactstream.order.changes import check_weights
from exactstream.order.defaults import choose_lane_counts, choose_split_count
from exactstream.order.settings import JobSettings, PackingSettings
from exactstream.reading.read_planner import TOKEN_BYTES
from exactstream.reading.row_store import OPEN_ROW_OVERHEAD_BYTES
from exactstream.runtime.configuration import set_batch_sizes
from exactstream.runtime.sources import describe_source

_PAGE_BLOCK_BYTES = 48  # The memory of a block in a loaded page, besides its record.


class SourceSizes:
    """What the plan knows of one source.

    Attributes:
        share: Its share of the job's items.
        lane_count: The lanes of each queue.
        item_count: Its rows, or its sequences when packing.
        row_token_count: A row's mean tokens.
        block_bytes: The mean stored size of a block.
        open_block_bytes: The mean memory of the block at a random row.
        stored_page_bytes: 0 if the pages are in the root.
    """

    def __init__(
        self, index: Index, share: float, lane_count: int, item_count: float, row_token_count: float
    ) -> None:
        self.index = index
        self.share = share
        self.lane_count = lane_count
        self.item_count = item_count
        self.row_token_count = row_token_count
        self.item_row_count = index.selection.rows.row_count / item_count
        self.block_row_count = index.row_count / index.block_count
        self.item_block_count = self.item_row_count / self.block_row_count
        self.block_bytes = index.stored_byte_count / index.block_count
        self.open_block_bytes = fmean(
            block.decoded_byte_count + OPEN_ROW_OVERHEAD_BYTES * block.row_count
            for block in sample_blocks(index)
        )
        root = read_root(index.index_store, data := index.index_store.read_object(ROOT_NAME))
        self.stored_root_bytes = len(data)
        self.segment_count = math.ceil(index.block_count / index.blocks_per_segment)
        self.page_count = math.ceil(self.segment_count / index.segments_per_page)
        self.stored_page_bytes = 0 if root.inline_table else root.table_byte_count / self.page_count
        self.loaded_table_bytes = root.table_byte_count + _PAGE_BLOCK_BYTES * index.block_count


def measure_sources(
    indexes: list[Index], request: PlanRequest
) -> tuple[list[SourceSizes], JobSettings]:
    """Return each source's sizes, with the share of its largest weight, and the job's settings."""
    indexes = [follow_partitions(index).get_finished_build() for index in indexes]
    sources = request.create_sources([index.location for index in indexes])
    settings = tuple(
        describe_source(str(i), source, indexes[i]) for i, source in enumerate(sources)
    )
    check_weights([(source.weight, source.weight_changes) for source in settings])
    packing = PackingSettings(request.sequence_length, None) if request.sequence_length else None
    split_count = request.split_count or choose_split_count(
        request.max_batch_size, settings, packing
    )
    settings = tuple(  # Only the defaults depend on the first partition.
        replace(source, partitions=(), row_count=index.selection.rows.row_count)
        for source, index in zip(settings, indexes, strict=True)
    )
    job = JobSettings(
        settings,
        1,
        split_count,
        is_mixture=len(indexes) > 1,
        drop_last=request.drop_last,
        packing=packing,
    )
    job = apply_targets(set_batch_sizes(job, request.global_batch_size, 1))
    lane_counts, sizes = choose_lane_counts(job, split_count), []
    weights = [max([s.weight, *dict(s.weight_changes).values()]) for s in settings]
    for number, (index, source) in enumerate(zip(indexes, settings, strict=True)):
        item_count = float(source.row_count)
        counts = request.tokens_per_row
        token_count = counts[number] if counts else _estimate_row_tokens(index)
        if packing:
            item_count = item_count * token_count / packing.sequence_length
        share = weights[number] / sum(weights)
        sizes.append(SourceSizes(index, share, lane_counts[source.name], item_count, token_count))
    return sizes, job


def _estimate_row_tokens(index: Index) -> float:
    """Return a row's mean tokens. Token files are assumed to have the first one's dtype."""
    token_bytes, copy = TOKEN_BYTES, index.copy_reader
    if index.has_token_rows:
        file = copy.locate_row(0)[0] if copy else index.find_block(0).file
        token_bytes = load_token_layout(file.context).dtype.itemsize
    row_bytes = index.decoded_byte_count / index.row_count - (TABLE_BYTES_PER_ROW if copy else 0)
    return row_bytes / token_bytes
