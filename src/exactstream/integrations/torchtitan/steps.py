"""Fits the loader's steps to the optimizer steps of torchtitan's `Trainer`."""

from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any

from torchtitan.models.common.attention import InnerAttention

from exactstream.errors import ConfigurationError
from exactstream.integrations.trainers.fixed_microbatches import MicrobatchReader, get_packing
from exactstream.integrations.trainers.trainer_state import has_fragments
from exactstream.loader import Loader
from exactstream.order.packing.sequences import PackedSequence


class TorchtitanSteps:
    """Queues microbatches. With a trainer, it reads those of each optimizer step beforehand.

    Attributes:
        microbatches: Those that the trainer has not read, each with whether any rank has a row.
    """

    def __init__(self, loader: Loader, reader: MicrobatchReader) -> None:
        self.microbatches: deque[tuple[list[PackedSequence], bool]] = deque()
        self._loader = loader
        self._reader = reader
        self._trainer: Any = None

    def connect_trainer(self, trainer: Any, resume_loader: Callable[[], None]) -> None:
        """Wrap `trainer.train_step`. Raise `ConfigurationError` if it cannot take the fragments."""
        if self._trainer is not trainer:
            if has_fragments(self._loader):
                check_fragment_support(trainer)
            self._trainer = trainer
            trainer.train_step = partial(self._train_step, trainer.train_step, resume_loader)

    def pop_microbatch(self) -> list[PackedSequence] | None:
        """Return None at the end of the data."""
        return self.microbatches.popleft()[0] if self.microbatches or self._read_step() else None

    def _read_step(self) -> bool:
        microbatches = self._reader.read_microbatches()
        used_count = len(microbatches) - self._reader.padding_count
        self.microbatches.extend((rows, i < used_count) for i, rows in enumerate(microbatches))
        return bool(microbatches)

    def _train_step(
        self, train_step: Callable[[Any], None], resume_loader: Callable[[], None], iterator: Any
    ) -> None:
        resume_loader()
        trainer, has_data = self._trainer, True
        group_size = trainer.num_pp_microbatches
        if is_loader_step := self._check_step_size():
            has_data = self._read_step()
            trainer.gradient_accumulation_steps = -(-len(self.microbatches) // group_size) or 1
        count = trainer.gradient_accumulation_steps * group_size
        while has_data and len(self.microbatches) < count and not is_loader_step:
            has_data = self._read_step()
        step = [self.microbatches.popleft() for _ in range(min(count, len(self.microbatches)))]
        if any(has_rows for _, has_rows in step):
            # torchtitan would cancel an incomplete step, whose rows the loader has delivered.
            step += [(self._reader.create_padding_microbatch(), False)] * (count - len(step))
            self.microbatches.extendleft(reversed(step))
        elif has_data:
            # Padding alone has no finite loss. The step still counts, so that later saves stay at
            # the ends of the loader's steps.
            trainer.engine.optim.lr_schedulers.step()
            trainer.engine.num_completed_steps += 1
            return
        train_step(iterator)

    def _check_step_size(self) -> bool:
        """Return whether the trainer's next step is the loader's, or else has a size of its own."""
        loader, token_count = self._loader, self._trainer.config.training.num_tokens_per_train_step
        batch_size = loader.global_batch_size
        if token_count < 0 or token_count == batch_size * get_packing(loader).sequence_length:
            return not self.microbatches
        if has_fragments(loader) or loader._resources.pipeline.job.is_elastic:
            raise ConfigurationError(
                f"training.num_tokens_per_train_step={token_count} differs from the loader's "
                f"{batch_size} sequences. With ElasticBatchSize or unit='fragment', leave it at -1"
            )
        return False


def check_fragment_support(trainer: Any) -> None:
    config = trainer.config
    for name, attention, _, _ in config.model.traverse(InnerAttention.Config):
        build_metadata = type(attention).build_attention_metadata
        is_decoder_layer = name.startswith("layers.")  # A vision encoder sees no fragments.
        if is_decoder_layer and build_metadata is InnerAttention.Config.build_attention_metadata:
            raise ConfigurationError(
                f"unit='fragment' needs attention within documents, but {name} builds no attention "
                "metadata. Use flex or varlen attention, or BalanceOptions(unit=None)"
            )
    if (
        trainer.engine._forward_backward_accelerator_graph_enabled
        and not config.training.accelerator_graph_per_microbatch_group
    ):
        raise ConfigurationError(
            "with unit='fragment' the number of microbatches varies, but the trainer captures a "
            "whole step in one graph. Set training.accelerator_graph_per_microbatch_group or "
            "training.disable_accelerator_graphs, or use BalanceOptions(unit=None)"
        )
