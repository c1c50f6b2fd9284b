"""Which groups and launches may start and commit."""

import shutil
from contextlib import closing, suppress
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from exactstream import list_checkpoints, roll_back_to_checkpoint
from exactstream.checkpoint.log import read_last_record
from exactstream.errors import (
    CheckpointLocationLostError,
    ConfigurationError,
    GroupError,
    RolledBackError,
    RunSupersededError,
    StorageError,
)
from exactstream.storage import open_store
from tests.coordination.commit_log import create_state
from tests.elastic.logged_launch import ELASTIC_JOB, JOB, LoggedCoordinator, create_static_log

OTHER_JOB = replace(JOB, global_batch_size=4)


@pytest.fixture
def store(tmp_path):
    with closing(open_store(tmp_path / "job")) as store:
        yield store


def start_static_run(store):
    run_log = create_static_log(store)
    run_log.start_run(run_log.read_resume_point())
    return run_log


def start_launch(store, steps=(2, 4), **arguments):
    """Return the leader, a standby that has followed nothing, and the run number."""
    run_number = (leader := LoggedCoordinator(store, **arguments)).start_group(0)
    standby = LoggedCoordinator(store, **arguments)
    for step in steps:
        assert leader.save_checkpoint(step).entry
    return leader, standby, run_number


def test_superseded_group_commits_nothing_and_may_join_again(store):
    leader, standby, run_number = start_launch(store, range(1, 30), retained_count=2)
    for _ in range(10):
        run_number = leader.start_group(30, run_number)
        assert leader.record.is_continuation
    newer_number = standby.start_group(31, run_number)
    assert not standby.record.is_continuation
    assert "newer group" in leader.save_checkpoint(32).error.message
    assert {type(error) for error in leader.errors} == {GroupError}
    with pytest.raises(GroupError):
        leader.group_log.check_fence()
    assert standby.save_checkpoint(33).entry.run_number == newer_number
    leader.start_group(29, run_number)
    assert not leader.record.is_continuation
    assert leader.save_checkpoint(30).entry
    with pytest.raises(GroupError):
        standby.group_log.check_fence()
    assert [checkpoint.step for checkpoint in list_checkpoints(store.location)] == [33, 30]


def test_following_the_log_does_not_let_a_superseded_group_commit(store):
    leader, standby, run_number = start_launch(store)
    standby.start_group(4, run_number)
    leader.group_log.follow_log()
    assert leader.save_checkpoint(6).error
    assert read_last_record(store).latest.step == 4


def test_queued_commit_of_an_earlier_group_is_refused(store):
    leader, _, run_number = start_launch(store)
    tasks, run_task = [], leader.submit_task
    leader.submit_task = lambda *task: tasks.append(task)
    leader.send_reports(6)
    leader.checkpoints.advance(0)
    leader.outcomes.clear()
    leader.start_group(5, run_number)
    for task in tasks:
        run_task(*task)
    assert [bool(outcome.error) for _, outcome in leader.outcomes] == [True, True]
    assert read_last_record(store).latest.step == 4


def test_standby_that_follows_the_log_starts_with_one_round_of_requests(store):
    leader, standby, run_number = start_launch(store, range(1, 20), retained_count=2)
    run_number = leader.start_group(20, run_number)
    standby.group_log.follow_log()
    with (
        patch.object(store, "read_object", wraps=store.read_object) as read_object,
        patch.object(store, "create_object", wraps=store.create_object) as create_object,
        patch.object(store, "write_object") as write_object,
    ):
        standby.group_log.start_group(3, 20, True, run_number)
    assert [spy.call_count for spy in (create_object, read_object, write_object)] == [1, 1, 0]


def test_group_starts_beside_one_that_commits_before_each_of_its_appends(store):
    leader, _, run_number = start_launch(store)
    steps, other_store = iter(range(5, 40)), open_store(store.location)
    standby, create_object = LoggedCoordinator(other_store), other_store.create_object

    def create_late(*arguments):
        if not leader.errors:
            leader.save_checkpoint(next(steps))
        return create_object(*arguments)

    with patch.object(other_store, "create_object", create_late):
        standby.start_group(4, run_number)
    assert isinstance(leader.errors[0], GroupError)
    assert list(steps)
    assert leader.start_group(4, run_number)


@pytest.mark.parametrize("is_resumed", [False, True])
def test_rollback_ends_the_launch_on_every_coordinator(store, is_resumed):
    leader, standby, run_number = start_launch(store)
    target = list_checkpoints(store.location)[0]
    roll_back_to_checkpoint(store.location, target.checkpoint_id)
    if is_resumed:
        (newer := LoggedCoordinator(store, "b")).start_group(2)
        newer.save_checkpoint(3)
    last = read_last_record(store)
    assert leader.save_checkpoint(6).error
    assert isinstance(leader.errors[0], RolledBackError)
    for coordinator in (leader, standby) * 2:
        for last_run_number in (run_number, 0):
            with pytest.raises(RolledBackError, match=target.checkpoint_id):
                coordinator.start_group(6, last_run_number)
    with pytest.raises(RolledBackError):
        LoggedCoordinator(store)
    assert read_last_record(store) == last


