"""The simulations of faults, branches and schedules, for jobs of order versions 4 and 5."""

import sys

import pytest

from tests.simulation.elastic.simulation import ElasticSimulation
from tests.simulation.simulation import FIRST_VERSION_5_SEED, Simulation
from tests.simulation.test_branches import BranchSimulation, ScheduleSimulation

SIMULATION_TYPES = [Simulation, BranchSimulation, ScheduleSimulation]


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("simulation_type", SIMULATION_TYPES)
@pytest.mark.parametrize("order_version", [4, 5])
def test_schedule_keeps_the_promises(order_version, simulation_type, seed):
    class VersionSimulation(simulation_type):
        order_versions = (order_version,)

    VersionSimulation(seed).run_schedule()


@pytest.mark.parametrize("seed", range(FIRST_VERSION_5_SEED, FIRST_VERSION_5_SEED + 20))
def test_elastic_schedule_with_whole_rows_keeps_the_promises(seed):
    ElasticSimulation(seed).run_schedule()


if __name__ == "__main__":  # A longer campaign: python -m tests.simulation.test_latest_order 8 500
    for seed in range(int(sys.argv[1]), int(sys.argv[2])):
        print("seed", seed, flush=True)
        for simulation_type in SIMULATION_TYPES:
            for order_version in (4, 5):
                test_schedule_keeps_the_promises(order_version, simulation_type, seed)
