"""The steps that a model has been trained on at one point of one run."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from exactstream.testing.verification.log_reader import Column
from exactstream.testing.verification.runs import LoggedRun


class StepSpan(NamedTuple):
    """Consecutive steps, as `run` logged them."""

    run: LoggedRun
    steps: range

    def select_batches(self, batch_column: Column) -> Column:
        """Return the values for these steps of a batch column of the run's longest log."""
        start, stop = np.searchsorted(self.run.steps, [self.steps.start, self.steps.stop])
        return batch_column[start:stop]


@dataclass
class Lineage:
    """A run's steps, preceded by each ancestor's steps up to the checkpoint that was resumed.

    Attributes:
        spans: One per run, oldest first.
        has_finished: Whether the data ends where the lineage does.
        skipped_steps: The steps that a rollback excluded.
        skipped_spans: The skipped steps that another run logged on all ranks. Their rows are known.
        unlogged_skipped_item_count: The most rows or sequences in the other skipped steps.
    """

    spans: list[StepSpan]
    has_finished: bool
    skipped_steps: list[range] = field(default_factory=list)
    skipped_spans: list[StepSpan] = field(default_factory=list)
    unlogged_skipped_item_count: int = 0

    @property
    def last_run(self) -> LoggedRun:
        return self.spans[-1].run


def build_lineage(run: LoggedRun, stop_step: int, all_runs: Sequence[LoggedRun]) -> Lineage:
    """Return the lineage of `run` before `stop_step`."""
    lineage = Lineage([], run.has_finished and stop_step >= run.stop_step)
    if lineage.has_finished:
        for skipped in sorted(run.skipped_steps, key=lambda steps: steps.start):
            stop_step = skipped.stop if stop_step in skipped else stop_step
    ancestor: LoggedRun | None = run
    while ancestor is not None:
        lineage.spans.insert(0, StepSpan(ancestor, range(ancestor.start_step, stop_step)))
        stop_step = ancestor.start_step
        ancestor = ancestor.parent
    for span in lineage.spans:
        for skipped in _iterate_skipped_steps(span):
            _add_skipped_steps(lineage, StepSpan(span.run, skipped), all_runs)
    return lineage


def _iterate_skipped_steps(span: StepSpan) -> Iterator[range]:
    """Yield disjoint ranges, although those of two rollbacks may overlap."""
    start = span.steps.start
    for skipped in sorted(span.run.skipped_steps, key=lambda steps: steps.start):
        if steps := range(max(start, skipped.start), min(span.steps.stop, skipped.stop)):
            yield steps
            start = steps.stop


def _add_skipped_steps(lineage: Lineage, skipped: StepSpan, all_runs: Sequence[LoggedRun]) -> None:
    logged: dict[int, LoggedRun] = {}
    for run in all_runs:
        if run.settings_changes == skipped.run.settings_changes and run is not skipped.run:
            complete = range(skipped.steps.start, min(skipped.steps.stop, run.stop_step))
            logged.update(
                dict.fromkeys(StepSpan(run, complete).select_batches(run.steps).tolist(), run)
            )
    lineage.skipped_steps.append(skipped.steps)
    lineage.skipped_spans += [StepSpan(run, range(step, step + 1)) for step, run in logged.items()]
    settings, steps = skipped.run.settings, skipped.steps
    bounds = [steps.start, *(s for s, _ in settings.batch_size_changes if s in steps), steps.stop]
    lineage.unlogged_skipped_item_count += sum(
        (stop - start) * settings.get_batch_size(start) for start, stop in pairwise(bounds)
    ) - sum(map(settings.get_batch_size, logged))
