"""The parts of a fault test on several machines. The operator injects the faults.

create-corpus writes LOCATION/data and LOCATION/index. run-workers starts this machine's ranks of a
job on that corpus, which saves a checkpoint after every step, so that a fault at any time comes
right after an acknowledgement. copy-location exports a checkpoint location for `verify`.
"""

import argparse
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from exactstream import build_index
from exactstream.storage import open_store
from exactstream.testing.corpus import generate_corpus
from tests.support.consume_job import COMMAND, TRANSFORM

WORKER_OPTIONS = (
    f"--transform {TRANSFORM} --global-batch-size 64 --split-count 128 --epoch-count endless "
    "--prefetch-rows 1000 --step-time 0.02 --checkpoint-interval 1 --wait-for-checkpoints"
)
COMMAND_WITHOUT_FSYNC = [
    sys.executable,
    "-c",
    "import os, sys, exactstream.cli; os.fsync = lambda _: None; sys.exit(exactstream.cli.main())",
]


def copy_location(source_location, target_location):
    source, target = open_store(source_location), open_store(target_location)

    def copy_object(info):
        target.write_object(info.name, source.read_object(info.name))

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(copy_object, source.list_objects()))


def create_corpus(location):
    with tempfile.TemporaryDirectory() as directory:
        generate_corpus(Path(directory), row_count=20_000, shard_count=20, bad_row_fraction=0.01)
        copy_location(directory, f"{location}/data")
    build_index(f"{location}/data", f"{location}/index")


def run_workers(ranks, without_fsync, consume_arguments):
    command = [*(COMMAND_WITHOUT_FSYNC if without_fsync else COMMAND), "consume"]
    command += [*WORKER_OPTIONS.split(), *consume_arguments]
    processes = [subprocess.Popen([*command, f"--rank={rank}"]) for rank in ranks]
    return max(abs(process.wait()) for process in processes)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add_command(function, *positional_names):
        command = commands.add_parser(function.__name__.replace("_", "-"))
        command.set_defaults(function=function)
        for name in positional_names:
            command.add_argument(name)
        return command

    add_command(create_corpus, "location")
    add_command(copy_location, "source_location", "target_location")
    command = add_command(run_workers)
    command.add_argument("--ranks", type=int, nargs="+", required=True)
    command.add_argument("--without-fsync", action="store_true", help="the control for power loss")
    command.add_argument("consume_arguments", nargs="+", help="after --, as for `consume`")
    arguments = vars(parser.parse_args())
    return arguments.pop("function")(**arguments)


if __name__ == "__main__":
    sys.exit(main())
