"""One short job of `tests.promises.resizing`, and proof that its checks can fail."""

import copy

import pytest

from tests.promises import records as static_records
from tests.promises.resizing import records
from tests.promises.resizing.checks import History, find_violations
from tests.promises.resizing.faults import record_job

FAULT_NAMES = ["kill_coordinator_host", "rewind_model", "kill_all_workers", "start_newer_launch"]


@pytest.fixture(scope="module")
def history(tmp_path_factory):
    directory = tmp_path_factory.mktemp("resizing")
    counts = record_job("plain", directory, epoch_count=2, worker_count=3, fault_names=FAULT_NAMES)
    assert list(counts) == FAULT_NAMES
    return History(directory)


def alter_history(history, violation_name):
    (finish,) = history.select(records.JobFinished)
    group, first_group = history.groups[finish.model[0]], history.groups[0]
    batches = [r.batch for c, r in history.list_calls("next") if c.group_id == group.group_id]
    batches = list(filter(None, batches))
    call, reply = [pair for pair in history.list_calls("save") if pair[1].checkpoint][-1]
    match violation_name:
        case "gap" | "step_equality":
            batches[-1].items.pop()
        case "duplicate":
            batches[-1].items[0] = history.reference[-2].items[0]
        case "batch_fields":
            batches[0].step += 1
        case "end_of_data":
            next(reply for _, reply in history.list_calls("next") if reply.batch).batch = None
        case "partial_checkpoint":
            history.log.remove(call)
        case "unsaved_model":
            history.log.remove(
                next(r for r in history.select(records.ModelSaved) if r.call_id == call.call_id)
            )
        case "weight_change":
            history.log.append(records.WeightsChanged({"web": 2.0}, 9))
        case "outcome":
            reply.checkpoint, reply.error_type = None, "CheckpointError"
        case "bad_row_count":
            history.select(static_records.Audited)[0].checkpoints[-1].bad_row_count += 1
        case "listing":
            history.select(static_records.Audited)[0].checkpoints.pop()
        case "fence":
            group.launch_name = first_group.launch_name
        case "disagreement":
            group.is_valid = False
        case "resume":
            history.list_calls("open")[-1][1].checkpoint = None
        case "unexpected_error":
            history.list_calls("close")[-1][1].error_type = "CoordinationError"
        case "survivor_exit":
            history.select(records.WorkerExited)[-1].exit_code = 1


def test_job_keeps_the_promises_and_altered_records_do_not(history):
    assert find_violations(history) == {}
    for violation_name in (
        *("gap", "step_equality", "duplicate", "batch_fields", "end_of_data", "partial_checkpoint"),
        *("outcome", "bad_row_count", "listing", "fence", "disagreement", "resume"),
        *("unexpected_error", "survivor_exit", "unsaved_model", "weight_change"),
    ):
        alter_history(altered := copy.deepcopy(history), violation_name)
        assert violation_name in find_violations(altered)
