"""Replaces an attribute of a trainer that offers no hook."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial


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


@contextmanager
def wrap_methods(*wrappers: tuple[object, str, Callable[..., object]]) -> Iterator[None]:
    """Within the block, each wrapper replaces a target's method, and gets it as first argument."""
    with ExitStack() as overrides:
        for target, name, wrapper in wrappers:
            wrapped = partial(wrapper, getattr(target, name))
            overrides.enter_context(override_attribute(target, name, wrapped))
        yield
