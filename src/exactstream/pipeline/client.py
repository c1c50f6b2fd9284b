"""The trainer's end of a pipeline that runs in a pipeline process."""

import math
import time
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import wait
from contextlib import suppress
from queue import Empty, SimpleQueue
from typing import Any

from exactstream.errors import TransformError, describe_error
from exactstream.ipc.child_process import ChildHandle
from exactstream.ipc.rpc import LinkClosedError
from exactstream.order.events import PlannerEvent, ProbeFailure, SequencerEvent
from exactstream.order.sequencer import Sequencer
from exactstream.order.state import JobState
from exactstream.pipeline.handle import PipelineHandle
from exactstream.pipeline.records import decode_record
from exactstream.pipeline.settings import PipelineSettings
from exactstream.pipeline.step_queue import (
    REQUIRED_STEP_COUNT,
    BatchStage,
    PipelineStatus,
    StepQueue,
)
from exactstream.threads import disable_wakeup_preemption, start_daemon_thread
from exactstream.transform.call_monitor import CallMonitor
from exactstream.transform.results import unpickle_result

# A refill holds the GIL for about 0.4 ms, plus 50 us for each step. The queue has the steps of this
# duration, and is refilled once half of them are consumed. See journal/event-driven-pipeline.md.
_DEPTH_SECONDS = 0.25
_MIN_DEPTH = 10
_MIN_STEP_SECONDS = 0.001
_MAX_BYTES = 4 << 20  # Pickled. A list of token IDs takes about 13 times as much in memory.
_REPLY_SECONDS = 0.2  # A paused pipeline process must not delay the report of its stall.


class ProcessClient(ABC):
    """Receives the messages of a pipeline process, and explains its exit.

    Args:
        forks: Those that run the transform for the process.
        monitor: That of `handle.calls`.
    """

    _main_cause: str | None = None

    def __init__(
        self, handle: PipelineHandle, forks: Sequence[ChildHandle], monitor: CallMonitor
    ) -> None:
        self._handle = handle
        self._monitor = monitor
        self._forks = forks
        self._has_link = True
        self._is_closed = False

    def set_main_cause(self, cause: str | None) -> None:
        self._main_cause = cause

    def get_status(self) -> PipelineStatus:
        return self._handle.read_status()

    def find_blocking_read(self) -> tuple[float, str] | None:
        read: tuple[float, str] | None = None
        with suppress(TimeoutError):
            read = self._handle.link.start_call("find_blocking_read").result(_REPLY_SECONDS)
        return read

    def transform_rows(self, source_index: int, epoch: int, row_ids: list[int]) -> list[Any]:
        call = self._handle.link.start_call("transform_rows", source_index, epoch, row_ids)
        while not wait([call], _REPLY_SECONDS).done:
            if self._is_closed or not self._has_link:
                raise TransformError(f"the pipeline ended before it transformed {row_ids=}")
        return list(map(unpickle_result, call.result()))

    def close(self) -> None:
        self._is_closed = True
        self._handle.close()

    def report_fork_exit(self, fork_index: int) -> str:
        """Fail the run, and return the result of `describe_exit`."""
        cause = self._forks[fork_index].describe_exit()
        self._report_exit(f"a child process exited with {cause}")
        return cause

    def _handle_link_error(self, error: Exception) -> None:
        self._has_link = False
        if self._is_closed:
            return
        if isinstance(error, LinkClosedError):
            self._report_exit(self._handle.describe_exit())
        else:
            self._report_failure(
                f"a message of the pipeline process caused {describe_error(error)}"
            )

    def _report_exit(self, message: str) -> None:
        rows = self._monitor.describe_calls()
        self._report_failure(f"{message} in the transform, at {rows}" if rows else message)

    @abstractmethod
    def _report_failure(self, message: str) -> None: ...


