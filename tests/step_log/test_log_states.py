"""The log's states equal those of checkpoints, and a pipeline can start from any of them."""

import itertools
import random
import sys
from collections import Counter
from functools import cache

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from exactstream.order import step_rows
from exactstream.order.events import Confirmation, SlotReport
from exactstream.order.item_changes import ItemRecorder
from exactstream.order.resume import create_initial_state, create_resumed_state
from exactstream.order.sequencer import Sequencer
from exactstream.order.state import DeferredSkip, OmittedSteps
from exactstream.step_log import log as log_module
from exactstream.step_log.builder import SegmentBuilder
from exactstream.step_log.log import StepLog
from exactstream.step_log.positions import Position, cut_step
from exactstream.step_log.reports import LoggedPhase, select_phase_change
from exactstream.step_log.rows import describe_items
from exactstream.step_log.segments import Segment
from tests.order.test_against_model import Scenario
from tests.support.memory_job import MemoryJob, create_results, list_items
from tests.support.sequential_model import MODELS

MAX_STEP_COUNT = 40
STATE_FIELDS = ("slot", "phase", "split_tables", "cursors", "bad_row_counts", "token_ranges")


class LoggedJob(MemoryJob):
    """Writes segments at random times, while its ranks report at other random times."""

    def __init__(self, settings, state, world_size, get_lengths, generator):
        self.recorders = [ItemRecorder(0) for _ in range(world_size)]
        super().__init__(settings, state, world_size, get_lengths, generator, self.recorders)
        self.settings, self.log = settings, StepLog("0-0", settings, state)
        self.builder, self.segments, self.phases = SegmentBuilder(self.log), [], []
        change_phase, send_request = self.planner._change_phase, self.planner._send_request
        self.listed_rows, requests = Counter(), []

        def record_request(*arguments, **keywords):
            send_request(*arguments, **keywords)
            requests.append(self.planner._request)

        def record_phase(transition):
            self.phases.append(LoggedPhase(len(self.phases) + 1, tuple(requests), *transition))
            requests.clear()
            change_phase(transition)

        self.planner._change_phase, self.planner._send_request = record_phase, record_request

    def advance_rank(self, rank):
        super().advance_rank(rank)
        if self.generator.random() < 0.5:
            self.send_report(rank)
        if self.generator.random() < 0.3:
            self.write_segment()

    def send_report(self, rank):
        if report := self.recorders[rank].take_report():
            report = msgspec.msgpack.decode(msgspec.msgpack.encode(report), type=SlotReport)
            self.builder.add_report(rank, report)

    def write_segment(self, max_item=sys.maxsize):
        stop_item = min(max_item, *(recorder.reported_item for recorder in self.recorders))
        stop_item -= self.generator.choice([0, 0, 3]) * (max_item == sys.maxsize)
        phases = self.phases[self.log.last_phase_index :]
        if segment := self.builder.create_segment(stop_item, self.planner.confirmed_round, phases):
            self.segments.append(msgspec.json.decode(msgspec.json.encode(segment), type=Segment))
            self.log.add_segment(self.segments[-1])

    def save_checkpoint(self):
        self.collector._last_keys.clear()  # An epoch without a step repeats the step number.
        state = self.save_state()
        for rank, rows in enumerate(self.bad_rows):
            self.listed_rows.update((rank, row) for row in rows)
            rows.clear()
        for rank in range(len(self.recorders)):
            self.send_report(rank)
        self.write_segment(sys.maxsize - 1)
        counts = Counter(self.planner.start.filtered_row_counts)
        for boundary in self.boundaries:
            counts.update(boundary.filtered_row_counts)
        return replace(state, filtered_row_counts=dict(counts))


def describe_state(state):
    return [getattr(state, name) for name in (*STATE_FIELDS, "filtered_row_counts", "has_ended")]


def list_fragments(matrices):
    """A whole row's checksum is only sometimes computed."""
    rows = ((name, *row) for name, matrix in matrices for row in matrix.tolist())
    return sorted((*row, checksum * (row[-2] - row[-3] < row[-1])) for *row, checksum in rows)


