"""A worker's checkpoints, from their report to their outcome."""

import math
from collections.abc import Callable

from exactstream.checkpoint.records import CheckpointEntry
from exactstream.coordination.messages import (
    CheckpointKey,
    CheckpointOutcome,
    CursorReport,
    DependencyResult,
)
from exactstream.errors import CheckpointOutcomeUnknownError
from exactstream.options import TimeoutOptions


class PendingReports:
    """Calls `finish_checkpoint` exactly once for each report.

    Attributes:
        progress_time: When the coordinator last committed, or waited for a `commit_after` future.
    """

    def __init__(
        self,
        send_message: Callable[[CursorReport | DependencyResult], object],
        timeouts: TimeoutOptions,
        finish_checkpoint: Callable[[CheckpointKey, CheckpointEntry | Exception], None],
    ) -> None:
        self.progress_time = -math.inf
        self._send_message = send_message
        self._timeouts = timeouts
        self._finish_checkpoint = finish_checkpoint
        self._report_times: dict[CheckpointKey, float] = {}
        # For each unfinished `commit_after` future, the start of its timeout.
        self._dependency_times: dict[CheckpointKey, float] = {}

    @property
    def is_empty(self) -> bool:
        return not self._report_times

    def send_report(self, report: CursorReport, now: float) -> None:
        self._report_times[report.key] = now
        if report.has_dependency:
            self._dependency_times[report.key] = now
        self._send_message(report)

    def send_dependency_result(self, result: DependencyResult, now: float) -> None:
        if result.key in self._dependency_times:
            del self._dependency_times[result.key]
            self._report_times[result.key] = now
            self._send_message(result)
            if result.refusal is None:  # Later model saves may have been queued behind this one.
                self._dependency_times |= {k: now for k in self._dependency_times if k > result.key}

    def handle_outcome(self, outcome: CheckpointOutcome, now: float) -> None:
        if outcome.entry:
            self.progress_time = now
        result = outcome.error.to_error() if outcome.error else outcome.entry
        if result and outcome.key in self._report_times:
            self._finish_report(outcome.key, result)

    def refuse_all(self, error: Exception) -> None:
        for key in list(self._report_times):
            self._finish_report(key, error)

    def withdraw_dependent(self, error: Exception) -> None:
        """Refuse the checkpoints with an unfinished `commit_after`, and tell the coordinator."""
        for key in list(self._dependency_times):
            self._send_message(DependencyResult(key, str(error)))
            self._finish_report(key, error)

    def abandon_committable(self, cause: str, cutoff_time: float = math.inf) -> None:
        """Stop waiting for the checkpoints that need nothing more from this worker."""
        for key, report_time in list(self._report_times.items()):
            if report_time < cutoff_time and key not in self._dependency_times:
                message = f"the checkpoint at step {key[0]} may or may not be saved: {cause}"
                self._finish_report(key, CheckpointOutcomeUnknownError(message))

    def check_timers(self, now: float) -> None:
        limit = self._timeouts.commit_after_seconds
        for key, start_time in sorted(self._dependency_times.items()):
            if now - start_time > limit:
                refusal = f"commit_after took over commit_after_seconds={limit:g}"
                self.send_dependency_result(DependencyResult(key, refusal), now)
        # A coordinator whose file system hangs still answers heartbeats.
        limit = self._timeouts.checkpoint_seconds + self._timeouts.peer_seconds
        if now - self.progress_time > limit:
            name = "checkpoint_seconds + peer_seconds"
            cause = f"rank 0 did not finish writing it within {name}={limit:g}"
            self.abandon_committable(cause, now - limit)

    def _finish_report(self, key: CheckpointKey, result: CheckpointEntry | Exception) -> None:
        del self._report_times[key]
        self._dependency_times.pop(key, None)
        self._finish_checkpoint(key, result)
