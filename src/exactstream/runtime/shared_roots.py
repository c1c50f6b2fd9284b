"""Reads the indexes' roots, and an elastic launch, once per machine instead of once per worker.

The local leader reads them, and passes them to each follower. A worker that gets no answer reads
them itself.
"""

import os
import socket
import sys
import threading
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import closing, suppress

import msgspec

from exactstream.elastic.launch import Launch, open_launch
from exactstream.index.layout import ROOT_NAME
from exactstream.ipc.broken_pipes import NO_SIGNAL_FLAG
from exactstream.ipc.local_leader import accept_follower, elect_leader
from exactstream.runtime.environment import detect_run_id
from exactstream.storage import Location, StorageOptions, Store, open_store
from exactstream.storage.locations import compute_storage_key
from exactstream.threads import map_requests

_MIN_WORKER_COUNT = 9  # A smaller job's reads do not load a store.
_IDLE_TIMEOUT_SECONDS = 2.0
_WORKER_BYTES = 4

# A worker's n-th loader shares only with the n-th of the others: an index may be rebuilt between.
_call_counts: Counter[tuple[str, int]] = Counter()


def read_shared_roots(
    locations: Sequence[Location],
    options: StorageOptions | None,
    worker: int,
    worker_count: int | None,
    names: Sequence[str] = (),
) -> Sequence[bytes | None]:
    """Return the stored root of each index, or None where the caller must read it. Never raises.

    `names` selects another object of each index, such as its file table. `worker_count` is None
    for an elastic worker, whose job can have any size.
    """
    objects = list(zip(locations, names or [ROOT_NAME] * len(locations), strict=True))

    def read_object(location: Location, name: str) -> bytes:
        with closing(open_store(location, options)) as store:
            return store.read_object(name)

    def read_objects() -> list[bytes]:
        return map_requests(lambda pair: read_object(*pair), objects, is_concurrent=True)

    roots = None
    if any("://" in str(location) for location in locations):
        roots = _share_read(repr(objects), read_objects, options, worker, worker_count)
    return roots or [None] * len(locations)


def open_shared_launch(store: Store, options: StorageOptions | None) -> Launch:
    def read_launch() -> list[bytes]:
        return [msgspec.msgpack.encode(open_launch(store))]

    if store.is_remote and (values := _share_read(store.location, read_launch, options, 0, None)):
        return msgspec.msgpack.decode(values[0], type=Launch)
    return open_launch(store)


def _share_read(
    name: str,
    read: Callable[[], list[bytes]],
    options: StorageOptions | None,
    worker: int,
    worker_count: int | None,
) -> list[bytes] | None:
    if sys.platform == "linux" and (worker_count or _MIN_WORKER_COUNT) >= _MIN_WORKER_COUNT:
        worker = worker if worker_count else os.getpid()
        # Workers of one launch have one parent.
        identity = repr((os.getppid(), detect_run_id(), worker_count, name))
        _call_counts[identity, worker] += 1
        key = os.fsencode(f"roots {identity} {_call_counts[identity, worker]}")
        with suppress(Exception):  # The caller's own read raises the error, if it persists.
            key += compute_storage_key(options).encode()
            if (election := elect_leader(key)).is_leader:
                return _read_and_serve(election.socket, read, worker)
            return _request_roots(election.socket, worker)
    return None


def _request_roots(leader: socket.socket, worker: int) -> list[bytes]:
    with leader, leader.makefile("rb") as file:
        leader.sendall(worker.to_bytes(_WORKER_BYTES), NO_SIGNAL_FLAG)
        return msgspec.msgpack.decode(file.read(), type=list[bytes])


def _read_and_serve(
    listener: socket.socket, read: Callable[[], list[bytes]], worker: int
) -> list[bytes]:
    try:
        roots = read()
        arguments, name = (listener, msgspec.msgpack.encode(roots), worker), "exactstream-roots"
        threading.Thread(target=_serve_roots, args=arguments, name=name, daemon=True).start()
    except BaseException:
        listener.close()
        raise
    return roots


def _serve_roots(listener: socket.socket, data: bytes, worker: int) -> None:
    """Serve until idle, or until a worker asks twice, which shows that another launch has begun."""
    served_workers = {worker}
    with listener, suppress(OSError):
        while True:
            with accept_follower(listener, _IDLE_TIMEOUT_SECONDS) as peer:
                if (worker := int.from_bytes(peer.recv(_WORKER_BYTES))) in served_workers:
                    return
                served_workers.add(worker)
                peer.sendall(data, NO_SIGNAL_FLAG)
                peer.shutdown(socket.SHUT_WR)
