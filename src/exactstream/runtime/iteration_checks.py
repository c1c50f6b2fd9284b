"""Refuses the ways of iterating over a loader that would lose or repeat rows without an error."""

import sys
import traceback
from collections.abc import Iterator
from typing import Self

from exactstream.batch import Batch
from exactstream.errors import ConfigurationError
from exactstream.runtime.launch.environment import count_data_loader_workers, find_group_position

_LIGHTNING_MESSAGE = (
    "Lightning reads one batch ahead, so its checkpoints of a plain Loader would skip that batch. "
    "Use exactstream.integrations.lightning.LoaderDataModule"
)
_UNSAFE_CALLERS = {
    "accelerate.data_loader": (
        "Accelerate reads ahead and shards a prepared DataLoader again, which would lose rows. "
        "Iterate over the Loader directly, without accelerator.prepare, or use "
        "exactstream.integrations.huggingface.LoaderTrainer"
    ),
    "lightning.pytorch.loops.fetchers": _LIGHTNING_MESSAGE,
    "pytorch_lightning.loops.fetchers": _LIGHTNING_MESSAGE,
}


def check_caller() -> None:
    """Raise if the caller is known to discard batches. Only the stack reveals that."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        module_name = frame.f_globals.get("__name__", "")
        if module_name.startswith("exactstream.integrations.lightning"):
            return
        if message := _UNSAFE_CALLERS.get(module_name):
            raise ConfigurationError(message)


def check_data_loader_worker(*, saves_checkpoints: bool) -> None:
    """Raise if this process is a `DataLoader` worker in which a loader would not be exact."""
    worker_count = count_data_loader_workers()
    if worker_count > 1 or (worker_count and saves_checkpoints):
        effect = "deliver the same rows" if worker_count > 1 else "checkpoint untrained batches"
        raise ConfigurationError(
            f"a Loader was created in a DataLoader with num_workers={worker_count}, where each "
            f"worker would {effect}. Iterate over the Loader in the training process, and use "
            "TransformOptions(process_count=...) for parallel transforms"
        )


def check_detected_world_size(world_size: int) -> bool:
    """Return whether a process group exists by now. Raise if it contradicts `world_size`."""
    if (position := find_group_position()) and position[1] != world_size:
        raise ConfigurationError(
            "the Loader was created before init_process_group or JAX's initialization and detected "
            f"world_size={world_size}, but the process group has {position[1]} ranks. Create the "
            "Loader after init_process_group or jax.distributed.initialize, or pass rank and "
            "world_size"
        )
    return position is not None


class PassTracker:
    """Refuses an epoch loop that expects an exhausted loader to start again.

    A pass is one result of `iter(loader)`. Two correct patterns also start a pass after the end.
    A loop may make one pass for each of `epoch_count` epochs. A reader of chunks may get one empty
    chunk after a chunk that is shorter than its predecessor.
    """

    def __init__(self, epoch_count: float | None) -> None:
        self._epoch_count = epoch_count
        self.reset()

    def reset(self) -> None:
        self.is_exhausted = False
        self.batch_count = 0  # Of the current pass.
        self._previous_batch_count = 0
        self._pass_count = 0
        self._empty_pass_count = 0

    def start_pass(self) -> None:
        self._pass_count += 1
        self._empty_pass_count += self.is_exhausted
        follows_short_chunk = 0 < self.batch_count < self._previous_batch_count
        is_within_epochs = self._pass_count - 1 < (self._epoch_count or 1)
        if self._empty_pass_count > int(follows_short_chunk) and not is_within_epochs:
            raise ConfigurationError(
                "the Loader has delivered its last batch, and iterating again does not restart "
                "it. For several epochs, set epoch_count (on each Source of a mixture) and use one "
                "loop, with batch.epoch and batch.is_last_in_epoch. For repeated validation, "
                "create a new Loader for each pass. To read in chunks, call iter(loader) once"
            )
        self._previous_batch_count, self.batch_count = self.batch_count, 0


class PassIterator:
    """The result of `iter(loader)`. It shares the loader's position."""

    def __init__(self, loader: Iterator[Batch], tracker: PassTracker) -> None:
        self._loader = loader
        self._tracker = tracker

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Batch:
        try:
            # A signal handler could run after the built-in `next`, and discard the batch.
            batch = self._loader.__next__()
        except StopIteration:
            self._tracker.is_exhausted = True
            raise
        self._tracker.batch_count += 1
        return batch
