"""One launch of worker processes that a test holds at breakpoints and sends signals to."""

import json
import os
import secrets
import socket
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from exactstream.testing.barrier import LISTENER_VARIABLE
from exactstream.testing.events import LOG_FILE_PATTERN, CheckpointFinished
from exactstream.verification.log_reader import iterate_events
from tests.faults.worker import METRICS_COMMAND, RELEASE_COMMAND, STACK_DUMP_SIGNAL
from tests.support.worker_processes import HangError, WorkerProcesses

HANG_TIMEOUT_SECONDS = 120


class Launch(WorkerProcesses):
    """Leaving the `with` block kills the workers that remain.

    Args:
        arguments: Those of `exactstream consume`. The logs go to a new subdirectory.
        breakpoints: A list of `Breakpoint` for some ranks.
        run_id: "" leaves `EXACTSTREAM_RUN_ID` unset. The default is a new one.

    Attributes:
        fault_time: The Unix time of the last signal or release of a breakpoint.
        exit_time: The Unix time at which `wait_for_exit` first found no process running.
    """

    def __init__(
        self, arguments, world_size, breakpoints=None, *, lock_step=True, run_id=None, variables=()
    ):
        parent_directory = Path(arguments[arguments.index("--log-directory") + 1])
        self.log_directory = parent_directory / f"launch-{time.monotonic_ns()}"
        self.log_directory.mkdir(parents=True)
        super().__init__(self.log_directory, world_size, HANG_TIMEOUT_SECONDS)
        self.fault_time = self.exit_time = None
        self._control_sockets = []
        self._environment = os.environ | dict(variables)
        self._environment.pop("EXACTSTREAM_RUN_ID", None)
        self._environment.pop("PYTHONDONTWRITEBYTECODE", None)  # Compiling would dominate a launch.
        self._environment["EXACTSTREAM_HOST"] = "127.0.0.1"
        if run_id != "":
            self._environment["EXACTSTREAM_RUN_ID"] = run_id or secrets.token_hex(8)
        arguments = [*arguments, f"--log-directory={self.log_directory}"]
        with socket.create_server(("127.0.0.1", 0)) as listener, ExitStack() as stack:
            if lock_step:
                arguments.append(f"--barrier=127.0.0.1:{listener.getsockname()[1]}")
            for rank in self.ranks:
                self._start_worker(stack, arguments, (breakpoints or {}).get(rank, []), listener)
            self._stack = stack.pop_all()

    def _start_worker(self, stack, arguments, breakpoints, listener):
        rank = len(self.processes)
        control_socket, worker_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        control_socket.settimeout(HANG_TIMEOUT_SECONDS)
        self._control_sockets.append(stack.enter_context(control_socket))
        command = [sys.executable, "-m", "tests.faults.worker", str(worker_socket.fileno())]
        variables = {LISTENER_VARIABLE: str(listener.fileno())}
        with worker_socket, (self.log_directory / f"rank-{rank}.txt").open("wb") as output:
            process = self.start_worker(
                [*command, json.dumps(breakpoints), *arguments],
                self._environment | variables,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                pass_fds=[worker_socket.fileno(), *([] if rank else [listener.fileno()])],
                start_new_session=True,  # No SIGHUP for the test's group while a worker is stopped.
            )
        stack.enter_context(process)
        stack.callback(process.kill)

    def __enter__(self):
        return self

    def __exit__(self, error_type, error, traceback):
        if isinstance(error, HangError) and self.send_signal(STACK_DUMP_SIGNAL):
            time.sleep(1)  # Each worker appends its threads' stacks to its output file.
        if error is not None:
            error.add_note(self.describe_workers())
        self._stack.close()

    def wait_for_breakpoint(self, rank):
        """Return the rank's metrics at its next breakpoint, or None if it exits first."""
        try:
            message = self._control_sockets[rank].recv(1 << 16)
        except TimeoutError:
            raise HangError(f"rank {rank} neither reached its breakpoint nor exited") from None
        return json.loads(message) if message else None

    def get_metrics(self, rank):
        """Return the current metrics of a rank that is at a breakpoint."""
        self._control_sockets[rank].sendall(METRICS_COMMAND)
        return self.wait_for_breakpoint(rank)

    def release_breakpoint(self, rank):
        self._control_sockets[rank].sendall(RELEASE_COMMAND)
        self.fault_time = time.time()

    def send_signal(self, signal_number, ranks=None):
        self.fault_time = time.time()
        return super().send_signal(signal_number, ranks)

    def wait_for_exit(self):
        """Wait for the workers and their tracked descendants. Return the exit codes by rank."""
        self.wait_for_workers()
        self.wait_for_descendants()
        self.exit_time = self.exit_time or time.time()
        return self.get_exit_codes()

    def get_exit_delay(self):
        """Return the seconds from `fault_time` to the last exit, or 0 without a fault."""
        return self.exit_time - self.fault_time if self.fault_time else 0.0

    def check_exit_delay(self, max_seconds):
        assert self.get_exit_delay() < max_seconds, (
            f"the last process of {self.log_directory} exited {self.get_exit_delay():.1f} s after "
            f"the fault, expected under {max_seconds} s"
        )

    def check_success(self):
        assert self.wait_for_exit() == [0] * len(self.ranks), "a worker failed"

    def read_events(self, event_type):
        paths = self.log_directory.glob(LOG_FILE_PATTERN)
        return [e for path in paths for e in iterate_events(path) if isinstance(e, event_type)]

    def read_failed_checkpoints(self):
        return [event for event in self.read_events(CheckpointFinished) if event.outcome != "saved"]

    def read_output(self, rank):
        return (self.log_directory / f"rank-{rank}.txt").read_text()

    def describe_workers(self):
        return "\n".join(
            f"rank {rank}, exit code {process.poll()}:\n{self.read_output(rank)[-1500:]}"
            for rank, process in enumerate(self.processes)
        )
