"""A worker's links to the coordinators that it knows, and the coordinator that it hosts."""

import math
from dataclasses import dataclass, field

from msgspec.structs import replace

from exactstream.elastic.links import Link, MemberTransport
from exactstream.elastic.messages import CoordinatorAddress, Hello, HostedCoordinator, Ping
from exactstream.order.events import Message

FALLBACK_PRIORITY = -1
ANSWER_SECONDS = 0.15  # A join looks for another coordinator if none answers a ping this soon.


@dataclass(eq=False)
class CoordinatorLink:
    address: CoordinatorAddress
    link: Link
    listed_addresses: list[CoordinatorAddress] = field(default_factory=list)
    ping_time: float = -math.inf
    unanswered_time: float = math.inf  # Of the oldest ping after the last received message.
    has_sent: bool = False  # Since `ping_time`. Traffic in both directions replaces a ping.
    has_received: bool = False
    has_stall: bool = False  # In the last ping or its answer. Only another ping clears it.

    @property
    def needs_ping(self) -> bool:
        return self.has_stall or not (self.has_sent and self.has_received)

    def send_ping(self, ping: Ping, now: float) -> None:
        self.ping_time, self.unanswered_time = now, min(self.unanswered_time, now)
        self.has_stall = ping.stall is not None
        self.link.send_message(ping)

    def is_responsive(self, now: float) -> bool:
        return now - self.unanswered_time < ANSWER_SECONDS


class CoordinatorLinks:
    """Tells the transport which connections to keep, and whether to search and to host.

    Attributes:
        hello: Without the fields that describe the worker's group.
        links: By coordinator ID.
        leader: The sender of the newest `GroupStart`.
    """

    def __init__(self, hello: Hello, transport: MemberTransport) -> None:
        self.hello = hello
        self.links: dict[str, CoordinatorLink] = {}
        self.leader: CoordinatorAddress | None = None
        self.known_addresses: set[CoordinatorAddress] = set()
        self.search_group_id: str | None = None
        self._transport = transport
        self._found_addresses: set[CoordinatorAddress] = set()  # By the current search.
        self._priority: int | None = None  # Set from the request to host on.
        self._group_id: str | None = None  # Under which a fallback is to be found.

    @property
    def hosted_id(self) -> str:
        return self.hello.hosted.address.coordinator_id if self.hello.hosted else ""

    @property
    def leader_id(self) -> str:
        return self.leader.coordinator_id if self.leader else ""

    def find_link(self, link: Link) -> CoordinatorLink | None:
        return next((entry for entry in self.links.values() if entry.link is link), None)

    def send_message(self, coordinator_id: str, message: Message) -> None:
        if entry := self.links.get(coordinator_id):
            entry.link.send_message(message)
            entry.has_sent = True

    def broadcast_message(self, message: Message, excluded_id: str = "") -> None:
        """The leader, which probably leads the next group too, gets it first."""
        for coordinator_id in sorted(self.links, key=self.leader_id.__ne__):
            if coordinator_id != excluded_id:
                self.send_message(coordinator_id, message)

    def update_hello(self, hello: Hello) -> None:
        if hello != self.hello:
            self.hello = hello
            self.broadcast_message(hello)

    def set_search(self, group_id: str | None) -> None:
        if group_id != self.search_group_id:
            self.search_group_id = group_id
            self._found_addresses.clear()
            self._transport.set_search(group_id)

    def add_found_address(self, address: CoordinatorAddress) -> None:
        self._found_addresses.add(address)
        self._set_addresses(self.known_addresses | {address})

    def update_addresses(self) -> None:
        """Connect to the listed coordinators, and forget unconnected ones that none lists.

        Call this after a message. Without any link, the worker keeps trying all that it knows.
        """
        addresses = set(self._found_addresses)
        for entry in self.links.values():
            addresses.update([entry.address, *entry.listed_addresses])
        if self.leader:
            addresses.add(self.leader)
        if self.hello.hosted:
            addresses.add(self.hello.hosted.address)
        self._set_addresses(addresses)

    def host_coordinator(self, priority: int, group_id: str | None) -> None:
        """Start one unless it exists, and raise its priority to `priority`."""
        previous = (self._priority, self._group_id)
        if self._priority is None:
            self._transport.start_hosting()
        self._priority = max(priority, priority if self._priority is None else self._priority)
        self._group_id = group_id if self._priority == FALLBACK_PRIORITY else None
        if self.hello.hosted and (self._priority, self._group_id) != previous:
            self._publish_hosted(self.hello.hosted.address)

    def stop_hosting(self) -> None:
        if self._priority is not None:
            self._transport.stop_hosting()
            self.set_hosted(None)

    def set_hosted(self, address: CoordinatorAddress | None) -> None:
        if address is None:
            self._priority = None
            self.update_hello(replace(self.hello, hosted=None))
        elif self._priority is not None:
            self._publish_hosted(address)
            self._set_addresses(self.known_addresses | {address})

    def _publish_hosted(self, address: CoordinatorAddress) -> None:
        assert self._priority is not None
        self.update_hello(replace(self.hello, hosted=HostedCoordinator(address, self._priority)))
        if self._group_id or self._priority > FALLBACK_PRIORITY:
            self._transport.publish_hosted(self._group_id)

    def _set_addresses(self, addresses: set[CoordinatorAddress]) -> None:
        if addresses != self.known_addresses:
            self.known_addresses = addresses
            self._transport.set_coordinators(set(addresses))
