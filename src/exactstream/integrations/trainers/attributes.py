"""Replaces an attribute of a trainer that offers no hook."""

from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def override_attribute(target: object, name: str, value: object) -> Iterator[None]:
    """Set an attribute within the block. One of the class is not left behind in the instance."""
    original, is_own = getattr(target, name), name in vars(target)
    setattr(target, name, value)
    try:
        yield
    finally:
        if is_own:
            setattr(target, name, original)
        else:
            delattr(target, name)
