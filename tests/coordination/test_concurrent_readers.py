"""Two `read_only` jobs on one location, between whose starts a checkpoint is committed."""

from contextlib import closing

import pytest

from exactstream import Loader
from exactstream.coordination.transport.rendezvous import StoreRendezvous
from exactstream.storage import open_store
from tests.support.loader_jobs import wait_until

pytestmark = pytest.mark.timeout(120)

PROGRAM = """
    os.environ["EXACTSTREAM_RUN_ID"] = arguments.pop("run_id")
    is_first = arguments.pop("is_first")
    try:
        with Loader(**arguments, read_only=True, world_size=2, epoch_count=2) as loader:
            if is_first:
                print("waiting", flush=True)
            print([batch.step for batch in loader][0], flush=True)
            sys.stdin.readline()
    except Exception as error:
        print(error, flush=True)
"""


@pytest.fixture
def start_reader(arguments, start_worker):
    """Return a function that starts a rank. The first call commits a checkpoint after that."""

    def start_reader(rank, run_id=""):
        workers.append(start_worker(PROGRAM, rank=rank, run_id=run_id, is_first=not workers))
        if len(workers) == 1:
            workers[0].wait_until_blocked()
            wait_until(StoreRendezvous(store, "").list_entries)
            with Loader(**arguments) as loader:
                loader.save_checkpoint(after_batch=next(loader))
        return workers[-1]

    workers = []
    with closing(open_store(arguments["checkpoint_location"])) as store:
        yield start_reader


def read_results(*workers):
    return [worker.stdout.readline().strip() for worker in workers]


def test_second_launch_is_refused_while_the_first_waits_for_workers(start_reader):
    first_rank_0 = start_reader(0)
    assert "its own EXACTSTREAM_RUN_ID" in read_results(start_reader(0))[0]
    assert read_results(first_rank_0, start_reader(1)) == ["0", "0"]
    assert read_results(start_reader(0), start_reader(1)) == ["1", "1"]


def test_launches_with_their_own_run_ids_keep_their_workers(start_reader):
    workers = [start_reader(rank, run_id) for rank in range(2) for run_id in "ab"]
    assert read_results(*workers) == ["0", "1", "0", "1"]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="without run IDs, a worker that precedes its rank 0 equals the other launch's worker",
)
def test_worker_that_starts_before_its_rank_0_stays_in_its_launch(start_reader):
    _, second_rank_1_step = read_results(start_reader(0), start_reader(1))
    second_rank_0_step, _ = read_results(start_reader(0), start_reader(1))
    assert second_rank_0_step == second_rank_1_step
