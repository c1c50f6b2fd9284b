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
import os
import pickle
import sys
import threading
from contextlib import suppress
from enum import Enum
from itertools import pairwise
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

import cloudpickle  # type: ignore[import-untyped]
import numpy as np

from exactstream.transform.caller import TransformCaller, is_plain_callable
from exactstream.transform.native_attributes import read_native_attributes
from exactstream.transform.omitted_state import (
    add_enum_members,
    has_omitted_attributes,
    reduce_array,
)
from exactstream.transform.program_code import (
    find_own_package,
    find_program_module,
    is_native_class,
    iterate_code,
)
from exactstream.transform.results import (
    Definitions,
    fill_module,
    name_definitions,
    register_modules,
)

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
_DYNAMIC_NAMES = {"globals", "eval", "exec", "hash", "__hash__", "__subclasses__"}
_MODULE_GETTER_NAMES = {"modules", "import_module", "__import__", "__main__"}
_NAMESPACE_LOOKUPS = {"globals", "eval", "exec"}  # They work if the whole module is copied.
_OWN_MODULE = "its own module by name"
_CACHE_WRAPPER_TYPE = type(functools.cache(len))
_registry_lock = threading.Lock()  # cloudpickle's list of by-value modules is global.


class IncompleteCopyError(pickle.PicklingError):
    """The transform can be pickled, but its copy may give other results."""

    module: ModuleType | None = None  # That of the function with the lookup.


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


def _list_dynamic_lookups(function: FunctionType) -> set[str]:
    """Name the function's uses of process state that its pickle may lack."""
    lookups = set()
    for code in iterate_code(function.__code__):
        if (_DYNAMIC_NAMES | _MODULE_GETTER_NAMES).isdisjoint(code.co_names):
            continue
        instructions = list(dis.get_instructions(code))
        names = {i.argval for i in instructions if i.opname == "LOAD_GLOBAL"}
        if _only_tests_globals(instructions, function, code):
            names.discard("globals")
        lookups |= (names & _DYNAMIC_NAMES) - function.__globals__.keys()
        lookups |= {"__subclasses__"}.intersection(code.co_names)
        if "__hash__" in code.co_names:
            lookups.add("hash")
        operands = (i.argval for i in instructions if isinstance(i.argval, str))
        if "__main__" in code.co_names or any(
            first in _MODULE_GETTER_NAMES and second in ("__name__", "__main__")
            for first, second in pairwise(operand for operand in operands if operand != "get")
        ):
            lookups.add(_OWN_MODULE)
    if function.__name__ == "__hash__" or _has_fixed_hash_seed():
        lookups.discard("hash")  # Unpickling rebuilds each dict and set.
    return lookups


def _only_tests_globals(
    instructions: list[dis.Instruction], function: FunctionType, code: CodeType
) -> bool:
    """Return whether each `globals()` is an `in` or a `get` that a copy answers equally."""
    ignored_names = ("PUSH_NULL", "PRECALL", "CALL", "EXTENDED_ARG")
    operations = [i for i in instructions if i.opname not in ignored_names]
    copied_names = [i.argval for i in operations if i.opname in ("LOAD_GLOBAL", "STORE_GLOBAL")]
    for index, current in enumerate(operations):
        if (current.opname, current.argval) == ("LOAD_GLOBAL", "globals"):
            is_test = operations[index + 1].opname == "CONTAINS_OP"
            if not is_test and operations[index + 1].argval != "get":
                return False
            key = operations[index - 1 if is_test else index + 2]
            is_absent = is_test and key.argval not in function.__globals__
            if key.opname != "LOAD_CONST" or not (is_absent or key.argval in copied_names):
                return False
    return True


