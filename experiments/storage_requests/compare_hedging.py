"""Compare hedging policies on the first requests of 1,024 new worker processes.

    python -m experiments.storage_requests.compare_hedging [--start-window-seconds 0]

Each worker reads six 16 KiB ranges in sequence from MinIO, through a proxy that delays 99% of the
requests by 30 ms and 1% by 2 s. Workers start evenly over a window, which keeps a small machine
below saturation. A window of 0 overloads the server instead.
"""

import argparse
import gc
import multiprocessing
import random
import statistics
import time
from concurrent.futures import ProcessPoolExecutor

from exactstream.storage.remote import hedging
from exactstream.storage.remote.store import RemoteStore
from tests.support.fault_proxy import run_fault_proxy
from tests.support.minio import run_minio_server

READ_COUNT = 6
RANGE_BYTES = 16 << 10
DATA = random.Random(0).randbytes(READ_COUNT * RANGE_BYTES)
POLICIES = {
    "no hedge": {"MAX_HEDGE_COUNT": 0},
    "1 hedge": {"MAX_HEDGE_COUNT": 1, "INITIAL_DELAYS_SECONDS": (0.15,)},
    "no initial hedge": {"INITIAL_DELAYS_SECONDS": (float("inf"),) * 3},
    "early initial hedges": {"INITIAL_DELAYS_SECONDS": (0.15, 0.3, 0.6)},
    "fixed 90 ms, no budget": {
        "INITIAL_DELAYS_SECONDS": (0.09, 0.18, 0.36),
        "MIN_DELAY_SECONDS": 0.09,
        "MEDIAN_LATENCY_MULTIPLIER": 0,
        "MAX_BUDGET": float("inf"),
    },
    "default": {},
}
# Forking is safe because this process never opens a store.
CONTEXT = multiprocessing.get_context("fork")


def upload_data(bucket):
    RemoteStore(bucket.url, bucket.get_options()).write_object("data", DATA)


def run_worker(bucket, constants, barrier, delay_seconds, results):
    vars(hedging).update(constants)
    store = RemoteStore(bucket.url, bucket.get_options())
    barrier.wait()
    time.sleep(delay_seconds)
    start_time = time.monotonic()
    offsets = range(0, len(DATA), RANGE_BYTES)
    data = b"".join(store.read_range("data", offset, offset + RANGE_BYTES) for offset in offsets)
    results.put((time.monotonic() - start_time, data == DATA))
    barrier.wait()


def measure_durations(bucket, constants, worker_count, start_window_seconds):
    barrier, results = CONTEXT.Barrier(worker_count, timeout=120), CONTEXT.Queue()
    delays = [1 + start_window_seconds * rank / worker_count for rank in range(worker_count)]
    workers = [
        CONTEXT.Process(target=run_worker, args=(bucket, constants, barrier, delay, results))
        for delay in delays
    ]
    gc.freeze()
    for worker in workers:
        worker.start()
    durations, matches = zip(*(results.get(timeout=120) for _ in workers), strict=True)
    for worker in workers:
        worker.join()
    if not all(matches):
        raise RuntimeError("a worker read incorrect bytes")
    return durations


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--worker-count", type=int, default=1024)
    parser.add_argument("--start-window-seconds", type=float, default=8)
    parser.add_argument("--policies", nargs="+", choices=POLICIES, default=list(POLICIES))
    arguments = parser.parse_args()
    with run_minio_server() as server:
        bucket = server.create_bucket()
        with ProcessPoolExecutor(1, CONTEXT) as executor:
            executor.submit(upload_data, bucket).result()
        for seed in range(3):
            for name in arguments.policies:
                with run_fault_proxy(bucket, process_count=2, seed=seed) as proxy:
                    proxy.set_faults(latency_seconds=0.03, slow_fraction=0.01, slow_seconds=2)
                    durations = measure_durations(
                        proxy.bucket,
                        POLICIES[name],
                        arguments.worker_count,
                        arguments.start_window_seconds,
                    )
                    request_count = proxy.get_statistics().request_count
                print(
                    f"{name:24} median {statistics.median(durations):.2f} s, "
                    f"slowest {max(durations):.2f} s, "
                    f"{sum(duration > 2 for duration in durations)} workers over 2 s, "
                    f"{request_count / READ_COUNT / len(durations) - 1:.1%} extra requests",
                    flush=True,
                )


if __name__ == "__main__":
    main()
