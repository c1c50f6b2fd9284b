"""The main module of a hosted coordinator's process. `hosting` is the worker's side of it."""

import asyncio
import gc
import hmac
import logging
import os
import socket
import sys
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, cast

from exactstream.checkpoint.run_log import ResumePoint
from exactstream.coordination.channel import Envelope, decode_frame, encode_frame
from exactstream.coordination.coordinator.liveness import LocationCheck
from exactstream.coordination.coordinator.log_writer import SubmitTask
from exactstream.coordination.location_markers import LocationMarkers
from exactstream.coordination.messages import (
    LivenessReply,
    LivenessRequest,
    MarkerRequest,
    Rejection,
    RunSettings,
    StatusReply,
    StatusRequest,
)
from exactstream.coordination.transport.event_loop import SupervisedLoop, submit_blocking_task
from exactstream.coordination.transport.log_transfer import LogReceiver
from exactstream.elastic.coordinator import GroupCoordinator
from exactstream.elastic.messages import CoordinatorAddress
from exactstream.elastic.transport.socket_link import LinkToWorker, LinkWriter, SocketLink
from exactstream.errors import CoordinationError
from exactstream.ipc.descriptors import raise_descriptor_limit
from exactstream.ipc.rpc import Link, copy_error, forward_log_records
from exactstream.options import TimeoutOptions
from exactstream.order.events import Message
from exactstream.storage import StorageOptions
from exactstream.threads import DaemonThreadPool

_TIMER_SECONDS = 0.05
_HANDSHAKE_SECONDS = 20.0
_MARKER_SECONDS = 20.0  # The markers are deleted once none was requested for this time.
_ACCEPT_COUNT = 512  # In one iteration of the event loop.
_MAX_HANDSHAKE_COUNT = 8 * _ACCEPT_COUNT
_DESCRIPTOR_LIMIT = 1 << 17

logger = logging.getLogger(__name__)


class _TransferredGroupLog(LogReceiver):
    """Stands in for the `GroupLog`, which moves to this process after its first `read_launch`."""

    _group_log: Any = None

    def __getattr__(self, name: str) -> Any:
        return getattr(self._group_log, name)

    def read_launch(self) -> ResumePoint:
        if self._group_log:
            return cast(ResumePoint, self._group_log.read_launch())
        future = self._link.start_call("read_launch")
        self.store  # noqa: B018  # The client's import overlaps with the worker's requests.
        self._group_log, point = self.unpickle_value(future.result())
        return cast(ResumePoint, point)

    def start_group(
        self, world_size: int, step: int, has_survivor: bool, *arguments: Any, **keywords: Any
    ) -> Any:
        if not has_survivor:
            self._link.start_call("wait_for_other_launches").result()
        return self._group_log.start_group(world_size, step, has_survivor, *arguments, **keywords)


