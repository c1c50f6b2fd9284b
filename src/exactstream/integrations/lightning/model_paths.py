"""Finds the directories and files of Lightning's checkpoint callbacks."""

import re
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from fsspec.core import url_to_fs  # type: ignore[import-untyped]
from lightning.fabric.utilities.cloud_io import _is_local_file_protocol
from lightning.pytorch import Trainer
from lightning.pytorch.callbacks import ModelCheckpoint, OnExceptionCheckpoint
from lightning.pytorch.strategies import DeepSpeedStrategy, FSDPStrategy, ModelParallelStrategy

from exactstream.checkpoint.history import read_retained
from exactstream.checkpoint.log import read_last_record
from exactstream.checkpoint.records import Checkpoint
from exactstream.checkpoint.resume.rollback_guard import check_rollback_holds
from exactstream.integrations.trainers.model_objects import (
    BACKUP_DIRECTORY,
    is_object_url,
    list_files,
    read_backup_id,
    read_pickle,
)
from exactstream.integrations.trainers.trainer_state import get_checkpoint_store
from exactstream.loader import Loader

# The file that completes the directory of a sharded strategy, by its `save_checkpoint` method.
COMPLETION_FILE_NAMES: dict[object, str] = {
    DeepSpeedStrategy.save_checkpoint: "latest",
    FSDPStrategy.save_checkpoint: "meta.pt",
    ModelParallelStrategy.save_checkpoint: "meta.pt",
}


def find_checkpoint_file(
    trainer: Trainer, checkpoint_ids: Sequence[str], recorded_path: str | None
) -> str | None:
    """Return the file that holds the first of these loader checkpoints that any file holds."""
    paths = [path for directory in list_directories(trainer) for path in _list_files(directory)]
    found: dict[str, str] = {}
    directories = {*list_directories(trainer), (recorded_path or "").rpartition("/")[0]}
    backup_urls = [
        url
        for directory in sorted(filter(is_object_url, directories))
        for url in list_files(f"{directory.rstrip('/')}/{BACKUP_DIRECTORY}", ".ckpt")
    ]
    for path in filter(None, [*paths, recorded_path, *backup_urls]):
        data = b"" if is_partial_model(trainer, path) else read_pickle(path)
        for checkpoint_id in checkpoint_ids:
            if checkpoint_id.encode() in data and b"lr_schedulers" in data:  # Not only weights.
                found.setdefault(checkpoint_id, path)
        if not data and path in backup_urls and (backup_id := read_backup_id(path)):
            found.setdefault(backup_id, path)
    return next((found[key] for key in checkpoint_ids if key in found), None)


def find_named_checkpoint(loader: Loader, path: Any) -> Checkpoint | None:
    """Return the loader checkpoint of the model at `path`, if it is readable and may be loaded."""
    with suppress(Exception):  # Only a plugin may be able to read it. The resume reports errors.
        store = get_checkpoint_store(loader)
        if path and (data := read_pickle(path)) and (last := read_last_record(store)):
            for entry in read_retained(store, last).list_retained():
                if entry.checkpoint_id.encode() in data:
                    check_rollback_holds(store, last, entry)
                    return entry.to_checkpoint()
    return None


def is_partial_model(trainer: Trainer, path: Any) -> bool:
    """A kill can leave one on a mount that cannot rename directories."""
    name = COMPLETION_FILE_NAMES.get(type(trainer.strategy).save_checkpoint)
    if name is None or (directory := get_local_path(path)) is None or not directory.is_dir():
        return False
    return directory / name not in directory.iterdir()


def is_selected_by_restart(trainer: Trainer, path: Any) -> bool:
    """Return whether the file that is being saved is one from which the job is meant to resume."""
    path, callbacks = str(path), _list_callbacks(trainer)
    others = (c for c in trainer.checkpoint_callbacks if isinstance(c, OnExceptionCheckpoint))
    if any(callback.ckpt_path == path for callback in others):
        return True
    last_paths = {c.last_model_path for c in callbacks if c.save_last}
    for callback in callbacks:
        if callback.save_last == "link":
            last_paths |= {callback.best_model_path, *callback.best_k_models}
    periodic_paths = {c.best_model_path for c in callbacks if c.monitor is None}
    # Other saves count until one of these callbacks has a file, or a restart would be at step 0.
    return path in (last_paths - {""} or periodic_paths - {""} or {path})


def find_remote_last_file(trainer: Trainer) -> str | None:
    """Lightning removes the protocol from these URLs, and so never finds them."""
    paths = [
        path
        for callback in _list_callbacks(trainer)
        if not _is_local_file_protocol(directory := _get_directory(trainer, callback))
        for path in _list_files(directory)
        if re.match(callback.CHECKPOINT_NAME_LAST, path.rpartition("/")[2])
    ]
    return max(paths, key=_get_modification_time, default=None)


def _get_modification_time(url: str) -> Any:
    """A prefix has none of its own."""
    file_system, path = url_to_fs(url)
    return max(map(file_system.modified, file_system.find(path) or [path]))


def _list_callbacks(trainer: Trainer) -> list[ModelCheckpoint]:
    callbacks = (c for c in trainer.checkpoint_callbacks if isinstance(c, ModelCheckpoint))
    return [callback for callback in callbacks if not callback.save_weights_only]


def list_directories(trainer: Trainer) -> list[str]:
    return sorted({_get_directory(trainer, callback) for callback in _list_callbacks(trainer)})


def _get_directory(trainer: Trainer, callback: Any) -> str:
    """The default of `dirpath` is set only after a checkpoint has been selected."""
    return str(callback._ModelCheckpoint__resolve_ckpt_dir(trainer))


def _list_files(directory: str) -> list[str]:
    return list_files(directory, ModelCheckpoint.FILE_EXTENSION)


def get_local_path(path: Any) -> Path | None:
    return Path(url_to_fs(str(path))[1]) if _is_local_file_protocol(path) else None
