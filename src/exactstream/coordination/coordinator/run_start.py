"""The coordinator's work before a run starts: the resume point, assignments and start record."""

from collections.abc import Callable
from concurrent.futures import Future
from functools import partial

from msgspec.structs import replace

from exactstream.checkpoint.run_log import ResumePoint, RunLog
from exactstream.coordination.coordinator.log_writer import SubmitTask
from exactstream.coordination.coordinator.membership import Member, Membership
from exactstream.coordination.messages import Assignment, HeartbeatReply, RunSettings
from exactstream.order.resume import create_initial_state


class RunStart:
    """Sends each worker its cursors, and appends the start record once all have joined.

    A run that saves no checkpoints appends no record, so it starts without waiting for all workers.

    Args:
        handle_start: Receives the final resume point, before the workers do.
        abort_run: Receives the error of `run_log`.
    """

    def __init__(
        self,
        settings: RunSettings,
        membership: Membership,
        run_log: RunLog | None,
        submit_task: SubmitTask,
        handle_start: Callable[[ResumePoint], None],
        abort_run: Callable[[BaseException], None],
    ) -> None:
        self._settings = settings
        self._membership = membership
        self._run_log = run_log
        self._submit_task = submit_task
        self._handle_start = handle_start
        self._abort_run = abort_run
        self._blocker: str | None = None
        self._resume_point: ResumePoint | None = None
        self._run_number: int | None = None

    def read_resume_point(self) -> None:
        if self._run_log:
            self._submit_task(self._run_log.read_resume_point, self._finish_reading)
        else:
            self._start_run(ResumePoint(None, create_initial_state(self._settings.job)))

    def set_blocker(self, description: str | None) -> None:
        """Withhold the start record while waiting for `description`. None allows it."""
        self._blocker = description
        self._append_start_record()

    def add_member(self, member: Member) -> None:
        """Answer a worker that has joined or reconnected."""
        if self._resume_point is None:  # Any answer stops the worker's search for an address.
            member.channel.send_unnumbered(HeartbeatReply("the checkpoint location"))
        self._send_assignment(member)
        self._append_start_record()

    def describe_awaited(self) -> str:
        absent = self._settings.describe_workers(self._membership.list_absent_workers())
        return absent or self._blocker or "the checkpoint location"

    def create_assignment(self, point: ResumePoint, worker: int) -> Assignment:
        world_size = self._settings.world_size
        state = point.state
        if state.pending_skip_rows and not self._settings.saves_checkpoints:  # It stores no rows.
            rows = tuple(replace(entry, stored_skip=None) for entry in state.pending_skip_rows)
            state = replace(state, pending_skip_rows=rows)
        state = state.select_rank(worker % world_size, world_size)
        awaits_samples = bool(point.unsampled_names) and self._settings.saves_checkpoints
        return Assignment(point.entry, state, self._run_number, point.replay, awaits_samples)

    def _send_assignment(self, member: Member) -> None:
        if point := self._resume_point:
            member.channel.send_unnumbered(self.create_assignment(point, member.worker))

    def _send_assignments(self) -> None:
        for member in self._membership.members.values():
            self._send_assignment(member)

    def _finish_reading(self, future: Future[ResumePoint]) -> None:
        if future.exception() or not self._settings.saves_checkpoints:
            self._finish_start(future)
        else:
            self._resume_point = future.result()
            self._append_start_record()  # Before the workers' first reads load the store.
            self._send_assignments()

    def _append_start_record(self) -> None:
        membership, point = self._membership, self._resume_point
        is_ready = membership.is_complete and not (membership.is_fixed or self._blocker)
        if self._run_log and point and is_ready:
            membership.is_fixed = True
            self._submit_task(partial(self._run_log.start_run, point), self._finish_start)

    def _finish_start(self, future: Future[ResumePoint]) -> None:
        if error := future.exception():
            self._abort_run(error)
        else:
            self._start_run(future.result())

    def _start_run(self, point: ResumePoint) -> None:
        self._membership.is_fixed = True
        self._resume_point = point
        run_log = self._run_log if self._settings.saves_checkpoints else None
        self._run_number = run_log.run_number if run_log else 0
        self._handle_start(point)
        self._send_assignments()
