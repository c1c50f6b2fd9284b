"""Reads the indexes' roots once per machine instead of once per worker.

The first worker to bind an abstract Unix socket reads them, and passes them to each worker that
connects. A worker that comes too late, or gets no answer, reads them itself.
"""

import os
import socket
import sys
import threading
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import closing, suppress

import msgspec
import xxhash

from exactstream.index.layout import ROOT_NAME
from exactstream.ipc.child_process import check_peer_user, close_in_forks
from exactstream.runtime.environment import detect_run_id
from exactstream.storage import Location, StorageOptions, open_store
from exactstream.threads import map_requests

_MIN_WORKER_COUNT = 9  # A smaller job's reads do not load a store.
_ANSWER_TIMEOUT_SECONDS = 3.0
_IDLE_TIMEOUT_SECONDS = 2.0
_ATTEMPT_COUNT = 5
_RETRY_SECONDS = 0.01
_WORKER_BYTES = 4

# A worker's n-th loader shares only with the n-th of the others: an index may be rebuilt between.
_call_counts: Counter[tuple[str, int]] = Counter()


def read_shared_roots(
    locations: Sequence[Location],
    options: StorageOptions | None,
    worker: int,
    worker_count: int,
    names: Sequence[str] = (),
) -> Sequence[bytes | None]:
    """Return the stored root of each index, or None where the caller must read it. Never raises.

    `names` selects another object of each index, such as its file table.
    """
    objects = list(zip(locations, names or [ROOT_NAME] * len(locations), strict=True))
    is_remote = any("://" in str(location) for location in locations)
    if sys.platform == "linux" and is_remote and worker_count >= _MIN_WORKER_COUNT:
        # Workers of one launch have one parent. Another job's equal URL may name another endpoint.
        identity = repr((os.getuid(), os.getppid(), detect_run_id(), worker_count, objects))
        _call_counts[identity, worker] += 1
        key = xxhash.xxh3_128_hexdigest(os.fsencode(identity), _call_counts[identity, worker])
        address = f"\0exactstream-roots-{key}"
        with suppress(Exception):  # The caller's own read raises the error, if it persists.
            for _ in range(_ATTEMPT_COUNT):
                if listener := _try_listening(address):
                    return _read_and_serve(listener, objects, options, worker)
                with suppress(ConnectionRefusedError):  # The other worker is about to listen.
                    return _request_roots(address, worker)
                time.sleep(_RETRY_SECONDS)
    return [None] * len(locations)


def _try_listening(address: str) -> socket.socket | None:
    try:
        listener = socket.create_server(address, family=socket.AF_UNIX, backlog=socket.SOMAXCONN)
    except OSError:
        return None
    close_in_forks(listener)
    return listener


def _request_roots(address: str, worker: int) -> list[bytes]:
    with socket.socket(socket.AF_UNIX) as peer:
        peer.settimeout(_ANSWER_TIMEOUT_SECONDS)
        peer.connect(address)
        check_peer_user(peer)
        peer.sendall(worker.to_bytes(_WORKER_BYTES))
        with peer.makefile("rb") as file:
            return msgspec.msgpack.decode(file.read(), type=list[bytes])


def _read_and_serve(
    listener: socket.socket,
    objects: Sequence[tuple[Location, str]],
    options: StorageOptions | None,
    worker: int,
) -> list[bytes]:
    def read_object(location: Location, name: str) -> bytes:
        with closing(open_store(location, options)) as store:
            return store.read_object(name)

    try:
        roots = map_requests(lambda pair: read_object(*pair), objects, is_concurrent=True)
        arguments, name = (listener, msgspec.msgpack.encode(roots), worker), "exactstream-roots"
        threading.Thread(target=_serve_roots, args=arguments, name=name, daemon=True).start()
    except BaseException:
        listener.close()
        raise
    return roots


def _serve_roots(listener: socket.socket, data: bytes, worker: int) -> None:
    """Serve until idle, or until a worker asks twice, which shows that another launch has begun."""
    served_workers = {worker}
    listener.settimeout(_IDLE_TIMEOUT_SECONDS)
    with listener, suppress(OSError):
        while True:
            with listener.accept()[0] as peer:
                peer.settimeout(_ANSWER_TIMEOUT_SECONDS)
                check_peer_user(peer)
                if (worker := int.from_bytes(peer.recv(_WORKER_BYTES))) in served_workers:
                    return
                served_workers.add(worker)
                peer.sendall(data)
                peer.shutdown(socket.SHUT_WR)
