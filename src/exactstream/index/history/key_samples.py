"""Estimates whether an index has much of another corpus, from the first pages of its lookup tables.

Lookup keys are hashes, so the smallest ones are a uniform sample. See journal/takedown-records.md.
"""

from __future__ import annotations

from contextlib import suppress

import numpy as np

from exactstream.errors import ConfigurationError, DataError
from exactstream.formats.base import IntArray
from exactstream.index.history.lookup_tables import LookupTable, read_table_list
from exactstream.index.keys.row_search import SECONDARY_FLAG, derive_matching_keys
from exactstream.index.keys.value_keys import KEY_MASK
from exactstream.index.reading.reader import read_root
from exactstream.order.ragged import EMPTY_INTEGERS
from exactstream.storage import Store
from exactstream.threads import map_requests

_MIN_SAMPLE_SIZE, _MAX_SAMPLE_SIZE = 64, 512
_SAMPLED_ENTRY_SHARE = 1 / 256  # A search reads about this share of the other index's tables.
_MIN_FOUND_SHARE = 1 / 16


def sample_keys(store: Store) -> IntArray:
    """Return the smallest keys that identify rows of the latest build in `store`."""
    tables = _list_tables(store)
    entry_count = sum(table.entry_count for table in tables)
    size = min(max(int(entry_count * _SAMPLED_ENTRY_SHARE), _MIN_SAMPLE_SIZE), _MAX_SAMPLE_SIZE)
    keys = _read_keys(store, tables, KEY_MASK * size // max(size, entry_count))
    return keys.compress(keys & SECONDARY_FLAG == 0)


def has_sampled_keys(store: Store, keys: IntArray) -> bool:
    """Return whether the latest build in `store` matches many of a result of `sample_keys`."""
    if not len(keys):
        return False
    queries = np.sort(derive_matching_keys(keys))
    found_keys = _read_keys(store, _list_tables(store), queries.item(-1), queries)
    return len(np.unique(found_keys | SECONDARY_FLAG)) >= _MIN_FOUND_SHARE * len(keys)


def _list_tables(store: Store) -> list[LookupTable]:
    with suppress(ConfigurationError, DataError):  # A job can open its build without the root.
        return read_table_list(store, read_root(store).lookup_hash)
    return []


def _read_keys(
    store: Store, tables: list[LookupTable], last_key: int, queries: IntArray | None = None
) -> IntArray:
    def read_table(table: LookupTable) -> IntArray:
        parts = [EMPTY_INTEGERS]
        with suppress(FileNotFoundError, DataError):
            parts += (np.unique(e[0]) for e in table.iterate_entries(store, 0, last_key, queries))
        return np.concatenate(parts)

    parts = map_requests(read_table, tables, is_concurrent=store.has_high_latency)
    return np.unique(np.concatenate([EMPTY_INTEGERS, *parts]))
