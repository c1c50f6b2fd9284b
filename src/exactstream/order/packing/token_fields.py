"""Rows with several values per token, such as labels.

Such a row is one structured array with a record per token, so it is sliced and counted like a
plain array of token IDs.
"""

from collections.abc import Mapping, Sequence
from numbers import Integral
from typing import Any

import numpy as np
from numpy.typing import NDArray

from exactstream.errors import TransformError

TOKEN_FIELD = "token_ids"
LABELS_FIELD = "labels"
IGNORED_LABEL = -100
_TOKEN_KEYS = (TOKEN_FIELD, "input_ids")

SequenceFields = dict[str, NDArray[Any]]


def find_token_key(result: Mapping[str, Any]) -> str:
    """Return the key of the token IDs in a transform's result, or raise `TypeError`."""
    keys = [key for key in _TOKEN_KEYS if key in result]
    if len(keys) != 1:
        raise TypeError(
            f"packing needs a dict with exactly one of the keys {_TOKEN_KEYS}, got {list(result)}"
        )
    return keys[0]


def _convert_field(values: Any) -> NDArray[Any]:
    """NumPy infers `float64` for an empty list, and for integers on both sides of 2**63."""
    array = np.asarray(values)
    is_inferred_float = array.dtype.kind == "f" and isinstance(values, list | tuple)
    if is_inferred_float and all(isinstance(value, Integral) for value in values):
        return _create_integer_array(list(map(int, values)))
    return array


def _create_integer_array(values: list[int]) -> NDArray[Any]:
    """Raise `OverflowError` unless one 64-bit type holds all `values`."""
    is_unsigned = min(values, default=0) >= 0 and max(values, default=0) >= 1 << 63
    return np.array(values, np.uint64 if is_unsigned else np.int64)


def choose_dtype(name: str, columns: list[NDArray[Any]]) -> np.dtype[Any]:
    """Return a type for all `columns` of the field `name`. Integers never become floats."""
    filled = [column for column in columns if len(column)]
    dtypes = {column.dtype for column in filled or columns}
    dtype = np.result_type(*dtypes, np.int32 if name == LABELS_FIELD else np.bool_)
    if dtype.kind != "f" or any(own.kind == "f" for own in dtypes):
        return dtype
    bounds = [int(bound) for column in filled for bound in (column.min(), column.max())]
    bounds.append(IGNORED_LABEL if name == LABELS_FIELD else 0)
    try:
        return _create_integer_array(bounds).dtype
    except OverflowError:
        raise TransformError(
            f"packing needs one integer type for the field {name!r}, but it has values "
            f"from {min(bounds)} to {max(bounds)}. Return it as an array of int64, or of uint64"
        ) from None


def create_records(token_ids: NDArray[Any], fields: Mapping[str, Any]) -> NDArray[Any]:
    """Copy a row into a structured array, or raise unless each field has a number per token."""
    columns = {TOKEN_FIELD: token_ids} | {
        name: _convert_field(fields[name]) for name in sorted(fields)
    }
    for name, values in columns.items():
        if values.shape != token_ids.shape or values.dtype.kind not in "biuf":
            raise TypeError(
                f"packing needs one number per token in every field, but {name!r} has dtype "
                f"{values.dtype} and shape {values.shape} for {len(token_ids)} tokens. List a "
                "value that belongs to the whole row in PackingOptions(payload_fields=...)"
            )
    records = np.empty(len(token_ids), [(name, values.dtype) for name, values in columns.items()])
    for name, values in columns.items():
        records[name] = values
    return records


def build_fields(
    rows: Sequence[NDArray[Any]], fragments: Sequence[Sequence[int]], token_ids: NDArray[Any]
) -> SequenceFields:
    """Return the other fields of the sequence `token_ids`.

    A separator repeats its row's last value. In `labels`, it is its own label, unless that value
    is ignored. Padding is 0, or an ignored label.

    Args:
        rows: The whole row of each fragment.
        fragments: The row ID, the offset in that row, and the end in the sequence.

    Raises:
        TransformError: The rows have different fields.
    """
    names = [(row.dtype.names or ())[1:] for row in rows]
    for row_names, (row_id, _, _) in zip(names, fragments, strict=True):
        if row_names != names[0]:
            raise TransformError(
                "packing needs the same fields in all rows of a source, but besides its tokens, "
                f"row ID {fragments[0][0]} has {list(names[0])} and row ID {row_id} has "
                f"{list(row_names)}"
            )
    fields = {}
    for name in names[0]:
        columns, is_label = [row[name] for row in rows], name == LABELS_FIELD
        dtype = choose_dtype(name, columns)
        fields[name] = output = np.full(len(token_ids), IGNORED_LABEL * is_label, dtype)
        start = 0
        for column, (_, offset, stop) in zip(columns, fragments, strict=True):
            values = column[offset : offset + stop - start]
            output[start : start + len(values)] = values
            if start + len(values) < stop and len(column):
                is_target = is_label and column[-1].item() != IGNORED_LABEL
                output[stop - 1] = token_ids[stop - 1] if is_target else column[-1]
            start = stop
    return fields
