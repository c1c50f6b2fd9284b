"""Samples the rows of a file, so that a later build finds them in any other file and format.

Row i is in the *sample* if i has at most 8 significant bits: the first 256 rows, every second one
of the next 256, and so on. A sample holds two *value digests* of each such row, and no text.
Changing a result here requires a new index version. See journal/moved-rows.md.
"""

from collections.abc import Callable, Iterator, Sequence
from datetime import date, time, timedelta
from numbers import Number
from typing import Any

import numpy as np
from xxhash import xxh3_64_intdigest

from exactstream.errors import DataError
from exactstream.formats.base import IntArray
from exactstream.index.file_table import IndexedFile
from exactstream.index.layout import decode_object, encode_object, get_sample_name
from exactstream.storage import Store
from exactstream.threads import map_requests

_SIGNIFICANT_BITS = 8
_MIN_DISTINCTIVE_VALUE_BYTES = 20  # Shorter values, such as counters, recur in unrelated files.
_MAX_DECODED_ROW_BYTES = 4 << 20  # A decoded JSON row takes up to 70 times its size.
_CONCURRENT_READ_COUNT = 32

Samples = dict[int, bytes]
"""By `IndexedFile.digest`, the value digests of its sample as little-endian 64-bit integers."""


def get_sample_stride(row_index: int) -> int:
    """Return the distance from the sampled row at or before `row_index` to the next one."""
    return 1 << max(0, row_index.bit_length() - _SIGNIFICANT_BITS)


def compute_value_digests(
    contents: Sequence[bytes], index: int, decode_row: Callable[[int], Any]
) -> tuple[int, int]:
    """Return a digest of all values of row `index`, and one of its longest value.

    Neither depends on the format, on nulls, or on the names and order of columns. The second also
    survives a change of other columns. A bad or very long row has the digest of its bytes twice.
    """
    try:
        is_short = len(contents[index]) <= _MAX_DECODED_ROW_BYTES
        values = list(filter(None, _iterate_values(decode_row(index) if is_short else None)))
    except (ValueError, TypeError, ArithmeticError, ImportError):
        values = []
    values = values or [contents[index]]
    digests = list(map(xxh3_64_intdigest, values))
    row_digest = sum(digests) % (1 << 63)
    length, digest = max(zip(map(len, values), digests, strict=True))
    return row_digest, digest % (1 << 63) if length >= _MIN_DISTINCTIVE_VALUE_BYTES else row_digest


def _iterate_values(value: Any) -> Iterator[bytes]:
    """Yield the bytes of each string, number and list of numbers. Raises `TypeError` for images."""
    if isinstance(value, str):
        yield value.encode(errors="surrogatepass")
    elif isinstance(value, bytes):
        yield value
    elif isinstance(value, np.ndarray) or (
        isinstance(value, list) and {int, float}.issuperset(map(type, value))
    ):
        yield np.asarray(value, "<f8").tobytes()
    elif isinstance(value, dict | list | tuple):
        for item in value.values() if isinstance(value, dict) else value:
            yield from _iterate_values(item)
    elif isinstance(value, Number | date | time | timedelta):
        yield str(value).removesuffix(".0").encode()  # pandas turns integers with nulls to floats.
    elif value is not None:
        raise TypeError(f"a value of type {type(value).__name__} has no digest")


def write_samples(store: Store, samples: Samples) -> int:
    """Store the samples of one task's files, and return their `IndexedFile.sample_key`."""
    key = xxh3_64_intdigest(data := encode_object(samples))
    store.write_object(get_sample_name(key), data)
    return key


def read_samples(store: Store, key: int) -> Samples:
    """Invert `write_samples`. A missing or damaged object has no samples."""
    try:
        return decode_object(store.read_object(get_sample_name(key)), Samples, "") if key else {}
    except (FileNotFoundError, DataError):
        return {}


def iterate_samples(
    store: Store, files: Sequence[IndexedFile]
) -> Iterator[tuple[IndexedFile, IntArray]]:
    """Yield each of `files` that has a sample, with a matrix of two digests per sampled row."""
    groups: dict[int, list[IndexedFile]] = {}
    for file in files:
        groups.setdefault(file.sample_key, []).append(file)
    keys = list(groups)
    for start in range(0, len(keys), _CONCURRENT_READ_COUNT):
        batch = keys[start : start + _CONCURRENT_READ_COUNT]
        results = map_requests(
            lambda key: read_samples(store, key), batch, is_concurrent=store.has_high_latency
        )
        for key, samples in zip(batch, results, strict=True):
            for file in groups[key]:
                if data := samples.get(file.digest):
                    yield file, np.frombuffer(data, "<i8").reshape(-1, 2)