def test_first_group_after_a_rollback_cannot_join_at_a_discarded_step(store):
    start_launch(store)
    roll_back_to_checkpoint(store.location, list_checkpoints(store.location)[0].checkpoint_id)
    coordinator = LoggedCoordinator(store, "b")
    with pytest.raises(RolledBackError, match="step=4 would undo"):
        coordinator.start_group(4)
    assert coordinator.start_group(2)


@pytest.mark.parametrize("newer_kind", ["static", "elastic", "same_launch_id"])
def test_newer_launch_ends_the_launch_on_every_coordinator(store, newer_kind):
    leader, standby, run_number = start_launch(store)
    if newer_kind == "static":
        start_static_run(store).commit_checkpoint(create_state(5), "null", [])
    else:
        launch_id = "b" if newer_kind == "elastic" else "a"
        LoggedCoordinator(store, launch_id, OTHER_JOB).start_group(4)
    last = read_last_record(store)
    with pytest.raises(RunSupersededError):
        leader.group_log.check_fence()
    for coordinator in (leader, standby) * 2:
        with pytest.raises(RunSupersededError):
            coordinator.start_group(6, run_number)
    with pytest.raises(RunSupersededError):
        LoggedCoordinator(store).start_group(6, run_number)
    assert read_last_record(store) == last


def test_launch_that_has_not_started_yields_to_a_newer_one(store):
    older = LoggedCoordinator(store, "a")
    LoggedCoordinator(store, "b").start_group(0)
    with pytest.raises(RunSupersededError):
        older.start_group(0)
    with pytest.raises(RunSupersededError):
        LoggedCoordinator(store, "a")


@pytest.mark.parametrize("is_static", [False, True])
def test_later_groups_of_an_older_launch_do_not_refuse_a_newer_one(store, is_static):
    leader, _, run_number = start_launch(store)
    newer = create_static_log(store) if is_static else LoggedCoordinator(store, "b")
    point = newer.read_resume_point() if is_static else None
    leader.start_group(4, run_number)
    assert newer.start_run(point) if is_static else newer.start_group(4)
    with pytest.raises(RunSupersededError):
        leader.group_log.check_fence()


def test_launch_reads_again_if_the_live_one_has_changed_its_origin(store):
    leader, _, _ = start_launch(store)
    newer = LoggedCoordinator(store, "b", OTHER_JOB)
    leader.save_checkpoint(6)
    for _ in range(2):
        with pytest.raises(GroupError, match="changed the checkpoint"):
            newer.group_log.start_group(2, 6, False, 0)
    leader.group_log.check_fence()
    assert newer.group_log.read_launch().entry.step == 6
    assert newer.group_log.start_group(2, 6, False, 0)


def test_failed_read_of_a_newer_checkpoint_does_not_restore_the_earlier_one(store):
    leader, _, _ = start_launch(store)
    newer = LoggedCoordinator(store, "b")
    leader.save_checkpoint(6)
    target = "exactstream.checkpoint.run_log.read_checkpoint_objects"
    with patch(target, side_effect=StorageError), pytest.raises(StorageError):
        newer.start_group(6)
    newer.start_group(6)
    assert read_last_record(store).latest.step == 6


def test_group_without_a_survivor_cannot_join_below_the_latest_checkpoint(store):
    leader, standby, run_number = start_launch(store)
    for coordinator in (leader, standby, LoggedCoordinator(store), LoggedCoordinator(store, "b")):
        with pytest.raises(ConfigurationError, match=r"step=3, but the latest .* at step 4"):
            coordinator.start_group(3)
    assert leader.save_checkpoint(5).entry.run_number == run_number


@pytest.mark.parametrize("is_stored", [False, True])
def test_start_after_an_append_with_an_unknown_outcome(store, is_stored):
    leader, _, run_number = start_launch(store)
    create_object = store.create_object

    def fail_append(name, data):
        if is_stored or not name.startswith("log/"):
            create_object(name, data)
        if name.startswith("log/"):
            raise StorageError("timeout")
        return True

    with patch.object(store, "create_object", fail_append):
        assert leader.save_checkpoint(6).error.type_name == "CheckpointOutcomeUnknownError"
        with suppress(StorageError):
            leader.start_group(6, run_number)
    leader.start_group(6, run_number)
    entry = leader.save_checkpoint(8).entry
    assert entry.bad_row_count == len(leader.log.list_bad_rows(0, entry.item_number))
    steps = [checkpoint.step for checkpoint in list_checkpoints(store.location)]
    assert steps == [2, 4, *[6] * is_stored, 8]


