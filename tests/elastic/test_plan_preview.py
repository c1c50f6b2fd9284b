"""A member delivers the items of a preview only for an equal first plan."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from exactstream.elastic.member.plans import FetchDepth, PlanQueue, PreviewFetch
from exactstream.elastic.messages import MemberPlan, MemberPlans, PlanPreview, Position
from exactstream.exchange.fetcher import MissingItemsError

PLAN = MemberPlan(0, 0, 1, False, 1, 1, None, b"items")
PREVIEW_ITEMS, PLAN_ITEMS = (SimpleNamespace(byte_count=n, values=[]) for n in (1, 2))


@pytest.mark.parametrize("is_early", [False, True])
@pytest.mark.parametrize(
    ("preview_plan", "result", "expected_items"),
    [
        (PLAN, PREVIEW_ITEMS, PREVIEW_ITEMS),
        (PLAN, MissingItemsError("no direct connection"), PLAN_ITEMS),
        (replace(PLAN, items=b"other owners"), PREVIEW_ITEMS, PLAN_ITEMS),
    ],
)
def test_first_step_is_fetched_again_unless_its_preview_succeeds(
    preview_plan, result, expected_items, is_early
):
    callbacks, delivered = {}, []

    def start_fetch(plan, addresses, finish, is_preview=False):
        callbacks[is_preview] = finish
        return lambda: callbacks.pop(is_preview, None)

    fetcher = SimpleNamespace(start_fetch=start_fetch)
    listener = SimpleNamespace(add_step=lambda _, items: delivered.append(items))
    preview = PreviewFetch(PlanPreview(1, preview_plan, {}), "leader", fetcher)
    queue = PlanQueue(Position("lineage", 0, 0), FetchDepth(100), fetcher, listener, lambda _: None)
    if is_early:
        callbacks.pop(True)(result)
    assert not delivered
    queue.add_plans(MemberPlans([PLAN], {}), preview)
    if finish := callbacks.pop(True, None):
        finish(result)
    if finish := callbacks.pop(False, None):
        assert expected_items is PLAN_ITEMS
        finish(PLAN_ITEMS)
    assert delivered == [expected_items]
