"""Checkpoints that wait for an earlier commit share the next record."""

from concurrent.futures import Future
from unittest.mock import patch

import pytest

from exactstream import fork_checkpoint, iterate_bad_rows, list_checkpoints, roll_back_to_checkpoint
from exactstream.checkpoint.bad_rows import encode_bad_rows
from exactstream.checkpoint.checkpoint_writer import CheckpointRequest
from exactstream.checkpoint.records import MAX_METADATA_BYTES
from exactstream.checkpoint.resume import bad_row_check
from exactstream.coordination.coordinator.commit_queue import CommitQueue
from exactstream.errors import CheckpointError, StorageError
from exactstream.order.state import BadRow
from tests.coordination.commit_log import commit_step, create_state, start_run


def create_request(step, metadata_json="null"):
    chunks = encode_bad_rows([BadRow("data", step, step, 0, "decode", "ValueError", "")])
    return CheckpointRequest(create_state(step), metadata_json, chunks)


def commit_steps(run_log, steps):
    entries = run_log.commit_checkpoints(list(map(create_request, steps)))
    run_log.maintain_location()
    return entries


def list_steps(store):
    return [checkpoint.step for checkpoint in list_checkpoints(store.location)]


def test_waiting_checkpoints_share_a_record_up_to_the_metadata_limit():
    tasks, outcomes = [], []
    queue = CommitQueue(
        lambda requests: [r.state.step for r in requests], lambda *t: tasks.append(t), lambda: None
    )
    for step in range(1, 7):
        request = create_request(step, "1" * (MAX_METADATA_BYTES // 3))
        queue.add_checkpoint((step, 0), request, lambda *outcome: outcomes.append(outcome))
    assert len(tasks) == 1
    for task, finish_task in tasks:
        (future := Future()).set_result(task())
        finish_task(future)
    assert [task() for task, _ in tasks] == [[1], [2, 3, 4], [5, 6]]
    assert outcomes == [((step, 0), step) for step in range(1, 7)]
    assert queue.unfinished_count == 0


def test_each_checkpoint_of_a_record_can_be_resumed_forked_and_expired(store, tmp_path_factory):
    entries = commit_steps(start_run(store, retained_count=4), range(1, 7))
    assert list_steps(store) == [3, 4, 5, 6]
    with pytest.raises(CheckpointError, match="retained_checkpoint_count"):
        roll_back_to_checkpoint(store.location, entries[1].checkpoint_id)
    fork_checkpoint(store.location, entries[2].checkpoint_id, fork := tmp_path_factory.mktemp("f"))
    assert [row.row_id for row in iterate_bad_rows(fork)] == [1, 2, 3]
    roll_back_to_checkpoint(store.location, entries[3].checkpoint_id, skip_steps=range(8, 9))
    with patch.object(bad_row_check, "read_records", side_effect=AssertionError("a wrong digest")):
        run_log = start_run(store, retained_count=4)
    commit_step(run_log, 7)
    checkpoints = list_checkpoints(store.location)
    skipped = [(checkpoint.step, bool(checkpoint.skipped_steps)) for checkpoint in checkpoints]
    assert skipped == [(4, True), (5, False), (6, False), (7, True)]
    assert [row.row_id for row in iterate_bad_rows(store.location)] == [1, 2, 3, 4, 7]


def test_failed_record_saves_none_and_keeps_all_bad_rows(store):
    run_log = start_run(store)
    with (
        patch.object(store, "create_object", side_effect=StorageError),
        pytest.raises(StorageError),
    ):
        commit_steps(run_log, [1, 2])
    commit_steps(run_log, [3, 4])
    assert list_steps(store) == [3, 4]
    assert [row.row_id for row in iterate_bad_rows(store.location)] == [1, 2, 3, 4]
