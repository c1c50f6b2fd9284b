"""Checks the record of an elastic job. journal/resizing-check.md lists the promises.

Each check yields `(violation name, description)` pairs.
"""

from collections import Counter, defaultdict
from itertools import product
from types import SimpleNamespace

from tests.promises import balance_checks, checker, row_checks
from tests.promises import records as static_records
from tests.promises.assignment_checks import (
    AssignmentChecker,
    check_slots,
    get_item_key,
    sort_items,
)
from tests.promises.fragments import split_item
from tests.promises.resizing import change_checks, records
from tests.promises.resizing.oracles import ObservedOracle, Oracle

FINAL_ERROR_TYPES = ("RolledBackError", "RunSupersededError")
SAVE_ERROR_TYPES = ("CheckpointError", "CheckpointOutcomeUnknownError", "RunSupersededError")
CALL_ERROR_TYPES = {
    "open": (),
    "join": ("GroupError", "Interruption"),
    "next": ("GroupError", "Interruption"),
    "save": SAVE_ERROR_TYPES,
    "serve": (),
    "close": SAVE_ERROR_TYPES,
}
FAULT_ERROR_TYPES = {  # For the workers that the fault names.
    "roll_back_job": FINAL_ERROR_TYPES,
    "start_newer_launch": ("RunSupersededError",),
    "take_down_rows": ("RunSupersededError",),
    "run_static_launch": ("CoordinationError",),  # A rank can notice the end of another.
    "kill_child_process": ("TransformError",),
}


