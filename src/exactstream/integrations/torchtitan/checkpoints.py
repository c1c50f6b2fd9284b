"""Intercepts the loads, saves and deletions of torchtitan's checkpoint manager."""

import queue
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import replace
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from torch import distributed
from torch.distributed.checkpoint import state_dict_saver
from torch.distributed.checkpoint.default_planner import DefaultSavePlanner
from torch.distributed.checkpoint.filesystem import _StoragePrefix
from torchtitan.components.checkpointer import DATALOADER, dcp
from torchtitan.tools import filesystem

from exactstream.integrations.trainers.attributes import override_attribute
from exactstream.integrations.trainers.model_directory import (
    ModelDirectory,
    fence_directories,
    restore_replaced_models,
)
from exactstream.integrations.trainers.saved_models import check_fence
from exactstream.integrations.trainers.trainer_state import (
    DiscardedModelError,
    WrongModelError,
    get_checkpoint_store,
    mark_model_saved,
    resume_loader,
    run_in_first_process,
)
from exactstream.loader import Loader

_OPTIONS = "checkpointer.load_step, or initial_load_path and initial_load_model_only=False"


class _RunSavePlanner(DefaultSavePlanner):
    """Names the shards by run, so that two runs' saves to one URL cannot mix."""

    def __init__(self, run_number: int) -> None:
        super().__init__()
        self._run_number = run_number

    def create_global_plan(self, all_plans: Any) -> Any:
        plans, metadata = super().create_global_plan(all_plans)
        return [
            replace(plan, storage_data=_StoragePrefix(f"__{rank}_run{self._run_number}_"))
            for rank, plan in enumerate(plans)
        ], metadata


