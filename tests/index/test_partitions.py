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
        output.append_rows(rows[start : start + 70], numbers[start : start + 70])
    assert bool(file.tell()) == (partition_count > 1 and max_buffered_bytes < 1 << 30)
    for number in range(partition_count):
        expected_rows = [rows[index] for index in np.flatnonzero(numbers == number)]
        actual_rows, sizes = output.pop_rows()
        assert actual_rows.tolist() == expected_rows
        assert sizes.tolist() == list(map(len, expected_rows))
