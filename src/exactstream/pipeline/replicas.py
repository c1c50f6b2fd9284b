"""Lets the replicas of a rank that run on one machine share a pipeline process.

The first to bind an abstract Unix socket starts the process. It passes the descriptors to each
replica that connects, and that connection to the process. A replica that comes too late, or gets no
answer, starts a process of its own.
"""

import hashlib
import os
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from multiprocessing.connection import Connection

from exactstream.ipc.child_process import SharedMemory, check_peer_user, close_in_forks
from exactstream.ipc.shared_queue import MAX_READER_COUNT, StepBuffer
from exactstream.options import TransformOptions
from exactstream.pipeline.handle import PipelineHandle
from exactstream.transform.call_monitor import CallTable

_ACCEPT_SECONDS = 5.0  # After the first step. Until then, the process keeps every step.
_ANSWER_TIMEOUT_SECONDS = 3.0
_POLL_SECONDS = 0.5
_ATTEMPT_COUNT = 50
_JOIN_ONLY_COUNT = 10
_RETRY_SECONDS = 0.01


def share_pipeline_process(
    key: bytes,
    replica_count: int,
    options: TransformOptions,
    start_process: Callable[[bool], PipelineHandle],
    *,
    has_process: bool,
) -> PipelineHandle:
    """Return a handle of the process that all callers on this machine with the same `key` share.

    `start_process(is_shared)` returns a new process. A caller that `has_process` running already is
    preferred for a moment.
    """
    address = f"\0exactstream-pipeline-{hashlib.sha256(key).hexdigest()}"
    for attempt in range(_ATTEMPT_COUNT):
        if (has_process or attempt >= _JOIN_ONLY_COUNT) and (listener := _try_listen(address)):
            handle = start_process(True)
            threading.Thread(
                target=_accept_replicas,
                args=(listener, handle, min(replica_count, MAX_READER_COUNT)),
                name="exactstream-replicas",
                daemon=True,
            ).start()
            return handle
        try:
            return _join_process(address, options)
        except ConnectionError:  # No replica listens yet, or any more.
            time.sleep(_RETRY_SECONDS)
        except OSError:
            break
    return start_process(False)


def _try_listen(address: str) -> socket.socket | None:
    listener = socket.socket(socket.AF_UNIX)
    try:
        listener.bind(address)
    except OSError:
        listener.close()
        return None
    close_in_forks(listener)
    listener.listen(MAX_READER_COUNT)
    return listener


def _join_process(address: str, options: TransformOptions) -> PipelineHandle:
    with socket.socket(socket.AF_UNIX) as peer:
        peer.settimeout(_ANSWER_TIMEOUT_SECONDS)
        peer.connect(address)
        check_peer_user(peer)
        data, descriptors, _, _ = socket.recv_fds(peer, 1, 3)
        if len(descriptors) < 3:
            raise ConnectionResetError("the replica sent no descriptors")
        for descriptor in descriptors:
            os.set_inheritable(descriptor, False)
        peer.setblocking(True)
        buffer = StepBuffer(SharedMemory(descriptors[1]))
        calls = CallTable(options, SharedMemory(descriptors[2]))
        return PipelineHandle(Connection(peer.detach()), descriptors[0], buffer, calls, data[0])


def _accept_replicas(listener: socket.socket, handle: PipelineHandle, max_count: int) -> None:
    assert handle.replica_socket
    reader_count, start_time = 1, time.monotonic()
    files = (handle.exit_pipe, handle.buffer.memory, handle.calls.memory)
    listener.settimeout(_POLL_SECONDS)
    with listener, handle.replica_socket:
        while reader_count < max_count and not handle.exit_pipe.closed:
            if not any(handle.buffer.taken_counts):
                start_time = time.monotonic()
            elif time.monotonic() > start_time + _ACCEPT_SECONDS:
                return
            # ValueError: the handle was closed meanwhile.
            with suppress(OSError, ValueError), listener.accept()[0] as peer:
                check_peer_user(peer)
                peer.setblocking(True)
                data = [bytes([reader_count])]
                socket.send_fds(peer, data, [file.fileno() for file in files])
                socket.send_fds(handle.replica_socket, data, [peer.fileno()])
                reader_count += 1
