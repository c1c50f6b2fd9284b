"""A pipeline whose pool is full is woken by each finished call, but takes no task."""

from exactstream import Loader
from exactstream.pipeline.scheduler import PrefetchScheduler
from tests.support.loader_jobs import create_corpus


def test_demand_stays_bounded_while_no_task_is_taken(tmp_path):
    with Loader(create_corpus(tmp_path, 5000), global_batch_size=8, prefetch_rows=4000) as loader:
        scheduler = PrefetchScheduler(
            loader._resources.pipeline, loader._run._start_state, lambda _: None
        )
        scheduler.demand_steps(400)
        stop_slots = []
        for _ in range(20):
            scheduler.advance_rounds(0, 0, 0.0)
            stop_slots.append(scheduler._stop_slot)
    assert stop_slots[0] == stop_slots[-1] > 0
