"""A worker's part of the exchange: it serves its own items, and fetches those of its batches."""

import asyncio
import itertools
import logging
import math
import socket
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from contextlib import closing, suppress
from functools import partial
from typing import Any, NamedTuple

import msgspec
import numpy as np

from exactstream.errors import CoordinationError
from exactstream.exchange.encoding import UnencodableError, decode_item
from exactstream.exchange.frames import CorruptFrameError, decode_frame, encode_frame
from exactstream.exchange.items import ItemReply, ItemRequest, OwnedItems
from exactstream.exchange.messages import (
    FRAGMENT,
    MICROBATCH,
    OWNER,
    SLOT,
    ExchangeEvent,
    ExchangeRequest,
    ItemPlans,
    ItemReceipt,
    ItemReport,
    PeerAddress,
    PlanEnd,
    RelayedReply,
    RelayedRequest,
    StepDemand,
    StepPlan,
    StepReport,
)
from exactstream.exchange.peers import PeerClient, PeerServer
from exactstream.order.packing import get_field_types
from exactstream.order.shuffle import IntArray
from exactstream.order.steps import ROW_ID, SOURCE_EPOCH, SOURCE_INDEX, StepSummary
from exactstream.threads import DaemonThreadPool

_DIRECT_RETRY_SECONDS = 30.0  # After a failed connection, an owner's items are relayed this long.
_DEMAND_SECONDS = 0.1  # Shorter waits for a plan are common, as at a resume.

logger = logging.getLogger(__name__)


class ReceivedItems(NamedTuple):
    """A rank's batch. `ids` has the rows of `Step.ids`."""

    values: list[Any]
    ids: IntArray
    keys: IntArray  # A row of slot and fragment index for each item.
    microbatch_offsets: list[int]
    summary: StepSummary


class ExchangeContext(NamedTuple):
    """What an `ItemExchange` needs of its run.

    Attributes:
        key: The run's secret.
        open_listener: Returns a listening socket, and the address at which peers reach it.
        send_message: Sends to the coordinator, reliably and in order.
        start_task: Runs a coroutine in the event loop, and fails the run if it raises.
        transform_rows: Reads and transforms row IDs of a source index and epoch. It blocks.
        demand_step: Has this worker offer the steps up to that one, however far it is behind.
    """

    key: bytes
    rank: int
    world_size: int
    replica_index: int
    open_listener: Callable[[], tuple[socket.socket, PeerAddress]]
    send_message: Callable[[ExchangeRequest], None]
    start_task: Callable[[Coroutine[Any, Any, None]], asyncio.Task[None]]
    transform_rows: Callable[[int, int, list[int]], list[Any]]
    demand_step: Callable[[int], None]


