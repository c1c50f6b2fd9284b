"""A run's history of steps, goodput and stalls, which its status snapshot holds."""

from collections.abc import Sequence

from msgspec import Struct

SLOW_RANK_CAUSE = "slow rank"


class Interval(Struct, frozen=True, array_like=True, gc=False):
    """What the workers reported between the previous interval and `stop_seconds`.

    Attributes:
        stop_seconds: Since `Timeline.start_time`.
        step: That of the slowest rank at the end.
        worker_seconds, step_count: The sums over all workers.
        wait_seconds: The part of `worker_seconds` in `next()` and `join_group`.
        idle_seconds: The part that uneven batches left unused.
    """

    stop_seconds: float
    step: int
    worker_seconds: float
    step_count: int
    wait_seconds: float
    idle_seconds: float

    @property
    def steps_per_second(self) -> float:
        return self.step_count / self.worker_seconds

    @property
    def goodput(self) -> float:
        """The share of the workers' time without waits for the loader and uneven batches."""
        return max(0.0, 1 - (self.wait_seconds + self.idle_seconds) / self.worker_seconds)

    def describe_goodput(self) -> str:
        return (
            f"{self.goodput:.1%} ({self.wait_seconds / self.worker_seconds:.1%} waits for the "
            f"loader, {self.idle_seconds / self.worker_seconds:.1%} uneven batches)"
        )


class Delay(Struct, frozen=True, array_like=True, gc=False):
    """A past `Stall`, or the time in which a rank was slow. `cause` can be `SLOW_RANK_CAUSE`."""

    start_seconds: float
    stop_seconds: float
    cause: str
    rank: int
    host: str
    subject: str

    @property
    def seconds(self) -> float:
        return self.stop_seconds - self.start_seconds


class SlowRank(Struct, frozen=True):
    """A rank whose steps take `factor` times as long as the median's, without waits for others."""

    rank: int
    host: str
    factor: float


class Timeline(Struct, frozen=True):
    """Its size is bounded: old intervals are merged, and only the longest delays are kept.

    Attributes:
        delay_seconds: By cause, the duration of all delays.
        slow_ranks: The current ones, slowest first.
    """

    start_time: float
    intervals: list[Interval]
    delays: list[Delay]
    delay_seconds: dict[str, float]
    slow_ranks: list[SlowRank]

    def merge_last_intervals(self, seconds: float) -> Interval | None:
        """Return the sum of the intervals that end in the last `seconds`."""
        cutoff = self.intervals[-1].stop_seconds - seconds if self.intervals else 0
        return merge_intervals([item for item in self.intervals if item.stop_seconds > cutoff])


def merge_intervals(intervals: Sequence[Interval]) -> Interval | None:
    """Return their sum, or None if no worker has reported any time."""
    if not (worker_seconds := round(sum(item.worker_seconds for item in intervals), 3)):
        return None
    return Interval(
        intervals[-1].stop_seconds,
        intervals[-1].step,
        worker_seconds,
        sum(item.step_count for item in intervals),
        round(sum(item.wait_seconds for item in intervals), 3),
        round(sum(item.idle_seconds for item in intervals), 3),
    )
