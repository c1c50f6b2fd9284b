"""A machine without power ends the run long before `peer_seconds`, and a paused process does not.

These tests shorten `UNREACHABLE_SECONDS` and the heartbeat interval. Those without a network
namespace inject the errors that the kernel reports for dropped packets.
"""

import asyncio
import errno
import shutil
import signal
import socket
import time
from contextlib import ExitStack
from itertools import islice
from unittest.mock import Mock

import pytest

from exactstream import Loader, LoaderOptions, TimeoutOptions
from exactstream.coordination import channel, close_reasons
from exactstream.coordination.transport.rendezvous import StoreRendezvous
from exactstream.coordination.worker.channel import WorkerChannel
from exactstream.errors import CoordinationError
from tests.coordination.namespaces import create_unshare_command
from tests.coordination.worker_process import IDLE_PROGRAM
from tests.support.loader_jobs import wait_until
from tests.support.progress import save_progress

pytestmark = pytest.mark.timeout(120)

PAUSE_SECONDS = 6  # It exceeds the sum of the shortened timeouts.


@pytest.fixture
def job(arguments, start_worker, rank, monkeypatch):
    """A loader of `rank`, and the other rank's process, which is paused after a second report."""
    program = "    import socket; socket.SOMAXCONN = 1" + IDLE_PROGRAM.replace(
        "wait_for_test()", "future = save_progress(loader); wait_for_test(); future.result()"
    )
    monkeypatch.setattr(close_reasons, "UNREACHABLE_SECONDS", 2)
    monkeypatch.setattr(channel, "_MAX_HEARTBEAT_SECONDS", 0.2)
    worker = start_worker(program, rank=1 - rank, world_size=2, epoch_count=None)
    options = LoaderOptions(timeouts=TimeoutOptions(reconnect_seconds=1))
    with Loader(**arguments, rank=rank, world_size=2, epoch_count=None, options=options) as loader:
        list(islice(loader, 3))
        save_progress(loader).result()
        worker.wait_until_blocked()
        if rank == 0:
            wait_until(lambda: loader._run._network._host.server.coordinator._collector._pending)
        worker.send_signal(signal.SIGSTOP)
        yield loader, worker


def reset_connection(loader):
    network = loader._run._network
    network.call_soon(network.session.channel.connection._transport.abort)


def resume_worker(worker):
    time.sleep(PAUSE_SECONDS)
    worker.send_signal(signal.SIGCONT)
    worker.unblock_program()


@pytest.mark.parametrize("rank", [0])
@pytest.mark.parametrize("error_number", [errno.ETIMEDOUT, errno.EHOSTUNREACH, errno.ENETDOWN])
def test_rank_0_raises_when_the_machine_of_a_worker_is_unreachable(job, error_number):
    network = (loader := job[0])._run._network
    transport = network._host.server.coordinator.membership.members[1].channel.connection._transport
    network.call_soon(transport._fatal_error, OSError(error_number, "injected"))
    with pytest.raises(CoordinationError, match="rank 1 exited"):
        list(loader)


@pytest.mark.parametrize("rank", [1])
@pytest.mark.parametrize(
    ("error_numbers", "expected_text"),
    [
        ([errno.ETIMEDOUT], "has been unreachable"),
        ([errno.EHOSTUNREACH], "has been unreachable"),
        ([errno.EACCES], "has been unreachable"),  # IPv6 reports this for a prohibited route.
        ([errno.ECONNREFUSED, errno.ETIMEDOUT], "has exited"),
    ],
)
def test_worker_raises_when_the_machine_of_rank_0_is_unreachable(
    job, error_numbers, expected_text, monkeypatch
):
    async def fail_to_connect(*_):
        raise OSError(next(remaining_numbers, error_numbers[-1]), "injected")

    remaining_numbers = iter(error_numbers)
    monkeypatch.setattr(asyncio.BaseEventLoop, "create_connection", fail_to_connect)
    reset_connection(loader := job[0])
    with pytest.raises(CoordinationError, match=f"rank 0 .* {expected_text}"):
        list(loader)


