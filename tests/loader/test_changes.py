"""Schedules, partial epochs and changes at a resume, through the real loader."""

from collections import Counter
from contextlib import closing
from itertools import islice

import pytest

from exactstream import (
    Loader,
    LoaderOptions,
    PackingOptions,
    Source,
    TransformOptions,
    list_checkpoints,
)
from exactstream.errors import ConfigurationError
from exactstream.index import open_index
from exactstream.replay import StepReplayer
from exactstream.storage import open_store
from tests.support.loader_jobs import create_corpus, run_ranks
from tests.support.progress import save_progress


def run_steps(index_location, world_size=1, step_count=None, **arguments):
    """Take up to `step_count` steps and save a checkpoint. Return each step's batches by rank."""

    def consume(loader):
        batches = list(islice(loader, step_count))
        save_progress(loader).result()
        return batches

    return list(zip(*run_ranks(world_size, consume, index_location, **arguments), strict=True))


def list_rows(batches):
    columns = ((batch.source_names, batch.source_epochs, batch.row_ids) for batch in batches)
    return sorted(row for values in columns for row in zip(*values, strict=True))


def tokenize_row(row):
    return [row["id"] * 1000 + offset for offset in range(row["length"])]


def create_documents(directory, lengths):
    return create_corpus(directory, len(lengths), create_row=lambda i: {"length": lengths[i]})


def test_schedules_give_the_same_steps_with_and_without_resumes(tmp_path):
    sources = {
        "code": Source(create_corpus(tmp_path / "code", 50), {0: 0, 3: 1, 9: 0}, epoch_count=None),
        "web": Source(create_corpus(tmp_path / "web", 900), {0: 3, 6: 1}),
    }
    arguments = {"global_batch_size": {0: 16, 5: 128}}
    steps = run_steps(sources, checkpoint_location=tmp_path / "whole", **arguments)
    counts = [(len(batch.rows), batch.source_names.count("code")) for (batch,) in steps[:10]]
    assert counts == [(16, 0)] * 3 + [(16, 4)] * 2 + [(128, 32)] + [(128, 64)] * 3 + [(128, 0)]
    resumed = []
    for world_size, step_count in [(2, 3), (4, 1), (1, 2), (3, 4), (2, None)]:
        location = tmp_path / "resumed"
        resumed += run_steps(
            sources, world_size, step_count, checkpoint_location=location, **arguments
        )
    assert list(map(list_rows, resumed)) == list(map(list_rows, steps))
    assert [c.global_batch_size for c in list_checkpoints(location)] == [16, 16, 128, 128, 128]
    with Loader(sources, checkpoint_location=location, **arguments) as loader:
        assert loader.split_count == loader.global_batch_size == 128


@pytest.mark.parametrize(
    ("batch_size", "weight", "message"),
    [
        ({0: 4, 1: 8}, 1, "global_batch_size rewrites consumed steps: it has 8 at step 1, .* 4"),
        ({0: 4, 5: 8}, 1, "global_batch_size rewrites consumed steps: it has 4 at step 2, .* 8"),
        (8, {0: 1, 3: 2}, "weight of source 'web' rewrites consumed steps: it has 2 at step 3"),
    ],
)
def test_a_schedule_cannot_rewrite_consumed_steps(tmp_path, batch_size, weight, message):
    index_location = create_corpus(tmp_path, 100)

    def run_job(batch_size, weight):
        sources = {"web": Source(index_location, weight)}
        location = tmp_path / "run"
        return run_steps(sources, 1, 2, global_batch_size=batch_size, checkpoint_location=location)

    run_job(4, 1)
    run_job(8, 1)
    with pytest.raises(ConfigurationError, match=message):
        run_job(batch_size, weight)
    assert [len(batch.rows) for (batch,) in run_job({0: 4, 2: 8, 5: 9}, {0: 1, 4: 2})] == [8, 9]


@pytest.mark.parametrize(
    ("source_arguments", "batch_size", "message"),
    [
        ({"weight": {5: 1}}, 4, "weight needs a value for step 0"),
        ({"weight": {0: 1, 5: -1}}, 4, r"weight\[5\] must be a finite number"),
        ({"weight": {0: 1, 5: 0}}, 4, "all are 0 at step 5"),
        ({}, {0: 4, "9": 8}, "a step of global_batch_size must be an integer"),
        ({}, {0: 4, 9: 0}, r"global_batch_size\[9\] must be at least 1"),
        ({"epoch_count": 0.0}, 4, "epoch_count must be above 0"),
        ({"epoch_count": float("nan")}, 4, "epoch_count must be a finite number"),
    ],
)
def test_invalid_schedules_are_refused_by_name(tmp_path, source_arguments, batch_size, message):
    with pytest.raises(ConfigurationError, match=message):
        Loader({"web": Source(tmp_path, **source_arguments)}, global_batch_size=batch_size)


