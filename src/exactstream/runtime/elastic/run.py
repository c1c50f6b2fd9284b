"""An elastic worker's threads: its network, its ownerships and its checkpoint saver."""

import asyncio
import secrets
import socket
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack, closing
from queue import SimpleQueue

from msgspec.structs import replace

from exactstream.checkpoint.takedowns import TakedownTiming
from exactstream.coordination.messages import ErrorDescription, RunSettings
from exactstream.elastic.group_log import GroupLog
from exactstream.elastic.member.group import JoinRequest
from exactstream.elastic.member.member import MemberSession
from exactstream.elastic.member.plans import FetchDepth
from exactstream.elastic.messages import Hello, LaunchFailure, MemberPlan
from exactstream.elastic.transport.network import ElasticNetwork
from exactstream.errors import CoordinationError, GroupError
from exactstream.exchange.fetcher import ItemFetcher
from exactstream.exchange.items import ReceivedItems
from exactstream.exchange.messages import PeerAddress
from exactstream.metrics import Stall
from exactstream.order.state import JobState
from exactstream.runtime.activity_meter import ActivityMeter
from exactstream.runtime.base_run import BaseRun
from exactstream.runtime.delivery_counters import DeliveryCounters
from exactstream.runtime.elastic.delivery import GroupContext, GroupDelivery
from exactstream.runtime.elastic.owners import OwnerRuntime
from exactstream.runtime.launch.setup import create_run_log_settings
from exactstream.runtime.launch.shared_roots import open_shared_launch
from exactstream.runtime.lifecycle import RunState
from exactstream.runtime.original_check import OriginalCheck
from exactstream.runtime.resources import LoaderResources
from exactstream.runtime.stall_monitor import StallMonitor, StallSample, sample_pipeline
from exactstream.threads import WAIT_SLICE_SECONDS, DaemonThreadPool
from exactstream.transform.call_monitor import CallMonitor

_FETCHED_SHARE = 1 / 8  # Of `max_bytes`, for the batches that the consumer has not taken.
_MONITOR_SECONDS = 1.0
_ERROR_LEAVE_SECONDS = 0.5  # The timeout for the `LeaveAck` of a worker that has failed.
_SESSION_CLOSE_SECONDS = 5.0
_STANDBY_DELAY_SECONDS = 5.0


