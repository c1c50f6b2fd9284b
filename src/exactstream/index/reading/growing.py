"""A job's view of an index whose build still publishes partitions.

Each of those builds is a prefix of the next in its row IDs, stored positions, blocks and pages, so
a reader can switch at any time. See journal/training-during-a-build.md.
"""

from __future__ import annotations

import logging
import random
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from contextlib import suppress
from typing import Any, Self, cast

from exactstream.errors import ConfigurationError, DataError
from exactstream.formats.base import Block, IntArray
from exactstream.index import layout
from exactstream.index.reading.reader import Index, read_root
from exactstream.order.settings import Partition
from exactstream.order.state import Exclusions
from exactstream.threads import start_daemon_thread

logger = logging.getLogger(__name__)

_POLL_SECONDS = (0.1, 10.0)  # Between these, a quarter of the time waited so far.
_WARNING_SECONDS = 60.0


def follow_partitions(index: Index) -> Index:
    """Return `index`, or if it is unfinished, a view with the fingerprint of its last build."""
    return cast(Index, GrowingIndex(index)) if index.is_unfinished else index


class GrowingIndex:
    """Delegates to the newest build that it has read. See `Index` for the methods."""

    def __init__(self, index: Index) -> None:
        self.fingerprint = index.final_fingerprint
        self._index = index
        self._lock = threading.Lock()
        self._root_version = ""
        self._wait: Future[None] | None = None

    def __getattr__(self, name: str) -> Any:
        return getattr(self._index, name)

    @property
    def is_awaited(self) -> bool:
        return bool((future := self._wait) and not future.done())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._index.close()

    def find_build(self, fingerprint: str) -> Index | Self | None:
        return self if fingerprint == self.fingerprint else self._index.find_build(fingerprint)

    def exclude_rows(self, exclusions: Exclusions | None) -> Index | Self:
        return self if exclusions is None else self.get_finished_build().exclude_rows(exclusions)

    def encode_file_table(self) -> bytes:
        return self.get_finished_build().encode_file_table()

    def locate_row(self, row_id: int, block: Block | None = None) -> tuple[str, int]:
        self.load_rows([row_id])
        return self._index.locate_row(row_id, block)

    def locate_rows(self, row_ids: Sequence[int] | IntArray) -> tuple[list[str], IntArray]:
        self.load_rows(row_ids)
        return self._index.locate_rows(row_ids)

    def load_rows(self, row_ids: Sequence[int] | IntArray, *, are_numbers: bool = False) -> None:
        row_count = self._index.selection.rows.row_count if are_numbers else self._index.row_count
        if max(row_ids, default=0) >= row_count:
            self._load_latest_build()

    def load_partitions(self, partitions: Sequence[Partition]) -> None:
        if len(self._index.list_partitions()) < len(partitions):
            self._load_latest_build(partitions[-1].fingerprint)
        self._index.load_partitions(partitions)

    def poll_partition(self, number: int) -> Partition | None:
        if partition := self._index.poll_partition(number):
            return partition
        if (future := self._wait) and future.done():
            self._wait = None
            future.result()
        elif future is None:
            self._wait = future = Future()

            def run_wait(future: Future[None] = future) -> None:
                try:
                    self._wait_until(lambda: self._index.poll_partition(number))
                    future.set_result(None)
                except Exception as error:
                    future.set_exception(error)

            start_daemon_thread("partition", run_wait)
        return None

    def get_finished_build(self, reason_to_wait: str = "") -> Index:
        if reason_to_wait:
            self._wait_until(lambda: not self._index.is_unfinished, reason_to_wait)
        self._load_latest_build()
        if self._index.is_unfinished:
            raise ConfigurationError(
                f"{self._describe_build()}, but exclusions, plans and comparisons with takedowns "
                "or consumed sources need all of them. Repeat this when that build has ended"
            )
        return self._index

    def _describe_build(self) -> str:
        index = self._index
        return (
            f"the build of {index.location} has published only {index.file_count} of about "
            f"{index.final_file_count} files"
        )

    def _wait_until(self, is_done: Callable[[], object], reason: str = "") -> None:
        start_time = warning_time = time.monotonic()
        while True:
            self._load_latest_build()
            if is_done():
                return
            if (now := time.monotonic()) >= warning_time:
                warning_time = now + _WARNING_SECONDS
                logger.warning(
                    "This job has waited %.0f s for `exactstream index`, which must keep running: "
                    "%s, and %s",
                    *(now - start_time, self._describe_build()),
                    reason or "the prefetch has reached their end",
                )
            seconds = min(max((now - start_time) / 4, _POLL_SECONDS[0]), _POLL_SECONDS[1])
            time.sleep(seconds * random.SystemRandom().uniform(0.5, 1))

    def _load_latest_build(self, known_fingerprint: str = "") -> None:
        """A late write can replace the root by an older one, so pass what a phase has recorded."""
        with self._lock:
            index, store = self._index, self._index.index_store
            if not index.is_unfinished:
                return
            version = store.get_object_version(layout.ROOT_NAME).version
            if version and version == self._root_version and not known_fingerprint:
                return
            roots = [read_root(store)]  # A later build may have replaced the last partition's.
            for fingerprint in filter(None, [self.fingerprint, known_fingerprint]):
                with suppress(FileNotFoundError):
                    data = store.read_object(layout.get_replaced_root_name(fingerprint))
                    roots.append(read_root(store, data))
            if not (roots := [r for r in roots if r.final_fingerprint == self.fingerprint]):
                raise DataError(
                    f"another index has replaced the unfinished build {self.fingerprint} in "
                    f"{index.location}"
                )
            if (root := max(roots, key=lambda r: r.generation)).generation > index.generation:
                self._index = index.open_build(root)
            self._root_version = version
