"""Seeded histories of changes, rollbacks with skips, forks and resizes, checked against the corpus.

A unit is (source, epoch, row ID, token offset). Without packing, a row has only the offset 0.
"""

import os
import random
import shutil
from collections import Counter
from itertools import islice, pairwise

import pytest

from exactstream import (
    LoaderOptions,
    PackingOptions,
    Source,
    TransformOptions,
    fork_checkpoint,
    roll_back_to_checkpoint,
)
from tests.support.loader_jobs import create_corpus, run_ranks
from tests.support.progress import save_progress

ROW_COUNTS = {"code": 70, "web": 260, "wiki": 25}
SEPARATOR = 999_999
# Seeds 27 and 42 skip the rest of a row of which an abandoned run withheld some tokens.
SEEDS = sorted({*range(int(os.environ.get("SKIP_HISTORY_COUNT", "12"))), 27, 42})


def count_tokens(row_id):
    return 60 if row_id % 23 == 0 else 1 + row_id * 7 % 11


def is_bad_row(row_id):
    return row_id % 17 == 3 or row_id % 29 == 5


def tokenize_row(row):
    if row["id"] % 29 == 5:
        raise ValueError("injected")
    return [1000 * row["id"] + offset for offset in range(count_tokens(row["id"]))]


@pytest.fixture(scope="module")
def indexes(tmp_path_factory):
    return {
        name: create_corpus(tmp_path_factory.mktemp(name), count, bad_ids=range(3, count, 17))
        for name, count in ROW_COUNTS.items()
    }


def iterate_units(batch):
    keys = zip(batch.source_names, batch.source_epochs, strict=True)
    for key, first_row_id, row in zip(keys, batch.row_ids, batch.rows, strict=True):
        if isinstance(row, list):
            yield (*key, first_row_id, 0)
            continue
        bounds = pairwise(row.document_boundaries)
        for row_id, start, bound in zip(row.row_ids, row.token_offsets, bounds, strict=True):
            for offset, token_id in enumerate(row.token_ids[slice(*bound)].tolist(), start):
                is_separator = offset == count_tokens(row_id)
                assert token_id == (SEPARATOR if is_separator else 1000 * row_id + offset)
                yield (*key, row_id, offset)


