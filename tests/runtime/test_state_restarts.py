"""`load_state_dict` and its refusals keep the fence, and never pair a state with a wrong model."""

import shutil
import threading
from concurrent.futures import Future

import pytest

from exactstream import (
    Loader,
    Source,
    build_index,
    list_checkpoints,
    remove_copies,
    roll_back_to_checkpoint,
)
from exactstream.errors import (
    CheckpointError,
    ConfigurationError,
    DataError,
    RunSupersededError,
)
from exactstream.runtime.static.run import Run
from tests.support.loader_jobs import create_corpus, run_ranks
from tests.support.progress import save_progress, save_state


def save_states(arguments, state=None, **other_arguments):
    """Return the states after each of the next two steps."""
    with Loader(**arguments, **other_arguments) as loader:
        loader.load_state_dict(state)
        return [next(loader) and save_state(loader) for _ in range(2)]


def read_log_names(arguments):
    return sorted(path.name for path in (arguments["checkpoint_location"] / "log").iterdir())


@pytest.mark.parametrize("world_size", [1, 3, 9])
@pytest.mark.parametrize("takeover", ["run", "rollback"])
def test_superseded_loader_cannot_restart(arguments, world_size, takeover):
    first, second = save_states(arguments)
    log_names = []

    def take_over():
        if takeover == "run":
            save_states(arguments, second, supersede=True)
        else:
            roll_back_to_checkpoint(arguments["checkpoint_location"], first["checkpoint_id"])
        log_names.extend(read_log_names(arguments))

    def load_state(loader):
        barrier.wait(120)
        with pytest.raises(RunSupersededError):
            loader.load_state_dict(first)
        with pytest.raises(RunSupersededError):
            loader.load_state_dict(None)

    barrier = threading.Barrier(world_size, take_over)
    run_ranks(world_size, load_state, **arguments)
    assert read_log_names(arguments) == log_names


@pytest.mark.parametrize("world_size", [1, 3])
def test_loader_without_a_start_record_cannot_undo_a_newer_launch(arguments, world_size):
    first, second = save_states(arguments, transform_version="a")
    save_states(arguments, second, transform_version="b", accepted_transform_versions=["a"])
    log_names = []

    def take_over():
        save_states(arguments, second, transform_version="a")
        log_names.extend(read_log_names(arguments))

    def load_state(loader):
        barrier.wait(120)
        with pytest.raises(RunSupersededError):
            loader.load_state_dict(first)

    barrier = threading.Barrier(world_size, take_over)
    run_ranks(world_size, load_state, **arguments, transform_version="a")
    assert read_log_names(arguments) == log_names


def test_superseded_run_with_three_pending_checkpoints_raises_that_error(arguments, monkeypatch):
    """The network thread is paused between the checkpoints' refusals and the run's failure."""
    may_continue, finish_session = threading.Event(), Run.finish_session
    with Loader(**arguments) as loader:
        checkpoint = save_progress(loader).result()
        futures = [save_progress(loader, commit_after=Future()) for _ in range(3)]
        monkeypatch.setattr(
            Run, "finish_session", lambda *values: (may_continue.wait(30), finish_session(*values))
        )
        roll_back_to_checkpoint(arguments["checkpoint_location"], checkpoint.checkpoint_id)
        assert all(isinstance(future.exception(), RunSupersededError) for future in futures)
        with pytest.raises(RunSupersededError):
            next(loader)
        may_continue.set()


def test_loader_cannot_restart_in_a_deleted_location(arguments):
    save_states(arguments)
    with Loader(**arguments) as loader:
        shutil.move(location := arguments["checkpoint_location"], location.with_name("moved"))
        with pytest.raises(CheckpointError, match=r"unmounted|is missing|in part"):
            loader.load_state_dict(None)
    assert not (location / "log").exists()


@pytest.mark.parametrize("world_size", [1, 3])
def test_loader_restarts_after_its_own_records_and_a_refused_state(arguments, world_size):
    first, second = save_states(arguments)

    def load_states(loader):
        loader.load_state_dict(first)
        save_progress(loader).result()
        with pytest.raises(CheckpointError, match="has no saved checkpoint"):
            loader.load_state_dict(second | {"checkpoint_id": "00000002-1-1-abcdef"})
        loader.load_state_dict(second)
        return next(loader).step

    assert run_ranks(world_size, load_states, **arguments) == [2] * world_size


