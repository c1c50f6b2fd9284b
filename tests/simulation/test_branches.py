"""Schedules without faults in which many branches of one checkpoint skip overlapping steps."""

import pytest

from tests.simulation.processes import RollbackProcess
from tests.simulation.simulation import Simulation

REGRESSION_SEEDS = [39, 120, 1024, 1149, 3017, 10343, 50036]


class BranchSimulation(Simulation):
    has_retention = False

    @property
    def can_start_launch(self):
        return len(self.launches) < 14

    def start_launch(self, *, is_read_only=False, is_last=False):
        if is_last or self.can_start_launch:
            super().start_launch(is_read_only=is_read_only, is_last=is_last)
            launch = self.launches[-1]
            launch.max_fault_count = 0
            if not is_last:
                launch.max_step_count, launch.checkpoint_interval = self.random.choice([1, 2, 3]), 1

    def start_rollback(self, launch):
        random, retained_ids = self.random, self.monitor.list_retained_ids()
        checkpoint_id = random.choice([retained_ids[0], random.choice(retained_ids)])
        step = max(self.monitor.checkpoints[checkpoint_id].state.step, 3) + random.randrange(3)
        skip_steps = random.choice([None, *(range(step, step + count) for count in (1, 2, 3))])
        RollbackProcess(launch, checkpoint_id, skip_steps)

    def _run_launches_with_skips(self):
        for _ in range(7 if self.monitor.list_retained_ids() else 0):
            for _ in range(self.random.choice([1, 1, 2])):
                self.start_rollback(self.launches[-1])
                self._run_remaining_events()
            self.start_launch()
            self._run_remaining_events()


@pytest.mark.parametrize("seed", [*range(10), *REGRESSION_SEEDS])
def test_overlapping_skips_match_the_model(seed):
    simulation = BranchSimulation(seed)
    simulation.run_schedule()
    assert simulation.statistics["log records: RollbackRecord"] >= 7
