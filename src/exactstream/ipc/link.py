"""Messages between a trainer and its pipeline process. Steps travel through `step_buffer`."""

import socket
import threading
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from multiprocessing.connection import Connection
from pickle import dumps
from queue import SimpleQueue

from exactstream.ipc.child_process import close_in_forks


class Link:
    """One end of a connection. Any thread may send, and a peer that is stopped blocks none."""

    def __init__(self, connection: Connection) -> None:
        self._connection: Connection | None = connection
        self._socket = socket.fromfd(connection.fileno(), socket.AF_UNIX, socket.SOCK_STREAM)
        self._outbox: SimpleQueue[bytes | None] = SimpleQueue()
        close_in_forks(connection)
        close_in_forks(self._socket)
        send_all = partial(self._send_all, connection)
        threading.Thread(target=send_all, name="exactstream-send", daemon=True).start()

    def start_receiving(self, target: object, handle_close: Callable[[Exception], None]) -> None:
        """Call the method of `target` that each message names, in order, in a new thread.

        `handle_close` receives the exception that ended that thread, such as `EOFError`.
        """

        def receive_all() -> None:
            try:
                while connection := self._connection:
                    method_name, arguments = connection.recv()
                    getattr(target, method_name)(*arguments)
                    del arguments
            except Exception as error:
                handle_close(error)

        threading.Thread(target=receive_all, name="exactstream-receive", daemon=True).start()

    def send_message(self, method_name: str, *arguments: object) -> None:
        self._outbox.put(dumps((method_name, arguments), protocol=5))

    def close(self) -> None:
        """Discard unsent messages and end both threads, which releases the connection."""
        self._connection = None
        self._outbox.put(None)
        with self._socket, suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def _send_all(self, connection: Connection) -> None:
        with suppress(OSError):  # The receiving thread reports a closed connection.
            while (message := self._outbox.get()) is not None:
                connection.send_bytes(message)
                del message
