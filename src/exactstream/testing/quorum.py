"""Decides which `consume` workers form the next group, as a trainer's quorum service would.

After each step, every member sends a `Vote` and receives a `Decision`, each as a line of JSON. A
step is kept only if all members have finished it. The loader neither uses nor knows of this.
"""

import math
import os
import selectors
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, Literal, NamedTuple, cast

import msgspec

from exactstream.testing.barrier import BarrierError, connect_with_retries
from exactstream.testing.events import CheckpointReference, GroupOrigin

_MAX_VOTE_BYTES = 1 << 20


class Vote(msgspec.Struct, frozen=True):
    """A new worker has `checkpoint` and `process_id`, and a trained step the other fields."""

    result: Literal["new", "trained", "failed", "finished"]
    checkpoint: CheckpointReference | None = None
    process_id: int = 0
    step: int = 0
    position: Any = None
    run_number: int = 0


class Group(msgspec.Struct, frozen=True):
    group_id: str
    world_size: int
    position: Any
    checkpoint: CheckpointReference | None  # From which the launch has started.
    origin: GroupOrigin


class Decision(msgspec.Struct, frozen=True):
    is_kept: bool  # The step of the vote.
    group: Group | None  # None once the job has finished.
    rank: int


class Resize(NamedTuple):
    """Abort `step`, and continue at `next_step` with `worker_count` workers."""

    step: int
    worker_count: int
    next_step: int


class QuorumClient:
    def __init__(self, address: tuple[str, int], timeout_seconds: float) -> None:
        self._address = address
        self._timeout_seconds = timeout_seconds
        self._connection: socket.socket | None = None

    def send_vote(self, vote: Vote) -> Decision:
        try:
            if not self._connection:
                self._connection = connect_with_retries(self._address, self._timeout_seconds)
            self._connection.sendall(msgspec.json.encode(vote) + b"\n")
            with self._connection.makefile("rb") as file:
                return msgspec.json.decode(file.readline(), type=Decision)
        except (OSError, msgspec.DecodeError) as error:
            host, port = self._address
            raise BarrierError(f"the quorum at {host}:{port} failed: {error}") from error

    def close(self) -> None:
        if self._connection:
            self._connection.close()


@dataclass(eq=False)
class _Voter:
    connection: socket.socket
    data: bytes = b""
    vote: Vote | None = None
    process_id: int = 0
    is_connected: bool = True


class QuorumServer:
    """Holds the model's position. Every worker that votes belongs to the next group.

    Args:
        timeout_seconds: How long a member may vote after the first, before it is expelled.
        resizes: Each applies once, in this order.
        set_worker_count: Gets the count of a resize and the members' process IDs, oldest first.
            It returns those that it has killed.

    Attributes:
        starting_ids: The processes whose first vote the next group awaits. The caller adds them.
    """

    def __init__(
        self,
        listener: socket.socket,
        timeout_seconds: float,
        resizes: list[Resize],
        set_worker_count: Callable[[int, list[int]], set[int]],
    ) -> None:
        self.is_finished = False
        self.starting_ids: set[int] = set()
        self._timeout_seconds = timeout_seconds
        self._resizes = list(resizes)
        self._set_worker_count = set_worker_count
        self._selector = selectors.DefaultSelector()
        self._selector.register(listener, selectors.EVENT_READ)
        self._launch_id = os.urandom(8).hex()
        self._voters: list[_Voter] = []  # The oldest first.
        self._members: list[_Voter] = []
        self._group: Group | None = None
        self._group_count = 0
        self._checkpoint: CheckpointReference | None = None
        self._models: list[Vote] = []  # The launch's start, and then the model's kept steps.
        self._deadline = math.inf

    def serve_votes(self, timeout_seconds: float) -> None:
        """Wait for one round of input, and send the decision that it completes."""
        for key, _ in self._selector.select(timeout_seconds):
            if key.data:
                self._receive_vote(key.data)
            else:
                voter = _Voter(cast(socket.socket, key.fileobj).accept()[0])
                voter.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self._selector.register(voter.connection, selectors.EVENT_READ, voter)
                self._voters.append(voter)
        if any(member.vote for member in self._members):
            self._deadline = min(self._deadline, time.monotonic() + self._timeout_seconds)
        is_awaited = any(member.is_connected and not member.vote for member in self._members)
        if (is_awaited and time.monotonic() < self._deadline) or self.starting_ids:
            return
        is_kept = self._finish_step()
        if not self.starting_ids and (voters := [voter for voter in self._voters if voter.vote]):
            self._send_decisions(voters, is_kept)

    def close(self) -> None:
        for voter in self._voters:
            voter.connection.close()
        self._selector.close()

    def _receive_vote(self, voter: _Voter) -> None:
        with suppress(OSError, msgspec.DecodeError):
            if (data := voter.connection.recv(65536)) and len(voter.data) < _MAX_VOTE_BYTES:
                voter.data += data
                if data.endswith(b"\n"):
                    voter.vote, voter.data = msgspec.json.decode(voter.data, type=Vote), b""
                    voter.process_id = voter.process_id or voter.vote.process_id
                    self.starting_ids.discard(voter.process_id)
                return
        self._remove_voter(voter)

    def _remove_voter(self, voter: _Voter) -> None:
        self._selector.unregister(voter.connection)
        self._voters.remove(voter)
        voter.connection.close()
        voter.is_connected, voter.vote = False, None

    def _finish_step(self) -> bool:
        """Return whether the members' step is kept."""
        votes, self._deadline = {m.vote and m.vote.result for m in self._members}, math.inf
        vote = self._members[0].vote if self._members else None
        self.is_finished |= votes == {"finished"}
        if vote and votes == {"trained"}:
            if not (self._resizes and vote.step > self._resizes[0].step):
                self._models.append(vote)
                return True
            resize = self._resizes.pop(0)
            while len(self._models) > 1 and self._models[-1].step > resize.next_step:
                self._models.pop()
            process_ids = [member.process_id for member in self._members]
            killed_ids = self._set_worker_count(resize.worker_count, process_ids)
            for member in self._members:
                if member.process_id in killed_ids:
                    self._remove_voter(member)
        self._members = []
        return False

    def _send_decisions(self, voters: list[_Voter], is_kept: bool) -> None:
        if not self._models:
            self._checkpoint = checkpoint = voters[0].vote.checkpoint if voters[0].vote else None
            self._models.append(Vote("new", step=checkpoint.step if checkpoint else 0))
        if voters != self._members:
            model, self._group_count = self._models[-1], self._group_count + 1
            group_id = f"{self._launch_id}-{self._group_count}"
            origin = GroupOrigin(self._launch_id, model.step, model.run_number)
            self._group = Group(group_id, len(voters), model.position, self._checkpoint, origin)
        group = None if self.is_finished else self._group
        for rank, voter in enumerate(voters):
            decision = Decision(is_kept and voter in self._members, group, rank)
            voter.vote = None
            with suppress(OSError):  # The next read finds the connection closed.
                voter.connection.sendall(msgspec.json.encode(decision) + b"\n")
        self._members = voters if group else []
