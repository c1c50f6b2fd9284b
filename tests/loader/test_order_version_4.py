"""The properties of new jobs that order versions 2 and 3 lack."""

from collections import Counter, defaultdict
from itertools import islice

import pytest
from msgspec.structs import replace

from exactstream import Loader, PackingOptions, Source
from exactstream.order.resume import create_initial_state, create_resumed_state
from exactstream.order.settings import JobSettings, SourceSettings
from tests.support.consume_job import ConsumeJob
from tests.support.loader_jobs import create_corpus, run_ranks
from tests.support.progress import save_progress


@pytest.fixture(scope="module")
def indexes(tmp_path_factory):
    return {
        name: create_corpus(
            tmp_path_factory.mktemp(name), count, create_row=lambda i, n=name: {n: i}
        )
        for name, count in {"a": 9000, "b": 3000, "c": 3000, "short": 12}.items()
    }


def list_source_names(sources, step_count=None, **arguments):
    with Loader(sources, **arguments) as loader:
        steps = [batch.source_names for batch in islice(loader, step_count)]
        if "checkpoint_location" in arguments:
            save_progress(loader).result()
        return steps


@pytest.mark.parametrize("split_count", [1, 16])
@pytest.mark.parametrize(
    "packing", [None, PackingOptions(4, 0), PackingOptions(6, 0, split_documents=False)]
)
def test_a_rare_source_ends_the_job_with_its_last_row(indexes, packing, split_count):
    sources = {"a": Source(indexes["a"], 200), "short": Source(indexes["short"], ends_job=True)}
    steps = list_source_names(
        sources,
        global_batch_size=16,
        split_count=split_count,
        packing=packing,
        transform=lambda _: [1, 2, 3],
    )
    assert sum(names.count("short") for names in steps) == 12
    assert "short" in steps[-1]


@pytest.mark.parametrize("first_step_count", [0, 2])
def test_a_source_ends_the_job_directly_before_its_pause(indexes, tmp_path, first_step_count):
    short = Source(indexes["short"], {0: 1, 3: 0}, ends_job=True)
    sources = {"a": Source(indexes["a"]), "short": short}
    arguments = {"global_batch_size": 8, "split_count": 8, "checkpoint_location": tmp_path}
    counts = [len(list_source_names(sources, n, **arguments)) for n in (first_step_count, 9, 9)]
    assert counts == [first_step_count, 3 - first_step_count, 0]


def test_ends_job_can_be_added_inside_the_last_round(indexes, tmp_path):
    arguments = {"global_batch_size": 2, "split_count": 8, "checkpoint_location": tmp_path}
    for ends_job, step_count, expected_count in ((False, 9, 9), (True, 9, 3)):
        sources = {"a": Source(indexes["a"]), "short": Source(indexes["short"], ends_job=ends_job)}
        assert len(list_source_names(sources, step_count, **arguments)) == expected_count


@pytest.mark.parametrize(("names", "split_count"), [("ab", 8), ("ab", 64), ("abc", 64)])
def test_the_error_of_a_weight_ramp_does_not_accumulate(indexes, names, split_count):
    weights = {
        "a": dict.fromkeys(range(800), 1),
        "b": {step: step / 9000 for step in range(800)},
        "c": {step: (800 - step) / 7000 for step in range(800)},
    }
    sources = {name: Source(indexes[name], weights[name]) for name in names}
    steps = list_source_names(sources, 800, global_batch_size=8, split_count=split_count)
    errors = Counter()
    for step, source_names in enumerate(steps):
        total = sum(weights[name][step] for name in names)
        for name in names:
            errors[name] += source_names.count(name) - 8 * weights[name][step] / total
            assert abs(errors[name]) < 2


def test_future_batch_sizes_leave_the_lanes_of_an_added_source_unchanged():
    first, added = (
        SourceSettings(name, name, 10**6, block_count=10**5, decoded_byte_count=16 * 10**9)
        for name in ("first", "added")
    )
    saved = JobSettings((first,), 32, 512, is_mixture=True)
    lane_counts = set()
    for changes in ((), ((900, 2048),), ((900, 33),)):
        settings = replace(saved, sources=(added, first), batch_size_changes=changes)
        state = create_resumed_state(settings, saved, create_initial_state(saved))
        lane_counts.add(state.phase.sources[0].lane_count)
    assert len(lane_counts) == 1


@pytest.mark.parametrize("sizes", [{0: 31, 3: 24}, {0: 7, 2: 12}])
def test_split_sequences_do_not_depend_on_the_batch_size(tmp_path, sizes):
    index_location = ConsumeJob(tmp_path).generate_source().index_locations["default"]

    def read_sequences(size):
        sequences = defaultdict(list)
        with Loader(index_location, global_batch_size=size, split_count=24) as loader:
            for batch in loader:
                for split_id, row_id in zip(batch.split_ids, batch.row_ids, strict=True):
                    sequences[split_id].append(row_id)
        return sequences

    assert read_sequences(sizes) == read_sequences(24)


@pytest.mark.parametrize("version", [1, 2, 3, 4])
def test_ranks_differ_by_one_row_after_a_change_of_the_batch_size(
    indexes, tmp_path, monkeypatch, version
):
    def list_row_counts(loader):
        return [len(batch.rows) for batch in islice(loader, 12)]

    monkeypatch.setattr("exactstream.order.resume.ORDER_VERSION", version)
    arguments = {"split_count": 16, "checkpoint_location": tmp_path}
    counts = run_ranks(
        3, list_row_counts, indexes["b"], global_batch_size={0: 4, 1: 8}, **arguments
    )
    assert max(max(step) - min(step) for step in zip(*counts, strict=True)) == 1
