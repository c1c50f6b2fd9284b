"""Keeps the threads of two loaders from calling one function at once: it may reuse a buffer."""

import logging
import os
import threading
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from types import MethodType
from typing import Any
from weakref import WeakValueDictionary

_TIMEOUT_SECONDS = 60.0  # The other call may hang, or wait for this loader's consumer.

logger = logging.getLogger(__name__)
_locks: WeakValueDictionary[tuple[int, ...], Any] = WeakValueDictionary()


def _get_identity(function: object) -> tuple[int, ...]:
    if type(function) is MethodType:  # Each access creates another object.
        return id(function.__self__), id(function.__func__)
    return (id(function),)


class CallLocks:
    """The locks of `functions`, which all instances with an equal `scope` in a process share."""

    def __init__(self, functions: Iterable[object] = (), scope: tuple[int, ...] = ()) -> None:
        self._functions = list(functions)  # This keeps their IDs in use.
        self._locks = [
            _locks.setdefault((os.getpid(), *scope, *identity), threading.RLock())
            for identity in sorted(set(map(_get_identity, self._functions)))
        ]

    @contextmanager
    def hold_locks(self) -> Iterator[None]:
        """Wait for the calls of other loaders. After one timeout, no later call waits."""
        with ExitStack() as stack:
            for lock in self._locks:
                if not lock.acquire(timeout=_TIMEOUT_SECONDS):
                    self._locks = []
                    logger.warning(
                        "Another loader's call of the same transform or collate has not returned "
                        "for %g s. Their calls now overlap, so the function must be thread-safe",
                        _TIMEOUT_SECONDS,
                    )
                    break
                stack.callback(lock.release)
            yield
