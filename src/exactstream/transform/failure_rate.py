"""Finds out early whether a source exceeds `max_bad_row_fraction`, however its bad rows cluster.

The rows that a job has read are a biased sample, because a split stays in one file for long. They
only start a `RateTest`, which decides on rows drawn uniformly from the whole source.
"""

import math
import random
from collections.abc import Iterator

from exactstream.order.events import BadRowRateExceeded
from exactstream.order.settings import JobSettings, SourceSettings

RANGE_LENGTH = 64
_SAMPLE_SIZES = (32, 64, 128, 256, 512, 1024)
# By the Chernoff bound, a source within its limit fails with a probability below 1e-7 per size.
_MIN_LOG_LIKELIHOOD_RATIO = 16.2
_FIRST_EXCESS_THRESHOLD = 4.0
_MAX_DISTINCT_ROW_COUNT = 1024


def _compute_log_likelihood_ratio(bad_count: float, count: int, fraction: float) -> float:
    """Return the evidence that `count` draws come from a population with over `fraction` bad."""
    if bad_count <= fraction * count:
        return 0.0
    if not fraction:
        return math.inf
    terms = ((bad_count, fraction), (count - bad_count, 1 - fraction))
    return sum(part * math.log(part / count / share) for part, share in terms if part)


class BadRowRateMonitor:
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
    ) -> BadRowRateExceeded | None:
        """Record that the worker's `row_number`-th row is bad. Return an event to send, if any."""
        if epoch != self._epoch:
            self._epoch, self._row_ids = epoch, set()
        if len(self._row_ids) <= self._limit < _MAX_DISTINCT_ROW_COUNT:
            self._row_ids.add(row_id)
            if len(self._row_ids) > self._limit:
                return BadRowRateExceeded(source, epoch, len(self._row_ids))
        row_number = max(row_number, self._last_row_number)  # Decode errors are recorded first.
        allowed_count = self._fraction * (row_number - self._last_row_number)
        self._excess, self._last_row_number = max(0, self._excess - allowed_count) + 1, row_number
        if self._excess < self._threshold:
            return None
        self._threshold *= 2  # A long cluster causes a logarithmic number of events.
        return BadRowRateExceeded(source, epoch, len(self._row_ids))


class RateTest:
    """A sequential test of one source's bad-row fraction. The rows depend only on the seed.

    Attributes:
        row_count: All drawn rows. As for the limit itself, that includes the excluded ones.
    """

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
        ratio = _compute_log_likelihood_ratio(self.bad_row_count, self.row_count, self._fraction)
        return ratio > _MIN_LOG_LIKELIHOOD_RATIO

    def take_row_ids(self) -> list[int]:
        """Return the next rows to evaluate, or none if the source has passed."""
        margin = 0.5 if self._taken_count <= _SAMPLE_SIZES[0] else 1.0
        if self._taken_count and self.bad_row_count <= margin * self._fraction * self.row_count:
            return []
        start = self._taken_count
        self._taken_count = next((size for size in _SAMPLE_SIZES if size > start), start)
        self.row_count = min(self._taken_count, len(self._row_ids))
        return sorted(self._row_ids[start : self._taken_count])


class RangeTest:
    """A sequential test on ranges of `RANGE_LENGTH` consecutive rows, which share their reads.

    A range is one draw, whose value is its bad fraction: its rows are not independent.

    Args:
        row_count: The rows to divide into ranges.
        bad_row_limit: How many of them may be bad.
        seed: Selects the order of the ranges.
    """

    def __init__(self, row_count: int, bad_row_limit: int, seed: str) -> None:
        self.bad_row_count = self._drawn_count = 0
        self._range_count = -(-row_count // RANGE_LENGTH)
        self._fraction = bad_row_limit / max(1, self._range_count * RANGE_LENGTH)
        self._generator = random.Random(seed)

    def iterate_starts(self) -> Iterator[int]:
        """Yield each range's first row in random order, until `bad_row_count` shows an excess."""
        swapped: dict[int, int] = {}  # The changed elements of a Fisher-Yates shuffle.
        while (first := self._drawn_count) < self._range_count and not self.is_limit_exceeded:
            index = self._generator.randrange(first, self._range_count)
            self._drawn_count += 1
            yield swapped.get(index, index) * RANGE_LENGTH
            swapped[index] = swapped.pop(first, first)

    @property
    def is_limit_exceeded(self) -> bool:
        count, bad_count = self._drawn_count, self.bad_row_count / RANGE_LENGTH
        ratio = _compute_log_likelihood_ratio(bad_count, count, self._fraction)
        # The test follows every draw. The second term keeps the sum of its errors below 1e-7.
        return ratio > _MIN_LOG_LIKELIHOOD_RATIO + 2 * math.log(count + 1)
