"""The messages between a worker and the coordinator."""

import operator
from collections.abc import Container, Iterable
from enum import Enum
from itertools import groupby

import msgspec
import xxhash
from msgspec import Struct
from msgspec.structs import astuple

from exactstream import errors
from exactstream.assignment.settings import BalanceSettings
from exactstream.checkpoint.bad_rows import BadRowChunk
from exactstream.checkpoint.records import CheckpointEntry, RequestedStep
from exactstream.checkpoint.skips.replay import ReplayTask
from exactstream.checkpoint.status import RunStatus
from exactstream.exchange.messages import ExchangeEvent, ExchangeRequest
from exactstream.metrics import Stall
from exactstream.order.events import Message, PlannerEvent, SequencerEvent
from exactstream.order.settings import JobSettings
from exactstream.order.state import BlockRecords, JobState, SourceCursors

PROTOCOL_VERSION = 5
NO_JOB = JobSettings(sources=(), global_batch_size=1, default_split_count=1)
# Descriptions are sent to every worker, so a complete list would make the traffic quadratic.
_MAX_RANK_LIST_CHARACTERS = 400

CheckpointKey = tuple[int, int]  # The step, and the count of earlier calls at that step.


class ErrorDescription(msgspec.Struct, frozen=True):
    type_name: str
    message: str

    @classmethod
    def from_error(cls, error: BaseException) -> "ErrorDescription":
        return cls(errors.get_error_type_name(error), errors.format_message(error))

    def __str__(self) -> str:
        return f"{self.type_name}: {self.message}"

    def to_error(self) -> errors.ExactStreamError:
        if error_type := errors.find_error_type(self.type_name):
            return error_type(self.message)
        return errors.CoordinationError(f"the coordinator failed: {self}")


