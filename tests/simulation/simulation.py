"""One seeded schedule: launches with faults, then a launch without any that must finish the job."""

import random
from collections import Counter
from unittest.mock import patch

from tests.simulation.faults import FaultInjector
from tests.simulation.launch import Launch
from tests.simulation.monitor import Monitor, check_condition, check_equal
from tests.simulation.processes import RollbackProcess
from tests.simulation.scheduler import Scheduler
from tests.simulation.workload import Workload

_MAX_LAUNCH_COUNT = 5
_HANG_SECONDS = 1000  # Longer than any chain of faults and timeouts.
FIRST_VERSION_4_SEED = 1_000_000_000  # Smaller seeds keep their schedules.
FIRST_LATER_REQUEST_SEED = 2_000_000_000  # See `SimulatedStore._perform_operation`.
FIRST_VERSION_5_SEED = 3_000_000_000  # Each of these jobs packs whole rows.


class Simulation:
    command_flag = ""
    has_retention = True
    order_versions = (1, 2, 3)
    confirms_failures = True  # False replays a schedule that was found before those messages.
    has_step_log = True

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.host_random = random.Random(f"hosts {seed}")
        self.delays_later_requests = seed >= FIRST_LATER_REQUEST_SEED
        self.scheduler = Scheduler()
        self.statistics = Counter()
        self.trace = []
        self.launches = []
        self.addresses = {}
        order_versions = (4,) if seed >= FIRST_VERSION_4_SEED else self.order_versions
        order_versions = (5,) if seed >= FIRST_VERSION_5_SEED else order_versions
        self.workload = Workload(self.random, order_versions)
        self.monitor = Monitor(self)
        self.faults = FaultInjector(self)
        self._max_latency_seconds = self.random.choice([0.002, 0.02, 0.06])

    @property
    def can_start_launch(self):
        return len(self.launches) < _MAX_LAUNCH_COUNT

    def draw_job(self, requested_checkpoint_id, *, has_all_sources):
        return self.workload.draw_settings(has_all_sources=has_all_sources)

    def draw_latency(self):
        return self._max_latency_seconds * self.random.random() ** 3

    def draw_duration(self):
        """Return the length of a fault, from far below the short timeouts to above them all."""
        return self.random.choice([0.1, 1, 3, 8, 25]) * self.random.uniform(0.3, 1)

    def record_event(self, process, description):
        self.trace.append((self.scheduler.time, process.name, description))

    def format_trace(self):
        return "\n".join(f"{time:9.4f} {name}: {text}" for time, name, text in self.trace)

    def start_launch(self, *, is_read_only=False, is_last=False):
        if is_last or self.can_start_launch:
            launch = Launch(self, is_read_only=is_read_only, is_last=is_last)
            self.launches.append(launch)
            self.record_event(launch.workers[0], launch.settings)
            self.statistics["launches"] += 1
            self.statistics["launches: read-only"] += is_read_only
            self.statistics["launches: with replicas"] += launch.settings.replica_count > 1

    def start_rollback(self, launch):
        checkpoint_id = self.random.choice(self.monitor.list_retained_ids())
        step = self.monitor.checkpoints[checkpoint_id].state.step + self.random.randrange(3)
        RollbackProcess(launch, checkpoint_id, self.random.choice([None, range(step, step + 2)]))

    def run_schedule(self):
        """Raise `Violation` if the system breaks a promise."""
        with patch("exactstream.order.resume.ORDER_VERSION", self.workload.order_version):
            self._run_launches()

    def _run_launches(self):
        self.statistics[f"schedules: {self.workload.kind}"] += 1
        try:
            launch_count = self.random.randint(1, 3)
            while len(self.launches) < launch_count:
                self.start_launch()
                self._wait_for_exits()
            self._run_remaining_events()
            self._run_launches_with_skips()
            self.start_launch(is_last=True)
            self._wait_for_exits()
            while (launch := self.launches[-1]).cannot_replay_skips:
                RollbackProcess(launch, self.monitor.latest_ids[-1], range(0))
                self._run_remaining_events()
                self.start_launch(is_last=True)
                self._wait_for_exits()
            self._check_completion()
        finally:
            for process in list(self.scheduler.processes):
                process.terminate()

    def _run_launches_with_skips(self):
        """Few schedules draw a rollback as a fault, and fewer still a fault in its replay."""
        for _ in range(self.random.choice([0, 0, 0, 1, 3])):
            if self.monitor.list_retained_ids():
                self.start_rollback(self.launches[-1])
                self._run_remaining_events()
                self.start_launch()
                self._run_remaining_events()

    def _run_remaining_events(self):
        """Late writes and relaunches are faults too, so they precede the last launch."""
        while self.scheduler.has_events:
            self.scheduler.run_until(lambda: self.scheduler.processes)
            self._wait_for_exits()

    def _wait_for_exits(self):
        scheduler, deadline = self.scheduler, self.scheduler.time + _HANG_SECONDS
        scheduler.run_until(lambda: not scheduler.processes or scheduler.time > deadline)
        names = [process.name for process in scheduler.processes]
        check_condition(not names, f"liveness: {names} still wait after {_HANG_SECONDS} s")

    def _check_completion(self):
        monitor = self.monitor
        for launch in self.launches:
            settings = launch.settings
            is_expired = settings.requested_checkpoint_id in monitor.expired_ids
            if launch is self.launches[-1] or not (
                launch.may_fail
                or launch.may_be_superseded
                or is_expired
                or launch.cannot_replay_skips
                or launch.may_undo_rollback
            ):
                message = f"liveness: the finished workers of launch {launch.number}"
                check_equal(launch.finished_worker_count, settings.worker_count, message)
        model = monitor.checkpoints[monitor.latest_ids[-1]].state.model
        check_equal(model.get_shares(), {}, "liveness: the sources left after the last checkpoint")
        monitor.check_location()
        if self.launches[-1].retained_checkpoint_count:
            monitor.check_deletions()
