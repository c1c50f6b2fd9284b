"""A rollback beside a run that commits between the rollback's requests."""

from contextlib import suppress
from itertools import islice
from threading import Lock

import pytest

from exactstream import roll_back_to_checkpoint
from exactstream.checkpoint import fence, history, log
from exactstream.errors import CheckpointError, RunSupersededError
from exactstream.storage import open_store
from tests.coordination.commit_log import commit_step, create_run_log, start_run


def commit_before_each_append(monkeypatch, run_log, steps):
    """Let `run_log` commit the next of `steps` before each append of a rollback, if it can."""

    def append_late(store, record):
        if step := next(steps, None):
            with suppress(RunSupersededError):
                commit_step(run_log, step)
        return append_record(store, record)

    append_record = log.append_record
    for module in (history, fence):
        monkeypatch.setattr(module, "append_record", append_late)


@pytest.mark.parametrize("retained_count", [None, 3])
def test_rollback_ends_a_run_that_commits_within_each_round_trip(
    store, monkeypatch, retained_count
):
    target = commit_step(run_log := start_run(store, retained_count=retained_count), 1)
    commit_before_each_append(monkeypatch, run_log, steps := iter(range(2, 50)))
    roll_back_to_checkpoint(store.location, target.checkpoint_id)
    assert list(steps), "the rollback waited for the run's last commit"
    assert log.read_last_record(store).latest == target
    assert store.list_objects("fence-requests") == []
    with pytest.raises(RunSupersededError):
        commit_step(run_log, 50)
    assert commit_step(start_run(store), 2).parent_id == target.checkpoint_id


def test_rollback_ends_a_run_that_commits_faster_than_it_reads(store, monkeypatch):
    def commit_and_read(name):
        with lock, suppress(RunSupersededError):
            for step in islice(steps, 4):
                commit_step(run_log, step)
        return store.read_object(name)

    target = commit_step(run_log := start_run(store), 1)
    steps, lock = iter(range(2, 240)), Lock()
    monkeypatch.setattr(slow_store := open_store(store.location), "read_object", commit_and_read)
    history.append_rollback(slow_store, target.checkpoint_id, None)
    assert list(steps), "the rollback waited for the run's last commit"


@pytest.mark.parametrize("retained_count", [None, 2])
def test_launch_ends_a_run_that_commits_faster_than_it_reads(store, monkeypatch, retained_count):
    def commit_and_read(name):
        with lock, suppress(RunSupersededError):
            for step in islice(steps, 2):
                commit_step(run_log, step)
        return store.read_object(name)

    run_log = start_run(store, retained_count=retained_count)
    steps, lock = iter(range(1, 240)), Lock()
    monkeypatch.setattr(slow_store := open_store(store.location), "read_object", commit_and_read)
    start_run(slow_store, supersede=True)
    assert list(steps), "the launch waited for the run's last commit"


def test_last_record_is_found_behind_any_stale_listing(store, monkeypatch):
    run_log = start_run(store)
    monkeypatch.setattr(stale_store := open_store(store.location), "list_objects", lambda _: [])
    for step in range(1, 40):
        entry = commit_step(run_log, step)
        log.write_hint(store, log.read_record(store, 1))
        assert log.read_last_record(stale_store).latest == entry


def test_launch_ends_a_run_that_commits_within_each_round_trip(store, monkeypatch):
    def commit_and_create(name, data):
        if name.startswith("log/") and (step := next(steps, None)):
            with suppress(RunSupersededError):
                commit_step(run_log, step)
        return store.create_object(name, data)

    run_log, steps = start_run(store), iter(range(1, 50))
    monkeypatch.setattr(
        slow_store := open_store(store.location), "create_object", commit_and_create
    )
    start_run(slow_store)
    assert list(steps), "the launch waited for the run's last commit"


def test_run_ignores_the_request_of_a_rollback_whose_target_it_has_expired(store, monkeypatch):
    def write_and_commit(name, data):
        write_object(name, data)
        if name.startswith("fence-requests/"):
            commit_step(run_log, 4)

    target = commit_step(run_log := start_run(store, retained_count=2), 1)
    commit_before_each_append(monkeypatch, run_log, iter([2, 3]))
    write_object = store.write_object
    monkeypatch.setattr(store, "write_object", write_and_commit)
    with pytest.raises(CheckpointError, match="retained_checkpoint_count"):
        history.append_rollback(store, target.checkpoint_id, None)
    assert commit_step(run_log, 5).parent_id.startswith("00000004")


def test_rollback_to_a_checkpoint_that_expires_meanwhile_ends_no_run(store, monkeypatch):
    target = commit_step(run_log := start_run(store, retained_count=1), 1)
    commit_before_each_append(monkeypatch, run_log, iter([2]))
    with pytest.raises(CheckpointError):
        roll_back_to_checkpoint(store.location, target.checkpoint_id)
    assert commit_step(run_log, 3).step == 3


def test_rollback_whose_target_expired_before_the_last_commit_ends_no_run(store, monkeypatch):
    def append_after_two_commits(store, record):
        commit_step(run_log, 2)
        commit_step(run_log, 3)
        return log.append_record(store, record)

    target = commit_step(run_log := start_run(store, retained_count=1), 1)
    monkeypatch.setattr(history, "append_record", append_after_two_commits)
    with pytest.raises(CheckpointError):
        roll_back_to_checkpoint(store.location, target.checkpoint_id)
    assert commit_step(run_log, 4).step == 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each manifest expires within a read")
def test_reader_starts_beside_a_run_that_expires_checkpoints_faster(store, monkeypatch):
    def commit_and_read(name):
        with lock:
            for step in islice(steps, 2):
                commit_step(run_log, step)
        return store.read_object(name)

    run_log = start_run(store, retained_count=2)
    steps, lock = iter(range(1, 240)), Lock()
    monkeypatch.setattr(slow_store := open_store(store.location), "read_object", commit_and_read)
    create_run_log(slow_store).read_resume_point()
    assert list(steps), "the reader waited for the run's last commit"
