"""Adds the state that pickle and cloudpickle omit from arrays, enums and cached functions."""

import copyreg
import dataclasses
import functools
import gc
import sys
from enum import Enum
from pathlib import PosixPath
from types import SimpleNamespace
from typing import Any

import numpy as np

_SCALAR_TYPES = frozenset({type(None), bool, int, float, str, bytes, PosixPath})
_MAX_SETTING_COUNT = 10_000  # A result with more values holds data, which a child computes again.
_PICKLE_METHOD_NAMES = ("__reduce__", "__reduce_ex__", "__setstate__")


def has_omitted_attributes(value: Any) -> bool:
    """Return whether `value` is an instance of an array subclass that pickles only its data."""
    value_type = type(value)
    return (
        issubclass(value_type, np.ndarray)
        and not issubclass(value_type, np.memmap)  # Its attributes describe the mapping.
        and bool(getattr(value, "__dict__", None))
        and value_type not in copyreg.dispatch_table
        and all(getattr(value_type, n) is getattr(np.ndarray, n) for n in _PICKLE_METHOD_NAMES)
    )


def reduce_array(value: Any) -> tuple[Any, ...]:
    create_array, arguments, state = value.__reduce__()
    return create_array, arguments, (state, vars(value)), None, None, _set_array_state


def _set_array_state(array: Any, state: tuple[Any, dict[str, Any]]) -> None:
    array.__setstate__(state[0])
    vars(array).update(state[1])


def add_enum_members(enum: type[Enum], reduction: tuple[Any, ...]) -> tuple[Any, ...]:
    """Extend cloudpickle's reduction by the aliases and the attributes of the members."""
    create_enum, arguments, (class_state, slot_state), _, _, set_class_state = reduction
    members = dict(enum.__members__)
    class_state = {name: value for name, value in class_state.items() if name not in members}
    attributes = [
        {name: value for name, value in vars(member).items() if not name[0] == name[-1] == "_"}
        | {"_name_": member._name_}  # A combination of flags loses its name.
        for member in members.values()
    ]
    state = (set_class_state, (class_state, slot_state), members, attributes)
    return create_enum, arguments, state, None, None, _set_enum_state


def _set_enum_state(enum: type[Enum], state: tuple[Any, ...]) -> None:
    set_class_state, class_state, members, attributes = state
    set_class_state(enum, class_state)
    for (name, member), member_attributes in zip(members.items(), attributes, strict=True):
        vars(member).update(member_attributes)
        if enum._member_map_.pop(name, None) is None:
            type.__setattr__(enum, name, member)
        enum._member_map_[name] = member


def reduce_cached_function(function: Any) -> tuple[Any, ...]:
    """Keep the cached result of `function()` if it holds settings, which the program can change.

    Any other result can be a resource of this process, such as a client or a file descriptor.
    """
    # No public method tests for an entry without computing it.
    is_cached = any(type(part) is dict and () in part for part in gc.get_referents(function))
    results = list(filter(_holds_only_settings, [function()] if is_cached else []))
    return _create_cached_function, (function.__wrapped__, function.cache_parameters(), results)


def _holds_only_settings(root: object) -> bool:
    namespace_types = (SimpleNamespace, getattr(sys.modules.get("argparse"), "Namespace", None))
    values: list[Any] = [root]
    for value in values:
        if type(value) in _SCALAR_TYPES:
            continue
        parts = value
        if type(value) in namespace_types or dataclasses.is_dataclass(type(value)):
            parts = getattr(value, "__dict__", None)
        if type(parts) not in (dict, list, tuple, set):
            return False
        if len(values) + len(parts) > _MAX_SETTING_COUNT:
            return False
        values += [*parts, *parts.values()] if type(parts) is dict else parts
    return type(root) not in (*_SCALAR_TYPES, tuple)


def _create_cached_function(function: Any, parameters: dict[str, Any], results: list[Any]) -> Any:
    if not results:
        return functools.lru_cache(**parameters)(function)

    def call_function(*arguments: Any, **keywords: Any) -> Any:
        return results.pop() if results else function(*arguments, **keywords)

    cached_function = functools.lru_cache(**parameters)(functools.wraps(function)(call_function))
    cached_function()  # This moves the result into the cache.
    return cached_function
