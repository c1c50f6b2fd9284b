"""Finds the order in which the `skip_steps` of a rollback had their rows."""

from collections.abc import Iterable
from contextlib import suppress
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from exactstream.checkpoint.corpora import JobExclusions
from exactstream.checkpoint.exclusions import read_exclusions
from exactstream.checkpoint.log import read_record
from exactstream.checkpoint.manifest import Manifest, read_manifest, read_settings_changes
from exactstream.checkpoint.records import (
    CheckpointEntry,
    CommitRecord,
    ExpiryRecord,
    LogRecord,
    RollbackRecord,
    Skip,
    StartRecord,
)
from exactstream.checkpoint.skips import (
    RunOrder,
    SkipDefinition,
    SkipStore,
    list_saved_skips,
    list_withheld_skips,
)
from exactstream.checkpoint.step_settings import find_settings
from exactstream.errors import ConfigurationError, DamagedCheckpointError
from exactstream.order.row_ranges import RowRanges
from exactstream.order.state import JobSettings
from exactstream.storage import Store


def upgrade_skips(
    skip_store: SkipStore,
    entry: CheckpointEntry,
    manifest: Manifest,
    exclusions: JobExclusions,
    *other_settings: JobSettings,
) -> CheckpointEntry:
    """Give a definition to each pending skip of format 1 or 2, which stored only step numbers.

    Those select their rows with `exclusions`, and with the settings of `manifest` or one of
    `other_settings`.
    """
    saved, skips = manifest.settings_changes[-1].settings, list(entry.skips)
    for steps in _list_undefined_steps(entry.step, skips, entry.skipped_steps):
        settings = find_settings(entry.skip_settings, [saved, *other_settings], exclusions)
        runs = [RunOrder(entry.step, settings, exclusions, ())]
        definition = SkipDefinition(*steps, entry.checkpoint_id, runs, 0, manifest.state, saved)
        skips.append(skip_store.add_definition(definition))
    return replace(entry, skips=tuple(skips), skip_settings=None)


def add_skipped_steps(
    store: Store, last: LogRecord, entry: CheckpointEntry, manifest: Manifest, steps: range
) -> CheckpointEntry:
    """Return `entry` with `steps` skipped, and store their definition as of the record `last`.

    An empty range cancels the skips ahead of `entry`, except those whose rows it already withholds.
    """
    if (
        not isinstance(steps, range)
        or steps.step != 1
        or steps.start > steps.stop
        or (steps and steps.start < entry.step)
    ):
        raise ConfigurationError(
            f"skip_steps must be a range of consecutive steps from the checkpoint's step "
            f"{entry.step} on, got {steps!r}"
        )
    applied_skips = tuple(skip for skip in entry.skips if skip.is_omitted(manifest.state))
    if not steps:
        kept = {(skip.start, skip.stop) for skip in applied_skips}
        kept |= {
            (a, min(b, entry.step)) for a, b in {*entry.skipped_steps} - kept if a < entry.step
        }
        return replace(entry, skipped_steps=tuple(sorted(kept)), skips=applied_skips)
    skip_store, state = SkipStore(store), manifest.state
    runs = [
        RunOrder(
            entry.step,
            manifest.settings_changes[-1].settings,
            state.exclusions,
            list_saved_skips(entry, state),
        )
    ]
    first_run_index, origin = 0, manifest
    records = _find_descendant_runs(store, skip_store, last, entry)
    for record, resumed in records:
        if resumed.step >= steps.stop:
            break
        run = _describe_run(store, skip_store, record, resumed, [last.latest, records[-1][1]])
        if resumed.checkpoint_id == entry.checkpoint_id:
            runs = [run]
        elif run != replace(runs[-1], step=run.step):
            if run.step <= steps.start:  # A replay then needs nothing of the earlier runs.
                with suppress(DamagedCheckpointError):  # The checkpoint may have expired.
                    first_run_index, origin = len(runs), read_manifest(store, resumed)
            runs.append(run)
    entry = upgrade_skips(skip_store, entry, manifest, state.exclusions, runs[0].settings)
    for skip in runs[-1].withheld_skips:
        entry = _repeat_skip(skip_store, entry, skip, steps)
    saved, skips = origin.settings_changes[-1].settings, list(entry.skips)

    def has_branch_rows(skip: Skip) -> bool:
        """Return whether `skip` names the rows that its steps had on this branch."""
        stop, skip_runs = min(skip.stop, steps.stop), skip_store.read_definition(skip).runs
        if skip_lists := [resumed.skips for _, resumed in records if resumed.step < stop]:
            was_applied = any(
                s.key == skip.key and s.start < stop <= s.stop for s in skip_lists[-1]
            )
        else:
            was_applied = skip.is_omitted(state) or skip_runs[0].step < entry.step
        own_runs, other_runs = ([r for r in v if r.step < stop] for v in (runs, skip_runs))
        return was_applied or own_runs == other_runs

    parts = _align_bounds(skips, [skip for _, resumed in records for skip in resumed.skips])
    branch_skips = [skip for skip in parts if skip.stop > steps.start and has_branch_rows(skip)]
    for bounds in _list_undefined_steps(entry.step, branch_skips, [(steps.start, steps.stop)]):
        earlier_runs = [run for run in runs if run.step < bounds[1]]
        definition = SkipDefinition(
            *bounds, entry.checkpoint_id, earlier_runs, first_run_index, origin.state, saved
        )
        skips.append(skip_store.add_definition(definition))
    skip_store.write_objects()
    skipped_steps = sorted({*entry.skipped_steps, (steps.start, steps.stop)})
    return replace(entry, skipped_steps=tuple(skipped_steps), skips=_align_bounds(skips))


