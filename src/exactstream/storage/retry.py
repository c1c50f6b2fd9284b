"""Retries, counters and shutdown, shared by the POSIX store and the object stores."""

import os
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable
from contextvars import ContextVar
from typing import TypeVar

from exactstream.errors import ConfigurationError, ExactStreamError, StorageError
from exactstream.storage.base import (
    MissingLocationError,
    ObjectInfo,
    ObjectVersion,
    StorageOptions,
    StorageStatistics,
    Store,
)
from exactstream.storage.priority import ReadPriority, current_priority
from exactstream.storage.wait_clock import MAX_TICK_SECONDS, read_wait_clock

Result = TypeVar("Result")

INITIAL_BACKOFF_SECONDS = 0.05
MAX_BACKOFF_SECONDS = 2.0
WARNING_INTERVAL_SECONDS = 10.0
SNAPSHOT_PASS_COUNT = 12  # In one attempt, so that a single change needs no retry.
_PAGE_SIZE = 1000  # A shorter listing of a bucket is one response.

timeout_handler = ContextVar[Callable[[StorageError, float], None] | None]("handler", default=None)
"""If set, operations retry until the store is closed. After `retry_timeout_seconds`, it receives
a blocking one's errors, each with a monotonic time before both that attempt and a whole timeout."""


class TransientError(Exception):
    """An attempt failed in a way that another attempt may not."""


