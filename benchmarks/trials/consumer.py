"""Measures what the loader costs the training loop's own thread."""

import time

from benchmarks.harness.checks import check_answer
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
                futures[batch.step + 1] = loader.save_checkpoint({"step": batch.step})
                seconds["save_checkpoint()"].append(time.perf_counter() - start_time)
    check_answer(all(f.result().step == step for step, f in futures.items()), "all checkpoints")
    return {"seconds": seconds, "row_ids": row_ids}
