"""The records of the commit log, and the public description of a checkpoint."""

import json
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

from msgspec import Struct

from exactstream.checkpoint.encoding import ObjectReference
from exactstream.errors import ConfigurationError
from exactstream.order.settings import JobSettings
from exactstream.order.state import DeferredSkip, JobState

MAX_METADATA_BYTES = 1 << 20
MAX_METADATA_DEPTH = 200  # A resume must decode it, perhaps deeper in its call stack.
# The metadata of a checkpoint that `Loader.state_dict` committed.
STATE_DICT_METADATA = {"saved_by": "Loader.state_dict"}
# A further key of that metadata: the step of the last state passed to `Loader.mark_state_saved`.
SAVED_MODEL_STEP_KEY = "saved_model_step"

# In format 2, by argument name, the values that determine which rows a step number selects.
StepSettings = dict[str, str]


@dataclass(frozen=True)
class Checkpoint:
    """A saved checkpoint.

    Attributes:
        checkpoint_id: Identifies it in `roll_back_to_checkpoint` and `fork_checkpoint`.
        step: The count of steps consumed, which is the next `batch.step`.
        epoch: The epoch of the next batch.
        metadata: The value that rank 0 passed to `save_checkpoint`.
        parent_id: The checkpoint that this one continues.
        commit_time: Seconds since 1970, by the coordinator's clock.
        bad_row_count: The bad rows listed by this checkpoint and its ancestors.
        skipped_steps: The steps that rollbacks have excluded from training.
        run_number: The `Loader.run_number` of the run that saved it.
        world_size, global_batch_size: Those of the run that saved it.
        schedule_step: Once a job has had an `ElasticBatchSize`, the first step of its weight
            schedules that has no consumed row. Otherwise None, since that is `step`.
    """

    checkpoint_id: str
    step: int
    epoch: int
    metadata: Any
    parent_id: str | None
    commit_time: float
    bad_row_count: int
    skipped_steps: tuple[range, ...]
    run_number: int
    world_size: int
    global_batch_size: int
    schedule_step: int | None = None


class Skip(Struct, frozen=True):
    """Skipped steps whose rows are stored under `key`. See `checkpoint.skips`.

    Attributes:
        withheld_step: The step from which a run with another order withholds the rows.
        is_passed: Whether the cursors have passed all withheld rows, so that no run reads them.
    """

    start: int
    stop: int
    key: str
    withheld_step: int | None = None
    is_passed: bool = False

    @property
    def is_withheld(self) -> bool:
        return self.withheld_step is not None

    def to_deferred(self, min_step: int = 0) -> DeferredSkip:
        return DeferredSkip(max(min_step, self.withheld_step or 0), self.start, self.stop, self.key)

    def is_omitted(self, state: JobState) -> bool:
        return any((s.start, s.stop) == (self.start, self.stop) for s in state.withheld_steps)


class CheckpointEntry(Struct, frozen=True):
    """The stored form of `Checkpoint`, with references to its objects."""

    checkpoint_id: str
    step: int
    epoch: int
    metadata_json: str
    parent_id: str | None
    commit_time: float
    bad_row_count: int
    skipped_steps: tuple[tuple[int, int], ...]
    run_number: int
    world_size: int
    global_batch_size: int
    manifest: ObjectReference
    bad_row_segment: ObjectReference | None
    # The run that started this checkpoint's ancestry from step 0; 0 in format 1 and in a fork.
    root_run_number: int = 0
    # In format 2, the settings that `skipped_steps` refer to. None means the manifest's.
    skip_settings: StepSettings | None = None
    skips: tuple[Skip, ...] = ()  # Pending or withheld. Their step ranges are equal or disjoint.
    has_ended: bool = False  # As in its manifest, which can expire.
    earlier_bad_row_segment: ObjectReference | None = None  # The last one of any ancestor.
    # Of the bad-row objects up to this checkpoint, on any branch. None before format 4.
    bad_row_name_digest: int | None = None
    schedule_step: int | None = None
    bad_row_object_count: int = 0  # The names in `bad_row_name_digest`. 0 before format 5.
    lineage_id: str | None = None  # Of the step log in which it has the position `item_number`.
    item_number: int = 0
    launch_run_number: int = 0  # For an elastic group, the first run of its launch.
    earlier_run_number: int = 0  # The group that reported it, if that preceded `run_number`.

    @property
    def saving_run_number(self) -> int:
        """The run whose workers called `save_checkpoint`."""
        return self.earlier_run_number or self.run_number

    @property
    def last_bad_row_segment(self) -> ObjectReference | None:
        return self.bad_row_segment or self.earlier_bad_row_segment

    @property
    def stop_epoch(self) -> int:
        """The `ReplayTask.stop_epoch` that reaches this checkpoint."""
        return self.epoch + self.has_ended

    def list_pending_skips(self) -> list[Skip]:
        return [skip for skip in self.skips if skip.stop > self.step]

    def to_checkpoint(self) -> Checkpoint:
        return Checkpoint(
            self.checkpoint_id,
            self.step,
            self.epoch,
            json.loads(self.metadata_json),
            self.parent_id,
            self.commit_time,
            self.bad_row_count,
            tuple(range(*bounds) for bounds in self.skipped_steps),
            self.saving_run_number,
            self.world_size,
            self.global_batch_size,
            self.schedule_step,
        )


