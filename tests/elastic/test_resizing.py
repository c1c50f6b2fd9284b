"""Changes of the group, with loaders in threads. Every batch is compared with a static job's."""

import json
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import islice

import pytest

from exactstream import (
    BalanceOptions,
    ElasticBatchSize,
    Loader,
    PackedCollator,
    PackingOptions,
    Source,
    iterate_bad_rows,
    list_checkpoints,
    roll_back_to_checkpoint,
)
from exactstream.checkpoint.log import read_last_record
from exactstream.errors import (
    CheckpointError,
    ConfigurationError,
    GroupError,
    RolledBackError,
    RunSupersededError,
    TransformError,
)
from exactstream.storage import open_store
from tests.support.balanced_jobs import (
    IN_TRAINER,
    PACKING,
    get_row_length,
    read_reference_steps,
    tokenize_row,
)
from tests.support.elastic_jobs import describe_batch
from tests.support.loader_jobs import create_corpus, wait_until
from tests.support.skip_jobs import run_steps, skip_steps

PACKED = {"packing": PACKING, "transform": tokenize_row, "options": IN_TRAINER}
VARIANTS = {
    "epochs": {"epoch_count": 2.5, "global_batch_size": 50},
    "drop_last": {"epoch_count": 2, "global_batch_size": 50, "drop_last": True},
    "ramp": {"global_batch_size": {0: 2, 5: 40}, "split_count": 2},
    "costs": {"balance": BalanceOptions(row_cost=get_row_length, unit="row"), "collate": len},
    "fragments": PACKED
    | {
        "balance": BalanceOptions(unit="fragment"),
        "collate": PackedCollator(shift_labels=True),
    },
}


def get_errors(futures):
    return [type(future.exception()) for future in futures]


def resize_and_finish(job):
    """Grow, repeat an aborted step, lose the coordinator's worker, rewind, and end the data."""
    workers = job.start_workers(3)
    job.join_group(workers[:2])
    job.train(4)
    job.join_group(workers)
    job.train(3)
    job.join_group(workers[::-1], job.step - 1)
    job.train(3)
    assert {checkpoint.step for checkpoint in job.call_members("save")} == {job.step}
    job.train(2)
    workers[0].loader.close()
    job.join_group(workers[1:])
    job.train(4)
    job.join_group(workers[1:], 2)
    job.train()
    return job.call_members("save")[0]


@pytest.mark.parametrize("name", VARIANTS)
def test_batches_equal_those_of_a_static_job(create_job, name):
    job = create_job(**VARIANTS[name])
    checkpoint = resize_and_finish(job)
    job.close()
    with Loader(**job.arguments) as loader:
        assert loader.resumed_checkpoint == checkpoint
        assert list(loader) == []


def test_mixture_with_changing_weights(create_job, index_location):
    sources = {
        "web": Source(index_location, weight={0: 3, 6: 1}, ends_job=True),
        "code": Source(index_location, subset=(0, 0.1), epoch_count=None),
    }
    resize_and_finish(create_job(index_location=sources, global_batch_size=8, **PACKED))


def test_replicas_get_equal_batches(create_job):
    job = create_job(replica_count=2)
    first, second = (job.start_workers(2, replica_index=index) for index in range(2))
    job.join_group(first + second)
    job.train(5)
    job.join_group([first[1], second[0]])
    job.train()
    assert job.call_members("save")[1].step == job.step


