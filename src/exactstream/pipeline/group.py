"""The pipelines of an elastic worker's ownerships, in the trainer or in a pipeline process."""

import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from math import inf
from typing import Any

from exactstream.ipc.rpc import copy_error
from exactstream.order.events import PlannerEvent
from exactstream.order.state import JobState
from exactstream.pipeline.hung_reads import HungReadCheck
from exactstream.pipeline.pipeline import Pipeline
from exactstream.pipeline.records import encode_step
from exactstream.pipeline.row_requests import transform_requested_rows
from exactstream.pipeline.settings import OwnerWindow, PipelineSettings, create_owner_settings
from exactstream.pipeline.step_queue import PipelineFailure, PipelineStatus, PrefetchedStep
from exactstream.threads import DaemonThreadPool
from exactstream.transform.executor import TransformPool

# Of the built steps. Each refill costs a report, and a confirmation for all other owners.
_REFILL_SHARE = 1 / 8
_NO_WINDOW = OwnerWindow(0, 0, 0, -1)


class PipelineGroup:
    """Runs pipelines that share the indexes, the transform, the read threads and the limits.

    One thread at a time starts and stops them. Each is named by its ownership number.

    Args:
        send_output: Receives a number with an event, a `PipelineFailure` or a list of due steps.
        report_status: Is called after `measure_status` has changed.
        encodes_steps: Whether a step is a record of `encode_step`, and no `PrefetchedStep`.
    """

    settings: PipelineSettings
    _state: JobState

    def __init__(
        self,
        pool: TransformPool | None,
        request_count: int,
        send_output: Callable[[int, Any], None],
        report_status: Callable[[], None] = lambda: None,
        *,
        encodes_steps: bool = False,
    ) -> None:
        self.pool = pool
        self.read_threads = DaemonThreadPool(request_count, "read", shrinks=True)
        self.send_output = send_output
        self.report_status = report_status
        self.encodes_steps = encodes_steps
        self._pipelines: dict[int, _OwnerPipeline] = {}
        self._reread_byte_count = 0  # Of the stopped pipelines.

    def set_sources(self, settings: PipelineSettings, state: JobState) -> None:
        """`settings` has the indexes of `state`, which may be any state of the lineage."""
        self.settings, self._state = settings, state

    def start_pipeline(
        self,
        number: int,
        split_ids: list[int],
        state: JobState,
        start_item: int,
        starting_count: int,
    ) -> None:
        try:
            settings = create_owner_settings(self.settings, split_ids, start_item, starting_count)
            self._pipelines[number] = _OwnerPipeline(self, number, settings, state)
            self.divide_limits()
        except Exception as error:
            self.send_output(number, PipelineFailure(start_item, copy_error(error)))

    def handle_event(self, number: int, event: PlannerEvent) -> None:
        if pipeline := self._pipelines.get(number):
            pipeline.handle_event(event)

    def set_window(self, number: int, window: OwnerWindow) -> None:
        if pipeline := self._pipelines.get(number):
            pipeline.set_window(window)

    def stop_pipeline(self, number: int) -> None:
        if pipeline := self._pipelines.pop(number, None):
            self._reread_byte_count += pipeline.status.reread_byte_count
            pipeline.stop()
            self.divide_limits()

    def divide_limits(self) -> None:
        """Divide the worker's limits among the pipelines that read, by their numbers of splits."""
        pipelines = [p for p in list(self._pipelines.values()) if not p.has_ended]
        split_count = sum(pipeline.split_count for pipeline in pipelines)
        for pipeline in pipelines:
            pipeline.limit_share = pipeline.split_count / split_count

    def transform_rows(self, source_index: int, epoch: int, row_ids: list[int]) -> list[Any]:
        arguments = (self.settings, self._state, self.pool, source_index, epoch, row_ids)
        return transform_requested_rows(*arguments)

    def find_blocking_read(self) -> tuple[float, str] | None:
        pipelines = list(self._pipelines.values())  # They share their stores.
        return pipelines[0].find_blocking_read() if pipelines else None

    def measure_status(self) -> PipelineStatus:
        """The items and bytes are those that no consumer has taken."""
        statuses = [pipeline.status for pipeline in list(self._pipelines.values())]
        total = PipelineStatus(*map(sum, zip(*statuses, strict=True)))
        return total._replace(reread_byte_count=total.reread_byte_count + self._reread_byte_count)

    def close(self) -> None:
        for number in list(self._pipelines):
            self.stop_pipeline(number)
        self.read_threads.close()


