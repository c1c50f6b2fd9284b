"""A Lightning data module whose checkpoints record exactly the batches that were trained on."""

import signal
import sys
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, cast

import torch
from lightning.pytorch import LightningDataModule, Trainer
from lightning.pytorch.callbacks import (
    BaseFinetuning,
    GradientAccumulationScheduler,
    StochasticWeightAveraging,
    WeightAveraging,
)
from lightning.pytorch.plugins.environments import SLURMEnvironment  # type: ignore[attr-defined]
from lightning.pytorch.strategies import DDPStrategy, DeepSpeedStrategy, SingleDeviceStrategy
from lightning.pytorch.trainer.connectors.signal_connector import _HandlersCompose
from lightning.pytorch.trainer.states import TrainerFn
from lightning.pytorch.utilities import move_data_to_device

from exactstream.batch import Batch
from exactstream.errors import CheckpointError, ConfigurationError
from exactstream.integrations.huggingface_boundaries import (
    check_fragment_boundaries,
    find_language_model,
)
from exactstream.integrations.lightning.checkpoints import (
    CheckpointWriter,
    FinalSaveRecorder,
    ResumeRequest,
    fence_earlier_runs,
    find_checkpoint_file,
    find_named_checkpoint,
)
from exactstream.integrations.lightning.plateau import PlateauSchedule, list_monitors
from exactstream.integrations.lightning.progress import (
    Position,
    align_deepspeed_steps,
    get_next_position,
    restart_fit_loop,
    rewind_batch_progress,
)
from exactstream.integrations.lightning.signals import defer_sigterm
from exactstream.integrations.trainers.trainer_state import (
    DiscardedModelError,
    SavedState,
    WrongModelError,
    get_loader_state,
    get_sequence_length,
    has_fragments,
    mark_model_saved,
    open_training_loader,
    resume_loader,
    run_in_first_process,
)
from exactstream.loader import Loader
from exactstream.runtime.state_dict import create_state_dict

_MAX_UNSTARTED_BATCH_COUNT = 2  # Lightning fetches the next batch before it starts the current one.
_UNOBSERVED_BATCH_MESSAGE = (
    "a batch did not pass through LoaderDataModule.transfer_batch_to_device, so checkpoints cannot "
    "record it. Pass the data module to Trainer.fit, call super() in an override of that method, "
    "and let training_step take `batch` instead of `dataloader_iter`"
)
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


