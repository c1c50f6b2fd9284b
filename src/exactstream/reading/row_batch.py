"""The values of many rows, which can be selected and concatenated without a loop over them."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import islice, pairwise
from operator import attrgetter, getitem
from typing import Any

import numpy as np
from numpy.typing import NDArray

from exactstream.formats.row_table import create_object_array
from exactstream.order.packing import TokenArray
from exactstream.order.shuffle import IntArray
from exactstream.order.token_fields import TOKEN_FIELD

NO_TOKENS: TokenArray = np.empty(0, np.int32)
_ARRAY_NAMES = ("buffers", "dtypes", "starts", "lengths")
_JOINED_TOKEN_COUNT = 1 << 15  # These stay in the CPU cache between the join and the cast.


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
    """Ragged token IDs: row `i` has `lengths[i]` of them, from byte `starts[i]` of `buffers[i]`.

    A buffer is a contiguous array, or `bytes` if `dtypes[i]` is a string. Its integers fit in
    32 bits, and nothing may modify it. With `has_fields`, a dtype may be a structure of
    `order.token_fields`.
    """

    buffers: NDArray[Any]
    dtypes: NDArray[np.object_]
    starts: IntArray
    lengths: IntArray
    has_fields: bool = False

    @classmethod
    def from_list(cls, rows: Sequence[NDArray[Any]]) -> "TokenRows":
        lengths = np.fromiter(map(len, rows), np.int64, len(rows))
        dtypes = list(map(attrgetter("dtype"), rows))
        has_fields = any(map(attrgetter("names"), dtypes))
        return cls(
            create_object_array(rows), create_object_array(dtypes), 0 * lengths, lengths, has_fields
        )

    def take_rows(self, indices: IntArray) -> "TokenRows":
        arrays = {name: getattr(self, name).take(indices) for name in _ARRAY_NAMES}
        return TokenRows(**arrays, has_fields=self.has_fields)

    def concatenate_rows(self, others: Sequence["TokenRows"]) -> "TokenRows":
        batches = (self, *others)
        arrays = {
            name: np.concatenate([getattr(b, name) for b in batches]) for name in _ARRAY_NAMES
        }
        return TokenRows(**arrays, has_fields=any(batch.has_fields for batch in batches))

    def list_rows(self, indices: IntArray) -> list[TokenArray]:
        return list(self.iterate_rows(indices))

    def iterate_rows(self, indices: IntArray) -> Iterator[TokenArray]:
        """Return the rows as 32-bit or structured arrays, which may be views."""
        parts = self._iterate_parts(indices, self.starts[indices], self.lengths[indices])
        return (part if part.dtype.names else part.astype(np.int32, copy=False) for part in parts)

    def copy_tokens(
        self,
        indices: IntArray,
        starts: IntArray,
        counts: IntArray,
        output: TokenArray,
        output_offsets: IntArray,
    ) -> None:
        """Copy `counts[i]` tokens, from offset `starts[i]` of row `indices[i]`, into `output`.

        `output_offsets` must ascend. The elements between the copied ranges get arbitrary values.
        """
        buffers, dtypes = self.buffers.take(indices).flat, self.dtypes.take(indices).tolist()
        is_uniform = (
            dtypes.count(dtype := dtypes[0]) == len(dtypes) and len(set(map(type, dtypes))) == 1
        )
        if self.has_fields or not is_uniform:
            starts = self.starts[indices] + starts * [np.dtype(dtype).itemsize for dtype in dtypes]
            parts = self._iterate_parts(indices, starts, counts)
            for offset, part in zip(output_offsets.tolist(), parts, strict=True):
                output[offset : offset + len(part)] = (
                    part[TOKEN_FIELD] if part.dtype.names else part
                )
            return
        # NumPy's setup of a cast exceeds a short copy, so rows and gaps are joined first.
        item_size = np.dtype(dtype).itemsize
        unit = item_size if isinstance(dtype, str) else 1  # An array starts at its byte 0.
        starts = self.starts[indices] + starts * unit
        parts = map(getitem, buffers, map(slice, starts.data, (starts + counts * unit).data))
        gaps = np.diff(output_offsets, append=len(output)) - counts
        fillers, sizes = np.empty(gaps.max() + 1, object), np.bincount(gaps).nonzero()[0]
        fillers[sizes] = create_object_array(list(map(bytes, (sizes * item_size).tolist())))
        bounds = np.diff(output_offsets // _JOINED_TOKEN_COUNT, prepend=-1).nonzero()[0].tolist()
        filler_list, offsets = fillers.take(gaps).tolist(), output_offsets[bounds].tolist()
        for offset, (start, stop) in zip(offsets, pairwise([*bounds, len(indices)]), strict=True):
            items = [b""] * (2 * (stop - start))
            items[::2], items[1::2] = islice(parts, stop - start), filler_list[start:stop]
            tokens = np.frombuffer(b"".join(items), dtype)
            output[offset : offset + len(tokens)] = tokens

    def _iterate_parts(
        self, indices: IntArray, byte_offsets: IntArray, counts: IntArray
    ) -> Iterator[Any]:
        arguments = (self.buffers.take(indices), self.dtypes.take(indices), counts, byte_offsets)
        return map(np.frombuffer, *(values.tolist() for values in arguments))
