"""Digests of a transform's results, which are equal in every process for equal values."""

import copyreg
import json
from collections.abc import Iterator, Mapping
from contextlib import suppress
from numbers import Number
from typing import Any

import numpy as np
import xxhash

from exactstream.order.packing.payloads import PayloadTokens
from exactstream.transform.results import PickledResult

_MAX_DEPTH = 12


def compute_value_digest(value: Any, depth: int = 0) -> int:
    """Return a 32-bit digest. An object without public attributes contributes its state."""
    if type(value) is PickledResult:
        return value.digest
    try:
        return _compute_digest(value, depth)
    except Exception:  # For example, a lazily decoded image is truncated.
        return xxhash.xxh32_intdigest(type(value).__name__.encode())


def _list_tensor_parts(tensor: Any) -> list[Any]:
    if tensor.is_nested:
        return list(tensor.unbind())
    dense = tensor.detach().to_dense().cpu()
    values = dense.double() if dense.is_floating_point() else dense  # NumPy lacks bfloat16.
    return [str(dense.dtype), tuple(dense.shape), values.numpy()]


def _list_state(value: Any) -> list[Any]:
    """Return what pickle would save. Its bytes also depend on object identity and hash order."""
    reduce_value = copyreg.dispatch_table.get(type(value))
    reduction = reduce_value(value) if reduce_value else value.__reduce_ex__(4)
    parts: list[Any] = [list(p) if isinstance(p, Iterator) else p for p in reduction[1:]]
    for index, part in enumerate(parts):
        if isinstance(part, bytes):  # `tokenizers` saves JSON, with the keys in hash order.
            with suppress(ValueError):
                parts[index] = json.loads(part)
    return parts


def _compute_digest(value: Any, depth: int) -> int:
    parts: Any = ()
    if isinstance(value, str | bytes | bytearray | Number):
        return xxhash.xxh32_intdigest(ascii(value).encode())
    if depth == _MAX_DEPTH or value is None or callable(value):
        pass
    elif isinstance(value, Mapping):
        parts = value.items()
    elif isinstance(value, list | tuple | set | frozenset):
        parts = value
    elif type(value) is PayloadTokens:
        parts = (np.asarray(value), value.payload)
    elif hasattr(value, "tobytes") and getattr(value, "dtype", None) != "O":  # Arrays and images.
        return xxhash.xxh32_intdigest(value.tobytes())
    elif hasattr(value, "to_dense"):
        parts = _list_tensor_parts(value)
    elif hasattr(value, "to_pylist"):  # The buffers of Arrow values have undefined padding.
        parts = value.to_pylist()
    else:
        names = [*getattr(value, "__dict__", ()), *getattr(value, "__slots__", ())]
        parts = [getattr(value, name, None) for name in sorted(names) if not name.startswith("_")]
        # An attribute can lead to a large object graph. A state is nested in more containers.
        depth = max(depth, _MAX_DEPTH - (4 if parts else 7))
        parts = parts or _list_state(value)
    digests = [compute_value_digest(part, depth + 1) for part in parts]
    if isinstance(value, Mapping | set | frozenset):
        digests.sort()
    return xxhash.xxh32_intdigest(f"{type(value).__name__}{digests}".encode())
