"""Starts a pipeline process, and holds a trainer's descriptors of it."""

import os
import socket
import subprocess
import threading
from io import FileIO
from multiprocessing.connection import Connection

from exactstream.ipc.child_process import close_in_forks, describe_exit, start_process
from exactstream.ipc.link import Link
from exactstream.ipc.shared_queue import StepBuffer
from exactstream.options import TransformOptions
from exactstream.pipeline.child import run_pipeline
from exactstream.transform.call_monitor import CallTable

# The process ends by SIGKILL, which would discard what a transform has printed to a buffer.
_CHILD_ENVIRONMENT = {"OMP_NUM_THREADS": "1", "PYTHONUNBUFFERED": "1"}


class PipelineHandle:
    """One trainer's access to a pipeline process, which lives until its last handle is closed.

    Attributes:
        exit_pipe: The process is killed once no trainer has this pipe open.
        reader_index: The trainer's entry of `StepBuffer.taken_counts`.
        process: Set if this trainer started the process.
        replica_socket: Carries replicas' connections to the process, if they may share it.
    """

    def __init__(
        self,
        connection: Connection,
        exit_descriptor: int,
        buffer: StepBuffer,
        calls: CallTable,
        reader_index: int = 0,
    ) -> None:
        self.link = Link(connection)
        self.exit_pipe = FileIO(exit_descriptor, "w")
        self.buffer = buffer
        self.calls = calls
        self.reader_index = reader_index
        self.process: subprocess.Popen[bytes] | None = None
        self.replica_socket: socket.socket | None = None
        close_in_forks(self.exit_pipe)

    def set_sharing(self, is_shared: bool) -> None:
        """A shared process can outlive this handle. The caller then closes `replica_socket`."""
        if is_shared and self.process:
            threading.Thread(target=self.process.wait, name="exactstream-wait", daemon=True).start()
        elif self.replica_socket:
            self.replica_socket.close()
            self.replica_socket = None

    def describe_exit(self) -> str:
        """Call this after the process has closed the link."""
        if self.process:
            return f"the pipeline process exited with {describe_exit(self.process.wait())}"
        return "the pipeline process, which another replica of this rank started, exited"

    def close(self) -> None:
        self.link.close()
        self.exit_pipe.close()
        if self.process and not self.replica_socket:
            self.process.kill()
            self.process.wait()
        self.buffer.close()
        self.calls.close()


def start_pipeline_process(options: TransformOptions) -> PipelineHandle:
    """Start the process without waiting for it. Call `set_sharing` before its first step."""
    buffer, calls = StepBuffer(), CallTable(options)
    read_descriptor, write_descriptor = os.pipe()
    replica_socket, child_socket = socket.socketpair()
    with FileIO(read_descriptor) as pipe, child_socket:
        descriptors = [file.fileno() for file in (pipe, child_socket, buffer.memory, calls.memory)]
        process, connection = start_process(
            run_pipeline, _CHILD_ENVIRONMENT, *descriptors, blocks_signals=True
        )
    handle = PipelineHandle(connection, write_descriptor, buffer, calls)
    handle.process, handle.replica_socket = process, replica_socket
    close_in_forks(replica_socket)
    return handle