class ItemExchange:
    """Create and use it in the thread of an event loop, whose end closes its sockets.

    Consumers pull: an owner needs no plan, and any request can be repeated. A request that fails on
    a direct connection goes through the coordinator.

    Attributes:
        released_step: No other worker needs this one for an earlier step.
    """

    def __init__(self, context: ExchangeContext) -> None:
        self.released_step = 0
        self.received_byte_count = self.relayed_byte_count = 0
        self._context = context
        self._first_worker = context.replica_index * context.world_size
        self._owned_items: dict[int, OwnedItems] = {}  # By ascending step.
        self._unplanned: dict[int, Future[ReceivedItems]] = {}
        self._plan_end: PlanEnd | None = None
        self._relays: dict[int, asyncio.Future[RelayedReply]] = {}
        self._relay_ids = itertools.count()
        self._relay_end = ""
        self._last_fetch: asyncio.Task[None] | None = None
        self._warnings: set[str] = set()
        self._client = PeerClient(context.key)
        self._transform_threads = DaemonThreadPool(8, "exchange", shrinks=True)
        self._address = ("", 0)

    def offer_steps(self, steps: list[tuple[OwnedItems, Future[ReceivedItems]]]) -> None:
        """Report this worker's next steps. Each future gets its batch of that step."""
        if self._context.world_size > 1 and not self._address[1]:
            listening_socket, self._address = self._context.open_listener()
            task = self._context.start_task(self._serve_peers(listening_socket))
            task.add_done_callback(lambda _: listening_socket.close())
        for items, future in steps:
            self._owned_items[items.step], self._unplanned[items.step] = items, future
        reports = [
            StepReport(items.step)
            if self._context.replica_index
            else StepReport(items.step, items.records.tobytes(), get_field_types(items.values))
            for items, _ in steps
        ]
        self._context.send_message(ItemReport(self._address, reports))
        self._fail_unplanned_steps()

    def handle_wait(self, step: int) -> None:
        """The consumer has started to wait for `step`."""

        def send_demand() -> None:
            if step in self._unplanned:
                self._context.send_message(StepDemand(step))

        asyncio.get_running_loop().call_later(_DEMAND_SECONDS, send_demand)

    def handle_message(self, message: ExchangeEvent) -> None:
        if isinstance(message, ItemPlans):
            self.released_step = message.released_step
            for step in list(itertools.takewhile(self.released_step.__gt__, self._owned_items)):
                del self._owned_items[step]
            futures = [self._unplanned.pop(plan.step) for plan in message.plans]
            fetch = self._fetch_steps(message, futures, self._last_fetch)
            self._last_fetch = self._context.start_task(fetch)
        elif isinstance(message, PlanEnd):
            self._plan_end = message
            self._fail_unplanned_steps()
        elif isinstance(message, StepDemand):
            self._context.demand_step(message.step)
        elif isinstance(message, RelayedRequest):
            frame = b""  # The consumer repeats a request that has arrived corrupt.
            with suppress(CorruptFrameError):
                request = decode_frame(message.frame)
                frame = encode_frame(self._answer_request(request), request)
            self._context.send_message(RelayedReply(message.peer, message.request_id, frame))
        elif (relay := self._relays.pop(message.request_id, None)) and not relay.done():
            relay.set_result(message)

    def handle_shutdown(self, reason: str) -> None:
        """The coordinator has ended. Planned steps can still arrive over direct connections."""
        self._relay_end = reason
        self.handle_message(PlanEnd(0, reason))
        for request_id in list(self._relays):
            self.handle_message(RelayedReply(0, request_id, b"", reason))

    def _fail_unplanned_steps(self) -> None:
        stop_step = self._plan_end.stop_step if self._plan_end else math.inf
        for step in [step for step in self._unplanned if step >= stop_step]:
            assert self._plan_end
            error = CoordinationError(f"step {step} cannot be assigned: {self._plan_end.reason}")
            self._unplanned.pop(step).set_exception(error)

    async def _serve_peers(self, listening_socket: socket.socket) -> None:
        worker = self._first_worker + self._context.rank
        server = PeerServer(self._context.key, worker, self._answer_request)
        try:
            with closing(self._client), closing(self._transform_threads):
                await server.serve_peers(listening_socket)
        finally:
            self._owned_items.clear()

    def _answer_request(self, body: bytes) -> bytes:
        """A released step gets no items. Only a consumer that has left or retried asks for one."""
        request, reply = msgspec.msgpack.decode(body, type=ItemRequest), ItemReply(b"", [])
        if items := self._owned_items.get(request.step):
            reply = items.create_reply(np.frombuffer(request.keys, "<i8").reshape(-1, 2))
        return msgspec.msgpack.encode(reply)

    async def _fetch_steps(
        self,
        message: ItemPlans,
        futures: list[Future[ReceivedItems]],
        previous_fetch: asyncio.Task[None] | None,
    ) -> None:
        await asyncio.gather(
            *(
                self._fetch_step(plan, message.addresses, future)
                for plan, future in zip(message.plans, futures, strict=True)
            )
        )
        if previous_fetch:
            await previous_fetch
        self._context.send_message(ItemReceipt(message.plans[-1].step + 1))

    async def _fetch_step(
        self, plan: StepPlan, addresses: dict[int, PeerAddress], future: Future[ReceivedItems]
    ) -> None:
        table = np.frombuffer(plan.items, "<i8").reshape(-1, MICROBATCH + 1)
        keys, count = table[:, SLOT : FRAGMENT + 1], len(table)
        offsets = table[:, MICROBATCH].searchsorted(np.arange(plan.summary.microbatch_count + 1))
        ids = np.empty((SOURCE_EPOCH + 1, count), np.int64)
        batch = ReceivedItems([None] * count, ids, keys, offsets.tolist(), plan.summary)
        indices_by_owner: dict[int, list[int]] = {}
        for index, owner in enumerate(table[:, OWNER].tolist()):
            indices_by_owner.setdefault(owner, []).append(index)
        try:
            if indices := indices_by_owner.pop(self._context.rank, None):
                self._copy_own_items(plan.step, indices, batch)
            fetch_items = partial(self._fetch_items, plan.step, batch)
            await asyncio.gather(
                *(fetch_items(o, addresses[o], indices) for o, indices in indices_by_owner.items())
            )
            await self._replace_unencodable_items(batch)
        except Exception as error:
            future.set_exception(error)
        else:
            future.set_result(batch)

    def _copy_own_items(self, step: int, indices: list[int], batch: ReceivedItems) -> None:
        if not (items := self._owned_items.get(step)):
            raise CoordinationError(f"step {step} was released, because this rank has left the run")
        own_indices = items.find_indices(batch.keys[indices])
        batch.ids[:, indices] = items.ids[:, own_indices]
        for index, own_index in zip(indices, own_indices.tolist(), strict=True):
            batch.values[index] = items.values[own_index]

    async def _fetch_items(
        self,
        step: int,
        batch: ReceivedItems,
        owner: int,
        address: PeerAddress,
        indices: list[int],
    ) -> None:
        """Fill `indices` of `batch`. An item that has no encoding gets its `UnencodableError`."""
        while indices:
            request = msgspec.msgpack.encode(ItemRequest(step, batch.keys[indices].tobytes()))
            body = await self._send_request(step, self._first_worker + owner, address, request)
            self.received_byte_count += len(body)
            reply = msgspec.msgpack.decode(body, type=ItemReply)
            if not (count := len(reply.values)):
                raise CoordinationError(f"rank {owner} has released step {step}")
            batch.ids[:, indices[:count]] = np.frombuffer(reply.ids, "<i8").reshape(-1, count)
            for index, value in zip(indices, reply.values, strict=False):
                try:
                    if isinstance(value, tuple):
                        raise UnencodableError(*value)
                    batch.values[index] = decode_item(value)
                except UnencodableError as error:
                    batch.values[index] = error.with_traceback(None)
            indices = indices[count:]

    async def _send_request(
        self, step: int, worker: int, address: PeerAddress, request: bytes
    ) -> bytes:
        try:
            return await self._client.send_request(worker, address, request, _DIRECT_RETRY_SECONDS)
        except OSError as error:
            problem = f"{address[0]}:{address[1]} ({error!r})"
        while not (departure := self._relay_end):
            request_id = next(self._relay_ids)
            self._relays[request_id] = relay = asyncio.get_running_loop().create_future()
            self._context.send_message(RelayedRequest(worker, request_id, encode_frame(request)))
            if departure := (reply := await relay).departure:
                break
            with suppress(CorruptFrameError):
                body = decode_frame(reply.frame, request)
                self.relayed_byte_count += len(body)
                self._warn_once(
                    "Items pass through the coordinator, which is slow, because no direct "
                    "connection to %s worked. Let the workers reach each other's ports",
                    problem,
                )
                return body
        raise CoordinationError(f"the items of step {step} cannot be received: {departure}")

    async def _replace_unencodable_items(self, batch: ReceivedItems) -> None:
        indices_by_source: dict[tuple[int, int], list[int]] = {}
        for index, value in enumerate(batch.values):
            if type(value) is UnencodableError:
                source_index, epoch = batch.ids[[SOURCE_INDEX, SOURCE_EPOCH], index].tolist()
                indices_by_source.setdefault((source_index, epoch), []).append(index)
                self._warn_once(
                    "Each row that moves to this rank is read and transformed again, because it "
                    "cannot be sent without pickle: %s. Return only built-in types, dataclasses, "
                    "NumPy arrays and tensors from the transform to avoid that",
                    str(value),
                )
        for (source_index, epoch), indices in indices_by_source.items():
            row_ids = batch.ids[ROW_ID, indices].tolist()
            task = partial(self._context.transform_rows, source_index, epoch, row_ids)
            values = await asyncio.wrap_future(self._transform_threads.submit_task(task))
            for index, value in zip(indices, values, strict=True):
                batch.values[index] = value

    def _warn_once(self, template: str, argument: str) -> None:
        if template not in self._warnings:
            self._warnings.add(template)
            logger.warning(template, argument)
