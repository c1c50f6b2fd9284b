"""Which process holds each rank of a run."""

import hmac
import math
from dataclasses import dataclass, field
from itertools import takewhile

from msgspec import Struct
from msgspec.structs import asdict

from exactstream.coordination.channel import (
    Channel,
    Connection,
    get_partition_timeout_seconds,
    get_reset_timeout_seconds,
)
from exactstream.coordination.close_reasons import HANGUP_REASON, RESET_REASON, UNREACHABLE_REASON
from exactstream.coordination.messages import (
    CoordinatorMessage,
    Heartbeat,
    HeartbeatRequest,
    Join,
    Leave,
    RunSettings,
)
from exactstream.errors import CoordinationError
from exactstream.metrics import Stall
from exactstream.options import TimeoutOptions

WRONG_TOKEN_REASON = "the token does not belong to this coordinator"
REPLACEMENT_REMEDY = (
    "A replacement cannot join a run that has started: restart all workers, or create the loaders "
    "with elastic=True"
)


@dataclass(slots=True)
class Member:
    worker: int
    nonce: str
    host_name: str = ""
    receive_time: float = 0.0
    channel: Channel = field(default_factory=Channel)
    heartbeat: Heartbeat = field(default_factory=Heartbeat)
    leave: Leave | None = None
    is_released: bool = False
    has_finished: bool = False  # It has sent `SessionEnd`.
    has_exited: bool = False  # It sent no `Leave`, and did not reconnect in time.


def describe_difference(
    expected: Struct, actual: Struct, worker_name: str, expected_name: str = "rank 0"
) -> str:
    """Name the first field in which two unequal settings differ."""
    actual_values = asdict(actual)
    name, value = next(i for i in asdict(expected).items() if i[1] != actual_values[i[0]])
    if isinstance(value, Struct) and isinstance(actual_values[name], Struct):
        return describe_difference(value, actual_values[name], worker_name, expected_name)
    return (
        f"{name} mismatch: {expected_name} has {value!r}, {worker_name} has {actual_values[name]!r}"
    )


