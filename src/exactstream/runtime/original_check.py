"""Checks the originals of copied files once per run, in the background of one worker."""

import logging
import threading
from collections.abc import Callable, Mapping

from exactstream.errors import DataError, StorageError
from exactstream.index import Index
from exactstream.index.reading.originals import check_original_files
from exactstream.order.settings import JobSettings
from exactstream.order.state import JobState, list_required_sources
from exactstream.storage.retry import timeout_handler
from exactstream.storage.wait_clock import read_wait_clock

_POLL_SECONDS = 0.1

logger = logging.getLogger(__name__)


class OriginalCheck(threading.Thread):
    """Calls `fail_run` if a file that the run may still deliver was deleted or resized.

    The run starts it after the first step, waits for it at the end of the data, and sets
    `is_cancelled` before it closes `indexes`, which have the run's builds and exclusions.
    """

    def __init__(
        self,
        job: JobSettings,
        indexes: Mapping[str, Index],
        state: JobState,
        fail_run: Callable[[Exception], None],
    ) -> None:
        super().__init__(name="exactstream-originals", daemon=True)
        self._indexes = [indexes[name] for name in list_required_sources(job, state)]
        self._fail_run = fail_run
        self._request_timeout_seconds = max(
            index.storage_options.request_timeout_seconds for index in indexes.values()
        )
        self._timeout_error: StorageError | None = None
        self.is_cancelled = False

    def start_once(self) -> None:
        if self.ident is None:
            self.start()

    def wait_for_result(self) -> None:
        """Wait while the stores answer. An outage must not block a job that has read its copies."""
        request_count, start_seconds = 0, read_wait_clock()
        while self.is_alive():
            if (count := self._count_first_attempts()) > request_count:
                request_count, start_seconds = count, read_wait_clock()
            idle_seconds = read_wait_clock() - start_seconds
            if self._timeout_error or idle_seconds > self._request_timeout_seconds:
                cause = self._timeout_error or f"no request succeeded in {idle_seconds:.0f} s"
                logger.warning("cannot check the original files: %s", cause)
                return
            self.join(_POLL_SECONDS)

    def _count_first_attempts(self) -> int:
        entries = [store.statistics for index in self._indexes for store in index.stores]
        return sum(e.request_count - e.retry_count - e.hedge_count for e in entries)

    def _raise_timeout(self, error: StorageError, _start_time: float) -> None:
        self._timeout_error = error
        raise error

    def run(self) -> None:
        timeout_handler.set(self._raise_timeout)
        for index in self._indexes:
            try:
                check_original_files(index)
            except (DataError, StorageError) as error:
                if self.is_cancelled:
                    return
                if isinstance(error, DataError):
                    self._fail_run(error)
                else:
                    logger.warning("cannot check the original files: %s", error)
