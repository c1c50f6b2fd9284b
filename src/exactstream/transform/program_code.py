"""Tells the program's own code from that of installed packages."""

import functools
import sys
from collections.abc import Container, Iterator
from pathlib import Path
from types import CodeType, MethodDescriptorType, MethodType, ModuleType, WrapperDescriptorType

_LIBRARY_DIRECTORIES = (f"{Path(functools.__file__).parent}/", f"{Path(__file__).parents[1]}/")


@functools.cache
def _holds_packages(directory: str) -> bool:
    """Return whether an installer wrote to `directory`, as `pip install --target` does."""
    return any(Path(directory).glob("*.dist-info"))


def is_installed_file(path: str) -> bool:
    """Return whether `path` is in the standard library, this package or another installed one."""
    if "/site-packages/" in path or "/dist-packages/" in path:
        return True
    directories = (entry for entry in sys.path if entry and path.startswith(f"{entry}/"))
    return path.startswith(_LIBRARY_DIRECTORIES) or any(map(_holds_packages, directories))


def is_native_class(value: type) -> bool:
    """Return whether an extension module defines `value`, whatever its `__module__` says."""
    members = vars(value)
    return getattr(members.get("__new__"), "__self__", None) is value or any(
        isinstance(member, MethodDescriptorType | WrapperDescriptorType)
        and member.__objclass__ is value
        for member in members.values()
    )


def find_own_package(function: object) -> str | None:
    """Return the top-level package that defines a callable, unless it is Python's or this one."""
    while isinstance(function, functools.partial | MethodType):
        function = function.__self__ if isinstance(function, MethodType) else function.func
    package = str(getattr(function, "__module__", None)).partition(".")[0]
    return None if package in (*sys.stdlib_module_names, "exactstream") else package


def find_program_module(name: object, own_packages: Container[str | None]) -> ModuleType | None:
    """Return the imported Python module or namespace package `name`, unless it is a library's.

    The modules of `own_packages` are the program's wherever they are installed.
    """
    module = sys.modules.get(name) if isinstance(name, str) else None
    attributes = getattr(module, "__dict__", {})
    if (path := attributes.get("__file__")) and not path.endswith(".py"):
        return None
    is_installed = all(map(is_installed_file, [path] if path else attributes.get("__path__", ())))
    return module if not is_installed or str(name).partition(".")[0] in own_packages else None


def iterate_code(code: CodeType) -> Iterator[CodeType]:
    """Yield `code` and that of its nested functions and comprehensions."""
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from iterate_code(constant)
