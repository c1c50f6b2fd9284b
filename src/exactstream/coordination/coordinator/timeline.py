"""Records a run's `Timeline` from messages that workers send anyway. See journal/job-report.md."""

import math
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from heapq import nlargest
from statistics import median_high, median_low

from msgspec.structs import replace

from exactstream.checkpoint.status import STATUS_SECONDS
from exactstream.checkpoint.timeline import (
    SLOW_RANK_CAUSE,
    Delay,
    Interval,
    SlowRank,
    Timeline,
    merge_intervals,
)
from exactstream.coordination.messages import Activity
from exactstream.metrics import Stall

_MAX_INTERVAL_COUNT = 192
_RECENT_INTERVAL_COUNT = 24  # These are never merged.
_MAX_DELAY_COUNT = 32
_MAX_SUBJECT_LENGTH = 200
_MAX_SLOW_RANK_COUNT = 8
_SHORT_HALF_LIFE_SECONDS, _LONG_HALF_LIFE_SECONDS = 20.0, 600.0
_NO_ACTIVITY = Activity()
_MIN_SLOW_FACTOR = 1.1
_STANDARD_ERROR_COUNT = 4  # Thousands of ranks are compared every few seconds.


@dataclass(slots=True)
class _Window:
    """Exponentially decaying sums of one worker's reports."""

    half_life_seconds: float
    seconds: float = 0.0
    step_count: float = 0.0
    sample_count: float = 0.0
    collective_count: float = 0.0

    def add_change(self, change: Activity) -> None:
        weight = 0.5 ** (change.seconds / self.half_life_seconds)
        self.seconds = weight * self.seconds + change.seconds
        self.step_count = weight * self.step_count + change.step_count
        self.sample_count = weight * self.sample_count + change.sample_count
        self.collective_count = weight * self.collective_count + change.collective_count

    @property
    def collective_share(self) -> float:
        return self.collective_count / self.sample_count

    @property
    def own_step_seconds(self) -> float:
        return (1 - self.collective_share) * self.seconds / self.step_count


