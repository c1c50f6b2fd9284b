"""The step time of a job with one slow transform. Run `python -m benchmarks.slow_worker`.

Workers sleep for a step and then meet at a barrier. Their transform sleeps for a fifth of a step,
and on one worker for `--factor` times as long. Each run checks that no row is delivered twice, and
that the static and the elastic job deliver the same rows.
"""

import argparse
import multiprocessing
import statistics
import tempfile
import time
from functools import partial
from itertools import chain, pairwise
from pathlib import Path

from benchmarks.harness.report import print_table
from exactstream import Loader, build_index

STEP_SECONDS = 0.5
ROWS_PER_WORKER = 8
WINDOW_SECONDS = 10


def transform_slowly(seconds: float, row: dict) -> dict:
    time.sleep(seconds)
    return row


def run_worker(arguments: dict, settings: argparse.Namespace, barrier, results, rank: int) -> None:
    seconds = settings.transform_seconds / ROWS_PER_WORKER * (settings.factor if rank == 1 else 1)
    topology = {"rank": rank, "world_size": settings.workers}
    arguments = arguments | {"transform": partial(transform_slowly, seconds)}
    with Loader(**arguments, **({} if arguments["elastic"] else topology)) as loader:
        if arguments["elastic"]:
            loader.join_group(group_id=0, step=0, **topology)
        steps = []
        for _ in range(settings.steps):
            row_ids = next(loader).row_ids
            time.sleep(STEP_SECONDS)
            barrier.wait()
            steps.append((time.monotonic(), row_ids))
    results.put(steps)


def run_job(arguments: dict, settings: argparse.Namespace) -> tuple[list[float], list[int]]:
    """Return when each step ended, and all delivered row IDs."""
    context = multiprocessing.get_context("spawn")
    barrier, results = context.Barrier(settings.workers, timeout=300), context.Queue()
    run = partial(run_worker, arguments, settings, barrier, results)
    processes = [context.Process(target=run, args=[rank]) for rank in range(settings.workers)]
    for process in processes:
        process.start()
    ranks = [results.get(timeout=3600) for _ in processes]
    for process in processes:
        process.join()
    row_ids = sorted(chain.from_iterable(ids for steps in ranks for _, ids in steps))
    if len(set(row_ids)) != settings.steps * arguments["global_batch_size"]:
        raise SystemExit("the job has repeated or lost a row")
    return [end_time for end_time, _ in ranks[0]], row_ids


def describe_windows(end_times: list[float], window_count: int) -> list[str]:
    windows: list[list[float]] = [[] for _ in range(window_count)]
    for start_time, end_time in pairwise(end_times):
        index = min(window_count - 1, int((start_time - end_times[0]) / WINDOW_SECONDS))
        windows[index].append(end_time - start_time)
    return [f"{statistics.mean(window):.3f}" if window else "" for window in windows]


def create_job(directory: Path, settings: argparse.Namespace) -> dict:
    """Return the arguments of a loader for a new corpus."""
    batch_size = settings.workers * ROWS_PER_WORKER
    (directory / "data").mkdir()
    lines = (f'{{"number": {i}}}\n' for i in range(20 * settings.steps * batch_size))
    (directory / "data" / "rows.jsonl").write_text("".join(lines))
    build_index(directory / "data", directory / "index")
    return {"index_location": directory / "index", "global_batch_size": batch_size}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--factor", type=float, default=20)
    parser.add_argument("--steps", type=int, default=80)
    parser.add_argument("--repeats", type=int, default=3)
    parser.set_defaults(transform_seconds=STEP_SECONDS / 5)
    settings, rows = parser.parse_args(), []
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        arguments = create_job(directory, settings)
        delivered = set()
        for number, is_elastic in enumerate([False, True] * settings.repeats):
            job = arguments | {
                "checkpoint_location": directory / str(number),
                "elastic": is_elastic,
            }
            end_times, row_ids = run_job(job, settings)
            delivered.add(tuple(row_ids))
            rows.append(["elastic" if is_elastic else "static", *describe_windows(end_times, 4)])
    if len(delivered) > 1:
        raise SystemExit("the jobs have delivered different rows")
    print_table("Seconds per step", ["Job", "0-10 s", "10-20 s", "20-30 s", "Later"], rows)


if __name__ == "__main__":
    main()
