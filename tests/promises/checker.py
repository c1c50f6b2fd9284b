"""Checks a history against the promises, which journal/promise-check.md lists."""

from itertools import count, islice

from tests.promises import balance_checks, corpus, records, row_checks
from tests.promises.assignment_checks import AssignmentChecker
from tests.promises.history import get_checkpoint_id, list_applicable_rollbacks

FAULT_ERROR_TYPES = {
    "CheckpointError",
    "CheckpointOutcomeUnknownError",
    "CoordinationError",
    "InjectedTrainingError",
    "RunSupersededError",
    "StorageError",
}


def check_step_numbers(history):
    """Each rank yields every step from the checkpoint on, except those that rollbacks skip."""
    for run in history.runs:
        alternatives = list_applicable_rollbacks(history, run)
        for worker in run.workers:
            steps = [batch.step for batch in worker.batches]
            if steps not in [
                list_steps(run.first_step, len(steps), entry) for entry in alternatives
            ]:
                yield "step_numbers", f"{run} from step {run.first_step}: {steps[:40]}"
            next_steps = (list_steps(run.first_step, len(steps) + 1, e)[-1] for e in alternatives)
            if max(worker.reports, default=0) > max(next_steps):
                yield "step_numbers", f"{run}: a checkpoint passes a step that was not skipped"
            if worker.end and len(steps) != len(run.batches):
                yield "batch_count", f"{run}: rank {worker.start.rank} ended before the others"


def list_steps(first_step, step_count, rollbacks):
    skipped = {step for rollback in rollbacks for step in rollback.skipped_steps}
    return list(islice((step for step in count(first_step) if step not in skipped), step_count))


def check_commits(history):
    for checkpoint in history.checkpoint_observations:
        if checkpoint != history.checkpoints[checkpoint.checkpoint_id]:
            yield "checkpoint_fields", f"two observations differ: {checkpoint}"
    for checkpoint in history.checkpoints.values():
        run = history.writing_runs.get(checkpoint.run_number)
        reports = [worker.reports.get(checkpoint.step) for worker in run.workers] if run else []
        if not run or len(reports) != run.process_count or not all(reports):
            yield "partial_checkpoint", f"a worker did not report {checkpoint}"
            continue
        metadata = checkpoint.metadata if history.job.uses_state_dict else reports[0].metadata
        expected = (metadata, run.start.world_size, run.start.global_batch_size)
        if (checkpoint.metadata, checkpoint.world_size, checkpoint.global_batch_size) != expected:
            yield "checkpoint_fields", f"expected {expected}, got {checkpoint}"


def check_outcomes(history):
    for run in history.writing_runs.values():
        commits = history.list_commits(run)
        for parent, checkpoint in zip([run.resumed, *commits], commits, strict=False):
            is_adjacent = not history.job.retained_checkpoint_count or (
                checkpoint.parent_id in history.checkpoints
            )
            if is_adjacent and checkpoint.parent_id != get_checkpoint_id(parent):
                yield "checkpoint_fields", f"expected parent {parent}, got {checkpoint}"
        ids_by_step = {checkpoint.step: checkpoint.checkpoint_id for checkpoint in commits}
        for save in (save for worker in run.workers for save in worker.saves):
            saved_id = (save.state or {}).get("checkpoint_id", get_checkpoint_id(save.checkpoint))
            is_known = save.error_type != "CheckpointOutcomeUnknownError"
            if is_known and saved_id != ids_by_step.get(save.step):
                yield "outcome", f"{run}: the store has {ids_by_step.get(save.step)}, got {save}"


