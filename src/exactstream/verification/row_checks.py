"""Checks that a lineage delivers each good row, or each of its tokens, once per epoch."""

import math
import sys
import tempfile
from collections.abc import Iterable, Iterator, Mapping
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from exactstream.testing.events import RowsDropped
from exactstream.verification import missing_rows
from exactstream.verification.delivery_counter import DeliveryCounter, count_epochs
from exactstream.verification.entry_buckets import compute_bucket_size, sort_entries
from exactstream.verification.lineage import Lineage, StepSpan
from exactstream.verification.parallel import Workspace
from exactstream.verification.report import Violation, ViolationKind, create_violations
from exactstream.verification.row_counter import CountedEntries, EpochInputs
from exactstream.verification.row_variants import RowVariants
from exactstream.verification.runs import LoggedRun
from exactstream.verification.stored_table import Column


def check_lineage(
    lineage: Lineage,
    expected_rows: RowVariants,
    listed_row_ids: Mapping[tuple[str, int], Column],
    workspace: Workspace,
) -> tuple[list[Violation], list[DeliveryCounter]]:
    """Return the violations in `lineage`, and the counters of each source's epochs.

    `listed_row_ids` has the ascending IDs in the bad-row list, by source name and epoch.
    """
    with tempfile.TemporaryDirectory(dir=workspace.directory) as directory:
        workspace = workspace._replace(directory=directory)
        checker = _LineageChecker(lineage, expected_rows, listed_row_ids, workspace)
        violations = list(checker.check_rows())
    return violations, [checker.counters[key] for key in sorted(checker.counters)]


class _DropReport(NamedTuple):
    """The rows that `drop_last` omitted, wholly or partly, at the end of one epoch of the job.

    `row_ids` does not identify their sources. `max_unit_count` is the most that may be omitted.
    """

    epoch: int
    row_ids: list[int]
    max_unit_count: int


