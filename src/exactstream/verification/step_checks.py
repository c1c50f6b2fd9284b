"""Checks within one run: step numbers, step sizes, batch counts and the assignment."""

from collections.abc import Iterator

import numpy as np

from exactstream.testing.events import DataEnded, LoggedSource, RunJoined
from exactstream.verification.assignment_checks import check_assignment
from exactstream.verification.log_reader import WorkerLog
from exactstream.verification.parallel import Workspace
from exactstream.verification.report import Violation, ViolationKind, create_violations
from exactstream.verification.runs import LoggedRun
from exactstream.verification.stored_table import Column

_ENTRIES_PER_READ = 1 << 20


def check_run(run: LoggedRun, workspace: Workspace) -> Iterator[Violation]:
    """Yield the violations that the logs of `run` show by themselves."""
    if run.group and run.group.run_number:
        if not (run.parent and run.parent.stop_step >= run.start_step):
            yield Violation(
                ViolationKind.MISSING_LOG,
                f"{run} continues run {run.group.run_number} at step {run.start_step}, but not "
                "all ranks of that run have logged the step before",
            )
    elif run.resumed_checkpoint and run.parent is None:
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
    yield from violations or check_assignment(run, workspace)  # It needs complete steps.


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
    actual = (join.resumed_checkpoint, join.world_size, join.split_count, join.settings)
    return actual != expected or join.group != run.group


def _has_wrong_steps(run: LoggedRun, log: WorkerLog) -> bool:
    expected = run.start_step + np.arange(len(log.batches))
    for skipped in sorted(run.skipped_steps, key=lambda steps: steps.start):
        later = expected[np.searchsorted(expected, skipped.start) :]
        later += np.maximum(skipped.stop - later[:1], 0)
    return not np.array_equal(log.batches.read_column("step"), expected)


def _has_ended_early(run: LoggedRun, log: WorkerLog) -> bool:
    return bool(log.get_events(DataEnded)) and len(log.batches) < len(run.steps)


def _has_other_step_fields(run: LoggedRun, log: WorkerLog) -> bool:
    expected = run.longest_log.batches
    return any(
        (log.batches.read_column(name) != expected.read_column(name, 0, len(log.batches))).any()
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
    read_column = log.batches.read_column
    item_counts = read_column("row_count")
    if run.settings.sequence_length is None or _has_fragments(run):
        return not np.array_equal(read_column("entry_count"), item_counts)
    expected = item_counts * run.settings.sequence_length - read_column("padding_token_count")
    return not np.array_equal(read_column("token_count"), expected)


def _list_source_steps(log: WorkerLog, source_count: int) -> list[Column]:
    """Return the steps in which the log has an entry of each source."""
    steps, offsets = log.batches.read_column("step"), log.entry_offsets.read_column("offset")
    has_source = np.zeros((source_count, len(steps)), bool)
    for start in range(0, len(log.entries), _ENTRIES_PER_READ):
        source_ids = log.entries.read_column("source_ids", start, start + _ENTRIES_PER_READ)
        indices = np.flatnonzero((source_ids >= 0) & (source_ids < source_count))
        has_source[source_ids[indices], offsets.searchsorted(start + indices, "right") - 1] = True
    return [steps[is_selected] for is_selected in has_source]


def _has_paused_source(run: LoggedRun, log: WorkerLog) -> bool:
    sources = run.settings.sources
    paused_sources = [s for s in sources if 0 in (s.weight, *dict(s.weight_changes).values())]
    if not paused_sources or not log.has_entry_field("source_ids"):
        return False
    source_steps = dict(zip(sources, _list_source_steps(log, len(sources)), strict=True))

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
        for source in paused_sources
        for step in source_steps[source].tolist()
    )


def _check_step_sizes(run: LoggedRun) -> Iterator[Violation]:
    totals, maxima, slot_totals = np.zeros((3, len(run.steps)), np.int64)
    for log in run.logs.values():
        row_counts = log.batches.read_column("row_count")
        totals[: len(row_counts)] += row_counts
        maxima[: len(row_counts)] = np.maximum(maxima[: len(row_counts)], row_counts)
        if _has_fragments(run):
            row_counts = log.batches.read_column("first_fragment_count")
        slot_totals[: len(row_counts)] += row_counts
    is_complete = np.arange(len(run.steps)) < run.complete_step_count

    def find_mismatches(actual: Column, declared: Column) -> Column:
        return np.where(is_complete, actual != declared, actual > declared)

    read_column, settings = run.read_batch_column, run.settings
    batch_size = np.fromiter(map(settings.get_batch_size, run.steps.tolist()), np.int64)
    schedule = {0: settings.global_batch_size, **dict(settings.batch_size_changes)}
    declared = run.count_slots()
    may_be_short = read_column("is_last_in_epoch").astype(bool) & (not run.settings.drop_last)
    conditions = {
        f"do not have global_batch_size={schedule if len(schedule) > 1 else schedule[0]} rows": (
            (declared > batch_size) | (declared < np.where(may_be_short, 1, batch_size))
        ),
        "do not have global_row_count rows": find_mismatches(
            totals, read_column("global_row_count")
        )
        | find_mismatches(slot_totals, declared),
        "have a wrong max_rank_row_count": find_mismatches(
            maxima, read_column("max_rank_row_count")
        ),
    }
    for description, is_wrong in conditions.items():
        steps = run.steps[is_wrong]
        yield from create_violations(
            ViolationKind.STEP_SIZE, f"{run}: steps that {description}", steps
        )
