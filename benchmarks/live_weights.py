"""Time a live change of the weights, beside LitData's, and a restart with those weights."""

import argparse
import json
import tempfile
import time
from functools import partial
from itertools import count
from pathlib import Path

from benchmarks.harness.processes import run_alternately, run_trial
from benchmarks.harness.report import format_range, print_table
from exactstream import Loader, Source, build_index

_BATCH_SIZE = 64
_JOBS = {
    "Static": {"elastic": False},
    "Static, `prefetch_rows=256`": {"elastic": False, "prefetch_rows": 256},
    "Elastic": {"elastic": True},
    "Elastic, `prefetch_rows=256`": {"elastic": True, "prefetch_rows": 256},
}
_HEADER = ["Job", "Answer, s", "Effect, steps", "Effect, s", "Longest wait, ms", "Restart, ms"]
_location_numbers = count()


def create_index(directory: Path, row_count: int) -> Path:
    (directory / "data").mkdir(parents=True)
    lines = (json.dumps({"text": f"row {row_id} " * 50}) for row_id in range(row_count))
    (directory / "data" / "rows.jsonl").write_text("\n".join(lines))
    build_index(directory / "data", directory / "index")
    return directory / "index"


def create_loader(indexes: dict[str, Path], weight: int, location: Path, options: dict) -> Loader:
    weights = {"web": 1, "code": weight}
    sources = {name: Source(indexes[name], weights[name], epoch_count=None) for name in weights}
    loader = Loader(sources, global_batch_size=_BATCH_SIZE, checkpoint_location=location, **options)
    if options["elastic"]:
        step = loader.resumed_checkpoint.step if loader.resumed_checkpoint else 0
        loader.join_group(group_id=step, rank=0, world_size=1, step=step)
    return loader


def measure_change(indexes: dict[str, Path], step_seconds: float, options: dict) -> list[float]:
    location = indexes["web"].with_name(f"checkpoints-{next(_location_numbers)}")
    with create_loader(indexes, 1, location, options) as loader:
        for _ in range(40):
            batch = next(loader)
            time.sleep(step_seconds)
        request_step, request_time, max_wait = batch.step, time.monotonic(), 0.0
        change, answer_times, code_counts, times = loader.set_weights({"code": 3}), [], {}, {}
        change.add_done_callback(lambda _: answer_times.append(time.monotonic()))
        while not (change.done() and batch.step > change.result() + 5):
            start_time = time.monotonic()
            batch = next(loader)
            times[batch.step] = time.monotonic()
            max_wait = max(max_wait, times[batch.step] - start_time)
            code_counts[batch.step] = batch.source_names.count("code")
            time.sleep(step_seconds)
        step = change.result()
        assert all(n == (48 if k >= step else 32) for k, n in code_counts.items())
        start_time = time.monotonic()
        loader.save_checkpoint(after_batch=batch).result()
    with create_loader(indexes, 7, location, options) as loader:
        assert next(loader).source_names.count("code") == 56
        restart_seconds = time.monotonic() - start_time
    effect = [step - request_step, times[step] - request_time]
    return [answer_times[0] - request_time, *effect, 1000 * max_wait, 1000 * restart_seconds]


def list_litdata_candidates(python: Path, directory: str, row_count: int, step_seconds: float):
    def run_function(function_name: str, **arguments):
        target = f"trials.live_weights:{function_name}"
        variables = {"LITDATA_DISABLE_VERSION_CHECK": "1"}
        arguments["directory"] = f"{directory}/litdata"
        return run_trial(target, arguments, python=python, environment=variables)

    for name in ("web", "code"):
        run_function("write_source", name=name, row_count=row_count)
    shared = {"batch_size": _BATCH_SIZE, "step_seconds": step_seconds}
    return {
        f"LitData, {n} workers": partial(run_function, "measure_change", worker_count=n, **shared)
        for n in (0, 2)
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-counts", type=int, nargs="+", default=[5_000, 500_000])
    parser.add_argument("--step-seconds", type=float, default=0.02)
    parser.add_argument("--peer-python", type=Path, help="an interpreter that has LitData")
    arguments = parser.parse_args()
    for row_count in arguments.row_counts:
        with tempfile.TemporaryDirectory() as directory:
            indexes = {n: create_index(Path(directory, n), row_count) for n in ("web", "code")}
            candidates = {
                name: partial(measure_change, indexes, arguments.step_seconds, options)
                for name, options in _JOBS.items()
            }
            if python := arguments.peer_python:
                candidates |= list_litdata_candidates(
                    python, directory, row_count, arguments.step_seconds
                )
            rows = [
                [name, *map(format_range, zip(*results, strict=True))]
                for name, results in run_alternately(candidates, 3).items()
            ]
            print_table(f"{row_count:,} rows a source", _HEADER, rows)


if __name__ == "__main__":
    main()
