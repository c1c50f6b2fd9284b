"""The token IDs of many rows, either as a transform returned them or as a block stores them."""

from array import array
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import combinations, islice, pairwise
from operator import attrgetter, getitem
from typing import Any, NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from exactstream.order.packing.token_fields import TOKEN_FIELD, create_records, find_token_key
from exactstream.order.ragged import encode_runs
from exactstream.order.shuffle import IntArray, compute_offsets

TokenArray = NDArray[np.int32]
NO_TOKENS: TokenArray = np.empty(0, np.int32)
_TOKEN_DTYPE = np.dtype(np.int32)
_JOINED_TOKEN_COUNT = 1 << 15  # These stay in the CPU cache between the join and the cast.
_MAX_FIELD_SUBSET_COUNT = 255  # All subsets of eight fields.

BUFFER_INDEX, TYPE_CODE, BYTE_OFFSET, TOKEN_COUNT = range(4)  # The columns of `TokenRows.spans`.
ARRAY_TYPE, RECORDS_TYPE = 0, -1  # Any other type code is `ord(dtype.char)`.
_DTYPES: dict[int, np.dtype[Any]] = dict.fromkeys((ARRAY_TYPE, RECORDS_TYPE), _TOKEN_DTYPE)
_DTYPES |= {ord(char): np.dtype(char) for char in np.typecodes["AllInteger"]}
ITEM_SIZES = np.array([_DTYPES.get(code, _TOKEN_DTYPE).itemsize for code in range(128)])


def _convert_integers(values: list[int] | tuple[int, ...]) -> TokenArray:
    if isinstance(values, list):
        # `array` converts to unsigned integers in 8 ns each, and to signed ones in 30 ns.
        with suppress(OverflowError):
            (unsigned := array("I")).fromlist(values)
            if (tokens := np.frombuffer(unsigned, np.int32)).min(initial=0) == 0:
                return tokens
    return np.frombuffer(array("i", values), np.int32)


def convert_token_ids(value: Any) -> TokenArray:
    """Convert a transform's result, or raise if it is not a sequence of 32-bit integers.

    A dict of equally long sequences gives a structured array. See `order.token_fields`.
    """
    if type(value) is np.ndarray and value.dtype is _TOKEN_DTYPE and value.ndim == 1:
        return value.copy()
    if isinstance(value, list | tuple):
        return _convert_integers(value)
    if isinstance(value, Mapping):
        fields = dict(value)
        token_ids = convert_token_ids(fields.pop(find_token_key(value)))
        return create_records(token_ids, fields) if fields else token_ids
    tokens = np.asarray(value)
    if tokens.ndim != 1 or (tokens.dtype.kind not in "iu" and tokens.size):
        raise TypeError(
            "packing needs a transform that returns a one-dimensional sequence of integers, got "
            f"{type(value).__name__} with dtype {tokens.dtype} and shape {tokens.shape}"
        )
    converted = tokens.astype(np.int32)
    if not np.can_cast(tokens.dtype, np.int32) and (converted != tokens).any():
        raise OverflowError("a token ID does not fit in a signed 32-bit integer")
    return converted


def compute_token_checksum(row_id: int, tokens: NDArray[Any]) -> int:
    """Return a nonzero 32-bit value that ties a token offset to one row and its token IDs."""
    return _hash_row(row_id, tokens[TOKEN_FIELD].copy() if tokens.dtype.names else tokens)


def has_token_checksum(row_id: int, tokens: NDArray[Any], checksum: int) -> bool:
    """Return whether a stored `checksum` belongs to a row with the token IDs of `tokens`.

    Before format 4, it also covered the other fields that the row had then.
    """
    names = (tokens.dtype.names or ())[1:]
    subsets = (s for count in range(len(names), 0, -1) for s in combinations(names, count))
    return checksum == compute_token_checksum(row_id, tokens) or any(
        checksum
        == _hash_row(row_id, create_records(tokens[TOKEN_FIELD], {n: tokens[n] for n in s}))
        for s in islice(subsets, _MAX_FIELD_SUBSET_COUNT)
    )


def _hash_row(row_id: int, values: NDArray[Any]) -> int:
    return xxhash.xxh3_64_intdigest(values.data, row_id) & 0xFFFFFFFF or 1


