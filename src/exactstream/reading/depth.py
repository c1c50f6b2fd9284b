"""Decides how far ahead of the consumer to transform and to read, and how fast to read."""

import math
from collections import deque

from exactstream.storage.base import BYTES_PER_LATENCY

_INITIAL_STEPS_PER_SECOND = 2.0
_RATE_STEP_COUNT = 16
_RATE_SECONDS = 1.0
# Transformed steps outlast a slow row: tokenizing a document of 10 MB can take 15 s. Without a
# transform they outlast the first reads of a source's next epoch.
_TRANSFORM_RESULT_SECONDS = 60.0
_REMOTE_RESULT_SECONDS = 20.0
_LOCAL_RESULT_SECONDS = 2.0
# A refill starts when a fifth of the steps is consumed, and has a fixed cost of about 2 ms. A slow
# consumer of local files therefore gets up to this many steps. See journal/step-cost.md.
_LOCAL_RESULT_STEP_COUNT = 40
_SLOW_TASK_FACTOR = 4
_RESULT_STEP_COUNTS = (4, 1024)
_RESULT_RAMP_STEPS = 8  # Per step consumed.
_NEAR_SECONDS = 1.0
_MIN_NEAR_STEP_COUNT = 2
_UNPACED_SECONDS = 5.0
_QUEUE_SECONDS = 600.0
_QUEUE_RAMP_STEPS = 8
_FILL_RATE_FACTOR = 4.0  # All reads together take this multiple of the consumed bandwidth.
_MAX_BURST_SECONDS = 0.05
_MAX_DEBT_SECONDS = 5.0
# One read per worker can be more than a store serves. The excess only queues there, and delays
# commits, so a read that has queued for a time is followed by a pause of a multiple of that time.
_TOLERATED_QUEUE_SECONDS = 0.03
_QUEUE_PAUSE_FACTOR = 8.0
_MAX_PAUSE_SECONDS = 2.0
_LATENCY_SAMPLE_COUNT = 3  # Their minimum ignores a single slow read.


class DepthController:
    """Converts durations into numbers of steps, with the consumer's recent rate.

    Attributes:
        step_count: The steps that the consumer has taken in this run.
    """

    def __init__(self, has_transform: bool) -> None:
        self.step_count = 0
        self.steps_per_second = _INITIAL_STEPS_PER_SECOND
        self._has_transform = has_transform
        self._max_task_seconds = 0.0
        self._samples: list[tuple[int, float]] = []  # Up to two step counts with their times.

    def record_steps(self, step_count: int, now: float) -> None:
        if step_count == self.step_count:
            return
        self.step_count = step_count
        if not self._samples:
            self._samples = [(step_count, now)]
            return
        (first_count, first_time), (last_count, last_time) = self._samples[0], self._samples[-1]
        self.steps_per_second = (step_count - first_count) / max(now - first_time, 1e-6)
        if step_count - last_count >= _RATE_STEP_COUNT and now - last_time >= _RATE_SECONDS:
            self._samples = [self._samples[-1], (step_count, now)]

    def record_task(self, seconds: float) -> None:
        self._max_task_seconds = max(self._max_task_seconds, seconds)

    def count_result_steps(self, has_high_latency: bool) -> float:
        """Count the steps to keep transformed, if memory allows."""
        seconds = _REMOTE_RESULT_SECONDS
        if self._has_transform:
            seconds = max(_TRANSFORM_RESULT_SECONDS, _SLOW_TASK_FACTOR * self._max_task_seconds)
        elif not has_high_latency:
            refill_seconds = _LOCAL_RESULT_STEP_COUNT / self.steps_per_second
            seconds = max(_LOCAL_RESULT_SECONDS, min(seconds, refill_seconds))
        lowest, highest = _RESULT_STEP_COUNTS
        step_count = max(lowest, min(highest, seconds * self.steps_per_second))
        return min(step_count, _RESULT_RAMP_STEPS * self.step_count)

    def count_near_steps(self) -> float:
        """Count the steps after the slowest rank's whose reads start without delay."""
        step_count = min(_NEAR_SECONDS * self.steps_per_second, self.step_count)
        return max(_MIN_NEAR_STEP_COUNT, step_count)

    def count_unpaced_steps(self) -> float:
        """Count the steps after the consumer's beyond which every read waits for the pacer."""
        return max(2 * _MIN_NEAR_STEP_COUNT, _UNPACED_SECONDS * self.steps_per_second)

    def count_queue_steps(self) -> float:
        """Count the steps to keep as stored blocks by default, if memory allows."""
        return min(_QUEUE_SECONDS * self.steps_per_second, _QUEUE_RAMP_STEPS * self.step_count)


class ReadPacer:
    """Spaces the reads that fill the queue, so that they do not delay near steps or commits.

    Attributes:
        next_time: When the next such read may start.
    """

    def __init__(self, extra_bytes_per_second: float) -> None:
        self.next_time = -math.inf
        self._extra_bytes_per_second = extra_bytes_per_second
        self._min_latency = math.inf
        self._latencies: deque[float] = deque(maxlen=_LATENCY_SAMPLE_COUNT)

    def record_latency(
        self, seconds: float, byte_count: int, concurrency: float, now: float
    ) -> None:
        """Pause if recent reads have queued in the store. `concurrency` reads share the pause."""
        self._latencies.append(seconds / (1 + byte_count / BYTES_PER_LATENCY))
        self._min_latency = min(self._min_latency, self._latencies[-1])
        queue_seconds = min(self._latencies) - self._min_latency - _TOLERATED_QUEUE_SECONDS
        if queue_seconds > 0:
            pause_seconds = min(
                _QUEUE_PAUSE_FACTOR * queue_seconds / concurrency, _MAX_PAUSE_SECONDS
            )
            self.next_time = max(self.next_time, now + pause_seconds)

    def record_read(self, byte_count: float, consumed_bytes_per_second: float, now: float) -> None:
        """Charge a read of any urgency against the rate."""
        rate = _FILL_RATE_FACTOR * consumed_bytes_per_second + self._extra_bytes_per_second
        next_time = max(self.next_time, now - _MAX_BURST_SECONDS) + byte_count / max(rate, 1.0)
        self.next_time = min(next_time, now + _MAX_DEBT_SECONDS)
