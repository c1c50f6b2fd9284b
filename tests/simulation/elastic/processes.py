"""The simulated counterparts of `ElasticNetwork`, its coordinator process and the rollback."""

import math
from functools import partial
from types import SimpleNamespace

import msgspec

from exactstream.checkpoint.history import append_rollback
from exactstream.elastic.coordinator import GroupCoordinator
from exactstream.elastic.member.member import MemberSession
from exactstream.elastic.member.owner_set import OwnerSet
from exactstream.elastic.member.plans import FetchDepth
from exactstream.elastic.messages import (
    CoordinatorAddress,
    CoordinatorMessage,
    GroupEvent,
    GroupRequest,
    Hello,
    OwnerCommand,
    OwnerReport,
    Ping,
    Pong,
    WorkerMessage,
)
from exactstream.errors import GroupError
from tests.simulation.elastic.fetcher import SimulatedFetcher
from tests.simulation.elastic.network import MachineProcess, RetryingStore, SimulatedLink
from tests.simulation.elastic.pipeline import OwnerPipeline
from tests.simulation.monitor import check_condition

_WORKER_DECODER = msgspec.msgpack.Decoder(WorkerMessage)
_COORDINATOR_DECODER = msgspec.msgpack.Decoder(CoordinatorMessage)
_TIMER_SECONDS, _JOIN_TIMER_SECONDS, _RETRY_SECONDS = 0.25, 0.05, 0.2
_MAX_ADVANCE_COUNT = 2000  # In one instant.


def record_message(process, role, message):
    """Enter a protocol state for each part of `message`."""
    if process.simulation.is_verbose and not isinstance(message, Ping | Pong):
        process.simulation.record_event(process, f"    {message!r:.700}")
    parts = message.messages if isinstance(message, OwnerReport) else [message]
    if isinstance(message, GroupRequest | GroupEvent | OwnerCommand):
        parts = [message.message]
    for part in () if isinstance(message, Ping | Pong) else parts:
        process.simulation.faults.enter_state(f"{role}: receive {type(part).__name__}", process)


class CoordinatorProcess(MachineProcess):
    """Runs the real `GroupCoordinator`, with its `GroupLog` and `LineageStore`."""

    def __init__(self, host):
        launch, simulation = host.launch, host.simulation
        name = f"coordinator {len(simulation.coordinators)} on {host.name}"
        super().__init__(launch, host.machine, name)
        self.host = host
        self.address = CoordinatorAddress(
            (host.machine.name,), 1, f"c{len(simulation.coordinators)}"
        )
        simulation.coordinators[self.address] = self
        group_log = launch.create_group_log(RetryingStore(simulation, self))
        threads = [partial(self._submit_task, self.start_thread()) for _ in range(2)]
        self.coordinator = GroupCoordinator(
            self.address, launch.settings, launch.timeouts, group_log, *threads
        )
        self._is_advance_due = False
        self._advance_time, self._advance_count = 0.0, 0
        self.call_later(_TIMER_SECONDS, self._check_timers)
        self.pause(simulation.random.choice([0, 0.05, 0.4]))  # Its imports.

    def accept_link(self, client):
        client.peer = SimulatedLink(self, _WORKER_DECODER, self._receive_message, self._remove_link)
        client.peer.peer = client
        self.call_later(0, lambda: self.coordinator.add_link(client.peer, self.get_time()))

    def crash(self):
        super().crash()
        self.host.call_later(0, self.host.handle_hosted_exit, self)

    def _submit_task(self, submit_task, function, callback):
        def finish_task(future):
            callback(future)
            self._schedule_advance()

        submit_task(function, finish_task)

    def _receive_message(self, link, message):
        record_message(self, "coordinator", message)
        self.coordinator.receive_message(link, message, self.get_time())
        self._schedule_advance()

    def _remove_link(self, link, reason):
        self.simulation.faults.enter_state("coordinator: lose link", self)
        self.coordinator.remove_link(link, self.get_time())
        self._schedule_advance()

    def _check_timers(self):
        self.call_later(_TIMER_SECONDS, self._check_timers)
        self._schedule_advance()

    def _schedule_advance(self):
        if not self._is_advance_due:
            self._is_advance_due = True
            self.call_later(self.simulation.draw_iteration_seconds(), self._advance)

    def _advance(self):
        self._is_advance_due, now = False, self.get_time()
        self._advance_count = self._advance_count * (now == self._advance_time) + 1
        self._advance_time = now
        check_condition(self._advance_count < _MAX_ADVANCE_COUNT, "liveness: a busy loop")
        if self.coordinator.advance(now):
            self._schedule_advance()


