"""Keeps a loader's state in the steps of an Orbax `CheckpointManager`."""

import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import orbax.checkpoint as ocp

from exactstream.batch import Batch
from exactstream.errors import CheckpointError, ConfigurationError
from exactstream.integrations.trainers.model_files import sync_model
from exactstream.integrations.trainers.trainer_state import (
    check_resumable,
    mark_model_saved,
    resume_loader,
)
from exactstream.loader import Loader

ITEM_NAME = "loader"
_FILE_NAME = "state.json"


class LoaderCheckpointHandler(ocp.AsyncCheckpointHandler):  # type: ignore[misc]
    """Handles `LoaderSave` and `LoaderRestore`. Orbax finds it through those classes.

    A save first commits the loader's checkpoint, and raises if that is refused. So no complete
    Orbax step refers to a checkpoint that lacks a worker's cursors.
    """

    def __init__(self) -> None:
        self._json_handler = ocp.JsonCheckpointHandler(_FILE_NAME)

    async def async_save(self, directory: Any, args: "LoaderSave") -> Any:
        return await self._json_handler.async_save(directory, args=_commit_state(args))

    def save(self, directory: Any, args: "LoaderSave") -> None:
        self._json_handler.save(directory, args=_commit_state(args))

    def restore(self, directory: Any, args: "LoaderRestore | None" = None) -> Any:
        state = self._json_handler.restore(directory)
        if args and args.loader:
            args.loader.load_state_dict(state)
        return state


@ocp.args.register_with_handler(LoaderCheckpointHandler, for_save=True)
@dataclass
class LoaderSave(ocp.args.CheckpointArgs):  # type: ignore[misc]
    """An item of `ocp.args.Composite`, with the arguments of `Loader.state_dict`."""

    loader: Loader
    after_batch: Batch | None


@ocp.args.register_with_handler(LoaderCheckpointHandler, for_restore=True)
@dataclass
class LoaderRestore(ocp.args.CheckpointArgs):  # type: ignore[misc]
    """An item of `ocp.args.Composite`. Its result is the state, which `loader` loads if given."""

    loader: Loader | None = None


class OrbaxCheckpointer:
    """Keeps the items of `manager` and a loader at the same step across restarts.

    Every process creates one before the first batch. The constructor resumes the loader at the
    manager's latest step, whose number counts the batches that the model has consumed.

    Attributes:
        resumed_step: The step to pass to `manager.restore`, or None for a new job.

    Raises:
        ConfigurationError: The loader saves no checkpoints, or has returned a batch.
        CheckpointError: The latest step has no loader state, precedes a model that the job has
            saved, or was discarded by a rollback.

    Example:
        checkpointer = OrbaxCheckpointer(loader, manager)
        if checkpointer.resumed_step is not None:
            items = ocp.args.Composite(model=ocp.args.StandardRestore(state))
            state = manager.restore(checkpointer.resumed_step, args=items).model
        for batch in loader:
            state = train_step(state, batch)
            checkpointer.save_checkpoint(batch, model=ocp.args.StandardSave(state))
        checkpointer.wait_until_finished()
    """

    def __init__(self, loader: Loader, manager: ocp.CheckpointManager) -> None:
        check_resumable(loader, "OrbaxCheckpointer")
        self._loader, self._manager = loader, manager
        self._marked_step: int | None = None
        _ = loader.resumed_checkpoint  # Waits until earlier runs are fenced.
        manager.reload()
        self.resumed_step: int | None = manager.latest_step()
        state = None if self.resumed_step is None else self._read_state(self.resumed_step)
        # Orbax skips every save up to its latest step, so later steps cannot stay.
        option = f"no later step left in {manager.directory}"
        resume_loader(loader, state, is_explicit=False, option=option)
        self._mark_latest_step()

    def save_checkpoint(self, batch: Batch, *, force: bool = False, **items: Any) -> bool:
        """Start to save `items` and the loader as step `batch.step + 1`, if that is due.

        Every process calls this with its last trained batch. A save blocks until the previous one
        has finished and the loader's checkpoint is committed.

        Args:
            force: Whether to save even if the manager's policy does not ask for it.
            items: The arguments of `ocp.args.Composite`.

        Returns:
            Whether a save has started.

        Raises:
            ConfigurationError: An item is named "loader", or `batch` is not the loader's.
            CheckpointError: The loader's checkpoint was refused, so the step is not saved.
        """
        if ITEM_NAME in items:
            raise ConfigurationError(f"the item name {ITEM_NAME!r} is reserved for the loader")
        step, manager = batch.step + 1, self._manager
        if not (manager.should_save(step) or force) or step == manager.latest_step():
            return False
        self.wait_until_finished()
        items[ITEM_NAME] = LoaderSave(self._loader, batch)
        return bool(manager.save(step, args=ocp.args.Composite(**items), force=True))

    def wait_until_finished(self) -> None:
        """Wait for the last save, and record its model. Call this before closing the loader."""
        self._manager.wait_until_finished()
        self._mark_latest_step()

    def _mark_latest_step(self) -> None:
        step, loader = self._manager.latest_step(), self._loader
        if step not in (None, self._marked_step) and loader.rank == loader.replica_index == 0:
            if "://" not in str(directory := self._find_directory(step)):
                sync_model(Path(directory))  # Orbax syncs neither its JSON files nor its renames.
            mark_model_saved(loader, self._read_state(step), directory)
            self._marked_step = step

    def _find_directory(self, step: int) -> Any:
        """The manager has no public accessor that follows its `step_name_format`."""
        return self._manager._get_read_step_directory(step, self._manager.directory)

    def _read_state(self, step: int) -> Any:
        path = self._find_directory(step) / ITEM_NAME / _FILE_NAME
        try:
            return json.loads(path.read_text())
        except (FileNotFoundError, ValueError) as error:
            raise CheckpointError(
                f"step {step} of the CheckpointManager has no valid loader state in {path}. To "
                "start a job from that model, give the job's manager another directory"
            ) from error


def _commit_state(args: LoaderSave) -> Any:
    return ocp.args.JsonSave(args.loader.state_dict(after_batch=args.after_batch))
