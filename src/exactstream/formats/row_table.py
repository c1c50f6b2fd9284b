"""The undecoded rows of open blocks, in a form that is the same for all formats."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import chain, repeat
from typing import Any, NamedTuple, Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from exactstream.errors import ConfigurationError, DataError

CODEC, ROW_ID, DATA = "codec", "row_id", "bytes 0"  # Keys of a `RowTable`.
_GATHERED_BYTES = 64 << 10
_MAX_OFFSET = (1 << 32) - 1

ByteValues: TypeAlias = tuple[bytes, Any, int]
"""In `(data, offsets, prefix)`, row `i` has `data[offsets[i] + prefix : offsets[i + 1]]`."""

DecodedRows: TypeAlias = tuple[list[Any], dict[int, Exception]]
"""Rows, and the errors of the bad ones by list index. A bad row is None."""

BytesDecoder: TypeAlias = Callable[[Sequence[bytes]], DecodedRows]
"""A module-level function that gives the same result in every process, also in a fork."""


class RowCodec(Protocol):
    """Decodes the rows whose `CODEC` is this object. It is thread-safe."""

    def decode_rows(self, rows: "RowTable") -> DecodedRows:
        """Return new objects, which the caller may modify. `MemoryError` propagates."""


class RowTable(dict[str, NDArray[Any]]):
    """Arrays with an element per row. Each row's `CODEC` defines the other keys.

    `ByteValues` take two keys: one for the buffer that holds a row, and one for its range there.
    """

    @property
    def row_count(self) -> int:
        return len(self[CODEC])

    def has_runs(self, key: str, lengths: NDArray[np.int64]) -> bool:
        """Return whether each of these consecutive runs of rows shares one object under `key`."""
        addresses = self[key].tobytes()  # This reads no object.
        expected = np.frombuffer(addresses, np.intp).take(lengths.cumsum() - 1).repeat(lengths)
        return addresses == bytes(expected.data)

    def take_rows(self, indices: NDArray[np.int64]) -> "RowTable":
        return RowTable({key: values.take(indices, axis=0) for key, values in self.items()})

    def get_ranges(self, key: str = DATA) -> NDArray[np.uint32]:
        return self[f"{key} ranges"]

    def count_bytes(self) -> int:
        starts, stops = self.get_ranges().T
        return int(stops.sum()) - int(starts.sum())

    def list_bytes(self, rows: slice) -> list[bytes]:
        buffers, (starts, stops) = self[DATA][rows].tolist(), self.get_ranges()[rows].T.tolist()
        return [data[i:j] for data, i, j in zip(buffers, starts, stops, strict=True)]

    def iterate_bytes(self, key: str = DATA) -> Iterator[bytes]:
        """Copy a few values at a time, so that they are in the CPU cache when they are used."""
        return chain.from_iterable(self._iterate_byte_lists(key))

    def _iterate_byte_lists(self, key: str) -> Iterator[list[bytes]]:
        buffers, (starts, stops) = self[key], self.get_ranges(key).T
        count = 1 + _GATHERED_BYTES * len(starts) // max(1, int(stops.sum()) - int(starts.sum()))
        start_values, stop_values = iter(starts.data), iter(stops.data)
        for index in range(0, len(buffers), count):
            # `tolist` overlaps the cache misses on the buffers' reference counts.
            part = buffers[index : index + count].tolist()
            yield [data[i:j] for data, i, j in zip(part, start_values, stop_values, strict=False)]

    def separate_rows(self) -> None:
        """Copy each value into its own object, so that it no longer keeps its block in memory."""
        for key in [key for key in self if f"{key} ranges" in self]:
            self[key][np.equal(self[key], np.empty(1, object))] = b""  # Another codec's rows.
            self[key] = np.fromiter(map(bytes, self.iterate_bytes(key)), object, self.row_count)
            ranges = self.get_ranges(key)
            ranges[:, 0], ranges[:, 1] = 0, list(map(len, self[key].flat))

    def group_by_codec(self) -> Iterator[tuple[RowCodec, NDArray[np.int64], "RowTable"]]:
        """Yield each codec with the indices and the table of its rows."""
        if self.row_count and self.has_runs(CODEC, np.array([self.row_count])):
            yield self[CODEC][0], np.arange(self.row_count), self
            return
        groups: dict[RowCodec, list[int]] = {}
        for index, codec in enumerate(self[CODEC].tolist()):
            groups.setdefault(codec, []).append(index)
        for codec, group in groups.items():
            yield codec, (indices := np.array(group)), self.take_rows(indices)

    def get_bytes_decoder(self) -> BytesDecoder | None:
        """Return the `bytes_decoder` of all rows' codecs, which decodes `list_bytes`."""
        decoders = {getattr(codec, "bytes_decoder", None) for codec in set(self[CODEC].tolist())}
        return decoders.pop() if len(decoders) == 1 else None

    def decode_rows(self) -> DecodedRows:
        groups = list(self.group_by_codec())
        if len(groups) == 1:
            return groups[0][0].decode_rows(self)
        rows, errors = np.empty(self.row_count, object), {}
        for codec, indices, group in groups:
            values, failed = codec.decode_rows(group)
            rows[indices] = create_object_array(values)
            errors.update({indices.item(index): error for index, error in failed.items()})
        return rows.tolist(), errors


