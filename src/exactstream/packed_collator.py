"""Turns packed sequences into the inputs of a causal language model."""

from collections.abc import Sequence
from dataclasses import dataclass
from importlib import import_module
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from exactstream.errors import ConfigurationError
from exactstream.order.packing import PackedSequence
from exactstream.order.token_fields import IGNORED_LABEL, LABELS_FIELD
from exactstream.validation import check_type

# Hugging Face models ignore the document boundaries in `position_ids` if they get a mask.
_OMITTED_FIELDS = {LABELS_FIELD, "attention_mask"}


@dataclass(frozen=True, kw_only=True)
class PackedCollator:
    """A `collate` function for `PackedSequence` objects.

    A *segment* is the part of a row in one sequence, or a sequence's padding. The result is a dict:

    - `input_ids`: the tokens, as int64 of shape `(sequence_count, sequence_length)`.
    - `labels`: the transform's `labels` field, or else the tokens. Padding and the first token of
      each segment, which has no context, are never targets and give -100.
    - `position_ids`: each token's index in its segment.
    - `cu_seqlens`: the offset of each segment in the flattened batch and then its size, as int32.
    - Each other field of the transform except `attention_mask`, aligned with `input_ids`.

    Attributes:
        shift_labels: If True, `labels[i, t]` is the target of the logits at `t`, as in Megatron
            and torchtitan. If False, the model shifts the labels, as Hugging Face models do.
        return_tensors: "pt" for PyTorch tensors, or "np" for NumPy arrays.

    Example:
        The rows `[1, 2, 3]` and `[4, 5]` in a sequence of 6 tokens, with `shift_labels=True`, give
        `labels=[[2, 3, -100, 5, -100, -100]]`, `position_ids=[[0, 1, 2, 0, 1, 0]]` and
        `cu_seqlens=[0, 3, 5, 6]`.
    """

    shift_labels: bool
    return_tensors: Literal["pt", "np"] = "pt"

    def __post_init__(self) -> None:
        check_type("shift_labels", self.shift_labels, bool)
        if self.return_tensors not in ("pt", "np"):
            raise ConfigurationError(
                f"return_tensors must be 'pt' or 'np', got {self.return_tensors!r}"
            )

    def __call__(self, sequences: Sequence[PackedSequence]) -> dict[str, Any]:
        """Collate at least one sequence.

        Raises:
            ConfigurationError: An item is no `PackedSequence`, or lacks another one's field.
        """
        if not sequences or not all(isinstance(item, PackedSequence) for item in sequences):
            raise ConfigurationError(
                "PackedCollator needs one or more PackedSequence objects, got "
                f"{sorted({type(item).__name__ for item in sequences})}. Set Loader(packing=...), "
                "and use PackedSequence.create_padding for padding_row"
            )
        input_ids = np.array([sequence.token_ids for sequence in sequences], np.int64)
        labels = np.array([s.fields.get(LABELS_FIELD, s.token_ids) for s in sequences], np.int64)
        length, starts = input_ids.shape[1], []
        for index, sequence in enumerate(sequences):
            labels[index, length - sequence.padding_token_count :] = IGNORED_LABEL
            starts += [index * length + b for b in sequence.document_boundaries if b < length]
        labels.put(starts, IGNORED_LABEL)
        offsets = np.array([*starts, input_ids.size], np.int32)
        positions = np.arange(input_ids.size) - offsets[:-1].repeat(np.diff(offsets))
        arrays = _stack_fields(sequences) | {
            "input_ids": input_ids,
            "labels": np.roll(labels, -1) if self.shift_labels else labels,
            "position_ids": positions.reshape(input_ids.shape),
            "cu_seqlens": offsets,
        }
        if self.return_tensors == "np":
            return arrays
        return {name: import_module("torch").from_numpy(array) for name, array in arrays.items()}


def _stack_fields(sequences: Sequence[PackedSequence]) -> dict[str, NDArray[Any]]:
    examples = {name: values for s in sequences for name, values in s.fields.items()}
    arrays = {}
    for name in sorted(examples.keys() - _OMITTED_FIELDS):
        if row_ids := [s.row_ids[0] for s in sequences if s.row_ids and name not in s.fields]:
            raise ConfigurationError(
                f"row ID {row_ids[0]} lacks the field {name!r}, which other sequences of its batch "
                "have. Return that field from the transform of every source"
            )
        padding = np.zeros_like(examples[name])
        arrays[name] = np.stack([sequence.fields.get(name, padding) for sequence in sequences])
    return arrays
