"""Counts the rows that a consumer has received, and the time that it has waited for them."""

import logging
import threading
import time

from exactstream.order.steps import Step

logger = logging.getLogger(__name__)


class DeliveryCounters:
    """The consumer's thread calls the methods. Any thread may read the properties.

    Attributes:
        training_start_time: When `next()` last returned a step. None during the next call.
    """

    def __init__(self) -> None:
        self.training_start_time: float | None = None
        self.consumer_thread_id = 0
        self.startup_seconds: float | None = None
        self.first_call_time: float | None = None  # Set once that call has returned.
        self._first_wait_seconds = 0.0
        self.row_count = 0
        self.bad_row_count = 0
        self.dropped_row_ids: dict[int, list[int]] = {}
        self.costs = (0.0, 0.0)  # The sums of the steps' mean and maximum cost.
        self._create_time = time.monotonic()
        # The finished waits' duration and the current one's start. Other threads read both at once.
        self._waits: tuple[float, float | None] = (0.0, None)
        self.call_count = 0

    @property
    def current_wait_seconds(self) -> float:
        start_time = self._waits[1]
        return time.monotonic() - start_time if start_time else 0.0

    @property
    def stall_seconds(self) -> float:
        has_iterated, (seconds, start_time) = self.has_iterated, self._waits
        return seconds + (time.monotonic() - start_time if start_time and has_iterated else 0.0)

    @property
    def total_wait_seconds(self) -> float:
        """Unlike `stall_seconds`, it includes the first call."""
        is_first = not self.has_iterated
        return (
            self.current_wait_seconds if is_first else self._first_wait_seconds + self.stall_seconds
        )

    @property
    def mean_training_seconds(self) -> float | None:
        """The mean time between two calls of `next()`, if known and none is running."""
        if not (self.startup_seconds and self.call_count > 1 and (end := self.training_start_time)):
            return None
        seconds = end - self._create_time - self.startup_seconds - self._waits[0]
        return seconds / (self.call_count - 1)

    @property
    def idle_fraction(self) -> float | None:
        mean_cost, max_cost = self.costs
        return max(0.0, 1 - mean_cost / max_cost) if max_cost else None

    @property
    def has_iterated(self) -> bool:
        return self.startup_seconds is not None

    def start_wait(self) -> None:
        self._waits, self.training_start_time = (self._waits[0], time.monotonic()), None

    def end_wait(self, *, has_step: bool = False) -> None:
        now, (seconds, start_time) = time.monotonic(), self._waits
        if self.startup_seconds is None:
            self._waits, self.consumer_thread_id = (0.0, None), threading.get_ident()
            self.first_call_time = start_time or now
            self._first_wait_seconds = now - self.first_call_time
            self.startup_seconds = now - self._create_time
        else:
            self._waits = (seconds + now - (start_time or now), None)
        self.call_count += 1
        self.training_start_time = now if has_step else None

    def count_delivered_step(self, step: Step, world_size: int) -> None:
        self.row_count += len(step.rows)
        mean_cost, max_cost = self.costs
        if summary := step.summary:
            self.costs = (mean_cost + summary.mean_cost, max_cost + summary.max_cost)
        else:
            mean_cost += step.global_item_count / world_size
            self.costs = (mean_cost, max_cost + step.max_rank_item_count)

    def count_consumed_step(self, step: Step) -> None:
        """Call this whether `step` is delivered or skipped."""
        self.bad_row_count += len(step.bad_rows)
        if step.dropped_row_ids:
            self.dropped_row_ids[step.epoch] = step.dropped_row_ids
            logger.info(
                "drop_last dropped row IDs %s of epoch %d", step.dropped_row_ids, step.epoch
            )
