"""Checks within one run: step numbers, step sizes, batch counts and the assignment."""

from collections.abc import Iterator

import numpy as np

from exactstream.testing.events import DataEnded, LoggedSource, RunJoined
from exactstream.testing.verification.assignment_checks import check_assignment
from exactstream.testing.verification.log_reader import Column, WorkerLog
from exactstream.testing.verification.report import Violation, ViolationKind, create_violations
from exactstream.testing.verification.runs import LoggedRun


def check_run(run: LoggedRun) -> Iterator[Violation]:
    """Yield the violations that the logs of `run` show by themselves."""
    if run.resumed_checkpoint and run.parent is None:
        yield Violation(
            ViolationKind.MISSING_LOG,
            f"{run} resumed checkpoint {run.resumed_checkpoint.checkpoint_id}, but the run that "
            "saved it has no log",
        )
    if run.parent and run.fixed_settings != run.parent.fixed_settings:
        yield Violation(
            ViolationKind.SPLIT_SEQUENCE,
            f"{run} resumed a checkpoint with another seed, shuffle, split_count or packing",
        )
    violations = [*_check_ranks(run), *_check_step_sizes(run)]
    yield from violations or check_assignment(run)  # It needs steps that have all their items.


def _check_ranks(run: LoggedRun) -> Iterator[Violation]:
    rank_checks = [
        (
            ViolationKind.STEP_SEQUENCE,
            _has_other_start,
            "joined with another checkpoint or settings",
        ),
        (ViolationKind.STEP_SEQUENCE, _has_wrong_steps, "omitted or repeated a step number"),
        (ViolationKind.BATCH_COUNT, _has_ended_early, f"ended before batch {len(run.steps)}"),
        (ViolationKind.STEP_SIZE, _has_other_step_fields, "differ on a step's size or epoch"),
        (ViolationKind.STEP_SIZE, _has_wrong_item_counts, "have a batch of inconsistent length"),
        (ViolationKind.EXCLUDED_ROW_DELIVERED, _has_paused_source, "received a paused source"),
    ]
    for kind, has_violation, description in rank_checks:
        ranks = sorted(rank for rank, log in run.logs.items() if has_violation(run, log))
        yield from create_violations(kind, f"{run}: ranks that {description}", ranks)


def _has_other_start(run: LoggedRun, log: WorkerLog) -> bool:
    join = log.get_events(RunJoined)[0]
    expected = (run.resumed_checkpoint, run.world_size, run.split_count, run.settings)
    return (join.resumed_checkpoint, join.world_size, join.split_count, join.settings) != expected


def _has_wrong_steps(run: LoggedRun, log: WorkerLog) -> bool:
    expected = run.start_step + np.arange(len(log.batches.step))
    for skipped in sorted(run.skipped_steps, key=lambda steps: steps.start):
        later = expected[np.searchsorted(expected, skipped.start) :]
        later += np.maximum(skipped.stop - later[:1], 0)
    return not np.array_equal(log.batches.step, expected)


def _has_ended_early(run: LoggedRun, log: WorkerLog) -> bool:
    return bool(log.get_events(DataEnded)) and len(log.batches.step) < len(run.steps)


def _has_other_step_fields(run: LoggedRun, log: WorkerLog) -> bool:
    batch_count = len(log.batches.step)
    return any(
        (getattr(log.batches, name) != getattr(run.longest_log.batches, name)[:batch_count]).any()
        for name in (
            "epoch",
            "global_row_count",
            "max_rank_row_count",
            "is_last_in_epoch",
            "global_slot_count",
        )
    )


def _has_fragments(run: LoggedRun) -> bool:
    return bool(run.settings.balance and run.settings.balance.unit == "fragment")


def _has_wrong_item_counts(run: LoggedRun, log: WorkerLog) -> bool:
    item_counts = log.batches.row_count.astype(np.int64)
    if run.settings.sequence_length is None or _has_fragments(run):
        return not np.array_equal(np.diff(log.entry_offsets), item_counts)
    totals = np.concatenate([[0], np.cumsum(log.entries.token_counts, dtype=np.int64)])
    token_counts = np.diff(totals.take(log.entry_offsets, mode="clip"))
    expected = item_counts * run.settings.sequence_length - log.batches.padding_token_count
    return not np.array_equal(token_counts, expected)


def _has_paused_source(run: LoggedRun, log: WorkerLog) -> bool:
    steps = np.repeat(log.batches.step, np.diff(log.entry_offsets))
    if len(log.entries.source_ids) != len(steps):
        return False
    sources = run.settings.sources
    source_steps = {s: np.unique(steps[log.entries.source_ids == i]) for i, s in enumerate(sources)}

    def may_start_early(source: LoggedSource, step: int) -> bool:
        """A later weight applies once all sources that have a weight at `step` have ended."""
        return any(
            any(weight for start, weight in source.weight_changes if start > weight_step)
            and not any(
                o.get_weight(weight_step) and (source_steps[o] > step).any() for o in sources
            )
            for weight_step in run.list_weight_steps(step)
        )

    return any(
        not (
            any(map(source.get_weight, run.list_weight_steps(step)))
            or may_start_early(source, step)
        )
        for source in sources
        if 0 in (source.weight, *dict(source.weight_changes).values())
        for step in source_steps[source].tolist()
    )


def _check_step_sizes(run: LoggedRun) -> Iterator[Violation]:
    totals, maxima, slot_totals = np.zeros((3, len(run.steps)), np.int64)
    for log in run.logs.values():
        row_counts = log.batches.row_count
        totals[: len(row_counts)] += row_counts
        maxima[: len(row_counts)] = np.maximum(maxima[: len(row_counts)], row_counts)
        if _has_fragments(run):
            first_counts = np.append(0, np.cumsum(log.entries.fragment_indices == 0))
            row_counts = np.diff(first_counts.take(log.entry_offsets, mode="clip"))
        slot_totals[: len(row_counts)] += row_counts
    is_complete = np.arange(len(run.steps)) < run.complete_step_count

    def find_mismatches(actual: Column, declared: Column) -> Column:
        return np.where(is_complete, actual != declared, actual > declared)

    batches, settings = run.longest_log.batches, run.settings
    batch_size = np.fromiter(map(settings.get_batch_size, run.steps.tolist()), np.int64)
    schedule = {0: settings.global_batch_size, **dict(settings.batch_size_changes)}
    declared = batches.count_slots()
    may_be_short = batches.is_last_in_epoch.astype(bool) & (not run.settings.drop_last)
    conditions = {
        f"do not have global_batch_size={schedule if len(schedule) > 1 else schedule[0]} rows": (
            (declared > batch_size) | (declared < np.where(may_be_short, 1, batch_size))
        ),
        "do not have global_row_count rows": find_mismatches(totals, batches.global_row_count)
        | find_mismatches(slot_totals, declared),
        "have a wrong max_rank_row_count": find_mismatches(maxima, batches.max_rank_row_count),
    }
    for description, is_wrong in conditions.items():
        steps = run.steps[is_wrong]
        yield from create_violations(
            ViolationKind.STEP_SIZE, f"{run}: steps that {description}", steps
        )