class WorkerProcess(MachineProcess):
    """Runs the real `MemberSession` and `OwnerSet`. It is their `MemberTransport`.

    Attributes:
        member: The trainer's side of its last join.
        is_survivor: Whether a group has started with it.
    """

    def __init__(self, launch, machine):
        simulation, self.worker = launch.simulation, len(launch.simulation.workers) + 1
        super().__init__(launch, machine, f"worker {self.worker}")
        simulation.workers[self.worker] = self
        simulation.record_event(self, f"START in launch {launch.number} on {machine.name}")
        self.host_name, self.reads_blocked_until = machine.name, 0.0
        self.member = self.model = self.hosted = None
        self.is_survivor = self.is_leaving = self.has_other_transform = False
        self.pipelines, self.members = [], []
        settings = launch.settings
        address = (machine.name, self.worker)
        hello = Hello(self.worker, machine.name, settings.compute_digest(), address)
        max_bytes = simulation.random.choice([0, 1 << 30, 1 << 30])
        hello = msgspec.structs.replace(hello, settings=settings)
        self._links, self._search, self._timer_time = {}, None, math.inf
        self.session = MemberSession(hello, self, launch.timeouts, FetchDepth(max_bytes))
        self.owners = OwnerSet(partial(OwnerPipeline, self), self.session.send_to_leader)
        self.session.start(self.owners, SimulatedFetcher(self))
        self.schedule_timer()

    def schedule_timer(self):
        seconds = _JOIN_TIMER_SECONDS if self.session.is_joining else _TIMER_SECONDS
        if (time := self.scheduler.time + seconds) < self._timer_time:
            self._timer_time = time
            self.call_later(seconds, self._check_timers, time)

    def leave(self, error=None):
        if self.is_alive and not self.is_leaving:
            self.is_leaving = True
            self._leave_session(error)

    def _leave_session(self, error):
        """As `Loader.close` does, wait for the checkpoints of all groups."""
        if any(member.unresolved_keys for member in self.members):
            self.call_later(_RETRY_SECONDS, self._leave_session, error)
        else:
            self.simulation.faults.enter_state("worker: leave", self)
            self.session.leave(error, partial(self.call_later, 0, self.exit))

    def exit(self):
        self.session.close(GroupError("the loader is closed"))
        self.simulation.record_event(self, "EXIT")
        for process in filter(None, [self, self.hosted]):
            for link in list(process.endpoints):
                link.close()
            process.terminate()

    def crash(self):
        super().crash()
        if self.hosted:
            self.hosted.crash()

    def handle_hosted_exit(self, process):
        if self.hosted is process:
            self.hosted = None
            self.session.set_hosted(None, self.get_time())

    # The methods of `MemberTransport`.

    def set_coordinators(self, addresses):
        for address in sorted(self._links.keys() - addresses):
            if link := self._links.pop(address).link:
                link.close()
        for address in sorted(addresses - self._links.keys()):
            self._links[address] = connector = SimpleNamespace(link=None)
            self.call_later(self.simulation.draw_latency(), self._connect, address, connector)

    def set_search(self, group_id):
        self._search = search = None if group_id is None else SimpleNamespace(found=set())
        if search:
            self.call_later(self.simulation.draw_latency(), self._poll_store, search, group_id)

    def start_hosting(self):
        if not self.hosted:
            self.hosted = hosted = CoordinatorProcess(self)
            self.call_later(0, self._publish_hosted, hosted)

    def publish_hosted(self, group_id):
        entry, simulation = (self.hosted.address, group_id), self.simulation
        time = max(self.scheduler.time, simulation.store_blocked_until) + simulation.draw_latency()
        self.scheduler.call_at(time, self.launch.published_addresses.append, entry)

    def stop_hosting(self):
        if hosted := self.hosted:
            self.hosted = None
            hosted.crash()

    def _publish_hosted(self, hosted):
        if self.hosted is hosted:
            self.session.set_hosted(hosted.address, self.get_time())

    def _check_timers(self, time):
        if time == self._timer_time:
            self._timer_time = math.inf
            self.session.check_timers(self.get_time())
            self.schedule_timer()

    def _poll_store(self, search, group_id):
        if search is not self._search:
            return
        self.call_later(_RETRY_SECONDS, self._poll_store, search, group_id)
        is_available = self.scheduler.time >= self.simulation.store_blocked_until
        for address, key in list(self.launch.published_addresses) if is_available else ():
            if key in (None, group_id) and address not in search.found:
                search.found.add(address)
                self.session.add_found_coordinator(address, self.get_time())

    def _connect(self, address, connector):
        server = self.simulation.coordinators[address]
        if self._links.get(address) is not connector or not server.is_alive:
            return
        is_reachable = self.machine.get_connect_time(server.machine) <= self.scheduler.time
        is_open = connector.link and not connector.link.is_closed
        self.call_later(_RETRY_SECONDS * (2 if is_open else 0.5), self._connect, address, connector)
        if is_reachable and not (is_open or server.is_paused):  # A handshake needs both ends.
            link = SimulatedLink(self, _COORDINATOR_DECODER, self._receive, self._remove_link)
            connector.link = link
            server.accept_link(link)
            self.session.add_link(address, link, self.get_time())
            self.simulation.faults.enter_state("worker: connect", self)

    def _receive(self, link, message):
        record_message(self, "worker", message)
        self.session.receive_message(link, message, self.get_time())

    def _remove_link(self, link, reason):
        self.session.remove_link(link, reason, self.get_time())


class RollbackProcess(MachineProcess):
    """Runs the real `append_rollback`."""

    def __init__(self, launch, checkpoint_id, skip_steps):
        super().__init__(launch, None, "rollback")
        self.checkpoint_id, self.skip_steps = checkpoint_id, skip_steps
        store = RetryingStore(self.simulation, self)
        task = partial(append_rollback, store, checkpoint_id, skip_steps, None)
        self.start_thread()(task, self._check_result)

    def _check_result(self, future):
        if error := future.exception():
            is_expired = self.checkpoint_id in self.simulation.monitor.expired_ids
            orders = {(o.order, *o.skipped_steps) for o in self.simulation.launches if o.order}
            has_other_steps = len(orders) > 1 or self.launch.settings.job.is_elastic
            is_ambiguous = has_other_steps and "is ambiguous" in str(error)
            check_condition(
                is_expired or is_ambiguous or "injected" in str(error), f"rollback raised {error!r}"
            )
        self.terminate()
