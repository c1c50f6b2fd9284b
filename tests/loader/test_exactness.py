"""The real loader equals the sequential model through checkpoints, replays and resizes."""

import random
from functools import partial
from itertools import islice

import pytest

from exactstream import (
    Loader,
    LoaderOptions,
    PackingOptions,
    PrefetchOptions,
    Source,
    iterate_bad_rows,
)
from exactstream.order.settings import JobSettings, PackingSettings, SourceSettings
from tests.support.loader_jobs import create_corpus, list_shuffled_row_ids, run_ranks
from tests.support.progress import save_progress
from tests.support.sequential_model import ModelSource, SequentialModel, divide_step

SEPARATOR = -1
IN_PLACE_SEED_COUNT = 12  # Higher seeds read a shuffled copy.


def tokenize(row):
    if row["length"] < 0:
        raise ValueError("rejected")
    return [row["id"] * 1000 + offset for offset in range(row["length"])]


class RandomCorpus(ModelSource):
    def __init__(self, directory, generator, seed, is_packed):
        row_count = generator.choice([30, 200, 1200])
        first_clustered_id = generator.randrange(row_count)
        bad_fraction = generator.choice([0, 0.002, 0.05, 0.5, 0.9])
        self.bad_ids = {i for i in range(1, row_count) if generator.random() < bad_fraction}
        self.bad_ids.update(range(first_clustered_id + 1, row_count)[: generator.choice([0, 150])])
        self.token_counts = generator.choices([0, 1, 3, 9, 200], [5, 20, 40, 30, 1], k=row_count)
        self.is_packed = is_packed
        self.index_location = create_corpus(
            directory,
            row_count,
            {row_id for row_id in self.bad_ids if row_id % 2},
            generator.randint(1, 5),
            lambda i: {
                "length": -1 if i in self.bad_ids else self.token_counts[i],
                "text": "x" * 200,
            },
            always_copy=seed >= IN_PLACE_SEED_COUNT,
        )
        self.name, self.seed = directory.name, seed
        super().__init__(lambda epoch: [None] * row_count)

    def start_pass(self, rates, max_position_count):
        """The row at a position depends on how the pass was divided among the splits."""
        super().start_pass(rates, max_position_count)
        self.order = list_shuffled_row_ids(
            self.index_location, self.seed, self.epoch, map(len, self.splits), self.name
        )
        self.lengths = [
            None if row_id in self.bad_ids else 1 + self.is_packed * self.token_counts[row_id]
            for row_id in self.order
        ]

    def describe_item(self, item):
        tokens = [(self.order[position], offset) for position, offset in item.tokens]
        token_ids = [SEPARATOR if o == self.token_counts[i] else i * 1000 + o for i, o in tokens]
        row_id = tokens[0][0]
        if not self.is_packed:
            token_ids = tokenize({"id": row_id, "length": self.token_counts[row_id]})
        return item.source, item.epoch, item.split_id, row_id, token_ids


def describe_batch(batch):
    token_ids = [
        row if isinstance(row, list) else row.token_ids[: row.document_boundaries[-1]].tolist()
        for row in batch.rows
    ]
    columns = batch.source_names, batch.source_epochs, batch.split_ids, batch.row_ids, token_ids
    return list(zip(*columns, strict=True))


def take_step(model, batch_size):
    """Return the model's next step, which ends with the epoch of a single source."""
    items = list(islice(iter(model.create_copy().take_item, None), batch_size))
    item_count = sum(model.is_mixture or item.epoch == items[0].epoch for item in items)
    items = islice(iter(model.take_item, None), item_count)
    return [model.sources[item.source].describe_item(item) for item in items]


def consume_and_save(step_count, loader):
    iterator = iter(loader)
    batches = list(islice(iterator, step_count))
    save_progress(loader).result()
    list(islice(iterator, 2))  # The next run must deliver these again.
    return batches


