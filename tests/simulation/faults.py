"""Injects faults at the transitions between protocol states."""

from collections import Counter

# Under long timeouts these cost time only: the launch must finish without an error.
TRANSIENT_FAULTS = (
    "pause",
    "reset",
    "silent_loss",
    "delay",
    "partition",
    "one_way_partition",
    "slow_prefetch",
    "read_only_launch",
    "slow_request",
    "stale_listing",
    "slow_commit_after",
    "stop_request",
)
_GENERAL_FAULTS = (
    "crash",
    "power_loss",
    "consumer_error",
    "early_close",
    "pause",
    "reset",
    "silent_loss",
    "delay",
    "partition",
    "one_way_partition",
    "slow_prefetch",
    "duplicate_rank",
    "overlapping_launch",
    "paused_launch",
    "read_only_launch",
    "rollback",
    "stop_request",
)
_READ_FAULTS = ("storage_error", "slow_request", "storage_hang")
_WRITE_FAULTS = (*_READ_FAULTS, "lost_response", "late_write", "memory_error")
_OPERATION_FAULTS = {
    "read": _READ_FAULTS,
    "list": (*_READ_FAULTS, "stale_listing"),
    "write": _WRITE_FAULTS,
    "delete": _WRITE_FAULTS,
    "save": ("skipped_save", "failed_commit_after", "slow_commit_after"),
}
FAULTS = tuple(sorted(set(_GENERAL_FAULTS).union(*_OPERATION_FAULTS.values())))
# These leave the launch itself alone. It sees at most another writer's log record.
_EXTERNAL_FAULTS = ("overlapping_launch", "read_only_launch", "rollback")
# A launch reaches these late or seldom, so they are favored more often.
_RARE_STATES = {
    "storage: write bad-rows",
    "storage: write manifests",
    "storage: write commit record",
    "storage: write expiry record",
    "storage: write rollback record",
    "storage: read manifests",
    "storage: delete manifests",
    "storage: write skipped-rows",
    "worker: start replay",
    "worker: report replay",
    "worker: reconnect",
    "worker: restart prefetch",
    "worker: take last step",
    "worker: learn of failure",
    "worker: await stop decision",
}


class FaultInjector:
    """Each schedule enables a random subset of the faults, and each launch favors some states.

    A uniform probability would spend nearly all faults on the earliest and most frequent states.
    """

    fault_names, general_faults, operation_faults = FAULTS, _GENERAL_FAULTS, _OPERATION_FAULTS
    rare_states = _RARE_STATES

    def __init__(self, simulation):
        self.counts = Counter()  # By (state, fault).
        self._simulation = simulation
        self._random = simulation.random
        names = self.fault_names
        self._enabled = set(self._random.sample(names, self._random.choice([4, 8, len(names)])))
        self._probabilities = {}

    def enter_state(self, state, process, operation=None):
        """Inject a fault or none. Return it if the caller must apply it to its `operation`."""
        self._simulation.record_event(process, state)
        launch, random = process.launch, self._random
        if launch.fault_count >= launch.max_fault_count:
            return None
        if (launch, state) not in self._probabilities:
            is_favored = random.random() < (0.5 if state in self.rare_states else 0.13)
            probability = random.choice([0.7, 0.3, 0.1]) if is_favored else 0.003
            self._probabilities[launch, state] = probability
        if random.random() >= self._probabilities[launch, state]:
            return None
        is_specific = operation is not None and random.random() < 0.6
        candidates = [
            fault
            for fault in (self.operation_faults[operation] if is_specific else self.general_faults)
            if self._is_allowed(fault, process)
        ]
        if not candidates:
            return None
        fault = random.choice(candidates)
        if is_specific:
            self._record_fault(state, fault, process)
            return fault
        seconds = random.choice([0, 0, 2 * self._simulation.draw_latency()])
        self._simulation.scheduler.call_later(seconds, self._inject_fault, state, fault, process)
        return None

    def _is_allowed(self, fault, process):
        if process.launch.has_long_timeouts:
            return fault in TRANSIENT_FAULTS or fault in _EXTERNAL_FAULTS
        # A rollback blocks in the store's own call, which has no timeout above it.
        return fault in self._enabled and (fault != "storage_hang" or process.name != "rollback")

    def _record_fault(self, state, fault, process):
        self._simulation.record_event(process, f"FAULT {fault}")
        self.counts[state, fault] += 1
        launch = process.launch
        launch.fault_count += 1
        if fault not in _EXTERNAL_FAULTS:
            launch.is_delayed = True
            launch.may_fail |= not launch.has_long_timeouts

    def _inject_fault(self, state, fault, origin):
        launch, random = origin.launch, self._random
        workers = [worker for worker in launch.workers if worker.is_alive]
        if origin.is_alive and (origin in workers or fault in ("crash", "pause")):
            workers += [origin] * max(1, len(workers))
        if fault in ("reset", "silent_loss", "delay"):
            workers = [worker for worker in workers if worker.list_remote_endpoints()]
        if fault == "rollback" and not self._simulation.monitor.list_retained_ids():
            return
        if fault.endswith("_launch") and not self._simulation.can_start_launch:
            return
        if workers and launch.fault_count < launch.max_fault_count:
            target = random.choice(workers)
            self._record_fault(state, fault, target)
            self._apply_fault(fault, target, self._simulation.draw_duration())

    def _apply_fault(self, fault, target, seconds):
        simulation, launch = self._simulation, target.launch
        end_time = simulation.scheduler.time + seconds
        match fault:
            case "crash":
                target.crash()
            case "power_loss":
                target.lose_power()
            case "consumer_error":
                target.call_later(0, target.consumer.close, RuntimeError("injected consumer_error"))
            case "early_close":
                target.call_later(0, target.consumer.close, None)
            case "stop_request":
                target.call_later(0, target.session.request_stop)
            case "pause":
                target.pause(seconds)
            case "reset" | "silent_loss" | "delay":
                self._disturb_connection(fault, target, end_time)
            case "partition":
                target.send_blocked_until = target.receive_blocked_until = end_time
            case "one_way_partition" if self._random.random() < 0.5:
                target.send_blocked_until = end_time
            case "one_way_partition":
                target.receive_blocked_until = end_time
            case "slow_prefetch":
                target.reads_blocked_until = end_time
            case "duplicate_rank":
                launch.start_worker(target.worker)
            case "overlapping_launch":
                simulation.start_launch()
            case "paused_launch":
                for worker in launch.workers:
                    worker.pause(seconds)
                simulation.start_launch()
            case "read_only_launch":
                simulation.start_launch(is_read_only=True)
            case "rollback":
                simulation.start_rollback(launch)
            case _:
                raise ValueError(f"unknown fault {fault!r}")

    def _disturb_connection(self, fault, target, end_time):
        endpoint = self._random.choice(target.list_remote_endpoints())
        if fault == "delay":
            endpoint.delivery_time = max(endpoint.delivery_time, end_time)
            return
        endpoint.is_dropping = True
        if fault == "reset":
            # One end may not notice, and then holds a half-open connection.
            for end in self._random.sample([endpoint, endpoint.peer], self._random.randint(1, 2)):
                end.process.call_later(0, end.reset)
