"""Finds the rows of skipped steps: in the step log, or else by replays that a run performs."""

import sys
from collections import defaultdict
from itertools import zip_longest
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from exactstream.checkpoint.records import Skip
from exactstream.checkpoint.skips.skipped_rows import (
    ListedBadRows,
    SkippedSource,
    SkipResolution,
    SkipStore,
    summarize_order,
)
from exactstream.checkpoint.step_log.lineage_store import LineageStore
from exactstream.checkpoint.step_log.logged_steps import ReadRowIds, read_logged_steps
from exactstream.errors import ConfigurationError, TransformError
from exactstream.order.batch_sizes import find_schedule_position
from exactstream.order.changes import find_weight_step
from exactstream.order.live_weights import WeightChange
from exactstream.order.schedule_base import compute_shares
from exactstream.order.settings import JobSettings
from exactstream.order.splits import count_positions
from exactstream.order.state import JobState, get_job_epoch
from exactstream.order.step_rows import decode_fragments, encode_fragments, list_positions

RESTORE_REMEDY = "Restore the transform, the filter, and their libraries and settings"
_CANCEL_REMEDY = (
    "run `exactstream rollback --cancel-skips`, start once, and skip a wider range of steps with "
    "that run's --run-number"
)


def create_replay_error(cause: str) -> TransformError:
    return TransformError(
        f"the replay cannot find the rows of skip_steps: {cause}. {RESTORE_REMEDY} for one start. "
        f"Or {_CANCEL_REMEDY}"
    )


class ReplayTask(Struct, frozen=True):
    """All workers build the steps before `stop_step`, and report the rows from `start_step` on.

    They then continue up to `stop_epoch` or the job's end. A run can have consumed rows there
    without delivering a step, if `drop_last` dropped them.
    """

    settings: JobSettings | None  # None means the run's own.
    start_step: int
    stop_step: int
    stop_epoch: int = 0
    bad_rows: ListedBadRows = ListedBadRows()  # The workers raise if they find others.
    weight_changes: tuple[WeightChange, ...] = ()

    def is_complete_at(self, step: int, epoch: int) -> bool:
        return (step, epoch) >= (self.stop_step, self.stop_epoch)


class ReplayResult(NamedTuple):
    state: JobState  # After the last step.
    fragments: list[dict[str, bytes]]  # Each rank's, by source name. See `order.step_rows`.


class SkipResolver:
    """Replays each run of one skip's definition, and then adds the resolution to `skip_store`.

    The caller alternates `create_task` and `add_result` until `is_finished`.

    A rebalance or a tail depends on rows that later steps deliver. If one may have affected the
    skipped steps, a further replay must reproduce the definition's `later_order`.
    """

    def __init__(self, skip_store: SkipStore, skip: Skip) -> None:
        self._skip_store = skip_store
        self._skip = skip
        self._definition = definition = skip_store.read_definition(skip)
        self._runs = definition.runs[definition.first_run_index :]  # Those without a result.
        self._state, self._saved_settings = definition.state, definition.saved_settings
        self._fragments: defaultdict[str, list[bytes]] = defaultdict(list)
        self._start_state = self._state  # Of `_task`, the last one that was created.
        self._task = ReplayTask(None, definition.start, definition.stop)
        self._has_changed_tables = self._has_new_exclusions = False
        self._verification_task: ReplayTask | None = None

    @property
    def is_finished(self) -> bool:
        return not (self._runs or self._verification_task)

    def create_task(self, settings: JobSettings) -> tuple[JobState, ReplayTask]:
        """Return the first state of the next replay, and its task for a loader with `settings`.

        Raises:
            ConfigurationError: That loader lacks a source or a function that the replay needs.
        """
        if self._verification_task:
            return self._start_state, self._verification_task
        if self._definition.has_late_weights:
            raise ConfigurationError(
                f"the step log lacks skip_steps {self._skip.start}:{self._skip.stop}, and no "
                "replay can find their rows: after a return to an abandoned checkpoint or "
                f"position, a weight change may have applied at another step; {_CANCEL_REMEDY}"
            )
        (run, *later_runs), start, stop = self._runs, self._definition.start, self._definition.stop
        state = self._skip_store.resume_state(run, self._saved_settings, self._state)
        run_index = len(self._definition.runs) - len(self._runs)
        state = self._definition.add_samples(state, run.settings, run_index)
        # The limit moves no row, and may be what stopped that run.
        fraction = max(run.settings.max_bad_row_fraction, settings.max_bad_row_fraction)
        error_names = tuple(sorted({*run.settings.bad_row_errors, *settings.bad_row_errors}))
        replayed = replace(run.settings, max_bad_row_fraction=fraction, bad_row_errors=error_names)
        task = ReplayTask(None if replayed == settings else replayed, start, stop)
        changes = self._definition.weight_changes
        task = replace(task, bad_rows=self._definition.bad_rows, weight_changes=changes)
        if later_runs:
            next_run = later_runs[0]
            task = replace(task, stop_step=next_run.step, stop_epoch=next_run.previous_stop_epoch)
            epoch = get_job_epoch(run.settings, state.phase)
            has_ended = not compute_shares(state.phase.sources)
            if has_ended or task.is_complete_at(state.step, epoch):
                # The run consumed no row, so its sources and its transform are not needed.
                self._add_run_result(ReplayResult(replace(state, has_ended=has_ended), []))
                return self.create_task(settings)
        if missing := _find_missing_argument(run.settings, settings, state):
            raise ConfigurationError(
                f"the first run after a rollback finds the rows of skip_steps {start}:{stop} by "
                f"replaying them, which needs {missing}. Start the job once with that, and make "
                "the change at the next start; or run `exactstream rollback --cancel-skips`"
            )
        self._start_state, self._task = state, task
        keys = {source.name: source.exclusion_key for source in settings.sources}
        self._has_new_exclusions = any(
            keys.get(s.name, s.exclusion_key) != s.exclusion_key for s in run.settings.sources
        )
        return state, task

    def add_result(self, result: ReplayResult) -> None:
        """Raise `TransformError` if the result contradicts a checkpoint of the skipped run."""
        if self._verification_task:
            self._check_order(result.state)
            self._verification_task = None
        else:
            self._add_run_result(result)
            self._has_changed_tables |= result.state.split_tables != self._start_state.split_tables
            if not self._runs:
                self._verification_task = self._plan_verification()
        if self.is_finished:
            arguments = (self._fragments, self._saved_settings, self._state, self._definition.stop)
            self._skip_store.add_resolution(self._skip, _create_resolution(*arguments))

    def _add_run_result(self, result: ReplayResult) -> None:
        self._state, self._saved_settings = result.state, self._runs.pop(0).settings
        for name, data in (entry for report in result.fragments for entry in report.items()):
            self._fragments[name].append(data)

    def _plan_verification(self) -> ReplayTask | None:
        """Return the task that reaches `later_order`, unless the last result suffices."""
        if (expected := self._definition.later_order) is None:
            return None
        actual = summarize_order(self._saved_settings, self._state)
        if (actual.step, actual.stop_epoch) == (expected.step, expected.stop_epoch):
            self._check_order(self._state)
        elif self._has_new_exclusions:  # The files of later steps may have been deleted.
            return None
        elif actual.table_checksum != expected.table_checksum and (
            self._has_changed_tables or _has_short_split(self._saved_settings, self._state)
        ):
            task = replace(self._task, start_step=sys.maxsize)  # It reports no rows.
            return replace(task, stop_step=expected.step, stop_epoch=expected.stop_epoch)
        return None

    def _check_order(self, state: JobState) -> None:
        expected = self._definition.later_order
        if expected and not expected.matches_summary(summarize_order(self._saved_settings, state)):
            raise create_replay_error(
                f"it does not reproduce the checkpoint at step {expected.step}, so a row has "
                "another result than when those steps were delivered"
            )


