"""A worker's side of the coordinator that it hosts.

The coordinator is always a child process: a group can grow to any size under it, and it needs a
socket for each member. The child's imports take longer than anything else, so the worker listens,
publishes the address and reads the launch point meanwhile. Connections wait in the backlog.
"""

import asyncio
import logging
import secrets
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import NamedTuple

from exactstream.coordination.messages import RunSettings
from exactstream.coordination.transport.address import create_address, open_coordinator_socket
from exactstream.coordination.transport.event_loop import SupervisedLoop
from exactstream.coordination.transport.log_transfer import LogSender
from exactstream.elastic.group_log import GroupLog
from exactstream.elastic.launch import Launch
from exactstream.elastic.messages import CoordinatorAddress
from exactstream.elastic.transport.publisher import AddressPublisher
from exactstream.elastic.transport.search import convert_address
from exactstream.errors import CoordinationError
from exactstream.ipc.child_process import ChildProcess, ProcessContext
from exactstream.ipc.rpc import LinkClosedError
from exactstream.options import LoaderOptions
from exactstream.storage import Store
from exactstream.threads import DaemonThreadPool

CHILD_FUNCTION = f"{__package__}.coordinator_child:run_coordinator"
MAINTENANCE_SECONDS = 30.0
_BACKLOG = 1 << 16  # Linux caps this at net.core.somaxconn.

logger = logging.getLogger(__name__)


class HostSettings(NamedTuple):
    settings: RunSettings
    options: LoaderOptions
    store: Store
    launch: Launch
    create_group_log: Callable[[], GroupLog]
    supersede: bool
    context: ProcessContext


class _WorkerService(LogSender):
    """Has a public method for each message of the child."""

    def __init__(self, host: HostSettings, publisher: Future[AddressPublisher]) -> None:
        super().__init__(host.store)
        self._host = host
        self._publisher = publisher
        self._first_read: Future[bytes] | None = self.thread_pool.submit_task(self._read_launch)

    def read_launch(self) -> Future[bytes]:
        """Return the pickled `GroupLog` and its `ResumePoint`."""
        future, self._first_read = self._first_read, None
        return future or self.thread_pool.submit_task(self._read_launch)

    def wait_for_other_launches(self) -> Future[None] | None:
        wait = self._publisher.result().wait_for_other_launches
        seconds = self._host.options.timeouts.live_run_seconds
        return (
            None if self._host.supersede else self.thread_pool.submit_task(partial(wait, seconds))
        )

    def fail_coordinator(self, error: BaseException) -> None:
        raise CoordinationError(f"the coordinator failed: {error!r}") from error

    def _read_launch(self) -> bytes:
        group_log = self._host.create_group_log()
        return self.pickle_value((group_log, group_log.read_launch()))


class HostedProcess:
    """Starts a coordinator. Create and use it in the thread of `loop`, which gets its exceptions.

    Args:
        set_hosted: Gets the address, and None if the process cannot start or exits, until `stop`.
    """

    def __init__(
        self,
        host: HostSettings,
        loop: SupervisedLoop,
        set_hosted: Callable[[CoordinatorAddress | None], None],
    ) -> None:
        self._host = host
        self._loop = loop
        self._set_hosted = set_hosted
        self._process: ChildProcess | None = None
        self._service: _WorkerService | None = None
        self._exit: asyncio.Future[Exception] = asyncio.Future()
        self._thread = DaemonThreadPool(1, "hosting")  # Its tasks can wait for the store.
        self._publisher: Future[AddressPublisher] = Future()
        self._start = self._thread.submit_task(self._start_process)
        self._task = loop.start_task(self._supervise_process())

    def publish_address(self, group_id: str | None) -> None:
        self._call_publisher(lambda publisher: publisher.publish_address(group_id))

    def stop(self) -> Future[None]:
        """Kill the process. The future ends once its address is withdrawn."""
        self._task.cancel()
        self._start.add_done_callback(lambda _: self._close_process())
        future = self._call_publisher(AddressPublisher.withdraw_address)
        self._thread.submit_task(self._thread.close)
        return future

    def _call_publisher(self, function: Callable[[AddressPublisher], None]) -> Future[None]:
        def call_function() -> None:
            if self._publisher.done():
                function(self._publisher.result())

        self._loop.watch_future(future := self._thread.submit_task(call_function))
        return future

    async def _supervise_process(self) -> None:
        try:
            self._set_hosted(await asyncio.shield(asyncio.wrap_future(self._start)))
        except OSError as error:
            logger.warning("No coordinator process started: %s", error)
        else:
            maintenance: Future[None] | None = None
            while not (await asyncio.wait([self._exit], timeout=MAINTENANCE_SECONDS))[0]:
                if maintenance is None or maintenance.done():
                    maintenance = self._call_publisher(AddressPublisher.maintain_entries)
            if not isinstance(self._exit.result(), LinkClosedError):
                raise self._exit.result()
            logger.warning("The coordinator process of this worker has exited")
        self._set_hosted(None)

    def _start_process(self) -> CoordinatorAddress:
        host = self._host
        with open_coordinator_socket(_BACKLOG) as listening_socket:
            self._process = process = ChildProcess(CHILD_FUNCTION, context=host.context)
            self._service = _WorkerService(host, self._publisher)
            address = create_address(listening_socket.getsockname()[1], secrets.token_hex(8))
            self._publisher.set_result(AddressPublisher(host.store, host.launch, address))
            process.link.send_message(
                "run_server",
                convert_address(address),
                host.launch.secret,
                host.settings,
                host.options.timeouts,
                host.store.unredacted_location,
                host.options.storage,
                files=[listening_socket],
            )
        process.link.start_receiving(
            self._service, partial(self._loop.call_soon, self._exit.set_result)
        )
        return convert_address(address)

    def _close_process(self) -> None:
        if self._process:
            self._process.close()
        if self._service:
            self._service.thread_pool.close()
