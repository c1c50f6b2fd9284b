"""Commits the checkpoints that have waited for an earlier commit together, with one record."""

from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any

from exactstream.checkpoint.checkpoint_writer import CheckpointRequest
from exactstream.checkpoint.records import MAX_METADATA_BYTES, CheckpointEntry
from exactstream.coordination.messages import CheckpointKey

# Runs blocking functions one at a time, in order. Each callback runs later, in the caller's thread.
SubmitTask = Callable[[Callable[[], Any], Callable[[Future[Any]], None]], None]
FinishCommit = Callable[[CheckpointKey, CheckpointEntry | BaseException], None]


class CommitQueue:
    """Calls `submit_maintenance` after submitting each commit. See journal/group-commit.md.

    Attributes:
        unfinished_count: The checkpoints without an outcome.
    """

    def __init__(
        self,
        commit_checkpoints: Callable[[list[CheckpointRequest]], list[CheckpointEntry]],
        submit_task: SubmitTask,
        submit_maintenance: Callable[[], None],
    ) -> None:
        self.unfinished_count = 0
        self._commit_checkpoints = commit_checkpoints
        self._submit_task = submit_task
        self._submit_maintenance = submit_maintenance
        self._waiting: deque[tuple[CheckpointKey, CheckpointRequest, FinishCommit]] = deque()

    def add_checkpoint(
        self, key: CheckpointKey, request: CheckpointRequest, finish_commit: FinishCommit
    ) -> None:
        self._waiting.append((key, request, finish_commit))
        self.unfinished_count += 1
        if self.unfinished_count == len(self._waiting):
            self.submit_checkpoints()

    def submit_checkpoints(self) -> None:
        """Submit all that wait, in records with at most the metadata that one may have."""
        while waiting := self._waiting:
            batch = [waiting.popleft()]
            free_bytes = MAX_METADATA_BYTES - len(batch[0][1].metadata_json)
            while waiting and (free_bytes := free_bytes - len(waiting[0][1].metadata_json)) >= 0:
                batch.append(waiting.popleft())
            task = partial(self._commit_checkpoints, [request for _, request, _ in batch])
            self._submit_task(task, partial(self._finish_batch, batch))
            self._submit_maintenance()

    def _finish_batch(
        self,
        batch: list[tuple[CheckpointKey, CheckpointRequest, FinishCommit]],
        future: Future[list[CheckpointEntry]],
    ) -> None:
        for index, (key, _, finish_commit) in enumerate(batch):
            self.unfinished_count -= 1
            finish_commit(key, future.exception() or future.result()[index])
        if self.unfinished_count == len(self._waiting):
            self.submit_checkpoints()
