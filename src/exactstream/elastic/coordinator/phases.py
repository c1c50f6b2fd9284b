"""Runs the `Planner` for owners that come and go, and may be behind the log."""

from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from exactstream.elastic.coordinator.ownerships import OpenMinimum, Ownership, OwnershipTable
from exactstream.elastic.messages import PhaseProgress, Position
from exactstream.errors import TransformError
from exactstream.order.events import PlannerEvent, Progress, SummaryReport, SummaryRequest
from exactstream.order.phase_planner import Planner
from exactstream.order.settings import JobSettings
from exactstream.order.state import NONDETERMINISM_MESSAGE
from exactstream.order.transitions import Transition
from exactstream.step_log.log import StepLog
from exactstream.step_log.reports import LoggedPhase


def _get_progress_key(ownership: Ownership) -> tuple[int, int, bool]:
    progress = ownership.progress
    return progress.phase_index, progress.ready_round, bool(progress.exhausted_sources)


class MergedPlanner(Planner):
    """Continues the log's last phase. The open ownerships together are its only worker.

    Attributes:
        unlogged_phase: The next phase, once it is decided. No owner sees it until it is in the log.
        progress: What the owners may know.
    """

    def __init__(
        self,
        job: JobSettings,
        log: StepLog,
        position: Position,
        table: OwnershipTable,
        is_validator_idle: Callable[[], bool],
    ) -> None:
        state = log.create_state(position.item_number, position.step)
        # Each owner counts bad rows from its own start, so their sum is a lower bound.
        state = replace(state, bad_row_counts=[0] * len(state.bad_row_counts))
        super().__init__(job, state, 1, self._record_request)
        self.unlogged_phase: LoggedPhase | None = None
        self._log = log
        self._table = table
        self._is_validator_idle = is_validator_idle
        self._first_index = log.find_phase_index(position.item_number)
        self._requests: list[SummaryRequest] = []  # Of the current phase.
        self._merged_progress: Progress | None = None
        self._slowest = OpenMinimum(table, _get_progress_key)
        self._unsummarized = OpenMinimum(table, self._has_summary)
        for index in range(self._first_index + 1, log.last_phase_index + 1):
            self._repeat_phase(log.get_phase(index))
        self.progress = PhaseProgress(log.last_phase_index, self.confirmed_round)

    def check_progress(self, progress: Progress) -> None:
        """Raise if a split has run out of rows in a round for which it had an item before."""
        if progress.exhausted_sources and progress.phase_index <= self._log.last_phase_index:
            stop_round = self.progress.confirmed_round
            if progress.phase_index != self.progress.phase_index:
                stop_round = 0
                with suppress(ValueError):  # Its successor may be released, or not yet logged.
                    stop_round = self._log.get_phase(progress.phase_index + 1).phase.first_round
            if progress.ready_round < stop_round:
                raise TransformError(NONDETERMINISM_MESSAGE)

    def find_awaited_ownership(self) -> Ownership | None:
        return (self._unsummarized if self._request else self._slowest).find_lowest()

    def advance(self) -> None:
        """Pass on what the open ownerships have reported together."""
        if self.unlogged_phase or self.is_finished:
            return
        if not self._request:
            self._merge_progress()
        if not self.unlogged_phase:
            self.check_weight_queue()
        while (request := self._request) and self._is_validator_idle():
            if not ((last := self._unsummarized.find_lowest()) and self._has_summary(last)):
                break
            self.handle_event(0, self._merge_reports(request))
        if not self.unlogged_phase:
            stop_round = max(self.confirmed_round, self.progress.confirmed_round)
            self.progress = PhaseProgress(self._lineage_index, stop_round, self._request)

    def handle_segment(self) -> None:
        """The log has grown, by no other phase than `unlogged_phase`."""
        log, progress = self._log, self.progress
        if log.last_phase_index > progress.phase_index:
            self.unlogged_phase = None
            progress = PhaseProgress(log.last_phase_index, self.confirmed_round)
        # An owner that catches up need not wait for the logged rounds.
        stop_round = -(-log.find_stop_slot(log.head_item) // log.split_count)
        progress = replace(progress, confirmed_round=max(progress.confirmed_round, stop_round))
        self.progress = progress

    @property
    def _lineage_index(self) -> int:
        return self._first_index + self.phase_index

    def _find_free_round(self) -> int:
        return max(super()._find_free_round(), self.progress.confirmed_round)

    def _has_summary(self, ownership: Ownership) -> bool:
        summary, key = ownership.summary, (self._lineage_index, self._request)
        return summary is not None and (summary.phase_index, summary.request) == key

    def _merge_progress(self) -> None:
        if not (slowest := self._slowest.find_lowest()):
            return
        phase_index, ready_round, is_exhausted = key = _get_progress_key(slowest)
        if phase_index != self._lineage_index or ready_round < self.confirmed_round:
            return
        exhausted = {
            source_index
            for ownership in (self._table.open.values() if is_exhausted else ())
            if _get_progress_key(ownership) == key
            for source_index in ownership.progress.exhausted_sources
        }
        progress = Progress(self.phase_index, ready_round, tuple(sorted(exhausted)))
        if progress != self._merged_progress:
            self._merged_progress = progress
            self.handle_event(0, progress)

    def _merge_reports(self, request: SummaryRequest) -> SummaryReport:
        reports = [o.summary.summaries for o in self._table.open.values() if o.summary]
        merged = SummaryReport({})
        for index in request.source_indices:
            by_split = {i: s for report in reports for i, s in report.get(index, {}).items()}
            merged.summaries[index] = [by_split[split_id] for split_id in sorted(by_split)]
        return merged

    def _record_request(self, _worker: int, event: PlannerEvent) -> None:
        if isinstance(event, SummaryRequest):
            self._requests.append(event)
            self._unsummarized = OpenMinimum(self._table, self._has_summary)

    def _repeat_phase(self, logged: LoggedPhase) -> None:
        self.confirmed_round = logged.phase.first_round
        if not (logged.requests or self._settings.is_mixture):
            # The rules count steps from the last start of an epoch.
            self._rules.end_phase(self._schedule, self.confirmed_round * self.start.split_count)
        self._change_phase(Transition(logged.phase, logged.split_tables, logged.token_ranges))
        self.unlogged_phase = None

    def _change_phase(self, transition: Transition) -> None:
        super()._change_phase(transition)
        self.release_phases(self.phase_index)
        self.unlogged_phase = LoggedPhase(self._lineage_index, tuple(self._requests), *transition)
        self._requests = []
