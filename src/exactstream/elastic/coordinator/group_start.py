"""The requests between a group's completion and its start: the start record and the log."""

from bisect import bisect_left
from concurrent.futures import Future

from exactstream.checkpoint.resume.resumption import ResumePoint
from exactstream.elastic.coordinator.log_replica import LogReplica
from exactstream.elastic.coordinator.workers import PendingGroup, fail_join
from exactstream.elastic.group_log import GroupLog, GroupRecord, create_position_error
from exactstream.elastic.messages import Position
from exactstream.errors import CheckpointError, ConfigurationError, GroupError
from exactstream.order.settings import JobSettings
from exactstream.step_log.log import StepLog


def refuse_other_settings(group: PendingGroup) -> bool:
    """Fail all joins if a member has other arguments than the coordinator. Survivors can go on."""
    deviating = [(w, join) for w, join in group.joins.values() if w.settings_difference]
    for worker, _ in deviating:
        fail_join(worker, ConfigurationError(worker.settings_difference))
    if deviating:
        worker, join = deviating[0]
        message = f"rank {join.rank} has other arguments: {worker.settings_difference}"
        group.fail_joins(
            GroupError(message) if group.last_run_number else ConfigurationError(message)
        )
    return bool(deviating)


class GroupStarter:
    """Finds the position of a complete group in the log.

    Attributes:
        record: Set once the start record's append has ended.
    """

    def __init__(self, group: PendingGroup, job: JobSettings, point: ResumePoint) -> None:
        """Raise `ConfigurationError` if the members' arguments identify no position."""
        self.group = group
        self.record: Future[GroupRecord] | None = None
        self._last_run_number = group.last_run_number
        self._step = step = group.first_join.step
        self._point = point
        self._has_read = self._has_loaded = False
        self._item_number: int | None = None  # If a step number identifies no position.
        assert point.lineage
        position, is_resumed_step = group.position, step == point.state.step
        if position and position.step != step:
            raise ConfigurationError(f"position is that of step {position.step}, but step={step}")
        is_own = position and position.lineage_id == point.lineage.lineage_id
        self._expected = position.to_position() if position and is_own else None
        if not job.is_elastic:
            return
        if self._expected:
            self._item_number = self._expected.item_number
        elif is_resumed_step and (position or not step or not self._last_run_number):
            self._item_number = point.item_number
        elif not step or (position and step < point.state.step):
            self._item_number = 0  # `GroupLog` checks that the lineage starts there.
        elif position:
            raise create_position_error(step, point.state.step)
        else:
            raise ConfigurationError(
                f"with ElasticBatchSize, step={step} identifies no rows. Pass "
                "position=batch.next_position of the last trained batch, and keep it with the model"
            )

    def append_record(self, group_log: GroupLog) -> GroupRecord:
        """This blocks on the store."""
        join, last_run_number = self.group.first_join, self._last_run_number
        return group_log.start_group(
            join.world_size,
            join.step,
            any(other.is_survivor for _, other in self.group.joins.values()),
            last_run_number,
            self._item_number,
            lambda: len(self.group.list_waiting_workers()) < self.group.member_count,
            self.group.position,
        )

    def set_record(self, record: Future[GroupRecord]) -> None:
        self.record = record

    def find_position(self, log: StepLog) -> Position | None:
        """Return None unless `log` has the position."""
        item_number = self._item_number
        if item_number is None:
            item_number = log.find_step_item(self._step)
        if item_number is None or not log.start_item <= item_number <= log.head_item:
            return None
        if not item_number and self._step < log.find_item_step(0):
            raise CheckpointError(f"step={self._step} precedes the job's last change of settings")
        if (expected := self._expected) and expected.step == self._step:
            if not log.start_item <= expected.item_number <= log.head_item:
                return None
            # With `drop_last`, several positions can precede one step.
            if expected.item_number != item_number and not self._has_step_at(log, expected):
                raise ConfigurationError(
                    f"position does not belong to step={self._step} of this job"
                )
            return expected
        return Position(log.lineage_id, self._step, item_number)

    def _has_step_at(self, log: StepLog, position: Position) -> bool:
        item_number = position.item_number
        is_epoch_start = item_number and log.find_epoch(item_number - 1)[1] == item_number
        return bool(is_epoch_start) and log.find_item_step(item_number) == position.step

    def load_position(self, replica: LogReplica) -> Position | None:
        """Return the position, or None while `replica` has to read. Repeat the call after that.

        For a step beyond the log, return the last position in it.

        Raises:
            CheckpointError: The log does not have the position.
        """
        if replica.is_busy:
            return None
        if self._has_read and replica.error:
            raise replica.error
        if (log := replica.log) and replica.is_stale:
            self._has_read = True
            replica.read_segments()
            return None
        if log and (position := self.find_position(log)):
            return position
        if log and self._has_loaded:
            steps = range(self._point.state.step, self._step)
            is_behind = self._item_number is not None or log.find_step_item(self._step) is not None
            if is_behind or not steps:
                raise CheckpointError(f"the step log lacks the position of step {self._step}")
            index = bisect_left(steps, True, key=lambda step: log.find_step_item(step) is None)
            self._step, self._has_loaded = steps[max(0, index - 1)], False
            return self.load_position(replica)
        self._has_read = self._has_loaded = True
        if self._item_number is not None:
            replica.load_log(item_number=self._item_number)
        elif self._expected and self._expected.step == self._step:
            replica.load_log(item_number=self._expected.item_number)
        else:
            replica.load_log(step=self._step)
        return None
