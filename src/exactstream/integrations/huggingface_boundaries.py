"""Checks that a Hugging Face model applies the document boundaries of `PackedCollator`."""

from collections.abc import Callable
from typing import Any

import numpy as np
import torch

from exactstream.errors import ConfigurationError
from exactstream.order.packing import PackedSequence
from exactstream.packed_collator import PackedCollator

_MAX_DOCUMENT_LENGTH = 8
# Allows for rounding, which in a mixture of experts depends on the batch's other tokens. See
# journal/trainer-inputs.md.
_MAX_DEPENDENCE_RATIO = 0.1


def check_document_boundaries(
    model: torch.nn.Module, shape: torch.Size, prepare_inputs: Callable[[Any], Any]
) -> None:
    """Raise `ConfigurationError` if the logits of a document depend on the document before it.

    Every process calls this before the first step. It runs four forward passes without gradients,
    on synthetic `input_ids` of `shape`.
    """
    if not (length := min(_MAX_DOCUMENT_LENGTH, shape[1] // 2)):
        return

    def compute_logits(first_token_id: int, boundaries: list[int]) -> Any:
        token_ids, zeros = 10 + np.arange(shape[1], dtype=np.int32) % 7, [0] * len(boundaries[1:])
        token_ids[:length] = first_token_id
        sequences = [PackedSequence(token_ids, boundaries, zeros, zeros, 0)] * shape[0]
        outputs = model(**prepare_inputs(PackedCollator(shift_labels=False)(sequences)))
        return outputs["logits"][0, length : 2 * length].to(torch.float32, copy=True)

    def measure_dependence(*boundaries: int) -> float:
        """Return how much the logits after `length` change with the tokens before it."""
        return float((compute_logits(8, [*boundaries]) - compute_logits(9, [*boundaries])).norm())

    training_modes = {module: module.training for module in model.modules()}
    model.eval()
    with torch.no_grad():
        separate, joined = measure_dependence(0, length, shape[1]), measure_dependence(0, shape[1])
    for module, is_training in training_modes.items():
        module.training = is_training
    if separate > _MAX_DEPENDENCE_RATIO * joined:
        raise ConfigurationError(
            "the model ignores the boundaries of packed documents: replacing a document changes "
            f"the logits of the next by {separate:.3g} with a boundary, and by {joined:.3g} "
            "without one. Train without packing, or pass allow_cross_document_attention=True"
        )
