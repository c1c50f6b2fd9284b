"""Adds up the storage counters of a worker's sources."""

import math
from collections.abc import Collection, Iterable

from exactstream.index import Index
from exactstream.storage.base import StorageStatistics

_MAX_EXACT_INDEX_COUNT = 16
_REFRESH_SECONDS = 0.25


def sum_statistics(indexes: Iterable[Index]) -> StorageStatistics:
    entries = [store.statistics for index in indexes for store in index.stores]
    return StorageStatistics(*map(sum, zip(*entries, strict=True)))


class StatisticsCache:
    """With hundreds of sources, a sum after each read would take a quarter of a pipeline's time."""

    def __init__(self) -> None:
        self._statistics = StorageStatistics()
        self._refresh_time = -math.inf

    def get_statistics(self, indexes: Collection[Index], now: float) -> StorageStatistics:
        if len(indexes) <= _MAX_EXACT_INDEX_COUNT or now >= self._refresh_time:
            self._statistics, self._refresh_time = sum_statistics(indexes), now + _REFRESH_SECONDS
        return self._statistics
