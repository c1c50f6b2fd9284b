import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from exactstream.testing.barrier import LISTENER_VARIABLE, Barrier, BarrierError

TIMEOUT_SECONDS = 60


@pytest.fixture
def address(monkeypatch):
    listener = socket.create_server(("127.0.0.1", 0))
    address = listener.getsockname()
    monkeypatch.setenv(LISTENER_VARIABLE, str(listener.detach()))
    return address


def test_no_rank_passes_before_all_have_arrived(address):
    world_size, arrivals = 12, []

    def run_rank(rank):
        with Barrier(address, rank, world_size, TIMEOUT_SECONDS) as barrier:
            for step in range(20):
                arrivals.append(step)
                barrier.wait()

    with ThreadPoolExecutor(world_size) as executor:
        list(executor.map(run_rank, range(world_size)))
    assert arrivals == [step for step in range(20) for _ in range(world_size)]


def test_timeout_names_the_missing_ranks(address):
    with Barrier(address, 0, 3, 0.05) as barrier, pytest.raises(BarrierError, match="ranks 1, 2 "):
        barrier.wait()


@pytest.mark.parametrize("exiting_rank", [0, 1])
def test_exit_of_one_rank_raises_on_the_other(address, exiting_rank):
    def run_exiting_rank():
        with Barrier(address, exiting_rank, 2, TIMEOUT_SECONDS) as barrier:
            barrier.wait()

    with (
        ThreadPoolExecutor() as executor,
        Barrier(address, 1 - exiting_rank, 2, TIMEOUT_SECONDS) as barrier,
    ):
        executor.submit(run_exiting_rank)
        barrier.wait()
        with pytest.raises(BarrierError, match=f"rank {exiting_rank} "):
            barrier.wait()


def test_worker_of_another_launch_is_rejected(address):
    with ThreadPoolExecutor() as executor, Barrier(address, 0, 2, TIMEOUT_SECONDS) as server:
        passed = executor.submit(server.wait)
        with Barrier(address, 1, 3, TIMEOUT_SECONDS) as stale, pytest.raises(BarrierError):
            stale.wait()
        assert not passed.done()
        with Barrier(address, 1, 2, TIMEOUT_SECONDS) as client:
            client.wait()
        passed.result()
