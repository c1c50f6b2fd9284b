"""A fault of a database, a server or a worker that the transform calls makes no row bad."""

import asyncio
import multiprocessing
import queue
import subprocess
import threading
import xmlrpc.client
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import duckdb
import pytest

from exactstream.errors import BadRowError
from exactstream.transform.failures import FailureKind
from tests.support.transform_jobs import TransformJob
from tests.transform.test_error_causes import check_row_is_kept, classify_call
from tests.transform.test_request_errors import server  # noqa: F401


def test_the_timeout_of_a_queue_makes_no_row_bad(arguments):
    check_row_is_kept(TransformJob(arguments), lambda: queue.Queue().get(timeout=0.01))


def test_a_killed_subprocess_makes_no_row_bad(arguments):
    command = ["sh", "-c", "kill -9 $$"]
    check_row_is_kept(TransformJob(arguments), partial(subprocess.check_call, command))


def receive_from_closed_pipe():
    with multiprocessing.Pipe()[0] as connection:
        connection.recv()


def use_broken_executor():
    with ThreadPoolExecutor(1, initializer=lambda: 1 / 0) as executor:
        executor.submit(int).result()


@pytest.mark.parametrize(
    "function",
    [
        receive_from_closed_pipe,
        use_broken_executor,
        lambda: asyncio.Queue().get_nowait(),
        lambda: threading.Barrier(2).wait(0),
        lambda: duckdb.connect("/dev/null/captions.db", read_only=True),
    ],
)
def test_a_fault_of_a_worker_or_a_database_makes_no_row_bad(function):
    assert classify_call(function) in (FailureKind.ENVIRONMENT, FailureKind.UNDECLARED)


def test_a_failed_remote_procedure_call_makes_no_row_bad(server):  # noqa: F811
    from pyarrow import flight

    kinds = [classify_call(xmlrpc.client.ServerProxy(server.endpoint).get_caption)]
    location, options = ("127.0.0.1", server.server_port), [("grpc.enable_http_proxy", 0)]
    with flight.connect(location, generic_options=options) as client:
        kinds.append(classify_call(partial(client.do_get, flight.Ticket(b"key"))))
    assert set(kinds) <= {FailureKind.ENVIRONMENT, FailureKind.UNDECLARED}


@pytest.mark.parametrize("queue_type", [queue.Queue, queue.SimpleQueue])
def test_a_handler_of_a_queue_timeout_rejects_its_row_only_with_from_none(arguments, queue_type):
    def convert_timeout():
        try:
            queue_type().get(timeout=0.001)
        except queue.Empty:
            raise KeyError("no response")  # noqa: B904

    def reject_row():
        try:
            queue_type().get(timeout=0.001)
        except queue.Empty:
            raise BadRowError("invalid row") from None

    check_row_is_kept(TransformJob(arguments), convert_timeout)
    assert classify_call(reject_row) is FailureKind.BAD_ROW
