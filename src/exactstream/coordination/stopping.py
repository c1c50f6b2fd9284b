"""Agreement on the step after which all workers stop.

A worker proposes the first step that it has not yet passed, and passes no step until the decision.
The first proposal makes the coordinator ask for all the others, and the largest one is the
decision. Network threads answer, so the decision never waits for a training step.
"""

import threading
from collections.abc import Mapping
from concurrent.futures import Future
from typing import Any, Protocol

from exactstream.coordination.messages import RunSettings, StopDecision, StopProposal, StopQuery
from exactstream.errors import CoordinationError
from exactstream.threads import wait_for_result


class StopParticipant:
    """A worker's side. The consumer calls `should_stop`, and the network thread the others."""

    def __init__(self) -> None:
        self.is_requested = False  # A proposal will follow. Signal handlers set this, unlocked.
        self._lock = threading.Lock()
        self._next_step = 0
        self._has_proposed = False
        self._decision: Future[int | None] = Future()

    @property
    def is_stopping(self) -> bool:
        """Whether any worker has requested a stop."""
        return self.is_requested or self._has_proposed

    def should_stop(self, step: int) -> bool:
        with self._lock:
            if not (self.is_requested or self._has_proposed):
                self._next_step = max(self._next_step, step + 1)
                return False
        stop_step = wait_for_result(self._decision)  # The session's timeouts end this wait.
        return stop_step is not None and step >= stop_step

    def create_proposal(self) -> StopProposal | None:
        """Return the proposal to send, unless it was sent before."""
        with self._lock:
            has_proposed, self._has_proposed = self._has_proposed, True
            return None if has_proposed else StopProposal(self._next_step)

    def set_decision(self, step: int | None, error: Exception | None = None) -> None:
        if self._decision.done():
            return
        if error:
            self._decision.set_exception(error)
        else:
            self._decision.set_result(step)


class Recipients(Protocol):
    @property
    def members(self) -> Mapping[int, object]: ...

    def send_message(self, worker: int, message: Any) -> None: ...


class StopCollector:
    """Chooses the step after which all workers stop, in the coordinator."""

    def __init__(self, settings: RunSettings, membership: Recipients, timeout_seconds: float):
        self._settings = settings
        self._membership = membership
        self._timeout_seconds = timeout_seconds
        self._missing_workers = set(range(settings.worker_count))
        self._stop_step: int | None = 0
        self._query_time: float | None = None

    def add_proposal(self, worker: int, step: int, now: float) -> None:
        if self._query_time is None:
            self._query_time = now
            for other in self._membership.members:
                self.query_worker(other)
        self._record_answer(worker, step)

    def query_worker(self, worker: int) -> None:
        if self._query_time is not None and worker in self._missing_workers:
            self._membership.send_message(worker, StopQuery())

    def repeat_decision(self, worker: int) -> None:
        if self._query_time is not None and not self._missing_workers:
            self._membership.send_message(worker, StopDecision(self._stop_step))

    def close_worker(self, worker: int) -> None:
        """A worker that closed without a proposal saves no checkpoint, so no other one stops."""
        self._record_answer(worker, None)

    def find_timeout(self, now: float) -> CoordinationError | None:
        is_overdue = self._query_time is not None and now - self._query_time > self._timeout_seconds
        if not (is_overdue and self._missing_workers):
            return None
        return CoordinationError(
            f"the stop request waited longer than checkpoint_seconds={self._timeout_seconds:g} "
            f"for {self._settings.describe_workers(self._missing_workers)}"
        )

    def _record_answer(self, worker: int, step: int | None) -> None:
        if worker not in self._missing_workers:
            return
        self._missing_workers.remove(worker)
        if self._stop_step is not None:
            self._stop_step = None if step is None else max(self._stop_step, step)
        if not self._missing_workers and self._query_time is not None:
            for other in self._membership.members:
                self.repeat_decision(other)
