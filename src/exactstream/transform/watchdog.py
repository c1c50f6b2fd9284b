"""Ends a trainer whose transform exceeds its timeout without releasing the GIL.

No thread of that process can raise or log, so a child process watches its `CallTable`.
"""

import os
import re
import select
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

from exactstream.ipc.child_process import ChildProcess
from exactstream.ipc.rpc import Link
from exactstream.ipc.shared_memory import SharedMemory
from exactstream.options import TransformOptions
from exactstream.transform.call_monitor import CallMonitor, CallTable

_POLL_SECONDS = 0.5
_REPLY_SECONDS = 10.0
_MIN_CPU_SECONDS = 0.5  # In that time. A thread that waits for the GIL only wakes briefly.
_MIN_WAKEUP_COUNT = 100  # In that time. The default switch interval gives 2,000.
_NATIVE_WAIT_FUNCTION = re.compile(rb"nanosleep|poll|select")  # Of a native loop that retries.


def start_watchdog(calls: CallTable, options: TransformOptions) -> ChildProcess:
    """Watch the calls of this process until the result is closed."""
    process = ChildProcess(f"{__name__}:run_watchdog")
    process.link.send_message("watch_calls", os.getpid(), options, files=[calls.memory])
    process.link.start_receiving(SimpleNamespace(answer_ping=lambda: None), lambda _: None)
    return process


def run_watchdog(link: Link) -> None:
    """The main function of the child."""
    link.handle_message(_Watchdog(link))


class _Watchdog:
    def __init__(self, link: Link) -> None:
        self._link = link
        self._running_seconds = 0.0  # Without the time for which either process was stopped.

    def watch_calls(self, process_id: int, options: TransformOptions, descriptor: int) -> None:
        self._process_id = process_id
        errors: list[Exception] = []
        table = CallTable(options, SharedMemory(descriptor))
        monitor = CallMonitor(table, options, {}, errors.append, logs_slow_calls=False)
        while True:
            self._advance_clock()
            monitor.check_calls(self._running_seconds)
            if errors:
                self._handle_timeout(errors.pop(), table)

    def _read_thread_status(self, thread_id: int) -> list[bytes]:
        """Return the fields of a thread's `stat` file, from its state on."""
        path = Path(f"/proc/{self._process_id}/task/{thread_id}/stat")
        return path.read_bytes().rpartition(b")")[2].split()

    def _sum_cpu_seconds(self, thread_ids: list[int]) -> float:
        ticks = (field for i in thread_ids for field in self._read_thread_status(i)[11:13])
        return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")

    def _read_sleep_state(self, thread_id: int) -> tuple[int, bool]:
        """Return how often a thread has gone to sleep, and whether it is in a wait without a futex.

        A thread that waits for the GIL uses a futex, and wakes at every switch interval.
        """
        status = Path(f"/proc/{self._process_id}/task/{thread_id}/status").read_bytes()
        function_name = self._read_wait_function(thread_id)
        match = re.search(rb"^voluntary_ctxt_switches:\s*(\d+)", status, re.MULTILINE)
        return int(match[1]) if match else 0, bool(_NATIVE_WAIT_FUNCTION.search(function_name))

    def _is_sleeping(self, thread_id: int, earlier_state: tuple[int, bool]) -> bool:
        """Return whether a thread has waited for something other than the GIL since that state."""
        sleep_count, is_in_native_wait = self._read_sleep_state(thread_id)
        is_asleep = self._read_thread_status(thread_id)[0] in b"SD"
        return (is_asleep and 0 < sleep_count == earlier_state[0]) or (
            is_in_native_wait and earlier_state[1]
        )

    def _is_main_thread_waiting(self, earlier_state: tuple[int, bool]) -> bool:
        """Return whether the main thread has waited for the GIL, or for a lock, since that state.

        If it holds the GIL instead, a sleeping call may only be waiting for a thread that needs it.
        """
        sleep_count, is_in_native_wait = self._read_sleep_state(self._process_id)
        if sleep_count == earlier_state[0]:  # It has joined a thread that runs the training loop.
            return b"futex" in self._read_wait_function(self._process_id)
        return sleep_count > earlier_state[0] + _MIN_WAKEUP_COUNT and not is_in_native_wait

    def _read_wait_function(self, thread_id: int) -> bytes:
        """Return the kernel function in which a thread sleeps."""
        with suppress(OSError):  # Some kernels lack this file.
            return Path(f"/proc/{self._process_id}/task/{thread_id}/wchan").read_bytes()
        return b""

    def _advance_clock(self) -> None:
        time.sleep(_POLL_SECONDS)
        if self._read_thread_status(self._process_id)[0] not in b"Tt":
            self._running_seconds += _POLL_SECONDS

    def _wait_for_reply(self) -> bool:
        """Return whether a message arrives within `_REPLY_SECONDS`."""
        deadline, poller = self._running_seconds + _REPLY_SECONDS, select.poll()
        poller.register(self._link.socket, select.POLLIN)
        while not poller.poll(0) and self._running_seconds < deadline:
            self._advance_clock()
        return bool(poller.poll(0))

    def _handle_timeout(self, error: Exception, table: CallTable) -> None:
        """A trainer that can still run Python code raises the error itself.

        A transform that only waits for a GIL that the training thread holds has not timed out.
        """
        self._link.start_call("answer_ping")
        while True:
            start_seconds = self._sum_cpu_seconds(thread_ids := table.list_calling_threads())
            sleep_states = list(map(self._read_sleep_state, thread_ids))
            main_thread_state = self._read_sleep_state(self._process_id)
            if self._wait_for_reply():
                break
            is_computing = self._sum_cpu_seconds(thread_ids) > start_seconds + _MIN_CPU_SECONDS
            is_sleeping = any(map(self._is_sleeping, thread_ids, sleep_states))
            if is_computing or (is_sleeping and self._is_main_thread_waiting(main_thread_state)):
                message = f"exactstream: {error}. The GIL is not released, so the process is killed"
                with suppress(OSError):
                    print(message, file=sys.stderr)
                os.kill(self._process_id, signal.SIGKILL)
                break
        self._link.handle_message(None)