class RunSettings(msgspec.Struct, frozen=True):
    """What all workers of a run must agree on."""

    job: JobSettings
    world_size: int
    replica_count: int = 1
    saves_checkpoints: bool = True
    requested_checkpoint_id: str | None = None
    constructor_error: ErrorDescription | None = None  # If set, `job` is `NO_JOB`.
    index_locations: tuple[bytes, ...] = ()  # Of `job.sources`, if rank 0 selects their builds.
    balance: BalanceSettings | None = None
    requested_step: RequestedStep | None = None

    @property
    def worker_count(self) -> int:
        return self.world_size * self.replica_count

    def compute_digest(self) -> str:
        return xxhash.xxh3_128_hexdigest(msgspec.json.encode(self))

    def get_ranks(self, workers: Iterable[int]) -> list[int]:
        return sorted({worker % self.world_size for worker in workers})

    def list_missing_workers(self, present_workers: Container[int]) -> list[int]:
        return [worker for worker in range(self.worker_count) if worker not in present_workers]

    def describe_workers(self, workers: Iterable[int]) -> str:
        """Return text such as "ranks 0-3, 7" or "rank 2 (replica 1)"."""
        parts = []
        for replica_index, group in groupby(sorted(workers), lambda w: w // self.world_size):
            ranks = self.get_ranks(group)
            suffix = f" (replica {replica_index})" if self.replica_count > 1 else ""
            if len(text := format_ranks(ranks)) > _MAX_RANK_LIST_CHARACTERS:
                prefix = text[:_MAX_RANK_LIST_CHARACTERS].rpartition(",")[0]
                text = f"{prefix}, ... ({len(ranks)} in all)"
            parts.append(f"rank{'s' * (len(ranks) > 1)} {text}{suffix}")
        return " and ".join(parts)


def format_ranks(ranks: Iterable[int]) -> str:
    """Join sorted ranks, abbreviating more than three consecutive ones."""
    parts: list[str] = []
    for _, group in groupby(enumerate(ranks), lambda pair: pair[1] - pair[0]):
        run = [rank for _, rank in group]
        parts += [f"{run[0]}-{run[-1]}"] if len(run) > 3 else map(str, run)
    return ", ".join(parts)


class Join(Message, frozen=True):
    """The first message on every connection of a worker."""

    protocol_version: int
    token: str
    worker: int
    nonce: str
    settings: RunSettings
    host_name: str = ""
    settings_digest: str = ""  # Set for large settings. `settings` then has only the worker counts.
    needs_marker: bool = False  # Asks for a `LocationMarker` instead of the rank.


class LocationMarker(Message, frozen=True):
    """A worker that finds this object in its own checkpoint location sends another `Join`."""

    name: str


class MarkerRequest(Message, frozen=True):
    """Asks an elastic coordinator for a `LocationMarker`, as the only message of a connection."""

    token: str
    nonce: str


class SettingsRequest(Message, frozen=True):
    """Asks for a `Join` with complete settings, because their digest differs from rank 0's."""


class Activity(Struct, frozen=True, array_like=True, gc=False):
    """A worker's totals since its first `next()` call, or since its last `join_group` call.

    Attributes:
        wait_seconds: The part of `seconds` in those calls.
        sample_count, collective_count: Samples of the training thread, and those in a collective.
        mean_cost, max_cost: The sums, over steps, of the ranks' mean and maximum cost.
    """

    seconds: float = 0.0
    wait_seconds: float = 0.0
    step_count: int = 0
    sample_count: int = 0
    collective_count: int = 0
    mean_cost: float = 0.0
    max_cost: float = 0.0

    def subtract(self, other: "Activity") -> "Activity":
        return Activity(*map(operator.sub, astuple(self), astuple(other)))


class Heartbeat(Message, frozen=True):
    step: int = 0
    wait_seconds: float = 0.0  # Of the current `next()` call.
    is_waiting_for_peers: bool = False
    is_failing: bool = False  # The worker is closing during an exception.
    stall: Stall | None = None  # What this worker observes. It has no rank or host.
    consumed_step: int = 0  # `step` once steps go to the consumer, and 0 during a replay.
    is_final: bool = False  # The worker is closing or has failed.
    # The step, slot and phase index before which this worker can report no further checkpoint.
    oldest_boundary: tuple[int, int, int | None] = (0, 0, 0)
    has_iterated: bool = False  # If so, `load_state_dict` can no longer restart the worker.
    is_waiting_for_items: bool = False  # The wait for peers is for the exchange.
    idle_fraction: float | None = None  # That of `LoaderMetrics`.
    activity: Activity | None = None


class Reconnection(Message, frozen=True):
    """The worker closes this connection to open another, and is not exiting."""


class SessionEnd(Message, frozen=True):
    """The worker closes this connection, and needs no further message."""


class CursorReport(Message, frozen=True):
    key: CheckpointKey
    slot: int
    phase_index: int | None
    cursors: list[SourceCursors]
    bad_row_chunks: list[BadRowChunk]  # Consumed since the worker's previous report.
    metadata_json: str = "null"
    has_dependency: bool = False  # Whether the commit must wait for a `DependencyResult`.
    filtered_row_counts: dict[str, int] = msgspec.field(default_factory=dict)  # In this run.
    resume_blocks: BlockRecords = msgspec.field(default_factory=dict)
    sequence_checksum: int = 0  # In this run.
    item_count: int = 0  # Of all ranks, in this run.


class PositionRequest(Message, frozen=True):
    """Asks for a `LogProgress` once the step log has this many items of the run."""

    item_count: int


class LogProgress(Message, frozen=True):
    """The step log has `item_count` items of the run, which starts at `first_item_number`."""

    lineage_id: str = ""
    first_item_number: int = 0
    item_count: int = 0
    problem: str | None = None  # Why it will get no more.


class DependencyResult(Message, frozen=True):
    """How the `commit_after` future of a reported checkpoint ended."""

    key: CheckpointKey
    refusal: str | None  # Why the checkpoint must not be committed.


class ReplayReport(Message, frozen=True):
    """The result of a worker's `ReplayTask`."""

    cursors: CursorReport
    fragments: dict[str, bytes]  # By source name. See `order.step_rows`.
    has_kept_steps: bool  # Whether the worker can deliver the replayed steps.


class ReassignmentReply(Message, frozen=True):
    """The worker's later events belong to its new assignment."""


class Leave(Message, frozen=True):
    """The worker will exit once the others have what they need for the steps that it has consumed.

    That is the confirmation of `required_round`, and their items before `required_step`.
    """

    required_round: int
    error: ErrorDescription | None = None
    required_step: int = 0


class RestartVote(Message, frozen=True):
    """The worker has loaded another state than the run's, and waits for a `RestartDecision`."""


class RestartDecision(Message, frozen=True):
    refusal: ErrorDescription | None


class StopProposal(Message, frozen=True):
    step: int  # The first step after which the worker can still stop.


class StopQuery(Message, frozen=True):
    """Asks for a `StopProposal`."""


class StopDecision(Message, frozen=True):
    step: int | None  # None: the workers do not stop early.


class Rejection(Message, frozen=True):
    reason: str


class Assignment(Message, frozen=True):
    """The worker's share of the resume point. It is provisional until `run_number` is set."""

    checkpoint: CheckpointEntry | None
    state: JobState
    run_number: int | None
    replay: ReplayTask | None = None  # If set, a `Reassignment` follows the workers' reports.
    awaits_samples: bool = False  # Whether the first step must wait for a `SampleAck`.


class SampleAck(Message, frozen=True):
    """The checkpoint location has the samples of the run's new functions."""


class Reassignment(Message, frozen=True):
    assignment: Assignment
    keeps_steps: bool  # Whether the prefetch continues, and the replayed steps are delivered.


class HeartbeatReply(Message, frozen=True):
    awaited: str  # What the start of the run, or the next confirmation, waits for.
    stall: Stall | None = None  # That of the job.
    awaits_dependency: bool = False  # Whether a checkpoint waits for a `DependencyResult`.


class CheckpointOutcome(Message, frozen=True):
    key: CheckpointKey
    entry: CheckpointEntry | None
    error: ErrorDescription | None
    is_during_change: bool = False  # Whether an elastic group lacks a member.


class ConfirmationEnd(Message, frozen=True):
    """No further round will be confirmed."""

    reason: str


class Abort(Message, frozen=True):
    error: ErrorDescription
    is_committing: bool = False  # Whether a reported checkpoint may still be saved.


class Release(Message, frozen=True):
    """The answer to `Leave`."""


class HeartbeatRequest(Message, frozen=True):
    """Asks for a `Heartbeat` at once."""


class Shutdown(Message, frozen=True):
    """The coordinator exits without an error. It has sent every confirmation and outcome."""

    reason: str


class Liveness(Enum):
    STARTING = "starting"  # Workers can still join.
    LIVE = "live"  # It can commit.
    UNCONFIRMED = "unconfirmed"  # A worker or the store has yet to answer.
    ENDED = "ended"  # It will never commit again.


class LivenessRequest(Message, frozen=True, tag="Probe"):
    """Another launch asks whether this run is live. All releases share its tag and the reply's."""

    token: str
    address_name: str = ""  # An object that the asking launch has written to its location.


class LivenessReply(Message, frozen=True, tag="ProbeReply"):
    state: Liveness
    lacks_address: bool = False  # Whether this run's location is known to lack `address_name`.


class StatusRequest(Message, frozen=True):
    """The only message from `exactstream status`."""

    token: str


class StatusReply(Message, frozen=True):
    status: RunStatus | None  # None unless the run has started and has not failed.
    location: bytes | None = None  # As rank 0 spells it. A path need not be UTF-8.
    stored_time: float = 0.0  # The `time` of the last status that rank 0 has stored there.


WorkerMessage = (
    Join
    | LivenessRequest
    | StatusRequest
    | MarkerRequest
    | Heartbeat
    | Reconnection
    | SessionEnd
    | CursorReport
    | DependencyResult
    | PositionRequest
    | Leave
    | RestartVote
    | StopProposal
    | ReplayReport
    | ReassignmentReply
    | SequencerEvent
    | ExchangeRequest
)
CoordinatorMessage = (
    Rejection
    | LocationMarker
    | SettingsRequest
    | Assignment
    | Reassignment
    | SampleAck
    | LivenessReply
    | StatusReply
    | HeartbeatRequest
    | HeartbeatReply
    | CheckpointOutcome
    | LogProgress
    | ConfirmationEnd
    | Abort
    | Release
    | Shutdown
    | RestartDecision
    | StopQuery
    | StopDecision
    | PlannerEvent
    | ExchangeEvent
)
