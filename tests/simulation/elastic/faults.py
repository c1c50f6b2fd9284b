"""Injects faults and the trainer's changes at the transitions between protocol states."""

from exactstream.errors import StorageError
from tests.simulation.elastic.network import KEEPALIVE_SECONDS
from tests.simulation.elastic.processes import CoordinatorProcess, RollbackProcess
from tests.simulation.faults import FaultInjector
from tests.simulation.workload import has_schedule

_GENERAL_FAULTS = (
    *("crash", "power_loss", "lose_coordinators", "lose_most_workers", "lose_all_workers"),
    *("pause", "pause_machine", "slow_prefetch", "store_outage"),
    *("pipeline_failure", "other_transform", "add_server"),
    *("reset", "silent_loss", "delay", "partition", "one_way_partition", "split_network"),
    *("join", "departure", "close", "stop_request", "interrupted_join"),
    *("abort_step", "rewind", "jump_ahead", "disagreement", "rival_group", "stale_member"),
    *("rollback", "newer_launch"),
)
_READ_FAULTS = ("storage_error", "slow_request")
_WRITE_FAULTS = (*_READ_FAULTS, "lost_response", "late_write")
_OPERATION_FAULTS = {
    "read": _READ_FAULTS,
    "list": (*_READ_FAULTS, "stale_listing"),
    "write": _WRITE_FAULTS,
    "delete": _WRITE_FAULTS,
    "save": ("skipped_save", "failed_commit_after", "slow_commit_after"),
}
FAULTS = tuple(sorted(set(_GENERAL_FAULTS).union(*_OPERATION_FAULTS.values())))
_COMMON_FAULTS = ("crash", "join", "abort_step", "rewind", "rollback", *_OPERATION_FAULTS["save"])
_RARE_STATES = {
    *(f"storage: write {name}" for name in ("bad-rows", "manifests", "step-log")),
    *(f"storage: write {name} record" for name in ("start", "commit", "expiry", "rollback")),
    *(
        f"coordinator: receive {name}"
        for name in ("PhaseSummary", "OwnershipUpdate", "PlanRequest")
    ),
    *(f"worker: receive {name}" for name in ("PhaseEnd", "Limit", "AckRequest")),
    "coordinator: lose link",
}
# Most other states are frequent only at a start.
_STEADY_PROBABILITIES = {"trainer: take step": 0.15, "trainer: save checkpoint": 0.08}
_MAX_FAULT_SECONDS = 25  # Of `draw_duration`.


