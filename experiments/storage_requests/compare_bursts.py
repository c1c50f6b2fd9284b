"""Measure hedging while a store is overloaded, and while it has rare slow requests.

    python -m experiments.storage_requests.compare_bursts [--variant NAME] [--seed 0]

Each worker is a thread with its own client, and reads two ranges concurrently at each step. With
`PYTHONPATH` set to the `src` directory of 503a2e6, the variant `default` is that commit's policy.
"""

import argparse
import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from benchmarks.reference_job.proxy import StoreLimits, StoreProxy
from exactstream.storage import open_store
from exactstream.storage.remote import hedging
from tests.support.fault_proxy import run_fault_proxy
from tests.support.minio import run_minio_server

RANGE_BYTES = 16 << 10
DATA = random.Random(0).randbytes(RANGE_BYTES)
VARIANTS = {
    "default": {},
    "no-hedge": {},
    "strictly-later": {"SIMULTANEOUS_START_SECONDS": 0},
    "no-answer-1s": {"NO_ANSWER_INTERVAL_SECONDS": 1},
}


def measure_steps(bucket, variant, worker_count, step_count):
    """Return the duration of all lock-step steps and the share of extra requests, as text."""
    options = bucket.get_options(hedge_requests=variant != "no-hedge")
    stores = [  # Stores with equal options would share a client.
        open_store(bucket.url, replace(options, retry_timeout_seconds=600 + rank))
        for rank in range(worker_count)
    ]
    readers = [store for store in stores for _ in range(2)]
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(readers)) as executor:
        for _ in range(step_count):
            results = executor.map(lambda store: store.read_range("data", 0, RANGE_BYTES), readers)
            if set(results) != {DATA}:
                raise RuntimeError("a worker read incorrect bytes")
    seconds = time.monotonic() - start_time
    request_count = sum(store.statistics.request_count for store in stores)
    return f"{seconds:.2f} s, {request_count / len(readers) / step_count - 1:+.1%} requests"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--variant", choices=VARIANTS, default="default")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    random.seed(arguments.seed)
    vars(hedging).update(VARIANTS[arguments.variant])
    with run_minio_server() as server:
        bucket = server.create_bucket()
        open_store(bucket.url, bucket.get_options()).write_object("data", DATA)
        with run_fault_proxy(bucket, seed=arguments.seed) as fault_proxy:
            fault_proxy.set_faults(latency_seconds=0.03, slow_fraction=0.01, slow_seconds=2)
            tail_result = measure_steps(fault_proxy.bucket, arguments.variant, 32, 15)
        proxy = StoreProxy([f"127.0.0.1:{bucket.port}"])
        proxy.limits = StoreLimits(700 / 8, median_latency_seconds=0.03)
        burst_result = measure_steps(replace(bucket, port=proxy.port), arguments.variant, 128, 3)
        print(f"{arguments.variant:15} tail: {tail_result}; overload: {burst_result}", flush=True)


if __name__ == "__main__":
    main()
