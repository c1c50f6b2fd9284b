"""Time resume, commit and listing with retention, after few and after many checkpoints."""

import argparse
import io
import os
import secrets
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, redirect_stdout
from functools import partial
from pathlib import Path

from benchmarks.harness.checks import check_answer
from benchmarks.harness.object_store import LATENCY_SECONDS, upload_files
from benchmarks.harness.processes import run_alternately
from benchmarks.harness.report import format_range, print_table
from exactstream import Loader, LoaderOptions, Source, cli, list_checkpoints
from exactstream.checkpoint.log import read_last_record
from exactstream.checkpoint.manifest import read_manifest
from exactstream.checkpoint.run_log import RunLog, RunLogSettings
from exactstream.storage import open_store
from tests.support.fault_proxy import run_fault_proxy
from tests.support.loader_jobs import create_corpus
from tests.support.minio import run_minio_server

_RETAINED_COUNT = 3
_STEP_SECONDS = 0.5
_REWEIGHTING_COUNTS = (1, 100, 400)


def create_loader(index: Path | dict[str, Source], location: str) -> Loader:
    options = LoaderOptions(retained_checkpoint_count=_RETAINED_COUNT)
    return Loader(index, global_batch_size=64, checkpoint_location=location, options=options)


def create_history(index: Path, location: str, checkpoint_count: int) -> None:
    """Save one checkpoint with a loader, and commit its state again until the count is reached."""
    with create_loader(index, location) as loader:
        loader.save_checkpoint(after_batch=next(loader))
    with closing(open_store(location)) as store:
        manifest = read_manifest(store, read_last_record(store).latest)
        settings, writer_id = manifest.settings_changes[-1].settings, secrets.token_hex(16)
        run = RunLogSettings(settings, 1, writer_id, time.time(), None, _RETAINED_COUNT)
        run_log = RunLog(store, run)
        point = run_log.start_run(run_log.read_resume_point())
        for _ in range(checkpoint_count - 1):
            run_log.commit_checkpoint(point.state, "null", [])
            run_log.maintain_location()


def measure_operations(index: Path, location: str) -> dict[str, float]:
    seconds = {}

    @contextmanager
    def measure_time(name: str) -> Iterator[None]:
        start_time = time.perf_counter()
        yield
        seconds[name] = time.perf_counter() - start_time

    with measure_time("`list_checkpoints`"):
        checkpoints = list_checkpoints(location)
    with measure_time("`checkpoints` command"), redirect_stdout(io.StringIO()) as output:
        cli.main(["checkpoints", location])
    check_answer(len(checkpoints) == _RETAINED_COUNT, "the retained checkpoints")
    check_answer(checkpoints[0].checkpoint_id in output.getvalue(), "the command's output")
    with measure_time("Resume"):
        loader = create_loader(index, location)
        check_answer(loader.resumed_checkpoint == checkpoints[-1], "the resumed checkpoint")
    with loader:
        oldest = checkpoints[0]
        state = loader.state_dict() | {"checkpoint_id": oldest.checkpoint_id, "step": oldest.step}
        with measure_time("`load_state_dict` of an older checkpoint"):
            loader.load_state_dict(state)
        for step, name in enumerate(["First commit", "Second commit"], oldest.step):
            batch = next(loader)
            check_answer(batch.step == step, "the step after the resume")
            time.sleep(_STEP_SECONDS)
            with measure_time(name):
                loader.save_checkpoint(after_batch=batch).result()
    return seconds


def compare_locations(title: str, index: Path, locations: dict[int, str], repeats: int) -> None:
    candidates = {
        f"After {count:,}": partial(measure_operations, index, location)
        for count, location in locations.items()
    }
    results = run_alternately(candidates, repeats)
    rows = [
        [name, *(format_range((t[name] for t in trials), 1e-3) for trials in results.values())]
        for name in next(iter(results.values()))[0]
    ]
    print_table(f"{title}, in milliseconds", ["Operation", *results], rows)


def measure_reweightings(index: Path, location: str) -> None:
    rows = []
    for count in range(max(_REWEIGHTING_COUNTS) + 1):
        sources = {f"source-{i}": Source(index, 1 + i * count) for i in range(6)}
        with create_loader(sources, location) as loader:
            loader.save_checkpoint(after_batch=next(loader))
        if count in _REWEIGHTING_COUNTS:
            with closing(open_store(location)) as store:
                latest = read_last_record(store).latest
                check_answer(latest.step == count + 1, "the step after the reweightings")
                rows.append([count, f"{store.get_object_size(latest.manifest.name):,}"])
    print_table("The manifest of six sources", ["Reweightings", "Bytes"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--checkpoint-counts", type=int, nargs="+", default=[100, 100_000])
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--directory", help="for the local locations; default: a temporary one")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        index = create_corpus(Path(directory), 20_000)
        measure_reweightings(index, f"{directory}/mixture")
        paths = {count: f"{directory}/{count}" for count in arguments.checkpoint_counts}
        for count, path in paths.items():
            create_history(index, path, count)
        compare_locations("File system", index, paths, arguments.repeats)
        with run_minio_server() as server:
            bucket = server.create_bucket()
            urls = {n: upload_files(bucket, str(n), Path(path)) for n, path in paths.items()}
            with run_fault_proxy(bucket) as proxy:
                os.environ.update(proxy.bucket.environment)
                proxy.set_faults(latency_seconds=LATENCY_SECONDS)
                compare_locations("MinIO with 30 ms per request", index, urls, arguments.repeats)


if __name__ == "__main__":
    main()
