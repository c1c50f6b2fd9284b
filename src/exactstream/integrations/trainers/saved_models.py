"""Records in a checkpoint location which model a restart must not fall behind.

Each run writes only the object named by its run number, so a superseded run cannot replace the
record of its successor.
"""

from msgspec import Struct

from exactstream.checkpoint.encoding import encode_object, read_object
from exactstream.checkpoint.history import read_entry
from exactstream.checkpoint.log import iterate_takeovers, read_last_record, read_record
from exactstream.checkpoint.names import SAVED_MODEL_DIRECTORY, is_own_name
from exactstream.checkpoint.records import (
    SAVED_MODEL_STEP_KEY,
    CheckpointEntry,
    ForkRecord,
    LogRecord,
    RollbackRecord,
    TakeoverRecord,
    is_state_dict_metadata,
)
from exactstream.errors import CheckpointError, DamagedCheckpointError, RunSupersededError
from exactstream.storage import Store


class _ModelRecord(Struct, frozen=True):
    checkpoint_id: str
    path: str


class SavedModel(Struct, frozen=True):
    """A complete model. Without a record, only a lower bound of its loader step may be known."""

    step: int
    entry: CheckpointEntry | None = None
    path: str | None = None

    def is_newer_than(self, other: CheckpointEntry) -> bool:
        if self.entry is None:
            return self.step > other.step
        return (self.entry.run_number, self.step) > (other.run_number, other.step)


def check_fence(store: Store, run_number: int) -> None:
    """Raise `RunSupersededError` if a run or a rollback has followed the start of `run_number`."""
    for record in iterate_takeovers(store, read_last_record(store), run_number):
        if isinstance(record, TakeoverRecord):
            raise RunSupersededError(
                f"this run was superseded by record {record.number} of {store.location}, and "
                "must not write or delete a model checkpoint"
            )


def find_rollback_target(
    store: Store, last: LogRecord | None, run_number: int
) -> CheckpointEntry | None:
    """Return the target of the newest rollback after the start of `run_number`."""
    records = iterate_takeovers(store, last, run_number)
    return next((r.latest for r in records if isinstance(r, RollbackRecord) and r.latest), None)


def record_saved_model(store: Store, run_number: int, checkpoint_id: str, path: str) -> None:
    store.write_object(_get_name(run_number), encode_object(_ModelRecord(checkpoint_id, path)))


def find_saved_model(store: Store, last: LogRecord) -> SavedModel | None:
    """Return the model that the job last saved, resumed, or was rolled back to or forked from."""
    run_number, model = _read_newest_record(store, last)
    if target := find_rollback_target(store, last, run_number):
        return SavedModel(target.step, target)
    return model or (_infer_saved_model(store, last.latest) if last.latest else None)


def _get_name(run_number: int) -> str:
    return f"{SAVED_MODEL_DIRECTORY}/{run_number:012d}"


def _read_newest_record(store: Store, last: LogRecord) -> tuple[int, SavedModel | None]:
    """Return the number of the run that wrote it. That of the first log record stands for none."""
    names = filter(is_own_name, (info.name for info in store.list_objects(SAVED_MODEL_DIRECTORY)))
    for name in sorted(names, reverse=True):
        if (run_number := int(name.rpartition("/")[2])) > last.number:
            continue  # It was copied later than the log.
        record = read_object(store, name, _ModelRecord)
        try:
            entry = read_entry(store, last, record.checkpoint_id)
        except DamagedCheckpointError:
            raise
        except CheckpointError:  # The same, or a loop without an adapter has continued the job.
            break
        return run_number, SavedModel(entry.step, entry, record.path)
    return 1, None


def _infer_saved_model(store: Store, latest: CheckpointEntry) -> SavedModel | None:
    metadata = latest.to_checkpoint().metadata
    is_fork = latest.parent_id is None and isinstance(
        read_record(store, latest.run_number), ForkRecord
    )
    if is_fork or not is_state_dict_metadata(metadata):
        return SavedModel(latest.step, latest)
    # Before format 4, a run marks no step before its first save, which may have been completed.
    saved_step = metadata.get(SAVED_MODEL_STEP_KEY)
    return None if saved_step == 0 else SavedModel(saved_step or 0)
