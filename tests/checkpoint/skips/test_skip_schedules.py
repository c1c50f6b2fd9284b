"""Schedules, the ends of epochs and the end of the job around skipped steps."""

import random
from collections import Counter
from itertools import islice

import pytest

from exactstream import (
    Loader,
    LoaderOptions,
    PackingOptions,
    Source,
    TransformOptions,
    fork_checkpoint,
)
from exactstream.errors import ConfigurationError
from exactstream.index import open_index
from exactstream.replay import StepReplayer
from exactstream.storage import open_store
from tests.support.loader_jobs import create_corpus, run_ranks
from tests.support.progress import save_progress, save_state
from tests.support.skip_jobs import list_row_ids, roll_back_finished_job, run_steps, skip_steps


@pytest.fixture(scope="module")
def indexes(tmp_path_factory):
    return {
        name: create_corpus(
            tmp_path_factory.mktemp(name),
            row_count,
            bad_ids=range(0, row_count, 7),
            create_row=lambda i, name=name: {"id": i, "text": name},
        )
        for name, row_count in [("web", 90), ("code", 40), ("chat", 30)]
    }


def tokenize_row(row):
    return [100 * (row["id"] + 1) + offset for offset in range(1 + row["id"] % 9)]


def read_tokens(arguments, step_count=None, world_size=1):
    """Return each step's sorted (source, epoch, token), and a checkpoint after the steps."""

    def consume(loader):
        return list(islice(loader, step_count)), save_progress(loader).result()

    steps, results = {}, run_ranks(world_size, consume, **arguments)
    for batch in (batch for batches, _ in results for batch in batches):
        tokens = steps.setdefault(batch.step, [])
        for *key, row in zip(batch.source_names, batch.source_epochs, batch.rows, strict=True):
            tokens += [(*key, int(token)) for token in getattr(row, "token_ids", row) if token]
    return {step: sorted(tokens) for step, tokens in steps.items()}, results[0][1]


def count_tokens(steps, skipped_steps=()):
    return Counter(token for step in steps.keys() - skipped_steps for token in steps[step])


@pytest.mark.parametrize("seed", range(16))
def test_a_new_entry_changes_no_earlier_step_while_skips_are_pending(arguments, indexes, seed):
    def create_sources(weight):
        if not is_mixture:
            return Source(indexes["web"], epoch_count=2)
        code = Source(indexes["code"], weight, epoch_count=2)
        return {"web": Source(indexes["web"], 2), "code": code}

    generator, is_mixture, is_packed = random.Random(seed), seed % 2, seed % 4 > 1
    arguments |= {
        "global_batch_size": (batch_size := generator.randint(5, 9)),
        "split_count": generator.choice([batch_size, 12, 30]),
        "transform": tokenize_row,
        "packing": PackingOptions(5, None, split_documents=seed % 8 < 4) if is_packed else None,
        "options": LoaderOptions(transform=TransformOptions(process_count=0)),
        "index_location": create_sources(1),
    }
    _, checkpoint = read_tokens(arguments, generator.randint(1, 8))
    original, _ = read_tokens(arguments)
    *first_steps, entry_step = generator.sample(list(original)[1:-1], 3)
    for step in first_steps:
        skip_steps(arguments, checkpoint, range(step, step + 2))
    skipped_steps = {step + offset for step in first_steps for offset in range(2)}
    if is_mixture and generator.random() < 0.7:
        arguments["index_location"] = create_sources({0: 1, entry_step: 5})
    else:
        arguments["global_batch_size"] = {0: batch_size, entry_step: generator.choice([3, 12])}
    steps = {}
    for step_count in (generator.randrange(6), generator.randrange(3), None):
        steps |= read_tokens(arguments, step_count, generator.randint(1, 3))[0]
    kept_steps = sorted(set(range(checkpoint.step, entry_step)) - skipped_steps)
    assert [steps[step] for step in kept_steps] == [original[step] for step in kept_steps]
    assert count_tokens(steps) == count_tokens(original, skipped_steps)


@pytest.mark.parametrize("order_version", [2, 3, 4])
@pytest.mark.parametrize(("split_count", "entry_step"), [(16, 8), (32, 8), (48, 9), (80, 10)])
def test_a_weight_after_the_round_of_the_skips_changes_no_earlier_step(
    tmp_path, arguments, monkeypatch, order_version, split_count, entry_step
):
    def create_mixture(weight):
        return {"web": Source(web_index), "code": Source(code_index, weight)}

    monkeypatch.setattr("exactstream.order.resume.ORDER_VERSION", order_version)
    web_index, code_index = arguments["index_location"], create_corpus(tmp_path / "code", 70)
    arguments |= {"index_location": create_mixture(1), "split_count": split_count}
    original = roll_back_finished_job(arguments, range(4, 8))
    steps, _ = run_steps(arguments, index_location=create_mixture({0: 1, entry_step: 3}))
    kept_steps = [2, 3, *range(8, entry_step)]
    assert [steps[step] for step in kept_steps] == [original[step] for step in kept_steps]
    assert list_row_ids(steps) == list_row_ids(original, range(4, 8))


