"""The simulated counterparts of `NetworkThread`, `CoordinatorServer` and the rollback command."""

import math
from functools import partial

from exactstream.checkpoint.encoding import encode_object
from exactstream.checkpoint.history import append_rollback
from exactstream.checkpoint.run_log import RunLog, RunLogSettings
from exactstream.checkpoint.status import get_status_name
from exactstream.coordination.channel import decode_frame, get_idle_timeout_seconds
from exactstream.coordination.close_reasons import UNREACHABLE_REASON, UNREACHABLE_SECONDS
from exactstream.coordination.coordinator.coordinator import Coordinator
from exactstream.coordination.messages import ErrorDescription, Leave
from exactstream.coordination.transport.server import _LINGER_SECONDS
from exactstream.coordination.worker.session import WorkerSession
from exactstream.errors import CheckpointError, CoordinationError
from tests.simulation.consumer import SimulatedConsumer
from tests.simulation.monitor import RunHistory, check_condition
from tests.simulation.network import Endpoint
from tests.simulation.scheduler import TIMER_SECONDS, Process
from tests.simulation.store import SimulatedStore

_RETRY_SECONDS = 0.4


class CoordinatorHost:
    """Runs the real `Coordinator` and `RunLog` in the process of worker 0."""

    def __init__(self, process):
        simulation, launch = process.simulation, process.launch
        self.process = process
        self.token = f"{simulation.random.getrandbits(64):016x}"
        self.run = RunHistory(launch, len(simulation.monitor.latest_ids) - 1)
        log_settings = RunLogSettings(
            launch.settings.job,
            launch.settings.world_size,
            self.token,
            simulation.scheduler.time + launch.clock_skew_seconds,
            launch.settings.requested_checkpoint_id,
            launch.retained_checkpoint_count,
            simulation.workload.describe_corpora(),
        )
        run_log = RunLog(SimulatedStore(simulation, process), log_settings)
        self.coordinator = Coordinator(
            launch.settings, self.token, launch.timeouts, run_log, process.submit_task
        )
        self._serve_deadline = self._linger_deadline = None
        self._publish_address()

    def check_timers(self):
        coordinator, membership = self.coordinator, self.coordinator.membership
        coordinator.check_timers(self.process.get_time())
        if not (coordinator.error or (membership.is_complete and membership.is_fixed)):
            published = self.process.simulation.addresses.get(self.run.launch.rendezvous_key)
            if published and not published.process.is_alive:
                self._publish_address()

    def _publish_address(self):
        simulation, address = self.process.simulation, {self.run.launch.rendezvous_key: self}
        simulation.scheduler.call_later(
            simulation.draw_latency(), simulation.addresses.update, address
        )

    def accept_connection(self, client):
        client.peer = Endpoint(self.process, self._receive_frame, self._handle_close)
        client.peer.peer = client

    def start_shutdown(self, error):
        if error:
            self.coordinator.abort_run(CoordinationError(f"rank 0 closed after {error!r}"))
        self._serve_deadline = self.process.get_time() + self.run.launch.timeouts.peer_seconds

    def advance_shutdown(self):
        """Return whether the process may exit."""
        now, membership = self.process.get_time(), self.coordinator.membership
        if self._linger_deadline is None:
            have_all_left = membership.is_complete and all(
                member.leave or self._is_lost(member, now) for member in membership.members.values()
            )
            if not (self.coordinator.error or have_all_left or now > self._serve_deadline):
                return False
            if not (have_all_left and all(member.leave for member in membership.members.values())):
                self.coordinator.abort_run(CoordinationError("rank 0 stopped waiting"))
            self._linger_deadline = now + _LINGER_SECONDS
        is_idle = not membership.connection_count and not self.process.has_tasks
        return (is_idle and not self.coordinator.awaits_late_workers) or now > self._linger_deadline

    def store_last_status(self):
        """Store the snapshot that the real server publishes when it closes."""
        if status := self.coordinator._create_status(self.process.get_time()):
            name = get_status_name(status.run_number)
            self.process.simulation.monitor.store_object(name, encode_object(status))

    def _is_lost(self, member, now):
        launch = self.run.launch
        silence_seconds = now - member.receive_time
        return launch.may_fail and silence_seconds > 2 * get_idle_timeout_seconds(launch.timeouts)

    def _receive_frame(self, endpoint, frame):
        state = f"coordinator: receive {type(decode_frame(frame).message).__name__}"
        self.process.simulation.faults.enter_state(state, self.process)
        self.coordinator.receive_frame(endpoint, frame, self.process.get_time())

    def _handle_close(self, endpoint, reason):
        self.coordinator.reject_connection(endpoint, reason, self.process.get_time())
        self.process.exit_if_finished()


