"""Detects a read of a file that is blocked in a system call, and so cannot report its timeout."""

from collections.abc import Callable, Iterable

from exactstream.errors import StorageError
from exactstream.index import Index
from exactstream.storage.posix.store import PosixStore


class HungReadCheck:
    """After a pause of the process any read is old, so a hung one must be seen twice."""

    def __init__(self, indexes: Iterable[Index]) -> None:
        self._indexes = indexes
        self._path = ""

    def find_error(
        self, wait_seconds: float, find_read: Callable[[], tuple[float, str] | None]
    ) -> StorageError | None:
        """A step has been awaited for `wait_seconds`. `find_read` is `find_blocking_read`."""
        previous_path, self._path = self._path, ""
        stores = (store for index in self._indexes for store in index.stores)
        watchdog = next((s.watchdog for s in stores if isinstance(s, PosixStore)), None)
        if not watchdog or wait_seconds < watchdog.timeout_seconds:
            return None
        read_seconds, path = find_read() or (0.0, "")
        if read_seconds >= watchdog.timeout_seconds and path.startswith("/"):
            self._path = path
            if path == previous_path:
                return StorageError(f"cannot read {path}: {watchdog.timeout_message}")
        return None
