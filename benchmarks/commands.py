"""Time every command and public function on a small and a large input, and check each answer.

Run `python -m benchmarks.commands`. The large inputs take about 6 GB and are kept in `--directory`.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from benchmarks.harness.corpus import create_once
from benchmarks.harness.report import format_range, print_table
from exactstream import BadRow, list_checkpoints
from exactstream.checkpoint.bad_rows import encode_bad_rows
from exactstream.checkpoint.run_log import RunLog, RunLogSettings
from exactstream.order.settings import JobSettings, SourceSettings
from exactstream.storage import open_store
from exactstream.testing.events import BatchReceived, RunJoined
from exactstream.verification.log_reader import iterate_events

BATCH_SIZE = 2048
WORLD_SIZE = 8
BAD_ROW_INTERVAL = 500
CHECKPOINT_BAD_ROW_COUNT = 480
VERIFY = "verify logs --data data --checkpoint-location checkpoints"
# A child's peak RSS starts at its parent's, so the parent that measures it must be small.
MEASURING_PARENT = """
import resource, subprocess, sys, time
start_time = time.perf_counter()
subprocess.run(sys.argv[1:], check=True)
usage = resource.getrusage(resource.RUSAGE_CHILDREN)
print(time.perf_counter() - start_time, usage.ru_utime + usage.ru_stime, usage.ru_maxrss * 1.024e-3)
"""


class Case(NamedTuple):
    """`command` holds the arguments of `exactstream`, or a Python expression after `python `."""

    name: str
    input_description: str
    directory: Path
    command: str
    expected_text: str  # In the first or last 64 KiB of the output.


class Measurement(NamedTuple):
    wall_seconds: float
    cpu_seconds: float
    max_rss_megabytes: float


def run_case(case: Case) -> Measurement:
    with tempfile.TemporaryDirectory() as new_directory, tempfile.TemporaryFile() as output:
        command = case.command.replace("NEW_DIRECTORY", new_directory)
        arguments = ["-m", "exactstream", *command.split()]
        if command.startswith("python "):
            arguments = ["-c", f"import exactstream; print({command.removeprefix('python ')})"]
        process = subprocess.run(
            [sys.executable, "-c", MEASURING_PARENT, sys.executable, *arguments],
            cwd=case.directory,
            env={**os.environ, "PYTHONUNBUFFERED": ""},
            stdout=output,
            stderr=output,
        )
        offsets = (0, max(0, output.seek(0, os.SEEK_END) - 65536))
        text = b"".join(os.pread(output.fileno(), 65536, offset) for offset in offsets).decode()
    if process.returncode or case.expected_text not in text:
        raise RuntimeError(f"{command} did not print {case.expected_text!r}:\n{text[-2000:]}")
    return Measurement(*map(float, text.split()[-3:]))


def write_corpus(row_count: int, file_count: int, directory: Path) -> None:
    """All files have the same rows, of about 10 bytes. Every 500th is bad."""
    data = "".join(
        f'{{"i":{index % 997}}}\n' if index % BAD_ROW_INTERVAL != 7 else '{"i":\n'
        for index in range(row_count // file_count)
    )
    (directory / "data").mkdir()
    for file_index in range(file_count):
        (directory / "data" / f"{file_index:05d}.jsonl").write_text(data)


def run_job(row_count: int, directory: Path, index_options: str = "") -> None:
    write_corpus(row_count, 200, directory)
    run = (
        f"run index --workers {WORLD_SIZE} --global-batch-size {BATCH_SIZE} --log-directory logs "
        "--checkpoint-location checkpoints --checkpoint-interval 500 --no-lock-step"
    )
    for command in (f"index data index {index_options}", run):
        run_case(Case("", "", directory, command, ""))


def run_wide_job(row_count: int, world_size: int, directory: Path) -> None:
    """Rewrite a job's logs as `world_size` workers would have written them.

    Its blocks have 16 rows, as those of a corpus of 16 KB rows do.
    """
    run_job(row_count, directory, "--block-bytes 160")
    for path in list((directory / "logs").iterdir()):
        events = list(iterate_events(path))
        lines = {rank: [] for rank in range(events[1].rank, world_size, WORLD_SIZE)}
        for event in events:
            for rank, rank_event in distribute_event(event, list(lines), world_size):
                lines[rank].append(msgspec.json.encode(rank_event) + b"\n")
        path.unlink()
        for rank, rank_lines in lines.items():
            path.with_name(f"worker-{rank}.jsonl").write_bytes(b"".join(rank_lines))


def distribute_event(event, ranks: list[int], world_size: int) -> Iterator[tuple]:
    indices = defaultdict(list)
    for index, split_id in enumerate(getattr(event, "split_ids", [])):
        indices[split_id % world_size].append(index)
    max_row_count = max(map(len, indices.values()), default=0)
    for rank in ranks:
        changes = {"rank": rank, "world_size": world_size} if isinstance(event, RunJoined) else {}
        if isinstance(event, BatchReceived):
            changes = {"row_count": len(indices[rank]), "max_rank_row_count": max_row_count}
            for name in ("row_ids", "split_ids", "digests", "slots"):
                changes[name] = [getattr(event, name)[index] for index in indices[rank]]
        yield rank, replace(event, **changes)


def write_checkpoints(checkpoint_count: int, directory: Path) -> None:
    """Commit checkpoints with the coordinator's code. Their bad rows lie in 60,000 files."""
    settings = JobSettings((SourceSettings("default", "fingerprint", 2_400_000_000),), 64, 64)
    log = RunLog(open_store(directory), RunLogSettings(settings, 1, "benchmark", time.time()))
    state = log.start_run(log.read_resume_point()).state
    for checkpoint_index in range(checkpoint_count):
        first_number = checkpoint_index * CHECKPOINT_BAD_ROW_COUNT
        bad_rows = map(create_bad_row, range(first_number, first_number + CHECKPOINT_BAD_ROW_COUNT))
        step = 100 * (checkpoint_index + 1)
        metadata_json = json.dumps({"model": f"models/{step}"})
        log.commit_checkpoint(replace(state, step=step), metadata_json, encode_bad_rows(bad_rows))
    log.maintain_location()


