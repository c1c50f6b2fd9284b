import pytest

from tests.support.loader_jobs import create_corpus


@pytest.fixture(scope="session")
def index_location(tmp_path_factory):
    """600 rows with a long-tailed `length`. Those with an ID divisible by 50 fail to decode."""
    return create_corpus(
        tmp_path_factory.mktemp("corpus"),
        600,
        bad_ids=range(0, 600, 50),
        create_row=lambda row_id: {"length": 1 + row_id * 7919 % 13 + 90 * (row_id % 11 == 0)},
    )


@pytest.fixture
def arguments(index_location, tmp_path):
    return {
        "index_location": index_location,
        "global_batch_size": 16,
        "checkpoint_location": tmp_path / "checkpoints",
    }
