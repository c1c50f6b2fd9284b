"""Delays the loopback connections that a worker opens in Python, which excludes the store's."""

import socket
import threading
import time
from contextlib import suppress
from functools import partialmethod
from queue import SimpleQueue


def add_round_trip(seconds: float) -> None:
    connect = socket.socket.connect

    def connect_through_relay(self: socket.socket, original, address) -> object:
        if self.family == socket.AF_INET and self.type == socket.SOCK_STREAM:
            with suppress(OSError):
                connect(server := socket.socket(), address)
                address = (listener := socket.create_server(("127.0.0.1", 0))).getsockname()
                _start_thread(_relay_connection, listener, server, seconds / 2)
        return original(self, address)

    for name in ("connect", "connect_ex"):
        method = partialmethod(connect_through_relay, getattr(socket.socket, name))
        setattr(socket.socket, name, method)


def _start_thread(function, *arguments) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


def _relay_connection(listener: socket.socket, server: socket.socket, seconds: float) -> None:
    with listener:
        client, _ = listener.accept()
    for source, target in ((client, server), (server, client)):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        _start_thread(_receive_chunks, source, chunks := SimpleQueue(), seconds)
        _start_thread(_send_chunks, target, chunks)


def _receive_chunks(source: socket.socket, chunks: SimpleQueue, seconds: float) -> None:
    with suppress(OSError):
        while chunk := source.recv(1 << 20):
            chunks.put((time.monotonic() + seconds, chunk))
    chunks.put(None)


def _send_chunks(target: socket.socket, chunks: SimpleQueue) -> None:
    with suppress(OSError):
        for due_time, chunk in iter(chunks.get, None):
            time.sleep(max(0, due_time - time.monotonic()))
            target.sendall(chunk)
        target.shutdown(socket.SHUT_WR)
