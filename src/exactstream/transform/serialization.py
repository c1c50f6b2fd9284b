"""Pickles a transform in the trainer's process, with the state that it has there.

Code of installed packages is pickled by name. The program's own functions, classes and modules are
pickled by value: importing them again would reset the globals that the program has assigned, and
would import the whole training framework. The package that defines a plain callable is the
program's even if it is installed. A `TransformFactory` follows cloudpickle's rules.
"""

import dis
import functools
import inspect
import io
import mmap
import pickle
import sys
import threading
from itertools import pairwise
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

import cloudpickle  # type: ignore[import-untyped]
import numpy as np

from exactstream.transform.caller import TransformCaller, is_plain_callable
from exactstream.transform.native_attributes import read_native_attributes
from exactstream.transform.program_code import (
    find_own_package,
    find_program_module,
    is_native_class,
    iterate_code,
)
from exactstream.transform.results import Definitions, name_definitions

_MAX_BYTES = 512 << 20  # A larger transform would delay the start, and is in memory four times.
_DESCRIPTOR_FUNCTION_NAMES = {
    "read",
    "pread",
    "preadv",
    "write",
    "pwrite",
    "fstat",
    "fdopen",
    "dup",
}
_CACHE_WRAPPER_TYPE = type(functools.cache(len))
_registry_lock = threading.Lock()  # cloudpickle's list of by-value modules is global.


class PickledTransform(NamedTuple):
    data: bytes
    definitions: Definitions


def _check_imports(function: FunctionType, own_packages: set[str | None]) -> None:
    """Refuse a function that would import a second, freshly initialized copy of a module."""
    for code in iterate_code(function.__code__):
        instructions = [i for i in dis.get_instructions(code) if i.opname != "EXTENDED_ARG"]
        for index, instruction in enumerate(instructions):
            if instruction.opname == "IMPORT_NAME":
                level, members, name = (i.argval for i in instructions[index - 2 : index + 1])
                names = [name, *(f"{name}.{member}" for member in members or ())]
                if level or any(find_program_module(other, own_packages) for other in names):
                    raise pickle.PicklingError(
                        f"{function.__qualname__} imports the program's module {name!r} in its body"
                    )


def _check_descriptors(function: FunctionType) -> None:
    """Refuse a function that takes a descriptor from outside: it names another file in a child."""
    names: set[str] = set()
    for code in iterate_code(function.__code__):
        pairs = pairwise(dis.get_instructions(code))
        names.update(str(second.argval) for first, second in pairs if first.argval == "os")
    if "open" not in names and (used_names := names & _DESCRIPTOR_FUNCTION_NAMES):
        raise pickle.PicklingError(f"{function.__qualname__} calls os.{min(used_names)}")


def _create_cached_function(function: Any, parameters: dict[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


def _reduce_memory_map(array: np.memmap[Any, Any]) -> tuple[Any, ...]:
    """Open the file again in the child. NumPy would copy all of it into the pickle."""
    if not isinstance(array.base, mmap.mmap) or array.mode not in ("r", "r+"):
        raise pickle.PicklingError("it holds a new, private or partial numpy.memmap")
    order = "C" if array.flags.c_contiguous else "F"
    return np.memmap, (array.filename, array.dtype, array.mode, array.offset, array.shape, order)


def _check_tensor(value: Any) -> None:
    is_tensor = isinstance(value, getattr(sys.modules.get("torch"), "Tensor", ()))
    if is_tensor and (not value.is_cpu or value.is_shared()):
        raise pickle.PicklingError("it holds a tensor on an accelerator or in shared memory")


class _LimitedStream(io.BytesIO):
    is_limited = False

    def write(self, data: Any) -> int:
        if self.is_limited and self.tell() + memoryview(data).nbytes > _MAX_BYTES:
            raise pickle.PicklingError(f"it holds over {_MAX_BYTES >> 20} MiB")
        return super().write(data)


def _remove_class_id(reduction: tuple[Any, ...]) -> tuple[Any, ...]:
    """Omit the random ID that cloudpickle gives a class, so that replicas have equal pickles."""
    create_class, arguments, *state = reduction
    if create_class is type:  # `NoneType` is reduced to `type(None)`, which has no ID.
        return reduction
    bound = inspect.signature(create_class).bind(*arguments)
    if "class_tracker_id" in bound.arguments:
        bound.arguments["class_tracker_id"] = None
    return create_class, bound.args, *state


class _TransformPickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, own_packages: set[str | None]) -> None:
        self.stream = _LimitedStream()
        super().__init__(self.stream, protocol=5)
        self.definitions: list[Any] = []
        self.native_attributes: list[tuple[object, dict[str, object]]] = []
        self._own_packages = own_packages
        self._registered_modules: list[ModuleType] = []
        self._copies_program = False

    def dump_by_value(self, value: object) -> None:
        """Like `dump`, but copy the program's modules, and limit the size."""
        self._copies_program = self.stream.is_limited = True
        try:
            self.dump(value)
        finally:
            self._copies_program = self.stream.is_limited = False
            for module in self._registered_modules:
                cloudpickle.unregister_pickle_by_value(module)

    def reducer_override(self, value: Any) -> Any:
        if type(value) is _CACHE_WRAPPER_TYPE and (
            self._register_module(value.__module__) or value.__module__ == "__main__"
        ):
            return _create_cached_function, (value.__wrapped__, value.cache_parameters())
        if (
            isinstance(value, type)
            and find_program_module(str(value.__module__).partition(".")[0], self._own_packages)
            and is_native_class(value)
        ):
            return NotImplemented
        if isinstance(value, ModuleType):
            self._register_module(value.__name__)
        elif isinstance(value, type | FunctionType):
            if self._register_module(value.__module__) and isinstance(value, FunctionType):
                _check_imports(value, self._own_packages)
                _check_descriptors(value)
            if (reduction := super().reducer_override(value)) is NotImplemented:
                return reduction
            self.definitions.append(value)
            return _remove_class_id(reduction) if isinstance(value, type) else reduction
        elif attributes := read_native_attributes(value):
            self.native_attributes.append((value, attributes))
        elif self._copies_program:
            if isinstance(value, np.memmap):
                return _reduce_memory_map(value)
            _check_tensor(value)
        return super().reducer_override(value)

    def _register_module(self, name: str) -> bool:
        """Return whether the module is pickled by value."""
        module = find_program_module(name, self._own_packages) if self._copies_program else None
        if module and module.__name__ not in cloudpickle.list_registry_pickle_by_value():
            cloudpickle.register_pickle_by_value(module)
            self._registered_modules.append(module)
        return module is not None


def pickle_transform(caller: TransformCaller, *, copies_program: bool = True) -> PickledTransform:
    """Pickle `caller` for `load_transform`. An unpicklable part can raise any exception.

    Without `copies_program`, plain callables also follow cloudpickle's rules and have no size
    limit: the child imports each of the program's modules except `__main__`.
    """
    plain_callables = list(filter(is_plain_callable, caller.list_functions()))
    pickler = _TransformPickler(set(map(find_own_package, plain_callables)))
    with _registry_lock:  # Each pickle refers to the objects of the earlier ones.
        pickler.dump_by_value(plain_callables if copies_program else None)
        pickler.dump(caller)
        pickler.dump(pickler.native_attributes.copy())
        pickler.dump(definitions := name_definitions(pickler.definitions))
    with pickler.stream:
        return PickledTransform(pickler.stream.getvalue(), definitions)
