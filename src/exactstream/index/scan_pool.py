"""Runs a build's tasks in child processes."""

from __future__ import annotations

import traceback
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from multiprocessing.connection import Connection, wait
from typing import cast

from exactstream.errors import ExactStreamError
from exactstream.index.scan import ReportBytes, Task, TaskContext, TaskInputs, run_task
from exactstream.ipc.child_process import start_process
from exactstream.storage import open_store

_MIN_PROGRESS_MESSAGE_BYTES = 1 << 20
_CHILD_ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",
    "TOKIO_WORKER_THREADS": "1",
    "MALLOC_ARENA_MAX": "1",
}


def run_tasks_in_processes(
    tasks: Sequence[Task],
    inputs: TaskInputs,
    process_count: int,
    report_bytes: ReportBytes,
) -> None:
    """Run all tasks, largest first. The first failure ends the other processes and is raised."""
    pending_tasks = sorted(tasks, key=lambda task: task.byte_count)
    running_tasks: dict[Connection, Task] = {}
    with ExitStack() as resources:
        idle_connections = [_start_process(resources) for _ in range(process_count)]
        for connection in idle_connections:
            with suppress(ConnectionError):
                connection.send(inputs)
        while pending_tasks or running_tasks:
            while pending_tasks and idle_connections:
                connection = idle_connections.pop()
                running_tasks[connection] = pending_tasks.pop()
                with suppress(ConnectionError):  # _receive_message reports the process's exit.
                    connection.send(running_tasks[connection])
            for connection in cast(list[Connection], wait(list(running_tasks))):
                byte_count = _receive_message(connection, running_tasks[connection])
                if byte_count is None:
                    del running_tasks[connection]
                    idle_connections.append(connection)
                else:
                    report_bytes(byte_count)


def _start_process(resources: ExitStack) -> Connection:
    process, connection = start_process(serve_tasks, _CHILD_ENVIRONMENT)
    resources.enter_context(connection)
    resources.callback(process.wait)
    resources.callback(process.terminate)
    return connection


def _receive_message(connection: Connection, task: Task) -> int | None:
    """Return a count of scanned bytes, or None once the task is finished."""
    try:
        message: int | Exception | None = connection.recv()
    except (EOFError, ConnectionError):
        raise ExactStreamError(
            f"an indexing process exited while scanning {len(task.files)} files from "
            f"{task.files[0].path}; run again to continue, with a lower process_count if it ran "
            "out of memory"
        ) from None
    if isinstance(message, Exception):
        raise message
    return message


def serve_tasks(connection: Connection) -> None:
    """Run the tasks that arrive on `connection`, until the parent closes it or exits."""
    stores = None
    unsent_byte_count = 0

    def report_bytes(byte_count: int, min_byte_count: int = _MIN_PROGRESS_MESSAGE_BYTES) -> None:
        nonlocal unsent_byte_count
        unsent_byte_count += byte_count
        if unsent_byte_count >= min_byte_count:
            connection.send(unsent_byte_count)
            unsent_byte_count = 0

    with suppress(EOFError, ConnectionError):
        inputs: TaskInputs = connection.recv()
        locations, storage_options = inputs[:2], inputs.storage_options
        while True:
            task = connection.recv()
            try:
                stores = stores or [open_store(location, storage_options) for location in locations]
                run_task(task, TaskContext(inputs, stores[0], stores[1], report_bytes))
            except Exception as error:
                if not isinstance(error, ExactStreamError):
                    error.add_note(f"In an indexing process:\n{traceback.format_exc()}")
                connection.send(error)
            else:
                report_bytes(0, min_byte_count=0)
                connection.send(None)
