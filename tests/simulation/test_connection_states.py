"""Sequences of connection faults under the default timeouts.

Those that a worker survives must only delay the run. The loss of a process must be noticed within
about two minutes, in whatever state it leaves a connection.
"""

from unittest.mock import patch

import pytest

from exactstream.options import TimeoutOptions
from tests.simulation import launch as launch_module
from tests.simulation.simulation import Simulation

MAX_DETECTION_SECONDS = 125
SEEDS = range(25)


@pytest.fixture(autouse=True)
def use_default_timeouts(monkeypatch):
    for name in ("_SHORT_TIMEOUTS", "_LONG_TIMEOUTS"):
        monkeypatch.setattr(launch_module, name, TimeoutOptions())


class StartedRun:
    """A run of several workers without random faults, whose first step outlasts the test's."""

    def __init__(self, simulation):
        self.launch = simulation.launches[0]
        self.random, self.scheduler = simulation.random, simulation.scheduler
        self.launch.step_seconds = 0.01
        self.rank_0, *self.others = self.launch.workers
        self.worker = self.random.choice(self.others)
        for process in self.launch.workers:
            process.consumer._request_step = lambda: None
        self.scheduler.run_until(lambda: all(w.consumer.run for w in self.launch.workers))
        self.advance_time(0, 10)

    def advance_time(self, min_seconds, max_seconds):
        end_time = self.scheduler.time + self.random.uniform(min_seconds, max_seconds)
        self.scheduler.call_at(end_time, lambda: None)
        self.scheduler.run_until(lambda: self.scheduler.time >= end_time)

    def finish_job(self):
        for process in self.launch.workers:
            del process.consumer._request_step
            process.call_later(0, process.consumer._request_step)
        self.launch.simulation._wait_for_exits()

    def reset_coordinator_end(self):
        endpoint = self.worker.session.channel.connection.peer
        endpoint.is_dropping = True
        endpoint.reset()

    def reset_worker_end(self):
        endpoint = self.worker.session.channel.connection
        endpoint.is_dropping = True
        endpoint.reset()

    def partition_worker(self):
        end_time = self.scheduler.time + self.random.uniform(15, 95)
        self.worker.receive_blocked_until = end_time
        self.worker.send_blocked_until = self.random.choice([0, end_time])

    def pause_worker(self):
        self.worker.pause(self.random.uniform(15, 300))

    def pause_rank_0(self):
        self.rank_0.pause(self.random.uniform(15, 300))

    def reset_connection_of_paused_rank_0(self):
        self.pause_rank_0()
        self.reset_worker_end()

    def lose_answers_to_reconnection(self):
        self.reset_worker_end()
        self.scheduler.run_until(lambda: self.worker.session.channel.connection)
        self.worker.receive_blocked_until = self.scheduler.time + self.random.uniform(25, 95)


FAULTS = [
    StartedRun.reset_coordinator_end,
    StartedRun.reset_worker_end,
    StartedRun.partition_worker,
    StartedRun.pause_worker,
    StartedRun.pause_rank_0,
    StartedRun.reset_connection_of_paused_rank_0,
    StartedRun.lose_answers_to_reconnection,
]


def iterate_runs():
    for seed in SEEDS:
        simulation = Simulation(seed)
        with patch("exactstream.order.resume.ORDER_VERSION", simulation.workload.order_version):
            simulation.start_launch(is_last=True)
            if len(simulation.launches[0].workers) > 1:
                print("seed", seed)
                yield StartedRun(simulation)
        for process in list(simulation.scheduler.processes):
            process.terminate()


@pytest.mark.parametrize("inject_fault", FAULTS)
def test_transient_fault_only_delays_the_run(inject_fault):
    for run in iterate_runs():
        inject_fault(run)
        run.advance_time(310, 320)
        run.finish_job()
        assert run.launch.finished_worker_count == len(run.launch.workers)


@pytest.mark.parametrize("inject_fault", FAULTS)
@pytest.mark.parametrize("is_rank_0_lost", [False, True])
def test_lost_process_is_noticed_in_every_state(inject_fault, is_rank_0_lost):
    for run in iterate_runs():
        run.launch.may_fail, run.launch.handle_failure = True, lambda: None
        lost, survivor = (run.rank_0, run.worker) if is_rank_0_lost else (run.worker, run.rank_0)
        inject_fault(run)
        run.advance_time(0, 45)
        for end_process in run.random.choice(
            [[lost.crash], [lost.lose_power], [lost.crash, lost.lose_power]]
        ):
            end_process()
            run.advance_time(0, 8)
        while survivor.is_paused or run.scheduler.time < run.worker.receive_blocked_until < 1e9:
            run.advance_time(1, 1)
        run.advance_time(MAX_DETECTION_SECONDS, MAX_DETECTION_SECONDS)
        if is_rank_0_lost:
            assert "the coordinator at rank 0" in str(survivor.session.error)
        else:
            assert survivor.host.coordinator.membership.members[lost.worker].has_exited
