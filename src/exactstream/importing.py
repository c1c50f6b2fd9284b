"""Imports a function or class that a command-line option names."""

import builtins
import pkgutil
import sys
from collections.abc import Callable, Iterable
from typing import Any, cast

from exactstream.errors import ConfigurationError, describe_error


def import_transform(name: str) -> Callable[..., Any]:
    return import_callable(name, "transform")


def import_callable(name: str, label: str) -> Callable[..., Any]:
    """Import `module:function`. The working directory is searched after `sys.path`."""
    try:
        function = _resolve_name(name)
    except Exception as error:  # The module's own code can raise anything.
        raise ConfigurationError(
            f"cannot import {label} {name!r} (expected module:function): {describe_error(error)}"
        ) from error
    if not callable(function):
        raise ConfigurationError(f"{label} {name!r} is not callable (expected module:function)")
    return cast(Callable[..., Any], function)


def import_error_types(names: Iterable[str]) -> list[Any]:
    """Resolve `module:Class` and built-in classes. A qualified name with dots stays a string."""
    error_types: list[Any] = []
    for name in names:
        if ":" not in name:
            error_types.append(getattr(builtins, name, name))
            continue
        try:
            error_types.append(_resolve_name(name))
        except Exception as error:
            raise ConfigurationError(
                f"cannot import --bad-row-error {name!r} (expected module:Class): "
                f"{describe_error(error)}"
            ) from error
    return error_types


def _resolve_name(name: str) -> Any:
    if "" not in sys.path:
        sys.path.append("")
    return pkgutil.resolve_name(name)


def import_optional_transform(name: str | None) -> Callable[..., Any] | None:
    return import_transform(name) if name else None
