"""Keeps the threads of two loaders from calling one function at once: it may reuse a buffer."""

import logging
import os
import threading
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from types import MethodType
from typing import Any
from weakref import WeakValueDictionary

_POLL_SECONDS = 0.1  # A timeout counts these intervals, so a pause of the process does not end it.

logger = logging.getLogger(__name__)


class _FunctionLocks:
    """Those of one function, by scope."""

    def __init__(self, function: object) -> None:
        self.locks: dict[tuple[int, ...], Any] = {}
        self._function = function  # This keeps its ID in use.
        self._acquisition_count = 0
        self._has_timed_out = False

    def acquire_lock(self, lock: Any, timeout_seconds: float) -> bool:
        """Return False once any single call has held a lock for a waiter's `timeout_seconds`."""
        wait_seconds = 0.0
        while not self._has_timed_out:
            acquisition_count = self._acquisition_count
            if lock.acquire(timeout=_POLL_SECONDS):
                self._acquisition_count += 1
                return True
            is_same_call = acquisition_count == self._acquisition_count
            wait_seconds = wait_seconds + _POLL_SECONDS if is_same_call else 0.0
            if wait_seconds >= timeout_seconds:
                self._has_timed_out = True
                logger.warning(
                    "Another loader's call of the same transform or collate has not returned "
                    "for %g s. Their calls now overlap, so the function must be thread-safe",
                    timeout_seconds,
                )
        return False


_function_locks: WeakValueDictionary[tuple[int, ...], _FunctionLocks] = WeakValueDictionary()


def _get_identity(function: object) -> tuple[int, ...]:
    if type(function) is MethodType:  # Each access creates another object.
        return id(function.__self__), id(function.__func__)
    return (id(function),)


class CallLocks:
    """The locks of `functions`, which all instances with an equal `scope` in a process share.

    An empty `scope` also takes those of all others. `timeout_seconds` is needed because another
    call may hang, or wait for a buffer that only its consumer frees.
    """

    def __init__(
        self, functions: Iterable[object], timeout_seconds: float, scope: tuple[int, ...] = ()
    ) -> None:
        self._timeout_seconds, self._scope = timeout_seconds, scope
        self._entries = [
            _function_locks.setdefault((os.getpid(), *_get_identity(f)), _FunctionLocks(f))
            for f in sorted(functions, key=_get_identity)
        ]
        for entry in self._entries:
            entry.locks.setdefault(scope, threading.RLock())

    @contextmanager
    def hold_locks(self) -> Iterator[None]:
        """Wait for the calls of other loaders."""
        with ExitStack() as stack:
            for entry in dict.fromkeys(self._entries):
                for scope in [self._scope] if self._scope else sorted(entry.locks.copy()):
                    if entry.acquire_lock(lock := entry.locks[scope], self._timeout_seconds):
                        stack.callback(lock.release)
            yield
