"""Runs a build's tasks in child processes."""

from collections.abc import Sequence

from exactstream.index.scan import ReportBytes, Task, TaskContext, TaskInputs, run_task
from exactstream.ipc.process_pool import map_in_processes
from exactstream.storage import Store, open_store

_MIN_PROGRESS_MESSAGE_BYTES = 1 << 20


def run_tasks_in_processes(
    tasks: Sequence[Task], inputs: TaskInputs, process_count: int, report_bytes: ReportBytes
) -> None:
    """Run all tasks, largest first. The first failure ends the other processes and is raised."""
    tasks = sorted(tasks, key=lambda task: task.byte_count)[::-1]
    map_in_processes(_Scanner(inputs).run_task, tasks, process_count, _describe_crash, report_bytes)


def _describe_crash(task: Task) -> str:
    return (
        f"an indexing process exited while scanning {len(task.files)} files from "
        f"{task.files[0].path}; run again to continue, with a lower process_count if it ran "
        "out of memory"
    )


class _Scanner:
    """Runs the tasks of one child process, which opens the stores once."""

    def __init__(self, inputs: TaskInputs) -> None:
        self._inputs = inputs
        self._stores: list[Store] = []

    def run_task(self, task: Task, send_progress: ReportBytes) -> None:
        inputs, unsent_byte_count = self._inputs, 0

        def report_bytes(byte_count: int) -> None:
            nonlocal unsent_byte_count
            unsent_byte_count += byte_count
            if unsent_byte_count >= _MIN_PROGRESS_MESSAGE_BYTES:
                send_progress(unsent_byte_count)
                unsent_byte_count = 0

        if not self._stores:
            locations = (inputs.data_location, inputs.index_location)
            self._stores = [open_store(location, inputs.storage_options) for location in locations]
        run_task(task, TaskContext(inputs, self._stores[0], self._stores[1], report_bytes))
        send_progress(unsent_byte_count)
