"""Runs the real `PrefetchScheduler` of each new ownership against a store with limits.

    python -m tests.simulation.ownership_load SPLIT_COUNT PIPELINE_COUNT [--ahead] [--packed]

The other ownerships are far ahead, and are left out. See `read_load` for the corpus and the store.
"""

import argparse

from msgspec.structs import replace

from exactstream.order.events import Confirmation, Progress
from exactstream.order.resume import create_initial_state
from exactstream.pipeline.scheduler import PrefetchScheduler
from exactstream.pipeline.settings import OwnerWindow, PipelineSettings, create_owner_settings
from tests.simulation.read_load import STEP_SECONDS, SimulatedJob, SimulatedRank

_OFFERED_STEP_COUNT = 4
_LOGGED_STEP_COUNT = 150  # The log's lead when the ownerships start.


class SimulatedOwnership(SimulatedRank):
    def create_scheduler(self, split_ids, state):
        job = self._job
        indexes = {source.name: job.source for source in job.settings.sources}
        settings = PipelineSettings(job.settings, 0, 1, indexes, None, job.options, True)
        settings = create_owner_settings(settings, split_ids, job.start_item, job.starting_count)
        return PrefetchScheduler(settings, state, lambda event: job.record_event(self, event))

    def advance_rounds(self, now):
        batch_size = self._job.settings.global_batch_size
        item = self._job.step_count * batch_size
        window = OwnerWindow(0, item, item + _OFFERED_STEP_COUNT * batch_size)
        self.scheduler.follow_window(window, now)

    def has_next_step(self):
        return self.get_built_item() > self._job.step_count * self._job.settings.global_batch_size

    def remove_step(self):
        self.scheduler.sequencer.builder.steps.clear()

    def get_built_item(self):
        return self.scheduler.sequencer.builder.boundary.item_number


class MovedSplits(SimulatedJob):
    """The splits start at the consumers' position, as after a loss, or else at the log's head.

    `leads` has the seconds for which the log would last, at each step.
    """

    def __init__(self, split_count, pipeline_count, *, ahead, packed, is_count_known=True):
        super().__init__(0, is_resume=False, is_packed=packed)
        if packed:
            web, weights = self.settings.sources[0], enumerate([60, 20, 10, 5, 3, 2])
            sources = tuple(replace(web, name=f"web {i}", weight=weight) for i, weight in weights)
            self.settings = replace(self.settings, sources=sources, is_mixture=True)
        self.start_item = ahead * _LOGGED_STEP_COUNT * self.settings.global_batch_size
        self.starting_count = split_count * is_count_known
        self.leads, self._rounds, self._confirmed_round = [], {}, 0
        state = create_initial_state(self.settings)
        if not (ahead or packed):
            state = replace(state, resume_blocks={"web": self._list_first_blocks(state)})
        for index in range(pipeline_count):
            split_ids = range(index, split_count, pipeline_count)
            self.ranks.append(SimulatedOwnership(self, split_ids, state.select_splits(split_ids)))

    def record_event(self, ownership, event):
        if isinstance(event, Progress):
            self._rounds[ownership] = event.ready_round
            self.clock.call_later(0.002, self._confirm_rounds)

    def _confirm_rounds(self):
        ready_round = min(self._rounds.values()) * (len(self._rounds) == len(self.ranks))
        if ready_round > self._confirmed_round:
            self._confirmed_round = ready_round
            for ownership in self.ranks:
                self.clock.call_later(0, ownership.handle_event, Confirmation(ready_round))

    def _take_step(self):
        step_count = min(o.get_built_item() for o in self.ranks) / self.settings.global_batch_size
        self.leads.append((max(step_count, _LOGGED_STEP_COUNT) - self.step_count) * STEP_SECONDS)
        super()._take_step()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("split_count", type=int, help="of 2,048")
    parser.add_argument("pipeline_count", type=int)
    parser.add_argument("--ahead", action="store_true")
    parser.add_argument("--packed", action="store_true", help="six sources, without known blocks")
    parser.add_argument("--unknown-count", dest="is_count_known", action="store_false")
    job = MovedSplits(**vars(parser.parse_args()))
    job.run_until_step(1)
    first_count = len(job.store.request_times)
    job.run_until_step(_LOGGED_STEP_COUNT)
    short_seconds = sum(lead < 60 for lead in job.leads) * STEP_SECONDS
    print(
        f"first step {job.waits[0]:.2f} s with {first_count} requests, later waits "
        f"{sum(job.waits[1:]):.2f} s, shortest lead {min(job.leads):.0f} s, under 60 s for "
        f"{short_seconds:.0f} s, {len(job.store.request_times)} requests, "
        f"slowest commit {max(job.commit_seconds):.2f} s"
    )
