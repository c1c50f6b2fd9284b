"""The stateless shuffle. Changing any result here requires a new `ORDER_VERSION`."""

from collections.abc import Iterator
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

IntArray = NDArray[np.int64]
KeyArray = NDArray[np.uint64]

_MASK = (1 << 64) - 1
_INCREMENT = 0x9E3779B97F4A7C15
_MIX_STEPS = ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1))  # SplitMix64


def derive_key(key: int, *parts: int) -> int:
    """Hash a sequence of integers to 64 bits. The result depends on their order."""
    for part in parts:
        key = ((key + 1) * _INCREMENT + part) & _MASK
        for shift, multiplier in _MIX_STEPS:
            key = ((key ^ (key >> shift)) * multiplier) & _MASK
    return key


def derive_keys(key: int, parts: IntArray) -> KeyArray:
    """Return `derive_key(key, part)` for each of `parts`."""
    return _mix_bits(parts.astype(np.uint64) + np.uint64((key + 1) * _INCREMENT & _MASK))


def _mix_bits(values: KeyArray) -> KeyArray:
    for shift, multiplier in _MIX_STEPS:
        values ^= values >> np.uint64(shift)
        values *= np.uint64(multiplier)
    return values


@lru_cache(maxsize=32)
def _create_hash_table(bit_count: int) -> KeyArray:
    return _mix_bits(np.arange(1, (1 << bit_count) + 1, dtype=np.uint64) * np.uint64(_INCREMENT))


def create_permutation(length: int, key: int) -> IntArray:
    """Return the permutation of `range(length)` that `key` selects.

    The table's values are distinct, and so are their products with an odd number. The result
    therefore does not depend on NumPy's sort algorithm.
    """
    return (_create_hash_table(length.bit_length())[:length] * np.uint64(key | 1)).argsort()


def compute_offsets(counts: IntArray) -> IntArray:
    """Return the sum of the counts before each of `counts`, followed by their total."""
    offsets = np.zeros(len(counts) + 1, np.int64)
    np.cumsum(counts, dtype=np.int64, out=offsets[1:])
    return offsets


def group_indices(values: IntArray) -> Iterator[IntArray]:
    """Yield the indices of each distinct value."""
    if len(values):
        order = values.argsort(kind="stable")
        yield from np.split(order, np.flatnonzero(np.diff(values[order])) + 1)