class ElasticFaultInjector(FaultInjector):
    """The faults of a launch come in bursts, so that many hit the recovery from an earlier one."""

    fault_names, general_faults, operation_faults = FAULTS, _GENERAL_FAULTS, _OPERATION_FAULTS
    rare_states = _RARE_STATES

    def __init__(self, simulation):
        super().__init__(simulation)
        self._resume_time = self._random.choice([0, 0.5, 1, 2])

    def enter_state(self, state, process, operation=None):
        if self._simulation.scheduler.time < self._resume_time:
            self._simulation.record_event(process, state)
            return None
        if state in _STEADY_PROBABILITIES:
            self._probabilities[process.launch, state] = _STEADY_PROBABILITIES[state]
        return super().enter_state(state, process, operation)

    def _is_allowed(self, fault, process):
        if fault == "skipped_save" and process.launch.timeouts.checkpoint_seconds > 10:
            return False
        return fault in self._enabled or fault in _COMMON_FAULTS

    def _record_fault(self, state, fault, process):
        simulation = self._simulation
        simulation.record_event(process, f"FAULT {fault}")
        self.counts[state, fault] += 1
        process.launch.fault_count += 1
        self._resume_time = simulation.scheduler.time + self._random.choice([0, 0, 0.3, 1, 3])
        durations = {"slow_request": 8, "late_write": _MAX_FAULT_SECONDS, "skipped_save": 11}
        simulation.disturb(durations.get(fault, fault in ("storage_error", "lost_response")))

    def _inject_fault(self, state, fault, origin):
        launch, random = origin.launch, self._random
        workers = launch.list_workers()
        processes = workers + [worker.hosted for worker in workers if worker.hosted]
        processes += [server for server in launch.servers if server.is_alive]
        if origin.is_alive and origin.machine:
            processes += [origin] * len(processes)
        if workers and launch.fault_count < launch.max_fault_count and not launch.is_finished:
            target = random.choice(processes)
            self._record_fault(state, fault, target)
            self._apply_fault(fault, target, self._simulation.draw_duration())

    def _apply_fault(self, fault, target, seconds):
        simulation, launch, random = self._simulation, target.launch, self._random
        worker = target.host if isinstance(target, CoordinatorProcess) else target
        workers, machine = launch.list_workers(), target.machine
        neighbors = [other for other in launch.workers if other.machine is machine] or [worker]
        end_time, lasting_seconds = simulation.scheduler.time + seconds, 0
        match fault:
            case "crash":
                target.crash()
            case "power_loss":
                self._kill_workers(neighbors, has_power=False)
            case "lose_coordinators":
                self._kill_workers([other for other in workers if other.hosted])
            case "lose_most_workers":
                self._kill_workers(random.sample(workers, len(workers) - 1))
            case "lose_all_workers":
                self._kill_workers(workers)
            case "pause" | "pause_machine" | "stale_member":
                lasting_seconds = seconds
                paused = [target] if fault == "pause" else neighbors + [w.hosted for w in neighbors]
                for process in filter(None, paused):
                    process.pause(seconds)
                if (
                    fault == "stale_member" and worker in workers
                ):  # It returns alone, with its old model and ownerships.
                    rival_seconds = simulation.draw_duration()
                    worker.call_later(0, launch.form_rival_group, neighbors, rival_seconds)
                    lasting_seconds += rival_seconds
            case "slow_prefetch":
                worker.reads_blocked_until = end_time
            case "store_outage":
                lasting_seconds = seconds
                simulation.store_blocked_until = max(simulation.store_blocked_until, end_time)
            case "reset" | "silent_loss" | "delay" if target.endpoints:
                leader = simulation.coordinators.get(worker.session._coordinators.leader)
                links = [link for link in worker.endpoints if link.peer.process is leader]
                link = random.choice(target.endpoints + 3 * links)
                lasting_seconds = self._disturb_link(fault, link, seconds)
            case "partition" | "one_way_partition":
                lasting_seconds, names = seconds, ["send_blocked_until", "receive_blocked_until"]
                for name in random.sample(names, 2 if fault == "partition" else 1):
                    setattr(machine, name, max(getattr(machine, name), end_time))
            case "split_network":
                lasting_seconds = seconds
                self._split_network(launch, seconds)
            case "rival_group":
                lasting_seconds = seconds
                launch.form_rival_group(random.sample(workers, -(-len(workers) // 2)), seconds)
            case "rollback":
                self._start_rollback(launch)
            case "newer_launch":
                simulation.start_launch()
            case _:
                self._apply_change(fault, worker, seconds)
        simulation.disturb(lasting_seconds)

    def _apply_change(self, fault, worker, seconds):
        launch, random, member = worker.launch, self._random, worker.member
        match fault:
            case "join":
                launch.add_workers(random.choice([1, 2, 4]))
            case "add_server":
                launch.add_server()
            case "departure":
                worker.call_later(0, worker.session.announce_departure)
                worker.call_later(seconds / 4, self._finish_departure, worker)
            case "pipeline_failure":
                for pipeline in worker.pipelines[: random.choice([1, 9])]:
                    worker.call_later(0, pipeline.fail, StorageError(f"injected {fault}"))
            case "other_transform":
                worker.has_other_transform = True
                launch.rewind_model()
            case "close":
                worker.call_later(0, worker.leave)
            case "stop_request" if member:
                worker.call_later(0, member.request_stop)
            case "interrupted_join" if member:
                worker.call_later(0, member.interrupt_join)
            case "abort_step":
                launch.form_group()
            case "rewind":
                launch.rewind_model()
            case "jump_ahead":
                launch.advance_model()
            case "disagreement":
                launch.form_group(None, random.choice(["step", "world_size", "rank"]))

    def _finish_departure(self, worker):
        self._simulation.disturb(0)
        self._random.choice([worker.leave, worker.crash])()

    def _kill_workers(self, workers, has_power=True):
        for worker in workers:
            worker.machine.has_power &= has_power
            if worker.is_alive:
                worker.crash()

    def _disturb_link(self, fault, link, seconds):
        """Return for how long."""
        if fault == "delay":
            link.delivery_time = max(link.delivery_time, self._simulation.scheduler.time + seconds)
            return seconds
        link.drop_packets()
        if fault == "reset":  # One end may not notice, and then holds a half-open connection.
            for end in self._random.sample([link, link.peer], count := self._random.randint(1, 2)):
                end.process.call_later(0, end.reset)
            if count == 2:
                return 0.3
        return KEEPALIVE_SECONDS + 0.3

    def _split_network(self, launch, seconds):
        """Both sides reach the store, and the smaller one may form its own group."""
        workers, end_time = launch.list_workers(), self._simulation.scheduler.time + seconds
        machines = list(dict.fromkeys(worker.machine for worker in workers))
        side = self._random.sample(machines, len(machines) // 2)
        for machine in side:
            for other in (other for other in machines if other not in side):
                machine.cut_until[other] = other.cut_until[machine] = end_time
        if self._random.random() < 0.7:
            launch.form_rival_group([w for w in workers if w.machine in side], seconds)

    def _start_rollback(self, launch):
        simulation, monitor, random = self._simulation, self._simulation.monitor, self._random
        if not (checkpoint_ids := monitor.list_retained_ids()):
            return
        checkpoint_id, skip_steps = random.choice(checkpoint_ids), None
        model, skipped_rows = monitor.checkpoints[checkpoint_id]
        has_one_order = all(other.order in (None, model.order) for other in simulation.launches)
        can_skip = not (
            skipped_rows or (model.order.job.is_elastic and has_schedule(model.order.job))
        )
        if has_one_order and can_skip and random.randrange(4):
            start = model.step + random.randrange(3)
            skip_steps = range(start, min(start + 2, monitor.max_delivered_step + 1)) or None
        RollbackProcess(launch, checkpoint_id, skip_steps)
