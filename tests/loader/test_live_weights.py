"""Weights that change while a job runs. Each job must equal one with that schedule."""

import json
import shutil
from contextlib import closing
from itertools import chain, islice

import pytest

from exactstream import (
    ElasticBatchSize,
    Loader,
    Source,
    fork_checkpoint,
    iterate_bad_rows,
    list_checkpoints,
    roll_back_to_checkpoint,
    set_weights,
)
from exactstream.checkpoint.weight_requests import wait_for_step, write_weight_request
from exactstream.cli import main
from exactstream.errors import ConfigurationError, CoordinationError
from exactstream.storage import open_store
from tests.support.balanced_jobs import PACKING, tokenize_row
from tests.support.elastic_jobs import ElasticJob, WorkerProcess
from tests.support.loader_jobs import create_corpus, run_ranks

NEW_WEIGHTS = {"web": 1, "code": 3}


@pytest.fixture(scope="module")
def indexes(tmp_path_factory):
    return {
        name: create_corpus(
            tmp_path_factory.mktemp(name),
            row_count,
            range(0, row_count, 37),
            create_row=lambda row_id, name=name: {"length": 1 + row_id % 13, "source": name},
        )
        for name, row_count in (("web", 900), ("code", 200))
    }


@pytest.fixture
def create_arguments(indexes, tmp_path):
    def create(web=3, code=1, **changes):
        weights = {"web": web, "code": code}
        sources = {n: Source(i, weights[n], epoch_count=None) for n, i in indexes.items()}
        return {
            "index_location": sources,
            "global_batch_size": 16,
            "prefetch_rows": 64,
            "checkpoint_location": tmp_path / "checkpoints",
        } | changes

    return create


def list_rows(batch):
    return sorted(zip(batch.source_names, batch.source_epochs, batch.row_ids, strict=True))


def train(arguments, stop_step, saved_step=None):
    steps = {}
    with Loader(**arguments) as loader:
        for batch in loader:
            steps[batch.step] = list_rows(batch)
            if batch.step + 1 == saved_step:
                loader.save_checkpoint(after_batch=batch).result()
            if batch.step + 1 >= stop_step:
                return steps


def read_scheduled_steps(create_arguments, step, stop_step):
    weights = {"web": {0: 3, step: 1}, "code": {0: 1, step: 3}}
    return train(create_arguments(**weights, checkpoint_location=None), stop_step)


def train_through_change(arguments, is_saved):
    """Save at step 2, and perhaps 10 steps after the change. Return its step and all steps."""
    with Loader(**arguments) as loader:
        steps = {}
        for batch in loader:
            steps[batch.step] = list_rows(batch)
            if batch.step == 1:
                loader.save_checkpoint(after_batch=batch).result()
                step = loader.set_weights(NEW_WEIGHTS).result()
            elif batch.step > 1 and batch.step == step + 9:
                if is_saved:
                    loader.save_checkpoint(after_batch=batch).result()
                assert batch.next_position
                return step, steps


def save_and_take_position(arguments):
    """Save step 1, and return the position of step 101."""
    with Loader(**arguments) as loader:
        loader.save_checkpoint(after_batch=next(loader)).result()
        return [next(loader) for _ in range(100)][-1].next_position


def test_all_ranks_change_at_one_step(create_arguments):
    def consume(loader):
        step = loader.rank or loader.set_weights(NEW_WEIGHTS, step=150).result()
        if loader.rank:
            with pytest.raises(ConfigurationError, match="only rank 0"):
                loader.set_weights(NEW_WEIGHTS)
        return step, [list_rows(next(loader)) for _ in range(170)]

    steps, batches = zip(*run_ranks(3, consume, **create_arguments()), strict=True)
    assert steps[0] == 150
    merged = [sorted(chain(*parts)) for parts in zip(*batches, strict=True)]
    assert merged == list(read_scheduled_steps(create_arguments, 150, 170).values())
    counts = [sum(row[0] == "code" for row in rows) for rows in merged]
    assert counts == [4] * 150 + [12] * 20


@pytest.mark.parametrize("is_saved", [False, True])
@pytest.mark.parametrize("read_only", [False, True])
def test_resume_repeats_the_change(create_arguments, is_saved, read_only):
    step, steps = train_through_change(create_arguments(), is_saved)
    resumed = train(create_arguments(read_only=read_only), step + 30)
    expected = read_scheduled_steps(create_arguments, step, step + 30)
    assert min(resumed) == (step + 10 if is_saved else 2)
    assert (steps | resumed, resumed | steps) == (expected, expected)


