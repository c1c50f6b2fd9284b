"""The distributed order equals the sequential model through any checkpoints and resizes."""

import itertools
import random
import sys
from collections import Counter
from functools import cache

import pytest
from msgspec.structs import replace

from exactstream.order.resume import create_initial_state, create_resumed_state
from exactstream.order.settings import JobSettings, PackingSettings, SourceSettings
from exactstream.order.state import Exclusions
from tests.support.job_changes import (
    draw_item_format,
    draw_row_changes,
    draw_schedules,
    draw_whole_rows,
)
from tests.support.memory_job import MemoryJob, list_items
from tests.support.row_variants import FixedLength
from tests.support.sequential_model import MODELS, ModelSource, get_batch_size

MAX_BATCH_SIZE = 20


def create_lengths(generator, row_count, is_packed, min_good_count, scale=1):
    bad_fraction = generator.choice([0, 0.02, 0.2, 0.6, 0.95])
    first_clustered_id = generator.randrange(row_count)
    cluster = range(first_clustered_id, first_clustered_id + generator.choice([0, 10, 90]))
    choices = [0, 1, 1, 2, 3, 5, 8, generator.choice([2, 90])] if is_packed else [1]
    if scale > 1:
        choices = range(
            *generator.choice([(1, 12), (1, 6 * scale), (3 * scale, 4 * scale), (0, 600)])
        )
    lengths = [
        None if p in cluster or generator.random() < bad_fraction else generator.choice(choices)
        for p in range(row_count)
    ]
    for position in generator.sample(range(row_count), min_good_count):
        lengths[position] = FixedLength(8 * scale if is_packed else 1)
    return lengths


