"""Merges the owners' reports into the next segment."""

from collections import deque

import numpy as np

from exactstream.order.events import SlotReport
from exactstream.order.item_changes import MATRIX_WIDTHS, ItemChanges, create_changes
from exactstream.step_log.log import StepLog
from exactstream.step_log.reports import LoggedPhase
from exactstream.step_log.segments import SNAPSHOT_INTERVAL, Segment, encode_matrix


class SegmentBuilder:
    """Holds the reports that reach beyond the head of `log`."""

    def __init__(self, log: StepLog, first_item: int = 0) -> None:
        """The item numbers of the reports count from the position `first_item`."""
        self.log = log
        self._first_item = first_item
        self._reports: dict[int, deque[SlotReport]] = {}  # By owner. Empty ones are omitted.

    def add_report(self, owner: int, report: SlotReport) -> None:
        if any(report.matrices) or report.bad_rows:
            reports = self._reports.setdefault(owner, deque())
            while reports and reports[-1].start_item >= report.start_item:  # It is repeated.
                reports.pop()
            reports.append(report)

    def remove_owner(self, owner: int) -> None:
        self._reports.pop(owner, None)

    def merge_reports(self, start_item: int, stop_item: int) -> ItemChanges:
        """Return the changes of these items, and forget the reports that precede them."""
        selected: list[SlotReport] = []
        start_item, stop_item = start_item - self._first_item, stop_item - self._first_item
        for reports in self._reports.values():
            while reports and reports[0].stop_item <= start_item:
                reports.popleft()
            selected += (report for report in reports if report.start_item < stop_item)
        matrices = (
            np.frombuffer(b"".join([r.matrices[i] for r in selected]), np.int64).reshape(-1, width)
            for i, width in enumerate(MATRIX_WIDTHS)
        )
        changes = create_changes(matrices, [row for report in selected for row in report.bad_rows])
        return (
            changes.sort_items().select_items(start_item, stop_item).shift_items(self._first_item)
        )

    def create_segment(
        self, stop_item: int, confirmed_round: int, phases: list[LoggedPhase]
    ) -> Segment | None:
        """Return the log's next segment, or None if it would add nothing.

        The owners must partition the splits, and have reported all items before `stop_item`.
        `phases` follow the log's last, and `confirmed_round` refers to the newest phase.
        """
        log, span = self.log, self.log.last_span
        for logged in phases:
            span = span.create_successor(logged, log.settings)
        number, start_item = log.next_segment_number, log.head_item
        stop_item = max(start_item, min(stop_item, span.find_round_item(confirmed_round)))
        if stop_item == start_item and not phases:
            return None
        changes = self.merge_reports(start_item, stop_item)
        return Segment(
            number,
            start_item,
            stop_item,
            list(phases),
            tuple(map(encode_matrix, changes[:3])),
            list(changes.bad_rows),
            None if number % SNAPSHOT_INTERVAL else log.create_snapshot(),
            log.last_phase_index,
        )
