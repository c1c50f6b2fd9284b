"""Describes the rows of skipped steps as a matrix, and derives what a later run must withhold.

The matrix has a row for each fragment of a packed sequence. Without packing, each delivered row is
one fragment of length 1.
"""

from collections.abc import Iterable, Iterator

import numpy as np
import zstandard

from exactstream.order.packing.sequences import count_fragment_tokens
from exactstream.order.ragged import encode_runs
from exactstream.order.row_ranges import RowRanges, encode_ascending
from exactstream.order.shuffle import IntArray
from exactstream.order.splits import count_positions, slice_ranges
from exactstream.order.state import JobState, WithheldRows
from exactstream.order.steps import Step

# `SEQUENCE_OFFSET` is 0 for an item's first fragment. `CHECKSUM` can be 0 for a whole row.
STEP, SPLIT_ID, EPOCH, SEQUENCE_OFFSET, ROW_ID, START, STOP, ROW_LENGTH, CHECKSUM = range(9)
_TOKEN_BITS = 32


def describe_step(step: Step) -> Iterator[tuple[str, IntArray]]:
    """Yield the name of each source in a rank's `step`, with the matrix of its fragments."""
    packed = (
        None if isinstance(rows := step.rows, list) else (rows.fragment_offsets, rows.fragments)
    )
    sources, matrix = describe_rows(step.step, step.ids, packed)
    for source in np.unique(sources).tolist():
        yield step.all_source_names[source], matrix[sources == source]


def describe_rows(
    step: int, ids: IntArray, packed: tuple[IntArray, IntArray] | None
) -> tuple[IntArray, IntArray]:
    """Return each fragment's source index, and the matrix.

    `ids` is as in `Step`. `packed` has the offsets and the fragments of a `PackedSequences`.
    """
    row_ids, split_ids, sources, epochs = ids
    fields: list[int | IntArray] = [0, row_ids, 0, 1, 1, 0]
    if packed:
        offsets, fragments = packed
        _, split_ids, sources, epochs = ids.repeat(np.diff(offsets), axis=1)
        row_ids, starts, ends, row_lengths, checksums = fragments.T
        lengths = count_fragment_tokens(fragments, offsets)
        fields = [ends - lengths, row_ids, starts, starts + lengths, row_lengths, checksums]
    return sources, np.stack(np.broadcast_arrays(step, split_ids, epochs, *fields), axis=1)


def encode_fragments(matrices: Iterable[IntArray]) -> bytes:
    return zstandard.compress(np.concatenate(list(matrices)).astype("<i8").tobytes("F"))


def decode_fragments(data: bytes) -> IntArray:
    return np.frombuffer(zstandard.decompress(data), "<i8").reshape(CHECKSUM + 1, -1).T


def merge_fragments(source_name: str, matrix: IntArray) -> Iterator[WithheldRows]:
    """Yield the union of one source's fragments for each of their epochs.

    Token offsets refer to one version of a row's tokens, so only those with equal checksums merge.
    """
    for epoch in np.unique(matrix[:, EPOCH]).tolist():
        fragments = matrix[matrix[:, EPOCH] == epoch]
        _, row_numbers = np.unique(fragments[:, ROW_ID], return_inverse=True)
        versions = (row_numbers << _TOKEN_BITS) + fragments[:, CHECKSUM]
        _, first_indices, numbers = np.unique(versions, return_index=True, return_inverse=True)
        bounds = fragments[:, [START, STOP]].T + (numbers << _TOKEN_BITS)
        bounds = RowRanges(*bounds).bounds.reshape(-1, 2).T
        (numbers, _), (starts, stops) = np.divmod(bounds, 1 << _TOKEN_BITS)
        fields = fragments.T[[ROW_ID, ROW_LENGTH, CHECKSUM]]
        row_ids, row_lengths, checksums = fields.take(first_indices[numbers], axis=1)
        # Two whole versions can both have checksum 0, so their union can exceed one's length.
        whole_ids, _ = encode_runs(row_ids[stops - starts >= row_lengths])
        is_whole = RowRanges(whole_ids, whole_ids + 1).contains_rows(row_ids)
        ranges = np.stack([row_ids, starts, stops, checksums, row_lengths], axis=1)
        partial_ranges = tuple(map(tuple, ranges[~is_whole].tolist()))
        yield WithheldRows(source_name, epoch, encode_ascending(whole_ids), partial_ranges)


def list_positions(state: JobState, source_index: int, *, are_started: bool) -> RowRanges:
    """Return a source's positions up to the cursors with `are_started`, or else from them on.

    A partly consumed position is in both results.
    """
    if are_started and state.token_ranges.get(source_index):
        # A tail has moved the partly consumed rows away from the cursors.
        return RowRanges(np.array([0]), np.array([state.phase.sources[source_index].stop_position]))
    cursors, bounds = state.cursors[source_index], list[tuple[int, int]]()
    table = state.split_tables[source_index]
    for ranges, cursor, token_offset, _, mask in zip(table, *cursors.list_columns(), strict=True):
        stop = cursor + mask.bit_length()
        if are_started:
            bounds += slice_ranges(ranges, 0, cursor + (token_offset > 0))
        else:
            bounds += slice_ranges(ranges, stop, count_positions(ranges))
        for index in range(cursor, stop):
            if mask >> index - cursor & 1 == are_started:
                bounds += slice_ranges(ranges, index, index + 1)
    return RowRanges(*np.array(bounds, np.int64).reshape(-1, 2).T)
