"""Selects one context-parallel rank's tokens of a collated batch."""

import math
from dataclasses import dataclass
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from exactstream.errors import ConfigurationError
from exactstream.order.packing.token_fields import IGNORED_LABEL, LABELS_FIELD
from exactstream.order.ragged import expand_ranges
from exactstream.order.shuffle import IntArray, compute_offsets
from exactstream.validation import check_integer

_LAYOUTS = ("contiguous", "head_tail", "document_head_tail")


@dataclass(frozen=True)
class ContextParallelOptions:
    """The part of each batch that `PackedCollator` returns. The group's ranks are replicas.

    Attributes:
        rank: This process's rank in its context-parallel group.
        size: The number of ranks in that group.
        layout: "contiguous" gives chunk `rank` of `size` chunks of each sequence, as in Ulysses.
            "head_tail" gives the chunks `rank` and `2 * size - 1 - rank` of `2 * size`, as PyTorch,
            torchtitan and Megatron do to balance causal attention. "document_head_tail" pads each
            document to a multiple of `2 * size` and divides it like that, as in Megatron's THD
            format. Its batch is flat, and also has `cu_seqlens_padded` and `max_seqlen`.

    Raises:
        ConfigurationError: A value has the wrong type or is out of range.

    Example:
        ContextParallelOptions(mesh["context"].get_local_rank(), mesh["context"].size())
    """

    rank: int
    size: int
    layout: Literal["contiguous", "head_tail", "document_head_tail"] = "head_tail"

    def __post_init__(self) -> None:
        check_integer("rank", self.rank, 0, check_integer("size", self.size, 1) - 1)
        if self.layout not in _LAYOUTS:
            raise ConfigurationError(f"layout must be one of {_LAYOUTS}, got {self.layout!r}")

    @property
    def chunk_count(self) -> int:
        return self.size if self.layout == "contiguous" else 2 * self.size

    @property
    def divides_documents(self) -> bool:
        return self.layout == "document_head_tail"


def select_sequence_chunks(
    arrays: dict[str, NDArray[Any]], options: ContextParallelOptions
) -> dict[str, NDArray[Any]]:
    """Return the rank's columns of `arrays`, which have a row for each sequence."""
    if (length := arrays["input_ids"].shape[1]) % options.chunk_count:
        raise ConfigurationError(
            f"layout={options.layout!r} with size={options.size} needs a sequence_length that is a "
            f"multiple of {options.chunk_count}, got {length}. Change it, or pass flatten=True"
        )
    _, indices = _list_rank_tokens(np.array([length]), options)
    return {name: array.take(indices, axis=1) for name, array in arrays.items()}


def select_document_chunks(
    arrays: dict[str, NDArray[Any]],
    offsets: IntArray,
    options: ContextParallelOptions,
    pad_to_multiple_of: int,
) -> tuple[dict[str, NDArray[Any]], IntArray]:
    """Return the rank's tokens of the flat `arrays`, and the documents' offsets with padding."""
    lengths = np.diff(offsets)
    padded_lengths = lengths + -lengths % options.chunk_count
    padded_lengths[-1] += -padded_lengths.sum() % math.lcm(pad_to_multiple_of, options.chunk_count)
    documents, positions = _list_rank_tokens(padded_lengths, options)
    is_padding = positions >= lengths[documents]
    indices = np.where(is_padding, 0, offsets[documents] + positions)
    selected = {name: array.take(indices, axis=1) for name, array in arrays.items()}
    for name, array in selected.items():
        array[0, is_padding] = IGNORED_LABEL * (name == LABELS_FIELD)
    return selected, compute_offsets(padded_lengths)


def _list_rank_tokens(
    lengths: IntArray, options: ContextParallelOptions
) -> tuple[IntArray, IntArray]:
    """Return the index in `lengths` of each token that the rank gets, and its position there."""
    chunks = [options.rank]
    if options.layout != "contiguous":
        chunks.append(options.chunk_count - 1 - options.rank)
    sizes = lengths // options.chunk_count
    positions = expand_ranges(np.outer(sizes, chunks).ravel(), sizes.repeat(len(chunks)))
    return np.arange(len(lengths)).repeat(sizes * len(chunks)), positions
