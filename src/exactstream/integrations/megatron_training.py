"""A dataset provider for `pretrain` of Megatron-LM, which is not part of `megatron-core`."""

from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from typing import Any

import torch
from megatron.core.num_microbatches_calculator import get_num_microbatches
from megatron.training.checkpointing import get_checkpoint_tracker_filename
from megatron.training.global_vars import get_args, get_run_config, get_train_state

from exactstream.errors import ConfigurationError
from exactstream.integrations.fixed_microbatches import get_packing
from exactstream.integrations.megatron import MegatronLoader, MicrobatchIterator
from exactstream.integrations.megatron_flags import convert_flags
from exactstream.loader import Loader

# Megatron would take an iteration's directory with an `mp_rank_00` for its legacy format.
_STATE_DIRECTORY_NAME = "exactstream"
# The states of 503a2e6 lack this key. That release masked the target after each row's end, whatever
# the flags, and the jobs that it started keep those targets.
_MASKS_ROW_ENDS_KEY = "always_masks_row_ends"


class DatasetProvider(ExitStack[None]):
    """Replaces `train_valid_test_datasets_provider`. Call `pretrain` inside its `with` block.

    Megatron then stores the loader's state under `--save` before it marks a checkpoint as complete,
    and the loader resumes at the iteration that Megatron has loaded. Flags that change a sample,
    such as `--reset-position-ids` and `--eod-mask-loss`, apply as in `GPTDataset`.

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
        self._states: dict[str, dict[str, Any]] = {}  # By the text of Megatron's tracker file.
        self._always_masks_row_ends = False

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
        state = _read_state(_configure_state_directories(config), get_train_state().iteration)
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
            return source

        size = config.train.micro_batch_size
        source = open_loader(self._create_loader, microbatch_size=size, state=state)
        iterator = source.create_iterator(get_num_microbatches)
        iterator.save_state = lambda: self._save_state(source, config.checkpoint.save)
        if self._create_validation_loader is None:
            return iterator, None, None
        size = config.validation.eval_micro_batch_size
        other = open_loader(self._create_validation_loader, microbatch_size=size, state=None)
        validation_iterator = other.create_iterator()
        return iterator, validation_iterator, validation_iterator

    def _check_arguments(self, config: Any, vp_stage: int | None) -> None:
        if config.validation.eval_iters and self._create_validation_loader is None:
            raise ConfigurationError(
                f"--eval-iters={config.validation.eval_iters} needs create_validation_loader"
            )
        if vp_stage is not None:
            raise ConfigurationError(
                "Megatron-LM cannot save a data loader's state with virtual pipeline stages. Turn "
                "them off, or use MegatronLoader in a Megatron Core loop"
            )

    def _save_state(self, source: MegatronLoader, directory: str) -> dict[str, Any] | None:
        tracker_path = Path(get_checkpoint_tracker_filename(directory))
        if source.loader and source.loader.rank == 0 and tracker_path.exists():
            saved_state = self._states.get(tracker_path.read_text().strip())
            if saved_state:
                source.loader.mark_state_saved(saved_state)
        if state := source.state_dict():
            self._states[str(get_train_state().iteration)] = state
        return state and state | {_MASKS_ROW_ENDS_KEY: self._always_masks_row_ends}


def _check_sequence_length(loader: Loader, expected_length: int | None) -> None:
    if expected_length not in (None, length := get_packing(loader).sequence_length):
        raise ConfigurationError(
            f"sequence_length mismatch: the loader has {length}, --seq-length is {expected_length}"
        )


def _configure_state_directories(config: Any) -> Path:
    """Make Megatron save the loader's states, and return the directory to load a state from."""
    settings, checkpoint = config.data.dataloader, config.checkpoint
    default_directory = checkpoint.save and str(Path(checkpoint.save, _STATE_DIRECTORY_NAME))
    directory = getattr(settings, "dataloader_save", None) or default_directory
    # Megatron-LM 0.21 reads the arguments. Later versions read the configuration.
    get_args().dataloader_save = settings.dataloader_save = directory
    if directory == default_directory:
        directory = Path(checkpoint.load or "", _STATE_DIRECTORY_NAME)
    return Path(getattr(settings, "dataloader_load", None) or directory)


def _read_state(state_directory: Path, iteration: int) -> dict[str, Any] | None:
    if not iteration:
        return None
    pattern = f"iter_{iteration:07d}/*/train_dataloader_dprank000.pt"
    # The subdirectory's name depends on the pipeline size, so an earlier run may have left another.
    paths = sorted(state_directory.glob(pattern), key=lambda path: path.stat().st_mtime_ns)
    if not paths:
        raise ConfigurationError(
            f"Megatron resumes at iteration {iteration}, but {state_directory / pattern} does not "
            "exist. To start the data at step 0 with these weights, pass --finetune"
        )
    state: dict[str, Any] = torch.load(paths[-1], weights_only=True)["dataloader_state_dict"]
    return state