class TimelineRecorder:
    """All times are those of the coordinator's clock."""

    def __init__(self, world_size: int, get_host: Callable[[int], str]) -> None:
        self._world_size = world_size
        self._get_host = get_host
        self._start_clock_time: float | None = None
        self._start_time = 0.0
        self._activities: dict[int, Activity] = {}
        self._short_windows = defaultdict[int, _Window](lambda: _Window(_SHORT_HALF_LIFE_SECONDS))
        self._long_windows = defaultdict[int, _Window](lambda: _Window(_LONG_HALF_LIFE_SECONDS))
        self._intervals: list[Interval] = []
        self._worker_seconds = self._wait_seconds = self._idle_seconds = 0.0
        self._step_count = 0
        self._delays: list[Delay] = []
        self._open_delays: dict[bool, Delay] = {}  # By whether it is that of a slow rank.
        self._rank_counts = {False: Counter[int](), True: Counter[int]()}  # Of those delays.
        self._delay_seconds = defaultdict[str, float](float)
        self._last_stall: Stall | None = None

    def add_activity(self, worker: int, activity: Activity | None) -> None:
        if not activity:
            return
        change = activity.subtract(previous := self._activities.get(worker, _NO_ACTIVITY))
        if change.seconds <= 0 or change.step_count < 0:
            return  # It is repeated, or belongs to the worker's next group.
        self._activities[worker] = activity
        wait_seconds = min(change.seconds, max(0.0, change.wait_seconds))
        self._worker_seconds += change.seconds
        self._wait_seconds += wait_seconds
        self._step_count += change.step_count
        if change.max_cost > 0:
            idle_fraction = max(0.0, 1 - change.mean_cost / change.max_cost)
            self._idle_seconds += (change.seconds - wait_seconds) * idle_fraction
        # Ranks begin their first step at different times, and a stall is reported as such.
        if previous.step_count > 1 and not self._last_stall:
            self._short_windows[worker].add_change(change)
            self._long_windows[worker].add_change(change)

    def add_stall(self, stall: Stall | None, now: float) -> None:
        """A stall stays reported for some seconds after its end, as the same object."""
        if stall and stall is not self._last_stall:
            stop, subject = self._get_seconds(now), stall.subject[:_MAX_SUBJECT_LENGTH]
            start = max(0.0, stop - stall.seconds)
            self._add_delay(Delay(start, stop, stall.cause, stall.rank, stall.host, subject))
        self._last_stall = stall

    def create_timeline(self, step: int, now: float) -> Timeline:
        """`step` is that of the slowest rank. This begins another interval if one is due."""
        seconds, intervals = self._get_seconds(now), self._intervals
        totals = self._worker_seconds, self._step_count, self._wait_seconds, self._idle_seconds
        current = merge_intervals([Interval(seconds, step, *totals)])
        slow_ranks = self._find_slow_ranks()
        start_seconds = intervals[-1].stop_seconds if intervals else 0.0
        if current and seconds >= start_seconds + 0.9 * STATUS_SECONDS:
            self._append_interval(current)
            current = None
            for rank, host, factor in ((s.rank, s.host, s.factor) for s in slow_ranks[:1]):
                subject = f"{factor:.1f} times the median's step time"
                self._add_delay(Delay(start_seconds, seconds, SLOW_RANK_CAUSE, rank, host, subject))
        return Timeline(
            self._start_time,
            [*intervals, *filter(None, [current])],
            [*self._delays, *self._open_delays.values()],
            {cause: round(total, 2) for cause, total in self._delay_seconds.items()},
            slow_ranks,
        )

    def _get_seconds(self, now: float) -> float:
        """Count from the first call, which the run's first status makes."""
        if self._start_clock_time is None:
            self._start_clock_time, self._start_time = now, time.time()
        return round(now - self._start_clock_time, 2)

    def _append_interval(self, interval: Interval) -> None:
        (intervals := self._intervals).append(interval)
        self._worker_seconds = self._wait_seconds = self._idle_seconds = 0.0
        self._step_count = 0
        if len(intervals) > _MAX_INTERVAL_COUNT:  # Merge the adjacent pair that is shortest.
            stops = [0.0, *(item.stop_seconds for item in intervals[:-_RECENT_INTERVAL_COUNT])]
            index = min(range(len(stops) - 2), key=lambda i: stops[i + 2] - stops[i])
            intervals[index : index + 2] = filter(
                None, [merge_intervals(intervals[index : index + 2])]
            )

    def _add_delay(self, delay: Delay) -> None:
        """Extend the previous delay if `delay` continues it."""
        previous = self._open_delays.get(key := delay.cause == SLOW_RANK_CAUSE)
        rank_counts, observed_rank = self._rank_counts[key], delay.rank
        start = max(delay.start_seconds, previous.stop_seconds if previous else 0.0)
        self._delay_seconds[delay.cause] += delay.stop_seconds - start
        if previous and (previous.cause, previous.stop_seconds) == (delay.cause, start):
            start = previous.start_seconds
            # While a stall ends, the ranks that only waited can be the last to report that.
            if rank_counts[delay.rank] < rank_counts[previous.rank]:
                delay = replace(previous, stop_seconds=delay.stop_seconds)
        elif previous:
            rank_counts.clear()
            self._delays.append(previous)
            if len(self._delays) > _MAX_DELAY_COUNT:
                self._delays.remove(min(self._delays, key=lambda item: item.seconds))
        rank_counts[observed_rank] += 1
        self._open_delays[key] = replace(delay, start_seconds=start)

    def _find_slow_ranks(self) -> list[SlowRank]:
        """The short window soon shows a large delay or its end, and the long one a small delay."""
        recent, lasting = (
            _compare_workers(self._short_windows),
            _compare_workers(self._long_windows),
        )
        factors = {
            worker: factor if is_certain else lasting[worker][0]
            for worker, (factor, is_certain) in recent.items()
            if is_certain or (worker in lasting and lasting[worker][1])
        }
        ranks: dict[int, SlowRank] = {}
        for worker in nlargest(_MAX_SLOW_RANK_COUNT, factors, factors.__getitem__):
            rank = worker % self._world_size
            ranks.setdefault(
                rank, SlowRank(rank, self._get_host(worker), round(factors[worker], 2))
            )
        return list(ranks.values())


def _compare_workers(windows: Mapping[int, _Window]) -> dict[int, tuple[float, bool]]:
    """Return the factor of each worker that seems slow, and whether it exceeds the sampling error.

    In lock-step, all steps take equally long, but a slow worker waits less for the others.
    """
    windows = {
        w: window
        for w, window in windows.items()
        if min(window.sample_count, window.step_count) > 0.5
    }
    if len(windows) < 2:
        return {}
    share = median_high(window.collective_share for window in windows.values())
    own_seconds = {worker: window.own_step_seconds for worker, window in windows.items()}
    usual_seconds, results = median_low(own_seconds.values()), {}
    for worker in (w for w in windows if own_seconds[w] > _MIN_SLOW_FACTOR * usual_seconds):
        count = (window := windows[worker]).sample_count
        probability = (share * count + 1) / (count + 2)  # Few samples never give certainty.
        variance = max(0.0, probability * (1 - probability) / count)
        min_share = 1 - window.collective_share - _STANDARD_ERROR_COUNT * math.sqrt(variance)
        min_seconds = min_share * window.seconds / (window.step_count + 1)
        resolution = window.seconds / window.step_count / count  # That of one sample.
        factor = own_seconds[worker] / max(usual_seconds, resolution)
        results[worker] = factor, min_seconds > _MIN_SLOW_FACTOR * usual_seconds
    return results
