"""Changes of a correct record, each of which the checks must report."""

import copy

from tests.promises import records as static_records
from tests.promises.resizing import records
from tests.promises.resizing.checks import find_violations

PLAIN_JOB_VIOLATIONS = (
    *("gap", "step_equality", "duplicate", "batch_fields", "end_of_data", "partial_checkpoint"),
    *("outcome", "bad_row_count", "listing", "fence", "disagreement", "resume"),
    *("unexpected_error", "survivor_exit", "unsaved_model", "weight_change"),
)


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


def alter_changing_history(history, violation_name):
    key = history.list_kept_keys()[-20]
    item = next(i for batch in history.collect_batches()[key].values() for i in batch.items)
    match violation_name:
        case "gap":  # The last step that a rollback has withheld was not skipped.
            change = [c for c in history.select(records.RowsChanged) if c.skipped_models][-1]
            change.skipped_models.pop()
        case "duplicate":
            history.log.append(records.RowsChanged([key]))
        case "excluded_row_delivered":
            for entry in history.workers.values():
                entry.start.excluded_row_ids = list(range(1000))
        case "mixture_share":
            history.log.append(records.WeightsAudited([(1, dict.fromkeys(["web", "code"], 0.1))]))
        case "payload":
            item.value.payloads[0].append([0, 0])


def list_missed_violations(history):
    """Return the names of the alterations that pass. It takes the plain and the changing jobs."""
    job, alter, names = history.job, alter_history, PLAIN_JOB_VIOLATIONS
    if job.has_changes:
        alter = alter_changing_history
        names = ["duplicate", "excluded_row_delivered", "mixture_share"]
        names += ["gap"] * any(c.skipped_models for c in history.select(records.RowsChanged))
        names += ["payload"] * job.has_payloads
    missed_names = []
    for name in names:
        alter(altered := copy.deepcopy(history), name)
        missed_names += [name] * (name not in find_violations(altered))
    return missed_names
