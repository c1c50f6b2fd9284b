"""Data iterators for Megatron Core's schedules."""

from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack
from functools import partial
from types import TracebackType
from typing import Any, Self

import torch
from megatron.core import parallel_state

from exactstream.batch import Batch
from exactstream.errors import ConfigurationError
from exactstream.integrations.megatron.samples import SampleOptions, collate_samples
from exactstream.integrations.pytorch import pin_results
from exactstream.integrations.trainers.fixed_microbatches import (
    Microbatches,
    MicrobatchReader,
    check_position,
    get_sample_length,
)
from exactstream.integrations.trainers.step_broadcast import StepBroadcast
from exactstream.integrations.trainers.trainer_state import has_fragments, resume_loader
from exactstream.loader import Loader
from exactstream.runtime.lifecycle import is_failure
from exactstream.runtime.state_dict import create_state_dict
from exactstream.validation import check_integer

__all__ = ["MegatronLoader", "MicrobatchIterator", "SampleOptions"]

_OPTIONS = "its state. In Megatron-LM, pass --load and --ckpt-step, and omit --finetune"


class MegatronLoader:
    """Feeds Megatron Core from a packing `Loader`. Use it in a `with` block.

    Every process creates one after `initialize_model_parallel`. Of each data-parallel rank, the
    process with tensor, pipeline and context rank 0 runs the `Loader`, because Megatron-LM saves
    the data state only there. It sends each step to the others, which need not read it.

    Args:
        create_loader: Passes its keyword arguments, `rank` and `world_size`, to `Loader`.
            `global_batch_size` sequences must be one optimizer step.
        microbatch_size: The samples of one forward pass. A sample is a sequence, or with
            `unit="fragment"` fragments that are padded to `max_microbatch_tokens`.
        state: The result of `state_dict` that was saved with the model, or None for a new model.
        allow_older_state: Whether `state` may precede the model that the job has last saved.
        masks_documents: Whether `position_ids` restart with each document, and the batches have
            `cu_seqlens` and `max_seqlen` for Transformer Engine's packed attention.
        sample_options: The other settings of Megatron's `GPTDataset`.

    Attributes:
        loader: The `Loader`, or None in a process that receives its steps.

    Raises:
        ConfigurationError: The loader has another position, does not pack, or has a `balance`
            that the batches cannot honor.
        CheckpointError: `state` is unknown or expired, a rollback discarded it, or it is None
            although the job has saved a model.
    """

    def __init__(
        self,
        create_loader: Callable[..., Loader],
        *,
        microbatch_size: int,
        state: Mapping[str, Any] | None,
        allow_older_state: bool = True,
        masks_documents: bool = False,
        sample_options: SampleOptions | None = None,
        _restore_models: Callable[[Loader], None] = lambda loader: None,
    ) -> None:
        check_integer("microbatch_size", microbatch_size, 1)
        options = sample_options or SampleOptions()
        self._collate = pin_results(
            partial(
                collate_samples,
                sample_count=microbatch_size,
                options=options,
                masks_documents=masks_documents,
            )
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
        self._reader: MicrobatchReader | None = None
        self._microbatch_size = microbatch_size
        self._saved_batch: Batch | None = None  # The last batch that `_state` covers.
        with ExitStack() as cleanup:
            if self.loader:
                check_position(cleanup.push(self.loader), position)
                length = get_sample_length(self.loader)
                self._reader = MicrobatchReader(self.loader, microbatch_size, length)
                if has_fragments(self.loader):
                    _check_fragment_support(options, masks_documents)
            resume_loader(
                self.loader,
                state,
                is_explicit=allow_older_state,
                option=_OPTIONS,
                restore_models=_restore_models,
            )
            cleanup.pop_all()
        self._state = create_state_dict(self.loader.resumed_checkpoint if self.loader else None)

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

    def state_dict(self, *, is_step_applied: bool = True) -> dict[str, Any] | None:
        """Commit a loader checkpoint. Every process with a `loader` calls this after the same step.

        Args:
            is_step_applied: False if no optimizer step has followed the last step that was read.

        Returns:
            The state, or None in a process without a `loader`. Process 0 always has one, and
            `dist_checkpointing.save` stores its copy.

        Raises:
            ConfigurationError: An iterator has read only a part of the current step.
        """
        if unread_count := max((entry.unread_count for entry in self._iterators), default=0):
            raise ConfigurationError(
                f"the trainer saves with {unread_count} microbatches of a step unread. The "
                "loader's global_batch_size must equal the trainer's"
            )
        if not (self.loader and self._reader):
            return None
        batch = self._reader.batch if is_step_applied else self._reader.previous_batch
        if batch is not self._saved_batch:
            self._state, self._saved_batch = self.loader.state_dict(after_batch=batch), batch
        return dict(self._state)

    def _read_step(self, step_count: int) -> Microbatches:
        if step_count < self._step_count:
            raise ConfigurationError(
                f"an iterator reads step {step_count} of this run, but another has reached step "
                f"{self._step_count}. Create all iterators before the first step"
            )
        if step_count > self._step_count:
            if self.loader and self._reader:
                _check_batch_size(self.loader, self._microbatch_size)
                self._step = self._reader.read_microbatches()
                self._broadcast.send_step(self._step)
            else:
                self._step = self._broadcast.receive_step(step_count)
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
        self.step_count = 0  # Of this run, including the current one.
        # Megatron-LM calls this at each checkpoint.
        self.save_state: Callable[[], dict[str, Any] | None] = source.state_dict
        self._source = source
        self._has_read_batch = False  # Of the current step.
        self._get_microbatch_count = get_microbatch_count

    @property
    def unread_count(self) -> int:
        """The microbatches that the current step has left, or 0 in a process that reads none."""
        return len(self.microbatches) if self._has_read_batch or self._source.loader else 0

    def start_step(self) -> int:
        """Return the schedule's `num_microbatches` for the next step, or 0 at the end of the data.

        It is equal in all processes, and each may call this, also one that reads no batches.

        Raises:
            ConfigurationError: The iterator has read only a part of the current step.
        """
        if self.unread_count:
            raise ConfigurationError(
                f"the trainer starts a step with {self.unread_count} microbatches of the last "
                "one unread. Pass the result of start_step as num_microbatches"
            )
        self.microbatches = list(self._source._read_step(self.step_count + 1))
        self.step_count += bool(self.microbatches)
        self._has_read_batch = False
        return len(self.microbatches)

    def __next__(self) -> dict[str, torch.Tensor]:
        if not self.microbatches:
            if not (step_size := self.start_step()):
                raise StopIteration
            if self._get_microbatch_count and (count := self._get_microbatch_count()) != step_size:
                raise ConfigurationError(
                    f"global_batch_size mismatch: the loader's step has {step_size} microbatches "
                    f"per rank, the trainer's has {count}"
                )
        self._has_read_batch = True
        batch: dict[str, torch.Tensor] = self._source._collate(self.microbatches.pop(0))
        return batch


def _check_batch_size(loader: Loader, microbatch_size: int) -> None:
    batch_size = loader.global_batch_size
    if batch_size % (loader.world_size * microbatch_size) and not has_fragments(loader):
        raise ConfigurationError(
            f"global_batch_size={batch_size} must be a multiple of the data-parallel size "
            f"({loader.world_size}) times the sequences of a microbatch ({microbatch_size}). For "
            f"any size, use ElasticBatchSize(target, multiple_of={microbatch_size})"
        )


def _check_fragment_support(options: SampleOptions, masks_documents: bool) -> None:
    """Neither the context nor the target of a token may depend on the adjacent fragments."""
    has_mask = options.create_attention_mask and options.reset_attention_mask
    if not (
        options.eod_mask_loss and (masks_documents or (has_mask and options.reset_position_ids))
    ):
        raise ConfigurationError(
            "unit='fragment' needs separate documents: eod_mask_loss, and either masks_documents "
            "or create_attention_mask, reset_attention_mask and reset_position_ids. In "
            "Megatron-LM, pass --eod-mask-loss and --dataloader-inter-document-masking. Otherwise "
            "use BalanceOptions(unit=None)"
        )
