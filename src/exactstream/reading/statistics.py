"""Adds up the storage counters of a worker's sources."""

from collections.abc import Iterable

from exactstream.index import Index
from exactstream.storage.base import StorageStatistics


def sum_statistics(indexes: Iterable[Index]) -> StorageStatistics:
    entries = [store.statistics for index in indexes for store in index.stores]
    return StorageStatistics(*map(sum, zip(*entries, strict=True)))
