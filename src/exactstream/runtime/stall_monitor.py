"""Finds out what delays this worker's steps. See journal/stall-causes.md."""

import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Sequence
from typing import NamedTuple

from exactstream.metrics import Stall, StallCause
from exactstream.pipeline.step_queue import UNPUBLISHED_SECONDS
from exactstream.runtime.activity_meter import read_thread_stack
from exactstream.runtime.delivery_counters import DeliveryCounters
from exactstream.runtime.lifecycle import RunLifecycle
from exactstream.runtime.static.delivery import StepDelivery
from exactstream.threads import start_daemon_thread
from exactstream.transform.call_monitor import CallMonitor

# A worker is stalled once it has spent `_MIN_WAIT_SECONDS` of the last `_WINDOW_SECONDS` in next().
_MIN_WAIT_SECONDS = 1.0
_WINDOW_SECONDS = 4.0
# The training code is stalled once a step has taken twice the mean duration plus this margin.
_TRAINING_MARGIN_SECONDS = 2.5
_STARTUP_SECONDS = 60.0  # Allowed for imports before the first batch, and for compilation after it.
_SAMPLE_COUNT = 9
_SAMPLE_INTERVAL_SECONDS = 0.08
_STACK_FRAME_COUNT = 3


class StallSample(NamedTuple):
    time: float
    cause: StallCause
    read: tuple[float, str] | None = None


TakeSample = Callable[[Sequence[CallMonitor]], StallSample | None]


class StallMonitor:
    """Compares counters at each timer check. Only during a stall does it sample the pipeline.

    Attributes:
        stall: This worker's own observation, from which the coordinator derives the job's.
    """

    def __init__(
        self, delivery: DeliveryCounters, lifecycle: RunLifecycle, take_sample: TakeSample
    ) -> None:
        self._take_sample = take_sample
        self.stall: Stall | None = None
        self._delivery = delivery
        self._lifecycle = lifecycle
        self._wait_history: deque[tuple[float, float]] = deque()  # Times, with the total wait.
        self._wait_start_time: float | None = None
        self._sampler: threading.Thread | None = None
        self._samples: list[StallSample] = []
        self._last_rows = ""  # Those that the transform was last seen at.
        self._sampled_stall: Stall | None = None

    def update_stall(self, monitors: Sequence[CallMonitor], *, is_awaited: bool = False) -> None:
        """The network thread calls this periodically. With `is_awaited`, others wait for it."""
        delivery, history, now = self._delivery, self._wait_history, time.monotonic()
        history.append((now, delivery.stall_seconds))
        while history[0][0] < now - _WINDOW_SECONDS:
            history.popleft()
        wait_seconds = max(history[-1][1] - history[0][1], delivery.current_wait_seconds)
        if (wait_seconds < _MIN_WAIT_SECONDS and not is_awaited) or not self._lifecycle.is_running:
            self._wait_start_time = self._sampled_stall = None
            self._last_rows = ""
        elif not (self._sampler and self._sampler.is_alive()):
            self._wait_start_time = self._wait_start_time or now - wait_seconds
            self._sampler = start_daemon_thread(
                "stall", self._sample_pipeline, monitors, self._wait_start_time
            )
        self.stall = self._find_training_stall(now) or self._sampled_stall

    def _find_training_stall(self, now: float) -> Stall | None:
        delivery = self._delivery
        if not (self._lifecycle.is_running and (start_time := delivery.training_start_time)):
            return None
        mean_seconds = delivery.mean_training_seconds
        limit = 2 * mean_seconds + _TRAINING_MARGIN_SECONDS if mean_seconds else _STARTUP_SECONDS
        if now - start_time < limit:
            return None
        stack = read_thread_stack(delivery.consumer_thread_id, _STACK_FRAME_COUNT)
        lines = (f"{code.co_filename}:{line} ({code.co_name})" for code, line in stack)
        return Stall("training", now - start_time, ", called from ".join(lines))

    def _sample_pipeline(self, monitors: Sequence[CallMonitor], start_time: float) -> None:
        """Add samples, and set `_sampled_stall` to the most frequent cause in the window."""
        for _ in range(_SAMPLE_COUNT):
            time.sleep(_SAMPLE_INTERVAL_SECONDS)
            if self._lifecycle.is_running and (sample := self._take_sample(monitors)):
                self._samples.append(sample)
        now = time.monotonic()
        self._samples = [s for s in self._samples if s.time > now - _WINDOW_SECONDS]
        if not self._samples:
            return
        cause = Counter(sample.cause for sample in self._samples).most_common(1)[0][0]
        subject, read_seconds = "", None
        if cause == "store":
            read_seconds, subject = max(sample.read for sample in self._samples if sample.read)
        elif cause == "build":
            subject = min(sample.read for sample in self._samples if sample.read)[1]
        elif cause == "transform":
            rows = " or ".join(filter(None, (monitor.describe_calls() for monitor in monitors)))
            subject = self._last_rows = rows or self._last_rows
        self._sampled_stall = Stall(cause, now - start_time, subject, read_seconds)


def sample_pipeline(
    monitors: Sequence[CallMonitor], find_blocking_read: Callable[[], tuple[float, str] | None]
) -> StallSample | None:
    """Return a running transform call or read, if there is one."""
    if any(record.get_call() for monitor in monitors for record in monitor.table.records):
        return StallSample(time.monotonic(), "transform")
    read = find_blocking_read()
    cause: StallCause = "build" if read and read[0] == UNPUBLISHED_SECONDS else "store"
    return StallSample(time.monotonic(), cause, read) if read else None


def sample_delivery(delivery: StepDelivery, monitors: Sequence[CallMonitor]) -> StallSample | None:
    """Return what a running `next()` call of a static run is waiting for."""
    if not (wait_seconds := delivery.current_wait_seconds):
        return None
    step_queue = delivery.step_queue
    is_collating = step_queue.step_count > 0 and not delivery.is_waiting_for_items
    is_waiting_for_peers = delivery.is_waiting_for_items or (
        not is_collating and step_queue.is_waiting_for_peers
    )
    is_in_pipeline = not (is_collating or is_waiting_for_peers)
    if is_in_pipeline and (sample := sample_pipeline(monitors, step_queue.find_blocking_read)):
        return sample
    if not delivery.has_iterated and wait_seconds < _STARTUP_SECONDS:
        return None
    return StallSample(time.monotonic(), "rank" if is_waiting_for_peers else "pipeline")
