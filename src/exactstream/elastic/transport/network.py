"""The thread and event loop of an elastic worker."""

import asyncio
import socket
import threading
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any

from exactstream.coordination.messages import RunSettings
from exactstream.coordination.transport.address import open_exchange_socket
from exactstream.coordination.transport.event_loop import SupervisedLoop
from exactstream.coordination.transport.lookup import Backoff
from exactstream.elastic.group_log import GroupLog
from exactstream.elastic.launch import Launch
from exactstream.elastic.links import MemberListener
from exactstream.elastic.messages import CoordinatorAddress
from exactstream.elastic.transport.hosting import HostedProcess, HostSettings
from exactstream.elastic.transport.search import CoordinatorSearch
from exactstream.elastic.transport.socket_link import LinkToCoordinator, LinkWriter, SocketLink
from exactstream.exchange.messages import PeerAddress
from exactstream.ipc.broken_pipes import block_pipe_signal
from exactstream.ipc.child_process import read_process_context
from exactstream.options import LoaderOptions
from exactstream.order.events import Message
from exactstream.storage import Store

_TIMER_SECONDS = 0.25  # Each wakeup takes the GIL from the trainer.
_JOIN_TIMER_SECONDS = 0.025
_CONNECT_SECONDS = 4.0
_WITHDRAWAL_SECONDS = 0.3
_TEARDOWN_SECONDS = 5.0  # Closing the event loop waits for every task and name lookup.


class _Connector:
    """Keeps one link to a coordinator. It tries all hosts at once, and the first proof wins."""

    def __init__(
        self,
        address: CoordinatorAddress,
        secret: str,
        writer: LinkWriter,
        listener: MemberListener,
        loop: SupervisedLoop,
    ) -> None:
        self._address = address
        self._listener = listener
        self._get_time = loop.clock.get_time
        self._create_link = lambda: LinkToCoordinator(secret, address.coordinator_id, writer, self)
        self._link: SocketLink | None = None  # The last one that `listener` has received.
        self._tasks = [loop.start_task(self._maintain_connection(host)) for host in address.hosts]
        self._is_closed = False

    def close(self) -> None:
        self._is_closed = True
        for task in self._tasks:
            task.cancel()
        if self._link:
            self._link.close()

    def add_link(self, link: SocketLink) -> None:
        if self._is_closed or (self._link and not self._link.closed.is_set()):
            link.close()
        else:
            self._link = link
            self._listener.add_link(self._address, link, self._get_time())

    def receive_messages(self, link: SocketLink, messages: list[Message]) -> None:
        for message in messages:
            if not link.is_closed:
                self._listener.receive_message(link, message, self._get_time())

    def remove_link(self, link: SocketLink, reason: str) -> None:
        if link is self._link:
            self._listener.remove_link(link, reason, self._get_time())

    async def _maintain_connection(self, host: str) -> None:
        backoff, loop = Backoff(0), asyncio.get_running_loop()
        while True:
            start_time = self._get_time()
            if self._link and not self._link.closed.is_set():
                await self._link.closed.wait()
            else:
                with suppress(OSError, UnicodeError):
                    async with asyncio.timeout(_CONNECT_SECONDS):
                        _, link = await loop.create_connection(
                            self._create_link, host, self._address.port
                        )
                    try:
                        await link.closed.wait()
                    finally:
                        link.close()
            if self._get_time() - start_time > 1:
                backoff = Backoff(0)
            await asyncio.sleep(backoff.take_interval())


