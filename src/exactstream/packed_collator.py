"""Turns packed sequences into the inputs of a causal language model."""

import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from importlib import import_module
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from exactstream.context_parallel import (
    ContextParallelOptions,
    select_document_chunks,
    select_sequence_chunks,
)
from exactstream.errors import ConfigurationError
from exactstream.order.packing.sequences import PackedFragment, PackedSequence
from exactstream.order.packing.token_fields import IGNORED_LABEL, LABELS_FIELD, choose_dtype
from exactstream.validation import check_integer, check_type

# Hugging Face models ignore the document boundaries in `position_ids` if they get a mask.
_OMITTED_FIELDS = {LABELS_FIELD, "attention_mask"}


@dataclass(frozen=True, kw_only=True)
class PackedCollator:
    """A `collate` function for `PackedSequence` objects.

    A *segment* is the part of a row in one sequence, or a sequence's padding. The result is a dict:

    - `input_ids`: the tokens, as int64 of shape `(sequence_count, sequence_length)`.
    - `labels`: the transform's `labels` field, or else the tokens. Padding, tokens whose
      `loss_mask` field is 0, and the first token of each segment are no targets and give -100.
    - `position_ids`: each token's index in its segment.
    - Each other field of the transform except `attention_mask`, aligned with `input_ids`.
    - Each of `PackingOptions.payload_fields` that some row has: the rows' arrays in the order of
      `input_ids`, concatenated along their first axis. A scalar counts as one element.
    - With `shift_labels=True`, `cu_seqlens`: the offset of each segment in the flattened batch and
      then its size, as int32.
    - With `shift_labels=False`, the keyword arguments that make a Hugging Face model separate the
      segments: `cu_seq_lens_q`, `cu_seq_lens_k`, `seq_idx`, the integers `max_length_q` and
      `max_length_k`, and `use_cache=False`.

    Attributes:
        shift_labels: If True, `labels[i, t]` is the target of the logits at `t`, as in Megatron
            and torchtitan, and the last is `next_token_id`. If False, the model shifts the labels,
            as Hugging Face models do.
        flatten: Whether to concatenate the sequences to the shape `(1, token_count)`, which the
            variable-length kernels of linear attention require. The fragments of
            `BalanceOptions(unit="fragment")` are always concatenated.
        pad_to_multiple_of: A concatenated batch ends with the padding that makes its token count a
            multiple of this. With `max_microbatch_tokens`, that limit gives a fixed shape. The
            padding's segments are no longer than the longest item.
        return_tensors: "pt" for PyTorch tensors, or "np" for NumPy arrays.
        context_parallel: Limits the arrays that have a value per token to one rank's part. It needs
            `shift_labels=True`. `cu_seqlens` and the payloads still describe the whole batch.

    Example:
        The rows `[1, 2, 3]` and `[4, 5]` in a sequence of 6 tokens, with `shift_labels=True`, give
        `labels=[[2, 3, -100, 5, -100, -100]]`, `position_ids=[[0, 1, 2, 0, 1, 0]]` and
        `cu_seqlens=[0, 3, 5, 6]`.
    """

    shift_labels: bool
    # It is off because a dense attention mask, as in `sdpa`, then costs `sequence_count` times as
    # much. Turn it on for models with linear attention. See journal/trainer-inputs.md.
    flatten: bool = False
    pad_to_multiple_of: int = 1
    return_tensors: Literal["pt", "np"] = "pt"
    context_parallel: ContextParallelOptions | None = None

    def __post_init__(self) -> None:
        check_type("shift_labels", self.shift_labels, bool)
        check_type("flatten", self.flatten, bool)
        check_integer("pad_to_multiple_of", self.pad_to_multiple_of, 1)
        if self.context_parallel is not None:
            check_type("context_parallel", self.context_parallel, ContextParallelOptions)
            if not self.shift_labels:
                raise ConfigurationError(
                    "context_parallel needs shift_labels=True, because the target of a rank's "
                    "last token is on another rank"
                )
        if self.return_tensors not in ("pt", "np"):
            raise ConfigurationError(
                f"return_tensors must be 'pt' or 'np', got {self.return_tensors!r}"
            )

    def __call__(self, sequences: Sequence[PackedSequence]) -> dict[str, Any]:
        """Collate at least one sequence.

        Raises:
            ConfigurationError: An item is no `PackedSequence`, or lacks another one's field,
                or the arrays of a payload field differ beyond their first axis.
        """
        _check_sequences(sequences)
        lengths = [len(sequence.token_ids) for sequence in sequences]
        is_flat = self.flatten or any(type(sequence) is PackedFragment for sequence in sequences)
        multiple, parallel = self.pad_to_multiple_of, self.context_parallel
        if parallel:
            is_flat |= parallel.divides_documents  # That layout adds its own padding.
            multiple = 1 if parallel.divides_documents else math.lcm(multiple, parallel.chunk_count)
        if is_flat and (padding_count := -sum(lengths) % multiple):
            # A longer segment could exceed the model's positions, and its attention is quadratic.
            size = max(lengths)
            sizes = [min(size, count) for count in range(padding_count, 0, -size)]
            sequences = [*sequences, *map(PackedSequence.create_padding, sizes)]
            lengths += sizes
        arrays, is_start = concatenate_sequences(sequences)
        arrays["labels"][is_start] = IGNORED_LABEL
        if self.shift_labels:
            arrays["labels"] = np.roll(arrays["labels"], -1)
            arrays["labels"][np.cumsum(lengths) - 1] = list(map(get_next_label, sequences))
        shape = (1, -1) if is_flat else _get_stacked_shape(sequences)
        arrays = {name: array.reshape(shape) for name, array in arrays.items()}
        is_start = is_start.reshape(shape)
        arrays["position_ids"] = compute_positions(is_start)
        scalars = {}
        segment_offsets = _compute_segment_offsets(is_start)
        offsets = segment_offsets.astype(np.int32)
        if parallel and parallel.divides_documents:
            arrays, padded_offsets = select_document_chunks(
                arrays, segment_offsets, parallel, self.pad_to_multiple_of
            )
            arrays["cu_seqlens_padded"] = padded_offsets.astype(np.int32)
            scalars = {"max_seqlen": int(np.diff(padded_offsets).max())}
        elif parallel:
            arrays = select_sequence_chunks(arrays, parallel)
        if self.shift_labels:
            arrays["cu_seqlens"] = offsets
        else:
            arrays["cu_seq_lens_q"] = arrays["cu_seq_lens_k"] = offsets
            arrays["seq_idx"] = is_start.cumsum(dtype=np.int32).reshape(is_start.shape) - 1
            max_length = int(np.diff(offsets).max())
            # A model with a key-value cache ignores the boundaries in `position_ids`.
            scalars = {"max_length_q": max_length, "max_length_k": max_length, "use_cache": False}
        arrays |= concatenate_payloads(sequences, arrays.keys() | scalars.keys())
        convert = import_module("torch").from_numpy if self.return_tensors == "pt" else np.asarray
        return {name: convert(array) for name, array in arrays.items()} | scalars


