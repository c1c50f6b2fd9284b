"""Runs the planner, the collector and one sequencer per rank in memory, in a seeded interleaving.

Row IDs equal positions here, and token `offset` of a row has the ID `position * 1000 + offset`.
"""

from collections import deque
from functools import partial

import msgspec
import numpy as np

from exactstream.checkpoint.bad_rows import encode_bad_rows
from exactstream.coordination.coordinator.collector import CheckpointCollector
from exactstream.coordination.coordinator.validating_planner import ValidatingPlanner
from exactstream.coordination.messages import CursorReport, RunSettings
from exactstream.formats.row_table import create_object_array
from exactstream.order.buffers import QueueUpdate, SkippedRows
from exactstream.order.events import ProbeReport, ProbeRequest
from exactstream.order.invariants import check_state
from exactstream.order.packing.token_fields import create_records
from exactstream.order.packing.token_rows import TokenRows
from exactstream.order.sequencer import Sequencer
from exactstream.order.state import BadRow, JobState, ProbeResult
from tests.support.row_variants import EXCLUDED, FILTERED, RevisedLength
from tests.support.sequential_model import Item

TOKEN_STRIDE = 1000
_REVISION_STRIDE = 1 << 24


def create_results(sequencer, is_packed, queue_ids, counts, row_ids, get_lengths):
    """Decode and transform the next `counts` rows of some queues, as the pipeline would."""
    values, lengths, bad_rows = [], [], {}
    sources = sequencer.queues.source_indices[queue_ids].repeat(counts).tolist()

    def create_bad_row(stage, offset):
        row_id, source = row_ids.item(offset), sources[offset]
        name, epoch = sequencer.source_names[source], sequencer.source_epochs.item(source)
        return BadRow("data", row_id, row_id, epoch, stage, "ValueError", "", name)

    for offset, (source, row_id) in enumerate(zip(sources, row_ids.tolist(), strict=True)):
        name, epoch = sequencer.source_names[source], sequencer.source_epochs.item(source)
        length, first_token = get_lengths(name, epoch)[row_id], row_id * TOKEN_STRIDE
        first_token += _REVISION_STRIDE * isinstance(length, RevisedLength)
        lengths.append(length)
        values.append(np.arange(first_token, first_token + (length or 0), dtype=np.int32))
        if length is None:
            bad_rows[offset] = create_bad_row("transform", offset)
    if is_packed:  # Every source but "b" has a field besides its tokens.
        pairs = zip(sources, values, strict=True)
        values = [
            v if sequencer.source_names[source] == "b" else create_records(v, {"weights": v + 1})
            for source, v in pairs
        ]
    batch = TokenRows.from_arrays(values) if is_packed else create_object_array(values)
    skipped = (np.flatnonzero([n is kind for n in lengths]) for kind in (EXCLUDED, FILTERED))
    create_dropped_row = partial(create_bad_row, "dropped")
    return QueueUpdate(
        queue_ids, counts, row_ids, batch, bad_rows, SkippedRows(*skipped, create_dropped_row)
    )


def create_probe_report(request, lengths):
    """Do the pipeline's work for one request of the validator."""
    outcomes = [
        ProbeResult(i, "ValueError" if lengths[i] is None else None, 0) for i in request.row_ids
    ]
    return ProbeReport(request.request_id, outcomes)


def list_items(step):
    """Return a rank's step as the sequential model's items."""
    sources = zip(step.source_names, step.source_epochs, strict=True)
    items = []
    for source, split_id, value in zip(sources, step.split_ids, step.items, strict=True):
        if not isinstance(value, np.ndarray):
            token_ids = value.token_ids % _REVISION_STRIDE
            first_tokens = token_ids[value.document_boundaries[:-1]].tolist()
            starts = list(zip(value.row_ids, value.token_offsets, strict=True))
            assert [divmod(token_id, TOKEN_STRIDE) for token_id in first_tokens] == starts
            if value.fields:
                is_token = np.arange(len(value.token_ids)) < value.document_boundaries[-1]
                assert (value.fields["weights"] == (value.token_ids + 1) * is_token).all()
            value = token_ids[: len(token_ids) - value.padding_token_count]
        tokens = tuple(divmod(token_id, TOKEN_STRIDE) for token_id in value.tolist())
        items.append(Item(*source, split_id, tokens))
    return items


class MemoryJob:
    def __init__(self, settings, state, world_size, get_lengths, generator, recorders=None):
        """`get_lengths(source_name, epoch)` returns the sequential model's list of lengths."""
        self.get_lengths = get_lengths
        self.generator = generator
        self.is_packed = settings.packing is not None
        self.inboxes = [deque() for _ in range(world_size)]
        self.outboxes = [deque() for _ in range(world_size)]
        self.planner = ValidatingPlanner(
            settings, state, world_size, lambda r, e: self.inboxes[r].append(e)
        )
        self.collector = CheckpointCollector(
            RunSettings(settings, world_size), self.planner, 1, None
        )
        self.sequencers = [
            Sequencer(
                settings,
                state.select_rank(rank, world_size),
                range(rank, state.split_count, world_size),
                outbox.append,
                world_size,
                recorders and recorders[rank],
            )
            for rank, outbox in enumerate(self.outboxes)
        ]
        self.boundaries = [sequencer.start for sequencer in self.sequencers]
        self.bad_rows = [[] for _ in range(world_size)]

    def take_step(self):
        """Return every rank's next step, or None at the end of the job."""
        self.run_until(lambda: all(s.builder.steps or s.is_finished for s in self.sequencers))
        if not any(sequencer.builder.steps for sequencer in self.sequencers):
            return None
        steps = [sequencer.builder.steps.popleft() for sequencer in self.sequencers]
        for rank, step in enumerate(steps):
            self.boundaries[rank] = step.boundary
            self.bad_rows[rank] += step.bad_rows
        return steps

    def save_state(self):
        """Return the merged state after the last step taken, as a manifest would restore it."""
        for rank, (step, _, slot, cursors, phase_index, *_) in enumerate(self.boundaries):
            chunks = encode_bad_rows(self.bad_rows[rank])
            report = CursorReport((step, 0), slot, phase_index, cursors.list_cursors(), chunks)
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
        stop_slot = sequencer.get_required_slot() if len(sequencer.builder.steps) < 2 else 0
        if generator.random() < 0.2:
            stop_round = sequencer.ready_round + generator.choice([1, 1.5, 3, 50])
            stop_slot = int(stop_round * sequencer.split_count)
        demands = sequencer.get_demands(stop_slot)
        for queue_id in demands.nonzero()[0]:
            count = generator.choice([demands[queue_id], generator.randint(1, demands[queue_id])])
            demands[queue_id] = count * (generator.random() < 0.9)
        if demands.any():
            rows = sequencer.list_next_positions(demands)
            results = create_results(sequencer, self.is_packed, *rows, self.get_lengths)
            sequencer.buffer.add_rows(results)
        sequencer.advance_rounds(stop_slot)
        if rank % 2 == 0:
            sequencer.assemble_partial_round()
        while self.outboxes[rank] and generator.random() < 0.8:
            self.planner.handle_event(rank, self.outboxes[rank].popleft())
