"""A cut connection only delays a run, and does not hide the end of a process."""

import asyncio
import signal
import socket
import threading
import time
from contextlib import closing, suppress
from itertools import cycle, islice
from textwrap import dedent
from unittest.mock import Mock

import pytest

from exactstream import Loader, LoaderOptions, TimeoutOptions
from exactstream.coordination.coordinator.membership import WRONG_TOKEN_REASON
from exactstream.coordination.messages import Rejection
from exactstream.coordination.transport import network
from exactstream.coordination.transport.rendezvous import StoreRendezvous
from exactstream.coordination.worker.channel import WorkerChannel
from exactstream.errors import CoordinationError
from exactstream.storage import open_store
from exactstream.threads import DaemonThreadPool
from tests.coordination.coordinator_proxy import CoordinatorProxy
from tests.coordination.test_coordinator_process import list_coordinators
from tests.coordination.test_live_coordinator import encode_message
from tests.coordination.test_unreachable_machines import reset_connection
from tests.coordination.worker_process import IDLE_PROGRAM
from tests.support.loader_jobs import wait_until
from tests.support.progress import save_progress, save_state

pytestmark = pytest.mark.timeout(120)

HEARTBEAT_CONSTANT = "exactstream.coordination.channel._MAX_HEARTBEAT_SECONDS"
SHORT_HEARTBEAT_SECONDS = 0.2
SAVING_PROGRAM = """
    with Loader(**arguments) as loader:
        next(loader)
        save_progress(loader).result()
"""


@pytest.fixture
def arguments(arguments):
    return arguments | {"world_size": 2, "epoch_count": None}


@pytest.fixture
def proxy(arguments):
    with closing(CoordinatorProxy(open_store(arguments["checkpoint_location"]))) as proxy:
        yield proxy


@pytest.fixture
def start_rank_1(start_worker, proxy):
    return lambda *parts: start_worker(proxy.setup_program + "".join(map(dedent, parts)), rank=1)


@pytest.mark.parametrize("reconnect_seconds", [1, TimeoutOptions().reconnect_seconds])
def test_reset_that_only_rank_0_sees_is_a_delay(arguments, proxy, start_rank_1, reconnect_seconds):
    worker = start_rank_1(IDLE_PROGRAM, "save_progress(loader).result()")
    options = LoaderOptions(timeouts=TimeoutOptions(reconnect_seconds=reconnect_seconds))
    with Loader(**arguments, rank=0, options=options) as loader:
        list(islice(loader, 3))
        save_progress(loader).result()
        worker.wait_until_blocked()
        proxy.reset_connections("coordinator")
        worker.unblock_program()
        save_progress(loader).result()
    assert worker.wait() == 0


def test_message_that_outlasts_the_answer_timeout_arrives(arguments, proxy, start_rank_1):
    proxy.seconds_per_byte = 8e-6
    worker = start_rank_1(
        f"import exactstream; {HEARTBEAT_CONSTANT} = 0.6",
        SAVING_PROGRAM.replace("result()", "result(60)"),
    )
    with Loader(**arguments, rank=0) as loader:
        loader.save_checkpoint("x" * 1_000_000, after_batch=next(loader)).result()
        assert worker.wait() == 0


def test_report_that_outlasts_the_answer_timeout_arrives(arguments, proxy, start_rank_1):
    proxy.seconds_per_byte = 8e-6
    worker = start_rank_1(
        f"import exactstream.loader; {HEARTBEAT_CONSTANT} = 0.6\n",
        # Like many bad rows.
        "exactstream.runtime.static.backend.encode_metadata = lambda _: ' ' * 1_000_000",
        SAVING_PROGRAM,
    )
    with Loader(**arguments, rank=0) as loader:
        loader.save_checkpoint(after_batch=next(loader)).result(60)
        assert worker.wait() == 0


def test_worker_reconnects_to_the_host_that_answered_late(arguments, start_worker, monkeypatch):
    hosts = ("127.0.0.1", "127.0.0.2")
    program = f"""
    from exactstream.coordination.transport import address
    address._list_hosts = lambda: {hosts}{IDLE_PROGRAM}"""
    worker = start_worker(program, rank=0)
    wait_until(StoreRendezvous(open_store(arguments["checkpoint_location"]), "").list_entries, 60)
    worker.send_signal(signal.SIGSTOP)
    create_connection = asyncio.BaseEventLoop.create_connection

    async def drop_packets_to_second_host(loop, create_protocol, host, port):
        if host == hosts[1]:
            worker.send_signal(signal.SIGCONT)
            await asyncio.Future()
        return await create_connection(loop, create_protocol, host, port)

    monkeypatch.setattr(asyncio.BaseEventLoop, "create_connection", drop_packets_to_second_host)
    monkeypatch.setattr(HEARTBEAT_CONSTANT, SHORT_HEARTBEAT_SECONDS)
    with Loader(**arguments, rank=1) as loader:
        list(islice(loader, 3))
        reset_connection(loader)
        assert save_progress(loader).result(40).step == 3


def test_rank_that_dies_while_it_reconnects_is_noticed(arguments, proxy, start_rank_1):
    worker = start_rank_1(
        f"import exactstream; {HEARTBEAT_CONSTANT} = {SHORT_HEARTBEAT_SECONDS}", IDLE_PROGRAM
    )
    options = LoaderOptions(timeouts=TimeoutOptions(reconnect_seconds=1))
    with Loader(**arguments, rank=0, options=options) as loader:
        list(islice(loader, 3))
        save_progress(loader).result()
        worker.wait_until_blocked()
        proxy.drop_data("coordinator")
        proxy.dropped_senders.add("worker")
        connection_count = len(proxy.connections)
        wait_until(lambda: len(proxy.connections) > connection_count + 1)
        worker.kill()
        with pytest.raises(CoordinationError, match="rank 1 exited"):
            list(loader)