class Scenario:
    def __init__(self, seed, is_packed, is_mixture, order_version, has_row_changes=False):
        self.has_row_changes, self.exclusion_levels = has_row_changes, {}
        self.order_version = order_version
        self.generator = generator = random.Random(seed)
        drop_last = generator.random() < 0.3
        min_good_count = MAX_BATCH_SIZE if drop_last else 1
        names = ["a", "b", "c", "d"][: generator.randint(1, 4)] if is_mixture else ["default"]
        self.lengths, sources, bad_fraction = {}, {}, 0
        selects_rows = is_packed and order_version >= 5
        # Only sequences of 128 tokens have a tolerance, and only long splits fill a window.
        self.scale = scale = 40 if selects_rows and seed % 12 == 0 else 1
        for name in names:
            row_count = min_good_count + generator.randrange(
                generator.choice([10, 400]) // len(names)
            )
            epochs = [
                create_lengths(generator, row_count, is_packed, min_good_count, scale)
                for _ in "123"
            ]
            self.lengths[name] = epochs
            bad_fraction = max(bad_fraction, *((e.count(None) + 1) / row_count for e in epochs))
            ends_job = is_mixture and generator.random() < 0.15
            epoch_count = generator.choice([1, 2] + [0.4, 1.5] * (order_version > 1))
            sources[name] = ModelSource(epochs.__getitem__, 1, epoch_count, ends_job)
        self.partial_epochs = {
            (n, int(s.epoch_count)) for n, s in sources.items() if s.epoch_count % 1
        }
        bad_fraction = min(1, bad_fraction + 0.25) if has_row_changes else bad_fraction
        split_count = generator.randint(1, generator.choice([2, 6, 24]) if selects_rows else 24)
        packing = PackingSettings(generator.randint(1, 8) * scale, None) if is_packed else None
        if selects_rows:
            packing = draw_whole_rows(generator, packing)
            bad_fraction = 1 if packing.overlong_rows == "reject" else bad_fraction
        self.model = MODELS[order_version](
            sources, split_count, packing and packing.sequence_length
        )
        self.settings = JobSettings(
            (), 1, split_count, None, 0, is_mixture, drop_last, bad_fraction, packing
        )
        self.consumed_items, self.padded_items, self.bad_rows = [], [], []
        self.filtered_row_counts = Counter()

    def choose_settings(self):
        weights = dict.fromkeys(self.lengths, 1)
        if self.settings.is_mixture and self.generator.random() < 0.6:
            names = self.generator.sample(sorted(weights), self.generator.randint(1, len(weights)))
            weights = {name: self.generator.choice([0.1, 1, 3]) for name in sorted(names)}
        sources = tuple(
            SourceSettings(
                name,
                name,
                len(s.lengths),
                weights[name],
                max(s.epoch_count, 2 * (self.generator.random() < 0.05)),
                s.ends_job,
            )
            for name, s in self.model.sources.items()
            if name in weights
        )
        batch_size = self.generator.randint(1, MAX_BATCH_SIZE)
        settings = replace(self.settings, sources=sources, global_batch_size=batch_size)
        if self.generator.random() < 0.4:
            steps = range(self.step + 1, self.step + 9)
            settings = draw_schedules(
                self.generator, settings, steps, MAX_BATCH_SIZE, self.order_version
            )
        if self.model.split_count <= MAX_BATCH_SIZE and self.generator.random() < 0.5:
            settings = replace(
                settings, global_batch_size=self.model.split_count, batch_size_changes=()
            )
        if self.has_row_changes:
            settings = draw_row_changes(self.generator, settings, self.exclusion_levels)
        return draw_item_format(self.generator, settings, 8, self.scale)

    def get_lengths(self, name, epoch):
        source = self.model.sources[name]
        return source.variant.vary_lengths(self.lengths[name][epoch], source.is_packed)

    def describe_exclusions(self):
        return {
            name: Exclusions(name, range_row_count=count)
            for name, s in self.model.sources.items()
            if s.variant.exclusion_level
            and (count := sum(map(s.variant.is_excluded, range(len(s.lengths)))))
        }

    def count_epoch_items(self, limit):
        """Count the model's items up to the end of the job's epoch, without taking them."""
        model = self.model.create_copy()
        for count in range(limit):
            item = model.take_item()
            if item is None:
                return count
            if not self.settings.is_mixture and item.epoch != self.epoch:
                return count
        return limit

    def check_step(self, settings, steps):
        batch_size, next_size = (get_batch_size(settings, self.step + i) for i in range(2))
        available_count, world_size = self.count_epoch_items(batch_size + next_size), len(steps)
        min_step_count = batch_size if settings.drop_last else 1
        item_count = min(batch_size, available_count) if available_count >= min_step_count else 0
        is_last = available_count - item_count < (next_size if settings.drop_last else 1)
        is_last |= not item_count
        items = [self.model.take_item() for _ in range(item_count)]
        dropped = [self.model.take_item() for _ in range((available_count - item_count) * is_last)]
        self.consumed_items += items + dropped
        self.padded_items += [i for i in items + dropped if len(i.tokens) < self.model.item_length]
        if self.order_version >= 5:
            self.check_whole_rows(settings.packing, items)
        divides = item_count % world_size == self.model.split_count % world_size == 0
        if divides and self.order_version > 1:
            assert {len(step.items) for step in steps} == {item_count // world_size}
        for rank, step in enumerate(steps):
            assert list_items(step) == [i for i in items if i.split_id % world_size == rank]
            assert (step.step, step.epoch) == (self.step, self.epoch)
            assert (step.global_item_count, step.is_last_in_epoch) == (item_count, is_last)
            assert step.max_rank_item_count == max(len(step.items) for step in steps)
        dropped_ids = {row_id for step in steps for row_id in step.dropped_row_ids}
        assert dropped_ids == {position for item in dropped for position, _ in item.tokens}
        self.step += item_count > 0
        if is_last:
            self.model.finish_epoch()
            self.epoch = 0 if settings.is_mixture else self.model.sources["default"].epoch

    def check_whole_rows(self, packing, items):
        """Only a row with more tokens left than a sequence holds continues in another."""
        for item in items if packing else ():
            lengths, first_offsets = (
                self.get_lengths(item.source, item.epoch),
                dict(item.tokens[::-1]),
            )
            for position, count in Counter(position for position, _ in item.tokens).items():
                rest = lengths[position] - first_offsets[position]
                assert count == rest or rest > packing.sequence_length == len(item.tokens)

    def run_job(self):
        self.step = self.epoch = 0
        settings = self.choose_settings()
        state = create_initial_state(settings, self.order_version)
        while True:
            self.model.start_run(settings, self.step)
            world_size = self.generator.choice([1, 2, 3, 5, 8, 27])
            state = replace(state, exclusions=self.describe_exclusions())
            state = replace(state, filtered_row_counts=dict(self.filtered_row_counts))
            job = MemoryJob(settings, state, world_size, cache(self.get_lengths), self.generator)
            is_finished = False
            for _ in range(self.generator.choice([0, 1, 2, 5, 30])):
                if is_finished := (steps := job.take_step()) is None:
                    break
                self.check_step(settings, steps)
            state = job.save_state()
            self.bad_rows += [row for rows in job.bad_rows for row in rows]
            for boundary in job.boundaries:
                self.filtered_row_counts.update(boundary.filtered_row_counts)
            counts = Counter((r.source, r.epoch) for r in self.bad_rows if r.stage != "dropped")
            assert state.bad_row_counts == [
                counts[source.settings.name, source.epoch] for source in state.phase.sources
            ]
            if is_finished and all(source.weight for source in self.model.sources.values()):
                assert self.model.take_item() is None
                return
            saved = settings
            if is_finished or self.generator.random() < 0.6:
                settings = self.choose_settings()
            if self.order_version == 1 and (
                settings.packing != saved.packing or self.has_row_changes
            ):
                self.check_padding()  # A tail starts anew, so a split can be padded again.
                self.padded_items = []
            state = create_resumed_state(settings, saved, state)

    def check_coverage(self):
        """Each token and each bad row of a finished epoch occurs once; none ever occurs twice."""
        tokens = Counter((i.source, i.epoch, *t) for i in self.consumed_items for t in i.tokens)
        tokens.update((row.source, row.epoch, row.row_id, None) for row in self.bad_rows)
        assert set(tokens.values()) <= {1}
        for name, source in self.model.sources.items():
            if not any(source.ends_job for source in self.model.sources.values()):
                assert source.count_later_positions() == 0
            epochs = [item.epoch for item in self.consumed_items if item.source == name]
            assert epochs == sorted(epochs)
            for epoch in range(source.epoch + 1):
                stop = None if epoch < source.epoch else source.positions.start
                for position, length in enumerate(self.lengths[name][epoch][:stop]):
                    for offset in [None] if length is None else range(length):
                        assert (name, epoch, position, offset) in tokens

    def check_skipped_rows(self):
        """No token repeats, and each bad, dropped or filtered row is reported once."""
        tokens = Counter((i.source, i.epoch, *t) for i in self.consumed_items for t in i.tokens)
        assert set(tokens.values()) <= {1}
        assert all(not offset or (*row, offset - 1) in tokens for *row, offset in tokens)
        for name, source in self.model.sources.items():
            if source.count_later_positions() > 0:
                continue
            for stage, kind in [("transform", "bad"), ("dropped", "dropped")]:
                rows = [r for r in self.bad_rows if (r.source, r.stage) == (name, stage)]
                assert sorted((r.epoch, r.row_id) for r in rows) == source.list_passed_rows(kind)
            assert self.filtered_row_counts[name] == len(source.list_passed_rows("filtered"))

    def check_padding(self):
        if self.order_version == 1:
            last_items = {item[:3]: item for item in self.consumed_items}
            assert all(item is last_items[item[:3]] for item in self.padded_items)
        else:  # One per pass. Raising a fractional epoch_count gives that epoch a second pass.
            counts = Counter(item[:2] for item in self.padded_items)
            assert all(count <= 1 + (key in self.partial_epochs) for key, count in counts.items())


@pytest.mark.parametrize("first_seed", range(0, 300, 50))
@pytest.mark.parametrize("is_mixture", [False, True], ids=["single", "mixed"])
@pytest.mark.parametrize("is_packed", [False, True], ids=["rows", "packed"])
@pytest.mark.parametrize("order_version", range(1, 5))
def test_steps_equal_the_model(order_version, is_packed, is_mixture, first_seed):
    for seed in range(first_seed, first_seed + 50):
        print("seed", seed)
        scenario = Scenario(seed, is_packed, is_mixture, order_version)
        scenario.run_job()
        packing = scenario.settings.packing
        if packing and packing.overlong_rows != "split":
            scenario.check_skipped_rows()
        else:
            scenario.check_coverage()
        if not packing or packing.split_documents:
            scenario.check_padding()


@pytest.mark.parametrize("is_mixture", [False, True], ids=["single", "mixed"])
def test_selected_rows_equal_the_model(is_mixture):
    """Order version 5 differs from 4 only with `split_documents=False`."""
    test_steps_equal_the_model(5, True, is_mixture, 0)


@pytest.mark.parametrize("is_mixture", [False, True], ids=["single", "mixed"])
@pytest.mark.parametrize("is_packed", [False, True], ids=["rows", "packed"])
@pytest.mark.parametrize("order_version", MODELS)
def test_steps_equal_the_model_when_rows_change(order_version, is_packed, is_mixture, first_seed=0):
    for seed in range(first_seed, first_seed + 50):
        print("seed", seed)
        scenario = Scenario(seed, is_packed, is_mixture, order_version, has_row_changes=True)
        scenario.run_job()
        scenario.check_skipped_rows()


if __name__ == "__main__":  # A longer campaign: python -m tests.order.test_against_model 300 2000
    first_seeds = range(int(sys.argv[1]), int(sys.argv[2]), 50)
    for first_seed, *case in itertools.product(first_seeds, MODELS, [False, True], [False, True]):
        test_steps_equal_the_model(*case, first_seed)
        test_steps_equal_the_model_when_rows_change(*case, first_seed)
