"""Adds and deletes a trainer's model checkpoints so that a superseded run can do neither.

A run writes to a staging directory of its own, checks that it is not superseded, and renames the
result. It deletes by renaming into such a directory. Its successor removes these directories when
it starts, so a rename also fails if the run was paused after its check. A rollback removes no
directory, so the run checks again after its renames, and restores what they have displaced.
If it is killed before that, its successor does so.
"""

import errno
import os
import re
import shutil
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

from exactstream.checkpoint.log import read_last_record
from exactstream.errors import CheckpointError
from exactstream.integrations.trainers.model_files import (
    check_mounted,
    get_job_tag,
    list_directory,
    sync_entry,
    sync_tree,
)
from exactstream.integrations.trainers.saved_models import check_fence, find_rollback_target
from exactstream.integrations.trainers.trainer_state import get_checkpoint_store
from exactstream.loader import Loader
from exactstream.storage import open_store
from exactstream.storage.posix.snapshot import read_mode

_STAGING_PREFIX = ".exactstream-staging-"
_REPLACED_NAME = ".replaced"  # In a staging directory, it holds entries that may be restored.
# FUSE clients of object stores report with these that they cannot rename a directory.
_UNSUPPORTED_ERROR_NUMBERS = (errno.EXDEV, errno.ENOSYS, errno.ENOTSUP)
# A trainer takes a model for complete if it has the last of these files, in the order of paths.
_COMPLETION_FILE_NAMES = (".metadata", "latest", "meta.pt", "metadata.pkl", "trainer_state.json")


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
                # The name keeps the run number and checkpoint ID, in case this run is killed too.
                suffix = path.name.removeprefix(match[0]).rpartition("~")[2]
                unused_path = self.path / f"{match[0]}{os.urandom(8).hex()}~{suffix}"
                with suppress(FileNotFoundError):
                    _move_path(path, unused_path)
                    if self._is_discarded(unused_path, int(match[1])):
                        _restore_entries(unused_path, replaces_entries=True)
                    _restore_entries(unused_path)
                    _restore_over_partial_copies(unused_path)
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
                if read_mode(str(target), follow_symlinks=False):
                    _keep_replaced_entry(source, target)
                _move_path(source, target)
                sync_entry(target)
        except FileNotFoundError as error:
            self._check_writable()
            raise CheckpointError(f"the trainer has not written {error.filename}") from error
        if self._is_discarded(staging_directory, self._run_number):
            _restore_entries(staging_directory, replaces_entries=True)
            self._check_writable()
        with suppress(FileNotFoundError):  # A partly deleted entry must not be restorable.
            _move_path(staging_directory / _REPLACED_NAME, staging_directory / ".deleted")
        shutil.rmtree(staging_directory, ignore_errors=True)  # Otherwise the next run does.

    def publish_node_entry(self, staging_directory: Path, name: str) -> None:
        """Publish what is left after process 0 has published, on a disk that it does not share."""
        if (staging_directory / name).exists():
            # Several nodes may share this disk.
            claimed_directory = Path(f"{self._get_unique_path()}{staging_directory.name}")
            with suppress(FileNotFoundError):
                staging_directory.rename(claimed_directory)
                self.publish_entries(claimed_directory, name)

    def move_to_trash(self, names: Iterable[str]) -> Path:
        """Move these entries to a directory for the caller to delete. A link keeps its target.

        Raises:
            RunSupersededError: A newer run or a rollback has taken over the job.
        """
        trash_directory = self._get_unique_path()
        (restorable_directory := trash_directory / _REPLACED_NAME).mkdir(parents=True)
        try:
            self._check_writable()
            for name in names:
                with suppress(FileNotFoundError):
                    _move_path(self.path / name, restorable_directory / name)
            self._check_writable()
        except BaseException:
            _restore_entries(trash_directory)
            raise
        try:
            _move_path(restorable_directory, trash_directory / "deleted")
        except FileNotFoundError:
            self._check_writable()
        return trash_directory

    def delete_entries(self, *names: str) -> None:
        if names:
            shutil.rmtree(self.move_to_trash(names), ignore_errors=True)

    def _get_unique_path(self) -> Path:
        return self.path / f"{self._prefix}{self._run_number}-{os.urandom(8).hex()}"

    def _is_discarded(self, staging_directory: Path, run_number: int) -> bool:
        """Return whether the staged model replaces an entry, and a rollback selected another."""
        if not (staging_directory / _REPLACED_NAME).exists():
            return False
        store = self._checkpoint_store
        target = find_rollback_target(store, read_last_record(store), run_number)
        return target is not None and not staging_directory.name.endswith(target.checkpoint_id)

    def _check_writable(self) -> None:
        check_mounted(self._store)
        check_fence(self._checkpoint_store, self._run_number)


