"""The steps that a model has been trained on at one point of one run."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from exactstream.testing.verification.log_reader import Column
from exactstream.testing.verification.runs import LoggedRun


class Span(NamedTuple):
    """Consecutive steps, as `run` logged them."""

    run: LoggedRun
    steps: range

    def select_batches(self, batch_column: Column) -> Column:
        """Return the values for these steps of a batch column of the run's longest log."""
        start, stop = np.searchsorted(self.run.steps, [self.steps.start, self.steps.stop])
        return batch_column[start:stop]


@dataclass
class History:
    """A run's steps, preceded by each ancestor's steps up to the checkpoint that was resumed.

    Attributes:
        spans: One per run, oldest first.
        has_finished: Whether the data ends where the history does.
        skipped_steps: The steps that a rollback excluded.
        skipped_spans: Those of them that another run logged in full, so that their rows are known.
        unlogged_skipped_item_count: The most rows or sequences that the others can hold.
    """

    spans: list[Span]
    has_finished: bool
    skipped_steps: list[range] = field(default_factory=list)
    skipped_spans: list[Span] = field(default_factory=list)
    unlogged_skipped_item_count: int = 0

    @property
    def last_run(self) -> LoggedRun:
        return self.spans[-1].run


def build_history(run: LoggedRun, stop_step: int, all_runs: Sequence[LoggedRun]) -> History:
    """Return the history of `run` before `stop_step`."""
    history = History([], run.has_finished and stop_step >= run.stop_step)
    if history.has_finished:
        for skipped in sorted(run.skipped_steps, key=lambda steps: steps.start):
            stop_step = skipped.stop if stop_step in skipped else stop_step
    ancestor: LoggedRun | None = run
    while ancestor is not None:
        history.spans.insert(0, Span(ancestor, range(ancestor.start_step, stop_step)))
        stop_step = ancestor.start_step
        ancestor = ancestor.parent
    for span in history.spans:
        for skipped in _iterate_skipped_steps(span):
            _add_skipped_steps(history, Span(span.run, skipped), all_runs)
    return history


def _iterate_skipped_steps(span: Span) -> Iterator[range]:
    """Yield disjoint ranges, although those of two rollbacks may overlap."""
    start = span.steps.start
    for skipped in sorted(span.run.skipped_steps, key=lambda steps: steps.start):
        if steps := range(max(start, skipped.start), min(span.steps.stop, skipped.stop)):
            yield steps
            start = steps.stop


def _add_skipped_steps(history: History, skipped: Span, all_runs: Sequence[LoggedRun]) -> None:
    logged: dict[int, LoggedRun] = {}
    for run in all_runs:
        if run.schedule == skipped.run.schedule and run is not skipped.run:
            complete = range(skipped.steps.start, min(skipped.steps.stop, run.stop_step))
            logged.update(
                dict.fromkeys(Span(run, complete).select_batches(run.steps).tolist(), run)
            )
    history.skipped_steps.append(skipped.steps)
    history.skipped_spans += [Span(run, range(step, step + 1)) for step, run in logged.items()]
    unlogged_count = len(skipped.steps) - len(logged)
    history.unlogged_skipped_item_count += unlogged_count * skipped.run.settings.global_batch_size
