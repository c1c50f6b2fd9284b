"""Finds the runs that continued a checkpoint, whose order gives skipped steps their rows."""

from collections.abc import Iterable
from contextlib import suppress

from msgspec.structs import replace

from exactstream.checkpoint.exclusions import read_exclusions
from exactstream.checkpoint.log import iterate_takeovers
from exactstream.checkpoint.manifest import Manifest, read_manifest, read_settings_changes
from exactstream.checkpoint.records import (
    CheckpointEntry,
    LogRecord,
    RollbackRecord,
    Skip,
    StartRecord,
)
from exactstream.checkpoint.skip_selection import select_skips
from exactstream.checkpoint.skips import (
    RunOrder,
    SkipDefinition,
    SkipStore,
    list_saved_skips,
    list_withheld_skips,
)
from exactstream.checkpoint.step_settings import find_settings
from exactstream.errors import DamagedCheckpointError
from exactstream.order.changes import find_weight_step
from exactstream.order.state import get_next_step


class Branch:
    """The most recent runs from the checkpoint `entry` up to `stop_step`, as of the record `last`.

    Attributes:
        runs: The order at `entry`, and each later change of it.
    """

    def __init__(
        self,
        skip_store: SkipStore,
        last: LogRecord,
        entry: CheckpointEntry,
        manifest: Manifest,
        stop_step: int,
    ) -> None:
        self._skip_store = skip_store
        self._entry, self._manifest = entry, manifest
        saved_skips = list_saved_skips(entry, manifest.state)
        self.runs = [
            RunOrder(entry.step, manifest.settings, manifest.state.exclusions, saved_skips)
        ]
        self._run_entries = [entry]  # The checkpoint that each of `runs` resumed.
        starts = _find_descendant_runs(skip_store, last, entry)
        self._resumed_entries = [resumed for _, resumed in starts]
        for record, resumed in starts:
            if resumed.step >= stop_step:
                break
            run = _describe_run(skip_store, record, resumed, [last.latest, starts[-1][1]])
            if resumed.checkpoint_id == entry.checkpoint_id:
                self.runs, self._run_entries = [run], [entry]
            elif _get_order(run) != _get_order(self.runs[-1]):
                run = replace(run, previous_stop_step=self._find_stop_step(resumed))
                self.runs.append(replace(run, previous_stop_epoch=resumed.stop_epoch))
                self._run_entries.append(resumed)

    def list_skips(self) -> list[Skip]:
        """Return the skips with which any run of the branch started."""
        return [skip for resumed in self._resumed_entries for skip in resumed.skips]

    def has_rows_of_skip(self, skip: Skip, stop_step: int) -> bool:
        """Return whether `skip` names the rows that its steps before `stop_step` had here."""
        stop, skip_runs = min(skip.stop, stop_step), self._skip_store.read_definition(skip).runs
        if entries := [resumed for resumed in self._resumed_entries if resumed.step < stop]:
            skips = entries[-1].skips
            was_applied = any(s.key == skip.key and s.start < stop <= s.stop for s in skips)
        else:
            is_inherited = skip_runs[0].step < self._entry.step
            was_applied = is_inherited or skip.is_omitted(self._manifest.state)
        return was_applied or _select_runs(self.runs, stop) == _select_runs(skip_runs, stop)

    def define_skip(self, start: int, stop: int) -> SkipDefinition:
        """Describe steps of this branch. Their replay starts at the last change before them."""
        runs, first_run_index, origin = _select_runs(self.runs, stop), 0, self._manifest
        for index in reversed(range(1, len(_select_runs(runs, start + 1)))):
            with suppress(DamagedCheckpointError):  # The checkpoint may have expired.
                origin = read_manifest(self._skip_store.store, self._run_entries[index])
                first_run_index = index
                break
        saved_sources, state = self._manifest.state.phase.settings_by_name, origin.state
        added_names = tuple(n for n in state.phase.settings_by_name if n not in saved_sources)
        checkpoint_id = self._entry.checkpoint_id
        return SkipDefinition(
            start, stop, checkpoint_id, runs, first_run_index, state, origin.settings, added_names
        )

    def _find_stop_step(self, entry: CheckpointEntry) -> int | None:
        """Return the `previous_stop_step` of a run that resumes `entry` after `runs[-1]`."""
        try:
            state = read_manifest(self._skip_store.store, entry).state
        except DamagedCheckpointError:  # The checkpoint may have expired.
            return None
        if state.phase.order_version < 3 or state.has_ended:
            return None
        run, last_step = self.runs[-1], state.step - 1
        # A resume applies its first step's weights, and `drop_last` uses the next batch size.
        if run.step == state.step or (run.settings.drop_last and state.is_at_epoch_start):
            last_step = get_next_step(state.omitted_steps, state.step)
        return find_weight_step(run.settings, state.phase, last_step) + 1


def _get_order(run: RunOrder) -> tuple[object, ...]:
    return run.settings, run.exclusions, run.withheld_skips


def _select_runs(runs: Iterable[RunOrder], stop_step: int) -> list[RunOrder]:
    return [run for run in runs if run.step < stop_step]


def _find_descendant_runs(
    skip_store: SkipStore, last: LogRecord, entry: CheckpointEntry
) -> list[tuple[StartRecord, CheckpointEntry]]:
    """Return the runs after `entry` on its most recent branch, each with its resumed checkpoint.

    A start selects a branch, and so does a rollback to a checkpoint that is not on the current one.
    A run whose skips are unresolved delivered no step, and is ignored.
    """
    lineages: dict[int, list[tuple[StartRecord, CheckpointEntry]]] = {entry.run_number: []}
    branch = lineages[entry.run_number]
    for record in reversed(list(iterate_takeovers(skip_store.store, last, entry.run_number))):
        target = record.latest
        if target is None or target.step < entry.step or target.run_number not in lineages:
            continue
        if isinstance(record, RollbackRecord):
            steps = [
                resumed.step for _, resumed in branch if resumed.run_number == target.run_number
            ]
            if target.step > max(steps, default=-1):
                branch = lineages[target.run_number]
        elif isinstance(record, StartRecord) and skip_store.has_resolutions(target):
            branch = lineages[record.number] = [*lineages[target.run_number], (record, target)]
    return branch


def _describe_run(
    skip_store: SkipStore,
    record: StartRecord,
    resumed: CheckpointEntry,
    later_entries: Iterable[CheckpointEntry | None],
) -> RunOrder:
    """A record before format 3 has no settings. They are then in the history of `later_entries`."""
    store = skip_store.store
    exclusions = read_exclusions(store, record)
    if (settings := record.settings) is None:
        candidates = []
        for entry in filter(None, later_entries):
            with suppress(DamagedCheckpointError):
                changes = reversed(read_settings_changes(store, read_manifest(store, entry)))
                candidates += [change.settings for change in changes if change.step <= resumed.step]
        settings = find_settings(record.step_settings, candidates, exclusions)
    skips = list_withheld_skips(select_skips(skip_store, resumed, settings))
    return RunOrder(resumed.step, settings, exclusions, skips)
