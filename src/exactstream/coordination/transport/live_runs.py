"""Asks the coordinators of other launches for their status, or whether they can still commit.

The answers only delay a start or refuse it. The start record fences a run whatever it answered.
"""

import logging
import os
import secrets
import socket
import time
from collections.abc import Iterator
from concurrent.futures import as_completed
from contextlib import closing, suppress
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from exactstream.checkpoint.skips.past_runs import find_status
from exactstream.checkpoint.status import RunStatus
from exactstream.coordination.channel import Envelope, decode_frame, encode_frame
from exactstream.coordination.messages import (
    Liveness,
    LivenessReply,
    LivenessRequest,
    LocationMarker,
    MarkerRequest,
    Rejection,
    StatusReply,
    StatusRequest,
)
from exactstream.coordination.transport.address import Address
from exactstream.coordination.transport.framing import HEADER_BYTES, add_frame_header
from exactstream.coordination.transport.rendezvous import (
    WRITER_KEY_PREFIX,
    AddressEntry,
    StoreRendezvous,
)
from exactstream.errors import CoordinationError
from exactstream.ipc.broken_pipes import NO_SIGNAL_FLAG
from exactstream.order.events import Message
from exactstream.storage import Store
from exactstream.threads import DaemonThreadPool, map_requests

# A machine that lost power or is cut off answers nothing. The second attempt covers a lost packet.
_CONNECT_SECONDS = (0.2, 0.4)
# The kernel of a paused process still accepts connections.
_REPLY_SECONDS = 1.5
_REQUEST_SECONDS = 5.0  # It includes the resolution of a host name.
_MAX_REPLY_BYTES = 4 << 20  # A status can name the host of every rank.
# How long a run may take to hear from its workers and its store: at first, and once it was live.
_FIRST_CONFIRMATION_SECONDS = 3.0
_LATER_CONFIRMATION_SECONDS = 15.0

_Request = LivenessRequest | StatusRequest | MarkerRequest

logger = logging.getLogger(__name__)


def probe_coordinator(address: Address) -> Liveness | None:
    """Return the coordinator's answer, `ENDED` if it has exited, or None if nothing answers."""
    _, reply = _request_liveness(address, "")
    return reply.state if reply else None


def is_answering(address: Address) -> bool:
    """Return whether the coordinator runs and is reachable, whatever its `Liveness` is."""
    replies = _iterate_replies(address, LivenessRequest(address.token))
    return any(isinstance(reply, LivenessReply) for _, reply in replies)


def request_marker(address: Address) -> str | None:
    """Return the name of a new object in an elastic coordinator's location, if it answers."""
    replies = _iterate_replies(address, MarkerRequest(address.token, secrets.token_hex(8)))
    return next((reply.name for _, reply in replies if isinstance(reply, LocationMarker)), None)


def request_run_status(store: Store) -> RunStatus | None:
    """Ask the newest run that commits to `store` for its status.

    A run is ignored if `store` may be a copy of its location: if it spells that differently, or if
    `store` lacks its last snapshot.
    """
    location = os.fsencode(store.location)

    def request_status(address: Address) -> RunStatus | None:
        for _, reply in _iterate_replies(address, StatusRequest(address.token)):
            if isinstance(reply, StatusReply):
                is_own = reply.location in (None, location) and _has_snapshot(store, reply)
                return reply.status if is_own else None
        return None

    entries = StoreRendezvous(store, WRITER_KEY_PREFIX).list_entries()
    addresses = [entry.address for entry in entries if entry.key.startswith(WRITER_KEY_PREFIX)]
    statuses = filter(None, map_requests(request_status, addresses, is_concurrent=True))
    return max(statuses, key=lambda status: status.run_number, default=None)


def _has_snapshot(store: Store, reply: StatusReply) -> bool:
    if not (reply.status and reply.stored_time):
        return True
    try:
        stored = find_status(store, reply.status.run_number)
    except OSError:  # The store may be the cause of the stall that the reply names.
        return True
    return stored is not None and stored.time >= reply.stored_time


def _request_liveness(address: Address, address_name: str) -> tuple[Address, LivenessReply | None]:
    """Return the reply, and `address` with only the host that gave it."""
    rejection_count = 0
    for host, reply in _iterate_replies(address, LivenessRequest(address.token, address_name)):
        if isinstance(reply, LivenessReply):
            return replace(address, hosts=(host,)), reply
        rejection_count += reply is not None
    return address, LivenessReply(Liveness.ENDED) if rejection_count == len(address.hosts) else None