@pytest.mark.parametrize("order_version", [2, 3, 4])
@pytest.mark.parametrize("stop_step", [19, 20, 21])
def test_a_batch_size_that_moves_a_weight_out_of_the_round_delivers_no_skipped_row(
    arguments, indexes, monkeypatch, order_version, stop_step
):
    """In order version 2, the weight postpones the rebalance at step 18 if it is in that round."""
    monkeypatch.setattr("exactstream.order.resume.ORDER_VERSION", order_version)
    code = Source(indexes["code"], {0: 1, stop_step + 1: 3})
    mixture = {"web": Source(indexes["web"]), "code": code}
    arguments |= {"index_location": mixture, "global_batch_size": 4, "split_count": 24}
    original = roll_back_finished_job(arguments, skipped_steps := range(17, stop_step))
    steps, _ = run_steps(arguments, global_batch_size={0: 4, stop_step: 24})
    assert list_row_ids(steps) == list_row_ids(original, skipped_steps)


@pytest.mark.parametrize("entry_step", [7, 20])
def test_a_new_weight_that_applies_early_delivers_no_skipped_row(arguments, indexes, entry_step):
    """The source "chat" ends in step 3, and the next weights apply there."""

    def create_mixture(weight):
        return {
            "chat": Source(indexes["chat"]),
            "code": Source(indexes["code"], weight),
            "web": Source(indexes["web"], {0: 0, 30: 3}),
        }

    arguments |= {"index_location": create_mixture({0: 0, 30: 1}), "global_batch_size": 8}
    arguments["transform"] = tokenize_row
    _, checkpoint = read_tokens(arguments, 1)
    original, _ = read_tokens(arguments)
    skip_steps(arguments, checkpoint, range(8, 10))
    arguments["index_location"] = create_mixture({0: 0, entry_step: 1})
    steps, _ = read_tokens(arguments)
    assert [steps[1], steps[2]] == [original[1], original[2]]
    assert count_tokens(steps) == count_tokens(original, {8, 9})


def test_a_future_batch_size_that_changes_lane_counts_delivers_no_skipped_row(
    tmp_path, arguments, monkeypatch
):
    """The second run adds a source, and the third a batch size that would give it more lanes."""
    monkeypatch.setattr("exactstream.order.defaults._OPEN_BYTE_COUNTS", (1, 1 << 30))
    sources = {"web": Source(arguments["index_location"])}
    arguments |= {"index_location": sources, "global_batch_size": 4, "split_count": 4}
    _, checkpoint = run_steps(arguments, 2)
    sources["web"] = Source(sources["web"].index_location, 0)
    sources["code"] = Source(create_corpus(tmp_path, 600, create_row=lambda i: {"code": i}))
    original, _ = run_steps(arguments, 2)
    arguments["global_batch_size"] = {0: 4, 20: 64}
    original |= run_steps(arguments)[0]
    skip_steps(arguments, checkpoint, range(6, 9))
    assert list_row_ids(run_steps(arguments)[0]) == list_row_ids(original, range(6, 9))


@pytest.mark.parametrize("drop_last", [False, True])
@pytest.mark.parametrize(("entry_step", "resumed_size"), [(9, {0: 16, 9: 12}), (5, 12)])
def test_a_schedule_that_repeats_the_changes_of_the_branch_keeps_all_steps(
    arguments, entry_step, resumed_size, drop_last
):
    arguments["drop_last"] = drop_last
    _, checkpoint = run_steps(arguments, 2)
    original = run_steps(arguments, 3)[0] | run_steps(arguments, global_batch_size=resumed_size)[0]
    skip_steps(arguments, checkpoint, range(30, 33))
    steps, _ = run_steps(arguments, global_batch_size={0: 16, entry_step: 12})
    assert steps == {step: ids for step, ids in original.items() if not 30 <= step < 33}


def test_a_batch_size_after_the_end_leaves_a_skip_cancellable(arguments):
    _, checkpoint = run_steps(arguments, 35)
    original, _ = run_steps(arguments)
    skip_steps(arguments, checkpoint, range(35, 37))
    arguments["global_batch_size"] = {0: 16, 40: 8}
    _, checkpoint = run_steps(arguments, 0)
    skip_steps(arguments, checkpoint, range(0))
    assert run_steps(arguments)[0] == {step: original[step] for step in (35, 36)}


