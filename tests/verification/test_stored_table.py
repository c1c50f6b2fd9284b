"""`StoredTable` returns exactly what was written, across the boundaries of its files."""

from itertools import combinations_with_replacement

import numpy as np

from exactstream.verification.stored_table import StoredTable

PARTS = [[5, 5], [], [-3, 250, 7], [2**40, 2**40 + 2**32 - 1], [-(2**63), 2**63 - 1], [0]]


def test_every_range_of_parts_with_different_encodings(tmp_path):
    table = StoredTable.concatenate(
        StoredTable.write_columns(str(tmp_path), {"value": np.array(part, np.int64)})
        for part in PARTS
    )
    values = [value for part in PARTS for value in part]
    for start, stop in combinations_with_replacement(range(len(values) + 2), 2):
        assert table.read_column("value", start, stop).tolist() == values[start:stop]
    assert table.read_column("absent").tolist() == [0] * len(values)