@pytest.mark.parametrize("order_version", [1, 2])
def test_replay_follows_schedules_between_any_two_checkpoints(tmp_path, monkeypatch, order_version):
    code, web = create_corpus(tmp_path / "code", 9), create_corpus(tmp_path / "web", 90, {3, 70})
    weight, epoch_count = ({0: 0, 2: 1, 5: 4, 8: 0.5}, 4.5) if order_version == 2 else (1, 4)
    sources = {"code": Source(code, weight, epoch_count=epoch_count), "web": Source(web)}
    arguments, expected = {"split_count": 6, "checkpoint_location": tmp_path / "run"}, []
    with monkeypatch.context() as patch:
        patch.setattr("exactstream.order.resume.ORDER_VERSION", order_version)
        with Loader(sources, global_batch_size={0: 4, 3: 10}, **arguments) as loader:
            for batch in loader:
                expected.append(list_rows([batch]))
                save_progress(loader).result()
    with (
        closing(open_store(tmp_path / "run")) as store,
        open_index(code) as code_index,
        open_index(web) as web_index,
    ):
        indexes = {"code": code_index, "web": web_index}
        steps = list(StepReplayer(store).replay_steps(range(len(expected)), indexes))
    assert [
        sorted((i.source, i.source_epoch, i.row_id) for i in s.items) for s in steps
    ] == expected


def test_a_partial_epoch_can_be_completed_later(tmp_path):
    index_location = create_corpus(tmp_path, 200)
    arguments = {"global_batch_size": 16, "checkpoint_location": tmp_path / "run"}
    steps = run_steps(Source(index_location, epoch_count=1.25), 2, **arguments)
    rows = [row for batches in steps for row in list_rows(batches)]
    assert Counter(epoch for _, epoch, _ in rows) == {0: 200, 1: 50}
    steps = run_steps(index_location, 3, 2, epoch_count=2, **arguments)
    with pytest.raises(ConfigurationError, match=r"epoch_count=1\.9 would shorten epoch 1"):
        run_steps(index_location, epoch_count=1.9, **arguments)
    steps += run_steps(index_location, epoch_count=2, **arguments)
    rows += [row for batches in steps for row in list_rows(batches)]
    assert sorted(rows) == [("default", epoch, i) for epoch in range(2) for i in range(200)]


def test_an_unshuffled_job_follows_the_files(tmp_path):
    index_location = create_corpus(tmp_path, 90, bad_ids={7})
    arguments = {"global_batch_size": 8, "split_count": 1, "checkpoint_location": tmp_path / "run"}
    steps = run_steps(index_location, 1, 4, shuffle=False, **arguments)
    with pytest.raises(ConfigurationError, match="shuffle mismatch"):
        run_steps(index_location, **arguments)
    steps += run_steps(index_location, shuffle=False, **arguments)
    assert [i for (batch,) in steps for i in batch.row_ids] == [i for i in range(90) if i != 7]


@pytest.mark.parametrize("order_version", [1, 2])
def test_sequence_length_and_columns_change_at_a_resume(tmp_path, monkeypatch, order_version):
    monkeypatch.setattr("exactstream.order.resume.ORDER_VERSION", order_version)
    lengths = [600 if i == 5 else i % 9 for i in range(60)]
    index_location, token_ids = create_documents(tmp_path, lengths), []
    for run_index, sequence_length in enumerate([4, 16, 3, 9, 2, 32]):
        steps = run_steps(
            index_location,
            1 + run_index % 3,
            None if sequence_length == 32 else 4,
            global_batch_size=4,
            split_count=4,
            transform=tokenize_row,
            packing=PackingOptions(sequence_length, None),
            columns=["id", "length"] if run_index % 2 else None,
            checkpoint_location=tmp_path / "run",
        )
        sequences = [row for batches in steps for batch in batches for row in batch.rows]
        assert {len(sequence.token_ids) for sequence in sequences} == {sequence_length}
        token_ids += [i for s in sequences for i in s.token_ids[: s.document_boundaries[-1]]]
    assert sorted(token_ids) == [i * 1000 + o for i, n in enumerate(lengths) for o in range(n)]


@pytest.mark.parametrize("source_arguments", [{"weight": {0: 1, 9: 2}}, {"epoch_count": 1.5}])
def test_order_version_1_refuses_what_it_cannot_do(tmp_path, monkeypatch, source_arguments):
    index_location = create_corpus(tmp_path, 50)
    arguments = {"global_batch_size": 4, "checkpoint_location": tmp_path / "run"}
    with monkeypatch.context() as patch:
        patch.setattr("exactstream.order.resume.ORDER_VERSION", 1)
        run_steps({"web": Source(index_location)}, 1, 2, **arguments)
    with pytest.raises(ConfigurationError, match="needs order version 2"):
        run_steps({"web": Source(index_location, **source_arguments)}, **arguments)


