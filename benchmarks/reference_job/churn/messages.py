"""What the quorum service exchanges with workers and hosts. All times are on its clock."""

import socket
from typing import Any

import msgspec
from msgspec import Struct

from benchmarks.reference_job.churn.schedule import Event
from benchmarks.reference_job.job import Job


class ChurnSettings(Struct):
    job: Job
    world_size: int
    events: list[Event]
    change_seconds: float
    notice_seconds: float
    host_count: int
    max_seconds: float


class _Message(Struct, tag=True, array_like=True):
    pass


class ClockRequest(_Message):
    """From a host. The answer is a `Release` with the current time."""


class HostReady(_Message):
    host_index: int


class HostOrder(_Message):
    action: str  # "start" or "continue" for a machine, "outage", or "end".
    machine: int = 0


class WorkerReady(_Message):
    machine: int
    local_rank: int


class Arrival(_Message):
    """A worker has its batch, or the end of the job, or a `GroupError`.

    Attributes:
        wait_seconds: In `save_checkpoint` and `next`.
        phase_times: After a join, those of the call, the start, the plan and the items.
        position: From rank 0, `batch.next_position`.
    """

    group_number: int
    step: int
    time: float
    wait_seconds: float
    compute_seconds: float = 0
    useful_seconds: float = 0
    hosts_coordinator: bool = False
    hosts_leader: bool = False
    buffered_bytes: int = 0
    phase_times: list[float] = []
    position: Any = None
    is_end: bool = False
    error: str = ""


class Release(_Message):
    """At `time`, the worker continues, or does `action`: "notice", "kill", "pause" or "close".

    With "log", it logs the next batch before its `Arrival`, since its host may fail after that.
    """

    time: float
    action: str = ""


class GroupOrder(_Message):
    """The worker joins at `join_time`. It first saves a checkpoint that is due at `save_time`."""

    save_time: float | None
    join_time: float
    group_number: int
    rank: int
    world_size: int
    step: int
    position: Any


Message = ClockRequest | HostReady | HostOrder | WorkerReady | Arrival | Release | GroupOrder
_DECODER = msgspec.msgpack.Decoder(Message)


def encode_message(message: Message) -> bytes:
    body = msgspec.msgpack.encode(message)
    return len(body).to_bytes(4) + body


class Connection:
    def __init__(self, connected_socket: socket.socket) -> None:
        self.socket = connected_socket
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def send_message(self, message: Message) -> None:
        self.socket.sendall(encode_message(message))

    def receive_message(self) -> Message:
        return _DECODER.decode(self._receive_bytes(int.from_bytes(self._receive_bytes(4))))

    def _receive_bytes(self, byte_count: int) -> bytes:
        data = b""
        while len(data) < byte_count:
            if not (part := self.socket.recv(byte_count - len(data))):
                raise ConnectionError("the connection to or from the quorum service has closed")
            data += part
        return data


class StepEntry(Struct, tag=True):
    """A line of the service's log: one attempt at a step. Seconds are those of one worker.

    Attributes:
        start_time: The end of the previous step, or of the trainer's pause.
        loader_seconds: What the waits in the loader would add to the step if no wake-up were late.
        phase_times: After a join, when 50%, 90% and all ranks had finished each phase.
        late_machines: Then, how many of the last 10% to get a batch each machine had.
    """

    group_number: int
    step: int
    world_size: int
    start_time: float
    arrival_time: float
    release_time: float
    compute_seconds: float
    mean_compute_seconds: float
    useful_seconds: float
    loader_seconds: float
    median_wait_seconds: float
    max_wait_seconds: float
    slowest_machine: int
    phase_times: list[list[float]]
    late_machines: dict[int, int]
    is_kept: bool = True


class ChangeEntry(Struct, tag=True):
    """A line of the service's log. The following `StepEntry` is the first after the event."""

    name: str
    time: float
    lost_buffered_bytes: int = 0


class EndEntry(Struct, tag=True):
    is_finished: bool
    error: str = ""


LogEntry = StepEntry | ChangeEntry | EndEntry
