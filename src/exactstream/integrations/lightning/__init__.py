"""A Lightning data module whose checkpoints record exactly the batches that were trained on."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, cast

import torch
from lightning.pytorch import LightningDataModule, Trainer
from lightning.pytorch.strategies import DeepSpeedStrategy
from lightning.pytorch.trainer.states import TrainerFn

from exactstream.batch import Batch
from exactstream.errors import CheckpointError, ConfigurationError
from exactstream.integrations.lightning.batch_tracker import BatchTracker
from exactstream.integrations.lightning.callbacks import restore_checkpoint, resume_fit_loop
from exactstream.integrations.lightning.checkpoints import (
    FinalSaveRecorder,
    ModelWriter,
    fence_earlier_runs,
)
from exactstream.integrations.lightning.model_paths import (
    find_checkpoint_file,
    find_named_checkpoint,
)
from exactstream.integrations.lightning.plateau import PlateauSchedule, list_monitors
from exactstream.integrations.lightning.progress import (
    align_deepspeed_steps,
    get_next_position,
    rewind_batch_progress,
)
from exactstream.integrations.lightning.resume_request import ResumeRequest
from exactstream.integrations.lightning.signals import defer_sigterm
from exactstream.integrations.trainers.trainer_state import (
    DiscardedModelError,
    SavedState,
    WrongModelError,
    get_loader_state,
    mark_model_saved,
    open_training_loader,
    resume_loader,
    run_in_first_process,
)
from exactstream.loader import Loader
from exactstream.runtime.state_dict import create_state_dict

_OUTDATED_STATE_MESSAGE = (
    "an exception ended Trainer.fit and closed the loader, so no loader state matches the model in "
    "memory. Resume from the previous checkpoint. To save at an exception or SIGTERM, use "
    "ModelCheckpoint(save_on_exception=True)"
)


@dataclass(frozen=True)
class _Reiterable:
    create_iterator: Callable[[], Iterator[Batch]]

    def __iter__(self) -> Iterator[Batch]:
        return self.create_iterator()


class LoaderDataModule(LightningDataModule):
    """Passes `Batch` objects to a Lightning module, with `collated` on the module's device.

    The loader resumes from the checkpoint that Lightning resumes from. Only a job that has saved
    no model starts without one. Training stops when the loader ends.

    - A checkpoint records only the batches that an optimizer step has applied. An exception within
      or between the optimizers' steps saves none. Once `fit` has raised, `trainer.save_checkpoint`
      raises if the model has trained since its last checkpoint.
    - A resume continues at the `current_epoch` and `batch_idx` after that batch. It does not fall
      behind the file of `save_last`, or without one that of a `ModelCheckpoint` without `monitor`.
    - An epoch's last batch ends `accumulate_grad_batches`. With `ReduceLROnPlateau`, a save follows
      the batch's validation and scheduler step.
    - Batches that a tuner or a hook reads before the training are delivered again. Every rank must
      read them.
    - With BatchNorm, `StochasticWeightAveraging` needs an `epoch_count` above `max_epochs`, and the
      steps of an epoch as `limit_train_batches`.
    - A model's URL needs the store's fsspec package. The FSDP, model-parallel and DeepSpeed
      strategies need a path. On an object store, `.exactstream-backups` has a copy of the last
      model.

    Args:
        create_loader: Returns a loader with a `checkpoint_location`. Each process calls it once
            the process group exists.
        create_validation_loader: Returns a loader without one, for each validation pass.

    Raises:
        ConfigurationError: In `Trainer.fit`, if the checkpoint has no loader state, or the
            loader's ranks and replicas do not match the trainer's processes, or the module has a
            model of transformers that ignores the boundaries of the loader's fragments.
        RolledBackError: In `Trainer.fit`, if a rollback discarded the checkpoint.
        CheckpointError: In `Trainer.fit`, if the job's newest model is not found.

    Example:
        trainer.fit(module, datamodule=LoaderDataModule(create_loader), ckpt_path="last")
    """

    _trainer: Trainer

    def __init__(
        self,
        create_loader: Callable[[], Loader],
        create_validation_loader: Callable[[], Loader] | None = None,
    ) -> None:
        super().__init__()
        self._create_loader = create_loader
        self._create_validation_loader = create_validation_loader
        self._state: SavedState | None = None
        self._is_state_outdated = False  # Whether `fit` raised after further optimizer steps.
        self._progress: BatchTracker | None = None
        self._plateau: PlateauSchedule | None = None
        self._share_signal: Callable[[], None] | None = None
        self._training_cleanup = ExitStack()
        self._validation_cleanup = ExitStack()

    @property
    def trainer(self) -> Trainer:
        """The trainer. Its assignment is the only event before it selects a checkpoint."""
        return self._trainer

    @trainer.setter
    def trainer(self, trainer: Trainer) -> None:
        if trainer and trainer.state.fn == TrainerFn.FITTING:
            self._request = ResumeRequest(trainer)
            if not (trainer is self._trainer or trainer.global_step):
                self._state, self._is_state_outdated = None, False
        self._trainer = trainer

    def train_dataloader(self) -> Iterable[Batch]:
        """Return the training batches. Raises `ConfigurationError` without a trainer."""
        if self.trainer is None:
            raise ConfigurationError("pass the data module to Trainer.fit, not its data loader")
        return _Reiterable(self._iterate_training_epoch)

    def val_dataloader(self) -> Iterable[Batch]:
        """Return an iterable that opens a new validation loader for each of Lightning's passes."""
        if (create_loader := self._create_validation_loader) is None:
            return []
        return _Reiterable(lambda: self._iterate_validation_pass(create_loader))

    def transfer_batch_to_device(
        self, batch: Batch, device: torch.device, dataloader_idx: int
    ) -> Batch:
        """Move `batch.collated` to `device`. Lightning calls this before each step."""
        if self._progress and self.trainer.training:
            self._progress.start_batch(batch)
        collated = self.trainer.precision_plugin.convert_input(batch.collated)
        batch.collated = super().transfer_batch_to_device(collated, device, dataloader_idx)
        return batch

    def state_dict(self) -> dict[str, Any]:
        """Commit a loader checkpoint for Lightning's. Raises `CheckpointError` if that fails."""
        if self._progress:
            try:
                self._state = self._progress.save_state()
            except CheckpointError as error:
                if self.trainer.interrupted:  # Lightning then skips `on_exception`.
                    self.on_exception(error)
                raise
            if self._plateau:
                self._state["plateau"] = self._plateau.get_state()
        elif self._is_state_outdated:
            raise CheckpointError(_OUTDATED_STATE_MESSAGE)
        elif self._state is None and self.trainer and self.trainer.training:
            # Lightning restores no empty state, and its tuners restore this one after their steps.
            return dict(SavedState(global_step=0, loader=create_state_dict(None)))
        return dict(self._state or {})

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        """Make the next loader resume from `state_dict`. Lightning calls this for `ckpt_path`."""
        self._close_loaders(None)
        self._state, self._is_state_outdated = cast(SavedState, state_dict), False

    def teardown(self, stage: str) -> None:
        """Save the loader's state and close it. Lightning calls this at the end of `stage`."""
        if not (progress := self._progress):
            return self._close_loaders(None)
        # For a `Trainer.save_checkpoint` or another `fit` after this one.
        state, loader = self.state_dict()["loader"], progress._loader
        self._close_loaders(None)
        if state["step"] and loader._resources.saves_checkpoints:
            recorder = FinalSaveRecorder(self.trainer, loader, type(self).__qualname__, state)
            self.trainer.strategy.save_checkpoint = recorder  # type: ignore[method-assign]

    def on_exception(self, exception: BaseException) -> None:
        """Close the loaders with `exception`, so that the other ranks do not wait for this one."""
        if self._progress:
            self._is_state_outdated = True
            with suppress(CheckpointError):
                self._is_state_outdated = self._progress.has_unsaved_steps()
        self._close_loaders(exception)

    def _iterate_training_epoch(self) -> Iterator[Batch]:
        if self._request.is_data_setup_early:
            return iter(())
        if self._progress is None:
            self._training_cleanup.close()
            loader = self._open_training_loader()
            self._training_cleanup.push(loader)
            if self._request.is_outside_loop:  # A hook reads samples. The loop opens a new loader.
                return _iterate_untracked_epoch(loader)
            writer = ModelWriter(self.trainer, loader, type(self).__qualname__)
            run_in_first_process(writer.check_loaded_model)
            self._training_cleanup.enter_context(writer.intercept_calls())
            if self.trainer.world_size > 1:
                deferral = defer_sigterm(self.trainer)
                self._share_signal = self._training_cleanup.enter_context(deferral)
            is_accumulating = self.trainer.accumulate_grad_batches > 1
            if is_accumulating and isinstance(self.trainer.strategy, DeepSpeedStrategy):
                self._training_cleanup.enter_context(align_deepspeed_steps(self.trainer))
            position = get_next_position(self.trainer)
            if self._state:
                position = rewind_batch_progress(self.trainer, self._state)
                if not self._request.is_setting_up:  # A tuner manages the loop itself.
                    self._request.restart_loop = partial(resume_fit_loop, self.trainer, position)
            if list_monitors(self.trainer) and not self._request.is_setting_up:
                self._plateau = PlateauSchedule(
                    self.trainer, self._state.get("plateau") if self._state else None
                )
                self._training_cleanup.enter_context(self._plateau.intercept_calls())
            self._progress = BatchTracker(loader, self.trainer, position)
            for optimizer in self.trainer.optimizers:
                if hasattr(optimizer, "_optimizer_step_pre_hooks"):  # Some wrappers have no hooks.
                    for hook in (
                        optimizer.register_step_pre_hook(self._progress.start_optimizer_step),
                        optimizer.register_step_post_hook(self._progress.finish_optimizer_step),
                    ):
                        self._training_cleanup.callback(hook.remove)
        return self._progress.iterate_epoch()

    def _open_training_loader(self) -> Loader:
        trainer = self.trainer
        rank_count = (trainer.distributed_sampler_kwargs or {}).get("num_replicas")
        size = trainer.world_size // (rank_count or trainer.world_size)
        with ExitStack() as cleanup:
            loader = open_training_loader(self._create_loader, trainer.world_size, size)
            cleanup.push(loader)
            try:
                self._resume_loader(loader)
            except WrongModelError as error:
                if self._request.is_setting_up:
                    # A hook trains on no batch and a tuner undoes its steps, so they need no model.
                    # New row IDs still refer to the index build of a named one.
                    path = self._request.path if self._request.is_explicit else None
                    named = run_in_first_process(partial(find_named_checkpoint, loader, path))
                    loader.load_state_dict(create_state_dict(named or loader.resumed_checkpoint))
                else:
                    fence_earlier_runs(trainer, loader)
                    self._restore_other_checkpoint(error)
                    self._resume_loader(loader)
            cleanup.pop_all()
        return loader

    def _resume_loader(self, loader: Loader) -> None:
        trainer = self.trainer
        if self._is_state_outdated:
            raise CheckpointError(_OUTDATED_STATE_MESSAGE)
        state = get_loader_state(self._state, trainer.global_step)
        # Without a file, a second `fit` continues the model in memory.
        is_explicit = self._request.is_explicit or not trainer.ckpt_path
        resume_loader(loader, state, is_explicit=is_explicit, option="ckpt_path")
        if state and trainer.ckpt_path:
            run_in_first_process(partial(mark_model_saved, loader, state, trainer.ckpt_path))

    def _restore_other_checkpoint(self, error: WrongModelError) -> None:
        """Replace the file that Lightning has selected by its modification time, or raise."""
        trainer, request = self.trainer, self._request
        is_reset = self._state and self._state["global_step"] and not trainer.global_step
        if is_reset and request.is_explicit and request.path:  # By the learning rate finder.
            restore_checkpoint(trainer, request.path, request.weights_only)
            return
        find_file = partial(find_checkpoint_file, trainer, error.loadable_ids, error.model_path)
        if (path := run_in_first_process(find_file)) is None:
            raise error
        is_automatic = not request.is_explicit and (request.asks_for_last or trainer.ckpt_path)
        if isinstance(error, DiscardedModelError) or not is_automatic:
            raise type(error)(f"pass ckpt_path={path!r} to Trainer.fit: {error}") from None
        restore_checkpoint(trainer, path, request.weights_only)

    def _iterate_validation_pass(self, create_loader: Callable[[], Loader]) -> Iterator[Batch]:
        self._validation_cleanup.close()  # `limit_val_batches` leaves the previous pass unfinished.
        loader = self._validation_cleanup.enter_context(create_loader())
        process_count = loader.world_size * loader.replica_count  # These have equally many batches.
        for batch in loader:
            if self._share_signal and process_count == self.trainer.world_size:
                self._share_signal()
            yield batch
        self._validation_cleanup.close()

    def _close_loaders(self, error: BaseException | None) -> None:
        self._progress = self._plateau = self._share_signal = None
        for cleanup in (self._validation_cleanup, self._training_cleanup):
            cleanup.__exit__(type(error) if error else None, error, None)


def _iterate_untracked_epoch(loader: Loader) -> Iterator[Batch]:
    for batch in loader:
        yield batch
        if batch.is_last_in_epoch:
            return
