"""A quick set of elastic schedules. `python -m tests.simulation --elastic` runs 100,000."""

import os
import subprocess
import sys
from unittest.mock import patch

import pytest

from exactstream.checkpoint.step_log.lineage_store import LineageStore
from exactstream.errors import CheckpointError
from tests.simulation.elastic.faults import FAULTS, ElasticFaultInjector
from tests.simulation.elastic.simulation import ElasticSimulation
from tests.simulation.monitor import Violation
from tests.simulation.runner import Summary, run_schedules

REQUIRED_STATES = {
    *(f"storage: write {name}" for name in ("step-log", "bad-rows", "manifests")),
    *(f"storage: write {name} record" for name in ("start", "commit")),
    *(f"coordinator: receive {name}" for name in ("GroupJoin", "PhaseSummary", "OwnershipUpdate")),
    *(f"worker: receive {name}" for name in ("GroupStart", "Grant", "Limit", "PhaseEnd")),
    "coordinator: lose link",
    "trainer: take step",
}
REQUIRED_STATISTICS = {
    *(f"worker errors: {name}Error" for name in ("Group", "RolledBack", "RunSuperseded")),
    *("launches: with another order", "skipped steps", "ownerships: with another transform"),
    *("rows that only one host rejected", "batches from split servers"),
    "checkpoints that a later group committed",
}


def test_schedules_keep_the_promises():
    """Any change of the protocol changes the schedules, so their count follows the coverage."""
    summary = Summary()
    for seed in range(1000):
        summary.add_summary(run_schedules([seed], ElasticSimulation))
        if summary.failures:
            pytest.fail(summary.failures[0], pytrace=False)
        state_counts, kind_counts = summary.count_faults()
        covered = +(state_counts + kind_counts + summary.statistics)
        missing = {*REQUIRED_STATES, *REQUIRED_STATISTICS, *FAULTS} - covered.keys()
        if seed >= 250 and not missing:
            break
    assert not missing


def test_seed_replays_the_same_events_in_another_process(pytestconfig):
    traces = [
        subprocess.check_output(
            [sys.executable, "-m", "tests.simulation", "--elastic", "--seed", "6"],
            cwd=pytestconfig.rootpath,
            env={**os.environ, "PYTHONHASHSEED": hash_seed},
            text=True,
        )
        for hash_seed in ("1", "2")
    ]
    assert "FAULT" in traces[0]
    assert traces[0] == traces[1]


def create_directed_type(state, *faults):
    """Return a simulation in which only `state` causes faults, and always these."""

    class DirectedFaults(ElasticFaultInjector):
        def enter_state(self, entered, process, operation=None):
            launch, simulation = process.launch, self._simulation
            simulation.record_event(process, entered)
            if entered != state or launch.fault_count >= launch.max_fault_count:
                return None
            if self._random.random() < 0.5:
                return None
            launch.fault_count += 1
            own_faults = [
                fault for fault in faults if fault in self.operation_faults.get(operation, ())
            ]
            for fault in faults:
                self._record_fault(state, fault, process)
                if fault not in own_faults:
                    self._apply_fault(fault, process, simulation.draw_duration())
            return next(iter(own_faults), None)

    class DirectedSimulation(ElasticSimulation):
        fault_injector_type = DirectedFaults

    return DirectedSimulation


@pytest.mark.parametrize(
    ("state", "faults"),
    [
        pytest.param("save checkpoint", ["reset"], id="report_is_lost_with_a_link"),
        pytest.param(
            "save checkpoint", ["slow_commit_after", "reset"], id="result_is_lost_with_a_link"
        ),
    ],
)
def test_schedules_with_a_directed_fault(state, faults):
    """Unlike a single seed, these still reach their state after a change of the protocol."""
    summary = run_schedules(range(25), create_directed_type(f"trainer: {state}", *faults))
    assert summary.failures == []
    assert all(summary.fault_counts[f"trainer: {state}", fault] for fault in faults)


@pytest.mark.parametrize("seed", range(3))
def test_expired_segment_ends_only_the_group_that_appends_after_it(seed):
    """Another group's retention can delete the end of a slow leader's log."""

    def append_segment(lineage, segment):
        if segment.number == 1 and not errors:
            errors.append(CheckpointError("the step log segment has expired"))
            simulation.disturb(1)
            raise errors[0]
        return original(lineage, segment)

    simulation, errors, original = create_directed_type(None)(seed), [], LineageStore.append_segment
    with patch.object(LineageStore, "append_segment", append_segment):
        simulation.run_schedule()
    assert errors and len(simulation.launches) == 1
    assert not simulation.statistics["worker errors: CheckpointError"]


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(152, id="commit_after_result_lost_with_a_link"),
        pytest.param(103_141, id="only_split_servers_have_working_pipelines"),
        pytest.param(108_020, id="launch_read_before_the_latest_checkpoint"),
        pytest.param(116_290, id="standby_read_the_launch_during_retention"),
        pytest.param(137_151, id="position_moves_back_before_a_new_ownership"),
        pytest.param(133_489, id="owner_knows_a_later_phase_than_the_leader"),
    ],
)
def test_schedule_that_found_a_bug(seed):
    """Each fails without its fix only as long as no change of the protocol shifts its schedule."""
    assert run_schedules([seed], ElasticSimulation).failures == []


@pytest.mark.xfail(strict=True, raises=Violation, reason="it chooses a new lineage")
def test_new_coordinator_outlasts_the_expiry_of_the_checkpoint_that_it_reads():
    ElasticSimulation(5225979).run_schedule()


@pytest.mark.xfail(strict=True, raises=Violation, reason="the step starts after the dropped items")
def test_group_joins_before_the_log_has_the_dropped_items_of_an_epoch():
    ElasticSimulation(6027243).run_schedule()
