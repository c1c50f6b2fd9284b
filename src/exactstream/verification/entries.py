"""Reads what all ranks of a run logged in some steps."""

from collections.abc import Callable, Iterable
from functools import partial
from itertools import pairwise
from typing import NamedTuple, TypeVar

import numpy as np

from exactstream.testing.events import LoggedSettings
from exactstream.verification.log_reader import WorkerLog
from exactstream.verification.parallel import BYTES_PER_VALUE, Workspace
from exactstream.verification.stored_table import Column

_Result = TypeVar("_Result")


class RunEntries(NamedTuple):
    """What a child process needs of a `LoggedRun`.

    Attributes:
        logs: By rank. Batch `i` of each belongs to `steps[i]`, or else `check_run` reports it.
        entry_offsets: The entries of all ranks before each of `steps`, and their total.
    """

    settings: LoggedSettings
    world_size: int
    split_count: int
    logs: dict[int, WorkerLog]
    steps: Column
    entry_offsets: Column

    def has_field(self, name: str) -> bool:
        return any(log.has_entry_field(name) for log in self.logs.values())

    def count_entries(self, steps: range) -> int:
        start, stop = self.entry_offsets[self.steps.searchsorted([steps.start, steps.stop])]
        return int(stop - start)

    def divide_steps(self, steps: range, entry_count: int) -> list[range]:
        """Return ranges that cover the logged part of `steps`, each with about `entry_count`."""
        start, stop = self.steps.searchsorted([steps.start, steps.stop]).tolist()
        if start >= stop:
            return []
        task_indices = (self.entry_offsets[start:stop] - self.entry_offsets[start]) // entry_count
        first_steps = self.steps[start + 1 + np.flatnonzero(np.diff(task_indices))].tolist()
        bounds = [steps.start, *first_steps, steps.stop]
        return [range(first_step, stop_step) for first_step, stop_step in pairwise(bounds)]


class Entries:
    """The entries of some steps, by log and in the order of each. Columns are read on demand."""

    def __init__(self, run: RunEntries, steps: range) -> None:
        self.run = run
        self.steps = steps
        self._start, self._stop = run.steps.searchsorted([steps.start, steps.stop]).tolist()
        self._offsets = {
            rank: offsets
            for rank, log in run.logs.items()
            if len(offsets := log.entry_offsets.read_column("offset", self._start, self._stop + 1))
            and offsets[0] < offsets[-1]
        }
        self._logs = [(run.logs[rank], offsets) for rank, offsets in self._offsets.items()]
        self._entry_counts = np.array([o[-1] - o[0] for _, o in self._logs], np.int64)

    def __len__(self) -> int:
        return int(self._entry_counts.sum())

    def read_column(self, name: str) -> Column:
        """Return a list field of `BatchReceived`, with zeros where it was not logged."""
        return _concatenate(
            log.entries.read_column(name, int(offsets[0]), int(offsets[-1]))
            for log, offsets in self._logs
        )

    def read_batch_column(self, name: str) -> Column:
        """Return a scalar field of each entry's `BatchReceived`."""
        return _concatenate(
            log.batches.read_column(name, self._start, self._stop).repeat(np.diff(offsets))
            for log, offsets in self._logs
        )

    def read_previous_values(self, name: str) -> Column:
        """Return a list field of the entry before each, or for a log's first entry its own."""
        return _concatenate(
            np.append(
                log.entries.read_column(name, max(0, o[0] - 1), max(1, o[0])),
                log.entries.read_column(name, int(o[0]), int(o[-1]) - 1),
            )
            for log, o in self._logs
        )

    def read_source_epochs(self) -> Column:
        """Return the epoch of each entry's own source."""
        if self.run.settings.is_mixture:
            return self.read_column("source_epochs")
        return self.read_batch_column("epoch")

    def list_ranks(self) -> Column:
        return np.array(list(self._offsets), np.int64).repeat(self._entry_counts)

    def find_logged_values(self, name: str) -> Column:
        """Return whether each entry's log has the field `name`."""
        is_logged = np.array([log.has_entry_field(name) for log, _ in self._logs], bool)
        return is_logged.repeat(self._entry_counts)


def map_entries(
    function: Callable[[Entries], _Result], run: RunEntries, steps: range, workspace: Workspace
) -> list[_Result]:
    """Call `function` on consecutive parts of `steps`, in parallel."""
    return workspace.map_tasks(
        partial(_call_with_entries, function, run),
        run.divide_steps(steps, workspace.task_size),
        run.count_entries(steps) * BYTES_PER_VALUE,
    )


def _call_with_entries(
    function: Callable[[Entries], _Result], run: RunEntries, steps: range
) -> _Result:
    return function(Entries(run, steps))


def _concatenate(columns: Iterable[Column]) -> Column:
    return np.concatenate([np.empty(0, np.int64), *columns])
