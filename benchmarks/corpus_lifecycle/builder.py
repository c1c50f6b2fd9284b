"""Runs a command of `exactstream`, and logs each indexing task as it starts.

python -m benchmarks.corpus_lifecycle.builder TASK_LOG index ...
"""

import sys
from collections import Counter
from functools import partial
from pathlib import Path

from exactstream.cli import main
from exactstream.index.building.task_runner import TaskRunner


def log_and_run(path: Path, run, task, context):
    with path.open("a") as file:
        file.write(f"{type(task).__name__} {task.byte_count}\n")
    return run(task, context)


def count_task_bytes(path: Path) -> dict[str, int]:
    """Return the sizes of the started tasks, by type. A killed one counts in full."""
    counts = Counter()
    for kind, byte_count in map(str.split, path.read_text().splitlines()):
        counts[kind] += int(byte_count)
    return counts


def run_command(path: Path, arguments: list[str]) -> int:
    run_tasks = TaskRunner.run_tasks
    TaskRunner.run_tasks = lambda runner, run, *values: run_tasks(
        runner, partial(log_and_run, path, run), *values
    )
    return main(arguments)


if __name__ == "__main__":
    # Child processes can unpickle `log_and_run` only from the imported module.
    from benchmarks.corpus_lifecycle import builder

    sys.exit(builder.run_command(Path(sys.argv[1]), sys.argv[2:]))