def test_survivors_do_not_start_in_an_emptied_location(store):
    leader, standby, run_number = start_launch(store)
    shutil.rmtree(store.location)
    for coordinator in (leader, standby, LoggedCoordinator(store)):
        with pytest.raises(CheckpointLocationLostError):
            coordinator.start_group(4, run_number)
    assert read_last_record(store) is None


def test_launch_whose_step_log_is_lost_continues_in_one_new_lineage(store):
    leader, _, _ = start_launch(store)
    store.delete_objects(
        [i.name for i in store.list_objects("") if leader.lineage.lineage_id in i.name]
    )
    relaunched = LoggedCoordinator(store)
    run_number = relaunched.start_group(4)
    lineage_ids = {LoggedCoordinator(store).lineage.lineage_id, relaunched.lineage.lineage_id}
    entry = relaunched.save_checkpoint(6, item_number=16).entry
    lineage_ids.add((standby := LoggedCoordinator(store)).lineage.lineage_id)
    assert lineage_ids == {entry.lineage_id} != {leader.lineage.lineage_id}
    assert entry.bad_row_count == len(leader.log.list_bad_rows(0, 48))
    assert standby.start_group(6, run_number)


@pytest.mark.parametrize("launch_id", ["a", "b"])
def test_loaded_state_starts_a_newer_launch_from_its_checkpoint(store, launch_id):
    leader, _, run_number = start_launch(store)
    requested_id = list_checkpoints(store.location)[0].checkpoint_id
    newer = LoggedCoordinator(store, launch_id, requested_id=requested_id)
    newer_number = newer.start_group(2)
    assert read_last_record(store).latest.checkpoint_id == requested_id
    with pytest.raises(RunSupersededError):
        leader.start_group(4, run_number)
    assert newer.save_checkpoint(6).entry.parent_id == requested_id
    assert LoggedCoordinator(store, launch_id).start_group(6, newer_number)


@pytest.mark.parametrize("has_survivor", [False, True])
def test_group_of_a_live_launch_ignores_a_loaded_state(store, has_survivor):
    leader, _, run_number = start_launch(store)
    other = LoggedCoordinator(store, requested_id=list_checkpoints(store.location)[0].checkpoint_id)
    arguments = (2, run_number) if has_survivor else (5,)
    with pytest.raises(GroupError, match="loaded state"):
        other.start_group(*arguments)
    assert other.group_log.read_launch().entry.step == 4
    other.start_group(*arguments)
    assert read_last_record(store).latest.step == 4
    assert leader.start_group(5, run_number)


def test_loaded_state_cannot_undo_a_rollback(store):
    start_launch(store)
    target, discarded = list_checkpoints(store.location)
    roll_back_to_checkpoint(store.location, target.checkpoint_id)
    with pytest.raises(RolledBackError, match="loaded state of step 4"):
        LoggedCoordinator(store, "b", requested_id=discarded.checkpoint_id).start_group(4)


def test_latest_checkpoint_that_another_group_has_expired_is_no_damage(store):
    leader, standby, run_number = start_launch(store, job=ELASTIC_JOB, retained_count=1)
    standby.group_log.follow_log()
    leader.save_checkpoint(6)
    standby.start_group(3, run_number, item_number=24)
    leader.start_group(6, run_number, item_number=48)
    leader.save_checkpoint(8)
    assert "newer group" in standby.save_checkpoint(5).error.message


def test_join_is_not_refused_for_a_rollback_that_a_later_group_has_followed(store):
    leader, _, _ = start_launch(store)
    roll_back_to_checkpoint(store.location, leader.save_checkpoint(5).entry.checkpoint_id)
    first, second = LoggedCoordinator(store, "b"), LoggedCoordinator(store, "b")
    first.start_group(5)
    first.save_checkpoint(8)
    assert second.start_group(8)


def test_group_that_is_abandoned_during_a_conflict_fences_no_other(store, monkeypatch):
    run_number = (leader := LoggedCoordinator(store)).start_group(0)
    standby, reads = LoggedCoordinator(store).group_log, []
    leader.start_group(0, run_number)
    find_log_end = standby._find_log_end
    monkeypatch.setattr(standby, "_find_log_end", lambda: reads.append(find_log_end()))
    with pytest.raises(GroupError, match="a member has left"):
        standby.start_group(2, 0, True, run_number, is_abandoned=lambda: bool(reads))
    leader.group_log.check_fence()
    standby.follow_log()
    with pytest.raises(GroupError, match="a member has left"):  # Now without a conflict.
        standby.start_group(2, 0, True, run_number, is_abandoned=lambda: True)
    leader.group_log.check_fence()
