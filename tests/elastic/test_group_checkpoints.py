"""A group's checkpoints need every member, and hold what a static run's would."""

import random
from contextlib import closing
from unittest.mock import patch

import pytest

from exactstream import fork_checkpoint, iterate_bad_rows, list_checkpoints
from exactstream.checkpoint.encoding import encode_object
from exactstream.checkpoint.history import CheckpointHistory
from exactstream.checkpoint.log import read_records
from exactstream.checkpoint.manifest import read_manifest, read_settings_changes
from exactstream.checkpoint.names import get_lineage_index_name
from exactstream.checkpoint.resume import bad_row_check
from exactstream.checkpoint.resume.run_samples import read_run_samples
from exactstream.checkpoint.step_log.lineage_store import find_segment, read_snapshot_entries
from exactstream.coordination.messages import DependencyResult
from exactstream.elastic.coordinator.log_replica import LogReplica
from exactstream.elastic.messages import NextBlocks
from exactstream.errors import CheckpointError, StorageError
from exactstream.order.batch_sizes import apply_world_size
from exactstream.order.events import ListedErrorType, ProbeReport, TransformNotice
from exactstream.order.state import ProbeResult
from exactstream.step_log import log as log_module
from exactstream.step_log.positions import ModelPosition
from exactstream.step_log.segments import SNAPSHOT_INTERVAL, Segment
from exactstream.storage import open_store
from tests.elastic.logged_launch import (
    ELASTIC_JOB,
    JOB,
    LoggedCoordinator,
    create_static_log,
    run_task,
)


@pytest.fixture
def store(tmp_path):
    with closing(open_store(tmp_path / "job")) as store:
        yield store


@pytest.fixture
def leader(store):
    (coordinator := LoggedCoordinator(store)).start_group(0, world_size=3)
    return coordinator


def list_refusals(leader):
    return [(member, outcome.error.message) for member, outcome in leader.outcomes]


def test_checkpoint_waits_for_every_report_and_dependency(store, leader):
    leader.send_reports(2, has_dependency=True)
    for member in range(3):
        leader.checkpoints.advance(0)
        assert not leader.outcomes
        assert leader.checkpoints.list_pending(0)[0].missing_ranks == list(range(member, 3))
        leader.checkpoints.handle_message(member, DependencyResult((2, 0), None), 0)
    leader.checkpoints.advance(0)
    assert leader.checkpoints.is_idle
    leader.outcomes.clear()
    leader.send_reports(4, [0, 2])
    leader.checkpoints.advance(1)
    assert not leader.outcomes
    leader.checkpoints.advance(1e6)
    assert all("rank 1 did not report within" in text for _, text in list_refusals(leader))
    assert [checkpoint.step for checkpoint in list_checkpoints(store.location)] == [2]


def test_disconnected_member_without_a_dependency_result_blocks_no_later_checkpoint(store, leader):
    leader.send_reports(2, has_dependency=True)
    leader.checkpoints.disconnect_member(1)
    assert ["connection was lost" in text for _, text in list_refusals(leader)] == [True] * 3
    leader.send_reports(4)
    leader.checkpoints.disconnect_member(1)
    leader.checkpoints.advance(0)
    assert [checkpoint.step for checkpoint in list_checkpoints(store.location)] == [4]


def test_end_commits_the_complete_checkpoints_and_refuses_the_others(store, leader):
    leader.send_reports(2)
    leader.send_reports(4, [0, 1])
    leader.checkpoints.end()
    leader._keys.clear()
    leader.send_reports(4, [2])
    leader.checkpoints.advance(0)
    results = [(member, o.key[0], bool(o.entry)) for member, o in leader.outcomes]
    assert results == [(member, step, step == 2) for step in (2, 4) for member in range(3)]
    assert [checkpoint.step for checkpoint in list_checkpoints(store.location)] == [2]


def test_members_at_different_positions_are_refused(leader):
    leader.send_reports(2, [0, 1])
    leader._keys.clear()
    leader.send_reports(2, [2], item_number=17)
    leader.checkpoints.advance(0)
    assert ["rank 2 consumed other rows" in text for _, text in list_refusals(leader)] == [True] * 3


def test_checkpoint_has_the_audit_results_and_the_blocks_at_its_position(store, leader):
    for item_number, blocks in [(16, {0: [2]}), (8, {0: [1], 1: [1]}), (24, {1: [3]})]:
        leader.next_blocks.add_blocks(NextBlocks(item_number, {"default": blocks}))
    leader.validator.add_owner(1, 1, "host")
    leader.validator.handle_event(1, TransformNotice())
    leader.validator.handle_event(1, ListedErrorType("module.Error"))
    leader.send_reports(2)
    leader.checkpoints.advance(0)
    assert not leader.outcomes
    leader.validator.handle_event(1, ProbeReport(0, outcomes := [ProbeResult(5, None, 0)]))
    leader.checkpoints.advance(0)
    state = read_manifest(store, leader.outcomes[0][1].entry).state
    assert state.samples == {"default": outcomes}
    assert state.resume_blocks == {"default": {0: [2], 1: [1]}}
    (other := LoggedCoordinator(store)).start_group(2, leader.record.run_number)
    state = read_manifest(store, other.save_checkpoint(3).entry).state
    assert state.listed_error_types == ("module.Error",)


