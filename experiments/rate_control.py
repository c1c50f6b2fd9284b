"""Simulates a job's reads from an overloaded store, with and without the real `Throttle`.

python experiments/rate_control.py
"""

import heapq
import random
from collections import Counter
from itertools import product

from exactstream.storage.throttle import Throttle, set_worker_count

LATENCY_SECONDS = 0.03


def simulate_reads(worker_count, read_count, capacity, outage_seconds, has_throttle):
    """Return when the last read ended, and the rejections by second."""
    set_worker_count(worker_count)
    throttles, rejections = [Throttle() for _ in range(worker_count)], Counter()
    # The time, the worker, the backoff, and for a response the request's time and its outcome.
    heap = [(random.random() / 10, w, 0.05, -1, 0) for w in range(worker_count)] * read_count
    heapq.heapify(heap)
    free_time = 0.0
    while heap:
        now, worker, backoff, start_time, is_rejected = heapq.heappop(heap)
        if start_time >= 0:
            if has_throttle:
                throttles[worker].record_response(start_time, now, is_rejected=is_rejected)
            if is_rejected:
                rejections[int(now)] += 1
                now += backoff * random.uniform(0.5, 1)
                heapq.heappush(heap, (now, worker, min(2, 2 * backoff), -1, 0))
        elif seconds := throttles[worker].admit_request(now):
            heapq.heappush(heap, (now + seconds + 1e-6, worker, backoff, -1, 0))
        else:
            next_time = max(free_time, now - 0.1) + 1 / capacity
            is_rejected = now < outage_seconds or next_time > now
            free_time = free_time if is_rejected else next_time
            heapq.heappush(heap, (now + LATENCY_SECONDS, worker, backoff, now, is_rejected))
    return now, rejections


for case, has_throttle in product(
    [(16_384, 8, 5500, 30), (16_384, 1, 5500, 0), (1024, 8, 5500, 30), (1024, 2, 700, 0)],
    (False, True),
):
    seconds, rejections = simulate_reads(*case, has_throttle)
    limit = case[3] + case[0] * case[1] / case[2]
    print(
        f"workers, reads, capacity, outage = {case}, {has_throttle=}: {seconds:.1f} s (limit "
        f"{limit:.1f}); rejections: {rejections.total()}, peak {max(rejections.values())}/s, "
        f"{sum(rejections[second] for second in range(15, 30)) / 15:.0f}/s late in the outage"
    )
