"""`exactstream consume` with breakpoints: `python -m tests.faults.worker FD BREAKPOINTS ARGUMENTS`.

A thread that reaches a breakpoint's stage reports it on the socket `FD` and blocks until the test
releases it. It then executes the breakpoint's action. The other threads keep running meanwhile.
"""

import ctypes
import errno
import faulthandler
import json
import os
import signal
import socket
import sys
import threading
import time
import weakref
from concurrent.futures import Future
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import asdict
from typing import NamedTuple

from exactstream import Loader
from exactstream.cli import main
from exactstream.storage.retry import RetryingStore

RELEASE_COMMAND, METRICS_COMMAND = b"r", b"m"
DISK_ERROR_MARKER = "Injected disk error"
DROPPED_MESSAGE_MARKER = "Dropped a message"
IO_ERROR_SECONDS = 0.3
PR_SET_PDEATHSIG = 1
STACK_DUMP_SIGNAL = signal.SIGUSR2
# The actions that end the training script, with the exit code of each.
SCRIPT_EXIT_CODES = {"exception": 1, "exit": 3, "exit-without-close": 3}

# A key is a type tag or a directory. Its value names two stages: "before-..." and "after-...".
MESSAGE_STAGES = {
    b"CursorReport": "report",
    b"CheckpointOutcome": "outcome",
    b"SummaryReport": "split-summary",
    b"PhaseChange": "split-table",
    b"Leave": "leave",
}
RECORD_STAGES = {b'"start"': "start-record", b'"commit"': "commit", b'"expiry"': "expiry"}
OBJECT_STAGES = {"bad-rows": "bad-rows", "manifests": "manifest"}


class Breakpoint(NamedTuple):
    """Triggers at `stage` after `skip_count` passes. A worker's breakpoints trigger in order."""

    stage: str
    skip_count: int = 0
    action: str | None = None


def wrap_function(owner, name, wrapper):
    """Replace `owner.name` with `wrapper`, which receives the original as its first argument."""
    original = getattr(owner, name)
    setattr(owner, name, lambda *arguments, **options: wrapper(original, *arguments, **options))


def find_stage(stages, data):
    return next((stage for tag, stage in stages.items() if tag in data), None)


class FaultInjector:
    def __init__(self, control_socket, breakpoints):
        self.control_socket = control_socket
        self.breakpoints = breakpoints
        self.pass_count = 0
        self.lock = threading.Lock()
        self.write_stage = ContextVar("write_stage", default=None)
        self.loader = None
        self.silent_sockets = weakref.WeakSet()
        self.is_disk_full = False
        self.io_error_deadline = 0.0

    def install_wrappers(self):
        wrap_function(Loader, "__next__", self.take_batch)
        wrap_function(Loader, "save_checkpoint", self.save_checkpoint)
        wrap_function(RetryingStore, "create_object", self.create_object)
        wrap_function(socket.socket, "send", self.send_bytes)
        wrap_function(os, "link", self.link_file)
        wrap_function(os, "fsync", self.sync_file)
        wrap_function(os, "pread", self.access_disk)

    def pass_stage(self, stage):
        """Return the action of the breakpoint that triggered, if any."""
        with self.lock:
            if not self.breakpoints or self.breakpoints[0].stage != stage:
                return None
            self.pass_count += 1
            if self.pass_count <= self.breakpoints[0].skip_count:
                return None
            action, self.pass_count = self.breakpoints.pop(0).action, 0
        self.wait_for_release()
        if action == "full-disk":
            self.is_disk_full = True
        elif action == "io-error":
            self.io_error_deadline = time.monotonic() + IO_ERROR_SECONDS
        elif action in SCRIPT_EXIT_CODES:
            end_script(action)
        return action

    def wait_for_release(self):
        command = METRICS_COMMAND
        while command == METRICS_COMMAND:
            metrics = asdict(self.loader.get_metrics()) if self.loader else {}
            self.control_socket.sendall(json.dumps(metrics).encode())
            command = self.control_socket.recv(1)

    def take_batch(self, original, loader):
        self.loader = loader
        batch = original(loader)
        self.pass_stage("mid-step")
        return batch

    def save_checkpoint(self, original, *arguments, **options):
        self.pass_stage("before-save")
        if self.breakpoints and self.breakpoints[0][:2] == ("during-model-save", self.pass_count):
            options["commit_after"] = Future()  # The script ends before this model save does.
        future = original(*arguments, **options)
        future.add_done_callback(self.finish_checkpoint)
        self.pass_stage("during-model-save")
        self.pass_stage("after-save")
        return future

    def finish_checkpoint(self, future):
        if future.exception():
            self.is_disk_full = False
        else:
            self.pass_stage("acknowledged")

    def create_object(self, original, store, name, data):
        directory = name.partition("/")[0]
        stage = OBJECT_STAGES.get(directory) or find_stage(RECORD_STAGES, data)
        self.pass_stage(f"before-{stage}")
        self.write_stage.set(stage)
        try:
            is_created = original(store, name, data)
        finally:
            self.write_stage.set(None)
        self.pass_stage(f"after-{stage}")
        return is_created

    def send_bytes(self, original, connection, data, *flags):
        stage = find_stage(MESSAGE_STAGES, bytes(data))
        action = self.pass_stage(f"before-{stage}")
        if action == "truncate-message":
            original(connection, data[: len(data) // 2], *flags)
        self.cut_connection(connection, action)
        if connection in self.silent_sockets:
            print(DROPPED_MESSAGE_MARKER, file=sys.stderr)
            return len(data)
        sent_byte_count = original(connection, data, *flags)
        self.cut_connection(connection, self.pass_stage(f"after-{stage}"))
        return sent_byte_count

    def cut_connection(self, connection, action):
        if action == "drop-messages":
            self.silent_sockets.add(connection)
        elif action in ("close-connection", "truncate-message"):
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def link_file(self, original, *arguments, **options):
        original(*arguments, **options)
        self.pass_stage(f"unsynced-{self.write_stage.get()}")

    def sync_file(self, original, descriptor):
        if self.is_disk_full:
            raise_disk_error(errno.ENOSPC)
        self.access_disk(original, descriptor)

    def access_disk(self, original, *arguments):
        if time.monotonic() < self.io_error_deadline:
            raise_disk_error(errno.EIO)
        return original(*arguments)


def end_script(action):
    if action == "exception":
        raise FloatingPointError("the loss is NaN")
    if action == "exit-without-close":  # As in a script without a `with` block.
        Loader.__exit__ = lambda *arguments: None
    sys.exit(SCRIPT_EXIT_CODES[action])


def raise_disk_error(error_number):
    print(DISK_ERROR_MARKER, error_number, file=sys.stderr)
    raise OSError(error_number, os.strerror(error_number))


if __name__ == "__main__":
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)  # End with a killed test run.
    faulthandler.register(STACK_DUMP_SIGNAL)
    FaultInjector(
        socket.socket(fileno=int(sys.argv[1])),
        [Breakpoint(*fields) for fields in json.loads(sys.argv[2])],
    ).install_wrappers()
    sys.exit(main(["consume", *sys.argv[3:]]))
