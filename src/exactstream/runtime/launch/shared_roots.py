"""Reads the indexes' roots, and an elastic launch, once per machine instead of once per worker.

The local leader reads them, and passes them to each follower. A worker that gets no answer reads
them itself.
"""

import os
import socket
import sys
import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from functools import partial

import msgspec

from exactstream.checkpoint.log import read_last_record
from exactstream.checkpoint.records import LogRecord
from exactstream.elastic.launch import Launch, open_launch
from exactstream.index.layout import ROOT_NAME
from exactstream.ipc.broken_pipes import NO_SIGNAL_FLAG
from exactstream.ipc.local_leader import ANSWER_TIMEOUT_SECONDS, accept_follower, elect_leader
from exactstream.runtime.launch.environment import detect_run_id, read_process_start_time
from exactstream.runtime.launch.root_bundle import RootBundle, can_bundle
from exactstream.storage import Location, StorageOptions, Store, open_store
from exactstream.storage.locations import compute_storage_key
from exactstream.threads import map_requests, start_daemon_thread

_MIN_WORKER_COUNT = 9  # A smaller job's reads do not load a store.
_IDLE_TIMEOUT_SECONDS = 2.0
_OBJECT_TIMEOUT_SECONDS = 0.1  # By which each object extends the wait for the leader.
_WORKER_BYTES = 4

# A worker's n-th loader shares only with the n-th of the others: an index may be rebuilt between.
_call_counts: Counter[tuple[str, int]] = Counter()


def read_shared_roots(
    locations: Sequence[Location],
    options: StorageOptions | None,
    worker: int,
    worker_count: int | None,
    names: Sequence[str] = (),
    checkpoint_store: Store | None = None,
) -> Sequence[bytes | None]:
    """Return the stored root of each index, or None where the caller must read it. Never raises.

    `names` selects another object of each index, such as its file table. `worker_count` is None
    for an elastic worker, whose job can have any size. Machines share many objects through a
    writable `checkpoint_store`.
    """
    objects = list(zip(locations, names or [ROOT_NAME] * len(locations), strict=True))

    def read_object(location: Location, name: str) -> bytes:
        with closing(open_store(location, options)) as store:
            return store.read_object(name)

    def read_objects() -> list[bytes]:
        return map_requests(lambda pair: read_object(*pair), objects, is_concurrent=True)

    roots, read = None, read_objects
    if any("://" in str(location) for location in locations):
        if checkpoint_store and checkpoint_store.is_remote and can_bundle(locations):
            read = partial(RootBundle(checkpoint_store, objects).read_objects, read_objects)
        seconds = len(objects) * _OBJECT_TIMEOUT_SECONDS
        roots = _share_read(repr(objects), read, options, worker, worker_count, seconds)
    return roots or [None] * len(locations)


def open_shared_launch(store: Store, options: StorageOptions | None) -> Launch:
    def read_launch() -> list[bytes]:
        return [msgspec.msgpack.encode(open_launch(store))]

    if store.is_remote and (values := _share_read(store.location, read_launch, options, 0, None)):
        return msgspec.msgpack.decode(values[0], type=Launch)
    return open_launch(store)


def read_shared_record(store: Store, options: StorageOptions | None) -> LogRecord | None:
    """Return a record that was the log's last at some time since this process started."""

    def read_record() -> list[bytes]:
        return [msgspec.msgpack.encode((time.time(), read_last_record(store)))]

    name = f"{store.location} record"
    if store.is_remote and (values := _share_read(name, read_record, options, 0, None)):
        read_time, record = msgspec.msgpack.decode(values[0], type=tuple[float, LogRecord | None])
        with suppress(OSError):
            if read_time >= read_process_start_time():
                return record
    return read_last_record(store)


def _share_read(
    name: str,
    read: Callable[[], list[bytes]],
    options: StorageOptions | None,
    worker: int,
    worker_count: int | None,
    extra_timeout_seconds: float = 0,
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
            election.socket.settimeout(ANSWER_TIMEOUT_SECONDS + extra_timeout_seconds)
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
        start_daemon_thread("roots", _serve_roots, listener, msgspec.msgpack.encode(roots), worker)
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