class _CoordinatorServer:
    """Connects a coordinator to its sockets and storage threads.

    The port also answers the probes of static launches, of searches and of `exactstream status`.
    """

    def __init__(self, parent: Link, create_coordinator: Callable[..., Any]) -> None:
        self._parent = parent
        self._create_coordinator = create_coordinator
        self._writer = LinkWriter()
        self._accept_times: dict[SocketLink, float] = {}  # Until the handshake ends, oldest first.
        self._marker_time = 0.0
        self._is_advance_due = False

    def run_server(
        self,
        address: CoordinatorAddress,
        secret: str,
        settings: RunSettings,
        timeouts: TimeoutOptions,
        location: str,
        storage_options: StorageOptions | None,
        listening_descriptor: int,
    ) -> None:
        """Run until the worker kills this process."""
        self._secret, self._token = secret, address.coordinator_id
        self._group_log = log = _TransferredGroupLog(self._parent, location, storage_options)
        loop = SupervisedLoop(timeouts, self._check_timers, self._fail_coordinator, _TIMER_SECONDS)
        self._get_time = loop.clock.get_time
        submit_commit, submit_log, submit_probe = map(
            self._create_queue, ("commit", "log", "probe")
        )
        self._location_check = LocationCheck(lambda: log.store, submit_probe)
        self._markers = LocationMarkers(
            lambda: log.store, self._token, submit_probe, self._handle_marker_error
        )

        async def serve_workers() -> None:
            self._coordinator = self._create_coordinator(
                address, settings, timeouts, log, submit_commit, submit_log
            )
            listening_socket = socket.socket(fileno=listening_descriptor)
            await asyncio.get_running_loop().create_server(
                self._create_link, sock=listening_socket, backlog=_ACCEPT_COUNT
            )
            listening_socket.listen(1 << 16)  # asyncio has shortened the kernel's queue.
            await asyncio.Future()

        self._parent.start_receiving(self, lambda _: os._exit(1))
        try:
            loop.run_until_complete(serve_workers())
        except Exception as error:
            self._fail_coordinator(error)

    def add_link(self, link: SocketLink) -> None:
        del self._accept_times[link]
        self._coordinator.add_link(link, self._get_time())
        self._schedule_advance()

    def receive_messages(self, link: SocketLink, messages: list[Message]) -> None:
        now = self._get_time()
        for message in messages:
            if not link.is_closed:
                self._coordinator.receive_message(link, message, now)
        self._schedule_advance()

    def remove_link(self, link: SocketLink, reason: str) -> None:
        if self._accept_times.pop(link, None) is None:
            self._coordinator.remove_link(link, self._get_time())
            self._schedule_advance()

    def _create_link(self) -> LinkToWorker:
        link = LinkToWorker(self._secret, self._token, self._writer, self)
        link.handle_open, link.answer_probe = self._begin_handshake, self._answer_probe
        return link

    def _begin_handshake(self, link: SocketLink) -> None:
        """Idle connections, as from a port scanner, must not use up the file descriptors."""
        self._accept_times[link] = self._get_time()
        if len(self._accept_times) > _MAX_HANDSHAKE_COUNT:
            next(iter(self._accept_times)).fail_link("too many handshakes are in progress")

    def _answer_probe(self, link: SocketLink, frame: bytes) -> None:
        request: Message | None
        try:
            request = decode_frame(frame).message
        except CoordinationError:
            request = None
        reply: LivenessReply | StatusReply | Rejection
        if not isinstance(
            request, LivenessRequest | StatusRequest | MarkerRequest
        ) or not hmac.compare_digest(request.token.encode(), self._token.encode()):
            reply = Rejection("the port belongs to another coordinator")
        elif isinstance(request, MarkerRequest):
            self._marker_time = self._get_time()
            self._markers.send_marker(link, request.nonce)
            return
        elif isinstance(request, LivenessRequest):
            lacks_address = self._location_check.lacks_object(request.address_name)
            reply = LivenessReply(self._coordinator.get_liveness(self._get_time()), lacks_address)
        else:
            location = os.fsencode(self._group_log.store.location)
            reply = StatusReply(self._coordinator.create_status(self._get_time()), location)
        link.send_frame(encode_frame(Envelope(0, 0, reply)))
        link.fail_link("the probe is answered")

    def _handle_marker_error(self, error: BaseException) -> None:
        logger.warning("A new worker cannot verify the checkpoint location: %s", error)

    def _create_queue(self, name: str) -> SubmitTask:
        thread = DaemonThreadPool(1, name)

        def submit_task(
            function: Callable[[], Any], callback: Callable[[Future[Any]], None]
        ) -> None:
            task = submit_blocking_task(thread, function, callback)
            task.add_done_callback(lambda _: self._schedule_advance())

        return submit_task

    def _schedule_advance(self) -> None:
        if not self._is_advance_due:
            self._is_advance_due = True
            asyncio.get_running_loop().call_soon(self._advance_coordinator)

    def _advance_coordinator(self) -> None:
        self._is_advance_due = False
        if self._coordinator.advance(self._get_time()):
            self._schedule_advance()
        self._writer.flush_links()

    def _check_timers(self, now: float) -> None:
        self._schedule_advance()
        while (link := next(iter(self._accept_times), None)) and (
            now - self._accept_times[link] > _HANDSHAKE_SECONDS
        ):
            link.fail_link("the handshake timed out")
        if now - self._marker_time > _MARKER_SECONDS:
            self._markers.delete_markers()

    def _fail_coordinator(self, error: BaseException) -> None:
        """Its state may be inconsistent, so it must not send or store anything further."""
        self._parent.send_message("fail_coordinator", copy_error(error))
        os._exit(1)


def serve_coordinator(link: Link, create_coordinator: Callable[..., Any]) -> None:
    """`create_coordinator` takes the arguments of `GroupCoordinator`."""
    gc.set_threshold(100_000)  # A join or a commit creates objects for every worker, in no cycle.
    sys.setswitchinterval(0.0005)  # A start record's thread runs beside the first step's planning.
    raise_descriptor_limit(_DESCRIPTOR_LIMIT)
    forward_log_records(link.send_log_record)
    link.handle_message(_CoordinatorServer(link, create_coordinator))


def run_coordinator(link: Link) -> None:
    """The main function of the process."""
    serve_coordinator(link, GroupCoordinator)
