"""The main module of a coordinator process. `coordinator_process` is rank 0's side of it."""

import asyncio
import gc
import inspect
import logging
import os
import socket
from concurrent.futures import Future
from functools import partial
from logging.handlers import QueueHandler
from multiprocessing.connection import Connection
from multiprocessing.reduction import recv_handle
from types import SimpleNamespace
from typing import Any, NamedTuple, cast

from exactstream.checkpoint.run_log import ResumePoint, RunLog
from exactstream.coordination.transport.event_loop import SupervisedLoop
from exactstream.coordination.transport.remote_calls import RemoteCalls, unpickle_with_references
from exactstream.coordination.transport.server import CoordinatorServer, ServerSettings
from exactstream.ipc.child_process import exit_with_parent
from exactstream.storage import StorageOptions, open_store

STORE_REFERENCE = "store"


class ChildSettings(NamedTuple):
    server: ServerSettings
    checkpoint_location: str | None
    storage_options: StorageOptions | None


class _TransferredRunLog:
    """Stands in for rank 0's `RunLog`, which moves to this process once the run has started.

    Rank 0 reads the checkpoint while this process starts, and its connection to the store is open
    by the time of the start record. Functions in the log, which need its indexes, stay there.
    """

    def __init__(self, calls: RemoteCalls, location: str, options: StorageOptions | None) -> None:
        self._calls = calls
        self._open_store = partial(open_store, location, options)
        self._run_log: RunLog | None = None

    def __getattr__(self, name: str) -> Any:
        return getattr(self._run_log, name)

    def read_resume_point(self) -> ResumePoint:
        return cast(ResumePoint, self._calls.call_peer("read_resume_point").result())

    def start_run(self, point: ResumePoint) -> ResumePoint:
        future, store = self._calls.call_peer("start_run"), self._open_store()

        def resolve_reference(reference: object) -> object:
            return store if reference == STORE_REFERENCE else partial(self._call_parent, reference)

        pickled_log, newer_point = future.result()
        self._run_log = unpickle_with_references(pickled_log, resolve_reference)
        return newer_point or point

    def _call_parent(self, function_index: object, *arguments: object) -> Any:
        return self._calls.call_peer("call_function", function_index, *arguments).result()


class _CoordinatorChild:
    _server: CoordinatorServer

    def __init__(self, link: Connection, settings: ChildSettings) -> None:
        self._settings = settings
        self._calls = RemoteCalls(link, self._start_call, lambda _: os._exit(1))
        self.loop = SupervisedLoop(
            settings.server.timeouts,
            lambda now: self._server.check_timers(now),
            lambda error: self._calls.call_peer("fail_run", repr(error)),
        )

    async def serve_workers(self, listening_socket: socket.socket) -> None:
        """Run until rank 0 kills this process."""
        log_queue = SimpleNamespace(put_nowait=partial(self._calls.call_peer, "handle_log_record"))
        logging.getLogger().addHandler(QueueHandler(log_queue))
        logging.getLogger("exactstream").setLevel(logging.INFO)
        run_log: Any = None
        if location := self._settings.checkpoint_location:
            run_log = _TransferredRunLog(self._calls, location, self._settings.storage_options)
        self._server = CoordinatorServer(self._settings.server, run_log, self.loop.clock)
        self._calls.start_receiving()
        self.loop.start_task(self._server.accept_workers(listening_socket))
        await asyncio.Future()

    def _start_call(self, name: str, arguments: tuple[Any, ...]) -> Future[Any]:
        async def call_server() -> object:
            result = getattr(self._server, name)(*arguments)
            return await result if inspect.isawaitable(result) else result

        return self.loop.submit_coroutine(call_server())


def run_coordinator(link: Connection) -> None:
    """The main function of the process. `link` first passes the socket and a `ChildSettings`."""
    exit_with_parent()
    gc.freeze()
    gc.set_threshold(100_000)  # A join or a commit creates objects for every worker, in no cycle.
    try:
        listening_descriptor = recv_handle(link)
        _, _, (settings,) = link.recv()
    except EOFError:  # Rank 0 has exited.
        return
    child = _CoordinatorChild(link, settings)
    child.loop.run_until_complete(child.serve_workers(socket.socket(fileno=listening_descriptor)))
