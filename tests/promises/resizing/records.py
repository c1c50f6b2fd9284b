"""What an elastic trainer sends to its loaders, and what it gets."""

from typing import Any

from msgspec import Struct

from tests.promises import records
from tests.promises.records import Record


class WorkerArguments(Struct):
    """`start.rank` is the worker's number. The other fields are those of `client.create_loader`."""

    start: records.Started
    corpus_location: str
    checkpoint_location: str
    record_directory: Any
    default_options: bool
    multiple_of: int
    timeout: float = 20
    prefetch_rows: int | None = None
    reference: bool = False
    weight_changes: tuple = ()


class Request(Struct):
    """`name` is open, join, next, save, serve or close. A join has the keywords of `join_group`."""

    name: str
    keywords: dict = {}
    call_id: int = 0


class Call(Record):
    """`step_count` is the steps that the worker has taken in the group, with that of a `next`."""

    call_id: int
    worker: int
    name: str
    group_id: int
    step_count: int


class Reply(Record):
    call_id: int
    error_type: str | None = None
    message: str = ""
    batch: records.Received | None = None  # None after `StopIteration`.
    position: Any = None
    checkpoint: records.SavedCheckpoint | None = None
    run_number: int = 0


class ModelSaved(Record):
    """The `commit_after` future of this `save` call is about to succeed, or the call has none."""

    call_id: int


class WeightsChanged(Record):
    """The result of `set_weights`. `step` is None after an error."""

    weights: dict[str, float]
    step: int | None
    error_type: str | None = None


class WeightsAudited(Record):
    """The steps and weights that the checkpoint location holds at the end, in request order."""

    changes: list[tuple[int, dict[str, float]]]


class RowsChanged(Record):
    """Later launches may get other rows. They withhold the steps that gave `skipped_models`."""

    skipped_models: list[tuple[int, int]]


class JobForked(Record):
    """Later launches, rollbacks and weight changes use `checkpoint_location`."""

    checkpoint_id: str
    checkpoint_location: str


class GroupFormed(Record):
    """The model is the ID of the group that trained it, and the count of that group's steps."""

    group_id: int
    launch_name: str
    workers: list[int]  # By `rank * replica_count + replica_index`.
    world_size: int
    step: int
    model: tuple[int, int] | None
    timeout_seconds: float
    is_valid: bool = True  # False if the members disagree on purpose.


class FaultInjected(Record):
    """Its direct effects last until `end_time`. `workers` are those that it ends."""

    name: str
    end_time: float
    workers: list[int]


class WorkerStarted(Record):
    worker: int
    start: records.Started
    multiple_of: int
    checkpoint_location: str


class WorkerExited(Record):
    worker: int
    exit_code: int


class JobFinished(Record):
    model: tuple[int, int]


AnyRecord = (
    Call
    | Reply
    | ModelSaved
    | WeightsChanged
    | WeightsAudited
    | RowsChanged
    | JobForked
    | GroupFormed
    | FaultInjected
    | WorkerStarted
    | WorkerExited
    | JobFinished
    | records.RolledBack
    | records.Audited
)
