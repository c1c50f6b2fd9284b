"""Ends a trainer whose transform exceeds its timeout without releasing the GIL.

No thread of that process can raise or log, so a child process watches its `CallTable`.
"""

import os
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
                self._handle_timeout(errors.pop())

    def _advance_clock(self) -> None:
        time.sleep(_POLL_SECONDS)
        fields = Path(f"/proc/{self._process_id}/stat").read_bytes().rpartition(b")")[2].split()
        self._running_seconds += _POLL_SECONDS * (fields[0] not in b"Tt")

    def _handle_timeout(self, error: Exception) -> None:
        """A trainer that can still run Python code raises the error itself."""
        self._link.start_call("answer_ping")
        deadline = self._running_seconds + _REPLY_SECONDS
        poller = select.poll()
        poller.register(self._link.socket, select.POLLIN)
        while not poller.poll(0):
            if self._running_seconds > deadline:
                message = f"exactstream: {error}. It holds the GIL, so its process is killed"
                with suppress(OSError):
                    print(message, file=sys.stderr)
                os.kill(self._process_id, signal.SIGKILL)
                break
            self._advance_clock()
        self._link.handle_message(None)
