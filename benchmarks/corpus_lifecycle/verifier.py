"""Runs `exactstream verify` on several hosts, for logs that exceed one machine's disk.

python -m benchmarks.corpus_lifecycle.verifier BARRIER_ADDRESS HOST_ADDRESS... -- verify ...

Every host runs the unchanged checks, with `RANK` set to its index. It converts its own logs, runs
its share of each later task list, and reads the other hosts' temporary files over TCP.
"""

import io
import os
import re
import socket
import socketserver
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from enum import Enum
from functools import cache, partial
from multiprocessing import get_context
from pathlib import Path, PosixPath

import msgspec
import numpy as np

from exactstream.cli import main
from exactstream.testing.barrier import Barrier, connect_with_retries
from exactstream.testing.events import Event
from exactstream.verification import (
    entry_buckets,
    log_reader,
    report,
    row_counter,
    stored_table,
    verifier,
)
from exactstream.verification.parallel import Workspace

_TIMEOUT_SECONDS = 3600
_ADDRESSES_VARIABLE = "VERIFIER_ADDRESSES"
_RESULT_TYPES = {
    result_type.__name__: result_type
    for result_type in (
        *(list, tuple, dict, Counter, PosixPath, np.ndarray, log_reader.WorkerLog),
        *(stored_table.StoredTable, stored_table._Part, stored_table._ColumnEncoding),
        *(entry_buckets.EntryGroup, report.Examples, row_counter.RowTotals, row_counter.RowProblem),
    )
}


def encode_result(value: object) -> object:
    """Return a scalar, or a type's name and its content. Pickles must not cross the network."""
    match value:
        case None | int() | float() | str():
            return value
        case np.generic():
            return value.item()
        case msgspec.Struct():
            return "Event", msgspec.json.encode(value)
        case np.ndarray():
            np.save(file := io.BytesIO(), value, allow_pickle=False)
            content = file.getvalue()
        case Enum():
            content = value.name
        case Path():
            content = str(value)
        case list() | tuple():
            content = list(map(encode_result, value))
        case _:
            items = value.items() if isinstance(value, dict) else vars(value).items()
            content = list(map(encode_result, items))
    return type(value).__name__, content


def decode_result(value: object) -> object:
    if not isinstance(value, list):
        return value
    name, content = value
    if name == "Event":
        return msgspec.json.decode(content, type=Event)
    if (result_type := _RESULT_TYPES[name]) is np.ndarray:
        return np.load(io.BytesIO(content), allow_pickle=False)
    if isinstance(content, str):
        return Path(content) if result_type is PosixPath else result_type[content]
    items = list(map(decode_result, content))
    if issubclass(result_type, list | tuple):
        return getattr(result_type, "_make", result_type)(items)
    if issubclass(result_type, dict):
        return result_type(dict(items))
    vars(result := object.__new__(result_type)).update(items)
    return result


class _FileHandler(socketserver.StreamRequestHandler):
    """Answers each line `START SIZE NAME` with the length of that byte range, and the range."""

    disable_nagle_algorithm = True

    def handle(self) -> None:
        for line in self.rfile:
            start, size, name = line.decode().split()
            if not re.fullmatch(r"(/[\w-]+)+", name):
                return
            with open(self.server.directory + name, "rb", buffering=0) as file:  # noqa: PTH123
                file.seek(int(start))
                data = file.read(int(size))
            self.wfile.write(len(data).to_bytes(8) + data)


def serve_files(listener: socket.socket, directory: str) -> None:
    server = socketserver.ThreadingTCPServer(("", 0), _FileHandler, bind_and_activate=False)
    server.socket, server.directory, server.daemon_threads = listener, directory, True
    server.serve_forever()


@cache
def _connect_to_host(host_index: int) -> io.BufferedRWPair:
    host, port = os.environ[_ADDRESSES_VARIABLE].split()[host_index].split(":")
    return connect_with_retries((host, int(port)), _TIMEOUT_SECONDS).makefile("rwb")


