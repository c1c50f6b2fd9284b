"""Sends a group's plans, and moves the owners' window as the members consume them."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable

from exactstream.elastic.coordinator.plans import PlannedStep, StepPlanner
from exactstream.elastic.coordinator.production import LogProducer
from exactstream.elastic.coordinator.steps import StepCutter, StepExtent
from exactstream.elastic.member.plans import REFILL_DIVISOR
from exactstream.elastic.messages import Consumption, MemberPlans, Position, Window
from exactstream.order.settings import JobSettings

_MAX_STEPS_PER_MESSAGE = 16
_KEPT_STEP_COUNT = 2  # Consumed steps stay with their owners for a join that repeats them.
_FIRST_STEP_SECONDS = 0.5  # How long later plans wait for a member that lacks its first items.
_SUSPENSION_SECONDS = 2.0  # How long the offers stay short after a member's disconnect.


class PlanStream:
    """Members are identified by `replica_index * world_size + rank`.

    Attributes:
        consumed_steps: The last `Consumption.step` of each member that is still in the group.
        is_blocked: Whether a member has asked for a step that cannot be planned yet.
    """

    def __init__(
        self,
        job: JobSettings,
        production: LogProducer,
        cutter: StepCutter,
        planner: StepPlanner,
        world_size: int,
        consumed_steps: dict[int, int],
        send_plans: Callable[[int, MemberPlans], None],
    ) -> None:
        self.consumed_steps = consumed_steps
        self.is_blocked = False
        self._job = job
        self._production = production
        self._cutter = cutter
        self._planner = planner
        self._world_size = world_size
        self._send_plans = send_plans
        self._consumed_step = max(consumed_steps.values(), default=0)  # By the fastest member.
        self._stop_step = self._consumed_step + 1
        self._first_position = self._delivered_position = cutter.position
        self._extents: dict[int, tuple[StepExtent, Position]] = {}  # With the position before each.
        self._unsent: list[PlannedStep] = []
        self._planned_count = 0
        self._requests: defaultdict[int, set[int]] = defaultdict(set)  # Members by step.
        self._repeating_members: set[int] = set()  # They get their plans only in `_requests`.
        self._demanded_step = self._stop_step
        self._starting_members = set(consumed_steps)  # They have yet to fetch the first step.
        self._first_plan_time = math.inf
        self._suspension: tuple[int, float] | None = None  # It ends at this step or time.
        self._needed_step = 0  # The items of earlier steps may have no owner.
        self._has_sent_end = False
        self._is_window_due = True

    @property
    def end_step(self) -> int | None:
        return self._delivered_position.step if self._has_sent_end else None

    @property
    def is_drained(self) -> bool:
        """Whether a consumer has taken all planned steps."""
        return self._consumed_step >= self._delivered_position.step

    def find_awaited_item(self) -> int | None:
        """Return the end of the items that block a consumer, unless earlier steps come first."""
        if self.is_blocked and self._requests:
            return self._extents[min(self._requests)][0].next_position.item_number
        if self.is_blocked and self.is_drained:
            return self._cutter.position.item_number + self._cutter.count_awaited_items()
        return None

    def add_consumption(self, member: int, consumption: Consumption) -> None:
        if member not in self.consumed_steps:  # It is closing, and has missed plans since.
            return
        self.consumed_steps[member] = consumption.step
        self._starting_members.discard(member)
        if consumption.step > self._consumed_step:
            self._consumed_step = consumption.step
            self._is_window_due |= self.is_drained
        # Members ask at different steps, and each new `_stop_step` costs a write to all of them.
        depth = consumption.stop_step - consumption.step
        if consumption.stop_step - self._demanded_step >= max(1, depth // REFILL_DIVISOR):
            self._demanded_step = consumption.stop_step

    def suspend_offers(self, now: float) -> None:
        """A member is lost, so a join is likely. Its successors read only that step's rows.

        The reads for all planned steps would delay them, and the next start record.
        """
        if not self._suspension:
            self._suspension = (self._consumed_step + 2, now + _SUSPENSION_SECONDS)
            self.update_window()

    def resume_offers(self) -> None:
        self._suspension, self._is_window_due = None, True

    def request_step(self, member: int, step: int) -> None:
        if step in self._extents:
            self._requests[step].add(member)

    def repeat_unconsumed_plans(self) -> None:
        """An owner is lost, and a fetch from it may hang."""
        for member, consumed_step in self.consumed_steps.items():
            for step in self._extents:
                if step >= consumed_step:
                    self._requests[step].add(member)

    def repeat_plans(self, member: int, first_step: int) -> None:
        """Send a member that has reconnected what it may have missed."""
        for step in self._extents:
            if step >= first_step:
                self._requests[step].add(member)
                self._repeating_members.add(member)
        if self._has_sent_end and member not in self._repeating_members:
            self._send_steps([], [member])

    def advance(self, now: float) -> bool:
        """Plan at most one step, so that no join waits behind many. Return whether it did."""
        self._check_timers(now)
        cutter, start = self._cutter, self._cutter.position
        extent = cutter.find_step()
        self._is_window_due |= min(self._requests, default=math.inf) < self._needed_step
        if self._is_window_due or cutter.position != start:
            self.update_window()
        self.is_blocked = False
        if self._requests:
            self._flush_steps()
            return self._answer_requests(min(self._requests))
        self._repeating_members.clear()
        # The step after skipped ones counts as the first of those.
        is_due = self._delivered_position.step < self._stop_step or not self._planned_count
        planned = None
        if extent and is_due:
            planned = self._planner.plan_step(extent)
        if extent and planned:
            self._extents[extent.step] = extent, cutter.position
            cutter.position = self._delivered_position = extent.next_position
            self._unsent.append(planned)
            self._planned_count += 1
            cutter.find_step()  # The end of the job goes with the last plan.
        sent_count = self._planned_count - len(self._unsent)
        is_full = len(self._unsent) >= min(max(1, sent_count), _MAX_STEPS_PER_MESSAGE)
        if not planned or is_full or cutter.is_finished:
            self._flush_steps()
        self.is_blocked = is_due and not planned and not cutter.is_finished
        awaited_item = cutter.position.item_number + cutter.count_awaited_items()
        if self.is_blocked and awaited_item > self._production.window.offer_stop_item:
            self.update_window()
        return bool(planned)

    def update_window(self) -> None:
        self._is_window_due = False
        cutter, log = self._cutter, self._production.log
        slowest_step = min(self.consumed_steps.values(), default=0)
        unsent_step = self._unsent[0].extent.step if self._unsent else self._stop_step
        released = self._find_position(min(slowest_step - _KEPT_STEP_COUNT, unsent_step))
        for step in [step for step in self._extents if step < released.step]:
            del self._extents[step]
        for step in [s for s in self._requests if s < max(slowest_step - 1, released.step)]:
            del self._requests[step]
        # A slower member has its items, or requests them. The last taken step may be aborted.
        needed = self._find_position(min(self._consumed_step - 1, unsent_step, *self._requests))
        self._needed_step = needed.step
        batch_size = self._job.get_batch_size(cutter.position.step)
        # The offers for the next plans are requested together with these, except at the start.
        lead_count = min(self._stop_step - self._consumed_step, self._planned_count) // 2
        demanded_count = (self._stop_step + lead_count + 1 - cutter.position.step) * batch_size
        offer_stop_item = cutter.position.item_number + max(
            demanded_count, cutter.count_awaited_items()
        )
        if self._suspension:
            offer_stop_item = self._find_position(self._consumed_step + 1).item_number
        released_item, previous = released.item_number, self._production.window
        if released is self._first_position:  # The next group may start just before this one.
            released_item = max(released_item - _KEPT_STEP_COUNT * batch_size, log.start_item)
            released_item = min(max(released_item, previous.released_item), released.item_number)
        consumed_item = self._find_position(self._consumed_step).item_number
        window = Window(released_item, consumed_item, offer_stop_item, cutter.count_awaited_items())
        self._production.set_window(window, needed)

    def _check_timers(self, now: float) -> None:
        """The fetches and offers of later steps would delay the last members' first batches."""
        if self._planned_count:
            self._first_plan_time = min(self._first_plan_time, now)
        if not self._starting_members or now >= self._first_plan_time + _FIRST_STEP_SECONDS:
            self._stop_step = self._demanded_step
        if self._suspension and (
            self._consumed_step >= self._suspension[0]
            or now >= self._suspension[1]
            or self.is_drained
        ):
            self.resume_offers()

    def _find_position(self, step: int) -> Position:
        """Return the position before the first planned step from `step` on."""
        if not self._planned_count:
            self._first_position = self._cutter.position
            return self._first_position
        for planned_step, (extent, position) in self._extents.items():
            if planned_step >= step:
                if extent.start_item == self._first_position.item_number:
                    return self._first_position
                return position
        return self._delivered_position

    def _answer_requests(self, step: int) -> bool:
        if not (planned := self._planner.plan_step(self._extents[step][0])):
            self.is_blocked = True
            return False
        self._send_steps([planned], self._requests.pop(step))
        return True

    def _flush_steps(self) -> None:
        is_end_due = self._cutter.is_finished and not self._has_sent_end
        if self._unsent or is_end_due:
            self._has_sent_end |= is_end_due
            members = [m for m in self.consumed_steps if m not in self._repeating_members]
            self._send_steps(self._unsent, members)
            self._unsent = []
            self.update_window()

    def _send_steps(self, steps: list[PlannedStep], members: Iterable[int]) -> None:
        has_last = not steps or steps[-1].extent.next_position == self._delivered_position
        end = self._cutter.position if self._has_sent_end and has_last else None
        for member in members:
            rank, addresses = member % self._world_size, {}
            for step in steps:
                for worker_id in step.list_owner_ids(rank):
                    addresses[worker_id] = self._production.addresses[worker_id]
            plans = [step.create_plan(rank) for step in steps]
            self._send_plans(member, MemberPlans(plans, addresses, end))
