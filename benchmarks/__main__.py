"""Run the loader beside its peers and its rooflines, and check every answer."""

import argparse
import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from importlib import import_module
from pathlib import Path

from benchmarks.harness.workspace import Workspace

PART_NAMES = (
    "resume",
    "exclusions",
    "latency",
    "idle_worker",
    "stall",
    "step_cost",
    "callables",
    "throughput",
    "transforms",
    "memory",
    "packing",
    "replicas",
)
PARTS_WITH_PEERS = {"resume", "throughput", "packing"}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks", description=__doc__)
    add = parser.add_argument
    add("parts", nargs="*", default=PART_NAMES, help=f"of {', '.join(PART_NAMES)}; default: all")
    add(
        "--directory",
        type=Path,
        default=Path(tempfile.gettempdir(), "exactstream-benchmarks"),
        help="keeps the corpora and the peers, about 30 GB; default: %(default)s",
    )
    add("--index-directory", type=Path, help="keeps the indexes; default: they are rebuilt")
    add("--cores", type=int, nargs="+", help="the cores for trials; default: every second one")
    add("--repeats", type=int, default=3, help="trials of each candidate; 0 only prepares files")
    add("--scale", type=float, default=1.0, help="multiplies the row counts of the corpora")
    add("--cases", nargs="+", default=[], help="run only cases whose name contains one of these")
    add("--no-peers", action="store_true", help="neither install nor run the peers")
    add(
        "--versions",
        type=Path,
        nargs="+",
        default=[],
        help="checkouts of other versions, which idle_worker, step_cost, throughput, packing, "
        "memory, callables and replicas run alternately with this one",
    )
    arguments = parser.parse_args()
    for path in arguments.versions:
        if not (path / "src/exactstream").is_dir():
            parser.error(f"--versions needs directories that contain src/exactstream, got {path}")
    if unknown_names := set(arguments.parts) - set(PART_NAMES):
        parser.error(f"parts must be among {PART_NAMES}, got {sorted(unknown_names)}")
    return arguments


@contextmanager
def open_workspace(arguments: argparse.Namespace) -> Iterator[Workspace]:
    arguments.directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="indexes-", dir=arguments.directory) as index_directory:
        yield Workspace(
            directory=arguments.directory.resolve(),
            index_directory=(arguments.index_directory or Path(index_directory)).resolve(),
            cores=arguments.cores or sorted(os.sched_getaffinity(0))[::2],
            repeat_count=arguments.repeats,
            scale=arguments.scale,
            case_filters=arguments.cases,
            includes_peers=not arguments.no_peers,
            other_checkouts=[path.resolve() for path in arguments.versions],
        )


def main() -> None:
    arguments = parse_arguments()
    with open_workspace(arguments) as workspace:
        if workspace.includes_peers and PARTS_WITH_PEERS.intersection(arguments.parts):
            workspace.install_peers()
        for name in arguments.parts:
            import_module(f"benchmarks.{name}").run_benchmark(workspace)


if __name__ == "__main__":
    main()