def run_logged_job(job):
    """Check the log at each step. Return the last checkpoint, and the delivered items by slot."""
    log, start_item, items, state = job.log, 0, {}, None
    start_step = log.base_state.step
    for _ in range(job.generator.choice([1, 5, MAX_STEP_COUNT, MAX_STEP_COUNT])):
        if (steps := job.take_step()) is None:
            assert log.end_item == start_item or state is None
            break
        state, first = job.save_checkpoint(), steps[0]
        (stop_item,) = {step.boundary.item_number for step in steps}
        if stop_item == start_item:  # Only the last epoch has a position without items.
            assert not state.has_ended or log.end_item == stop_item
            continue
        assert describe_state(log.create_state(stop_item, state.step)) == describe_state(state)
        if state.has_ended and log.last_span.follows_end_item:
            listed = [(i % len(steps), row) for i, row in log.list_bad_rows(0, stop_item)]
            assert (Counter(listed), log.end_item) == (job.listed_rows, stop_item)
            return state, items
        assert log.find_step_item(state.step) == stop_item
        if first.global_item_count:
            assert log.find_step_item(first.step) == start_item
            assert log.find_item_step(stop_item) <= state.step
        epoch, epoch_stop = log.find_epoch(start_item)
        assert (epoch, epoch_stop == stop_item) == (first.epoch, first.is_last_in_epoch)
        step_stop = start_item + first.global_item_count
        slots = np.frombuffer(b"".join(step.slots for step in steps), np.int64)
        checksums = np.frombuffer(b"".join(step.item_checksums for step in steps), np.int64)
        assert log.get_slots(start_item, step_stop).tolist() == sorted(slots)
        assert (log.get_checksums(start_item, step_stop) == checksums[slots.argsort()]).all()
        items.update(zip(slots.tolist(), itertools.chain(*map(list_items, steps)), strict=True))
        position, lenient = (
            Position("0-0", start_step, start_item),
            replace(job.settings, drop_last=False),
        )
        extent = cut_step(log, job.settings, position) or cut_step(log, lenient, position)
        assert (extent.stop_item, extent.next_position) == (
            step_stop,
            Position("0-0", state.step, stop_item),
        )
        logged = [(p.sources[i].settings.name, m) for p, i, _, m in describe_items(log, extent)]
        built = [entry for step in steps for entry in step_rows.describe_step(step)]
        assert list_fragments(logged) == list_fragments(built)  # Row IDs equal positions here.
        listed = [(i % len(steps), row) for i, row in log.list_bad_rows(0, stop_item)]
        assert Counter(listed) == job.listed_rows
        start_item, start_step = stop_item, state.step
    return state or job.save_checkpoint(), items


def check_new_owner(job, settings, items, start_item):
    """Start some splits at `start_item`, and give them only the logged phases, as a grant does."""
    log, generator = job.log, job.generator
    split_ids = sorted(
        generator.sample(range(log.split_count), generator.randint(1, log.split_count))
    )
    state = log.create_state(start_item, 0).select_splits(split_ids)
    index, recorder = log.find_phase_index(start_item), ItemRecorder(start_item)
    settings = replace(settings, drop_last=False, global_batch_size=1, batch_size_changes=())
    sequencer = Sequencer(settings, state, split_ids, lambda _: None, recorder=recorder)

    def compute_rounds(event, stop_round):
        sequencer.handle_event(event)
        while (demands := sequencer.get_demands(stop_round * log.split_count)).any():
            rows = sequencer.list_next_positions(demands)
            results = create_results(sequencer, job.is_packed, *rows, job.get_lengths)
            sequencer.buffer.add_rows(results)
        sequencer.advance_rounds(stop_round * log.split_count)

    for next_index in range(index + 1, log.last_phase_index + 1):
        logged, previous = log.get_phase(next_index), log.get_phase_before(next_index)
        for event in (Confirmation(logged.phase.first_round), *logged.requests):
            compute_rounds(event, logged.phase.first_round)
        sequencer.handle_event(select_phase_change(logged, previous, split_ids))
    compute_rounds(Confirmation(job.planner.confirmed_round), job.planner.confirmed_round)
    stop_item = min(recorder.stop_item, log.head_item)
    assert stop_item >= log.head_item - 1  # The last one waits for its successor.
    slots, checksums = (
        log.get_slots(start_item, stop_item),
        log.get_checksums(start_item, stop_item),
    )
    is_owned = np.isin(slots % log.split_count, split_ids)
    steps = [step for step in sequencer.builder.steps if step.boundary.item_number <= stop_item]
    assert b"".join(step.slots for step in steps) == slots[is_owned].tobytes()
    assert b"".join(step.item_checksums for step in steps) == checksums[is_owned].tobytes()
    own_items = itertools.chain(*map(list_items, steps))
    assert all(
        items.get(s, i) == i for s, i in zip(slots[is_owned].tolist(), own_items, strict=True)
    )
    report = recorder.take_report() or SlotReport(0, 0)
    bad_rows = [(p.split_id, p.row) for p in report.bad_rows if p.item_number < stop_item]
    expected = [
        entry for entry in log.list_bad_rows(start_item, stop_item) if entry[0] in split_ids
    ]
    assert Counter(bad_rows) == Counter(expected)


