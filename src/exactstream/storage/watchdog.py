"""Times out the system calls of a hung file system, such as a hard NFS mount without its server."""

import sys
import threading
from collections.abc import Callable, Sized

from exactstream.storage.base import StorageOptions
from exactstream.storage.retry import Result, TransientError
from exactstream.storage.wait_clock import poll_future, read_wait_clock
from exactstream.threads import DaemonThreadPool


class Watchdog:
    """Runs reads in threads that the caller can abandon. A write could still take effect later."""

    def __init__(self, options: StorageOptions, closed: threading.Event) -> None:
        # The sum lets a read that keeps failing report its own cause first.
        self.timeout_seconds = options.retry_timeout_seconds + options.request_timeout_seconds
        self.timeout_message = f"the file system did not answer in {self.timeout_seconds:g} s"
        self._closed = closed
        self._pool = DaemonThreadPool(None, "file-read")

    def close(self) -> None:
        self._pool.close()

    def run_read(
        self, read: Callable[[], Result], results: Sized = (), timeout_seconds: float | None = None
    ) -> Result:
        """Return `read()`, or raise `TransientError`. The timeout restarts when `results` grows."""
        if sys.is_finalizing():  # No other thread runs anymore.
            return read()
        try:
            future = self._pool.submit_task(read)
        except RuntimeError:  # Python 3.12 starts no thread in an `atexit` handler.
            return read()
        result_count, start_seconds = len(results), read_wait_clock()
        while not poll_future(future) or future.cancelled():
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
