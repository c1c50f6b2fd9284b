"""Sets Lightning's batch and epoch counters to the batch at which the loader resumes.

Lightning infers its position from the hook that saved the checkpoint, and from the length of the
data, which a loader lacks. A wrong count shifts the accumulation, and ends `max_epochs` early.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from lightning.pytorch import Trainer

from exactstream.integrations.trainers.attributes import override_attribute
from exactstream.integrations.trainers.trainer_state import SavedState

Position = tuple[int, int]  # Lightning's `current_epoch` and `batch_idx` of a batch.


def rewind_batch_progress(trainer: Trainer, state: SavedState) -> Position:
    """Uncount the batches that the loader repeats, and return the position of its next batch."""
    progress: Any = trainer.fit_loop.epoch_loop.batch_progress
    has_declined_batch = progress.total.started < progress.total.processed
    if (applied_count := state.get("batch_count")) is not None:
        excess_count = progress.total.processed - applied_count
    elif progress.is_last_batch:  # Checkpoints before format 4 lack the count.
        excess_count = 0
    else:
        excess_count = progress.current.processed % trainer.accumulate_grad_batches
    if excess_count or progress.total.ready != progress.total.processed:
        progress.is_last_batch &= excess_count < 0
        for counts in (progress.total, progress.current):
            _set_counts(counts, max(0, counts.processed - excess_count))
    epochs: Any = trainer.fit_loop.epoch_progress.current
    # If `on_train_batch_start` has ended an epoch, its schedulers have stepped.
    if "next_position" in state and not has_declined_batch:
        epoch, batch_index = state["next_position"]
        if epochs.processed - 1 <= epoch <= epochs.started:  # Unless the user has reset them.
            return epoch, batch_index
    return get_next_position(trainer)


def get_next_position(trainer: Trainer) -> Position:
    """Return the position after the batch that Lightning has counted last."""
    epochs: Any = trainer.fit_loop.epoch_progress.current
    progress = trainer.fit_loop.epoch_loop.batch_progress
    if epochs.started <= epochs.processed:
        return epochs.processed, 0
    if progress.is_last_batch:
        return epochs.processed + 1, 0
    return epochs.processed, progress.current.ready


def restart_fit_loop(trainer: Trainer, position: Position) -> None:
    """Make the fit loop continue at `position`. Call this after its `setup_data`."""
    (epoch, batch_index), loop = position, trainer.fit_loop
    epochs: Any = loop.epoch_progress
    progress: Any = loop.epoch_loop.batch_progress
    is_batch_complete = progress.total.completed == progress.total.processed
    if epoch == epochs.current.started > epochs.current.processed and is_batch_complete:
        fetcher: Any = loop._data_fetcher
        if loop.restarting and loop.epoch_loop._should_check_val_fx(fetcher):
            return  # Lightning finishes the validation, and then the previous epoch.
    is_started = batch_index > 0 or epochs.current.started > epoch
    if not (is_started and progress.current.processed == batch_index):
        loop.epoch_loop._batches_that_stepped += not is_batch_complete  # The loggers' step.
        _set_counts(progress.total, progress.total.processed)
        _set_counts(progress.current, batch_index)
    progress.is_last_batch = False
    for counts in (epochs.total, epochs.current):
        _set_counts(counts, epoch)
        counts.ready = counts.started = epoch + is_started
    # The property of the fit loop ignores False if `max_steps` is set.
    loop._restarting = loop.epoch_loop.restarting = is_started


@contextmanager
def align_deepspeed_steps(trainer: Trainer) -> Iterator[None]:
    """Make DeepSpeed step when `global_step` advances, and both do so at an epoch's last batch.

    Lightning counts the accumulated batches from the start of the epoch, and DeepSpeed from that
    of the run. A checkpoint would record batches whose gradients are only in DeepSpeed's buffer.
    """
    loop = trainer.fit_loop.epoch_loop
    run_batch = loop.automatic_optimization.run

    def should_accumulate() -> bool:
        return not (loop._accumulated_batches_reached() or loop._num_ready_batches_reached())

    def run_aligned_batch(*args: Any, **kwargs: Any) -> Any:
        engine: Any = trainer.model
        engine.set_gradient_accumulation_boundary(not should_accumulate())
        return run_batch(*args, **kwargs)

    with (
        override_attribute(loop, "_should_accumulate", should_accumulate),
        override_attribute(loop.automatic_optimization, "run", run_aligned_batch),
    ):
        yield


def _set_counts(counts: Any, count: int) -> None:
    counts.ready = counts.started = counts.processed = counts.completed = count
