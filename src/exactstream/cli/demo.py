"""Run one epoch of a generated corpus through bad rows, kills and resizes, then verify it.

It needs no arguments and no servers. The exit code is 1 if `verify` finds a violation.
"""

import argparse
import signal
import sys
import tempfile
from collections.abc import Sequence
from contextlib import nullcontext
from pathlib import Path
from typing import NamedTuple

from exactstream import build_index, list_checkpoints
from exactstream.cli.demo_corpus import ROW_COUNT, SHARD_COUNT, generate_demo_corpus, tokenize_row
from exactstream.cli.output import add_json_option, print_line, print_result
from exactstream.cli.verify import print_report
from exactstream.errors import ConfigurationError, ExactStreamError
from exactstream.order.settings import DEFAULT_SOURCE_NAME
from exactstream.testing.launcher import ElasticWorkerGroup, WorkerGroup
from exactstream.testing.quorum import Resize
from exactstream.verification.expected_rows import DataFiles
from exactstream.verification.report import VerificationReport
from exactstream.verification.verifier import VerificationOptions, verify_logs

_TRANSFORM = f"{tokenize_row.__module__}:{tokenize_row.__name__}"
_GRACE_PERIOD_SECONDS = 10.0
_VOTE_SECONDS = 60.0


class _Launch(NamedTuple):
    world_size: int
    description: str
    fault_arguments: tuple[str, ...] = ()
    killed_ranks: Sequence[int] = ()
    resizes: Sequence[Resize] = ()  # If set, the launch is elastic.


_LAUNCHES = (
    _Launch(
        16,
        "all are killed in the middle of step 37",
        ("--inject-fault=kill:mid-step:37",),
        range(16),
    ),
    _Launch(
        6,
        "rank 4 is killed during the checkpoint of step 70",
        ("--inject-fault=kill:mid-checkpoint:70:4", "--checkpoint-timeout=3"),
        [4],
    ),
    _Launch(
        16,
        "with elastic=True, 10 are killed in step 85, and 10 join the survivors in step 105",
        resizes=(Resize(85, 6, 85), Resize(105, 16, 105)),
    ),
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--output-directory",
        type=Path,
        metavar="PATH",
        help="keep the data, index, checkpoints and logs in this new or empty directory",
    )
    parser.add_argument(
        "--elastic-batch-size", action="store_true", help="let the batch size follow the workers"
    )
    add_json_option(parser)


def run_command(arguments: argparse.Namespace) -> int:
    kept = arguments.output_directory
    if kept is not None and kept.exists() and any(kept.iterdir()):
        raise ConfigurationError(f"--output-directory must be new or empty, got {kept}")
    with nullcontext(kept) if kept else tempfile.TemporaryDirectory(prefix="exactstream-") as path:
        report = _run_demo(Path(path), arguments.elastic_batch_size)
    print_result(arguments, report, print_report)
    return int(not report.is_exact)


def _run_demo(directory: Path, is_elastic: bool) -> VerificationReport:
    bad_row_ids = generate_demo_corpus(directory / "data")
    build_index(directory / "data", directory / "index")
    print_line(
        f"Indexed {ROW_COUNT:,} generated rows in {SHARD_COUNT} files; {len(bad_row_ids)} are "
        "bad, in clusters.",
        sys.stderr,
    )
    for launch in _LAUNCHES:
        checkpoints = list_checkpoints(directory / "checkpoints")
        start = f"resume at step {checkpoints[-1].step}" if checkpoints else "start at step 0"
        print_line(f"{launch.world_size} workers {start}; {launch.description}.", sys.stderr)
        _run_launch(directory, launch, is_elastic)
    print_line("Verifying the workers' logs against the data files.", sys.stderr)
    print_line("", sys.stderr)
    options = VerificationOptions(
        transform=_TRANSFORM, checkpoint_location=directory / "checkpoints"
    )
    data = {DEFAULT_SOURCE_NAME: DataFiles(directory / "data")}
    return verify_logs([directory / "logs"], data, options)


def _run_launch(directory: Path, launch: _Launch, is_elastic: bool) -> None:
    worker_arguments = [
        str(directory.absolute() / "index"),
        f"--checkpoint-location={directory / 'checkpoints'}",
        f"--log-directory={directory / 'logs'}",
        f"--transform={_TRANSFORM}",
        "--elastic-batch-size=256" if is_elastic else "--global-batch-size=256",
        "--checkpoint-interval=10",
        "--wait-for-checkpoints",
        *launch.fault_arguments,
    ]
    with tempfile.TemporaryFile() as output:
        size, resizes = launch.world_size, list(launch.resizes)
        with (
            ElasticWorkerGroup(worker_arguments, size, resizes, _VOTE_SECONDS, output=output)
            if resizes
            else WorkerGroup(worker_arguments, size, output=output)
        ) as group:
            exit_codes = group.wait_for_exit(_GRACE_PERIOD_SECONDS)
        output.seek(0)
        messages = output.read().decode(errors="replace")
    were_killed = all(exit_codes[rank] == -signal.SIGKILL for rank in launch.killed_ranks)
    if not (were_killed if launch.killed_ranks else max(exit_codes) == 0):
        raise ExactStreamError(f"the workers ended with exit codes {exit_codes}:\n{messages}")