def _iterate_replies(address: Address, request: _Request) -> Iterator[tuple[str, Message | None]]:
    """Ask all hosts at once. From this machine, some may be unreachable or be another machine."""
    with closing(DaemonThreadPool(None, "probe")) as pool, suppress(TimeoutError):
        hosts = {
            pool.submit_task(partial(_send_request, host, address.port, request)): host
            for host in address.hosts
        }
        for future in as_completed(hosts, _REQUEST_SECONDS):
            yield hosts[future], future.result()


def _send_request(host: str, port: int, request: _Request) -> Message | None:
    for connect_seconds in _CONNECT_SECONDS:
        try:
            connection = socket.create_connection((host, port), connect_seconds)
        except ConnectionRefusedError:
            return Rejection("the port is closed")
        except (OSError, UnicodeError):
            continue
        try:
            with connection, connection.makefile("rb") as stream:
                connection.settimeout(_REPLY_SECONDS)
                frame = add_frame_header(encode_frame(Envelope(0, 0, request)))
                connection.sendall(frame, NO_SIGNAL_FLAG)
                size = min(int.from_bytes(stream.read(HEADER_BYTES)), _MAX_REPLY_BYTES)
                return decode_frame(stream.read(size)).message
        except TimeoutError:
            return None
        except (OSError, CoordinationError):
            continue
    return None


@dataclass
class _EarlierLaunch:
    address: Address
    confirmation_time: float  # When it was last live or starting, or else when probing began.
    was_live: bool = False
    is_starting: bool = False


class LiveRunMonitor:
    """Follows the launches at `addresses` until each has ended or stopped answering.

    One whose location lacks `own_address` is ignored, since `rendezvous` is then in a copy of it.
    """

    def __init__(
        self,
        addresses: list[Address],
        rendezvous: StoreRendezvous,
        own_address: Address | None,
        timeout_seconds: float,
    ) -> None:
        self._launches = [_EarlierLaunch(address, time.monotonic()) for address in addresses]
        self._rendezvous = rendezvous
        self._own_address = own_address
        self._timeout_seconds = timeout_seconds
        self._deadline: float | None = None

    @property
    def has_launches(self) -> bool:
        return bool(self._launches)

    def list_starting_addresses(self) -> list[Address]:
        return [launch.address for launch in self._launches if launch.is_starting]

    def find_blocking_run(self) -> str | None:
        """Probe each launch once. Describe a run for which this launch must wait, if any.

        Raises:
            CoordinationError: A run has been live for longer than `timeout_seconds`.
        """
        results = map_requests(self._probe_launch, self._launches, is_concurrent=True)
        self._launches = [launch for launch in results if launch]
        running = (launch for launch in self._launches if not launch.is_starting)
        return next((self._describe_run(launch.address) for launch in running), None)

    def _probe_launch(self, launch: _EarlierLaunch) -> _EarlierLaunch | None:
        rendezvous, own_address = self._rendezvous, self._own_address
        name = AddressEntry(rendezvous.key, own_address).format_name() if own_address else ""
        launch.address, reply = _request_liveness(launch.address, name)
        # A run that started on this very location may have deleted the address as obsolete.
        if reply and reply.lacks_address and own_address and rendezvous.has_address(own_address):
            return None
        state, now = reply.state if reply else None, time.monotonic()
        launch.is_starting = state is Liveness.STARTING
        if state is Liveness.LIVE:
            launch.was_live = True
            self._check_deadline(launch.address, now)
        if state in (Liveness.LIVE, Liveness.STARTING):
            launch.confirmation_time = now
        if state is Liveness.ENDED or (state is None and not launch.was_live):
            return None
        limit = _LATER_CONFIRMATION_SECONDS if launch.was_live else _FIRST_CONFIRMATION_SECONDS
        return launch if now - launch.confirmation_time <= limit else None

    def _check_deadline(self, address: Address, now: float) -> None:
        remedy = (
            "Pass read_only=True to read its checkpoints, another checkpoint_location for a "
            "separate job, or supersede=True to end that run and take over"
        )
        run, seconds = self._describe_run(address), self._timeout_seconds
        if self._deadline is None:
            self._deadline = now + seconds
            logger.warning("Waiting up to %g s for %s to end. %s", seconds, run, remedy)
        elif now > self._deadline:
            raise CoordinationError(
                f"{run} did not end within live_run_seconds={seconds:g}. {remedy}"
            )

    def _describe_run(self, address: Address) -> str:
        location = self._rendezvous.store.location.encode(errors="backslashreplace").decode()
        return f"the live run on {location} (rank 0 at {address.hosts[0]})"
