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
from exactstream.checkpoint.run_samples import write_run_samples
from exactstream.coordination.commit_queue import CommitQueue, SubmitTask
from exactstream.coordination.messages import (
    CheckpointKey,
    CheckpointOutcome,
    CursorReport,
    DependencyResult,
    RunSettings,
)
from exactstream.coordination.quorum import CheckpointQuorum, PendingCheckpoint
from exactstream.elastic.audit import GroupAuditor
from exactstream.elastic.group_log import GroupLog
from exactstream.elastic.messages import NextBlocks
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
    """

    def __init__(
        self,
        group_log: GroupLog,
        run_number: int,
        world_size: int,
        replica_count: int,
        timeouts: TimeoutOptions,
        get_log: Callable[[], StepLog],
        auditor: GroupAuditor,
        submit_task: SubmitTask,
        send_outcome: Callable[[int, CheckpointOutcome], None],
        end_group: Callable[[Exception], None],
        next_blocks: NextBlockTable | None = None,
    ) -> None:
        settings = RunSettings(group_log.job, world_size, replica_count)
        super().__init__(settings, timeouts.checkpoint_seconds, send_outcome)
        self._group_log = group_log
        self._run_number = run_number
        self._get_log = get_log
        self._auditor = auditor
        self._submit_task = submit_task
        self._end_group = end_group
        self._next_blocks = next_blocks or NextBlockTable()
        self._state: tuple[CheckpointKey, JobState] | None = None  # Of the next commit.
        self._audited_key: CheckpointKey | None = None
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
        return not (self._pending or self._commits.unfinished_count)

    @property
    def are_samples_stored(self) -> bool:
        """Whether steps may be delivered. A later skip needs the samples of changed functions."""
        return self._are_samples_stored or not self._auditor.has_owners  # As at the job's end.

    @property
    def oldest_item(self) -> int | None:
        """From this position on, the log in memory saves reads."""
        return min(map(_get_item, self._pending.values()), default=None)

    def handle_message(
        self, member_index: int, message: CursorReport | DependencyResult, now: float
    ) -> None:
        if isinstance(message, DependencyResult):
            self.add_dependency_result(member_index, message)
        else:
            self.add_report(member_index, message, now)
        if self._has_ended:
            self.end()

    def close_member(self, member_index: int) -> None:
        self.close_worker(member_index)

    def disconnect_member(self, member_index: int) -> None:
        """It sends no `DependencyResult` for its earlier reports, even if it connects again."""
        for key, pending in list(self._pending.items()):
            if member_index in pending.dependent_workers:
                self.add_dependency_result(member_index, DependencyResult(key, DISCONNECT_REASON))

    def advance(self, now: float) -> None:
        if self._unsampled_names:
            self._store_samples()
        if self._pending:
            self._commit_checkpoints()
            if now >= self._timer_time:  # A silent member ends the group instead.
                self._timer_time = now + _TIMER_SECONDS
                self.check_timeouts(now, lambda _: now)

    def end(self) -> None:
        """Commit the checkpoints that wait for nothing, and refuse all others."""
        if not self._has_ended:
            with suppress(TooManyBadRowsError):
                self._commit_checkpoints()
            self._commits.submit_checkpoints()  # Before the next group's start record.
        self._has_ended = True
        for key in sorted(self._pending):
            self._refuse_checkpoint(key, END_REASON)

    def _commit_checkpoints(self) -> None:
        for key, pending in self._iterate_complete():
            item_number, log = _get_item(pending), self._get_log()
            if not pending.are_reports_checked:
                if item_number > log.head_item:
                    return
                pending.are_reports_checked = True
                if self._refuse_deviating(key):
                    continue
                if item_number >= log.start_item:
                    self._state = key, log.create_state(item_number, key[0])
                else:
                    task = partial(self._group_log.read_state, item_number, key[0])
                    self._submit_task(task, partial(self._finish_reading, key))
            if not (self._state and self._state[0] == key and self._audit_state(*self._state)):
                return
            del self._pending[key]
            self._commit_state(key, self._state[1], pending.reports[0])

    def _finish_reading(self, key: CheckpointKey, future: Future[JobState]) -> None:
        if key in self._pending and (error := future.exception()):
            self._refuse_checkpoint(key, format_message(error))
        elif key in self._pending:
            self._state = key, future.result()

    def _audit_state(self, key: CheckpointKey, state: JobState) -> bool:
        """Return whether the transform's checks allow the commit. Raise if they never will."""
        if key != self._audited_key:
            self._audited_key = key
            sources = zip(state.phase.sources, state.cursors, state.bad_row_counts, strict=True)
            for source, cursors, bad_row_count in sources:
                name, position_count = source.settings.name, sum(cursors.cursors)
                self._auditor.check_checkpoint(name, source.epoch, position_count, bad_row_count)
        # After the job's end, no new ownership starts that could answer a probe.
        return self._auditor.allows_commit or (state.has_ended and not self._auditor.has_owners)

    def _commit_state(self, key: CheckpointKey, state: JobState, report: CursorReport) -> None:
        item_number, log = report.slot, self._get_log()
        start_item, rows = item_number, []
        if self._last_item is not None and item_number >= log.start_item:
            start_item = max(self._last_item, log.start_item)
            rows = [row for _, row in log.list_bad_rows(start_item, item_number)]
        self._last_item = item_number
        self._next_blocks.advance_to_item(item_number)
        state = replace(
            state,
            samples=self._auditor.samples,
            earlier_samples={},
            withheld_rows=(),
            pending_skip_rows=(),
            resume_blocks=self._next_blocks.copy_blocks(),
            listed_error_types=tuple(self._auditor.listed_error_types),
        )
        chunks = encode_bad_rows(rows)
        request = CheckpointRequest(
            state, report.metadata_json, chunks, log.lineage_id, item_number, start_item
        )
        self._commits.add_checkpoint(key, request, self._finish_commit)

    def _finish_commit(self, key: CheckpointKey, result: CheckpointEntry | BaseException) -> None:
        if isinstance(result, _FENCE_ERRORS):
            self._end_group(result)
        self.report_commit(key, result)

    def _maintain_location(self) -> None:
        task = partial(self._group_log.maintain_location, self._run_number)
        self._submit_task(task, self._finish_maintenance)

    def _finish_maintenance(self, future: Future[Any]) -> None:
        if isinstance(error := future.exception(), _FENCE_ERRORS):
            self._end_group(error)
        elif error:
            logger.warning("Maintenance of the checkpoint location failed: %s", error)

    def _store_samples(self) -> None:
        auditor, names = self._auditor, self._unsampled_names
        if not auditor.sampled_names.issuperset(names):
            return
        if (samples := {name: auditor.samples[name] for name in names}) != self._samples:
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
