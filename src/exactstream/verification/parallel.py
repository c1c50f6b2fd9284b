"""Runs a function on many tasks, in child processes if the input is large enough."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple, TypeVar

from exactstream.ipc.process_pool import ReportProgress, map_in_processes

_Argument = TypeVar("_Argument")
_Result = TypeVar("_Result")

_MIN_BYTES_PER_PROCESS = 8 << 20  # Starting a process takes longer than reading fewer bytes.
BYTES_PER_VALUE = 8  # Converts a count of stored rows or entries into a `total_byte_count`.


class Workspace(NamedTuple):
    """The resources of one verification.

    Attributes:
        directory: For temporary files.
        process_count: With 1, every task runs in the calling thread.
        task_size: The number of rows or entries in one task, which bounds a process's memory.
    """

    directory: str
    process_count: int
    task_size: int

    def map_tasks(
        self,
        function: Callable[[_Argument], _Result],
        tasks: Sequence[_Argument],
        total_byte_count: int,
    ) -> list[_Result]:
        """Return `function(task)` for each task, in order.

        Args:
            function: It, its arguments and its results must be picklable. Each process receives
                it only once.
            tasks: One argument for each call.
            total_byte_count: The size of all tasks' input, which limits the process count.

        Raises:
            ExactStreamError: A child process exited. Exceptions of `function` propagate unchanged.
        """
        count = min(self.process_count, len(tasks), total_byte_count // _MIN_BYTES_PER_PROCESS)
        if count <= 1:
            return [function(task) for task in tasks]

        def describe_crash(task: _Argument) -> str:
            return (
                f"a verification process exited while reading {task}; use fewer than "
                f"{count} processes if it ran out of memory"
            )

        return map_in_processes(partial(_call_function, function), tasks, count, describe_crash)

    def divide_rows(self, row_count: int) -> list[range]:
        """Return the row IDs of each task."""
        starts = range(0, row_count, self.task_size)
        return [range(start, min(start + self.task_size, row_count)) for start in starts]


def _call_function(
    function: Callable[[_Argument], _Result], task: _Argument, _: ReportProgress
) -> _Result:
    return function(task)
