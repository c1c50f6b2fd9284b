"""A machine without power ends the run long before `peer_seconds`, and a paused process does not.

Dropping packets needs privileges, so these tests inject the errors that the kernel reports then.
"""

import asyncio
import errno
import signal
import socket
from itertools import islice

import pytest

from exactstream import Loader, LoaderOptions, TimeoutOptions
from exactstream.coordination.transport import connector
from exactstream.coordination.transport.framing import UNREACHABLE_SECONDS
from exactstream.errors import CoordinationError
from tests.coordination.worker_process import IDLE_PROGRAM
from tests.support.loader_jobs import wait_until

pytestmark = pytest.mark.timeout(120)


@pytest.fixture
def job(arguments, start_worker, rank, monkeypatch):
    """A loader of `rank`, and the other rank's paused process."""
    monkeypatch.setattr(connector, "UNREACHABLE_SECONDS", 0)
    program = f"{IDLE_PROGRAM}    loader.save_checkpoint().result()"
    worker = start_worker(program, rank=1 - rank, world_size=2, epoch_count=None)
    options = LoaderOptions(timeouts=TimeoutOptions(reconnect_seconds=0.2))
    with Loader(**arguments, rank=rank, world_size=2, epoch_count=None, options=options) as loader:
        list(islice(loader, 3))
        loader.save_checkpoint().result()
        worker.wait_until_blocked()
        worker.send_signal(signal.SIGSTOP)
        yield loader, worker


def fail_connections(loader, monkeypatch, error, success_count):
    """Disconnect, and fail each later attempt after `success_count`. Return the attempts."""
    attempts, create_connection = [], asyncio.BaseEventLoop.create_connection

    async def connect_or_fail(*arguments):
        attempts.append(arguments)
        if len(attempts) > success_count:
            raise error
        return await create_connection(*arguments)

    def disconnect():
        network._handle_close(network.session.channel.connection, "it does not answer")

    monkeypatch.setattr(asyncio.BaseEventLoop, "create_connection", connect_or_fail)
    network = loader._run._network
    wait_until(lambda: network.call_soon(disconnect) or len(attempts) > success_count)
    return attempts


@pytest.mark.parametrize("rank", [0])
@pytest.mark.parametrize("error_number", [errno.ETIMEDOUT, errno.EHOSTUNREACH])
def test_rank_0_raises_when_the_machine_of_a_worker_is_unreachable(job, error_number):
    network = (loader := job[0])._run._network
    transport = network._host.server.coordinator.membership.members[1].channel.connection._transport
    get_option = transport.get_extra_info("socket").getsockopt
    assert get_option(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) == 1000 * UNREACHABLE_SECONDS
    network.call_soon(transport._fatal_error, OSError(error_number, "injected"))
    with pytest.raises(CoordinationError, match="rank 1 exited"):
        list(loader)


@pytest.mark.parametrize("rank", [1])
@pytest.mark.parametrize("error", [TimeoutError(), OSError(errno.EHOSTUNREACH, "injected")])
def test_worker_raises_when_the_machine_of_rank_0_is_unreachable(job, error, monkeypatch):
    fail_connections(loader := job[0], monkeypatch, error, success_count=0)
    with pytest.raises(CoordinationError, match=r"rank 0 .* has been unreachable"):
        list(loader)


@pytest.mark.parametrize("rank", [1])
def test_paused_rank_0_with_a_full_backlog_is_not_unreachable(job, monkeypatch):
    loader, worker = job
    with monkeypatch.context() as patch:
        attempts = fail_connections(loader, patch, TimeoutError(), success_count=1)
        wait_until(lambda: len(attempts) > 15)  # Their intervals exceed `reconnect_seconds`.
    worker.send_signal(signal.SIGCONT)
    worker.unblock_program()
    assert loader.save_checkpoint().result().step == 3
