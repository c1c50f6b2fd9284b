"""The worker log: one JSON object per line, in one file per process, and one per elastic group."""

import os
import threading
import time
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, TypeAlias

import msgspec
from msgspec.structs import replace

from exactstream.assignment.settings import BalanceSettings
from exactstream.options import BatchSizes, ElasticBatchSize
from exactstream.validation import check_schedule

if TYPE_CHECKING:
    from exactstream.checkpoint.records import Checkpoint

LOG_FORMAT_VERSION = 1
LOG_FILE_PATTERN = "worker-*.jsonl"


class LoggedSource(msgspec.Struct, frozen=True):
    """The arguments of one source of a run."""

    name: str = "default"
    columns: tuple[str, ...] | None = None
    weight: float = 1.0
    epoch_count: int | float | None = 1
    ends_job: bool = False
    weight_changes: tuple[tuple[int, float], ...] = ()
    subset: tuple[float, float] = (0.0, 1.0)
    filter: str | None = None
    transform: str | None = None
    excluded_paths: tuple[str, ...] = ()
    excluded_row_ids: tuple[int, ...] = ()
    list_location: str | None = None  # Of a compiled list of excluded row IDs.
    list_checksum: str | None = None
    added_after: str | None = None

    def get_weight(self, step: int) -> float:
        return [self.weight, *(w for first, w in self.weight_changes if first <= step)][-1]


class LoggedSettings(msgspec.Struct, frozen=True, kw_only=True):
    """The arguments that decide what a run must deliver. `sequence_length` turns packing on."""

    global_batch_size: int
    batch_size_changes: tuple[tuple[int, int], ...] = ()
    shuffle: bool = True
    seed: int = 0
    sources: tuple[LoggedSource, ...] = (LoggedSource(),)
    is_mixture: bool = False
    drop_last: bool = False
    sequence_length: int | None = None
    separator_token_id: int | None = None
    overlong_rows: str | None = None  # None with `split_documents=True`.
    transform: str | None = None
    transform_is_batched: bool = False
    transform_takes_context: bool = False
    transform_version: str | None = None
    # If any size is elastic: each first step, with its target and its `multiple_of` or None.
    batch_size_targets: tuple[tuple[int, int, int | None], ...] = ()
    bad_row_errors: tuple[str, ...] = ()
    balance: BalanceSettings | None = None
    has_live_weights: bool = False  # Only `verify` sets it, once `sources` has them.

    @property
    def max_row_length(self) -> int | None:
        """The token count beyond which a row is truncated or rejected."""
        return None if self.overlong_rows in (None, "split") else self.sequence_length

    def get_batch_size(self, step: int) -> int:
        sizes = (size for first_step, size in self.batch_size_changes if first_step <= step)
        return [self.global_batch_size, *sizes][-1]

    def apply_world_size(self, world_size: int) -> "LoggedSettings":
        """Replace each elastic size by the one that a run must have at `world_size`."""
        sizes = []
        for step, target, multiple_of in self.batch_size_targets:
            unit = world_size * multiple_of if multiple_of else 1
            lower = max(unit, target - target % unit)
            sizes.append((step, lower if target - lower < lower + unit - target else lower + unit))
        if not sizes:
            return self
        return replace(self, global_batch_size=sizes[0][1], batch_size_changes=tuple(sizes[1:]))


def describe_batch_sizes(global_batch_size: BatchSizes) -> dict[str, Any]:
    """Return the fields of `LoggedSettings` for that argument of `Loader`."""

    def describe_size(_: str, size: Any) -> tuple[int, int | None]:
        return (
            (size.target, size.multiple_of) if isinstance(size, ElasticBatchSize) else (size, None)
        )

    first, changes = check_schedule("global_batch_size", global_batch_size, describe_size)
    targets = tuple((step, *size) for step, size in ((0, first), *changes))
    return {
        "global_batch_size": first[0],
        "batch_size_changes": tuple(target[:2] for target in targets[1:]),
        "batch_size_targets": targets if any(target[2] for target in targets) else (),
    }


class CheckpointReference(msgspec.Struct, frozen=True):
    """A checkpoint that run `run_number` saved. `skipped_steps` are half-open ranges."""

    checkpoint_id: str
    run_number: int
    step: int
    skipped_steps: tuple[tuple[int, int], ...] = ()
    schedule_step: int | None = None


def create_checkpoint_reference(checkpoint: "Checkpoint") -> CheckpointReference:
    """Return the fields of `checkpoint` that a log records."""
    return CheckpointReference(
        checkpoint.checkpoint_id,
        checkpoint.run_number,
        checkpoint.step,
        tuple((steps.start, steps.stop) for steps in checkpoint.skipped_steps),
        checkpoint.schedule_step,
    )


