"""One rank's side of the order: which positions to evaluate, and when a round is final."""

from collections import deque
from collections.abc import Callable

import numpy as np

from exactstream.errors import TransformError
from exactstream.order.buffers import RowBuffer, SplitBuffer
from exactstream.order.events import (
    Confirmation,
    PhaseChange,
    PlannerEvent,
    Progress,
    SequencerEvent,
    SplitSummary,
    SummaryReport,
    SummaryRequest,
)
from exactstream.order.packing import TokenBuffer
from exactstream.order.schedule import EMPTY_SLOT, Schedule
from exactstream.order.shuffle import IntArray
from exactstream.order.splits import Ranges
from exactstream.order.state import NONDETERMINISM_MESSAGE, JobSettings, JobState, get_job_epoch
from exactstream.order.steps import StepBoundary, StepCutter
from exactstream.order.windows import CursorTable, assemble_window


class Sequencer:
    """Turns evaluated rows into one rank's steps.

    The caller repeats: evaluate what `get_demands` returns and pass it to `SplitBuffer.add_rows`,
    call `advance_rounds`, and take `cutter.steps`. It relays events to and from the `Planner` in
    order. The steps do not depend on the timing or on the `stop_round` of those calls.
    """

    def __init__(
        self,
        settings: JobSettings,
        state: JobState,
        rank: int,
        world_size: int,
        send_event: Callable[[SequencerEvent], None],
    ) -> None:
        """`state` holds the splits of `rank` only."""
        self.split_count = state.split_count
        self.split_ids = np.arange(rank, state.split_count, world_size)
        self.schedule = Schedule(state.phase, state.split_count)
        self.ready_round = self.confirmed_round = state.slot // state.split_count
        self._settings = settings
        self._send_event = send_event
        self._start_slot = state.slot
        self._phase_index = 0
        self._progress: Progress | None = None
        self._are_tails_checked = False
        self._summary_request: SummaryRequest | None = None
        fields = [(c.cursors, c.token_offsets, c.list_token_checksums()) for c in state.cursors]
        values = np.array([fields], np.int64)[:, :, : 3 if settings.packing else 2]
        self._cursors = CursorTable(self.ready_round, self.split_count, self.split_ids, values)
        self._unconfirmed_cursors: deque[CursorTable] = deque()
        self.buffers = {
            index: self._create_buffers(index, state.split_tables[index])
            for index in self.schedule.shares
        }
        epoch = get_job_epoch(settings, state.phase)
        self.start = StepBoundary(state.step, epoch, state.slot, self._cursors, 0)
        self.cutter = StepCutter(settings, world_size, self.start)

    @property
    def is_finished(self) -> bool:
        return not self.schedule.shares

    @property
    def assembled_round(self) -> int:
        return self._cursors.stop_round

    @property
    def is_waiting_for_planner(self) -> bool:
        return self._progress is not None and (
            self.assembled_round < self.ready_round
            or self._progress.exhausted_source is not None
            or self.ready_round == self.schedule.stop_round
        )

    def get_required_round(self) -> int:
        """Return the `stop_round` that cutting one more step needs at least."""
        item_count = self._settings.global_batch_size + self.cutter.lookahead_count
        missing_count = item_count - self.cutter.pending_item_count
        return self.assembled_round + max(0, -(-missing_count // self.split_count))

    def get_demands(self, stop_round: int) -> list[tuple[SplitBuffer, int]]:
        """Return how many more positions each split should evaluate to reach `stop_round`."""
        if self.is_finished:
            return []
        sources = self._get_sources(stop_round)
        demands = []
        for index, buffers in self.buffers.items():
            if index in self.schedule.tail_counts:
                demands += [(b, b.length - b.scan_index) for b in buffers if not b.is_scanned]
                continue
            item_counts = (sources == index).sum(axis=0)
            if self._summary_request and self._summary_request.source_index == index:
                item_counts = np.maximum(item_counts, 1)
            for buffer, item_count in zip(buffers, item_counts.tolist(), strict=True):
                if buffer.item_count < item_count and buffer.scan_index < buffer.length:
                    count = buffer.estimate_row_count(item_count)
                    count += min(buffer.consecutive_bad_count, 256)
                    demands.append((buffer, min(count, buffer.length - buffer.scan_index)))
        return demands

    def advance_rounds(self, stop_round: int) -> None:
        """Report how far the buffers reach, up to `stop_round`, and cut the final steps."""
        if self.is_finished or not self._check_tails():
            return
        self._report_progress(max(stop_round, self.ready_round))
        self._assemble_rounds(
            min(self.ready_round, max(self.confirmed_round, self._get_independent_round()))
        )
        self._answer_summary_request()

    def handle_event(self, event: PlannerEvent) -> None:
        if isinstance(event, Confirmation):
            self._confirm_rounds(event.confirmed_round)
        elif isinstance(event, SummaryRequest):
            self._confirm_rounds(event.round_index)
            self._summary_request = event
        elif isinstance(event, PhaseChange):
            self._confirm_rounds(event.phase.first_round)
            self._change_phase(event)

    def _create_buffers(self, source_index: int, table: list[Ranges]) -> list[SplitBuffer]:
        epoch, packing = self.schedule.phase.sources[source_index].epoch, self._settings.packing
        columns = self._cursors.values[-1, source_index].T.tolist()
        return [
            TokenBuffer(source_index, epoch, ranges, column[0], column[1], column[2], packing)
            if packing
            else RowBuffer(source_index, epoch, ranges, column[0])
            for ranges, column in zip(table, columns, strict=True)
        ]

    def _get_sources(self, stop_round: int) -> IntArray:
        """Return the schedule of the rank's slots from `assembled_round` on."""
        start_round = self.assembled_round
        if self.schedule.stop_round is not None:
            stop_round = min(stop_round, self.schedule.stop_round)
        stop_round = max(start_round, stop_round)
        sources = self.schedule.get_sources(start_round, stop_round, self.split_ids)
        if (consumed_count := self._start_slot - start_round * self.split_count) > 0:
            sources[:1, self.split_ids < consumed_count] = EMPTY_SLOT
        return sources

    def _check_tails(self) -> bool:
        """Return whether every tail is evaluated, which a run that resumes in one does first."""
        if self._phase_index > 0 or self._are_tails_checked:
            return True
        tails = self.schedule.tail_counts
        if not all(buffer.is_scanned for index in tails for buffer in self.buffers[index]):
            return False
        for index, counts in self.schedule.get_remaining_counts(self._start_slot).items():
            found_counts = [buffer.get_summary().tail_count for buffer in self.buffers[index]]
            if found_counts != counts[self.split_ids].tolist():
                raise TransformError(NONDETERMINISM_MESSAGE)
        self._are_tails_checked = True
        return True

    def _report_progress(self, stop_round: int) -> None:
        if self._progress and self._progress.exhausted_source is not None:
            return
        sources = self._get_sources(stop_round)
        round_count = len(sources)
        short_buffers: list[SplitBuffer] = []  # Without an item for the first incomplete round.
        for index, buffers in self.buffers.items():
            if index not in self.schedule.tail_counts:
                item_counts = np.array([buffer.item_count for buffer in buffers], np.int64)
                is_short = (sources == index).cumsum(axis=0) > item_counts
                short_rounds = np.flatnonzero(is_short.any(axis=1))
                if len(short_rounds) and short_rounds[0] <= round_count:
                    if short_rounds[0] < round_count:
                        round_count, short_buffers = int(short_rounds[0]), []
                    short_buffers += [buffers[i] for i in np.flatnonzero(is_short[round_count])]
        self.ready_round = self.assembled_round + round_count
        is_exhausted = short_buffers and all(buffer.is_scanned for buffer in short_buffers)
        exhausted_source = short_buffers[0].source_index if is_exhausted else None
        progress = Progress(self._phase_index, self.ready_round, exhausted_source)
        if progress != self._progress:
            self._progress = progress
            self._send_event(progress)

    def _get_independent_round(self) -> int:
        """Return the round before which no rebalance can change this rank's rows."""
        if self._settings.is_mixture or self._settings.packing:
            return 0
        source = self.schedule.phase.sources[0]
        row_count = source.settings.row_count
        fixed_length = (row_count - self._settings.get_bad_row_limit(row_count)) // self.split_count
        stop_round = source.epoch_first_round + fixed_length
        if self.assembled_round >= stop_round:
            return 0
        good_counts = (buffer.count_good_rows(fixed_length) for buffer in self.buffers[0])
        return min(stop_round, self.assembled_round + min(good_counts, default=fixed_length))

    def _assemble_rounds(self, stop_round: int) -> None:
        if stop_round <= self.assembled_round:
            return
        start_slot = max(self._start_slot, self.assembled_round * self.split_count)
        window = assemble_window(self._cursors, self._get_sources(stop_round), self.buffers)
        self._cursors = window.cursor_table
        if stop_round > self.confirmed_round:
            self._unconfirmed_cursors.append(window.cursor_table)
        occupied_slots = self.schedule.get_occupied_slots(start_slot, stop_round)
        self.cutter.add_window(window, self.schedule.phase, occupied_slots)

    def _confirm_rounds(self, stop_round: int) -> None:
        self.confirmed_round = stop_round
        while self._unconfirmed_cursors and self._unconfirmed_cursors[0].stop_round <= stop_round:
            self._unconfirmed_cursors.popleft()

    def _answer_summary_request(self) -> None:
        if (request := self._summary_request) is None:
            return
        buffers = self.buffers[request.source_index]
        if request.round_index < self.assembled_round:
            table = self._unconfirmed_cursors[0]
            good_indices = table.values[request.round_index - table.first_round + 1, 0, 0] - 1
            summaries = [
                SplitSummary(index, buffer.count_bad_rows(index), 1)
                for buffer, index in zip(buffers, good_indices.tolist(), strict=True)
            ]
        elif all(buffer.item_count or buffer.is_scanned for buffer in buffers):
            summaries = [buffer.get_summary() for buffer in buffers]
        else:
            return
        self._summary_request = None
        self._send_event(SummaryReport(summaries))

    def _change_phase(self, change: PhaseChange) -> None:
        old_phase, phase = self.schedule.phase, change.phase
        self._assemble_rounds(phase.first_round)
        self.schedule = Schedule(phase, self.split_count)
        self._phase_index += 1
        self._progress = None
        self.ready_round = self.assembled_round
        for index, table in change.ranges.items():
            if phase.sources[index].epoch == old_phase.sources[index].epoch:
                for buffer, ranges in zip(self.buffers[index], table, strict=True):
                    buffer.set_ranges(ranges)
            else:
                self._start_source_epoch(index, table)
        self.buffers = {index: self.buffers[index] for index in self.schedule.shares}
        epoch = get_job_epoch(self._settings, phase)
        if self.is_finished or epoch != get_job_epoch(self._settings, old_phase):
            self.cutter.end_epoch(epoch, self._cursors, self._phase_index)

    def _start_source_epoch(self, source_index: int, table: list[Ranges]) -> None:
        first_round = self.assembled_round
        for buffer in self.buffers[source_index]:
            self.cutter.add_bad_rows(first_round * self.split_count, buffer.get_trailing_bad_rows())
        values = self._cursors.values[-1:].copy()
        values[0, source_index] = 0
        self._cursors = CursorTable(first_round, self.split_count, self.split_ids, values)
        self.buffers[source_index] = self._create_buffers(source_index, table)