def test_final_checkpoint_needs_no_owner(leader):
    leader.validator.add_owner(1, 1, "host")
    leader.validator.handle_event(1, TransformNotice())
    leader.validator.remove_owner(1)
    assert not leader.validator.is_idle
    assert leader.save_checkpoint(108, leader.log.end_item).entry.has_ended


def test_earlier_checkpoint_that_needs_an_owner_does_not_block_the_final_one(leader):
    leader.validator.add_owner(1, 1, "host")
    leader.validator.handle_event(1, TransformNotice())
    leader.send_reports(2)
    (previous := leader.checkpoints).end()
    leader.start_group(108, leader.record.run_number)
    leader.validator.add_owner(1, 1, "host")
    leader.validator.handle_event(1, TransformNotice())
    leader.validator.remove_owner(1)
    leader.checkpoints.adopt_earlier(previous, range(108), None)
    leader.send_reports(108, item_number=leader.log.end_item)
    leader.checkpoints.advance(0)
    assert {(o.key[0], bool(o.entry)) for _, o in leader.outcomes} == {(2, False), (108, True)}


def test_each_group_stores_the_samples_of_a_new_function_before_its_steps(store, leader):
    leader.group_log.unsampled_names = ("default",)
    for _ in range(2):
        run_number = leader.start_group(0, leader.record.run_number)
        leader.validator.add_owner(1, 1, "host")
        leader.validator.handle_event(1, TransformNotice())
        leader.checkpoints.advance(0)
        assert not leader.checkpoints.are_samples_stored
        leader.validator.handle_event(1, ProbeReport(0, outcomes := [ProbeResult(5, None, 0)]))
        leader.checkpoints.advance(0)
        assert leader.checkpoints.are_samples_stored
        assert read_run_samples(store, run_number) == {"default": outcomes}
    leader.save_checkpoint(1)
    leader.start_group(1, run_number)
    assert leader.checkpoints.are_samples_stored


def check_latest(store, log, entry, job, sizes):
    """`sizes` are those of the steps that the model has kept."""
    assert (entry.step, entry.item_number) == (len(sizes), sum(sizes))
    expected_rows = sorted(row.row_id for _, row in log.list_bad_rows(0, entry.item_number))
    assert sorted(row.row_id for row in iterate_bad_rows(store.location)) == expected_rows
    assert entry.bad_row_count == len(expected_rows)
    with patch.object(bad_row_check, "read_records") as read_whole_log:
        state = create_static_log(store, job).read_resume_point().state
    assert not read_whole_log.called
    assert state.cursors == log.create_state(entry.item_number, entry.step).cursors
    changes = read_settings_changes(store, read_manifest(store, entry))
    for step, size in enumerate(sizes):
        assert [c for c in changes if c.step <= step][-1].settings.get_batch_size(step) == size
    lineage = CheckpointHistory(read_records(store)).list_lineage()
    assert all(e.item_number == sum(sizes[: e.step]) for e in lineage)
    assert {change.step for change in changes} <= {0, *(e.step for e in lineage)}


@pytest.mark.parametrize("job", [JOB, ELASTIC_JOB], ids=["fixed", "elastic"])
@pytest.mark.parametrize("seed", range(4))
def test_random_groups_rewinds_and_failed_commits(store, tmp_path, monkeypatch, job, seed):
    monkeypatch.setattr(log_module, "_STATE_INTERVAL", 16)
    generator, sizes, run_number, entry = random.Random(seed), [], 0, None
    coordinators = [LoggedCoordinator(store, job=job, retained_count=50 if seed % 2 else None)]
    coordinators[0].load_log()
    whole_log = coordinators[0].log
    for _ in range(30):
        if generator.random() < 0.2:
            coordinators.append(LoggedCoordinator(store, job=job))
        leader, world_size = generator.choice(coordinators), generator.choice([1, 3, 5, 7])
        del sizes[max(0, len(sizes) - generator.choice([0, 0, 0, 1, 8])) :]
        leader.load_log()
        position = sum(sizes) if job.is_elastic else None
        run_number = leader.start_group(len(sizes), run_number, world_size, position)
        size = apply_world_size(job, world_size).global_batch_size
        for _ in range(generator.randrange(4)):
            sizes += [size] * generator.randrange(3)
            if generator.random() < 0.3:
                leader.log.release_items(sum(sizes) + generator.choice([-20, 0, 40]))
            if (kind := generator.random()) < 0.2:
                with patch.object(store, "create_object", side_effect=StorageError("outage")):
                    assert leader.save_checkpoint(len(sizes), sum(sizes)).error
            elif kind < 0.8:
                entry = leader.save_checkpoint(len(sizes), sum(sizes)).entry
                assert entry.world_size == world_size
                check_latest(store, whole_log, entry, job, sizes)
    fork_checkpoint(store.location, entry.checkpoint_id, tmp_path / "fork")
    assert list(iterate_bad_rows(tmp_path / "fork")) == list(iterate_bad_rows(store.location))


