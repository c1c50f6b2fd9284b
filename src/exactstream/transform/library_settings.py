"""Copies the process-wide library settings that can change a transform's results to a child.

Random generators are left out: copies of one state would repeat their numbers in every process.
"""

import sys
from collections.abc import Sequence
from contextlib import suppress
from importlib.machinery import ModuleSpec, PathFinder
from types import ModuleType
from typing import Any

LibrarySettings = dict[str, dict[str, Any]]
"""By module name, the value of each attribute or the argument of each setter."""

_ATTRIBUTES = {
    "PIL.Image": ["MAX_IMAGE_PIXELS"],
    "PIL.ImageFile": ["LOAD_TRUNCATED_IMAGES"],
    "PIL.PngImagePlugin": ["MAX_TEXT_CHUNK", "MAX_TEXT_MEMORY"],
    "tempfile": ["tempdir"],
}
_GETTERS_BY_SETTER = {
    "csv": {"field_size_limit": "field_size_limit"},
    "sys": {
        "setrecursionlimit": "getrecursionlimit",
        "set_int_max_str_digits": "get_int_max_str_digits",
    },
    "torch": {
        "set_default_dtype": "get_default_dtype",
        "set_float32_matmul_precision": "get_float32_matmul_precision",
    },
}


def read_library_settings() -> LibrarySettings:
    """Return the settings of the libraries that this process has imported."""
    modules = (sys.modules.get(name) for name in (*_ATTRIBUTES, *_GETTERS_BY_SETTER, "locale"))
    return {module.__name__: _read_module_settings(module) for module in modules if module}


def apply_library_settings(settings: LibrarySettings) -> None:
    """Configure each library now, or when it is imported: PyTorch takes seconds to import."""
    sys.meta_path.insert(0, _ConfiguringFinder(settings))
    for name, values in settings.items():
        if module := sys.modules.get(name):
            _apply_module_settings(module, values)


def _read_module_settings(module: ModuleType) -> dict[str, Any]:
    if module.__name__ == "locale":
        return {"setlocale": module.setlocale(module.LC_ALL)}
    values = {}
    # Another thread may be importing the module, and PyTorch refuses to read mixed precisions.
    with suppress(AttributeError, RuntimeError):
        for name in _ATTRIBUTES.get(module.__name__, ()):
            values[name] = getattr(module, name)
        for setter_name, getter_name in _GETTERS_BY_SETTER.get(module.__name__, {}).items():
            values[setter_name] = getattr(module, getter_name)()
    if dtype := values.get("set_default_dtype"):  # Unpickling the object would import PyTorch.
        values["set_default_dtype"] = str(dtype).removeprefix("torch.")
    return values


def _apply_module_settings(module: ModuleType, values: dict[str, Any]) -> None:
    for name, current_value in _read_module_settings(module).items():
        if (value := values.get(name, current_value)) == current_value:
            continue
        if name == "setlocale":
            module.setlocale(module.LC_ALL, value)
        elif name == "set_default_dtype":
            module.set_default_dtype(getattr(module, value))
        elif module.__name__ in _ATTRIBUTES:
            setattr(module, name, value)
        else:
            getattr(module, name)(value)


class _ConfiguringFinder:
    """An import hook that applies a module's settings right after the module has run."""

    def __init__(self, settings: LibrarySettings) -> None:
        self._settings = settings

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None, /
    ) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path, target) if name in self._settings else None
        if spec is None or spec.loader is None:
            return None
        execute_module = spec.loader.exec_module

        def execute_and_configure(module: ModuleType) -> None:
            execute_module(module)
            _apply_module_settings(module, self._settings.get(module.__name__, {}))

        spec.loader.exec_module = execute_and_configure  # type: ignore[method-assign]
        return spec