class Membership:
    """The workers that have joined.

    Until `is_fixed` is set, a worker that disconnects frees its rank for another process. From then
    on, only the process that holds a rank may reconnect with it, and only until a deadline.

    Attributes:
        unanswered_workers: Those from which nothing has arrived since `request_heartbeats`.
        hangup_times: When a connection ended as it does at an exit or a power loss. By worker,
            oldest first, until it reconnects or counts as exited.
    """

    def __init__(self, settings: RunSettings, token: str, timeouts: TimeoutOptions) -> None:
        self.members: dict[int, Member] = {}
        self.is_fixed = False
        self.unanswered_workers: set[int] = set()
        self.hangup_times: dict[int, float] = {}
        self._settings = settings
        self._token = token
        self._partition_seconds = get_partition_timeout_seconds(timeouts)
        self._hangup_seconds = {
            HANGUP_REASON: timeouts.reconnect_seconds,
            RESET_REASON: get_reset_timeout_seconds(timeouts),
            UNREACHABLE_REASON: timeouts.reconnect_seconds,
        }
        self._reconnect_deadlines: dict[int, float] = {}
        self._connections: dict[Connection, Member] = {}

    @property
    def is_complete(self) -> bool:
        return len(self.members) == self._settings.worker_count

    @property
    def connection_count(self) -> int:
        return len(self._connections)

    def find_member(self, connection: Connection) -> Member | None:
        return self._connections.get(connection)

    def list_absent_workers(self) -> list[int]:
        return self._settings.list_missing_workers(self.members)

    def list_stalls(self) -> dict[int, Stall]:
        """Return the stall that each worker last reported, unless it has left."""
        members = self.members.values()
        return {m.worker: m.heartbeat.stall for m in members if m.heartbeat.stall and not m.leave}

    def send_message(self, worker: int, message: CoordinatorMessage) -> None:
        if not (member := self.members[worker]).is_released:
            member.channel.send_message(message)

    def admit_worker(self, connection: Connection, join: Join) -> Member:
        """Bind `connection` to its rank, or raise `CoordinationError` with the reason."""
        self.check_join(join)
        member = self.members.setdefault(
            join.worker, Member(join.worker, join.nonce, join.host_name)
        )
        if member.channel.connection:
            del self._connections[member.channel.connection]
            member.channel.close_connection()
        member.channel.connection = connection
        self._reconnect_deadlines.pop(member.worker, None)
        self.hangup_times.pop(member.worker, None)
        self._connections[connection] = member
        return member

    def remove_connection(self, connection: Connection, now: float, reason: str = "") -> None:
        connection.close()
        if not (member := self._connections.pop(connection, None)):
            return
        member.channel.connection = None
        if not self.is_fixed:
            del self.members[member.worker]
            return
        seconds = self._hangup_seconds.get(reason, self._partition_seconds)
        self._reconnect_deadlines[member.worker] = now + seconds
        if reason in self._hangup_seconds:
            self.hangup_times[member.worker] = now

    def may_need_messages(self, member: Member, now: float) -> bool:
        """Return whether `member` is connected, or may still reconnect without having left."""
        deadline = self._reconnect_deadlines.get(member.worker, -math.inf)
        may_reconnect = now <= deadline and not member.leave
        return not member.has_finished and bool(member.channel.connection or may_reconnect)

    def take_overdue_members(self, now: float) -> list[Member]:
        """Return, once, each member that has not reconnected by its deadline."""
        deadlines = self._reconnect_deadlines.items()
        return self._take_members([worker for worker, deadline in deadlines if deadline < now])

    def take_hung_up_members(self, cutoff_time: float) -> list[Member]:
        """Return, once, each member that hung up before `cutoff_time` and has not reconnected."""
        hangups = takewhile(lambda item: item[1] < cutoff_time, self.hangup_times.items())
        return self._take_members([worker for worker, _ in hangups])

    def request_heartbeats(self) -> None:
        self.unanswered_workers = {w for w, member in self.members.items() if not member.leave}
        for worker in self.unanswered_workers:
            self.members[worker].channel.send_unnumbered(HeartbeatRequest())

    def remove_idle_connections(self, now: float, timeout_seconds: float) -> None:
        """Free the ranks of silent workers. Once fixed, keep them connected to see them exit."""
        if self.is_fixed:
            return
        for connection, member in list(self._connections.items()):
            if now - member.receive_time > timeout_seconds:
                self.remove_connection(connection, now)

    def check_token(self, token: str) -> None:
        if not hmac.compare_digest(token.encode(), self._token.encode()):
            raise CoordinationError(WRONG_TOKEN_REASON)

    def check_join(self, join: Join) -> None:
        self.check_token(join.token)
        for name, expected, actual in (
            ("world_size", self._settings.world_size, join.settings.world_size),
            ("replica_count", self._settings.replica_count, join.settings.replica_count),
        ):
            if expected != actual:
                raise CoordinationError(
                    f"{name} mismatch: rank 0 has {expected}, this worker has {actual}"
                )
        if not 0 <= join.worker < self._settings.worker_count:
            raise CoordinationError(
                f"worker {join.worker} is outside a run of {self._settings.worker_count} workers"
            )
        if (member := self.members.get(join.worker)) and member.nonce != join.nonce:
            name = self._settings.describe_workers([join.worker])
            is_lost = not (member.channel.connection or member.leave)
            step = self.members[0].heartbeat.step if 0 in self.members else 0
            suffix = f", which has disconnected. Rank 0 is at step {step}. {REPLACEMENT_REMEDY}"
            raise CoordinationError(
                f"{name} is already claimed by another process{suffix * is_lost}"
            )

    def _take_members(self, workers: list[int]) -> list[Member]:
        for worker in workers:
            del self._reconnect_deadlines[worker]
            self.hangup_times.pop(worker, None)
        return [self.members[worker] for worker in workers]
