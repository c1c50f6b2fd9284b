import shutil
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import islice

import pytest

from exactstream import (
    CheckpointError,
    Loader,
    LoaderOptions,
    RunSupersededError,
    Source,
    TimeoutOptions,
    build_index,
    iterate_bad_rows,
    list_checkpoints,
    roll_back_to_checkpoint,
)
from exactstream.errors import ConfigurationError
from tests.support.loader_jobs import create_corpus, run_ranks
from tests.support.progress import save_progress, save_state


def save_every_step(arguments, step_count=None):
    with Loader(**arguments) as loader:
        return [(b.row_ids, save_progress(loader).result()) for b in islice(loader, step_count)]


def create_failed_future():
    future = Future()
    future.set_exception(OSError("the model's disk is full"))
    return future


def list_bad_row_ids(arguments):
    return sorted(row.row_id for row in iterate_bad_rows(arguments["checkpoint_location"]))


def test_all_ranks_get_the_same_checkpoint_with_the_metadata_of_rank_0(arguments):
    def consume(loader):
        assert loader.resumed_checkpoint is None
        next(loader)
        return save_progress(loader, {"rank": loader.rank}).result()

    saved = run_ranks(3, consume, **arguments)
    assert (saved[0].step, saved[0].epoch, saved[0].metadata) == (1, 0, {"rank": 0})
    assert saved == list_checkpoints(arguments["checkpoint_location"]) * 3
    assert run_ranks(2, lambda loader: loader.resumed_checkpoint, **arguments) == saved[:2]


@pytest.mark.parametrize("oldest_fails", [False, True])
@pytest.mark.parametrize(("count", "overdue_seconds"), [(64, 0), (256, 1000)])
def test_a_save_blocks_while_too_many_checkpoints_are_pending(
    arguments, monkeypatch, oldest_fails, count, overdue_seconds
):
    monkeypatch.setattr("exactstream.runtime.saver._MAX_PENDING_SECONDS", overdue_seconds)

    def save_next_step(**options):
        next(loader)
        return save_progress(loader, **options)

    with (
        Loader(**arguments | {"global_batch_size": 2}) as loader,
        ThreadPoolExecutor(1) as executor,
    ):
        futures = [save_next_step(commit_after=(dependency := Future()))]
        futures += [save_next_step() for _ in range(count - 1)]
        blocked_call = executor.submit(save_next_step)
        try:
            with pytest.raises(TimeoutError):
                blocked_call.result(0.3)
        finally:
            dependency.set_exception(OSError()) if oldest_fails else dependency.set_result(None)
        futures.append(blocked_call.result())
    assert isinstance(futures[0].exception(), CheckpointError) == oldest_fails
    assert [future.result().step for future in futures[1:]] == list(range(2, count + 2))


def test_after_batch_excludes_the_batches_read_ahead(arguments):
    with Loader(**arguments) as loader:
        first, second, *_ = list(loader)
        loader.save_checkpoint(after_batch=first)
    assert len(list_bad_row_ids(arguments)) < 12
    assert save_every_step(arguments)[0][0] == second.row_ids
    assert list_bad_row_ids(arguments) == list(range(0, 600, 50))


def test_a_refused_checkpoint_names_the_rank_and_loses_no_bad_row(arguments):
    def consume(loader):
        list(islice(loader, 30))
        future = save_progress(loader, commit_after=create_failed_future() if loader.rank else None)
        with pytest.raises(CheckpointError, match=r"rank 1: .*the model's disk is full"):
            future.result()
        list(loader)
        save_progress(loader)

    run_ranks(2, consume, **arguments)
    assert [c.step for c in list_checkpoints(arguments["checkpoint_location"])] == [37]
    assert list_bad_row_ids(arguments) == list(range(0, 600, 50))


def test_a_silent_rank_is_named_after_the_timeout(arguments):
    is_refused = threading.Event()

    def consume(loader):
        next(loader)
        if loader.rank == 1:
            is_refused.wait(120)
        error = save_progress(loader).exception()
        is_refused.set()
        return str(error)

    options = LoaderOptions(timeouts=TimeoutOptions(checkpoint_seconds=2))
    messages = run_ranks(2, consume, **arguments, options=options)
    assert all("rank 1 did not report within 2 s" in message for message in messages)
    assert list_checkpoints(arguments["checkpoint_location"]) == []


def test_three_refusals_in_a_row_raise(arguments):
    with Loader(**arguments) as loader:
        for _ in range(3):
            next(loader)
            assert save_progress(loader, commit_after=create_failed_future()).exception()
        with pytest.raises(CheckpointError, match="3 checkpoints in a row"):
            next(loader)


def test_closing_raises_an_unobserved_refusal(arguments):
    with pytest.raises(CheckpointError, match="refused"), Loader(**arguments) as loader:
        save_progress(loader, commit_after=create_failed_future())


def test_a_new_run_fences_the_old_one_but_a_read_only_loader_does_not(arguments):
    with Loader(**arguments) as old:
        next(old)
        save_progress(old).result()
        with Loader(**arguments, read_only=True) as reader:
            assert next(reader).row_ids == next(old).row_ids
        save_progress(old).result()
        with Loader(**arguments, supersede=True), pytest.raises(RunSupersededError):
            save_progress(old).result()
    assert [c.step for c in list_checkpoints(arguments["checkpoint_location"])] == [1, 2]