class TorchtitanCheckpoints:
    """Applies the rules of `trainer_state` to one run.

    Attributes:
        state: The state from which the loader has resumed: empty for a new model, None before.
    """

    def __init__(self, loader: Loader) -> None:
        self.state: dict[str, Any] | None = None
        self._loader = loader
        self._manager: Any = None
        self._directory: ModelDirectory | None = None
        self._is_explicit = True
        self._model_path = ""  # Of the model that a restart would load.

    def resume_loader(self, state: dict[str, Any] | None) -> None:
        manager = self._manager
        is_local = manager and not (manager.load_only or filesystem.is_remote(manager.folder))
        resume_loader(
            self._loader,
            state,
            is_explicit=self._is_explicit,
            option=_OPTIONS,
            restore_models=partial(fence_directories, [manager.folder] if is_local else []),
        )
        self.state = state or {}
        if is_local:
            self._directory = ModelDirectory(self._manager.folder, self._loader)
            run_in_first_process(self._directory.fence_earlier_runs)

    def load_model(self, manager: Any, load: Callable[[int], bool], step: int) -> bool:
        """Replace `manager.load`, which precedes all of its saves."""
        if self._manager is not manager:
            self._manager = manager
            wrappers: dict[str, Callable[..., Any]] = {
                "_load_checkpoint": self._observe_load,
                "_purge_stale_checkpoints": self._purge_models,
                "dcp_save": self._save_model,
            }
            if not hasattr(manager, "dcp_save"):
                wrappers["_save"] = self._save_step
            for name, wrapper in wrappers.items():
                if hasattr(manager, name):
                    setattr(manager, name, partial(wrapper, getattr(manager, name)))
        if not filesystem.is_remote(manager.folder):
            run_in_first_process(partial(restore_replaced_models, manager.folder))
        self._is_explicit = step != -1
        try:
            is_loaded = load(step)
        except WrongModelError as error:
            # After a run has gone back on purpose, the highest step is an abandoned one.
            saved_step = manager._parse_step((error.model_path or "").rpartition("/")[2])
            if self._is_explicit or isinstance(error, DiscardedModelError) or not saved_step:
                raise
            if not manager._is_resumable_checkpoint(manager._create_checkpoint_id(saved_step)):
                raise
            is_loaded = load(saved_step)
        if state := self.state:
            run_in_first_process(partial(mark_model_saved, self._loader, state, self._model_path))
        return is_loaded

    def save_final_model(self) -> None:
        """Save as after `training.steps`, which torchtitan omits if the data ends earlier."""
        if (manager := self._manager) and (engine := manager.states.get("train_state")):
            manager.maybe_wait_for_saving()
            step = engine.num_completed_steps
            path = manager._create_last_step_id(step)
            if step and run_in_first_process(lambda: path != self._model_path):
                manager.save(step, last_step=True)

    def _observe_load(self, load: Any, states: Any, checkpoint_id: str, **kwargs: Any) -> None:
        self._model_path = checkpoint_id
        load(states, checkpoint_id, **kwargs)

    def _purge_models(self, purge: Callable[..., None], **kwargs: Any) -> None:
        """torchtitan calls this before each save. It keeps the highest steps, not the newest."""
        manager, collected_paths = self._manager, queue.Queue[str]()

        def delete_models() -> None:
            check_fence(get_checkpoint_store(self._loader), self._loader.run_number)
            if not manager.keep_latest_k:
                return
            with override_attribute(manager, "purge_queue", collected_paths):
                purge(**kwargs)
            paths = [path for path in collected_paths.queue if path != self._model_path]
            if paths and self._directory:
                paths = [str(self._directory.move_to_trash(Path(path).name for path in paths))]
            for path in paths:
                manager.purge_queue.put(path)

        run_in_first_process(delete_models)

    def _save_model(self, save: Any, state_dict: Any, checkpoint_id: str, **kwargs: Any) -> Any:
        if DATALOADER not in state_dict:  # An export of the weights.
            return save(state_dict, checkpoint_id=checkpoint_id, **kwargs)
        state, directory = state_dict[DATALOADER].state_dict(), self._directory
        name = checkpoint_id.rpartition("/")[2]
        staging_directory = directory.get_staging_directory(state) if directory else None
        publish_model = partial(self._publish_model, state, checkpoint_id, staging_directory)
        save = partial(save, {**state_dict, DATALOADER: state}, **kwargs)
        if staging_directory:
            result = save(checkpoint_id=str(staging_directory / name))
        else:
            planner = _RunSavePlanner(self._loader.run_number)
            functions = SimpleNamespace(
                save=partial(state_dict_saver.save, planner=planner),
                async_save=partial(state_dict_saver.async_save, planner=planner),
            )
            with override_attribute(dcp, "dcp", functions):
                result = save(checkpoint_id=checkpoint_id)
        if isinstance(result, Future):
            return _extend_upload(result, publish_model)
        if hasattr(result, "upload_completion"):
            result.upload_completion = _extend_upload(result.upload_completion, publish_model)
        else:
            run_in_first_process(publish_model)
        return result

    def _save_step(self, save: Any, step: int, last_step: bool = False) -> Any:
        """For `TorchCheckpointingManager`, which has no method that takes a model's path."""
        manager, directory = self._manager, self._directory
        is_export = last_step and (manager.last_save_model_only or manager.last_save_in_hf)
        if is_export or not manager._should_save(step, last_step):
            return save(step, last_step)
        manager.maybe_wait_for_saving()
        source, checkpoint_id = manager.states[DATALOADER], manager._create_checkpoint_id(step)
        state = source.state_dict()
        staging_directory = directory.get_staging_directory(state) if directory else None
        create_path = partial(manager._create_checkpoint_id, folder=str(staging_directory or ""))
        with (
            override_attribute(source, "state_dict", lambda: state),
            override_attribute(manager, "_create_checkpoint_id", create_path),
        ):
            result = save(step, last_step)
        publish_model = partial(self._publish_model, state, checkpoint_id, staging_directory)
        if manager.save_future:
            manager.save_future = _extend_upload(manager.save_future, publish_model)
        else:
            run_in_first_process(publish_model)
        return result

    def _publish_model(self, state: Any, path: str, staging_directory: Path | None) -> None:
        if self._directory and staging_directory:
            self._directory.publish_entries(staging_directory, path.rpartition("/")[2])
        mark_model_saved(self._loader, state, path)
        self._model_path = path


def _extend_upload(upload: Future[Any], publish_model: Callable[[], None]) -> Future[Any]:
    """Return a future that in process 0 also covers `publish_model`."""
    if distributed.get_rank():
        return upload
    future: Future[Any] = Future()

    def finish_upload(_: object) -> None:
        try:
            result = upload.result()
            publish_model()
        except BaseException as error:  # PyTorch's `CheckpointException` is no `Exception`.
            future.set_exception(error)
        else:
            future.set_result(result)

    upload.add_done_callback(finish_upload)
    return future
