"""A fault of a database, a server or a worker that the transform calls makes no row bad."""

import asyncio
import gzip
import multiprocessing
import queue
import sqlite3
import subprocess
import threading
import xmlrpc.client
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import duckdb
import pytest

from exactstream.transform.failures import FailureKind, classify_error, reclassify_quotation
from tests.loader.test_error_causes import check_row_is_kept, classify_call
from tests.loader.test_request_errors import server  # noqa: F401
from tests.support.transform_jobs import TransformJob

BAD_ROW, ENVIRONMENT = FailureKind.BAD_ROW, FailureKind.ENVIRONMENT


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
    ("function", "kind"),
    [
        (receive_from_closed_pipe, ENVIRONMENT),
        (use_broken_executor, ENVIRONMENT),
        (lambda: asyncio.Queue().get_nowait(), ENVIRONMENT),
        (lambda: threading.Barrier(2).wait(0), ENVIRONMENT),
        (lambda: duckdb.connect("/dev/null/captions.db", read_only=True), ENVIRONMENT),
        (lambda: duckdb.connect().execute("select 'x'::int"), BAD_ROW),
        (
            lambda: sqlite3.connect(":memory:").execute("select cast(x'ff' as text)").fetchall(),
            BAD_ROW,
        ),
        (lambda: gzip.decompress(gzip.compress(b"text")[:-9]), BAD_ROW),
        (lambda: subprocess.check_call(["false"]), BAD_ROW),
    ],
)
def test_a_fault_differs_from_invalid_data(function, kind):
    assert classify_call(function) is kind


def test_a_failed_remote_procedure_call_is_an_environment_error(server):  # noqa: F811
    from pyarrow import flight

    assert classify_call(xmlrpc.client.ServerProxy(server.endpoint).get_caption) is ENVIRONMENT
    location, options = ("127.0.0.1", server.server_port), [("grpc.enable_http_proxy", 0)]
    with flight.connect(location, generic_options=options) as client:
        assert classify_call(partial(client.do_get, flight.Ticket(b"key"))) is ENVIRONMENT


def create_error(class_name, *arguments, **attributes):
    module_name, _, name = class_name.rpartition(".")
    return type(name, (Exception,), {"__module__": module_name, **attributes})(*arguments)


@pytest.mark.parametrize(
    ("error", "kind"),
    [
        (create_error("psycopg2.OperationalError", pgcode=None), ENVIRONMENT),
        (create_error("psycopg2.InterfaceError", pgcode=None), ENVIRONMENT),
        (create_error("psycopg2.InternalError", pgcode="25P02"), ENVIRONMENT),
        (create_error("psycopg.OperationalError", sqlstate="54000"), BAD_ROW),
        (create_error("asyncpg.exceptions.QueryCanceledError", sqlstate="57014"), ENVIRONMENT),
        (create_error("pg8000.dbapi.DatabaseError", {"C": "57014"}), ENVIRONMENT),
        (create_error("pg8000.dbapi.DatabaseError", {"C": "22P02"}), BAD_ROW),
        (create_error("pymysql.err.OperationalError", sqlstate="HY000"), ENVIRONMENT),
        (create_error("pymongo.errors.ConnectionFailure"), ENVIRONMENT),
        (create_error("pymongo.errors.OperationFailure", code=133), ENVIRONMENT),
        (create_error("pymongo.errors.OperationFailure", code=51091), BAD_ROW),
        (create_error("thrift.transport.TTransport.TTransportException"), ENVIRONMENT),
        (create_error("redis.exceptions.DataError"), BAD_ROW),
        (RuntimeError("read failed: Stale file handle (os error 116)"), ENVIRONMENT),
        (RuntimeError("unknown label: Connection refused"), BAD_ROW),
    ],
    ids=repr,
)
def test_the_class_and_the_code_identify_a_fault_of_other_clients(error, kind):
    assert reclassify_quotation(classify_error(error), {"label": "Connection refused"}).kind is kind


@pytest.mark.parametrize(("sql_state", "kind"), [("57P01", ENVIRONMENT), ("54000", BAD_ROW)])
def test_the_error_of_the_driver_decides_for_its_wrapper(sql_state, kind):
    error = create_error("sqlalchemy.exc.OperationalError")
    error.__cause__ = create_error("psycopg2.OperationalError", pgcode=sql_state)
    assert classify_error(error).kind is kind


@pytest.mark.parametrize("probe", [queue.Queue().get_nowait, asyncio.get_event_loop])
def test_a_handled_exception_counts_only_if_its_handler_converts_it(probe):
    def parse_in_fallback():
        try:
            probe()
        except (queue.Empty, RuntimeError):
            int("x")

    def convert_error():
        try:
            probe()
        except (queue.Empty, RuntimeError):
            raise LookupError("no response")  # noqa: B904

    with ThreadPoolExecutor(1) as executor:
        kinds = executor.map(classify_call, [parse_in_fallback, convert_error])
        assert list(kinds) == [BAD_ROW, ENVIRONMENT]


@pytest.mark.parametrize("queue_type", [queue.Queue, queue.SimpleQueue])
def test_a_queue_timeout_counts_if_another_function_converts_it(queue_type):
    def raise_error():
        raise LookupError("no response")

    def call_with_handler(get_item):
        try:
            get_item()
        except queue.Empty:
            raise_error()

    getters = [lambda: queue_type().get(timeout=0.001), lambda: queue_type().get(block=False)]
    getters.append(lambda: queue_type().get(timeout=0))
    kinds = [classify_call(lambda getter=getter: call_with_handler(getter)) for getter in getters]
    assert kinds == [ENVIRONMENT, BAD_ROW, BAD_ROW]


@pytest.mark.parametrize(("path", "kind"), [(None, BAD_ROW), ("/mnt/a.mkv", ENVIRONMENT)])
def test_ffmpeg_reports_truncated_media_as_an_io_error(path, kind):
    """These are the errors of PyAV 19 and FFmpeg 9 for the first 100 bytes of a Matroska file."""
    error_type = type("OSError", (OSError,), {"__module__": "av.error"})
    assert classify_error(error_type(5, "Input/output error", path or "<none>")).kind is kind
    text = f"Error opening input file {path or '-'}.\nError opening input files: Input/output error"
    assert classify_error(RuntimeError(f"File ended prematurely\n{text}")).kind is kind


def test_a_poll_in_the_handlers_own_frame_is_no_timeout():
    def raise_error():
        raise ValueError("invalid row")

    def poll_and_parse():
        try:
            queue.SimpleQueue().get(timeout=0)
        except queue.Empty:
            raise_error()

    assert classify_call(poll_and_parse) is BAD_ROW


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals a converted timeout")
def test_a_fallback_after_a_queue_timeout_can_reject_its_row():
    def parse_row():
        raise ValueError("invalid row")

    def parse_in_fallback():
        try:
            queue.Queue().get(timeout=0.001)
        except queue.Empty:
            parse_row()

    assert classify_call(parse_in_fallback) is BAD_ROW