class WorkerProcess(Process):
    """Runs the real `WorkerSession`."""

    def __init__(self, launch, worker):
        name = f"launch {launch.number} worker {worker} (process {len(launch.workers)})"
        super().__init__(launch.simulation.scheduler, name)
        self.simulation = launch.simulation
        self.launch = launch
        self.worker = worker
        self.host_name = f"host {worker // launch.workers_per_host}"
        self.endpoints = []
        self.send_blocked_until = self.receive_blocked_until = self.reads_blocked_until = 0.0
        self.consumer = SimulatedConsumer(self)
        self.session = WorkerSession(
            launch.settings, worker, name, launch.timeouts, self.consumer, 0, self.host_name
        )
        self.host = self.target_host = None if worker else CoordinatorHost(self)
        self._is_connecting = self._is_leaving = False
        self._schedule_connect(0)
        self.call_later(TIMER_SECONDS, self._check_timers)

    def list_remote_endpoints(self):
        return [endpoint for endpoint in self.endpoints if endpoint.peer.process is not self]

    def crash(self):
        for endpoint in list(self.endpoints):
            endpoint.close()
            if self.simulation.random.random() < 0.5:  # The reset overtakes the last frames.
                seconds = self.simulation.random.choice([0, self.simulation.draw_latency()])
                endpoint.peer.process.call_later(seconds, endpoint.peer.reset)
        self.terminate()
        self.launch.handle_failure()

    def lose_power(self):
        self.send_blocked_until = self.receive_blocked_until = math.inf
        for endpoint in self.endpoints:
            endpoint.is_dropping |= self.simulation.random.random() < 0.5
        self.terminate()
        self.launch.handle_failure()

    def leave_run(self, required_round, error):
        self._is_leaving = True
        leave = Leave(0, ErrorDescription.from_error(error)) if error else Leave(required_round)
        self.session.leave_run(leave, self.get_time())
        if self.host:
            if not self.session.is_started:
                error = error or CoordinationError("the run had not started")
            self.host.start_shutdown(error)
        elif error:
            self.call_later(TIMER_SECONDS, self.session.finish_session, None)
        self.exit_if_finished()

    def exit_if_finished(self):
        if not (self.is_alive and self._is_leaving):
            return
        if self.host.advance_shutdown() if self.host else self.session.is_finished:
            self.session.finish_session(None)
            check_condition(not self.consumer.unresolved_keys, "a checkpoint got no outcome")
            self.simulation.record_event(self, "EXIT")
            if self.host:
                self.host.store_last_status()
            for endpoint in list(self.endpoints):
                endpoint.close()
            self.terminate()

    def _check_timers(self):
        self.call_later(TIMER_SECONDS, self._check_timers)
        self._check_keepalives()
        self.session.check_timers(self.get_time())
        if self.host:
            self.host.check_timers()
        self._follow_address()
        self._schedule_connect(0)
        self.exit_if_finished()

    def _check_keepalives(self):
        """The kernel ends a connection whose other end is gone, even if nothing announced that."""
        for endpoint in self.list_remote_endpoints():
            if endpoint.peer.process.is_alive:
                endpoint.keepalive_time = self.scheduler.time
            elif self.scheduler.time - endpoint.keepalive_time > UNREACHABLE_SECONDS:
                endpoint.reset(UNREACHABLE_REASON)

    def _follow_address(self):
        if not (self.host or self.session.is_started or self.session.is_finished):
            host = self.simulation.addresses.get(self.launch.rendezvous_key)
            if host is not self.target_host:
                self.target_host = host
                self.session.channel.detach_connections("it does not answer")

    def _schedule_connect(self, seconds):
        if self.session.needs_connection and not self._is_connecting:
            self._is_connecting = True
            seconds *= self.simulation.random.uniform(0.1, 1.9)
            self.call_later(seconds + self.simulation.draw_latency(), self._connect)

    def _connect(self):
        self._is_connecting = False
        self._follow_address()
        host, session = self.target_host, self.session
        if host and session.needs_connection and self._can_reach(host.process):
            if host.process.is_alive:
                endpoint = Endpoint(self, self._receive_frame, self._handle_close)
                host.accept_connection(endpoint)
                session.attach_connection(endpoint, host.token, self.get_time())
                state = "worker: reconnect" if session.is_started else "worker: connect"
                self.simulation.faults.enter_state(state, self)
            else:
                session.channel.record_refusal("the connection was refused")
        self._schedule_connect(_RETRY_SECONDS)

    def _can_reach(self, other):
        return other is self or all(
            max(process.send_blocked_until, process.receive_blocked_until) <= self.scheduler.time
            for process in (self, other)
        )

    def _receive_frame(self, endpoint, frame):
        if endpoint is self.session.channel.connection:
            self.session.receive_frame(frame, self.get_time())
        self._schedule_connect(_RETRY_SECONDS)

    def _handle_close(self, endpoint, reason):
        self.session.channel.detach_connection(endpoint, reason)
        self._schedule_connect(_RETRY_SECONDS)


class RollbackProcess(Process):
    """Runs the real `append_rollback`. Its faults count against those of `launch`."""

    def __init__(self, launch, checkpoint_id, skip_steps):
        super().__init__(launch.simulation.scheduler, "rollback")
        self.launch = launch
        self.checkpoint_id = checkpoint_id
        self.skip_steps = skip_steps
        self.record_count = 0
        self.store = SimulatedStore(launch.simulation, self)
        self._submit_rollback(None)

    def _submit_rollback(self, run_number):
        self.run_number = run_number
        task = partial(append_rollback, self.store, self.checkpoint_id, self.skip_steps, run_number)
        self.submit_task(task, self._check_result)

    def crash(self):
        self.terminate()

    def _check_result(self, future):
        if error := future.exception():
            monitor = self.launch.simulation.monitor
            if "is ambiguous" in str(error) and self.run_number is None:
                self._submit_rollback(monitor.select_run_number(self.checkpoint_id))
                return
            is_expired = self.checkpoint_id in monitor.expired_ids
            is_refusal = is_expired and type(error) is CheckpointError and not self.record_count
            check_condition(is_refusal or "injected" in str(error), f"rollback raised {error!r}")
        else:
            check_condition(self.record_count == 1, "a rollback did not append exactly one record")
        self.terminate()
