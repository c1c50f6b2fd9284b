"""Packing keeps the values and the kind of a transform's integer fields."""

import numpy as np
import pytest

from exactstream import Loader, PackedCollator, PackingOptions
from exactstream.errors import TransformError
from tests.support.loader_jobs import create_corpus


def read_batch(tmp_path, columns):
    """Pack a row for each of `columns` into sequences of 4 tokens."""

    def tokenize_row(row):
        return {"input_ids": [1] * len(columns[row["id"]]), "key": columns[row["id"]]}

    with Loader(
        create_corpus(tmp_path, len(columns), file_count=1),
        global_batch_size=8,
        split_count=1,
        shuffle=False,
        transform=tokenize_row,
        packing=PackingOptions(4, 0, split_documents=False),
        collate=PackedCollator(shift_labels=False, return_tensors="np"),
    ) as loader:
        return next(loader)


def test_unsigned_64_bit_values_are_exact(tmp_path):
    small, large = 2**62 + 1, 2**63 + 1
    batch = read_batch(tmp_path, [[small], [large], [small, large, small], [small] * 3])
    expected = [[small, small, large, large], [small, large, small, small], [small] * 4]
    assert [row.fields["key"].tolist() for row in batch.rows] == expected
    assert batch.collated["key"].tolist() == expected


def test_values_without_a_common_integer_type_raise(tmp_path):
    with pytest.raises(TransformError, match="one integer type for the field 'key'"):
        read_batch(tmp_path, [[-1], [2**63]])


@pytest.mark.parametrize(("empty", "dtype"), [([], np.int64), (np.empty(0, np.int16), np.int16)])
def test_a_sequence_of_one_empty_row_has_an_integer_field(tmp_path, empty, dtype):
    assert read_batch(tmp_path, [[5] * 3, empty, [5] * 3]).rows[1].fields["key"].dtype == dtype
