"""How a started run answers a new launch that asks whether it can still commit."""

from collections.abc import Callable
from concurrent.futures import Future
from functools import partial

from exactstream.coordination.coordinator.log_writer import SubmitTask
from exactstream.coordination.coordinator.membership import Membership
from exactstream.coordination.messages import Liveness
from exactstream.storage import Store

# A waiting launch asks ten times a second. The workers and the store are asked only this often.
_RESULT_LIFETIME_SECONDS = 2.0


class LocationCheck:
    """Finds out whether a new launch uses this run's location, or a copy with this run's address.

    Names cannot tell: one location can have two paths, and two volumes can have one path.
    """

    def __init__(self, get_store: Callable[[], Store], submit_task: SubmitTask) -> None:
        self._get_store = get_store
        self._submit_task = submit_task
        self._is_absent: dict[str, bool] = {"": False}

    def lacks_object(self, name: str) -> bool:
        """Return whether the store has reported `name` as absent. The first call asks it."""
        if name not in self._is_absent:
            self._is_absent[name] = False
            self._submit_task(
                lambda: self._get_store().get_object_size(name),
                partial(self._finish_request, name),
            )
        return self._is_absent[name]

    def _finish_request(self, name: str, future: Future[int]) -> None:
        self._is_absent[name] = isinstance(future.exception(), FileNotFoundError)


class LivenessCheck:
    """Tells a new launch whether this run can still commit checkpoints.

    A run is live if all workers and the store have answered since the launch began to ask.

    Open connections are no evidence, because a machine that loses power closes none.

    Args:
        check_store: Starts a request to the checkpoint location. Its argument must be called with
            whether the request succeeded.
    """

    def __init__(
        self, membership: Membership, check_store: Callable[[Callable[[bool], None]], None]
    ) -> None:
        self._membership = membership
        self._check_store = check_store
        self._is_in_progress = False
        self._has_store_answered = False
        self._expiry_time = 0.0

    def get_state(self, now: float) -> Liveness:
        """Return `LIVE` or `UNCONFIRMED`, and start a check if there is no recent one."""
        if self._has_store_answered and not self._membership.unanswered_workers:
            self._is_in_progress = self._has_store_answered = False
            self._expiry_time = now + _RESULT_LIFETIME_SECONDS
        if now < self._expiry_time:
            return Liveness.LIVE
        if not self._is_in_progress:
            self._is_in_progress = True
            self._membership.request_heartbeats()
            self._check_store(self._finish_store_check)
        return Liveness.UNCONFIRMED

    def _finish_store_check(self, has_succeeded: bool) -> None:
        self._is_in_progress = self._has_store_answered = has_succeeded
