"""Padding, time and a resume's cost with `split_documents=False`, beside next fit and Grain.

A case is `LENGTHS:ROW_COUNT:SEQUENCE_LENGTH[:IMAGE_BYTES]`. `LENGTHS` is a file with a token count
per line, or the mean of log-normal counts.
"""

import argparse
import json
import tempfile
import uuid
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.harness.object_store import upload_files
from benchmarks.harness.processes import run_alternately, run_trial
from benchmarks.harness.report import format_range, print_table
from benchmarks.harness.text import generate_lengths, generate_prose
from exactstream import build_index
from tests.support.minio import run_minio_server

_ORDERS = {"best fit": 5, "next fit": 4}
_RESUME_BATCH_SIZE = 256


def create_corpus(directory: Path, name: str, row_count: int, *, has_text: bool) -> None:
    generator = np.random.default_rng(0)
    if name.isdigit():
        lengths = generate_lengths(generator, row_count, int(name))
    else:
        lengths = np.resize(generator.permutation(np.loadtxt(name, int)), row_count).tolist()
    np.save(directory / "lengths.npy", lengths)
    (directory / "data").mkdir()
    prose = generate_prose() if has_text else ""
    for number, row_ids in enumerate(np.array_split(np.arange(row_count), 8)):
        rows = (
            {"id": i, "length": lengths[i], "text": prose[i : i + 4 * lengths[i]]}
            for i in row_ids.tolist()
        )
        (directory / f"data/{number}.jsonl").write_text("\n".join(map(json.dumps, rows)))


def compare_epochs(directory: Path, length: int, image_bytes: int, grain_python: Path | None):
    build_index(directory / "data", directory / "index")
    shared = {"lengths_path": directory / "lengths.npy", "length": length}
    shared["image_bytes"], candidates = image_bytes, {}
    for name, version in _ORDERS.items():
        for policy in ("truncate", "split")[: 1 if image_bytes else 2]:
            own = {"index_location": directory / "index", "order_version": version}
            arguments = shared | own | {"overlong_rows": policy}
            target = "trials.whole_documents:pack_epoch"
            candidates[f"{name}, {policy}"] = partial(run_trial, target, arguments)
    for count in (64, 1024) if grain_python else ():
        target, arguments = "trials.whole_documents:pack_with_grain", shared | {"bin_count": count}
        candidates[f"Grain, {count} bins"] = partial(
            run_trial, target, arguments, python=grain_python
        )
    for name, results in run_alternately(candidates, 3).items():
        times = (format_range(r[key] for r in results) for key in ("seconds", "cpu_seconds"))
        yield [name, f"{results[0]['padding']:.2%}", *times, results[0].get("call_count", "")]


def compare_resumes(directory: Path, length: int):
    with run_minio_server(directory / "minio") as server:
        bucket = server.create_bucket()
        data_location = upload_files(bucket, "data", directory / "data")
        build_index(data_location, f"{bucket.url}/index", storage_options=bucket.get_options())

        def run_resume(version: int) -> dict:
            arguments = {"length": length, "batch_size": _RESUME_BATCH_SIZE}
            arguments |= {"index_location": f"{bucket.url}/index", "order_version": version}
            arguments["checkpoint_location"] = f"{bucket.url}/{uuid.uuid4()}"
            target = "trials.whole_documents:measure_resume"
            return run_trial(target, arguments, environment=bucket.environment)

        candidates = {name: partial(run_resume, version) for name, version in _ORDERS.items()}
        for name, results in run_alternately(candidates, 3).items():
            yield [name, *(format_range(r[key] for r in results) for key in results[0])]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--grain-python", type=Path, help="an interpreter that has Grain")
    parser.add_argument("--resume", action="store_true", help="measure resumes from MinIO instead")
    arguments = parser.parse_args()
    for case in arguments.cases:
        name, *numbers = case.split(":")
        row_count, length, image_bytes, *_ = *map(int, numbers), 0
        with tempfile.TemporaryDirectory() as directory_name:
            create_corpus(
                directory := Path(directory_name), name, row_count, has_text=arguments.resume
            )
            if arguments.resume:
                header = ["Order", "Transform calls", "Requests", "Seconds"]
                print_table(case, header, compare_resumes(directory, length))
            else:
                header = ["Packer", "Padding", "Seconds", "CPU seconds", "Calls at a resume"]
                rows = compare_epochs(directory, length, image_bytes, arguments.grain_python)
                print_table(case, header, rows)


if __name__ == "__main__":
    main()