@pytest.mark.parametrize("seed", range(IN_PLACE_SEED_COUNT + 4))
@pytest.mark.parametrize("is_mixture", [False, True], ids=["single", "mixed"])
@pytest.mark.parametrize("is_packed", [False, True], ids=["rows", "packed"])
def test_loader_equals_the_model(tmp_path, is_packed, is_mixture, seed):
    generator = random.Random(f"{seed} {is_packed} {is_mixture}")
    split_count, epoch_count = generator.randint(1, 24), generator.randint(1, 2)
    weights = {"code": 1, "web": 3} if is_mixture else {"default": 1}
    corpora = {name: RandomCorpus(tmp_path / name, generator, seed, is_packed) for name in weights}
    model = SequentialModel(corpora, split_count, 8 if is_packed else None)
    source_settings = tuple(SourceSettings(n, n, 0, w, epoch_count) for n, w in weights.items())
    packing = PackingSettings(8, SEPARATOR) if is_packed else None
    sources = {
        name: Source(corpus.index_location, weights[name], epoch_count=epoch_count)
        for name, corpus in corpora.items()
    }
    step = 0
    while model.create_copy().take_item():
        world_size, batch_size = generator.choice([1, 2, 3, 7]), generator.randint(1, 40)
        model.start_run(JobSettings(source_settings, batch_size, 0, packing=packing), step)
        item_count = len(list(iter(model.create_copy().take_item, None)))
        # Checkpoints become denser towards the end, where the rebalances are.
        step_count = 1 + generator.randint(0, item_count // batch_size)
        rank_batches = run_ranks(
            world_size,
            partial(consume_and_save, step_count),
            sources if is_mixture else sources["default"].index_location,
            global_batch_size=batch_size,
            seed=seed,
            transform=tokenize,
            checkpoint_location=tmp_path / "checkpoints",
            split_count=split_count,
            epoch_count=1 if is_mixture else epoch_count,
            prefetch_rows=generator.choice([0, 50, 20_000]),
            max_bad_row_fraction=generator.choice([0.999, 1]),
            packing=PackingOptions(8, SEPARATOR) if is_packed else None,
            options=LoaderOptions(
                prefetch=PrefetchOptions(max_bytes=generator.choice([999, 2**29]))
            ),
        )
        for batches in zip(*rank_batches, strict=True):
            items = take_step(model, batch_size)
            expected = divide_step(items, [item[2] % world_size for item in items], world_size)
            for batch, rank_items in zip(batches, expected, strict=True):
                assert (batch.step, batch.global_row_count) == (step, len(items))
                assert describe_batch(batch) == rank_items
            step += 1
    listed = [(r.source, r.epoch, r.row_id) for r in iterate_bad_rows(tmp_path / "checkpoints")]
    assert sorted(listed) == sorted(
        (name, epoch, row_id)
        for name, corpus in corpora.items()
        for epoch in range(epoch_count)
        for row_id in corpus.bad_ids
    )


def test_resume_at_every_step_gives_the_same_suffix(arguments):
    arguments.update(global_batch_size=50, split_count=24, epoch_count=2)
    with Loader(**arguments) as loader:
        expected = [(batch.step, batch.epoch, batch.row_ids) for batch in loader]
    assert len(expected) == 24
    for step in range(len(expected)):
        with Loader(**arguments) as loader:
            first = next(loader)
            save_progress(loader)
            assert [(b.step, b.epoch, b.row_ids) for b in [first, *loader]] == expected[step:]
    with Loader(**arguments) as loader:
        assert list(loader) == []
    with Loader(**{**arguments, "epoch_count": None}) as loader:
        assert [(b.step, b.epoch) for b in islice(loader, 13)][::12] == [(24, 2), (36, 3)]


def test_drop_last_reports_the_rows_of_the_short_step(arguments):
    rank_batches = run_ranks(3, list, **arguments, drop_last=True)
    batches = [batch for batches in rank_batches for batch in batches]
    dropped = [row_id for batch in batches for row_id in batch.dropped_row_ids]
    delivered = [row_id for batch in batches for row_id in batch.row_ids]
    assert {batch.global_row_count for batch in batches} == {16}
    assert len(dropped) == 588 % 16
    assert sorted(delivered + dropped) == [row_id for row_id in range(600) if row_id % 50]


def test_drop_last_reports_rows_when_a_resume_finds_no_full_step(arguments):
    (batches,) = run_ranks(1, partial(consume_and_save, 35), **arguments, drop_last=True)
    with Loader(**arguments | {"global_batch_size": 32}, drop_last=True) as loader:
        assert list(loader) == []
    row_ids = [row_id for batch in batches for row_id in batch.row_ids] + loader.dropped_row_ids[0]
    assert sorted(row_ids) == [row_id for row_id in range(600) if row_id % 50]


def test_a_row_can_span_thousands_of_sequences(tmp_path):
    arguments = {
        "index_location": create_corpus(tmp_path, 40),
        "global_batch_size": 64,
        "transform": lambda row: range(20_000 if row["id"] == 7 else row["id"]),
        "packing": PackingOptions(4, SEPARATOR, padding_token_id=-2),
        "checkpoint_location": tmp_path / "checkpoints",
    }
    documents = {row_id: [] for row_id in range(40)}
    for world_size, step_count in [(3, 20), (2, 31), (1, None)]:
        rank_batches = run_ranks(world_size, partial(consume_and_save, step_count), **arguments)
        for batches in zip(*rank_batches, strict=True):
            sequences = (item for b in batches for item in zip(b.split_ids, b.rows, strict=True))
            for _, sequence in sorted(sequences):
                bounds, token_ids = sequence.document_boundaries, sequence.token_ids.tolist()
                assert sequence.first_token_offset == len(documents[sequence.row_ids[0]])
                assert token_ids[bounds[-1] :] == [-2] * sequence.padding_token_count
                for i, row_id in enumerate(sequence.row_ids):
                    assert sequence.token_offsets[i] == len(documents[row_id])
                    documents[row_id] += token_ids[bounds[i] : bounds[i + 1]]
    assert documents == {i: [*range(20_000 if i == 7 else i), SEPARATOR] for i in range(40)}
