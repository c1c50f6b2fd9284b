"""Finds the owners that are too slow for their share of the splits."""

import logging
from collections.abc import Collection
from dataclasses import dataclass

from exactstream.elastic.coordinator.ownerships import Ownership
from exactstream.elastic.coordinator.workers import Worker

_CAPACITIES = (1.0, 3 / 4, 1 / 4, 0.0)  # A slow worker descends, and later ascends, one at a time.
_MAX_LAST_SHARE = 1 / 4  # If more of the owners are last, no single one is the cause.
_MIN_DELAY_SECONDS = 2.0
# The most that one round counts. A long row would delay its next owner just as much.
_MAX_ROUND_SECONDS = 0.75
_DELAY_HALF_LIFE_SECONDS = 10.0
_RECOVERY_SECONDS = 300.0

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _Record:
    level: int = 0  # An index into `_CAPACITIES`.
    change_time: float = 0.0
    delay_seconds: float = 0.0
    round_key: object = None
    round_seconds: float = 0.0


class Capacities:
    """A worker is slow if the plans keep waiting for it alone while it makes progress."""

    def __init__(self) -> None:
        self._records: dict[Worker, _Record] = {}
        self._sample_time = 0.0

    def get_capacity(self, worker: Worker) -> float:
        record = self._records.get(worker)
        return _CAPACITIES[record.level] if record else 1.0

    def add_sample(self, awaited: Collection[Ownership], now: float) -> list[Worker]:
        """Return the workers whose capacity has fallen. Call this a few times a second.

        `awaited` has all open ownerships if a plan waits for the log, and is otherwise empty.
        """
        seconds, self._sample_time = min(now - self._sample_time, _MAX_ROUND_SECONDS), now
        self._age_records(seconds, now)
        keys = [(o.progress.phase_index, o.progress.ready_round) for o in awaited]
        lowest = min(keys, default=None)
        last = [o for o, key in zip(awaited, keys, strict=True) if key == lowest]
        if len(last) == len(awaited) or len(last) > max(1, _MAX_LAST_SHARE * len(awaited)):
            return []
        slowed = []
        # One that has not reported yet may only be waiting for its first read.
        for worker in dict.fromkeys(o.worker for o in last if o.reported_item):
            record = self._records.setdefault(worker, _Record())
            if record.round_key != lowest:
                record.round_key, record.round_seconds = lowest, 0.0
            added_seconds = min(seconds, _MAX_ROUND_SECONDS - record.round_seconds)
            record.round_seconds += added_seconds
            record.delay_seconds += added_seconds
            if record.delay_seconds >= _MIN_DELAY_SECONDS and record.level + 1 < len(_CAPACITIES):
                self._records[worker] = _Record(record.level + 1, now)
                slowed.append(worker)
                logger.warning(
                    "A worker on %s delays the job, so it keeps only %.0f%% of its share of splits",
                    worker.hello.host_name,
                    100 * self.get_capacity(worker),
                )
        return slowed

    def _age_records(self, seconds: float, now: float) -> None:
        for worker, record in list(self._records.items()):
            record.delay_seconds *= 0.5 ** (seconds / _DELAY_HALF_LIFE_SECONDS)
            if record.level and now > record.change_time + _RECOVERY_SECONDS:
                record.level, record.change_time = record.level - 1, now
            if not worker.is_connected or (not record.level and record.delay_seconds < 0.01):
                del self._records[worker]