class _LineageChecker:
    def __init__(
        self,
        lineage: Lineage,
        expected_rows: RowVariants,
        listed_row_ids: Mapping[tuple[str, int], Column],
        workspace: Workspace,
    ) -> None:
        self.counters: dict[tuple[str, int], DeliveryCounter] = {}
        self._lineage = lineage
        self._expected_rows = expected_rows
        self._listed_row_ids = listed_row_ids
        self._workspace = workspace
        self._drop_reports: list[_DropReport] = []
        self._counted_epochs: set[DeliveryCounter] = set()

    def check_rows(self) -> Iterator[Violation]:
        self._add_entries()
        for span in self._lineage.spans:
            self._add_dropped_rows(span)
            self._finish_epochs(span, is_skipped=False)
        for span in self._lineage.skipped_spans:
            self._finish_epochs(span, is_skipped=True)
        if self._lineage.has_finished:
            yield from self._finish_last_epochs()
        for (name, epoch), counter in list(self.counters.items()):
            if epoch > 0 and (counter.last_step >= 0 or counter.summary.is_finished):
                self._get_counter(name, epoch - 1).summary.is_finished = True
        self._count_epochs(self.counters.values())
        counters = [self.counters[key] for key in sorted(self.counters)]
        for counter in counters:
            yield from counter.check_delivered_rows()
        yield from self._check_gaps(
            [counter for counter in counters if counter.summary.is_finished]
        )
        for earlier, later in pairwise(counters):
            if (
                earlier.summary.source == later.summary.source
                and earlier.last_step > later.first_step
            ):
                yield Violation(
                    ViolationKind.EPOCH_ORDER,
                    f"{later} began in step {later.first_step}, but the previous epoch lasted "
                    f"until step {earlier.last_step}",
                )

    def _get_counter(self, source_name: str, epoch: int) -> DeliveryCounter:
        if (source_name, epoch) not in self.counters:
            self.counters[source_name, epoch] = DeliveryCounter(source_name, epoch)
        return self.counters[source_name, epoch]

    def _count_epochs(self, counters: Iterable[DeliveryCounter]) -> None:
        inputs, epoch_counts = {}, {}
        for counter in (c for c in counters if c not in self._counted_epochs):
            name, epoch = counter.summary.source, counter.summary.epoch
            runs, epoch_counts[counter] = self._select_runs(counter)
            default_rows = self._expected_rows.list_variants(name)[-1]
            inputs[counter] = EpochInputs(
                counter.entries,
                default_rows,
                self._expected_rows.list_variants(name, runs),
                compute_bucket_size(len(default_rows.results), self._workspace),
                self._list_dropped_rows(counter),
                self._listed_row_ids.get((name, epoch), np.empty(0, np.int64)),
            )
        count_epochs(inputs, self._workspace)
        self._counted_epochs.update(inputs)
        for counter, epoch_count in epoch_counts.items():
            counter.update_summary(epoch_count)

    def _select_runs(self, counter: DeliveryCounter) -> tuple[list[LoggedRun], float | None]:
        """Return the runs from the previous epoch's last step to the next epoch's first, and the
        `epoch_count` that applies."""
        name, epoch = counter.summary.source, counter.summary.epoch
        previous, following = (self.counters.get((name, epoch + shift)) for shift in (-1, 1))
        epoch_counts = {
            span: source.epoch_count
            for span in self._lineage.spans
            for source in span.run.settings.sources
            if source.name == name
            and not (previous and span.steps.stop <= previous.last_step)
            and not (following and span.steps.start > following.first_step)
        }
        start_step = (previous.stop_step if previous else None) or -1
        stop_step = counter.stop_step or sys.maxsize
        runs = [run for run, s in epoch_counts if s.stop > start_step and s.start < stop_step]
        # An epoch that has started can only become longer.
        counts = [n for span, n in epoch_counts.items() if span.steps.stop > counter.first_step]
        counts = counts or list(epoch_counts.values())[-1:]
        epoch_count = max(counts, key=lambda n: n or math.inf, default=None)
        return runs or [span.run for span in epoch_counts], epoch_count

    def _add_entries(self) -> None:
        lineage = self._lineage
        spans = [*lineage.spans, *lineage.skipped_spans, *lineage.moved_spans]
        row_counts = self._expected_rows.get_row_counts()
        entries = [(run.entries, steps) for run, steps in spans]
        for group in sort_entries(entries, row_counts, self._workspace):
            run = spans[group.span_index].run
            is_moved = group.span_index >= len(spans) - len(lineage.moved_spans)
            counted_entries = CountedEntries(
                group,
                self._expected_rows.get_rows(run, group.source_name),
                is_packed=run.settings.sequence_length is not None,
                is_reseeded=run.settings.transform_takes_context and group.epoch > 0,
                is_skipped=group.span_index >= len(lineage.spans),
                is_foreign=is_moved and run.epoch_counts != lineage.last_run.epoch_counts,
            )
            counter = self._get_counter(group.source_name, group.epoch)
            counter.add_entries(counted_entries, is_moved=is_moved)

    def _finish_epochs(self, span: StepSpan, *, is_skipped: bool) -> None:
        settings = span.run.settings
        if not settings.is_mixture:
            is_last = span.read_batch_column("is_last_in_epoch").astype(bool)
            epochs, steps = (span.read_batch_column(name)[is_last] for name in ("epoch", "step"))
            for epoch, step in zip(epochs.tolist(), steps.tolist(), strict=True):
                if self._is_extended(span, epoch):
                    continue
                counter = self._get_counter(settings.sources[0].name, epoch)
                counter.summary.is_finished = True
                if not is_skipped:
                    counter.stop_step = step + 1

    def _is_extended(self, span: StepSpan, epoch: int) -> bool:
        """Return whether `epoch` is partial in `span`, and a later run makes it longer."""
        name, count = (source := span.run.settings.sources[0]).name, source.epoch_count or math.inf
        return count < epoch + 1 and any(
            later.name == name and (later.epoch_count or math.inf) > count
            for run, steps in self._lineage.spans
            if steps.start >= span.steps.stop
            for later in run.settings.sources
        )

    def _add_dropped_rows(self, span: StepSpan) -> None:
        settings = span.run.settings
        dropped: dict[int, list[int]] = {}
        batch_sizes = {}
        for log in span.run.logs.values():
            for event in log.get_events(RowsDropped):
                if event.step <= span.steps.stop:
                    dropped.setdefault(event.epoch, []).extend(event.row_ids)
                    batch_sizes[event.epoch] = settings.get_batch_size(event.step)
        for epoch, row_ids in dropped.items():
            unit_count = (batch_sizes[epoch] - 1) * (settings.sequence_length or 1)
            self._drop_reports.append(_DropReport(epoch, row_ids, unit_count * settings.drop_last))

    def _finish_last_epochs(self) -> Iterator[Violation]:
        """Mark the epochs that must be complete for the data to end."""
        run, steps = self._lineage.spans[-1]
        last_steps = run.list_weight_steps(steps.stop - 1)
        sources = [
            s
            for s in run.settings.sources
            if all(map(s.get_weight, (*last_steps, last_steps.stop)))
            or any(weight for step, weight in s.weight_changes if step >= last_steps.stop)
        ]
        sources = [s for s in sources if s.ends_job and s.epoch_count] or sources
        counters = []
        for source in sources:
            if source.epoch_count is None:
                yield Violation(ViolationKind.GAP, f"the endless source {source.name!r} ended")
            else:
                counters.append(self._get_counter(source.name, math.ceil(source.epoch_count) - 1))
        if len(counters) > 1 and any(s.ends_job and s.epoch_count for s in sources):
            self._count_epochs(counters)
            counters = [min(counters, key=lambda c: missing_rows.count_rows(c.find_missing_rows()))]
        for counter in counters:
            counter.summary.is_finished = True

    def _list_dropped_rows(self, counter: DeliveryCounter) -> Column:
        reports = (r for r in self._drop_reports if self._can_have_dropped(r, counter))
        return np.unique(np.array([i for report in reports for i in report.row_ids], np.int64))

    def _check_gaps(self, finished_counters: list[DeliveryCounter]) -> Iterator[Violation]:
        missing = {
            counter: counter.find_missing_rows(
                self._list_dropped_rows(counter),
                has_foreign_ids=self._lineage.last_run.settings.is_mixture,
            )
            for counter in finished_counters
        }
        excess_counts = {
            report.epoch: excess_count
            for report in self._drop_reports
            if (excess_count := self._remove_dropped_rows(report, missing) - report.max_unit_count)
            > 0
        }
        run = self._lineage.last_run
        divided_count = run.split_count * len(run.skipped_steps)  # Rows in which a skip ends.
        unit_count = sum(
            missing_rows.count_missing_units(rows)
            - missing_rows.count_droppable_units(rows, divided_count)
            for rows in missing.values()
        )
        # In a mixture, a skipped row can have the ID of another source's dropped row.
        unit_count += sum(excess_counts.values())
        skipped_count = self._lineage.unlogged_skipped_unit_count
        if unit_count > skipped_count:
            description = "epochs that dropped more than drop_last allows"
            yield from create_violations(ViolationKind.GAP, description, list(excess_counts))
        for counter, rows in missing.items():
            row_count = missing_rows.count_rows(rows)
            if unit_count <= skipped_count:
                counter.summary.skipped_row_count += row_count
                counter.unlogged_rows = rows
                # The other skipped rows may be in a partial epoch, in place of bad ones.
                bad_row_count = counter.summary.min_bad_row_count - (skipped_count - unit_count)
                counter.summary.min_bad_row_count = max(0, bad_row_count - row_count)
            else:
                counter.summary.missing_row_count = row_count
                description, examples = "rows not delivered", missing_rows.list_examples(rows)
                yield from create_violations(
                    ViolationKind.GAP, f"{counter}: {description}", examples
                )

    def _can_have_dropped(self, report: _DropReport, counter: DeliveryCounter) -> bool:
        return self._lineage.last_run.settings.is_mixture or counter.summary.epoch == report.epoch

    def _remove_dropped_rows(
        self, report: _DropReport, missing: dict[DeliveryCounter, Column]
    ) -> int:
        """Return how many units the removed rows lacked."""
        unit_count = 0
        for counter, rows in missing.items():
            if self._can_have_dropped(report, counter):
                is_dropped = np.isin(rows["row_id"], report.row_ids)
                unit_count += missing_rows.count_missing_units(rows[is_dropped])
                counter.summary.dropped_row_count += int(is_dropped.sum())
                missing[counter] = rows[~is_dropped]
        return unit_count