class TokenRows(NamedTuple):
    """Each row of `spans` refers to one of `buffers`, which nothing may modify.

    With `ARRAY_TYPE` or `RECORDS_TYPE`, the buffer is a result of `convert_token_ids`. Otherwise it
    has the bytes of a block, whose integers fit in 32 bits. In a task, row `i` has buffer `i`.
    """

    buffers: NDArray[Any]
    spans: IntArray

    @classmethod
    def from_arrays(cls, rows: Sequence[TokenArray]) -> "TokenRows":
        spans = np.zeros((len(rows), TOKEN_COUNT + 1), np.int64)
        spans[:, BUFFER_INDEX], spans[:, TOKEN_COUNT] = np.arange(len(rows)), list(map(len, rows))
        item_sizes = np.fromiter(map(attrgetter("itemsize"), rows), np.int64, len(rows))
        spans[item_sizes > _TOKEN_DTYPE.itemsize, TYPE_CODE] = RECORDS_TYPE
        return cls(np.fromiter(rows, object, len(rows)), spans)

    @property
    def lengths(self) -> IntArray:
        return self.spans[:, TOKEN_COUNT]

    @property
    def has_fields(self) -> bool:
        return RECORDS_TYPE in self.spans[:, TYPE_CODE]

    @property
    def is_array(self) -> NDArray[np.bool_]:
        return self.spans[:, TYPE_CODE] <= ARRAY_TYPE

    def set_arrays(self, values: NDArray[Any]) -> None:
        """Set the rows of `is_array` to their elements of `values`."""
        if len(indices := self.is_array.nonzero()[0]):
            self.buffers[indices], self.spans[indices] = self.from_arrays(values[indices].tolist())
            self.spans[indices, BUFFER_INDEX] = indices

    def iterate_rows(self, selection: IntArray | list[int] | slice) -> Iterator[TokenArray]:
        """Yield some rows as 32-bit or structured arrays."""
        indices, *columns = self.spans[selection].T
        columns = [column.tolist() for column in (self.buffers[indices], *columns)]
        for tokens, type_code, offset, count in zip(*columns, strict=True):
            if type_code <= ARRAY_TYPE:
                yield tokens
            else:
                yield np.frombuffer(tokens, _DTYPES[type_code], count, offset).astype(_TOKEN_DTYPE)

    def copy_tokens(
        self, starts: IntArray, counts: IntArray, output: TokenArray, output_offsets: IntArray
    ) -> None:
        """Copy `counts[i]` tokens, from offset `starts[i]` of row `i`, into `output`.

        `output_offsets` must ascend. The elements between the copied ranges get arbitrary values.
        """
        buffer_indices, types, offsets, _ = self.spans.T
        item_sizes = ITEM_SIZES.take(types)
        units = np.where(types > ARRAY_TYPE, item_sizes, 1)
        starts = offsets + starts * units
        slices = map(slice, starts.data, (starts + counts * units).data)
        gaps = (np.diff(output_offsets, append=len(output)) - counts) * item_sizes
        zeros, sizes = np.empty(gaps.max() + 1, object), np.bincount(gaps).nonzero()[0]
        zeros[sizes] = np.fromiter(map(bytes, sizes.tolist()), object)
        fillers = zeros.take(gaps).tolist()
        # NumPy's setup of a cast exceeds a short copy, so rows and gaps are joined first.
        keys = output_offsets // _JOINED_TOKEN_COUNT * len(ITEM_SIZES) + types
        for start, stop in pairwise(compute_offsets(encode_runs(keys)[1]).tolist()):
            items: list[Any] = [b""] * (2 * (stop - start))
            buffers = self.buffers[buffer_indices[start:stop]].tolist()
            items[::2], items[1::2] = map(getitem, buffers, slices), fillers[start:stop]
            if (type_code := types.item(start)) == RECORDS_TYPE:
                items[::2] = [records[TOKEN_FIELD].copy() for records in items[::2]]
            tokens = np.frombuffer(b"".join(items), _DTYPES[type_code])
            output[(offset := output_offsets.item(start)) : offset + len(tokens)] = tokens