def list_resumable_ids(history, previous_run, run):
    """Return what `run` may resume from. Only a concurrent rollback gives it a choice."""
    if history.job.uses_state_dict:
        return {(run.start.state or {}).get("checkpoint_id")}
    if previous_run is None:
        return {None}
    allowed = {get_checkpoint_id([previous_run.resumed, *history.list_commits(previous_run)][-1])}
    is_before = history.is_before
    for rollback in history.rollbacks:
        start_time, end_time = rollback.start_time, rollback.time
        if is_before(previous_run.join_time, start_time) and is_before(end_time, run.start_time):
            allowed.clear()
        if not (
            is_before(end_time, previous_run.start_time) or is_before(run.join_time, start_time)
        ):
            allowed.add(rollback.checkpoint_id)
    return allowed


def check_resumes(history):
    """A lost checkpoint and a commit by a superseded run both break this order of runs."""
    runs = list(history.writing_runs.values())
    for previous_run, run in zip([None, *runs], runs, strict=False):
        allowed = list_resumable_ids(history, previous_run, run)
        resumed = {get_checkpoint_id(worker.join.resumed) for worker in run.workers}
        if len(resumed) > 1 or not resumed <= allowed:
            yield "resume", f"{run} resumed from {resumed}, expected one of {allowed}"
        if previous_run and history.is_before(run.join_time, previous_run.start_time):
            yield "run_order", f"{run} joined before {previous_run} started"
        if len({(w.start.rank, w.start.replica_index) for w in run.workers}) < len(run.workers):
            yield "duplicate_rank", f"{run} accepted one rank twice"


def check_read_only_runs(history):
    """Rank 0 reads the latest checkpoint without waiting for the other workers."""
    for run in history.runs:
        if not run.start.read_only:
            continue
        resumed_id = get_checkpoint_id(run.resumed)
        targets = {rollback.checkpoint_id for rollback in history.rollbacks}
        if history.job.uses_state_dict or resumed_id in targets:
            continue
        position = (run.resumed.run_number, run.resumed.step) if run.resumed else (0, 0)
        for save in (save for worker in history.workers for save in worker.saves):
            saved = save.checkpoint
            is_newer = saved and (saved.run_number, saved.step) > position
            if is_newer and history.is_before(save.time, run.start.time):
                yield "stale_read", f"{run} resumed from {resumed_id} after {saved.checkpoint_id}"


def count_expected_checkpoints(history, listed_count):
    """Expiry follows a commit, so a coordinator that dies between them leaves one more."""
    if not (retained_count := history.job.retained_checkpoint_count):
        return len(history.checkpoints)
    max_count = retained_count
    for run in reversed(history.writing_runs.values()):
        commit_count, close = len(history.list_commits(run)), run.workers[0].close
        if commit_count and close and not close.error_type:
            break
        max_count += bool(commit_count)
        if commit_count > 1:  # The expiry of its previous commit had finished.
            break
    return min(max(retained_count, listed_count), max_count)


def check_listings(history):
    all_ids = list(history.checkpoints)
    retained_count = history.job.retained_checkpoint_count
    for audit in history.audits:
        listed = [checkpoint.checkpoint_id for checkpoint in audit.checkpoints]
        if audit is history.audits[-1]:
            expected = all_ids[-count_expected_checkpoints(history, len(listed)) :]
        else:
            expected = (
                sorted(listed, key=all_ids.index) if retained_count else all_ids[: len(listed)]
            )
        if listed != expected:
            yield "listing", f"expected {len(expected)}: {expected[-4:]}, got {listed[-4:]}"


def check_bad_rows(history):
    causes = {}
    for audit in history.audits:
        keys = {(entry.source, entry.epoch, entry.row_id) for entry in audit.bad_rows}
        if len(keys) != len(audit.bad_rows):
            yield "bad_row_list", "a row is listed twice in one epoch"
        for entry in audit.bad_rows:
            row = corpus.generate_rows(entry.source)[entry.row_id]
            cause = (entry.error_type, entry.message)
            expected_cause = causes.setdefault((entry.source, entry.row_id), cause)
            if row.failure_stage == "transform":
                expected_cause = ("ValueError", f"rejected {row.first_token_id}")
            expected = (row.path, row.row_index, row.failure_stage, expected_cause)
            if (entry.path, entry.row_index, entry.stage, cause) != expected:
                yield "bad_row_entry", f"expected {expected}, got {entry}"
    expected_keys = {
        (source, epoch, row_id)
        for source, epoch_count in history.job.epoch_counts.items()
        for row_id, row in enumerate(corpus.generate_rows(source))
        for epoch in range(epoch_count if row.failure_stage else 0)
    }
    if history.audits and keys != expected_keys:
        yield "bad_row_list", f"the final list differs in {sorted(keys ^ expected_keys)[:5]}"


