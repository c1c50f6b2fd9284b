"""A member's plans, from the request for them to their fetched items."""

import math
from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial
from typing import Protocol

from exactstream.elastic.messages import (
    Consumption,
    MemberPlan,
    MemberPlans,
    PlanAck,
    PlanPreview,
    PlanRequest,
    Position,
)
from exactstream.exchange.fetcher import MissingItemsError
from exactstream.exchange.items import ReceivedItems
from exactstream.exchange.messages import PeerAddress, RelayedReply, RelayedRequest

_AHEAD_SECONDS = 4.0
_MIN_DEPTH, _MAX_DEPTH = 2, 256  # In steps.
REFILL_DIVISOR = 3  # A request follows once this part of the depth has been consumed.
_POSITION_SECONDS = 0.1  # The shortest interval of the reports that only have the position.
_SMOOTHING = 1 / 8  # The weight of the newest value in a moving average.


class Fetcher(Protocol):
    def start_fetch(
        self,
        plan: MemberPlan,
        addresses: Mapping[int, PeerAddress],
        finish: Callable[[ReceivedItems | Exception], None],
        is_preview: bool = False,
    ) -> Callable[[], object]:
        """Return a function that cancels the fetch. `finish` is called later, and at most once.

        With `is_preview`, the fetch fails rather than use a coordinator or the transform.
        """

    def handle_relay(self, message: RelayedRequest | RelayedReply) -> None: ...


class StepListener(Protocol):
    def add_step(self, plan: MemberPlan, items: ReceivedItems) -> None:
        """Steps arrive in order."""

    def end_steps(self, result: Position | Exception) -> None:
        """What follows the added steps: the end of the data, or an error."""


class FetchDepth:
    """Estimates how many steps to fetch ahead. The estimates outlast a group.

    `max_bytes` and `prefetch_rows` bound the batches that the consumer has not taken, but it always
    has two.
    """

    def __init__(self, max_bytes: float, prefetch_rows: int | None = None) -> None:
        self._max_bytes = max_bytes
        self._max_item_count = math.inf if prefetch_rows is None else prefetch_rows
        self._step_seconds = self._step_bytes = self._step_item_count = 0.0

    def record_step_seconds(self, seconds: float) -> None:
        seconds = min(seconds, _AHEAD_SECONDS)
        self._step_seconds += (seconds - self._step_seconds) * (
            _SMOOTHING if self._step_seconds else 1
        )

    def record_items(self, items: ReceivedItems) -> None:
        self._step_bytes = max(items.byte_count, self._step_bytes * (1 - _SMOOTHING))
        self._step_item_count = max(len(items.values), self._step_item_count * (1 - _SMOOTHING))

    def choose_depth(self, taken_count: int) -> int:
        """The depth grows with a group's steps, so that early plans do not delay the first ones."""
        depth = min(
            _MAX_DEPTH,
            _MIN_DEPTH + 2 * taken_count,
            _AHEAD_SECONDS / self._step_seconds if self._step_seconds else math.inf,
            self._max_bytes / self._step_bytes if self._step_bytes else math.inf,
            self._max_item_count / self._step_item_count if self._step_item_count else math.inf,
        )
        return max(_MIN_DEPTH, int(depth))


@dataclass(eq=False)
class _Fetch:
    plan: MemberPlan
    is_repeated: bool
    cancel: Callable[[], object] = lambda: None
    result: ReceivedItems | Exception | None = None
    needs_plan: bool = False


class PreviewFetch:
    """The fetch of a `PlanPreview`. The `PlanQueue` that takes it over replaces `finish`."""

    def __init__(self, message: PlanPreview, coordinator_id: str, fetcher: Fetcher) -> None:
        self.plan, self.coordinator_id = message.plan, coordinator_id
        self.result: ReceivedItems | Exception | None = None
        self.finish: Callable[[ReceivedItems | Exception], None] = self._keep_result
        self.cancel = fetcher.start_fetch(
            message.plan, message.addresses, lambda result: self.finish(result), is_preview=True
        )

    def _keep_result(self, result: ReceivedItems | Exception) -> None:
        self.result = result


