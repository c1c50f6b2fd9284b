"""The timeline's sums, its bounded size, and which ranks it calls slow."""

import random

import pytest

from exactstream.checkpoint.encoding import encode_object
from exactstream.checkpoint.timeline import SLOW_RANK_CAUSE, Delay, merge_intervals
from exactstream.coordination.coordinator.timeline import TimelineRecorder
from exactstream.coordination.messages import Activity
from exactstream.metrics import Stall


def create_recorder(world_size):
    recorder = TimelineRecorder(world_size, "host-{}".format)
    recorder.create_timeline(0, 0.0)
    return recorder


def simulate_job(step_seconds, seconds, *, is_lock_step=True, is_visible=True):
    """Return a timeline for every 5 s. Each rank samples its training thread once a second."""
    generator, recorder = random.Random(0), create_recorder(len(step_seconds))
    offsets = [generator.random() for _ in step_seconds]
    counts, timelines = [0] * len(step_seconds), []
    for now in range(5, seconds + 1, 5):
        for rank, own_seconds in enumerate(step_seconds):
            period = max(step_seconds) if is_lock_step else own_seconds
            share = is_visible * (1 - own_seconds / period)
            counts[rank] += sum(generator.random() < share for _ in range(5))
            step_count = int(now / period + offsets[rank])
            recorder.add_activity(rank, Activity(now, 0.0, step_count, now, counts[rank]))
        timelines.append(recorder.create_timeline(0, now))
    return timelines


@pytest.mark.parametrize("is_lock_step", [False, True])
@pytest.mark.parametrize("world_size", [2, 3, 200])
def test_slow_rank_is_named(world_size, is_lock_step):
    step_seconds = [0.5] * world_size
    step_seconds[1] = 1.5
    timelines = simulate_job(step_seconds, 180, is_lock_step=is_lock_step)
    assert {slow.rank for timeline in timelines for slow in timeline.slow_ranks} == {1}
    (slow,), delay = timelines[-1].slow_ranks, timelines[-1].delays[-1]
    assert (slow.host, slow.factor) == ("host-1", pytest.approx(3, rel=0.5))
    assert (delay.cause, delay.rank, delay.stop_seconds) == (SLOW_RANK_CAUSE, 1, 180)


def test_small_delay_is_named_later():
    timelines = simulate_job([0.5] * 15 + [0.625], 900)
    assert {slow.rank for timeline in timelines for slow in timeline.slow_ranks} == {15}
    assert timelines[-1].slow_ranks[0].factor == pytest.approx(1.25, abs=0.05)


@pytest.mark.parametrize(
    ("step_seconds", "options"),
    [
        ([0.1] + [1.0] * 7, {}),  # One rank is fast.
        ([0.95, 1.0] * 200, {}),
        ([20.0] * 50, {}),
        ([0.5, 0.5, 1.5], {"is_visible": False}),
    ],
)
def test_no_rank_is_named_without_evidence(step_seconds, options):
    assert not any(timeline.slow_ranks for timeline in simulate_job(step_seconds, 300, **options))


def test_goodput_counts_waits_and_uneven_batches_once():
    recorder = create_recorder(2)
    for worker in (0, 1):
        recorder.add_activity(worker, Activity(4.0, 1.0, 3, 0, 0, 9.0, 10.0))
        recorder.add_activity(worker, activity := Activity(10.0, 2.0, 8, 0, 0, 18.0, 20.0))
        for stale_activity in (activity, Activity(0.1), None):
            recorder.add_activity(worker, stale_activity)
    for now in (2.0, 2.5, 10.0, 11.0):  # A request for the live status changes no total.
        interval = recorder.create_timeline(8, now).merge_last_intervals(60)
        assert (interval.steps_per_second, interval.goodput) == pytest.approx((0.8, 0.72))


def test_stall_keeps_the_rank_that_was_named_longest():
    recorder = create_recorder(4)
    for now, rank in enumerate([3, 1, 1, 1, 2], 5):
        recorder.add_stall(Stall("training", now - 2, f"frame {rank}", rank=rank), now)
    assert recorder.create_timeline(0, 10).delays == [Delay(2, 9, "training", 1, "", "frame 1")]


def test_long_run_has_a_bounded_size_and_exact_totals():
    recorder = create_recorder(1)
    for number in range(1, 3001):
        now = 5.0 * number
        recorder.add_activity(0, Activity(now, now / 10, number))
        seconds = 4.0 if number == 7 else 1.0
        recorder.add_stall(Stall("store", seconds - 0.5, "x" * 9000), now - 0.5)
        recorder.add_stall(stall := Stall("store", seconds, "x" * 9000), now)
        recorder.add_stall(stall, now + 0.5)  # It has ended, but is still reported.
        timeline = recorder.create_timeline(number, now)
    total = merge_intervals(timeline.intervals)
    assert (total.step_count, total.goodput) == (3000, pytest.approx(0.9))
    assert timeline.delay_seconds == {"store": 3003.0}
    assert (31.0, 35.0) in [(delay.start_seconds, delay.stop_seconds) for delay in timeline.delays]
    assert timeline.merge_last_intervals(60).worker_seconds == 60
    assert len(encode_object(timeline)) < 20_000
