"""The runs that continued a checkpoint, and what its location records about their progress."""

import sys
from collections.abc import Iterable
from dataclasses import dataclass, field

from exactstream.checkpoint.encoding import read_object
from exactstream.checkpoint.log import iterate_takeovers, read_record
from exactstream.checkpoint.records import (
    CheckpointEntry,
    GroupOrigin,
    LogRecord,
    RollbackRecord,
    StartRecord,
)
from exactstream.checkpoint.skips.skipped_rows import SkipStore
from exactstream.checkpoint.status import RunStatus, get_status_name
from exactstream.errors import DamagedCheckpointError
from exactstream.storage import Store


@dataclass(eq=False)
class PastRun:
    """A run that saved a given checkpoint, or that descends from it."""

    record: LogRecord  # Its start record, or that of a fork or a rollback, which has no steps.
    resumed: CheckpointEntry  # For the run without a `parent`, the given checkpoint.
    parent: "PastRun | None" = field(repr=False)  # The run that saved `resumed`.
    saved_step: int  # That of its last checkpoint, or else of `resumed`.
    next_join_step: int | None = None  # Where the next group of its elastic launch has joined.

    def list_lineage(self) -> list["PastRun"]:
        """Return the run's ancestors, oldest first, and then the run."""
        runs = [self]
        while parent := runs[-1].parent:
            runs.append(parent)
        return runs[::-1]


@dataclass(frozen=True)
class RunProgress:
    """A run passed all steps before `consumed_step`, and trained none from `stop_step` on."""

    consumed_step: int
    stop_step: int = sys.maxsize


def list_past_runs(store: Store, last: LogRecord, entry: CheckpointEntry) -> list[PastRun]:
    """Return the run that saved `entry`, then the runs and rollbacks that descend from it."""
    runs = [PastRun(read_record(store, entry.run_number), entry, None, entry.step)]
    runs_by_number = {entry.run_number: runs[0]}
    for record in reversed(list(iterate_takeovers(store, last, entry.run_number))):
        target = record.resumed if isinstance(record, StartRecord) else record.latest
        if target is None or target.step < entry.step or target.run_number not in runs_by_number:
            continue
        parent = runs_by_number[target.run_number]
        parent.saved_step = max(parent.saved_step, target.step)
        run = PastRun(record, target, parent, target.step)
        if (group := _get_group(record)) and runs[-1].record.number >= group.launch_run_number:
            runs[-1].next_join_step = group.step
        if isinstance(record, StartRecord | RollbackRecord):
            runs.append(run)
            runs_by_number[record.number] = run
    return runs


def find_diverged_group(
    store: Store, last: LogRecord | None, past_runs: Iterable[PastRun], run_number: int
) -> StartRecord | None:
    """Return a group after `run_number` that has elastic batch sizes and is not in `past_runs`."""
    numbers = {run.record.number for run in past_runs}
    for record in iterate_takeovers(store, last, run_number):
        if not isinstance(record, StartRecord) or record.number in numbers:
            continue
        if record.group and record.settings and record.settings.is_elastic:
            return record
    return None


def _get_group(record: LogRecord) -> GroupOrigin | None:
    return record.group if isinstance(record, StartRecord) else None


def list_recent_runs(past_runs: Iterable[PastRun], step: int) -> list[PastRun]:
    """Return the result of `list_past_runs` without the rollbacks, the most recent run first.

    A start or a rollback that returns to an abandoned branch makes its runs the most recent, if
    its checkpoint has consumed `step`. An earlier checkpoint does not restore that step's rows.
    """
    runs: list[PastRun] = []
    runs_in_log_order: list[PastRun] = []
    for run in past_runs:
        if runs and run.parent is not runs[-1] and run.resumed.step > step:
            _sort_by_common_history(runs, runs_in_log_order, run)
        if not isinstance(run.record, RollbackRecord):
            runs.append(run)
            runs_in_log_order.append(run)
    return runs[::-1]


def _sort_by_common_history(
    runs: list[PastRun], runs_in_log_order: Iterable[PastRun], selected: PastRun
) -> None:
    """Sort `runs` stably by the last step up to which they have the history of `selected`."""
    resume_steps = {run.parent: run.resumed.step for run in selected.list_lineage()}
    common_steps: dict[PastRun | None, int] = {}
    for run in runs_in_log_order:
        if run in resume_steps:
            common_steps[run] = resume_steps[run]
        else:
            common_steps[run] = min(common_steps[run.parent], run.resumed.step)
    runs.sort(key=common_steps.__getitem__)


def find_unskipped_step(bounds: Iterable[tuple[int, int]], step: int) -> int:
    """Return the first step from `step` on that is in none of the step ranges `bounds`."""
    for start, stop in sorted(bounds):
        if start <= step < stop:
            step = stop
    return step


def find_delivered_step(run: PastRun, step: int) -> int:
    """Return the first step from `step` on that `run` delivered, provided that it got there."""
    skipped_steps = run.record.latest.skipped_steps if run.record.latest else ()
    return find_unskipped_step(skipped_steps, max(step, run.resumed.step))


def read_progress(skip_store: SkipStore, run: PastRun) -> RunProgress:
    """Combine the run's commits with its last status snapshot. A start record proves no step."""
    if not isinstance(run.record, StartRecord):
        return RunProgress(run.saved_step, run.saved_step)
    skips = run.record.latest.list_pending_skips() if run.record.latest else []
    consumed_step, stop_step = run.saved_step, None
    if group := _get_group(run.record):  # Its settings also have the steps before its join.
        consumed_step = max(consumed_step, group.step)
    if status := find_status(skip_store.store, run.record.number):
        consumed_step, stop_step = max(consumed_step, status.consumed_step or 0), status.stop_step
        if status.consumed_step is None:
            if all(status.max_step > skip_store.read_definition(skip).stop for skip in skips):
                consumed_step = max(consumed_step, status.max_step)  # No replay gets that far.
            if len(status.closed_ranks) == status.world_size:
                stop_step = status.max_step
    if consumed_step == run.resumed.step and not all(map(skip_store.find_resolution, skips)):
        stop_step = consumed_step  # Its replay, which precedes the first step, never finished.
    if stop_step is None and run.next_join_step is not None:  # The model has kept no later step.
        return RunProgress(consumed_step, max(consumed_step, run.next_join_step))
    if stop_step is None:
        return RunProgress(consumed_step)
    if stop_step > consumed_step:
        return RunProgress(consumed_step, find_delivered_step(run, stop_step - 1) + 1)
    # Only some ranks received the steps from `stop_step` on, so they may not have been trained.
    return RunProgress(max(run.saved_step, stop_step), consumed_step)


def find_lineage_id(store: Store, record: LogRecord) -> str | None:
    """Return the lineage of the run that `record` has started, if it has recorded one."""
    if isinstance(record, StartRecord) and record.group:
        return record.group.lineage_id
    return status.lineage_id if (status := find_status(store, record.number)) else None


def find_status(store: Store, run_number: int) -> RunStatus | None:
    """Without a readable snapshot, the run counts as one that may have reached any step."""
    try:
        return read_object(store, get_status_name(run_number), RunStatus)
    except (FileNotFoundError, DamagedCheckpointError):
        return None
