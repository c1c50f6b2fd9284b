"""Fixed-length token sequences, and how they are built from parts of rows."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from itertools import pairwise, repeat
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from exactstream.order.packing.payloads import Payload
from exactstream.order.packing.token_fields import IGNORED_LABEL, SequenceFields, build_fields
from exactstream.order.packing.token_rows import BUFFER_INDEX, TokenArray, TokenRows
from exactstream.order.settings import PackingSettings
from exactstream.order.shuffle import IntArray, compute_offsets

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

    With `PackingOptions.payload_fields`, `payloads[i]` has those that `row_ids[i]` has.
    """

    token_ids: TokenArray
    document_boundaries: list[int]
    row_ids: list[int]
    token_offsets: list[int]
    padding_token_count: int
    fields: SequenceFields = field(default_factory=dict)
    next_token_id: int | None = None
    next_fields: dict[str, Any] = field(default_factory=dict)
    payloads: list[Payload] = field(default_factory=list)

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


class PackedFragment(PackedSequence):
    """The part of one row in a sequence, without padding. `PackedCollator` concatenates these."""

    __slots__ = ()


def get_field_types(items: Iterable[object]) -> dict[str, str]:
    """Return the dtype of each field of those `items` that are packed."""
    sequences = (item for item in items if isinstance(item, PackedSequence))
    return {name: values.dtype.str for s in sequences for name, values in s.fields.items()}


def split_sequence(sequence: PackedSequence) -> list[PackedFragment]:
    """Return a fragment for each row. Their arrays are views of the sequence's."""
    fragments = []
    for (start, stop), row_id, token_offset in zip(
        pairwise(sequence.document_boundaries),
        sequence.row_ids,
        sequence.token_offsets,
        strict=True,
    ):
        token_ids = sequence.token_ids[start:stop]
        fields = {name: values[start:stop] for name, values in sequence.fields.items()}
        fragments.append(
            PackedFragment(token_ids, [0, stop - start], [row_id], [token_offset], 0, fields)
        )
    for fragment, payload in zip(fragments, sequence.payloads, strict=False):
        fragment.payloads = [payload]
    fragments[-1].next_token_id = sequence.next_token_id
    fragments[-1].next_fields = sequence.next_fields
    return fragments


@dataclass(slots=True, eq=False)
class PackedSequences:
    """Several sequences as arrays. A *fragment* is the part of a row in one sequence.

    Attributes:
        token_ids: A row per sequence, with an extra column for `PackedSequence.next_token_id`.
        fragment_offsets: Each sequence's first row of `fragments`, followed by their number.
        fragments: The row ID, the offset in that row, the end in the sequence, the row's length,
            and its token checksum. That can be 0 if the fragment is the whole row.
        fields: Each sequence's other fields, with that column. It is empty if no row has any.
        payloads: That of each fragment. It is empty without `PackingSettings.payload_fields`.
    """

    token_ids: TokenArray
    fragment_offsets: IntArray
    fragments: IntArray
    fields: Sequence[SequenceFields] = ()
    payloads: Sequence[Payload] = ()

    def __len__(self) -> int:
        return len(self.token_ids)

    def __getitem__(self, selection: slice) -> "PackedSequences":
        start, stop, _ = selection.indices(len(self))
        offsets = self.fragment_offsets[start : stop + 1]
        parts, token_ids = slice(offsets[0], offsets[-1]), self.token_ids[start:stop]
        fragments, fields = self.fragments[parts], self.fields[start:stop]
        payloads = self.payloads[parts]
        return PackedSequences(token_ids, offsets - offsets[0], fragments, fields, payloads)

    def list_fields(self) -> Sequence[SequenceFields]:
        return self.fields or [{} for _ in range(len(self))]

    def list_sequences(self) -> list[PackedSequence]:
        """Return an object per sequence, whose `token_ids` is a view of the matrix."""
        offsets = self.fragment_offsets.tolist()
        sequences: list[Any] = list(map(object.__new__, repeat(_SequenceView, len(self))))
        for index, sequence in enumerate(sequences):
            sequence.parent, sequence.index = self, index
            sequence.start, sequence.stop = offsets[index], offsets[index + 1]
        return sequences


class _LazyAttribute:
    """Like `functools.cached_property`, whose lock triples its cost in Python 3.11."""

    def __init__(self, compute_value: Callable[[Any], Any]) -> None:
        self._compute_value = compute_value

    def __get__(self, instance: Any, _owner: type) -> Any:
        if instance is None:
            return self
        setattr(instance, self._compute_value.__name__, value := self._compute_value(instance))
        return value