def _align_bounds(skips: list[Skip], other_skips: Iterable[Skip] = ()) -> tuple[Skip, ...]:
    """Divide `skips` at all bounds of both arguments, so that step ranges are equal or disjoint."""
    bounds = sorted({step for skip in (*skips, *other_skips) for step in (skip.start, skip.stop)})
    parts = (
        replace(skip, start=start, stop=stop)
        for skip in skips
        for start, stop in pairwise(step for step in bounds if skip.start <= step <= skip.stop)
    )
    return tuple(dict.fromkeys(parts))


def _list_undefined_steps(
    first_step: int, skips: Iterable[Skip], bounds: Iterable[tuple[int, int]]
) -> list[tuple[int, int]]:
    """Return the parts of the step ranges `bounds` from `first_step` on that `skips` lack."""
    defined = [(0, first_step), *((skip.start, skip.stop) for skip in skips)]
    steps = RowRanges(*np.array([(0, 0), *bounds]).T).subtract_rows(RowRanges(*np.array(defined).T))
    return [(start, stop) for start, stop in steps.bounds.reshape(-1, 2).tolist()]


def _repeat_skip(
    skip_store: SkipStore, entry: CheckpointEntry, skip: Skip, steps: range
) -> CheckpointEntry:
    """Add those of `steps` that a later run omitted. They still name the rows of its `skip`."""
    is_origin = skip_store.read_definition(skip).checkpoint_id == entry.checkpoint_id
    overlap = (max(skip.start, steps.start), min(skip.stop, steps.stop))
    existing = [other for other in entry.skips if other.key == skip.key]
    added = (
        Skip(*bounds, skip.key, None if is_origin else entry.step, rollback_step=entry.step)
        for bounds in _list_undefined_steps(entry.step, existing, [overlap])
    )
    return replace(entry, skips=(*entry.skips, *added))


def _find_descendant_runs(
    store: Store, skip_store: SkipStore, last: LogRecord, entry: CheckpointEntry
) -> list[tuple[StartRecord, CheckpointEntry]]:
    """Return the runs after `entry` on its most recent branch, each with its resumed checkpoint.

    A start selects a branch, and so does a rollback to a checkpoint that is not on the current one.
    A run whose skips are unresolved delivered no step, and is ignored.
    """
    lineages: dict[int, list[tuple[StartRecord, CheckpointEntry]]] = {entry.run_number: []}
    branch = lineages[entry.run_number]
    for record in _read_starts_and_rollbacks(store, last, entry.run_number):
        target = record.latest
        if target is None or target.step < entry.step or target.run_number not in lineages:
            continue
        if isinstance(record, RollbackRecord):
            steps = [
                resumed.step for _, resumed in branch if resumed.run_number == target.run_number
            ]
            if target.step > max(steps, default=-1):
                branch = lineages[target.run_number]
        elif all(map(skip_store.find_resolution, target.list_pending_skips())):
            branch = lineages[record.number] = [*lineages[target.run_number], (record, target)]
    return branch


def _describe_run(
    store: Store,
    skip_store: SkipStore,
    record: StartRecord,
    resumed: CheckpointEntry,
    later_entries: Iterable[CheckpointEntry | None],
) -> RunOrder:
    """A record before format 3 has no settings. They are then in the history of `later_entries`."""
    exclusions = read_exclusions(store, record)
    if (settings := record.settings) is None:
        candidates = []
        for entry in filter(None, later_entries):
            with suppress(DamagedCheckpointError):
                changes = reversed(read_settings_changes(store, read_manifest(store, entry)))
                candidates += [change.settings for change in changes if change.step <= resumed.step]
        settings = find_settings(record.step_settings, candidates, exclusions)
    skips = list_withheld_skips(skip_store.select_skips(resumed, settings))
    return RunOrder(resumed.step, settings, exclusions, skips)


def _read_starts_and_rollbacks(
    store: Store, last: LogRecord, run_number: int
) -> list[StartRecord | RollbackRecord]:
    """Return the start and rollback records after `run_number`, with a few reads for each."""
    records, record = [], last
    while record.number > run_number:
        if isinstance(record, StartRecord | RollbackRecord):
            records.append(record)
        if isinstance(record, CommitRecord | ExpiryRecord) and record.latest:
            record = read_record(store, record.latest.run_number)
        else:
            record = read_record(store, record.number - 1)
    return records[::-1]
