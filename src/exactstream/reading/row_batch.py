"""The values of many rows, which can be selected and concatenated without a loop over them."""

from collections import deque
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import islice, pairwise
from operator import attrgetter, getitem
from typing import Any

import numpy as np
from numpy.typing import NDArray

from exactstream.order.packing import TokenArray
from exactstream.order.shuffle import IntArray
from exactstream.order.token_fields import TOKEN_FIELD

NO_TOKENS: TokenArray = np.empty(0, np.int32)
_JOINED_TOKEN_COUNT = 1 << 15  # These stay in the CPU cache between the join and the cast.


def create_object_array(values: Sequence[Any]) -> NDArray[np.object_]:
    """Return a one-dimensional array, also if the values are sequences."""
    return np.fromiter(values, object, len(values))


@dataclass(slots=True, eq=False)
class ObjectRows:
    """Rows of any type."""

    values: NDArray[np.object_]

    @classmethod
    def from_list(cls, values: Sequence[Any]) -> "ObjectRows":
        return cls(create_object_array(values))

    def take_rows(self, indices: IntArray) -> "ObjectRows":
        return ObjectRows(self.values.take(indices))

    def concatenate_rows(self, others: Sequence["ObjectRows"]) -> "ObjectRows":
        if len(others) == 1 and not len(self.values):
            return others[0]
        return ObjectRows(np.concatenate([batch.values for batch in (self, *others)]))

    def list_rows(self, indices: IntArray) -> list[Any]:
        rows: list[Any] = self.values.take(indices).tolist()
        return rows


@dataclass(slots=True, eq=False)
class TokenRows:
    """Ragged token IDs: row `i` is `buffers[i][starts[i] : starts[i] + lengths[i]]`.

    A buffer is a contiguous array whose integers fit in 32 bits. Rows may share one, and nothing
    may modify it. Only `copy_tokens` copies tokens. With `has_fields`, a buffer may instead be a
    structured array of `order.token_fields`.
    """

    buffers: NDArray[np.object_]
    starts: IntArray
    lengths: IntArray
    has_fields: bool = False

    @classmethod
    def from_list(cls, rows: Sequence[NDArray[Any]]) -> "TokenRows":
        lengths = np.fromiter(map(len, rows), np.int64, len(rows))
        has_fields = any(map(attrgetter("dtype.names"), rows))
        return cls(create_object_array(rows), np.zeros(len(rows), np.int64), lengths, has_fields)

    def take_rows(self, indices: IntArray) -> "TokenRows":
        return TokenRows(
            self.buffers.take(indices), self.starts[indices], self.lengths[indices], self.has_fields
        )

    def concatenate_rows(self, others: Sequence["TokenRows"]) -> "TokenRows":
        batches = (self, *others)
        return TokenRows(
            np.concatenate([batch.buffers for batch in batches]),
            np.concatenate([batch.starts for batch in batches]),
            np.concatenate([batch.lengths for batch in batches]),
            any(batch.has_fields for batch in batches),
        )

    def list_rows(self, indices: IntArray) -> list[TokenArray]:
        """Return the rows as 32-bit or structured arrays, which may be views."""
        parts = self._iterate_parts(indices, self.starts[indices], self.lengths[indices])
        return [part if part.dtype.names else part.astype(np.int32, copy=False) for part in parts]

    def copy_tokens(
        self,
        indices: IntArray,
        starts: IntArray,
        counts: IntArray,
        output: TokenArray,
        output_offsets: IntArray,
    ) -> None:
        """Copy `counts[i]` tokens, from offset `starts[i]` of row `indices[i]`, into `output`.

        `output_offsets` must ascend. The elements between the copied ranges may be set to 0.
        """
        parts = self._iterate_parts(indices, self.starts[indices] + starts, counts)
        dtypes = set(map(attrgetter("dtype"), self.buffers.take(indices).tolist()))
        if not self.has_fields and len(dtypes) == 1 and output.dtype not in dtypes:
            _cast_parts(parts, dtypes.pop(), counts, output, output_offsets)
            return
        if self.has_fields:
            parts = (part[TOKEN_FIELD] if part.dtype.names else part for part in parts)
        deque(map(output.__setitem__, _iterate_slices(output_offsets, counts), parts), maxlen=0)

    def _iterate_parts(
        self, indices: IntArray, buffer_offsets: IntArray, counts: IntArray
    ) -> Iterator[Any]:
        buffers = self.buffers.take(indices).tolist()
        return map(getitem, buffers, _iterate_slices(buffer_offsets, counts))


def _cast_parts(
    parts: Iterator[Any],
    dtype: np.dtype[Any],
    counts: IntArray,
    output: TokenArray,
    offsets: IntArray,
) -> None:
    """Copy `parts` to `offsets`, joined in groups: NumPy's setup of a cast exceeds a short copy."""
    gaps = np.append(np.diff(offsets) - counts[:-1], 0)
    sizes, inverse = np.unique(gaps * dtype.itemsize, return_inverse=True)
    fillers = create_object_array(list(map(bytes, sizes.tolist())))[inverse].tolist()
    group_starts = np.diff(offsets // _JOINED_TOKEN_COUNT, prepend=-1).nonzero()[0].tolist()
    for start, stop in pairwise([*group_starts, len(counts)]):
        items = [b""] * (2 * (stop - start))
        items[::2], items[1::2] = islice(parts, stop - start), fillers[start:stop]
        tokens, offset = np.frombuffer(b"".join(items), dtype), offsets.item(start)
        output[offset : offset + len(tokens)] = tokens


def _iterate_slices(starts: IntArray, counts: IntArray) -> Iterator[slice]:
    return map(slice, starts.tolist(), (starts + counts).tolist())