def test_resume_at_a_logged_step_has_the_change(create_arguments):
    step, _ = train_through_change(create_arguments(), False)
    with Loader(**create_arguments()) as loader:
        loader.load_state_dict({"step": step + 3})
        rows = [list_rows(next(loader)) for _ in range(20)]
    assert rows == list(read_scheduled_steps(create_arguments, step, step + 23).values())[-20:]


@pytest.mark.parametrize("is_saved", [False, True])
def test_another_argument_replaces_the_live_weight_of_its_source(create_arguments, is_saved):
    step, _ = train_through_change(create_arguments(), is_saved)
    steps = train(create_arguments(web=9), step + 30)
    assert sum(row[0] == "code" for row in steps[step + 29]) == 4


def test_schedule_may_state_the_change(create_arguments):
    step, _ = train_through_change(create_arguments(), True)
    with pytest.raises(ConfigurationError, match="rewrites consumed steps"):
        train(create_arguments(web={0: 3, step: 2}), step + 30)
    steps = train(create_arguments(web={0: 3, step: 1}, code={0: 1, step: 3}), step + 30)
    assert steps.items() <= read_scheduled_steps(create_arguments, step, step + 30).items()


def test_change_after_a_resume_waits_for_the_end_of_the_log(create_arguments):
    save_and_take_position(arguments := create_arguments())
    with Loader(**arguments) as loader:
        future, steps = loader.set_weights(NEW_WEIGHTS), {}
        while not (future.done() and future.result() + 5 in steps):
            batch = next(loader)
            steps[batch.step] = list_rows(batch)
            assert batch.next_position
    assert future.result() > 100
    expected = read_scheduled_steps(create_arguments, future.result(), max(steps) + 1)
    assert steps == {step: expected[step] for step in steps}


@pytest.mark.parametrize("is_logged", [False, True])
@pytest.mark.parametrize("offset", [-3, -1, 2])
def test_skip_near_a_change_keeps_the_rows_of_all_other_steps(
    create_arguments, tmp_path, is_logged, offset
):
    arguments = create_arguments()
    step, _ = train_through_change(arguments, False)
    location, skipped = arguments["checkpoint_location"], range(step + offset, step + offset + 2)
    if not is_logged:
        shutil.rmtree(location / "step-log")
    checkpoint_id = list_checkpoints(location)[0].checkpoint_id
    roll_back_to_checkpoint(location, checkpoint_id, skip_steps=skipped)
    resumed = train(arguments, step + 2, saved_step=step + 2)
    fork_checkpoint(location, list_checkpoints(location)[-1].checkpoint_id, tmp_path / "fork")
    expected = read_scheduled_steps(create_arguments, step, step + 40)
    expected = {number: expected[number] for number in range(2, step + 40) if number not in skipped}
    for path in (location, tmp_path / "fork"):
        assert resumed | train(create_arguments(checkpoint_location=path), step + 40) == expected


@pytest.mark.parametrize("is_logged", [False, True])
def test_skip_with_another_weight_argument_withholds_its_rows(create_arguments, is_logged):
    step, steps = train_through_change(arguments := create_arguments(), False)
    location = arguments["checkpoint_location"]
    if not is_logged:
        shutil.rmtree(location / "step-log")
    checkpoint_id = list_checkpoints(location)[0].checkpoint_id
    roll_back_to_checkpoint(location, checkpoint_id, skip_steps=range(step + 2, step + 4))
    resumed = train(create_arguments(code={0: 1, 10**6: 2}), step + 400)
    delivered = [*steps[0], *steps[1], *chain(*resumed.values())]
    skipped = {*steps[step + 2], *steps[step + 3]}
    assert len({*delivered}) == len(delivered)
    assert skipped.isdisjoint(delivered)
    assert {*chain(*steps.values())} <= {*delivered, *skipped}