class _TrainingProgress:
    """Follows each batch from the fetch through its start to the optimizer step that applies it."""

    def __init__(self, loader: Loader, trainer: Trainer, position: Position) -> None:
        self._loader = loader
        self._trainer = trainer
        self._unstarted: deque[Batch] = deque()
        self._started: Batch | None = None
        self._applied: Batch | None = None
        self._applied_global_step = trainer.global_step
        self._batch_progress = trainer.fit_loop.epoch_loop.batch_progress
        self._applied_batch_count = self._batch_progress.total.ready
        self._position_after_started = self._position_after_applied = position
        self._has_stepped = False  # Since `_applied`, also if `global_step` does not count it.
        self._saved: Batch | None = None
        self._updating_global_step: int | None = None  # When an optimizer last changed weights.
        self._state = self._create_state(loader.state_dict())
        self._requeue_job = _defer_requeue_signal(loader, trainer)

    def iterate_epoch(self) -> Iterator[Batch]:
        # Lightning discards the batch that it read ahead whenever it starts an epoch.
        discarded = deque(self._unstarted)
        if not (batch := discarded.popleft() if discarded else self._fetch_batch()):
            self._stop_training()
        while batch:
            yield batch
            if batch.is_last_in_epoch:
                return
            batch = discarded.popleft() if discarded else self._fetch_batch()

    def start_batch(self, batch: Batch) -> None:
        if not self._unstarted or self._unstarted.popleft() is not batch:
            raise ConfigurationError(_UNOBSERVED_BATCH_MESSAGE)
        self._update_applied_batch()
        if self._requeue_job and self._started and self._loader.should_stop(self._started):
            requeue_job, self._requeue_job = self._requeue_job, None
            requeue_job()
        if is_first := self._started is None:
            _initialize_callbacks(self._trainer)
            _check_fragment_support(self._trainer, self._loader)
        self._started = batch
        if batch.is_last_in_epoch:
            # With `limit_train_batches`, Lightning would discard the gradients accumulated so far.
            self._batch_progress.is_last_batch = True
        epoch, batch_index = get_next_position(self._trainer)  # Lightning has yet to count `batch`.
        self._position_after_started = epoch, batch_index + (not self._batch_progress.is_last_batch)
        is_final = batch.is_last_in_epoch and not self._fetch_batch()
        if is_final or is_first:
            _check_batch_norm_epoch(self._trainer, is_final)
        if is_final:
            self._stop_training()

    def save_state(self) -> SavedState:
        if self.has_unsaved_steps():
            if self._applied is None:
                raise ConfigurationError(_UNOBSERVED_BATCH_MESSAGE)
            self._state = self._create_state(self._loader.state_dict(after_batch=self._applied))
            self._saved = self._applied
        return self._state

    def has_unsaved_steps(self) -> bool:
        """Raises `CheckpointError` if the weights may include only a part of a step."""
        self._check_optimizer_steps()
        self._update_applied_batch()
        is_counted = self._applied_global_step != self._state["global_step"]
        return is_counted or self._applied is not self._saved

    def finish_optimizer_step(self, *_: object) -> None:
        self._has_stepped = True

    def start_optimizer_step(self, optimizer: object, args: Any, kwargs: Any) -> Any:
        """Note when the weights start to change, which is after the step's closure."""
        if (closure := kwargs.get("closure")) is None:
            self._updating_global_step = self._trainer.global_step
            return None

        def run_closure() -> Any:
            result = closure()
            self._updating_global_step = self._trainer.global_step
            return result

        return args, {**kwargs, "closure": run_closure}

    def _create_state(self, loader_state: dict[str, Any]) -> SavedState:
        return SavedState(
            global_step=self._applied_global_step,
            loader=loader_state,
            batch_count=self._applied_batch_count,
            next_position=self._position_after_applied,
        )

    def _check_optimizer_steps(self) -> None:
        """Raise if an exception ended `training_step` within or between its optimizers' steps."""
        step_count = self._trainer.global_step - self._applied_global_step
        progress: Any = self._batch_progress.current
        is_interrupted = sys.exception() and progress.processed < progress.started
        if is_interrupted and self._updating_global_step == self._trainer.global_step:
            raise CheckpointError(
                "an exception interrupted optimizer.step, so the weights may include a batch that "
                "a checkpoint would repeat. Resume from the previous checkpoint"
            )
        if is_interrupted and 0 < step_count < len(self._trainer.optimizers):
            raise CheckpointError(
                f"training_step raised after {step_count} of {len(self._trainer.optimizers)} "
                "optimizers had applied its batch, so a checkpoint would lose or repeat those "
                "rows. Resume from the previous checkpoint"
            )

    def _stop_training(self) -> None:
        loop = self._trainer.fit_loop
        # Below these limits, Lightning would ignore the request and run empty epochs.
        self._trainer.should_stop, loop.min_epochs, loop.epoch_loop.min_steps = True, 0, None

    def _fetch_batch(self) -> Batch | None:
        if len(self._unstarted) >= _MAX_UNSTARTED_BATCH_COUNT:
            raise ConfigurationError(_UNOBSERVED_BATCH_MESSAGE)
        if batch := next(self._loader, None):
            self._unstarted.append(batch)
        return batch

    def _update_applied_batch(self) -> None:
        """Accumulated gradients are in no checkpoint, so only an optimizer step applies a batch."""
        if self._has_stepped or self._trainer.global_step != self._applied_global_step:
            self._applied, self._applied_global_step = self._started, self._trainer.global_step
            self._applied_batch_count, self._has_stepped = self._batch_progress.total.ready, False
            self._position_after_applied = self._position_after_started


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
        self._progress: _TrainingProgress | None = None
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
            writer = CheckpointWriter(self.trainer, loader, type(self).__qualname__)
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
                    self._request.restart_loop = partial(_resume_fit_loop, self.trainer, position)
            if list_monitors(self.trainer) and not self._request.is_setting_up:
                self._plateau = PlateauSchedule(
                    self.trainer, self._state.get("plateau") if self._state else None
                )
                self._training_cleanup.enter_context(self._plateau.intercept_calls())
            self._progress = _TrainingProgress(loader, self.trainer, position)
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
        is_forgotten = self._state and self._state["global_step"] and not trainer.global_step
        if is_forgotten and request.is_explicit and request.path:  # By the learning rate finder.
            _restore_checkpoint(trainer, request.path, request.weights_only)
            return
        find_file = partial(find_checkpoint_file, trainer, error.loadable_ids, error.model_path)
        if (path := run_in_first_process(find_file)) is None:
            raise error
        is_automatic = not request.is_explicit and (request.asks_for_last or trainer.ckpt_path)
        if isinstance(error, DiscardedModelError) or not is_automatic:
            raise type(error)(f"pass ckpt_path={path!r} to Trainer.fit: {error}") from None
        _restore_checkpoint(trainer, path, request.weights_only)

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


