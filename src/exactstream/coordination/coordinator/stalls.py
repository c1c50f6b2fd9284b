"""Derives the cause of a job's stall from its workers' heartbeats. See journal/stall-causes.md."""

import logging
from collections import Counter
from collections.abc import Callable
from dataclasses import replace

from exactstream.coordination.coordinator.membership import Membership
from exactstream.coordination.messages import RunSettings
from exactstream.metrics import Stall

# The time in which all live workers report a stall, or its end, and answer a `HeartbeatRequest`.
_CONFIRMATION_SECONDS = 1.9
# A slow store delivers in bursts. Waits for data with a shorter gap count as one stall.
_RECURRENCE_SECONDS = 5.0

logger = logging.getLogger(__name__)


class StallLog:
    """Logs one line for each stall, and another if its cause changes."""

    def __init__(self, world_size: int) -> None:
        self._world_size = world_size
        self._logged_causes: set[str] = set()

    def add_stall(self, stall: Stall) -> None:
        if stall.cause not in self._logged_causes:
            self._logged_causes.add(stall.cause)
            # All ranks together also leave the training loop to evaluate or to save a model.
            is_ordinary = (stall.cause, stall.rank_count) == ("training", self._world_size)
            logger.log(logging.INFO if is_ordinary else logging.WARNING, "Stall: %s", stall)

    def clear(self) -> None:
        self._logged_causes.clear()


class StallCollector:
    """Finds the stall of a static run.

    Attributes:
        stall: Set once the same kind of cause has lasted for `_CONFIRMATION_SECONDS`.
    """

    def __init__(self, settings: RunSettings, membership: Membership) -> None:
        self.stall: Stall | None = None
        self._settings = settings
        self._membership = membership
        self._kind: str | None = None
        self._start_time = self._kind_time = self._onset_time = self._expiry_time = 0.0
        self._log = StallLog(settings.world_size)

    def update_stall(
        self, list_awaited: Callable[[], list[int]], now: float, overdue_seconds: float
    ) -> None:
        """A worker from which nothing has arrived for `overdue_seconds` counts as unresponsive."""
        if stall := self._find_confirmed_stall(list_awaited, now, overdue_seconds):
            if self.stall is None:
                self._onset_time = now - stall.seconds
            self.stall = replace(stall, seconds=now - self._onset_time)
            self._expiry_time = now + _RECURRENCE_SECONDS * stall.is_in_pipeline
            self._log.add_stall(self.stall)
        elif now > self._expiry_time:
            self.stall = None
            self._log.clear()

    def _find_confirmed_stall(
        self, list_awaited: Callable[[], list[int]], now: float, overdue_seconds: float
    ) -> Stall | None:
        if not (stalls := self._membership.list_stalls()):
            self._kind = None
            return None
        if self._kind is None:
            self._start_time = now
            self._membership.request_heartbeats()
        members = [m for m in self._membership.members.values() if m.has_exited or not m.leave]
        cutoff_time = max(self._start_time, now - overdue_seconds)
        silent = [member.worker for member in members if member.receive_time < cutoff_time]
        seconds = max(stall.seconds for stall in stalls.values())
        if silent and self._kind:
            stalls = dict.fromkeys(silent, Stall("rank", seconds, "does not answer"))
        elif not (stalls := self._select_causes(stalls, list_awaited, seconds)):
            self._kind = "unknown"
            return None
        stall = self._summarize_stalls(stalls)
        if (kind := "own data" if stall.is_in_pipeline else stall.cause) != self._kind:
            self._kind, self._kind_time = kind, now
        return stall if now - self._kind_time >= _CONFIRMATION_SECONDS else None

    def _select_causes(
        self, stalls: dict[int, Stall], list_awaited: Callable[[], list[int]], seconds: float
    ) -> dict[int, Stall]:
        """Return the stalls, by worker, that are not the effect of another worker's."""
        if in_pipeline := {w: stall for w, stall in stalls.items() if stall.is_in_pipeline}:
            return in_pipeline
        members = self._membership.members
        min_step = min(members[worker].heartbeat.step for worker in stalls)
        stalls = {w: stall for w, stall in stalls.items() if members[w].heartbeat.step == min_step}
        if any(stall.cause == "rank" for stall in stalls.values()):
            stall = Stall("rank", seconds, "has not prefetched the next step")
            return dict.fromkeys(list_awaited(), stall)
        # In lock-step, the healthy ranks all wait in the same collective call.
        counts = Counter(stall.subject for stall in stalls.values())
        min_count = min(counts.values())
        return {w: stall for w, stall in stalls.items() if counts[stall.subject] == min_count}

    def _summarize_stalls(self, stalls: dict[int, Stall]) -> Stall:
        """Return the longest of `stalls`, with its rank and host."""
        worker = max(stalls, key=lambda worker: stalls[worker].seconds)
        workers = (other for other in stalls if stalls[other].cause == stalls[worker].cause)
        member = self._membership.members.get(worker)  # An awaited worker may not have joined.
        return replace(
            stalls[worker],
            rank=worker % self._settings.world_size,
            host=member.host_name if member else "",
            rank_count=len(self._settings.get_ranks(workers)),
        )
