"""An HTTP proxy on loopback that injects faults and counts requests, in its own processes.

    with run_fault_proxy(bucket) as proxy:
        proxy.set_faults(latency_seconds=0.03, slow_fraction=0.01, slow_seconds=2)
        proxy.set_faults(failure="lost_response", failure_count=1, method="PUT")
        proxy.set_faults(failure="reset", failure_seconds=30)  # An outage.
        store = open_store(bucket.url, proxy.bucket.get_options())

Each proxy process reads commands from its standard input and exits when that closes.
"""

import asyncio
import random
import socket
import struct
import subprocess
import sys
import threading
import time
from collections import deque
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from typing import Literal

import msgspec

MAX_LOG_LENGTH = 1_000_000
STREAM_BUFFER_BYTES = 1 << 20
UNAVAILABLE_BODY = b"<Error><Code>SlowDown</Code></Error>"
CONFLICT_BODY = b"<Error><Code>ConditionalRequestConflict</Code></Error>"

Failure = Literal[
    "reset",  # Resets the connection without forwarding the request.
    "hang",  # Neither forwards nor answers the request.
    "unavailable",  # Answers 503 without forwarding.
    "conflict",  # Answers 409 without forwarding, as S3 does during a competing create.
    "maintenance_page",  # Answers 200 with an HTML page, without forwarding.
    "short_body",  # Sends half of the response body and closes the connection.
    "corrupt_body",  # Flips one bit of the response body.
    "lost_response",  # Forwards the request, then resets the connection.
    "ignore_condition",  # Turns 412 into 200, like a server without conditional create.
]


class Faults(msgspec.Struct, forbid_unknown_fields=True):
    """The faults for requests that match `method` and `path_substring`."""

    latency_seconds: float = 0.0
    slow_fraction: float = 0.0
    slow_seconds: float = 2.0  # Replaces latency_seconds for slow_fraction of the requests.
    failure: Failure | None = None
    failure_fraction: float = 1.0
    failure_count: int | None = None  # Failures stop after this many in each proxy process.
    failure_seconds: float | None = None  # Failures stop this long after set_faults.
    method: str | None = None
    path_substring: str = ""


class RequestRecord(msgspec.Struct):
    """One request. Times are `time.time()`. `status` is 0 unless a response was sent."""

    method: str
    path: str
    byte_range: str
    request_bytes: int
    start_time: float
    end_time: float | None = None
    status: int = 0
    response_bytes: int = 0
    failure: Failure | None = None
    is_slow: bool = False


class ProxyStatistics(msgspec.Struct):
    """Counts since the last `clear_requests`. Bytes are those of bodies."""

    request_count: int = 0
    request_bytes: int = 0
    response_bytes: int = 0
    failure_count: int = 0
    slow_count: int = 0


class FaultProxy:
    """Controls the proxy processes. `bucket` reaches the upstream bucket through them."""

    def __init__(self, bucket, processes: list[subprocess.Popen]) -> None:
        self.bucket = bucket
        self._processes = processes
        self._lock = threading.Lock()

    def set_faults(self, **fields) -> None:
        """Replace the faults with `Faults(**fields)`. No arguments means no faults."""
        self._send_command("set_faults", msgspec.convert(fields, Faults))

    def clear_requests(self) -> None:
        """Reset the statistics and the request log."""
        self._send_command("clear_requests")

    def get_statistics(self) -> ProxyStatistics:
        replies = self._send_command("get_statistics")
        return ProxyStatistics(**{key: sum(reply[key] for reply in replies) for key in replies[0]})

    def get_requests(self) -> list[RequestRecord]:
        records = [record for reply in self._send_command("get_requests") for record in reply]
        records.sort(key=lambda record: record["start_time"])
        return msgspec.convert(records, list[RequestRecord])

    def _send_command(self, name: str, *arguments) -> list:
        with self._lock:
            for process in self._processes:
                process.stdin.write(msgspec.json.encode([name, *arguments]) + b"\n")
                process.stdin.flush()
            return [msgspec.json.decode(process.stdout.readline()) for process in self._processes]


@contextmanager
def run_fault_proxy(bucket, *, process_count: int = 1, seed: int = 0) -> Iterator[FaultProxy]:
    """Run a proxy in front of the server of `bucket`. More processes sustain more requests."""
    with ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=4096))
        command = [sys.executable, "-P", __file__, str(listener.fileno()), str(bucket.port)]
        processes = [
            stack.enter_context(
                subprocess.Popen(
                    [*command, f"{seed}/{process_index}"],
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    pass_fds=[listener.fileno()],
                )
            )
            for process_index in range(process_count)
        ]
        for process in processes:
            stack.callback(process.kill)
        proxy = FaultProxy(replace(bucket, port=listener.getsockname()[1]), processes)
        proxy.set_faults()  # Returns once every process is serving.
        yield proxy


