"""Calls a function when the process exits, however it was started."""

import atexit
import multiprocessing.util
import sys
import threading
from collections.abc import Callable

_THREAD_NAME = "exactstream-exit"


class ExitHook:
    """Calls `handle_exit` with the uncaught exception, once all non-daemon threads have ended."""

    def __init__(self, handle_exit: Callable[[BaseException | None], None]) -> None:
        self._handle_exit = handle_exit
        self._finalizer = None
        atexit.register(self._handle_interpreter_exit)
        if multiprocessing.parent_process():  # A forked child runs no `atexit` function.
            self._finalizer = multiprocessing.util.Finalize(
                None, self._start_thread, exitpriority=0
            )

    def cancel(self) -> None:
        atexit.unregister(self._handle_interpreter_exit)
        if self._finalizer:
            self._finalizer.cancel()

    def _handle_interpreter_exit(self) -> None:
        self._handle_exit(getattr(sys, "last_value", None))

    def _start_thread(self) -> None:
        """`multiprocessing` runs its finalizers before it waits for the non-daemon threads."""
        threading.Thread(
            target=self._handle_child_exit, args=[sys.exception()], name=_THREAD_NAME, daemon=False
        ).start()

    def _handle_child_exit(self, error: BaseException | None) -> None:
        threading.main_thread().join()
        while threads := [
            thread
            for thread in threading.enumerate()
            if thread.is_alive() and not thread.daemon and thread.name != _THREAD_NAME
        ]:
            threads[0].join()
        self._handle_exit(None if isinstance(error, SystemExit) else error)
