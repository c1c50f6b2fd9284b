"""Finds the last batch that Lightning's optimizer steps have applied, for its checkpoints."""

import sys
from collections import deque
from collections.abc import Iterator
from functools import partial
from typing import Any

from lightning.pytorch import Trainer
from lightning.pytorch.strategies import DDPStrategy, DeepSpeedStrategy, SingleDeviceStrategy
from lightning.pytorch.utilities import move_data_to_device

from exactstream.batch import Batch
from exactstream.errors import CheckpointError, ConfigurationError
from exactstream.integrations.huggingface_boundaries import (
    check_fragment_boundaries,
    find_language_model,
)
from exactstream.integrations.lightning.callbacks import (
    check_batch_norm_epoch,
    initialize_callbacks,
)
from exactstream.integrations.lightning.progress import Position, get_next_position
from exactstream.integrations.lightning.signals import defer_requeue_signal
from exactstream.integrations.trainers.trainer_state import (
    SavedState,
    get_sequence_length,
    has_fragments,
)
from exactstream.loader import Loader

_MAX_UNSTARTED_BATCH_COUNT = 2  # Lightning fetches the next batch before it starts the current one.
_UNOBSERVED_BATCH_MESSAGE = (
    "a batch did not pass through LoaderDataModule.transfer_batch_to_device, so checkpoints cannot "
    "record it. Pass the data module to Trainer.fit, call super() in an override of that method, "
    "and let training_step take `batch` instead of `dataloader_iter`"
)


class BatchTracker:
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
        self._requeue_job = defer_requeue_signal(loader, trainer)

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
            initialize_callbacks(self._trainer)
            _check_fragment_support(self._trainer, self._loader)
        self._started = batch
        if batch.is_last_in_epoch:
            # With `limit_train_batches`, Lightning would discard the gradients accumulated so far.
            self._batch_progress.is_last_batch = True
        epoch, batch_index = get_next_position(self._trainer)  # Lightning has yet to count `batch`.
        self._position_after_started = epoch, batch_index + (not self._batch_progress.is_last_batch)
        is_final = batch.is_last_in_epoch and not self._fetch_batch()
        if is_final or is_first:
            check_batch_norm_epoch(self._trainer, is_final)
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
