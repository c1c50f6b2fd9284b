"""Derives the cause of a group's stall from its workers' pings. See journal/stall-causes.md."""

from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import replace

from exactstream.coordination.coordinator.stalls import StallLog
from exactstream.elastic.coordinator.workers import Worker
from exactstream.metrics import SERVER_RANK, Stall

_OVERDUE_SECONDS = 3.0  # A worker pings at least every 2 s.
_AWAITED_SECONDS = 4.0  # A slow owner delays the plans only part of the time.
_RECURRENCE_SECONDS = 30.0  # Waits with a shorter gap are logged once.
_CONFIRMATION_SECONDS = 2.0  # In this time, the awaited owner finds its own cause.


class GroupStalls:
    """A member reports that it waits, and the owner that it waits for reports why.

    Attributes:
        stall: That of the job.
        awaited_worker: The owner for which the plans have waited last.
    """

    def __init__(self, world_size: int) -> None:
        self.stall: Stall | None = None
        self.awaited_worker: Worker | None = None
        self._world_size = world_size
        self._log = StallLog(world_size)
        self._awaited_time = self._stall_time = 0.0
        self._start_time: float | None = None

    def update_stall(
        self,
        members: Mapping[int, Worker],
        awaited: Worker | None,
        log_seconds: float,
        now: float,
    ) -> None:
        """`members` has lost ones too. `log_seconds` is the age of a request that a plan awaits."""
        stalls = {worker: worker.stall for worker in members.values() if worker.stall}
        if awaited and stalls:
            self.awaited_worker, self._awaited_time = awaited, now
        elif now > self._awaited_time + _AWAITED_SECONDS:
            self.awaited_worker = None
        self._start_time = (
            (now if self._start_time is None else self._start_time) if stalls else None
        )
        self.stall = None
        if now > self._stall_time + _RECURRENCE_SECONDS:
            self._log.clear()
        if (
            self._start_time is not None
            and now >= self._start_time + _CONFIRMATION_SECONDS
            and (causes := self._select_causes(members.values(), stalls, log_seconds, now))
        ):
            worker = max(causes, key=lambda worker: causes[worker].seconds)
            ranks = {w: index % self._world_size for index, w in members.items() if w in causes}
            self.stall = replace(
                causes[worker],
                seconds=max(stall.seconds for stall in stalls.values()),
                rank=ranks.get(worker, SERVER_RANK),
                host=worker.hello.host_name,
                rank_count=max(1, len(set(ranks.values()))),
            )
            self._log.add_stall(self.stall)
            self._stall_time = now

    def _select_causes(
        self, members: Iterable[Worker], stalls: dict[Worker, Stall], log_seconds: float, now: float
    ) -> dict[Worker, Stall]:
        """Return the stalls that are not the effect of another worker's."""
        members = [worker for worker in members if not worker.is_closing]
        if silent := [worker for worker in members if now > worker.receive_time + _OVERDUE_SECONDS]:
            return dict.fromkeys(silent, Stall("rank", 0, "does not answer"))
        if log_seconds > 1:
            host = max(members, key=lambda w: w.hello.hosted.priority if w.hello.hosted else -2)
            return {host: Stall("store", 0, "the step log", log_seconds)}
        if (owner := self.awaited_worker) and owner.stall and owner.stall.is_in_pipeline:
            return {owner: owner.stall}
        if in_pipeline := {w: stall for w, stall in stalls.items() if stall.is_in_pipeline}:
            return in_pipeline
        if owner and any(stall.cause == "rank" for stall in stalls.values()):
            return {owner: Stall("rank", 0, "has not prefetched the next step")}
        # In lock-step, the healthy ranks all wait in the same collective call.
        counts = Counter(stall.subject for stall in stalls.values() if stall.cause == "training")
        min_count = min(counts.values(), default=None)
        return {
            w: stall for w, stall in stalls.items() if counts.get(stall.subject, 0) == min_count
        }
