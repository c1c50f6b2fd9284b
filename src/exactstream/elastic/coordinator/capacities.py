"""Finds the owners that are too slow for their share of the splits."""

import logging
import statistics
from collections import defaultdict, deque
from collections.abc import Collection
from dataclasses import dataclass

from exactstream.elastic.coordinator.ownerships import Ownership
from exactstream.elastic.coordinator.workers import Worker

_CAPACITIES = (1.0, 1 / 2, 1 / 4, 1 / 8, 0.0)
_MAX_LAST_SHARE = 1 / 4  # If more of the owners are last, no single one is the cause.
_MIN_DELAY_SECONDS = 2.0
# The most that one round counts. A long row would delay its next owner just as much.
_MAX_ROUND_SECONDS = 0.75
_DELAY_HALF_LIFE_SECONDS = 10.0
_MAX_SLOW_SPEED = 0.7  # Relative to the median of the owners' best speeds.
_SPEED_SECONDS = 2.0  # The shortest time over which a speed is measured.
# The workers' pools grow at different times, so a higher usual speed counts only after this.
_GROWTH_SECONDS = 15.0
_RECOVERY_SECONDS = 300.0  # After which a slow worker's capacity rises by one level.

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _Record:
    """Speeds are in items per second, divided by the worker's weight."""

    level: int = 0  # An index into `_CAPACITIES`.
    change_time: float = 0.0
    speed: float = 0.0
    best_speed: float = 0.0  # Since it last delayed the job, and so was at its limit.
    delay_seconds: float = 0.0
    round_index: int = -1
    round_seconds: float = 0.0


@dataclass(slots=True)
class _Mark:
    """An ownership's speed is measured from one change of its round to another."""

    last_round: int
    start_round: int
    start_time: float
    speed: float = 0.0  # Of the previous measurement.


class CapacityEstimator:
    """A worker is slow if the plans keep waiting for it, and most others have been much faster."""

    def __init__(self) -> None:
        self._records: defaultdict[Worker, _Record] = defaultdict(_Record)
        self._marks: dict[int, _Mark] = {}  # By ownership number.
        self._sample_time = 0.0
        self._usual_speeds: deque[tuple[float, float]] = deque()  # With their times.

    def get_capacity(self, worker: Worker) -> float:
        record = self._records.get(worker)
        return _CAPACITIES[record.level] if record else 1.0

    def add_sample(
        self, owned: Collection[Ownership], now: float, *, is_awaited: bool
    ) -> list[Worker]:
        """Return the workers whose capacity has fallen. Call this a few times a second.

        Args:
            owned: The open ownerships.
            is_awaited: Whether a plan waits for the log.
        """
        seconds, self._sample_time = min(now - self._sample_time, _MAX_ROUND_SECONDS), now
        self._measure_speeds(owned, now)
        self._age_records(seconds, now)
        self._record_usual_speed(now)
        if not (is_awaited and owned):
            return []
        lowest = min((o.progress.phase_index, o.progress.ready_round) for o in owned)
        last = [o for o in owned if (o.progress.phase_index, o.progress.ready_round) == lowest]
        if len(last) == len(owned) or len(last) > max(1, _MAX_LAST_SHARE * len(owned)):
            return []
        # One that has not reported yet may only be waiting for its first read.
        workers = dict.fromkeys(o.worker for o in last if o.reported_item)
        delaying = [w for w in workers if self._add_delay(self._records[w], lowest[1], seconds)]
        return self._lower_capacities(delaying, now) if delaying else []

    def _measure_speeds(self, owned: Collection[Ownership], now: float) -> None:
        marks, speeds = {}, defaultdict[Worker, float](float)
        for ownership in owned:
            if not (round_index := ownership.progress.ready_round):
                continue
            mark = self._marks.get(ownership.number) or _Mark(round_index, round_index, now)
            if round_index < mark.last_round:  # A phase can end before a pipeline's ready round.
                mark = _Mark(round_index, round_index, now, mark.speed)
            if round_index > mark.last_round and now >= mark.start_time + _SPEED_SECONDS:
                item_count = len(ownership.split_ids) * (round_index - mark.start_round)
                mark = _Mark(round_index, round_index, now, item_count / (now - mark.start_time))
            mark.last_round, marks[ownership.number] = round_index, mark
            speeds[ownership.worker] += mark.speed
        self._marks = marks
        for worker, speed in speeds.items():
            record = self._records[worker]
            record.speed = speed / worker.weight
            record.best_speed = max(record.best_speed, record.speed)

    def _record_usual_speed(self, now: float) -> None:
        history = self._usual_speeds
        while history and history[0][0] < now - _GROWTH_SECONDS:
            history.popleft()
        if not history or now >= history[-1][0] + 1:
            speeds = [record.best_speed for record in self._records.values() if record.best_speed]
            if 2 * len(speeds) > len(self._records):
                history.append((now, statistics.median_high(speeds)))

    def _age_records(self, seconds: float, now: float) -> None:
        for worker, record in list(self._records.items()):
            if record.delay_seconds:
                record.delay_seconds *= 0.5 ** (seconds / _DELAY_HALF_LIFE_SECONDS)
            if record.level and now > record.change_time + _RECOVERY_SECONDS:
                record.level, record.change_time = record.level - 1, now
            if not worker.is_connected:
                del self._records[worker]

    def _add_delay(self, record: _Record, round_index: int, seconds: float) -> bool:
        """Return whether the worker has delayed the job for long enough to know its limit."""
        if record.round_index != round_index:
            record.round_index, record.round_seconds = round_index, 0.0
        seconds = min(seconds, _MAX_ROUND_SECONDS - record.round_seconds)
        record.round_seconds += seconds
        record.delay_seconds += seconds
        if record.delay_seconds < _MIN_DELAY_SECONDS or not record.speed:
            return False
        record.delay_seconds, record.best_speed = 0.0, record.speed
        return True

    def _lower_capacities(self, workers: list[Worker], now: float) -> list[Worker]:
        """If all owners are at their limits, a smaller share for one only overloads the others."""
        speeds = (record.best_speed for record in self._records.values() if record.best_speed)
        usual_speed = min([statistics.median_high(speeds), *(s for _, s in self._usual_speeds)])
        for record in self._records.values():
            if record.best_speed >= _MAX_SLOW_SPEED * usual_speed:
                record.level = 0
        slowed = []
        for worker in workers:
            record, last_level = self._records[worker], len(_CAPACITIES) - 1
            if (
                ratio := record.speed / usual_speed
            ) < _MAX_SLOW_SPEED and record.level < last_level:
                level = next(i for i, capacity in enumerate(_CAPACITIES) if capacity <= ratio)
                record.level, record.change_time = max(level, record.level + 1), now
                slowed.append(worker)
                logger.warning(
                    "A worker on %s delays the job, so it keeps only %.0f%% of its share of splits",
                    worker.hello.host_name,
                    100 * self.get_capacity(worker),
                )
        return slowed
