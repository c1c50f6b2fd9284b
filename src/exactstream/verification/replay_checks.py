"""Checks that runs which deliver the same step, or the same split, deliver the same rows."""

import sys
import zlib
from collections.abc import Iterator, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from exactstream.verification.entries import Entries, RunEntries, map_entries
from exactstream.verification.lineage import Lineage
from exactstream.verification.parallel import BYTES_PER_VALUE, Workspace
from exactstream.verification.runs import LoggedRun
from exactstream.verification.stored_table import Column

_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


class StepComparison(NamedTuple):
    """The steps that two runs share, and those of them that differ."""

    compared_steps: Column
    differing_steps: Column


def compare_steps(first: LoggedRun, second: LoggedRun, workspace: Workspace) -> StepComparison:
    """Compare each step that one run logged on every rank, and the other on at least one."""
    shorter, longer = sorted([first, second], key=lambda run: run.stop_step)
    steps = np.intersect1d(shorter.steps, longer.steps[: longer.complete_step_count])
    steps = steps[steps < _find_comparable_stop_step(first, second)]
    fields = ["digests"] * (_get_digest_key(first) == _get_digest_key(second))
    if first.entries.has_field("slots") and second.entries.has_field("slots"):
        fields += ["slots", "fragment_indices"]
    differing = [steps[_get_step_sizes(shorter, steps) != _get_step_sizes(longer, steps)]]
    if len(steps):
        compare = partial(_find_differing_steps, shorter.entries, steps, fields)
        differing += map_entries(compare, longer.entries, range(steps[0], steps[-1] + 1), workspace)
    return StepComparison(steps, np.unique(np.concatenate(differing)))


def _find_differing_steps(
    shorter_run: RunEntries, steps: Column, fields: list[str], complete_entries: Entries
) -> Column:
    """The hashes omit the rank, so runs with different world sizes give equal ones."""

    def hash_steps(entries: Entries) -> tuple[Column, Column]:
        is_selected = np.isin(entry_steps := entries.read_batch_column("step"), steps)
        hashes = _mix_hashes(_hash_entries(entries, fields), entry_steps)
        return hashes[is_selected], entry_steps[is_selected]

    hashes, entry_steps = hash_steps(Entries(shorter_run, complete_entries.steps))
    complete_hashes = np.sort(hash_steps(complete_entries)[0])
    if np.array_equal(np.sort(hashes), complete_hashes):
        return entry_steps[:0]
    return np.unique(entry_steps[~np.isin(hashes, complete_hashes, assume_unique=True)])


def iterate_overlapping_runs(run: LoggedRun, others: Sequence[LoggedRun]) -> Iterator[LoggedRun]:
    """Yield those of `others` that must deliver the same rows as `run` in some step."""
    for other in others:
        if len(run.steps) and len(other.steps):
            is_disjoint = other.steps[0] > run.steps[-1] or run.steps[0] > other.steps[-1]
            if not is_disjoint and _find_comparable_stop_step(run, other):
                yield other


def _find_comparable_stop_step(first: LoggedRun, second: LoggedRun) -> int:
    """Another `epoch_count` gives a partial epoch another order."""
    if first.settings_changes == second.settings_changes:
        return sys.maxsize
    if first.base_changes != second.base_changes:
        return 0
    return min(first.first_partial_step, second.first_partial_step)


def _get_digest_key(run: LoggedRun) -> object:
    """A reference job may have other transforms, and any run `--no-digests`."""
    logs, settings = run.logs.values(), run.settings
    has_digests = all(log.has_entry_field("digests") for log in logs if len(log.entries))
    return has_digests, {s.name: s.transform or settings.transform for s in settings.sources}


def compare_split_sequences(
    first: Lineage, second: Lineage, workspace: Workspace
) -> list[int] | None:
    """Return the splits whose row sequences differ, whatever the batch sizes.

    Returns None if the sequences need not agree: mixing, skipping and `drop_last` change them,
    as do other `item_settings`. Elastic mixtures with equal targets and sources must agree. With
    different partial epochs, only earlier epochs are compared.
    """
    runs = [span.run for span in (*first.spans, *second.spans)]
    if len({run.item_settings for run in runs}) > 1:
        return None
    mixes = {_describe_mix(run) for run in runs}
    has_same_mix = len(mixes) == 1 and bool(runs[0].settings.batch_size_targets)
    for lineage in (first, second):
        settings = [span.run.settings for span in lineage.spans]
        has_skips = (
            lineage.skipped_steps or lineage.moved_spans or lineage.unlogged_skipped_unit_count
        )
        if has_skips or any((s.is_mixture and not has_same_mix) or s.drop_last for s in settings):
            return None
    has_one_count = len({run.fractional_epoch_count for run in runs}) == 1
    sequences = [
        _SplitSequences(
            lineage,
            sys.maxsize if has_one_count else lineage.last_run.first_partial_step,
            max(run.split_count for run in runs),
            workspace,
        )
        for lineage in (first, second)
    ]
    lengths = np.minimum(*(sequence.lengths for sequence in sequences))
    first_hashes, second_hashes = (sequence.hash_prefixes(lengths) for sequence in sequences)
    differing_ids: list[int] = np.flatnonzero(first_hashes != second_hashes).tolist()
    return differing_ids


