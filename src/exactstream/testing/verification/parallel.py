"""Runs a function on many files, in child processes if the files are large enough."""

import os
import traceback
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from multiprocessing.connection import Connection
from queue import SimpleQueue
from typing import TypeVar

from exactstream.errors import ExactStreamError
from exactstream.ipc.child_process import exit_with_parent, start_process

_Argument = TypeVar("_Argument")
_Result = TypeVar("_Result")

_MIN_BYTES_PER_PROCESS = 8 << 20  # Starting a process takes longer than reading fewer bytes.


def map_files(
    function: Callable[[_Argument], _Result],
    files: Sequence[_Argument],
    total_byte_count: int,
    max_process_count: int,
) -> list[_Result]:
    """Return `function(file)` for each file, in order.

    Args:
        function: It, its arguments and its results must be picklable.
        files: One argument for each call.
        total_byte_count: The size of all files, which limits the process count.
        max_process_count: With 1, every call runs in the calling thread.

    Raises:
        ExactStreamError: A child process exited. Exceptions of `function` propagate unchanged.
    """
    process_count = min(max_process_count, len(files), total_byte_count // _MIN_BYTES_PER_PROCESS)
    if process_count <= 1:
        return [function(file) for file in files]
    idle_connections: SimpleQueue[Connection] = SimpleQueue()

    def call_in_child(file: _Argument) -> _Result:
        connection = idle_connections.get()
        try:
            connection.send((function, file))
            result: _Result | Exception = connection.recv()
        except (EOFError, OSError):
            raise ExactStreamError(
                f"a verification process exited while reading {file}; use fewer than "
                f"{process_count} processes if it ran out of memory"
            ) from None
        finally:
            idle_connections.put(connection)
        if isinstance(result, Exception):
            raise result
        return result

    with (
        ExitStack() as connections,
        ThreadPoolExecutor(process_count) as executor,
        ExitStack() as processes,
    ):
        # After an error, killing the processes first unblocks the executor's threads.
        for _ in range(process_count):
            process, connection = start_process(_serve_calls, {"OPENBLAS_NUM_THREADS": "1"})
            processes.enter_context(process)
            processes.callback(process.kill)
            idle_connections.put(connections.enter_context(connection))
        return list(executor.map(call_in_child, files))


def _serve_calls(connection: Connection) -> None:
    """In a child process, answer each call with its result or its exception."""
    exit_with_parent()
    with suppress(EOFError, ConnectionError):
        while True:
            function, argument = connection.recv()
            try:
                result = function(argument)
            except Exception as error:
                error.add_note(f"In verification process {os.getpid()}:\n{traceback.format_exc()}")
                result = error
            connection.send(result)