@pytest.mark.parametrize("rank", [1])
@pytest.mark.parametrize("is_reset", [False, True])
def test_paused_rank_0_with_a_full_backlog_is_not_unreachable(job, is_reset):
    loader, worker = job
    if is_reset:
        worker_channel = loader._run._network.session.channel
        old_connection = worker_channel.connection
        reset_connection(loader)
        wait_until(lambda: worker_channel.connection not in (None, old_connection))
    (entry,) = StoreRendezvous(loader._resources.checkpoint_store, "").list_entries()
    with ExitStack() as stack, pytest.raises(TimeoutError):
        for _ in range(200):
            stack.enter_context(socket.create_connection(("127.0.0.1", entry.address.port), 0.5))
    resume_worker(worker)
    assert save_progress(loader).result().step == 3


@pytest.mark.parametrize("rank", [0])
def test_paused_worker_with_a_full_receive_window_is_not_unreachable(job):
    loader, worker = job
    save_progress(loader, "x" * 1_000_000).result()
    member = loader._run._network._host.server.coordinator.membership.members[1]
    get_option = member.channel.connection._transport.get_extra_info("socket").getsockopt
    assert not get_option(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT)
    resume_worker(worker)
    assert not member.has_exited
    assert worker.wait() == 0


@pytest.mark.skipif(not shutil.which("ip"), reason="this test needs iproute2")
def test_both_ranks_raise_when_their_network_is_down(start_worker):
    program = """
        import pytest
        from exactstream import LoaderOptions, TimeoutOptions
        from exactstream.coordination import close_reasons
        from exactstream.errors import CoordinationError

        close_reasons.UNREACHABLE_SECONDS = 20
        arguments["options"] = LoaderOptions(timeouts=TimeoutOptions(reconnect_seconds=1))
        assert os.system("ip link set lo up") == 0
        loaders = [Loader(**arguments, rank=rank) for rank in range(2)]
        assert [next(loader).step for loader in loaders] == [0, 0]
        assert os.system("ip link set lo down") == 0
        loaders[0].request_stop()  # The coordinator now has unacknowledged data too.
        for loader, text in zip(loaders, ["rank 1 exited", "has been unreachable"]):
            with pytest.raises(CoordinationError, match=text):
                list(loader)
    """
    command = create_unshare_command("--net")
    assert start_worker(program, command, world_size=2, epoch_count=None).wait() == 0


@pytest.mark.parametrize("rank", [1])
def test_firewall_that_refuses_new_connections_only_delays_the_run(job, monkeypatch):
    async def refuse_connection(*_):
        attempts.append(None)
        raise ConnectionRefusedError

    (loader, worker), attempts = job, []
    monkeypatch.setattr(asyncio.BaseEventLoop, "create_connection", refuse_connection)
    wait_until(lambda: len(attempts) > 1, 60)
    worker.send_signal(signal.SIGCONT)
    worker.unblock_program()
    assert save_progress(loader).result().step == 3


@pytest.mark.xfail(strict=True, raises=CoordinationError, reason="an exit gives the same packets")
@pytest.mark.parametrize("rank", [1])
def test_firewall_that_also_resets_the_connection_only_delays_the_run(job, monkeypatch):
    async def refuse_connection(*_):
        raise ConnectionRefusedError

    loader, worker = job
    with monkeypatch.context() as context:
        context.setattr(asyncio.BaseEventLoop, "create_connection", refuse_connection)
        reset_connection(loader)
        resume_worker(worker)
    assert next(loader).step == 3


@pytest.mark.parametrize(
    ("reason", "expected_seconds"),
    [(close_reasons.UNREACHABLE_REASON, 600), (close_reasons.HANGUP_REASON, 10)],
)
def test_refusals_after_a_silent_loss_do_not_shorten_reconnect_seconds(reason, expected_seconds):
    worker_channel = WorkerChannel(TimeoutOptions(reconnect_seconds=600), 0)
    for close_reason in (close_reasons.UNREACHABLE_REASON, reason):
        worker_channel.attach_connection(connection := Mock(), 0)
        worker_channel.record_answer(0)
        worker_channel.detach_connection(connection, close_reason)
    worker_channel.record_refusal("injected")
    for seconds, expected_loss in [(expected_seconds - 1, None), (expected_seconds, "has exited")]:
        worker_channel.check_timers(seconds)
        assert worker_channel.describe_loss(is_urgent=False) == expected_loss