@pytest.mark.parametrize("job", [JOB, ELASTIC_JOB], ids=["fixed", "elastic"])
@pytest.mark.parametrize("saved_step", [98, 102])
def test_rewind_needs_the_step_log_only_from_its_own_position(store, job, saved_step):
    run_number = (leader := LoggedCoordinator(store, job=job, retained_count=1)).start_group(0)
    for step in (2, 100):
        leader.save_checkpoint(step)
    with pytest.raises(CheckpointError, match="has expired"):
        leader.start_group(3, run_number, item_number=24 if job.is_elastic else None)
    leader.group_log.check_fence()
    leader.start_group(97, run_number, item_number=8 * 97 if job.is_elastic else None)
    check_latest(store, leader.log, leader.save_checkpoint(saved_step).entry, job, [8] * saved_step)


@pytest.mark.parametrize("seed", range(6))
def test_groups_that_continue_any_earlier_model_record_its_batch_sizes(store, seed):
    generator, run_number, models = random.Random(seed), 0, [([], 0)]  # Sizes and a run number.
    coordinators = [LoggedCoordinator(store, job=ELASTIC_JOB) for _ in range(2)]
    for _ in range(25):
        leader, world_size = generator.choice(coordinators), generator.choice([1, 3, 5, 7])
        sizes, model_run_number = generator.choice(models[-8:])
        position = ModelPosition(
            leader.lineage.lineage_id, len(sizes), sum(sizes), model_run_number
        )
        run_number = leader.start_group(len(sizes), run_number, world_size, sum(sizes), position)
        for _ in range(generator.randrange(3)):
            sizes = [*sizes, apply_world_size(ELASTIC_JOB, world_size).global_batch_size]
            models.append((sizes, run_number))
            if generator.random() < 0.4:
                entry = leader.save_checkpoint(len(sizes), sum(sizes)).entry
                check_latest(store, leader.log, entry, ELASTIC_JOB, sizes)


def test_return_to_an_abandoned_model_needs_no_expired_segment(store):
    leader = LoggedCoordinator(store, job=ELASTIC_JOB, retained_count=1)
    first_number = leader.start_group(0)
    run_number = leader.start_group(0, first_number, item_number=0)
    for step in (2, 50, 100):
        leader.save_checkpoint(step)
    position = ModelPosition(leader.lineage.lineage_id, 101, 808, first_number)
    leader.start_group(101, run_number, item_number=808, position=position)
    check_latest(store, leader.log, leader.save_checkpoint(102).entry, ELASTIC_JOB, [8] * 102)


def test_coordinator_cannot_start_an_expired_step_log_again(store):
    (leader := LoggedCoordinator(store, retained_count=1)).start_group(0)
    first_segment = leader.lineage.read_segments(0)[0]
    for step in (2, 100):
        leader.save_checkpoint(step)
    with pytest.raises(CheckpointError, match="has expired"):
        leader.lineage.append_segment(first_segment)
    assert leader.lineage.read_segments(0) == []


@pytest.mark.parametrize("job", [JOB, ELASTIC_JOB], ids=["fixed", "elastic"])
def test_late_write_of_an_older_index_hides_no_retained_position(store, job):
    run_number = (leader := LoggedCoordinator(store, job=job, retained_count=1)).start_group(0)
    for step in (2, 100):
        leader.save_checkpoint(step)
    lineage_id = leader.lineage.lineage_id
    first_entry = read_snapshot_entries(store, lineage_id)[0]
    assert not find_segment(store, lineage_id, first_entry.segment_number)
    store.write_object(get_lineage_index_name(lineage_id), encode_object([first_entry]))
    leader.start_group(99, run_number, item_number=8 * 99 if job.is_elastic else None)
    check_latest(store, leader.log, leader.save_checkpoint(102).entry, job, [8] * 102)


def test_segment_that_follows_other_phases_is_refused(leader):
    log = leader.log
    segment = Segment(
        log.next_segment_number, log.head_item, log.head_item, previous_phase_index=99
    )
    with pytest.raises(CheckpointError, match="follows phase 99"):
        log.add_segment(segment)


def test_segment_is_usable_before_the_index_lists_its_snapshot(leader, tmp_path):
    other = LoggedCoordinator(other_store := open_store(tmp_path / "other"))
    index_tasks, lineage_id = [], other.lineage.lineage_id
    replica = LogReplica(other.lineage, run_task, lambda *task: index_tasks.append(task))
    replica.load_log(item_number=0)
    for segment in leader.lineage.read_segments(0)[: SNAPSHOT_INTERVAL + 1]:
        replica.append_segment(segment)
    assert replica.log.next_segment_number == SNAPSHOT_INTERVAL + 1
    assert read_snapshot_entries(other_store, lineage_id) == []
    for task in index_tasks:
        run_task(*task)
    (entry,) = read_snapshot_entries(other_store, lineage_id)
    assert entry.segment_number == SNAPSHOT_INTERVAL
