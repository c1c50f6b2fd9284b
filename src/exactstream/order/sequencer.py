"""One rank's side of the order: which positions need results, and when a round is final."""

import sys
from bisect import bisect_left
from collections import deque
from collections.abc import Callable, Collection, Iterable, Sequence

import numpy as np
from msgspec.structs import replace

from exactstream.errors import TransformError
from exactstream.order.buffers import ResultBuffer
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
from exactstream.order.item_changes import ItemRecorder
from exactstream.order.packing.best_fit_buffer import BestFitBuffer
from exactstream.order.packing.token_buffer import TokenBuffer
from exactstream.order.queues import BAD_ROW_COUNT, CURSOR, QueueTable, restart_cursors
from exactstream.order.ragged import EMPTY_INTEGERS
from exactstream.order.schedule import create_schedule
from exactstream.order.settings import JobSettings, Partition
from exactstream.order.shuffle import IntArray
from exactstream.order.slots import SlotTable
from exactstream.order.splits import Ranges
from exactstream.order.state import (
    NONDETERMINISM_MESSAGE,
    JobState,
    TokenRanges,
    get_job_epoch,
    needs_lookahead,
    selects_rows,
)
from exactstream.order.steps import AssembledRounds, CursorChanges, StepBoundary, StepBuilder
from exactstream.order.withheld import WithheldRowTable


