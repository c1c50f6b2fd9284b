"""Starts local `consume` workers that cannot outlive the process that started them."""

import os
import socket
import subprocess
import sys
import time
from collections.abc import Sequence
from typing import IO, Self

from exactstream.testing.barrier import LISTENER_VARIABLE, open_listener
from exactstream.testing.quorum import QuorumServer, Resize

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
        self._arguments, self._output = consume_arguments, output
        self._environment = {
            "EXACTSTREAM_RUN_ID": os.urandom(8).hex(),
            "EXACTSTREAM_HOST": "127.0.0.1",
            **os.environ,
        }
        self.processes: list[subprocess.Popen[bytes]] = []
        self._watchdog = subprocess.Popen(_WATCHDOG_COMMAND, stdin=subprocess.PIPE, process_group=0)
        try:
            self._start_workers(world_size, lock_step)
        except BaseException:
            self.close()
            raise

    def _start_workers(self, world_size: int, lock_step: bool) -> None:
        # Rank 0 inherits the bound socket, so no other process can take the port in between.
        with socket.create_server(("127.0.0.1", 0), backlog=world_size) as listener:
            barrier = [f"--barrier=127.0.0.1:{listener.getsockname()[1]}"] if lock_step else []
            variables = {"WORLD_SIZE": str(world_size), LISTENER_VARIABLE: str(listener.fileno())}
            for rank in range(world_size):
                variables["RANK"] = variables["LOCAL_RANK"] = str(rank)
                descriptors = [listener.fileno()] if lock_step and rank == 0 else []
                self._start_worker(barrier, variables, descriptors)

    def _start_worker(
        self, arguments: list[str], variables: dict[str, str], descriptors: list[int]
    ) -> int:
        """Return its process ID."""
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", "exactstream", "consume", *arguments, *self._arguments],
            env=self._environment | variables,
            stdin=subprocess.DEVNULL,
            stdout=self._output,
            stderr=self._output,
            pass_fds=descriptors,
            process_group=self._watchdog.pid,
        )
        self.processes.append(process)
        return process.pid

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


class ElasticWorkerGroup(WorkerGroup):
    """A launch of workers with `--elastic`, and their quorum. A killed worker does not end it.

    Args:
        address: Where the quorum listens, also for `consume` workers of other machines.
    """

    def __init__(
        self,
        consume_arguments: Sequence[str],
        world_size: int,
        resizes: list[Resize],
        timeout_seconds: float,
        *,
        address: tuple[str, int] | None = None,
        output: IO[bytes] | None = None,
    ) -> None:
        self._listener = open_listener(address or ("127.0.0.1", 0), socket.SOMAXCONN)
        self.quorum = QuorumServer(self._listener, timeout_seconds, resizes, self._resize_group)
        super().__init__(consume_arguments, world_size, output=output)

    def wait_for_exit(self, grace_period_seconds: float) -> list[int]:
        """Return the exit codes in the order of the workers' starts.

        The grace period begins when the job finishes, or when a worker exits with an error.
        """
        deadline = float("inf")
        while time.monotonic() < deadline and None in (codes := [p.poll() for p in self.processes]):
            self.quorum.starting_ids &= {p.pid for p in self.processes if p.returncode is None}
            if self.quorum.is_finished or any(code and code > 0 for code in codes):
                deadline = min(deadline, time.monotonic() + grace_period_seconds)
            self.quorum.serve_votes(_POLL_INTERVAL_SECONDS)
        self.close()
        return [process.returncode for process in self.processes]

    def close(self) -> None:
        super().close()
        self.quorum.close()
        self._listener.close()

    def _start_workers(self, world_size: int, lock_step: bool = True) -> None:
        host, port = self._listener.getsockname()[:2]
        for _ in range(world_size):
            arguments = [f"--barrier={host}:{port}", "--elastic"]
            self.quorum.starting_ids.add(self._start_worker(arguments, {}, []))

    def _resize_group(self, worker_count: int, member_ids: list[int]) -> set[int]:
        """The oldest workers are killed, and one of them hosts the coordinator."""
        self._start_workers(worker_count - len(member_ids))
        processes = {process.pid: process for process in self.processes}
        local_ids = [process_id for process_id in member_ids if process_id in processes]
        killed_ids = set(local_ids[: max(0, len(member_ids) - worker_count)])
        for process_id in killed_ids:
            processes[process_id].kill()
        return killed_ids
