"""The time from the start of a build to a job's first step, with and without --publish-early.

Run: python -m benchmarks.early_training DIRECTORY FILES ... [--repeats 3] [--faults]

The zstd files have log-normal sizes, and 128 rows of 16 KB on average. DIRECTORY keeps them. With
--faults, jobs instead overtake three slow builders while builders and workers are killed.
"""

import argparse
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import zstandard

from benchmarks.harness.checks import check_answer
from benchmarks.harness.report import format_range, print_table
from benchmarks.harness.text import generate_texts
from exactstream import Loader
from exactstream.index import open_index

COMMAND = [sys.executable, "-m", "exactstream"]


def write_file(directory: Path, number: int) -> int:
    """Return the row count. Every 25th file has 5% bad rows."""
    generator, path = np.random.default_rng(number), directory / f"{number:06}.jsonl.zst"
    row_count = 1 + int(generator.lognormal(np.log(128) - 0.125, 0.5))
    if not path.exists():
        rows = enumerate(generate_texts(generator, row_count, 16_000))
        lines = [msgspec.json.encode({"text": f"{number} {i} {text}"}) for i, text in rows]
        lines[7::20] = [line if number % 25 else b'{"text": nu}' for line in lines[7::20]]
        path.write_bytes(zstandard.compress(b"\n".join([*lines, b""])))
    return row_count


def start_build(data: Path, index: Path, *options: str, **variables: str) -> subprocess.Popen:
    command = [*COMMAND, "index", data, index, *options]
    return subprocess.Popen(
        command, stdout=subprocess.DEVNULL, env=os.environ | variables, start_new_session=True
    )


def wait_for_root(index: Path, build: subprocess.Popen) -> None:
    while not (index / "exactstream-index").exists():
        check_answer(not build.poll(), "the build's exit code")
        time.sleep(0.02)


def measure_build(data: Path, index: Path, row_count: int, option: str) -> list[float]:
    """Return the seconds to the first step and to the build's end, and the build's CPU seconds."""
    shutil.rmtree(index, ignore_errors=True)
    start_time, build = time.monotonic(), start_build(data, index, option)
    wait_for_root(index, build)
    with Loader(index, global_batch_size=2048) as loader:
        check_answer(len(next(loader).rows) == 2048, "the first step")
        step_seconds = time.monotonic() - start_time
    _, status, usage = os.wait4(build.pid, 0)
    build_seconds = time.monotonic() - start_time
    with open_index(index) as opened:
        check_answer(not status and opened.row_count == row_count, "the row count")
    shutil.rmtree(index)
    return [step_seconds, build_seconds, usage.ru_utime + usage.ru_stime]


def check_faults(data: Path, directory: Path) -> None:
    """A static and an elastic job must pass `verify`, with the steps of one that starts later."""

    def start_job(name: str, *options: str) -> subprocess.Popen:
        command = [*COMMAND, "run", index, "--global-batch-size=96", "--checkpoint-interval=20"]
        locations = [f"--log-directory={directory / name}-logs"]
        locations += [f"--checkpoint-location={directory / name}", "--grace-period=1"]
        return subprocess.Popen([*command, *locations, *options])

    shutil.rmtree(directory, ignore_errors=True)
    index, options = directory / "index", ["--publish-early", "--processes=1", "--distributed"]
    builds = [start_build(data, index, *options, RANK=rank, WORLD_SIZE="3") for rank in "012"]
    wait_for_root(index, builds[0])
    os.killpg(builds[0].pid, 9)
    resizes = [f"--resize={text}" for text in ("30:1", "200:3:190", "600:2")]
    elastic = start_job("elastic", "--workers=3", "--elastic", *resizes)
    for worker_count, step in [(3, 50), (2, 700)]:
        fault = f"--inject-fault=kill:mid-step:{step}:1"
        check_answer(start_job("static", f"--workers={worker_count}", fault).wait() > 0, "the kill")
    processes = [start_job("static", "--workers=3"), elastic, *builds[1:]]
    check_answer(not any(process.wait() for process in processes), "the exit codes")
    check_answer(not start_job("late", "--workers=1").wait(), "the exit code")
    for name in ("static", "elastic"):
        options = [f"--data={data}", f"--index={index}", f"--reference={directory}/late-logs"]
        options += [f"--checkpoint-location={directory / name}", f"{directory / name}-logs"]
        subprocess.run([*COMMAND, "verify", *options], check=True)
    shutil.rmtree(directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("file_counts", type=int, nargs="+", metavar="FILES")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--faults", action="store_true")
    arguments, rows = parser.parse_args(), []
    for file_count in arguments.file_counts:
        (data := arguments.directory / f"data-{file_count}").mkdir(parents=True, exist_ok=True)
        with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as executor:
            row_count = sum(
                executor.map(partial(write_file, data), range(file_count), chunksize=64)
            )
        if arguments.faults:
            check_faults(data, arguments.directory / "faults")
            continue
        gigabytes = sum(path.stat().st_size for path in data.iterdir()) / 1e9
        results = {"--always-copy": [], "--publish-early": []}
        for _ in range(arguments.repeats):
            for option, values in results.items():
                values.append(measure_build(data, arguments.directory / "index", row_count, option))
        rows += [
            [file_count, f"{gigabytes:.1f}", option, *map(format_range, zip(*values, strict=True))]
            for option, values in results.items()
        ]
    header = ["Files", "Stored GB", "Option", "First step, s", "Build, s", "Build, CPU s"]
    print_table("From the start of the build", header, rows)


if __name__ == "__main__":
    main()
