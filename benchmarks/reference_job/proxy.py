"""A machine's load balancer for the storage servers. It logs the traffic, and can limit it."""

import asyncio
import itertools
import math
import random
import re
import threading
import time
from contextlib import closing, suppress

_REQUEST_LINE = re.compile(rb"(GET|HEAD|PUT|POST|DELETE) /\S* HTTP/1\.1\r\n")
_CHUNK_BYTES = 1 << 16
_BURST_SECONDS = 0.005
_REQUEST_BURST_COUNT = 8  # Rank 0's concurrent requests do not shrink with the job's scale.


class StoreProxy:
    """Serves from a thread of the launcher.

    Attributes:
        bytes_per_second: The limit for all connections and both directions. It may be changed.
        transfers: The time, request count, downloaded bytes and uploaded bytes of each chunk.
    """

    def __init__(
        self,
        servers: list[str],
        bytes_per_second: float = math.inf,
        latency_seconds: float = 0,
        requests_per_second: float = math.inf,
    ):
        self.bytes_per_second = bytes_per_second
        self.transfers: list[tuple[float, int, int, int]] = []
        self._server_count = len(servers)
        self._servers = itertools.cycle(random.sample(servers, len(servers)))
        self._latency_seconds = latency_seconds
        self._request_seconds = 1 / requests_per_second
        self._idle_time = self._next_request_time = 0.0
        loop = asyncio.new_event_loop()
        listener = asyncio.start_server(self._serve_client, "127.0.0.1", 0, backlog=4096)
        self._listener = loop.run_until_complete(listener)
        self.port = self._listener.sockets[0].getsockname()[1]
        threading.Thread(target=loop.run_forever, daemon=True).start()

    async def _serve_client(self, client_reader, client_writer) -> None:
        with closing(client_writer):
            for server in itertools.islice(self._servers, self._server_count):
                try:
                    server_reader, server_writer = await asyncio.open_connection(*server.split(":"))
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
                if is_upload and _REQUEST_LINE.match(chunk):
                    self.transfers.append((time.time(), 1, 0, 0))
                    now = time.monotonic()
                    start_time = max(
                        self._next_request_time, now - _REQUEST_BURST_COUNT * self._request_seconds
                    )
                    self._next_request_time = start_time + self._request_seconds
                    await asyncio.sleep(max(0, start_time - now) + self._latency_seconds)
                now = time.monotonic()
                self._idle_time = max(self._idle_time, now - _BURST_SECONDS)
                self._idle_time += len(chunk) / self.bytes_per_second
                if self._idle_time > now:
                    await asyncio.sleep(self._idle_time - now)
                sizes = (0, len(chunk)) if is_upload else (len(chunk), 0)
                self.transfers.append((time.time(), 0, *sizes))
                writer.write(chunk)
                await writer.drain()
