"""Pickles transforms that consist of factories which a new interpreter can import."""

import io
import pickle
import sys
from functools import cache
from typing import Any

import numpy as np

from exactstream.errors import TransformError, describe_error
from exactstream.transform.caller import TransformCaller
from exactstream.transform.factory import TransformFactory
from exactstream.transform.native_attributes import (
    read_native_attributes,
    restore_native_attributes,
)
from exactstream.transform.results import reduce_array_subclass

_MAIN_MODULE_NAMES = ("__main__", "__mp_main__")


def pickle_factories(caller: TransformCaller) -> bytes | None:
    """Return None if `caller` has a plain callable, or a factory that counts as one."""
    if not all(isinstance(function, TransformFactory) for function in caller.list_functions()):
        return None
    try:
        (pickler := _FactoryPickler(stream := io.BytesIO(), protocol=5)).dump(caller)
        pickler.dump(pickler.native_attributes.copy())  # It refers to the objects of the first.
    except MemoryError:
        raise
    except Exception:  # For example, the function is nested, or an argument holds a lock.
        return None
    return stream.getvalue()


def load_factories(data: bytes) -> TransformCaller:
    """Unpickle the result of `pickle_factories` in a new interpreter."""
    try:
        caller: TransformCaller = (unpickler := pickle.Unpickler(io.BytesIO(data))).load()
        for value, attributes in unpickler.load():
            restore_native_attributes(value, attributes)
    except (Exception, SystemExit) as error:
        raise TransformError(
            f"a child process cannot load the TransformFactory ({describe_error(error)}). It "
            "imports the function's module afresh, and unpickles the arguments. Pass the "
            "function's result as the transform if it needs the trainer's state"
        ) from None
    return caller


class _FactoryPickler(pickle.Pickler):
    def __init__(self, file: io.BytesIO, protocol: int) -> None:
        super().__init__(file, protocol)
        self.native_attributes: list[tuple[object, dict[str, object]]] = []
        self._is_importable = cache(_is_importable)

    def reducer_override(self, value: Any) -> Any:
        module_name = getattr(value, "__module__", None) if callable(value) else None
        if isinstance(module_name, str) and not self._is_importable(module_name.partition(".")[0]):
            raise pickle.PicklingError(f"a new interpreter cannot import {module_name}")
        if attributes := read_native_attributes(value):
            self.native_attributes.append((value, attributes))
        is_array = issubclass(type(value), np.ndarray)
        return reduce_array_subclass(value) if is_array else NotImplemented


def _is_importable(package_name: str) -> bool:
    """`importlib.util.find_spec` would also accept a module that was loaded from its path."""
    return package_name not in _MAIN_MODULE_NAMES and any(
        finder.find_spec(package_name, None)
        for finder in sys.meta_path
        if hasattr(finder, "find_spec")
    )
