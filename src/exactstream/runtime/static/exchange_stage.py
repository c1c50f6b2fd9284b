"""Turns the steps of a rank's own splits into its batches, ahead of `next()`."""

import weakref
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from importlib import import_module
from typing import TYPE_CHECKING

from exactstream.coordination.transport.network import NetworkThread
from exactstream.exchange.messages import ExchangeEvent
from exactstream.order.steps import Step
from exactstream.pipeline.collation import Collator
from exactstream.pipeline.pending_batch import PendingBatch
from exactstream.pipeline.step_queue import PrefetchedStep, StepQueue
from exactstream.runtime.resources import LoaderResources
from exactstream.threads import DaemonThreadPool, disable_wakeup_preemption

if TYPE_CHECKING:  # A job that moves no item starts sooner without these modules.
    from exactstream.exchange.exchange import ItemExchange
    from exactstream.exchange.items import OwnedItems, ReceivedItems

_Offer = list[tuple["OwnedItems", "Future[ReceivedItems]"]]


class ExchangeStage:
    """Passes one pipeline's steps through the exchange if they need it, and then collates them.

    The pipeline's thread calls `add_step`. The stage's own thread, which starts at the first such
    step, runs `row_cost` and `collate`. The network thread runs the `ItemExchange`.

    Attributes:
        exchange: Set once a step has needed it.
    """

    _step_queue: StepQueue
    _is_skipped: Callable[[int], bool]

    def __init__(
        self,
        resources: LoaderResources,
        network: NetworkThread,
        check_step: Callable[[Step], None],
        collator: Collator | None,
    ) -> None:
        self.exchange: ItemExchange | None = None
        self._resources = resources
        self._network = network
        self._check_step = check_step
        self._collator = collator if collator and collator.runs_in_background else None
        self._thread = DaemonThreadPool(1, "exchange")
        # The references are weak, because the replay of a skip discards steps before the start.
        self._unoffered: deque[weakref.ref[PendingBatch]] = deque()
        self._uncollated: deque[weakref.ref[PendingBatch]] = deque()
        self._is_started = False
        self._offer_error: BaseException | None = None
        self._shutdown_reason = ""
        if resources.balance:  # The import overlaps with the first reads.
            self._thread.submit_task(partial(import_module, "exactstream.exchange.exchange"))

    def add_step(self, entry: PrefetchedStep) -> PrefetchedStep:
        step, is_balanced = entry.step, self._resources.balance is not None
        is_exchanged = step.global_item_count > 0 and (is_balanced or not step.is_even)
        if not (is_exchanged or self._collator):
            return entry
        if self._collator and not (is_exchanged or self._uncollated):
            return entry._replace(collated=self._collator.collate_step(step))
        pending = PendingBatch(step, is_exchanged=is_exchanged)
        self._uncollated.append(weakref.ref(pending))
        if is_exchanged:
            self._unoffered.append(weakref.ref(pending))
        if self._is_started:
            self._thread.submit_task(self._advance_steps)
        return entry._replace(pending=pending)

    def handle_wait(self, step: int) -> None:
        self._network.call_soon(lambda: self._get_exchange().handle_wait(step))

    def start(self, step_queue: StepQueue, is_skipped: Callable[[int], bool]) -> None:
        """Begin once the run's order is final. No item of a skipped step moves."""
        self._step_queue, self._is_skipped = step_queue, is_skipped
        self._is_started = True
        if self._uncollated:
            self._thread.submit_task(self._advance_steps)

    def close(self) -> None:
        self._thread.close()

    def handle_message(self, message: ExchangeEvent) -> None:
        if self._is_started:  # A worker that closes during a replay never starts.
            self._get_exchange().handle_message(message)

    def handle_shutdown(self, reason: str) -> None:
        self._shutdown_reason = reason
        if self.exchange:
            self.exchange.handle_shutdown(reason)

    def _get_exchange(self) -> "ItemExchange":
        if not self.exchange:
            from exactstream.exchange.exchange import ExchangeContext, ItemExchange

            topology, network = self._resources.topology, self._network
            context = ExchangeContext(
                network.session.token.encode(),
                topology.rank,
                topology.world_size,
                topology.replica_index,
                network.open_exchange_socket,
                network.session.send_exchange_message,
                network.start_task,
                self._step_queue.transform_rows,
                self._step_queue.demand_step,
            )
            self.exchange = ItemExchange(context)
            if self._shutdown_reason:
                self.exchange.handle_shutdown(self._shutdown_reason)
        return self.exchange

    def _advance_steps(self) -> None:
        disable_wakeup_preemption()
        if offer := self._create_offer():
            self._network.call_soon(self._offer_steps, offer)
        while self._uncollated:
            if pending := self._uncollated[0]():
                if not pending.has_items:
                    return
                self._finish_batch(pending)
            self._uncollated.popleft()  # Only now may `add_step` have a later step collated.

    def _offer_steps(self, offer: _Offer) -> None:
        if not self._network.session.is_finished:  # The event loop may be closing.
            self._get_exchange().offer_steps(offer)

    def _create_offer(self) -> _Offer:
        offer: _Offer = []
        while self._unoffered:
            pending = self._unoffered.popleft()()
            if pending and self._is_skipped(pending.step.step):
                pending.is_exchanged, pending.has_items = False, True
            elif pending and (items := self._describe_items(pending)):
                future: Future[ReceivedItems] = Future()
                future.add_done_callback(partial(self._receive_items, pending))
                offer.append((items, future))
        return offer

    def _describe_items(self, pending: PendingBatch) -> "OwnedItems | None":
        """After a failure, no later step is offered either, so no other rank delivers one."""
        try:
            from exactstream.exchange.items import describe_items

            if self._offer_error:
                raise self._offer_error
            self._check_step(pending.step)
            row_cost = balance.row_cost if (balance := self._resources.balance) else None
            return describe_items(pending.step, self._resources.balance_settings, row_cost)
        except BaseException as error:
            pending.error = self._offer_error = error
            pending.has_items = True
            return None

    def _receive_items(self, pending: PendingBatch, future: "Future[ReceivedItems]") -> None:
        if not (error := future.exception()):
            pending.step.replace_items(*future.result()[:-1])
        pending.error, pending.has_items = error, True
        self._thread.submit_task(self._advance_steps)

    def _finish_batch(self, pending: PendingBatch) -> None:
        try:
            if self._collator and not (pending.error or self._is_skipped(pending.step.step)):
                pending.collated = self._collator.collate_step(pending.step)
        except BaseException as error:
            pending.error = error
        pending.is_done = True
        self._step_queue.wake_consumer()
