"""Schedules and changes at the ends of epochs, sources and jobs."""

import pytest
from msgspec.structs import replace

from exactstream import PackingOptions, Source
from exactstream.checkpoint.log import read_last_record
from exactstream.checkpoint.manifest import read_manifest
from exactstream.errors import ConfigurationError
from exactstream.order.resume import create_resumed_state
from exactstream.order.schedule_base import compute_shares
from exactstream.storage import open_store
from tests.support.loader_jobs import create_corpus
from tests.support.skip_jobs import run_steps, skip_steps


@pytest.fixture(scope="module")
def small_index(tmp_path_factory):
    return create_corpus(tmp_path_factory.mktemp("small"), 40, create_row=lambda i: {"small": i})


@pytest.mark.parametrize("order_version", [1, 2, 3])
@pytest.mark.parametrize("entry_step", [5, 6, 7])
def test_a_scheduled_batch_size_above_the_epoch_raises(
    arguments, small_index, monkeypatch, order_version, entry_step
):
    def limit_rows(row):
        seen_ids.append(row["id"])
        if len(seen_ids) > 4000:
            raise ValueError("the job drops epochs without end")
        return row

    seen_ids = []
    monkeypatch.setattr("exactstream.order.resume.ORDER_VERSION", order_version)
    arguments |= {"index_location": small_index, "drop_last": True, "epoch_count": None}
    with pytest.raises(ConfigurationError, match=r"yields no step.*global_batch_size=41"):
        run_steps(arguments, global_batch_size={0: 12, entry_step: 41}, transform=limit_rows)


def test_batch_sizes_of_other_steps_may_exceed_the_epoch(arguments, small_index):
    arguments |= {"global_batch_size": {0: 40, 1: 5, 10**6: 50}, "drop_last": True}
    run_steps(arguments, 3, index_location=Source(small_index, epoch_count=None))
    source = Source(small_index, epoch_count=None, excluded_row_ids=range(25))
    assert len(run_steps(arguments, 20, index_location=source)[0]) == 20


def test_other_sources_fill_in_for_one_without_rows(arguments, small_index):
    sources = {"a": Source(arguments["index_location"]), "b": Source(small_index, filter=callable)}
    steps, _ = run_steps(arguments, index_location=sources)
    assert sum(map(len, steps.values())) == 588


@pytest.mark.parametrize("split_count", [3, 64])
def test_an_epoch_without_consumed_rows_can_be_shortened(arguments, small_index, split_count):
    def read_row_ids(epoch_count):
        steps, _ = run_steps(arguments, epoch_count=epoch_count)
        return [row_id for row_ids in steps.values() for row_id in row_ids]

    arguments |= {"index_location": small_index, "split_count": split_count}
    run_steps(arguments, 3, epoch_count=3)
    assert len(row_ids := read_row_ids(1.25)) == 10
    assert sorted(row_ids + read_row_ids(2)) == list(range(40))


@pytest.mark.parametrize("ends_job", [False, True])
def test_an_unreachable_entry_leaves_the_last_skip_cancellable(arguments, small_index, ends_job):
    def create_sources(weight):
        return {"a": Source(index_location, weight), "b": Source(small_index, ends_job=ends_job)}

    index_location = arguments["index_location"]
    arguments["index_location"] = create_sources(5)
    _, checkpoint = run_steps(arguments, 2)
    last_step = max(original := run_steps(arguments)[0])
    skip_steps(arguments, checkpoint, range(last_step, last_step + 1))
    arguments["index_location"] = create_sources({0: 5, 500: 1})
    _, checkpoint = run_steps(arguments, last_step - 3)
    _, last_checkpoint = run_steps(arguments)
    target = last_checkpoint if last_checkpoint.step <= last_step else checkpoint
    skip_steps(arguments, target, range(0))
    assert run_steps(arguments)[0].get(last_step) == original[last_step]


def test_order_version_2_refuses_an_entry_that_changes_earlier_steps(
    arguments, small_index, monkeypatch
):
    monkeypatch.setattr("exactstream.order.resume.ORDER_VERSION", 2)
    sources = {"a": Source(arguments["index_location"], 9), "b": Source(small_index)}
    arguments["index_location"] = sources
    _, checkpoint = run_steps(arguments, 2)
    expected, _ = run_steps(arguments, 8)
    skip_steps(arguments, checkpoint, None)
    with pytest.raises(ConfigurationError, match="unless it is a multiple of 16"):
        run_steps(arguments, 8, global_batch_size={0: 16, 10: 12})
    assert run_steps(arguments, 8, global_batch_size={0: 16, 10: 48})[0] == expected
    assert len(run_steps(arguments, 1, global_batch_size={0: 16, 10: 12})[0][10]) == 12


def test_a_checkpoint_without_has_ended_stays_ended(arguments, small_index):
    ending_source = Source(small_index, {0: 3, 4: 0}, ends_job=True)
    sources = {"a": Source(arguments["index_location"]), "b": ending_source}
    assert run_steps(arguments, index_location=sources, split_count=4)[1].step == 4
    store = open_store(arguments["checkpoint_location"])
    manifest = read_manifest(store, read_last_record(store).latest)
    state = replace(manifest.state, has_ended=False)  # As in formats 1 and 2.
    resumed = create_resumed_state(manifest.settings, manifest.settings, state)
    assert compute_shares(resumed.phase.sources) == {}


@pytest.mark.parametrize("order_version", [2, 3])
def test_a_new_weight_entry_changes_no_earlier_step_of_its_round(
    arguments, small_index, monkeypatch, order_version
):
    def run_mixture(weight, step_count):
        sources = {"a": Source(arguments["index_location"], weight), "b": Source(small_index)}
        return run_steps(arguments, step_count, index_location=sources)

    monkeypatch.setattr("exactstream.order.resume.ORDER_VERSION", order_version)
    arguments |= {
        "global_batch_size": 2,
        "split_count": 16,
        "packing": PackingOptions(4, separator_token_id=None),
        "transform": lambda row: [1] * (1 + row["id"] % 7),
    }
    (_, checkpoint), (expected, _) = run_mixture(1, 2), run_mixture(1, 16)
    skip_steps(arguments, checkpoint, None)
    entry_step = 18
    if order_version == 2:
        with pytest.raises(ConfigurationError, match="Move it to step 24, or add it when the job"):
            run_mixture({0: 1, entry_step: 2}, 16)
        entry_step = 24
    assert run_mixture({0: 1, entry_step: 2}, 16)[0] == expected
