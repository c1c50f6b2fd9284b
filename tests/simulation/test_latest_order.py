"""The simulations of faults, branches and schedules, for jobs of order version 4."""

import sys

import pytest

from tests.simulation.simulation import Simulation
from tests.simulation.test_branches import BranchSimulation, ScheduleSimulation

SIMULATION_TYPES = [Simulation, BranchSimulation, ScheduleSimulation]


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("simulation_type", SIMULATION_TYPES)
def test_schedule_keeps_the_promises(simulation_type, seed):
    class Version4Simulation(simulation_type):
        order_versions = (4,)

    Version4Simulation(seed).run_schedule()


if __name__ == "__main__":  # A longer campaign: python -m tests.simulation.test_latest_order 8 500
    for seed in range(int(sys.argv[1]), int(sys.argv[2])):
        print("seed", seed, flush=True)
        for simulation_type in SIMULATION_TYPES:
            test_schedule_keeps_the_promises(simulation_type, seed)
