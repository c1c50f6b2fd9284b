"""The rules that all adapters share, with a rollback or a restart at an exact point."""

import copy
import errno
import os
import shutil
import sys
from contextlib import suppress
from functools import partial
from pathlib import Path

import pytest

from exactstream import Loader, roll_back_to_checkpoint
from exactstream.errors import CheckpointError, RunSupersededError

pytest.importorskip("torch")

from exactstream.integrations.trainers.model_directory import (
    ModelDirectory,
    restore_replaced_models,
)
from exactstream.integrations.trainers.trainer_state import resume_loader


@pytest.fixture
def create_loader(small_corpus, tmp_path):
    location = tmp_path / "data"
    return partial(
        Loader, small_corpus.index_location, global_batch_size=4, checkpoint_location=location
    )


@pytest.fixture
def saved_run(create_loader, tmp_path):
    """A run's model directory, and its states after the first two steps."""
    with suppress(RunSupersededError), create_loader() as loader:
        states = [loader.state_dict(after_batch=next(loader)) for _ in range(2)]
        yield ModelDirectory(tmp_path / "model", loader), states


def call_before_rename(monkeypatch, source, function):
    """`function` stands for what happens while the run is paused after its check."""

    def rename_path(path, target, rename=Path.rename):
        if path == source:
            monkeypatch.undo()
            function()
        return rename(path, target)

    monkeypatch.setattr(Path, "rename", rename_path)


def write_model(path, state):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(state["checkpoint_id"])


@pytest.mark.parametrize("name", ["first", "first/weights"])
def test_deletion_spares_the_target_of_a_rollback(saved_run, tmp_path, monkeypatch, name):
    models, (state, _) = saved_run
    write_model(models.path / name, state)
    roll_back = partial(roll_back_to_checkpoint, tmp_path / "data", state["checkpoint_id"])
    call_before_rename(monkeypatch, models.path / "first", roll_back)
    with pytest.raises(RunSupersededError):
        models.delete_entries("first")
    assert (models.path / name).read_text() == state["checkpoint_id"]


def test_partly_deleted_model_is_not_restored(saved_run):
    models, (state, _) = saved_run
    write_model(models.path / "first/weights", state)
    next(models.move_to_trash(["first"]).rglob("weights")).unlink()
    restore_replaced_models(models.path)
    assert not (models.path / "first").exists()


@pytest.mark.parametrize("name", ["last", "last/weights"])
@pytest.mark.parametrize("target_index", [0, 1])
def test_replacement_keeps_the_target_of_a_rollback(
    saved_run, tmp_path, monkeypatch, name, target_index
):
    models, states = saved_run
    staging_directory = models.get_staging_directory(states[1])
    write_model(models.path / name, states[0])
    write_model(staging_directory / name, states[1])
    target_id = states[target_index]["checkpoint_id"]
    roll_back = partial(roll_back_to_checkpoint, tmp_path / "data", target_id)
    call_before_rename(monkeypatch, staging_directory / "last", roll_back)
    with suppress(RunSupersededError):
        models.publish_entries(staging_directory, "last")
    assert (models.path / name).read_text() == target_id


def test_interrupted_replacement_keeps_the_target_of_a_rollback(
    saved_run, create_loader, tmp_path, monkeypatch
):
    def roll_back_and_exit_after_rename():
        roll_back_to_checkpoint(tmp_path / "data", states[0]["checkpoint_id"])
        monkeypatch.setattr(f"{ModelDirectory.__module__}.sync_entry", sys.exit)

    models, states = saved_run
    staging_directory = models.get_staging_directory(states[1])
    write_model(models.path / "last", states[0])
    write_model(staging_directory / "last", states[1])
    call_before_rename(monkeypatch, staging_directory / "last", roll_back_and_exit_after_rename)
    with pytest.raises(SystemExit):
        models.publish_entries(staging_directory, "last")
    monkeypatch.undo()
    restore_replaced_models(models.path)
    with create_loader() as loader:
        ModelDirectory(models.path, loader).fence_earlier_runs()
    assert (models.path / "last").read_text() == states[0]["checkpoint_id"]


@pytest.mark.parametrize("is_earlier_release", [False, True])
def test_restart_without_a_model_after_one_commit(create_loader, is_earlier_release):
    """This release records a complete model. With 4c9f779, the model may have been lost."""
    start_new_model = partial(resume_loader, state=None, is_explicit=True, option="path")
    with create_loader() as loader:
        loader.load_state_dict(None) if is_earlier_release else start_new_model(loader)
        state = loader.state_dict(after_batch=next(loader))
    with create_loader() as loader:
        if is_earlier_release:
            with pytest.raises(CheckpointError, match="has loaded no model"):
                start_new_model(loader)
        start_new_model(loader, state=state if is_earlier_release else None)
        assert next(loader).step == is_earlier_release