@functools.cache
def _read_initial_hash_seed() -> str | None:
    """A later assignment to `os.environ`, as in `seed_everything`, affects only child processes."""
    with suppress(OSError):
        for entry in Path("/proc/self/environ").read_bytes().split(b"\0"):
            if entry.startswith(b"PYTHONHASHSEED=") and not sys.flags.ignore_environment:
                return os.fsdecode(entry.partition(b"=")[2])
    return None


def _has_fixed_hash_seed() -> bool:
    seed = os.environ.get("PYTHONHASHSEED", "")
    return seed.isdigit() and seed == _read_initial_hash_seed()


def _has_other_offsets(file: io.TextIOWrapper) -> bool:
    """cloudpickle copies a file as a `StringIO`, whose offsets count characters and not bytes."""
    _, (copy, *_) = cloudpickle.Pickler.dispatch_table[io.TextIOWrapper](file)
    if not isinstance(copy, io.StringIO):
        return False
    return "\r" in (text := copy.getvalue()) or len(text) != os.fstat(file.fileno()).st_size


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


class _Call:
    """Is unpickled as the result of a call."""

    def __init__(self, function: Any, *arguments: Any) -> None:
        self._reduction = function, arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return self._reduction


class _TransformPickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, own_packages: set[str | None]) -> None:
        self.stream = _LimitedStream()
        super().__init__(self.stream, protocol=5)
        self.definitions: list[Any] = []
        self.native_attributes: list[tuple[object, dict[str, object]]] = []
        self._own_packages = own_packages
        self._registered_modules: list[ModuleType] = []
        self._copies_program = False
        self._empty_modules: dict[int, _Call] = {}  # By the ID of the original's `__dict__`.
        self.named_modules: dict[str, ModuleType] = {}  # Their code looks them up by name.
        self._holds_hash = False
        self._text_file: io.TextIOWrapper | None = None
        self._copied_namespace_ids: set[int] = set()

    def check_lookups(self, *, can_fall_back: bool) -> None:
        """Refuse a copied function of the program that may look up what was not copied."""
        if can_fall_back and self._holds_hash and not _has_fixed_hash_seed():
            raise IncompleteCopyError("it holds hash, which has other results in a child process")
        functions = [value for value in self.definitions if isinstance(value, FunctionType)]
        codes = (code for function in functions for code in iterate_code(function.__code__))
        if self._text_file and (can_fall_back or any("seek" in code.co_names for code in codes)):
            raise IncompleteCopyError(f"it holds the open text file {self._text_file.name!r}")
        for function in functions:
            is_main = function.__module__ == "__main__"
            module = (
                None if is_main else find_program_module(function.__module__, self._own_packages)
            )
            lookups = _list_dynamic_lookups(function) if is_main or module else set()
            if id(function.__globals__) in self._copied_namespace_ids:
                lookups -= _NAMESPACE_LOOKUPS
            if (
                not can_fall_back
            ):  # The others are often harmless, or fail for the trainer to retry.
                lookups &= {"globals", _OWN_MODULE}
            if module and not can_fall_back and _OWN_MODULE in lookups:
                lookups.remove(_OWN_MODULE)
                self.named_modules[module.__name__] = module
            if lookups:
                error = IncompleteCopyError(
                    f"{function.__qualname__} uses {min(lookups)}, which can have another result "
                    "in a copy"
                )
                error.module = module
                raise error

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
            if self._register_module(value.__name__):
                self._copied_namespace_ids.add(id(vars(value)))
                members = {k: v for k, v in vars(value).items() if k != "__builtins__"}
                return fill_module, (self._get_empty_module(vars(value)), members)
        elif value is hash:
            self._holds_hash = True
        elif type(value) is io.TextIOWrapper and _has_other_offsets(value):
            self._text_file = value
        elif isinstance(value, type | FunctionType):
            if self._register_module(value.__module__) and isinstance(value, FunctionType):
                _check_imports(value, self._own_packages)
                _check_descriptors(value)
            if (reduction := super().reducer_override(value)) is NotImplemented:
                return reduction
            self.definitions.append(value)
            if isinstance(value, type):
                reduction = _remove_class_id(reduction)
                return add_enum_members(value, reduction) if issubclass(value, Enum) else reduction
            return self._share_namespace(value.__globals__, reduction)
        elif has_omitted_attributes(value):
            return reduce_array(value)
        elif attributes := read_native_attributes(value):
            self.native_attributes.append((value, attributes))
        elif self._copies_program:
            if isinstance(value, np.memmap):
                return _reduce_memory_map(value)
            _check_tensor(value)
        return super().reducer_override(value)

    def _get_empty_module(self, namespace: dict[str, Any]) -> _Call:
        module = _Call(ModuleType, str(namespace.get("__name__")))
        return self._empty_modules.setdefault(id(namespace), module)

    def _share_namespace(self, namespace: dict[str, Any], reduction: Any) -> Any:
        """Make a function's globals the `__dict__` of its module's copy, as in the original."""
        module = find_program_module(namespace.get("__name__"), self._own_packages)
        is_copied = self._copies_program and module and vars(module) is namespace
        if not is_copied and id(namespace) not in self._empty_modules:
            return reduction
        create_function, arguments, *state = reduction
        initial_globals = self.globals_ref[id(namespace)]
        shared = _Call(vars, _Call(fill_module, self._get_empty_module(namespace), initial_globals))
        return (
            create_function,
            tuple(shared if a is initial_globals else a for a in arguments),
            *state,
        )

    def _register_module(self, name: str) -> bool:
        """Return whether the module is pickled by value."""
        module = find_program_module(name, self._own_packages) if self._copies_program else None
        if module and module.__name__ not in cloudpickle.list_registry_pickle_by_value():
            cloudpickle.register_pickle_by_value(module)
            self._registered_modules.append(module)
        return module is not None


