"""Adds the `skip_steps` of a rollback to its checkpoint, each with a stored definition."""

import logging
from collections.abc import Iterable
from itertools import pairwise, starmap

import numpy as np
from msgspec.structs import replace

from exactstream.checkpoint.manifest import Manifest
from exactstream.checkpoint.records import CheckpointEntry, LogRecord, Skip
from exactstream.checkpoint.skips.bad_rows import define_checked_skip
from exactstream.checkpoint.skips.branch import Branch
from exactstream.checkpoint.skips.branch_selection import BranchSelector
from exactstream.checkpoint.skips.skipped_rows import SkipStore
from exactstream.errors import ConfigurationError
from exactstream.order.row_ranges import RowRanges
from exactstream.order.settings import JobSettings
from exactstream.order.state import JobState
from exactstream.storage import Store

logger = logging.getLogger(__name__)


def upgrade_skips(
    skip_store: SkipStore,
    entry: CheckpointEntry,
    manifest: Manifest,
    last: LogRecord | None,
    loader_settings: JobSettings | None = None,
    run_number: int | None = None,
) -> CheckpointEntry:
    """Give a definition to each pending skip of format 1 or 2, which stored only step numbers.

    `run_number` applies to each skip whose steps that run may have been the last to deliver.
    """
    skips = list(entry.skips)
    if last and (bounds := _list_undefined_steps(entry.step, skips, entry.skipped_steps)):
        selector = BranchSelector(skip_store, last, entry, manifest, loader_settings)
        selector.ignore_upgraded_runs()
        for steps in starmap(range, bounds):
            branch = _select_legacy_branch(selector, steps, run_number)
            definition = define_checked_skip(
                skip_store.store, last, branch, steps.start, steps.stop
            )
            skips.append(skip_store.add_definition(definition))
    return replace(entry, skips=tuple(skips), skip_settings=None)


def _select_legacy_branch(selector: BranchSelector, steps: range, run_number: int | None) -> Branch:
    """If the rows of `steps` are unknown, `run_number` may also be a candidate's ancestor."""
    candidates = selector.list_candidates(steps)
    is_candidate = any(run.record.number == run_number for run in candidates)
    try:
        return selector.select_branch(steps, run_number if is_candidate else None)
    except ConfigurationError:
        if all(r.record.number != run_number for run in candidates for r in run.list_lineage()):
            raise
    return selector.select_branch(steps, run_number)


def add_skipped_steps(
    store: Store,
    last: LogRecord,
    entry: CheckpointEntry,
    manifest: Manifest,
    steps: range,
    run_number: int | None = None,
) -> tuple[CheckpointEntry, int | None]:
    """Return `entry` with `steps` skipped, and store their definition as of the record `last`.

    An empty range cancels the skips ahead of `entry`, except those whose rows it already withholds.
    Otherwise, also return the number of the run whose rows are skipped.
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
    if not steps:
        return _cancel_pending_skips(entry, manifest.state), None
    skip_store = SkipStore(store)
    branch = BranchSelector(skip_store, last, entry, manifest).select_branch(steps, run_number)
    entry = upgrade_skips(skip_store, entry, manifest, last, run_number=run_number)
    for skip in branch.runs[-1].withheld_skips:
        entry = _repeat_skip(skip_store, branch, entry, skip, steps)
    skips = list(entry.skips)
    branch_skips = [
        skip
        for skip in _align_bounds(skips, branch.list_skips())
        if skip.stop > steps.start and branch.has_rows_of_skip(skip, steps.stop)
    ]
    branch_skips += branch.runs[-1].withheld_skips  # A replay would find no row in their steps.
    for bounds in _list_undefined_steps(entry.step, branch_skips, [(steps.start, steps.stop)]):
        skips.append(skip_store.add_definition(define_checked_skip(store, last, branch, *bounds)))
    skip_store.write_objects()
    skipped_steps = sorted({*entry.skipped_steps, (steps.start, steps.stop)})
    entry = replace(entry, skipped_steps=tuple(skipped_steps), skips=_align_bounds(skips))
    return entry, branch.run_number


def _cancel_pending_skips(entry: CheckpointEntry, state: JobState) -> CheckpointEntry:
    """Keep only the skipped steps before `entry`, and those whose rows `state` withholds."""
    skips = tuple(skip for skip in entry.skips if skip.is_omitted(state))
    omitted = {(skip.start, skip.stop) for skip in skips}
    if remaining := [f"{start}:{stop}" for start, stop in sorted(omitted) if stop > entry.step]:
        logger.warning(
            "Cannot cancel skip_steps %s: checkpoint %s already withholds their rows, so its "
            "cursors may have passed them. To deliver them, cancel at an earlier checkpoint",
            ",".join(remaining),
            entry.checkpoint_id,
        )
    others = {*entry.skipped_steps} - omitted
    consumed = {(start, min(stop, entry.step)) for start, stop in others if start < entry.step}
    return replace(entry, skipped_steps=tuple(sorted(omitted | consumed)), skips=skips)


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
    skip_store: SkipStore, branch: Branch, entry: CheckpointEntry, skip: Skip, steps: range
) -> CheckpointEntry:
    """Add those of `steps` that a later run omitted. They still name the rows of its `skip`."""
    is_origin = skip_store.read_definition(skip).checkpoint_id == entry.checkpoint_id
    overlap = (max(skip.start, steps.start), min(skip.stop, steps.stop))
    row_key, skips = skip_store.read_row_key(skip), list(entry.skips)
    existing = [other for other in skips if skip_store.read_row_key(other) == row_key]
    for bounds in _list_undefined_steps(entry.step, existing, [overlap]):
        added = Skip(*bounds, skip.key)
        if not is_origin:  # A run can only be compared with an order that starts at `entry`.
            added = skip_store.add_definition(replace(branch.define_skip(*bounds), row_key=row_key))
            skip_store.add_resolution(added, skip_store.read_resolution(skip))
        skips.append(added)
    return replace(entry, skips=tuple(skips))