def test_elastic_batch_size_delivers_every_row_once(create_job):
    job = create_job(global_batch_size=ElasticBatchSize(16, multiple_of=2))
    workers, row_ids = job.start_workers(3), []
    for world_size, batch_size in ((3, 18), (2, 16), (3, 18)):
        job.position = json.loads(json.dumps(job.position))
        job.join_group(workers[:world_size])
        assert workers[0].loader.global_batch_size == batch_size
        for _ in range(4):
            batches = job.take_step()
            assert {len(batch["row_ids"]) for batch in batches} == {batch_size // world_size}
            row_ids += [row_id for batch in batches for row_id in batch["row_ids"]]
        step = job.step
        job.take_step()  # The trainer aborts it.
        job.step, job.position = step, job.positions[step]
    assert get_errors(job.start_joins(workers, position=None)) == [ConfigurationError] * 3
    job.join_group(workers[1:])
    for worker in workers:
        worker.batch = None
    job.call_members("save")
    job.close()
    with Loader(**job.arguments) as loader:
        row_ids += [row_id for batch in loader for row_id in batch.row_ids]
    assert sorted(row_ids) == [row_id for row_id in range(600) if row_id % 50]


def test_static_job_resumes_from_a_checkpoint_after_a_rewind(create_job):
    job = create_job()
    workers = job.start_workers(2)
    job.join_group(workers)
    job.train(20)
    job.call_members("save")
    job.join_group(workers[:1], 10)
    job.train(15)
    job.call_members("save")
    job.close()
    with Loader(**job.arguments) as loader:
        batches = list(loader)
        loader.save_checkpoint(after_batch=batches[-1])
    expected = read_reference_steps(job.arguments)[25:]
    assert list(map(describe_batch, batches)) == list(map(describe_batch, expected))
    bad_rows = iterate_bad_rows(job.arguments["checkpoint_location"])
    assert sorted(row.row_id for row in bad_rows) == list(range(0, 600, 50))


def test_group_joins_far_ahead_and_again_after_the_end(create_job):
    job = create_job(epoch_count=3, global_batch_size=8)
    workers = job.start_workers(2)
    job.join_group(workers, 200)
    job.train()
    job.join_group(workers)
    job.train()
    job.join_group(workers[:1], job.step - 3)
    assert len(list(workers[0].loader)) == 3
    job.join_group(workers[:1])
    assert len(list(workers[0].loader)) == 3


def test_incomplete_and_inconsistent_groups_raise_recoverable_errors(create_job):
    job = create_job()
    workers = job.start_workers(2)
    job.join_group(workers)
    job.train(2)
    (future,) = job.start_joins([workers[0], None], timeout_seconds=1)
    assert "rank 1" in str(future.exception())
    with pytest.raises(GroupError):
        next(workers[0].loader)
    assert (
        get_errors(job.start_joins(workers, world_size=1, position=None, group_id=""))
        == [ConfigurationError] * 2
    )
    futures = job.start_calls("join_group", workers, group_id="a", rank=0, world_size=2, step=2)
    assert all("two workers have rank=0" in str(future.exception()) for future in futures)
    job.join_group(workers)
    job.train()


def test_worker_with_other_arguments_does_not_end_the_survivors(create_job):
    job = create_job()
    workers = job.start_workers(2)
    job.join_group(workers)
    job.train(2)
    futures = job.start_joins([*job.start_workers(1, seed=1), *workers])
    assert get_errors(futures) == [ConfigurationError, GroupError, GroupError]
    assert "seed" in str(futures[0].exception())
    job.join_group(workers)
    job.train()


def test_newer_group_of_the_launch_replaces_the_older(create_job):
    job = create_job(epoch_count=None)
    old, new = job.start_workers(2)
    job.join_group([old])
    expected = job.take_step()
    job.join_group([new], 0)
    with pytest.raises(GroupError):
        list(old.loader)
    with pytest.raises(CheckpointError):
        old.save()
    job.join_group([old], 0)
    assert job.take_step() == expected


def test_refusals_at_changes_do_not_count_as_failures(create_job):
    job = create_job()
    workers = job.start_workers(2)
    job.join_group(workers)
    loader, futures = workers[0].loader, []
    for _ in range(4):
        job.train(1)
        futures.append(loader.save_checkpoint(after_batch=workers[0].batch))
    futures.append(loader.save_checkpoint(after_batch=workers[0].batch, commit_after=Future()))
    job.join_group(workers)
    futures += [loader.save_checkpoint(after_batch=workers[0].batch) for _ in range(3)]
    assert all(isinstance(future.exception(), CheckpointError) for future in futures)
    assert list_checkpoints(job.arguments["checkpoint_location"]) == []
    job.train(1)
    assert job.call_members("save")[0].step == 5
    failure = Future()
    failure.set_exception(OSError("no model"))
    for _ in range(3):
        for future in [
            w.loader.save_checkpoint(after_batch=w.batch, commit_after=failure) for w in workers
        ]:
            assert "no model" in str(future.exception())
    with pytest.raises(CheckpointError, match="3 checkpoints in a row"):
        next(loader)


def test_refusals_do_not_count_before_the_worker_learns_of_the_change(create_job):
    job = create_job()
    job.join_group(workers := job.start_workers(2))
    job.train(1)
    futures = [workers[0].loader.save_checkpoint(after_batch=workers[0].batch) for _ in range(3)]
    with ThreadPoolExecutor() as executor:
        arguments = {"group_id": "next", "world_size": 2, "step": 1}
        join = executor.submit(workers[1].loader.join_group, rank=1, **arguments)
        assert all(isinstance(future.exception(), CheckpointError) for future in futures)
        workers[0].loader.join_group(rank=0, **arguments)
        join.result()
    job.train(1)


def save_with_model(workers):
    """The first worker saves the model. Return that future, and those of the checkpoint."""
    model_save = Future()
    return model_save, [
        worker.loader.save_checkpoint(
            after_batch=worker.batch, commit_after=None if index else model_save
        )
        for index, worker in enumerate(workers)
    ]


@pytest.mark.parametrize("batch_size", [16, ElasticBatchSize(16)], ids=["fixed", "elastic"])
def test_checkpoints_commit_although_each_model_save_spans_changes(create_job, batch_size):
    job = create_job(global_batch_size=batch_size)
    workers, saves = job.start_workers(3), []
    for world_size in (1, 2, 3):  # A join would not wait for the report of a worker that leaves.
        job.join_group(workers[:world_size])
        take_row_ids(job, 2)
        saves.append(save_with_model(job.members))
    job.join_group(workers)
    steps, location = take_row_ids(job), job.arguments["checkpoint_location"]
    assert list_checkpoints(location) == []
    for model_save, _ in reversed(saves):
        model_save.set_result(None)
    checkpoints = [{f.result().checkpoint_id for f in futures}.pop() for _, futures in saves]
    saved = list_checkpoints(location)
    assert [(c.step, c.world_size, c.run_number) for c in saved] == [
        (2, 1, 1),
        (4, 2, 2),
        (6, 3, 3),
    ]
    assert [c.parent_id for c in saved] == [None, *checkpoints[:2]]
    job.close()
    job.join_group(job.start_workers(3), 6)
    assert take_row_ids(job) == steps


@pytest.mark.parametrize("change", ["rewind", "saver_leaves", "other_model"])
def test_checkpoint_is_refused_unless_the_next_group_continues_it(create_job, change, monkeypatch):
    # The outcome is unknown instead if the replaced coordinator's answer exceeds this timeout.
    monkeypatch.setattr("exactstream.elastic.member.member._REPLACED_SILENCE_SECONDS", 120)
    job = create_job(global_batch_size=ElasticBatchSize(16))
    job.join_group(workers := job.start_workers(3))
    take_row_ids(job, 4)
    other_position = job.position
    job.join_group(workers[:2], 0)
    take_row_ids(job, 3)
    model_save, futures = save_with_model(job.members)
    if change == "saver_leaves":
        job.join_group(workers[1:])
    elif change == "rewind":
        job.join_group(workers, 2)
    else:
        job.join_group(workers, 4, position=other_position)
    model_save.set_result(None)
    assert all("was refused" in str(future.exception()) for future in futures)
    assert list_checkpoints(job.arguments["checkpoint_location"]) == []


def test_new_launch_joins_at_or_after_the_resumed_checkpoint(create_job):
    job = create_job()
    job.join_group(job.start_workers(2))
    job.train(6)
    checkpoint, _ = job.call_members("save")
    job.train(3)
    job.close()
    workers = job.start_workers(3)
    assert [worker.loader.resumed_checkpoint for worker in workers] == [checkpoint] * 3
    assert get_errors(job.start_joins(workers, 0)) == [ConfigurationError] * 3
    job.join_group(workers, 9)
    job.train()


def test_loaded_state_selects_the_checkpoint_of_a_new_launch(create_job):
    job = create_job()
    job.join_group(workers := job.start_workers(1))
    states = []
    for _ in range(2):
        job.train(3)
        states.append(workers[0].loader.state_dict(after_batch=workers[0].batch))
    job.close()
    workers = job.start_workers(2)
    for worker in workers:
        worker.loader.load_state_dict(states[0])
        assert worker.loader.resumed_checkpoint.step == 3
    job.join_group(workers, 3)
    job.train()
    assert job.call_members("save")[0].parent_id == states[0]["checkpoint_id"]
    with pytest.raises(ConfigurationError, match="before the first join_group"):
        workers[0].loader.load_state_dict(states[1])


@pytest.mark.parametrize("error_type", [RolledBackError, RunSupersededError])
def test_survivors_cannot_undo_a_rollback_or_a_newer_launch(create_job, error_type):
    job = create_job()
    job.join_group(workers := job.start_workers(2))
    job.train(3)
    checkpoint, _ = job.call_members("save")
    job.train(3)
    job.call_members("save")
    if error_type is RolledBackError:
        roll_back_to_checkpoint(job.arguments["checkpoint_location"], checkpoint.checkpoint_id)
    else:
        with Loader(**job.arguments, supersede=True) as loader:
            next(loader)
    for members in (workers, workers[::-1]):
        assert get_errors(job.start_joins(members)) == [error_type] * 2


def test_launch_with_exclusions_follows_a_commit_during_its_join(
    create_job, index_location, monkeypatch
):
    """The coordinator process then checks the exclusions again, with the worker's indexes."""
    job = create_job(index_location=Source(index_location, excluded_row_ids=[5, 9]))
    job.join_group(job.start_workers(1))
    job.train(3)
    monkeypatch.setenv("EXACTSTREAM_RUN_ID", "newer")
    first, second = job.start_workers(2, supersede=True)
    keywords = {"group_id": "newer", "world_size": 2, "step": 3}
    with ThreadPoolExecutor(1) as executor:
        join = executor.submit(first.loader.join_group, rank=0, **keywords)
        wait_until(lambda: first.loader._backend.run._session.awaited == "rank 1", 60)
        job.call_members("save")
        second.loader.join_group(rank=1, **keywords)
        join.result()
    job.members = [first, second]
    job.train(3)


def test_skipped_steps_are_not_delivered(create_job):
    job = create_job()
    job.join_group(job.start_workers(2))
    job.train(3)
    checkpoint, _ = job.call_members("save")
    job.train(12)
    job.call_members("save")
    job.close()
    location = job.arguments["checkpoint_location"]
    roll_back_to_checkpoint(location, checkpoint.checkpoint_id, skip_steps=range(5, 12))
    job.join_group(workers := job.start_workers(2), 3)
    job.train(2)
    job.join_group(workers[::-1])
    job.step = 12
    job.train()


@pytest.mark.parametrize(
    "arguments",
    [
        {"global_batch_size": ElasticBatchSize(16)},
        {"packing": PACKING, "transform": tokenize_row, "collate": len},
    ],
    ids=["elastic", "forked_transform"],
)
@pytest.mark.usefixtures("without_step_log")
def test_launch_replays_a_skip_that_the_step_log_lacks(create_job, arguments):
    job = create_job(**arguments)
    (_, checkpoint), (steps, _) = run_steps(job.arguments, 2), run_steps(job.arguments, 6)
    skip_steps(job.arguments, checkpoint, range(3, 5))
    job.join_group(job.start_workers(2), 2)
    assert job.take_step()[0]["step"] == 2
    if "packing" in arguments:
        job.step = 5
        job.train(3)
    else:
        assert set().union(*take_row_ids(job)).isdisjoint(steps[3] + steps[4])


def take_row_ids(job, step_count=None):
    steps = islice(iter(job.take_step, None), step_count)
    return [{row_id for batch in batches for row_id in batch["row_ids"]} for batches in steps]


def resume_with_skip(job, checkpoint, step, **keywords):
    """Return the row IDs after `checkpoint`, without those of `step`."""
    job.close()
    location, steps = job.arguments["checkpoint_location"], range(step, step + 1)
    roll_back_to_checkpoint(location, checkpoint.checkpoint_id, skip_steps=steps, **keywords)
    job.join_group(job.start_workers(1), checkpoint.step, position=None)
    return set().union(*take_row_ids(job))


@pytest.mark.parametrize("saves_other_model", [False, True])
def test_skip_withholds_the_rows_of_the_model_that_training_continued(
    create_job, saves_other_model
):
    job = create_job(global_batch_size=ElasticBatchSize(16))
    job.join_group((workers := job.start_workers(3))[:1])
    take_row_ids(job, 2)
    (checkpoint,) = job.call_members("save")
    kept_steps, position = take_row_ids(job, 3), job.position
    job.join_group(workers, 2)  # Its steps have 15 rows.
    take_row_ids(job, 2)
    if saves_other_model:
        job.call_members("save")
    job.join_group(workers[:2], 5, position=position)
    expected_ids = set().union(kept_steps[0], kept_steps[2], *take_row_ids(job))
    assert resume_with_skip(job, checkpoint, 3) == expected_ids


def test_skip_after_an_abandoned_checkpoint_needs_a_run_number(create_job):
    job = create_job(global_batch_size=ElasticBatchSize(16))
    job.join_group((workers := job.start_workers(3))[:1])
    take_row_ids(job, 2)
    (checkpoint,) = job.call_members("save")
    steps = take_row_ids(job)
    job.join_group(workers, 0)
    take_row_ids(job, 5)
    with pytest.raises(ConfigurationError, match=r"does not continue checkpoint .* --run-number"):
        resume_with_skip(job, checkpoint, 3)
    row_ids = resume_with_skip(job, checkpoint, 3, run_number=checkpoint.run_number)
    assert row_ids == set().union(steps[0], *steps[2:])


def test_new_coordinator_accepts_the_position_from_before_a_change_of_settings(create_job):
    job = create_job(global_batch_size=ElasticBatchSize(16))
    job.join_group(job.start_workers(1))
    take_row_ids(job, 2)
    job.call_members("save")
    job.close()
    job.arguments["global_batch_size"] = ElasticBatchSize(20)
    other_position = job.position | {"item_number": 30}
    workers = job.start_workers(1)
    assert get_errors(job.start_joins(workers, position=other_position)) == [ConfigurationError]
    job.join_group(workers)
    steps = take_row_ids(job, 2)
    job.call_members("save")
    job.join_group(survivors := job.start_workers(1) + workers)
    workers[0].loader.close()
    assert get_errors(job.start_joins(survivors[:1], 1)) == [CheckpointError]
    job.join_group(survivors[:1], 2)
    assert take_row_ids(job, 2) == steps


def test_position_after_skipped_steps_that_end_an_epoch_is_accepted(create_job):
    job = create_job(global_batch_size=100, epoch_count=2)
    job.join_group(job.start_workers(1))
    job.train(2)
    (checkpoint,) = job.call_members("save")
    job.train(6)
    job.close()
    location = job.arguments["checkpoint_location"]
    roll_back_to_checkpoint(location, checkpoint.checkpoint_id, skip_steps=range(4, 6))
    job.join_group(workers := job.start_workers(2), 2)
    assert [job.take_step()[0]["step"] for _ in range(2)] == [2, 3]
    assert (job.step, job.position["step"]) == (4, 6)
    job.join_group(workers[::-1])
    job.step = 6
    job.train()


def reject_last_rows(row):
    return 1 // (row["id"] < 16)


@pytest.mark.parametrize("is_rejoined", [False, True])
def test_final_checkpoint_follows_an_epoch_without_items(create_job, tmp_path, is_rejoined):
    index_location = create_corpus(tmp_path / "small", 20)
    job = create_job(
        index_location=index_location, max_bad_row_fraction=0.5, shuffle=False, split_count=1
    )
    job.join_group(job.start_workers(1))
    job.take_step()
    job.call_members("save")
    job.close()
    workers = job.start_workers(
        2,
        transform=reject_last_rows,
        transform_version="2",
        accepted_transform_versions=[None],
        options=IN_TRAINER,
    )
    for members in [workers, workers[:1]][: 1 + is_rejoined]:
        job.join_group(members)
        assert job.take_step() is None
    job.call_members("save")
    location = job.arguments["checkpoint_location"]
    assert len(list(iterate_bad_rows(location))) == 4
    assert read_last_record(open_store(location)).latest.has_ended


def test_stop_request_outlasts_a_change(create_job):
    job = create_job()
    job.join_group(workers := job.start_workers(3))
    job.train(2)
    assert not any(worker.loader.should_stop(worker.batch) for worker in workers)
    workers[1].loader.request_stop()
    job.join_group(workers[:2])
    job.train(1)
    assert [worker.loader.should_stop(worker.batch) for worker in workers[1::-1]] == [True] * 2


def fail_on_row_7(row):
    if row["id"] == 7:
        raise NotImplementedError("row 7")
    return row


def test_transform_error_reaches_every_member(create_job):
    job = create_job(transform=fail_on_row_7, options=IN_TRAINER)
    job.join_group(workers := job.start_workers(2))
    for worker in workers:
        with pytest.raises(TransformError, match="row 7"):
            list(worker.loader)


@pytest.mark.parametrize("leaving_index", [0, 1], ids=["takeover", "same_leader"])
def test_new_worker_with_another_transform_fails_alone(create_job, leaving_index):
    """Each row fills a sequence, so no checksum in the step log covers its tokens."""
    packing = PackingOptions(2, separator_token_id=None)
    job = create_job(packing=packing, transform=lambda row: [1, row["id"]], options=IN_TRAINER)
    job.join_group(workers := job.start_workers(2))
    job.train(3)
    job.call_members("save")
    job.train(3)
    del workers[leaving_index]
    (other,) = job.start_workers(1, transform=lambda row: [2, row["id"]])
    job.start_joins([*workers, other], 0)  # No survivor has these items, so both get splits.
    with pytest.raises(TransformError, match="gives other token IDs"):
        next(other.loader)
    with pytest.raises(GroupError, match="rank 1 has failed: the transform differs"):
        next(workers[0].loader)
    job.join_group(workers + job.start_workers(1))
    job.train()


class Opaque:
    def __init__(self, row):
        self.row = row

    def __repr__(self):
        return repr(self.row)


def test_worker_without_splits_transforms_unencodable_rows_again(create_job):
    job = create_job(transform=Opaque, options=IN_TRAINER, split_count=1, global_batch_size=64)
    job.join_group(job.start_workers(2))
    job.train()


def test_repeated_step_has_none_of_the_trainers_changes(create_job):
    job = create_job()
    job.join_group(workers := job.start_workers(1))
    job.train(1)
    for row in workers[0].batch.rows:
        row.clear()
    job.join_group(workers, 0)
    job.train(1)


def test_properties_follow_the_group(create_job):
    job = create_job()
    loader = (workers := job.start_workers(2))[0].loader
    for name in ("rank", "world_size", "split_count", "run_number"):
        with pytest.raises(GroupError, match="join_group"):
            getattr(loader, name)
    with pytest.raises(GroupError, match="join_group"):
        next(loader)
    assert (loader.resumed_checkpoint, loader.global_batch_size) == (None, 16)
    job.join_group(workers[:1])
    job.train(2)
    run_number = loader.run_number
    job.join_group(workers[::-1])
    job.train(3)
    assert (loader.rank, loader.world_size) == (1, 2)
    assert loader.run_number == workers[1].loader.run_number > run_number
    metrics = loader.get_metrics()
    assert (metrics.step, metrics.row_count) == (5, 2 * 16 + 3 * 8)
    assert workers[1].loader.get_metrics().received_byte_count > 0
    loader.close()
    with pytest.raises(ConfigurationError, match="closed"):
        loader.join_group(group_id="closed", rank=0, world_size=1, step=0)


@pytest.mark.parametrize(
    "arguments",
    [{"rank": 0}, {"world_size": 2}, {"read_only": True}, {"checkpoint_location": None}],
)
def test_invalid_loader_arguments_are_refused(create_job, arguments):
    with pytest.raises(ConfigurationError, match=f"elastic=True.*{next(iter(arguments))}"):
        create_job().start_workers(1, **arguments)


def test_invalid_join_leaves_the_group_unchanged(create_job):
    job = create_job()
    job.join_group(workers := job.start_workers(1))
    job.train(1)
    valid = {"group_id": "a", "rank": 0, "world_size": 1, "step": 1}
    invalid_values = {
        "group_id": [None, 1.5, True, "", "a" * 2000],
        "rank": [1, -1, None],
        "world_size": [0, "2"],
        "step": [-1, 2**70, 0.5],
        "position": [3, {}, job.position | {"step": 2}, job.position | {"item_number": -1}],
        "timeout_seconds": [0, None, float("nan")],
    }
    for name, values in invalid_values.items():
        for value in values:
            with pytest.raises(ConfigurationError, match=name):
                workers[0].loader.join_group(**valid | {name: value})
    job.train(1)


def test_static_loader_names_the_option(index_location):
    with Loader(index_location, global_batch_size=4) as loader:
        with pytest.raises(ConfigurationError, match="elastic=True"):
            loader.join_group(group_id=0, rank=0, world_size=1, step=0)
        with pytest.raises(ConfigurationError, match="elastic=True"):
            loader.announce_departure()
