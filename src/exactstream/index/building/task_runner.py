"""Runs one rank's tasks, in its own process or in child processes, and reports their progress."""

import gc
import os
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from typing import Any

from exactstream.index.building.scan import ReportBytes
from exactstream.index.building.tasks import Task, TaskContext, TaskInputs
from exactstream.ipc.process_pool import ProcessPool
from exactstream.storage import Store, open_store

_MIN_TASK_COUNT_FOR_PROCESSES = 4  # Fewer tasks finish sooner than a process starts.
_MIN_PROGRESS_MESSAGE_BYTES = 1 << 20

ReportProgress = Callable[[int, int], object]
RunTask = Callable[[Any, TaskContext], Any]


class TaskRunner(ExitStack):
    """Keeps its child processes until it is closed, since each takes 0.3 CPU seconds to start."""

    def __init__(
        self,
        data_store: Store,
        index_store: Store,
        process_count: int | None,
        report_progress: ReportProgress | None,
    ) -> None:
        super().__init__()
        self._stores = data_store, index_store
        self._process_count, self._report_progress = process_count, report_progress
        self._pool = self.enter_context(ProcessPool())
        self._finished_byte_count = self._total_byte_count = 0

    def start_phase(self, total_byte_count: int, pending_byte_count: int) -> None:
        self._total_byte_count, self._finished_byte_count = total_byte_count, 0
        self.report_bytes(total_byte_count - pending_byte_count)

    def report_bytes(self, byte_count: int) -> None:
        self._finished_byte_count += byte_count
        if self._report_progress:
            self._report_progress(self._finished_byte_count, self._total_byte_count)

    def run_tasks(self, run: RunTask, tasks: Sequence[Task], inputs: TaskInputs) -> list[Any]:
        """Return the results of the picklable function `run`, in any order."""
        is_small = len(tasks) < _MIN_TASK_COUNT_FOR_PROCESSES
        process_count = self._process_count or (1 if is_small else count_available_cores())
        if (process_count := min(process_count, len(tasks))) <= 1:
            context = TaskContext(inputs, *self._stores, self.report_bytes)
            return [run(task, context) for task in tasks]
        tasks = sorted(tasks, key=lambda task: task.byte_count)[::-1]
        function = _ChildRunner(run, inputs).run_task
        return self._pool.map_tasks(
            function, tasks, process_count, _describe_crash, self.report_bytes
        )


def count_available_cores() -> int:
    if hasattr(os, "sched_getaffinity"):
        return len(os.sched_getaffinity(0))
    return os.cpu_count() or 1


def _describe_crash(task: Task) -> str:
    return (
        f"an indexing process exited while scanning {len(task.files)} files from "
        f"{task.files[0].path}; run again to continue, with a lower process_count if it ran "
        "out of memory"
    )


_child_stores: list[Store] = []  # A child process serves one build, and opens its stores once.


class _ChildRunner:
    def __init__(self, run: RunTask, inputs: TaskInputs) -> None:
        self._run, self._inputs = run, inputs

    def run_task(self, task: Task, send_progress: ReportBytes) -> Any:
        inputs, unsent_byte_count = self._inputs, 0

        def report_bytes(byte_count: int) -> None:
            nonlocal unsent_byte_count
            unsent_byte_count += byte_count
            if unsent_byte_count >= _MIN_PROGRESS_MESSAGE_BYTES:
                send_progress(unsent_byte_count)
                unsent_byte_count = 0

        if not _child_stores:
            gc.set_threshold(50_000)  # A batch of decoded rows has many containers, in no cycle.
            locations = (inputs.data_location, inputs.index_location)
            _child_stores[:] = [open_store(url, inputs.storage_options) for url in locations]
        data_store, index_store = _child_stores
        result = self._run(task, TaskContext(inputs, data_store, index_store, report_bytes))
        send_progress(unsent_byte_count)
        return result