@pytest.mark.parametrize("save", [Loader.state_dict, Loader.save_checkpoint])
def test_refused_resume_cannot_be_saved(arguments, save):
    first, _ = save_states(arguments)
    with Loader(**arguments) as loader:
        for operation in (next, save, next):
            with pytest.raises(ConfigurationError, match="was saved by state_dict"):
                operation(loader)
        assert len(list_checkpoints(arguments["checkpoint_location"])) == 2
        loader.load_state_dict(first)
        assert save_state(loader) == first
        assert next(loader).step == 1


def test_save_before_a_required_load_cannot_be_resumed(arguments):
    """A `finally` clause saves a new model after an error that preceded the loop."""
    save_states(arguments)
    with Loader(**arguments) as loader:
        unloaded_state = save_state(loader)
        with pytest.raises(ConfigurationError, match="was saved by state_dict"):
            save_progress(loader)
    with Loader(**arguments) as loader:
        with pytest.raises(ConfigurationError, match="before a required load_state_dict"):
            loader.load_state_dict(unloaded_state)
        loader.load_state_dict(save_state(loader))  # An explicit choice of the latest.
        assert next(loader).step == 2


@pytest.mark.parametrize("world_size", [1, 2])
def test_read_only_loader_checks_arguments_against_its_state(arguments, world_size):
    first, second = save_states(arguments, transform_version="a")
    save_states(arguments, second, transform_version="b", accepted_transform_versions=["a"])
    arguments |= {"read_only": True, "transform_version": "a"}

    def load_state(loader):
        loader.load_state_dict(first)
        return next(loader).step

    assert run_ranks(world_size, load_state, **arguments) == [1] * world_size
    with pytest.raises(ConfigurationError, match="transform_version"), Loader(**arguments) as other:
        next(other)


@pytest.mark.parametrize("is_new_model", [False, True])
def test_new_row_ids_belong_to_the_build_of_the_loaded_state(arguments, tmp_path, is_new_model):
    arguments["index_location"] = index = create_corpus(tmp_path, 90)
    arguments["global_batch_size"] = 1
    _, state = save_states(arguments, shuffle=False, split_count=1)
    (tmp_path / "data/added.jsonl").write_text('{"id": -2}\n{"id": -1}\n')
    build_index(tmp_path / "data", index)
    arguments |= {"index_location": Source(index, excluded_row_ids=[50]), "shuffle": False}
    with Loader(**arguments):
        pass  # This launch ends while it loads its model.
    with Loader(**arguments) as loader:
        loader.load_state_dict(None if is_new_model else state)
        ids = [row["id"] for batch in loader for row in batch.rows]
    assert set(range(2, 90)).difference(ids) == {48 if is_new_model else 50}


def test_erased_rows_of_the_latest_checkpoint_do_not_refuse_another_state(arguments, tmp_path):
    arguments["index_location"] = index = create_corpus(tmp_path, 90, always_copy=True)
    _, state = save_states(arguments)
    remove_copies(index, paths=["shard-000.jsonl"])
    (tmp_path / "data/shard-000.jsonl").unlink()
    build_index(tmp_path / "data", index)
    with Loader(**arguments) as loader:
        with pytest.raises(DataError, match="erased"):
            loader.load_state_dict(state)
        loader.load_state_dict(None)
        assert sorted(row["id"] for batch in loader for row in batch.rows) == list(range(30, 90))


def test_restart_on_purpose_applies_new_row_ids_only_to_the_new_build(arguments, tmp_path):
    arguments["index_location"] = index = create_corpus(tmp_path, 90)
    with Loader(**arguments) as loader:
        next(loader), save_progress(loader)
    (tmp_path / "data/added.jsonl").write_text('{"id": -2}\n{"id": -1}\n')
    build_index(tmp_path / "data", index)
    with Loader(**arguments | {"index_location": Source(index, excluded_row_ids=[50])}) as loader:
        loader.load_state_dict(None)
        ids = [row["id"] for batch in loader for row in batch.rows]
    assert set(range(-2, 90)).difference(ids) == {48}