class RetryingStore(ABC):
    """The part of a store that does not depend on how it reaches the objects."""

    is_remote: bool
    _max_tick_seconds = MAX_TICK_SECONDS  # How long an attempt can block without a poll.

    def __init__(self, location: str, options: StorageOptions) -> None:
        self.location = self.unredacted_location = location
        self.running_reads: set[tuple[float, str, ReadPriority]] = set()  # Start times and names.
        self._options = options
        self._process_id = os.getpid()
        self._closed = threading.Event()
        self._lock = threading.Lock()
        self._bytes_read = self._request_count = self._retry_count = self._hedge_count = 0
        self._last_warning_time = 0.0

    def __repr__(self) -> str:
        return f"{type(self).__name__}({self.location!r})"

    @property
    def statistics(self) -> StorageStatistics:
        return StorageStatistics(
            self._bytes_read, self._request_count, self._retry_count, self._hedge_count
        )

    def poll_prefix(self, prefix: str) -> list[str]:
        return []

    def close(self) -> None:
        self._closed.set()

    def read_range(
        self,
        name: str,
        start: int,
        stop: int,
        *,
        object_size: int | None = None,
        object_version: str = "",
    ) -> bytes:
        if not 0 <= start <= stop:
            raise ConfigurationError(f"expected 0 <= start <= stop, got start={start}, stop={stop}")
        if start == stop:
            return b""
        self.running_reads.add(read := (time.monotonic(), name, current_priority.get()))
        try:
            return self._read_range(name, int(start), int(stop), object_size, object_version)
        finally:
            self.running_reads.discard(read)

    def create_object(self, name: str, data: bytes) -> bool:
        def create_or_compare() -> bool:
            if self.create_if_absent(name, data):
                return True
            # A refusal does not prove that another writer succeeded: the response to an earlier
            # attempt may have been lost, and S3 also refuses while a competing PUT is in flight.
            try:
                return self.read_object(name) == data
            except FileNotFoundError:
                raise TransientError("the create was refused, but the object is absent") from None

        return self._run_with_retries("create", name, create_or_compare)

    def list_objects(self, prefix: str = "") -> list[ObjectInfo]:
        return [ObjectInfo(name, size) for name, size, _ in self.list_object_versions(prefix)]

    def list_snapshot(self, is_relevant: Callable[[str], bool] = bool) -> list[ObjectVersion]:
        """Repeat the listing until no name has vanished. One move hides an object from only one."""
        entries = self.list_object_versions()
        if self.is_remote and len(entries) < _PAGE_SIZE:
            return entries
        if self.is_remote:  # Each listing of a file system already has two walks.
            entries += self.list_object_versions()

        def list_until_stable() -> list[ObjectVersion]:
            nonlocal entries
            for _ in range(SNAPSHOT_PASS_COUNT):
                names = {entry.name for entry in entries}
                entries = self.list_object_versions()
                names.difference_update(entry.name for entry in entries)
                if not (vanished_names := list(filter(is_relevant, names))):
                    return entries
            raise create_snapshot_error(min(vanished_names))

        return self._run_with_retries("list", "", list_until_stable)

    def poll_objects(self, prefix: str) -> list[ObjectVersion]:
        return self.list_object_versions(prefix)

    @abstractmethod
    def list_object_versions(self, prefix: str = "") -> list[ObjectVersion]:
        """See `Store.list_object_versions`."""

    @abstractmethod
    def read_object(self, name: str) -> bytes:
        """See `Store.read_object`."""

    @abstractmethod
    def create_if_absent(self, name: str, data: bytes) -> bool:
        """Send a conditional create and return whether the store accepted it."""

    @abstractmethod
    def _read_range(
        self, name: str, start: int, stop: int, object_size: int | None, object_version: str
    ) -> bytes:
        """Read a range that is not empty."""

    @abstractmethod
    def _is_absent(self, name: str, error: Exception) -> bool:
        """Return whether `error` proves that the object `name` does not exist."""

    @abstractmethod
    def _is_location_missing(self, error: Exception) -> bool:
        """Return whether `error` is a `MissingLocationError`."""

    @abstractmethod
    def _is_transient(self, error: Exception) -> bool:
        """Return whether the operation that raised `error` should be retried."""

    def _describe_error(self, error: Exception) -> str:
        return str(error)

    def _run_with_retries(self, verb: str, name: str, attempt: Callable[[], Result]) -> Result:
        """Call `attempt` until it succeeds. Only the `verb` "read" raises `FileNotFoundError`."""
        if os.getpid() != self._process_id:
            raise self._build_error(verb, name, "the store was opened before fork(); use spawn")
        start_time, start_seconds = time.monotonic(), read_wait_clock()
        backoff_seconds = INITIAL_BACKOFF_SECONDS
        while not self._closed.is_set():
            attempt_time = time.monotonic()
            try:
                return attempt()
            except (ExactStreamError, MemoryError, TypeError):
                raise
            except Exception as error:
                cause = self._describe_transient_error(verb, name, error)
            now, timeout_seconds = time.monotonic(), self._options.retry_timeout_seconds
            elapsed_seconds = read_wait_clock(self._max_tick_seconds) - start_seconds
            if (max_sleep_seconds := timeout_seconds - elapsed_seconds) <= 0:
                message = f"{cause} (retry_timeout_seconds={timeout_seconds:g} exceeded)"
                timeout_error = self._build_error(verb, name, message)
                if (handle_timeout := timeout_handler.get()) is None:
                    raise timeout_error
                if current_priority.get().is_blocking:
                    handle_timeout(timeout_error, min(attempt_time, now - timeout_seconds))
                max_sleep_seconds = MAX_BACKOFF_SECONDS
            self._warn_periodically(start_time, self._build_error(verb, name, cause))
            jitter = 0.5 + draw_fraction() / 2
            self._closed.wait(min(backoff_seconds * jitter, max_sleep_seconds))
            read_wait_clock(backoff_seconds + MAX_TICK_SECONDS)
            backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)
            with self._lock:
                self._retry_count += 1
        raise self._build_error(verb, name, "the store is closed")

    def _describe_transient_error(self, verb: str, name: str, error: Exception) -> str:
        """Return the description of a transient `error`, and raise for any other.

        The original exception is not chained, because its text may contain credentials.
        """
        if verb == "read" and self._is_absent(name, error):
            raise FileNotFoundError(f"{self.location}/{name} does not exist") from None
        cause = self._describe_error(error)
        if isinstance(error, TransientError) or self._is_transient(error):
            return cause
        if self._is_location_missing(error):
            raise MissingLocationError(*self._build_error(verb, name, cause).args) from None
        raise self._build_error(verb, name, cause) from None

    def _build_error(self, verb: str, name: str, cause: str) -> StorageError:
        return StorageError(f"cannot {verb} {self.location}/{name}: {cause}")

    def _warn_periodically(self, start_time: float, error: StorageError) -> None:
        now = time.monotonic()
        with self._lock:
            if now - max(start_time, self._last_warning_time) < WARNING_INTERVAL_SECONDS:
                return
            self._last_warning_time = now
        import logging

        logging.getLogger(__name__).warning("retrying after %.0f s: %s", now - start_time, error)

    def _count_request(self, *, is_hedge: bool = False) -> None:
        with self._lock:
            self._request_count += 1
            self._hedge_count += is_hedge

    def _count_bytes_read(self, byte_count: int) -> None:
        with self._lock:
            self._bytes_read += byte_count


def draw_fraction() -> float:
    """Training scripts seed `random` identically on all ranks, which would align their retries."""
    return int.from_bytes(os.urandom(2)) / (1 << 16)


def create_snapshot_error(path: str) -> TransientError:
    return TransientError(
        f"files keep moving or appearing, such as at {path}; wait for their writer, or name the "
        "files with paths (--paths-from)"
    )


def find_blocking_read(stores: Iterable[Store]) -> tuple[float, str] | None:
    """Return the seconds so far and the URL of the oldest `read_range` that a step waits for."""
    reads = (
        (time.monotonic() - start_time, f"{store.location}/{name}")
        for store in stores
        if isinstance(store, RetryingStore)
        for start_time, name, priority in store.running_reads.copy()
        if priority.is_blocking
    )
    return max(reads, default=None)


def check_conditional_create(store: Store, name: str, data: bytes) -> None:
    """Raise `StorageError` unless `store` refuses to create the existing object `name`.

    `data` must be the object's content, so that a server that ignores the condition does no harm.
    A `Store` that `open_store` did not return has no server to probe, and is not checked.
    """
    if isinstance(store, RetryingStore) and store.create_if_absent(name, data):
        raise StorageError(
            f"{store.location} does not enforce conditional create (If-None-Match: *): it accepted "
            f"a second create of {name}, so it cannot hold checkpoints safely"
        )
