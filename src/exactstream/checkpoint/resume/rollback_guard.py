"""Prevents `Loader.load_state_dict` from undoing a rollback.

A trainer restarts from its newest model checkpoint, which after a rollback is a discarded one.
"""

from exactstream.checkpoint.log import iterate_takeovers
from exactstream.checkpoint.records import CheckpointEntry, CommitRecord, LogRecord, RollbackRecord
from exactstream.errors import RolledBackError
from exactstream.storage import Store


def check_rollback_holds(
    store: Store, last_record: LogRecord | None, requested: CheckpointEntry | None
) -> None:
    """Raise `RolledBackError` if a start from `requested` would undo the last rollback.

    The coordinator calls this before each attempt to append its start record after `last_record`.
    The rollback's target and every checkpoint saved after the rollback are accepted. Step 0
    (`requested` is None) is accepted once a checkpoint was saved after the rollback.
    """
    for record in iterate_takeovers(store, last_record, requested.run_number if requested else 1):
        if isinstance(record, RollbackRecord) and record.latest:
            if requested and requested.checkpoint_id == record.latest.checkpoint_id:
                return
            raise RolledBackError(_describe_conflict(store.location, record.latest, requested))
        if isinstance(record, CommitRecord) and requested is None:
            return


def _describe_conflict(
    location: str, target: CheckpointEntry, requested: CheckpointEntry | None
) -> str:
    alternative = "To train a new model from step 0, use another checkpoint_location"
    if requested:
        alternative = (
            f"To continue from step {requested.step} instead, run `exactstream rollback "
            f"{location} {requested.checkpoint_id}`"
        )
    return (
        f"the job was rolled back to checkpoint {target.checkpoint_id}, and the loaded state of "
        f"step {requested.step if requested else 0} would undo that. Load the model checkpoint "
        f"that was saved at loader step {target.step}, or one saved after the rollback. "
        f"{alternative}"
    )
