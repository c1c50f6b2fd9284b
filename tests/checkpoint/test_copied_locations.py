"""An incomplete or mixed copy of a checkpoint location is refused, and its remedy works."""

import shutil
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest

from exactstream import (
    Loader,
    fork_checkpoint,
    iterate_bad_rows,
    list_checkpoints,
    roll_back_to_checkpoint,
)
from exactstream.checkpoint import log
from exactstream.checkpoint.redaction import redact_location
from exactstream.checkpoint.resume import bad_row_check
from exactstream.errors import CheckpointError, CheckpointLocationLostError, DamagedCheckpointError
from exactstream.storage import open_store
from tests.coordination.commit_log import commit_step, create_state, start_run
from tests.support.progress import save_progress

BAD_ROW_IDS = list(range(0, 600, 50))


def train_steps(arguments, step_count, **other_arguments):
    with Loader(**arguments | other_arguments) as loader:
        for _ in zip(range(step_count), loader, strict=False):
            pass
        return save_progress(loader).result()


def check_job_finishes(arguments, location):
    train_steps(arguments, 100, checkpoint_location=location)
    assert sorted(row.row_id for row in iterate_bad_rows(location)) == BAD_ROW_IDS


def withhold_skipped_rows(arguments):
    """Return a checkpoint that needs the stored rows of a skip."""
    first = train_steps(arguments, 2)
    train_steps(arguments, 10)
    location = arguments["checkpoint_location"]
    roll_back_to_checkpoint(location, first.checkpoint_id, skip_steps=range(8, 10))
    return train_steps(arguments, 1, global_batch_size=8)


@pytest.mark.parametrize("directory", ["skips", "skipped-rows", "redacted/bad-rows"])
def test_copy_of_one_directory_is_no_new_job(arguments, tmp_path, directory):
    withhold_skipped_rows(arguments)
    source = arguments["checkpoint_location"] / directory.removeprefix("redacted/")
    shutil.copytree(source, tmp_path / "copy" / directory)
    with pytest.raises(DamagedCheckpointError, match="copied or deleted in part"):
        train_steps(arguments, 1, checkpoint_location=tmp_path / "copy")


@pytest.mark.parametrize("later_save_count", [0, 2])
def test_copy_without_the_newest_bad_rows_is_refused(arguments, later_save_count):
    location = arguments["checkpoint_location"]
    first, second = train_steps(arguments, 15), train_steps(arguments, 15)
    for _ in range(later_save_count):
        train_steps(arguments, 0)
    (location / "bad-rows" / second.checkpoint_id).unlink()
    with pytest.raises(DamagedCheckpointError, match="roll back to a checkpoint before"):
        train_steps(arguments, 1)
    roll_back_to_checkpoint(location, first.checkpoint_id)
    check_job_finishes(arguments, location)


def test_loss_of_a_just_confirmed_record_is_detected(tmp_path):
    with closing(open_store(tmp_path)) as store:
        start_run(store).commit_checkpoint(create_state(1), "null", [])  # No maintenance follows.
    max((tmp_path / "log").iterdir()).unlink()
    with pytest.raises(DamagedCheckpointError, match="is missing"):
        list_checkpoints(tmp_path)


@pytest.mark.parametrize("has_started_again", [False, True])
def test_copy_over_another_history_is_refused(arguments, tmp_path, has_started_again):
    """The first record that the copy does not replace is a start or a commit."""
    location, copy = arguments["checkpoint_location"], tmp_path / "copy"
    train_steps(arguments, 5)
    shutil.copytree(location, copy)
    train_steps(arguments, 10, checkpoint_location=copy)
    if has_started_again:
        with Loader(**arguments | {"checkpoint_location": copy}):
            pass
    for _ in range(5):
        train_steps(arguments, 5)
    shutil.copytree(copy, location, dirs_exist_ok=True)
    with pytest.raises(DamagedCheckpointError, match="into an empty location"):
        train_steps(arguments, 1)
    check_job_finishes(arguments, shutil.copytree(copy, tmp_path / "restored"))


@pytest.mark.parametrize("directory", ["skips", "skipped-rows"])
def test_fork_without_a_needed_object_fails_until_it_is_restored(arguments, tmp_path, directory):
    checkpoint, location = withhold_skipped_rows(arguments), arguments["checkpoint_location"]
    (location / directory).rename(tmp_path / "removed")
    with pytest.raises(DamagedCheckpointError, match=directory):
        fork_checkpoint(location, checkpoint.checkpoint_id, tmp_path / "fork")
    (tmp_path / "removed").rename(location / directory)
    fork_checkpoint(location, checkpoint.checkpoint_id, tmp_path / "fork")
    check_job_finishes(arguments, tmp_path / "fork")


def test_commit_during_a_restore_leaves_no_record(tmp_path, monkeypatch):
    store = open_store(location := tmp_path / "job")
    commit_step(start_run(store), 1)
    backup = shutil.copytree(location, tmp_path / "backup")
    run_log, create_object = start_run(store), store.create_object

    def restore_and_create(name, data):
        if name.startswith("log/"):
            shutil.rmtree(location)
            backup.rename(location)
        return create_object(name, data)

    with monkeypatch.context() as patches, pytest.raises(CheckpointLocationLostError):
        patches.setattr(store, "create_object", restore_and_create)
        commit_step(run_log, 9)
    run_log = start_run(store)
    assert [commit_step(run_log, step).step for step in (2, 3, 4)] == [2, 3, 4]


