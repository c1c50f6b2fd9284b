"""Finds and rotates the checkpoint directories of a Hugging Face `Trainer`."""

import json
import os
from contextlib import suppress
from enum import EnumType
from pathlib import Path
from pickle import UnpicklingError
from pkgutil import resolve_name
from typing import Any, NamedTuple

from transformers.trainer import TRAINER_STATE_NAME
from transformers.trainer_utils import PREFIX_CHECKPOINT_DIR, sort_checkpoints

from exactstream.integrations.trainers.model_directory import restore_replaced_models
from exactstream.integrations.trainers.model_files import list_directory
from exactstream.integrations.trainers.trainer_state import SavedState

STATE_KEY = "exactstream"  # In `TrainerState.stateful_callbacks`.


class TrainerCheckpoint(NamedTuple):
    global_step: int
    directory: str
    state: SavedState | None


class LastCheckpointPath(str):
    """A directory that was selected by its step, and not named by the user."""


def list_trainer_checkpoints(output_directory: str | os.PathLike[str]) -> list[TrainerCheckpoint]:
    """Return the complete checkpoints, by increasing step."""
    restore_replaced_models(output_directory)
    checkpoints = []
    for path in list_directory(Path(output_directory)):
        if not path.name.startswith(f"{PREFIX_CHECKPOINT_DIR}-"):
            continue
        # `Trainer` writes this file last, and not atomically.
        with suppress(FileNotFoundError, NotADirectoryError, json.JSONDecodeError):
            state = json.loads((path / TRAINER_STATE_NAME).read_text("utf-8"))
            saved = (state.get("stateful_callbacks") or {}).get(STATE_KEY)
            checkpoints.append(TrainerCheckpoint(state["global_step"], str(path), saved))
    return sorted(checkpoints)


def find_last_checkpoint(output_directory: str | os.PathLike[str]) -> str | None:
    """Return the complete checkpoint with the highest step, or None if there is none.

    Pass the result itself to `LoaderTrainer.train` as `resume_from_checkpoint`. Unlike a named
    directory, it is replaced if the job has saved another model since.
    """
    checkpoints = list_trainer_checkpoints(output_directory)
    return LastCheckpointPath(checkpoints[-1].directory) if checkpoints else None


def list_zero_types() -> list[Any]:
    """Return the classes in ZeRO's files. Its asynchronous engine loads with `weights_only`."""
    names = (
        "runtime.fp16.loss_scaler:LossScaler",
        "runtime.fp16.loss_scaler:DynamicLossScaler",
        "runtime.zero.config:ZeroStageEnum",
        "utils.tensor_fragment:fragment_address",
    )
    # Python 3.11.2 pickles a member of an enumeration as a call of `getattr`, and 3.11.7 does not.
    return [(_get_member, "builtins.getattr"), *(resolve_name(f"deepspeed.{n}") for n in names)]


def _get_member(enumeration: object, name: str) -> object:
    """Replaces `getattr`, with which a pickle could reach any object."""
    if not isinstance(enumeration, EnumType):
        raise UnpicklingError(f"getattr needs an enumeration, got {type(enumeration).__name__}")
    return enumeration[name]


def list_surplus_names(saved: Path, limit: int | None, best_directory: str | None) -> list[str]:
    """Return the directories that `save_total_limit` deletes once `saved` is complete.

    `Trainer` protects the last one by time or by step, which after a rollback is not `saved`.
    """
    if not limit or limit < 0:
        return []
    names = [Path(path).name for path in sort_checkpoints(str(saved.parent), use_mtime=True)]
    protected_names = {saved.name, Path(best_directory or saved).name}
    return [name for name in names if name not in protected_names][: max(0, len(names) - limit)]
