"""A quick set of schedules. `python -m tests.simulation` runs 100,000."""

import os
import subprocess
import sys
from unittest.mock import patch

import pytest

from exactstream.coordination.coordinator.step_log_writer import StepLogWriter
from tests.simulation.faults import FAULTS
from tests.simulation.runner import Summary, run_schedules
from tests.simulation.simulation import Simulation

REQUIRED_STATES = {
    "coordinator: receive Join",
    "coordinator: receive SummaryReport",
    "coordinator: receive CursorReport",
    "coordinator: receive Leave",
    "coordinator: receive FailureReport",
    "coordinator: receive ProbeReport",
    "worker: receive FailureReply",
    "storage: read manifests",
    "storage: write start record",
    "storage: write bad-rows",
    "storage: write manifests",
    "storage: write commit record",
    "storage: write expiry record",
    "storage: write rollback record",
    "storage: delete manifests",
    "worker: start run",
    "worker: start replay",
    "worker: report replay",
    "worker: reconnect",
    "worker: take unconfirmed step",
    "worker: apply rebalance",
    "worker: start tail",
    "worker: take last step",
    "worker: learn of commit",
    "worker: leave",
}


def check_recorded_schedule(seed):
    """The step log and the confirmation of failures change a schedule, so also run without them."""
    assert run_schedules([seed]).failures == []
    with patch.object(Simulation, "has_step_log", False), patch.object(StepLogWriter, "start"):
        assert run_schedules([seed]).failures == []
        with patch.object(Simulation, "confirms_failures", False):
            assert run_schedules([seed]).failures == []


def test_schedules_keep_the_promises():
    summary = Summary()
    for seed in range(800):
        summary.add_summary(run_schedules([seed]))
        if summary.failures:
            pytest.fail(summary.failures[0], pytrace=False)
    state_counts, kind_counts = summary.count_faults()
    assert not REQUIRED_STATES - state_counts.keys()
    assert sorted(kind_counts) == list(FAULTS)
    assert summary.statistics["rows that only one host rejected"]
    assert summary.statistics["checkpoints that the step log reaches"]


def test_seed_replays_the_same_events_in_another_process(pytestconfig):
    traces = [
        subprocess.check_output(
            [sys.executable, "-m", "tests.simulation", "--seed", "6"],
            cwd=pytestconfig.rootpath,
            env={**os.environ, "PYTHONHASHSEED": hash_seed},
            text=True,
        )
        for hash_seed in ("1", "2")
    ]
    assert "FAULT" in traces[0]
    assert traces[0] == traces[1]


@pytest.mark.parametrize("seed", [2352, 1_000_001_470, 1_000_011_039])
def test_skip_selects_the_run_of_a_partly_delivered_step(seed):
    check_recorded_schedule(seed)


def test_a_worker_stays_until_its_peers_have_reached_an_early_phase_change():
    assert run_schedules([3_000_001_786]).failures == []


def test_schedules_with_faults_in_fence_requests_and_bad_row_listings():
    assert run_schedules(range(2_000_000_000, 2_000_000_030)).failures == []


def test_skip_while_a_live_run_stores_its_resolution():
    check_recorded_schedule(1_000_005_887)


def test_accepted_transform_change_in_the_tail_of_whole_documents():
    check_recorded_schedule(1_000_001_707)


def test_new_transform_version_is_accepted_after_other_columns_and_a_filter():
    check_recorded_schedule(2_000_502_724)
