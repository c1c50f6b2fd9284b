"""Rows with several values per token, such as labels.

Such a row is one structured array with a record per token, so it is sliced and counted like a
plain array of token IDs.
"""

from collections.abc import Mapping, Sequence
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


def create_records(token_ids: NDArray[Any], fields: Mapping[str, Any]) -> NDArray[Any]:
    """Copy a row into a structured array, or raise unless each field has a number per token."""
    columns = {TOKEN_FIELD: token_ids} | {name: np.asarray(fields[name]) for name in sorted(fields)}
    for name, values in columns.items():
        if values.shape != token_ids.shape or values.dtype.kind not in "biuf":
            raise TypeError(
                f"packing needs one number per token in every field, but {name!r} has dtype "
                f"{values.dtype} and shape {values.shape} for {len(token_ids)} tokens"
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
        dtypes = {column.dtype for column in columns if len(column)}
        dtype = np.result_type(*dtypes, np.int32 if is_label else np.bool_)
        fields[name] = output = np.full(len(token_ids), IGNORED_LABEL * is_label, dtype)
        start = 0
        for column, (_, offset, stop) in zip(columns, fragments, strict=True):
            values = column[offset : offset + stop - start]
            output[start : start + len(values)] = values
            if start + len(values) < stop and len(column):
                is_target = is_label and int(column[-1]) != IGNORED_LABEL
                output[stop - 1] = token_ids[stop - 1] if is_target else column[-1]
            start = stop
    return fields
