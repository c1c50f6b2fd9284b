"""Selects the mapping of positions to rows for a source."""

from collections.abc import Sequence
from functools import partial
from typing import Protocol

import numpy as np

from exactstream.order.frozen.layout_v1 import LayoutV1
from exactstream.order.layout_base import Layout
from exactstream.order.layout_subset import SubsetLayout
from exactstream.order.layout_v2 import LayoutV2
from exactstream.order.row_ranges import RowRanges
from exactstream.order.settings import WHOLE_SUBSET, JobSettings, Partition
from exactstream.order.shuffle import IntArray, compute_offsets, derive_key
from exactstream.order.state import Phase, SourcePhase


class _RowMap(Protocol):
    is_shuffled: bool

    def find_row_ids(self, stored_positions: IntArray) -> IntArray: ...

    def find_stored_positions(self, row_ids: IntArray) -> IntArray: ...


class _Selection(Protocol):
    @property
    def row_map(self) -> _RowMap: ...

    @property
    def stored_rows(self) -> RowRanges: ...

    @property
    def rows(self) -> RowRanges: ...


class CorpusShape(Protocol):
    """What a layout needs of an `Index`."""

    @property
    def segment_row_counts(self) -> IntArray: ...

    @property
    def block_count(self) -> int: ...

    @property
    def selection(self) -> _Selection: ...

    def read_block_row_counts(self, segment_id: int) -> Sequence[int] | IntArray: ...

    def load_partitions(self, partitions: Sequence[Partition]) -> None: ...


class _FileOrderLayout(Layout):
    """Follows the files through a shuffled copy, for `shuffle=False`."""

    def __init__(self, corpus: CorpusShape) -> None:
        super().__init__(corpus.segment_row_counts)
        self._selection = corpus.selection

    def locate_positions(self, positions: IntArray) -> tuple[IntArray, IntArray]:
        row_ids = self._selection.rows.find_row_ids(positions)
        return super().locate_positions(self._selection.row_map.find_stored_positions(row_ids))

    def get_directions(self, positions: IntArray) -> int:
        return 0


def create_layout(
    settings: JobSettings, phase: Phase, source_index: int, corpus: CorpusShape
) -> Layout:
    """Return the layout of the source's current pass, which must have started."""
    source = phase.sources[source_index]
    if source.settings.partitions:
        corpus.load_partitions(source.settings.partitions)
    if corpus.selection.row_map.is_shuffled and not settings.shuffle:
        return _FileOrderLayout(corpus)
    is_partitioned = source.settings.partitions and not source.epoch
    if source.settings.selection_key == (WHOLE_SUBSET, "") and not is_partitioned:
        return _create_pass_layout(settings, source, corpus.block_count, corpus.segment_row_counts)
    create_inner = partial(_create_pass_layout, settings, source, source.settings.block_count)
    rows, positions = corpus.selection.stored_rows, source.partition_positions
    if is_partitioned:  # The result must not depend on which later partitions `corpus` has.
        first, last = rows.find_row_ids(np.array([positions.start, positions.stop - 1]))
        bounds = rows.bounds.clip(first, last + 1)
        rows = RowRanges(bounds[::2], bounds[1::2])
    return SubsetLayout(corpus.segment_row_counts, rows, create_inner, positions.start)


def _create_pass_layout(
    settings: JobSettings, source: SourcePhase, block_count: int, segment_row_counts: IntArray
) -> Layout:
    if not settings.shuffle:
        return Layout(segment_row_counts)
    if source.stripes is None:
        return LayoutV1(segment_row_counts, settings.seed, source.epoch)
    key = derive_key(2, settings.seed, source.epoch, *source.settings.name.encode())
    lengths, counts = zip(*source.stripes, strict=True)
    offsets = source.first_position + compute_offsets(np.repeat(lengths, counts))
    return LayoutV2(segment_row_counts, block_count, key, offsets, source.lane_count)


class LayoutCache:
    """Keeps the layout of each source's current pass."""

    def __init__(self, settings: JobSettings) -> None:
        self._settings = settings
        self._layouts: dict[int, tuple[tuple[int, int], Layout]] = {}

    def get_layout(self, phase: Phase, source_index: int, corpus: CorpusShape) -> Layout:
        pass_key, entry = phase.sources[source_index].pass_key, self._layouts.get(source_index)
        if entry is None or entry[0] != pass_key:
            entry = (pass_key, create_layout(self._settings, phase, source_index, corpus))
            self._layouts[source_index] = entry
        return entry[1]


def read_row_ids(layout: Layout, corpus: CorpusShape, positions: IntArray) -> IntArray:
    """Return the row ID at each of `positions`, with at most one read per segment."""
    segment_ids, offsets = layout.locate_positions(positions)
    locations = layout.locate_rows(segment_ids, offsets, corpus.read_block_row_counts)
    return corpus.selection.row_map.find_row_ids(locations.stored_positions)
