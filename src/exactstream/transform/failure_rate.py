"""Finds out early whether a source exceeds `max_bad_row_fraction`, however its bad rows cluster.

The rows that a job has read are a biased sample, because a split stays in one file for long. They
only start a `RateTest`, which decides on rows drawn uniformly from the whole source.
"""

import math
import random

from exactstream.order.events import BadRowSurge
from exactstream.order.state import JobSettings, SourceSettings

_SAMPLE_SIZES = (32, 64, 128, 256, 512, 1024)
# By the Chernoff bound, a source within its limit fails with a probability below 1e-7 per size.
_MIN_LOG_LIKELIHOOD_RATIO = 16.2
_FIRST_EXCESS_THRESHOLD = 4.0
_MAX_DISTINCT_ROW_COUNT = 1024


class SurgeDetector:
    """A worker's cumulative sum of the bad rows in excess of a source's allowed fraction."""

    def __init__(self, settings: JobSettings, row_count: int) -> None:
        self._limit = settings.get_bad_row_limit(row_count)
        self._fraction = self._limit / row_count
        self._excess = 0.0
        self._threshold = _FIRST_EXCESS_THRESHOLD
        self._last_row_number = 0
        self._epoch = -1
        self._row_ids: set[int] = set()  # A row that a rebalance moves is evaluated twice.

    def add_bad_row(
        self, row_number: int, epoch: int, row_id: int, source: str
    ) -> BadRowSurge | None:
        """Record that the worker's `row_number`-th row is bad. Return an event to send, if any."""
        if epoch != self._epoch:
            self._epoch, self._row_ids = epoch, set()
        if len(self._row_ids) <= self._limit < _MAX_DISTINCT_ROW_COUNT:
            self._row_ids.add(row_id)
            if len(self._row_ids) > self._limit:
                return BadRowSurge(source, epoch, len(self._row_ids))
        row_number = max(row_number, self._last_row_number)  # Decode errors are recorded first.
        allowed_count = self._fraction * (row_number - self._last_row_number)
        self._excess, self._last_row_number = max(0, self._excess - allowed_count) + 1, row_number
        if self._excess < self._threshold:
            return None
        self._threshold *= 2  # A long cluster causes a logarithmic number of events.
        return BadRowSurge(source, epoch, len(self._row_ids))


class RateTest:
    """A sequential test of one source's bad-row fraction. The rows depend only on the seed."""

    def __init__(self, settings: JobSettings, source: SourceSettings) -> None:
        self.row_count = self.bad_row_count = 0
        self.example = ""
        self._fraction = settings.get_bad_row_limit(source.row_count) / source.row_count
        size = min(source.row_count, _SAMPLE_SIZES[-1]) if self._fraction < 1 else 0
        generator = random.Random(f"{settings.seed} {source.name}")
        self._row_ids = generator.sample(range(source.row_count), size)
        self._taken_count = 0

    @property
    def is_limit_exceeded(self) -> bool:
        if self.bad_row_count <= self._fraction * self.row_count:
            return False
        good_row_count = self.row_count - self.bad_row_count
        terms = ((self.bad_row_count, self._fraction), (good_row_count, 1 - self._fraction))
        ratios = (
            count * math.log(count / self.row_count / share) for count, share in terms if count
        )
        return not self._fraction or sum(ratios) > _MIN_LOG_LIKELIHOOD_RATIO

    def take_row_ids(self) -> list[int]:
        """Return the next rows to evaluate, or none if the source has passed."""
        margin = 0.5 if self._taken_count <= _SAMPLE_SIZES[0] else 1.0
        if self._taken_count and self.bad_row_count <= margin * self._fraction * self.row_count:
            return []
        start = self._taken_count
        self._taken_count = next((size for size in _SAMPLE_SIZES if size > start), start)
        return sorted(self._row_ids[start : self._taken_count])
