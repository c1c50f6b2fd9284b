"""A fork shares no file offset, connection, random stream or finalizer with its trainer."""

import gc
import multiprocessing
import os
import random
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import numpy as np
import pytest
import urllib3

from exactstream import Loader
from exactstream.errors import TransformError
from tests.pipeline.test_pipeline_process import GOOD_IDS, call_at_row_213, read_rows
from tests.support.packages import require_packages


@pytest.mark.parametrize("mode", ["rb", "r+b"])
def test_each_fork_has_its_own_offset_in_an_open_file(arguments, tmp_path, mode):
    (tmp_path / "labels").write_bytes(b"".join(b"%4d" % row_id for row_id in range(600)))

    def read_label(row):
        file.seek(4 * row["id"])
        os.sched_yield()
        return int(file.read(4))

    with (tmp_path / "labels").open(mode, buffering=0) as file:
        file.seek(8)
        assert read_rows(arguments, read_label, process_count=3) == {i: i for i in GOOD_IDS}
        assert file.tell() == 8


class PortHandler(BaseHTTPRequestHandler):
    """Answers with the client's port, and keeps the connection."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.wfile.write(
            b"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\n%5d" % self.client_address[1]
        )


def test_a_client_opens_its_own_connection_in_the_fork(arguments):
    with ThreadingHTTPServer(("127.0.0.1", 0), PortHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with urllib3.HTTPConnectionPool(*server.server_address, retries=False) as pool:

            def request_port():
                return int(pool.request("GET", "/").data)

            trainer_port = request_port()
            assert read_rows(arguments, call_at_row_213(request_port))[213] != trainer_port
            assert request_port() == trainer_port
        server.shutdown()


@require_packages("torch")
def test_forks_draw_other_random_numbers_than_each_other(arguments):
    import torch

    def draw_numbers(_):
        return random.random(), np.random.random(), torch.rand((), dtype=torch.float64).item()

    draw_numbers(None)
    rows = read_rows(arguments, draw_numbers, process_count=2)
    assert [len(set(numbers)) for numbers in zip(*rows.values(), strict=True)] == [588] * 3


@pytest.mark.parametrize("process_count", [None, 2])
@require_packages("torch")
def test_the_trainer_may_have_started_pytorchs_threads(arguments, process_count):
    import torch

    def sum_tensor():
        return torch.ones(1 << 22).sum().item()

    options = {"process_count": process_count, "timeout_seconds": 30}
    assert sum_tensor() == read_rows(arguments, call_at_row_213(sum_tensor), **options)[213]


def test_the_fork_runs_no_finalizer_of_the_trainers_garbage(arguments, tmp_path):
    class Cycle:
        def __del__(self):
            (tmp_path / f"finalized-{os.getpid()}").touch()

    gc.disable()
    try:
        garbage = Cycle()
        garbage.cycle = garbage
        del garbage
        read_rows(arguments, call_at_row_213(gc.collect))
    finally:
        gc.enable()
    gc.collect()
    assert [path.name for path in tmp_path.glob("finalized-*")] == [f"finalized-{os.getpid()}"]


def test_a_transform_may_use_a_queue_that_the_trainer_has_used(arguments):
    queue = multiprocessing.get_context("fork").Queue()
    queue.put("trainer")
    with Loader(**arguments, transform=call_at_row_213(lambda: queue.put("fork"))) as loader:
        list(loader)
        assert [queue.get(timeout=30), queue.get(timeout=30)] == ["trainer", "fork"]


PRINTING_PROGRAM = """
import sys
from exactstream import Loader

print("trainer")
transform = lambda row: row["id"] == 213 and print("fork")
with Loader(sys.argv[1], global_batch_size=64, transform=transform) as loader:
    list(loader)
"""


def test_buffered_output_is_written_once(index_location, monkeypatch):
    monkeypatch.delenv("PYTHONUNBUFFERED", raising=False)
    output = subprocess.check_output([sys.executable, "-c", PRINTING_PROGRAM, index_location])
    assert output == b"trainer\nfork\n"


def test_a_call_that_waits_for_a_thread_of_the_trainer_raises_with_the_remedy(arguments):
    with ThreadPoolExecutor(1) as executor:
        executor.submit(int).result()
        transform = call_at_row_213(lambda: executor.submit(int).result())
        with pytest.raises(TransformError, match=r"process lacks, at .*213.*TransformFactory"):
            read_rows(arguments, transform)
        assert read_rows(arguments, transform, process_count=0)[213] == 0


@pytest.mark.parametrize("waits_for_process", [False, True])
def test_a_long_wait_is_no_deadlock(arguments, waits_for_process):
    event = multiprocessing.Event() if waits_for_process else threading.Event()

    def wait_for_event():
        if not waits_for_process:
            threading.Timer(4, event.set).start()
        return event.wait()

    (timer := threading.Timer(4, event.set)).start()
    assert read_rows(arguments, call_at_row_213(wait_for_event))[213] is True
    timer.join()


def test_an_environment_error_has_the_remedy(arguments):
    own_end, other_end = socket.socketpair()
    with own_end, other_end, pytest.raises(TransformError, match="a connection or a subprocess"):
        read_rows(arguments, call_at_row_213(lambda: own_end.send(b"query")), retry_count=0)


def test_a_fork_neither_uses_nor_holds_the_input_of_a_subprocess(arguments):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as helper:

        def call_helper():
            os.write(helper.stdin.fileno(), b"213\n")
            return helper.stdout.readline()

        with pytest.raises(TransformError, match=r"(?s)BrokenPipeError.*a subprocess"):
            read_rows(arguments, call_at_row_213(call_helper), retry_count=0)
        with Loader(**arguments, transform=len) as loader:
            next(loader)
            assert helper.communicate(b"trainer", timeout=30)[0] == b"trainer"


def test_a_transform_may_use_a_managers_proxy(arguments):
    with multiprocessing.get_context("spawn").Manager() as manager:
        labels = manager.dict({213: "found"})
        assert labels[213] == read_rows(arguments, call_at_row_213(lambda: labels[213]))[213]
