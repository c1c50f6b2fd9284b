"""A started run's requests to its checkpoint location: commits, status and maintenance."""

import logging
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial

from exactstream.checkpoint.checkpoint_writer import CheckpointRequest
from exactstream.checkpoint.records import CheckpointEntry
from exactstream.checkpoint.resume.run_samples import write_run_samples
from exactstream.checkpoint.run_log import RunLog
from exactstream.checkpoint.status import RunStatus, write_run_status
from exactstream.coordination.coordinator.collector import CheckpointCollector, MergedCheckpoint
from exactstream.coordination.coordinator.commit_queue import CommitQueue
from exactstream.coordination.coordinator.commit_queue import SubmitTask as SubmitTask
from exactstream.coordination.messages import CheckpointKey
from exactstream.errors import CheckpointLocationLostError, RunSupersededError
from exactstream.order.state import Samples

logger = logging.getLogger(__name__)


class LogWriter:
    """Submits the requests, and calls `abort_run` if one shows that the run has lost its location.

    `submit_task` runs the methods of `run_log` that read or append records. `submit_maintenance`
    runs the writes that no commit should wait for.
    """

    def __init__(
        self,
        run_log: RunLog,
        submit_task: SubmitTask,
        submit_maintenance: SubmitTask,
        abort_run: Callable[[BaseException], None],
    ) -> None:
        self.run_log = run_log
        self.unfinished_status_count = 0  # Status writes and fence checks.
        self.stored_status_time = 0.0
        self._submit_task = submit_task
        self._submit_maintenance = submit_maintenance
        self._abort_run = abort_run
        self._fence_handlers: list[Callable[[bool], None]] = []
        self._samples: Samples = {}  # The last argument of `write_samples`.
        self.commits = CommitQueue(  # A coordinator process receives the log's methods later.
            lambda requests: run_log.commit_checkpoints(requests),
            submit_task,
            self._maintain_location,
        )

    def start_maintenance(self) -> None:
        self._maintain_location()
        self._submit_maintenance(self.run_log.write_early_tables, self._finish_maintenance)
        self._submit_maintenance(self.run_log.delete_row_caches, self._finish_maintenance)

    def commit_checkpoint(
        self,
        collector: CheckpointCollector,
        merged: MergedCheckpoint,
        position: tuple[str | None, int],
    ) -> None:
        """`position` has the checkpoint's lineage ID and item number."""
        state, metadata_json, chunks = merged.state, merged.metadata_json, merged.bad_row_chunks
        request = CheckpointRequest(state, metadata_json, chunks, *position)
        self.commits.add_checkpoint(merged.key, request, partial(self._finish_commit, collector))

    def write_status(self, status: RunStatus) -> None:
        self.unfinished_status_count += 1
        task = partial(write_run_status, self.run_log.store, status)
        self._submit_maintenance(task, partial(self._finish_status_write, status.time))

    def write_samples(self, samples: Samples, handle_success: Callable[[], None]) -> None:
        """Store `samples` if they have changed. The first write must succeed, or the run ends."""
        if samples != self._samples:
            finish_write = partial(self._finish_first_samples, handle_success)
            is_first, self._samples = not self._samples, samples
            task = partial(write_run_samples, self.run_log.store, self.run_log.run_number, samples)
            self._submit_maintenance(task, finish_write if is_first else self._finish_maintenance)

    def check_fence(self, handle_result: Callable[[bool], None] = lambda _: None) -> None:
        """Pass whether the run can still commit to `handle_result`.

        The check waits behind the submitted commits, so one that succeeds answers instead.
        """
        self._fence_handlers.append(handle_result)
        self.unfinished_status_count += 1
        self._submit_task(self.run_log.check_fence, self._finish_fence_check)

    def _finish_first_samples(
        self, handle_success: Callable[[], None], future: Future[None]
    ) -> None:
        if error := future.exception():
            self._abort_run(error)
        else:
            handle_success()

    def _finish_fence_check(self, future: Future[None]) -> None:
        self._finish_status(future)
        self._call_fence_handlers(future.exception() is None)

    def _call_fence_handlers(self, can_commit: bool) -> None:
        handlers, self._fence_handlers = self._fence_handlers, []
        for handle_result in handlers:
            handle_result(can_commit)

    def _finish_commit(
        self,
        collector: CheckpointCollector,
        key: CheckpointKey,
        result: CheckpointEntry | BaseException,
    ) -> None:
        if isinstance(result, CheckpointEntry):
            self._call_fence_handlers(True)
        if isinstance(result, RunSupersededError | CheckpointLocationLostError):
            self._abort_run(result)
        else:
            collector.report_commit(key, result)

    def _maintain_location(self) -> None:
        self._submit_task(self.run_log.maintain_location, self._finish_maintenance)

    def _finish_maintenance(self, future: Future[None]) -> None:
        error = future.exception()
        if isinstance(error, RunSupersededError | CheckpointLocationLostError):
            self._abort_run(error)
        elif error:
            logger.warning("Maintenance of the checkpoint location failed: %s", error)

    def _finish_status_write(self, status_time: float, future: Future[None]) -> None:
        if future.exception() is None:
            self.stored_status_time = status_time
        self._finish_status(future)

    def _finish_status(self, future: Future[None]) -> None:
        self.unfinished_status_count -= 1
        self._finish_maintenance(future)
