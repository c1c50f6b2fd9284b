from contextlib import ExitStack, closing

import pytest

from tests.exchange.conftest import index_location  # noqa: F401
from tests.support.elastic_jobs import ElasticJob, Worker


@pytest.fixture
def create_job(index_location, tmp_path):  # noqa: F811
    def create(worker_type=Worker, **arguments):
        defaults = {"index_location": index_location, "global_batch_size": 16}
        return stack.enter_context(closing(ElasticJob(defaults | arguments, tmp_path, worker_type)))

    with ExitStack() as stack:
        yield create
