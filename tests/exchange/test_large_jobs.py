"""A job with more workers than its default splits, on real sequencers and the real planner."""

import numpy as np

from exactstream.assignment.records import ITEM_RECORD
from exactstream.exchange.messages import ItemReport, StepReport
from exactstream.exchange.planner import ExchangePlanner
from exactstream.order.buffers import QueueUpdate
from exactstream.order.defaults import choose_split_count
from exactstream.order.resume import create_initial_state
from exactstream.order.sequencer import Sequencer
from exactstream.order.settings import JobSettings, SourceSettings

WORLD_SIZE, ROW_COUNT = 8192, 2_400_000_000


def test_each_of_8192_ranks_gets_a_row_under_the_default_settings():
    sizes = {"block_count": 40 * 10**12 >> 18, "decoded_byte_count": 40 * 10**12}
    source = SourceSettings("default", "", ROW_COUNT, has_shuffled_copy=True, **sizes)
    split_count = choose_split_count(WORLD_SIZE, [source])
    assert split_count < WORLD_SIZE
    state = create_initial_state(settings := JobSettings((source,), WORLD_SIZE, split_count))
    plans = {}
    planner = ExchangePlanner(None, split_count, WORLD_SIZE, 1, plans.__setitem__)
    for rank in range(WORLD_SIZE):
        split_ids, owned = range(rank, split_count, WORLD_SIZE), state.select_rank(rank, WORLD_SIZE)
        sequencer = Sequencer(settings, owned, split_ids, lambda _: None, WORLD_SIZE)
        if (demands := sequencer.get_demands(WORLD_SIZE)).any():
            queue_ids, counts, row_ids = sequencer.list_next_positions(demands)
            sequencer.buffer.add_rows(
                QueueUpdate(queue_ids, counts, row_ids, row_ids.astype(object), {})
            )
        sequencer.advance_rounds(WORLD_SIZE)
        (step,) = sequencer.builder.steps
        assert not step.is_even  # It therefore goes through the exchange.
        records = np.zeros(len(step.rows), ITEM_RECORD)
        records["slot"] = np.frombuffer(step.slots, np.int64)
        planner.handle_message(rank, ItemReport(("", rank), [StepReport(0, records.tobytes())]))
    items = [np.frombuffer(plans[rank].plans[0].items, "<i8") for rank in range(WORLD_SIZE)]
    assert sorted(slot for _owner, slot, *_ in items) == list(range(WORLD_SIZE))
    assert {len(fields) for fields in items} == {4}