def check_step(history, oracle, assignments, key, batches_by_member):
    group, cut, start = history.groups[key[0]], oracle.get_cut(key), history.start
    batches = {}
    for batch in filter(None, batches_by_member.values()):
        for item in batch.items:
            yield from ((name, str(item)) for name in row_checks.check_item(item, batch, start.job))
        yield from balance_checks.check_batch(batch, start) if start.balance else ()
    if cut.items is None:  # The last step of a version, which no group has completed.
        if len({member // start.replica_count for member in batches_by_member}) == group.world_size:
            yield "step_equality", "the step is short, but not the last"
        return
    for member, batch in batches_by_member.items():
        if bool(batch) != bool(cut.items):
            yield "end_of_data", f"expected {len(cut.items)} items, got {batch and batch.step}"
        elif (
            batch and batch.items != batches.setdefault(member // start.replica_count, batch).items
        ):
            yield "replica", f"member {member}"
    items = sort_items(batches.values())
    expected = {get_item_key(part): part for item in cut.items for part in split_item(item)}
    actual = {get_item_key(part): part for item in items for part in split_item(item)}
    is_complete = len(batches) == group.world_size
    if any(expected.get(k) != part for k, part in actual.items()) or (
        is_complete and actual != expected
    ):
        yield "step_equality", f"expected {sorted(expected)}, got {sorted(actual)}"
    yield from check_slots(items, history.job.split_count)
    yield from assignments.check_step(batches, group.world_size, cut.items, start.balance)
    for batch in batches.values():
        is_last = cut.stop in oracle.epoch_stops or (
            batch.is_last_in_epoch and cut.step + 1 in oracle.get_skipped_steps(key[0])
        )
        fields = (batch.step, batch.global_slot_count, batch.is_last_in_epoch)
        if fields != (cut.step, len(cut.items), is_last):
            yield "batch_fields", f"expected {cut.step, len(cut.items), is_last}, got {fields}"
    if start.balance and is_complete:
        yield from balance_checks.check_complete_step(list(batches.values()), start)


def check_steps(history, oracle):
    """Promises 6, 7, 10 and 11, for every batch, also of aborted steps and superseded groups."""
    assignments = AssignmentChecker()
    for key, batches in history.collect_batches().items():
        for name, text in check_step(history, oracle, assignments, key, batches):
            yield name, f"step {key[1]} of group {key[0]}: {text}"


def check_final_model(history, oracle):
    """Promise 2, against the corpus: the kept steps have each good row once in each epoch."""
    if not (keys := history.list_kept_keys()):
        yield "incomplete", "no group finished the job"
        return
    if history.job.has_changes:
        yield from change_checks.check_changed_rows(history, oracle)
        yield from change_checks.check_shares(history, oracle)
        return
    batches, tally, step = history.collect_batches(), row_checks.DeliveryTally(history.job), 0
    for key in keys:
        ranks = [b for m, b in batches[key].items() if b and m % history.start.replica_count == 0]
        for skipped in sorted(
            oracle.get_skipped_steps(key[0]) & set(range(step, oracle.get_cut(key).step))
        ):
            yield from tally.add_step([history.reference[skipped]], 24, True)
        yield from tally.add_step(ranks, 24, False)
        step = oracle.get_cut(key).step + 1
    for source, epoch_count in history.job.epoch_counts.items():
        yield from tally.check_epoch(source, epoch_count - 1)


def check_checkpoints(history, oracle):
    """Promises 1, 3, 5 and 9."""
    joins = [(call, reply) for call, reply in history.list_calls("join") if not reply.error_type]
    group_ids = {reply.run_number: call.group_id for call, reply in joins}
    saves, outcomes = defaultdict(list), {call.call_id: r for call, r in history.list_calls("save")}
    for call in (call for call in history.select(records.Call) if call.name == "save"):
        saves[call.group_id, oracle.get_cut((call.group_id, call.step_count)).stop].append(call)
    fixed_counts = {c.step: c.bad_row_count for c in history.reference_checkpoints}
    counts = {oracle.stops[step - 1]: count for step, count in fixed_counts.items()}
    committed = Counter()
    saved_call_ids = {record.call_id for record in history.select(records.ModelSaved)}
    for checkpoint in history.list_checkpoints().values():
        if checkpoint.checkpoint_id == history.forked_id:
            continue
        group = history.groups.get(group_ids.get(checkpoint.run_number))
        cut = oracle.get_cut(tuple(checkpoint.metadata["model"]))
        calls = saves[group.group_id, cut.stop] if group else []
        committed[group and group.group_id, cut.stop] += 1
        if not group or {call.worker for call in calls} != set(group.workers):
            yield "partial_checkpoint", f"a member did not save {checkpoint}"
            continue
        if {call.worker for call in calls if call.call_id in saved_call_ids} != set(group.workers):
            yield "unsaved_model", f"a commit_after future of {checkpoint} has not finished"
        if (checkpoint.step, checkpoint.world_size) != (cut.step + 1, group.world_size):
            yield "checkpoint_fields", f"expected step {cut.step + 1} of {group}, got {checkpoint}"
        if checkpoint.bad_row_count != counts.setdefault(cut.stop, checkpoint.bad_row_count):
            yield "bad_row_count", f"expected {counts[cut.stop]}, got {checkpoint}"
        fence_times = [r.time for _, r in joins if r.run_number > checkpoint.run_number]
        fence_times += [
            r.time
            for r in history.select(static_records.RolledBack)
            if r.start_time > max(r2.time for c, r2 in joins if c.group_id == group.group_id)
        ]
        if any(
            time < max(call.time for call in calls[: len(group.workers)]) for time in fence_times
        ):
            yield "fence", f"a superseded group saved {checkpoint}"
    for key, calls in saves.items():
        replies = [outcomes[call.call_id] for call in calls if call.call_id in outcomes]
        is_refused = any(
            reply.error_type in ("CheckpointError", *FINAL_ERROR_TYPES) for reply in replies
        )
        if is_refused and committed[key] * len(history.groups[key[0]].workers) >= len(calls):
            yield "outcome", f"a refused checkpoint of group {key[0]} was committed: {replies}"
    for audit in history.select(static_records.Audited):
        replies = (r for r in history.select(records.Reply) if r.time < audit.start_time)
        missing_ids = {reply.checkpoint.checkpoint_id for reply in replies if reply.checkpoint}
        missing_ids -= {checkpoint.checkpoint_id for checkpoint in audit.checkpoints}
        if missing_ids and not history.job.retained_checkpoint_count:
            yield "listing", f"saved checkpoints are not listed: {missing_ids}"
        if history.select(records.JobFinished):
            yield from checker.check_bad_rows(SimpleNamespace(job=history.job, audits=[audit]))


def check_resumed_checkpoints(history, oracle):
    """`resumed_checkpoint` is at least as new as each that was saved before the loader existed."""
    saved = [reply for _, reply in history.list_calls("save") if reply.checkpoint]
    rollbacks = history.select(static_records.RolledBack)
    for call, reply in history.list_calls("open"):
        resumed = reply.checkpoint
        is_target = resumed and any(r.checkpoint_id == resumed.checkpoint_id for r in rollbacks)
        is_own = resumed and resumed.checkpoint_id != history.forked_id
        order = (resumed.run_number, resumed.step) if is_own else (0, 0)
        newer = [
            r
            for r in saved
            if r.time < call.time and (r.checkpoint.run_number, r.checkpoint.step) > order
        ]
        if history.forked_id and not (resumed or reply.error_type):
            yield "resume", f"worker {call.worker} got no checkpoint from a fork"
        if newer and not (is_target or reply.error_type):
            yield "resume", f"worker {call.worker} got {resumed} after {newer[-1].checkpoint}"


def check_joins(history, oracle):
    """The rules of a start: agreement, no survivor of an ended launch, no forgotten checkpoint."""
    joins = [(call, reply) for call, reply in history.list_calls("join") if not reply.error_type]
    first_times, worker_times, numbers = {}, {}, defaultdict(set)
    for call, reply in sorted(joins, key=lambda pair: pair[1].time):
        first_times.setdefault(history.groups[call.group_id].launch_name, reply.time)
        worker_times.setdefault(call.worker, call.time)
        numbers[reply.run_number].add(call.group_id)
    if len(numbers) != len(set().union(*numbers.values())) or any(
        len(n) > 1 for n in numbers.values()
    ):
        yield "run_number", "groups and run numbers do not correspond"
    rollbacks = history.select(static_records.RolledBack)
    saved = [reply for _, reply in history.list_calls("save") if reply.checkpoint]
    for group in (history.groups[group_id] for group_id in {call.group_id for call, _ in joins}):
        if not group.is_valid:
            yield "disagreement", f"{group} started"
        launch_time = first_times[group.launch_name]
        end_times = [*first_times.values(), *(r.time for r in rollbacks)]
        if any(launch_time < time < group.time for time in end_times):
            yield "fence", f"{group} started after a rollback or a newer launch"
        earlier_groups = (g for g in history.groups.values() if g.time < group.time)
        is_new = not any(set(g.workers) & set(group.workers) for g in earlier_groups)
        earlier = [r.checkpoint for r in saved if r.time < group.time]
        if is_new and earlier and not group.model and not rollbacks:
            yield "forgotten_checkpoint", f"{group} started without a survivor"


def list_allowed_errors(history, call, reply):
    """Return the error types with which the manual lets `call` end."""
    allowed, group = list(CALL_ERROR_TYPES[call.name]), history.groups.get(call.group_id)
    for fault in history.faults:
        if call.worker in fault.workers and fault.time < reply.time:
            allowed += FAULT_ERROR_TYPES.get(fault.name, ())
    if call.name == "join":
        steps = [c.step for c in history.list_checkpoints().values() if c.commit_time < reply.time]
        joins = (c for c, r in history.list_calls("join") if not r.error_type)
        has_survivor = any(c.worker in group.workers and c.time < group.time for c in joins)
        if not has_survivor and group.step < max(steps, default=0):
            allowed.append("ConfigurationError")
        if (count := history.job.retained_checkpoint_count) and len(steps) > count:
            allowed += ["CheckpointError"] * (
                group.step < max(steps) and "step log" in reply.message
            )
    return allowed


def check_errors(history, oracle):
    """No survivor exits, and a `GroupError` is the only error from which it must recover."""
    for name in CALL_ERROR_TYPES:
        for call, reply in history.list_calls(name):
            if reply.error_type and reply.error_type not in list_allowed_errors(
                history, call, reply
            ):
                yield "unexpected_error", f"{call}: {reply.error_type}: {reply.message}"
    victims = {worker for fault in history.faults for worker in fault.workers}
    closed = {call.worker for call in history.select(records.Call) if call.name == "close"}
    for record in history.select(records.WorkerExited):
        if record.worker not in victims and (record.exit_code or record.worker not in closed):
            yield "survivor_exit", str(record)


def check_weight_changes(history, oracle):
    """The stored changes, which the reference has in its schedule, equal the clients' results."""
    stored = [
        change for audit in history.select(records.WeightsAudited) for change in audit.changes
    ]
    for result in history.select(records.WeightsChanged):
        steps = [step for step, weights in stored if weights == result.weights]
        if result.error_type != "CoordinationError" and steps != [result.step] * bool(result.step):
            yield "weight_change", f"{result} is stored with the steps {steps}"


LOCATION_CHECKS = (
    check_weight_changes,
    check_checkpoints,
    check_resumed_checkpoints,
    check_joins,
    check_errors,
)


def find_violations(history):
    """Return up to three descriptions for each violation name."""
    violations = defaultdict(list)
    oracle = (ObservedOracle if history.job.has_changes else Oracle)(history)
    cases = [(check_steps, history), (check_final_model, history)]
    cases += product(LOCATION_CHECKS, history.split_by_location())
    for check, part in cases:
        for name, description in check(part, oracle):
            violations[name] += [description[:600]] * (len(violations[name]) < 3)
    return dict(violations)


def summarize_history(history):
    joins = [(call, reply) for call, reply in history.list_calls("join") if not reply.error_type]
    errors = Counter(
        reply.error_type for reply in history.select(records.Reply) if reply.error_type
    )
    rollbacks = history.select(static_records.RolledBack)
    return {
        "worker_count": len(history.workers),
        "group_count": len(history.groups),
        "started_group_count": len({call.group_id for call, _ in joins}),
        "batch_count": sum(map(len, history.collect_batches().values())),
        "checkpoint_count": len(history.list_checkpoints()),
        "weight_change_count": sum(bool(r.step) for r in history.select(records.WeightsChanged)),
        "skipped_step_count": sum(len(r.skipped_steps) for r in rollbacks),
        "served_row_count": history.served_row_count,
        "error_counts": errors,
        "violations": find_violations(history),
    }
