"""An `OwnerSet` follows a scripted leader through the log of a job that has already run."""

import random
from collections import deque
from contextlib import suppress
from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from exactstream.assignment.records import ITEM_RECORD
from exactstream.elastic import messages
from exactstream.elastic.member.owned_steps import describe_owned_step
from exactstream.elastic.member.owner_set import OwnerSet
from exactstream.elastic.messages import Grant, Limit, OwnerCommand, PhaseEnd, PhaseProgress, Window
from exactstream.errors import TransformError
from exactstream.order import events
from exactstream.order.item_changes import ItemRecorder
from exactstream.order.resume import create_initial_state
from exactstream.order.sequencer import Sequencer
from exactstream.step_log.reports import select_phase_change
from tests.order.test_against_model import Scenario
from tests.step_log.test_log_states import LoggedJob
from tests.support.memory_job import create_results
from tests.support.row_variants import FILTERED
from tests.support.sequential_model import MODELS


class SequencerPipeline:
    """Computes a random number of rows at a time, and passes on its outputs with a delay."""

    def __init__(self, owner, grant, send_outputs):
        self.inbox, self.outbox, self.is_closed = deque(), deque(), False
        self.handle_event, self.send_outputs = self.inbox.append, send_outputs
        self._job, self._recorder = owner.job, ItemRecorder(grant.start_item)
        self._sequencer = Sequencer(
            replace(owner.settings, drop_last=False),
            grant.state,
            grant.split_ids,
            self.outbox.append,
            recorder=self._recorder,
            has_fixed_rounds=False,
        )

    def set_window(self, window):
        self._window = window

    def close(self):
        self.is_closed = True

    def advance(self, generator):
        sequencer, steps = self._sequencer, self._sequencer.builder.steps
        while self.inbox and generator.random() < 0.7:
            sequencer.handle_event(self.inbox.popleft())
        stop_slot = (sequencer.ready_round + generator.choice([0, 1, 1, 9])) * sequencer.split_count
        if (demands := sequencer.get_demands(stop_slot)).any():
            rows = sequencer.list_next_positions(demands)
            results = create_results(sequencer, self._job.is_packed, *rows, self._job.get_lengths)
            sequencer.buffer.add_rows(results)
        sequencer.advance_rounds(stop_slot)
        self.outbox += filter(None, [self._recorder.take_report()])
        while steps and self._window.is_due(
            steps[0].boundary.item_number - steps[0].global_item_count
        ):
            if (step := steps.popleft()).global_item_count:
                self.outbox.append(describe_owned_step(step, None, None, has_row_ids=True))
        count = generator.randint(0, len(self.outbox))
        self.send_outputs([self.outbox.popleft() for _ in range(count)])


class ScriptedOwner:
    def __init__(self, seed, order_version=4, is_packed=False, is_mixture=False):
        scenario = Scenario(seed, is_packed, is_mixture, order_version)
        scenario.step, self.generator = 0, random.Random(seed)
        self.settings = settings = scenario.choose_settings()
        scenario.model.start_run(settings, 0)
        state = create_initial_state(settings, order_version)
        self.job = job = LoggedJob(settings, state, 1, cache(scenario.get_lengths), self.generator)
        self.summaries, handle_event = {}, job.planner.handle_event

        def record_summaries(rank, event):
            if isinstance(event, events.SummaryReport):
                self.summaries[job.planner.phase_index, job.planner._request] = event.summaries
            handle_event(rank, event)

        job.planner.handle_event = record_summaries
        for _ in range(40):
            if job.take_step():
                job.save_checkpoint()
        self.log, self.pipelines, self.reports = job.log, [], []
        self.owner_set = OwnerSet(self._start_pipeline, self.reports.append)

    def grant_splits(self, number, split_ids, start_item, stop_item=None):
        index = self.log.find_phase_index(start_item)
        state = self.log.create_state(start_item, 0).select_splits(split_ids)
        self.send_order(number, Grant(split_ids, state, start_item, stop_item, index))
        return range(index + 1, self.log.last_phase_index + 1)

    def send_phase(self, number, split_ids, index):
        logged = self.log.get_phase(index)
        change = select_phase_change(logged, self.log.get_phase_before(index), split_ids)
        self.send_order(number, PhaseEnd(index, logged.requests, change))

    def confirm_log(self):
        progress = PhaseProgress(self.log.last_phase_index, self.job.planner.confirmed_round)
        self.owner_set.handle_message(progress)

    def offer_all_splits(self, number, stop_item):
        split_ids = list(range(self.log.split_count))
        self.owner_set.handle_message(Window(0, 0, stop_item))
        self.confirm_log()
        for index in self.grant_splits(number, split_ids, 0):
            self.send_phase(number, split_ids, index)
        self.run_until(lambda: self.get_offered_item() >= stop_item)

    def send_order(self, number, message):
        self.owner_set.handle_message(OwnerCommand(number, message))

    def start_group(self, kept_numbers, logged_item):
        self.reports.clear()
        start = messages.GroupStart(1, 2, "", None, 0, (), kept_numbers, logged_item)
        self.owner_set.handle_group_start(start)

    def list_messages(self, message_type):
        return [m for r in self.reports for m in r.messages if isinstance(m, message_type)]

    def get_offered_item(self):
        return max((o.stop_item for o in self.list_messages(messages.ItemOffer)), default=0)

    def get_keys(self, start_item, stop_item):
        slots = self.log.get_slots(start_item, stop_item)
        return np.stack([slots, np.zeros_like(slots)], axis=1)

    def run_until(self, predicate):
        for _ in range(20_000):
            if predicate():
                return
            self.pipelines[-1].advance(self.generator)
        raise AssertionError("the ownership makes no progress")

    def _start_pipeline(self, grant, send_outputs):
        self.pipelines.append(SequencerPipeline(self, grant, send_outputs))
        return self.pipelines[-1]


