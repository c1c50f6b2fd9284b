"""Decides when the thread that refills a `StepQueue` wakes. See journal/refill-timer.md."""

import math
import time

_MIN_STEP_SECONDS = 0.002  # A faster consumer is waiting for data, or has no regular steps.
_REFILL_PHASE = 0.3  # The part of a training step that has passed when its refill starts.


class RefillTimer:
    """Predicts when the consumer will have taken enough steps, so that `next()` wakes no thread.

    Only the refilling thread calls the methods. A wrong prediction costs a wake-up, never a wait.

    Attributes:
        due_step_count: The taken steps at which the next refill is due.
        wake_step_count: The taken steps at which the consumer must wake that thread.
        step_seconds: The recent mean time between two taken steps, or infinity if it is unknown.
    """

    def __init__(self) -> None:
        self.due_step_count = self._max_step_count = 1
        self.wake_step_count = 1.0
        self.step_seconds = math.inf
        self._step_count, self._take_time = 0, 0.0

    def schedule_refill(self, due_step_count: int, max_step_count: int) -> None:
        """The refill must start once `max_step_count` steps are taken, if that is not earlier."""
        self.due_step_count, self._max_step_count = due_step_count, max_step_count

    def record_steps(self, step_count: int, take_time: float) -> None:
        """The consumer has taken `step_count` steps, the last one at `take_time`."""
        if step_count > self._step_count:
            if self._step_count:
                self.step_seconds = (take_time - self._take_time) / (step_count - self._step_count)
            self._step_count, self._take_time = step_count, take_time

    def arm_timer(self) -> float:
        """Return when to wake, or infinity if the consumer has to wake the thread."""
        step_count = self.due_step_count - self._step_count + _REFILL_PHASE
        wake_time = self._take_time + step_count * self.step_seconds
        is_armed = (
            self._max_step_count > self.due_step_count
            and self.step_seconds >= _MIN_STEP_SECONDS
            and time.monotonic() < wake_time < math.inf
        )
        self.wake_step_count = self._max_step_count if is_armed else self.due_step_count
        return wake_time if is_armed else math.inf
