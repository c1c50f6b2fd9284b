"""The coordinator's connections and joins. `Leadership` runs the groups that it leads."""

from exactstream.checkpoint.status import RunStatus
from exactstream.coordination.coordinator.build_alignment import align_builds
from exactstream.coordination.coordinator.log_writer import SubmitTask
from exactstream.coordination.coordinator.membership import describe_difference
from exactstream.coordination.messages import Liveness, RunSettings, SettingsRequest
from exactstream.elastic.coordinator.leadership import Leadership
from exactstream.elastic.coordinator.relays import RelayTable
from exactstream.elastic.coordinator.workers import JoinTable, Worker, broadcast_message
from exactstream.elastic.group_log import GroupLog
from exactstream.elastic.links import Link
from exactstream.elastic.member.links import FALLBACK_PRIORITY
from exactstream.elastic.messages import (
    CoordinatorAddress,
    CoordinatorList,
    GroupJoin,
    Hello,
    HostRequest,
    JoinCancel,
    Ping,
    Pong,
    ServerHeartbeat,
)
from exactstream.exchange.messages import RelayedReply, RelayedRequest
from exactstream.options import TimeoutOptions
from exactstream.order.events import Message

_PONG = Pong()
_SERVER_CHECK_SECONDS = 0.1


class GroupCoordinator:
    """One of a launch's coordinators. All get every join, and agree on which of them leads a group.

    `now` is a monotonic time in seconds. `submit_task` runs the methods of `group_log`, and
    `submit_log_task` those of the step log's store. See `LogWriter` for their contract.
    """

    def __init__(
        self,
        address: CoordinatorAddress,
        settings: RunSettings,
        timeouts: TimeoutOptions,
        group_log: GroupLog,
        submit_task: SubmitTask,
        submit_log_task: SubmitTask,
    ) -> None:
        self._address = address
        self._settings = settings
        self._settings_digest = settings.compute_digest()
        self._workers: dict[Link, Worker] = {}
        self._workers_by_id: dict[int, Worker] = {}
        self._joins = JoinTable(settings.replica_count)
        self._relays = RelayTable(self._workers_by_id)
        self._hosted: dict[Worker, CoordinatorAddress] = {}
        self._coordinator_list = CoordinatorList([address])
        self._needs_leader_check = False
        self._server_check_time = 0.0
        self.leadership = Leadership(
            address.coordinator_id,
            settings,
            timeouts,
            group_log,
            self._workers_by_id,
            submit_task,
            submit_log_task,
        )

    def add_link(self, link: Link, now: float) -> None:
        """A connection has no state before its `Hello`."""

    def remove_link(self, link: Link, now: float) -> None:
        if worker := self._workers.pop(link, None):
            worker.is_connected = False
            del self._workers_by_id[worker.worker_id]
            if self._hosted.pop(worker, None):
                self.leadership.prepare_takeover()
            self._joins.remove_join(worker)
            self._relays.remove_owner(worker.worker_id)
            self.leadership.remove_worker(worker, now)

    def receive_message(self, link: Link, message: Message, now: float) -> None:
        if isinstance(message, Hello):
            self._handle_hello(link, message, now)
        if not (worker := self._workers.get(link)):
            link.close()
            return
        worker.receive_time = now
        if isinstance(message, Ping):
            self.leadership.record_position(message.item_number)
            worker.stall, group = message.stall, self.leadership.group
            if group and (index := group.find_index(worker)) is not None:
                group.timeline.add_activity(index, message.activity)
            if worker.join:
                link.send_message(self._joins.create_pong(worker.join, now))
            else:
                link.send_message(group.create_pong(worker) if group else _PONG)
        elif isinstance(message, ServerHeartbeat):
            self.leadership.servers.add_heartbeat(worker, message)
        elif isinstance(message, GroupJoin):
            if message.join_number > worker.join_number:
                worker.join_number = message.join_number
                self.leadership.remove_member(worker, now)
                self._joins.add_join(worker, message)
                self._needs_leader_check = True
        elif isinstance(message, JoinCancel):
            if worker.join and worker.join.join_number == message.join_number:
                self._joins.remove_join(worker)
                self.leadership.schedule_fence_check()
            elif worker.join_number == message.join_number:
                self.leadership.cancel_membership(worker)
        elif isinstance(message, RelayedRequest | RelayedReply):
            self._relays.pass_message(worker, message)
        elif not isinstance(message, Hello):
            self.leadership.handle_message(worker, message, now)

    def advance(self, now: float) -> bool:
        """Call this after each batch of messages and callbacks, and at least every 50 ms.

        Returns:
            Whether to call it again once the waiting messages are handled.
        """
        if now >= self._server_check_time:
            self._server_check_time = now + _SERVER_CHECK_SECONDS
            for worker in self.leadership.servers.list_silent_workers(now):
                worker.link.close()
                self.remove_link(worker.link, now)
        addresses = sorted({self._address, *self._hosted.values()})
        if addresses != self._coordinator_list.addresses:
            self._coordinator_list = CoordinatorList(addresses)
            broadcast_message(self._workers.values(), self._coordinator_list)
        if self._needs_leader_check and self._joins.complete_groups:
            self._needs_leader_check = False
            self._lead_complete_groups()
        return self.leadership.advance(now)

    def get_liveness(self, now: float) -> Liveness:
        return self.leadership.get_liveness(now)

    def create_status(self, now: float) -> RunStatus | None:
        return self.leadership.create_status(now)

    def _handle_hello(self, link: Link, hello: Hello, now: float) -> None:
        if is_new := link not in self._workers:
            if previous := self._workers_by_id.get(hello.worker_id):
                previous.link.close()
                self.remove_link(previous.link, now)
            self._workers[link] = self._workers_by_id[hello.worker_id] = Worker(link, hello, now)
            link.send_message(self._coordinator_list)
        worker = self._workers[link]
        was_departing, worker.hello = worker.hello.is_departing, hello
        if hello.settings_digest == self._settings_digest:
            worker.settings_difference = ""
        elif hello.settings:
            worker.settings_difference = self._compare_settings(hello.settings, hello.host_name)
        elif is_new:
            link.send_message(SettingsRequest())
        self._hosted.pop(worker, None)
        if hello.hosted:
            self._hosted[worker] = hello.hosted.address
        self._needs_leader_check = True
        if is_new and hello.run_number:
            self.leadership.readmit_worker(worker)
        if hello.is_departing and not was_departing:
            self.leadership.move_splits_from(worker)

    def _compare_settings(self, settings: RunSettings, host_name: str) -> str:
        if (settings := align_builds(settings, self._settings)) == self._settings:
            return ""
        name = f"a worker on {host_name}"
        return describe_difference(self._settings, settings, name, "the coordinator's worker")

    def _lead_complete_groups(self) -> None:
        for group_id, group in list(self._joins.complete_groups.items()):
            if (leader_id := group.find_leader_id()) is None:
                if not group.has_requested_host:
                    group.has_requested_host = True
                    group.joins[0][0].link.send_message(HostRequest(FALLBACK_PRIORITY))
            elif leader_id == self._address.coordinator_id and all(
                worker.settings_difference is not None for worker, _ in group.joins.values()
            ):
                self.leadership.add_group(self._joins.take_group(group_id))
