"""Intercepts how Lightning writes and deletes checkpoints, for which it has no hooks."""

import os
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, nullcontext, suppress
from pathlib import Path
from typing import Any

from lightning.pytorch import Trainer
from lightning.pytorch.plugins import AsyncCheckpointIO, TorchCheckpointIO
from lightning.pytorch.strategies import Strategy

from exactstream.checkpoint.log import read_last_record
from exactstream.errors import CheckpointError, redact_locations, redact_secrets
from exactstream.integrations.lightning.model_paths import (
    get_local_path,
    is_selected_by_restart,
    list_directories,
)
from exactstream.integrations.trainers.attributes import wrap_methods
from exactstream.integrations.trainers.model_directory import ModelDirectory, fence_directories
from exactstream.integrations.trainers.model_files import sync_model
from exactstream.integrations.trainers.model_objects import (
    ModelObject,
    discard_versions,
    is_object_url,
    read_pickle,
)
from exactstream.integrations.trainers.saved_models import check_fence, record_saved_model
from exactstream.integrations.trainers.trainer_state import get_checkpoint_store, mark_model_saved
from exactstream.loader import Loader
from exactstream.storage import open_store


class ModelWriter:
    """Applies the rules of `trainer_state` to the saves and deletions of one run."""

    def __init__(self, trainer: Trainer, loader: Loader, state_key: str) -> None:
        self._trainer = trainer
        self._loader = loader
        self._state_key = state_key
        self._directories: dict[Path, ModelDirectory] = {}
        self._resumable_paths: set[str] = set()  # Being written, and selected by a restart.
        plugin: Any = trainer.strategy.checkpoint_io
        self._async_plugin = plugin if isinstance(plugin, AsyncCheckpointIO) else None
        self._plugin = plugin.checkpoint_io if self._async_plugin else plugin
        # Another plugin may write elsewhere, or store the path.
        self._is_standard = type(self._plugin).save_checkpoint is TorchCheckpointIO.save_checkpoint
        self._callback_urls = [
            url.rstrip("/") for url in list_directories(trainer) if is_object_url(url)
        ]
        self._recorded_url = str(trainer.ckpt_path)  # The model whose backup a restart needs.
        for directory in filter(None, map(get_local_path, list_directories(trainer))):
            self._open_directory(directory)

    def check_loaded_model(self) -> None:
        """Raise if the model may mix the objects of two saves. Process 0 calls this."""
        url, checkpoint = self._recorded_url, self._loader.resumed_checkpoint
        is_custom = not (self._is_standard and self._is_single_object(url))
        if checkpoint and is_custom and self._find_callback_url(url):
            self._open_object(url).check_unchanged(checkpoint.checkpoint_id)

    @contextmanager
    def intercept_calls(self) -> Iterator[None]:
        strategy = self._trainer.strategy
        writer = self._plugin if self._async_plugin else strategy
        with wrap_methods(
            (writer, "save_checkpoint", self._write_model),
            (strategy, "save_checkpoint", self._start_save),
            (strategy, "remove_checkpoint", self._remove_checkpoint),
        ):
            try:
                yield
            finally:
                self._wait_for_writes()  # They need the loader's store.

    def _start_save(
        self, save: Callable[..., None], checkpoint: Any, filepath: Any, **kwargs: Any
    ) -> None:
        if "optimizer_states" in checkpoint and is_selected_by_restart(self._trainer, filepath):
            self._resumable_paths.add(str(filepath))
        else:
            self._resumable_paths.discard(str(filepath))
        save(checkpoint, filepath, **kwargs)

    def _write_model(
        self, save: Callable[..., None], checkpoint: Any, path: Any, **kwargs: Any
    ) -> None:
        if not (saved := checkpoint.get(self._state_key)):
            return save(checkpoint, path, **kwargs)
        state, is_first_process = saved["loader"], self._trainer.is_global_zero
        local_path = get_local_path(path)

        def write_checkpoint(destination: Any) -> None:
            save(checkpoint, destination, **kwargs)
            _commit_deepspeed_save(self._trainer)
            if not self._async_plugin:  # With a sharded strategy, every process writes.
                self._trainer.strategy.barrier()

        if local_path and self._is_standard:
            directory = self._open_directory(local_path.parent)
            staging_directory = directory.get_staging_directory(state)
            write_checkpoint(str(staging_directory / local_path.name))
            if is_first_process:
                directory.publish_entries(staging_directory, local_path.name)
            if not self._async_plugin:
                self._trainer.strategy.barrier()
                if not is_first_process and self._trainer.local_rank == 0:
                    directory.publish_node_entry(staging_directory, local_path.name)
        elif self._is_standard and self._is_single_object(path):
            if not is_first_process:  # Every process must reach the same number of barriers.
                return write_checkpoint(path)
            self._check_fence()
            model = self._open_object(path)
            if str(path) in self._resumable_paths:
                save(checkpoint, backup_url := model.create_backup_url(), **kwargs)
                try:
                    self._confirm_file(backup_url, state["checkpoint_id"])
                    model.publish_backup(backup_url)
                except Exception:
                    self._check_fence()  # A successor deletes this run's backups.
                    raise
                mark_model_saved(self._loader, state, path)
                self._delete_other_backups(path, backup_url)
            else:
                with model.guard_change():
                    save(checkpoint, path, **kwargs)
                self._confirm_file(path, state["checkpoint_id"])
            if not self._async_plugin:
                self._trainer.strategy.barrier()
            return None
        elif self._find_callback_url(path):  # The callback shows that fsspec has access.
            self._write_custom_model(write_checkpoint, path, state)
            return None
        else:
            self._check_fence()
            write_checkpoint(path)
            if is_first_process:
                self._confirm_file(path, state["checkpoint_id"])
        if is_first_process and str(path) in self._resumable_paths:
            mark_model_saved(self._loader, state, path)
        return None

    def _write_custom_model(self, write: Callable[[Any], None], url: Any, state: Any) -> None:
        """Another plugin or strategy gets the URL that it expects, and the backup is a copy."""
        is_first_process = self._trainer.is_global_zero
        with self._open_object(url).guard_change() if is_first_process else nullcontext():
            if not self._async_plugin:
                self._trainer.strategy.barrier()
            write(url)
        if is_first_process:
            self._confirm_file(url, state["checkpoint_id"])
        if is_first_process and str(url) in self._resumable_paths:
            backup_url = self._open_object(url).create_backup(state["checkpoint_id"])
            mark_model_saved(self._loader, state, url)
            if backup_url:
                self._delete_other_backups(url, backup_url)

    def _delete_other_backups(self, url: Any, kept_url: str) -> None:
        previous_url, self._recorded_url = self._recorded_url, str(url)
        self._open_object(url).delete_other_backups(kept_url)
        directory = self._get_backup_parent(previous_url)
        if is_object_url(previous_url) and directory != self._get_backup_parent(url):
            with suppress(PermissionError):  # The job may have started from another job's model.
                self._open_object(previous_url).delete_other_backups(kept_url)

    def _open_object(self, url: Any) -> ModelObject:
        return ModelObject(str(url), self._get_backup_parent(url), self._loader)

    def _get_backup_parent(self, url: Any) -> str:
        """A metric such as `train/loss` in `filename` gives each model its own directory."""
        return self._find_callback_url(url) or str(url).rpartition("/")[0]

    def _find_callback_url(self, url: Any) -> str | None:
        directories = (d for d in self._callback_urls if str(url).startswith(f"{d}/"))
        return max(directories, default=None)

    def _confirm_file(self, path: Any, checkpoint_id: str) -> None:
        if (local_path := get_local_path(path)) and local_path.exists():
            sync_model(local_path)
        elif self._is_standard and checkpoint_id.encode() not in read_pickle(path):
            raise CheckpointError(
                f"Lightning has not written {redact_secrets(str(path))}. Check the permissions, "
                "because it ignores a PermissionError. Its FSDP, model-parallel and DeepSpeed "
                "strategies need a path instead of a URL"
            )

    def _remove_checkpoint(self, remove: Callable[[Any], None], filepath: Any) -> None:
        self._wait_for_writes()  # The file's replacement must exist first.
        if self._async_plugin and self._async_plugin._error:
            raise self._async_plugin._error
        is_standard = type(self._plugin).remove_checkpoint is TorchCheckpointIO.remove_checkpoint
        is_single_object = is_standard and self._is_single_object(filepath)
        if self._trainer.is_global_zero and (is_single_object or self._find_callback_url(filepath)):
            with self._open_object(filepath).guard_change():
                remove(filepath)
        elif not (is_standard and (path := get_local_path(filepath))):
            self._check_fence()
            remove(filepath)
        elif self._trainer.is_global_zero and os.path.lexists(path):
            self._open_directory(path.parent).delete_entries(path.name)

    def _is_single_object(self, path: Any) -> bool:
        """A strategy that overrides `save_checkpoint` may write a directory of shards."""
        save = type(self._trainer.strategy).save_checkpoint
        return is_object_url(path) and save is Strategy.save_checkpoint

    def _wait_for_writes(self) -> None:
        if self._async_plugin and (executor := self._async_plugin._executor):
            executor.submit(lambda: None).result()

    def _check_fence(self) -> None:
        if self._trainer.is_global_zero:
            check_fence(get_checkpoint_store(self._loader), self._loader.run_number)

    def _open_directory(self, path: Path) -> ModelDirectory:
        if path not in self._directories:
            self._directories[path] = ModelDirectory(path, self._loader)
            if self._trainer.local_rank == 0:
                self._directories[path].fence_earlier_runs()
        return self._directories[path]