def count_targets(sequence: PackedSequence) -> tuple[int, int]:
    """Count the labels other than -100 without `shift_labels`, and those that it adds."""
    *starts, stop = sequence.document_boundaries
    is_target = sequence.fields.get(LABELS_FIELD, sequence.token_ids)[:stop] != IGNORED_LABEL
    if "loss_mask" in sequence.fields:
        is_target &= sequence.fields["loss_mask"][:stop] != 0
    is_target[starts] = False
    return int(np.count_nonzero(is_target)), int(get_next_label(sequence) != IGNORED_LABEL)


def _get_stacked_shape(sequences: Sequence[PackedSequence]) -> tuple[int, int]:
    if len(lengths := {len(sequence.token_ids) for sequence in sequences}) > 1:
        raise ConfigurationError(
            f"a batch with a row for each sequence needs one length, got {sorted(lengths)}"
        )
    return len(sequences), lengths.pop()


def _check_sequences(sequences: Sequence[PackedSequence]) -> None:
    if not sequences or not all(isinstance(item, PackedSequence) for item in sequences):
        raise ConfigurationError(
            "PackedCollator needs one or more PackedSequence objects, got "
            f"{sorted({type(item).__name__ for item in sequences})}. Set Loader(packing=...), "
            "and use PackedSequence.create_padding for padding_row"
        )


