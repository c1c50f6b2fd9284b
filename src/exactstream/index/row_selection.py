"""The rows of an index that one source of a job may read: its subset, less its exclusions."""

from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

from exactstream.index.row_id_lists import RowIdListReader
from exactstream.order.row_ranges import RowRanges
from exactstream.order.shuffle import IntArray
from exactstream.order.state import Exclusions
from exactstream.storage import Store


class ExcludedRows:
    """Answers which rows `exclusions` holds. Every method is thread-safe."""

    def __init__(self, exclusions: Exclusions, open_location: Callable[[str], Store]) -> None:
        self.ranges = RowRanges.decode(exclusions.row_ranges)
        self._lists = [
            RowIdListReader(open_location(header.location), header)
            for header in exclusions.compiled_lists
        ]

    def load_pages(self, start_row_id: int, stop_row_id: int) -> None:
        """Read what `contains_rows` needs for these rows. A read thread calls this in advance."""
        for reader in self._lists:
            reader.load_pages(start_row_id, stop_row_id)

    def contains_rows(self, row_ids: IntArray) -> NDArray[np.bool_]:
        is_excluded = self.ranges.contains_rows(row_ids)
        for reader in self._lists:
            is_excluded |= reader.contains_rows(row_ids)
        return is_excluded


class RowSelection:
    """The rows of an index that remain after a source's subset and exclusions.

    By default it holds all `row_count` rows of the index.
    """

    def __init__(
        self, row_count: int, subset: RowRanges | None = None, excluded: ExcludedRows | None = None
    ) -> None:
        self.subset = subset
        self.excluded = excluded
        self._all_rows = RowRanges(np.array([0]), np.array([row_count]))

    @property
    def rows(self) -> RowRanges:
        """The rows that have positions, including the excluded ones."""
        return self.subset or self._all_rows

    def list_candidates(self) -> RowRanges:
        """Return `rows` without the exclusions that need no read, such as whole files."""
        return self.rows.subtract_rows(self.excluded.ranges) if self.excluded else self.rows

    def filter_row_ids(self, row_ids: Sequence[int] | IntArray) -> list[int]:
        """Return those of `row_ids` that the source may read. This can read a compiled list."""
        ids = np.asarray(row_ids, np.int64)
        ids = ids[self.rows.contains_rows(ids)]
        if self.excluded:
            ids = ids[~self.excluded.contains_rows(ids)]
        selected_ids: list[int] = ids.tolist()
        return selected_ids