@pytest.mark.parametrize("is_saved", [False, True])
@pytest.mark.parametrize("flags", [[], ["--read-data"]])
def test_show_has_the_rows_after_a_change(create_arguments, indexes, capsys, is_saved, flags):
    step, steps = train_through_change(arguments := create_arguments(), is_saved)
    sources = [text for name, index in indexes.items() for text in ("--source", name, str(index))]
    location = ["--checkpoint-location", str(arguments["checkpoint_location"])]
    assert main(["show", *sources, *location, "--step", str(step + 4), "--json", *flags]) == 0
    (shown,) = json.loads(capsys.readouterr().out)
    rows = sorted((item["source"], item["source_epoch"], item["row_id"]) for item in shown["items"])
    assert rows == steps[step + 4]


def test_fork_keeps_the_weights_and_takes_further_changes(create_arguments, tmp_path):
    step, _ = train_through_change(create_arguments(), True)
    original, fork = tmp_path / "checkpoints", tmp_path / "fork"
    fork_checkpoint(original, list_checkpoints(original)[-1].checkpoint_id, fork)
    with pytest.raises(CoordinationError, match="no run has applied weight change 2"):
        set_weights(fork, {"web": 3}, step=step + 40, timeout_seconds=0)
    steps = train(create_arguments(checkpoint_location=fork), step + 41)
    assert [sum(row[0] == "code" for row in steps[step + k]) for k in (39, 40)] == [12, 8]


def test_request_before_a_launch_applies_from_its_first_rounds_on(create_arguments):
    arguments = create_arguments()
    train(arguments, 50, saved_step=2)
    with closing(open_store(arguments["checkpoint_location"])) as store:
        write_weight_request(store, NEW_WEIGHTS, 20)
    assert train(arguments, 60).items() <= read_scheduled_steps(create_arguments, 20, 60).items()


@pytest.mark.parametrize(
    ("weights", "step", "message"),
    [
        ({}, None, "must map source names"),
        ({"web": -1}, None, r"weights\['web'\]"),
        ({"web": float("nan")}, None, r"weights\['web'\]"),
        ({"books": 1}, None, "no source 'books'"),
        ({"code": 1}, None, "'code' has weight=0"),
        ({"web": 0}, None, "needs a source with a positive weight"),
        ({"web": 2}, 1, "step 1 is already planned"),
    ],
)
def test_invalid_change_is_refused_and_the_job_goes_on(create_arguments, weights, step, message):
    with Loader(**create_arguments(code=0)) as loader:
        next(loader)
        with pytest.raises(ConfigurationError, match=message):
            loader.set_weights(weights, step=step).result()
        step = loader.set_weights({"web": 5}).result()
        assert all(next(loader).global_row_count == 16 for _ in range(step + 2))


def test_resume_logs_its_steps_after_a_refused_change(create_arguments):
    with Loader(**create_arguments()) as loader:
        loader.save_checkpoint(after_batch=next(loader)).result()
        assert loader.set_weights(NEW_WEIGHTS, step=1).exception()
        assert [next(loader) for _ in range(30)][-1].next_position
    with Loader(**create_arguments()) as loader:
        batches = [next(loader) for _ in range(100)]
        assert batches[-1].next_position
    assert {batch.source_names.count("code") for batch in batches} == {4}


def test_change_follows_an_entry_that_has_applied_early(create_arguments, indexes):
    sources = {
        "web": Source(indexes["web"], {0: 0, 1000: 1}, epoch_count=None),
        "code": Source(indexes["code"]),
    }
    with Loader(**create_arguments(index_location=sources)) as loader:
        assert any("web" in batch.source_names for batch in loader)
        assert loader.set_weights({"web": 2}).result() == 1001


def test_job_without_a_mixture_or_a_location_is_refused(create_arguments, indexes):
    with Loader(**create_arguments(index_location=indexes["web"])) as loader:
        assert "only in a mixture" in str(loader.set_weights({"default": 2}).exception())
    with (
        Loader(**create_arguments(checkpoint_location=None)) as loader,
        pytest.raises(ConfigurationError, match="needs a checkpoint_location"),
    ):
        loader.set_weights(NEW_WEIGHTS)