@pytest.fixture
def deferred_skip(arguments):
    """Return the original steps, and a checkpoint at step 5 of a run that omits steps 20 to 22."""
    original = roll_back_finished_job(arguments, range(20, 23))
    arguments["global_batch_size"] = {0: 16, 10: 12}
    return {k: ids for k, ids in original.items() if k >= 5}, run_steps(arguments, 3)[1]


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_an_entry_that_is_removed_in_time_changes_no_step(arguments, deferred_skip, is_cancelled):
    original, checkpoint = deferred_skip
    if is_cancelled:
        skip_steps(arguments, checkpoint, range(0))
    expected = {k: ids for k, ids in original.items() if is_cancelled or not 20 <= k < 23}
    assert run_steps(arguments, global_batch_size=16)[0] == expected


@pytest.mark.parametrize("is_forked", [False, True])
def test_a_second_skip_names_the_rows_after_the_first_was_withheld(
    tmp_path, arguments, deferred_skip, is_forked
):
    original, checkpoint = deferred_skip
    with Loader(**arguments, read_only=True) as loader:  # It appends no start record.
        skipped_ids = {i for batch in loader if batch.step == 30 for i in batch.row_ids}
    skip_steps(arguments, checkpoint, range(0))
    if is_forked:
        fork_checkpoint(tmp_path / "checkpoints", checkpoint.checkpoint_id, tmp_path / "fork")
        arguments["checkpoint_location"] = tmp_path / "fork"
    skip_steps(arguments, checkpoint, range(30, 31))
    assert list_row_ids(run_steps(arguments)[0]) == sorted({*list_row_ids(original)} - skipped_ids)


@pytest.mark.parametrize("step_count", [2, 5, 9])
def test_replayed_steps_include_the_start_of_withholding(arguments, deferred_skip, step_count):
    steps = run_steps(arguments, step_count)[0] | run_steps(arguments)[0]
    replayer = StepReplayer(open_store(arguments["checkpoint_location"]))
    with open_index(arguments["index_location"]) as index:
        replayed = list(replayer.replay_steps(range(5, max(steps) + 1), {"default": index}))
    assert {s.step: [i.row_id for i in s.items] for s in replayed if not s.is_skipped} == steps


@pytest.mark.parametrize("batch_sizes", [{0: 8, 6: 580, 8: 8}, {0: 8, 8: 580}])
def test_drop_last_ignores_the_batch_size_of_omitted_steps(arguments, batch_sizes):
    arguments |= {"global_batch_size": 8, "split_count": 8}
    expected = list_row_ids(roll_back_finished_job(arguments, range(6, 8)), range(6, 8))
    with Loader(**arguments | {"global_batch_size": batch_sizes, "drop_last": True}) as loader:
        *batches, last = loader
    assert last.is_last_in_epoch
    assert len(last.dropped_row_ids) < batch_sizes[8]
    row_ids = [row_id for batch in (*batches, last) for row_id in batch.row_ids]
    assert sorted(row_ids + last.dropped_row_ids) == expected


@pytest.mark.parametrize("order_version", [2, 3, 4])
@pytest.mark.parametrize("has_omitted_steps", [False, True])
def test_a_job_that_a_source_has_ended_stays_ended(
    arguments, indexes, monkeypatch, order_version, has_omitted_steps
):
    def create_mixture(weight, ends_job=True):
        chat = Source(indexes["chat"], weight, ends_job=ends_job)
        return {"web": Source(indexes["web"]), "chat": chat}

    monkeypatch.setattr("exactstream.order.resume.ORDER_VERSION", order_version)
    arguments |= {"index_location": create_mixture(1), "global_batch_size": 4, "split_count": 4}
    if has_omitted_steps:
        roll_back_finished_job(arguments, range(5, 7))
    else:
        run_steps(arguments, 2)
    arguments["global_batch_size"] = 16
    weight = {0: 1, 7 if has_omitted_steps else 5: 0}
    assert list(run_steps(arguments, index_location=create_mixture(weight))[0]) == [2, 3, 4]
    for _ in range(2):
        assert run_steps(arguments, index_location=create_mixture(weight))[0] == {}
    assert run_steps(arguments, index_location=create_mixture(weight, ends_job=False))[0]


@pytest.mark.parametrize("checkpoint_step", [2, 33, 34])
@pytest.mark.parametrize("stop_step", [36, 40, 72])
@pytest.mark.parametrize("step_counts", [(None, None), (0, 1, 0, 31, None), (32, None)])
def test_each_epoch_reports_its_dropped_rows_once(
    arguments, checkpoint_step, stop_step, step_counts
):
    """Each of the three epochs has 36 steps."""
    arguments |= {"drop_last": True, "epoch_count": 3}
    _, checkpoint = run_steps(arguments, checkpoint_step)

    def list_dropped_rows(step_count):
        with Loader(**arguments) as loader:
            list(islice(loader, step_count))
            save_progress(loader).result()
            return list(loader.dropped_row_ids.items())

    expected = list_dropped_rows(None)
    skip_steps(arguments, checkpoint, range(34, stop_step))
    skip_steps(arguments, checkpoint, range(107, 108))
    assert [entry for count in step_counts for entry in list_dropped_rows(count)] == expected


