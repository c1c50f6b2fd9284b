"""One start of the job by a launcher, and the errors that its workers may raise."""

import re

from exactstream.checkpoint.run_log import NO_CHECKPOINT
from exactstream.coordination.messages import RunSettings
from exactstream.errors import (
    CheckpointError,
    ConfigurationError,
    CoordinationError,
    DamagedCheckpointError,
    RolledBackError,
    RunSupersededError,
)
from exactstream.options import TimeoutOptions
from tests.simulation.monitor import check_condition, check_equal
from tests.simulation.processes import WorkerProcess

_REPLAY_REFUSAL = re.compile(r"skip_steps (\d+):(\d+) by replaying them")
_SHORT_TIMEOUTS = TimeoutOptions(
    join_seconds=10, checkpoint_seconds=10, peer_seconds=12, reconnect_seconds=6
)
# These exceed the total duration of a launch's faults.
_LONG_TIMEOUTS = TimeoutOptions(
    join_seconds=200, checkpoint_seconds=200, peer_seconds=200, reconnect_seconds=200
)
_INTERNAL_ERROR_TEXTS = ("the coordinator failed", "unexpected", "acknowledges", "malformed")


class Launch:
    """The last launch of a schedule has no faults, and runs all sources to their end."""

    def __init__(self, simulation, *, is_read_only, is_last):
        random = self._random = simulation.random
        self.simulation = simulation
        self.number = len(simulation.launches)
        self.workers = []
        self.finished_worker_count = 0
        self.fault_count = 0
        self.max_fault_count = 0 if is_last else random.choice([1, 2, 3, 6])
        self.is_delayed = self.may_fail = self.may_be_superseded = False
        self.cannot_replay_skips = False
        self._initial_object_names = set(simulation.monitor.objects)
        # By the rollback in force at this launch's start, or by a later one.
        self.discarded_ids = set(simulation.monitor.discarded_ids)
        self.has_long_timeouts = random.random() < 0.25
        self.timeouts = _LONG_TIMEOUTS if self.has_long_timeouts else _SHORT_TIMEOUTS
        self.settings = self._draw_settings(is_read_only, is_last)
        retained_count = random.choice([None, 1, 1, 2])
        self.retained_checkpoint_count = retained_count if simulation.has_retention else None
        self.clock_skew_seconds = random.choice([0, 0, 0, -100, 100])
        self.step_seconds = random.choice(
            [0.001, 0.05, 0.3, 1.5 if self.has_long_timeouts else 0.1]
        )
        self.max_step_count = None if is_last else random.choice([0, 1, 2, 3, 4, 6, None, None])
        self.checkpoint_interval = random.choice([1, 2, 2, 3, 5])
        self.awaits_checkpoints = random.random() < 0.4
        self.saves_at_end = is_last or random.random() < 0.5
        self.rendezvous_key = self.number
        if not self.has_long_timeouts and random.random() < 0.6:
            self._reuse_run_id(is_read_only)
        self._has_failed = False
        self.workers_per_host = simulation.host_random.choice([1, 2, 8])
        start_seconds = random.choice([0, 0.1, 2])
        for worker in range(self.settings.worker_count):
            self.start_worker(worker).pause(random.uniform(0, start_seconds))

    def start_worker(self, worker):
        self.workers.append(WorkerProcess(self, worker))
        return self.workers[-1]

    def handle_failure(self):
        """Act as a launcher: kill the other workers, relaunch beside them, or just wait."""
        if not self._has_failed:
            self._has_failed = True
            reaction, seconds = self._random.random(), self._random.uniform(0, 2)
            if reaction < 0.6:
                self.simulation.scheduler.call_later(seconds, self._kill_workers)
            elif reaction < 0.85:
                self.simulation.scheduler.call_later(seconds, self.simulation.start_launch)

    @property
    def may_undo_rollback(self):
        settings = self.settings
        return settings.saves_checkpoints and settings.requested_checkpoint_id in self.discarded_ids

    def check_error(self, process, error):
        """Check that the faults so far explain an error that a worker received."""
        self.simulation.record_event(process, f"ERROR {error!r}")
        check_condition(self._is_explained(error), f"no fault explains {process.name}'s {error!r}")

    def check_verifier(self, process, origin):
        """Check that `process` may confirm a failure of `origin`, which is a worker and a host."""
        worker, host_name = origin.decode().split(" ", 1)
        check_condition(process.worker != int(worker), "a worker confirms its own failure")
        self.simulation.statistics["confirmation requests"] += 1
        members = process.target_host.coordinator.membership.members.values()
        if process.host_name == host_name:
            others = [m.worker for m in members if m.host_name != host_name and not m.leave]
            check_equal(others, [], "the workers on other hosts than a failure's verifier")

    def _is_explained(self, error):
        requested_id, text = self.settings.requested_checkpoint_id, str(error)
        if isinstance(error, RunSupersededError):
            return self.settings.saves_checkpoints and (self.may_be_superseded or self.may_fail)
        if isinstance(error, RolledBackError):
            return self.may_undo_rollback
        if "injected" in text:
            return self.may_fail
        if isinstance(error, DamagedCheckpointError) or any(
            part in text for part in _INTERNAL_ERROR_TEXTS
        ):
            return False
        if isinstance(error, ConfigurationError) and (match := _REPLAY_REFUSAL.search(text)):
            self.cannot_replay_skips = True
            return any(
                launch._lacks_replay_argument(range(*map(int, match.groups())))
                for launch in self.simulation.launches
                if launch is self
                or (self.may_fail and launch.rendezvous_key == self.rendezvous_key)
            )
        if isinstance(error, ConfigurationError):
            return self.may_fail and "mismatch: rank 0 has" in text
        # A worker that is late or cut off can miss the reason why its coordinator exited.
        may_be_refused = (
            self.may_be_superseded or self.may_undo_rollback or self.cannot_replay_skips
        )
        return isinstance(error, CoordinationError | CheckpointError) and (
            self.may_fail
            or (may_be_refused and self.is_delayed)
            or requested_id in self.simulation.monitor.expired_ids
        )

    def _lacks_replay_argument(self, steps):
        """Return whether this launch had to replay `steps`, and lacks what their runs had."""
        monitor = self.simulation.monitor
        is_unresolved = monitor.list_resolution_names(steps) - self._initial_object_names
        jobs = (job for step in steps for job in monitor.replayed_jobs[step])
        return bool(is_unresolved) and any(map(self._lacks_argument, jobs))

    def _lacks_argument(self, other_job):
        """Return whether `other_job` has a transform, a source or a filter that this one lacks."""
        job = self.settings.job
        filters = {source.name: source.has_filter for source in job.sources}
        return job.transform_version != other_job.transform_version or any(
            s.name not in filters or s.has_filter > filters[s.name] for s in other_job.sources
        )

    def _draw_settings(self, is_read_only, is_last):
        random, requested_id = self._random, None
        if not is_last and random.random() < 0.1:
            retained_ids = self.simulation.monitor.list_retained_ids()
            requested_id = random.choice([NO_CHECKPOINT, *retained_ids])
        job = self.simulation.draw_job(requested_id, has_all_sources=is_last)
        world_size = random.choice([1, 1, 2, 2, 2, 2, 3, 3, 3, 5])
        replica_count = 2 if world_size < 3 and random.random() < 0.2 else 1
        return RunSettings(job, world_size, replica_count, not is_read_only, requested_id)

    def _reuse_run_id(self, is_read_only):
        """Share an address with other launches, whose live workers may then join either run."""
        self.rendezvous_key = "readers" if is_read_only else "writers"
        for other in self.simulation.launches:
            is_alive = any(worker.is_alive for worker in other.workers)
            if is_alive and other.rendezvous_key == self.rendezvous_key:
                self.may_fail = other.may_fail = True
                if self._random.random() < 0.7:
                    self.settings = other.settings

    def _kill_workers(self):
        for worker in self.workers:
            if worker.is_alive:
                worker.crash()
