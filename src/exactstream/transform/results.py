"""Pickles a transform's results in a child process, so that the trainer gets its own types back."""

import io
import pickle
import sys
from collections.abc import Iterable
from contextlib import suppress
from contextvars import ContextVar
from types import SimpleNamespace
from typing import Any

from exactstream.transform.caller import TransformCaller
from exactstream.transform.library_settings import apply_library_settings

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


def load_transform(data: bytes) -> TransformCaller:
    """Unpickle the result of `pickle_transform` in a child process."""
    unpickler = pickle.Unpickler(io.BytesIO(data))
    apply_library_settings(unpickler.load())
    caller: TransformCaller = unpickler.load()
    _loaded_definitions.update(unpickler.load())
    _loaded_names.update((id(value), name) for name, value in _loaded_definitions.items())
    return caller


def _get_definition(name: str) -> Any:
    return thread_definitions.get()[name]


class _ResultPickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        if name := _loaded_names.get(id(value)):
            return _get_definition, (name,)
        torch: Any = sys.modules.get("torch")
        if type(value) is getattr(torch, "Tensor", None) and not vars(value):
            # A tensor pickles its whole storage, and is several times slower to load than an array.
            with suppress(TypeError, RuntimeError):  # NumPy lacks its dtype, layout or device.
                return torch.from_numpy, (value.numpy(),)
        return NotImplemented


def pickle_results(results: object) -> list[Any]:
    """Return the pickle in parts. Large buffers are parts of their own, and are not copied."""
    parts: list[Any] = []
    _ResultPickler(SimpleNamespace(write=parts.append), protocol=5).dump(results)
    return [part.raw() if type(part) is pickle.PickleBuffer else part for part in parts]
