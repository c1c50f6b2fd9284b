"""The rows of an index that one source of a job may read: its subset, less its exclusions."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from exactstream.index.deletion.row_id_lists import RowIdListReader
from exactstream.order.row_ranges import RowRanges
from exactstream.order.settings import WHOLE_SUBSET
from exactstream.order.shuffle import IntArray
from exactstream.order.state import Exclusions
from exactstream.storage import Store


class RowMap:
    """Maps between row IDs and *stored positions*, which count the rows of an index's blocks.

    In this class they are equal. A shuffled copy has a subclass.
    """

    is_shuffled = False

    def find_row_ids(self, stored_positions: IntArray) -> IntArray:
        return stored_positions

    def find_stored_positions(self, row_ids: IntArray) -> IntArray:
        return row_ids

    def locate_subset(self, subset: tuple[float, float], rows: RowRanges) -> RowRanges:
        """Return the stored positions of `rows`, which are row IDs of `subset`."""
        return rows


IDENTITY_MAP = RowMap()


class ExcludedRows:
    """Answers which rows `exclusions` holds. Every method is thread-safe.

    A compiled list holds stored positions, so that the rows of one block share a page of it.
    """

    def __init__(
        self,
        exclusions: Exclusions,
        open_location: Callable[[str], Store],
        row_map: RowMap = IDENTITY_MAP,
    ) -> None:
        self.ranges = RowRanges.decode(exclusions.row_ranges)
        self._row_map = row_map
        self._lists = [
            RowIdListReader(open_location(header.location), header)
            for header in exclusions.compiled_lists
        ]

    def load_pages(self, start_position: int, stop_position: int) -> None:
        """Read what `contains_rows` needs for these stored positions, in a read thread."""
        for reader in self._lists:
            reader.load_pages(start_position, stop_position)

    def contains_rows(
        self, row_ids: IntArray, stored_positions: IntArray | None = None
    ) -> NDArray[np.bool_]:
        """A caller that knows the rows' `stored_positions` saves their computation."""
        is_excluded = self.ranges.contains_rows(row_ids)
        for reader in self._lists:
            if stored_positions is None:
                stored_positions = self._row_map.find_stored_positions(row_ids)
            is_excluded |= reader.contains_rows(stored_positions)
        return is_excluded


@dataclass(eq=False)
class RowSelection:
    """The rows of an index that remain after a source's subset and exclusions.

    By default it holds all `row_count` rows of the index. `subset` has the row IDs of
    `subset_bounds` that the build with the fingerprint `added_after` lacks.
    """

    row_count: int
    row_map: RowMap = IDENTITY_MAP
    subset_bounds: tuple[float, float] = WHOLE_SUBSET
    subset: RowRanges | None = None
    added_after: str = ""
    excluded: ExcludedRows | None = None

    @cached_property
    def rows(self) -> RowRanges:
        """The rows that have positions, including the excluded ones."""
        return self.subset or RowRanges(np.array([0]), np.array([self.row_count]))

    @cached_property
    def stored_rows(self) -> RowRanges:
        """The stored positions of `rows`."""
        if self.subset is None:
            return self.rows
        return self.row_map.locate_subset(self.subset_bounds, self.subset)

    @property
    def in_place_exclusions(self) -> ExcludedRows | None:
        """The exclusions to apply before reading. In a shuffled copy, they apply afterward."""
        return None if self.row_map.is_shuffled else self.excluded

    @cached_property
    def stored_candidates(self) -> RowRanges:
        """The stored positions in which to search for rows that `filter_row_ids` accepts."""
        return self.stored_rows if self.row_map.is_shuffled else self.list_candidates()

    def list_candidates(self) -> RowRanges:
        """Return `rows` without the exclusions that need no read, such as whole files."""
        return self.rows.subtract_rows(self.excluded.ranges) if self.excluded else self.rows

    def list_stored_candidates(self, start: int, stop: int) -> list[int]:
        """Return the row IDs of that range of `stored_candidates`. They lie in few blocks."""
        ranges = self.stored_candidates
        positions = ranges.find_row_ids(np.arange(start, min(stop, ranges.row_count)))
        row_ids: list[int] = self.row_map.find_row_ids(positions).tolist()
        return row_ids

    def filter_row_ids(self, row_ids: Sequence[int] | IntArray) -> list[int]:
        """Return those of `row_ids` that the source may read. This can read a compiled list."""
        ids = np.asarray(row_ids, np.int64)
        ids = ids[self.rows.contains_rows(ids)]
        if self.excluded:
            ids = ids[~self.excluded.contains_rows(ids)]
        selected_ids: list[int] = ids.tolist()
        return selected_ids
