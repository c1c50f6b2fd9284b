"""Times out the system calls of a hung file system, such as a hard NFS mount without its server."""

import os
import sys
import threading
from collections.abc import Callable, Sized
from concurrent.futures import Future
from contextvars import copy_context
from functools import partial
from typing import Any

from exactstream.storage.base import StorageOptions
from exactstream.storage.retry import Result, TransientError
from exactstream.storage.wait_clock import poll_future, read_wait_clock
from exactstream.threads import DaemonThreadPool

_MIN_WRITE_BYTES_PER_SECOND = 1 << 20  # `fsync` reports no progress.
# All stores share it, so that a loader's threads do not grow with its sources.
_pool = DaemonThreadPool(None, "file-read")


def _replace_pool() -> None:
    """A fork has none of the pool's threads, and perhaps its held lock."""
    global _pool
    _pool = DaemonThreadPool(None, "file-read")


os.register_at_fork(after_in_child=_replace_pool)


class Watchdog:
    """Runs system calls in threads that the caller can abandon."""

    def __init__(self, options: StorageOptions, closed: threading.Event) -> None:
        # The sum lets a read that keeps failing report its own cause first.
        self.timeout_seconds = options.retry_timeout_seconds + options.request_timeout_seconds
        self.timeout_message = f"the file system did not answer in {self.timeout_seconds:g} s"
        self._closed = closed
        self._abandoned_writes: set[Future[Any]] = set()

    def close(self) -> None:
        _pool.end_idle_threads()

    def _submit_task(self, function: Callable[[], Result]) -> Future[Result]:
        if self._closed.is_set():
            raise TransientError("the store is closed")
        return _pool.submit_task(function)

    def run_read(
        self, read: Callable[[], Result], results: Sized = (), timeout_seconds: float | None = None
    ) -> Result:
        """Return `read()`, or raise `TransientError`. The timeout restarts when `results` grows."""
        if sys.is_finalizing():  # No other thread runs anymore.
            return read()
        try:
            future = self._submit_task(read)
        except RuntimeError:  # Python 3.12 starts no thread in an `atexit` handler.
            return read()
        result_count, start_seconds = len(results), read_wait_clock()
        while not poll_future(future):
            if self._closed.is_set():
                raise TransientError("the store is closed")
            if len(results) > result_count:
                result_count, start_seconds = len(results), read_wait_clock()
            if read_wait_clock() - start_seconds > (timeout_seconds or self.timeout_seconds):
                raise TransientError(self.timeout_message)
        try:
            return future.result()
        finally:
            del future  # Its exception would form a cycle with this frame, and keep the callers'.

    def run_write(
        self, write: Callable[[Callable[[], None]], Result], byte_count: int = 0
    ) -> Result:
        """Return `write(report_progress)`, or raise `TransientError`.

        `write` calls `report_progress` before each visible change. That restarts the timeout, and
        raises if the write has been abandoned. A change that has begun cannot be withdrawn, so
        later writes wait for it.
        """
        is_abandoned, progress_count = False, 0

        def report_progress() -> None:
            nonlocal progress_count
            progress_count += 1
            if is_abandoned:
                raise TransientError(self.timeout_message)

        def run_after_abandoned_writes() -> Result:
            for earlier_future in earlier_futures:
                while not poll_future(earlier_future) and not is_abandoned:
                    pass
            report_progress()
            return write(report_progress)

        if sys.is_finalizing():  # No other thread runs anymore.
            return write(report_progress)
        earlier_futures = self._abandoned_writes.copy()
        timeout_seconds = self.timeout_seconds + byte_count / _MIN_WRITE_BYTES_PER_SECOND
        future = None
        try:
            try:
                future = self._submit_task(partial(copy_context().run, run_after_abandoned_writes))
            except RuntimeError:  # Python 3.12 starts no thread in an `atexit` handler.
                return run_after_abandoned_writes()
            reported_count, start_seconds = 0, read_wait_clock()
            while not poll_future(future):
                if progress_count > reported_count:
                    reported_count, start_seconds = progress_count, read_wait_clock()
                if read_wait_clock() - start_seconds > timeout_seconds:
                    raise TransientError(self.timeout_message)
            return future.result()
        finally:  # A signal handler's exception also abandons the write.
            is_abandoned = True
            if future and not future.done():
                self._abandoned_writes.add(future)
                future.add_done_callback(self._abandoned_writes.discard)
            del future