def _describe_mix(run: LoggedRun) -> object:
    targets = run.settings.batch_size_targets
    sizes = tuple((step, size, multiple_of is None) for step, size, multiple_of in targets)
    return sizes, frozenset(run.settings.sources)


def _get_step_sizes(run: LoggedRun, steps: Column) -> Column:
    indices = np.searchsorted(run.steps, steps)
    return run.count_slots().take(indices, mode="clip")


class _SplitSequences:
    """The entries of each split in a lineage's steps before `stop_step`."""

    def __init__(
        self, lineage: Lineage, stop_step: int, split_count: int, workspace: Workspace
    ) -> None:
        self._workspace = workspace
        self._spans = []
        self.lengths = np.zeros(split_count, np.int64)
        for run, steps in lineage.spans:
            compared_steps = range(steps.start, max(steps.start, min(steps.stop, stop_step)))
            count_entries, tasks = partial(_count_split_entries, split_count), []
            for part, counts in map_entries(count_entries, run.entries, compared_steps, workspace):
                tasks.append((part, self.lengths))
                self.lengths = self.lengths + counts
            self._spans.append((run.entries, compared_steps, tasks))

    def hash_prefixes(self, lengths: Column) -> Column:
        """Return a hash of the first `lengths` entries of each split."""
        total = np.zeros(len(lengths), np.uint64)
        for run, steps, tasks in self._spans:
            hash_part = partial(_hash_split_entries, run, lengths)
            byte_count = run.count_entries(steps) * BYTES_PER_VALUE
            total = sum(self._workspace.map_tasks(hash_part, tasks, byte_count), total)
        return total


def _count_split_entries(split_count: int, entries: Entries) -> tuple[range, Column]:
    split_ids = entries.read_column("split_ids") % split_count
    return entries.steps, np.bincount(split_ids, minlength=split_count)


def _hash_split_entries(run: RunEntries, lengths: Column, task: tuple[range, Column]) -> Column:
    """Sum each split's hashes of an entry and its position. `task` has the first positions."""
    entries, first_positions = Entries(run, task[0]), task[1]
    split_ids = entries.read_column("split_ids") % len(lengths)
    keys = map(entries.read_column, ("fragment_indices", "slots"))
    order = np.lexsort((*keys, entries.read_batch_column("step"), split_ids))
    split_ids = split_ids[order]
    first_indices = split_ids.searchsorted(np.arange(len(lengths)))
    positions = np.arange(len(order)) + (first_positions - first_indices)[split_ids]
    hashes = _mix_hashes(_hash_entries(entries)[order], positions)
    is_compared = positions < lengths[split_ids]
    sums = np.zeros(len(lengths), np.uint64)
    np.add.at(sums, split_ids[is_compared], hashes[is_compared])
    return sums


def _hash_entries(entries: Entries, extra_fields: Sequence[str] = ()) -> Column:
    names = [source.name.encode() for source in entries.run.settings.sources]
    name_hashes = np.array(list(map(zlib.crc32, names)), np.uint64)
    hashes = name_hashes.take(entries.read_column("source_ids"), mode="clip")
    for name in ("row_ids", "split_ids", "token_offsets", "token_counts", *extra_fields):
        hashes = _mix_hashes(hashes, entries.read_column(name))
    return _mix_hashes(hashes, entries.read_source_epochs())


def _mix_hashes(hashes: Column, values: Column) -> Column:
    """Overwrite `hashes`. The result is nonlinear in `values`, so that sums detect a swap."""
    for summand in (np.uint64(1), values.view(np.uint64), np.uint64(0)):
        hashes += summand
        hashes *= _HASH_MULTIPLIER
        hashes ^= hashes >> np.uint64(32)
    return hashes
