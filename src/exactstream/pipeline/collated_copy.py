"""Copies a result of `collate` within the process.

The C pickler traverses the result, many times faster than `copy.deepcopy`. Arrays and tensors are
copied directly and bypass the byte stream, as do classes, which thus need not be importable.
"""

import copy
import io
import pickle
import sys
from collections.abc import Sequence
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any

import numpy as np

_CONSTANT_TYPES = (type, ModuleType, CodeType, np.dtype, np.number, np.bool_)


def copy_collated(value: Any) -> Any:
    """Return a deep copy. A tensor keeps its device, and stays pinned if it is.

    Raises:
        Exception: That of `pickle` for a part such as a generator, a lock or an open file.
    """
    if (duplicate := _copy_array(value)) is not None and not getattr(value, "__dict__", None):
        return duplicate
    stream = io.BytesIO()
    pickler = _Pickler(stream)
    pickler.dump(value)
    stream.seek(0)
    return _Unpickler(stream, pickler.objects).load()


def _copy_array(value: Any) -> Any:
    """Return a copy of the data of a tensor or a plain array, or None for any other value."""
    if type(value) is np.ndarray and not value.dtype.hasobject:
        if index := _select_stored_part(value.shape, value.strides):
            return np.broadcast_to(value[index].copy(order="K"), value.shape)
        return value.copy(order="K")
    torch: Any = sys.modules.get("torch")
    if not issubclass(type(value), getattr(torch, "Tensor", ())):
        return None
    if value.layout is not torch.strided or value.is_nested:
        return value.clone()
    index = _select_stored_part(value.shape, value.stride())
    part = value[index] if index else value
    part = torch.empty_like(part, pin_memory=True).copy_(part) if part.is_pinned() else part.clone()
    return part.expand(value.shape) if index else part


def _select_stored_part(shape: Sequence[int], strides: Sequence[int]) -> tuple[slice, ...]:
    """Return an index that undoes the broadcasting of an array such as a mask, if it has any."""
    if 0 not in strides or 0 in shape:
        return ()
    is_broadcast = [size > 1 and not stride for size, stride in zip(shape, strides, strict=True)]
    return tuple(slice(1 if flag else None) for flag in is_broadcast) if any(is_broadcast) else ()


def _get_object(index: int) -> Any:
    """Only its name is pickled. `_Unpickler` resolves that name to a lookup in its objects."""


class _Pickler(pickle.Pickler):
    """Collects in `objects` what the copy contains without being unpickled."""

    def __init__(self, stream: io.BytesIO) -> None:
        super().__init__(stream, pickle.HIGHEST_PROTOCOL)
        self.objects: list[Any] = []

    def reducer_override(self, value: Any) -> Any:
        if value is _get_object:
            return NotImplemented
        if (duplicate := _copy_array(value)) is not None:
            if attributes := getattr(value, "__dict__", None):
                state = {name: a for name, a in attributes.items() if name not in vars(duplicate)}
                return *self._add_object(duplicate), state, None, None, _set_attributes
            return self._add_object(duplicate)
        value_type = type(value)
        if issubclass(value_type, _CONSTANT_TYPES) or value_type is object:
            return self._add_object(value)
        if value_type is FunctionType:
            return self._reduce_function(value)
        if value_type is CellType:
            return CellType, (), (value.cell_contents,), None, None, _set_cell_contents
        if value_type is memoryview:
            return self._add_object(np.array(value).data)
        if hasattr(value_type, "__deepcopy__"):  # A pickled JAX array would lose its device.
            return self._add_object(copy.deepcopy(value))
        return NotImplemented

    def _reduce_function(self, function: FunctionType) -> Any:
        """Copy what a nested function has captured, as the `mask_mod` of a `BlockMask` does."""
        if "<locals>" not in function.__qualname__:
            return self._add_object(function)
        captures = function.__closure__, function.__defaults__, function.__kwdefaults__
        self.objects.append(function)
        return _copy_function, (_Index(len(self.objects) - 1), *captures)

    def _add_object(self, value: Any) -> tuple[Any, ...]:
        self.objects.append(value)
        return _get_object, (len(self.objects) - 1,)


class _Index:
    """Is unpickled as the object at `index`."""

    def __init__(self, index: int) -> None:
        self._index = index

    def __reduce__(self) -> tuple[Any, ...]:
        return _get_object, (self._index,)


class _Unpickler(pickle.Unpickler):
    def __init__(self, stream: io.BytesIO, objects: list[Any]) -> None:
        super().__init__(stream)
        self._objects = objects

    def find_class(self, module_name: str, name: str) -> Any:
        if (module_name, name) == (__name__, _get_object.__name__):
            return self._objects.__getitem__
        return super().find_class(module_name, name)


def _set_attributes(value: Any, attributes: dict[str, Any]) -> None:
    vars(value).update(attributes)


def _set_cell_contents(cell: CellType, state: tuple[Any]) -> None:
    (cell.cell_contents,) = state


def _copy_function(
    original: FunctionType, closure: Any, defaults: Any, keyword_defaults: Any
) -> FunctionType:
    function = FunctionType(original.__code__, original.__globals__, None, defaults, closure)
    function.__kwdefaults__ = keyword_defaults
    _set_attributes(function, vars(original))
    return function
