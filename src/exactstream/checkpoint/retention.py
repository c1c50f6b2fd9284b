"""Selects what `retained_checkpoint_count` deletes.

It keeps this run's `state_dict` checkpoints and the one before them until a later state is marked
as saved, because their models may never be written. It keeps such checkpoints at later steps until
the job passes them, because a launch may have loaded an older model by mistake.
"""

import json
from collections.abc import Iterable

from exactstream.checkpoint.names import MANIFEST_DIRECTORY, parse_record_number
from exactstream.checkpoint.records import (
    SAVED_MODEL_STEP_KEY,
    CheckpointEntry,
    is_state_dict_metadata,
)
from exactstream.storage import Store


def select_expired(entries: list[CheckpointEntry], retained_count: int) -> list[CheckpointEntry]:
    """Return the checkpoints to delete after the commit of the last of `entries`.

    A launch that starts again from step 0 trains another model, so it neither counts nor deletes
    the checkpoints of earlier ones.
    """
    latest = entries[-1]
    related = [entry for entry in entries if entry.root_run_number == latest.root_run_number]
    required_ids = _find_required_ids(related)
    return [entry for entry in related[:-retained_count] if entry.checkpoint_id not in required_ids]


def _find_required_ids(entries: list[CheckpointEntry]) -> set[str | None]:
    """Return the checkpoints to which the newest complete model may refer.

    `state_dict` commits before its model is written, and that may never happen. The newest model
    is therefore the one that the run resumed or last marked as saved, or any later one.
    """
    latest = entries[-1]
    states, saved_step = [], None
    first_run_number = latest.launch_run_number or latest.run_number
    for entry in entries:
        if is_state_dict_metadata(metadata := json.loads(entry.metadata_json)):
            states.append(entry)
            if entry.run_number >= first_run_number:
                saved_step = metadata.get(SAVED_MODEL_STEP_KEY)
    # A trainer that resumes the highest step would select a model that is ahead of this run.
    required_ids: set[str | None] = {e.checkpoint_id for e in states if e.step > latest.step}
    if saved_step is None:
        for entry in states:
            if entry.run_number >= first_run_number:
                required_ids.update((entry.checkpoint_id, entry.parent_id))
    else:
        required_ids.update(e.checkpoint_id for e in entries if e.step == saved_step)
        required_ids.update(e.checkpoint_id for e in states if e.step > saved_step)
    return required_ids


def list_unused_manifests(
    store: Store, retained: Iterable[CheckpointEntry], last_number: int
) -> list[str]:
    """List the manifests that have expired or can no longer be committed.

    A manifest is committed only by the record after the one that its name contains. The caller has
    read the log up to `last_number`, and a newer run's names contain a higher number.
    """
    retained_names = {entry.manifest.name for entry in retained}
    return [
        info.name
        for info in store.list_objects(MANIFEST_DIRECTORY)
        if info.name not in retained_names
        and (number := parse_record_number(info.name)) is not None
        and number < last_number
    ]
