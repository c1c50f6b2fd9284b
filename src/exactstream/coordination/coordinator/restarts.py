"""Makes the workers of a started run agree on leaving it for the state of `load_state_dict`."""

from exactstream.coordination.coordinator.membership import Membership
from exactstream.coordination.messages import ErrorDescription, RestartDecision, RunSettings
from exactstream.errors import ConfigurationError, CoordinationError

SAME_STATE_REMEDY = "All workers must call load_state_dict, with the same state"


class RestartCollector:
    """Collects the `RestartVote`s. A worker that left alone would wait for a run that never starts.

    A run that saves no checkpoints starts with worker 0 alone, and so needs only its vote.
    """

    def __init__(self, settings: RunSettings, membership: Membership, join_seconds: float) -> None:
        self._settings = settings
        self._membership = membership
        self._join_seconds = join_seconds
        self._vote_times: dict[int, float] = {}  # By worker, oldest first.
        self._is_decided = False

    def add_vote(self, worker: int, now: float) -> None:
        self._vote_times.setdefault(worker, now)
        is_complete = len(self._vote_times) == self._settings.worker_count
        if is_complete or (worker == 0 and not self._settings.saves_checkpoints):
            self._send_decision(None)

    def find_refusal(self, now: float) -> Exception | None:
        """Return the error that ends the run, if some workers have voted and another will not."""
        if self._is_decided or not (votes := self._vote_times):
            return None
        describe_workers = self._settings.describe_workers
        others = [m for m in self._membership.members.values() if m.worker not in votes]
        error: Exception | None = None
        if iterating := [member.worker for member in others if member.heartbeat.has_iterated]:
            error = ConfigurationError(
                f"{describe_workers(votes)} loaded another state than the one from which "
                f"{describe_workers(iterating)} took a batch. {SAME_STATE_REMEDY}"
            )
        elif now - next(iter(votes.values())) > self._join_seconds:
            missing = describe_workers(self._settings.list_missing_workers(votes))
            error = CoordinationError(
                f"load_state_dict waited longer than join_seconds={self._join_seconds:g} for "
                f"{missing}. {SAME_STATE_REMEDY}"
            )
        # A worker whose start has failed leaves without a vote, and may join the next run.
        if error or any(member.leave or member.has_finished for member in others):
            self._send_decision(error)
        return error

    def _send_decision(self, error: Exception | None) -> None:
        if not self._is_decided:
            self._is_decided = True
            decision = RestartDecision(ErrorDescription.from_error(error) if error else None)
            for worker in self._membership.members:
                self._membership.send_message(worker, decision)
