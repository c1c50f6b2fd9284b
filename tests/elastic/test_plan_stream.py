"""Which plans a group's members get again after an owner's loss."""

from types import SimpleNamespace

import pytest

from exactstream.elastic.coordinator.plan_stream import PlanStream
from exactstream.elastic.messages import Consumption, Position, Window
from exactstream.step_log.positions import StepExtent

BATCH_SIZE = 4


class Group:
    """The production, cutter and planner of a stream with one member, and an endless log."""

    is_finished = False

    def __init__(self):
        self.log = SimpleNamespace(start_item=0)
        self.window = Window(0, 0, 0)
        self.position = Position("lineage", 0, 0)
        self.sent_steps = []
        self._owned_item = 0
        job = SimpleNamespace(get_batch_size=lambda _: BATCH_SIZE)
        self.stream = PlanStream(
            job, self, self, self, 1, {0: 0}, lambda _, sent: self.sent_steps.extend(sent.plans)
        )

    def set_window(self, window, position):
        self.window, self._owned_item = window, position.item_number

    def count_awaited_items(self):
        return BATCH_SIZE

    def find_step(self):
        step, start = self.position.step, self.position.item_number
        following = Position("lineage", step + 1, start + BATCH_SIZE)
        return StepExtent(step, 0, start, following.item_number, False, range(0), following)

    def plan_step(self, extent):
        assert extent.start_item >= self._owned_item, "a lost owner's earlier items are not dealt"
        return SimpleNamespace(
            extent=extent, list_owner_ids=lambda _: [], create_plan=lambda _: extent.step
        )

    def consume_steps(self, stop_step):
        self.stream.add_consumption(0, Consumption(stop_step, 8))
        self.stream.update_window()
        self.sent_steps.clear()
        while self.stream.advance():
            pass


@pytest.mark.parametrize("stop_step", range(1, 8))
def test_repeated_plans_omit_steps_that_were_consumed_since_the_loss(stop_step):
    group = Group()
    group.consume_steps(0)
    assert group.sent_steps == list(range(8))
    group.stream.repeat_unconsumed_plans()
    group.consume_steps(stop_step)
    assert group.sent_steps == list(range(stop_step - 1, 8))
