"""The main module of a coordinator process. `coordinator_process` is rank 0's side of it."""

import asyncio
import gc
import inspect
import os
import socket
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, cast

from exactstream.checkpoint.run_log import ResumePoint, RunLog
from exactstream.coordination.transport.event_loop import SupervisedLoop
from exactstream.coordination.transport.log_transfer import LogReceiver
from exactstream.coordination.transport.server import CoordinatorServer
from exactstream.ipc.rpc import Link, forward_log_records
from exactstream.options import TimeoutOptions
from exactstream.storage import StorageOptions


class _TransferredRunLog(LogReceiver):
    """Stands in for rank 0's `RunLog`, which moves to this process once the run has started.

    Rank 0 reads the checkpoint while this process starts, and its connection to the store is open
    by the time of the start record. Functions in the log, which need its indexes, stay there.
    """

    def __init__(self, link: Link, location: str, options: StorageOptions | None) -> None:
        super().__init__(link, location, options)
        self._run_log: RunLog | None = None

    def __getattr__(self, name: str) -> Any:
        return getattr(self._run_log, name)

    def read_resume_point(self) -> ResumePoint:
        future = self._link.start_call("read_resume_point")
        self.store  # noqa: B018  # The client's import overlaps with the reads.
        return cast(ResumePoint, self.unpickle_value(future.result()))

    def start_run(self, point: ResumePoint) -> ResumePoint:
        pickled_values = self._link.start_call("start_run").result()
        self._run_log, newer_point = self.unpickle_value(pickled_values)
        return newer_point or point


class _CoordinatorService:
    """Has a public method for each message of `CoordinatorProcess`."""

    _loop: SupervisedLoop
    _server: CoordinatorServer

    def __init__(self, link: Link) -> None:
        self._link = link

    def run_server(
        self,
        create_server: Callable[..., CoordinatorServer],
        timeouts: TimeoutOptions,
        checkpoint_location: str | None,
        storage_options: StorageOptions | None,
        listening_descriptor: int,
    ) -> None:
        """Run until rank 0 kills this process."""
        run_log: Any = None
        if checkpoint_location:
            run_log = _TransferredRunLog(self._link, checkpoint_location, storage_options)

        async def serve_workers() -> None:
            self._server = create_server(run_log, self._loop.clock)
            self._link.start_receiving(self, lambda _: os._exit(1))
            listening_socket = socket.socket(fileno=listening_descriptor)
            self._loop.start_task(self._server.accept_workers(listening_socket))
            await asyncio.Future()

        self._loop = SupervisedLoop(
            timeouts,
            lambda now: self._server.check_timers(now),
            lambda error: self._link.send_message("fail_run", repr(error)),
        )
        self._loop.run_until_complete(serve_workers())

    def call_server(self, method_name: str, *arguments: object) -> Future[object]:
        async def call_method() -> object:
            result = getattr(self._server, method_name)(*arguments)
            return await result if inspect.isawaitable(result) else result

        return self._loop.submit_coroutine(call_method())


def run_coordinator(link: Link) -> None:
    """The main function of the process."""
    gc.set_threshold(100_000)  # A join or a commit creates objects for every worker, in no cycle.
    forward_log_records(link.send_log_record)
    link.handle_message(_CoordinatorService(link))
