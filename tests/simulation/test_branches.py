"""Schedules without faults in which many branches of one checkpoint skip overlapping steps."""

import sys

import pytest
from msgspec.structs import replace

from tests.simulation.processes import RollbackProcess
from tests.simulation.simulation import Simulation
from tests.support.job_changes import add_schedule_entry

REGRESSION_SEEDS = [39, 120, 1024, 1149, 3017, 10343, 30138, 30301, 30797, 50036]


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


class ScheduleSimulation(BranchSimulation):
    """Each launch has an earlier run's settings, apart from the future entries of schedules."""

    order_versions = (3,)

    def draw_job(self, requested_checkpoint_id, *, has_all_sources):
        random, checkpoint_id = self.random, requested_checkpoint_id
        if checkpoint_id is None:
            checkpoint_id = self.monitor.latest_ids[-1]
        if not checkpoint_id:
            return self.workload.draw_settings(has_all_sources=True)
        saved = self.monitor.checkpoints[checkpoint_id]

        def remove_entries(changes):
            return tuple(c for c in changes if c[0] < saved.state.step or random.random() < 0.8)

        run = saved.run
        for descendant in self.monitor.list_descendant_runs(saved):  # Often reuse their entries.
            run = random.choice([run, descendant])
        job = run.launch.settings.job
        sources = (replace(s, weight_changes=remove_entries(s.weight_changes)) for s in job.sources)
        job = replace(
            job, sources=tuple(sources), batch_size_changes=remove_entries(job.batch_size_changes)
        )
        if random.random() < 0.3:
            return job
        step = max(1, saved.state.step + random.randrange(6))
        return add_schedule_entry(random, job, step, job.global_batch_size + 2)


@pytest.mark.parametrize("seed", [*range(10), *REGRESSION_SEEDS])
def test_overlapping_skips_match_the_model(seed):
    simulation = BranchSimulation(seed)
    simulation.run_schedule()
    assert simulation.statistics["log records: RollbackRecord"] >= 7


def test_changed_schedules_withhold_skipped_rows_in_time():
    deferred_count = 0
    for seed in range(20):
        simulation = ScheduleSimulation(seed)
        simulation.run_schedule()
        deferred_count += simulation.statistics["skipped steps: deferred"]
    assert deferred_count >= 20


if __name__ == "__main__":  # A longer campaign: python -m tests.simulation.test_branches 0 2000
    for seed in range(int(sys.argv[1]), int(sys.argv[2])):
        print("seed", seed)
        BranchSimulation(seed).run_schedule()
        ScheduleSimulation(seed).run_schedule()