class _OwnerPipeline(Pipeline):
    """Is its own `PipelineOutput`, which holds each step until the window reaches it."""

    def __init__(
        self, group: PipelineGroup, number: int, settings: PipelineSettings, state: JobState
    ) -> None:
        self._send_output = partial(group.send_output, number)
        super().__init__(settings, state, group.pool, self._send_output, group.read_threads)
        self.split_count = len(settings.list_split_ids(state.split_count))
        self.limit_share = 1.0
        self.has_ended = False
        self.status = PipelineStatus()
        self._group = group
        self._hung_reads = HungReadCheck(settings.indexes.values())
        self._lock = threading.Lock()
        self._batch_size = max(settings.job.batch_sizes)
        self._built_item = self.boundary.item_number
        self._window = self._refill_window = _NO_WINDOW
        self._held_steps: deque[tuple[int, int, Any]] = deque()  # With their ranges of items.
        self._totals: deque[tuple[int, int, int]] = deque([(self._built_item, 0, 0)])
        self._starvation_time = time.monotonic()  # Infinite while no consumer can be waiting.

    def set_window(self, window: OwnerWindow) -> None:
        with self._lock:
            self._window, last = window, self._refill_window
            self._send_due_steps()
        spare_count = self._built_item - window.offer_stop_item - self._batch_size
        is_early = 0 <= window.consumed_item - last.consumed_item < _REFILL_SHARE * spare_count
        if not is_early or window.stop_item != last.stop_item:
            self._refill_window = window
            self.wake_thread()
        if last is _NO_WINDOW:
            self.start(self)

    def stop(self) -> None:
        super().stop()
        with self._lock:
            self._held_steps.clear()

    def _can_answer_samples(self) -> bool:
        """The leader uses no item of a worker that has yet to pass them, so they come first."""
        return True

    def _has_more_steps(self) -> bool:
        return self._built_item < self._window.stop_item and super()._has_more_steps()

    def _check_hung_reads(self) -> None:
        seconds = (now := time.monotonic()) - self._starvation_time
        if error := self._hung_reads.find_error(seconds, self.find_blocking_read):
            self.report_read_timeout(error, now)

    def _advance_rounds(self, now: float) -> None:
        window, steps = self._refill_window, self._unreleased_steps
        while steps and steps[0][0].item_number <= window.consumed_item:
            self._release_step()
        self._scheduler.set_limit_share(self.limit_share)
        self._scheduler.follow_window(window, now)

    def _send_due_steps(self) -> None:
        window, held, steps = self._window, self._held_steps, []
        while held and window.is_due(held[0][0]):
            if (entry := held.popleft())[1] > window.released_item:
                steps.append(entry[2])
        if steps:
            self._send_output(steps)
        awaited_item = window.consumed_item + window.step_item_count
        is_starved = self._built_item < awaited_item + self._batch_size
        self._starvation_time = min(self._starvation_time, time.monotonic()) if is_starved else inf

    # The methods of `PipelineOutput`.

    def add_step(self, entry: PrefetchedStep) -> None:
        start_item, stop_item = self._built_item, entry.step.boundary.item_number
        value = b"".join(encode_step(entry)) if self._group.encodes_steps else entry
        self._totals.append((stop_item, entry.totals.item_count, entry.totals.byte_count))
        with self._lock:
            self._built_item = stop_item
            if stop_item > start_item:
                self._held_steps.append((start_item, stop_item, value))
                self._send_due_steps()

    def end_steps(self, error: BaseException | None) -> None:
        self.has_ended = True
        self._group.divide_limits()
        if error:
            self._send_output(PipelineFailure(self._built_item, copy_error(error)))

    def set_status(self, status: PipelineStatus) -> None:
        with suppress(IndexError):
            while self._totals[1][0] <= self._window.consumed_item:
                self._totals.popleft()
        _, item_count, byte_count = self._totals[0]
        self.status = status._replace(
            item_count=status.item_count - item_count, byte_count=status.byte_count - byte_count
        )
        self._group.report_status()

    def check_consumer(self) -> float:
        return inf

    def report_read_timeout(self, error: Exception, start_time: float) -> None:
        """Until a consumer waits for the read, the store may recover in time."""
        if self._starvation_time <= start_time:
            self._send_output(PipelineFailure(self._built_item, copy_error(error)))