@pytest.mark.parametrize("remedy", ["restore", "rollback", "loss"])
def test_copy_without_older_bad_rows_is_refused(arguments, tmp_path, remedy):
    location = arguments["checkpoint_location"]
    first, second, third = (train_steps(arguments, 10) for _ in range(3))
    (path := location / "bad-rows" / second.checkpoint_id).rename(tmp_path / "removed")
    with pytest.raises(DamagedCheckpointError, match=f"{second.checkpoint_id}.*the word `lost`"):
        train_steps(arguments, 1)
    if remedy == "loss":
        path.write_text("lost\n")
        assert train_steps(arguments, 1).step == third.step + 1
        fork_checkpoint(location, third.checkpoint_id, tmp_path / "fork")
        lost_count = second.bad_row_count - first.bad_row_count
        assert len(list(iterate_bad_rows(tmp_path / "fork"))) == third.bad_row_count - lost_count
        redact_location(open_store(location), lambda _: True)
        roll_back_to_checkpoint(location, first.checkpoint_id, skip_steps=range(25, 27))
        assert train_steps(arguments, 1).step == first.step + 1
        return
    if remedy == "restore":
        (tmp_path / "removed").rename(path)
    else:
        roll_back_to_checkpoint(location, first.checkpoint_id)
    check_job_finishes(arguments, location)


@pytest.mark.parametrize("is_elastic", [False, True])
def test_long_listing_of_bad_row_objects_precedes_only_the_commit(
    arguments, tmp_path, monkeypatch, is_elastic
):
    def save_step():
        with Loader(**arguments, elastic=is_elastic) as loader:
            if is_elastic:
                step = loader.resumed_checkpoint.step
                loader.join_group(group_id=0, rank=0, world_size=1, step=step)
            steps.append((batch := next(loader)).step)
            return loader.save_checkpoint(after_batch=batch).result()

    location, steps = arguments["checkpoint_location"], []
    _, second, third = (train_steps(arguments, 10) for _ in range(3))
    monkeypatch.setattr(bad_row_check, "_MAX_IMMEDIATE_NAME_COUNT", 1)
    monkeypatch.setattr("exactstream.checkpoint.checkpoint_writer._SEGMENT_CHECK_SECONDS", 1000)
    (path := location / "bad-rows" / second.checkpoint_id).rename(tmp_path / "removed")
    with pytest.raises(CheckpointError, match=f"{second.checkpoint_id}.*the word `lost`"):
        save_step()
    (tmp_path / "removed").rename(path)
    assert save_step().step == third.step + 1
    assert steps == [third.step] * 2
    entry = log.read_last_record(open_store(location)).latest
    assert entry.bad_row_object_count == len(list((location / "bad-rows").iterdir()))
    check_job_finishes(arguments, location)


def test_only_an_unknown_bad_row_object_makes_a_resume_read_the_whole_log(tmp_path, monkeypatch):
    def count_log_reads(step):
        read_records.reset_mock()
        entries.append(commit_step(start_run(store), step))
        return read_records.call_count

    monkeypatch.setattr(bad_row_check, "read_records", read_records := Mock(wraps=log.read_records))
    store, entries = open_store(tmp_path), []
    assert [count_log_reads(step) for step in (1, 2, 3)] == [0, 0, 0]
    roll_back_to_checkpoint(store.location, entries[0].checkpoint_id)
    store.write_object("bad-rows/00000004-6-2-killed", b"")
    assert [count_log_reads(step) for step in (2, 3)] == [0, 0]
    store.write_object("bad-rows/00000002-2-2-paused", b"")
    assert [count_log_reads(step) for step in (4, 5)] == [1, 0]


def test_backup_with_a_newer_hint_resumes_after_its_deletion(arguments, tmp_path):
    checkpoint, location = train_steps(arguments, 2), arguments["checkpoint_location"]
    backup = shutil.copytree(location, tmp_path / "backup")
    train_steps(arguments, 2)
    shutil.copy(location / "log-hint", backup)  # As `rsync` does, some time after its listing.
    with pytest.raises(DamagedCheckpointError, match="delete log-hint"):
        train_steps(arguments, 1, checkpoint_location=backup)
    (backup / "log-hint").unlink()
    path = Path(shutil.copy(max((location / "manifests").iterdir()), backup / "manifests"))
    with pytest.raises(DamagedCheckpointError, match=f"delete ..manifests/{path.name}"):
        train_steps(arguments, 1, checkpoint_location=backup)
    path.unlink()
    assert train_steps(arguments, 1, checkpoint_location=backup).step == checkpoint.step + 1


@pytest.mark.parametrize("is_remote", [False, True])
def test_many_bad_row_objects_are_listed_in_ranges(request, tmp_path, monkeypatch, is_remote):
    location = request.getfixturevalue("bucket").url if is_remote else tmp_path
    store = open_store(location)
    monkeypatch.setattr(bad_row_check, "_NAMES_PER_RANGE", 2)
    run_log = start_run(store)
    entries = [commit_step(run_log, step) for step in (1, 2, 3, 4, 5, 6, 40, 41, 100)]
    assert entries[-1].bad_row_object_count == len(entries)
    assert redact_location(store, lambda row: row.row_id == 3).changed_names
    with monkeypatch.context() as patches:
        patches.setattr(store, "list_objects", list_objects := Mock(wraps=store.list_objects))
        assert bad_row_check.check_segment_names(store, entries[4]).name_count == len(entries)
        assert not list_objects.called
    for entry in entries[:2] + entries[3:]:
        data = store.read_object(name := entry.bad_row_segment.name)
        store.delete_objects([name])
        with pytest.raises(DamagedCheckpointError, match=entry.checkpoint_id):
            start_run(store)
        store.write_object(name, data)
    monkeypatch.setattr(store, "poll_names", lambda *_: [])  # As after a gateway's error page.
    assert commit_step(start_run(store), 101).bad_row_object_count == len(entries) + 1
