"""A group's checkpoints. Every member reports one, and the step log supplies its content."""

import heapq
import logging
import math
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from itertools import count
from typing import Any

from msgspec.structs import replace

from exactstream.checkpoint.bad_rows import encode_bad_rows
from exactstream.checkpoint.checkpoint_writer import CheckpointRequest
from exactstream.checkpoint.records import CheckpointEntry
from exactstream.checkpoint.resume.run_samples import write_run_samples
from exactstream.coordination.coordinator.commit_queue import CommitQueue, SubmitTask
from exactstream.coordination.coordinator.quorum import CheckpointQuorum, PendingCheckpoint
from exactstream.coordination.messages import (
    CheckpointKey,
    CheckpointOutcome,
    CursorReport,
    DependencyResult,
    RunSettings,
)
from exactstream.elastic.group_log import GroupLog
from exactstream.elastic.messages import ModelPosition, NextBlocks
from exactstream.elastic.validator import GroupValidator
from exactstream.errors import (
    CheckpointLocationLostError,
    GroupError,
    RolledBackError,
    RunSupersededError,
    TooManyBadRowsError,
    format_message,
)
from exactstream.options import TimeoutOptions
from exactstream.order.state import BlockRecords, JobState, Samples
from exactstream.step_log.log import StepLog

_FENCE_ERRORS = (GroupError, RunSupersededError, RolledBackError, CheckpointLocationLostError)
_TIMER_SECONDS = 0.25
DISCONNECT_REASON = "its connection was lost before its commit_after finished"
END_REASON = "the group changed before it was complete"
REWIND_REASON = "the next group does not continue its model"

logger = logging.getLogger(__name__)


class NextBlockTable:
    """The newest `NextBlocks` of each split. It can outlive a group, since the owners do."""

    def __init__(self) -> None:
        self._blocks: BlockRecords = {}
        self._later: list[tuple[int, int, BlockRecords]] = []  # A heap.
        self._arrival_numbers = count()

    def add_blocks(self, message: NextBlocks) -> None:
        entry = (message.item_number, next(self._arrival_numbers), message.blocks)
        heapq.heappush(self._later, entry)

    def advance_to_item(self, item_number: int) -> None:
        while self._later and self._later[0][0] <= item_number:
            for name, blocks in heapq.heappop(self._later)[2].items():
                self._blocks.setdefault(name, {}).update(blocks)

    def copy_blocks(self) -> BlockRecords:
        return {name: dict(blocks) for name, blocks in self._blocks.items()}


