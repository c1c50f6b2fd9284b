"""Pickles a transform's results in a child process, so that the trainer gets its own types back."""

import io
import pickle
import sys
from collections.abc import Iterable
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import dataclass
from types import ModuleType, SimpleNamespace
from typing import Any

from exactstream.errors import describe_error
from exactstream.formats.animations import reduce_animation
from exactstream.formats.images import is_animation
from exactstream.transform.caller import TransformCaller
from exactstream.transform.native_attributes import restore_native_attributes
from exactstream.transform.omitted_state import has_omitted_attributes, reduce_array

Definitions = dict[str, Any]
"""The classes and functions that were pickled with a transform, by a unique name."""

_loaded_definitions: Definitions = {}  # A child process loads only one transform.
_loaded_names: dict[int, str] = {}
thread_definitions: ContextVar[Definitions] = ContextVar("definitions", default=_loaded_definitions)
"""Set by a trainer's thread before it unpickles results."""


def name_definitions(values: Iterable[Any]) -> Definitions:
    definitions: Definitions = {}
    for value in values:
        name = f"{value.__module__}:{value.__qualname__}"
        while definitions.setdefault(name, value) is not value:
            name += "+"
    return definitions


def fill_module(module: ModuleType, members: dict[str, Any]) -> ModuleType:
    vars(module).update(members)
    return module


def register_modules(modules: dict[str, ModuleType]) -> None:
    sys.modules.update(modules)


def load_transform(data: bytes) -> TransformCaller:
    """Unpickle the result of `pickle_transform` in a child process."""
    unpickler = pickle.Unpickler(io.BytesIO(data))
    unpickler.load()  # The plain callables, to which the caller refers.
    caller: TransformCaller = unpickler.load()
    for value, attributes in unpickler.load():
        restore_native_attributes(value, attributes)
    _loaded_definitions.update(unpickler.load())
    _loaded_names.update((id(value), name) for name, value in _loaded_definitions.items())
    return caller


def _get_definition(name: str) -> Any:
    return thread_definitions.get()[name]


class _ResultPickler(pickle.Pickler):
    names: dict[int, str]  # Those of the definitions, by object ID.

    def reducer_override(self, value: Any) -> Any:
        if name := self.names.get(id(value)):
            return _get_definition, (name,)
        if is_animation(value):
            return reduce_animation(value)
        if has_omitted_attributes(value):
            return reduce_array(value)
        torch: Any = sys.modules.get("torch")
        if type(value) is getattr(torch, "Tensor", None) and not vars(value):
            # A tensor pickles its whole storage, and is several times slower to load than an array.
            with suppress(TypeError, RuntimeError):  # NumPy lacks its dtype, layout or device.
                return torch.from_numpy, (value.numpy(),)
        return NotImplemented


def pickle_results(results: object, names: dict[int, str] = _loaded_names) -> list[Any]:
    """Return the pickle in parts. Large buffers are parts of their own, and are not copied."""
    parts: list[Any] = []
    pickler = _ResultPickler(SimpleNamespace(write=parts.append), protocol=5)
    pickler.names = names
    pickler.dump(results)
    return [part.raw() if type(part) is pickle.PickleBuffer else part for part in parts]


@dataclass(frozen=True, slots=True)
class MissingResult:
    """Replaces a result that cannot be transferred. The trainer computes it again."""

    problem: str


@dataclass(frozen=True, slots=True)
class PickledResult:
    """A separately pickled result, which the pipeline process passes on without loading it."""

    data: bytes
    digest: int = 0

    def __sizeof__(self) -> int:
        return len(self.data)

    def load_value(self) -> Any:
        """Return the result, or a `MissingResult`."""
        try:
            return pickle.loads(self.data)
        except Exception as error:
            return describe_missing_result("unpickled", error)


def pickle_result(value: object, names: dict[int, str] = _loaded_names) -> bytes:
    """Return the pickle of `value`, or else that of a `MissingResult`."""
    try:
        return b"".join(pickle_results(value, names))
    except Exception as error:
        return pickle.dumps(describe_missing_result("pickled", error))


def describe_missing_result(operation: str, error: Exception) -> MissingResult:
    return MissingResult(f"a result cannot be {operation} ({describe_error(error)})")
