"""Data iterators for Megatron Core's schedules."""

from collections.abc import Callable, Iterator, Mapping
from functools import partial
from types import TracebackType
from typing import Any, Self

import torch
from megatron.core import parallel_state

from exactstream.errors import ConfigurationError
from exactstream.integrations.fixed_microbatches import (
    Microbatches,
    check_position,
    has_checkpoint_location,
    read_microbatches,
)
from exactstream.integrations.megatron_samples import SampleOptions, collate_samples
from exactstream.integrations.pytorch import pin_results
from exactstream.integrations.step_broadcast import StepBroadcast
from exactstream.loader import Loader
from exactstream.runtime.lifecycle import is_failure
from exactstream.validation import check_integer

__all__ = ["MegatronLoader", "MicrobatchIterator", "SampleOptions"]


class MegatronLoader:
    """Feeds Megatron Core from a packing `Loader`. Use it in a `with` block.

    Every process creates one after `initialize_model_parallel`. Of each data-parallel rank, the
    process with tensor, pipeline and context rank 0 runs the `Loader`, because Megatron-LM saves
    the data state only there. It sends each step to the others, which need not read it.

    Args:
        create_loader: Passes its keyword arguments, `rank` and `world_size`, to `Loader`.
            `global_batch_size` sequences must be one optimizer step.
        microbatch_size: The sequences of one forward pass.
        state: The result of `state_dict` that was saved with the model, or None for a new model.
        masks_documents: Whether `position_ids` restart with each document, and the batches have
            `cu_seqlens` and `max_seqlen` for Transformer Engine's packed attention.
        sample_options: The other settings of Megatron's `GPTDataset`.

    Attributes:
        loader: The `Loader`, or None in a process that receives its steps.

    Raises:
        ConfigurationError: The loader has another position, does not pack, or its steps do not
            divide into equal microbatches on all ranks.
        CheckpointError: `state` is unknown or expired, or a rollback discarded it.
    """

    def __init__(
        self,
        create_loader: Callable[..., Loader],
        *,
        microbatch_size: int,
        state: Mapping[str, Any] | None,
        masks_documents: bool = False,
        sample_options: SampleOptions | None = None,
    ) -> None:
        self._microbatch_size = check_integer("microbatch_size", microbatch_size, 1)
        options = sample_options or SampleOptions()
        self._collate = pin_results(
            partial(collate_samples, options=options, masks_documents=masks_documents)
        )
        self._step: Microbatches = []
        self._step_count = 0
        self._iterators: list[MicrobatchIterator] = []
        rank = parallel_state.get_data_parallel_rank()
        position = {"rank": rank, "world_size": parallel_state.get_data_parallel_world_size()}
        is_sender = not (
            parallel_state.get_tensor_model_parallel_rank()
            or parallel_state.get_pipeline_model_parallel_rank()
            or parallel_state.get_context_parallel_rank()
        )
        self._broadcast = StepBroadcast(rank, is_sender=is_sender)
        self.loader = create_loader(**position) if is_sender else None
        if self.loader:
            check_position(self.loader, position)
            if state or has_checkpoint_location(self.loader):
                self.loader.load_state_dict(state)

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        if not is_failure(error):
            self._broadcast.close()
        if self.loader:
            self.loader.__exit__(error_type, error, traceback)

    def create_iterator(
        self, get_microbatch_count: Callable[[], int] | None = None
    ) -> "MicrobatchIterator":
        """Return a `data_iterator`. An interleaved schedule needs one for each model chunk.

        Args:
            get_microbatch_count: Returns the microbatches of the trainer's current step. The
                iterator raises `ConfigurationError` if the loader's step has another number.
        """
        self._iterators.append(MicrobatchIterator(self, get_microbatch_count))
        return self._iterators[-1]

    def state_dict(self) -> dict[str, Any] | None:
        """Commit a loader checkpoint. Every process with a `loader` calls this after the same step.

        Returns:
            The state, or None in a process without a `loader`. Process 0 always has one, and
            `dist_checkpointing.save` stores its copy.

        Raises:
            ConfigurationError: An iterator has read only a part of the current step.
        """
        if unread_count := max((len(entry.microbatches) for entry in self._iterators), default=0):
            raise ConfigurationError(
                f"the trainer saves with {unread_count} microbatches of a step unread. The "
                "loader's global_batch_size must equal the trainer's"
            )
        return self.loader.state_dict() if self.loader else None

    def _read_step(self, step_count: int) -> Microbatches:
        if step_count < self._step_count:
            raise ConfigurationError(
                f"an iterator reads step {step_count} of this run, but another has reached step "
                f"{self._step_count}. Create all iterators before the first step"
            )
        if step_count > self._step_count:
            if self.loader:
                self._step = read_microbatches(self.loader, self._microbatch_size)
                self._broadcast.send_step(self._step)
            else:
                self._step = self._broadcast.receive_step()
            self._step_count = step_count
        return self._step


class MicrobatchIterator(Iterator[dict[str, torch.Tensor]]):
    """Yields `tokens`, `labels`, `loss_mask` and `position_ids`.

    Each tensor has a row per sequence, like a batch of Megatron's own datasets. The transform's
    `labels` and `loss_mask` fields have one value per token, and both are shifted here.
    """

    def __init__(
        self, source: MegatronLoader, get_microbatch_count: Callable[[], int] | None
    ) -> None:
        self.microbatches: Microbatches = []  # The rest of the current step.
        self.save_state = source.state_dict  # Megatron-LM calls it at each checkpoint.
        self._source = source
        self._get_microbatch_count = get_microbatch_count
        self._step_count = 0

    def __next__(self) -> dict[str, torch.Tensor]:
        if not self.microbatches:
            step = self._source._read_step(self._step_count + 1)
            if not step:
                raise StopIteration
            if self._get_microbatch_count and (count := self._get_microbatch_count()) != len(step):
                raise ConfigurationError(
                    f"global_batch_size mismatch: the loader's step has {len(step)} microbatches "
                    f"per rank, the trainer's has {count}"
                )
            self.microbatches, self._step_count = list(step), self._step_count + 1
        batch: dict[str, torch.Tensor] = self._source._collate(self.microbatches.pop(0))
        return batch