class PipelineClient(ProcessClient, StepQueue):
    """Keeps the next few of the steps in shared memory unpickled and collated, in a thread.

    `fail_run` receives the error if the process ends unexpectedly.
    """

    def __init__(
        self,
        handle: PipelineHandle,
        settings: PipelineSettings,
        state: JobState,
        stage: BatchStage,
        forks: Sequence[ChildHandle],
        monitor: CallMonitor,
        send_event: Callable[[SequencerEvent], None],
        fail_run: Callable[[Exception], None],
    ) -> None:
        split_ids = settings.list_split_ids(state.split_count)
        sequencer = Sequencer(settings.job, state, split_ids, lambda _: None)
        StepQueue.__init__(self, settings, state, sequencer.start, stage)
        ProcessClient.__init__(self, handle, forks, monitor)
        self.send_event = send_event
        self.fail_run = fail_run
        self._wakeups: SimpleQueue[None] = SimpleQueue()
        self._record_sizes: deque[int] = deque()  # Of the unpickled steps.
        self._demanded_step_count = 0
        self._release_counts = (0, 0)  # The last result of `_choose_release_counts`.
        start_daemon_thread("prefetch", self._run)
        handle.link.start_receiving(self, self._handle_link_error)

    def describe_main_cause(self) -> str | None:
        return self._main_cause

    def close(self) -> None:
        self._is_closed = True
        StepQueue.close(self)
        self.wake_refill_thread()
        ProcessClient.close(self)

    # The messages of the process, besides `send_event`, `fail_run` and `report_read_timeout`.

    def wake_refill_thread(self) -> None:
        if self._wakeups.empty():
            self._wakeups.put(None)

    def _report_failure(self, message: str) -> None:
        # Another replica's process also exits if that replica has been refused. The coordinator
        # answers the event with the run's first error.
        if self._handle.process:
            self.fail_run(TransformError(message))
        self.send_event(ProbeFailure(TransformError.__name__, message))

    def _demand_steps(self, step_count: int) -> None:
        self._demanded_step_count = step_count
        self._handle.link.send_message("demand_steps", step_count)
        self.wake_refill_thread()

    def _forward_event(self, event: PlannerEvent) -> None:
        self._handle.link.send_message("handle_event", event)

    def _run(self) -> None:
        disable_wakeup_preemption()
        has_more_steps = True
        while not self._is_closed:
            taken_count = self._start_refill()
            depth = _MIN_DEPTH + _DEPTH_SECONDS / max(self._timer.step_seconds, _MIN_STEP_SECONDS)
            try:
                has_more_steps = has_more_steps and self._unpickle_steps(taken_count, depth)
            except BaseException as error:
                has_more_steps = False
                self.end_steps(error)
            self._release_steps(taken_count, has_more_steps)
            seconds = max(0, self._get_wake_time() - time.monotonic())
            with suppress(Empty):
                self._wakeups.get(timeout=seconds if seconds < math.inf else None)

    def _unpickle_steps(self, taken_count: int, depth: float) -> bool:
        """Add the written steps until `depth` are queued. Return False after the last step."""
        while len(self._record_sizes) > self._added_step_count - taken_count:
            self._record_sizes.popleft()
        byte_count = sum(self._record_sizes)
        while not self._is_closed:
            is_full = len(self._record_sizes) >= depth or byte_count > _MAX_BYTES
            if is_full and not self._needs_step(taken_count):
                break
            if (record := self._handle.records.read_record()) is None:
                break
            if (entry := decode_record(record)) is None:
                self.end_steps(None)
                return False
            self._record_sizes.append(len(record))
            byte_count += len(record)
            self.add_step(entry)
        return True

    def _needs_step(self, taken_count: int) -> bool:
        required_count = max(taken_count + REQUIRED_STEP_COUNT, self._demanded_step_count)
        return self._added_step_count < required_count

    def _release_steps(self, taken_count: int, has_more_steps: bool) -> None:
        """Report `taken_count` if necessary, and schedule the next refill."""
        step_count = self._added_step_count - taken_count
        needs_step = has_more_steps and self._needs_step(taken_count)
        if needs_step or taken_count >= self._release_counts[0]:
            self._release_counts = self._choose_release_counts(taken_count)
            awaited_record = self._added_step_count if needs_step else None
            self._handle.link.send_message("release_steps", taken_count, awaited_record)
        due_count, max_count = self._release_counts
        self._timer.schedule_refill(
            min(due_count, taken_count + max(1, step_count // 2)),
            min(max_count, taken_count + step_count - 1),
        )