def test_ranks_get_equal_batches_with_small_repeating_packed_sources(tmp_path):
    sources = {
        "web": Source(create_documents(tmp_path / "web", [900, *[11] * 200]), 4, ends_job=True)
    }
    for row_count in (3, 5, 12):
        location = create_documents(tmp_path / str(row_count), [70, *[5] * (row_count - 1)])
        sources[f"small{row_count}"] = Source(location, epoch_count=None)
    steps = run_steps(
        sources,
        4,
        global_batch_size=16,
        transform=tokenize_row,
        packing=PackingOptions(8, -1),
        checkpoint_location=tmp_path / "run",
    )
    assert len(steps) > 40
    assert {len(batch.rows) for batches in steps[:-1] for batch in batches} == {4}


def test_a_tail_pads_one_sequence_and_transforms_a_long_row_twice_at_most(tmp_path):
    call_counts = Counter()

    def count_calls(row):
        call_counts[row["id"]] += 1
        return tokenize_row(row)

    index_location = create_documents(tmp_path, [999, *[13] * 90])
    packing = PackingOptions(8, -1)
    options = LoaderOptions(transform=TransformOptions(process_count=0))
    with Loader(
        index_location,
        global_batch_size=64,
        transform=count_calls,
        packing=packing,
        options=options,
    ) as loader:
        padding_counts = [row.padding_token_count for batch in loader for row in batch.rows]
    assert padding_counts == [0] * 282 + [4]
    assert 1 <= call_counts[0] <= 3  # The third call samples the transform's results.


def read_sources_by_step(sources, world_size, step_counts, **arguments):
    """Run one launch per entry of `step_counts`. Return each step's sorted (source, row ID)s."""

    def consume_steps(loader):
        batches = list(islice(loader, step_count))
        save_progress(loader)
        return batches

    steps = {}
    for step_count in step_counts:  # noqa: B007
        for batches in run_ranks(world_size, consume_steps, sources, **arguments):
            for batch in batches:
                rows = zip(batch.source_names, batch.row_ids, strict=True)
                steps[batch.step] = sorted([*steps.get(batch.step, ()), *rows])
    return steps


@pytest.mark.parametrize("order_version", [2, 3])
@pytest.mark.parametrize("ends_job", [False, True])
def test_later_weights_apply_early_if_the_active_sources_end(
    tmp_path, monkeypatch, order_version, ends_job
):
    monkeypatch.setattr("exactstream.order.resume.ORDER_VERSION", order_version)
    web_index = create_corpus(tmp_path / "web", 82, bad_ids=range(0, 82, 6))
    sources = {
        "web": Source(web_index, {0: 1, 10: 0, 12: 1, 30: 0}, ends_job=ends_job),
        "anneal": Source(create_corpus(tmp_path / "anneal", 20), {0: 0, 10: 1, 12: 0}),
        "chat": Source(create_corpus(tmp_path / "chat", 30), {0: 0, 30: 1}),
    }
    steps, resumed_steps = (
        read_sources_by_step(
            sources,
            len(counts) // 9 + 1,
            counts,
            global_batch_size=8,
            checkpoint_location=tmp_path / f"job-{len(counts)}",
        )
        for counts in ([None], [7, *[1] * 8, None])
    )
    assert steps == resumed_steps
    expected = [("web", i) for i in range(82) if i % 6]
    if not ends_job:
        expected += [("anneal", i) for i in range(20)] + [("chat", i) for i in range(30)]
    assert sorted(row for rows in steps.values() for row in rows) == sorted(expected)
    assert {len(steps[step]) for step in range(len(steps) - 1)} == {8}


def test_a_future_batch_size_changes_no_earlier_step_of_a_mixture(tmp_path):
    sources = {
        "code": Source(create_corpus(tmp_path / "code", 200), 1),
        "web": Source(create_corpus(tmp_path / "web", 800), 4),
    }
    constant, scheduled = (
        read_sources_by_step(
            sources,
            1,
            [12],
            global_batch_size=sizes,
            split_count=40,
            checkpoint_location=tmp_path / f"job-{len(sizes)}",
        )
        for sizes in ({0: 40}, {0: 40, 8: 15})
    )
    assert [scheduled[step] for step in range(8)] == [constant[step] for step in range(8)]
    assert {sum(name == "code" for name, _ in scheduled[step]) for step in range(8, 12)} == {3}


def test_only_steps_from_the_resume_on_need_a_positive_weight(tmp_path):
    first = {"web": Source(create_corpus(tmp_path / "web", 100))}
    code_index = create_corpus(tmp_path / "code", 24, create_row=lambda _: {"is_code": True})
    second = {"code": Source(code_index, {0: 0, 5: 2, 7: 5})}
    arguments = {"global_batch_size": 8, "checkpoint_location": tmp_path / "job"}
    read_sources_by_step(first, 1, [4], **arguments)
    with pytest.raises(ConfigurationError, match="all are 0 at step 4"):
        read_sources_by_step(second, 1, [None], **arguments)
    read_sources_by_step(first, 1, [1], **arguments)
    assert list(read_sources_by_step(second, 2, [None], **arguments)) == [5, 6, 7]