@pytest.mark.parametrize("batch_size", [12, ElasticBatchSize(12)])
def test_elastic_job_keeps_a_change_through_the_loss_of_its_leader(
    create_arguments, tmp_path, capsys, batch_size
):
    changes = {"global_batch_size": batch_size, "packing": PACKING, "transform": tokenize_row}
    job = ElasticJob(create_arguments(**changes), tmp_path, WorkerProcess)
    steps = {}

    def train_until(stop_step):
        while job.step < stop_step:
            batches = job.take_step()
            pairs = (zip(b["source_names"], b["row_ids"], strict=True) for b in batches)
            rows = sorted(row for pair in pairs for row in pair)
            assert steps.setdefault(job.step - 1, rows) == rows

    try:
        job.join_group(job.start_workers(3))
        train_until(3)
        command = ["set-weights", str(tmp_path / "checkpoints"), "web=1", "code=3", "--json"]
        assert main(command) == 0
        step = json.loads(capsys.readouterr().out)["step"]
        job.members[0].kill()
        job.join_group(job.members[1:], 2)
        train_until(step + 10)
        job.close()
        job.join_group(job.start_workers(4), step - 2)
        train_until(step + 20)
    finally:
        job.close()
    weights = {"web": {0: 3, step: 1}, "code": {0: 1, step: 3}}
    with Loader(**create_arguments(**weights, **changes, checkpoint_location=None)) as loader:
        batches = [next(loader) for _ in range(step + 20)]
    assert steps == {b.step: sorted(zip(b.source_names, b.row_ids, strict=True)) for b in batches}


def test_elastic_launch_repeats_a_change_that_an_older_step_log_lacks(create_arguments):
    save_and_take_position(arguments := create_arguments())
    with closing(open_store(arguments["checkpoint_location"])) as store:
        write_weight_request(store, NEW_WEIGHTS, 50)
    expected = read_scheduled_steps(create_arguments, 50, 60)
    assert train(arguments, 60).items() <= expected.items()
    start = {"step": 1}
    for group_id, stop_step in enumerate([55, 60]):  # The second continues the log of the first.
        with Loader(**arguments, elastic=True) as loader:
            loader.join_group(group_id=group_id, rank=0, world_size=1, **start)
            for step in range(start["step"], stop_step):
                batch = next(loader)
                assert list_rows(batch) == expected[step]
            start = {"step": stop_step, "position": batch.next_position}


def test_change_before_the_load_of_a_later_position_applies(create_arguments):
    position = save_and_take_position(arguments := create_arguments())
    with closing(open_store(arguments["checkpoint_location"])) as store:
        number = write_weight_request(store, NEW_WEIGHTS, None)
        with Loader(**arguments) as loader:
            assert wait_for_step(store, number, lambda: False) < position["step"]
            loader.load_state_dict(position)
            steps = {batch.step: list_rows(batch) for batch in islice(loader, 60)}
            step = wait_for_step(store, number, lambda: False)
    assert position["step"] <= step < max(steps)
    assert steps.items() <= read_scheduled_steps(create_arguments, step, 161).items()


@pytest.mark.parametrize("has_lineage", [False, True])
def test_position_of_a_run_that_loaded_one_before_a_change_can_be_loaded(
    create_arguments, tmp_path, has_lineage
):
    position = save_and_take_position(arguments := create_arguments())
    with closing(open_store(arguments["checkpoint_location"])) as store:
        write_weight_request(store, NEW_WEIGHTS, 150)
    steps = {}
    for stop_step in (120, 140, 160, 180):
        with Loader(**arguments) as loader:
            loader.load_state_dict(position if has_lineage else {"step": position["step"]})
            batches = list(islice(loader, stop_step - position["step"]))
            position = batches[-1].next_position
            steps |= {batch.step: list_rows(batch) for batch in batches}
            if stop_step == 180:
                loader.save_checkpoint(after_batch=batches[-1]).result()
    weights = {"web": {0: 3, 150: 1}, "code": {0: 1, 150: 3}}
    expected = train(create_arguments(**weights, checkpoint_location=tmp_path / "other"), 180, 180)
    assert steps == {step: expected[step] for step in range(101, 180)}
    bad_rows, expected_bad_rows = (
        sorted((row.source, row.epoch, row.row_id) for row in iterate_bad_rows(tmp_path / name))
        for name in ("checkpoints", "other")
    )
    assert bad_rows == expected_bad_rows != []


