"""Fixed-length token sequences, and how they are built from parts of rows."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np

from exactstream.order.shuffle import IntArray, compute_offsets
from exactstream.order.state import PackingSettings
from exactstream.order.token_fields import IGNORED_LABEL, SequenceFields, build_fields
from exactstream.order.token_rows import TokenArray, TokenRows

_NO_TOKEN_ID = IGNORED_LABEL  # A token with this ID would be no target either.


@dataclass(slots=True, eq=False)
class PackedSequence:
    """One item of `batch.rows` when packing.

    `token_ids[document_boundaries[i]:document_boundaries[i + 1]]` comes from `row_ids[i]`, and
    includes the separator if the row ends there. `token_offsets[i]` tokens of that row were
    in earlier sequences. Padding follows the last boundary. If the transform returns a dict,
    `fields` has its other arrays, aligned with `token_ids`.

    If the last position's row continues, `next_token_id` is that position's target, and
    `next_fields` has that token's value in each field. Otherwise they are None and empty.
    """

    token_ids: TokenArray
    document_boundaries: list[int]
    row_ids: list[int]
    token_offsets: list[int]
    padding_token_count: int
    fields: SequenceFields = field(default_factory=dict)
    next_token_id: int | None = None
    next_fields: dict[str, Any] = field(default_factory=dict)

    @classmethod
    def create_padding(
        cls, sequence_length: int, padding_token_id: int = 0, fields: SequenceFields | None = None
    ) -> "PackedSequence":
        """Return a sequence without rows, such as the `padding_row` of a `MicrobatchCollator`."""
        token_ids = np.full(sequence_length, padding_token_id, np.int32)
        return cls(token_ids, [0], [], [], sequence_length, fields or {})

    @property
    def first_token_offset(self) -> int:
        """Equals `token_offsets[0]`. The others are 0, except in the last steps of an epoch."""
        return self.token_offsets[0]


@dataclass(slots=True, eq=False)
class PackedSequences:
    """Several sequences as three arrays. A *fragment* is the part of a row in one sequence.

    Attributes:
        token_ids: A row per sequence, with an extra column for `PackedSequence.next_token_id`.
        fragment_offsets: Each sequence's first row of `fragments`, followed by their number.
        fragments: The row ID, the offset in that row, the end in the sequence, the row's length,
            and its token checksum. That can be 0 if the fragment is the whole row.
        fields: Each sequence's other fields, with that column. It is empty if no row has any.
    """

    token_ids: TokenArray
    fragment_offsets: IntArray
    fragments: IntArray
    fields: Sequence[SequenceFields] = ()

    def __len__(self) -> int:
        return len(self.token_ids)

    def __getitem__(self, selection: slice) -> "PackedSequences":
        start, stop, _ = selection.indices(len(self))
        offsets = self.fragment_offsets[start : stop + 1]
        fragments = self.fragments[offsets[0] : offsets[-1]]
        fields = self.fields[start:stop]
        return PackedSequences(self.token_ids[start:stop], offsets - offsets[0], fragments, fields)

    def list_fields(self) -> Sequence[SequenceFields]:
        return self.fields or [{} for _ in range(len(self))]

    def list_sequences(self) -> list[PackedSequence]:
        """Return an object per sequence, whose `token_ids` is a view of the matrix."""
        row_ids, token_offsets, ends = self.fragments[:, :3].T.tolist()
        offsets, length = self.fragment_offsets.tolist(), self.token_ids.shape[1] - 1
        next_token_ids = self.token_ids[:, -1].tolist()
        sequences = [
            PackedSequence(
                token_ids,
                [0, *ends[start:stop]],
                row_ids[start:stop],
                token_offsets[start:stop],
                length - ends[stop - 1],
                next_token_id=None if next_token_id == _NO_TOKEN_ID else next_token_id,
            )
            for token_ids, next_token_id, start, stop in zip(
                self.token_ids[:, :-1], next_token_ids, offsets, offsets[1:], strict=False
            )
        ]
        for sequence, fields in zip(sequences, self.fields, strict=False):
            sequence.fields = {name: values[:-1] for name, values in fields.items()}
            if sequence.next_token_id is not None:
                sequence.next_fields = {name: values[-1] for name, values in fields.items()}
        return sequences


def concatenate_sequences(parts: Sequence[PackedSequences]) -> PackedSequences:
    has_fields = any(part.fields for part in parts)
    return PackedSequences(
        np.concatenate([part.token_ids for part in parts]),
        compute_offsets(np.concatenate([np.diff(part.fragment_offsets) for part in parts])),
        np.concatenate([part.fragments for part in parts]),
        [fields for part in parts for fields in part.list_fields()] if has_fields else (),
    )


class Fragments(NamedTuple):
    """The non-empty parts of rows that fill some sequences, in output order."""

    sequence_indices: IntArray
    sequence_offsets: IntArray
    row_indices: IntArray  # In the `TokenBuffer`.
    row_ids: IntArray
    token_offsets: IntArray
    lengths: IntArray  # The separator counts as a row's last token.
    checksums: IntArray


def build_sequences(
    rows: TokenRows, fragments: Fragments, packing: PackingSettings
) -> PackedSequences:
    """Copy at least one fragment into a new matrix, and add the separators and the padding.

    `rows` has the whole row of each fragment.
    """
    offsets = compute_offsets(np.bincount(fragments.sequence_indices))
    token_ids = np.empty((len(offsets) - 1, packing.sequence_length + 1), np.int32)
    output, starts = token_ids.ravel(), fragments.token_offsets
    targets = fragments.sequence_indices * token_ids.shape[1] + fragments.sequence_offsets
    ends = fragments.sequence_offsets + fragments.lengths
    row_lengths = rows.lengths + (packing.separator_token_id is not None)
    has_next_token = (ends == packing.sequence_length) & (starts + fragments.lengths < row_lengths)
    lengths = fragments.lengths + has_next_token
    counts = np.minimum(lengths, rows.lengths - starts)
    rows.copy_tokens(starts, counts, output, targets)
    if packing.separator_token_id is not None:
        output[(targets + counts)[counts < lengths]] = packing.separator_token_id
    sequence_ends = ends[offsets[1:] - 1]
    for index in (sequence_ends < packing.sequence_length).nonzero()[0].tolist():
        token_ids[index, sequence_ends[index] :] = packing.padding_token_id
    token_ids[~has_next_token[offsets[1:] - 1], -1] = _NO_TOKEN_ID
    table = np.stack([fragments.row_ids, starts, ends, row_lengths, fragments.checksums], axis=1)
    fields = []
    if rows.has_fields:
        parts = np.stack([fragments.row_ids, starts, ends + has_next_token], axis=1).tolist()
        fields = [
            build_fields(list(map(rows.get_row, range(start, stop))), parts[start:stop], tokens)
            for tokens, (start, stop) in zip(token_ids, pairwise(offsets.tolist()), strict=True)
        ]
    return PackedSequences(token_ids, offsets, table, fields)
