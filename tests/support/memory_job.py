"""Runs the planner, the collector and one sequencer per rank in memory, in a seeded interleaving.

Row IDs equal positions here, and token `offset` of a row has the ID `position * 1000 + offset`.
"""

from collections import deque

import msgspec
import numpy as np

from exactstream.checkpoint.bad_rows import encode_bad_rows
from exactstream.coordination.collector import CheckpointCollector
from exactstream.coordination.messages import CursorReport, RunSettings
from exactstream.order.events import ProbeReport, ProbeRequest
from exactstream.order.invariants import check_state
from exactstream.order.planner import Planner
from exactstream.order.sequencer import Sequencer
from exactstream.order.splits import slice_ranges
from exactstream.order.state import BadRow, JobState, RowOutcome
from tests.support.sequential_model import Item

TOKEN_STRIDE = 1000


def evaluate_positions(buffer, position_count, source_name, lengths):
    """Do the pipeline's work for one demand of a sequencer."""
    ranges = slice_ranges(buffer.ranges, buffer.scan_index, buffer.scan_index + position_count)
    positions = [position for bounds in ranges for position in range(*bounds)]
    values = [np.arange(lengths[p] or 0, dtype=np.int32) + p * TOKEN_STRIDE for p in positions]
    bad_rows = {
        offset: BadRow("data", p, p, buffer.epoch, "transform", "ValueError", "", source_name)
        for offset, p in enumerate(positions)
        if lengths[p] is None
    }
    buffer.add_rows(values, np.array(positions, np.int64), bad_rows)


def create_probe_report(request, lengths):
    """Do the pipeline's work for one request of the auditor."""
    outcomes = [
        RowOutcome(i, "ValueError" if lengths[i] is None else None, 0) for i in request.row_ids
    ]
    return ProbeReport(request.request_id, outcomes)


def list_items(step):
    """Return a rank's step as the sequential model's items."""
    sources = [phase.sources[i] for phase, indices in step.source_indices for i in indices]
    items = []
    for source, split_id, value in zip(sources, step.split_ids, step.items, strict=True):
        if not isinstance(value, np.ndarray):
            first_tokens = value.token_ids[value.document_boundaries[:-1]].tolist()
            starts = list(zip(value.row_ids, value.token_offsets, strict=True))
            assert [divmod(token_id, TOKEN_STRIDE) for token_id in first_tokens] == starts
            value = value.token_ids[: len(value.token_ids) - value.padding_token_count]
        tokens = tuple(divmod(token_id, TOKEN_STRIDE) for token_id in value.tolist())
        items.append(Item(source.settings.name, source.epoch, split_id, tokens))
    return items


class MemoryJob:
    def __init__(self, settings, state, world_size, get_lengths, generator):
        """`get_lengths(source_name, epoch)` returns the sequential model's list of lengths."""
        self.get_lengths = get_lengths
        self.generator = generator
        self.source_names = [source.settings.name for source in state.phase.sources]
        self.inboxes = [deque() for _ in range(world_size)]
        self.outboxes = [deque() for _ in range(world_size)]
        self.planner = Planner(settings, state, world_size, lambda r, e: self.inboxes[r].append(e))
        self.collector = CheckpointCollector(
            RunSettings(settings, world_size), self.planner, 1, None
        )
        self.sequencers = [
            Sequencer(
                settings, state.select_rank(rank, world_size), rank, world_size, outbox.append
            )
            for rank, outbox in enumerate(self.outboxes)
        ]
        self.boundaries = [sequencer.start for sequencer in self.sequencers]
        self.bad_rows = [[] for _ in range(world_size)]

    def take_step(self):
        """Return every rank's next step, or None at the end of the job."""
        self.run_until(lambda: all(s.cutter.steps or s.is_finished for s in self.sequencers))
        if not any(sequencer.cutter.steps for sequencer in self.sequencers):
            return None
        steps = [sequencer.cutter.steps.popleft() for sequencer in self.sequencers]
        for rank, step in enumerate(steps):
            self.boundaries[rank] = step.boundary
            self.bad_rows[rank] += step.bad_rows
        return steps

    def save_state(self):
        """Return the merged state after the last step taken, as a manifest would restore it."""
        for rank, (step, _, slot, table, phase_index) in enumerate(self.boundaries):
            chunks = encode_bad_rows(self.bad_rows[rank])
            report = CursorReport((step, 0), slot, phase_index, table.get_cursors(slot), chunks)
            self.collector.add_report(rank, report, 0)
        (merged,) = self.run_until(lambda: list(self.collector.take_merged()))
        check_state(merged.state)
        return msgspec.json.decode(msgspec.json.encode(merged.state), type=JobState)

    def run_until(self, get_result):
        for _ in range(100_000):
            if result := get_result():
                return result
            self.advance_rank(self.generator.randrange(len(self.sequencers)))
        raise AssertionError("the job makes no progress")

    def advance_rank(self, rank):
        sequencer, generator = self.sequencers[rank], self.generator
        while self.inboxes[rank] and generator.random() < 0.8:
            if isinstance(event := self.inboxes[rank].popleft(), ProbeRequest):
                lengths = self.get_lengths(event.source, event.epoch)
                self.outboxes[rank].append(create_probe_report(event, lengths))
            else:
                sequencer.handle_event(event)
        stop_round = sequencer.get_required_round() if len(sequencer.cutter.steps) < 2 else 0
        if generator.random() < 0.2:
            stop_round = sequencer.ready_round + generator.choice([1, 3, 50])
        for buffer, count in sequencer.get_demands(stop_round):
            if generator.random() < 0.9:
                name = self.source_names[buffer.source_index]
                count = generator.choice([count, generator.randint(1, count)])
                evaluate_positions(buffer, count, name, self.get_lengths(name, buffer.epoch))
        sequencer.advance_rounds(stop_round)
        while self.outboxes[rank] and generator.random() < 0.8:
            self.planner.handle_event(rank, self.outboxes[rank].popleft())
