"""Finds and invalidates the checkpoint directories of a Hugging Face `Trainer`."""

import json
import os
import shutil
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from transformers.trainer import TRAINER_STATE_NAME
from transformers.trainer_utils import PREFIX_CHECKPOINT_DIR

from exactstream.integrations.trainer_state import SavedState

STATE_KEY = "exactstream"  # In `TrainerState.stateful_callbacks`.


class TrainerCheckpoint(NamedTuple):
    global_step: int
    directory: str
    state: SavedState | None


def list_trainer_checkpoints(output_directory: str | os.PathLike[str]) -> list[TrainerCheckpoint]:
    """Return the complete checkpoints, by increasing step."""
    checkpoints = []
    for path in Path(output_directory).glob(f"{PREFIX_CHECKPOINT_DIR}-*/{TRAINER_STATE_NAME}"):
        with suppress(json.JSONDecodeError):  # Rank 0 writes this file last, and not atomically.
            state = json.loads(path.read_bytes())
            saved = (state.get("stateful_callbacks") or {}).get(STATE_KEY)
            checkpoints.append(TrainerCheckpoint(state["global_step"], str(path.parent), saved))
    return sorted(checkpoints)


def find_last_checkpoint(output_directory: str | os.PathLike[str]) -> str | None:
    """Return the complete checkpoint with the highest step, or None if there is none.

    Pass the result to `LoaderTrainer.train` as `resume_from_checkpoint`.
    """
    checkpoints = list_trainer_checkpoints(output_directory)
    return checkpoints[-1].directory if checkpoints else None


def delete_trainer_checkpoint(directory: Path) -> None:
    """Delete a checkpoint, starting with the file that marks it as complete."""
    (directory / TRAINER_STATE_NAME).unlink(missing_ok=True)
    shutil.rmtree(directory, ignore_errors=True)  # Each node's first process may do this.
