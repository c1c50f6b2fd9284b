"""Collates packed sequences to the tensors of Megatron's `GPTDataset`."""

from collections.abc import Iterable
from dataclasses import dataclass
from itertools import compress
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from exactstream.order.packing.sequences import PackedSequence
from exactstream.order.packing.token_fields import IGNORED_LABEL
from exactstream.packed_collator import (
    compute_positions,
    concatenate_payloads,
    concatenate_sequences,
    get_next_label,
)


@dataclass(frozen=True, kw_only=True)
class SampleOptions:
    """The settings of `GPTDatasetConfig` and its tokenizer that change a sample's tensors.

    Attributes:
        reset_position_ids: Whether `position_ids` restart with each document.
        create_attention_mask: Whether batches have a dense `attention_mask`.
        reset_attention_mask: Whether that mask also hides earlier documents.
        eod_mask_loss: Whether the last position of each document has no target.
        eod_token_id: A token that ends a document inside a row. A row's end always does.
        pad_token_id: A token of the rows that is no target, and is replaced by 0.
    """

    reset_position_ids: bool = False
    create_attention_mask: bool = False
    reset_attention_mask: bool = False
    eod_mask_loss: bool = True
    eod_token_id: int | None = None
    pad_token_id: int | None = None


def collate_samples(
    sequences: list[PackedSequence],
    sample_count: int,
    options: SampleOptions,
    masks_documents: bool,
) -> dict[str, torch.Tensor]:
    """Return the batch of a `GPTDataset`, without a target where a row and a sequence both end.

    The items of `sequences` fill `sample_count` samples in their order. `masks_documents` is the
    dataset's `inter_document_masking`, which separates rows whatever their tokens.
    """
    arrays, is_row_start = concatenate_sequences(sequences)
    arrays = {name: array.reshape(sample_count, -1) for name, array in arrays.items()}
    tokens, labels = arrays.pop("input_ids"), arrays["labels"]
    is_row_start, length = is_row_start.reshape(tokens.shape), tokens.shape[1]
    indices = np.arange(length)
    is_sequence_start = np.broadcast_to(indices == 0, tokens.shape)
    is_document_start = is_row_start | np.roll(tokens == options.eod_token_id, 1)
    starts = np.cumsum([0, *(len(sequence.token_ids) for sequence in sequences)])

    def shift_left(values: NDArray[Any], next_values: Iterable[Any]) -> NDArray[Any]:
        """Give each item's last position its entry of `next_values`."""
        values = np.roll(values, -1)
        values.flat[starts[1:] - 1] = list(next_values)
        return values

    for start, sequence in zip(starts, sequences, strict=False):
        # The token at which a row continues is the `next_token_id` of another sequence.
        continuations = compress(sequence.document_boundaries, sequence.token_offsets)
        labels.flat[[start + offset for offset in continuations]] = IGNORED_LABEL
    if options.eod_mask_loss:
        labels[is_row_start] = IGNORED_LABEL
    labels = shift_left(labels, map(get_next_label, sequences))
    is_target = (labels != IGNORED_LABEL) & (labels != options.pad_token_id)
    if options.eod_mask_loss:
        is_target &= tokens != options.eod_token_id
    weights = shift_left(
        arrays.get("loss_mask", np.ones(tokens.shape)).astype(np.float32),
        (sequence.next_fields.get("loss_mask", 1) for sequence in sequences),
    )
    is_position_start = is_document_start if options.reset_position_ids else is_sequence_start
    arrays |= {
        "tokens": tokens * (tokens != options.pad_token_id),
        "labels": labels * is_target,  # Megatron's cross entropy has no ignored label.
        "loss_mask": weights * is_target,
        "position_ids": compute_positions(is_row_start if masks_documents else is_position_start),
    }
    if masks_documents:
        offsets = np.full((sample_count, length + 1), length, np.int32)
        for row, segment_starts in zip(offsets, map(np.flatnonzero, is_row_start), strict=True):
            row[: len(segment_starts)] = segment_starts
        arrays |= {"cu_seqlens": offsets, "max_seqlen": np.diff(offsets).max(axis=1)}
    elif options.create_attention_mask:
        is_start = is_document_start if options.reset_attention_mask else is_sequence_start
        first_keys = (indices - compute_positions(is_start))[:, None, :, None]
        arrays["attention_mask"] = (indices < first_keys) | (indices > indices[:, None])
    arrays |= concatenate_payloads(sequences, arrays.keys())
    return {name: torch.from_numpy(array) for name, array in arrays.items()}