def resolve_logged_skip(skip_store: SkipStore, skip: Skip, read_row_ids: ReadRowIds) -> bool:
    """Add the resolution from the step log. Return False if that lacks any of the steps."""
    definition, fragments = skip_store.read_definition(skip), defaultdict(list)
    resolution = None
    for run, following in zip_longest(definition.logged_runs, definition.logged_runs[1:]):
        if not run.lineage_id:
            return False
        settings = next(r.settings for r in reversed(definition.runs) if r.step <= run.step)
        state, stop = definition.state, following.step if following else definition.stop
        lineage = LineageStore(skip_store.store, run.lineage_id, settings, state, run.item_number)
        steps = range(definition.start, stop)
        if not (found := read_logged_steps(lineage, run.step, steps, read_row_ids)):
            return False
        for name, matrix in found.fragments.items():
            fragments[name].append(encode_fragments([matrix]))
        if not following:
            resolution = _create_resolution(fragments, settings, found.state, stop)
            skip_store.add_resolution(skip, resolution)
    return resolution is not None


def _create_resolution(
    fragments: dict[str, list[bytes]], settings: JobSettings, state: JobState, stop_step: int
) -> SkipResolution:
    """`state` follows the last of the skipped steps, which a run with `settings` had."""
    sources = {
        source.settings.name: SkippedSource(
            encode_fragments(map(decode_fragments, parts)),
            source,
            list_positions(state, index, are_started=True).encode(),
        )
        for index, source in enumerate(state.phase.sources)
        if (parts := fragments.get(source.settings.name))
    }
    weight_step = find_weight_step(settings, state.phase, state.step - 1)
    return SkipResolution(sources, state.step < stop_step or state.has_ended, weight_step)


def _has_short_split(settings: JobSettings, state: JobState) -> bool:
    """Return whether a split is in its last fifth, so that more bad rows could exhaust it."""
    item_length = settings.packing.sequence_length if settings.packing else 1
    return any(
        0 < count_positions(ranges) <= 1.25 * cursor + 2 * item_length
        for table, cursors in zip(state.split_tables, state.cursors, strict=True)
        for ranges, cursor in zip(table, cursors.cursors, strict=True)
    )


def _find_missing_argument(replayed: JobSettings, own: JobSettings, state: JobState) -> str | None:
    """Describe what a loader with the settings `own` lacks in order to run with `replayed`."""
    if replayed.transform_version != own.transform_version:
        return f"the transform with transform_version={replayed.transform_version!r}"
    own_sources = {source.name: source for source in own.sources}
    finished_names = {source.settings.name for source in state.phase.sources if source.is_finished}
    first_step = find_schedule_position(replayed, state).step
    for source in replayed.sources:
        weights = [source.get_weight(first_step)]
        weights += [weight for step, weight in source.weight_changes if step > first_step]
        if source.name in finished_names or not any(weights):
            continue
        if (own_source := own_sources.get(source.name)) is None:
            return f"the source {source.name!r}, which may have weight=0"
        if source.has_filter and not own_source.has_filter:
            return f"the filter of source {source.name!r}"
        is_format_1 = source.decoded_byte_count == 1  # It lacks that field and `has_transform`.
        if source.has_transform != own_source.has_transform and not is_format_1:
            return f"the previous transform argument for source {source.name!r}"
        if source.subset != own_source.subset:
            return f"subset={source.subset} for source {source.name!r}"
        if source.added_after != own_source.added_after:
            return f"added_after={source.added_after or None!r} for source {source.name!r}"
    return None
