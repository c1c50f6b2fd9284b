"""The read policy in virtual time, on a quarter of the reference job and of its slow store."""

from unittest.mock import patch

import pytest

from exactstream.reading import read_policy
from tests.simulation.epoch_ends import create_reference_job, create_small_sources_job
from tests.simulation.read_load import SimulatedJob

SPLIT_COUNT = 512


@pytest.mark.parametrize("world_size", [6, 96])
@pytest.mark.parametrize("is_resume", [True, False])
def test_only_the_first_step_waits(world_size, is_resume):
    job = SimulatedJob(world_size, SPLIT_COUNT, is_resume=is_resume)
    job.run_until_step(1)
    assert len(job.store.request_times) <= (1.25 if is_resume else 2.25) * SPLIT_COUNT
    job.run_until_step(45)
    assert sum(job.waits[1:]) == 0
    assert len(job.commit_seconds) == 2
    assert max(job.commit_seconds) < 0.5


@pytest.mark.parametrize("step", [10, 20])
def test_no_step_waits_when_the_bandwidth_falls_to_a_fifth(step):
    job = SimulatedJob(8, SPLIT_COUNT)
    job.run_until_step(step)
    job.store.bytes_per_second /= 5
    job.run_until_step(240)
    assert sum(job.waits[1:]) == 0


def test_full_queues_need_few_requests_and_outlast_a_minute_of_failures():
    job = SimulatedJob(8, SPLIT_COUNT)
    job.run_until_step(240)
    assert job.count_requests_per_second(80) <= 50 / 4
    job.store.is_failing = True
    job.run_until_step(360)
    job.store.is_failing = False
    job.run_until_step(700)
    assert sum(job.waits[1:]) == 0


def test_a_lasting_failure_is_raised_only_once_a_step_needs_the_read():
    job = SimulatedJob(2, 16)
    job.run_until_step(60)
    job.store.is_failing = True
    job.run_until_step(60 + 200)
    with pytest.raises(OSError, match="unavailable"):
        job.run_until_step(1000)


def test_blocks_stay_within_a_small_budget():
    job = SimulatedJob(1, 64, max_bytes=48 << 20)
    for step in range(1, 200):
        job.run_until_step(step)
        assert job.ranks[0].scheduler.cache.byte_count <= 48 << 20


def test_a_read_that_only_started_during_a_wait_is_repeated_after_its_failure():
    job = SimulatedJob(1, 16)
    scheduler = job.ranks[0].scheduler
    scheduler.advance_rounds(0, 0, 0)
    scheduler.take_task()
    requests = list(scheduler.take_reads(0))
    with patch.object(scheduler.read_policy, "finish_request"):  # The policy still awaits it.
        scheduler.finish_read(requests[0], [b"block"] * len(requests[0].entry_ids))
    for request in requests[1:]:
        scheduler.finish_read(request, [b"block"] * len(request.entry_ids))
    job.run_until_step(3)
    scheduler.finish_read(requests[0], OSError("the store was unavailable"))
    scheduler.advance_rounds(4, 4 * 16, job.clock.time)
    assert requests[0] in list(scheduler.take_reads(job.clock.time))


def test_workers_with_two_splits_do_not_overload_a_slowed_store(monkeypatch):
    monkeypatch.setattr(read_policy, "_MIN_FILL_BYTES_PER_SECOND", 8 << 20)  # An eighth of the job.
    job = SimulatedJob(128, 256)
    job.run_until_step(4)
    job.store.bytes_per_second /= 5
    job.run_until_step(70)
    assert sum(job.waits[1:]) == 0


def test_minimum_bandwidth_forms_no_long_queue_in_a_small_store():
    """Each segment of an elastic job's step log waits in that queue."""
    job, queue_seconds = SimulatedJob(12, 256, is_packed=True), []
    for step in range(4, 45):
        job.run_until_step(step)
        queue_seconds.append(job.store.request_idle_time - job.clock.time)
    assert max(queue_seconds) < 0.75  # The limit on concurrent reads alone allows 1.04 s.


@pytest.mark.parametrize("world_size", [96, 256])
def test_store_that_answers_in_random_order_gets_few_hedges(world_size):
    job = SimulatedJob(world_size, SPLIT_COUNT)
    job.store.is_ordered = False
    job.run_until_step(1)
    assert len(job.store.request_times) <= 1.25 * SPLIT_COUNT


def test_packed_ranks_keep_their_pace_while_they_wait_for_a_confirmation(monkeypatch):
    monkeypatch.setattr(read_policy, "_MIN_FILL_BYTES_PER_SECOND", 16 << 20)
    job = SimulatedJob(96, SPLIT_COUNT, is_packed=True)
    job.run_until_step(45)
    assert sum(job.waits[1:]) == 0


def test_ends_of_source_epochs_delay_no_step():
    (job := create_reference_job(3, 32, 0)).run_steps()
    assert max(source.epoch for source in job.planner.get_phase(20).phase.sources) > 0
    assert sum(job.waits[1:]) == 0
    assert min(job.leads[60:200]) > 30


def test_small_repeating_sources_cost_only_round_trips():
    (job := create_small_sources_job(True, 12, 0)).run_steps(30)
    assert sum(job.waits[1:]) < 0.5
    assert len(job.store.request_times) < 2500
