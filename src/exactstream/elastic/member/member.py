"""An elastic worker's state machine. It opens no socket and reads no clock."""

import math
from collections.abc import Callable
from typing import Protocol

from msgspec.structs import replace

from exactstream.coordination.messages import Activity, ErrorDescription, SettingsRequest
from exactstream.elastic.links import Link, MemberTransport
from exactstream.elastic.member.group import GroupListener, JoinRequest, Membership
from exactstream.elastic.member.links import (
    ANSWER_SECONDS,
    FALLBACK_PRIORITY,
    CoordinatorLink,
    CoordinatorLinks,
)
from exactstream.elastic.member.plans import FetchDepth, Fetcher, PreviewFetch
from exactstream.elastic.member.server import SplitServer
from exactstream.elastic.messages import (
    CoordinatorAddress,
    CoordinatorList,
    GroupEnd,
    GroupEvent,
    GroupJoin,
    GroupStart,
    Hello,
    HostRequest,
    JoinCancel,
    JoinFailure,
    LeaveAck,
    LeaveRequest,
    OwnerCommand,
    OwnershipInfo,
    PhaseProgress,
    Ping,
    PlanPreview,
    Pong,
    ReplayRequiredError,
    Window,
)
from exactstream.errors import GroupError, RolledBackError, RunSupersededError
from exactstream.exchange.messages import RelayedReply, RelayedRequest
from exactstream.metrics import Stall
from exactstream.options import TimeoutOptions
from exactstream.order.events import Message

_MAX_PING_SECONDS = 2.0
_URGENT_PING_SECONDS = 0.5  # During a join or a stall.
_FIRST_SEARCH_SECONDS = 2.0  # For live coordinators, before the first join. `now` starts at 0.
_REPLACED_SILENCE_SECONDS = 1.0  # Until the checkpoints of a fenced coordinator are given up.
# After this long, a join suspects that its members are connected to different coordinators.
_SLOW_JOIN_SECONDS = 3.0


class Owners(Protocol):
    """The part of an `OwnerSet` that the leader controls."""

    def describe_ownerships(self) -> list[OwnershipInfo]: ...

    def handle_group_start(self, message: GroupStart) -> None: ...

    def handle_message(self, message: OwnerCommand | Window | PhaseProgress) -> None: ...