def create_bad_row(number: int) -> BadRow:
    row_id = number * 1_000_003 % 2_400_000_000
    file_index, row_index = divmod(row_id, 40_000)
    message = f"JSON is malformed: invalid character (byte {number % 16_000})"
    path = f"web/shard-{file_index:05d}.jsonl.zst"
    return BadRow(path, row_index, row_id, 0, "decode", "DecodeError", message)


def list_job_cases(directory: Path, row_count: int, details: str = "") -> list[Case]:
    good_row_count = row_count - row_count // BAD_ROW_INTERVAL
    step = good_row_count // BATCH_SIZE * 99 // 100
    events = iterate_events(min((directory / "logs").iterdir()))
    batch = next(e for e in events if isinstance(e, BatchReceived) and e.step == step)
    commands = {
        "verify": (VERIFY, f"{good_row_count:,} of {good_row_count:,} good rows"),
        "show --step": (
            f"show index --step {step} --checkpoint-location checkpoints",
            f" {batch.row_ids[0]} ",
        ),
        "show --row": (f"show index --row {row_count - 1}", "00199.jsonl"),
        "plan": (
            f"plan index --global-batch-size {BATCH_SIZE} --workers 384 1024",
            f"{row_count:,}",
        ),
    }
    description = f"{row_count:,} rows{details}"
    return [Case(name, description, directory, *rest) for name, rest in commands.items()]


def list_checkpoint_cases(parent_directory: Path, checkpoint_count: int) -> list[Case]:
    fill_directory = partial(write_checkpoints, checkpoint_count)
    directory = create_once(parent_directory / f"checkpoints-{checkpoint_count}", fill_directory)
    last_id = list_checkpoints(directory)[-1].checkpoint_id
    bad_row_count = checkpoint_count * CHECKPOINT_BAD_ROW_COUNT
    last_row_id = str(create_bad_row(bad_row_count - 1).row_id)
    commands = {
        "status": ("status .", last_id),
        "checkpoints": ("checkpoints .", last_id),
        "checkpoints --json": ("checkpoints . --json", last_id),
        "rollback": (f"rollback . {last_id}", last_id),
        "bad-rows": ("bad-rows .", last_row_id),
        "bad-rows --summary": ("bad-rows . --summary", f"{bad_row_count:,} bad rows"),
        "bad-rows --csv": ("bad-rows . --csv", last_row_id),
        "bad-rows --json": ("bad-rows . --json", last_row_id),
        "list_checkpoints()": ("python exactstream.list_checkpoints('.')[-1]", last_id),
        "roll_back_to_checkpoint()": (
            f"python exactstream.roll_back_to_checkpoint('.', '{last_id}')",
            last_id,
        ),
        "iterate_bad_rows()": (
            "python sum(1 for _ in exactstream.iterate_bad_rows('.'))",
            str(bad_row_count),
        ),
    }
    description = f"{checkpoint_count:,} checkpoints, {bad_row_count:,} bad rows"
    return [Case(name, description, directory, *rest) for name, rest in commands.items()]


def list_cases(directory: Path, scale: int) -> list[Case]:
    """`scale` is 1 for the small inputs and 1,000 for the large ones."""
    file_count = 60 * scale
    write_files = partial(write_corpus, 20 * file_count, file_count)
    files_directory = create_once(directory / f"files-{file_count}", write_files)
    row_count = 100_000 * scale
    job_directory = create_once(directory / f"job-{row_count}", partial(run_job, row_count))
    cases = list_job_cases(job_directory, row_count) + list_checkpoint_cases(directory, 10 * scale)
    index = ("index data NEW_DIRECTORY", f"{20 * file_count:,}")
    cases.append(Case("index", f"{file_count:,} files", files_directory, *index))
    if scale == 1:
        return [*cases, Case("demo", "30,000 rows", directory, "demo", "PASS")]
    wide_directory = create_once(directory / "wide-job", partial(run_wide_job, 10_000_000, 1024))
    return cases + list_job_cases(wide_directory, 10_000_000, ", 16 per block, 1,024 workers")


def measure_case(case: Case, repeat_count: int) -> list[str]:
    measurements = [run_case(case) for _ in range(repeat_count)]
    columns = zip(*measurements, strict=True)
    return [f"`{case.name}`", case.input_description, *map(format_range, columns)]


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.commands", description=__doc__)
    default_directory = Path(tempfile.gettempdir(), "exactstream-benchmarks", "commands")
    parser.add_argument("--directory", type=Path, default=default_directory)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--small-only", action="store_true")
    parser.add_argument("--cases", nargs="+", default=[""], help="parts of the names to run")
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    for scale in (1,) if arguments.small_only else (1, 1000):
        cases = list_cases(arguments.directory.resolve(), scale)
        cases = [case for case in cases if any(text in case.name for text in arguments.cases)]
        print_table(
            "Process start to exit: median (minimum-maximum)",
            ["Command", "Input", "Wall, s", "CPU, s", "Peak RSS, MB"],
            (measure_case(case, arguments.repeats) for case in cases),
        )


if __name__ == "__main__":
    main()