class ElasticRun(BaseRun):
    """Lasts as long as its loader, through all of its groups.

    Attributes:
        group: That of the last `join_group` call.
        requested_checkpoint_id: From which a coordinator of this worker starts a launch.
    """

    def __init__(self, resources: LoaderResources, replica_count: int) -> None:
        options, store = resources.options, resources.checkpoint_store
        assert store
        super().__init__(options.timeouts)
        self.group: GroupDelivery | None = None
        self.counters = DeliveryCounters()
        self._stall_monitor = StallMonitor(self.counters, self.lifecycle, self._take_sample)
        self._activity_meter = ActivityMeter(self.counters)
        self.requested_checkpoint_id: str | None = None
        self.is_stop_requested = False
        self._original_check: OriginalCheck | None = None
        self._resources, self._store = resources, store
        self._settings = settings = RunSettings(
            resources.pipeline.job,
            1,
            replica_count,
            index_locations=resources.list_index_locations(),
            balance=resources.balance_settings,
        )
        self._launch = launch = open_shared_launch(store, options.storage)
        self._network = network = ElasticNetwork(
            settings, options, store, launch, self.create_group_log, self._fail, resources.supersede
        )
        with ExitStack() as cleanup:
            listening_socket, address = network.open_exchange_socket()
            cleanup.enter_context(listening_socket)
            worker_id, host_name = secrets.randbits(63), socket.gethostname()
            hello = Hello(
                worker_id, host_name, settings.compute_digest(), address, settings=settings
            )
            max_bytes = _FETCHED_SHARE * options.prefetch.max_bytes
            depth = FetchDepth(max_bytes, resources.pipeline.prefetch_rows)
            self._session = session = MemberSession(hello, network, options.timeouts, depth)
            self.owners = OwnerRuntime(
                resources, network.call_soon, session.send_to_leader, self._fail_soon
            )
            cleanup.callback(self.owners.close)
            self.fetcher = ItemFetcher(
                launch.secret.encode(),
                worker_id,
                self.owners,
                session.send_to_leader,
                self.owners.transform_rows,
            )
            self.handle_relay = self.fetcher.handle_relay
            self._context = GroupContext(
                session,
                self.call_with_time,
                self.lifecycle,
                self.saver,
                resources.collator,
                DaemonThreadPool(1, "collate"),
                options.timeouts.peer_seconds,
                resources.pipeline.job.packing is not None,
            )
            cleanup.callback(self._context.collate_thread.close)
            self.lifecycle.enter_state(RunState.RUNNING)
            network.call_soon(session.start, self.owners, self)
            network.start(session)
            cleanup.callback(network.close)
            network.call_soon(self._start_tasks, listening_socket)
            self._finish_setup()
            self._cleanup = cleanup.pop_all()

    def create_group_log(self) -> GroupLog:
        settings = replace(self._settings, requested_checkpoint_id=self.requested_checkpoint_id)
        writer_id = self._launch.create_writer_id()
        timing = TakedownTiming.IMMEDIATE
        if (group := self.group) and group.membership.start:
            timing, deadline = TakedownTiming.OMITTED, time.monotonic() + _STANDBY_DELAY_SECONDS
            # A standby's requests would compete with the reads of the group's first step.
            while group is self.group and not group.taken_count and time.monotonic() < deadline:
                time.sleep(WAIT_SLICE_SECONDS)
        log_settings = create_run_log_settings(self._resources, settings, writer_id, timing)
        return GroupLog(self._store, log_settings)

    def join_group(self, request: JoinRequest) -> GroupDelivery:
        """Return once the group has started."""
        self.saver.wait_for_reports(self.lifecycle.check_running)  # The join would refuse them.
        group, previous = GroupDelivery(request, self._context), self.group
        try:
            self.group = group
            self.counters.training_start_time = None  # A slow join is no stall of the trainer.
            self._activity_meter.start_join()
            if previous and previous.stop_participant.is_stopping:
                self.is_stop_requested = True
            if self.is_stop_requested:
                group.stop_participant.is_requested = True
            self.call_with_time(self._session.join_group, group.membership)
            group.wait_for_start()
            self._activity_meter.finish_join()
            self.requested_checkpoint_id = None  # Its later coordinators continue this launch.
        except BaseException as error:
            if not group.error:
                group.error = GroupError(f"{type(error).__name__} interrupted join_group")
                self._network.call_soon(self._session.cancel_join, group.membership)
            raise
        return group

    def serve_splits(self, weight: float) -> None:
        results: SimpleQueue[Exception | None] = SimpleQueue()
        self.call_with_time(self._session.serve_splits, weight, results.put)
        while results.empty():
            self.lifecycle.check_running()
            time.sleep(WAIT_SLICE_SECONDS)
        if error := results.get():
            raise error

    def check_originals(self, state: JobState, *, has_ended: bool) -> None:
        """Start the check after a step of `state`, and wait for it at the end of the data."""
        if not self._original_check:
            indexes, job = self.owners.wait_for_indexes(), self._resources.pipeline.job
            self._original_check = OriginalCheck(job, indexes, state, self._fail_launch)
        self._original_check.start_once()
        if has_ended:
            self._original_check.wait_for_result()
            self.lifecycle.check_running()

    def announce_departure(self) -> None:
        if self.lifecycle.is_in_own_process:
            self._network.call_soon(self._session.announce_departure)

    def request_stop(self) -> None:
        self.is_stop_requested = True
        if self.lifecycle.is_in_own_process and (group := self.group):
            group.stop_participant.is_requested = True
            self._network.call_soon(group.membership.request_stop)

    def get_stall(self) -> Stall | None:
        has_ended = self.group and self.group.membership.error
        return self._session.pong.stall if self.lifecycle.is_running and not has_ended else None

    def call_with_time(self, function: Callable[..., object], *arguments: object) -> None:
        self._network.call_soon(lambda: function(*arguments, self._network.get_time()))

    def start_fetch(
        self,
        plan: MemberPlan,
        addresses: Mapping[int, PeerAddress],
        finish: Callable[[ReceivedItems | Exception], None],
        is_preview: bool = False,
    ) -> Callable[[], object]:
        async def fetch_batch() -> None:
            result: ReceivedItems | Exception
            try:
                result = await self.fetcher.fetch_batch(plan, addresses, is_preview)
            except Exception as error:
                result = error
            finish(result)

        return self._network.start_task(fetch_batch()).cancel

    @property
    def _is_stopping(self) -> bool:
        group = self.group
        return self.is_stop_requested or bool(group and group.stop_participant.is_stopping)

    def _notify_closing(self, active_error: BaseException | None) -> None:
        if self._original_check:
            self._original_check.is_cancelled = True

    def _stop_threads(self, error: BaseException | None, release_seconds: float | None) -> None:
        released, closed = threading.Event(), threading.Event()
        seconds = _ERROR_LEAVE_SECONDS if error else release_seconds or self._context.peer_seconds
        description = ErrorDescription.from_error(error) if error else None

        def close_session() -> None:
            self._session.close(CoordinationError("the loader is closed"))
            closed.set()

        with closing(self.saver), self._cleanup:
            try:
                self._session.take_activity = self._activity_meter.get_activity
                self._network.call_soon(self._session.leave, description, released.set)
                released.wait(seconds)
            finally:
                self._network.call_soon(close_session)
                closed.wait(_SESSION_CLOSE_SECONDS)

    def _start_tasks(self, listening_socket: socket.socket) -> None:
        self._network.start_task(self.fetcher.serve_peers(listening_socket))
        self._network.start_task(self._monitor_calls())
        self._network.start_task(self._activity_meter.sample_consumer())
        self._session.take_activity = self._activity_meter.take_due_activity

    async def _monitor_calls(self) -> None:
        while True:
            await asyncio.sleep(_MONITOR_SECONDS)
            self.owners.check_timers(self._network.get_time())
            is_awaited = self._session.pong.is_awaited
            self._stall_monitor.update_stall(self.owners.call_monitors, is_awaited=is_awaited)
            self._session.own_stall = self._stall_monitor.stall

    def _take_sample(self, monitors: Sequence[CallMonitor]) -> StallSample | None:
        now, is_waiting = time.monotonic(), self.counters.current_wait_seconds > 0
        if self._session.pong.is_awaited:
            sample = sample_pipeline(monitors, self.owners.find_blocking_read)
            return sample or StallSample(now, "pipeline")
        if not (is_waiting and self.counters.has_iterated and self.group):
            return None
        return StallSample(now, "pipeline" if self.group.has_next_items else "rank")

    def _fail_launch(self, error: Exception) -> None:
        failure = LaunchFailure(ErrorDescription.from_error(error))
        self._network.call_soon(self._session.send_to_leader, failure)
        self._fail_soon(error)
        self.lifecycle.fail_run(error)

    def _fail_soon(self, error: BaseException) -> None:
        self._network.call_soon(self._fail, error)

    def _fail(self, error: BaseException) -> None:
        if not isinstance(error, Exception):
            error = CoordinationError(f"the network thread failed: {error!r}")
        self.lifecycle.fail_run(error)
        self._session.fail(error)
