"""How workers leave a started run: by closing their loader, or because their process ended."""

import heapq

from exactstream.coordination.coordinator.collector import CheckpointCollector
from exactstream.coordination.coordinator.membership import Member, Membership
from exactstream.coordination.coordinator.validating_planner import ValidatingPlanner
from exactstream.coordination.messages import ConfirmationEnd, Leave, Release, RunSettings
from exactstream.coordination.stopping import StopCollector
from exactstream.exchange.planner import ExchangePlanner


class WorkerExitTracker:
    """Makes sure that no worker waits for one that has left."""

    def __init__(
        self,
        settings: RunSettings,
        membership: Membership,
        planner: ValidatingPlanner,
        collector: CheckpointCollector,
        stop_collector: StopCollector,
        exchange: ExchangePlanner,
    ) -> None:
        self.leave_count = 0
        self._settings = settings
        self._membership = membership
        self._planner = planner
        self._collector = collector
        self._stop_collector = stop_collector
        self._exchange = exchange
        self._leaving: list[tuple[int, int, int]] = []  # A heap of required round, step and worker.
        self._serving: list[tuple[int, int]] = []  # The same, once the round is confirmed.
        self._confirmation_end: str | None = None

    def add_leave(self, member: Member, leave: Leave) -> None:
        member.leave = leave
        self.leave_count += 1
        heapq.heappush(self._leaving, (leave.required_round, leave.required_step, member.worker))
        self._exchange.close_consumer(member.worker)
        self._collector.close_worker(member.worker)
        self._stop_collector.close_worker(member.worker)
        if leave.error:  # It does not wait for its `Release`.
            self._planner.validator.router.remove_worker(member.worker)

    def remove_exited_workers(self, members: list[Member]) -> None:
        for member in members:
            member.is_released = True
            self._planner.validator.router.remove_worker(member.worker)
            if not member.leave:
                member.has_exited = True
                self.add_leave(member, Leave(0))

    def release_workers(self) -> None:
        """Let the leaving workers exit whose consumed steps nobody will ask about."""
        is_over = self._confirmation_end or self.leave_count == self._settings.worker_count
        while self._leaving and (is_over or self._leaving[0][0] <= self._planner.evaluated_round):
            heapq.heappush(self._serving, heapq.heappop(self._leaving)[1:])
        while self._serving and self._serving[0][0] <= self._exchange.released_step:
            _, worker = heapq.heappop(self._serving)
            self._membership.send_message(worker, Release())
            self._membership.members[worker].is_released = True
            self._planner.validator.router.remove_worker(worker)

    def check_confirmation(self) -> None:
        """Tell the others once the next confirmation needs a worker that has left."""
        if self.leave_count and not self._confirmation_end:
            members = self._membership.members
            awaited = (members[w] for w in self._planner.list_awaited_workers() if w in members)
            if departed := [member for member in awaited if member.is_released]:
                self._confirmation_end = self._describe_exit(departed)
                for worker in members:
                    self._membership.send_message(worker, ConfirmationEnd(self._confirmation_end))
        if self._confirmation_end:
            self._collector.refuse_unconfirmed(self._confirmation_end)

    def check_exchange(self) -> None:
        """Tell the others once a plan or an item needs a worker that has left."""
        if self.leave_count:
            members = self._membership.members
            self._exchange.end_waits(
                {worker for worker, member in members.items() if member.is_released},
                lambda workers: self._describe_exit([members[w] for w in workers]),
            )

    def _describe_exit(self, members: list[Member]) -> str:
        if exited := [m.worker for m in members if m.has_exited and not m.has_finished]:
            return f"{self._settings.describe_workers(exited)} exited without closing the loader"
        if failed := [member.worker for member in members if member.has_exited]:
            names = self._settings.describe_workers(failed)
            return f"{names} left the run, probably after an error of its own, such as a timeout"
        reason = f"{self._settings.describe_workers(member.worker for member in members)} closed"
        if (leave := members[0].leave) and leave.error:
            reason += f" after {leave.error}"
        return reason