class OpenBlocks(NamedTuple):
    """All rows of some blocks, in order."""

    rows: RowTable
    byte_counts: NDArray[np.int64]  # The size of each block's buffers.


def concatenate_values(blocks: Sequence[ByteValues], key: str = DATA) -> OpenBlocks:
    """Return one column of consecutive blocks, with no NumPy call per block."""
    buffers, block_offsets, prefix_sizes = zip(*blocks, strict=True)
    counts = np.fromiter(map(len, block_offsets), np.int64) - 1
    offsets = np.concatenate(block_offsets, dtype=np.int64)
    indices = np.arange(len(counts)).repeat(counts)
    indices += np.arange(len(indices))
    starts = offsets[indices] + np.repeat(prefix_sizes, counts)
    return create_column(buffers, counts, starts, offsets[1:][indices], key)


def create_column(
    buffers: Sequence[bytes], counts: Any, starts: Any, stops: Any, key: str = DATA
) -> OpenBlocks:
    """Return the rows between `starts` and `stops`. The next `counts[i]` are in `buffers[i]`."""
    if stops.max() > _MAX_OFFSET:
        raise DataError(f"a block has {stops.max()} bytes, and the limit is {_MAX_OFFSET}")
    ranges = np.empty((len(starts), 2), np.uint32)
    ranges[:, 0], ranges[:, 1] = starts, stops
    rows = RowTable({key: create_object_array(buffers).repeat(counts), f"{key} ranges": ranges})
    return OpenBlocks(rows, np.fromiter(map(len, buffers), np.int64))


@dataclass(eq=False)
class ByteRowCodec:
    """The `RowCodec` of rows that are one `bytes` object each, under the key `DATA`."""

    decode_row: Callable[[bytes], Any]

    def decode_rows(self, rows: RowTable) -> DecodedRows:
        return map_values(self.decode_row, rows.iterate_bytes())


get_byte_row_codec = lru_cache(maxsize=256)(ByteRowCodec)


def map_values(function: Callable[[Any], Any], values: Iterable[Any]) -> DecodedRows:
    """Apply `function`, which raises `ValueError` or `ArithmeticError` for a bad row's value."""
    results: list[Any] = []
    errors: dict[int, Exception] = {}
    iterator = map(function, values)
    while True:
        try:
            results.extend(iterator)  # It keeps the results before an exception.
        except ConfigurationError:
            raise
        except (ValueError, ArithmeticError) as error:
            error.__context__ = None  # Frames would keep `values` alive in a cycle.
            errors[len(results)] = error.with_traceback(None)
            results.append(None)
        else:
            return results, errors


def create_object_array(values: Sequence[Any]) -> NDArray[np.object_]:
    """Return a one-dimensional array, also if the values are sequences."""
    return np.fromiter(values, object, len(values))


def collect_byte_rows(blocks: Iterable[tuple[RowCodec, bytes, Any]]) -> OpenBlocks:
    """Concatenate blocks, each of which is a codec, its rows' bytes and their offsets."""
    codecs, buffers, offsets = zip(*blocks, strict=True)
    opened = concatenate_values(list(zip(buffers, offsets, repeat(0))))
    opened.rows[CODEC] = create_object_array(codecs).repeat([len(part) - 1 for part in offsets])
    return opened
