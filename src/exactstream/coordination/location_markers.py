"""Lets a worker check that its checkpoint location is the coordinator's, and not a copy of it."""

from collections.abc import Callable
from concurrent.futures import Future
from functools import partial

import xxhash

from exactstream.coordination.channel import Connection, Envelope, encode_frame
from exactstream.coordination.coordinator.log_writer import SubmitTask
from exactstream.coordination.messages import LocationMarker
from exactstream.storage import Store


def format_marker_prefix(token: str) -> str:
    """Names appear in error messages, so they have only a digest of the token."""
    return f"coordinators/marker-{xxhash.xxh3_64_hexdigest(token.encode())}-"


class LocationMarkers:
    """Gives each worker the name of an empty object that was written after its first request.

    No copy that was made before the worker started has that object. The requests that arrive
    during one write share the next.
    """

    def __init__(
        self,
        get_store: Callable[[], Store],
        token: str,
        submit_task: SubmitTask,
        abort_run: Callable[[BaseException], None],
    ) -> None:
        self._get_store = get_store
        self._prefix = format_marker_prefix(token)
        self._submit_task = submit_task
        self._abort_run = abort_run
        self._write_count = 0
        self._stored_names: list[str] = []
        self._names_by_nonce: dict[str, str] = {}
        self._waiting_connections: dict[str, Connection] = {}  # By nonce.

    def send_marker(self, connection: Connection, nonce: str) -> None:
        if name := self._names_by_nonce.get(nonce):
            connection.send_frame(encode_frame(Envelope(0, 0, LocationMarker(name))))
            return
        is_writing = bool(self._waiting_connections)
        self._waiting_connections[nonce] = connection
        if not is_writing:
            self._start_write()

    def disconnect_waiting_workers(self) -> None:
        for connection in self._waiting_connections.values():
            connection.close()

    def delete_markers(self) -> None:
        """Ignore a failure, because a job needs no permission to delete."""
        names, self._stored_names = self._stored_names, []
        if names:
            self._submit_task(lambda: self._get_store().delete_objects(names), lambda _: None)

    def _start_write(self) -> None:
        self._write_count += 1
        self._stored_names.append(name := f"{self._prefix}{self._write_count}")
        self._submit_task(
            lambda: self._get_store().write_object(name, b""),
            partial(self._finish_write, name, list(self._waiting_connections)),
        )

    def _finish_write(self, name: str, nonces: list[str], future: Future[None]) -> None:
        if error := future.exception():
            self._abort_run(error)
            self.disconnect_waiting_workers()
            self._waiting_connections.clear()
            return
        for nonce in nonces:
            self._names_by_nonce[nonce] = name
            self.send_marker(self._waiting_connections.pop(nonce), nonce)
        if self._waiting_connections:
            self._start_write()
