"""Converts the data flags of Megatron-LM to `SampleOptions`, and refuses the unsupported ones."""

import logging
from collections.abc import Mapping
from typing import Any

from exactstream.errors import ConfigurationError
from exactstream.integrations.megatron.samples import SampleOptions

# By attribute of Megatron's arguments or dataset configuration: the flag and its replacement.
_UNSUPPORTED_FLAGS = {
    "fim_extra_tokens": ("--fim-data", "reorder the tokens in the transform"),
    "use_varlen_dataset": ("--use-varlen-dataset", "use PackingOptions(split_documents=False)"),
    "blend": ("--data-path or --data-args-path", "give create_loader a Source for each path"),
    "blend_per_split": ("--{train,valid,test}-data-path", "give each loader its own sources"),
    "mock_data": ("--mock-data", "use Megatron's own dataset provider"),
    "split": ("--split", "use Source(subset=...)"),
    "phase_transition_iterations": ("--phase-transition-iterations", "schedule Source.weight"),
    "sequence_packing_scheduler": ("--sequence-packing-scheduler", "use PackingOptions"),
    "allow_ambiguous_pad_tokens": ("--allow-ambiguous-pad-tokens", "return a loss_mask field"),
    "full_validation": ("--full-validation", "use --eval-iters"),
    "multiple_validation_sets": ("--multiple-validation-sets", "mix the sets in one loader"),
    "strict_dataloader_state_load": (
        "--strict-dataloader-state-load",
        "rely on DatasetProvider, which always raises if the state is missing",
    ),
}

logger = logging.getLogger(__name__)


def convert_flags(flags: Mapping[str, Any], data_config: Any) -> SampleOptions:
    """Return the options that give the samples of Megatron's own dataset.

    Args:
        flags: The attributes of Megatron's arguments, updated with those of `data_config.dataset`.
        data_config: The `data` section of Megatron's run configuration.

    Raises:
        ConfigurationError: A flag selects data or a data layout that the loader does not deliver.
    """
    if (loader_type := data_config.dataloader.dataloader_type) != "external":
        raise ConfigurationError(f"--dataloader-type must be external, got {loader_type!r}")
    for name, (flag, remedy) in _UNSUPPORTED_FLAGS.items():
        if flags.get(name):
            raise ConfigurationError(f"DatasetProvider cannot apply {flag}. Omit it, and {remedy}")
    if flags.get("sft") and (size := flags["context_parallel_size"]) > 1:
        raise ConfigurationError(
            f"--sft with --context-parallel-size={size} needs each document padded to a multiple "
            f"of {2 * size} tokens. Replace --sft with --dataloader-inter-document-masking"
        )
    has_mask = data_config.creates_attention_mask()
    if flags["reset_attention_mask"] and not (has_mask or data_config.has_cu_seqlens()):
        logger.warning(
            "As in GPTDataset, --reset-attention-mask has no effect with --no-create-attention-"
            "mask-in-dataloader. To separate documents, pass --dataloader-inter-document-masking"
        )
    eod_id, eos_id, pad_id = (_get_token_id(flags, name) for name in ("eod", "eos", "pad"))
    return SampleOptions(
        reset_position_ids=flags["reset_position_ids"],
        create_attention_mask=has_mask,
        reset_attention_mask=flags["reset_attention_mask"],
        eod_mask_loss=flags.get("eod_mask_loss", False),
        eod_token_id=eod_id,
        pad_token_id=None if pad_id in (eod_id, eos_id) else pad_id,
    )


def check_fragment_flags(flags: Mapping[str, Any], data_config: Any) -> None:
    """Raise `ConfigurationError` if the gradient would depend on which rank has which fragment."""
    remedy = None
    is_mask_applied = flags["transformer_impl"] == "local" and not flags["masked_softmax_fusion"]
    if not (data_config.has_cu_seqlens() or is_mask_applied):
        remedy = (
            "--dataloader-inter-document-masking. A dense mask applies only with "
            "--transformer-impl local and --no-masked-softmax-fusion"
        )
    elif not flags["calculate_per_token_loss"]:
        remedy = "--calculate-per-token-loss, because the microbatches' target counts differ"
    elif flags.get("cuda_graph_impl", "none") != "none":
        remedy = "--cuda-graph-impl none, because the number of microbatches varies"
    if remedy:
        raise ConfigurationError(
            f"unit='fragment' needs {remedy}. Otherwise use BalanceOptions(unit=None)"
        )


def _get_token_id(flags: Mapping[str, Any], name: str) -> int | None:
    try:
        return getattr(flags.get("tokenizer"), name, None)
    except NotImplementedError:
        return None