class GroupCheckpoints(CheckpointQuorum):
    """A member is identified by `replica_index * world_size + rank`.

    Args:
        submit_task: Runs the methods of `group_log`.
        end_group: Receives `GroupError` if another group has fenced this one. Any other error ends
            the launch, as does an exception of `advance`.

    Attributes:
        earlier: Those of ended groups, oldest first. This group commits them before its own.
        is_paused: Set while the next start record is appended, which would refuse a commit.
    """

    def __init__(
        self,
        group_log: GroupLog,
        run_number: int,
        world_size: int,
        replica_count: int,
        timeouts: TimeoutOptions,
        get_log: Callable[[], StepLog],
        validator: GroupValidator,
        submit_task: SubmitTask,
        send_outcome: Callable[[int, CheckpointOutcome], None],
        end_group: Callable[[Exception], None],
        next_blocks: NextBlockTable | None = None,
    ) -> None:
        settings = RunSettings(group_log.job, world_size, replica_count)
        super().__init__(settings, timeouts.checkpoint_seconds, send_outcome)
        self.earlier: list[GroupCheckpoints] = []
        self.is_paused = False
        self._group_log = group_log
        self._run_number = run_number
        self._get_log = get_log
        self._validator = validator
        self._submit_task = submit_task
        self._end_group = end_group
        self._next_blocks = next_blocks or NextBlockTable()
        self._model_run_numbers = {run_number}  # The groups whose models follow its checkpoints.
        self._prepared: PendingCheckpoint | None = None  # The next to commit.
        self._state: JobState | None = None  # That of `_prepared`, once it is read.
        self._is_state_validated = False
        self._last_item: int | None = None  # That of the last commit, whatever its outcome.
        commit_checkpoints = partial(group_log.commit_checkpoints, run_number)
        self._commits = CommitQueue(commit_checkpoints, submit_task, self._maintain_location)
        self._timer_time = -math.inf
        self._has_ended = False
        self._unsampled_names = group_log.unsampled_names
        self._samples: Samples = {}  # The last ones that were submitted.
        self._are_samples_stored = not self._unsampled_names
        self._maintain_location()

    @property
    def is_idle(self) -> bool:
        quorums = (*self.earlier, self)
        return not any(other._pending or other._commits.unfinished_count for other in quorums)

    @property
    def are_samples_stored(self) -> bool:
        """Whether steps may be delivered. A later skip needs the samples of changed functions."""
        return self._are_samples_stored or not self._validator.has_owners  # As at the job's end.

    @property
    def dependent_members(self) -> set[int]:
        return {index for pending in self._pending.values() for index in pending.dependent_workers}

    def handle_message(
        self, member_index: int, message: CursorReport | DependencyResult, now: float
    ) -> None:
        if isinstance(message, DependencyResult):
            self.add_dependency_result(member_index, message)
        elif message.key > self._last_keys.get(member_index, (-1, 0)):  # A reconnect repeats some.
            self.add_report(member_index, message, now)
        if self._has_ended:
            self._refuse_unreported()

    def close_member(self, member_index: int) -> None:
        """It reports no further checkpoint, but can still send a `DependencyResult`."""
        self._closed_workers.add(member_index)
        for key, pending in list(self._pending.items()):
            if member_index not in pending.reports:
                self._check_missing_reports(key)

    def disconnect_member(self, member_index: int, reason: str = DISCONNECT_REASON) -> None:
        """Refuse the checkpoints that wait for its `DependencyResult`."""
        for key, pending in list(self._pending.items()):
            if member_index in pending.dependent_workers:
                self.add_dependency_result(member_index, DependencyResult(key, reason))

    def advance(self, now: float) -> None:
        if self._unsampled_names:
            self._store_samples()
        if self.earlier:
            self.earlier = [other for other in self.earlier if not other.is_idle]
        if self._pending or self.earlier:
            self._commit_checkpoints()
            if now >= self._timer_time:
                self._timer_time = now + _TIMER_SECONDS
                self._check_deadlines(now)

    def end(self) -> None:
        """Refuse the checkpoints that lack a report. `advance` still commits the others."""
        self._has_ended = True
        with suppress(TooManyBadRowsError):
            self._commit_checkpoints()
        self._commits.submit_checkpoints()  # Before the next group's start record.
        self._refuse_unreported()

    def refuse_all(self) -> None:
        for quorum in (*self.earlier, self):
            for key in sorted(quorum._pending):
                quorum._refuse_checkpoint(key, END_REASON)

    def adopt_earlier(
        self, previous: "GroupCheckpoints", steps: range, position: ModelPosition | None
    ) -> None:
        """Take over what `previous` has not committed, if this group's model has passed it.

        `steps` run from the checkpoint that the start record continues to the step of the join.
        """
        self.earlier, previous.earlier = [*previous.earlier, previous], []
        for quorum in self.earlier:
            is_continued = not self._group_log.job.is_elastic or (
                position and position.run_number in quorum._model_run_numbers
            )
            for key, pending in sorted(quorum._pending.items()):
                is_joined = position and (position.step, position.item_number) == (
                    key[0],
                    _get_item(pending),
                )
                if not (steps.start <= key[0] <= steps.stop and (is_continued or is_joined)):
                    quorum._refuse_checkpoint(key, REWIND_REASON)
            quorum._model_run_numbers.add(self._run_number)

    def _refuse_unreported(self) -> None:
        for key, pending in sorted(self._pending.items()):
            if len(pending.reports) < self._settings.worker_count:
                self._refuse_checkpoint(key, END_REASON)

    def _check_deadlines(self, now: float) -> None:
        follows_dependency = False
        for quorum in (*self.earlier, self):
            for pending in quorum._pending.values() if follows_dependency else ():
                if len(pending.reports) == quorum._settings.worker_count:
                    pending.deadline = now + self._timeout_seconds
            quorum.check_timeouts(now, lambda _: now)  # A silent member ends the group instead.
            follows_dependency |= quorum.awaits_dependency

    def _commit_checkpoints(self) -> None:
        for quorum in () if self.is_paused else (*self.earlier, self):
            for key, pending in quorum._iterate_complete():
                if pending is not self._prepared:
                    if _get_item(pending) > self._get_log().head_item:
                        return
                    if quorum._refuse_deviating(key):
                        continue
                    self._prepare_state(quorum, key, pending)
                if self._state and self._validate_state(self._state):
                    del quorum._pending[key]
                    self._commit_state(quorum, key, self._state, pending.reports[0])
                elif self._state and quorum._has_ended and not self._validator.has_owners:
                    quorum._refuse_checkpoint(key, END_REASON)  # Nobody could answer its probes.
                else:
                    return
            if quorum._pending:
                return

    def _prepare_state(
        self, quorum: "GroupCheckpoints", key: CheckpointKey, pending: PendingCheckpoint
    ) -> None:
        def finish_reading(future: Future[JobState]) -> None:
            if (error := future.exception()) and key in quorum._pending:
                quorum._refuse_checkpoint(key, format_message(error))
            elif not error and pending is self._prepared:
                self._state = future.result()

        item_number, log = _get_item(pending), self._get_log()
        self._prepared, self._state, self._is_state_validated = pending, None, False
        if item_number >= log.start_item:
            self._state = log.create_state(item_number, key[0])
        else:
            task = partial(self._group_log.read_state, item_number, key[0])
            self._submit_task(task, finish_reading)

    def _validate_state(self, state: JobState) -> bool:
        """Return whether the transform's checks allow the commit. Raise if they never will."""
        if not self._is_state_validated:
            self._is_state_validated = True
            sources = zip(state.phase.sources, state.cursors, state.bad_row_counts, strict=True)
            for source, cursors, bad_row_count in sources:
                name, position_count = source.settings.name, sum(cursors.cursors)
                self._validator.check_checkpoint(name, source.epoch, position_count, bad_row_count)
        # After the job's end, no new ownership starts that could answer a probe.
        return self._validator.allows_commit or (state.has_ended and not self._validator.has_owners)

    def _commit_state(
        self, quorum: "GroupCheckpoints", key: CheckpointKey, state: JobState, report: CursorReport
    ) -> None:
        item_number, log = report.slot, self._get_log()
        start_item, rows = item_number, []
        if self._last_item is not None and item_number >= log.start_item:
            start_item = max(self._last_item, log.start_item)
            rows = [row for _, row in log.list_bad_rows(start_item, item_number)]
        self._last_item = item_number
        self._next_blocks.advance_to_item(item_number)
        state = replace(
            state,
            samples=self._validator.samples,
            earlier_samples={},
            withheld_rows=(),
            pending_skip_rows=(),
            resume_blocks=self._next_blocks.copy_blocks(),
            listed_error_types=tuple(self._validator.listed_error_types),
        )
        chunks = encode_bad_rows(rows)
        request = CheckpointRequest(
            state,
            report.metadata_json,
            chunks,
            log.lineage_id,
            item_number,
            start_item,
            None if quorum is self else (quorum._run_number, quorum._settings.world_size),
        )
        self._commits.add_checkpoint(key, request, partial(self._finish_commit, quorum))

    def _finish_commit(
        self, quorum: CheckpointQuorum, key: CheckpointKey, result: CheckpointEntry | BaseException
    ) -> None:
        if isinstance(result, _FENCE_ERRORS):
            self._end_group(result)
        quorum.report_commit(key, result)

    def _maintain_location(self) -> None:
        task = partial(self._group_log.maintain_location, self._run_number)
        self._submit_task(task, self._finish_maintenance)

    def _finish_maintenance(self, future: Future[Any]) -> None:
        if isinstance(error := future.exception(), _FENCE_ERRORS):
            self._end_group(error)
        elif error:
            logger.warning("Maintenance of the checkpoint location failed: %s", error)

    def _store_samples(self) -> None:
        validator, names = self._validator, self._unsampled_names
        if not validator.sampled_names.issuperset(names):
            return
        if (samples := {name: validator.samples[name] for name in names}) != self._samples:
            self._samples = samples
            task = partial(write_run_samples, self._group_log.store, self._run_number, samples)
            self._submit_task(task, self._finish_samples)

    def _finish_samples(self, future: Future[None]) -> None:
        if (error := future.exception()) and not self._are_samples_stored:
            self._end_group(GroupError(f"the transform's samples could not be stored: {error}"))
        else:
            self._are_samples_stored = True
            self._finish_maintenance(future)


def _get_item(pending: PendingCheckpoint) -> int:
    return next(iter(pending.reports.values())).slot
