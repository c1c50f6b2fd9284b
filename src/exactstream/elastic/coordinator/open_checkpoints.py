"""Keeps checkpoints open across changes of the group. See journal/group-log.md."""

from exactstream.coordination.messages import DependencyResult
from exactstream.elastic.coordinator.group import Group
from exactstream.elastic.coordinator.workers import Worker
from exactstream.elastic.messages import ModelPosition


class OpenCheckpoints:
    """Those of the groups that one coordinator has led in a row. Only the newest group commits."""

    def __init__(self) -> None:
        self._groups: list[Group] = []  # The last one, and earlier ones with checkpoints.

    def add_group(self, group: Group, steps: range, position: ModelPosition | None) -> None:
        """The last two arguments are those of `GroupCheckpoints.adopt_earlier`."""
        if self._groups:
            group.checkpoints.adopt_earlier(self._groups[-1].checkpoints, steps, position)
        for earlier in self._groups:
            for worker in earlier.list_dependent_workers():
                if group.find_index(worker) is None:  # No timeout of the group would cover it.
                    earlier.refuse_dependencies(worker, "it left before its commit_after finished")
        self._groups = [*(g for g in self._groups if not g.checkpoints.is_idle), group]

    def add_result(
        self, worker: Worker, run_number: int, result: DependencyResult, now: float
    ) -> None:
        for group in self._groups:
            if group.run_number == run_number:
                group.add_late_result(worker, result, now)

    def remove_worker(self, worker: Worker) -> None:
        for group in self._groups:
            group.refuse_dependencies(worker)

    def advance(self, now: float, *, has_group: bool, is_starting: bool) -> None:
        """Without a current group, the last one commits until the next start record."""
        if not self._groups:
            return
        last = self._groups[-1]
        last.checkpoints.is_paused = is_starting
        if not has_group:
            for group in self._groups:
                for worker in group.list_dependent_workers():
                    if worker.receive_time < now - last.timeout_seconds:
                        group.refuse_dependencies(worker, "it is silent during its commit_after")
            last.checkpoints.advance(now)

    def refuse_all(self) -> None:
        """Another coordinator may have started a group, or the log in memory is replaced."""
        if self._groups:
            self._groups[-1].checkpoints.refuse_all()
            self._groups = []
