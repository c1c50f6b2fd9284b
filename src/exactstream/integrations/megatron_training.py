"""A dataset provider for `pretrain` of Megatron-LM, which is not part of `megatron-core`."""

from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from typing import Any, Self

from megatron.core.num_microbatches_calculator import get_num_microbatches
from megatron.core.rerun_state_machine import RerunState, get_rerun_state_machine
from megatron.training import training
from megatron.training.global_vars import get_args, get_run_config
from torch import distributed

from exactstream.errors import ConfigurationError
from exactstream.integrations.megatron import MegatronLoader, MicrobatchIterator
from exactstream.integrations.megatron.batch_sizes import follow_batch_sizes
from exactstream.integrations.megatron.checkpoints import MegatronCheckpoints, restore_models
from exactstream.integrations.megatron.flags import check_fragment_flags, convert_flags
from exactstream.integrations.trainers.attributes import override_attribute
from exactstream.integrations.trainers.fixed_microbatches import get_sample_length
from exactstream.integrations.trainers.trainer_state import has_fragments, run_in_first_process
from exactstream.loader import Loader

# States of checkpoint format 2 lack this key. Their jobs mask the target after each row's end,
# whatever the flags.
_MASKS_ROW_ENDS_KEY = "always_masks_row_ends"


class DatasetProvider(ExitStack[bool | None]):
    """Replaces `train_valid_test_datasets_provider`. Call `pretrain` inside its `with` block.

    Megatron then stores the loader's state in each model checkpoint, and the loader resumes from
    the model that Megatron has loaded. Flags that change a sample,
    such as `--reset-position-ids` and `--eod-mask-loss`, apply as in `GPTDataset`.

    The order follows the loader's `seed`, not `--seed`. Steps that a rollback skips count towards
    the batch size schedule. With `--no-create-attention-mask-in-dataloader`, which is faster, only
    `--dataloader-inter-document-masking` separates documents. The validation loader starts anew in
    each run, and also serves the final test. `pretrain` raises `StopIteration` if the data ends
    before `--train-iters`. Start a fork with `--load`, and an older model with `--ckpt-step`.

    Args:
        create_loader: As for `MegatronLoader`.
        create_validation_loader: The same for validation, with `epoch_count=None` and without a
            `checkpoint_location`.

    Example:
        with DatasetProvider(create_loader) as provider:
            pretrain(config, provider, ModelType.encoder_or_decoder, forward_step)

    Raises:
        ConfigurationError: In `pretrain`, if a Megatron-LM option is unsupported, or the loaded
            model checkpoint has no loader state.
    """

    is_distributed = True  # Megatron calls the provider in every process.

    def __init__(
        self,
        create_loader: Callable[..., Loader],
        create_validation_loader: Callable[..., Loader] | None = None,
    ) -> None:
        super().__init__()
        self._create_loader = create_loader
        self._create_validation_loader = create_validation_loader
        self._checkpoints = MegatronCheckpoints()
        self._always_masks_row_ends = False

    def __enter__(self) -> Self:
        self.enter_context(self._checkpoints.intercept_calls())
        return self

    def __call__(
        self, sample_counts: object, vp_stage: int | None = None
    ) -> tuple[MicrobatchIterator, MicrobatchIterator | None, MicrobatchIterator | None]:
        """Return the iterators for training, validation and the final test, which is validation's.

        Raises:
            ConfigurationError: Megatron's arguments do not fit, or its checkpoint has no state.
        """
        config = get_run_config()
        self._check_arguments(config, vp_stage)
        # The attributes differ between versions and dataset classes. The dataset can be None.
        flags = vars(get_args()) | getattr(config.data.dataset, "__dict__", {})
        sample_options = convert_flags(flags, config.data)
        state = self._checkpoints.read_state()
        self._always_masks_row_ends = state is not None and state.pop(_MASKS_ROW_ENDS_KEY, True)
        if self._always_masks_row_ends and not sample_options.eod_mask_loss:
            sample_options = replace(
                sample_options, eod_mask_loss=True, eod_token_id=None, pad_token_id=None
            )

        def open_loader(create_loader: Callable[..., Loader], **arguments: Any) -> MegatronLoader:
            arguments["masks_documents"] = config.data.has_cu_seqlens()
            source = MegatronLoader(create_loader, sample_options=sample_options, **arguments)
            if loader := self.enter_context(source).loader:
                _check_sequence_length(loader, flags.get("sequence_length"))
                if has_fragments(loader):
                    check_fragment_flags(flags, config.data)
            return source

        size = config.train.micro_batch_size
        is_explicit = self._checkpoints.is_explicit
        source = open_loader(
            self._create_loader,
            microbatch_size=size,
            state=state,
            allow_older_state=is_explicit,
            _restore_models=restore_models,
        )
        iterator = source.create_iterator(get_num_microbatches)
        iterator.save_state = partial(self._save_state, source)
        self._checkpoints.start_run(source.loader, state, iterator.save_state)
        self.enter_context(follow_batch_sizes(source.loader, iterator))
        self._align_skipped_iterations(iterator)
        if self._create_validation_loader is None:
            return iterator, None, None
        size = config.validation.eval_micro_batch_size
        other = open_loader(self._create_validation_loader, microbatch_size=size, state=None)
        validation_iterator = other.create_iterator()
        return iterator, validation_iterator, validation_iterator

    def _check_arguments(self, config: Any, vp_stage: int | None) -> None:
        if not self._checkpoints.is_intercepting:
            raise ConfigurationError("call pretrain inside the DatasetProvider's `with` block")
        if config.validation.eval_iters and self._create_validation_loader is None:
            raise ConfigurationError(
                f"--eval-iters={config.validation.eval_iters} needs create_validation_loader"
            )
        if vp_stage is not None:
            raise ConfigurationError(
                "Megatron-LM cannot save a data loader's state with virtual pipeline stages. Turn "
                "them off, or use MegatronLoader in a Megatron Core loop"
            )

    def _save_state(self, source: MegatronLoader) -> dict[str, Any] | None:
        # After a suspect result, Megatron saves before the optimizer step, and repeats it later.
        is_applied = get_rerun_state_machine().state != RerunState.WILL_RERUN_FROM_CHECKPOINT
        state = source.state_dict(is_step_applied=is_applied)
        return state and state | {_MASKS_ROW_ENDS_KEY: self._always_masks_row_ends}

    def _align_skipped_iterations(self, iterator: MicrobatchIterator) -> None:
        """For `--iterations-to-skip`, a middle pipeline stage reads a step without earlier ones."""
        skip_step = training.dummy_train_step

        def skip_current_step(*args: Any, **kwargs: Any) -> None:
            distributed.barrier()  # No pipeline keeps the sender from running ahead.
            iterator.step_count = run_in_first_process(lambda: iterator.step_count)
            skip_step(*args, **kwargs)

        self.enter_context(override_attribute(training, "dummy_train_step", skip_current_step))


def _check_sequence_length(loader: Loader, expected_length: int | None) -> None:
    if expected_length not in (None, length := get_sample_length(loader)):
        name = "max_microbatch_tokens" if has_fragments(loader) else "sequence_length"
        raise ConfigurationError(
            f"{name} mismatch: the loader has {length}, --seq-length is {expected_length}"
        )