class HostFile(ExitStack):
    """The part of `Path` and of a file that `verify` uses, for a temporary file of any host."""

    def __init__(self, path: str) -> None:
        super().__init__()
        host_index, self._name = re.search(r"/host-(\d+)-\w+(/.*)", path).groups()
        self._host_index, self._offset = int(host_index), 0

    def open(self, _: str) -> "HostFile":
        return self

    def seek(self, offset: int) -> None:
        self._offset = offset

    def read(self, size: int = -1) -> bytes:
        stream = _connect_to_host(self._host_index)
        stream.write(f"{self._offset} {size} {self._name}\n".encode())
        stream.flush()
        if len(header := stream.read(8)) < 8:
            raise ConnectionError(f"host {self._host_index} did not serve {self._name}")
        return stream.read(int.from_bytes(header))

    read_bytes = read


def run_shared_task(function, task):
    """A child process imports this module to unpickle it, and so reads through `HostFile`."""
    stored_table.Path = HostFile
    return function(task)


class SharedVerification:
    """Replaces the functions of `verify` that divide its work."""

    def __init__(self, rank: int, host_count: int, barrier: Barrier) -> None:
        self._rank, self._host_count, self._barrier = rank, host_count, barrier
        self._read_logs, self._map_tasks = verifier.read_logs, Workspace.map_tasks
        self._call_count, self._start_time = 0, time.monotonic()

    def read_logs(self, *arguments) -> list[log_reader.WorkerLog]:
        logs = self._read_logs(*arguments)
        log_reader.Path = stored_table.Path = HostFile
        Workspace.map_tasks = lambda *values: self.map_tasks(*values)
        return [log for part in self._gather_results(logs) for log in part]

    def map_tasks(self, workspace: Workspace, function, tasks, byte_count: int) -> list:
        own_tasks = tasks[self._rank :: self._host_count]
        function = partial(run_shared_task, function)
        own_results = self._map_tasks(workspace, function, own_tasks, byte_count)
        results = [None] * len(tasks)
        for rank, part in enumerate(self._gather_results(own_results)):
            results[rank :: self._host_count] = part
        return results

    def _gather_results(self, results: list) -> list[list]:
        self._call_count += 1
        name = f"results-{self._call_count}"
        Path(tempfile.tempdir, name).write_bytes(msgspec.msgpack.encode(encode_result(results)))
        self._barrier.wait()
        files = (HostFile(f"/host-{rank}-_/{name}") for rank in range(self._host_count))
        parts = [decode_result(msgspec.msgpack.decode(file.read())) for file in files]
        if not self._rank:
            seconds = time.monotonic() - self._start_time
            print(f"verify: {sum(map(len, parts))} results after {seconds:.0f} s", file=sys.stderr)
        return parts


def run_command(addresses: list[str], arguments: list[str]) -> int:
    """`addresses` has the barrier's address, and then that of each host's file server."""
    rank, host_count = int(os.environ["RANK"]), len(addresses) - 1
    os.environ[_ADDRESSES_VARIABLE] = " ".join(addresses[1:])
    barrier_address, own_address = (
        (host, int(port)) for host, port in (addresses[i].split(":") for i in (0, rank + 1))
    )
    with (
        tempfile.TemporaryDirectory(prefix=f"host-{rank}-") as tempfile.tempdir,
        socket.create_server(own_address, backlog=1024) as listener,
        Barrier(barrier_address, rank, host_count, _TIMEOUT_SECONDS) as barrier,
    ):
        values = listener, tempfile.tempdir
        get_context("spawn").Process(target=serve_files, args=values, daemon=True).start()
        verifier.read_logs = SharedVerification(rank, host_count, barrier).read_logs
        create_report = verifier._create_report

        def create_report_and_wait(*values):
            result = create_report(*values)
            barrier.wait()  # The other hosts read this one's files until then.
            return result

        verifier._create_report = create_report_and_wait
        return main(arguments)


if __name__ == "__main__":
    from benchmarks.corpus_lifecycle import verifier as module

    separator_index = sys.argv.index("--")
    sys.exit(module.run_command(sys.argv[1:separator_index], sys.argv[separator_index + 1 :]))
