"""The workers that are connected to a coordinator, and the groups that they ask to join."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

from exactstream.coordination.messages import ErrorDescription, format_ranks
from exactstream.elastic.links import Link
from exactstream.elastic.messages import (
    GroupJoin,
    Hello,
    JoinFailure,
    ModelPosition,
    OwnershipInfo,
    Pong,
    ReplayRequiredError,
    ServerHeartbeat,
)
from exactstream.errors import GroupError
from exactstream.metrics import Stall
from exactstream.order.events import Message

_DESCRIPTION_SECONDS = 0.1
_MAX_FAILED_GROUP_COUNT = 64


@dataclass(eq=False, slots=True)
class Worker:
    """One connection of a worker. A reconnect creates another.

    Attributes:
        settings_difference: Empty if its settings match the coordinator's, and None until known.
        join: Until it is cancelled or answered.
        heartbeat: The last one, if the worker only serves splits.
        join_number: That of its last join.
        run_number: That of the last `GroupStart` on this connection.
    """

    link: Link
    hello: Hello
    receive_time: float
    settings_difference: str | None = None
    join: GroupJoin | None = None
    heartbeat: ServerHeartbeat | None = None
    stall: Stall | None = None  # That of its last ping.
    join_number: int = -1
    run_number: int = 0
    is_connected: bool = True
    is_closing: bool = False

    @property
    def worker_id(self) -> int:
        return self.hello.worker_id

    @property
    def weight(self) -> float:
        return self.heartbeat.weight if self.heartbeat else 1.0

    def describe_ownerships(self, lineage_id: str) -> list[OwnershipInfo]:
        """A server can outlast a launch. The fence keeps a member of another lineage out."""
        if self.heartbeat:
            return self.heartbeat.ownership_infos if self.heartbeat.lineage_id == lineage_id else []
        return self.join.ownership_infos if self.join else []


def broadcast_message(workers: Iterable[Worker], message: Message) -> None:
    for worker in workers:
        worker.link.send_message(message)


@dataclass(eq=False)
class PendingGroup:
    """The joins of one `group_id`, by `replica_index * world_size + rank`."""

    first_join: GroupJoin
    member_count: int
    joins: dict[int, tuple[Worker, GroupJoin]] = field(default_factory=dict)
    position: ModelPosition | None = None
    has_requested_host: bool = False
    has_reread_launch: bool = False
    first_index: int = 0  # The lowest of `joins`, as of `describe_missing`.
    _missing_description: str = ""
    _description_time: float = -math.inf

    @property
    def is_complete(self) -> bool:
        return len(self.joins) == self.member_count

    @property
    def last_run_number(self) -> int:
        """The newest group that any member was in."""
        return max(join.last_run_number for _, join in self.joins.values())

    def list_waiting_workers(self) -> dict[int, Worker]:
        """Return those that have neither cancelled their joins nor disconnected."""
        return {
            index: worker
            for index, (worker, join) in sorted(self.joins.items())
            if worker.join and worker.join.join_number == join.join_number
        }

    def find_leader_id(self) -> str | None:
        """Return the coordinator that leads this complete group, unless no member hosts one."""
        hosted = [
            (-h.priority, join.rank, join.replica_index, h.address.coordinator_id)
            for worker, join in self.joins.values()
            if (h := worker.hello.hosted)
        ]
        return min(hosted)[-1] if hosted else None

    def describe_missing(self, now: float) -> str:
        """This takes a pass over the group, and each member asks, so the answer can be stale."""
        if now >= self._description_time + _DESCRIPTION_SECONDS:
            self._description_time, self.first_index = now, min(self.joins, default=0)
            missing = set(range(self.member_count)) - self.joins.keys()
            ranks = sorted({index % self.first_join.world_size for index in missing})
            self._missing_description = f"rank{'s' * (len(ranks) > 1)} {format_ranks(ranks):.400}"
        return self._missing_description

    def add_join(self, worker: Worker, join: GroupJoin) -> None:
        """Raise `GroupError` if `join` contradicts an earlier one."""
        first, index = self.first_join, _get_member_index(join)
        values: dict[str, tuple[object, object]] = {
            "world_size": (first.world_size, join.world_size),
            "step": (first.step, join.step),
        }
        if self.position and join.position:
            values["position"] = (self.position.to_position(), join.position.to_position())
        prefix = f"the members of group {join.group_id!r} disagree:"
        for name, (expected, actual) in values.items():
            if expected != actual:
                raise GroupError(
                    f"{prefix} rank {join.rank} has {name}={actual}, another has {expected}"
                )
        if index in self.joins:
            hosts = f"{self.joins[index][0].hello.host_name} and {worker.hello.host_name}"
            raise GroupError(f"{prefix} two workers have rank={join.rank}, on {hosts}")
        self.joins[index], self.position = (worker, join), self.position or join.position

    def remove_join(self, worker: Worker, join: GroupJoin) -> None:
        if self.joins.get(index := _get_member_index(join), (None,))[0] is worker:
            del self.joins[index]

    def fail_joins(self, error: BaseException) -> None:
        for worker in self.list_waiting_workers().values():
            fail_join(worker, error)


def _get_member_index(join: GroupJoin) -> int:
    return join.replica_index * join.world_size + join.rank


def fail_join(worker: Worker, error: BaseException) -> None:
    if join := worker.join:
        worker.join = None
        description, needs_replay = (
            ErrorDescription.from_error(error),
            isinstance(error, ReplayRequiredError),
        )
        worker.link.send_message(JoinFailure(join.join_number, description, needs_replay))


class JoinTable:
    """Collects joins until their group is complete.

    Attributes:
        complete_groups: By group ID, in the order of their completion.
    """

    def __init__(self, replica_count: int) -> None:
        self.complete_groups: dict[str, PendingGroup] = {}
        self._replica_count = replica_count
        self._groups: dict[str, PendingGroup] = {}
        # The error for each member that arrives late, and the IDs of the workers that have it.
        self._failures: dict[str, tuple[GroupError, set[int]]] = {}

    def add_join(self, worker: Worker, join: GroupJoin) -> None:
        self.remove_join(worker)
        worker.join, group_id = join, join.group_id
        if failure := self._failures.get(group_id):
            if worker.worker_id not in failure[1]:
                failure[1].add(worker.worker_id)
                fail_join(worker, failure[0])
                return
            del self._failures[group_id]  # The trainer repeats the join with the same ID.
        if not (group := self._groups.get(group_id)):
            group = PendingGroup(join, join.world_size * self._replica_count)
            self._groups[group_id] = group
        try:
            group.add_join(worker, join)
        except GroupError as error:
            worker_ids = {worker.worker_id, *(w.worker_id for w, _ in group.joins.values())}
            self._failures[group_id] = error, worker_ids
            if len(self._failures) > _MAX_FAILED_GROUP_COUNT:
                del self._failures[next(iter(self._failures))]
            self.take_group(group_id).fail_joins(error)
            fail_join(worker, error)
        else:
            if group.is_complete:
                self.complete_groups[group_id] = group

    def remove_join(self, worker: Worker) -> None:
        join, worker.join = worker.join, None
        if join and (group := self._groups.get(join.group_id)):
            group.remove_join(worker, join)
            if not group.is_complete:
                self.complete_groups.pop(join.group_id, None)
            if not group.joins:
                del self._groups[join.group_id]

    def take_group(self, group_id: str) -> PendingGroup:
        self.complete_groups.pop(group_id, None)
        return self._groups.pop(group_id)

    def create_pong(self, join: GroupJoin, now: float) -> Pong:
        if not (group := self._groups.get(join.group_id)):
            return Pong("the checkpoint location")
        if group.is_complete:
            return Pong("a coordinator")
        missing = group.describe_missing(now)
        return Pong(missing, is_wait_logged=_get_member_index(join) > group.first_index)
