"""One launch of an elastic job. It is also the trainer's quorum service, which forms the groups."""

from exactstream.checkpoint.run_log import RunLogSettings
from exactstream.coordination.messages import RunSettings
from exactstream.elastic.group_log import GroupLog
from exactstream.errors import (
    CheckpointError,
    ConfigurationError,
    GroupError,
    RolledBackError,
    RunSupersededError,
    TransformError,
)
from exactstream.options import TimeoutOptions
from tests.simulation.elastic.network import Machine
from tests.simulation.elastic.processes import WorkerProcess
from tests.simulation.elastic.trainer import Group
from tests.simulation.monitor import check_condition

_MAX_WORKER_COUNT = 6
_TICK_SECONDS = 0.3


class Launch:
    """Its workers share one `EXACTSTREAM_RUN_ID`.

    Attributes:
        order, skipped_steps: Set by the monitor at the launch's first start record.
        is_fenced: Whether a rollback or another launch has appended a record since.
        is_superseded: Also set once one of those has asked it to end.
    """

    def __init__(self, simulation, job):
        random = self._random = simulation.random
        self.simulation, self.number = simulation, len(simulation.launches)
        simulation.launches.append(self)
        self.name = f"launch {self.number}"
        self.settings = RunSettings(job, 1, random.choice([1, 1, 1, 2]), balance=simulation.balance)
        self.timeouts = TimeoutOptions(checkpoint_seconds=random.choice([10, 200]))
        self.timeout_seconds = random.choice([3, 3, 10])
        self.retained_checkpoint_count = random.choice([None, None, 1, 2])
        self.step_seconds = random.choice([0.001, 0.05, 0.3, 0.3, 1])
        self.checkpoint_interval = random.choice([1, 2, 3, 5])
        self.lag = random.choice([0, 0, 0, 1, 100])  # The steps that a rank can be ahead.
        self.awaits_checkpoints, self.passes_positions = (
            random.random() < 0.3,
            random.random() < 0.5,
        )
        self.saves_at_end = random.random() < 0.8
        self.fault_count, self.max_fault_count = 0, simulation.draw_fault_count()
        self.workers, self.servers, self.published_addresses = [], [], []
        self.group = self.order = self._stored_model = None
        self.skipped_steps = ()
        self.is_finished = self.is_superseded = self.is_fenced = False
        self.has_divergent_owner, self.lineage_id = False, ""
        self.has_transform = any(s.has_filter for s in job.sources) or random.random() < 0.5
        self._rivals = []
        self.first_latest_index = len(simulation.monitor.latest_ids)
        self._launch_time = simulation.scheduler.time
        self._expels_silent_workers = random.random() < 0.7
        self._has_own_checkpoints = random.random() < 0.3
        self._machine_size = random.choice([1, 1, 2, 3])
        simulation.record_event(
            self, f"{self.settings} {vars(self) if simulation.is_verbose else ''}"
        )
        simulation.statistics["launches"] += 1
        for _ in range(random.choice([0, 0, 0, 0, 1, 2])):
            self.add_server()
        self._check_quorum()

    def create_group_log(self, store):
        writer_id = f"{self._random.getrandbits(64):016x}.launch{self.number}"
        settings = RunLogSettings(
            self.settings.job,
            1,
            writer_id,
            self._launch_time,
            retained_checkpoint_count=self.retained_checkpoint_count,
            corpora=self.simulation.workload.describe_corpora(has_row_ids=True),
        )
        return GroupLog(store, settings)

    def list_workers(self):
        return [worker for worker in self.workers if worker.is_alive and not worker.is_leaving]

    def add_workers(self, count):
        for index in range(min(count, _MAX_WORKER_COUNT - len(self.list_workers()))):
            if index % self._machine_size == 0:
                machine = Machine(f"host{len(self.simulation.workers)}")
            self.workers.append(WorkerProcess(self, machine))

    def add_server(self):
        """Start a worker that only owns splits."""

        def finish(error):
            self.simulation.record_event(server, f"FINISHED with {error!r}")
            is_explained = not error or self.is_superseded or self._is_injected(error)
            is_explained |= not self.order and self.simulation.monitor.has_takeover_since(self)
            check_condition(is_explained, f"no fault explains server {server.name}'s {error!r}")
            server.call_later(0, server.exit)

        server = WorkerProcess(self, Machine(f"host{len(self.simulation.workers)}"))
        self.servers.append(server)
        server.session.serve_splits(self._random.choice([1, 4]), finish, server.get_time())

    def form_group(self, model=None, deviating_field=None):
        """Replace the current group. Wait for the next tick if too few workers answer."""
        workers = self._select_members([w for w in self.list_workers() if self._is_available(w)])
        if not workers or self.is_finished:
            return
        if previous := self.group:
            previous.is_abandoned = True
            if not all(member.position for member in previous.members):
                self.simulation.disturb(0)  # It can still start, and then fences the new group.
        if deviating_field and len(workers) <= self.settings.replica_count:
            deviating_field = None
        self.group = Group(self, workers, model or self._select_model(workers), deviating_field)

    def form_rival_group(self, workers, seconds):
        """These workers train on their own for `seconds`, as after a split of the quorum."""
        if (workers := self._select_members(workers)) and not self.is_finished:
            self._rivals.append(rival := Group(self, workers, self._select_model(workers)))
            self.simulation.scheduler.call_later(seconds, self._rivals.remove, rival)

    def rewind_model(self):
        if self.group:
            model = self._select_model(self.list_workers())
            for _ in range(self._random.choice([1, 1, 2, 5, 100])):
                model = model.parent or model
            self._replace_model(model)

    def advance_model(self):
        """Take the model of a replica that has trained ahead, perhaps beyond the step log."""
        if self.order and not self.settings.job.is_elastic:
            step = self._select_model(self.list_workers()).step + self._random.choice([1, 2, 8])
            self._replace_model(self.order.find_model(max(step, self.order.first_step)))

    def handle_error(self, member, error):
        """Check that a fault explains `error`. Any other than `GroupError` ends the worker."""
        simulation = self.simulation
        simulation.record_event(member.worker, f"ERROR in group {member.group.number}: {error!r}")
        simulation.statistics[f"worker errors: {type(error).__name__}"] += 1
        description = f"no fault explains {member.worker.name}'s {error!r}"
        check_condition(self._is_explained(member, error), description)
        if not isinstance(error, GroupError):
            simulation.disturb(0)
            self._stored_model = None
            member.worker.call_later(self._random.uniform(0, 0.2), member.worker.exit)
            member.worker.is_leaving = True

    def is_undisturbed(self, group):
        has_left = any(m.worker.is_leaving or m.worker.member is not m for m in group.members)
        is_quiet = group.create_time > self.simulation.disturbed_until and not self.is_superseded
        return is_quiet and not (
            has_left or group.is_abandoned or group.deviating_field or self.has_divergent_owner
        )

    def _is_explained(self, member, error):
        group, monitor, text = member.group, self.simulation.monitor, str(error)
        if isinstance(error, RolledBackError | RunSupersededError):
            self.is_superseded |= not self.order and monitor.has_takeover_since(self)
            return self.is_superseded
        if self._is_injected(error):
            return True
        if isinstance(error, GroupError):
            # This store's reads are sequential, and those of a launch can outlast a short join.
            is_slow = "waits for the checkpoint location" in text and self.simulation.is_store_slow
            return (is_slow and not group.has_survivor) or not self.is_undisturbed(group)
        if isinstance(error, ConfigurationError):
            is_too_late = not self.order and monitor.has_takeover_since(self)
            return is_too_late or monitor.may_refuse_start(group)
        is_missing = type(error) is CheckpointError and "step log" in text
        return is_missing and monitor.may_lack_position(group)

    def _is_injected(self, error):
        is_divergence = isinstance(error, TransformError) and self.has_divergent_owner
        return is_divergence or "injected" in str(error)

    def _replace_model(self, model):
        for worker in self.list_workers():
            worker.model = worker.model and model
        self.form_group(model)

    def _select_members(self, workers):
        workers = self._random.sample(workers, len(workers))
        if self._random.random() < 0.7:
            workers.sort(key=lambda worker: worker.worker)
        return workers[: len(workers) - len(workers) % self.settings.replica_count]

    def _select_model(self, workers):
        """Take a survivor's model, or else that of a checkpoint."""
        models = [worker.model for worker in workers if worker.model]
        if models:
            return self._random.choice([max, max, min])(models, key=lambda model: model.step)
        saved = self.simulation.monitor.get_latest_model()
        is_newer = self._stored_model and self._stored_model.step > saved.step
        return self._stored_model if is_newer else saved

    def _is_available(self, worker):
        time, machine = self.simulation.scheduler.time, worker.machine
        is_cut_off = max(machine.send_blocked_until, machine.receive_blocked_until) > time
        is_silent = worker.is_paused or is_cut_off
        is_rival = worker.member and worker.member.group in self._rivals
        return not (is_rival or (is_silent and self._expels_silent_workers))

    def _check_quorum(self):
        workers, group, random = self.list_workers(), self.group, self._random
        members = [member.worker for member in group.members] if group else []
        if self.is_finished or self.is_superseded:
            is_over = self.is_finished or not any(w.is_survivor for w in workers)
            for worker in workers:  # The survivors of a superseded launch keep trying.
                is_training = worker in members and worker.member.group is group
                if is_over and (self.is_superseded or not is_training or group.has_failed):
                    worker.call_later(0, worker.leave)
                elif self.is_finished and any(not w.is_alive for w in members):
                    worker.call_later(2 * self.timeout_seconds, worker.leave)
            if len(workers) < self.settings.replica_count:
                for worker in workers:
                    worker.call_later(0, worker.leave)
            if not any(worker.is_alive for worker in self.workers):
                for server in self.servers:
                    server.call_later(0, server.exit)
                return
        elif len(workers) < self.settings.replica_count:
            self.add_workers(random.choice([1, 2, 2, 3, 4]) * self.settings.replica_count)
        if self._has_own_checkpoints and (models := [w.model for w in workers if w.model]):
            self._stored_model = models[0]
        available = [worker for worker in self.list_workers() if self._is_available(worker)]
        has_loss = any(w not in available or w.member.group is not group for w in members)
        has_growth = len(available) >= len(members) + self.settings.replica_count
        if not group or group.has_failed or has_loss or has_growth:
            self.form_group()
        seconds = _TICK_SECONDS * random.choice([0.05, 1, 1, 2])
        self.simulation.scheduler.call_later(seconds, self._check_quorum)
