"""Runs a function on many files, in child processes if the files are large enough."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import TypeVar

from exactstream.ipc.process_pool import ReportProgress, map_in_processes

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

    def describe_crash(file: _Argument) -> str:
        return (
            f"a verification process exited while reading {file}; use fewer than "
            f"{process_count} processes if it ran out of memory"
        )

    return map_in_processes(partial(_call_function, function), files, process_count, describe_crash)


def _call_function(
    function: Callable[[_Argument], _Result], file: _Argument, _: ReportProgress
) -> _Result:
    return function(file)
