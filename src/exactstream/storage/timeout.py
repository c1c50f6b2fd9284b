"""A short timeout for reads whose result the caller can do without."""

from collections.abc import Callable
from contextlib import closing
from typing import TypeVar

from exactstream.storage.base import Store
from exactstream.threads import DaemonThreadPool

T = TypeVar("T")


def read_with_timeout(store: Store, read: Callable[[], T], timeout_seconds: float) -> T:
    """Return `read()`. If `store` has high latency, raise `TimeoutError` after the timeout."""
    if not store.has_high_latency:
        return read()
    with closing(DaemonThreadPool(1, "optional-read")) as pool:
        return pool.submit_task(read).result(timeout_seconds)
