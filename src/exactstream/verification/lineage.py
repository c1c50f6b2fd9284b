"""The steps that a model has been trained on at one point of one run."""

import sys
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

from exactstream.verification.runs import LoggedRun
from exactstream.verification.stored_table import Column


class StepSpan(NamedTuple):
    """Consecutive steps, as `run` logged them."""

    run: LoggedRun
    steps: range

    def read_batch_column(self, name: str) -> Column:
        """Return a scalar field of `BatchReceived` for the logged ones of these steps."""
        start, stop = self.run.steps.searchsorted([self.steps.start, self.steps.stop]).tolist()
        return self.run.longest_log.batches.read_column(name, start, stop)


@dataclass
class Lineage:
    """A run's steps, preceded by each ancestor's steps up to the checkpoint that was resumed.

    Attributes:
        spans: One per run, oldest first.
        has_finished: Whether the data ends where the lineage does.
        skipped_steps: The steps that a rollback excluded.
        skipped_spans: The skipped steps that another run logged on all ranks. Their rows are known.
        moved_spans: Like `skipped_spans`, but logged in another order than that of this lineage.
        unlogged_skipped_unit_count: The most rows or tokens in the other skipped steps.
    """

    spans: list[StepSpan]
    has_finished: bool
    skipped_steps: list[range] = field(default_factory=list)
    skipped_spans: list[StepSpan] = field(default_factory=list)
    moved_spans: list[StepSpan] = field(default_factory=list)
    unlogged_skipped_unit_count: int = 0

    @property
    def last_run(self) -> LoggedRun:
        return self.spans[-1].run


def build_lineage(run: LoggedRun, stop_step: int, all_runs: Sequence[LoggedRun]) -> Lineage:
    """Return the lineage of `run` before `stop_step`."""
    lineage = Lineage([], run.has_finished and stop_step >= run.stop_step)
    last_span = StepSpan(run, range(stop_step - 1, stop_step))
    ends_epoch = last_span.read_batch_column("is_last_in_epoch").any()
    if lineage.has_finished or ends_epoch:  # The run has then consumed the next skipped steps.
        for skipped in sorted(run.skipped_steps, key=lambda steps: steps.start):
            stop_step = skipped.stop if stop_step in skipped else stop_step
    ancestor: LoggedRun | None = run
    while ancestor is not None:
        lineage.spans.insert(0, StepSpan(ancestor, range(ancestor.start_step, stop_step)))
        stop_step = ancestor.start_step
        ancestor = ancestor.parent
    for span in lineage.spans:
        lineage.skipped_steps += _iterate_skipped_steps(span)
    # In another order, the rows of later skipped steps may be due already.
    for steps in _iterate_skipped_steps(StepSpan(run, range(sys.maxsize))):
        _add_skipped_steps(lineage, steps, all_runs)
    return lineage


def _iterate_skipped_steps(span: StepSpan) -> Iterator[range]:
    """Yield disjoint ranges, although those of two rollbacks may overlap."""
    start = span.steps.start
    for skipped in sorted(span.run.skipped_steps, key=lambda steps: steps.start):
        if steps := range(max(start, skipped.start), min(span.steps.stop, skipped.stop)):
            yield steps
            start = steps.stop


def _add_skipped_steps(lineage: Lineage, steps: range, all_runs: Sequence[LoggedRun]) -> None:
    # No run has logged the steps from `last_step` on, so that one represents them all.
    last_step = min(steps[-1], max(steps.start, *(run.stop_step for run in all_runs)))
    for step in range(steps.start, last_step + 1):
        unlogged_steps = range(step, steps.stop if step == last_step else step + 1)
        for origin in lineage.last_run.list_skip_origins(step):
            _add_skipped_step(lineage, StepSpan(origin, unlogged_steps), all_runs)


def _add_skipped_step(lineage: Lineage, origin: StepSpan, all_runs: Sequence[LoggedRun]) -> None:
    step = origin.steps.start
    changes = origin.run.select_settings_changes(step)
    is_moved = changes != lineage.last_run.select_settings_changes(step)
    if not is_moved and step >= lineage.spans[-1].steps.stop:
        return
    for run in all_runs:
        is_logged = step < run.stop_step and step in run.steps
        if is_logged and run.select_settings_changes(step) == changes:
            if not _follows_last_epoch(span := StepSpan(run, range(step, step + 1)), origin.run):
                (lineage.moved_spans if is_moved else lineage.skipped_spans).append(span)
            return
    lineage.unlogged_skipped_unit_count += _count_units(origin)


def _follows_last_epoch(span: StepSpan, run: LoggedRun) -> bool:
    """Return whether the data of `run` ends before `span`, whose run has more epochs."""
    epoch_count = None if run.settings.is_mixture else run.settings.sources[0].epoch_count
    epochs = span.read_batch_column("epoch")
    return bool(epoch_count and epochs[0] >= epoch_count)


def _count_units(span: StepSpan) -> int:
    settings, steps = span.run.settings, span.steps
    bounds = [steps.start, *(s for s, _ in settings.batch_size_changes if s in steps), steps.stop]
    sizes = ((stop - start) * settings.get_batch_size(start) for start, stop in pairwise(bounds))
    return sum(sizes) * (settings.sequence_length or 1)
