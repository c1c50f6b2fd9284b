"""What the elastic state machines need of a transport. A simulator implements it too."""

from typing import Protocol

from exactstream.elastic.messages import CoordinatorAddress
from exactstream.order.events import Message


class Link(Protocol):
    """An authenticated connection. It delivers a prefix of the sent messages, in order."""

    def send_message(self, message: Message) -> None:
        """Never blocks or raises. An object that goes to many links in a row is encoded once."""

    def close(self) -> None:
        """The caller gets no further message or notification for this link."""


class MemberTransport(Protocol):
    """A worker's side. No method blocks. Results reach the `MemberListener` later."""

    def set_coordinators(self, addresses: set[CoordinatorAddress]) -> None:
        """Keep a connection to exactly these. Other links close without a `remove_link`."""

    def set_search(self, group_id: str | None) -> None:
        """Poll the store for the launch's coordinators and that of `group_id`, or stop.

        With "", no join waits for the result, so the polls become rare.
        """

    def start_hosting(self) -> None: ...

    def publish_hosted(self, group_id: str | None) -> None:
        """Let searches find the hosted coordinator: those for `group_id`, or with None all."""

    def stop_hosting(self) -> None: ...


class MemberListener(Protocol):
    @property
    def is_joining(self) -> bool: ...

    def add_link(self, address: CoordinatorAddress, link: Link, now: float) -> None: ...

    def remove_link(self, link: Link, reason: str, now: float) -> None: ...

    def receive_message(self, link: Link, message: Message, now: float) -> None: ...

    def add_found_coordinator(self, address: CoordinatorAddress, now: float) -> None: ...

    def set_hosted(self, address: CoordinatorAddress | None, now: float) -> None:
        """The hosted coordinator is listening, or with None has failed."""

    def check_timers(self, now: float) -> None:
        """Called at least every 50 ms during a search or join, and otherwise every 250 ms."""
