"""Adds and deletes a trainer's model checkpoints so that a superseded run can do neither.

A run writes to a staging directory of its own, checks that it is not superseded, and renames the
result. It deletes by renaming into such a directory. Its successor removes these directories when
it starts, so a rename also fails if the run was paused after its check.
"""

import errno
import os
import re
import shutil
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

from exactstream.errors import CheckpointError
from exactstream.integrations.model_files import (
    check_mounted,
    get_job_tag,
    list_directory,
    sync_entry,
    sync_tree,
)
from exactstream.integrations.saved_models import check_fence
from exactstream.integrations.trainer_state import get_checkpoint_store
from exactstream.loader import Loader
from exactstream.storage import open_store

_STAGING_PREFIX = ".exactstream-staging-"
_REPLACED_NAME = ".replaced"  # In a staging directory, it holds what the staged entries replace.
# FUSE clients of object stores report with these that they cannot rename a directory.
_UNSUPPORTED_ERROR_NUMBERS = (errno.EXDEV, errno.ENOSYS, errno.ENOTSUP)


class ModelDirectory:
    """A directory of model checkpoints on a POSIX file system. One process per disk changes it."""

    def __init__(self, path: str | os.PathLike[str], loader: Loader) -> None:
        self.path = Path(path).absolute()
        self._checkpoint_store = get_checkpoint_store(loader)
        self._run_number = loader.run_number
        self._prefix = f"{_STAGING_PREFIX}{get_job_tag(self._checkpoint_store)}-"
        self._store = open_store(self.path, loader._resources.options.storage)
        check_mounted(self._store)  # The first request determines the expected mount.

    def fence_earlier_runs(self) -> None:
        """Remove the staging directories of this job's earlier runs."""
        for path in list_directory(self.path):
            match = re.match(rf"{re.escape(self._prefix)}(\d+)-", path.name)
            if match and int(match[1]) < self._run_number:
                # Renamed first, so that its run cannot publish a partly deleted model.
                unused_path = self._get_unique_path()
                with suppress(FileNotFoundError):
                    _move_path(path, unused_path)
                    _restore_entries(unused_path)
                    shutil.rmtree(unused_path, ignore_errors=True)

    def get_staging_directory(self, state: Mapping[str, Any]) -> Path:
        """Return where to write the model with the loader's `state`, the same in every process."""
        check_mounted(self._store)
        return self.path / f"{self._prefix}{self._run_number}-{state['checkpoint_id']}"

    def publish_entries(self, staging_directory: Path, *names: str) -> None:
        """Durably replace these files or directories, in order, with the staged ones.

        Raises:
            RunSupersededError: A newer run or a rollback has taken over the job.
            CheckpointError: The trainer has not written one of `names`.
        """
        try:
            for name in names:
                sync_tree(staging_directory / name)
            self._check_writable()
            for name in names:
                source, target = staging_directory / name, self.path / name
                if os.path.lexists(target) and (source.is_dir() or target.is_dir()):
                    (staging_directory / _REPLACED_NAME).mkdir(exist_ok=True)
                    _move_path(target, staging_directory / _REPLACED_NAME / name)
                _move_path(source, target)
                sync_entry(target)
        except FileNotFoundError as error:
            self._check_writable()
            raise CheckpointError(f"the trainer has not written {error.filename}") from error
        shutil.rmtree(staging_directory, ignore_errors=True)  # Otherwise the next run does.

    def publish_node_entry(self, staging_directory: Path, name: str) -> None:
        """Publish what is left after process 0 has published, on a disk that it does not share."""
        if (staging_directory / name).exists():
            claimed_directory = self._get_unique_path()  # Several nodes may share this disk.
            with suppress(FileNotFoundError):
                staging_directory.rename(claimed_directory)
                self.publish_entries(claimed_directory, name)

    def move_to_trash(self, names: Iterable[str]) -> Path:
        """Move these entries to a directory for the caller to delete. A link keeps its target.

        Raises:
            RunSupersededError: A newer run or a rollback has taken over the job.
        """
        trash_directory = self._get_unique_path()
        trash_directory.mkdir()
        self._check_writable()
        for name in names:
            try:
                _move_path(self.path / name, trash_directory / name)
            except FileNotFoundError:
                self._check_writable()
        return trash_directory

    def delete_entries(self, *names: str) -> None:
        if names:
            shutil.rmtree(self.move_to_trash(names), ignore_errors=True)

    def _get_unique_path(self) -> Path:
        return self.path / f"{self._prefix}{self._run_number}-{os.urandom(8).hex()}"

    def _check_writable(self) -> None:
        check_mounted(self._store)
        check_fence(self._checkpoint_store, self._run_number)


def restore_replaced_models(directory: str | os.PathLike[str]) -> None:
    """Undo a replacement that ended between its two renames. Call this before selecting a model."""
    for path in list_directory(Path(directory)):
        if path.name.startswith(_STAGING_PREFIX):
            _restore_entries(path)


def _restore_entries(staging_directory: Path) -> None:
    for path in list_directory(staging_directory / _REPLACED_NAME):
        if not os.path.lexists(target := staging_directory.parent / path.name):
            with suppress(FileNotFoundError):  # Another process has restored it.
                _move_path(path, target)
            sync_entry(target)


def _move_path(source: Path, target: Path) -> None:
    try:
        source.rename(target)
    except OSError as error:
        if error.errno not in _UNSUPPORTED_ERROR_NUMBERS:
            raise
        shutil.move(source, target)
