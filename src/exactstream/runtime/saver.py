"""A worker's side of `save_checkpoint`: from the call to the resolved future."""

import logging
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, wait
from dataclasses import dataclass
from functools import partial
from queue import SimpleQueue
from typing import Any, Protocol

from exactstream.checkpoint.bad_rows import encode_bad_rows
from exactstream.checkpoint.records import Checkpoint, CheckpointEntry
from exactstream.coordination.messages import CheckpointKey, CursorReport, DependencyResult
from exactstream.errors import (
    CheckpointError,
    CheckpointOutcomeUnknownError,
    ConfigurationError,
    format_message,
)
from exactstream.order.state import BadRow
from exactstream.order.steps import Step, StepBoundary
from exactstream.pipeline.step_queue import ResumeBlocks
from exactstream.threads import DaemonThreadPool, disable_wakeup_preemption, start_daemon_thread

_MAX_CONSECUTIVE_FAILURES = 3
# Two commits save them all, before the checkpoint of a preemption. A store that keeps up with fast
# steps may have the second count pending, as long as none has been for `_MAX_PENDING_SECONDS`.
_MAX_PENDING_COUNTS = (64, 256)
_MAX_PENDING_SECONDS = 2.0
_REPORT_POLL_SECONDS = 0.001
_RESUME_BLOCKS_COUNT = 32  # A pipeline sends up to 12 ahead of the consumer.

logger = logging.getLogger(__name__)


class _ObservableFuture(Future[Checkpoint]):
    """Remembers whether anyone has seen its outcome."""

    def __init__(self) -> None:
        super().__init__()
        self.is_observed = False
        self.set_running_or_notify_cancel()  # One rank cannot cancel a collective operation.

    def add_done_callback(self, callback: Callable[[Future[Checkpoint]], object]) -> None:
        def run_callback(future: Future[Checkpoint]) -> None:
            try:
                callback(future)
            except BaseException:  # `Future` would pass a `SystemExit` on to the saver.
                logger.exception("A checkpoint's callback raised")

        super().add_done_callback(callback if self.done() else run_callback)

    def result(self, timeout: float | None = None) -> Checkpoint:
        self.exception(timeout)
        return super().result()

    def exception(self, timeout: float | None = None) -> BaseException | None:
        error = super().exception(timeout)
        self.is_observed = True
        return error


class ReportSender(Protocol):
    """A run or a group. Keys and the order of checkpoints start anew with each."""

    def send_report(self, report: CursorReport) -> None: ...

    def send_dependency_result(self, result: DependencyResult) -> None: ...


_RequestKey = tuple[ReportSender, CheckpointKey]


@dataclass(slots=True)
class _SaveRequest:
    sender: ReportSender
    boundary: StepBoundary
    boundary_reference: object  # Held until the outcome. See `BoundaryReferences`.
    metadata_json: str
    commit_after: Future[Any] | None
    start_time: float
    future: _ObservableFuture
    is_reported: bool = False


def _get_sort_key(boundary: StepBoundary) -> tuple[int, int, int]:
    """An epoch without a step moves the boundary to a later phase, at the same `step`."""
    return (
        boundary.step,
        -1 if boundary.phase_index is None else boundary.phase_index,
        boundary.slot,
    )


def _check_order(previous: StepBoundary, boundary: StepBoundary) -> None:
    if boundary.step < previous.step:
        raise ConfigurationError(
            f"after_batch ends at step {boundary.step}, before the previous checkpoint at "
            f"step {previous.step}"
        )


