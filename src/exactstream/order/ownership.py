"""The mapping of splits to ranks, which is the only part of the order that depends on them."""

from collections.abc import Sequence
from itertools import chain
from typing import TypeVar

from exactstream.order.shuffle import IntArray

T = TypeVar("T")
SplitIds = TypeVar("SplitIds", int, IntArray)


def get_owner(split_ids: SplitIds, world_size: int) -> SplitIds:
    """Return the rank that reads and delivers each of `split_ids`."""
    return split_ids % world_size


def get_owned_splits(split_count: int, rank: int, world_size: int) -> range:
    """Return the IDs of the splits that `rank` owns, in ascending order."""
    return range(rank, split_count, world_size)


def select_owned(values: list[T], split_ids: Sequence[int]) -> list[T]:
    """Return the entries of `values`, which has one per split or none, for `split_ids`."""
    if isinstance(split_ids, range):
        return values[split_ids.start : split_ids.stop : split_ids.step]
    return [values[split_id] for split_id in split_ids] if values else []


def merge_by_owner(rank_values: Sequence[Sequence[T]], split_count: int) -> list[T]:
    """Merge the values of all ranks. Raise `ValueError` unless each split has exactly one."""
    world_size, merged = len(rank_values), list(chain.from_iterable(rank_values))
    for rank, values in enumerate(rank_values):
        if len(values) != (owned_count := len(range(rank, split_count, world_size))):
            raise ValueError(f"rank {rank} owns {owned_count} splits but reported {len(values)}")
    for rank, values in enumerate(rank_values):
        merged[rank::world_size] = values
    return merged
