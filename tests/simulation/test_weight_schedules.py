"""A quick set of elastic schedules with live weights."""

from tests.simulation.elastic.live_weights import WeightSimulation
from tests.simulation.runner import run_schedules


def test_live_weights_give_the_order_of_a_schedule():
    summary = run_schedules(range(80), WeightSimulation)
    assert summary.failures == []
    assert summary.statistics["weight changes: refused"]
    assert summary.statistics["weight changes: with another order"]
