"""A TCP proxy between a worker and the newest coordinator, which can cut their connections."""

import socket
import struct
import threading
import time
from contextlib import suppress

from exactstream.coordination.transport.rendezvous import StoreRendezvous


class ProxiedConnection:
    def __init__(self, worker_socket, coordinator_socket, seconds_per_byte):
        self.sockets = {"worker": worker_socket, "coordinator": coordinator_socket}
        self.dropped_senders = set()
        self.received_data = {"worker": b"", "coordinator": b""}  # By sender.
        self._reset_sides = set()
        self._seconds_per_byte = seconds_per_byte

    def start_forwarding(self):
        for sides in (("worker", "coordinator"), ("coordinator", "worker")):
            threading.Thread(target=self._forward_data, args=sides, daemon=True).start()

    def reset_side(self, side):
        """Send a reset to `side`, and nothing more to the other."""
        self.dropped_senders.update(self.sockets)
        self._reset_sides.add(side)
        with suppress(OSError):
            linger = struct.pack("ii", 1, 0)
            self.sockets[side].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
            self.sockets[side].shutdown(socket.SHUT_RD)  # The thread that reads it then closes it.

    def _forward_data(self, sender, receiver):
        with suppress(OSError):
            while data := self.sockets[sender].recv(1 << 16):
                if sender not in self.dropped_senders:
                    self.sockets[receiver].sendall(data)
                self.received_data[sender] += data
                time.sleep(self._seconds_per_byte * len(data))
        if sender in self._reset_sides:
            self.sockets[sender].close()
        elif sender not in self.dropped_senders:
            with suppress(OSError):
                self.sockets[receiver].shutdown(socket.SHUT_WR)


class CoordinatorProxy:
    """A worker process uses it after it has run `setup_program`.

    Attributes:
        dropped_senders: "worker" or "coordinator", if new connections discard what that side sends.
        seconds_per_byte: Limits the bandwidth of new connections.
    """

    def __init__(self, store):
        self.connections = []
        self.dropped_senders = set()
        self.seconds_per_byte = 0
        self._rendezvous = StoreRendezvous(store, "")
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.setup_program = f"""
from msgspec.structs import replace
from exactstream.coordination.transport.connector import Connector
connect_to, port = Connector.connect_to, {self._listener.getsockname()[1]}
Connector.connect_to = lambda self, address: connect_to(self, replace(address, port=port))
"""
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def drop_data(self, *senders):
        self.dropped_senders.update(senders)
        for connection in self.connections:
            connection.dropped_senders.update(senders)

    def reset_connections(self, *sides):
        """Reset the existing connections at `sides`. New ones work."""
        self.dropped_senders.clear()
        for connection in list(self.connections):
            for side in sides:
                connection.reset_side(side)

    def has_received(self, sender, data):
        return any(data in connection.received_data[sender] for connection in self.connections)

    def close(self):
        self._listener.shutdown(socket.SHUT_RDWR)
        self.reset_connections("worker", "coordinator")

    def _accept_connections(self):
        addresses = []  # A closing rank 0 withdraws its address, and still accepts connections.
        with self._listener, suppress(OSError):
            while worker_socket := self._listener.accept()[0]:
                addresses += [entry.address for entry in self._rendezvous.list_entries()]
                port = max(addresses, key=lambda address: address.number).port
                try:
                    coordinator_socket = socket.create_connection(("127.0.0.1", port))
                except ConnectionError:
                    worker_socket.close()
                    continue
                connection = ProxiedConnection(
                    worker_socket, coordinator_socket, self.seconds_per_byte
                )
                self.connections.append(connection)
                connection.dropped_senders.update(self.dropped_senders)
                connection.start_forwarding()
