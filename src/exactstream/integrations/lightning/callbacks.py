"""Makes up for the hooks of Lightning's own callbacks that a resume omits."""

from typing import Any, cast

from lightning.pytorch import Trainer
from lightning.pytorch.callbacks import (
    BaseFinetuning,
    GradientAccumulationScheduler,
    StochasticWeightAveraging,
    WeightAveraging,
)

from exactstream.errors import ConfigurationError
from exactstream.integrations.lightning.progress import Position, restart_fit_loop


def restore_checkpoint(trainer: Trainer, path: Any, weights_only: bool | None) -> None:
    """Restore after `on_fit_start`, in which a finetuning callback adds its parameter groups."""
    connector = trainer._checkpoint_connector
    connector._restore_modules_and_callbacks(path, weights_only)
    for callback in cast(Any, trainer).callbacks:
        if isinstance(callback, BaseFinetuning):
            BaseFinetuning.on_fit_start(callback, trainer, trainer.lightning_module)
    connector.restore_training_state()
    connector.resume_end()


def resume_fit_loop(trainer: Trainer, position: Position) -> None:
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


def initialize_callbacks(trainer: Trainer) -> None:
    """A resume within an epoch omits `on_train_epoch_start`, in which these apply their state."""
    for callback in cast(Any, trainer).callbacks:
        if isinstance(callback, GradientAccumulationScheduler) or (
            isinstance(callback, StochasticWeightAveraging)
            and callback.swa_start <= trainer.current_epoch <= callback.swa_end
        ):
            callback.on_train_epoch_start(trainer, trainer.lightning_module)


def check_batch_norm_epoch(trainer: Trainer, is_final_batch: bool) -> None:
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
