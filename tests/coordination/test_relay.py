"""A coordinator whose sockets are in relay processes, as in a large run."""

import errno
import signal
import socket
import subprocess
import sys
from contextlib import closing

import psutil
import pytest
from msgspec.structs import replace

from exactstream.coordination.transport import relay, relay_process, server
from exactstream.options import TimeoutOptions
from tests.coordination.loopback_run import SETTINGS, LoopbackRun
from tests.coordination.test_live_coordinator import (
    UNAUTHENTICATED_REQUESTS,
    check_run_commits,
    read_rejection,
)

RELAY_COUNT = 2


def list_relays():
    children = psutil.process_iter(["ppid", "cmdline"])
    return [
        child
        for child in children
        if child.info["ppid"] == psutil.Process().pid
        and relay.__name__ in (child.info["cmdline"] or ())
    ]


def count_worker_sockets(processes):
    sockets = (entry for process in processes for entry in process.net_connections("tcp"))
    return sum(entry.status == psutil.CONN_ESTABLISHED for entry in sockets)


@pytest.fixture
def timeouts():
    return TimeoutOptions()


@pytest.fixture
def run(store, timeouts, monkeypatch):
    monkeypatch.setenv("EXACTSTREAM_HOST", "127.0.0.1")
    monkeypatch.setattr(server, "choose_relay_count", lambda _: RELAY_COUNT)
    with closing(LoopbackRun(store, timeouts)) as run:
        yield run
    assert not list_relays()


def test_relays_hold_the_sockets_and_survive_preemption_signals(run, store, caplog):
    run.start_all_workers()
    relays = list_relays()
    assert len(relays) == RELAY_COUNT
    assert count_worker_sockets(relays) == SETTINGS.world_size - 1
    for process in relays:
        for signal_number in (signal.SIGTERM, signal.SIGINT, signal.SIGUSR1):
            process.send_signal(signal_number)
    check_run_commits(run, store)
    assert "relay process" not in caplog.text


def test_bad_requests_are_rejected_through_a_relay(run, store, caplog):
    run.start_worker()
    for request, expected_reason in UNAUTHENTICATED_REQUESTS:
        assert expected_reason in read_rejection(run, request)
    check_run_commits(run, store)
    assert "relay process" not in caplog.text


@pytest.mark.parametrize("timeouts", [TimeoutOptions(checkpoint_seconds=1)])
def test_relayed_connection_without_a_join_is_closed(run):
    run.start_worker()
    assert read_rejection(run, b"") == "no Join message arrived"


def test_run_commits_after_its_relays_are_killed(run, store, caplog):
    run.start_all_workers()
    for process in list_relays():
        process.kill()
    check_run_commits(run, store)
    assert "exited with code -9" in caplog.text


def test_run_commits_if_no_relay_can_start(run, store, caplog, monkeypatch):
    def fail_to_start(*_):
        raise OSError(errno.ENOMEM, "Cannot allocate memory")

    monkeypatch.setattr(relay_process, "_start_process", fail_to_start)
    check_run_commits(run, store)
    assert "did not start" in caplog.text


def test_relay_exits_when_its_link_closes():
    link_socket, child_socket = socket.socketpair()
    with link_socket, child_socket, socket.create_server(("127.0.0.1", 0)) as listening_socket:
        descriptors = (child_socket.fileno(), listening_socket.fileno())
        process = relay_process._start_process(descriptors, backlog=1)
    assert process.wait(60) == 0


def test_relay_ends_with_its_parent_although_its_link_stays_open():
    link_socket, child_socket = socket.socketpair()
    with link_socket, child_socket, socket.create_server(("127.0.0.1", 0)) as listening_socket:
        descriptors = (child_socket.fileno(), listening_socket.fileno())
        program = (
            f"from {relay_process.__name__} import _start_process; "
            f"process = _start_process({descriptors}, 1); input()"
        )
        command = [sys.executable, "-c", program]
        with (
            subprocess.Popen(command, stdin=subprocess.PIPE, pass_fds=descriptors) as parent,
            socket.create_connection(listening_socket.getsockname()),
        ):
            child_socket.close()
            link_socket.settimeout(60)
            assert link_socket.recv(4096)  # The running relay reports the connection.
            parent.kill()
            assert link_socket.recv(4096) == b""


def test_description_of_many_workers_is_abbreviated():
    description = replace(SETTINGS, world_size=16384).describe_workers(range(0, 16384, 2))
    assert description.startswith("ranks 0, 2, 4, ")
    assert description.endswith(", ... (8192 in all)")
    assert len(description) < 500
