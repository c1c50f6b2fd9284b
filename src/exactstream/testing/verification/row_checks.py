"""Checks that a history delivers each good row, or each of its tokens, once per epoch."""

from collections.abc import Iterator, Mapping
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from exactstream.errors import DataError
from exactstream.testing.events import LoggedSource, RowsDropped
from exactstream.testing.verification.epoch_tally import EpochTally
from exactstream.testing.verification.expected_rows import ExpectedRows
from exactstream.testing.verification.history import History, Span
from exactstream.testing.verification.log_reader import Column
from exactstream.testing.verification.report import (
    EpochSummary,
    Violation,
    ViolationKind,
    report_values,
)
from exactstream.testing.verification.runs import LogSlice, iterate_slices


def check_history(
    history: History, expected_rows: Mapping[str, ExpectedRows]
) -> tuple[list[Violation], list[EpochSummary]]:
    """Return the violations in `history`, and a summary of each source's epochs."""
    checker = _HistoryChecker(history, expected_rows)
    violations = list(checker.check_rows())
    return violations, [checker.tallies[key].summary for key in sorted(checker.tallies)]


class _DropReport(NamedTuple):
    """The rows that `drop_last` cut from one epoch of the job, of any source and in any part."""

    epoch: int
    row_ids: list[int]
    max_unit_count: int


class _HistoryChecker:
    def __init__(self, history: History, expected_rows: Mapping[str, ExpectedRows]) -> None:
        self.tallies: dict[tuple[str, int], EpochTally] = {}
        self._history = history
        self._expected_rows = expected_rows
        self._sequence_length = history.last_run.settings.sequence_length
        self._drop_reports: list[_DropReport] = []

    def check_rows(self) -> Iterator[Violation]:
        for span in self._history.spans:
            self._add_span(span, is_skipped=False)
            self._add_dropped_rows(span)
        for span in self._history.skipped_spans:
            self._add_span(span, is_skipped=True)
        if self._history.has_finished:
            yield from self._finish_last_epochs()
        for name, epoch in list(self.tallies):
            if epoch > 0:
                self._get_tally(name, epoch - 1).summary.is_finished = True
        tallies = [self.tallies[key] for key in sorted(self.tallies)]
        for tally in tallies:
            yield from tally.check_delivered_rows()
        yield from self._check_gaps([tally for tally in tallies if tally.summary.is_finished])
        for earlier, later in pairwise(tallies):
            if (
                earlier.summary.source == later.summary.source
                and earlier.last_step > later.first_step
            ):
                yield Violation(
                    ViolationKind.EPOCH_ORDER,
                    f"{later} began in step {later.first_step}, but the previous epoch lasted "
                    f"until step {earlier.last_step}",
                )

    def _get_tally(self, source_name: str, epoch: int) -> EpochTally:
        if (source_name, epoch) not in self.tallies:
            expected = self._expected_rows[source_name]
            self.tallies[source_name, epoch] = EpochTally(source_name, epoch, expected)
        return self.tallies[source_name, epoch]

    def _add_span(self, span: Span, *, is_skipped: bool) -> None:
        for log_slice in iterate_slices(*span):
            for tally, selection in self._group_entries(log_slice):
                row_count = tally.add_entries(log_slice, selection)
                if is_skipped:
                    tally.summary.skipped_row_count += row_count
                else:
                    tally.summary.delivered_row_count += row_count
        settings, batches = span.run.settings, span.run.longest_log.batches
        if not settings.is_mixture:
            is_last = span.select_batches(batches.is_last_in_epoch).astype(bool)
            for epoch in span.select_batches(batches.epoch)[is_last].tolist():
                self._get_tally(settings.sources[0].name, epoch).summary.is_finished = True

    def _group_entries(self, log_slice: LogSlice) -> Iterator[tuple[EpochTally, Column | slice]]:
        sources = log_slice.run.settings.sources
        source_ids = log_slice.get_entries(log_slice.log.entries.source_ids)
        if not 0 <= source_ids.min() <= source_ids.max() < len(sources):
            raise DataError(f"worker log {log_slice.log.path} has a source ID out of range")
        keys = log_slice.get_source_epochs().astype(np.int64) * len(sources) + source_ids
        is_uniform = keys.min() == keys.max()
        for key in (keys[:1] if is_uniform else np.unique(keys)).tolist():
            epoch, source_id = divmod(key, len(sources))
            tally = self._get_tally(sources[source_id].name, epoch)
            yield tally, slice(None) if is_uniform else keys == key

    def _add_dropped_rows(self, span: Span) -> None:
        settings = span.run.settings
        dropped: dict[int, list[int]] = {}
        for log in span.run.logs.values():
            for event in log.get_events(RowsDropped):
                if event.step <= span.steps.stop:
                    dropped.setdefault(event.epoch, []).extend(event.row_ids)
        for epoch, row_ids in dropped.items():
            unit_count = (settings.global_batch_size - 1) * (self._sequence_length or 1)
            self._drop_reports.append(_DropReport(epoch, row_ids, unit_count * settings.drop_last))

    def _finish_last_epochs(self) -> Iterator[Violation]:
        """Mark the epochs that must be complete for the data to end."""
        sources = [s for s in self._history.last_run.settings.sources if s.weight > 0]
        if ending_sources := [s for s in sources if s.ends_job and s.epoch_count]:
            last_tallies = {source: self._get_last_tally(source) for source in ending_sources}
            sources = [min(last_tallies, key=lambda s: len(last_tallies[s].find_missing_rows()))]
        for source in sources:
            if source.epoch_count is None:
                yield Violation(ViolationKind.GAP, f"the endless source {source.name!r} ended")
            else:
                self._get_last_tally(source).summary.is_finished = True

    def _get_last_tally(self, source: LoggedSource) -> EpochTally:
        return self._get_tally(source.name, (source.epoch_count or 1) - 1)

    def _check_gaps(self, finished_tallies: list[EpochTally]) -> Iterator[Violation]:
        missing = {tally: tally.find_missing_rows() for tally in finished_tallies}
        excess_counts = {
            report.epoch: excess_count
            for report in self._drop_reports
            if (excess_count := self._remove_dropped_rows(report, missing) - report.max_unit_count)
            > 0
        }
        unit_count = sum(tally.count_missing_units(row_ids) for tally, row_ids in missing.items())
        # In a mixture, a skipped row can have the ID of another source's dropped row.
        unit_count += sum(excess_counts.values())
        skipped_count = self._history.unlogged_skipped_item_count * (self._sequence_length or 1)
        if unit_count > skipped_count:
            description = "epochs that dropped more than drop_last allows"
            yield from report_values(ViolationKind.GAP, description, list(excess_counts))
        for tally, row_ids in missing.items():
            if unit_count <= skipped_count:
                tally.summary.skipped_row_count += len(row_ids)
            else:
                tally.summary.missing_row_count = len(row_ids)
                yield from report_values(ViolationKind.GAP, f"{tally}: rows not delivered", row_ids)

    def _remove_dropped_rows(self, report: _DropReport, missing: dict[EpochTally, Column]) -> int:
        """Return how many units the removed rows lacked."""
        unit_count = 0
        for tally, row_ids in missing.items():
            if self._history.last_run.settings.is_mixture or tally.summary.epoch == report.epoch:
                is_dropped = np.isin(row_ids, report.row_ids)
                unit_count += tally.count_missing_units(row_ids[is_dropped])
                tally.summary.dropped_row_count += int(is_dropped.sum())
                missing[tally] = row_ids[~is_dropped]
        return unit_count
