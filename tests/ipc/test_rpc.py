"""Links between real sockets and processes."""

import logging
import os
import signal
import socket
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from queue import SimpleQueue
from threading import Lock
from types import SimpleNamespace

import pytest

from exactstream.errors import ExactStreamError
from exactstream.ipc.child_process import ChildProcess
from exactstream.ipc.local_leader import elect_leader
from exactstream.ipc.process_pool import map_in_processes
from exactstream.ipc.rpc import Link, LinkClosedError, forward_log_records

pytestmark = pytest.mark.timeout(120)


class ChildService:
    def __init__(self):
        self.values, self.future = [], Future()

    def add_value(self, value):
        self.values.append(value)

    def read_file(self, byte_count, descriptor):
        self.values.append(os.pread(descriptor, byte_count, 0))

    def get_attribute(self, name):
        return getattr(self, name)

    def resolve_future(self, value):
        self.future.set_result(value)

    def call_function(self, function, *arguments):
        return function(*arguments)


def serve_parent(link):
    forward_log_records(link.send_log_record)
    link.handle_messages(ChildService())


@pytest.fixture
def link_errors():
    return SimpleQueue()


@pytest.fixture
def child(link_errors):
    with closing(ChildProcess(f"{__name__}:serve_parent")) as child:
        child.link.start_receiving(None, link_errors.put)
        yield child


def test_a_stopped_peer_blocks_no_sender_and_receives_each_threads_messages_in_order(
    child, tmp_path
):
    def send_values(thread_index):
        values = [(thread_index, bytes([i]) * (i * 7919 % 100_000)) for i in range(100)]
        for value in values:
            child.link.send_message("add_value", value)
        return values

    process_id = child.link.start_call("call_function", os.getpid).result()
    os.kill(process_id, signal.SIGSTOP)
    with ThreadPoolExecutor(4) as executor:
        expected = [value for values in executor.map(send_values, range(4)) for value in values]
    (path := tmp_path / "file").write_bytes(b"content")
    with path.open() as file:  # It is closed before the message is sent.
        child.link.send_message("read_file", 4, files=[file])
    os.kill(process_id, signal.SIGCONT)
    *values, content = child.link.start_call("get_attribute", "values").result()
    assert (sorted(values, key=lambda value: value[0]), content) == (expected, b"cont")


def test_a_call_that_returns_a_future_does_not_delay_later_calls(child):
    deferred_call = child.link.start_call("get_attribute", "future")
    assert child.link.start_call("call_function", abs, -3).result() == 3
    assert not deferred_call.done()
    child.link.send_message("resolve_future", "result")
    assert deferred_call.result() == "result"


def test_errors_and_log_records_reach_the_parent(child, caplog):
    with pytest.raises(ValueError, match=r"(?s)invalid literal.*In process \d+"):
        child.link.start_call("call_function", int, "x").result()
    with pytest.raises(TypeError, match="cannot pickle"):
        child.link.start_call("call_function", Lock).result()
    child.link.start_call("call_function", logging.warning, "row %d", 7).result()
    assert caplog.messages == ["row 7"]


def test_the_exit_of_a_child_closes_its_link(child, link_errors):
    child.link.send_message("call_function", os._exit, 3)
    assert isinstance(link_errors.get(), LinkClosedError)
    assert child.describe_exit() == "code 3"


@pytest.mark.parametrize("byte_count", [0, 3, 8, 20])
def test_a_truncated_message_is_not_delivered(byte_count):
    first, second = socket.socketpair()
    with first, second:
        Link(first).send_message("fail_test", "delivered")
        second.sendall(second.recv(1000)[:byte_count])
        second.close()
        with pytest.raises(LinkClosedError):
            Link(first).handle_message(SimpleNamespace(fail_test=pytest.fail))


def square_number(number, report_progress):
    if number < 0:
        os._exit(1)
    report_progress(number)
    return number**2


@pytest.mark.parametrize("task_count", [1, 20])
def test_a_process_pool_returns_results_in_task_order(task_count):
    numbers, progress = range(task_count), []
    results = map_in_processes(square_number, numbers, 2, str, progress.append)
    assert (results, sorted(progress)) == ([number**2 for number in numbers], list(numbers))


def test_a_process_pool_names_the_task_of_a_crash():
    with pytest.raises(ExactStreamError, match="crashed at -5"):
        map_in_processes(square_number, [1, 2, -5, 3], 2, "crashed at {}".format)


def test_each_key_has_one_leader_until_it_closes(tmp_path):
    keys = [os.fsencode(tmp_path / name) for name in "ab"]
    for _ in range(2):
        with ThreadPoolExecutor(16) as executor:
            elections = list(executor.map(elect_leader, keys * 8))
        assert [sum(e.is_leader for e in elections[i::2]) for i in range(2)] == [1, 1]
        for election in elections:
            election.socket.close()
