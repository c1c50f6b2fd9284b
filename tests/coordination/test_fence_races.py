"""A rollback beside a run that commits between the rollback's requests."""

import pytest

from exactstream import roll_back_to_checkpoint
from exactstream.checkpoint import history, log
from exactstream.errors import CheckpointError, RunSupersededError
from tests.coordination.commit_log import commit_step, start_run


def commit_before_each_append(monkeypatch, run_log, steps):
    """Let `run_log` commit the next of `steps` before each append of a rollback."""

    def append_late(store, record):
        if step := next(steps, None):
            commit_step(run_log, step)
        return append_record(store, record)

    append_record = log.append_record
    for module in (history, log):
        monkeypatch.setattr(module, "append_record", append_late)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a fence needs the next number")
def test_rollback_ends_a_run_that_commits_within_each_round_trip(store, monkeypatch):
    target = commit_step(run_log := start_run(store), 1)
    commit_before_each_append(monkeypatch, run_log, steps := iter(range(2, 50)))
    roll_back_to_checkpoint(store.location, target.checkpoint_id)
    assert list(steps), "the rollback waited for the run's last commit"


def test_rollback_to_a_checkpoint_that_expires_meanwhile_ends_no_run(store, monkeypatch):
    target = commit_step(run_log := start_run(store, retained_count=1), 1)
    commit_before_each_append(monkeypatch, run_log, iter([2]))
    with pytest.raises(CheckpointError):
        roll_back_to_checkpoint(store.location, target.checkpoint_id)
    assert commit_step(run_log, 3).step == 3


@pytest.mark.xfail(strict=True, raises=RunSupersededError, reason="the fence precedes the check")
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
