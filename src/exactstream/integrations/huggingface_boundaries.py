"""Checks that a Hugging Face model applies the document boundaries of `PackedCollator`."""

import sys
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from typing import Any

import numpy as np
import torch

from exactstream.errors import ConfigurationError
from exactstream.order.packing.sequences import PackedSequence
from exactstream.packed_collator import PackedCollator

_MAX_DOCUMENT_LENGTH = 8
# Allows for rounding, which in a mixture of experts depends on the batch's other tokens. See
# journal/trainer-inputs.md.
_MAX_DEPENDENCE_RATIO = 0.1
_PACKING_REMEDY = "Train without packing, or pass allow_cross_document_attention=True"
_FRAGMENT_REMEDY = (
    "With BalanceOptions(unit='fragment'), the loss would depend on the worker count. Use a model "
    "with variable-length attention, or unit='row'"
)


def find_language_model(module: torch.nn.Module) -> torch.nn.Module | None:
    """Return the outermost generative model of transformers. Others have an unknown signature."""
    if (generation := sys.modules.get("transformers.generation.utils")) is None:
        return None
    return next((m for m in module.modules() if isinstance(m, generation.GenerationMixin)), None)


def check_fragment_boundaries(
    model: torch.nn.Module, sequence_length: int, prepare_inputs: Callable[[Any], Any]
) -> None:
    """Like `check_document_boundaries`, for flat batches, whose shape differs between ranks."""
    shape = torch.Size([1, sequence_length])
    check_document_boundaries(model, shape, prepare_inputs, _FRAGMENT_REMEDY)


def check_document_boundaries(
    model: torch.nn.Module,
    shape: torch.Size,
    prepare_inputs: Callable[[Any], Any],
    remedy: str = _PACKING_REMEDY,
) -> None:
    """Raise `ConfigurationError` if the outputs for a document depend on the document before it.

    Every process calls this before the first step. It runs four forward passes without gradients,
    on synthetic `input_ids` of `shape`.
    """
    if not (length := min(_MAX_DOCUMENT_LENGTH, shape[1] // 2)):
        return

    def compute_outputs(first_token_id: int, boundaries: list[int]) -> dict[str, Any]:
        token_ids, zeros = 10 + np.arange(shape[1], dtype=np.int32) % 7, [0] * len(boundaries[1:])
        token_ids[:length] = first_token_id
        sequences = [PackedSequence(token_ids, boundaries, zeros, zeros, 0)] * shape[0]
        inputs = prepare_inputs(PackedCollator(shift_labels=False)(sequences))
        tensors: dict[str, torch.Tensor] = {}

        def record_output(name: str, module: Any, arguments: Any, output: Any) -> None:
            output = output[0] if isinstance(output, tuple) and output else output
            if type(output) is torch.Tensor and output.ndim == 3 and output.shape[:2] == shape:
                tensors[f"output of {name}"] = output[:1, : 2 * length].clone()

        with ExitStack() as hooks:
            # Mamba and linear attention mix tokens with a convolution before their recurrence.
            for name, module in model.named_modules():
                if any(isinstance(child, torch.nn.Conv1d) for child in module.children()):
                    hooks.enter_context(module.register_forward_hook(partial(record_output, name)))
                    break  # The first has the least rounding noise in its input.
            outputs = model(**inputs, output_hidden_states=True)
        tensors["logits"] = outputs["logits"]
        # In a new hybrid model, the attention layers hide a recurrent layer's effect on the logits.
        for state in (outputs.get("hidden_states") or ())[1:2]:
            if state.shape[:2] == shape:
                tensors["first layer's output"] = state
        return {
            name: tensor[0, length : 2 * length].to(torch.float32, copy=True)
            for name, tensor in tensors.items()
        }

    def measure_dependence(*boundaries: int) -> dict[str, float]:
        """Return how much each output after `length` changes with the tokens before it."""
        first, second = compute_outputs(8, [*boundaries]), compute_outputs(9, [*boundaries])
        return {name: float((first[name] - second[name]).norm()) for name in first}

    training_modes = {module: module.training for module in model.modules()}
    model.eval()
    with torch.no_grad():
        separate, joined = measure_dependence(0, length, shape[1]), measure_dependence(0, shape[1])
    for module, is_training in training_modes.items():
        module.training = is_training
    for name, change in separate.items():
        if change > _MAX_DEPENDENCE_RATIO * joined[name]:
            raise ConfigurationError(
                "the model ignores the boundaries of packed documents: replacing a document "
                f"changes the {name} of the next by {change:.3g} with a boundary, and by "
                f"{joined[name]:.3g} without one. {remedy}"
            )
