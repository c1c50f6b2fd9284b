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

from exactstream.coordination.transport import host, relay, relay_process
from exactstream.ipc.child_process import ChildProcess
from exactstream.options import TimeoutOptions
from tests.coordination.loopback_run import SETTINGS, LoopbackRun
from tests.coordination.test_live_coordinator import (
    UNAUTHENTICATED_REQUESTS,
    check_run_commits,
    read_rejection,
)
from tests.support.loader_jobs import wait_until
from tests.support.worker_processes import is_running

RELAY_COUNT = 2


def list_relays():
    children = psutil.process_iter(["ppid", "cmdline"])
    return [
        child
        for child in children
        if child.info["ppid"] == psutil.Process().pid
        and relay.__name__ in " ".join(child.info["cmdline"] or ())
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
    monkeypatch.setattr(host, "choose_relay_count", lambda _: RELAY_COUNT)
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
    assert "exited with signal 9" in caplog.text


def test_run_commits_if_no_relay_can_start(run, store, caplog, monkeypatch):
    def fail_to_start(*_, **__):
        raise OSError(errno.ENOMEM, "Cannot allocate memory")

    monkeypatch.setattr(relay_process, "ChildProcess", fail_to_start)
    check_run_commits(run, store)
    assert "did not start" in caplog.text


def test_hung_relays_are_replaced(run, store, caplog, monkeypatch):
    run.start_all_workers()
    monkeypatch.setattr(relay_process, "_PING_SECONDS", 0.4)
    hung_relays = list_relays()
    for process in hung_relays:
        process.suspend()
    check_run_commits(run, store)
    assert "A relay process hung" in caplog.text
    assert count_worker_sockets(set(list_relays()) - set(hung_relays)) == SETTINGS.world_size - 1


def test_relay_exits_when_its_link_closes():
    with socket.create_server(("127.0.0.1", 0)) as listening_socket:
        process = ChildProcess(f"{relay.__name__}:run_relay")
        process.link.send_message("start_relay", 1, files=[listening_socket])
    with closing(process):
        process.link.close()
        assert process.describe_exit() == "code 0"


def test_relay_ends_with_its_parent_although_a_fork_keeps_its_link_open():
    program = f"""
import os, psutil, socket, sys
from exactstream.ipc.child_process import ChildProcess
listening_socket = socket.create_server(("127.0.0.1", 0))
process = ChildProcess("{relay.__name__}:run_relay")
process.link.send_message("start_relay", 1, files=[listening_socket])
connection = socket.create_connection(listening_socket.getsockname())
process.link.socket.recv(1)  # The running relay reports the connection.
[child] = psutil.Process().children()
if os.fork():
    print(child.pid, flush=True)
sys.stdin.read()
"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", program], **pipes) as parent:
        process = psutil.Process(int(parent.stdout.readline()))
        parent.kill()
        wait_until(lambda: not is_running(process))


def test_description_of_many_workers_is_abbreviated():
    description = replace(SETTINGS, world_size=16384).describe_workers(range(0, 16384, 2))
    assert description.startswith("ranks 0, 2, 4, ")
    assert description.endswith(", ... (8192 in all)")
    assert len(description) < 500
