"""What a worker of a run that is not elastic knows of its step log."""

import threading
from collections.abc import Callable

from msgspec.structs import replace

from exactstream.coordination.messages import LogProgress
from exactstream.errors import CheckpointError


class LogTracker:
    """The network thread updates it, and any other may wait."""

    def __init__(self) -> None:
        self._progress = LogProgress()
        self._error: Exception | None = None
        self._condition = threading.Condition()

    def set_progress(self, progress: LogProgress) -> None:
        with self._condition:
            self._progress = progress
            self._condition.notify_all()

    def end_waits(self, cause: str, error: Exception | None = None) -> None:
        """`error` has ended the run."""
        self._error = error
        self.set_progress(replace(self._progress, problem=self._progress.problem or cause))

    def wait_for_items(
        self, item_count: int, send_request: Callable[[], object], timeout_seconds: float
    ) -> LogProgress:
        """Return once `item_count` items of the run are durable, or raise `CheckpointError`."""

        def is_answered() -> bool:
            return item_count <= self._progress.item_count or self._progress.problem is not None

        if not is_answered():
            send_request()
        with self._condition:
            self._condition.wait_for(is_answered, timeout_seconds)
            progress = self._progress
        if progress.item_count < item_count:
            cause = progress.problem or (
                f"a rank has not reached that step, or the checkpoint location has not answered, "
                f"within checkpoint_seconds={timeout_seconds:g}"
            )
            raise self._error or CheckpointError(f"next_position is not in the step log: {cause}")
        return progress