@pytest.mark.parametrize("marker", [".metadata", "trainer_state.json"])
def test_kill_on_a_mount_that_cannot_rename_directories(saved_run, monkeypatch, marker):
    def rename_path(path, target, rename=Path.rename):
        if path.is_dir():
            raise OSError(errno.ENOTSUP, "injected failure")
        return rename(path, target)

    def call_or_exit(function, *arguments, **keywords):
        if next(remaining_calls, None) is None:
            sys.exit()
        return function(*arguments, **keywords)

    (models, states), names = saved_run, sorted([".a", marker, "weights"])
    monkeypatch.setattr(Path, "rename", rename_path)
    for call_count in range(12):
        shutil.rmtree(models.path, ignore_errors=True)
        staging_directory = models.get_staging_directory(states[1])
        for name in names:
            write_model(models.path / "last" / name, states[0])
            write_model(staging_directory / "last" / name, states[1])
        remaining_calls = iter(range(call_count))
        with monkeypatch.context() as faults, pytest.raises(SystemExit):
            faults.setattr(shutil, "copyfile", partial(call_or_exit, shutil.copyfile))
            faults.setattr(os, "unlink", partial(call_or_exit, os.unlink))
            models.publish_entries(staging_directory, "last")
        paths = {path: path.read_text() for path in models.path.glob("last/*")}
        restore_replaced_models(models.path)  # As a listing beside a run that is only slow.
        assert paths == {path: path.read_text() for path in paths}
        successor = copy.copy(models)
        successor._run_number += 1
        successor.fence_earlier_runs()
        assert len({(models.path / "last" / name).read_text() for name in names}) == 1


def test_outage_restores_no_replaced_model_over_its_successor(saved_run, monkeypatch):
    def fail_for_model(function, path, **keywords):
        if str(path) == str(models.path / "last"):
            raise OSError(errno.EIO, "injected failure")
        return function(path, **keywords)

    models, states = saved_run
    write_model(models.get_staging_directory(states[1]) / ".replaced/last", states[0])
    write_model(models.path / "last", states[1])
    with monkeypatch.context() as faults, suppress(OSError):
        for name in ("stat", "lstat"):
            faults.setattr(os, name, partial(fail_for_model, getattr(os, name)))
        restore_replaced_models(models.path)
    assert (models.path / "last").read_text() == states[1]["checkpoint_id"]


@pytest.mark.parametrize("is_rolled_back", [False, True])
@pytest.mark.parametrize(
    "markers",
    [[".metadata", "meta.pt"], ["optimizer_0/.metadata", "trainer_state.json"], ["latest"]],
    ids=str,
)
def test_kill_between_the_completion_files_of_a_copied_model(
    saved_run, tmp_path, monkeypatch, markers, is_rolled_back
):
    def rename_file(path, target, rename=os.rename):
        if Path(path).is_dir():
            raise OSError(errno.ENOTSUP, "injected failure")
        return rename(path, target)

    def call_or_exit(function, *arguments, **keywords):
        if next(remaining_calls, None) is None:
            sys.exit()
        return function(*arguments, **keywords)

    def read_checkpoint_ids():
        return {(models.path / "last" / name).read_text() for name in names}

    (models, states), names = saved_run, ["weights", *markers]
    successor, is_published, call_count = copy.copy(models), False, 0
    successor._run_number += 1
    if is_rolled_back:  # After the run's last check.
        roll_back_to_checkpoint(tmp_path / "data", states[0]["checkpoint_id"])
        models._check_writable = lambda: None
    monkeypatch.setattr(os, "rename", rename_file)
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)
    while not is_published:
        shutil.rmtree(models.path, ignore_errors=True)
        staging_directory = models.get_staging_directory(states[1])
        for name in names:
            write_model(models.path / "last" / name, states[0])
            write_model(staging_directory / "last" / name, states[1])
        remaining_calls, call_count = iter(range(call_count)), call_count + 1
        with monkeypatch.context() as faults, suppress(SystemExit):
            for module, name in ((shutil, "copyfile"), (os, "unlink"), (os, "rename")):
                faults.setattr(module, name, partial(call_or_exit, getattr(module, name)))
            models.publish_entries(staging_directory, "last")
            is_published = True
        restore_replaced_models(models.path)
        if (models.path / "last" / markers[-1]).exists():
            assert len(read_checkpoint_ids()) == 1
        successor.fence_earlier_runs()
        (checkpoint_id,) = read_checkpoint_ids()
        if is_rolled_back or is_published:
            assert checkpoint_id == states[not is_rolled_back]["checkpoint_id"]


@pytest.mark.xfail(strict=True, raises=FileNotFoundError, reason="known issue")
def test_partly_copied_model_is_restored_before_its_selection(saved_run):
    models, states = saved_run
    for name in ("weights", "meta.pt"):
        write_model(models.get_staging_directory(states[1]) / ".replaced/last" / name, states[0])
    write_model(models.path / "last/weights", states[1])
    restore_replaced_models(models.path)
    assert (models.path / "last/meta.pt").read_text() == states[0]["checkpoint_id"]
