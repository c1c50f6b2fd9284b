"""Evaluates the lazy parts of a result that would otherwise read a buffer after its reuse."""

import copy
import gc
import itertools
from collections import OrderedDict
from collections.abc import Callable, Iterator
from contextlib import suppress
from types import BuiltinFunctionType, CellType, CodeType, FunctionType, GeneratorType, MethodType
from typing import Any

import numpy as np

from exactstream.errors import TransformError
from exactstream.transform.program_code import is_installed_file, iterate_code
from exactstream.transform.result_references import (
    IMMUTABLE_TYPES,
    ResultReferences,
    get_attributes,
    is_resource,
)

VIEW_METHODS: dict[type, Callable[[Any], Any]] = {
    type(method(mapping_type())): method
    for mapping_type in (dict, OrderedDict)
    for method in (mapping_type.keys, mapping_type.values, mapping_type.items)
}
"""By the type of a dict's view: the method that creates it."""

_ITERATOR_MODULES = {"builtins", "itertools", "collections", "_collections", "array"}
_MAX_ITEM_COUNT = 1 << 20  # An iterator can be infinite.
_CONSTANT_TYPES = (type, range, frozenset, CodeType, np.dtype)
_WRAPPER_TYPES = (tuple, CellType, MethodType, BuiltinFunctionType, *VIEW_METHODS)


def is_native_iterator(value: object) -> bool:
    """Return whether `value` is a generator or an iterator whose state has no attributes."""
    value_type = type(value)
    is_native = value_type.__module__ in _ITERATOR_MODULES or value_type is np.flatiter
    return is_native and hasattr(value_type, "__next__")


def copy_iterator(
    iterator: Any, references: ResultReferences, copy_item: Callable[[list[Any]], Any]
) -> Any:
    """Return `iterator`, or copies of its items if it is new and can read the transform's data.

    `copy_item` receives a list with the only reference to an item.
    """
    if references.is_shared(iterator) or not _reads_shared_data(iterator, references):
        return iterator
    if type(iterator) in (itertools.cycle, itertools.repeat):
        with suppress(TypeError):  # Python 3.14 cannot copy them.
            return copy.deepcopy(iterator)
    items: list[Any] = []
    try:
        while len(items) <= _MAX_ITEM_COUNT:
            items.append(copy_item([next(iterator)]))
    except StopIteration:
        return _yield_items(items, None) if type(iterator) is GeneratorType else iter(items)
    except Exception as error:  # As without the copy, it reaches the code that iterates.
        return _yield_items(items, error)
    message = (
        f"the transform returned a {type(iterator).__name__} of over {_MAX_ITEM_COUNT} items that "
        "refers to an object which its later calls could modify. Return a list or an array"
    )
    return _yield_items(items, TransformError(message))


def _yield_items(items: list[Any], error: Exception | None) -> Iterator[Any]:
    yield from items
    if error is not None:
        raise error


def _reads_shared_data(iterator: Any, references: ResultReferences) -> bool:
    pending, seen = [iterator], {}
    while pending:
        value = pending.pop()
        if type(value) in IMMUTABLE_TYPES or id(value) in seen:
            continue
        seen[id(value)] = value
        if type(value) is FunctionType:
            pending += _list_variables(value)
        elif type(value) is np.flatiter:
            pending.append(value.base)
        elif type(value) is CellType and references.is_shared(value):
            # A later call can assign the variable. Functions and modules are assigned only once.
            if not all(map(is_resource, contents := gc.get_referents(value))):
                return True
            pending += contents
        elif issubclass(type(value), _WRAPPER_TYPES) or is_native_iterator(value):
            pending += gc.get_referents(value)
        elif issubclass(type(value), _CONSTANT_TYPES) or (
            is_resource(value) and not callable(value)
        ):
            continue
        elif references.is_private(value) or (callable(value) and not get_attributes(value)):
            pending += gc.get_referents(value)
        else:
            return True
    return False


def _list_variables(function: FunctionType) -> list[Any]:
    """Return a function's closure and defaults, and the program's globals that it names."""
    variables = [function.__closure__, function.__defaults__]
    if not is_installed_file(function.__code__.co_filename):
        names = {name for code in iterate_code(function.__code__) for name in code.co_names}
        variables += map(function.__globals__.get, names)
    return variables