_lazy_attribute: Callable[[Any], Any] = _LazyAttribute


class _SequenceView(PackedSequence):
    """Creates each attribute at its first use. Unused lists would trigger garbage collections."""

    parent: PackedSequences
    index: int
    start: int  # Its range of `parent.fragments`.
    stop: int

    def __reduce__(self) -> tuple[Any, ...]:
        return PackedSequence, tuple(getattr(self, name) for name in self.__match_args__)

    @_lazy_attribute
    def token_ids(self) -> Any:
        return self.parent.token_ids[self.index, :-1]

    @_lazy_attribute
    def document_boundaries(self) -> Any:
        return [0, *self.parent.fragments[self.start : self.stop, 2].tolist()]

    @_lazy_attribute
    def row_ids(self) -> Any:
        return self.parent.fragments[self.start : self.stop, 0].tolist()

    @_lazy_attribute
    def token_offsets(self) -> Any:
        return self.parent.fragments[self.start : self.stop, 1].tolist()

    @_lazy_attribute
    def padding_token_count(self) -> Any:
        return self.parent.token_ids.shape[1] - 1 - self.parent.fragments.item(self.stop - 1, 2)

    @_lazy_attribute
    def next_token_id(self) -> Any:
        token_id = self.parent.token_ids.item(self.index, -1)
        return None if token_id == _NO_TOKEN_ID else token_id

    @_lazy_attribute
    def fields(self) -> Any:
        return self._select_fields(slice(-1))

    @_lazy_attribute
    def next_fields(self) -> Any:
        return {} if self.next_token_id is None else self._select_fields(-1)

    @_lazy_attribute
    def payloads(self) -> Any:
        return list(self.parent.payloads[self.start : self.stop])

    def _select_fields(self, selection: slice | int) -> dict[str, Any]:
        fields = self.parent.fields[self.index] if self.parent.fields else {}
        return {name: values[selection] for name, values in fields.items()}


def count_fragment_tokens(fragments: IntArray, fragment_offsets: IntArray) -> IntArray:
    """Return the length of each fragment. The arguments are those of a `PackedSequences`."""
    lengths: IntArray = np.diff(fragments[:, 2], prepend=0)
    lengths[fragment_offsets[:-1]] = fragments[fragment_offsets[:-1], 2]
    return lengths


def concatenate_sequences(parts: Sequence[PackedSequences]) -> PackedSequences:
    has_fields = any(part.fields for part in parts)
    return PackedSequences(
        np.concatenate([part.token_ids for part in parts]),
        compute_offsets(np.concatenate([np.diff(part.fragment_offsets) for part in parts])),
        np.concatenate([part.fragments for part in parts]),
        [fields for part in parts for fields in part.list_fields()] if has_fields else (),
        [payload for part in parts for payload in part.payloads],
    )


class Fragments(NamedTuple):
    """The non-empty parts of rows that fill some sequences, in output order."""

    sequence_indices: IntArray
    sequence_offsets: IntArray
    row_ids: IntArray
    token_offsets: IntArray
    lengths: IntArray  # The separator counts as a row's last token.
    checksums: IntArray
    spans: IntArray  # The `TokenRows.spans` of the whole rows.


def build_sequences(
    buffers: NDArray[Any], fragments: Fragments, packing: PackingSettings
) -> PackedSequences:
    """Copy at least one fragment into a new matrix, and add the separators and the padding."""
    rows = TokenRows(buffers, fragments.spans)
    offsets = compute_offsets(np.bincount(fragments.sequence_indices))
    token_ids = np.empty((len(offsets) - 1, packing.sequence_length + 1), np.int32)
    output, starts = token_ids.ravel(), fragments.token_offsets
    targets = fragments.sequence_indices * token_ids.shape[1] + fragments.sequence_offsets
    ends = fragments.sequence_offsets + fragments.lengths
    row_lengths = packing.count_row_tokens(rows.lengths)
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
            build_fields(list(rows.iterate_rows(slice(start, stop))), parts[start:stop], tokens)
            for tokens, (start, stop) in zip(token_ids, pairwise(offsets.tolist()), strict=True)
        ]
    results = buffers[fragments.spans[:, BUFFER_INDEX]] if packing.payload_fields else ()
    payloads = [getattr(result, "payload", {}) for result in results]
    return PackedSequences(token_ids, offsets, table, fields, payloads)
