"""Time a live change of the weights, beside a checkpoint and a restart with those weights."""

import argparse
import json
import tempfile
import time
from pathlib import Path

from exactstream import Loader, Source, build_index

_BATCH_SIZE = 64


def create_index(directory: Path, row_count: int) -> Path:
    (directory / "data").mkdir(parents=True)
    lines = (json.dumps({"text": f"row {row_id} " * 50}) for row_id in range(row_count))
    (directory / "data" / "rows.jsonl").write_text("\n".join(lines))
    build_index(directory / "data", directory / "index")
    return directory / "index"


def create_loader(indexes: dict[str, Path], weight: int, location: Path, elastic: bool) -> Loader:
    weights = {"web": 1, "code": weight}
    sources = {name: Source(indexes[name], weights[name], epoch_count=None) for name in weights}
    loader = Loader(
        sources, global_batch_size=_BATCH_SIZE, checkpoint_location=location, elastic=elastic
    )
    if elastic:
        step = loader.resumed_checkpoint.step if loader.resumed_checkpoint else 0
        loader.join_group(group_id=step, rank=0, world_size=1, step=step)
    return loader


def measure_change(
    indexes: dict[str, Path], location: Path, step_seconds: float, elastic: bool
) -> str:
    with create_loader(indexes, 1, location, elastic) as loader:
        for _ in range(40):
            batch = next(loader)
            time.sleep(step_seconds)
        request_step, request_time, max_wait = batch.step, time.monotonic(), 0.0
        change, answer_times, code_counts = loader.set_weights({"code": 3}), [], {}
        change.add_done_callback(lambda _: answer_times.append(time.monotonic()))
        while not (change.done() and batch.step > change.result() + 5):
            start_time = time.monotonic()
            batch = next(loader)
            max_wait = max(max_wait, time.monotonic() - start_time)
            code_counts[batch.step] = batch.source_names.count("code")
            time.sleep(step_seconds)
        step = change.result()
        assert all(count == (48 if k >= step else 32) for k, count in code_counts.items())
        start_time = time.monotonic()
        loader.save_checkpoint(after_batch=batch).result()
    with create_loader(indexes, 7, location, elastic) as loader:
        assert next(loader).source_names.count("code") == 56
        restart_seconds = time.monotonic() - start_time
    return (
        f"answer after {answer_times[0] - request_time:.1f} s, effect after {step - request_step} "
        f"steps, longest wait {1000 * max_wait:.0f} ms; restart {1000 * restart_seconds:.0f} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-counts", type=int, nargs="+", default=[5_000, 500_000])
    parser.add_argument("--step-seconds", type=float, default=0.02)
    arguments = parser.parse_args()
    for row_count in arguments.row_counts:
        with tempfile.TemporaryDirectory() as name:
            indexes = {n: create_index(Path(name, n), row_count) for n in ("web", "code")}
            for index, elastic in enumerate([False, True] * 3):
                location = Path(name, f"checkpoints-{index}")
                result = measure_change(indexes, location, arguments.step_seconds, elastic)
                print(f"{row_count} rows, {elastic=}: {result}", flush=True)


if __name__ == "__main__":
    main()
