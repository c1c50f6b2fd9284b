"""Both ends of the reads that one worker performs for another. See `storage/peer_reads.py`."""

import os
from collections.abc import Callable, Mapping
from concurrent.futures import Future
from itertools import count
from weakref import WeakValueDictionary

from exactstream.index import Index
from exactstream.order.events import RangeRequest, RangeResponse
from exactstream.storage.peer_reads import ObjectRange, PeerResult


class PeerReader:
    """Names a store by its source, so a peer can request no other location. It is thread-safe."""

    def __init__(
        self,
        indexes: Mapping[str, Index],
        send_event: Callable[[RangeRequest | RangeResponse], None],
    ) -> None:
        self._indexes = indexes
        self._send_event = send_event
        # A worker can receive a late response to a request of its previous pipeline.
        self._request_ids = count(int.from_bytes(os.urandom(7)))
        self._results = WeakValueDictionary[int, PeerResult]()

    def request_range(self, store: object, object_range: ObjectRange) -> PeerResult | None:
        for name, index in self._indexes.items():
            if (is_in_index := store is index.index_store) or store is index.data_store:
                result: PeerResult = Future()
                self._results[request_id := next(self._request_ids)] = result
                self._send_event(RangeRequest(request_id, name, is_in_index, *object_range))
                return result
        return None

    def handle_event(self, event: RangeRequest | RangeResponse) -> None:
        if isinstance(event, RangeRequest):
            self._answer_request(event)
        elif result := self._results.pop(event.request_id, None):
            result.set_result(event.data)

    def _answer_request(self, request: RangeRequest) -> None:
        def send_response(data: bytes | None) -> None:
            self._send_event(RangeResponse(request.request_id, request.requester, data))

        index = self._indexes.get(request.source)
        store = index and (index.index_store if request.is_in_index else index.data_store)
        if read_for_peer := getattr(store, "read_for_peer", None):
            bounds = request.name, request.start, request.stop
            object_range = ObjectRange(*bounds, request.object_size, request.object_version)
            read_for_peer(object_range, send_response)
        else:
            send_response(None)
