"""One rank's side of the order: which positions to evaluate, and when a round is final."""

from collections import deque
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from exactstream.errors import TransformError
from exactstream.order.buffers import RowBuffer, SplitBuffer
from exactstream.order.divided_rows import DividedRows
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
from exactstream.order.ownership import get_owned_splits
from exactstream.order.packing import TokenBuffer
from exactstream.order.schedule import EMPTY_SLOT, create_schedule
from exactstream.order.shuffle import IntArray
from exactstream.order.splits import Ranges
from exactstream.order.state import (
    NONDETERMINISM_MESSAGE,
    JobSettings,
    JobState,
    TokenRanges,
    get_job_epoch,
)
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
        self.split_ids = get_owned_splits(state.split_count, rank, world_size)
        self.schedule = create_schedule(state.phase, state.split_count)
        self.ready_round = self.confirmed_round = state.slot // state.split_count
        self._settings = settings
        self._send_event = send_event
        self._start_slot = state.slot
        self._phase_index = 0
        self._progress: Progress | None = None
        self._unchecked_tails = set(self.schedule.tail_counts)
        self._summary_request: SummaryRequest | None = None
        fields = [(c.cursors, c.token_offsets, c.list_token_checksums()) for c in state.cursors]
        values = np.array([fields], np.int64)[:, :, : 3 if settings.packing else 2]
        self._cursors = CursorTable(self.ready_round, self.split_count, self.split_ids, values)
        self._unconfirmed_cursors: deque[CursorTable] = deque()
        # By source index and column of `split_ids`, for the splits with positions or slots.
        self.buffers: dict[int, dict[int, SplitBuffer]] = {}
        self._divided_rows: dict[int, DividedRows] = {}
        for index, table in enumerate(state.split_tables):
            self._add_buffers(index, table, state.token_ranges.get(index, {}))
            self._divided_rows[index] = DividedRows(self.buffers[index].values())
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
            or self._progress.exhausted_sources != ()
            or self.ready_round == self.schedule.stop_round
        )

    def get_required_round(self) -> int:
        """Return the `stop_round` that cutting one more step needs at least."""
        item_count = self.cutter.batch_size + self.cutter.lookahead_count
        missing_count = item_count - self.cutter.pending_item_count
        return self.assembled_round + max(0, -(-missing_count // self.split_count))

    def get_demands(self, stop_round: int) -> list[tuple[SplitBuffer, int]]:
        """Return how many more positions each split should evaluate to reach `stop_round`."""
        if self.is_finished:
            return []
        sources = self._get_sources(stop_round)
        demands, request = [], self._summary_request
        for index in self.schedule.shares:
            buffers, divided_rows = self.buffers[index], self._divided_rows[index]
            item_counts = (sources[:, list(buffers)] == index).sum(axis=0)
            needs_all_rows = index in self.schedule.tail_counts
            if request and index in request.source_indices:
                item_counts, needs_all_rows = np.maximum(item_counts, 1), request.needs_lengths
            for buffer, item_count in zip(buffers.values(), item_counts.tolist(), strict=True):
                if needs_all_rows or buffer.item_count < item_count:
                    count = divided_rows.get_scan_limit(buffer) - buffer.scan_index
                    if not needs_all_rows:
                        estimate = buffer.estimate_row_count(item_count)
                        count = min(count, estimate + min(buffer.consecutive_bad_count, 256))
                    if count:
                        demands.append((buffer, count))
        return demands

    def advance_rounds(self, stop_round: int) -> None:
        """Report how far the buffers reach, up to `stop_round`, and cut the final steps."""
        for divided_rows in self._divided_rows.values():
            divided_rows.copy_rows()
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

    def _add_buffers(self, index: int, table: list[Ranges], token_ranges: TokenRanges) -> None:
        """Give source `index` a buffer for each split that has ranges in `table`, or slots."""
        buffers, columns = self.buffers.get(index, {}), {c for c, r in enumerate(table) if r}
        if index in self.schedule.shares:
            has_slots = np.isin(self.split_ids, self.schedule.get_split_ids(index))
            columns.update(np.flatnonzero(has_slots).tolist())
        epoch, packing = self.schedule.phase.sources[index].epoch, self._settings.packing
        for column in columns - buffers.keys():
            ranges = table[column] if table else ()
            fields = self._cursors.values[-1, index, :, column].tolist()
            if packing:
                cursor, token_offset, checksum = fields
                bounds = token_ranges.get(self.split_ids.item(column), ())
                buffers[column] = TokenBuffer(
                    index, epoch, ranges, cursor, token_offset, checksum, packing, bounds
                )
            else:
                buffers[column] = RowBuffer(index, epoch, ranges, fields[0])
        self.buffers[index] = dict(sorted(buffers.items()))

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
        """Return whether every tail is evaluated, which comes before any progress."""
        indices = self._unchecked_tails
        if not all(b.is_scanned for index in indices for b in self.buffers[index].values()):
            return False
        tails = self.schedule.get_remaining_counts(self._start_slot) if indices else {}
        for index in indices:
            counts = tails[index][self.split_ids]
            if any(b.get_summary().tail_count != counts[c] for c, b in self.buffers[index].items()):
                raise TransformError(NONDETERMINISM_MESSAGE)
        indices.clear()
        return True

    def _report_progress(self, stop_round: int) -> None:
        if self._progress and self._progress.exhausted_sources:
            return
        sources = self._get_sources(stop_round)
        round_count = len(sources)
        short_buffers: list[SplitBuffer] = []  # Without an item for the first incomplete round.
        for index in self.schedule.shares:
            if index not in self.schedule.tail_counts:
                columns, buffers = list(self.buffers[index]), list(self.buffers[index].values())
                item_counts = np.array([buffer.item_count for buffer in buffers], np.int64)
                is_short = (sources[:, columns] == index).cumsum(axis=0) > item_counts
                short_rounds = np.flatnonzero(is_short.any(axis=1))
                if len(short_rounds) and short_rounds[0] <= round_count:
                    if short_rounds[0] < round_count:
                        round_count, short_buffers = int(short_rounds[0]), []
                    short_buffers += [buffers[i] for i in np.flatnonzero(is_short[round_count])]
        self.ready_round = self.assembled_round + round_count
        is_exhausted = all(buffer.is_scanned for buffer in short_buffers)
        exhausted = {buffer.source_index for buffer in short_buffers} if is_exhausted else ()
        progress = Progress(self._phase_index, self.ready_round, tuple(sorted(exhausted)))
        if progress != self._progress:
            self._progress = progress
            self._send_event(progress)

    def _get_independent_round(self) -> int:
        """Return the round before which no rebalance can change this rank's rows."""
        if self._settings.is_mixture or self._settings.packing:
            return 0
        phase = self.schedule.phase
        source, row_count = phase.sources[0], phase.sources[0].settings.row_count
        starts_inside_round = phase.first_item % self.split_count > 0
        if source.position_count < row_count or (
            starts_inside_round and self.confirmed_round <= phase.first_round
        ):
            return 0
        fixed_length = (row_count - self._settings.get_bad_row_limit(row_count)) // self.split_count
        stop_round = source.epoch_first_round + fixed_length
        if self.assembled_round >= stop_round:
            return 0
        good_counts = (buffer.count_good_rows(fixed_length) for buffer in self.buffers[0].values())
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
        buffers = {
            index: {column: b for column, b in self.buffers[index].items() if b.ranges}
            for index in request.source_indices
        }
        if request.round_index < self.assembled_round:
            summaries = {0: self._summarize_assembled_round(request.round_index, buffers[0])}
        elif all(
            buffer.is_scanned or (buffer.item_count and not request.needs_lengths)
            for source_buffers in buffers.values()
            for buffer in source_buffers.values()
        ):
            summaries = {
                index: [
                    _summarize_buffer(b, request.needs_lengths) for b in buffers[index].values()
                ]
                for index in buffers
            }
        else:
            return
        self._summary_request = None
        self._send_event(SummaryReport(summaries))

    def _summarize_assembled_round(
        self, round_index: int, buffers: dict[int, SplitBuffer]
    ) -> list[SplitSummary]:
        """Describe the start of a round that needed no confirmation, from the cursors around it."""
        table = self._unconfirmed_cursors[0]
        before, after = table.values[round_index - table.first_round :][:2, 0, 0].tolist()
        return [
            SplitSummary(after[c] - 1, buffer.count_bad_rows(after[c] - 1), 1, 0, before[c])
            for c, buffer in buffers.items()
        ]

    def _change_phase(self, change: PhaseChange) -> None:
        old_schedule, old_phase = self.schedule, self.schedule.phase
        phase = change.create_phase(old_phase)
        self._assemble_rounds(phase.first_round)
        self.schedule = create_schedule(phase, self.split_count)
        self._phase_index += 1
        self._progress = None
        self.ready_round = self.assembled_round
        self._unchecked_tails = set(change.token_ranges)
        values = self._cursors.values[-1:].copy()
        self._cursors = CursorTable(self.assembled_round, self.split_count, self.split_ids, values)
        for index, table in change.ranges.items():
            if phase.sources[index].pass_key != old_phase.sources[index].pass_key:
                self._end_pass(index)
            self._set_table(index, table, change.token_ranges.get(index))
        if self.schedule.shares != old_schedule.shares:
            for index in self.schedule.shares:
                self._add_buffers(index, [], {})
        epoch = get_job_epoch(self._settings, phase)
        if self.is_finished or epoch != get_job_epoch(self._settings, old_phase):
            self.cutter.end_epoch(epoch, self._cursors, self._phase_index)

    def _end_pass(self, source_index: int) -> None:
        slot = self.assembled_round * self.split_count
        for buffer in self.buffers.pop(source_index).values():
            self.cutter.add_bad_rows(slot, buffer.get_trailing_bad_rows())
        self._cursors.values[0, source_index] = 0

    def _set_table(self, index: int, table: list[Ranges], token_ranges: TokenRanges | None) -> None:
        """Apply a rebalance or, with `token_ranges`, a tail."""
        self._add_buffers(index, table, {})
        if token_ranges is None:
            for column, buffer in self.buffers[index].items():
                buffer.set_ranges(table[column])
            return
        for column, buffer in self.buffers[index].items():
            buffer.replace_tail(table[column], token_ranges.get(self.split_ids.item(column), ()))
        self._cursors.values[0, index, 1:] = 0
        self._divided_rows[index] = DividedRows(self.buffers[index].values())


def _summarize_buffer(buffer: SplitBuffer, needs_lengths: bool) -> SplitSummary:
    summary = buffer.get_summary()
    return replace(summary, row_lengths=buffer.list_row_lengths()) if needs_lengths else summary
