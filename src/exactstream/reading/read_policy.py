"""Decides when a rank's reads start, and how large they are. See journal/read-policy.md.

1. A request covers `FIRST_STEP_COUNT` steps of its queue, plus as many as remain until its
   deadline, up to `MAX_REQUEST_BYTES`. A store that falls behind thus gets smaller requests.
2. A read that a step needs within `_URGENT_SECONDS` is *urgent*. It starts at once, and is hedged.
   So is one that decoding waits for after a phase change, which no rank could have read ahead.
3. All other reads are *read-ahead*. They start in the order of their deadlines, evenly spaced, so
   that they form no queue in the store that urgent reads and commits would wait in.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import islice

from exactstream.reading.block_cache import REQUESTED
from exactstream.reading.read_queue import ReadQueue, ReadRequest

FIRST_STEP_COUNT = 20
_URGENT_SECONDS = 4.0
_READ_AHEAD_SECONDS = 120.0
_READ_MARGIN_SECONDS = 40.0  # By which reads precede the transform at least.
_FILL_FACTOR = 4  # The read-ahead bandwidth divided by the consumed bandwidth.
_MIN_FILL_FACTOR = 2  # The same for small requests, whatever they cost the store.
_MIN_FILL_BYTES_PER_SECOND = 64 << 20  # The minimum read-ahead bandwidth of all ranks together.
_MIN_CHARGED_BYTES = 256 << 10  # A smaller request costs a store about as much as this one.
# Two reads of this age show a queue in the store. Only this share of the minimum then applies.
_QUEUED_SECONDS, _QUEUED_FILL_SHARE = 0.25, 1 / 8
_TIMER_SLACK_SECONDS = 0.05


def count_read_ahead_steps(
    step_count: int, steps_per_second: float, result_seconds: float = 0
) -> float:
    """Return how many steps to plan ahead by default, once `step_count` steps are consumed."""
    seconds = max(_READ_AHEAD_SECONDS, result_seconds + _READ_MARGIN_SECONDS)
    reachable_count = FIRST_STEP_COUNT + _FILL_FACTOR * step_count
    return min(max(FIRST_STEP_COUNT, seconds * steps_per_second), reachable_count)


@dataclass(slots=True)
class ReadDemand:
    """What `ReadPolicy` knows of its rank. Deadlines are numbers of the job's items.

    Attributes:
        consumed_item_count: The deadline of a read that the consumer needs now.
        demanded_deadline: Decoding waits for reads up to here, so they may exceed `free_bytes`.
        required_deadline: Reads up to here are urgent, however slow the consumer is.
        item_bytes: The stored bytes that this rank reads per item of the job.
        free_bytes: The memory that `BlockCache.byte_count` may reach.
        reserve_bytes: How many bytes of demanded reads may run beyond that.
        unopened_bytes: The part of `free_bytes` that lanes will need for their open blocks.
        stored_bytes_per_lane: A lane's share of the memory for stored blocks.
        is_read_ahead_allowed: False while that could delay another rank's first step.
        is_starved: Whether no step is queued, and the next one lacks a read.
    """

    consumed_item_count: int
    demanded_deadline: float
    required_deadline: float
    batch_size: int
    items_per_second: float
    item_bytes: float
    free_bytes: float
    reserve_bytes: float
    unopened_bytes: float
    stored_bytes_per_lane: float
    is_read_ahead_allowed: bool
    is_starved: bool
    has_high_latency: bool


class ReadPolicy:
    """Takes requests from a `ReadQueue`. It has no threads, no clock and no I/O.

    Attributes:
        next_time: When `take_requests` has more, unless an event comes first.
        request_share: The part of the worker's read-ahead requests that this pipeline may use.
        fill_factor: Raises its share of the minimum bandwidth, while other pipelines need none.
    """

    def __init__(self, reads: ReadQueue, request_count: int, rank: int, world_size: int) -> None:
        """At most `request_count` reads run at once, and half as many for read-ahead."""
        self.next_time = math.inf
        self.request_share = self.fill_factor = 1.0
        self._reads = reads
        self._request_count = request_count
        self._rank = rank
        self._world_size = world_size
        self._running: dict[ReadRequest, bool] = {}  # Whether the rank has starved throughout.
        self._start_times: dict[ReadRequest, float] = {}  # Of the same requests, oldest first.
        self._failed: list[tuple[int, ReadRequest]] = []  # With the consumed items at that time.
        self._consumed_item_count = 0
        self._read_ahead_time, self._was_empty = -math.inf, True

    def take_requests(self, demand: ReadDemand, now: float) -> Iterator[ReadRequest]:
        """Yield the requests to start now. Call `finish_request` or `fail_request` for each."""
        self.next_time, self._consumed_item_count = math.inf, demand.consumed_item_count
        urgent_deadline = demand.consumed_item_count + _URGENT_SECONDS * demand.items_per_second
        urgent_deadline = max(urgent_deadline, demand.required_deadline)
        for request in self._running:
            self._running[request] &= demand.is_starved
            if request.deadline <= urgent_deadline or demand.is_starved:
                request.priority.mark_blocking()
        while len(self._running) < self._request_count and (
            taken := self._take_failed(demand) or self._take_queued(demand, urgent_deadline, now)
        ):
            if taken.deadline <= urgent_deadline:
                taken.priority.mark_blocking()
            self._running[taken], self._start_times[taken] = demand.is_starved, now
            yield taken

    def finish_request(self, request: ReadRequest) -> None:
        del self._running[request], self._start_times[request]

    def fail_request(self, request: ReadRequest, error: Exception) -> None:
        """Raise `error` if the consumer has waited during the whole attempt.

        Otherwise the request is repeated after the next step, since the store may recover in time.
        """
        del self._start_times[request]
        if self._running.pop(request):
            raise error
        self._failed.append((self._consumed_item_count, request))

    def _take_failed(self, demand: ReadDemand) -> ReadRequest | None:
        if self._failed and (demand.is_starved or self._failed[0][0] < demand.consumed_item_count):
            return self._failed.pop(0)[1]
        return None

    def _take_queued(
        self, demand: ReadDemand, urgent_deadline: float, now: float
    ) -> ReadRequest | None:
        if (deadline := self._reads.get_next_deadline()) == math.inf:
            self._was_empty = True
            return None
        if not self._has_memory(demand, deadline):
            return None
        item_count: float = FIRST_STEP_COUNT * demand.batch_size
        item_count += max(0, deadline - demand.consumed_item_count)
        limits = (demand.stored_bytes_per_lane / 2, item_count)
        if deadline <= urgent_deadline or not demand.has_high_latency:
            return self._reads.take_request(*limits)
        max_count = self._request_count * self.request_share / 2
        if not demand.is_read_ahead_allowed or len(self._running) >= max_count:
            return None
        consumed_rate = demand.items_per_second * demand.item_bytes
        rate = _FILL_FACTOR * consumed_rate
        is_queued = next(islice(self._start_times.values(), 1, 2), now) < now - _QUEUED_SECONDS
        fill_factor = self.fill_factor * (_QUEUED_FILL_SHARE if is_queued else 1)
        rate = max(rate, fill_factor * _MIN_FILL_BYTES_PER_SECOND / self._world_size)
        was_empty, self._was_empty = self._was_empty, False
        if was_empty and now > self._read_ahead_time:  # Ranks plan at the same step, so stagger.
            seconds = 2 * _MIN_CHARGED_BYTES / rate  # For a page and its first blocks.
            self._read_ahead_time = now + self._rank / self._world_size * seconds
        if now < self._read_ahead_time:
            self.next_time = self._read_ahead_time
            return None
        request = self._reads.take_request(*limits)
        start_time = max(self._read_ahead_time, now - _TIMER_SLACK_SECONDS)
        source = request.source  # A page counts as a block.
        byte_count = request.byte_count or source.stored_byte_count / source.block_count
        max_seconds = byte_count / max(1, _MIN_FILL_FACTOR * consumed_rate)
        seconds = min(max(byte_count, _MIN_CHARGED_BYTES) / rate, max_seconds)
        self._read_ahead_time = start_time + seconds
        return request

    def _has_memory(self, demand: ReadDemand, deadline: float) -> bool:
        cache = self._reads.cache
        free_bytes = demand.free_bytes - cache.byte_count
        if deadline > demand.demanded_deadline:
            return free_bytes > demand.unopened_bytes
        return free_bytes > 0 or bool(cache.byte_counts[REQUESTED] <= demand.reserve_bytes)
