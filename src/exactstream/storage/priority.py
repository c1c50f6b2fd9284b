"""Whether anything waits for a read. Only a blocking read is hedged."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar


class ReadPriority:
    """Marks reads as read-ahead until `mark_blocking` is called. All other reads are blocking.

    Attributes:
        is_blocking: Whether a step waits for the reads.
        listeners: `mark_blocking` calls each one. Running requests add and remove them.

    Example:
        priority = ReadPriority()
        with priority.apply_to_reads():  # In a read thread.
            store.read_range(name, start, stop)
        priority.mark_blocking()  # In any thread, before or during that read.
    """

    def __init__(self, *, is_blocking: bool = False) -> None:
        self.is_blocking = is_blocking
        self.listeners: set[Callable[[], object]] = set()

    def mark_blocking(self) -> None:
        """Allow the reads to be hedged. Does not block, and may be called repeatedly."""
        if not self.is_blocking:
            self.is_blocking = True
            for listener in self.listeners.copy():
                listener()

    @contextmanager
    def apply_to_reads(self) -> Iterator[None]:
        """Give the calling thread's reads this priority, also those in `map_requests`."""
        token = current_priority.set(self)
        try:
            yield
        finally:
            current_priority.reset(token)


_BLOCKING_PRIORITY = ReadPriority(is_blocking=True)
current_priority = ContextVar("current_priority", default=_BLOCKING_PRIORITY)
