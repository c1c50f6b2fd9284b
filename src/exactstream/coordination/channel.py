"""Ordered, exactly-once delivery of messages across reconnects."""

from collections import deque
from typing import Protocol

import msgspec

from exactstream.coordination import close_reasons
from exactstream.coordination.messages import CoordinatorMessage, WorkerMessage
from exactstream.errors import CoordinationError
from exactstream.options import TimeoutOptions

_MAX_HEARTBEAT_SECONDS = 4.0
_HEARTBEAT_MARGIN_SECONDS = 2.0
_SILENT_HEARTBEAT_COUNT = 5


class Connection(Protocol):
    """A stream of frames. Neither method blocks, raises or calls back into the caller."""

    def send_frame(self, frame: bytes) -> None: ...

    def close(self) -> None:
        """Stop sending and receiving. Frames in transit may be lost."""


class Envelope(msgspec.Struct, frozen=True, array_like=True):
    sequence_number: int  # 0 for a message that is not sent again after a reconnect.
    acknowledged_count: int
    message: WorkerMessage | CoordinatorMessage


_DECODER = msgspec.msgpack.Decoder(Envelope)


def decode_frame(frame: bytes) -> Envelope:
    try:
        return _DECODER.decode(frame)
    except (ValueError, RecursionError) as error:
        raise CoordinationError(f"malformed message: {error}") from error


def encode_frame(envelope: Envelope) -> bytes:
    return msgspec.msgpack.encode(envelope)


def get_heartbeat_seconds(timeouts: TimeoutOptions) -> float:
    shortest = min(timeouts.join_seconds, timeouts.checkpoint_seconds, timeouts.peer_seconds)
    return min(_MAX_HEARTBEAT_SECONDS, shortest / (2 * _SILENT_HEARTBEAT_COUNT))


def get_overdue_seconds(timeouts: TimeoutOptions) -> float:
    """Return the time without a frame after which a stall is attributed to the peer."""
    return get_heartbeat_seconds(timeouts) + _HEARTBEAT_MARGIN_SECONDS


def get_idle_timeout_seconds(timeouts: TimeoutOptions) -> float:
    """Return how long a new connection, or one of a run that has not started, may be silent."""
    return _SILENT_HEARTBEAT_COUNT * get_heartbeat_seconds(timeouts)


def get_reset_timeout_seconds(timeouts: TimeoutOptions) -> float:
    """Return how long the coordinator waits after a reset, which the worker may not have seen."""
    return max(timeouts.reconnect_seconds, get_idle_timeout_seconds(timeouts))


def get_answer_timeout_seconds(timeouts: TimeoutOptions) -> float:
    """Return the time without a frame after which an admitted worker opens another connection."""
    seconds = get_reset_timeout_seconds(timeouts) - 2 * get_heartbeat_seconds(timeouts)
    return min(seconds, get_idle_timeout_seconds(timeouts))


def get_partition_timeout_seconds(timeouts: TimeoutOptions) -> float:
    """Return how long either side waits for a connection without any sign of the other's exit."""
    return close_reasons.UNREACHABLE_SECONDS + timeouts.reconnect_seconds


class Channel:
    """One end of the link between a worker and the coordinator."""

    def __init__(self) -> None:
        self.connection: Connection | None = None
        self._unacknowledged: deque[WorkerMessage | CoordinatorMessage] = deque()
        self._sent_count = 0
        self._received_count = 0

    @property
    def has_delivered_message(self) -> bool:
        """Whether a numbered message is known to have arrived, in either direction."""
        return bool(self._received_count) or len(self._unacknowledged) < self._sent_count

    def send_message(self, message: WorkerMessage | CoordinatorMessage) -> None:
        self._sent_count += 1
        self._unacknowledged.append(message)
        self._send_envelope(self._sent_count, message)

    def send_unnumbered(self, message: WorkerMessage | CoordinatorMessage) -> None:
        self._send_envelope(0, message)

    def resend_messages(self) -> None:
        first_number = self._sent_count - len(self._unacknowledged) + 1
        for sequence_number, message in enumerate(self._unacknowledged, first_number):
            self._send_envelope(sequence_number, message)

    def accept_envelope(self, envelope: Envelope) -> bool:
        """Apply the acknowledgement, and return whether the message is new."""
        if envelope.sequence_number > self._received_count + 1 or not (
            0 <= envelope.acknowledged_count <= self._sent_count
        ):
            raise CoordinationError(
                f"message {envelope.sequence_number} acknowledges {envelope.acknowledged_count}, "
                f"but {self._received_count} were received and {self._sent_count} sent"
            )
        while len(self._unacknowledged) > self._sent_count - envelope.acknowledged_count:
            self._unacknowledged.popleft()
        if envelope.sequence_number == self._received_count + 1:
            self._received_count += 1
            return True
        return envelope.sequence_number == 0

    def close_connection(self) -> None:
        if self.connection:
            self.connection.close()
            self.connection = None

    def _send_envelope(
        self, sequence_number: int, message: WorkerMessage | CoordinatorMessage
    ) -> None:
        if self.connection:
            envelope = Envelope(sequence_number, self._received_count, message)
            self.connection.send_frame(encode_frame(envelope))