def abandon_branch(arguments, *changes):
    """Save steps 1 and 101, and apply `changes` after a rollback to the first. Return both IDs."""
    location = arguments["checkpoint_location"]
    train(arguments, 1, saved_step=1)
    train(arguments, 101, saved_step=101)
    ids = [checkpoint.checkpoint_id for checkpoint in list_checkpoints(location)]
    roll_back_to_checkpoint(location, ids[0])
    for weights, step in changes:
        with closing(open_store(location)) as store:
            number = write_weight_request(store, weights, step)
            train(arguments, 10)
            assert wait_for_step(store, number, lambda: True) == step
    return ids


def count_code_rows(rows):
    return sum(row[0] == "code" for row in rows)


@pytest.mark.parametrize("elastic", [False, True])
@pytest.mark.parametrize(
    "changes",
    [
        [(NEW_WEIGHTS, 50)],
        [({"web": 9}, 50), (NEW_WEIGHTS, 70)],
        [(NEW_WEIGHTS, 70), ({"web": 9}, 50)],
        [({"web": 9}, 50), (NEW_WEIGHTS, 50)],
    ],
)
def test_return_to_an_abandoned_checkpoint_has_the_changes(create_arguments, changes, elastic):
    ids = abandon_branch(arguments := create_arguments(), *changes)
    roll_back_to_checkpoint(arguments["checkpoint_location"], ids[1])
    results = []
    for group_id in range(2):
        with Loader(**arguments, elastic=elastic) as loader:
            if elastic:
                loader.join_group(group_id=group_id, rank=0, world_size=1, step=101)
            results.append([list_rows(batch) for batch in islice(loader, 20)])
    assert results[0] == results[1]
    assert [count_code_rows(rows) for rows in results[0][5:]] == [12] * 15


def test_load_of_an_abandoned_position_has_the_change(create_arguments):
    position = save_and_take_position(arguments := create_arguments())
    with closing(open_store(arguments["checkpoint_location"])) as store:
        write_weight_request(store, NEW_WEIGHTS, 50)
    train(arguments, 60)
    with Loader(**arguments) as loader:
        loader.load_state_dict(position)
        assert count_code_rows(list_rows(list(islice(loader, 6))[-1])) == 12


@pytest.mark.parametrize("is_logged", [False, True])
def test_skip_after_a_late_change_needs_the_step_log(create_arguments, is_logged):
    ids = abandon_branch(arguments := create_arguments(), (NEW_WEIGHTS, 50))
    roll_back_to_checkpoint(location := arguments["checkpoint_location"], ids[1])
    steps = train(arguments, 120, saved_step=120)
    roll_back_to_checkpoint(location, ids[0], skip_steps=range(110, 112))
    if is_logged:
        assert {*steps[110], *steps[111]}.isdisjoint(chain(*train(arguments, 400).values()))
    else:
        shutil.rmtree(location / "step-log")
        with pytest.raises(ConfigurationError, match="may have applied at another step"):
            train(arguments, 3)


def test_skip_withholds_rows_that_a_change_of_a_later_run_moves(create_arguments):
    location = (arguments := create_arguments())["checkpoint_location"]
    train(arguments, 1, saved_step=1)
    steps = train(arguments, 70, saved_step=70)
    first, last = list_checkpoints(location)
    roll_back_to_checkpoint(location, first.checkpoint_id)
    with closing(open_store(location)) as store:
        write_weight_request(store, NEW_WEIGHTS, 20)
    train(arguments, 25)
    roll_back_to_checkpoint(
        location, first.checkpoint_id, skip_steps=range(60, 62), run_number=last.run_number
    )
    resumed = train(arguments, 400)
    assert {*steps[60], *steps[61]}.isdisjoint(chain(*resumed.values()))
    assert [resumed[step] for step in range(1, 20)] == [steps[step] for step in range(1, 20)]


def test_skip_needs_a_run_number_if_only_one_candidate_had_a_change(create_arguments):
    location = (arguments := create_arguments())["checkpoint_location"]
    train(arguments, 1, saved_step=1)
    train(arguments, 70)
    with closing(open_store(location)) as store:
        write_weight_request(store, NEW_WEIGHTS, 20)
    train(arguments, 25)
    shutil.rmtree(location / "status")  # As after kills, how far each run got is unknown.
    checkpoint_id = list_checkpoints(location)[0].checkpoint_id
    with pytest.raises(ConfigurationError, match="run-number"):
        roll_back_to_checkpoint(location, checkpoint_id, skip_steps=range(60, 62))
    roll_back_to_checkpoint(location, checkpoint_id, skip_steps=range(10, 12))
