"""A coordinator's copy of the step log, and its requests to the store."""

import logging
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any

from exactstream.checkpoint.step_log.lineage_store import LineageStore
from exactstream.coordination.coordinator.log_writer import SubmitTask
from exactstream.errors import StorageError
from exactstream.step_log.log import StepLog
from exactstream.step_log.segments import Segment

# Consumed items stay in memory for late checkpoints and for short rewinds.
_KEPT_ITEM_COUNT = 1 << 19

logger = logging.getLogger(__name__)


class LogReplica:
    """Runs one request at a time. Its caller repeats a request that has failed.

    Attributes:
        is_stale: Set if the chain may have further segments. `read_segments` clears it.
        error: That of the last request. Only a `StorageError` can be transient.
    """

    def __init__(
        self, store: LineageStore, submit_task: SubmitTask, submit_index_task: SubmitTask
    ) -> None:
        """`submit_index_task` has another queue, so that the index's requests delay no segment."""
        self.log: StepLog | None = None
        self.is_busy = self.is_stale = False
        self.error: BaseException | None = None
        self._store = store
        self._submit_task = submit_task
        self._submit_index_task = submit_index_task

    def load_log(self, *, item_number: int | None = None, step: int | None = None) -> None:
        task = partial(self._store.read_log, item_number=item_number, step=step)
        self._start_request(task, self._replace_log)

    def read_segments(self) -> None:
        assert self.log
        task = partial(self._store.read_segments, self.log.next_segment_number)
        self._start_request(task, self._add_read_segments)

    def follow_chain(self, item_number: int) -> None:
        """Keep the log in memory from a little before `item_number` on, which a leader extends."""
        if self.log and not self.error and self.log.start_item <= item_number <= self.log.head_item:
            self.release_items(item_number)
            self.read_segments()
        elif item_number or not self.log:
            self.load_log(item_number=item_number)
        else:
            self.read_segments()

    def append_segment(self, segment: Segment) -> None:
        """If another coordinator has taken its number, the log gets that one's segment."""
        assert self.log
        self._start_request(partial(self._store.append_segment, segment), self._add_appended)

    def discard_log(self) -> None:
        self.log = self.error = None

    def release_items(self, item_number: int) -> None:
        if self.log and (item_number := item_number - _KEPT_ITEM_COUNT) > self.log.start_item:
            self.log.release_items(min(item_number, self.log.head_item))

    def _replace_log(self, log: StepLog) -> None:
        self.log, self.is_stale = log, False

    def _add_appended(self, segment: Segment) -> None:
        assert self.log
        self.log.add_segment(segment)
        if segment.snapshot:
            self._submit_index_task(partial(self._store.index_snapshot, segment), lambda _: None)

    def _add_read_segments(self, segments: list[Segment]) -> None:
        assert self.log
        self.is_stale = False
        for segment in segments:
            self.log.add_segment(segment)

    def _start_request(self, task: Callable[[], Any], use_result: Callable[[Any], None]) -> None:
        assert not self.is_busy
        self.is_busy = True
        self._submit_task(task, partial(self._finish_request, use_result))

    def _finish_request(self, use_result: Callable[[Any], None], future: Future[Any]) -> None:
        had_error, self.is_busy, self.error = bool(self.error), False, None
        try:
            use_result(future.result())
        except Exception as error:
            self.error = error
            if isinstance(error, StorageError) and not had_error:
                logger.warning("A request for the step log failed, and is repeated: %s", error)
