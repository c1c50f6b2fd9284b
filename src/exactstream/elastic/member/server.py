"""The part of a worker that owns splits without joining a group."""

import math
from collections.abc import Callable

from exactstream.elastic.member.links import CoordinatorLinks
from exactstream.elastic.messages import OwnershipInfo, Ping, ServerHeartbeat
from exactstream.errors import CoordinationError

_HEARTBEAT_SECONDS = 0.4
_SEARCH_SECONDS = 2.0  # Without a message from the leader for this long, it looks for another.
_DEPARTURE_SECONDS = 20.0  # A job that does not advance never releases a departing server's items.


class SplitServer:
    """Offers the worker to every coordinator, and calls `finish` once, with any error.

    Attributes:
        lineage_id: That of the last `GroupStart`.
        receive_time: Of the last message from the leader.
    """

    def __init__(
        self,
        coordinators: CoordinatorLinks,
        weight: float,
        timeout_seconds: float,
        finish: Callable[[Exception | None], object],
        now: float,
    ) -> None:
        self.lineage_id = ""
        self.receive_time = now
        self._coordinators = coordinators
        self._weight = weight
        self._timeout_seconds = timeout_seconds
        self._finish: Callable[[Exception | None], object] | None = finish
        self._heartbeat_time, self._departure_time = -math.inf, math.inf

    def finish(self, error: Exception | None) -> None:
        if finish := self._finish:
            self._finish = None
            self._coordinators.set_search(None)
            finish(error)

    def check_timers(
        self, describe_ownerships: Callable[[], list[OwnershipInfo]], ping: Ping, now: float
    ) -> None:
        coordinators, silent_seconds = self._coordinators, now - self.receive_time
        if not self._finish or now < self._heartbeat_time + _HEARTBEAT_SECONDS:
            return
        self._heartbeat_time, ownership_infos = now, describe_ownerships()
        coordinators.broadcast_message(
            ServerHeartbeat(self._weight, self.lineage_id, ownership_infos)
        )
        leader = coordinators.links.get(coordinators.leader_id)
        if leader:
            leader.send_ping(ping, now)
        coordinators.set_search(None if leader and silent_seconds < _SEARCH_SECONDS else "")
        if coordinators.hello.is_departing:
            self._departure_time = min(self._departure_time, now)
            if not (ownership_infos and leader) or now > self._departure_time + _DEPARTURE_SECONDS:
                self.finish(None)
        elif silent_seconds > self._timeout_seconds:
            self.finish(
                CoordinationError(
                    f"serve_splits has found no group for join_seconds={self._timeout_seconds:g}. "
                    "It needs the job's checkpoint_location and EXACTSTREAM_RUN_ID"
                )
            )
