"""LitData's `set_weights`. This module runs in the environment of the peers."""

import time

import litdata

from benchmarks.harness.checks import check_answer


def write_source(directory: str, name: str, row_count: int) -> None:
    cache = litdata.streaming.Cache(f"{directory}/{name}", chunk_bytes="64MB")
    for row_id in range(row_count):
        cache[row_id] = {"source": name, "text": f"row {row_id} " * 50}
    cache.done()
    cache.merge()


def measure_change(directory: str, batch_size: int, step_seconds: float, worker_count: int):
    """It draws each row's source at random, so only a weight of 0 shows the step of the effect."""
    sources = {
        n: litdata.StreamingDataset(f"{directory}/{n}", shuffle=True) for n in ("web", "code")
    }
    dataset = litdata.CombinedStreamingDataset(sources, weights={"web": 1, "code": 1})
    loader = litdata.StreamingDataLoader(dataset, batch_size=batch_size, num_workers=worker_count)
    batches = iter(loader)
    for _ in range(40):
        check_answer(set(next(batches)["source"]) == {"web", "code"}, "the initial mixture")
        time.sleep(step_seconds)
    request_time, steps = time.monotonic(), []
    dataset.set_weights({"web": 0, "code": 1})
    answer_seconds = time.monotonic() - request_time
    for _ in range(20):
        start_time = time.monotonic()
        is_changed = "web" not in next(batches)["source"]
        steps.append((is_changed, (stop_time := time.monotonic()), stop_time - start_time))
        time.sleep(step_seconds)
    flags, times, waits = zip(*steps, strict=True)
    check_answer(all(flags[(index := flags.index(True)) :]), "the new mixture")
    del batches  # It ends the worker processes.
    return [answer_seconds, index + 1, times[index] - request_time, 1000 * max(waits)]
