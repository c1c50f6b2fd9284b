"""A static worker's part of the exchange: it reports its steps, and receives their plans."""

import asyncio
import itertools
import math
import socket
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from typing import Any, NamedTuple

from exactstream.errors import CoordinationError
from exactstream.exchange.fetcher import ItemFetcher, MissingItemsError
from exactstream.exchange.items import ItemReply, OwnedItems, ReceivedItems, create_reply
from exactstream.exchange.messages import (
    ExchangeEvent,
    ExchangeRequest,
    ItemAck,
    ItemPlans,
    ItemReport,
    PeerAddress,
    PlanEnd,
    StepDemand,
    StepPlan,
    StepReport,
)
from exactstream.order.packing.sequences import get_field_types
from exactstream.order.shuffle import IntArray

_DEMAND_SECONDS = 0.1  # Shorter waits for a plan are common, as at a resume.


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

    Attributes:
        released_step: No other worker needs this one for an earlier step.
    """

    def __init__(self, context: ExchangeContext) -> None:
        self.released_step = 0
        first_worker = context.replica_index * context.world_size
        self.fetcher = ItemFetcher(
            context.key,
            first_worker + context.rank,
            self,
            context.send_message,
            context.transform_rows,
            first_worker,
        )
        self._context = context
        self._owned_items: dict[int, OwnedItems] = {}  # By ascending step.
        self._unplanned: dict[int, Future[ReceivedItems]] = {}
        self._plan_end: PlanEnd | None = None
        self._last_fetch: asyncio.Task[None] | None = None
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
        else:
            self.fetcher.handle_relay(message)

    def handle_shutdown(self, reason: str) -> None:
        """The coordinator has ended. Planned steps can still arrive over direct connections."""
        self.handle_message(PlanEnd(0, reason))
        self.fetcher.end_relays(reason)

    def answer_request(self, keys: IntArray) -> ItemReply:
        """A released step gets no items. Only a consumer that has left or retried asks for one."""
        items = self.copy_items(keys)
        return create_reply(*items) if items else ItemReply(b"", [])

    def copy_items(self, keys: IntArray) -> tuple[list[Any], IntArray] | None:
        """No other worker gets these items, so the trainer may have the originals."""
        if not (items := self._find_items(keys)):
            return None
        indices = items.find_indices(keys)
        return [items.values[index] for index in indices.tolist()], items.ids[:, indices]

    def _find_items(self, keys: IntArray) -> OwnedItems | None:
        """All of `keys` belong to one step."""
        slot = keys.item(0)
        for items in self._owned_items.values():
            if len(slots := items.records["slot"]) and slot <= slots.item(-1):
                return items if slot >= slots.item(0) else None
        return None

    def _fail_unplanned_steps(self) -> None:
        stop_step = self._plan_end.stop_step if self._plan_end else math.inf
        for step in [step for step in self._unplanned if step >= stop_step]:
            assert self._plan_end
            error = CoordinationError(f"step {step} cannot be assigned: {self._plan_end.reason}")
            self._unplanned.pop(step).set_exception(error)

    async def _serve_peers(self, listening_socket: socket.socket) -> None:
        try:
            await self.fetcher.serve_peers(listening_socket)
        finally:
            self._owned_items.clear()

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
        self._context.send_message(ItemAck(message.plans[-1].step + 1))

    async def _fetch_step(
        self, plan: StepPlan, addresses: dict[int, PeerAddress], future: Future[ReceivedItems]
    ) -> None:
        try:
            batch = await self.fetcher.fetch_batch(plan, addresses)
        except MissingItemsError as error:  # That class is not public.
            future.set_exception(CoordinationError(*error.args))
        except Exception as error:
            future.set_exception(error)
        else:
            future.set_result(batch)
