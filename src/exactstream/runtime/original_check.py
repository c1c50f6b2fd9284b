"""Checks the originals of copied files once per run, in the background of one worker."""

import logging
import threading
from collections.abc import Callable, Mapping

from exactstream.errors import DataError, StorageError
from exactstream.index import Index
from exactstream.index.originals import check_original_files
from exactstream.order.state import JobSettings, JobState, list_required_sources

logger = logging.getLogger(__name__)


class OriginalCheck(threading.Thread):
    """Calls `fail_run` if a file that the run may still deliver was deleted or resized.

    The run starts it after the first step, joins it at the end of the data, and sets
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
        self.is_cancelled = False

    def start_once(self) -> None:
        if self.ident is None:
            self.start()

    def run(self) -> None:
        for index in self._indexes:
            try:
                check_original_files(index)
            except (DataError, StorageError) as error:
                if self.is_cancelled:
                    return
                if isinstance(error, DataError):
                    self._fail_run(error)
                else:
                    logger.warning(
                        "cannot check the files under %s: %s", index.data_location, error
                    )