class Sequencer:
    """Turns row results into one rank's steps. It has no threads and does no I/O.

    The caller repeats: pass the results for `get_demands` to `buffer.add_rows`, call
    `advance_rounds`, and take `builder.steps`. It relays events to and from the `Planner` in
    order. The steps do not depend on the timing or on the `stop_slot` of those calls.

    Attributes:
        ready_round: This rank has an item for each of its slots before this round.
        confirmed_round: All ranks have, according to the planner.
        assembled_round: The items before this round have left `buffer` for `builder`.
        source_epochs: The current epoch of each source.
        is_waiting_for_partition: Whether only another `advance_rounds` can notice its publication.
    """

    def __init__(
        self,
        settings: JobSettings,
        state: JobState,
        split_ids: Sequence[int],
        send_event: Callable[[SequencerEvent], None],
        world_size: int = 1,
        recorder: ItemRecorder | None = None,
        *,
        has_fixed_rounds: bool = True,
        poll_partition: Callable[[int, int], Partition | None] = lambda *_: None,
    ) -> None:
        """`state` holds the ascending `split_ids` only. `world_size` decides `Step.is_even`.

        `has_fixed_rounds` needs a planner that knows of all bad rows. See `_count_fixed_rounds`.
        `poll_partition` takes a source's index and a partition's number, and must not block.
        """
        sources = state.phase.sources
        self.split_count = state.split_count
        self.split_ids = np.array(split_ids, np.int64)
        self.source_names = tuple(source.settings.name for source in sources)
        self.source_epochs = np.array([source.epoch for source in sources], np.int64)
        self.schedule = create_schedule(state.phase, state.split_count)
        self.ready_round = state.slot // state.split_count
        self.confirmed_round = self.assembled_round = self.ready_round
        self.queues = QueueTable(len(sources), len(self.split_ids))
        self._start_state = state
        arguments = (self.queues, len(sources), self._select_withheld_rows())
        packing = settings.packing
        buffer_type = BestFitBuffer if selects_rows(settings, state.phase) else TokenBuffer
        self.buffer = buffer_type(*arguments, packing) if packing else ResultBuffer(*arguments)
        self._settings = settings
        self._send_event = send_event
        self._poll_partition, self.is_waiting_for_partition = poll_partition, False
        self._start_slot = self._partial_slot = state.slot
        self._partial_changes: CursorChanges | None = None  # Of the slots before `_partial_slot`.
        # Bounds the rows of an epoch that are skipped without being bad, if there is no filter.
        self._max_skipped_count = sum(state.filtered_row_counts.values()) + sum(
            excluded.max_row_count for excluded in state.exclusions.values()
        )
        self._max_skipped_count += sum(steps.row_count for steps in state.omitted_steps)
        if any(s.exclusion_key and s.name not in state.exclusions for s in settings.sources):
            self._max_skipped_count = sys.maxsize  # Only a commit log puts exclusions in the state.
        if not has_fixed_rounds:
            self._max_skipped_count = sys.maxsize
        self._phase_index = 0
        self._progress: Progress | None = None
        self._summary_request: SummaryRequest | None = None
        self._summarized_ids = EMPTY_INTEGERS  # The queues of that request's sources.
        self._unconfirmed_changes: deque[tuple[int, CursorChanges]] = deque()  # With stop rounds.
        self._columns = np.full(state.split_count, -1)  # By split ID.
        self._columns[self.split_ids] = np.arange(len(self.split_ids))
        for index, (table, saved) in enumerate(zip(state.split_tables, state.cursors, strict=True)):
            queue_ids, columns = self._set_table(index, table)
            self._set_token_ranges(index, state.token_ranges.get(index, {}))
            for field, values in enumerate(saved.list_columns()):
                self.queues.cursors[queue_ids, field] = [values[column] for column in columns]
        self._start_phase(self.schedule.tail_counts)
        epoch, cursors = get_job_epoch(settings, state.phase), self.queues.create_snapshot()
        item_number = recorder.stop_item if recorder else 0
        self.start = StepBoundary(
            state.step, epoch, state.slot, cursors, 0, item_number=item_number
        )
        self._recorder, finish_step = recorder, recorder.finish_step if recorder else None
        self.builder = StepBuilder(
            settings, self.source_names, state, world_size, self.start, finish_step
        )

    @property
    def is_finished(self) -> bool:
        return not self.schedule.shares

    @property
    def assembled_slot(self) -> int:
        return max(self._partial_slot, self.assembled_round * self.split_count)

    @property
    def is_waiting_for_planner(self) -> bool:
        return (
            self._progress is not None
            and not self.is_waiting_for_partition
            and (self.assembled_round < self.ready_round or self.is_phase_complete)
        )

    @property
    def is_phase_complete(self) -> bool:
        """Whether `ready_round` cannot advance before the next phase."""
        return self._progress is not None and (
            self._progress.exhausted_sources != () or self.ready_round == self.schedule.stop_round
        )

    @property
    def is_round_independent(self) -> bool:
        """Whether the next round needs no confirmation, and so can be assembled in parts."""
        return self._get_independent_round() > self.assembled_round

    def get_required_slot(self, *, is_rounded: bool = True) -> int:
        """Return the `stop_slot` that building one more step needs, by default in whole rounds."""
        missing_count = self.builder.count_missing_items(self._get_min_remaining_item_count())
        stop_slot = self.assembled_slot + max(0, missing_count)
        return stop_slot + -stop_slot % self.split_count * is_rounded

    def count_unconfirmed_slots(self) -> int:
        """Count the ready slots that need no further row from this rank to be confirmed."""
        if self._summary_request or len(self._unchecked_ids):
            return 0
        return max(0, self.ready_round * self.split_count - self.assembled_slot)

    def get_demands(self, stop_slot: int) -> IntArray:
        """Return how many more results each queue needs to fill its slots before `stop_slot`.

        The counts are estimates, since rows can be bad and have any number of tokens. They also
        cover what tails and the planner's summary request need.
        """
        if self.is_finished:
            return np.zeros(len(self.queues), np.int64)
        item_counts = self._slots.count_items(self._slots.get_assignments(stop_slot).queue_ids)
        if request := self._summary_request:
            item_counts[self._summarized_ids] = np.maximum(item_counts[self._summarized_ids], 1)
        item_counts += self._lookahead_counts * (item_counts > 0)
        remaining_counts = self._count_remaining_positions()
        demands = np.minimum(self.buffer.estimate_missing_rows(item_counts), remaining_counts)
        if len(self._unchecked_ids):
            demands[self._unchecked_ids] = remaining_counts[self._unchecked_ids]
        if request and request.needs_lengths:
            demands[self._summarized_ids] = remaining_counts[self._summarized_ids]
        return demands

    def can_change_phase(self, change: PhaseChange) -> bool:
        """Return whether all rounds that precede `change` have their results."""
        return self._progress is not None and self.ready_round >= change.phase.first_round

    def list_changed_sources(self, change: PhaseChange) -> Collection[int]:
        """Return the sources whose positions or results `change` can replace."""
        is_partial = change.phase.deferred_skips == self.schedule.phase.deferred_skips
        return change.ranges.keys() if is_partial else range(len(self.source_names))

    def list_next_positions(self, demands: IntArray) -> tuple[IntArray, IntArray, IntArray]:
        """Return the queues with a demand, those demands, and the positions that they refer to."""
        queue_ids = demands.nonzero()[0]
        counts, indices = demands[queue_ids], self.buffer.get_stop_indices()[queue_ids]
        return queue_ids, counts, self.queues.list_positions(queue_ids, indices, counts)

    def advance_rounds(self, stop_slot: int) -> None:
        """Report how far the results reach, up to `stop_slot`, and build the final steps.

        Raises:
            TransformError: A tail has another number of items than the planner expects.
        """
        if self.is_finished or not self._check_tails():
            return
        self._report_progress(max(stop_slot // self.split_count, self.ready_round))
        if self.ready_round > self.assembled_round:
            stop_round = self.confirmed_round
            if stop_round < self.ready_round:
                stop_round = max(stop_round, self._get_independent_round())
            self._assemble_rounds(min(self.ready_round, stop_round))
        self._answer_summary_request()

    def assemble_partial_round(self) -> None:
        """Build the steps that precede the first missing item of an independent round."""
        if self.is_finished or self._unchecked_tails or not self.is_round_independent:
            return
        stop_round = self.assembled_round + 1
        slots, queue_ids, item_numbers = self._slots.get_assignments(stop_round * self.split_count)
        missing_slots = slots[item_numbers >= self._count_items()[queue_ids]]
        if len(missing_slots) and missing_slots[0] > self.assembled_slot:
            self._assemble_rounds(stop_round, missing_slots.item(0))

    def handle_event(self, event: PlannerEvent) -> IntArray:
        """Apply an event. Return the queues whose positions from the cursor on it replaced."""
        if isinstance(event, Confirmation):
            self._confirm_rounds(event.confirmed_round)
        elif isinstance(event, SummaryRequest):
            self._confirm_rounds(event.round_index)
            self._summary_request = event
            self._summarized_ids = self._list_queue_ids(event.source_indices)
        elif isinstance(event, PhaseChange):
            self._confirm_rounds(event.phase.first_round)
            return self._change_phase(event)
        return EMPTY_INTEGERS

    def _select_withheld_rows(self) -> WithheldRowTable:
        state = self._start_state
        deferred_steps = {skip.withheld_step for skip in self.schedule.phase.deferred_skips}
        rows = tuple(r for r in state.withheld_rows if r.withheld_step not in deferred_steps)
        return WithheldRowTable(replace(state, withheld_rows=rows), self.source_epochs)

    def _count_remaining_positions(self) -> IntArray:
        return self.queues.lengths - self.buffer.get_stop_indices()

    def _list_queue_ids(self, source_indices: Iterable[int]) -> IntArray:
        parts = [self.queues.list_queues(index)[0] for index in source_indices]
        return np.concatenate([EMPTY_INTEGERS, *parts])

    def _add_slot_queues(self, index: int) -> None:
        """Give a source a queue in each owned split in which it can have slots."""
        if index in self.schedule.shares:
            columns = self._columns[self.schedule.get_split_ids(index)]
            self.queues.add_queues(index, columns[columns >= 0])
        self.buffer.add_queues()

    def _set_table(self, index: int, table: list[Ranges]) -> tuple[IntArray, list[int]]:
        """Give a source's queues the ranges in `table`, and return their IDs and columns."""
        self.queues.add_queues(index, np.fromiter(map(len, table), np.int64).nonzero()[0])
        self._add_slot_queues(index)
        queue_ids, columns = self.queues.list_queues(index)
        self.queues.set_ranges(queue_ids, [table[column] for column in columns.tolist()])
        return queue_ids, columns.tolist()

    def _set_token_ranges(self, index: int, token_ranges: TokenRanges) -> None:
        queue_ids = self.queues.find_queue_ids(index, self._columns[list(token_ranges)]).tolist()
        ranges = dict(zip(queue_ids, token_ranges.values(), strict=True))
        self.buffer.token_ranges.set_ranges(index, ranges)

    def _start_phase(self, new_tails: Iterable[int]) -> None:
        schedule, start_slot = self.schedule, self.assembled_slot
        self._slots = SlotTable(schedule, self.queues, self.split_ids, self.split_count, start_slot)
        self._unchecked_tails = [index for index in new_tails if index in schedule.tail_counts]
        self._unchecked_ids = self._list_queue_ids(self._unchecked_tails)
        # A tail's last sequence counts as an item although it is incomplete.
        padding_counts = np.zeros(len(self.source_names), np.int64)
        padding_counts[list(schedule.tail_counts)] = self.buffer.item_length - 1
        self._padding_counts = padding_counts[self.queues.source_indices]
        indices = [i for i in schedule.shares if needs_lookahead(self._settings, schedule.phase, i)]
        self._lookahead_counts = np.isin(self.queues.source_indices, indices).astype(np.int64)
        sources = [schedule.phase.sources[index] for index in schedule.shares]
        self._has_later_pass = (
            self._settings.is_mixture
            and schedule.phase.stop_item is None
            and not self.buffer.withheld_rows
            and any((s.settings.epoch_count or s.epoch + 2) >= s.epoch + 2 for s in sources)
            and not any(source.settings.ends_job for source in sources)
        )

    def _check_tails(self) -> bool:
        """Return whether every row of each tail has a result, which precedes any progress."""
        if not self._unchecked_tails:
            return True
        if self._count_remaining_positions()[self._unchecked_ids].any():
            return False
        expected_counts = self.schedule.get_remaining_counts(self._start_slot)
        item_counts = self._count_items()
        for index in self._unchecked_tails:
            queue_ids, columns = self.queues.list_queues(index)
            if (item_counts[queue_ids] != expected_counts[index][self.split_ids[columns]]).any():
                raise TransformError(NONDETERMINISM_MESSAGE)
        self._unchecked_tails, self._unchecked_ids = [], EMPTY_INTEGERS
        return True

    def _count_items(self) -> IntArray:
        unit_counts = self.buffer.count_units() - self._lookahead_counts
        if self._settings.packing is None:
            return unit_counts
        return (unit_counts + self._padding_counts) // self.buffer.item_length

    def _report_progress(self, stop_round: int) -> None:
        if self._progress and (self._progress.exhausted_sources or stop_round == self.ready_round):
            return
        if self.schedule.stop_round is not None:
            stop_round = max(self.assembled_round, min(stop_round, self.schedule.stop_round))
        slots, queue_ids, item_numbers = self._slots.get_assignments(stop_round * self.split_count)
        is_missing, exhausted_sources = item_numbers >= self._count_items()[queue_ids], ()
        if is_missing.any():
            stop_round = slots.item(is_missing.argmax()) // self.split_count
            count = slots.searchsorted((stop_round + 1) * self.split_count)
            short_ids = queue_ids[:count][is_missing[:count]]
            if not self._count_remaining_positions()[short_ids].any():
                exhausted_sources = tuple(np.unique(self.queues.source_indices[short_ids]).tolist())
        self.ready_round = stop_round
        progress = Progress(self._phase_index, stop_round, exhausted_sources)
        if progress != self._progress:
            self._progress = progress
            self._send_event(progress)

    def _count_fixed_rounds(self) -> int:
        """Count the rounds that the epoch has unless it exceeds its limit of bad rows."""
        phase = self.schedule.phase
        if self._settings.is_mixture or self._settings.packing or self.is_finished:
            return 0
        source = phase.sources[0]
        row_count = source.settings.row_count
        has_unused_slots = phase.order_version == 1 and source.is_remixed
        if source.position_count < row_count or source.settings.has_filter or has_unused_slots:
            return 0
        if source.settings.partitions and not source.epoch:  # Its limit grows.
            return 0
        skipped_count = self._settings.get_bad_row_limit(row_count) + self._max_skipped_count
        return max(0, row_count - skipped_count) // self.split_count

    def _get_min_remaining_item_count(self) -> int:
        """Return a lower bound, equal on all ranks, of the epoch's items not yet assembled."""
        if self._has_later_pass and not self._settings.drop_last:
            return sys.maxsize  # No step of this phase can be the last.
        stop_round = self.schedule.phase.sources[0].epoch_first_round + self._count_fixed_rounds()
        return max(0, stop_round * self.split_count - self.assembled_slot)

    def _get_independent_round(self) -> int:
        """Return the round before which no rebalance can change this rank's rows."""
        phase, round_count = self.schedule.phase, self._count_fixed_rounds()
        stop_round = phase.sources[0].epoch_first_round + round_count
        # `_summarize_assembled_round` needs a round that has an item of every split.
        has_partial_round = phase.stop_item is not None or (
            phase.first_item % self.split_count > 0 and self.confirmed_round <= phase.first_round
        )
        if self.assembled_round >= stop_round or has_partial_round:
            return 0
        used_counts = self.buffer.get_stop_indices() - self.buffer.count_units()
        return min(stop_round, self.assembled_round + round_count - int(used_counts.max(initial=0)))

    def _assemble_rounds(self, stop_round: int, partial_slot: int | None = None) -> None:
        """With `partial_slot`, stop before that slot of the one round."""
        if stop_round <= self.assembled_round:
            return
        occupied_slots = self.schedule.get_occupied_slots(self.assembled_slot, stop_round)
        if partial_slot is not None:
            occupied_slots = occupied_slots[: bisect_left(occupied_slots, partial_slot)]
        stop_slot = int(occupied_slots[-1]) + 1 if len(occupied_slots) else 0
        slots, queue_ids, item_numbers = self._slots.take_assignments(stop_slot)
        start = self.queues.create_snapshot()
        taken = self.buffer.take_items(queue_ids, item_numbers)
        sources = self.queues.source_indices[queue_ids]
        ids = [taken.row_ids, slots % self.split_count, sources, self.source_epochs[sources]]
        changes = CursorChanges(start, slots, queue_ids, taken.cursors)
        merged = self._partial_changes.append_changes(changes) if self._partial_changes else changes
        if partial_slot is None:
            self.assembled_round, self._partial_changes = stop_round, None
            if stop_round > self.confirmed_round:
                self._unconfirmed_changes.append((stop_round, merged))
        else:
            self._partial_slot, self._partial_changes = partial_slot, merged
        self.builder.add_bad_rows((slots.item(index), row) for index, row in taken.bad_rows)
        if len(indices := taken.filtered_item_indices):
            self.builder.add_filtered_rows(slots[indices], sources[indices])
        rounds = AssembledRounds(taken.items, np.array(ids), changes, occupied_slots)
        if self._recorder:
            self._recorder.add_items(rounds, taken.bad_rows, indices)
        self.builder.add_rounds(rounds)
        self.builder.build_steps(self._get_min_remaining_item_count())

    def _confirm_rounds(self, stop_round: int) -> None:
        self.confirmed_round = stop_round
        while self._unconfirmed_changes and self._unconfirmed_changes[0][0] <= stop_round:
            self._unconfirmed_changes.popleft()

    def _answer_summary_request(self) -> None:
        if (request := self._summary_request) is None:
            return
        partitions = self._poll_partitions(request)
        self.is_waiting_for_partition = None in partitions.values()
        if self.is_waiting_for_partition:
            return
        queue_ids = self._summarized_ids[self.queues.lengths[self._summarized_ids] > 0]
        if request.round_index < self.assembled_round:
            changes = self._unconfirmed_changes[0][1]
            summaries = self._summarize_assembled_round(changes, request.round_index, queue_ids)
        else:
            is_known = self._count_remaining_positions() == 0
            if not request.needs_lengths:
                required_counts = self.buffer.item_length + self._lookahead_counts
                is_known |= self.buffer.count_units() >= required_counts
            if not is_known[queue_ids].all():
                return
            summaries = self.buffer.summarize_queues(
                queue_ids, request.needs_lengths, self._lookahead_counts[queue_ids]
            )
            if partial := self._partial_changes:
                assembled = self._summarize_assembled_round(partial, request.round_index, queue_ids)
                for offset in np.flatnonzero(np.isin(queue_ids, partial.queue_ids)):
                    summaries[offset] = assembled[offset]
        report = SummaryReport({index: [] for index in request.source_indices})
        sources = self.queues.source_indices[queue_ids].tolist()
        for index, summary in zip(sources, summaries, strict=True):
            partition = partitions.get(index)
            report.summaries[index].append(
                replace(summary, next_partition=partition) if partition else summary
            )
        self._summary_request = None
        self._send_event(report)

    def _poll_partitions(self, request: SummaryRequest) -> dict[int, Partition | None]:
        """Return the next partition of each source whose tail can follow from `request`."""
        settings, sources = self._settings, self.schedule.phase.sources
        can_start_tail = request.needs_lengths or not (settings.is_mixture or settings.packing)
        return {
            index: self._poll_partition(index, len(sources[index].settings.partitions))
            for index in request.source_indices
            if can_start_tail and sources[index].needs_partition
        }

    def _summarize_assembled_round(
        self, changes: CursorChanges, round_index: int, queue_ids: IntArray
    ) -> list[SplitSummary]:
        """Describe the start of a round that needed no confirmation, from the cursors around it."""
        before = changes.compute_cursors(round_index * self.split_count)[queue_ids]
        after = changes.compute_cursors((round_index + 1) * self.split_count)[queue_ids]
        return [
            SplitSummary(fields[CURSOR] - 1, fields[BAD_ROW_COUNT], 1, 0, cursor)
            for cursor, fields in zip(before[:, CURSOR].tolist(), after.tolist(), strict=True)
        ]

    def _change_phase(self, change: PhaseChange) -> IntArray:
        old_schedule, old_phase = self.schedule, self.schedule.phase
        phase = change.create_phase(old_phase)
        self._assemble_rounds(phase.first_round)
        self.schedule = create_schedule(phase, self.split_count)
        self._phase_index += 1
        self._progress = None
        self.ready_round = self.assembled_round
        replaced_sources = []
        for index, table in change.ranges.items():
            ends_pass = phase.sources[index].pass_key != old_phase.sources[index].pass_key
            if is_replaced := ends_pass or index in change.token_ranges:
                self._discard_results(index, ends_pass)
                replaced_sources.append(index)
            queue_ids, _ = self._set_table(index, table)
            self.buffer.truncate_queues(queue_ids, self.queues.lengths[queue_ids])
            if is_replaced:
                self._set_token_ranges(index, change.token_ranges.get(index, {}))
            self.source_epochs[index] = phase.sources[index].epoch
        if phase.deferred_skips != old_phase.deferred_skips:  # Only `add_rows` withholds rows.
            self.buffer.withheld_rows = self._select_withheld_rows()
            self.buffer.truncate_queues(np.arange(len(self.queues)), self.queues.cursors[:, CURSOR])
            replaced_sources = list(range(len(phase.sources)))
        new_tails = set(change.token_ranges)
        old_mix = (old_schedule.shares, old_phase.column_layout)
        if (self.schedule.shares, phase.column_layout) != old_mix:
            new_tails |= self.schedule.shares.keys() - old_schedule.shares
            for index in self.schedule.shares:
                self._add_slot_queues(index)
        self._start_phase(sorted(new_tails))
        epoch = get_job_epoch(self._settings, phase)
        if self.is_finished or epoch != get_job_epoch(self._settings, old_phase):
            slot = self.assembled_round * self.split_count
            if self._recorder and self.is_finished:
                self._recorder.end_job()
            self.builder.end_epoch(epoch, slot, self.queues.create_snapshot(), self._phase_index)
        else:
            self.builder.build_steps(self._get_min_remaining_item_count())
        return self._list_queue_ids(replaced_sources)

    def _discard_results(self, index: int, ends_pass: bool) -> None:
        """Empty a source's queues for a tail, or for a new pass, which lists their bad rows."""
        (queue_ids, columns), cursors = self.queues.list_queues(index), self.queues.cursors
        held_rows = self.buffer.list_bad_rows(queue_ids) if ends_pass else []
        filtered_count = self.buffer.truncate_queues(queue_ids, cursors[queue_ids, CURSOR])
        restart_cursors(restarted := cursors[queue_ids])
        cursors[queue_ids] = restarted
        if ends_pass:
            cursors[queue_ids] = 0
            slot = self.assembled_round * self.split_count
            self.builder.add_bad_rows((slot, bad_row) for _, bad_row in held_rows)
            self.builder.add_filtered_rows(
                np.full(filtered_count, slot), np.full(filtered_count, index)
            )
            if self._recorder:
                rows = [(self.split_ids.item(columns[i]), bad_row) for i, bad_row in held_rows]
                self._recorder.end_pass(index, filtered_count, rows)
