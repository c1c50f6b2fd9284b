"""Identifies a transform's code and data, so that another transform's cached tokens are not used.

Unlike a pickle, the fingerprint is equal in every process and on every machine. Of an installed
package's object it includes only the type, so `WorkerRowCache` also tests the transform on rows.
"""

import gc
from functools import partial
from pathlib import PurePath
from re import Pattern
from types import CodeType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np
import xxhash

from exactstream.transform.caller import TransformCaller
from exactstream.transform.program_code import find_program_module, is_installed_file, iterate_code

_SCALAR_TYPES = (str, bytes, int, float, range, type(None), PurePath)
_MAX_DEPTH = 24
_MAX_VALUE_COUNT = 50_000  # In all containers. Beyond that, a container contributes its length.


def compute_transform_fingerprint(caller: TransformCaller | bytes) -> int:
    """Hash the program's code that `caller` can run, and the values that this code names."""
    if isinstance(caller, bytes):
        return xxhash.xxh3_64_intdigest(caller)
    transforms = {name: transform for name, (_, transform) in caller.source_functions.items()}
    return _Hasher().hash_value((caller.function, transforms), frozenset(), 0)


def _list_names(function: Any) -> frozenset[str]:
    """Return the globals and attributes that a function uses, or none for another object."""
    if type(function) is not FunctionType:
        return frozenset()
    return frozenset(name for code in iterate_code(function.__code__) for name in code.co_names)


class _Hasher:
    def __init__(self) -> None:
        self._free_count = _MAX_VALUE_COUNT
        # Each entry keeps its value alive, so that no other value gets the same ID.
        self._hashes: dict[tuple[int, frozenset[str]], tuple[int, Any]] = {}

    def hash_value(self, value: Any, names: frozenset[str], depth: int) -> int:
        """Of an object's attributes, only `names` count. Others, such as a rank, often vary."""
        if isinstance(value, _SCALAR_TYPES):
            text = hex(value) if isinstance(value, int) else ascii(value)
            return xxhash.xxh3_64_intdigest(text.encode())
        if type(value) is FunctionType:
            names = _list_names(value)
        if (key := (id(value), names)) not in self._hashes and depth < _MAX_DEPTH:
            self._hashes[key] = (0, value)  # Ends a cycle.
            parts, names = self._list_parts(value, names)
            hashes = [self.hash_value(part, names, depth + 1) for part in parts]
            if isinstance(value, set | frozenset | dict):
                hashes.sort()
            text = ascii((type(value).__qualname__, hashes))
            self._hashes[key] = (xxhash.xxh3_64_intdigest(text.encode()), value)
        return self._hashes.get(key, (0, None))[0]

    def _list_parts(self, value: Any, names: frozenset[str]) -> tuple[list[Any], frozenset[str]]:
        """Return what `value` consists of, and the attribute names that count in those parts."""
        if isinstance(value, list | tuple | set | frozenset | dict):
            if len(value) > max(2, self._free_count):
                return [len(value)], names
            self._free_count -= len(value)
            return list(value.items() if isinstance(value, dict) else value), names
        if type(value) is CodeType:
            return [value.co_code, value.co_consts, value.co_names], names
        if type(value) is FunctionType:
            if is_installed_file(value.__code__.co_filename):
                return [value.__qualname__, vars(value).get("__wrapped__")], names
            used_globals = [value.__globals__.get(name) for name in sorted(names)]
            cells = gc.get_referents(*value.__closure__ or ())  # An unassigned one has none.
            defaults = [value.__defaults__, value.__kwdefaults__]
            return [value.__code__, *defaults, *cells, *used_globals], names
        if type(value) is MethodType:
            return [value.__func__, value.__self__], _list_names(value.__func__)
        if type(value) is partial:
            return [value.func, value.args, value.keywords], _list_names(value.func)
        if type(value) is Pattern:
            return [value.pattern, value.flags], names
        if isinstance(value, np.ndarray | np.generic) and not value.dtype.hasobject:
            return [value.shape, value.flat[:_MAX_VALUE_COUNT].tobytes()], names
        return _list_attributes(value, names)


def _list_attributes(value: Any, names: frozenset[str]) -> tuple[list[Any], frozenset[str]]:
    """List the attributes `names` of the program's own object, and those that its methods use."""
    owners = [*reversed((value if isinstance(value, type) else type(value)).__mro__)]
    owners = [owner for owner in owners if find_program_module(owner.__module__)]
    is_namespace = type(value) is SimpleNamespace or type(value).__module__ == "argparse"
    if (
        owners
        or is_namespace
        or (type(value) is ModuleType and find_program_module(value.__name__))
    ):
        owners.append(value)
    else:
        return [getattr(value, "__dict__", {}).get("__wrapped__")], names
    attributes = {k: v for owner in owners for k, v in getattr(owner, "__dict__", {}).items()}
    used_names = names | {"__call__"}
    while used_names != names:
        names = used_names
        used_names = names.union(*(_list_names(attributes.get(name)) for name in names))
    return [attributes.get(name) for name in sorted(names)], names
