"""A proxy in front of the port on which a worker serves its items."""

import random
import socket
import threading
import time
from contextlib import suppress

from tests.promises import records

DAMAGE_PROBABILITY = 0.2
DAMAGE_NAMES = ("flip", "omit", "repeat", "cut")


class PeerProxy:
    """It injects a fault while one of `fault_paths` is a link to that fault's name."""

    def __init__(self, fault_paths, recorder):
        self.fault_paths, self.recorder = fault_paths, recorder

    def install(self):
        from exactstream.coordination.transport.network import NetworkThread

        open_socket = NetworkThread.open_exchange_socket

        def open_proxied_socket(network):
            worker_socket, address = open_socket(network)
            listener = socket.create_server(("127.0.0.1", 0))
            start_thread(self.accept_connections, listener, address)
            return worker_socket, listener.getsockname()

        NetworkThread.open_exchange_socket = open_proxied_socket

    def accept_connections(self, listener, address):
        while True:
            connection = listener.accept()[0]
            try:
                upstream = socket.create_connection(address)
            except OSError:
                connection.close()
                continue
            for pair in ((connection, upstream), (upstream, connection)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                start_thread(self.forward_data, *pair)

    def forward_data(self, source, destination):
        with suppress(OSError):
            while (data := source.recv(65536)) and (data := self.apply_fault(data)) is not None:
                destination.sendall(data)
        for connection in (source, destination):
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def read_fault_name(self):
        for path in self.fault_paths:
            with suppress(FileNotFoundError):
                return path.readlink().name
        return None

    def apply_fault(self, data):
        """Return what to forward, or None to close the connection."""
        name = self.read_fault_name()
        if not name or (name in DAMAGE_NAMES and random.random() > DAMAGE_PROBABILITY):
            return data
        self.recorder.write_record(records.PeerFaultInjected(name))
        while name == "pause" == self.read_fault_name():
            time.sleep(0.02)
        index = random.randrange(len(data))
        flipped_byte = bytes([data[index] ^ 1 << random.randrange(8)])
        return {
            "flip": data[:index] + flipped_byte + data[index + 1 :],
            "omit": data[:index],
            "repeat": data + data[random.choice([0, index]) :],
            "cut": None,
            "pause": data,
            "reject": None,
            "drop": b"",
        }[name]


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()
