"""Decides how far ahead of the consumer to transform."""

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


class DepthController:
    """Converts durations into numbers of steps, with the consumer's recent rate.

    Attributes:
        step_count: The steps that the consumer has taken in this run.
        demanded_step_count: The steps of this run that a rank which is ahead needs built.
    """

    def __init__(self, has_transform: bool) -> None:
        self.step_count = self.demanded_step_count = 0
        self.steps_per_second = _INITIAL_STEPS_PER_SECOND
        self.min_result_seconds = 0.0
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
        seconds = max(seconds, self.min_result_seconds)
        lowest, highest = _RESULT_STEP_COUNTS
        step_count = max(lowest, min(highest, seconds * self.steps_per_second))
        step_count = min(step_count, _RESULT_RAMP_STEPS * self.step_count)
        return max(step_count, self.demanded_step_count - self.step_count)
