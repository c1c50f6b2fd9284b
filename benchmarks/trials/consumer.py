"""Measures what the loader costs the training loop's own thread."""

import threading
import time

import numpy as np
import psutil

from benchmarks.harness.checks import check_answer
from benchmarks.process_cpu import read_process_clock
from exactstream import Loader

_CHECKPOINT_INTERVAL = 10


def run_python_step(seconds: float) -> None:
    """Hold the GIL for `seconds`, except while the interpreter gives it to another thread."""
    deadline = time.perf_counter() + seconds
    while time.perf_counter() < deadline:
        pass


def wait_until_filled(loader: Loader) -> None:
    previous_count = -1
    while (row_count := loader.get_metrics().prefetched_row_count) != previous_count:
        previous_count = row_count
        time.sleep(1.5)


def measure_call_latency(
    step_count: int, step_seconds: float, holds_gil: bool, has_transform: bool, **arguments
):
    arguments["transform"] = dict if has_transform else None
    run_step = run_python_step if holds_gil else time.sleep
    seconds, futures = {"next()": [], "save_checkpoint()": []}, {}
    with Loader(**arguments) as loader:
        row_ids = next(loader).row_ids
        wait_until_filled(loader)
        for _ in range(step_count):
            start_time = time.perf_counter()
            batch = next(loader)
            seconds["next()"].append(time.perf_counter() - start_time)
            row_ids += [row["uid"] for row in batch.rows]
            run_step(step_seconds)
            if batch.step % _CHECKPOINT_INTERVAL == 0:
                start_time = time.perf_counter()
                futures[batch.step + 1] = loader.save_checkpoint(
                    {"step": batch.step}, after_batch=batch
                )
                seconds["save_checkpoint()"].append(time.perf_counter() - start_time)
    check_answer(all(f.result().step == step for step, f in futures.items()), "all checkpoints")
    return {"seconds": seconds, "row_ids": row_ids}


def _read_background_seconds() -> np.ndarray:
    """Return the CPU time of all other threads, of those for messages, and of the children."""
    names = ("exactstream-network", "exactstream-send", "exactstream-receive")
    clock_ids = [
        time.pthread_getcpuclockid(t.ident) for t in threading.enumerate() if t.name in names
    ]
    return np.array(
        [
            time.process_time() - time.thread_time(),
            sum(map(time.clock_gettime, clock_ids)),
            sum(map(read_process_clock, psutil.Process().children(recursive=True))),
        ]
    )


def measure_idle_cost(step_count: int, has_transform: bool, **arguments) -> dict:
    """Return CPU seconds per second, and the thread counts, during the second half of the steps."""
    row_ids, futures, call_seconds, thread_counts = [], [], [], []
    with Loader(**arguments, transform=dict if has_transform else None) as loader:
        processes = [psutil.Process(), *psutil.Process().children(recursive=True)]
        for step in range(step_count):
            if step == step_count // 2:
                start_seconds, start_time = _read_background_seconds(), time.monotonic()
            call_time = time.thread_time()
            batch = next(loader)
            if step % 20 == 19:
                futures.append(loader.save_checkpoint(after_batch=batch))
            call_seconds.append(time.thread_time() - call_time)
            row_ids += [row["uid"] for row in batch.rows]
            thread_counts.append(sum(process.num_threads() for process in processes))
            time.sleep(-time.time() % 0.5)  # The clock keeps the ranks in lock-step.
        seconds = [
            sum(call_seconds[step_count // 2 :]),
            *_read_background_seconds() - start_seconds,
        ]
        calls, background, network, children = np.divide(seconds, time.monotonic() - start_time)
    check_answer(not any(future.exception() for future in futures), "all checkpoints")
    return {
        "total": calls + background + children,
        "calls": calls,
        "background": background,
        "network": network,
        "children": children,
        "thread_counts": thread_counts[step_count // 2 :],
        "row_ids": row_ids,
    }