def check_late_ownership(owner):
    """Phases arrive twice, long before the pipeline is ready, or only after it has answered."""
    log, generator = owner.log, owner.generator
    count = generator.randint(1, log.split_count)
    split_ids = sorted(generator.sample(range(log.split_count), count))
    start_item, stop_item = generator.randrange(log.head_item), log.head_item
    owner.owner_set.handle_message(Window(0, start_item, stop_item))
    for index in owner.grant_splits(1, split_ids, start_item):
        for request in log.get_phase(index).requests if generator.random() < 0.5 else ():
            for _ in range(2):  # As after a takeover.
                count = len(owner.list_messages(messages.PhaseSummary))
                progress = PhaseProgress(index - 1, request.round_index, request)
                owner.owner_set.handle_message(progress)
                owner.run_until(lambda n=count: owner.list_messages(messages.PhaseSummary)[n:])
            check_summary(owner, split_ids, index - 1, request)
        owner.send_phase(1, split_ids, index)
        owner.send_phase(1, split_ids, index)
    owner.confirm_log()
    owner.owner_set.handle_message(PhaseProgress(log.last_phase_index, 0))
    owner.confirm_log()
    stop_item -= max(owner.settings.batch_sizes) * (log.end_item is None)
    stop_item -= log.end_item is not None and log.last_span.follows_end_item
    owner.run_until(lambda: max(start_item, owner.get_offered_item()) >= stop_item)
    offers, stop_item = owner.list_messages(messages.ItemOffer), max(start_item, stop_item)
    slots = log.get_slots(start_item, stop_item)
    is_owned = np.isin(slots % log.split_count, split_ids)
    records = np.frombuffer(b"".join(offer.records for offer in offers), ITEM_RECORD)
    assert records["slot"][: is_owned.sum()].tolist() == slots[is_owned].tolist()
    checksums = log.get_checksums(start_item, stop_item)[is_owned].tobytes()
    assert b"".join(offer.checksums for offer in offers).startswith(checksums)
    assert owner.owner_set.describe_ownerships()[0].phase_index == log.last_phase_index


def check_summary(owner, split_ids, phase_index, request):
    """The count of bad rows depends on a pipeline's start, and that of items on its prefetch."""

    def normalize_summary(summary):
        tail_count = summary.tail_count if request.needs_lengths else min(summary.tail_count, 1)
        return replace(summary, bad_row_count=0, tail_count=tail_count)

    tables = dict(enumerate(owner.job.planner.start.split_tables))
    for logged in owner.job.phases[:phase_index]:
        tables |= logged.split_tables
    summary = owner.list_messages(messages.PhaseSummary)[-1]
    assert (summary.phase_index, summary.request) == (phase_index, request)
    for index, values in owner.summaries[phase_index, request].items():
        pairs = zip((i for i, ranges in enumerate(tables[index]) if ranges), values, strict=True)
        expected = {i: normalize_summary(s) for i, s in pairs if i in split_ids}
        actual = {i: normalize_summary(s) for i, s in summary.summaries[index].items()}
        assert actual == expected


@pytest.mark.parametrize("is_mixture", [False, True], ids=["single", "mixed"])
@pytest.mark.parametrize("is_packed", [False, True], ids=["rows", "packed"])
@pytest.mark.parametrize("order_version", MODELS)
def test_late_ownership_offers_the_logged_items(order_version, is_packed, is_mixture):
    for seed in range(15):
        print("seed", seed)
        if (owner := ScriptedOwner(seed, order_version, is_packed, is_mixture)).log.head_item:
            check_late_ownership(owner)


