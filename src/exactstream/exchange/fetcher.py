"""Fetches the items of a worker's batches from their owners, and serves the worker's own."""

import asyncio
import itertools
import logging
import socket
from collections.abc import Callable, Mapping
from contextlib import closing, suppress
from functools import partial
from typing import Any, Protocol

import msgspec
import numpy as np

from exactstream.errors import CoordinationError
from exactstream.exchange.encoding import UnencodableError, decode_item
from exactstream.exchange.frames import CorruptFrameError, decode_frame, encode_frame
from exactstream.exchange.items import ItemReply, ReceivedItems
from exactstream.exchange.messages import (
    FRAGMENT,
    MICROBATCH,
    OWNER,
    SLOT,
    PeerAddress,
    RelayedReply,
    RelayedRequest,
)
from exactstream.exchange.peers import PeerClient, PeerServer
from exactstream.order.shuffle import IntArray
from exactstream.order.steps import ROW_ID, SOURCE_EPOCH, SOURCE_INDEX, StepSummary
from exactstream.threads import DaemonThreadPool

_DIRECT_RETRY_SECONDS = 30.0  # After a failed connection, an owner's items are relayed this long.

logger = logging.getLogger(__name__)


class MissingItemsError(CoordinationError):
    """An owner has left, or no longer holds the requested items."""


class ItemSource(Protocol):
    """A worker's own items. `keys` has a row of slot and fragment index for each."""

    def answer_request(self, keys: IntArray) -> ItemReply:
        """The reply has no values if the first item is not held."""

    def copy_items(self, keys: IntArray) -> tuple[list[Any], IntArray] | None:
        """Return the values and IDs for this worker's own batch, or None if one is not held."""


class BatchPlan(Protocol):
    @property
    def step(self) -> int: ...

    @property
    def summary(self) -> StepSummary: ...

    @property
    def items(self) -> bytes: ...


