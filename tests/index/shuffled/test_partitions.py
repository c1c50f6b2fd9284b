"""Rows that spill to a file while they are distributed."""

import io

import numpy as np
import pytest

from exactstream.index.shuffled import partitions


@pytest.mark.parametrize("partition_count", [1, 5])
@pytest.mark.parametrize("max_buffered_bytes", [0, 30_000, 1 << 30])
def test_partitions_keep_their_rows_in_order(monkeypatch, partition_count, max_buffered_bytes):
    monkeypatch.setattr(partitions, "_MAX_BUFFERED_BYTES", max_buffered_bytes)
    generator, file = np.random.default_rng(0), io.BytesIO()
    numbers = generator.integers(-2, partition_count + 2, 300).repeat(generator.integers(1, 6, 300))
    rows = [generator.bytes(size) for size in generator.integers(0, 40, len(numbers))]
    output = partitions.RowPartitions(partition_count, file)
    for start in range(0, len(rows), 70):
        packed_rows = partitions.PackedRows.from_rows(rows[start : start + 70])
        output.append_rows(packed_rows, numbers[start : start + 70])
    assert bool(file.tell()) == (partition_count > 1 and max_buffered_bytes < 1 << 30)
    for number in range(partition_count):
        expected_rows = [rows[index] for index in np.flatnonzero(numbers == number)]
        data, sizes = output.pop_rows()
        assert data == b"".join(expected_rows)
        assert sizes.tolist() == list(map(len, expected_rows))


@pytest.mark.parametrize("min_arrow_row_count", [0, 1000])
@pytest.mark.parametrize("indices", [[3, 0, 2], [1], [2, 1, 0, 3]])
def test_gathered_rows_are_concatenated(monkeypatch, min_arrow_row_count, indices):
    monkeypatch.setattr(partitions, "_MIN_ARROW_ROW_COUNT", min_arrow_row_count)
    rows = [b"abc", b"", b"d" * 100, b"\0e"]
    gatherer = partitions.RowGatherer(partitions.PackedRows.from_rows(rows))
    assert bytes(gatherer.gather_rows(np.array(indices))) == b"".join(rows[i] for i in indices)
