"""The states of a worker's connection.

With the default timeouts, an admitted connection is *silent* after 12 s without data, and a new one
is replaced after 20 s without an answer. Without any open connection, the worker fails after 120 s,
after 20 s if the coordinator had become unreachable, or 10 s after a refusal. The coordinator waits
longer than those 12 s after a reset, which may have happened on its side only.
"""

import msgspec

from exactstream.coordination import close_reasons
from exactstream.coordination.channel import (
    Channel,
    Connection,
    get_answer_timeout_seconds,
    get_heartbeat_seconds,
    get_idle_timeout_seconds,
    get_partition_timeout_seconds,
)
from exactstream.coordination.messages import Reconnection
from exactstream.options import TimeoutOptions

NO_ANSWER_PROBLEM = "it does not answer"
# A coordinator listens for as long as it lives, so after a refusal it has most likely exited.
_REFUSAL_SECONDS = 10.0
_MIN_UPLOAD_BYTES_PER_SECOND = 10_000


class WorkerChannel(Channel):
    """Decides when a worker needs a new connection, and when its coordinator counts as lost.

    A silent connection may be cut, or its coordinator paused. The worker then opens another, but
    keeps the last admitted one open until the next admission. That connection shows each side the
    other's exit or power loss, also while a paused coordinator's full backlog drops new ones.

    Attributes:
        is_admitted: Whether the coordinator has recently answered on `connection`.
        is_refused: Whether its port was closed or reused at some time since the last admission.
        problem: Why the worker is not admitted.
    """

    def __init__(self, timeouts: TimeoutOptions, now: float) -> None:
        super().__init__()
        self.is_admitted = self.is_refused = False
        self.admission_count = 0
        self.problem = "it has published no address"
        self._timeouts = timeouts
        self._admitted_connection: Connection | None = None
        self._is_silent = False
        self._was_unreachable = False  # Whether the last admitted connection ended that way.
        self._answer_deadline = self._timer_time = now
        self._remaining_seconds = get_partition_timeout_seconds(timeouts)  # Without a connection.

    @property
    def needs_connection(self) -> bool:
        return self.connection is None or self._is_silent

    @property
    def has_admitted_connection(self) -> bool:
        """Whether the last admitted connection is open. The coordinator's exit would close it."""
        return self._admitted_connection is not None

    def attach_connection(self, connection: Connection, now: float) -> None:
        if self.connection and self.connection is not self._admitted_connection:
            self.detach_connection(self.connection, NO_ANSWER_PROBLEM)
        self.connection, self.problem = connection, NO_ANSWER_PROBLEM
        self.is_admitted = self._is_silent = False
        self._answer_deadline = now + get_idle_timeout_seconds(self._timeouts)

    def detach_connection(self, connection: Connection, problem: str) -> None:
        """Close `connection`, or handle its loss. The coordinator then expects another."""
        if connection is self.connection:
            self.send_unnumbered(Reconnection())
            self.connection, self.is_admitted, self.problem = None, False, problem
        if connection is self._admitted_connection:
            self._admitted_connection = None
            self._was_unreachable = problem == close_reasons.UNREACHABLE_REASON
        if problem == close_reasons.UNREACHABLE_REASON:
            self._limit_remaining_time(self._timeouts.reconnect_seconds)
        connection.close()

    def detach_connections(self, problem: str) -> None:
        self.send_unnumbered(Reconnection())
        self.close_connection()
        self.is_admitted, self.problem = False, problem

    def close_connection(self) -> None:
        super().close_connection()
        if self._admitted_connection:
            self._admitted_connection.close()
            self._admitted_connection = None

    def extend_answer_deadline(self, now: float) -> None:
        self._answer_deadline = now + get_answer_timeout_seconds(self._timeouts)

    def record_answer(self, now: float) -> None:
        self.extend_answer_deadline(now)
        if self.is_admitted:
            return
        if self._admitted_connection and self._admitted_connection is not self.connection:
            self._admitted_connection.close()
        self._admitted_connection = self.connection
        self.is_admitted, self.is_refused, self._is_silent = True, False, False
        self._was_unreachable = False
        self.admission_count += 1
        self._remaining_seconds = get_partition_timeout_seconds(self._timeouts)

    def record_refusal(self, problem: str) -> None:
        self.detach_connections(problem)
        self.is_refused = True
        if not self._was_unreachable:  # The firewall that cut the connection may refuse new ones.
            self._limit_remaining_time(_REFUSAL_SECONDS)

    def check_timers(self, now: float) -> None:
        if not (self.connection or self._admitted_connection):
            self._remaining_seconds -= now - self._timer_time
        elif not self.needs_connection and self._is_answer_overdue(now):
            self.is_admitted, self._is_silent, self.problem = False, True, NO_ANSWER_PROBLEM
        self._timer_time = now

    def describe_loss(self, *, is_urgent: bool) -> str | None:
        """Return what happened to a lost coordinator. With `is_urgent`, one refusal suffices."""
        if self.connection or (self._remaining_seconds > 0 and not (self.is_refused and is_urgent)):
            return None
        if self.is_refused:
            return "has exited"
        seconds = get_partition_timeout_seconds(self._timeouts)
        return f"has been unreachable for {seconds:g} s; a larger reconnect_seconds waits longer"

    def _is_answer_overdue(self, now: float) -> bool:
        """Heartbeats wait behind large messages, whose transfer a new connection would restart."""
        if (seconds := now - self._answer_deadline) <= 0 or not self.is_admitted:
            return seconds > 0
        get_silent_seconds = getattr(self.connection, "get_silent_seconds", lambda: float("inf"))
        if get_silent_seconds() > 2 * get_heartbeat_seconds(self._timeouts):
            return True  # The connection is cut, and not slow.
        sizes = (len(msgspec.msgpack.encode(message)) for message in self._unacknowledged)
        upload_seconds = sum(size // _MIN_UPLOAD_BYTES_PER_SECOND for size in sizes)
        return seconds + get_answer_timeout_seconds(self._timeouts) > upload_seconds

    def _limit_remaining_time(self, seconds: float) -> None:
        self._remaining_seconds = min(self._remaining_seconds, seconds)