def pickle_transform(
    caller: TransformCaller, *, copies_program: bool = True, can_fall_back: bool = False
) -> PickledTransform:
    """Pickle `caller` for `load_transform`. An unpicklable part can raise any exception.

    Without `copies_program`, plain callables also follow cloudpickle's rules and have no size
    limit: the child imports each of the program's modules except `__main__`. `can_fall_back` means
    that the trainer runs a refused transform, so a doubtful one is refused too.
    """
    modules: list[ModuleType] = []  # Copied in full, for their functions' `globals()`.
    while True:
        try:
            return _pickle_caller(caller, modules, copies_program, can_fall_back)
        except IncompleteCopyError as error:
            if can_fall_back or not copies_program or not error.module or error.module in modules:
                raise
            modules.append(error.module)
        except Exception as error:
            if not modules:
                raise
            message = f"it uses the globals of {modules[-1].__name__!r}, which fail with: {error}"
            raise IncompleteCopyError(message) from error


def _pickle_caller(
    caller: TransformCaller,
    modules: list[ModuleType],
    copies_program: bool,
    can_fall_back: bool,
    named_modules: dict[str, ModuleType] | None = None,
) -> PickledTransform:
    plain_callables = list(filter(is_plain_callable, caller.list_functions()))
    pickler = _TransformPickler(set(map(find_own_package, plain_callables)))
    with _registry_lock:  # Each pickle refers to the objects of the earlier ones.
        pickler.dump_by_value(
            [*plain_callables, *modules, _Call(register_modules, named_modules or {})]
            if copies_program
            else None
        )
        pickler.dump(caller)
        pickler.dump(pickler.native_attributes.copy())
        pickler.dump(definitions := name_definitions(pickler.definitions))
    with pickler.stream:
        pickler.check_lookups(can_fall_back=can_fall_back)
        if pickler.named_modules and copies_program and not named_modules:
            with suppress(Exception):  # They cannot be copied in full.
                return _pickle_caller(caller, modules, True, False, pickler.named_modules)
        return PickledTransform(pickler.stream.getvalue(), definitions)
