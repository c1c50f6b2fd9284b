"""Takes the role of `ItemFetcher`, which needs sockets."""

import itertools
from functools import partial

import msgspec
import numpy as np

from exactstream.exchange.encoding import decode_item
from exactstream.exchange.fetcher import MissingItemsError
from exactstream.exchange.items import ItemReply, ReceivedItems
from exactstream.exchange.messages import (
    FRAGMENT,
    MICROBATCH,
    OWNER,
    SLOT,
    RelayedReply,
    RelayedRequest,
)

_CONNECT_SECONDS = 2  # Then a request goes through the leader.


class SimulatedFetcher:
    def __init__(self, process):
        self._process = process
        self._relays, self._relay_ids = {}, itertools.count()

    def start_fetch(self, plan, addresses, finish, is_preview=False):
        process, is_over = self._process, []
        table = np.frombuffer(plan.items, "<i8").reshape(-1, MICROBATCH + 1)
        keys, owner_ids = table[:, SLOT : FRAGMENT + 1], table[:, OWNER]
        ids = np.empty((4, len(table)), np.int64)
        batch = ReceivedItems([None] * len(table), ids, keys, [], plan.summary, 100)
        missing_ids = set(owner_ids.tolist())

        def end_fetch(result):
            if not is_over:
                is_over.append(True)
                finish(result)

        def add_items(owner_id, result):
            if not result or len(result[0]) < len(indices := np.flatnonzero(owner_ids == owner_id)):
                return end_fetch(MissingItemsError(f"worker {owner_id} lacks its items"))
            values, ids[:, indices] = result
            for index, value in zip(indices, values, strict=True):
                batch.values[index] = value
            missing_ids.discard(owner_id)
            return missing_ids or end_fetch(batch)

        for owner_id in sorted(missing_ids):
            arguments = (keys[owner_ids == owner_id], partial(add_items, owner_id))
            if owner_id == process.worker:
                process.call_later(0, self._copy_items, *arguments)
            else:
                owner = process.simulation.workers[addresses[owner_id][1]]
                self._request_items(owner, *arguments, is_preview)
        if not missing_ids:
            process.call_later(0, end_fetch, batch)
        return partial(is_over.append, True)

    def handle_relay(self, message):
        if isinstance(message, RelayedRequest):
            keys = np.frombuffer(message.frame, "<i8").reshape(-1, 2)
            frame = msgspec.msgpack.encode(self._process.owners.answer_request(keys))
            reply = RelayedReply(message.peer, message.request_id, frame)
            self._process.session.send_to_leader(reply)
        elif add_items := self._relays.pop(message.request_id, None):
            reply = message.frame and msgspec.msgpack.decode(message.frame, type=ItemReply)
            add_items(reply and _decode_reply(reply))

    def _copy_items(self, keys, add_items):
        add_items(self._process.owners.copy_items(keys))

    def _request_items(self, owner, keys, add_items, is_preview):
        process, simulation, is_answered = self._process, self._process.simulation, []

        def answer_request():
            time = max(simulation.scheduler.time, owner.machine.get_send_time(process.machine))
            result = _decode_reply(owner.owners.answer_request(keys))
            time += simulation.draw_latency()
            simulation.scheduler.call_at(time, receive_reply, result, process=process)

        def receive_reply(result):
            if not is_answered:
                is_answered.append(True)
                add_items(result)

        def relay_request():
            if is_preview:
                receive_reply(None)
            elif not is_answered:
                is_answered.append(True)
                self._relays[request_id := next(self._relay_ids)] = add_items
                request = RelayedRequest(owner.worker, request_id, keys.tobytes())
                process.session.send_to_leader(request)

        is_refused = owner.machine.has_power and not owner.is_alive
        if is_refused or not (simulation.has_direct_links or owner.machine is process.machine):
            process.call_later(simulation.draw_latency(), relay_request)
            return
        time = max(simulation.scheduler.time, process.machine.get_send_time(owner.machine))
        simulation.scheduler.call_at(
            time + simulation.draw_latency(), answer_request, process=owner
        )
        process.call_later(_CONNECT_SECONDS, relay_request)


def _decode_reply(reply):
    ids = np.frombuffer(reply.ids, "<i8").reshape(4, -1)
    return list(map(decode_item, reply.values)), ids