class ProxyServer:
    """The state and connection handler of one proxy process."""

    def __init__(self, upstream_port: int, seed: str) -> None:
        self.upstream_port = upstream_port
        self.generator = random.Random(seed)
        self.set_faults({})
        self.clear_requests()

    def set_faults(self, fields: dict) -> None:
        self.faults = msgspec.convert(fields, Faults)
        self.faults_start_time = time.monotonic()

    def clear_requests(self) -> None:
        self.statistics = ProxyStatistics()
        self.requests = deque(maxlen=MAX_LOG_LENGTH)

    def get_statistics(self) -> ProxyStatistics:
        return self.statistics

    def get_requests(self) -> list[RequestRecord]:
        return list(self.requests)

    async def serve_commands(self, listener: socket.socket) -> None:
        await asyncio.start_server(
            self.serve_connection, sock=listener, limit=STREAM_BUFFER_BYTES, backlog=4096
        )
        while line := await asyncio.to_thread(sys.stdin.buffer.readline):
            name, *arguments = msgspec.json.decode(line)
            sys.stdout.buffer.write(msgspec.json.encode(getattr(self, name)(*arguments)) + b"\n")
            sys.stdout.buffer.flush()

    async def serve_connection(self, reader, writer) -> None:
        upstream = UpstreamConnection(self.upstream_port)
        writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with suppress(OSError, asyncio.IncompleteReadError):
            while not writer.is_closing():
                head = await reader.readuntil(b"\r\n\r\n")
                body = await read_body(reader, head)
                record, delay_seconds = self.record_request(head, body)
                try:
                    if delay_seconds:
                        await asyncio.sleep(delay_seconds)
                    if record.failure == "hang":
                        await reader.read()
                    else:
                        await self.answer_request(record, head, body, upstream, writer)
                finally:
                    record.end_time = time.time()
        upstream.close()
        writer.close()

    def record_request(self, head: bytes, body: bytes) -> tuple[RequestRecord, float]:
        """Log a request and draw its faults. Returns its record and its delay in seconds."""
        method, path, _ = head.decode("latin-1").split(" ", 2)
        byte_range = get_header(head, b"range").decode()
        record = RequestRecord(method, path, byte_range, len(body), time.time())
        faults, delay_seconds = self.faults, 0.0
        if faults.method in (None, method) and faults.path_substring in path:
            record.is_slow = self.generator.random() < faults.slow_fraction
            record.failure = self.draw_failure()
            delay_seconds = faults.slow_seconds if record.is_slow else faults.latency_seconds
        self.requests.append(record)
        self.statistics.request_count += 1
        self.statistics.request_bytes += len(body)
        self.statistics.slow_count += record.is_slow
        self.statistics.failure_count += record.failure is not None
        return record, delay_seconds

    def draw_failure(self) -> Failure | None:
        faults = self.faults
        elapsed_seconds = time.monotonic() - self.faults_start_time
        if (
            faults.failure_count == 0
            or (faults.failure_seconds is not None and elapsed_seconds >= faults.failure_seconds)
            or self.generator.random() >= faults.failure_fraction
        ):
            return None
        if faults.failure_count is not None:
            faults.failure_count -= 1
        return faults.failure

    async def answer_request(self, record, head, body, upstream, writer) -> None:
        if record.failure == "unavailable":
            head, body = build_response(b"503 Service Unavailable", UNAVAILABLE_BODY)
        elif record.failure == "maintenance_page":
            head, body = build_response(b"200 OK", b"<html><p>Back soon</p></html>")
        elif record.failure == "conflict":
            head, body = build_response(b"409 Conflict", CONFLICT_BODY)
        elif record.failure != "reset":
            head, body = await upstream.exchange_messages(head, body)
        if record.failure in ("reset", "lost_response"):
            reset_connection(writer)
            return
        if record.failure == "ignore_condition" and head[9:12] == b"412":
            head, body = build_response(b'200 OK\r\nETag: "0"', b"")
        elif record.failure == "short_body":
            body = body[: len(body) // 2]
        elif record.failure == "corrupt_body" and body:
            body = bytearray(body)
            body[len(body) // 2] ^= 1
        if record.method == "HEAD":
            body = b""
        record.status, record.response_bytes = int(head[9:12]), len(body)
        self.statistics.response_bytes += len(body)
        writer.write(head + body)
        await writer.drain()
        if record.failure == "short_body":
            writer.close()


class UpstreamConnection:
    """A persistent connection to the server, opened on demand."""

    def __init__(self, port: int) -> None:
        self.port = port
        self.reader = self.writer = None

    async def exchange_messages(self, head: bytes, body: bytes) -> tuple[bytes, bytes]:
        if self.reader is None or self.reader.at_eof():
            self.close()
            self.reader, self.writer = await asyncio.open_connection(
                "127.0.0.1", self.port, limit=STREAM_BUFFER_BYTES
            )
        self.writer.write(head + body)
        response_head = await self.reader.readuntil(b"\r\n\r\n")
        if head.startswith(b"HEAD "):
            return response_head, b""
        return response_head, await read_body(self.reader, response_head)

    def close(self) -> None:
        if self.writer is not None:
            self.writer.close()


def get_header(head: bytes, name: bytes) -> bytes:
    return head.lower().partition(b"\r\n" + name + b":")[2].partition(b"\r\n")[0].strip()


async def read_body(reader: asyncio.StreamReader, head: bytes) -> bytes:
    """Return a message's body as it was sent, including any chunk framing."""
    if get_header(head, b"transfer-encoding") != b"chunked":
        return await reader.readexactly(int(get_header(head, b"content-length") or 0))
    parts = []
    while True:
        size_line = await reader.readuntil(b"\r\n")
        chunk_size = int(size_line.partition(b";")[0], 16)
        parts += [size_line, await reader.readexactly(chunk_size + 2)]
        if chunk_size == 0:
            return b"".join(parts)


def build_response(status: bytes, body: bytes) -> tuple[bytes, bytes]:
    return b"HTTP/1.1 %b\r\nContent-Length: %d\r\n\r\n" % (status, len(body)), body


def reset_connection(writer: asyncio.StreamWriter) -> None:
    zero_linger = struct.pack("ii", 1, 0)
    writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, zero_linger)
    writer.transport.abort()


if __name__ == "__main__":
    proxy_server = ProxyServer(upstream_port=int(sys.argv[2]), seed=sys.argv[3])
    asyncio.run(proxy_server.serve_commands(socket.socket(fileno=int(sys.argv[1]))))
