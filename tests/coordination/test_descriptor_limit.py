"""Processes that hold more descriptors than their initial soft limit of open files."""

import resource
from functools import partial

import psutil
import pytest

from tests.support.loader_jobs import wait_until

WORLD_SIZE = 40
LIMIT_PROGRAM = f"""
import resource
_, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, ({WORLD_SIZE}, hard_limit))
"""
RANKS_PROGRAM = """
from concurrent.futures import ThreadPoolExecutor
from exactstream import LoaderOptions, TimeoutOptions

def save_checkpoint(rank):
    options = LoaderOptions(timeouts=TimeoutOptions(join_seconds=60))
    with Loader(**arguments, rank=rank, options=options) as loader:
        next(loader)
        loader.save_checkpoint().result()

ranks = arguments.pop("ranks")
list(ThreadPoolExecutor(len(ranks)).map(save_checkpoint, ranks))
"""


@pytest.mark.parametrize("relay_count", [0, 1])
def test_coordinator_relay_and_local_leader_raise_their_limit(start_worker, relay_count, capfd):
    setup = "from exactstream.coordination.transport import host\n"
    setup += f"host.choose_relay_count = lambda _: {relay_count}"
    arguments = {"world_size": WORLD_SIZE, "global_batch_size": WORLD_SIZE}
    leader = start_worker(LIMIT_PROGRAM + RANKS_PROGRAM, ranks=[1], **arguments)
    get_limits = partial(resource.prlimit, leader.pid, resource.RLIMIT_NOFILE)
    wait_until(lambda: any(c.laddr for c in psutil.Process(leader.pid).net_connections("unix")))
    followers = start_worker(RANKS_PROGRAM, ranks=range(2, WORLD_SIZE), **arguments)
    wait_until(lambda: get_limits()[0] > 2 * WORLD_SIZE, 30)
    rank_0 = start_worker(setup + LIMIT_PROGRAM + RANKS_PROGRAM, ranks=[0], **arguments)
    assert [worker.wait() for worker in (rank_0, leader, followers)] == [0, 0, 0]
    assert "Too many open files" not in capfd.readouterr().err


def test_process_pool_raises_its_limit(start_worker):
    program = "import operator; from exactstream.ipc.process_pool import map_in_processes\n"
    program += "assert map_in_processes(operator.ne, range(20), 20, str) == [True] * 20"
    assert start_worker(LIMIT_PROGRAM + program).wait() == 0