@pytest.mark.parametrize("sides", [["worker", "coordinator"], ["coordinator"]], ids="+".join)
def test_outcome_arrives_after_a_reset_while_rank_0_closes(arguments, proxy, start_rank_1, sides):
    worker = start_rank_1(SAVING_PROGRAM)
    with Loader(**arguments, rank=0) as loader:
        next(loader)
        wait_until(lambda: proxy.has_received("worker", b"CursorReport"))
        proxy.drop_data("coordinator")
        save_progress(loader).result()
    proxy.reset_connections(*sides)
    assert worker.wait() == 0


@pytest.mark.parametrize("is_latest_refused", [False, True])
def test_rank_that_missed_the_first_run_loads_its_state(
    arguments, proxy, start_rank_1, is_latest_refused
):
    def load_state():
        with closing(Loader(**arguments, rank=0)) as loader:
            loader.load_state_dict(state)
            return next(loader).step

    with Loader(**arguments | {"world_size": 1}) as loader:
        state, _ = [save_state(loader) for batch in islice(loader, 9) if batch.step in (3, 8)]
    if is_latest_refused:
        arguments["global_batch_size"] = {0: 16, 5: 30}
    proxy.drop_data("coordinator")
    worker = start_rank_1(f"""
        loader = Loader(**arguments)
        loader.load_state_dict({state!r})
        assert next(loader).step == 4
    """)
    with closing(DaemonThreadPool(1, "rank-0")) as thread:
        future = thread.submit_task(load_state)
        wait_until(lambda: proxy.has_received("worker", b"Join"))
        time.sleep(4)
        proxy.reset_connections("worker", "coordinator")
        assert future.result() == 4
    assert worker.wait() == 0


def test_closing_rank_0_serves_a_paused_rank(arguments, start_worker, monkeypatch):
    monkeypatch.setattr(HEARTBEAT_CONSTANT, SHORT_HEARTBEAT_SECONDS)
    program = """
        with Loader(**arguments) as loader:
            next(loader)
            futures = [save_progress(loader) for _ in range(9)]
            futures[0].result()
            wait_for_test()
            assert [future.result().step for future in futures] == [1] * 9
    """
    worker = start_worker(program, rank=1)
    with Loader(**arguments, rank=0) as loader:
        next(loader)
        collector = loader._run._network._host.server.coordinator._collector
        wait_until(lambda: len(collector._pending) == 9)
        save_progress(loader).result()
        worker.wait_until_blocked()
        worker.send_signal(signal.SIGSTOP)
        for _ in range(8):
            save_progress(loader, "x" * 1_000_000)
    time.sleep(20 * SHORT_HEARTBEAT_SECONDS)
    worker.send_signal(signal.SIGCONT)
    worker.unblock_program()
    assert worker.wait() == 0


def test_coordinator_process_serves_a_paused_rank_after_close(arguments, start_worker, monkeypatch):
    monkeypatch.setattr(network, "MAX_IN_PROCESS_WORKER_COUNT", 1)
    program = """
        with Loader(**arguments) as loader:
            futures = [save_progress(loader) for _ in range(8)]
            (model_save := Future()).cancel()
            save_progress(loader, commit_after=model_save).exception()  # All reports have arrived.
            wait_for_test()
            assert [future.result().step for future in futures] == [0] * 8
    """
    worker = start_worker(program, rank=1)
    with Loader(**arguments, rank=0) as loader:
        worker.wait_until_blocked()
        worker.send_signal(signal.SIGSTOP)
        for _ in range(8):
            save_progress(loader, "x" * 1_000_000)
    worker.send_signal(signal.SIGCONT)
    worker.unblock_program()
    assert worker.wait() == 0
    wait_until(lambda: not list_coordinators(), 60)


def test_worker_raises_if_another_coordinator_has_the_port(arguments, start_worker):
    """A reset can overtake that coordinator's rejection. Here, every second one is lost."""

    def reject_workers():
        with suppress(OSError):
            for reply in cycle([encode_message(Rejection(WRONG_TOKEN_REASON)), b""]):
                with listener.accept()[0] as connection:
                    connection.recv(1 << 16)
                    connection.sendall(reply)

    worker = start_worker(IDLE_PROGRAM, rank=0)
    with Loader(**arguments, rank=1) as loader:
        (entry,) = StoreRendezvous(loader._resources.checkpoint_store, "").list_entries()
        worker.kill()
        worker.wait()
        with socket.create_server(("127.0.0.1", entry.address.port)) as listener:
            threading.Thread(target=reject_workers, daemon=True).start()
            with pytest.raises(CoordinationError, match=r"rank 0 .* has exited"):
                list(loader)
            listener.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("ending", ["sys.exit(1)", "try: 1 / 0\nfinally: loader.close()"])
def test_failing_rank_0_exits_although_a_rank_never_joined(start_worker, ending):
    program = """
        from exactstream import LoaderOptions, TimeoutOptions
        options = LoaderOptions(timeouts=TimeoutOptions(launch_error_seconds=1))
        loader = Loader(**arguments, options=options)
        next(loader)
    """
    assert start_worker(dedent(program) + ending, rank=0, read_only=True).wait() == 1


@pytest.mark.parametrize("silent_seconds", [0, 13], ids=["slow", "cut"])
def test_large_message_delays_no_reconnection_after_a_cut(silent_seconds):
    channel = WorkerChannel(TimeoutOptions(), 0)
    channel.attach_connection(Mock(get_silent_seconds=lambda: silent_seconds), 0)
    channel.record_answer(0)
    channel.send_message(Rejection("x" * 1_000_000))
    channel.check_timers(13)
    assert channel.needs_connection == bool(silent_seconds)