def fence_directories(paths: Iterable[str | os.PathLike[str]], loader: Loader) -> None:
    """Fence earlier runs, which restores a rollback's target that one of them has replaced."""
    for path in paths:
        ModelDirectory(path, loader).fence_earlier_runs()


def restore_replaced_models(directory: str | os.PathLike[str]) -> None:
    """Undo a replacement that ended between its two renames. Call this before selecting a model."""
    for path in list_directory(Path(directory)):
        if path.name.startswith(_STAGING_PREFIX):
            _restore_entries(path)


def _keep_replaced_entry(source: Path, target: Path) -> None:
    """A file gets a hard link where possible, so that its replacement stays atomic."""
    kept_path = source.parent / _REPLACED_NAME / target.name
    kept_path.parent.mkdir(exist_ok=True)
    if not (source.is_dir() or target.is_dir()):
        with suppress(OSError):
            os.link(target, kept_path, follow_symlinks=False)
            return
    _move_path(target, kept_path)


def _restore_entries(staging_directory: Path, *, replaces_entries: bool = False) -> None:
    for path in list_directory(staging_directory / _REPLACED_NAME):
        target = staging_directory.parent / path.name
        with suppress(FileNotFoundError):  # Another process has restored or removed it.
            if replaces_entries and not _is_partial_copy(path, target):
                _move_path(target, staging_directory / f".discarded-{os.urandom(8).hex()}")
            if not read_mode(str(target), follow_symlinks=False):
                _move_path(path, target)
                sync_entry(target)


def _restore_over_partial_copies(staging_directory: Path) -> None:
    """Undo a `_move_files` that a kill interrupted. Its run must be fenced, or it may continue."""
    for path in list_directory(staging_directory / _REPLACED_NAME):
        target = staging_directory.parent / path.name
        if _is_partial_copy(target, path):
            try:
                path.rename(target)
            except OSError as error:  # With another error, `target` is no copy.
                if error.errno in _UNSUPPORTED_ERROR_NUMBERS:
                    shutil.rmtree(target)
                    _move_files(path, target)


def _move_path(source: Path, target: Path) -> None:
    try:
        source.rename(target)
    except OSError as error:
        if error.errno not in _UNSUPPORTED_ERROR_NUMBERS:
            raise
        if source.is_dir() and not source.is_symlink():
            _move_files(source, target)
        else:
            shutil.move(source, target)


def _move_files(source: Path, target: Path) -> None:
    """Copy and delete a directory. One is always whole, and a partial one lacks its last file."""
    names = _list_completion_files(source)

    def list_ignored_entries(directory: str, entries: list[str]) -> list[str]:
        return [entry for entry in entries if Path(directory, entry).relative_to(source) in names]

    shutil.copytree(source, target, symlinks=True, ignore=list_ignored_entries)
    sync_tree(target)
    for name in names:
        # In `source`, so that the move fails once a successor has removed the staging directory.
        copy_path = source / f".copy-{os.urandom(8).hex()}"
        shutil.copy2(source / name, copy_path)
        sync_tree(copy_path)
        shutil.move(copy_path, target / name)
    sync_tree(target)
    for name in reversed(names):
        (source / name).unlink()
    shutil.rmtree(source)


def _is_partial_copy(path: Path, complete_path: Path) -> bool:
    """Return whether `path` is a directory that lacks the last completion files of the other."""
    if not path.is_dir():
        return False
    names, all_names = _list_completion_files(path), _list_completion_files(complete_path)
    return names != all_names and names == all_names[: len(names)]


def _list_completion_files(directory: Path) -> list[Path]:
    paths = (path for path in directory.rglob("*") if path.name in _COMPLETION_FILE_NAMES)
    return sorted(path.relative_to(directory) for path in paths if path.is_file())