def check_bad_row_counts(history):
    """The count at a step is that of the reference, so it includes no prefetched row."""
    counts = {}
    for run in (*history.reference_runs, *history.runs):
        for checkpoint in filter(None, (save.checkpoint for save in run.workers[0].saves)):
            key = (run.settings_changes, checkpoint.step)
            if counts.setdefault(key, checkpoint.bad_row_count) != checkpoint.bad_row_count:
                yield "bad_row_count", f"expected {counts[key]}, got {checkpoint}"


def check_completion(history):
    for worker in history.workers:
        allowed = FAULT_ERROR_TYPES if worker.start.expects_faults else set()
        if worker.start.expects_transform_faults:
            allowed = allowed | {"TransformError"}
        survival_time = history.survival_times.get(worker.start.launch_name, 0)
        if worker.close and worker.close.time < survival_time:
            allowed = set()
        if worker.close and worker.close.error_type not in (None, *allowed):
            yield "unexpected_error", f"{worker.start.launch_name}: {worker.close}"
    run = history.last_run
    finished = [w for w in run.workers if w.close and w.end and w.end.stop_step is None]
    if len(finished) != run.process_count or not history.audits or not history.reference_runs:
        yield "incomplete", f"{run} did not finish, or there is no audit or no reference"


def check_exit_times(history):
    for record in history.exits:
        if record.seconds > record.max_seconds:
            yield "exit_time", str(record)


CHECKS = (
    row_checks.check_items,
    row_checks.check_step_sizes,
    row_checks.check_replicas,
    row_checks.check_step_equality,
    row_checks.check_partial_steps,
    row_checks.check_assignments,
    row_checks.check_elastic_sequence,
    row_checks.check_exactly_once,
    balance_checks.check_balanced_runs,
    check_step_numbers,
    check_commits,
    check_outcomes,
    check_resumes,
    check_read_only_runs,
    check_listings,
    check_bad_rows,
    check_bad_row_counts,
    check_completion,
    check_exit_times,
)


def find_violations(history):
    """Return up to three descriptions for each violation name."""
    violations = {}
    for check in CHECKS:
        for name, description in check(history):
            descriptions = violations.setdefault(name, [])
            if len(descriptions) < 3 and description not in descriptions:
                descriptions.append(description)
    return violations


def summarize_history(history):
    batches = [batch for worker in history.workers for batch in worker.batches]
    failed_saves = {
        (run.number, save.step)
        for run in history.runs
        for worker in run.workers
        for save in worker.saves
        if save.error_type
    }
    assignment_checker = AssignmentChecker()
    list(row_checks.check_assignments(history, assignment_checker))
    logs = [worker.log for worker in history.workers]
    return {
        "process_count": len(history.workers),
        "run_count": len(history.runs),
        "world_sizes": sorted({run.start.world_size for run in history.runs}),
        "batch_count": len(batches),
        "item_count": sum(len(batch.items) for batch in batches),
        "compared_batch_count": assignment_checker.comparison_count,
        "peer_fault_count": len(records.select_records(logs, records.PeerFaultInjected)),
        "checkpoint_count": len(history.checkpoints),
        "failed_checkpoint_count": len(failed_saves),
        "rollback_count": len(history.rollbacks),
        "max_exit_seconds": max((round(r.seconds, 1) for r in history.exits), default=None),
        "violations": find_violations(history),
    }
