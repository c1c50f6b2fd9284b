import time
from itertools import islice

import pytest

from exactstream import Loader
from tests.support.loader_jobs import create_corpus


@pytest.mark.parametrize("transform", [None, dict])
def test_without_prefetch_only_the_next_steps_are_counted(tmp_path, transform):
    index_location, row_counts = create_corpus(tmp_path, 20_000), []
    with Loader(index_location, global_batch_size=32, prefetch_rows=0, transform=transform) as it:
        for _ in islice(it, 30):
            time.sleep(0.01)
            row_counts.append(it.get_metrics().prefetched_row_count)
    assert 0 < max(row_counts) <= 8 * 32
