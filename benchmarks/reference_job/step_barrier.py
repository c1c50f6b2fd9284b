"""A barrier whose messages travel during the step, as those of an overlapped all-reduce do.

A simulated step's duration is known when its batch arrives. Each rank therefore announces at once
when it will finish, learns the latest such time, and sleeps until then. No rank starts a step
before the slowest has finished the previous one, up to the difference of the machines' clocks.
An ordinary barrier of 1,024 workers would add 36 to 70 ms to each step.
"""

import resource
import socket
import struct
import sys
from contextlib import suppress

_COUNT = struct.Struct("I")
_TIME = struct.Struct("d")


def _receive_bytes(connection: socket.socket, byte_count: int) -> bytes:
    data = connection.recv(byte_count, socket.MSG_WAITALL)
    if len(data) < byte_count:
        raise ConnectionError("the barrier's connection is closed")
    return data


class StepBarrier:
    """One rank's connection. `ConnectionError` means that another rank has exited."""

    def __init__(self, address: tuple[str, int]) -> None:
        self._connection = socket.create_connection(address)
        self._connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def get_release_time(self, arrival_time: float, durations: list[float]) -> float:
        """Return when the step ends, if all ranks synchronize after each of their `durations`."""
        values = [arrival_time + durations[0], *durations[1:]]
        self._connection.sendall(_COUNT.pack(len(values)) + b"".join(map(_TIME.pack, values)))
        return _TIME.unpack(_receive_bytes(self._connection, _TIME.size))[0]

    def close(self) -> None:
        self._connection.close()


def _receive_values(connection: socket.socket) -> tuple[float, ...]:
    (count,) = _COUNT.unpack(_receive_bytes(connection, _COUNT.size))
    return struct.unpack(f"{count}d", _receive_bytes(connection, count * _TIME.size))


def serve_barrier(listener: socket.socket, world_size: int) -> None:
    """Return once a rank disconnects. Raise if the ranks' counts of microbatches differ."""
    connections = [listener.accept()[0] for _ in range(world_size)]
    try:
        with suppress(ConnectionError):
            while True:
                rank_values = list(map(_receive_values, connections))
                reply = _TIME.pack(sum(map(max, zip(*rank_values, strict=True))))
                for connection in connections:
                    connection.sendall(reply)
    finally:
        for connection in connections:
            connection.close()


if __name__ == "__main__":
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    serve_barrier(socket.socket(fileno=int(sys.argv[1])), int(sys.argv[2]))