def check_snapshots(job, settings):
    """A log that starts at a snapshot, and then releases its items, answers like the whole one."""
    for first in (segment for segment in job.segments if segment.snapshot):
        log = StepLog("0-0", settings, first.snapshot.state, first)
        for segment in job.segments[first.number :]:
            log.add_segment(segment)
        for item in sorted(job.generator.choices(range(log.start_item, log.head_item + 1), k=3)):
            log.release_items(item)
            assert describe_state(log.create_state(item, 0)) == describe_state(
                job.log.create_state(item, 0)
            )
            for name in ("find_phase_index", "find_epoch", "find_item_step"):
                assert getattr(log, name)(item) == getattr(job.log, name)(item)
            for name in ("get_slots", "get_checksums", "list_bad_rows"):
                actual, expected = (getattr(x, name)(item, log.head_item) for x in (log, job.log))
                assert list(actual) == list(expected)


def skip_steps(settings, state, get_lengths, generator):
    """Return `state` with the rows of some later steps withheld, at once or from a later step."""
    job, matrices = MemoryJob(settings, state, 1, get_lengths, generator), {}
    start = state.step + generator.randrange(4)
    stop = start + generator.randint(1, 6)
    while (steps := job.take_step()) and steps[0].step < stop:
        for name, matrix in step_rows.describe_step(steps[0]) if steps[0].step >= start else ():
            matrices.setdefault(name, []).append(matrix)
    withheld_step = generator.randint(state.step, start) if state.phase.order_version >= 3 else 0
    omitted = OmittedSteps(start, stop, sum(len(m) for parts in matrices.values() for m in parts))
    phase = replace(state.phase, deferred_skips=(DeferredSkip(withheld_step, start, stop, ""),))
    state = replace(state, phase=phase, omitted_steps=(omitted,))
    state = create_resumed_state(settings, settings, state)
    withheld_step *= bool(state.phase.deferred_skips)
    rows = (
        replace(entry, withheld_step=withheld_step)
        for name, parts in matrices.items()
        for entry in step_rows.merge_fragments(name, np.concatenate(parts))
    )
    return replace(state, withheld_rows=tuple(rows))


def run_lineages(seed, order_version, is_packed, is_mixture):
    """Each lineage starts at the last checkpoint of the previous one, with other settings."""
    scenario = Scenario(seed, is_packed, is_mixture, order_version, has_row_changes=seed % 2 == 1)
    scenario.step, generator, filtered_counts = 0, random.Random(seed), {}
    settings = scenario.choose_settings()
    state = create_initial_state(settings, order_version)
    for lineage_index in range(3):
        scenario.model.start_run(settings, state.step)
        state = replace(
            state, exclusions=scenario.describe_exclusions(), filtered_row_counts=filtered_counts
        )
        get_lengths = cache(scenario.get_lengths)
        if has_skip := lineage_index and generator.random() < 0.4:
            state = skip_steps(settings, state, get_lengths, generator)
        job = LoggedJob(settings, state, generator.choice([1, 2, 3, 8, 27]), get_lengths, generator)
        state, items = run_logged_job(job)
        check_snapshots(job, settings)
        for start_item in generator.choices(range(job.log.head_item + 1), k=3):
            check_new_owner(job, settings, items, start_item)
        if has_skip or state.has_ended:
            return
        scenario.step, filtered_counts, saved = state.step, state.filtered_row_counts, settings
        settings = scenario.choose_settings()
        state = create_resumed_state(settings, saved, state)


@pytest.mark.parametrize("is_mixture", [False, True], ids=["single", "mixed"])
@pytest.mark.parametrize("is_packed", [False, True], ids=["rows", "packed"])
@pytest.mark.parametrize("order_version", MODELS)
def test_log_states_equal_checkpoints(monkeypatch, order_version, is_packed, is_mixture):
    monkeypatch.setattr(log_module, "_STATE_INTERVAL", 37)
    for seed in range(14):
        print("seed", seed)
        run_lineages(seed, order_version, is_packed, is_mixture)


if __name__ == "__main__":  # A longer campaign: python -m tests.step_log.test_log_states 20 500
    log_module._STATE_INTERVAL = 37
    seeds = range(int(sys.argv[1]), int(sys.argv[2]))
    for case in itertools.product(seeds, MODELS, [False, True], [False, True]):
        try:
            run_lineages(*case)
        except Exception as error:
            raise AssertionError(case) from error
