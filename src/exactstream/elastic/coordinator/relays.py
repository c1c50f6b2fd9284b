"""Passes item requests between workers that have no direct connection."""

from collections.abc import Mapping

from msgspec.structs import replace

from exactstream.elastic.coordinator.workers import Worker
from exactstream.exchange.messages import RelayedReply, RelayedRequest

_DEPARTURE = "the owner has left the job"


class RelayTable:
    def __init__(self, workers: Mapping[int, Worker]) -> None:
        """`workers` has the connected ones by ID."""
        self._workers = workers
        self._requests: dict[int, set[tuple[int, int]]] = {}  # Consumer and request ID, by owner.

    def pass_message(self, sender: Worker, message: RelayedRequest | RelayedReply) -> None:
        recipient = self._workers.get(message.peer)
        if isinstance(message, RelayedReply):
            self._requests.get(sender.worker_id, set()).discard((message.peer, message.request_id))
        elif recipient:
            self._requests.setdefault(message.peer, set()).add(
                (sender.worker_id, message.request_id)
            )
        else:
            sender.link.send_message(
                RelayedReply(message.peer, message.request_id, b"", _DEPARTURE)
            )
        if recipient:
            recipient.link.send_message(replace(message, peer=sender.worker_id))

    def remove_owner(self, worker_id: int) -> None:
        for consumer_id, request_id in sorted(self._requests.pop(worker_id, ())):
            if consumer := self._workers.get(consumer_id):
                consumer.link.send_message(RelayedReply(worker_id, request_id, b"", _DEPARTURE))