class CheckpointSaver:
    """Reports checkpoints in call order, from a thread of its own.

    That thread gives each request its key and bad rows, because a signal handler can raise anywhere
    in the consumer's thread. A request is either queued whole or not at all.
    """

    def __init__(self, commit_after_seconds: float) -> None:
        self.saved_count = 0
        self.failed_count = 0
        self.last_latency_seconds: float | None = None
        self.resume_blocks: deque[ResumeBlocks] = deque(maxlen=_RESUME_BLOCKS_COUNT)
        self._commit_after_seconds = commit_after_seconds
        self._bad_rows: deque[tuple[tuple[int, int, int], list[BadRow]]] = deque()
        self._requests: dict[_RequestKey, _SaveRequest] = {}
        self._last_request: _SaveRequest | None = None
        self._last_report: tuple[_RequestKey, StepBoundary] | None = None
        self._recent_requests: deque[_SaveRequest] = deque()  # From the oldest pending one on.
        # Outcomes are counted in call order, although a refusal can overtake an earlier commit.
        self._uncounted_outcomes: dict[_RequestKey, CheckpointEntry | Exception | None] = {}
        self._consecutive_failures: list[Exception] = []
        self._report_error: CheckpointError | None = None
        self._unreported_requests: SimpleQueue[_SaveRequest | None] = SimpleQueue()
        self._spare_futures: list[_ObservableFuture] = []  # The report thread creates them ahead.
        # The futures' callbacks are user code, which must not block the network thread.
        self._callback_thread = DaemonThreadPool(1, "callback")
        self._callback_thread_id = 0
        self._callbacks_finished = threading.Event()

    def start_threads(self) -> None:
        """Python 3.12 cannot start them on demand once the loader is closing at exit."""
        start_daemon_thread("report", self._report_all)
        self._callback_thread_id = self._callback_thread.submit_task(threading.get_ident).result()

    def record_step(self, step: Step) -> None:
        if step.bad_rows:
            self._bad_rows.append((_get_sort_key(step.boundary), step.bad_rows))

    def save_checkpoint(
        self,
        sender: ReportSender,
        boundary: StepBoundary,
        reference: object,
        metadata_json: str,
        commit_after: Future[Any] | None,
    ) -> Future[Checkpoint]:
        if commit_after is not None and not isinstance(commit_after, Future):
            raise ConfigurationError(
                f"commit_after must be a concurrent.futures.Future, got {type(commit_after)}"
            )
        if self._last_request and self._last_request.sender is sender:
            _check_order(self._last_request.boundary, boundary)
        self._limit_pending_requests()
        future = self._spare_futures.pop() if self._spare_futures else _ObservableFuture()
        request = _SaveRequest(
            sender, boundary, reference, metadata_json, commit_after, time.monotonic(), future
        )
        self._unreported_requests.put(request)  # First: only a queued request gets an outcome.
        self._last_request = request
        self._recent_requests.append(request)
        return future

    def finish_checkpoint(
        self,
        sender: ReportSender,
        key: CheckpointKey,
        result: CheckpointEntry | Exception,
        *,
        is_counted: bool = True,
    ) -> None:
        """`is_counted` says whether a failure adds to those in a row that end the iteration."""
        task = partial(self._resolve_request, (sender, key), result, is_counted)
        self._callback_thread.submit_task(task)

    def check_failures(self) -> None:
        """Raise `CheckpointError` if the job should not go on without saving checkpoints."""
        if self._report_error:
            raise self._report_error
        if len(failures := self._consecutive_failures) >= _MAX_CONSECUTIVE_FAILURES:
            if not isinstance(failures[-1], CheckpointError):
                raise failures[-1]  # It is about to fail the run, as `RunSupersededError` does.
            raise CheckpointError(
                f"{_MAX_CONSECUTIVE_FAILURES} checkpoints in a row failed; the last: {failures[-1]}"
            )

    def wait_for_reports(self, check_running: Callable[[], None]) -> None:
        """Return once the sender has the report of every call."""
        while (request := self._last_request) and not request.is_reported:
            check_running()
            time.sleep(_REPORT_POLL_SECONDS)

    def wait_for_outcomes(self, timeout_seconds: float | None) -> BaseException | None:
        """Wait for all checkpoints. Return the last one's error if nobody has seen it."""
        wait([request.future for request in list(self._recent_requests)], timeout_seconds)
        if (request := self._last_request) is None or request.future.is_observed:
            return None
        if request.future.done():
            return request.future.exception()
        return CheckpointOutcomeUnknownError(
            f"the checkpoint at step {request.boundary.step} may or may not be saved: the loader "
            "was closed during an exception. Wait for the checkpoint's future before close()"
        )

    def wait_for_callbacks(self, timeout_seconds: float | None) -> None:
        """After `close`, wait for the futures' callbacks, which the process's exit would abort."""
        if self._last_request and threading.get_ident() != self._callback_thread_id:
            self._callbacks_finished.wait(timeout_seconds or self._commit_after_seconds)

    def close(self) -> None:
        """End the threads after their queued tasks, which resolve the remaining futures."""
        self._unreported_requests.put(None)

    def _limit_pending_requests(self) -> None:
        requests, overdue_time = self._recent_requests, time.monotonic() - _MAX_PENDING_SECONDS
        while requests:
            if not (oldest := requests[0]).future.done():
                if len(requests) < _MAX_PENDING_COUNTS[oldest.start_time > overdue_time]:
                    return
                wait([oldest.future])
            requests.popleft()

    def _abandon_requests(self) -> None:
        for key in list(self._requests):
            error = CheckpointError(f"the loader closed before it reported step {key[1][0]}")
            self._resolve_request(key, error, True)
        self._callback_thread.close()
        self._callbacks_finished.set()

    def _report_all(self) -> None:
        disable_wakeup_preemption()
        while request := self._unreported_requests.get():
            self._report_checkpoint(request)
            request.is_reported = True
            if not self._spare_futures:
                self._spare_futures.append(_ObservableFuture())
        self._callback_thread.submit_task(self._abandon_requests)

    def _register_request(self, request: _SaveRequest) -> CheckpointKey:
        key = (request.boundary.step, 0)
        if self._last_report and self._last_report[0][0] is request.sender:
            (_, (last_step, last_repeat)), last_boundary = self._last_report
            _check_order(last_boundary, request.boundary)
            if request.boundary.step == last_step:  # No batch lies between the two boundaries.
                key = (last_step, last_repeat + 1)
                request.boundary = max(request.boundary, last_boundary, key=_get_sort_key)
        request_key = (request.sender, key)
        self._last_report = request_key, request.boundary
        self._requests[request_key], self._uncounted_outcomes[request_key] = request, None
        return key

    def _report_checkpoint(self, request: _SaveRequest) -> None:
        try:
            key = self._register_request(request)
        except ConfigurationError as error:  # An interrupted call has queued a later checkpoint.
            self._callback_thread.submit_task(partial(request.future.set_exception, error))
            return
        try:
            if self._report_error:
                raise self._report_error
            request.sender.send_report(self._create_report(key, request))
            if request.commit_after:
                callback = partial(self._report_dependency, request.sender, key)
                request.commit_after.add_done_callback(callback)
        except BaseException as error:
            # A later checkpoint would lack this one's bad rows, so none may be reported.
            failure = CheckpointError(f"step {key[0]} could not be reported: {error!r}")
            self._report_error = self._report_error or failure
            self.finish_checkpoint(request.sender, key, failure)

    def _create_report(self, key: CheckpointKey, request: _SaveRequest) -> CursorReport:
        boundary, entries = request.boundary, self.resume_blocks.copy()
        bad_rows = []
        while self._bad_rows and self._bad_rows[0][0] <= _get_sort_key(boundary):
            bad_rows += self._bad_rows.popleft()[1]
        return CursorReport(
            key,
            boundary.slot,
            boundary.phase_index,
            boundary.cursors.list_cursors(),
            encode_bad_rows(bad_rows),
            request.metadata_json,
            request.commit_after is not None,
            boundary.filtered_row_counts,
            next((e.blocks for e in reversed(entries) if e.step <= boundary.step), {}),
            boundary.sequence_checksum,
            boundary.item_number,
        )

    def _report_dependency(
        self, sender: ReportSender, key: CheckpointKey, commit_after: Future[Any]
    ) -> None:
        refusal = None
        if commit_after.cancelled():
            refusal = "commit_after was cancelled"
        elif (error := commit_after.exception()) is not None:
            message = format_message(error)[:1000]
            refusal = f"commit_after failed with {type(error).__name__}: {message}"
        sender.send_dependency_result(DependencyResult(key, refusal))

    def _resolve_request(
        self, key: _RequestKey, result: CheckpointEntry | Exception, is_counted: bool
    ) -> None:
        request = self._requests.pop(key)
        request.boundary_reference = None
        self._uncounted_outcomes[key] = result
        if isinstance(result, Exception) and not is_counted:
            del self._uncounted_outcomes[key]
        self._count_outcomes()
        if isinstance(result, CheckpointEntry):
            self.saved_count += 1
            self.last_latency_seconds = time.monotonic() - request.start_time
            logger.info("Saved checkpoint %s at step %d", result.checkpoint_id, result.step)
            request.future.set_result(result.to_checkpoint())
        else:
            self.failed_count += 1
            logger.warning("A checkpoint failed: %s", result)
            request.future.set_exception(result)

    def _count_outcomes(self) -> None:
        for oldest_key, outcome in self._uncounted_outcomes.copy().items():
            if outcome is None:
                break
            del self._uncounted_outcomes[oldest_key]
            if isinstance(outcome, Exception):
                self._consecutive_failures.append(outcome)
            else:
                self._consecutive_failures = []
