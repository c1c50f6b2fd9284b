"""Imports a function that a command-line option names."""

import pkgutil
import sys
from collections.abc import Callable
from typing import Any, cast

from exactstream.errors import ConfigurationError, describe_error


def import_transform(name: str) -> Callable[..., Any]:
    """Import `module:function`. The working directory is searched after `sys.path`."""
    if "" not in sys.path:
        sys.path.append("")
    try:
        transform = pkgutil.resolve_name(name)
    except Exception as error:  # The module's own code can raise anything.
        raise ConfigurationError(
            f"cannot import transform {name!r} (expected module:function): {describe_error(error)}"
        ) from error
    if not callable(transform):
        raise ConfigurationError(f"transform {name!r} is not callable (expected module:function)")
    return cast(Callable[..., Any], transform)


def import_optional_transform(name: str | None) -> Callable[..., Any] | None:
    return import_transform(name) if name else None