def concatenate_sequences(
    sequences: Sequence[PackedSequence],
) -> tuple[dict[str, NDArray[Any]], NDArray[np.bool_]]:
    """Return the fields with `input_ids` and unshifted `labels`, and the mask of segment starts."""
    arrays = _concatenate_fields(sequences)
    token_ids = [sequence.token_ids for sequence in sequences]
    arrays["input_ids"] = np.concatenate(token_ids, dtype=np.int64, casting="unsafe")
    columns = [s.fields.get(LABELS_FIELD, s.token_ids) for s in sequences]
    for column in map(np.asarray, columns):
        if (
            column.dtype.kind == "f"
            and not (np.isfinite(column) & (column == column.round())).all()
        ):
            raise ConfigurationError(
                "PackedCollator needs integer labels, got fractions, NaN or infinity. Return such "
                f"values in a field with another name, and {IGNORED_LABEL} for an ignored label"
            )
    labels = np.concatenate(columns, dtype=np.int64, casting="unsafe")
    is_start, stop = np.zeros(len(labels), np.bool_), 0
    for sequence, length in zip(sequences, map(len, token_ids), strict=True):
        start, stop = stop, stop + length
        labels[stop - sequence.padding_token_count : stop] = IGNORED_LABEL
        is_start[[start + i for i in sequence.document_boundaries if i < length]] = True
    if "loss_mask" in arrays:
        labels[arrays["loss_mask"] == 0] = IGNORED_LABEL
    return arrays | {"labels": labels}, is_start


def get_next_label(sequence: PackedSequence) -> int:
    """Return the target of the sequence's last position, or -100."""
    if sequence.next_token_id is None or not sequence.next_fields.get("loss_mask", 1):
        return IGNORED_LABEL
    return int(sequence.next_fields.get(LABELS_FIELD, sequence.next_token_id))


def compute_positions(is_start: NDArray[np.bool_]) -> NDArray[np.int64]:
    """Return each token's index in its segment. `is_start` is True at each segment's first."""
    offsets = _compute_segment_offsets(is_start)
    positions = np.arange(is_start.size) - offsets[:-1].repeat(np.diff(offsets))
    return positions.reshape(is_start.shape)


def _compute_segment_offsets(is_start: NDArray[np.bool_]) -> NDArray[np.int64]:
    return np.flatnonzero(np.append(is_start, True))


def _concatenate_fields(sequences: Sequence[PackedSequence]) -> dict[str, NDArray[Any]]:
    examples = {name: values for s in sequences for name, values in s.fields.items()}
    arrays = {}
    for name in sorted(examples.keys() - _OMITTED_FIELDS):
        if row_ids := [s.row_ids[0] for s in sequences if s.row_ids and name not in s.fields]:
            raise ConfigurationError(
                f"row ID {row_ids[0]} lacks the field {name!r}, which other sequences of its batch "
                "have. Return that field from the transform of every source"
            )
        columns = [
            s.fields[name]
            if name in s.fields
            else np.zeros_like(examples[name], shape=len(s.token_ids))
            for s in sequences
        ]
        arrays[name] = np.concatenate(columns, dtype=choose_dtype(name, columns), casting="unsafe")
    return arrays


def concatenate_payloads(
    sequences: Sequence[PackedSequence], other_keys: Collection[str]
) -> dict[str, NDArray[Any]]:
    """Return the rows' payloads by field. None may have one of `other_keys`."""
    columns: dict[str, list[NDArray[Any]]] = {}
    for sequence in sequences:
        for row_id, payload in zip(sequence.row_ids, sequence.payloads, strict=False):
            for name, values in payload.items():
                (column := columns.setdefault(name, [])).append(np.atleast_1d(values))
                if column[-1].shape[1:] != column[0].shape[1:]:
                    raise ConfigurationError(
                        f"PackedCollator concatenates the payload field {name!r} along its first "
                        f"axis, but row ID {row_id} has shape {values.shape} and another row "
                        f"{column[0].shape}. Resize or flatten it in the transform"
                    )
    if names := sorted(columns.keys() & other_keys):
        raise ConfigurationError(f"payload_fields has {names}, which the collator itself returns")
    return {
        name: np.concatenate(column, dtype=choose_dtype(name, column), casting="unsafe")
        for name, column in sorted(columns.items())
    }
