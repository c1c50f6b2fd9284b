"""Takes one pipeline through the logged phases, at its own speed."""

from collections.abc import Callable

from exactstream.elastic.messages import Grant, PhaseEnd, PhaseProgress, PhaseSummary
from exactstream.errors import TransformError
from exactstream.order.events import (
    Confirmation,
    PlannerEvent,
    Progress,
    SummaryReport,
    SummaryRequest,
)
from exactstream.order.splits import Ranges
from exactstream.order.state import NONDETERMINISM_MESSAGE


class PhaseFollower:
    """Sends a `Sequencer` the events that it would have received as a rank of the `Planner`.

    The sequencer may be many phases behind. It gets a request or a change once it is ready for that
    round. Logged requests are repeated, because answering them evaluates the last rows of a pass.

    Attributes:
        last_phase_index: That of the newest known phase, in the lineage.
        is_overridden: Whether new weights precede a round that an earlier leader has confirmed.
        progress: The pipeline's last, with the lineage's phase index.
    """

    def __init__(self, grant: Grant, send_event: Callable[[PlannerEvent], None]) -> None:
        self.last_phase_index = self._phase_index = self._first_index = grant.phase_index
        self.progress: Progress | None = None
        self.is_overridden = False
        self._live_weights = grant.state.phase.live_weights
        self._send_event = send_event
        self._split_ids = grant.split_ids
        self._tables: dict[int, list[Ranges]] = dict(enumerate(grant.state.split_tables))
        self._confirmed_round = grant.state.slot // grant.state.split_count
        self._ends: dict[int, PhaseEnd] = {}
        self._planner = PhaseProgress(-1, 0)
        self._awaited_request: SummaryRequest | None = None  # The leader lacks its answer.
        self._running_request: SummaryRequest | None = None
        self._answers: dict[SummaryRequest, PhaseSummary] = {}  # Of the pipeline's phase.

    def add_phase_end(self, end: PhaseEnd) -> None:
        if end.phase_index == self.last_phase_index + 1:
            self.last_phase_index = end.phase_index
            self._ends[end.phase_index - 1] = end

    def set_planner_progress(self, progress: PhaseProgress) -> None:
        self._planner, self._awaited_request = progress, progress.request

    def record_progress(self, progress: Progress) -> Progress:
        phase_index = self._first_index + progress.phase_index
        self.progress = Progress(phase_index, progress.ready_round, progress.exhausted_sources)
        return self.progress

    def record_summaries(self, report: SummaryReport) -> None:
        request, self._running_request, summaries = self._running_request, None, {}
        assert request
        for index, values in report.summaries.items():
            pairs = zip(self._split_ids, self._tables[index], strict=True)
            summaries[index] = dict(zip((i for i, ranges in pairs if ranges), values, strict=True))
        self._answers[request] = PhaseSummary(self._phase_index, request, summaries)

    def advance(self, *, answers_planner: bool) -> PhaseSummary | None:
        """Send the events that are due. Return the answer to the planner's request, once.

        Raises:
            TransformError: The phase ends before a round that an earlier leader has confirmed, or
                a split runs out of rows before such a round.
        """
        while not self._running_request and (end := self._ends.get(self._phase_index)):
            phase = end.change.phase
            is_passed = phase.first_round < self._confirmed_round
            self.is_overridden = is_passed and phase.live_weights != self._live_weights
            if self.is_overridden or not (
                self._advance_to_round(phase.first_round) and self._request_summaries(*end.requests)
            ):
                return None
            self._live_weights = phase.live_weights
            del self._ends[self._phase_index]
            self._phase_index += 1
            self._tables |= end.change.ranges
            self._answers.clear()
            self._send_event(end.change)
        if self._running_request or self._planner.phase_index != self._phase_index:
            return None
        request = self._awaited_request if answers_planner else None
        if not request:
            self._confirm_rounds(self._planner.confirmed_round)
        elif self._advance_to_round(request.round_index) and self._request_summaries(request):
            self._awaited_request = None
            return self._answers[request]
        return None

    def _confirm_rounds(self, stop_round: int) -> None:
        progress = self.progress or Progress(-1, 0)
        is_exhausted = progress.phase_index == self._phase_index and progress.exhausted_sources
        if is_exhausted and progress.ready_round < stop_round:
            raise TransformError(NONDETERMINISM_MESSAGE)
        if stop_round > self._confirmed_round:
            self._confirmed_round = stop_round
            self._send_event(Confirmation(stop_round))

    def _advance_to_round(self, round_index: int) -> bool:
        """Confirm the phase's rounds before `round_index`. Return whether all of them are ready."""
        if round_index < self._confirmed_round:
            raise TransformError(NONDETERMINISM_MESSAGE)
        self._confirm_rounds(round_index)
        progress = self.progress or Progress(-1, 0)
        return progress.phase_index == self._phase_index and progress.ready_round >= round_index

    def _request_summaries(self, *requests: SummaryRequest) -> bool:
        """Send the first of `requests` that has no answer. Return whether all have one."""
        self._running_request = next((r for r in requests if r not in self._answers), None)
        if self._running_request:
            self._send_event(self._running_request)
        return not self._running_request
