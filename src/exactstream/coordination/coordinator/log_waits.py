"""The checkpoints and workers of a run that wait for its step log."""

from collections import deque
from collections.abc import Callable

from exactstream.coordination.coordinator.collector import MergedCheckpoint
from exactstream.coordination.coordinator.step_log_writer import StepLogWriter
from exactstream.coordination.messages import LogProgress
from exactstream.errors import TransformError, format_message


class LogWaits:
    """Has `writer` store the awaited items. A commit waits only for its requests, not for reports.

    Attributes:
        checkpoints: Those that are merged and not yet passed to `commit_checkpoint`.
        requested_counts: The `PositionRequest.item_count` of each waiting worker.
    """

    def __init__(
        self,
        writer: StepLogWriter,
        commit_checkpoint: Callable[[MergedCheckpoint, tuple[str | None, int]], None],
        send_progress: Callable[[int, LogProgress], None],
    ) -> None:
        self.writer = writer
        self.checkpoints: deque[MergedCheckpoint] = deque()
        self.requested_counts: dict[int, int] = {}
        self._commit_checkpoint = commit_checkpoint
        self._send_progress = send_progress
        self._min_requested_count: int | None = None

    def add_request(self, worker: int, item_count: int) -> None:
        self.requested_counts[worker] = item_count
        self._min_requested_count = min(item_count, self._min_requested_count or item_count)

    def advance(self, now: float, *, is_timer: bool) -> None:
        """Raise `TransformError`, and drop the checkpoints, if the run contradicts the log."""
        writer, checkpoints, count = self.writer, self.checkpoints, self._min_requested_count
        if checkpoints:
            count = max(count or 0, checkpoints[-1].item_count)
        elif count is None and not (is_timer or writer.is_closing):
            return
        try:
            writer.advance(now, count)
        except TransformError:
            checkpoints.clear()
            raise
        while checkpoints and not (
            writer.is_busy and not writer.has_items(checkpoints[0].item_count)
        ):
            self._commit_next()
        if (count := self._min_requested_count) and (writer.error or writer.has_items(count)):
            self._answer_requests()

    def commit_checkpoints(self) -> None:
        """End their waits, because the run ends."""
        while self.checkpoints:
            self._commit_next()

    def create_progress(self) -> LogProgress:
        writer = self.writer
        problem = format_message(writer.error) if writer.error else None
        if not (writer.log and writer.lineage):
            return LogProgress(problem=problem)
        lineage = writer.lineage
        return LogProgress(lineage.lineage_id, lineage.item_number, writer.logged_count, problem)

    def _commit_next(self) -> None:
        merged = self.checkpoints.popleft()
        self._commit_checkpoint(merged, self.writer.find_position(merged.item_count))

    def _answer_requests(self) -> None:
        progress = self.create_progress()
        for worker, count in list(self.requested_counts.items()):
            if progress.problem or count <= progress.item_count:
                del self.requested_counts[worker]
                self._send_progress(worker, progress)
        self._min_requested_count = min(self.requested_counts.values(), default=None)
