"""Which process holds each rank of a run."""

import hmac
from dataclasses import dataclass, field
from itertools import takewhile

from msgspec import Struct
from msgspec.structs import asdict

from exactstream.coordination.channel import Channel, Connection
from exactstream.coordination.messages import (
    PROTOCOL_VERSION,
    CoordinatorMessage,
    Heartbeat,
    HeartbeatRequest,
    Join,
    Leave,
    RunSettings,
)
from exactstream.errors import CoordinationError
from exactstream.metrics import Stall

WRONG_TOKEN_REASON = "the token does not belong to this coordinator"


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
    has_hung_up: bool = False  # Its connection closed without `Reconnection`, as when it exits.
    has_exited: bool = False  # It hung up without `Leave`, and did not reconnect in time.


def describe_difference(expected: Struct, actual: Struct, worker_name: str) -> str:
    """Name the first field in which two unequal settings differ."""
    actual_values = asdict(actual)
    name, value = next(i for i in asdict(expected).items() if i[1] != actual_values[i[0]])
    if isinstance(value, Struct) and isinstance(actual_values[name], Struct):
        return describe_difference(value, actual_values[name], worker_name)
    return f"{name} mismatch: rank 0 has {value!r}, {worker_name} has {actual_values[name]!r}"


class Membership:
    """The workers that have joined.

    Until `is_fixed` is set, a worker that disconnects frees its rank for another process. From then
    on, only the process that holds a rank may reconnect with it.

    Attributes:
        unanswered_workers: Those from which nothing has arrived since `request_heartbeats`.
        hangup_times: By worker, oldest first, until it reconnects or counts as exited.
    """

    def __init__(self, settings: RunSettings, token: str) -> None:
        self.members: dict[int, Member] = {}
        self.is_fixed = False
        self.unanswered_workers: set[int] = set()
        self.hangup_times: dict[int, float] = {}
        self._settings = settings
        self._token = token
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
        self._check_join(join)
        member = self.members.setdefault(
            join.worker, Member(join.worker, join.nonce, join.host_name)
        )
        if member.nonce != join.nonce:
            name = self._settings.describe_workers([join.worker])
            raise CoordinationError(f"{name} is already claimed by another process")
        if member.channel.connection:
            del self._connections[member.channel.connection]
            member.channel.close_connection()
        member.channel.connection = connection
        member.has_hung_up = False
        self.hangup_times.pop(member.worker, None)
        self._connections[connection] = member
        return member

    def remove_connection(self, connection: Connection) -> None:
        connection.close()
        if member := self._connections.pop(connection, None):
            member.channel.connection = None
            if not self.is_fixed:
                del self.members[member.worker]

    def record_hangup(self, connection: Connection, now: float) -> None:
        """Note that the peer closed `connection`. Call this before `remove_connection`."""
        if self.is_fixed and (member := self._connections.get(connection)):
            member.has_hung_up = True
            self.hangup_times[member.worker] = now

    def take_exited_members(self, cutoff_time: float) -> list[Member]:
        """Return, once, each member that hung up before `cutoff_time` and has not reconnected."""
        hangups = list(takewhile(lambda item: item[1] < cutoff_time, self.hangup_times.items()))
        for worker, _ in hangups:
            del self.hangup_times[worker]
        return [self.members[worker] for worker, _ in hangups]

    def request_heartbeats(self) -> None:
        self.unanswered_workers = {w for w, member in self.members.items() if not member.leave}
        for worker in self.unanswered_workers:
            self.members[worker].channel.send_unnumbered(HeartbeatRequest())

    def remove_idle_connections(self, cutoff_time: float) -> None:
        """Free the ranks of silent workers. Once fixed, keep them connected to see them exit."""
        if self.is_fixed:
            return
        for connection, member in list(self._connections.items()):
            if member.receive_time < cutoff_time:
                self.remove_connection(connection)

    def check_token(self, token: str) -> None:
        if not hmac.compare_digest(token.encode(), self._token.encode()):
            raise CoordinationError(WRONG_TOKEN_REASON)

    def _check_join(self, join: Join) -> None:
        self.check_token(join.token)
        for name, expected, actual in (
            ("protocol version", PROTOCOL_VERSION, join.protocol_version),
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
