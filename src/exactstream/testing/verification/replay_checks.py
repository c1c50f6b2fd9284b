"""Checks that runs which deliver the same step, or the same split, deliver the same rows."""

import sys
import zlib
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from exactstream.testing.verification.lineage import Lineage
from exactstream.testing.verification.log_reader import Column
from exactstream.testing.verification.runs import LoggedRun, LogSlice, iterate_slices

_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_ENTRIES_PER_CHUNK = 1 << 23  # Bounds the memory of one comparison.


class StepComparison(NamedTuple):
    """The steps that two runs share, and those of them that differ."""

    compared_steps: Column
    differing_steps: Column


def compare_steps(first: LoggedRun, second: LoggedRun) -> StepComparison:
    """Compare each step that one run logged on every rank, and the other on at least one."""
    shorter, longer = sorted([first, second], key=lambda run: run.stop_step)
    steps = np.intersect1d(shorter.steps, longer.steps[: longer.complete_step_count])
    steps = steps[steps < _find_comparable_stop_step(first, second)]
    with_digests = _get_digest_key(first) == _get_digest_key(second)
    with_slots = _has_slots(first) and _has_slots(second)
    chunk_count = 1 + len(steps) * first.settings.global_batch_size // _ENTRIES_PER_CHUNK
    differing = [steps[_get_step_sizes(shorter, steps) != _get_step_sizes(longer, steps)]]
    for chunk in np.array_split(steps, chunk_count):
        hashes, entry_steps = _hash_steps(shorter, chunk, with_digests, with_slots)
        complete_hashes = np.sort(_hash_steps(longer, chunk, with_digests, with_slots)[0])
        if not np.array_equal(np.sort(hashes), complete_hashes):
            differing.append(entry_steps[~np.isin(hashes, complete_hashes, assume_unique=True)])
    return StepComparison(steps, np.unique(np.concatenate(differing)))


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


def _has_slots(run: LoggedRun) -> bool:
    return any(len(log.entries.slots) for log in run.logs.values())


def _get_digest_key(run: LoggedRun) -> object:
    """A reference job may have other transforms, and any run `--no-digests`."""
    logs, settings = run.logs.values(), run.settings
    has_digests = all(len(log.entries.digests) == len(log.entries.row_ids) for log in logs)
    return has_digests, {s.name: s.transform or settings.transform for s in settings.sources}


def compare_split_sequences(first: Lineage, second: Lineage) -> list[int] | None:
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
    first_sequences, second_sequences = (
        _hash_splits(lineage, sys.maxsize if has_one_count else lineage.last_run.first_partial_step)
        for lineage in (first, second)
    )
    return [
        split_id
        for split_id, sequence in first_sequences.items()
        if (other := second_sequences.get(split_id)) is not None
        and not np.array_equal(sequence[: len(other)], other[: len(sequence)])
    ]


def _describe_mix(run: LoggedRun) -> object:
    targets = run.settings.batch_size_targets
    sizes = tuple((step, size, multiple_of is None) for step, size, multiple_of in targets)
    return sizes, frozenset(run.settings.sources)


def _get_step_sizes(run: LoggedRun, steps: Column) -> Column:
    indices = np.searchsorted(run.steps, steps)
    return run.longest_log.batches.count_slots().take(indices, mode="clip")


def _hash_steps(
    run: LoggedRun, steps: Column, with_digests: bool, with_slots: bool
) -> tuple[Column, Column]:
    """Return a hash and the step of each entry in `steps`.

    The hash covers the step and the entry's slot. It omits the rank, so runs with different world
    sizes give equal hashes.
    """
    hashes, entry_steps = [np.empty(0, np.uint64)], [np.empty(0, np.int64)]
    for log_slice in iterate_slices(
        run, range(steps[0], steps[-1] + 1) if len(steps) else range(0)
    ):
        slice_steps = log_slice.get_steps().astype(np.int64)
        is_selected, logged = np.isin(slice_steps, steps), log_slice.log.entries
        columns = [logged.digests] * with_digests + [
            logged.slots,
            logged.fragment_indices,
        ] * with_slots
        slice_hashes = _hash_entries(log_slice, slice_steps, *map(log_slice.get_entries, columns))
        hashes.append(slice_hashes[is_selected])
        entry_steps.append(slice_steps[is_selected])
    return np.concatenate(hashes), np.concatenate(entry_steps)


def _hash_splits(lineage: Lineage, stop_step: int) -> dict[int, Column]:
    spans = ((run, range(steps.start, min(steps.stop, stop_step))) for run, steps in lineage.spans)
    slices = [log_slice for span in spans for log_slice in iterate_slices(*span)]
    if not slices:
        return {}
    hashes = np.concatenate([_hash_entries(log_slice) for log_slice in slices])
    fragment_indices, slots, split_ids = (
        np.concatenate([s.get_entries(getattr(s.log.entries, name)) for s in slices])
        for name in ("fragment_indices", "slots", "split_ids")
    )
    steps = np.concatenate([log_slice.get_steps() for log_slice in slices])
    order = np.lexsort((fragment_indices, slots, steps, split_ids))
    unique_ids, starts = np.unique(split_ids[order], return_index=True)
    return dict(zip(unique_ids.tolist(), np.split(hashes[order], starts[1:]), strict=True))


def _hash_entries(log_slice: LogSlice, *extra_columns: Column) -> Column:
    entries, sources = log_slice.log.entries, log_slice.run.settings.sources
    name_hashes = np.array([zlib.crc32(source.name.encode()) for source in sources])
    hashes = name_hashes.take(log_slice.get_entries(entries.source_ids), mode="clip")
    hashes = hashes.astype(np.uint64)
    logged = (entries.row_ids, entries.split_ids, entries.token_offsets, entries.token_counts)
    columns = [log_slice.get_entries(column) for column in logged if len(column)]
    for column in (*columns, log_slice.get_source_epochs(), *extra_columns):
        hashes *= _HASH_MULTIPLIER
        hashes ^= hashes >> np.uint64(29)
        hashes += column.astype(np.uint64)
    return hashes
