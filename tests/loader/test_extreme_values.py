"""Labels and weights at the limits of floating-point numbers."""

import math

import numpy as np
import pytest

from exactstream import Loader, PackedCollator, PackingOptions, Source
from exactstream.errors import ConfigurationError
from tests.support.loader_jobs import create_corpus


@pytest.mark.parametrize("label", [math.nan, math.inf, 0.5])
def test_float_labels_are_packed_but_not_truncated(index_location, label):
    with Loader(
        index_location,
        global_batch_size=1,
        transform=lambda _: {"input_ids": [1, 2], "labels": [1, label]},
        packing=PackingOptions(3, 7),
    ) as loader:
        sequences = next(loader).rows
    np.testing.assert_equal(sequences[0].fields["labels"], [1, label, 7])
    with pytest.raises(ConfigurationError, match="needs integer labels"):
        PackedCollator(shift_labels=False, return_tensors="np")(sequences)


def test_sum_of_weights_may_exceed_the_largest_float(index_location, tmp_path):
    sources = {"a": Source(index_location, 1e308), "b": Source(create_corpus(tmp_path, 90), 1e308)}
    with Loader(sources, global_batch_size=64) as loader:
        assert next(loader).source_names.count("a") == 32