class MemberSession:
    """Joins one group after another, and follows the coordinator of the newest.

    `hello.settings` is sent only on request.

    Attributes:
        final_error: Set once no join can succeed.
        awaited: What the join, or the group's next plan, waits for.
        pong: The leader's last one.
        is_wait_logged: Whether another member, or the leader, logs `awaited`.
        own_stall: The caller sets what the worker observes.
        take_activity: The caller sets it. Its results accompany the messages to the leader.
    """

    _owners: Owners
    _fetcher: Fetcher

    def __init__(
        self, hello: Hello, transport: MemberTransport, timeouts: TimeoutOptions, depth: FetchDepth
    ) -> None:
        self.final_error: Exception | None = None
        self.awaited = ""
        self.pong = Pong()
        self.is_wait_logged = False
        self.own_stall: Stall | None = None
        self.take_activity: Callable[[], Activity | None] = lambda: None
        self._coordinators = CoordinatorLinks(replace(hello, settings=None), transport)
        self._settings = hello.settings
        self._timeouts = timeouts
        self._depth = depth
        self._membership: Membership | None = None
        self._earlier_memberships: list[Membership] = []  # They await checkpoints' outcomes.
        self._join: GroupJoin | None = None  # Until it has a result.
        self._join_number = self._run_number = self._item_number = 0
        self._join_time = 0.0
        self._is_new = True
        self._server: SplitServer | None = None
        self._leave_request: tuple[LeaveRequest, Callable[[], object]] | None = None

    @property
    def is_joining(self) -> bool:
        return self._join is not None

    def start(self, owners: Owners, fetcher: Fetcher) -> None:
        self._owners, self._fetcher = owners, fetcher
        self._coordinators.set_search("")

    def send_to_leader(self, message: Message) -> None:
        self._coordinators.send_message(self._coordinators.leader_id, message)

    def create_membership(self, request: JoinRequest, listener: GroupListener) -> Membership:
        """Any thread may call this."""
        return Membership(
            request, listener, self._coordinators, self._timeouts, lambda: self.take_activity()
        )

    def join_group(self, membership: Membership, now: float) -> None:
        request = membership.request
        previous, self._membership = self._membership, membership
        if self.final_error:
            membership.end(self.final_error)
            return
        self._join_number += 1
        self._join_time, self.awaited, self.pong = now, "", Pong()
        ownership_infos = self._owners.describe_ownerships()
        self._join = GroupJoin(
            self._join_number, *request, self._run_number, ownership_infos, self._is_new
        )
        self._coordinators.broadcast_message(self._join)
        if previous:
            previous.end(GroupError(f"this worker has joined group {request.group_id} since"))
            self._earlier_memberships += [previous] * previous.awaits_outcomes
        for entry in self._coordinators.links.values():
            self._start_join_pings(self._join, entry, now)
        self._find_coordinator(self._join, now)

    def serve_splits(
        self, weight: float, finish: Callable[[Exception | None], object], now: float
    ) -> None:
        """Own splits instead of joining a group."""
        timeout_seconds = self._timeouts.join_seconds
        self._server = SplitServer(self._coordinators, weight, timeout_seconds, finish, now)
        if self.final_error:
            self._server.finish(self.final_error)

    def cancel_join(self, membership: Membership) -> None:
        """The trainer's call was interrupted, perhaps after the group had started."""
        if membership is self._membership and not membership.error:
            self._end_membership(GroupError("an exception interrupted join_group"))

    def announce_departure(self) -> None:
        self._coordinators.update_hello(replace(self._coordinators.hello, is_departing=True))

    def leave(self, error: ErrorDescription | None, on_release: Callable[[], object]) -> None:
        """Call `on_release` once no other member needs this worker, or its leader is gone."""
        if self._join:
            self._end_membership(GroupError("the loader is closed"))
        plans = self._membership.plans if self._membership else None
        if self._membership and plans:
            self._membership.drain_consumptions()
            plans.close()
            self.send_to_leader(self._create_ping(is_for_leader=True))  # For the final status.
        self._leave_request = (LeaveRequest(plans.position.step if plans else 0, error), on_release)
        self.send_to_leader(self._leave_request[0])
        self._check_leave_request()

    def fail(self, error: Exception) -> None:
        """End the membership, and refuse every later join."""
        self.final_error = self.final_error or error
        self._end_membership(error)
        if self._server:
            self._server.finish(error)

    def close(self, error: Exception) -> None:
        """Give every pending checkpoint a result."""
        self.final_error = self.final_error or error
        for membership in self._list_memberships():
            membership.close(error)

    # The methods of `MemberListener`.

    def add_link(self, address: CoordinatorAddress, link: Link, now: float) -> None:
        coordinators, membership = self._coordinators, self._membership
        if previous := coordinators.links.get(address.coordinator_id):
            self.remove_link(previous.link, "a new connection has replaced it", now)
        coordinators.links[address.coordinator_id] = entry = CoordinatorLink(address, link)
        hello = coordinators.hello
        if membership and membership.start and membership.plans and not membership.error:
            run_number, step = membership.start.run_number, membership.plans.fetched_step
            hello = replace(hello, run_number=run_number, next_plan_step=step)
        link.send_message(hello)
        if self._join:
            link.send_message(self._join)
            self._start_join_pings(self._join, entry, now)

    def remove_link(self, link: Link, reason: str, now: float) -> None:
        if entry := self._coordinators.find_link(link):
            del self._coordinators.links[entry.address.coordinator_id]
            for membership in self._list_memberships(entry):
                membership.handle_disconnect(reason)
            self._check_leave_request()
            if self._join:
                self._find_coordinator(self._join, now)

    def receive_message(self, link: Link, message: Message, now: float) -> None:
        if not (entry := self._coordinators.find_link(link)):
            return
        entry.unanswered_time, entry.has_received = math.inf, True
        is_leader = entry.address == self._coordinators.leader
        if self._server and is_leader:
            self._server.receive_time = now
        for membership in self._list_memberships(entry):
            membership.receive_time = now
        if isinstance(message, GroupEvent):
            for membership in self._list_memberships(entry):
                if membership.start and membership.start.run_number == message.run_number:
                    membership.handle_event(message, now)
        elif isinstance(message, GroupStart):
            self._handle_start(entry, message, now)
        elif isinstance(message, GroupEnd):
            self._handle_end(message, is_leader)
        elif isinstance(message, JoinFailure):
            if self._join and message.join_number == self._join_number:
                error = message.error.to_error()
                self._fail_join(ReplayRequiredError(error) if message.needs_replay else error)
        elif isinstance(message, PlanPreview):
            if self._join and self._membership and message.join_number == self._join_number:
                preview = PreviewFetch(message, entry.address.coordinator_id, self._fetcher)
                self._membership.set_preview(preview)
        elif isinstance(message, CoordinatorList):
            entry.listed_addresses = message.addresses
            self._coordinators.update_addresses()
        elif isinstance(message, HostRequest) and message.priority is not None:
            group_id = self._join.group_id if self._join else None
            self._coordinators.host_coordinator(message.priority, group_id)
        elif isinstance(message, SettingsRequest):
            link.send_message(replace(self._coordinators.hello, settings=self._settings))
        elif isinstance(message, Pong):
            entry.has_stall |= message.stall is not None
            self.awaited = message.awaited or ("" if is_leader else self.awaited)
            self.pong = message if is_leader else self.pong
            self.is_wait_logged = message.is_wait_logged or self.pong.stall is not None
        elif is_leader:
            self._handle_leader_message(message)

    def add_found_coordinator(self, address: CoordinatorAddress, now: float) -> None:
        self._coordinators.add_found_address(address)

    def set_hosted(self, address: CoordinatorAddress | None, now: float) -> None:
        self._coordinators.set_hosted(address)

    def check_timers(self, now: float) -> None:
        if self._server:
            self._server.check_timers(self._owners.describe_ownerships, self._create_ping(), now)
            return
        coordinators = self._coordinators
        for membership in self._list_memberships():
            had_error = membership.error
            membership.check_timers(now)
            if membership.error and not had_error:  # The leader may return, and must not wait.
                self.send_to_leader(JoinCancel(self._join_number))
        for membership in self._earlier_memberships:
            entry = coordinators.links.get(membership.coordinator_id)
            is_silent = entry and now - entry.unanswered_time > _REPLACED_SILENCE_SECONDS
            if is_silent and membership.coordinator_id != coordinators.leader_id:
                membership.close(GroupError("its coordinator was replaced, and does not answer"))
        self._earlier_memberships = [m for m in self._earlier_memberships if m.awaits_outcomes]
        self._send_pings(now)
        self._check_leave_request()
        if not (join := self._join):
            if coordinators.links or now > _FIRST_SEARCH_SECONDS:
                coordinators.set_search(None)
        elif now - self._join_time <= join.timeout_seconds:
            self._find_coordinator(join, now)
        else:
            is_answered = any(entry.is_responsive(now) for entry in coordinators.links.values())
            awaited = is_answered and (self.awaited or "the coordinator")
            self._end_membership(
                GroupError(
                    f"group {join.group_id} did not start within timeout_seconds="
                    f"{join.timeout_seconds:g}. It waits for {awaited or 'rank 0 or a coordinator'}"
                )
            )

    def _list_memberships(self, entry: CoordinatorLink | None = None) -> list[Membership]:
        """With `entry`, return only those that its coordinator has started."""
        return [
            membership
            for membership in (self._membership, *self._earlier_memberships)
            if membership
            and (not entry or membership.coordinator_id == entry.address.coordinator_id)
        ]

    def _create_ping(self, *, is_for_leader: bool = False) -> Ping:
        return Ping(
            self._item_number, self.own_stall, self.take_activity() if is_for_leader else None
        )

    def _start_join_pings(self, join: GroupJoin, entry: CoordinatorLink, now: float) -> None:
        """Only the fallback's host needs an answer at once. The others' would delay the start."""
        entry.ping_time = now
        if join.rank == join.replica_index == 0:
            entry.send_ping(self._create_ping(), now)

    def _send_pings(self, now: float) -> None:
        coordinators, membership = self._coordinators, self._membership
        interval = (
            _URGENT_PING_SECONDS
            if self._join or self.own_stall or self.pong.stall
            else _MAX_PING_SECONDS
        )
        if membership:
            interval = min(interval, membership.request.timeout_seconds / 4)
            if membership.plans:
                self._item_number = membership.plans.position.item_number
        ids = {coordinators.leader_id, coordinators.hosted_id}
        replaced_ids = {m.coordinator_id for m in self._earlier_memberships} - {
            coordinators.leader_id
        }
        for coordinator_id, entry in coordinators.links.items():
            if coordinator_id in replaced_ids and now - entry.ping_time >= _URGENT_PING_SECONDS:
                entry.send_ping(self._create_ping(), now)  # Its silence ends the wait for outcomes.
            elif (self._join or coordinator_id in ids) and now - entry.ping_time >= interval:
                if self._join or self.own_stall or entry.needs_ping:
                    is_leader = not self._join and coordinator_id == coordinators.leader_id
                    entry.send_ping(self._create_ping(is_for_leader=is_leader), now)
                entry.ping_time, entry.has_sent, entry.has_received = now, False, False

    def _find_coordinator(self, join: GroupJoin, now: float) -> None:
        """Search the store, and on rank 0 host a fallback, if the join may lack a coordinator."""
        coordinators, seconds = self._coordinators, now - self._join_time
        responsive = [i for i, entry in coordinators.links.items() if entry.is_responsive(now)]
        is_unanswered = not responsive and (
            seconds >= ANSWER_SECONDS or not coordinators.known_addresses
        )
        is_slow = seconds >= min(_SLOW_JOIN_SECONDS, join.timeout_seconds / 3)
        if is_unanswered or is_slow:
            coordinators.set_search(join.group_id)
            is_first_member = join.rank == join.replica_index == 0
            if is_first_member and coordinators.leader_id not in responsive:
                coordinators.host_coordinator(FALLBACK_PRIORITY, join.group_id)

    def _handle_start(self, entry: CoordinatorLink, start: GroupStart, now: float) -> None:
        coordinators, membership = self._coordinators, self._membership
        join = self._join if start.join_number == self._join_number else None
        if start.run_number <= self._run_number:
            if join:
                self._fail_join(GroupError(f"a newer group has replaced group {join.group_id}"))
            elif start.run_number == self._run_number and entry.address == coordinators.leader:
                self._owners.handle_group_start(start)
                if membership and membership.start and not membership.error:
                    membership.handle_reconnect()
            return
        # The sender also counts on this worker's ownerships if the join has ended here.
        self._run_number, coordinators.leader = start.run_number, entry.address
        if self._server:
            self._server.lineage_id, self._server.receive_time = start.position.lineage_id, now
        self._owners.handle_group_start(start)
        if join and membership:
            self._join, self.awaited, self._is_new = None, "", False
            membership.handle_start(start, self._depth, self._fetcher, now)
            coordinators.broadcast_message(JoinCancel(join.join_number), start.coordinator_id)
            coordinators.set_search(None)
        elif not self._join:
            self._end_membership(GroupError("another coordinator has started a newer group"))
        if start.coordinator_id == coordinators.hosted_id:
            coordinators.host_coordinator(start.run_number, None)
        coordinators.update_addresses()

    def _handle_end(self, message: GroupEnd, is_leader: bool) -> None:
        error, membership = message.error.to_error(), self._membership
        if (is_leader or self._server) and not isinstance(error, GroupError):
            self.fail(error)
        elif not message.run_number:
            if self._join:
                self._fail_join(error)
        elif membership and membership.start and membership.start.run_number == message.run_number:
            membership.end(error)

    def _handle_leader_message(self, message: Message) -> None:
        if isinstance(message, OwnerCommand | Window | PhaseProgress):
            self._owners.handle_message(message)
        elif isinstance(message, RelayedRequest | RelayedReply):
            self._fetcher.handle_relay(message)
        elif isinstance(message, HostRequest):
            self._coordinators.stop_hosting()
        elif isinstance(message, LeaveAck):
            self._check_leave_request(is_acknowledged=True)
            if self._server:
                self._server.finish(None)

    def _fail_join(self, error: Exception) -> None:
        if isinstance(error, RolledBackError | RunSupersededError):
            self.final_error = error
        self._end_membership(error)

    def _end_membership(self, error: Exception) -> None:
        if self._membership and not self._membership.error:
            self._coordinators.broadcast_message(JoinCancel(self._join_number))
            self._membership.end(error)
        self._join = None
        self._coordinators.set_search(None)

    def _check_leave_request(self, *, is_acknowledged: bool = False) -> None:
        membership = self._membership
        is_needed = membership and not membership.error
        is_connected = self._coordinators.leader_id in self._coordinators.links
        if self._leave_request and (is_acknowledged or not (is_needed and is_connected)):
            on_release, self._leave_request = self._leave_request[1], None
            on_release()
