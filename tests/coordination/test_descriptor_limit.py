"""Processes that hold more descriptors than their initial soft limit of open files."""

import resource
from functools import partial
from pathlib import Path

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
        save_progress(loader).result()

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


def test_local_leader_answers_after_a_backlog_of_abandoned_requests(start_worker, capfd):
    program = """
import asyncio, socket
socket.SOMAXCONN = 128  # As in a Python that was built with old headers, such as conda's.
from contextlib import closing
from exactstream.coordination.transport.lookup import SharedAddressLookup
from exactstream.coordination.transport.rendezvous import StoreRendezvous
from exactstream.ipc.local_leader import elect_leader
from exactstream.storage import open_store

async def serve_backlog():
    rendezvous = StoreRendezvous(open_store(arguments["checkpoint_location"]), "key")
    leader, follower = (SharedAddressLookup(rendezvous, 2) for _ in range(2))
    with closing(leader), closing(follower):
        await leader.find_address("")
        for _ in range(1500):
            elect_leader(leader._service._key).socket.close()
        await asyncio.gather(leader.find_address(""), follower.find_address(""))

asyncio.run(serve_backlog())
"""
    if int(Path("/proc/sys/net/core/somaxconn").read_text()) < 1500:
        pytest.skip("this test needs a net.core.somaxconn of at least 1,500")
    assert start_worker(LIMIT_PROGRAM + program).wait() == 0
    assert capfd.readouterr().err.count("Too many open files") == 0


def test_process_pool_raises_its_limit(start_worker):
    program = "import operator; from exactstream.ipc.process_pool import map_in_processes\n"
    program += "assert map_in_processes(operator.ne, range(20), 20, str) == [True] * 20"
    assert start_worker(LIMIT_PROGRAM + program).wait() == 0
