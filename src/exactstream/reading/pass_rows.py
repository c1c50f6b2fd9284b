"""Maps the positions of a source's pass to row IDs, from its index alone."""

import numpy as np

from exactstream.index import Index
from exactstream.order.layout import create_layout
from exactstream.order.layout_base import Layout
from exactstream.order.settings import JobSettings
from exactstream.order.shuffle import IntArray
from exactstream.order.state import Phase
from exactstream.threads import map_requests


def locate_row_ids(index: Index, layout: Layout, positions: IntArray) -> IntArray:
    segment_ids, offsets = layout.locate_positions(positions)
    distinct_ids = np.unique(segment_ids).tolist()
    tables = map_requests(
        index.read_block_row_counts, distinct_ids, is_concurrent=index.has_high_latency
    )
    row_counts = dict(zip(distinct_ids, tables, strict=True))
    locations = layout.locate_rows(segment_ids, offsets, row_counts.__getitem__)
    return index.row_map.find_row_ids(locations.stored_positions)


def read_pass_row_ids(
    latest_index: Index, settings: JobSettings, phase: Phase, source_index: int, positions: IntArray
) -> IntArray | None:
    """Return None unless the index's location has the source's build, with the same subset."""
    source = phase.sources[source_index].settings
    index = latest_index.find_build(source.fingerprint)
    if (
        index is None
        or (index.selection.subset_bounds, index.selection.added_after) != source.selection_key
    ):
        return None
    return locate_row_ids(index, create_layout(settings, phase, source_index, index), positions)
