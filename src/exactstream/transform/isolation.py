"""Gives a function that runs in a thread of the trainer its own Hugging Face tokenizers.

Each call of such a tokenizer stores its truncation and padding settings in the tokenizer and then
encodes, so a call from the training thread can change the transform's result.

Only the objects on a path from the transform to a tokenizer are copied, shallowly. All others, such
as locks, files and lists of statistics, stay shared with the trainer. A tokenizer that is not found
or cannot be copied stays shared too, and `tokenizer_locks` serializes its calls. So do all
tokenizers of a function whose copy would assign state that its uncopied parts cannot see.
"""

import copy
import dis
import gc
import sys
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import replace
from functools import partial
from types import CellType, CodeType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any, TypeVar, cast

from exactstream.transform.caller import TransformCaller
from exactstream.transform.native_attributes import (
    read_native_attributes,
    restore_native_attributes,
)
from exactstream.transform.program_code import is_installed_file, iterate_code
from exactstream.transform.tokenizer_locks import get_tokenizer_lock, install_tokenizer_locks

T = TypeVar("T")

_MAX_DEPTH = 14
_MAX_CONTAINER_LENGTH = 256  # A larger container holds data, such as a vocabulary.
_STATELESS_TYPES = (FunctionType, MethodType, partial, tuple)


class _Globals(dict[str, Any]):
    """A function's copied globals. Every other name resolves to its current original value."""

    def __init__(self, original: dict[str, Any]) -> None:
        super().__init__((name, v) for name, v in original.items() if name.startswith("__"))
        self._original = original

    def __missing__(self, name: str) -> Any:
        return self._original[name]


def _select_globals(function: FunctionType) -> dict[str, Any]:
    names = {name for code in iterate_code(function.__code__) for name in code.co_names}
    return {name: function.__globals__[name] for name in names & function.__globals__.keys()}


def _collect_code(values: Iterable[Any]) -> set[CodeType]:
    return {code for v in values if type(v) is FunctionType for code in iterate_code(v.__code__)}


def _list_global_names(codes: set[CodeType], *operations: str) -> set[str]:
    return {i.argval for c in codes for i in dis.get_instructions(c) if i.opname in operations}


def _assigns_shared_global(function: FunctionType, copied_code: set[CodeType]) -> bool:
    """Return whether code outside `copied_code` may read a global that `function` assigns."""
    if "globals" in _list_global_names(own_code := _collect_code([function]), "LOAD_GLOBAL"):
        return True
    if not (names := _list_global_names(own_code, "STORE_GLOBAL", "DELETE_GLOBAL")):
        return False
    module_code = _collect_code(gc.get_referrers(function.__globals__))
    if not own_code <= module_code:  # `gc.freeze` hides functions.
        return True
    return bool(names & _list_global_names(module_code - copied_code, "LOAD_GLOBAL"))


def _select_methods(value: object) -> dict[str, FunctionType]:
    """Return the methods of `value` that its program defines. They can name a global tokenizer."""
    members = {k: v for cls in reversed(type(value).__mro__) for k, v in vars(cls).items()}
    return {k: v for k, v in members.items() if type(v) is FunctionType and _is_program_code(v)}


def _is_program_code(function: FunctionType) -> bool:
    return not is_installed_file(function.__code__.co_filename)


def _list_parts(value: Any) -> list[Any]:
    value_type = type(value)
    if value_type is FunctionType:
        used_globals = _select_globals(value).values() if _is_program_code(value) else ()
        return [*(value.__closure__ or ()), value.__defaults__, value.__kwdefaults__, *used_globals]
    if value_type is CellType:
        return gc.get_referents(value)  # Empty if the variable is unassigned.
    if value_type is MethodType:
        return [value.__func__, value.__self__]
    if value_type is partial:
        return [value.func, value.args, value.keywords]
    if value_type in (list, tuple, dict):
        items = value.values() if value_type is dict else value
        return list(items) if len(value) <= _MAX_CONTAINER_LENGTH else []
    if issubclass(value_type, type | ModuleType) or not value_type.__dictoffset__:
        return []
    return [*vars(value).values(), *_select_methods(value).values()]


def _find_paths(root: object, tokenizer_type: type) -> set[int]:
    """Return the IDs of the tokenizers, and of the objects through which `root` reaches one."""
    parent_ids: dict[int, list[int]] = defaultdict(list, {id(root): []})
    level, pending_ids = [root], []
    for _ in range(_MAX_DEPTH):
        values, level = level, []
        for value in values:
            if issubclass(type(value), tokenizer_type):
                pending_ids.append(id(value))
                continue
            for part in _list_parts(value):
                if id(part) not in parent_ids:
                    level.append(part)
                parent_ids[id(part)].append(id(value))
    path_ids: set[int] = set()
    while pending_ids:
        if (object_id := pending_ids.pop()) not in path_ids:
            path_ids.add(object_id)
            pending_ids += parent_ids[object_id]
    return path_ids