def _restore_checkpoint(trainer: Trainer, path: Any, weights_only: bool | None) -> None:
    """Restore after `on_fit_start`, in which a finetuning callback adds its parameter groups."""
    connector = trainer._checkpoint_connector
    connector._restore_modules_and_callbacks(path, weights_only)
    for callback in cast(Any, trainer).callbacks:
        if isinstance(callback, BaseFinetuning):
            BaseFinetuning.on_fit_start(callback, trainer, trainer.lightning_module)
    connector.restore_training_state()
    connector.resume_end()


def _resume_fit_loop(trainer: Trainer, position: Position) -> None:
    """Update and apply weight averages in place of the hooks that Lightning omits.

    Those are `on_train_epoch_end` after a save at an epoch's or the job's last batch, and
    `on_train_end` of a finished job.
    """
    epochs: Any = trainer.fit_loop.epoch_progress.current
    is_ended = position[0] >= epochs.started or 0 <= trainer.max_steps <= trainer.global_step
    for callback in cast(Any, trainer).callbacks:
        if isinstance(callback, WeightAveraging) and epochs.processed < epochs.started and is_ended:
            callback.on_train_epoch_end(trainer, trainer.lightning_module)
    restart_fit_loop(trainer, position)
    last_epoch = position[0] - (position[1] == 0)
    for callback in cast(Any, trainer).callbacks:
        if isinstance(callback, WeightAveraging) and trainer.fit_loop.done:
            callback.on_train_end(trainer, trainer.lightning_module)
        elif (
            isinstance(callback, StochasticWeightAveraging)
            and callback._average_model is not None
            and callback._init_n_averaged  # Otherwise the checkpoint has no average.
            and (trainer.max_epochs == -1 or last_epoch == callback.swa_end)
            and trainer.fit_loop.done
        ):
            callback.transfer_weights(callback._average_model, trainer.lightning_module)


def _initialize_callbacks(trainer: Trainer) -> None:
    """A resume within an epoch omits `on_train_epoch_start`, in which these apply their state."""
    for callback in cast(Any, trainer).callbacks:
        if isinstance(callback, GradientAccumulationScheduler) or (
            isinstance(callback, StochasticWeightAveraging)
            and callback.swa_start <= trainer.current_epoch <= callback.swa_end
        ):
            callback.on_train_epoch_start(trainer, trainer.lightning_module)


def _check_fragment_support(trainer: Trainer, loader: Loader) -> None:
    """Raise if a model of transformers would get a `PackedCollator`'s fragments and join them.

    The inputs of other models are unknown, and a sharded one runs only within its root module.
    """
    strategy, length = trainer.strategy, get_sequence_length(loader)
    is_replicated = isinstance(strategy, DDPStrategy | SingleDeviceStrategy) and not (
        isinstance(strategy, DeepSpeedStrategy) and strategy.zero_stage_3
    )
    has_collator = loader._resources.batch_format.shift_labels is not None
    if not (length and has_fragments(loader) and has_collator and is_replicated):
        return
    if model := find_language_model(trainer.lightning_module):
        with trainer.precision_plugin.forward_context():
            check_fragment_boundaries(
                model, length, partial(move_data_to_device, device=strategy.root_device)
            )


def _check_batch_norm_epoch(trainer: Trainer, is_final_batch: bool) -> None:
    """Raise if averaged weights would keep the BatchNorm statistics of the unaveraged ones."""
    for callback in cast(Any, trainer).callbacks:
        if not isinstance(callback, StochasticWeightAveraging) or trainer.max_epochs == -1:
            continue
        is_unsized = trainer.max_steps == -1 and not isinstance(trainer.num_training_batches, int)
        ends_early = is_final_batch and trainer.current_epoch == callback.swa_end
        if callback._model_contains_batch_norm and (is_unsized or ends_early):
            raise ConfigurationError(
                "StochasticWeightAveraging updates the BatchNorm statistics in a further epoch of "
                "known length. Set limit_train_batches to the steps of an epoch, and the loader's "
                f"epoch_count to at least {trainer.max_epochs}"
            )


def _defer_requeue_signal(loader: Loader, trainer: Trainer) -> Callable[[], object] | None:
    """Make Slurm's requeue signal request a stop, and return Lightning's handler of that signal.

    The handler saves a checkpoint. Run by the signal, it could do so within an optimizer step, or
    at a different step on each rank.
    """
    environment = trainer._accelerator_connector.cluster_environment
    if not isinstance(environment, SLURMEnvironment) or not environment.auto_requeue:
        return None
    number = cast(signal.Signals, environment.requeue_signal)
    handler = signal.getsignal(number)
    if not isinstance(handler, _HandlersCompose):  # Lightning keeps a handler of the user's.
        return None
    signal.signal(number, lambda *_: loader.request_stop())  # `Trainer.fit` restores the original.
    return partial(handler, number, sys._getframe())