class PlanQueue:
    """Asks for a group's plans ahead of the consumer, and passes on their items in order.

    Attributes:
        position: That of the consumer.
        fetched_step: The first step whose items the member lacks.
        reports_each_step: Set on one member, so that a lost split restarts at the present step.
        has_ended: Whether the listener has had `end_steps`, or the queue is closed.
    """

    def __init__(
        self,
        position: Position,
        depth: FetchDepth,
        fetcher: Fetcher,
        listener: StepListener,
        send_request: Callable[[Consumption | PlanRequest | PlanAck], None],
    ) -> None:
        self.position = position
        self.fetched_step = self._planned_step = position.step
        self.has_ended = self.reports_each_step = False
        self._depth = depth
        self._fetcher = fetcher
        self._listener = listener
        self._send_request = send_request
        self._fetches: dict[int, _Fetch] = {}  # By ascending step.
        self._untaken_steps: deque[int] = deque()  # Planned, and perhaps fetched.
        self._start_step = position.step
        self._consumption = Consumption(position.step, position.step + 1)
        self._end: Position | None = None
        self._ack_steps: set[int] = set()
        self._taken_count = 0
        self._take_time: float | None = None
        self._report_time = -math.inf

    def add_plans(self, message: MemberPlans, preview: PreviewFetch | None = None) -> None:
        if self.has_ended:
            return
        for plan in message.plans:
            if previous := self._fetches.get(plan.step):
                if previous.result is not None:
                    continue
                previous.cancel()
            elif plan.step >= self._planned_step:
                self._planned_step = plan.next_step
                self._untaken_steps.append(plan.step)
            else:
                continue
            self._fetches[plan.step] = fetch = _Fetch(plan, previous is not None)
            if preview and preview.plan == plan and not isinstance(preview.result, Exception):
                preview.finish = partial(self._finish_preview, fetch, message.addresses)
                fetch.result, fetch.cancel, preview = preview.result, preview.cancel, None
            else:
                self._start_fetch(fetch, message.addresses)
        if preview:
            preview.cancel()
        self._end = message.end or self._end
        self._pass_steps()

    def add_ack_request(self, stop_step: int) -> None:
        self._ack_steps.add(stop_step)
        self._send_acks()

    def record_consumption(self, position: Position, now: float) -> None:
        """The consumer has taken the steps before `position`."""
        if position.step <= self.position.step:
            return
        self.position = position
        while self._untaken_steps and self._untaken_steps[0] < position.step:
            self._untaken_steps.popleft()
            self._taken_count += 1
        if self._take_time is not None:
            self._depth.record_step_seconds(now - self._take_time)
        self._take_time = now
        self._request_plans()
        is_due = self.reports_each_step and now >= self._report_time + _POSITION_SECONDS
        if is_due and self._consumption.step < position.step:
            self._report_time = now
            self._send_request(Consumption(position.step, position.step))

    def repeat_requests(self) -> None:
        """The coordinator may lack the messages that were sent on an earlier connection."""
        self._consumption = Consumption(self.position.step, self._consumption.stop_step)
        self._send_request(self._consumption)

    def check_timers(self) -> None:
        for step, fetch in self._fetches.items():
            if fetch.needs_plan:
                fetch.needs_plan = False
                self._send_request(PlanRequest(step))

    def close(self) -> None:
        self.has_ended = True
        while self._fetches:
            self._fetches.popitem()[1].cancel()

    def _start_fetch(self, fetch: _Fetch, addresses: Mapping[int, PeerAddress]) -> None:
        finish = partial(self._finish_fetch, fetch)
        fetch.cancel = self._fetcher.start_fetch(fetch.plan, addresses, finish)

    def _finish_preview(
        self, fetch: _Fetch, addresses: Mapping[int, PeerAddress], result: ReceivedItems | Exception
    ) -> None:
        if not isinstance(result, Exception):
            self._finish_fetch(fetch, result)
        elif self._fetches.get(fetch.plan.step) is fetch:
            self._start_fetch(fetch, addresses)

    def _finish_fetch(self, fetch: _Fetch, result: ReceivedItems | Exception) -> None:
        if self._fetches.get(fetch.plan.step) is not fetch:
            return
        if not isinstance(result, MissingItemsError):
            fetch.result = result
            self._pass_steps()
        elif fetch.is_repeated:  # The coordinator has yet to notice the owner's loss.
            fetch.needs_plan = True
        else:
            self._send_request(PlanRequest(fetch.plan.step))

    def _pass_steps(self) -> None:
        while (fetch := next(iter(self._fetches.values()), None)) and fetch.result is not None:
            if isinstance(fetch.result, Exception):
                self.close()
                self._listener.end_steps(fetch.result)
                return
            del self._fetches[fetch.plan.step]
            self.fetched_step = fetch.plan.next_step
            self._depth.record_items(fetch.result)
            self._listener.add_step(fetch.plan, fetch.result)
        if self._end and not self._fetches:
            self.has_ended = True
            self._listener.end_steps(self._end)
        self._send_acks()
        self._request_plans()

    def _send_acks(self) -> None:
        for stop_step in sorted(self._ack_steps):
            if self.has_ended or stop_step <= self.fetched_step:
                self._ack_steps.remove(stop_step)
                self._send_request(PlanAck(stop_step))

    def _request_plans(self) -> None:
        if self.fetched_step == self._start_step:  # The first plan comes without a request.
            return
        depth, previous = self._depth.choose_depth(self._taken_count), self._consumption
        stop_step = max(previous.stop_step, self._planned_step + depth - len(self._untaken_steps))
        new_step_count = stop_step - previous.stop_step if not self._end else 0
        taken_count = self.position.step - previous.step
        is_drained = taken_count and not self._untaken_steps  # An owner's error is then raised.
        if is_drained or max(new_step_count, taken_count) >= -(-depth // REFILL_DIVISOR):
            self._consumption = Consumption(self.position.step, stop_step)
            self._send_request(self._consumption)
