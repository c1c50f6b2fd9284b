"""When a group's members get their plans, and what the owners are asked for after a loss."""

from types import SimpleNamespace

import pytest

from exactstream.elastic.coordinator.plan_stream import PlanStream
from exactstream.elastic.messages import Consumption, Position, Window
from exactstream.step_log.positions import StepExtent

BATCH_SIZE = 4


class Group:
    """The production, cutter and planner of a stream with an endless log."""

    is_finished = False

    def __init__(self, member_count=1):
        self.log = SimpleNamespace(start_item=0)
        self.window = Window(0, 0, 0)
        self.position = Position("lineage", 0, 0)
        self.sent_steps = []
        self.owned_item = 0
        job = SimpleNamespace(get_batch_size=lambda _: BATCH_SIZE)
        steps = dict.fromkeys(range(member_count), 0)
        self.stream = PlanStream(job, self, self, self, member_count, steps, self._record_plans)

    def _record_plans(self, member, message):
        self.sent_steps += [] if member else message.plans

    def set_window(self, window, position):
        self.window, self.owned_item = window, position.item_number

    def count_awaited_items(self):
        return BATCH_SIZE

    def find_step(self):
        step, start = self.position.step, self.position.item_number
        following = Position("lineage", step + 1, start + BATCH_SIZE)
        return StepExtent(step, 0, start, following.item_number, False, range(0), following)

    def plan_step(self, extent):
        assert extent.start_item >= self.owned_item, "a lost owner's earlier items are not dealt"
        return SimpleNamespace(
            extent=extent, list_owner_ids=lambda _: [], create_plan=lambda _: extent.step
        )

    def consume_steps(self, stop_step):
        self.stream.add_consumption(0, Consumption(stop_step, 8))
        self.stream.update_window()
        self.advance_stream(0)

    def advance_stream(self, now):
        """Return the steps that are sent to member 0."""
        self.sent_steps.clear()
        while self.stream.advance(now):
            pass
        return self.sent_steps


@pytest.mark.parametrize("stop_step", range(1, 8))
def test_repeated_plans_omit_steps_that_were_consumed_since_the_loss(stop_step):
    group = Group()
    group.consume_steps(0)
    assert group.sent_steps == list(range(8))
    group.stream.repeat_unconsumed_plans()
    group.consume_steps(stop_step)
    assert group.sent_steps == list(range(stop_step - 1, 8))


@pytest.mark.parametrize("has_fetched", [False, True])
def test_later_plans_wait_for_the_last_first_batch_or_a_timeout(has_fetched):
    group = Group(2)
    group.consume_steps(0)
    assert group.sent_steps == [0]
    if has_fetched:
        group.stream.add_consumption(1, Consumption(0, 2))
    assert group.advance_stream(0 if has_fetched else 1) == list(range(1, 8))


def test_lost_splits_restart_at_the_last_taken_step_unless_a_member_lacks_an_earlier_one():
    group = Group(2)
    group.stream.add_consumption(1, Consumption(0, 8))
    group.consume_steps(0)
    group.stream.add_consumption(1, Consumption(4, 4))
    group.stream.suspend_offers(0)
    assert (group.owned_item, group.window.offer_stop_item) == (3 * BATCH_SIZE, 5 * BATCH_SIZE)
    group.stream.request_step(0, 1)
    assert (group.advance_stream(0), group.owned_item) == ([1], BATCH_SIZE)
    group.advance_stream(3)
    assert group.window.offer_stop_item > 8 * BATCH_SIZE


def test_repeated_plan_that_lacks_an_offer_names_its_items():
    """The failure of their owner then ends the launch, although planned steps are unconsumed."""
    group = Group()
    group.consume_steps(0)
    assert group.stream.find_awaited_item() is None
    group.plan_step = lambda _: None
    group.stream.request_step(0, 2)
    group.advance_stream(0)
    assert group.stream.find_awaited_item() == 3 * BATCH_SIZE
