"""A machine's load balancer for the storage servers. It logs the traffic, and can limit it."""

import asyncio
import itertools
import math
import random
import re
import threading
import time
from collections import deque
from contextlib import closing, suppress
from typing import NamedTuple

_REQUEST_LINE = re.compile(rb"((?:GET|HEAD|PUT|POST|DELETE) /\S*) HTTP/1\.1\r\n")
_RANGE_HEADER = re.compile(rb"\r\nrange: bytes=(\S+)", re.IGNORECASE)
_CHUNK_BYTES = 1 << 16
_CONNECT_TIMEOUT_SECONDS = 3  # A machine without power does not refuse connections.
_TIMER_SLACK_SECONDS = 0.005  # Unused capacity of this duration compensates for late timers.
_LATENCY_SIGMA = 0.8  # Log-normal: p99 is 6.4 times the median.
_OUTLIER_PROBABILITY = 0.001
_OUTLIER_SECONDS = (1, 2)


class StoreLimits(NamedTuple):
    """The limits for all connections together. `bytes_per_second` includes both directions."""

    requests_per_second: float = math.inf
    bytes_per_second: float = math.inf
    median_latency_seconds: float = 0
    closes_connections: bool = False
    is_hanging: bool = False


STORE_LIMITS = {
    "slow": StoreLimits(700, 450e6, 0.03),
    "ordinary": StoreLimits(2000, 600e6, 0.03),
    "unlimited": StoreLimits(),
}


class _ServiceQueue:
    """A first-in, first-out queue with one server."""

    def __init__(self) -> None:
        self.idle_time = 0.0

    async def wait_for_service(self, service_seconds: float) -> None:
        now = time.monotonic()
        self.idle_time = max(self.idle_time, now - _TIMER_SLACK_SECONDS) + service_seconds
        if self.idle_time > now:
            await asyncio.sleep(self.idle_time - now)


class StoreProxy:
    """Serves on loopback from a thread. Each new connection goes to the next reachable server.

    Attributes:
        limits: Any thread may replace them.
        requests: The arrival time, the method with the path, and the byte range of each request.
        downloaded_bytes, uploaded_bytes: The totals so far.
    """

    def __init__(self, servers: list[str]) -> None:
        self.limits = StoreLimits()
        self.requests: deque[tuple[float, str, str]] = deque()
        self.downloaded_bytes = self.uploaded_bytes = 0
        self._server_count = len(servers)
        self._servers = itertools.cycle(random.sample(servers, len(servers)))
        self._request_queue, self._byte_queue = _ServiceQueue(), _ServiceQueue()
        self._tasks: set[asyncio.Task] = set()  # The event loop has only weak references to them.
        loop = asyncio.new_event_loop()
        listener = asyncio.start_server(self._serve_client, "127.0.0.1", 0, backlog=8192)
        self._listener = loop.run_until_complete(listener)
        self.port = self._listener.sockets[0].getsockname()[1]
        threading.Thread(target=loop.run_forever, daemon=True).start()

    def wait_until_idle(self) -> None:
        """Wait for the queued requests, so that those of killed workers delay no later launch."""
        time.sleep(max(0, self._request_queue.idle_time - time.monotonic()))

    async def _serve_client(self, client_reader, client_writer) -> None:
        self._tasks.add(task := asyncio.current_task())
        task.add_done_callback(self._tasks.remove)
        timeout_seconds = _CONNECT_TIMEOUT_SECONDS if self._server_count > 1 else None
        with closing(client_writer):
            for server in itertools.islice(self._servers, self._server_count):
                try:
                    server_reader, server_writer = await asyncio.wait_for(
                        asyncio.open_connection(*server.split(":")), timeout_seconds
                    )
                except OSError:
                    continue
                await asyncio.gather(
                    self._forward_chunks(client_reader, server_writer, is_upload=True),
                    self._forward_chunks(server_reader, client_writer, is_upload=False),
                )
                return

    async def _forward_chunks(self, reader, writer, *, is_upload: bool) -> None:
        with closing(writer), suppress(OSError):
            while chunk := await reader.read(_CHUNK_BYTES):
                if is_upload and (request_line := _REQUEST_LINE.match(chunk)):
                    header = _RANGE_HEADER.search(chunk, 0, chunk.find(b"\r\n\r\n"))
                    byte_range = header[1].decode() if header else ""
                    self.requests.append((time.time(), request_line[1].decode(), byte_range))
                    await self._delay_request()
                while self.limits.is_hanging:
                    await asyncio.sleep(0.1)
                if self.limits.closes_connections:
                    return
                await self._byte_queue.wait_for_service(len(chunk) / self.limits.bytes_per_second)
                if is_upload:
                    self.uploaded_bytes += len(chunk)
                else:
                    self.downloaded_bytes += len(chunk)
                writer.write(chunk)
                await writer.drain()

    async def _delay_request(self) -> None:
        await self._request_queue.wait_for_service(1 / self.limits.requests_per_second)
        if seconds := self.limits.median_latency_seconds * random.lognormvariate(0, _LATENCY_SIGMA):
            if random.random() < _OUTLIER_PROBABILITY:
                seconds += random.uniform(*_OUTLIER_SECONDS)
            await asyncio.sleep(seconds)
