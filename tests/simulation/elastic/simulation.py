"""One seeded schedule of an elastic job: launches with faults, after which the job must finish."""

import random
from collections import Counter
from contextlib import ExitStack, suppress
from unittest.mock import patch

from greenlet import getcurrent
from msgspec.structs import replace

from exactstream.assignment.settings import BalanceSettings
from exactstream.checkpoint.step_log import lineage_store
from exactstream.order.mixer import choose_column_stride
from exactstream.order.settings import BatchSizeTarget
from tests.simulation.elastic.faults import ElasticFaultInjector
from tests.simulation.elastic.launch import Launch
from tests.simulation.elastic.monitor import AmbiguousSkip, Monitor
from tests.simulation.monitor import check_condition
from tests.simulation.scheduler import Scheduler
from tests.simulation.simulation import FIRST_VERSION_5_SEED, Simulation
from tests.simulation.workload import Workload, has_schedule

_MAX_FAULTY_LAUNCH_COUNT, _MAX_LAUNCH_COUNT = 3, 8
_HANG_SECONDS = 40  # After the last step, and the end of the last fault.
_MAX_SECONDS = 800
_SETTLING_SECONDS = 0.25  # A dead process's requests still arrive.
# Small values make a short job release, reload and rebalance as a long one does.
_CONSTANTS = {
    "exactstream.elastic.coordinator.log_replica._KEPT_ITEM_COUNT": [0, 10],
    "exactstream.elastic.coordinator.assigner._REBALANCE_SECONDS": [0.1],
    "exactstream.elastic.coordinator.assigner._SAMPLE_SECONDS": [0.02],
    "exactstream.elastic.coordinator.capacities._MIN_DELAY_SECONDS": [0.02],
    "exactstream.elastic.coordinator.capacities._SPEED_SECONDS": [0.02],
    "exactstream.elastic.coordinator.production._SEGMENT_SECONDS": [0],
    "exactstream.elastic.coordinator.production._MAX_ADOPTED_LAG_STEPS": [0],
    "exactstream.elastic.coordinator.leadership._FOLLOW_SECONDS": [0.2],
    "exactstream.pipeline.scheduler._OWNER_RESULT_SECONDS": [0, 0.5],
}
_SNAPSHOT_MODULES = (
    "step_log.log",
    "step_log.builder",
    "checkpoint.step_log.lineage_store",
    "checkpoint.step_log.lineages",
)


class ElasticSimulation(Simulation):
    command_flag = "--elastic "
    order_versions = (1, 2, 3, 4, 4, 4, 4, 4)
    delays_later_requests = True
    is_verbose = False
    fault_injector_type = ElasticFaultInjector
    mixture_share = 0.35
    constants = _CONSTANTS

    def __init__(self, seed):
        self.random = self.host_random = generator = random.Random(f"elastic {seed}")
        self.scheduler, self.main_thread = Scheduler(), getcurrent()
        self.statistics, self.trace = Counter(), []
        self.launches, self.groups, self.workers, self.coordinators = [], [], {}, {}
        order_versions = (5,) if seed >= FIRST_VERSION_5_SEED else self.order_versions
        self.workload = Workload(generator, order_versions, self.mixture_share)
        self.monitor = Monitor(self)
        self.faults = self.fault_injector_type(self)
        self.store_blocked_until, self.disturbed_until, self.step_time = 0.0, -1.0, 0.0
        self.has_direct_links = generator.random() < 0.9
        self.balance = None
        self._max_latency_seconds = generator.choice([0.002, 0.02, 0.06])
        self._iteration_seconds = generator.choice([0, 0, 0.01])
        self._multiple_of = generator.choice([None, None, None, 1, 2])
        self._job = self._draw_job()
        self.workload.model.choose_stride = self._multiple_of and choose_column_stride
        if generator.random() < 0.2:
            unit = generator.choice([None, "fragment" if self._job.packing else "row"])
            self.balance = BalanceSettings(unit, attention_cost=0.1)

    def draw_fault_count(self):
        is_faulty = len(self.launches) <= _MAX_FAULTY_LAUNCH_COUNT
        return self.random.choice([2, 3, 5, 8, 12]) * is_faulty

    def draw_iteration_seconds(self):
        """Return for how long a coordinator's event loop collects messages."""
        return self._iteration_seconds * self.random.random()

    @property
    def is_store_slow(self):
        return self._max_latency_seconds > 0.05

    def disturb(self, seconds):
        """Allow groups that form until then to fail."""
        end_time = self.scheduler.time + seconds + _SETTLING_SECONDS
        self.disturbed_until = max(self.disturbed_until, end_time)

    def start_launch(self):
        """New exclusions, as after a takedown, or other settings start another lineage."""
        job = self._job
        if (
            self.launches
            and self.random.random() < 0.4
            and not (job.is_elastic and has_schedule(job))
        ):
            self._job = self._draw_job()
        if len(self.launches) < _MAX_LAUNCH_COUNT:
            Launch(self, self._job)

    def _draw_job(self):
        job = self.workload.draw_settings(has_all_sources=True)
        if not has_schedule(job):
            job = replace(
                job, global_batch_size=-(-job.global_batch_size // self.random.choice([1, 2, 3]))
            )
        if self._multiple_of:
            sizes = ((0, job.global_batch_size), *job.batch_size_changes)
            targets = tuple(
                (step, BatchSizeTarget(size, self._multiple_of)) for step, size in sizes
            )
            job = replace(job, batch_size_targets=targets)
        return job

    def _run_launches(self):
        kind = self.workload.kind + ", ElasticBatchSize" * self._job.is_elastic
        self.statistics[f"schedules: {kind}"] += 1
        with ExitStack() as stack:
            for name, values in self.constants.items():
                if self.random.random() < 0.4:
                    stack.enter_context(patch(name, self.random.choice(values)))
            interval = self.random.choice([1, 2, 16])
            for name in _SNAPSHOT_MODULES:
                stack.enter_context(patch(f"exactstream.{name}.SNAPSHOT_INTERVAL", interval))
            stack.enter_context(patch.object(lineage_store, "_READ_COUNT", 2 * interval))
            stack.enter_context(suppress(AmbiguousSkip))
            stack.callback(self._terminate_processes)
            while not any(launch.is_finished and not launch.is_fenced for launch in self.launches):
                check_condition(
                    len(self.launches) < _MAX_LAUNCH_COUNT, "liveness: too many launches"
                )
                self.start_launch()
                self._wait_for_exits()
            self.monitor.check_location()

    def _wait_for_exits(self):
        scheduler, start_time = self.scheduler, self.scheduler.time

        def is_over():
            idle_seconds = scheduler.time - max(start_time, self.disturbed_until, self.step_time)
            return idle_seconds > _HANG_SECONDS or scheduler.time > start_time + _MAX_SECONDS

        scheduler.run_until(is_over)
        names = [process.name for process in scheduler.processes]
        check_condition(
            not names, f"liveness: {names} still run {_HANG_SECONDS} s after the last fault"
        )

    def _terminate_processes(self):
        for process in list(self.scheduler.processes):
            process.terminate()
