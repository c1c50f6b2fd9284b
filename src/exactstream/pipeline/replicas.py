"""Lets the replicas of a rank that run on one machine share a pipeline process.

Their local leader starts the process. It passes the descriptors to each follower, and the
follower's connection to the process. A replica that comes too late, or gets no answer, starts a
process of its own.
"""

import os
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from io import FileIO

from exactstream.ipc.broken_pipes import block_pipe_signal
from exactstream.ipc.descriptors import close_in_forks
from exactstream.ipc.local_leader import accept_follower, elect_leader
from exactstream.ipc.rpc import Link
from exactstream.ipc.shared_memory import RecordReader, SharedMemory
from exactstream.options import TransformOptions
from exactstream.pipeline.handle import PipelineHandle
from exactstream.transform.call_monitor import CallTable

_ACCEPT_SECONDS = 5.0  # Replicas may join this long after the first step. No step is freed before.
_POLL_SECONDS = 0.5
_ELECTION_DELAY_SECONDS = 0.1


def share_pipeline_process(
    key: bytes,
    replica_count: int,
    options: TransformOptions,
    start_process: Callable[[], PipelineHandle],
    *,
    has_process: bool,
) -> PipelineHandle:
    """Return a handle of the process that all callers on this machine with the same `key` share.

    The caller that wins the election, or gets no answer, calls `start_process`. A caller without
    `has_process` waits `_ELECTION_DELAY_SECONDS`, so that an already running process is preferred.
    """
    listener = None
    with suppress(OSError):
        election = elect_leader(key, delay_seconds=0 if has_process else _ELECTION_DELAY_SECONDS)
        if not election.is_leader:
            return _join_process(election.socket, options)
        listener = election.socket
    handle = start_process()
    if listener:
        handle.is_shared = True
        arguments, name = (listener, handle, replica_count - 1), "exactstream-replicas"
        threading.Thread(target=_accept_replicas, args=arguments, name=name, daemon=True).start()
    else:
        handle.link.send_message("stop_accepting_replicas")
    return handle


def _join_process(leader: socket.socket, options: TransformOptions) -> PipelineHandle:
    with leader:
        if len(descriptors := socket.recv_fds(leader, 1, 3)[1]) < 3:
            raise ConnectionResetError("the replica sent no descriptors")
        for descriptor in descriptors:
            os.set_inheritable(descriptor, False)
        close_in_forks(exit_pipe := FileIO(descriptors[0], "w"))
        records = RecordReader(SharedMemory(descriptors[1]))
        calls = CallTable(options, SharedMemory(descriptors[2]))
        return PipelineHandle(Link(leader.dup()), exit_pipe, records, calls)


def _accept_replicas(listener: socket.socket, handle: PipelineHandle, absent_count: int) -> None:
    block_pipe_signal()
    files = (handle.exit_pipe, handle.records.memory, handle.calls.memory)
    start_time = time.monotonic()
    with listener:
        while absent_count and not handle.exit_pipe.closed:
            if not handle.read_status().released_step_count:
                start_time = time.monotonic()
            elif time.monotonic() > start_time + _ACCEPT_SECONDS:
                break
            # ValueError: the handle was closed meanwhile.
            with suppress(OSError, ValueError), accept_follower(listener, _POLL_SECONDS) as peer:
                socket.send_fds(peer, [b"\0"], [file.fileno() for file in files])
                handle.link.send_message("add_replica", files=[peer])
                absent_count -= 1
    handle.link.send_message("stop_accepting_replicas")
