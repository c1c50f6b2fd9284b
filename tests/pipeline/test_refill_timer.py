"""A regular consumer wakes no thread, and an irregular one is still refilled."""

import math
import time
import weakref
from itertools import islice
from types import SimpleNamespace

import pytest

from exactstream import Loader, TransformFactory
from exactstream.pipeline import refill_timer
from tests.support.loader_jobs import wait_until


@pytest.mark.parametrize(
    ("take_times", "max_step_count", "now", "expected_wake_time", "expected_step_count"),
    [
        pytest.param([1, 2], 6, 2.3, 4.3, 6, id="regular steps"),
        pytest.param([1], 6, 1.3, math.inf, 4, id="unknown rate"),
        pytest.param([1, 2], 6, 4.4, math.inf, 4, id="paused consumer"),
        pytest.param([1, 1.0001], 6, 1.0001, math.inf, 4, id="fast consumer"),
        pytest.param([1, 2], 3, 2.3, math.inf, 4, id="no spare steps"),
    ],
)
def test_timer_is_armed_only_for_a_usable_prediction(
    monkeypatch, take_times, max_step_count, now, expected_wake_time, expected_step_count
):
    monkeypatch.setattr(refill_timer, "time", SimpleNamespace(monotonic=lambda: now))
    timer = refill_timer.RefillTimer()
    for step_count, take_time in enumerate(take_times, 1):
        timer.record_steps(step_count, take_time)
    timer.schedule_refill(4, max_step_count)
    assert timer.arm_timer() == pytest.approx(expected_wake_time)
    assert timer.wake_step_count == expected_step_count


@pytest.mark.parametrize("transform", [None, dict])
@pytest.mark.parametrize("prefetch_rows", [None, 0, 128])
def test_irregular_consumer_gets_all_rows_and_its_batches_are_freed(
    arguments, transform, prefetch_rows
):
    row_ids = []
    arguments |= {"transform": transform, "prefetch_rows": prefetch_rows, "epoch_count": 8}
    with Loader(**arguments, collate=TransformFactory(lambda: lambda _: set())) as loader:
        batches = iter(loader)
        for step_count, step_seconds in [(30, 0.005), (2, 0.3), (60, 0), (100, 0.003)]:
            for batch in islice(batches, step_count):
                row_ids += batch.row_ids
                get_collated = weakref.ref(batch.collated)
                del batch
                time.sleep(step_seconds)
                wait_until(lambda get=get_collated: get() is None, 10)
        row_ids += [row_id for batch in batches for row_id in batch.row_ids]
    assert sorted(row_ids) == sorted(8 * [row_id for row_id in range(600) if row_id % 50])
