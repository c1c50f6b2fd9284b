"""Passes a checkpoint location's weight requests to a planner, and stores the answers."""

import logging
import math
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial

from exactstream.checkpoint.resume.resumption import ResumePoint
from exactstream.checkpoint.weight_requests import (
    POLL_SECONDS,
    WeightAnswer,
    WeightRequest,
    find_weight_request,
    write_weight_answer,
)
from exactstream.coordination.coordinator.log_writer import SubmitTask
from exactstream.order.live_weights import WeightQueue, describe_weight_arguments
from exactstream.order.schedule_base import compute_shares
from exactstream.order.settings import JobSettings
from exactstream.order.state import Phase
from exactstream.storage import Store

_UNKNOWN_REASON = "an earlier coordinator found its step planned, or its weights invalid"

logger = logging.getLogger(__name__)


def create_weight_queue(point: ResumePoint) -> WeightQueue:
    """Return the recorded changes that a run from `point` repeats."""
    if point.replay:
        return WeightQueue(list(point.replay.weight_changes))
    changes = [r.change for r in point.weight_requests if r.answer]
    # A run can consume the steps of a skip, which therefore must keep their rows.
    skips = point.entry.skips if point.entry and not point.state.phase.schedule_origin else ()
    return WeightQueue(changes, min_step=max((skip.stop for skip in skips), default=0))


class WeightChanger:
    """Takes the next request only once the previous one has an answer.

    A phase therefore has the step of the only applied request that can lack one.
    """

    def __init__(
        self,
        store: Store,
        job: JobSettings,
        point: ResumePoint,
        queue: WeightQueue,
        submit_task: SubmitTask,
        handle_result: Callable[[], None] = lambda: None,
    ) -> None:
        """`handle_result` is called after a task has changed `queue`."""
        self._handle_result = handle_result
        self._store = store
        self._job = job
        self._queue = queue
        self._submit_task = submit_task
        number, requests = point.state.phase.live_weights.number, point.weight_requests
        self._number = max([number, *(r.change.number for r in requests if r.answer)]) + 1
        self._request: WeightRequest | None = None  # That with `_number`, until it has an answer.
        self._poll_time = -math.inf
        if request := next((r for r in requests if not r.answer), None):
            self._add_request(request)

    def advance(self, now: float, run_number: int, lineage_id: str, phase: Phase) -> None:
        """`phase` is the last one that no other coordinator can replace."""
        queue, number, live = self._queue, self._number, phase.live_weights
        queue.changes = [change for change in queue.changes if change.number > live.number]
        if live.number > number:  # An earlier coordinator has answered it.
            self._select_request(live.number, None)
        if now < self._poll_time:
            return
        if not self._request:
            self._poll_time = math.inf
            task = partial(find_weight_request, self._store, self._number)
            self._submit_task(task, partial(self._finish_poll, self._number, now))
            return
        refusal = None
        if live.number == number:
            refusal = None if live.step else queue.reasons.get(number, _UNKNOWN_REASON)
        elif phase.order_version < 3:
            refusal = "the job has order version 1 or 2. Pass the new weights at a resume"
        elif not compute_shares(phase.sources):
            refusal = "the job has already planned its last step"
        else:
            return
        keys = describe_weight_arguments(self._job)
        answer = WeightAnswer(run_number, live.step, keys, refusal, lineage_id)
        self._poll_time = math.inf
        write = partial(write_weight_answer, self._store, number, answer)
        self._submit_task(write, partial(self._finish_answer, self._request, answer, now))

    def _select_request(self, number: int, request: WeightRequest | None) -> None:
        self._number, self._request = number, request
        self._queue.unanswered_number = number if request else None

    def _add_request(self, request: WeightRequest) -> None:
        number = request.change.number + bool(request.answer)
        self._select_request(number, None if request.answer else request)
        self._queue.changes.append(request.change)

    def _finish_poll(self, number: int, now: float, future: Future[WeightRequest | None]) -> None:
        self._poll_time = now + POLL_SECONDS
        if error := future.exception():
            logger.warning("Weight change %d could not be read: %s", number, error)
        elif (request := future.result()) and number == self._number:
            self._add_request(request)
            self._poll_time = now
            self._handle_result()

    def _finish_answer(
        self, request: WeightRequest, answer: WeightAnswer, now: float, future: Future[None]
    ) -> None:
        change, self._poll_time = request.change, now
        if error := future.exception():
            self._poll_time = now + POLL_SECONDS
            logger.warning("Weight change %d could not be recorded: %s", change.number, error)
        elif request is self._request:
            self._select_request(change.number + 1, None)
            outcome = answer.refusal or f"it applies from step {answer.step} on"
            logger.info("Weight change %d to %s: %s", change.number, change.weights, outcome)
            self._handle_result()