class FinalSaveRecorder:
    """Replaces `Strategy.save_checkpoint` once `fit` has ended and closed its loader."""

    def __init__(self, trainer: Trainer, loader: Loader, state_key: str, state: Any) -> None:
        self._trainer, self._state_key, self._state = trainer, state_key, state
        self._location = get_checkpoint_store(loader).location
        self._storage_options = loader._resources.options.storage
        self._run_number = loader.run_number
        save: Any = trainer.strategy.save_checkpoint
        self._save: Any = save._save if isinstance(save, FinalSaveRecorder) else save

    def __call__(self, checkpoint: Any, filepath: Any, *args: Any, **kwargs: Any) -> None:
        trainer, saved = self._trainer, checkpoint.get(self._state_key) or {}
        is_resumable = "optimizer_states" in checkpoint and saved.get("loader") == self._state
        self._save(checkpoint, filepath, *args, **kwargs)
        _commit_deepspeed_save(trainer)
        if not is_resumable or trainer.training or not trainer.is_global_zero:
            return
        plugin: Any = trainer.strategy.checkpoint_io
        if isinstance(plugin, AsyncCheckpointIO):
            plugin.teardown()  # Waits for the write, and raises its error.
            plugin = plugin.checkpoint_io
        for directory in filter(is_object_url, list_directories(trainer)):
            if str(filepath).startswith(f"{directory.rstrip('/')}/"):
                discard_versions(str(filepath), directory.rstrip("/"))
        checkpoint_id, local_path = self._state["checkpoint_id"], get_local_path(filepath)
        is_standard = type(plugin).save_checkpoint is TorchCheckpointIO.save_checkpoint
        if not is_selected_by_restart(trainer, filepath):
            return
        if is_standard and checkpoint_id.encode() not in read_pickle(filepath):
            return
        if local_path and local_path.exists():  # Another plugin may write elsewhere.
            sync_model(local_path)
        with closing(open_store(self._location, self._storage_options)) as store:
            if read_last_record(store):  # Unless the user has deleted the finished job.
                path = redact_locations(str(filepath))
                record_saved_model(store, self._run_number, checkpoint_id, path)


def fence_earlier_runs(trainer: Trainer, loader: Loader) -> None:
    """Restore a rollback's target that a killed run has replaced. Every process calls this."""
    if trainer.local_rank == 0 and loader._resources.saves_checkpoints:
        directories = {*map(get_local_path, list_directories(trainer))}
        if trainer.ckpt_path and (path := get_local_path(trainer.ckpt_path)):
            directories.add(path.parent)
        fence_directories(filter(None, directories), loader)
    trainer.strategy.barrier()


def _commit_deepspeed_save(trainer: Trainer) -> None:
    """Wait for the `decoupled` writer, as DeepSpeed's next step would. Every process calls this."""
    engine: Any = getattr(trainer.strategy, "deepspeed_engine", None)
    commit = getattr(engine, "_commit_decoupled_checkpoint", None)
    if commit and engine.checkpoint_engine.is_decoupled():
        commit()
