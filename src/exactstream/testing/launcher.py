"""Starts local `consume` workers that cannot outlive the process that started them."""

import os
import socket
import subprocess
import sys
import time
from collections.abc import Sequence
from typing import IO, Self

from exactstream.testing.barrier import LISTENER_VARIABLE

# The watchdog leads the workers' process group. Its stdin is a pipe that only the launcher holds,
# so `read` returns when the launcher exits for any reason, SIGKILL included. It ignores SIGHUP,
# which the kernel sends to an orphaned process group that has a stopped member.
_WATCHDOG_COMMAND = ("/bin/sh", "-c", "trap '' HUP INT TERM; read line; kill -s KILL 0")
_POLL_INTERVAL_SECONDS = 0.02


class WorkerGroup:
    """One launch of `world_size` workers. Leaving the `with` block kills those that remain.

    Args:
        consume_arguments: The command-line arguments of `exactstream consume`.
        lock_step: Whether the workers meet at a loopback barrier after each step.
        output: Where the workers' stdout and stderr go. By default they are inherited.
    """

    def __init__(
        self,
        consume_arguments: Sequence[str],
        world_size: int,
        *,
        lock_step: bool = True,
        output: IO[bytes] | None = None,
    ) -> None:
        self.processes: list[subprocess.Popen[bytes]] = []
        self._watchdog = subprocess.Popen(_WATCHDOG_COMMAND, stdin=subprocess.PIPE, process_group=0)
        try:
            self._start_workers(consume_arguments, world_size, lock_step, output)
        except BaseException:
            self.close()
            raise

    def _start_workers(
        self, arguments: Sequence[str], world_size: int, lock_step: bool, output: IO[bytes] | None
    ) -> None:
        environment = {
            "EXACTSTREAM_RUN_ID": os.urandom(8).hex(),
            "EXACTSTREAM_HOST": "127.0.0.1",
            **os.environ,
            "WORLD_SIZE": str(world_size),
        }
        # Rank 0 inherits the bound socket, so no other process can take the port in between.
        with socket.create_server(("127.0.0.1", 0), backlog=world_size) as listener:
            barrier = [f"--barrier=127.0.0.1:{listener.getsockname()[1]}"] if lock_step else []
            environment[LISTENER_VARIABLE] = str(listener.fileno())
            for rank in range(world_size):
                process = subprocess.Popen(
                    [sys.executable, "-P", "-m", "exactstream", "consume", *barrier, *arguments],
                    env={**environment, "RANK": str(rank), "LOCAL_RANK": str(rank)},
                    stdin=subprocess.DEVNULL,
                    stdout=output,
                    stderr=output,
                    pass_fds=[listener.fileno()] if lock_step and rank == 0 else [],
                    process_group=self._watchdog.pid,
                )
                self.processes.append(process)

    def wait_for_exit(self, grace_period_seconds: float) -> list[int]:
        """Return the exit codes by rank, negative for a signal.

        Workers that still run `grace_period_seconds` after the first failure are killed.
        """
        deadline = float("inf")
        running = self.processes
        while running and time.monotonic() < deadline:
            time.sleep(_POLL_INTERVAL_SECONDS)
            exit_codes = [process.poll() for process in running]
            if any(exit_codes):
                deadline = min(deadline, time.monotonic() + grace_period_seconds)
            running = [process for process in running if process.returncode is None]
        self.close()
        return [process.returncode for process in self.processes]

    def close(self) -> None:
        """Send SIGKILL to all workers and their children at once, and reap the workers."""
        if self._watchdog.returncode is None:
            self._watchdog.communicate()
        for process in self.processes:
            process.kill()
            process.wait()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()
