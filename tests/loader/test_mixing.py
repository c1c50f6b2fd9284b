from itertools import islice

import pytest

from exactstream import Loader, Source
from tests.support.loader_jobs import create_corpus
from tests.support.progress import save_progress


@pytest.mark.parametrize("row_count", [7, 100, 1300])
def test_a_small_repeating_source_keeps_its_weight(tmp_path, row_count):
    sources = {
        "large": Source(create_corpus(tmp_path / "large", 20_000), weight=3),
        "small": Source(create_corpus(tmp_path / "small", row_count), epoch_count=None),
    }
    with Loader(sources, global_batch_size=64, split_count=384) as loader:
        counts = [batch.source_names.count("small") for batch in islice(loader, 100)]
    assert abs(sum(counts) - 1600) <= 4
    assert 12 <= min(counts) <= max(counts) <= 20


def test_changing_epoch_count_at_every_step_loses_no_row(tmp_path):
    large, small = create_corpus(tmp_path / "large", 100), create_corpus(tmp_path / "small", 11)
    arguments = {"global_batch_size": 4, "split_count": 32, "checkpoint_location": tmp_path / "run"}
    delivered = []
    for epoch_count, step_count in [(1, 1), (2, 1), (1, 1), (2, 1), (1, 1), (2, None)]:
        sources = {"large": Source(large), "small": Source(small, epoch_count=epoch_count)}
        with Loader(sources, **arguments) as loader:
            for batch in islice(loader, step_count):
                delivered += zip(batch.source_names, batch.row_ids, strict=True)
            save_progress(loader)
    expected = [("large", i) for i in range(100)] + [("small", i // 2) for i in range(22)]
    assert sorted(delivered) == expected