@pytest.mark.parametrize("ranges", [[(20, 23)], [(21, 22), (19, 25)], [(22, 24), (22, 24)]])
@pytest.mark.parametrize("batch_size", [16, {0: 16, 10: 12}, {0: 16, 10: 12, 15: 8}])
def test_a_skip_repeated_at_an_earlier_checkpoint_stays_pending_before_the_entry(
    arguments, ranges, batch_size
):
    _, ancestor = run_steps(arguments, 1)
    original, checkpoint = run_steps(arguments, 1)
    original |= run_steps(arguments)[0]
    skip_steps(arguments, checkpoint, range(20, 23))
    original |= run_steps(arguments, global_batch_size={0: 16, 10: 12})[0]
    for bounds in ranges:
        skip_steps(arguments, ancestor, range(*bounds))
    arguments["global_batch_size"] = batch_size
    steps, checkpoint = run_steps(arguments, 8)
    assert steps == {step: original[step] for step in range(1, 9)}
    expected = list_row_ids(original, range(*ranges[-1]))
    assert list_row_ids(steps | run_steps(arguments)[0]) == expected
    skip_steps(arguments, checkpoint, range(0))
    assert list_row_ids(steps | run_steps(arguments)[0]) == list_row_ids(original)


@pytest.mark.parametrize("reads_ahead", [False, True])
@pytest.mark.parametrize(
    ("changes", "cancelled_steps"),
    [({"global_batch_size": 3}, None), ({"drop_last": False}, None), ({}, range(0))],
)
def test_no_resume_continues_an_epoch_that_skipped_steps_have_ended(
    arguments, changes, cancelled_steps, reads_ahead
):
    arguments |= {"drop_last": True, "epoch_count": 2}
    roll_back_finished_job(arguments, range(34, 36))
    with Loader(**arguments) as loader:
        last = next(batch for batch in loader if batch.is_last_in_epoch)
        if reads_ahead:
            next(loader)
        checkpoint = loader.save_checkpoint(after_batch=last).result()
    assert last.step == 33 and last.dropped_row_ids
    skip_steps(arguments, checkpoint, cancelled_steps)
    with Loader(**arguments | changes) as loader:
        first, *_ = loader
        assert (first.step, first.epoch) == (36, 1)
        assert 0 not in loader.dropped_row_ids
        assert save_progress(loader).result().bad_row_count == 2 * checkpoint.bad_row_count > 0


@pytest.mark.parametrize(("step_count", "remaining"), [(1, ()), (9, (range(20, 23),))])
def test_a_cancel_names_the_skips_that_remain(
    arguments, deferred_skip, caplog, step_count, remaining
):
    skip_steps(arguments, run_steps(arguments, step_count)[1], range(0))
    assert caplog.text.count("Cannot cancel skip_steps 20:23") == len(remaining)
    assert run_steps(arguments, 0)[1].skipped_steps == remaining


def test_a_state_dict_includes_the_skipped_steps_that_end_its_epoch(arguments):
    arguments["epoch_count"] = 2
    original = roll_back_finished_job(arguments, range(34, 37))
    with Loader(**arguments) as loader:
        next(batch for batch in loader if batch.is_last_in_epoch)
        loader.mark_state_saved(state := save_state(loader))
        next(loader)
        save_state(loader)
    with Loader(**arguments) as loader:
        loader.load_state_dict(state)
        assert (state["step"], loader.resumed_checkpoint.epoch) == (37, 1)
        assert [batch.row_ids for batch in loader] == [original[step] for step in range(37, 74)]


def test_an_entry_may_name_a_skipped_step_that_ended_the_epoch(arguments):
    def read_batch(step):
        schedule = {0: arguments["global_batch_size"], step: 5}
        with Loader(**arguments | {"global_batch_size": schedule | later_entries}) as loader:
            batch = next(loader)
            save_progress(loader).result()
        return batch.step, len(batch.rows)

    arguments["epoch_count"], later_entries = 2, {}
    roll_back_finished_job(arguments, range(34, 37))
    with Loader(**arguments) as loader:
        assert next(batch for batch in loader if batch.is_last_in_epoch).step == 33
        save_progress(loader).result()
    with pytest.raises(ConfigurationError, match="it has 5 at step 33"):
        read_batch(33)
    assert read_batch(34) == (37, 5)
    later_entries[50] = 6  # The latest checkpoint no longer lists the skip.
    assert read_batch(34) == (38, 5)
    for step, message in [(33, "5 at step 33"), (38, "16 at step 37")]:
        with pytest.raises(ConfigurationError, match=message):
            read_batch(step)