class _Record(Struct, frozen=True):
    number: int
    writer_id: str  # Random, so that two writers never create identical bytes.
    time: float
    latest: CheckpointEntry | None  # What a resume reads while this record is the last.
    snapshot_number: int = 0  # The last `ExpiryRecord` with `retained_numbers`, up to this record.
    exclusions: ObjectReference | None = None  # Those of all runs so far.

    def list_entries(self) -> list[CheckpointEntry]:
        """Return the checkpoints that it holds, in commit order."""
        return [self.latest] if self.latest else []

    def find_entry(self, checkpoint_id: str) -> CheckpointEntry | None:
        return next((e for e in self.list_entries() if e.checkpoint_id == checkpoint_id), None)


class GroupOrigin(Struct, frozen=True):
    """Where a group of an elastic launch has joined. The record's `writer_id` names the launch."""

    launch_time: float
    launch_run_number: int  # The launch's first run with this lineage.
    lineage_id: str
    step: int
    world_size: int
    # Whether it continues `ancestor` instead of `latest`. Only set with an `ElasticBatchSize`.
    is_rewound: bool = False
    ancestor: CheckpointEntry | None = None


class RequestedStep(Struct, frozen=True, forbid_unknown_fields=True):
    """A `Batch.next_position`, or only its step."""

    step: int
    lineage_id: str | None = None
    item_number: int | None = None
    run_number: int = 0  # The run that delivered the batch.


class StartRecord(_Record, frozen=True, tag="start"):
    """A run took over the location. `time` is when its coordinator was launched.

    For a group, `time` is its start, and `settings` has the batch sizes of all groups that have
    delivered the steps since `resumed`.
    """

    settings: JobSettings | None = None
    step_settings: StepSettings | None = None  # Format 2 has these instead.
    previous_writer_id: str | None = None  # That of the record before it, from format 4 on.
    group: GroupOrigin | None = None
    position: RequestedStep | None = None  # If a static run starts after `latest`.

    @property
    def launch_time(self) -> float:
        return self.group.launch_time if self.group else self.time

    @property
    def resumed(self) -> CheckpointEntry | None:
        return self.group.ancestor if self.group and self.group.is_rewound else self.latest


class CommitRecord(_Record, frozen=True, tag="commit"):
    """`earlier` and then `latest` were saved."""

    earlier: list[CheckpointEntry] = []

    def list_entries(self) -> list[CheckpointEntry]:
        return [*self.earlier, *super().list_entries()]


class RollbackRecord(_Record, frozen=True, tag="rollback"):
    """An earlier checkpoint became the latest."""

    previous_writer_id: str | None = None
    skip_run_number: int | None = None  # The run whose rows its `skip_steps` mean.
    selected_run_number: int | None = None  # That run again, if the caller named it.


class FenceRecord(_Record, frozen=True, tag="fence"):
    """A launch or a rollback ended a run whose commit had taken the number of its own record."""

    previous_writer_id: str | None = None


class ExpiryRecord(_Record, frozen=True, tag="expiry"):
    """Retention removed checkpoints. The record is also a snapshot of those that remain."""

    expired_ids: list[str] = []
    # Per remaining checkpoint in commit order, a record that has it. Empty in format 1.
    retained_numbers: list[int] = []
    retained_ids: list[str] = []  # Their IDs. Before format 5, each is its record's `latest`.


class ForkRecord(_Record, frozen=True, tag="fork"):
    """The location continues another one's checkpoint. No earlier record of it has a commit."""

    previous_writer_id: str | None = None
    later_builds: dict[str, str] = {}  # The original's `read_later_builds` for that checkpoint.
    # The start and stop of the steps that the original may have delivered in another order.
    changed_steps: tuple[int, int] | None = None


# These end the run that appended the record before them.
TakeoverRecord = StartRecord | RollbackRecord | FenceRecord | ForkRecord
LogRecord = TakeoverRecord | CommitRecord | ExpiryRecord


def find_fork_record(records: Iterable[LogRecord]) -> ForkRecord | None:
    """Return the fork that a log continues. It reads `records` only up to the fork's first run."""
    fork = None
    for record in records:
        if isinstance(record, ForkRecord):
            fork = record
        elif record.latest:
            break
    return fork


def is_state_dict_metadata(metadata: Any) -> bool:
    """Return whether `Loader.state_dict` saved the checkpoint, and so before its model."""
    return isinstance(metadata, dict) and STATE_DICT_METADATA.items() <= metadata.items()


def create_missing_state_error(step: int) -> ConfigurationError:
    return ConfigurationError(
        f"the latest checkpoint (step {step}) was saved by state_dict, and the model checkpoint "
        "that refers to it may not exist. Before the first batch, call load_state_dict with the "
        "state stored with the model, or with None for a new model"
    )


def encode_metadata(metadata: Any) -> str:
    try:
        encoded = json.dumps(metadata)
    except (TypeError, ValueError, RecursionError) as error:
        raise ConfigurationError(f"metadata must be JSON-serializable: {error}") from error
    if len(encoded) > MAX_METADATA_BYTES:
        raise ConfigurationError(
            f"metadata must be at most {MAX_METADATA_BYTES} bytes as JSON, got {len(encoded)}"
        )
    if _compute_depth(metadata) > MAX_METADATA_DEPTH:
        raise ConfigurationError(
            f"metadata must be nested at most {MAX_METADATA_DEPTH} levels deep"
        )
    return encoded


def _compute_depth(value: Any) -> int:
    depth, values = 0, [value]
    while containers := [v for v in values if isinstance(v, dict | list | tuple)]:
        values = [v for c in containers for v in (c.values() if isinstance(c, dict) else c)]
        depth += 1
    return depth