def test_rollback_applies_once_and_skips_steps(arguments):
    steps = save_every_step(arguments)
    location, checkpoint_id = arguments["checkpoint_location"], steps[4][1].checkpoint_id
    roll_back_to_checkpoint(location, checkpoint_id, skip_steps=range(7, 20))
    replayed = save_every_step(arguments, 1) + save_every_step(arguments)
    assert [row_ids for row_ids, _ in replayed] == [ids for ids, _ in steps[5:7] + steps[20:]]
    assert replayed[-1][1].skipped_steps == (range(7, 20),)
    assert list_bad_row_ids(arguments) == list(range(0, 600, 50))


def test_retention_deletes_checkpoints_but_not_their_bad_rows(arguments):
    steps = save_every_step({**arguments, "options": LoaderOptions(retained_checkpoint_count=2)})
    location = arguments["checkpoint_location"]
    assert list_checkpoints(location) == [checkpoint for _, checkpoint in steps[-2:]]
    assert len(list((location / "manifests").iterdir())) == 2
    assert list_bad_row_ids(arguments) == list(range(0, 600, 50))
    with pytest.raises(CheckpointError, match="retained_checkpoint_count"):
        roll_back_to_checkpoint(location, steps[0][1].checkpoint_id)


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"seed": 9}, "seed mismatch: checkpoint has 0, loader has 9"),
        ({"split_count": 5}, "split_count mismatch: checkpoint has 64, loader has 5"),
        ({"transform_version": "2"}, "transform_version mismatch: checkpoint has None, loader has"),
    ],
)
def test_changed_settings_are_refused_without_fencing_the_live_run(arguments, change, message):
    with Loader(**arguments) as live:
        save_progress(live).result()
        with pytest.raises(ConfigurationError, match=message):
            run_ranks(2, list, **arguments, **change)
        assert save_progress(live).result().step == 0


def test_a_moved_corpus_resumes_and_a_changed_one_is_refused_by_file_name(arguments, tmp_path):
    save_every_step(arguments, 1)
    data = shutil.copytree(arguments["index_location"].parent / "data", tmp_path / "moved")
    with Loader(**arguments, options=LoaderOptions(data_location=data)) as loader:
        assert next(loader).step == 1
    with (data / "shard-001.jsonl").open("a") as file:
        file.write("{}\n")
    build_index(data, tmp_path / "index")
    with pytest.raises(ConfigurationError, match=r"fingerprint mismatch.*shard-001\.jsonl"):
        save_every_step({**arguments, "index_location": tmp_path / "index"})


def test_load_state_dict_selects_an_older_checkpoint(arguments):
    def save_states(loader):
        return [save_state(loader), *(save_state(loader) for _ in islice(loader, 3))]

    states, other_states = run_ranks(2, save_states, **arguments)
    assert states == other_states
    assert [c.step for c in list_checkpoints(arguments["checkpoint_location"])] == [1, 2, 3]
    for step in [3, 1, 0, 2]:

        def resume(loader, state=states[step]):
            loader.load_state_dict(state)
            return next(loader).step

        assert run_ranks(3, resume, **arguments) == [step] * 3
    with Loader(**arguments) as loader, pytest.raises(CheckpointError, match="no saved checkpoint"):
        loader.load_state_dict({**states[1], "checkpoint_id": "00000001-from-another-job"})
    with Loader(**arguments) as loader, pytest.raises(ConfigurationError, match="state mismatch"):
        loader.load_state_dict({**states[1], "step": 3})
    with Loader(**arguments, read_only=True) as reader:
        assert reader.resumed_checkpoint.step == 2
        reader.load_state_dict(states[1])
        assert next(reader).step == 1


def test_sources_can_be_added_paused_and_brought_back(arguments, tmp_path):
    default = Source(arguments["index_location"])
    added = Source(create_corpus(tmp_path, 100), weight=3)
    delivered = []
    for sources, step_count in [
        (default.index_location, 5),
        ({"default": default, "added": added}, 3),
        ({"added": added}, 1),
        ({"default": default, "added": added}, None),
    ]:
        with Loader(**{**arguments, "index_location": sources}) as loader:
            for batch in islice(loader, step_count):
                delivered += zip(batch.source_names, batch.row_ids, strict=True)
            save_progress(loader)
    expected = [("added", i) for i in range(100)] + [("default", i) for i in range(600) if i % 50]
    assert sorted(delivered) == expected
    with pytest.raises(ConfigurationError, match="keep that name"):
        save_every_step({**arguments, "index_location": {"renamed": default}})


@pytest.mark.parametrize("retained_count", [1, 2])
def test_retention_keeps_the_state_of_the_last_complete_model(arguments, retained_count):
    options = LoaderOptions(retained_checkpoint_count=retained_count)
    with Loader(**arguments, options=options) as loader:
        next(loader)
        model_state = save_state(loader)
    for _ in range(4):
        with Loader(**arguments, options=options) as loader:
            loader.load_state_dict(model_state)
            assert next(loader).step == 1
            save_state(loader)  # The job ends before it has written the model with this state.
    assert len(list_checkpoints(arguments["checkpoint_location"])) == retained_count + 1
