"""The main function of a pipeline process."""

import fcntl
import gc
import os
import signal
import socket
import traceback
from multiprocessing.connection import Connection

from exactstream.ipc.child_process import SharedMemory, discard_signals


def _exit_with_trainers(pipe_descriptor: int) -> None:
    """Have Linux kill this process, even if it hangs, once no trainer holds the pipe's other end.

    `exit_with_parent` would end it with the thread that created the loader, or with one replica.
    """
    fcntl.fcntl(pipe_descriptor, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(pipe_descriptor, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(pipe_descriptor, fcntl.F_SETFL, os.O_ASYNC | os.O_NONBLOCK)
    try:
        os.read(pipe_descriptor, 1)
    except BlockingIOError:
        return
    os._exit(0)  # The trainer has ended already.


def run_pipeline(connection: Connection, *descriptors: int) -> None:
    pipe_descriptor, replica_descriptor, steps_descriptor, calls_descriptor = descriptors
    _exit_with_trainers(pipe_descriptor)
    discard_signals()
    for descriptor in (connection.fileno(), *descriptors):
        os.set_inheritable(descriptor, False)
    gc.disable()
    from exactstream.pipeline.server import PipelineServer

    gc.freeze()
    gc.set_threshold(50_000)  # Queued rows are containers that live long, and in no cycle.
    gc.enable()
    try:
        server = PipelineServer(SharedMemory(steps_descriptor), SharedMemory(calls_descriptor))
        server.serve_trainers(connection, socket.socket(fileno=replica_descriptor))
    except BaseException:
        traceback.print_exc()
    os._exit(1)  # A transform's threads must not keep the trainers waiting.