class GroupOrigin(msgspec.Struct, frozen=True):
    """The model with which an elastic group starts."""

    launch_id: str
    step: int
    run_number: int  # The group whose step before `step` it has kept. 0: that of the checkpoint.


class _Event(msgspec.Struct, kw_only=True, omit_defaults=True):
    time: float = msgspec.field(default_factory=time.time)


class ProcessStarted(_Event, tag="start"):
    """The first line. `process_start_time` precedes the interpreter's own start-up."""

    version: int
    process_start_time: float
    host: str
    pid: int


class RunJoined(_Event, tag="join"):
    """The loader is ready. `run_number` increases with each run, even if a run ID is reused.

    It is 0 for a run that is read-only or has no checkpoint location.
    """

    run_number: int
    run_id: str | None
    rank: int
    world_size: int
    split_count: int
    resumed_checkpoint: CheckpointReference | None
    settings: LoggedSettings
    new_job_order_version: int = 0  # That of the release. Those before version 4 log none.
    group: GroupOrigin | None = None  # If set, `resumed_checkpoint` is that of the launch.


class BatchReceived(_Event, tag="batch", gc=False):
    """One result of `next()`, which took `wait_seconds` and held `row_count` items.

    The lists are parallel, with one entry per row. With packing, an item is a sequence and an
    entry is the part of one row in one sequence. `source_ids` index `LoggedSettings.sources`.
    """

    step: int
    epoch: int
    row_count: int
    global_row_count: int
    max_rank_row_count: int
    wait_seconds: float
    row_ids: list[int]
    split_ids: list[int]
    digests: Sequence[int] = ()
    source_ids: Sequence[int] = ()
    source_epochs: Sequence[int] = ()
    token_offsets: Sequence[int] = ()
    token_counts: Sequence[int] = ()
    padding_token_count: int = 0
    is_last_in_epoch: bool = False
    slots: Sequence[int] = ()
    fragment_indices: Sequence[int] = ()  # With packing: each entry's index in its sequence.
    is_assigned: bool = False  # Whether the step passed through the exchange.
    global_slot_count: int = 0  # Set with fragments, which the other three counts then refer to.


class RowsDropped(_Event, tag="dropped"):
    """This rank's rows that `drop_last` omitted from `epoch`, reported after `step` steps.

    The worker writes it before the `BatchReceived` or `DataEnded` of the same `next()` call. It is
    therefore in the log before the worker can request a checkpoint that lies after these rows.
    """

    step: int
    epoch: int
    row_ids: list[int]


class CheckpointRequested(_Event, tag="checkpoint_requested"):
    """Written before `save_checkpoint` is called. A deferred one awaits `CheckpointReleased`."""

    step: int
    is_deferred: bool = False


class CheckpointReleased(_Event, tag="checkpoint_released"):
    """Written before the `commit_after` future of a deferred checkpoint is resolved."""

    step: int


class CheckpointFinished(_Event, tag="checkpoint_finished"):
    """The future of `save_checkpoint` resolved. The call itself took `call_seconds`."""

    step: int
    outcome: Literal["saved", "refused", "unknown"]
    call_seconds: float
    checkpoint_id: str | None = None
    message: str | None = None


class FaultInjected(_Event, tag="fault"):
    """Written before the worker executes an `--inject-fault` option."""

    point: str
    step: int
    action: str


class DataEnded(_Event, tag="end_of_data"):
    """The loader raised `StopIteration`."""


class GroupLeft(_Event, tag="group_left"):
    """The worker goes on to another group. `message` is that of a `GroupError`."""

    message: str


class ErrorRaised(_Event, tag="error"):
    """An exception ended the worker."""

    error_type: str
    message: str


class ProcessFinished(_Event, tag="exit"):
    """The last line of a worker that was not killed."""

    cpu_seconds: float
    max_rss_bytes: int
    metrics: dict[str, object]


Event: TypeAlias = (
    ProcessStarted
    | RunJoined
    | BatchReceived
    | RowsDropped
    | CheckpointRequested
    | CheckpointReleased
    | CheckpointFinished
    | FaultInjected
    | DataEnded
    | GroupLeft
    | ErrorRaised
    | ProcessFinished
)


class EventWriter:
    """Appends events to a new log file. An event survives SIGKILL once `write_event` returns."""

    def __init__(self, log_directory: Path) -> None:
        log_directory.mkdir(parents=True, exist_ok=True)
        name = LOG_FILE_PATTERN.replace("*", f"{os.getpid()}-{os.urandom(6).hex()}")
        self.path = log_directory / name
        self._file = self.path.open("xb")
        self._lock = threading.Lock()

    def write_event(self, event: Event) -> None:
        """Write one line. Any thread may call this."""
        line = msgspec.json.encode(event) + b"\n"
        with self._lock:
            self._file.write(line)
            self._file.flush()

    def close(self) -> None:
        """Close the file."""
        with self._lock:
            self._file.close()