class _PathCopier:
    def __init__(self, root: object, tokenizer_type: type) -> None:
        self._path_ids = _find_paths(root, tokenizer_type)
        self._tokenizer_type = tokenizer_type
        self._copies: dict[int, Any] = {}
        self._uncopied_values: list[Any] = []  # For example, a wrapper of `functools.cache`.
        self._functions_with_globals: list[FunctionType] = []  # Their globals are copied.

    def splits_state(self) -> bool:
        """Return whether code that was not copied can miss an assignment that the copy makes."""
        pending, visited_ids = self._uncopied_values.copy(), set()
        while pending:
            if id(value := pending.pop()) in visited_ids or isinstance(value, self._tokenizer_type):
                continue
            visited_ids.add(id(value))
            is_copied = self._copies.get(id(value), value) is not value
            if is_copied and type(value) not in _STATELESS_TYPES:
                return True
            pending += (part for part in _list_parts(value) if id(part) in self._path_ids)
        code = _collect_code(f for f in self._functions_with_globals if id(f) not in visited_ids)
        return any(_assigns_shared_global(f, code) for f in self._functions_with_globals)

    def copy_value(self, value: Any) -> Any:
        if id(value) not in self._path_ids:
            return value
        if id(value) not in self._copies:
            # A mutable copy is registered before it is filled, which ends reference cycles.
            result = self._create_copy(value)
            if result is value and not isinstance(value, self._tokenizer_type):
                self._uncopied_values.append(value)
            if self._copies.setdefault(id(value), result) is result:
                self._fill_copy(result, value)
        return self._copies[id(value)]

    def _create_copy(self, value: Any) -> Any:
        value_type = type(value)
        if value_type is FunctionType:
            closure = tuple(map(self.copy_value, value.__closure__ or ()))
            namespace = value.__globals__
            if any(id(part) in self._path_ids for part in _select_globals(value).values()):
                namespace = self._copies.setdefault(id(namespace), _Globals(namespace))
                self._functions_with_globals.append(value)
            return FunctionType(value.__code__, namespace, closure=closure)
        if value_type is MethodType:
            return MethodType(self.copy_value(value.__func__), self.copy_value(value.__self__))
        if value_type is partial:
            function, arguments, keywords = map(self.copy_value, _list_parts(value))
            return partial(function, *arguments, **keywords)
        if value_type is tuple:
            return tuple(map(self.copy_value, value))
        if value_type is CellType:
            return CellType()
        try:
            if not isinstance(value, self._tokenizer_type):
                return copy.copy(value)
            with get_tokenizer_lock(value):
                tokenizer = copy.deepcopy(value)
            for name, part in vars(tokenizer).items():
                restore_native_attributes(part, read_native_attributes(vars(value).get(name)))
            return tokenizer
        except Exception:  # For example, a tokenizer with a component written in Python.
            return value

    def _fill_copy(self, result: Any, value: Any) -> None:
        value_type = type(value)
        if result is value or value_type in (MethodType, partial, tuple):
            return
        if value_type is FunctionType:
            result.__defaults__ = self.copy_value(value.__defaults__)
            result.__kwdefaults__ = self.copy_value(value.__kwdefaults__)
            result.__dict__ = value.__dict__
            result.__globals__.update(self._copy_members(_select_globals(value)))
        elif value_type is CellType:
            result.cell_contents = self.copy_value(value.cell_contents)
        elif value_type is list:
            result[:] = map(self.copy_value, value)
        elif value_type is dict:
            result.update(self._copy_members(value))
        elif not isinstance(value, self._tokenizer_type):
            vars(result).update(self._copy_members(vars(value)))
            if methods := self._copy_members(_select_methods(value)):
                subclass = type(value_type.__name__, (value_type,), {"__slots__": (), **methods})
                object.__setattr__(result, "__class__", subclass)

    def _copy_members(self, members: dict[Any, Any]) -> dict[Any, Any]:
        return {k: self.copy_value(v) for k, v in members.items() if id(v) in self._path_ids}


def copy_tokenizers(value: T) -> T:
    """Return an equivalent of `value` with its own `transformers` tokenizers, or else `value`."""
    module = sys.modules.get("transformers.tokenization_utils_base")
    if (tokenizer_type := getattr(module, "PreTrainedTokenizerBase", None)) is None:
        return value
    result = (copier := _PathCopier(value, tokenizer_type)).copy_value(value)
    return value if copier.splits_state() else cast(T, result)


def isolate_tokenizers(caller: TransformCaller) -> TransformCaller:
    install_tokenizer_locks()
    # A namespace, because a dict with hundreds of sources would be taken for data.
    functions = (caller.function, SimpleNamespace(**caller.source_functions))
    function, source_functions = copy_tokenizers(functions)
    return replace(caller, function=function, source_functions=vars(source_functions))
