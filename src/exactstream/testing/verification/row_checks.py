"""Checks that a lineage delivers each good row, or each of its tokens, once per epoch."""

import math
import sys
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from exactstream.errors import DataError
from exactstream.testing.events import LoggedSource, RowsDropped
from exactstream.testing.verification.delivery_counter import DeliveryCounter
from exactstream.testing.verification.lineage import Lineage, StepSpan
from exactstream.testing.verification.log_reader import Column
from exactstream.testing.verification.report import Violation, ViolationKind, create_violations
from exactstream.testing.verification.row_variants import RowVariants
from exactstream.testing.verification.runs import LogSlice, iterate_slices


def check_lineage(
    lineage: Lineage, expected_rows: RowVariants
) -> tuple[list[Violation], list[DeliveryCounter]]:
    """Return the violations in `lineage`, and the counters of each source's epochs."""
    checker = _LineageChecker(lineage, expected_rows)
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
    def __init__(self, lineage: Lineage, expected_rows: RowVariants) -> None:
        self.counters: dict[tuple[str, int], DeliveryCounter] = {}
        self._lineage = lineage
        self._expected_rows = expected_rows
        self._drop_reports: list[_DropReport] = []

    def check_rows(self) -> Iterator[Violation]:
        for span in self._lineage.spans:
            self._add_rows(span, is_skipped=False)
            self._add_dropped_rows(span)
            self._finish_epochs(span, is_skipped=False)
        for span in self._lineage.skipped_spans:
            self._add_rows(span, is_skipped=True)
            self._finish_epochs(span, is_skipped=True)
        for span in self._lineage.moved_spans:
            self._add_rows(span, is_skipped=True, is_moved=True)
        if self._lineage.has_finished:
            yield from self._finish_last_epochs()
        for (name, epoch), counter in list(self.counters.items()):
            if epoch > 0 and (counter.last_step >= 0 or counter.summary.is_finished):
                self._get_counter(name, epoch - 1).summary.is_finished = True
        for counter in self.counters.values():
            self._set_variants(counter)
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
            expected = self._expected_rows.list_variants(source_name)
            self.counters[source_name, epoch] = DeliveryCounter(source_name, epoch, expected)
        return self.counters[source_name, epoch]

    def _set_variants(self, counter: DeliveryCounter) -> None:
        """Select the runs from the previous epoch's last step to the next epoch's first."""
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
        variants = self._expected_rows.list_variants(name, runs or [s.run for s in epoch_counts])
        # An epoch that has started can only become longer.
        counts = [n for span, n in epoch_counts.items() if span.steps.stop > counter.first_step]
        counts = counts or list(epoch_counts.values())[-1:]
        counter.set_variants(variants, max(counts, key=lambda n: n or math.inf, default=None))

    def _add_rows(self, span: StepSpan, *, is_skipped: bool, is_moved: bool = False) -> None:
        for log_slice in iterate_slices(*span):
            for counter, selection in self._group_entries(log_slice):
                steps = log_slice.get_steps()[selection]
                if not is_moved:
                    counter.add_steps(steps)
                elif span.run.epoch_counts != self._lineage.last_run.epoch_counts:
                    row_ids = log_slice.get_entries(log_slice.log.entries.row_ids)[selection]
                    counter.foreign_row_ids.update(row_ids.tolist())
                row_count = counter.add_entries(
                    log_slice,
                    selection,
                    self._expected_rows.get_rows(span.run, counter.summary.source),
                    is_skipped=is_skipped,
                )
                if is_skipped:
                    counter.summary.skipped_row_count += row_count
                else:
                    counter.summary.delivered_row_count += row_count

    def _finish_epochs(self, span: StepSpan, *, is_skipped: bool) -> None:
        settings, batches = span.run.settings, span.run.longest_log.batches
        if not settings.is_mixture:
            is_last = span.select_batches(batches.is_last_in_epoch).astype(bool)
            epochs, steps = (span.select_batches(c)[is_last] for c in (batches.epoch, batches.step))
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

    def _group_entries(
        self, log_slice: LogSlice
    ) -> Iterator[tuple[DeliveryCounter, Column | slice]]:
        sources = log_slice.run.settings.sources
        source_ids = log_slice.get_entries(log_slice.log.entries.source_ids)
        if not 0 <= source_ids.min() <= source_ids.max() < len(sources):
            raise DataError(f"worker log {log_slice.log.path} has a source ID out of range")
        keys = log_slice.get_source_epochs().astype(np.int64) * len(sources) + source_ids
        is_uniform = keys.min() == keys.max()
        for key in (keys[:1] if is_uniform else np.unique(keys)).tolist():
            epoch, source_id = divmod(key, len(sources))
            counter = self._get_counter(sources[source_id].name, epoch)
            yield counter, slice(None) if is_uniform else keys == key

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
        if ending_sources := [s for s in sources if s.ends_job and s.epoch_count]:
            last_counters = {source: self._get_last_counter(source) for source in ending_sources}
            sources = [min(last_counters, key=lambda s: len(last_counters[s].find_missing_rows()))]
        for source in sources:
            if source.epoch_count is None:
                yield Violation(ViolationKind.GAP, f"the endless source {source.name!r} ended")
            else:
                self._get_last_counter(source).summary.is_finished = True

    def _get_last_counter(self, source: LoggedSource) -> DeliveryCounter:
        counter = self._get_counter(source.name, math.ceil(source.epoch_count or 1) - 1)
        self._set_variants(counter)
        return counter

    def _check_gaps(self, finished_counters: list[DeliveryCounter]) -> Iterator[Violation]:
        missing = {}
        for counter in finished_counters:
            reports = (r for r in self._drop_reports if self._can_have_dropped(r, counter))
            dropped = [row_id for report in reports for row_id in report.row_ids]
            missing[counter] = counter.find_missing_rows(
                dropped, has_foreign_ids=self._lineage.last_run.settings.is_mixture
            )
            counter.filtered_row_ids = np.setdiff1d(counter.filtered_row_ids, dropped)
        excess_counts = {
            report.epoch: excess_count
            for report in self._drop_reports
            if (excess_count := self._remove_dropped_rows(report, missing) - report.max_unit_count)
            > 0
        }
        run = self._lineage.last_run
        divided_count = run.split_count * len(run.skipped_steps)  # Rows in which a skip ends.
        unit_count = sum(
            counter.count_missing_units(ids) - counter.count_droppable_units(ids, divided_count)
            for counter, ids in missing.items()
        )
        # In a mixture, a skipped row can have the ID of another source's dropped row.
        unit_count += sum(excess_counts.values())
        skipped_count = self._lineage.unlogged_skipped_unit_count
        if unit_count > skipped_count:
            description = "epochs that dropped more than drop_last allows"
            yield from create_violations(ViolationKind.GAP, description, list(excess_counts))
        for counter, row_ids in missing.items():
            if unit_count <= skipped_count:
                counter.summary.skipped_row_count += len(row_ids)
                counter.unlogged_row_ids = row_ids
                # The other skipped rows may be in a partial epoch, in place of bad ones.
                bad_row_count = counter.summary.min_bad_row_count - (skipped_count - unit_count)
                counter.summary.min_bad_row_count = max(0, bad_row_count - len(row_ids))
            else:
                counter.summary.missing_row_count = len(row_ids)
                yield from create_violations(
                    ViolationKind.GAP, f"{counter}: rows not delivered", row_ids
                )

    def _can_have_dropped(self, report: _DropReport, counter: DeliveryCounter) -> bool:
        return self._lineage.last_run.settings.is_mixture or counter.summary.epoch == report.epoch

    def _remove_dropped_rows(
        self, report: _DropReport, missing: dict[DeliveryCounter, Column]
    ) -> int:
        """Return how many units the removed rows lacked."""
        unit_count = 0
        for counter, row_ids in missing.items():
            if self._can_have_dropped(report, counter):
                is_dropped = np.isin(row_ids, report.row_ids)
                unit_count += counter.count_missing_units(row_ids[is_dropped])
                counter.summary.dropped_row_count += int(is_dropped.sum())
                missing[counter] = row_ids[~is_dropped]
        return unit_count
