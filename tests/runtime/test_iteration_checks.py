"""Loops and calls that would silently lose rows."""

from itertools import islice

import pytest

from exactstream import Loader
from exactstream.errors import ConfigurationError
from tests.support.progress import save_progress


@pytest.mark.parametrize("wrap", [iter, enumerate, lambda loader: islice(loader, 1000)])
@pytest.mark.parametrize("inspects_first_batch", [False, True])
def test_a_second_epoch_loop_is_refused(arguments, wrap, inspects_first_batch):
    with Loader(**arguments) as loader:
        if inspects_first_batch:
            next(iter(loader))
        assert len(list(wrap(loader))) == 37 - inspects_first_batch
        with pytest.raises(ConfigurationError, match="set epoch_count"):
            list(wrap(loader))
        assert next(loader, None) is None
        assert save_progress(loader).result().step == 37


@pytest.mark.parametrize("chunk_size", [1, 10, 37])
def test_reading_chunks_until_one_is_empty_is_accepted(arguments, chunk_size):
    steps = []
    with Loader(**arguments) as loader:
        while chunk := list(islice(loader, chunk_size)):
            steps += [batch.step for batch in chunk]
    assert steps == list(range(37))


@pytest.mark.parametrize("chunk_size", [10, 1000])
def test_one_iterator_yields_any_number_of_empty_chunks(arguments, chunk_size):
    with Loader(**arguments) as loader:
        batches = iter(loader)
        steps = [batch.step for _ in range(8) for batch in islice(batches, chunk_size)]
    assert steps == list(range(37))


def test_one_loop_for_each_configured_epoch_is_accepted(arguments):
    with Loader(**arguments, epoch_count=3) as loader:
        assert sum(len(list(loader)) for _ in range(3)) == 3 * 37


@pytest.mark.parametrize("name", ["global_batch_size", "rank", "seed", "transform", "epoch_count"])
def test_assigning_an_argument_is_refused(arguments, name):
    with Loader(**arguments) as loader:
        with pytest.raises(ConfigurationError, match=f"new Loader with {name}="):
            setattr(loader, name, 2)
        assert loader.global_batch_size == len(next(loader).rows) == 16


@pytest.mark.parametrize("state", ["text", b"", 0, [], {}, {"loader": {}}], ids=repr)
def test_load_state_dict_refuses_other_values(arguments, state):
    with Loader(**arguments) as loader:
        with pytest.raises(ConfigurationError, match=r"must be a result of Loader\.state_dict"):
            loader.load_state_dict(state)
        assert next(loader).step == 0