class ItemFetcher:
    """Use it in the thread of an event loop.

    Consumers pull: an owner needs no plan, and any request can be repeated. A request that fails on
    a direct connection goes through the coordinator.

    Args:
        key: The secret that peers must prove.
        worker: The number under which peers and the coordinator know this worker.
        send_relay: Sends to the coordinator.
        transform_rows: Reads and transforms row IDs of a source index and epoch. It blocks.
        first_worker: The worker for which a plan has an `OWNER` of 0.
    """

    def __init__(
        self,
        key: bytes,
        worker: int,
        source: ItemSource,
        send_relay: Callable[[RelayedRequest | RelayedReply], None],
        transform_rows: Callable[[int, int, list[int]], list[Any]],
        first_worker: int = 0,
    ) -> None:
        self.received_byte_count = self.relayed_byte_count = 0
        self._worker, self._first_worker = worker, first_worker
        self._source = source
        self._send_relay = send_relay
        self._transform_rows = transform_rows
        self._relays: dict[int, asyncio.Future[RelayedReply]] = {}
        self._relay_ids = itertools.count()
        self._relay_end = ""
        self._warnings: set[str] = set()
        self._client = PeerClient(key)
        self._server = PeerServer(key, worker, self._answer_request)
        self._transform_threads = DaemonThreadPool(8, "exchange", shrinks=True)

    async def serve_peers(self, listening_socket: socket.socket) -> None:
        """Run until cancelled, and then close all connections."""
        with closing(self._client), closing(self._transform_threads):
            await self._server.serve_peers(listening_socket)

    async def fetch_batch(
        self, plan: BatchPlan, addresses: Mapping[int, PeerAddress], is_direct: bool = False
    ) -> ReceivedItems:
        """A failure or a cancellation ends all of its requests, and frees their connections.

        Raises:
            MissingItemsError: An owner did not supply its items. With `is_direct`, neither the
                coordinator nor the transform is used to get them.
        """
        table = np.frombuffer(plan.items, "<i8").reshape(-1, MICROBATCH + 1)
        keys, count = table[:, SLOT : FRAGMENT + 1], len(table)
        offsets = table[:, MICROBATCH].searchsorted(np.arange(plan.summary.microbatch_count + 1))
        ids = np.empty((SOURCE_EPOCH + 1, count), np.int64)
        batch = ReceivedItems([None] * count, ids, keys, offsets.tolist(), plan.summary)
        indices_by_owner: dict[int, list[int]] = {}
        for index, owner in enumerate(table[:, OWNER].tolist()):
            indices_by_owner.setdefault(owner, []).append(index)
        if own_indices := indices_by_owner.pop(self._worker - self._first_worker, []):
            if (copies := self._source.copy_items(keys[own_indices])) is None:
                raise MissingItemsError(f"this worker has released its items of step {plan.step}")
            values, ids[:, own_indices] = copies
            for index, value in zip(own_indices, values, strict=True):
                batch.values[index] = value
        tasks = [
            asyncio.create_task(
                self._fetch_items(plan.step, batch, o, addresses[o], indices, is_direct)
            )
            for o, indices in indices_by_owner.items()
        ]
        try:
            byte_count = sum(await asyncio.gather(*tasks))
        finally:
            for task in tasks:
                task.cancel()
        await self._replace_unencodable_items(batch)
        return batch._replace(byte_count=byte_count * count // max(1, count - len(own_indices)))

    def handle_relay(self, message: RelayedRequest | RelayedReply) -> None:
        if isinstance(message, RelayedRequest):
            frame = b""  # The consumer repeats a request that has arrived corrupt.
            with suppress(CorruptFrameError):
                request = decode_frame(message.frame)
                frame = encode_frame(self._answer_request(request), request)
            self._send_relay(RelayedReply(message.peer, message.request_id, frame))
        elif (relay := self._relays.get(message.request_id)) and not relay.done():
            relay.set_result(message)

    def end_relays(self, reason: str) -> None:
        """The coordinator has ended. Items can still arrive over direct connections."""
        self._relay_end = reason
        for request_id in self._relays:
            self.handle_relay(RelayedReply(0, request_id, b"", reason))

    def _answer_request(self, request: bytes) -> bytes:
        """`request` has an int64 row of slot and fragment index for each item."""
        keys = np.frombuffer(request, "<i8").reshape(-1, 2)
        return msgspec.msgpack.encode(self._source.answer_request(keys))

    async def _fetch_items(
        self,
        step: int,
        batch: ReceivedItems,
        owner: int,
        address: PeerAddress,
        indices: list[int],
        is_direct: bool,
    ) -> int:
        """Fill `indices` of `batch`, and return the bytes received.

        An item that has no encoding gets its `UnencodableError`.
        """
        byte_count = 0
        while indices:
            request = batch.keys[indices].tobytes()
            body = await self._send_request(
                step, self._first_worker + owner, address, request, is_direct
            )
            self.received_byte_count += len(body)
            byte_count += len(body)
            reply = msgspec.msgpack.decode(body, type=ItemReply)
            if not (count := len(reply.values)):
                raise MissingItemsError(f"rank {owner} has released step {step}")
            batch.ids[:, indices[:count]] = np.frombuffer(reply.ids, "<i8").reshape(-1, count)
            for index, value in zip(indices, reply.values, strict=False):
                try:
                    if isinstance(value, tuple):
                        raise UnencodableError(*value)
                    batch.values[index] = decode_item(value)
                except UnencodableError as error:
                    if is_direct:
                        raise MissingItemsError(f"an item has no encoding: {error}") from None
                    batch.values[index] = error.with_traceback(None)
            indices = indices[count:]
        return byte_count

    async def _send_request(
        self, step: int, worker: int, address: PeerAddress, request: bytes, is_direct: bool
    ) -> bytes:
        try:
            return await self._client.send_request(worker, address, request, _DIRECT_RETRY_SECONDS)
        except OSError as error:
            problem = f"{address[0]}:{address[1]} ({error!r})"
        while not (departure := problem if is_direct else self._relay_end):
            request_id = next(self._relay_ids)
            self._relays[request_id] = relay = asyncio.get_running_loop().create_future()
            self._send_relay(RelayedRequest(worker, request_id, encode_frame(request)))
            try:
                reply = await relay
            finally:
                del self._relays[request_id]
            if departure := reply.departure:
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
        raise MissingItemsError(f"the items of step {step} cannot be received: {departure}")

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
            task = partial(self._transform_rows, source_index, epoch, row_ids)
            values = await asyncio.wrap_future(self._transform_threads.submit_task(task))
            for index, value in zip(indices, values, strict=True):
                batch.values[index] = value

    def _warn_once(self, template: str, argument: str) -> None:
        if template not in self._warnings:
            self._warnings.add(template)
            logger.warning(template, argument)