class ElasticNetwork:
    """Implements `MemberTransport`. Other threads may only call `start`, `call_soon` and `close`.

    Args:
        create_group_log: Called in another thread, for each coordinator that this worker hosts.
        fail: Gets each exception of a task or callback, in the network thread, which keeps running.
        supersede: Whether a first group starts without waiting for another live launch.
    """

    def __init__(
        self,
        settings: RunSettings,
        options: LoaderOptions,
        checkpoint_store: Store,
        launch: Launch,
        create_group_log: Callable[[], GroupLog],
        fail: Callable[[BaseException], None],
        supersede: bool = False,
    ) -> None:
        self._host = HostSettings(
            settings,
            options,
            checkpoint_store,
            launch,
            create_group_log,
            supersede,
            read_process_context(),
        )
        self._fail = fail
        self._loop = SupervisedLoop(options.timeouts, self._check_timers, fail, _TIMER_SECONDS)
        self._writer = LinkWriter()
        self._connectors: dict[CoordinatorAddress, _Connector] = {}
        self._hosted: HostedProcess | None = None
        self._join_timer: asyncio.TimerHandle | None = None
        self._close_request = asyncio.Event()
        self._thread = threading.Thread(target=self._run, name="exactstream-network", daemon=True)

    def start(self, listener: MemberListener) -> None:
        self._listener = listener
        self._search = CoordinatorSearch(
            self._host.store,
            self._host.options.storage,
            self._host.launch,
            self._loop,
            lambda address: listener.add_found_coordinator(address, self.get_time()),
        )
        self._thread.start()

    def call_soon(self, function: Callable[..., object], *arguments: object) -> None:
        self._loop.call_soon(self._call_function, function, arguments)

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        return self._loop.start_task(coroutine)

    def get_time(self) -> float:
        return self._loop.clock.get_time()

    def open_exchange_socket(self) -> tuple[socket.socket, PeerAddress]:
        """Any thread may call this. It can block on name resolution."""
        return open_exchange_socket(None)

    def close(self) -> None:
        """Send what is queued, close the links, and kill the hosted coordinator."""
        self.call_soon(self._close_request.set)
        if self._thread.is_alive() and threading.current_thread() is not self._thread:
            self._thread.join(_TEARDOWN_SECONDS)

    def set_coordinators(self, addresses: set[CoordinatorAddress]) -> None:
        for address in self._connectors.keys() - addresses:
            self._connectors.pop(address).close()
        for address in addresses - self._connectors.keys():
            self._connectors[address] = _Connector(
                address, self._host.launch.secret, self._writer, self._listener, self._loop
            )

    def set_search(self, group_id: str | None) -> None:
        self._search.set_group(group_id)
        self._start_join_timer()

    def start_hosting(self) -> None:
        if not (self._hosted or self._close_request.is_set()):
            self._hosted = HostedProcess(self._host, self._loop, self._set_hosted)

    def publish_hosted(self, group_id: str | None) -> None:
        if self._hosted:
            self._hosted.publish_address(group_id)

    def stop_hosting(self) -> None:
        if hosted := self._hosted:
            self._hosted = None
            hosted.stop()

    def _set_hosted(self, address: CoordinatorAddress | None) -> None:
        if address is None:
            self.stop_hosting()
        self._listener.set_hosted(address, self.get_time())

    def _call_function(self, function: Callable[..., object], arguments: tuple[object]) -> None:
        function(*arguments)
        self._start_join_timer()

    def _check_timers(self, now: float) -> None:
        self._listener.check_timers(now)
        self._start_join_timer()

    def _start_join_timer(self) -> None:
        if not self._join_timer and (
            self._listener.is_joining or self._search.group_id is not None
        ):
            loop = asyncio.get_running_loop()
            self._join_timer = loop.call_later(_JOIN_TIMER_SECONDS, self._run_join_timer)

    def _run_join_timer(self) -> None:
        self._join_timer = None
        self._check_timers(self.get_time())

    def _run(self) -> None:
        block_pipe_signal()
        try:
            self._loop.run_until_complete(self._serve())
        except BaseException as error:
            self._fail(error)

    async def _serve(self) -> None:
        await self._close_request.wait()
        self._search.close()
        self.set_coordinators(set())
        if hosted := self._hosted:
            self._hosted = None
            await asyncio.wait([asyncio.wrap_future(hosted.stop())], timeout=_WITHDRAWAL_SECONDS)
        self._search.close()  # The listener may have reacted meanwhile.
        self.set_coordinators(set())
        await asyncio.sleep(0)  # asyncio closes a socket in the next iteration.