@pytest.mark.parametrize("is_mixture", [False, True], ids=["single", "mixed"])
@pytest.mark.parametrize("is_packed", [False, True], ids=["rows", "packed"])
def test_owner_with_another_transform_offers_all_items_or_fails(is_packed, is_mixture):
    """The leader compares the offers with the log. Nobody would notice a wait."""
    failure_count = 0
    for seed in range(30):
        owner = ScriptedOwner(seed, 4, is_packed, is_mixture)
        log, generator, job = owner.log, owner.generator, owner.job
        if log.end_item is None or log.end_item < 2:
            continue
        length = generator.choice([FILTERED, FILTERED, 2])
        job.get_lengths = lambda *key, get_lengths=job.get_lengths, length=length: [
            length if index % 7 == 5 else n for index, n in enumerate(get_lengths(*key))
        ]
        split_ids = sorted(generator.sample(range(log.split_count), -(-log.split_count // 2)))
        stop_item = log.head_item - log.last_span.follows_end_item
        owner.owner_set.handle_message(Window(0, 0, stop_item))
        for index in owner.grant_splits(1, split_ids, 0):
            owner.send_phase(1, split_ids, index)
        with suppress(TransformError):
            failure_count += 1
            owner.run_until(
                lambda o=owner, n=stop_item: (
                    o.get_offered_item() >= n or o.list_messages(messages.OwnerFailure)
                )
            )
            failures = owner.list_messages(messages.OwnerFailure)
            assert all(failure.error.type_name == "TransformError" for failure in failures)
            failure_count -= not failures
    assert failure_count


@pytest.fixture
def owner():
    """Ownership 1 has offered the first 30 items of all splits."""
    (owner := ScriptedOwner(1)).offer_all_splits(1, 30)
    return owner


def test_only_items_between_the_release_and_the_limit_are_served(owner):
    owner_set = owner.owner_set
    owner.send_order(1, Limit(27))
    assert len(owner_set.answer_request(owner.get_keys(0, 30)).values) == 27
    assert owner_set.copy_items(owner.get_keys(0, 30)) is None
    owner_set.handle_message(Window(26, 26, 30))
    assert not owner_set.answer_request(owner.get_keys(0, 27)).values
    assert len(owner_set.copy_items(owner.get_keys(26, 27))[0]) == 1
    owner_set.handle_message(Window(27, 27, 30))
    assert owner.pipelines[0].is_closed
    assert owner_set.describe_ownerships() == []


def test_grant_after_a_rewind_survives_an_earlier_release(owner):
    owner.owner_set.handle_message(Window(20, 20, 30))
    owner.grant_splits(2, [0], 5, 20)
    owner.owner_set.handle_message(Window(20, 20, 31))
    owner.owner_set.handle_message(Window(5, 5, 31))
    ranges = [(h.start_item, h.stop_item) for h in owner.owner_set.describe_ownerships()]
    assert ranges == [(20, None), (5, 20)]


def test_new_leader_gets_what_the_previous_one_has_not_finished(owner):
    pipeline, offers = owner.pipelines[0], owner.list_messages(messages.ItemOffer)
    failures = [events.FailureReport(report_id, "default", 0, []) for report_id in range(2)]
    pipeline.send_outputs([events.TransformNotice(), *failures])
    owner.send_order(1, events.FailureReply(0, []))
    owner.send_order(1, events.ProbeRequest("default", 0, [1], request_id=7))
    owner.grant_splits(3, [0], 0, 5)
    owner.start_group([1, 2], logged_item=20)
    assert [report.messages[0].stop_item for report in owner.reports] == [None, 0]
    assert [p.is_closed for p in owner.pipelines] == [False, True]
    assert owner.list_messages(events.ValidationReport) == [events.TransformNotice(), failures[1]]
    first_report = owner.list_messages(events.SlotReport)[0]
    assert first_report.start_item <= 20 < first_report.stop_item
    assert owner.list_messages(events.Progress)
    (offer,) = owner.list_messages(messages.ItemOffer)
    assert offer.records == b"".join(offer.records for offer in offers)
    # Both leaders use request ID 7, and the answer to the first must not reach the second.
    owner.send_order(1, events.ProbeRequest("default", 0, [2], request_id=7))
    for request in [e for e in pipeline.inbox if isinstance(e, events.ProbeRequest)]:
        pipeline.send_outputs([events.ProbeReport(request.request_id, request.row_ids)])
    assert owner.list_messages(events.ProbeReport) == [events.ProbeReport(7, [2])]


def test_request_for_a_confirmed_round_fails_the_ownership(owner):
    owner.grant_splits(2, [0], 0)
    for progress in (PhaseProgress(0, 2), PhaseProgress(0, 1, events.SummaryRequest(1, (0,)))):
        owner.owner_set.handle_message(progress)
    (failure,) = owner.list_messages(messages.OwnerFailure)
    assert (failure.stop_item, failure.error.type_name) == (0, "TransformError")
