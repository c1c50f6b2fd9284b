"""Refuses a `collate` that overwrites the arrays of its earlier results.

Steps are collated ahead, so such a batch would hold the rows of a later step. The check is valid
only before the first batch is delivered: the training loop may then modify or recycle its arrays.
"""

import ctypes
import sys
import weakref
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice
from typing import Any

import numpy as np

from exactstream.errors import TransformError
from exactstream.transform.result_references import get_attributes

_MAX_DEPTH = 5
_MAX_ITEM_COUNT = 32  # Of each container.
_MAX_VALUE_COUNT = 256  # Of each result.
_MAX_BUFFER_COUNT = 512
_MAX_COMPARED_BYTES = 4096


class CollateCheck:
    """Remembers the buffers of one pipeline's results, without keeping them in memory."""

    def __init__(self) -> None:
        self._buffers: dict[int, tuple[weakref.ref[Any], bytes]] = {}  # By address.

    def find_error(self, result: object, step: int) -> TransformError | None:
        """Return an error if `result` has other data in an array of an earlier result."""
        for value in islice(_iterate_values(result, _MAX_DEPTH), _MAX_VALUE_COUNT):
            address, size = _locate_buffer(value)
            if not size:
                continue
            data = ctypes.string_at(address, size)
            if earlier := self._buffers.pop(address, None):
                reference, earlier_data = earlier
                is_in_use = _locate_buffer(reference())[0] == address
                if is_in_use and data[: len(earlier_data)] != earlier_data[:size]:
                    return TransformError(
                        f"collate has overwritten an array of an earlier batch, at step {step}. "
                        "Steps are collated ahead, so return a new array or a copy from each call"
                    )
            self._buffers[address] = weakref.ref(value), data
        while len(self._buffers) > _MAX_BUFFER_COUNT:
            del self._buffers[next(iter(self._buffers))]
        return None


def _locate_buffer(value: Any) -> tuple[int, int]:
    """Return the address of a contiguous array in main memory, and the bytes to compare, or 0."""
    if type(value) is np.ndarray and value.flags.c_contiguous and not value.dtype.hasobject:
        return value.ctypes.data, min(value.nbytes, _MAX_COMPARED_BYTES)
    if type(value) is getattr(sys.modules.get("torch"), "Tensor", None):
        with suppress(RuntimeError):  # It has no single storage.
            if value.is_cpu and not value.is_nested and value.is_contiguous() and value.data_ptr():
                return value.data_ptr(), min(value.nbytes, _MAX_COMPARED_BYTES)
    return 0, 0


def _iterate_values(value: Any, depth: int) -> Iterator[Any]:
    yield value
    if not depth or callable(value):
        return
    if issubclass(type(value), list | tuple):
        items = list(islice(value, _MAX_ITEM_COUNT))
    else:
        mapping = value if issubclass(type(value), dict) else get_attributes(value) or {}
        items = list(islice(dict.values(mapping), _MAX_ITEM_COUNT))
    for item in items:
        if type(item) not in (int, float, str):
            yield from _iterate_values(item, depth - 1)
