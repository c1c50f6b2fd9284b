"""Describes a transform or filter that the process which runs it creates."""

from collections.abc import Callable
from functools import cached_property, partial
from typing import Any

from exactstream.errors import ConfigurationError, TransformError
from exactstream.transform.failures import format_traceback


class TransformFactory:
    """Stands for the transform or filter that `function(*arguments, **keywords)` returns.

    Each thread that runs the transform calls `function` once, before its first row, even if
    several sources share the factory. Only the arguments are copied from the trainer, so the
    transform may hold a tokenizer, a client or a lock. A new interpreter imports `function` by
    name. If it cannot, as for a function of `__main__`, a lambda or a nested function, or if an
    argument cannot be pickled, the factory is called in a fork, like a plain callable.

    An exception of `function` makes no row bad: the loader raises `TransformError`. Calling the
    factory with a row applies the transform in the calling process.

    Raises:
        ConfigurationError: `function` is not callable.

    Example:
        def create_transform(tokenizer_name):
            tokenizer = AutoTokenizer.from_pretrained(tokenizer_name)
            return lambda row: tokenizer(row["text"])["input_ids"]

        transform = TransformFactory(create_transform, "gpt2")
    """

    def __init__(
        self, function: Callable[..., Callable[..., Any]], /, *arguments: Any, **keywords: Any
    ) -> None:
        if not callable(function):
            raise ConfigurationError(f"TransformFactory needs a callable, got {function!r}")
        self._name = getattr(function, "__qualname__", type(function).__qualname__)
        self._call = partial(function, *arguments, **keywords)

    def __call__(self, *row_arguments: Any) -> Any:
        return self._transform(*row_arguments)

    def __getstate__(self) -> dict[str, Any]:
        return {name: value for name, value in vars(self).items() if name != "_transform"}

    def __repr__(self) -> str:
        return f"TransformFactory({self._name})"  # The arguments can hold credentials.

    def create_transform(self) -> Callable[..., Any]:
        """Call `function` and return its result.

        Raises:
            TransformError: `function` raised an exception, or its result is not callable.
        """
        try:
            transform = self._call()
        except (Exception, SystemExit) as error:
            raise TransformError(f"{self!r} failed:\n{format_traceback(error)}") from None
        if not callable(transform):
            raise TransformError(f"{self!r} must return a callable, got {type(transform).__name__}")
        return transform

    @cached_property
    def _transform(self) -> Callable[..., Any]:
        return self.create_transform()