class RandomHistory:
    def __init__(self, seed, indexes, directory):
        self.generator = generator = random.Random(seed)
        self.indexes, self.location = indexes, directory / "job"
        self.is_mixture, self.is_packed = bool(seed & 1), bool(seed & 2)
        self.split_count = generator.choice([4, 6, 12])
        self.split_documents = generator.random() < 0.7
        names = list(ROW_COUNTS) if self.is_mixture else ["web"]
        self.epoch_counts = {n: generator.choice([1, 4 if n == "wiki" else 2]) for n in names}
        self.excluded_row_ids = {name: set() for name in names}
        self.steps, self.skipped_steps, self.checkpoints = {}, {}, []
        self.batch_sizes, self.weights = {0: 6}, {name: {0: 1} for name in names}
        self.sequence_length = 8
        self.expected_steps = {}  # Those of the last run, until the settings change.

    @property
    def resume_step(self):
        return self.checkpoints[-1][0].step if self.checkpoints else 0

    def change_schedule(self, schedule, values):
        step = self.resume_step + self.generator.choice([0, 0, 2, 5, 9])
        return {k: v for k, v in schedule.items() if k < step} | {
            step: self.generator.choice(values)
        }

    def change_settings(self):
        generator, self.expected_steps = self.generator, {}
        name = generator.choice(list(self.weights))
        kind = generator.choice(
            ["size", "exclusion", *["mix"] * self.is_mixture, *["length"] * self.is_packed]
        )
        if kind == "size":
            self.batch_sizes = self.change_schedule(self.batch_sizes, [3, 4, 7, 12])
        elif kind == "exclusion":
            self.excluded_row_ids[name].update(generator.sample(range(ROW_COUNTS[name]), 4))
        elif kind == "mix":
            values = [0.3, 2, 5] + [0] * (name != "web")
            self.weights[name] = self.change_schedule(self.weights[name], values) | {1000: 1}
        else:
            self.sequence_length = generator.choice([3, 5, 13])

    def run_steps(self, step_count):
        def consume_steps(loader):
            steps, checkpoints = {}, []
            for batch in islice(loader, step_count):
                steps[batch.step] = list(iterate_units(batch))
                batch_size = self.batch_sizes[max(k for k in self.batch_sizes if k <= batch.step)]
                assert batch.global_row_count == batch_size or batch.is_last_in_epoch
                if len(steps) % 2:
                    checkpoints.append(save_progress(loader))
            return steps, [future.result() for future in checkpoints]

        sources = {
            name: Source(
                self.indexes[name],
                self.weights[name] if self.is_mixture else 1,
                epoch_count=epoch_count,
                excluded_row_ids=sorted(self.excluded_row_ids[name]),
            )
            for name, epoch_count in self.epoch_counts.items()
        }
        packing = PackingOptions(
            sequence_length=self.sequence_length,
            separator_token_id=SEPARATOR,
            split_documents=self.split_documents,
        )
        results = run_ranks(
            self.generator.choice([1, 2, 3]),
            consume_steps,
            sources if self.is_mixture else sources["web"],
            global_batch_size=self.batch_sizes,
            split_count=self.split_count,
            transform=tokenize_row,
            packing=packing if self.is_packed else None,
            checkpoint_location=self.location,
            options=LoaderOptions(transform=TransformOptions(process_count=0)),
        )
        self.steps = {k: units for k, units in self.steps.items() if k < self.resume_step}
        for step in results[0][0]:
            self.steps[step] = units = sorted(u for steps, _ in results for u in steps[step])
            assert step not in self.skipped_steps
            assert units == self.expected_steps.setdefault(step, units)
            assert not any(map(self.is_excluded, units))
        self.checkpoints += [(saved, dict(self.skipped_steps)) for saved in results[0][1]]

    def is_excluded(self, unit):
        return unit[2] in self.excluded_row_ids[unit[0] if self.is_mixture else "web"]

    def roll_back_job(self):
        del self.checkpoints[self.generator.randrange(len(self.checkpoints)) + 1 :]
        known_steps = self.steps | self.skipped_steps
        checkpoint, self.skipped_steps = self.checkpoints[-1]
        start = self.generator.randint(checkpoint.step, max(self.steps) + 1)
        steps = range(start, min(start + self.generator.choice([1, 3, 8]), max(self.steps) + 1))
        for step in steps:
            self.skipped_steps.setdefault(step, known_steps[step])
        roll_back_to_checkpoint(self.location, checkpoint.checkpoint_id, skip_steps=steps or None)

    def fork_job(self):
        origin, self.location = self.location, self.location.with_name(f"{self.location.name}-fork")
        fork_checkpoint(origin, self.checkpoints[-1][0].checkpoint_id, self.location)
        shutil.rmtree(origin)
        del self.checkpoints[:-1]

    def list_corpus_units(self):
        return [
            (name if self.is_mixture else "default", epoch, row_id, offset)
            for name, epoch_count in self.epoch_counts.items()
            for epoch in range(epoch_count)
            for row_id in range(ROW_COUNTS[name])
            if not is_bad_row(row_id)
            for offset in range(count_tokens(row_id) + 1 if self.is_packed else 1)
        ]


@pytest.mark.parametrize("seed", SEEDS)
def test_skipped_units_never_arrive_and_all_others_arrive_once(indexes, tmp_path, seed):
    history = RandomHistory(seed, indexes, tmp_path)
    generator, has_changed = history.generator, False
    for _ in range(5):
        history.run_steps(generator.choice([1, 3, 8, 20, 40]))
        if generator.random() < 0.7:
            history.roll_back_job()
            if has_changed:  # Exclusions and a sequence length now apply from an earlier step.
                history.expected_steps = {}
        if generator.random() < 0.15:
            history.fork_job()
        if generator.random() < 0.6:
            history.change_settings()
            has_changed = True
    history.run_steps(None)
    counts = Counter(u for units in (history.steps | history.skipped_steps).values() for u in units)
    assert [unit for unit, count in counts.items() if count > 1] == []
    differences = counts.keys() ^ history.list_corpus_units()
    assert sorted(unit for unit in differences if not history.is_excluded(unit)) == []
