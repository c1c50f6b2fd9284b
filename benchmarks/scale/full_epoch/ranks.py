"""The ranks that one process runs: a real `Sequencer` each, and a consumer that records row IDs."""

import gc
import random
from itertools import chain

import numpy as np

from benchmarks.scale.full_epoch.corpus import SyntheticCorpus
from exactstream.checkpoint.bad_rows import encode_bad_rows
from exactstream.coordination.messages import CursorReport
from exactstream.order.buffers import QueueUpdate
from exactstream.order.layout import create_layout, read_row_ids
from exactstream.order.sequencer import Sequencer
from exactstream.order.settings import JobSettings
from exactstream.order.state import JobState
from exactstream.order.steps import ROW_ID, Step

_PREFETCH_ROUNDS = (256, 512)  # Each rank draws its depth from this range for every window.
_HASH_MULTIPLIER = np.uint64(0xD6E8FEB86659FD93)


class Rank:
    def __init__(self, settings, state, rank, world_size, corpus, layout) -> None:
        self._events = []
        owned_state = state.select_rank(rank, world_size)
        split_ids = range(rank, state.split_count, world_size)
        self._sequencer = Sequencer(
            settings, owned_state, split_ids, self._events.append, world_size
        )
        self._corpus = corpus
        self._layout = layout
        self._bad_rows = []
        self.boundary = self._sequencer.start

    def advance_rounds(self, planner_events: list, depth: int) -> list:
        """Add the rows of `depth` rounds, and return the events for the planner."""
        sequencer = self._sequencer
        for event in planner_events:
            sequencer.handle_event(event)
        consumed_round = self.boundary.slot // sequencer.split_count
        stop_round = min(sequencer.confirmed_round, consumed_round + depth) + depth
        stop_slot = stop_round * sequencer.split_count
        while (demands := sequencer.get_demands(stop_slot)).any():
            self._add_row_ids(demands)
        sequencer.advance_rounds(stop_slot)
        events = self._events.copy()
        self._events.clear()
        return events

    def _add_row_ids(self, demands: np.ndarray) -> None:
        """Replace the pipeline: the same mapping from positions to row IDs, and no payloads."""
        corpus = self._corpus
        queue_ids, counts, positions = self._sequencer.list_next_positions(demands)
        row_ids = read_row_ids(self._layout, corpus, positions)
        bad_offsets = np.flatnonzero(corpus.is_bad[row_ids]).tolist()
        bad_rows = {offset: corpus.describe_bad_row(int(row_ids[offset])) for offset in bad_offsets}
        values = np.empty(len(row_ids), object)
        self._sequencer.buffer.add_rows(QueueUpdate(queue_ids, counts, row_ids, values, bad_rows))

    def consume_steps(self, stop_step: int) -> list[Step]:
        queue = self._sequencer.builder.steps
        steps = [queue.popleft() for _ in range(min(len(queue), stop_step - self.boundary.step))]
        if steps:
            self.boundary = steps[-1].boundary
            self._bad_rows += chain.from_iterable([step.bad_rows for step in steps])
        return steps

    def create_report(self) -> CursorReport:
        step, _, slot, cursors, phase_index, *_ = self.boundary
        chunks, self._bad_rows = encode_bad_rows(self._bad_rows), []
        return CursorReport((step, 0), slot, phase_index, cursors.list_cursors(), chunks)


class RankHost:
    """`is_delivered` is shared memory with a byte per row, so that no write needs a lock."""

    def __init__(
        self,
        settings: JobSettings,
        corpus: SyntheticCorpus,
        is_delivered: np.ndarray,
        host_index: int,
        host_count: int,
    ) -> None:
        gc.disable()  # Steps have no reference cycles.
        self._settings = settings
        self._corpus = corpus
        self._is_delivered = is_delivered
        self._owned = slice(host_index, None, host_count)
        self._random = random.Random(host_index)
        self._ranks: dict[int, Rank] = {}
        step_count = corpus.row_count // settings.global_batch_size + 1
        self._step_totals = np.zeros((step_count, 2), np.uint64)  # Row count and digest.

    def start_ranks(self, state: JobState, world_size: int) -> None:
        """Discard the previous run's ranks with everything that they hold."""
        layout = create_layout(self._settings, state.phase, 0, self._corpus)
        self._ranks = {
            rank: Rank(self._settings, state, rank, world_size, self._corpus, layout)
            for rank in range(world_size)[self._owned]
        }

    def advance_ranks(self, inboxes: list[list], stop_step: int, is_lost: bool) -> list[tuple]:
        """Return each rank, its events, and whether it has reached `stop_step` or the end."""
        results = []
        for (index, rank), inbox in zip(self._ranks.items(), inboxes, strict=True):
            events = rank.advance_rounds(inbox, self._random.randint(*_PREFETCH_ROUNDS))
            if steps := rank.consume_steps(stop_step):
                self._record_steps(steps, is_lost)
            is_done = rank.boundary.step >= stop_step or rank.boundary.epoch > 0
            results.append((index, events, is_done))
        return results

    def create_reports(self) -> list[tuple[int, CursorReport]]:
        return [(index, rank.create_report()) for index, rank in self._ranks.items()]

    def take_step_totals(self, start_step: int, stop_step: int) -> np.ndarray:
        totals = self._step_totals[start_step:stop_step].copy()
        self._step_totals[start_step:stop_step] = 0
        return totals

    def _record_steps(self, steps: list[Step], is_lost: bool) -> None:
        step_row_ids = [step.ids[ROW_ID] for step in steps]
        row_counts = np.fromiter(map(len, step_row_ids), np.int64, len(steps))
        row_ids = np.concatenate(step_row_ids)
        if not is_lost:
            self._is_delivered[row_ids] = True
        hashes = row_ids.view(np.uint64) * _HASH_MULTIPLIER
        hashes ^= hashes >> np.uint64(32)
        totals = self._step_totals[steps[0].step : steps[-1].step + 1]
        totals[:, 0] += row_counts.view(np.uint64)
        np.add.at(totals[:, 1], np.arange(len(steps)).repeat(row_counts), hashes)
