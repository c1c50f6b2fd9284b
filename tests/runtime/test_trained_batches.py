"""A checkpoint records the batches that the loop has trained on, whatever it has read ahead."""

from itertools import chain, pairwise

import pytest

from exactstream import Loader, iterate_bad_rows, list_checkpoints
from exactstream.errors import ConfigurationError
from tests.support.loader_jobs import create_corpus


def prefetch_one_batch(loader):
    return (batch for batch, _ in pairwise(chain(loader, [None])))


@pytest.mark.parametrize("save", [Loader.save_checkpoint, Loader.state_dict])
@pytest.mark.parametrize("reads_to_end", [False, True])
def test_prefetching_loop_cannot_save_without_its_trained_batch(arguments, save, reads_to_end):
    with Loader(**arguments) as loader:
        list(loader) if reads_to_end else next(prefetch_one_batch(loader))
        with pytest.raises(ConfigurationError, match="Pass the last trained batch"):
            save(loader)
    assert list_checkpoints(arguments["checkpoint_location"]) == []


def test_prefetching_loop_trains_on_each_row_once_across_resumes(tmp_path):
    arguments = {"index_location": create_corpus(tmp_path, 40, []), "global_batch_size": 8}
    trained_row_ids = []
    for _ in range(6):  # The last run finds no step.
        with Loader(**arguments, checkpoint_location=tmp_path / "job") as loader:
            if batch := next(prefetch_one_batch(loader), None):
                trained_row_ids += batch.row_ids
            checkpoint = loader.save_checkpoint(after_batch=batch).result()
    assert (sorted(trained_row_ids), checkpoint.step) == (list(range(40)), 5)


def test_final_batch_records_the_bad_rows_of_an_epoch_without_a_step(tmp_path):
    index_location, location = create_corpus(tmp_path, 200, range(0, 200, 5)), tmp_path / "job"
    options = {"drop_last": True, "epoch_count": 1.3, "max_bad_row_fraction": 0.5}
    with Loader(
        index_location, global_batch_size=80, checkpoint_location=location, **options
    ) as loader:
        *_, batch = loader
        loader.save_checkpoint(after_batch=batch).result()
    assert {row.epoch for row in iterate_bad_rows(location)} == {0, 1}
