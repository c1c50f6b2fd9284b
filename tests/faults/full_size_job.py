"""Runs one epoch from 1,024 workers to 384 and back, with kills, and verifies every rank's log.

    python -m tests.faults.full_size_job DIRECTORY

All workers run on this machine, under the usual soft limit of 1,024 open files. 0.2% of the rows
are bad, in clusters that include the first lines of every shard.
"""

import argparse
import json
import resource
import subprocess
import sys
import time
from pathlib import Path

from exactstream import build_index, iterate_bad_rows, list_checkpoints

SHARD_ROW_COUNT = 40_960
BATCH_SIZE = 2048
TRANSFORM = "exactstream.cli.demo_corpus:tokenize_row"
BAD_LINES = (b'{"text": null}', b'{"text": "cut', b"\xff\xfe garbage", b"PAR1", bytes(600))


def write_corpus(directory, shard_count):
    """Return the IDs of the bad rows: each shard's first 41, and 5% of every 50th shard."""
    directory.mkdir(parents=True)
    bad_row_ids = set()
    for shard in range(shard_count):
        first_id = shard * SHARD_ROW_COUNT
        rows = ({"text": f"row {first_id + index}"} for index in range(SHARD_ROW_COUNT))
        lines = [json.dumps(row).encode() for row in rows]
        for index in [*range(41), *range(9000, 11_048 if shard % 50 == 7 else 0)]:
            lines[index] = BAD_LINES[(shard + index // 8) % len(BAD_LINES)]
            bad_row_ids.add(first_id + index)
        (directory / f"shard-{shard:05d}.jsonl").write_bytes(b"\n".join(lines) + b"\n")
    return bad_row_ids


def run_command(*arguments):
    command = [sys.executable, "-m", "exactstream", *map(str, arguments)]
    return subprocess.run(command, check=False).returncode


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--shard-count", type=int, default=100)
    parser.add_argument("--workers", type=int, nargs="+", default=[1024, 384, 1024])
    arguments = parser.parse_args()
    data, index, job, logs = (arguments.directory / n for n in ("data", "index", "job", "logs"))
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, hard_limit))
    bad_row_ids = write_corpus(data, arguments.shard_count)
    step_count = (build_index(data, index).row_count - len(bad_row_ids)) // BATCH_SIZE
    shared_options = [f"--checkpoint-location={job}", f"--transform={TRANSFORM}"]
    for number, worker_count in enumerate(arguments.workers, 1):
        options = [
            f"--workers={worker_count}",
            f"--global-batch-size={BATCH_SIZE}",
            f"--log-directory={logs}",
            "--bad-row-error=builtins.AttributeError",  # The transform raises it for a null text.
            "--prefetch-rows=20000",
            "--checkpoint-interval=20",
            "--log-level=error",
            "--transform-processes=0",  # A second process for each worker would double the memory.
        ]
        if is_killed := number < len(arguments.workers):
            step = number * step_count // len(arguments.workers) // 20 * 20
            point = f"mid-step:{step + 7}" if number % 2 else f"mid-checkpoint:{step}"
            options.append(f"--inject-fault=kill:{point}:{worker_count // 3}")
        start_time = time.monotonic()
        exit_code = run_command("run", index, *shared_options, *options)
        saved_step = list_checkpoints(job)[-1].step
        seconds = time.monotonic() - start_time
        print(f"{worker_count} workers saved step {saved_step} in {seconds:.0f} s", flush=True)
        assert bool(exit_code) == is_killed
        assert not is_killed or step - 16 * 20 <= saved_step <= step, "it ended before its kill"
    assert run_command("verify", logs, f"--data={data}", *shared_options) == 0
    assert sorted(row.row_id for row in iterate_bad_rows(job)) == sorted(bad_row_ids)
    print(f"Passed, with {len(bad_row_ids)} bad rows")


if __name__ == "__main__":
    main()
