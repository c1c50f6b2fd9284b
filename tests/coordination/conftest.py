from contextlib import ExitStack, closing

import pytest

from exactstream.storage import open_store
from tests.coordination.worker_process import WorkerProcess
from tests.support.loader_jobs import create_corpus


@pytest.fixture
def store(tmp_path):
    with closing(open_store(tmp_path)) as store:
        yield store


@pytest.fixture(scope="session")
def index_location(tmp_path_factory):
    return create_corpus(tmp_path_factory.mktemp("corpus"), 2000)


@pytest.fixture
def arguments(index_location, tmp_path):
    return {
        "index_location": str(index_location),
        "global_batch_size": 16,
        "checkpoint_location": str(tmp_path / "checkpoints"),
    }


@pytest.fixture
def start_worker(arguments):
    """A function that starts a `WorkerProcess`. All are killed after the test."""
    with ExitStack() as stack:
        yield lambda program, command_prefix=(), **changes: stack.enter_context(
            closing(WorkerProcess(program, arguments | changes, command_prefix))
        )
